//! Operators' acts on either side of a step in the network's time.

use super::*;
use crate::requests::device;

const HOUR_MS: i64 = 3_600_000;

impl Rig {
    pub(crate) fn shift_clocks(&mut self, skew_ms: i64) {
        self.wall_skew_ms = skew_ms;
        self.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = skew_ms);
    }

    /// Sets the time that the network shows that far from the true one.
    pub(crate) fn step_time(&mut self, skew_ms: i64) {
        self.shift_clocks(skew_ms);
        self.run(seconds(1));
        self.obey(Request::ConfirmClocks { now: Time(self.true_time().0.saturating_add_signed(skew_ms)) });
        self.run(seconds(12));
        self.await_ready();
    }

    fn mail_by_network_time(&mut self, from: &str, to: &str) -> Mail {
        let mail = self.mail(from, to);
        let ahead_ms = self.wall_skew_ms + self.relays[0].checkpoint().utc_offset_ms as i64;
        Mail { received_at: Time(mail.received_at.0.saturating_add_signed(ahead_ms)), ..mail }
    }

    /// Every machine is off for that long, and comes back with right clocks.
    pub(crate) fn power_cut(&mut self, length_s: u64) {
        let log = self.backup();
        self.now = self.now + seconds(length_s);
        self.shift_clocks(0);
        self.relays.iter_mut().for_each(|relay| relay.restart());
        self.take_over(Some(&log));
        self.run(seconds(5));
        if self.has_problem("time_unknown") {
            self.obey(Request::ConfirmClocks { now: self.true_time() });
        }
        self.run(seconds(12));
        self.await_ready();
    }

    /// Returns how much earlier the time has counted.
    fn release_before(&mut self, name: &str, before: Time, clocks_were_right: bool) -> u64 {
        let release = ReleaseQuarantine { clocks_were_right, ..self.release_of(&[name], before) };
        let Response::Restricted(hit) = self.obey(Request::ReleaseQuarantine(release)) else { panic!() };
        hit.moved_back_ms
    }

    fn restore_from(&mut self, backup: &[u8]) {
        self.take_over(Some(backup));
        self.run(seconds(10));
        self.await_ready();
    }

    /// The end of a grant for a day, from now on.
    fn grant_a_day(&mut self, to: &str) -> Time {
        let end = self.true_time() + seconds(86_400);
        self.obey(Request::AddGrants(rows_for(&[("hq", to)], DAY_MS)));
        end
    }

    #[track_caller]
    fn assert_ends_at(&mut self, to: &str, end: Time) {
        let found = self.explain("hq", to).grant.unwrap().expires_at;
        assert!(found.0.abs_diff(end.0) < 2_000, "{found:?} is not {end:?}");
    }
}

#[test]
fn a_grant_keeps_its_length_across_a_correction_also_after_a_restore() {
    for is_restored in [false, true] {
        let mut rig = ridge();
        rig.step_time(20_000);
        let end = rig.grant_a_day("ana");
        rig.run(seconds(30));
        if is_restored {
            rig.restore_from(&rig.backup());
        }
        for _ in 0..2 {
            rig.step_time(0);
            rig.assert_ends_at("ana", end);
        }
    }
}

#[test]
fn a_grant_ends_during_a_power_cut_though_the_time_was_ahead() {
    let outlasts_the_cut = |ahead_ms| {
        let mut rig = ridge();
        rig.step_time(ahead_ms);
        rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 300_000)));
        let mail = rig.mail_by_network_time("hq", "ana");
        assert!(rig.hands_over(mail));
        rig.power_cut(600);
        rig.hands_over(mail)
    };
    assert!(!outlasts_the_cut(0));
    assert!(!outlasts_the_cut(HOUR_MS), "restore-214: a grant for five minutes holds after ten");
    assert!(!outlasts_the_cut(660_000), "the outage has hidden most of the error");
}

/// Every clock then shows what it would after a shorter cut, had the time been right.
#[test]
#[should_panic(expected = "restore-360")]
fn it_does_too_if_the_cut_is_longer_than_the_error() {
    let mut rig = ridge();
    rig.step_time(500_000);
    rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 300_000)));
    let mail = rig.mail_by_network_time("hq", "ana");
    rig.power_cut(600);
    assert!(!rig.hands_over(mail), "restore-360");
}

