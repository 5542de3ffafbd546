//! Restores that lose a joining, after relays have taken orders on the strength of it.

use postern_admin::*;
use postern_wire::{Signable, pb};

use crate::requests::ask;
use crate::rig::{Rig, seconds};

fn change(join: Option<&str>, leave: Option<&str>) -> Request {
    let (names, join, leave) = (vec!["b".into()], join.map(Into::into), leave.map(Into::into));
    Request::ChangeMembers(ChangeMembers { names, join, leave, ..Default::default() })
}

fn edition(rig: &Rig, relay: usize) -> pb::Grant {
    rig.relays[relay].grants.values().next().unwrap().1.clone()
}

/// `b` joins `red`, and neither the log nor a relay keeps that. Returns the grant as `a` has seen it meanwhile.
fn lose_joining() -> (Rig, pb::Grant) {
    let mut rig = Rig::new(1);
    rig.add_devices("red", &["a"]);
    rig.add_devices("blue", &["b"]);
    rig.grant(&[("a", "b")]);
    rig.run(seconds(1));
    let (backup, before) = (rig.backup(), rig.relays.clone());
    ask!(rig, change(Some("red"), None) => MembersChanged);
    rig.run(seconds(1));
    let lost = edition(&rig, 0);
    for (relay, old) in rig.relays.iter_mut().zip(before) {
        (relay.cards, relay.grants, relay.cursors) = (old.cards, old.grants, old.cursors);
    }
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig.run(seconds(1));
    (rig, lost)
}

#[test]
fn a_leaving_commits_though_its_joining_was_lost() {
    let (mut rig, _) = lose_joining();
    let number = ask!(rig, change(None, Some("red")) => MembersChanged).revocation.expect("a leaving");
    rig.await_commit(number);
    assert_eq!(ask!(rig, change(None, Some("red")) => MembersChanged).revocation, None);
    for relay in &rig.relays {
        let measures =
            relay.revocations.iter().flat_map(|it| pb::Revocation::unverified(it).unwrap().measures);
        assert_eq!(measures.filter(|it| it.kind() == pb::MeasureKind::LeaveMission).count(), 1);
    }
}

/// No opening does it after a rollback that nobody notices.
#[test]
fn a_non_members_leaving_outnumbers_every_earlier_grant_to_it_or_from_it() {
    for edge in [("a", "b"), ("b", "a")] {
        let mut rig = Rig::new(1);
        rig.add_devices("red", &["c"]);
        rig.add_devices("blue", &["a", "b"]);
        rig.grant(&[edge]);
        rig.run(seconds(1));
        let before = edition(&rig, 0).number;
        ask!(rig, change(None, Some("red")) => MembersChanged);
        rig.run(seconds(1));
        assert!(edition(&rig, 0).number > before, "{edge:?}");
    }
}

#[test]
fn a_restore_outnumbers_the_grant_that_told_of_a_lost_joining() {
    let (rig, lost) = lose_joining();
    for present in (0..3).map(|relay| edition(&rig, relay)) {
        assert_ne!(present.missions, lost.missions);
        assert_eq!(present.listing(), pb::Listing::All);
        assert!(present.number > lost.number && present.restored_at > lost.restored_at);
    }
}
