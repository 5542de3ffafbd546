//! When a device says that another copy has collected. The authority calls it cloned if it says so twice, or gives
//! one takeover's number twice.

use std::time::Duration;

use postern_device::Mode;
use postern_wire::pb::from_device::Kind as Up;
use postern_wire::pb::to_device::Kind as Down;
use postern_wire::pb::{self, Reason};

use crate::stage::{Authority, CAUGHT_UP, HOUR, Phone, pair};

/// A backup that has been started, and the receipts that another copy has signed.
struct Backup {
    authority: Authority,
    phone: Phone,
    forgotten: std::vec::IntoIter<pb::Receipts>,
}

impl Backup {
    fn start(has_failover: bool) -> Self {
        let (authority, mut alice, mut bob, _) = pair();
        bob.device.set_failover(has_failover).unwrap();
        let backup = bob.store.snapshot();
        bob.connect(&authority, Mode::Collect);
        let forgotten = Vec::from_iter((1..=6).map(|number| {
            alice.send("report");
            bob.hear_all(alice.post(&authority));
            bob.events();
            bob.device.confirm(number).unwrap();
            bob.poll();
            bob.receipts()
        }));
        bob.restore(backup);
        Self { authority, phone: bob, forgotten: forgotten.into_iter() }
    }

    /// A link brings one more reminder, and breaks unless it has a verdict. Returns the numbers in its `Forgot`s.
    fn remind(&mut self, verdict: Option<Reason>) -> Vec<u32> {
        self.phone.set_mode(Mode::Offline);
        self.phone.connect(&self.authority, Mode::Collect);
        self.phone.hear(Down::Reminders(self.forgotten.next().unwrap()));
        let said = match verdict {
            Some(verdict) => self.phone.verdict(verdict),
            None => self.phone.said(),
        };
        let number = |frame| if let Up::Forgot(it) = frame { Some(it.takeover) } else { None };
        said.into_iter().filter_map(number).collect()
    }

    fn restart_after(&mut self, pause: Duration) {
        self.phone.now = self.phone.now + pause;
        self.phone.restart();
    }
}

#[test]
fn a_lapse_counts_once_though_links_break_and_relays_say_delayed() {
    for has_failover in [true, false] {
        let mut backup = Backup::start(has_failover);
        let delayed = Some(Reason::NoSecondZone);
        let said = [None, None, delayed, delayed, delayed, Some(CAUGHT_UP)].map(|it| backup.remind(it));
        assert_eq!(said.concat(), [u32::from(has_failover)]);
    }
}

#[test]
fn a_lapse_counts_again_once_no_absent_custodian_can_explain_it() {
    for has_failover in [true, false] {
        let mut backup = Backup::start(has_failover);
        assert_eq!(backup.remind(Some(CAUGHT_UP)), [u32::from(has_failover)]);
        assert!(backup.remind(Some(CAUGHT_UP)).is_empty(), "the third custodian may have returned");
        assert_eq!(backup.remind(None), [0]);
    }
}

#[test]
fn a_phone_that_a_silent_copy_keeps_overtaking_says_so_again_across_restarts() {
    let mut backup = Backup::start(false);
    let said = [(); 5].map(|()| {
        backup.restart_after(HOUR);
        backup.remind(Some(CAUGHT_UP))
    });
    assert_eq!(said.concat(), [0; 3]);
}

/// Or it would use up the number that its copy is going to give.
#[test]
fn a_standby_that_is_stopped_to_be_copied_does_not_take_over_twice() {
    let mut standby = Backup::start(true);
    assert_eq!(standby.remind(Some(CAUGHT_UP)), [1]);
    standby.restart_after(Duration::from_secs(1));
    assert!(standby.remind(Some(CAUGHT_UP)).is_empty());
    standby.restart_after(25 * HOUR);
    assert_eq!(standby.remind(None), [2]);
}

#[test]
fn a_standby_says_what_it_took_over_from_and_names_itself_for_a_day() {
    let mut standby = Backup::start(true);
    standby.phone.connect(&standby.authority, Mode::Collect);
    standby.phone.hear(Down::Reminders(standby.forgotten.next().unwrap()));
    let Some(Up::Forgot(told)) = standby.phone.said().into_iter().find(|it| matches!(it, Up::Forgot(_)))
    else {
        panic!("it tells of no takeover")
    };
    assert!(told.copy != 0 && told.serial_before < told.serial_after);
    for (pause, name) in [(HOUR, told.copy), (24 * HOUR, 0)] {
        standby.restart_after(pause);
        standby.phone.connect(&standby.authority, Mode::Collect);
        assert!(standby.phone.said().iter().any(|it| matches!(it, Up::Collect(it) if it.copy == name)));
    }
}