#[test]
fn the_signed_time_never_goes_back_and_operators_see_utc() {
    for is_by_reboot in [false, true] {
        let mut rig = ridge();
        rig.step_time(5 * HOUR_MS);
        let audit = |rig: &mut Rig| ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items;
        let (before, entries, backup) = (rig.relays[0].checkpoint().clone(), audit(&mut rig), rig.backup());
        if is_by_reboot {
            rig.power_cut(60)
        } else {
            rig.step_time(0)
        }
        // The second round needs no confirmation, though the backup knows of no offset.
        for _ in 0..2 {
            let after = rig.relays[0].checkpoint().clone();
            assert!(after.time_early > before.time_late, "{after:?}");
            let outage_ms = if is_by_reboot { 60_000 } else { 0 };
            assert!(after.stepped_ms.abs_diff(5 * HOUR_MS as u64 + outage_ms) < 20_000, "{after:?}");
            assert!((after.time_early - after.utc_offset_ms).abs_diff(rig.true_time().0) < 1_000);
            let status = rig.status();
            assert!((status.time.early..=status.time.late).contains(&rig.true_time()), "{status:?}");
            assert!(status.problems.iter().all(|it| !it.code.contains("time")), "{status:?}");
            let now = audit(&mut rig);
            assert!(entries.iter().all(|it| now.contains(it)), "dates have changed");
            rig.relays.iter_mut().for_each(|relay| relay.restart());
            rig.take_over(Some(&backup));
            rig.run(seconds(12));
            rig.await_ready();
        }
        let (end, mut rows) = (rig.true_time() + seconds(60), grant_rows(&[("hq", "ana")]));
        rows.rows[0].validity = Validity::Until(end);
        rig.obey(Request::AddGrants(rows));
        rig.assert_ends_at("ana", end);
        let mail = rig.mail_by_network_time("hq", "ana");
        assert!(rig.hands_over(mail));
        rig.run(seconds(60));
        assert!(!rig.hands_over(mail));
    }
}

#[test]
fn a_broken_phone_is_released_up_to_its_replacement_and_no_further() {
    let mut rig = ridge();
    rig.step_time(5 * HOUR_MS);
    rig.add_devices("ridge", &["cy"]);
    rig.grant(&[("cy", "ana")]);
    let report = rig.mail_by_network_time("cy", "ana");
    rig.step_time(0);
    let replacement = rig.replacement("cy", true);
    rig.obey(replacement);
    rig.run(seconds(60));
    let later = Mail { received_at: rig.relays[0].checkpoint().time().early, ..report };
    assert_eq!([report, later].map(|it| rig.hands_over(it)), [true, false]);
}

#[test]
fn no_other_node_hears_of_a_step_before_it_is_logged() {
    let mut rig = ridge();
    rig.shift_clocks(HOUR_MS);
    rig.run(seconds(1));
    rig.stuck = true;
    rig.send(rig.operator, Request::ConfirmClocks { now: rig.true_time() + seconds(3_600) });
    rig.run(seconds(1));
    rig.proposed.clear();
    rig.stuck = false;
    let told = rig.authority.kept_time(rig.now).unwrap();
    rig.elect();
    rig.authority.keep_time(told, rig.now, rig.now);
    rig.run(seconds(5));
    let checkpoint = rig.relays[0].checkpoint();
    assert_eq!(checkpoint.stepped_ms, 0);
    assert!(checkpoint.time_early <= rig.true_time().0, "{checkpoint:?}");
}

/// The shorter lag needs no confirmation.
#[test]
fn a_lag_that_a_reboot_has_healed_frees_no_forgery() {
    for lag_ms in [HOUR_MS / 2, 2 * HOUR_MS] {
        let mut rig = ridge();
        rig.step_time(-lag_ms);
        rig.grant(&[("ana", "hq")]);
        let lost = rig.true_time();
        rig.run(seconds(5));
        let forgery = rig.mail_by_network_time("ana", "hq");
        rig.revoke(device("ana"));
        rig.power_cut(10);
        assert!(rig.release_before("ana", lost, false) >= lag_ms as u64);
        assert!(!rig.hands_over(forgery));
    }
}

#[test]
fn after_a_power_cut_it_takes_the_operators_word_to_reach_the_time_of_a_loss() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["cy"])));
    rig.grant(&[("ana", "hq")]);
    let report = rig.mail("ana", "hq");
    let lost = rig.true_time();
    rig.run(seconds(5));
    rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["thief"])));
    let forgery = rig.mail("ana", "hq");
    rig.revoke(device("ana"));
    rig.power_cut(600);
    for (clocks_were_right, cy) in [(true, DeviceState::Invited), (false, DeviceState::Suspended)] {
        let mut restrict = rig.restriction(Action::Revoke, Vec::new());
        let (issued_by, since) = (Some("kim".into()), Some(lost));
        restrict.selection = Selection { issued_by, since, clocks_were_right, ..restrict.selection };
        rig.obey(Request::Restrict(restrict));
        assert_eq!(["cy", "thief"].map(|name| rig.show(name).device.state), [cy, DeviceState::Revoked]);
    }
    for clocks_were_right in [false, true] {
        assert_eq!(rig.release_before("ana", lost, clocks_were_right) == 0, clocks_were_right);
        assert_eq!([report, forgery].map(|it| rig.hands_over(it)), [clocks_were_right, false]);
    }
}

#[test]
fn a_restore_does_not_forget_that_the_time_was_set_back() {
    let mut rig = ridge();
    rig.step_time(5 * HOUR_MS);
    rig.add_devices("ridge", &["cy"]);
    rig.grant(&[("cy", "ana"), ("ana", "ben")]);
    let (report, backup) = (rig.mail_by_network_time("cy", "ana"), rig.backup());
    rig.step_time(0);
    rig.restore_from(&backup);
    let replacement = rig.replacement("cy", true);
    rig.obey(replacement);
    assert!(rig.hands_over(report));
    rig.obey(regroup("ben", Some("ridge"), Some(("dam", false))));
    let Request::RenewGrants(due) = renewal() else { unreachable!() };
    let all = RenewGrants { expiring_within_ms: 90 * DAY_MS, validity: Validity::ForMs(90 * DAY_MS), ..due };
    assert_eq!(ask!(rig, Request::RenewGrants(all) => GrantsRenewed).parted, 1);
}

#[test]
fn a_restore_does_not_forget_that_the_time_was_behind() {
    let mut rig = ridge();
    rig.step_time(-2 * HOUR_MS);
    rig.grant(&[("ana", "hq")]);
    let (lost, backup) = (rig.true_time(), rig.backup());
    rig.run(seconds(5));
    let forgery = rig.mail_by_network_time("ana", "hq");
    rig.revoke(device("ana"));
    rig.step_time(0);
    rig.restore_from(&backup);
    let release = rig.release_of(&["ana"], lost);
    rig.obey(Request::ReleaseQuarantine(release));
    assert!(!rig.hands_over(forgery));
}

#[test]
fn a_release_that_vouches_for_a_phone_to_its_end_frees_what_is_stamped_ahead() {
    let mut rig = Rig::new(1);
    rig.step_time(5 * HOUR_MS);
    rig.add_devices("ridge", &["hq", "ana", "ben"]);
    release_after_correction(rig);
}

#[test]
fn that_also_holds_for_a_phone_from_before_the_time_went_ahead() {
    let mut rig = ridge();
    rig.step_time(5 * HOUR_MS);
    release_after_correction(rig);
}

fn release_after_correction(mut rig: Rig) {
    rig.grant(&[("ana", "hq"), ("ben", "hq")]);
    let report = rig.mail_by_network_time("ana", "hq");
    rig.step_time(0);
    rig.revoke(device("ana"));
    rig.run(seconds(3));
    let lost = rig.true_time();
    rig.run(seconds(3));
    let forgery = rig.mail_by_network_time("ben", "hq");
    rig.revoke(device("ben"));
    for (name, before) in [("ana", lost), ("ana", lost), ("ben", lost)] {
        let release = rig.release_of(&[name], before);
        rig.obey(Request::ReleaseQuarantine(release));
    }
    assert!(!rig.hands_over(forgery));
    assert!(rig.hands_over(report));
}

#[test]
fn since_spares_what_was_done_earlier_if_the_network_never_showed_that_time() {
    for is_lost_first in [false, true] {
        let mut rig = ridge();
        let key = rig.lose_key();
        rig.step_time(5 * HOUR_MS);
        rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["cy"])));
        rig.obey_thief(key, Request::AddGrants(grant_rows(&[("hq", "ben")])));
        rig.grant(&[("hq", "cy")]);
        let mail = ["cy", "ben"].map(|to| rig.mail_by_network_time("hq", to));
        if !is_lost_first {
            rig.step_time(0);
        }
        let since = Some(rig.true_time());
        rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["thief"])));
        rig.step_time(0);
        let mut restrict = rig.restriction(Action::Revoke, Vec::new());
        (restrict.selection.issued_by, restrict.selection.since) = (Some("kim".into()), since);
        let Response::Restricted(hit) = rig.obey(Request::Restrict(restrict)) else { panic!() };
        assert_eq!(hit.device_names, ["thief"]);
        assert_eq!(mail.map(|it| rig.hands_over(it)), [true; 2]);
    }
}

#[test]
fn a_correction_shortens_an_explicit_term_that_a_rule_outlasts() {
    for is_rule_first in [false, true] {
        let mut rig = ridge();
        rig.step_time(5 * HOUR_MS);
        if is_rule_first {
            rig.set(rule("ridge", Talk::All));
        }
        let misdated = rig.grant_a_day("ana");
        rig.set(rule("ridge", Talk::All));
        let ruled = rig.explain("hq", "ana").grant.unwrap().expires_at;
        rig.step_time(0);
        rig.assert_ends_at("ana", ruled.before(seconds(5 * 3_600)));
        rig.set(rule("ridge", Talk::None));
        rig.assert_ends_at("ana", misdated);
    }
}

#[test]
fn a_release_by_a_time_that_the_network_showed_while_ahead_frees_nothing_later() {
    for is_revoked_first in [true, false] {
        let mut rig = ridge();
        rig.step_time(60_000);
        rig.grant(&[("ana", "hq")]);
        let report = rig.mail_by_network_time("ana", "hq");
        rig.run(seconds(3));
        let lost = rig.true_time() + seconds(60);
        rig.run(seconds(3));
        let forgery = rig.mail_by_network_time("ana", "hq");
        rig.run(seconds(3));
        if is_revoked_first {
            rig.revoke(device("ana"));
        }
        rig.step_time(0);
        rig.revoke(device("ana"));
        rig.run(seconds(60));
        let release = rig.release_of(&["ana"], lost);
        rig.obey(Request::ReleaseQuarantine(release));
        assert_eq!([report, forgery].map(|it| rig.hands_over(it)), [true, false], "{is_revoked_first}");
    }
}

#[test]
fn since_destroys_nothing_good_and_leaves_nothing_open_if_its_time_may_be_either() {
    // After the longer wait, the acts' dates are no longer in the future at the correction.
    for wait in [5, 90] {
        let mut rig = ridge();
        let key = rig.lose_key();
        rig.step_time(60_000);
        // From here on, the network has shown each true time a minute earlier.
        rig.run(seconds(60));
        rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["cy"])));
        rig.obey_thief(key, Request::AddGrants(grant_rows(&[("hq", "ben")])));
        rig.grant(&[("hq", "cy")]);
        let mail = ["cy", "ben"].map(|to| rig.mail("hq", to));
        rig.run(seconds(5));
        let since = Some(rig.true_time());
        rig.run(seconds(wait));
        rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["thief"])));
        rig.step_time(0);
        let revoked = [Action::Revoke, Action::Resume].map(|action| {
            let mut restrict = rig.restriction(action, Vec::new());
            (restrict.selection.issued_by, restrict.selection.since) = (Some("kim".into()), since);
            let Response::Restricted(hit) = rig.obey(Request::Restrict(restrict)) else { panic!() };
            hit.device_names
        });
        assert_eq!(revoked[0], ["thief"], "after {wait} s");
        assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 2]);
        rig.restrict(Action::Resume, device("cy"));
        rig.sync_grants(grant_rows(&[("hq", "cy"), ("hq", "ben")]));
        assert_eq!(mail.map(|it| rig.hands_over(it)), [true; 2]);
    }
}

#[test]
fn a_time_that_the_network_showed_before_two_corrections_frees_nothing_later() {
    let mut rig = ridge();
    rig.step_time(5 * HOUR_MS);
    rig.grant(&[("ana", "hq")]);
    let report = rig.mail_by_network_time("ana", "hq");
    rig.run(seconds(3));
    let lost = rig.true_time() + seconds(5 * 3_600);
    rig.run(seconds(3));
    let forgery = rig.mail_by_network_time("ana", "hq");
    rig.revoke(device("ana"));
    rig.step_time(10_000);
    rig.step_time(0);
    rig.now = rig.now + seconds(5 * 3_600);
    rig.run(seconds(30));
    rig.release_before("ana", lost, false);
    assert_eq!([report, forgery].map(|it| rig.hands_over(it)), [true, false]);
}

#[test]
fn an_operators_word_does_not_waive_a_gap_that_was_corrected_since() {
    let mut rig = ridge();
    rig.grant(&[("ana", "hq")]);
    rig.run(seconds(3));
    let lost = rig.true_time();
    rig.run(seconds(3));
    let forgery = rig.mail("ana", "hq");
    rig.revoke(device("ana"));
    let log = rig.backup();
    rig.shift_clocks(HOUR_MS / 2);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.take_over(Some(&log));
    rig.run(seconds(12));
    rig.step_time(0);
    rig.release_before("ana", lost, true);
    assert!(!rig.hands_over(forgery));
}

#[test]
fn there_is_a_way_back_from_a_wrong_step_that_has_ended_every_key_and_grant() {
    let mut rig = ridge();
    let add = |key, days| {
        let (name, valid_ms) = (format!("for {days} days"), days * DAY_MS);
        Request::AddOperator(AddOperator { name, key, role: Role::Admin, valid_ms, missions: Vec::new() })
    };
    let (old, new, root) = (rig.new_key(), rig.new_key(), rig.root.public());
    rig.obey(add(old, 30));
    let end = rig.grant_a_day("ana");
    rig.step_time(HOUR_MS);
    rig.step_time(0);
    rig.assert_ends_at("ana", end.before(seconds(3_600)));

    rig.step_time(3_650 * 24 * HOUR_MS);
    rig.operator = root;
    rig.step_time(0);
    assert_eq!(rig.ask_as(old, Request::WhoAmI).unwrap_err().kind, ErrorKind::Forbidden);
    let lapsed = rig.mail_by_network_time("hq", "ana");
    assert!(!rig.hands_over(lapsed));
    rig.obey(add(new, 1));
    rig.operator = new;
    rig.obey(renewal());
    let mail = rig.mail_by_network_time("hq", "ana");
    assert!(rig.hands_over(mail));
}

#[test]
fn a_device_that_only_a_corrected_gap_puts_after_the_loss_is_not_revoked() {
    let mut rig = Rig::new(1);
    let key = rig.lose_key();
    rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["cy"])));
    rig.run(seconds(5));
    let since = Some(rig.true_time());
    rig.power_cut(600);
    rig.step_time(-300_000);
    let mut restrict = rig.restriction(Action::Revoke, Vec::new());
    let since = since.map(|it| it.before(seconds(300)));
    restrict.selection = Selection { issued_by: Some("kim".into()), since, ..restrict.selection };
    rig.obey(Request::Restrict(restrict));
    assert_eq!(rig.show("cy").device.state, DeviceState::Suspended);
}

#[test]
fn issued_by_names_the_keys_step_in_time_until_another_key_has_confirmed_the_time() {
    let mut rig = ridge();
    let (key, first) = (rig.lose_key(), rig.operator);
    rig.operator = key;
    rig.step_time(-HOUR_MS);
    rig.operator = first;
    let Ok(Response::Restricted(hit)) = rig.select_key(Action::Revoke) else { panic!("permit-332") };
    assert!(hit.not_undone[0].contains("confirm-time"), "{hit:?}");
    rig.step_time(0);
    assert_eq!(rig.select_key(Action::Revoke).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
#[should_panic(expected = "permit-673")]
fn issued_by_takes_back_the_keys_step_in_time() {
    let mut rig = ridge();
    let (key, first) = (rig.lose_key(), rig.operator);
    rig.operator = key;
    rig.step_time(-HOUR_MS);
    rig.operator = first;
    rig.select_key(Action::Revoke).unwrap();
    assert_eq!(rig.relays[0].checkpoint().utc_offset_ms, 0, "permit-673");
}

/// No clock of this network has ever been right.
fn founded_ahead() -> Rig {
    let mut rig = Rig::with_clocks_off_by(HOUR_MS);
    rig.add_devices("ridge", &["hq", "ana", "ben"]);
    rig
}

#[test]
fn a_correction_that_goes_too_far_frees_nothing_from_after_a_loss() {
    // After the longer wait, the loss reads as before the correction, however late the phone is revoked.
    for (wait, is_revoked_first) in [(1, true), (60, true), (60, false)] {
        let mut rig = founded_ahead();
        rig.grant(&[("ana", "hq")]);
        let report = rig.mail_by_network_time("ana", "hq");
        rig.run(seconds(30));
        let lost = rig.true_time();
        rig.run(seconds(3));
        let forgery = rig.mail_by_network_time("ana", "hq");
        if is_revoked_first {
            rig.revoke(device("ana"));
        }
        rig.run(seconds(wait));
        rig.step_time(-20_000);
        rig.revoke(device("ana"));
        rig.run(seconds(20));
        let moved_back_ms = rig.release_before("ana", lost, false);
        assert!(!rig.hands_over(forgery) && moved_back_ms > 0, "permit-216: {wait}, {is_revoked_first}");
        rig.release_before("ana", lost.before(seconds(20)), true);
        assert_eq!([report, forgery].map(|it| rig.hands_over(it)), [true, false]);
    }
}

#[test]
#[should_panic(expected = "permit-674")]
fn nor_does_it_if_the_loss_reads_as_after_it_and_the_phone_is_revoked_only_then() {
    let mut rig = founded_ahead();
    rig.grant(&[("ana", "hq")]);
    rig.run(seconds(30));
    let lost = rig.true_time();
    rig.run(seconds(3));
    let forgery = rig.mail_by_network_time("ana", "hq");
    rig.step_time(-20_000);
    rig.run(seconds(20));
    rig.revoke(device("ana"));
    rig.run(seconds(20));
    rig.release_before("ana", lost, false);
    assert!(!rig.hands_over(forgery), "permit-674");
}

#[test]
fn nor_does_it_hide_an_act_from_since() {
    let mut rig = founded_ahead();
    let key = rig.lose_key();
    rig.run(seconds(5));
    let since = Some(rig.true_time());
    rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["thief"])));
    rig.obey(Request::RevokeOperator { name: "kim".into(), reason: String::new() });
    rig.step_time(-20_000);
    rig.run(seconds(20));
    let mut restrict = rig.restriction(Action::Revoke, Vec::new());
    restrict.selection = Selection { issued_by: Some("kim".into()), since, ..restrict.selection };
    _ = rig.ask(Request::Restrict(restrict));
    rig.run(seconds(2));
    assert_eq!(rig.show("thief").device.state, DeviceState::Suspended, "permit-216");
}

#[test]
fn a_restore_does_not_lower_the_sum_of_steps() {
    for has_lost_card in [false, true] {
        let mut rig = ridge();
        rig.run(seconds(1));
        let (backup, before) = (rig.backup(), rig.relays.clone());
        rig.power_cut(600);
        let stepped_ms = rig.relays[0].checkpoint().stepped_ms;
        for (relay, old) in rig.relays.iter_mut().zip(before).filter(|_| has_lost_card) {
            (relay.cards, relay.grants, relay.cursors) = (old.cards, old.grants, old.cursors);
        }
        rig.restore_from(&backup);
        assert_eq!(rig.relays[0].checkpoint().stepped_ms, stepped_ms, "{has_lost_card}");
    }
}
