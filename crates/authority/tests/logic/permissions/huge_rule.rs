//! The rule of a mission that is too large for one entry.

use postern_wire::LinkId;
use postern_wire::pb::MeasureKind;

use super::jobs::begin;
use super::*;
use crate::requests::device;

/// Enough for four parts.
pub(super) const MEMBERS: usize = 230;

pub(super) fn huge_mission() -> Rig {
    let mut rig = ridge();
    rig.add_devices("huge", &Vec::from_iter((0..MEMBERS).map(|at| format!("d{at}"))));
    rig.set(rule("huge", Talk::All));
    rig
}

fn begin_ending(rig: &mut Rig) -> LinkId {
    begin(rig, Request::SetMissions(rule("huge", Talk::None)))
}

pub(super) fn count(rig: &Rig, kind: MeasureKind) -> usize {
    let numbers = 1..=rig.authority.metrics(rig.now).revocation_committed as usize;
    let all = numbers.flat_map(|it| rig.relays[0].revocation(it).measures);
    all.filter(|it| it.kind() == kind).map(|it| it.subjects.len() / 16).sum()
}

#[test]
fn it_ends_in_parts_that_let_a_revocation_pass_and_hold_each_edge_once() {
    let mut rig = huge_mission();
    let ending = begin_ending(&mut rig);
    let theft = rig.revoke(device("ana"));
    let Some(Step::Finished(Ok(Response::MissionsSet(done)))) = rig.answer(ending, seconds(120)) else {
        panic!()
    };
    assert!(Some(theft) < done.revocation, "the revocation waited for all the edges");
    rig.await_commit(done.revocation.unwrap());
    assert_eq!([done.edges.ended, count(&rig, MeasureKind::HoldGrant)], [MEMBERS * (MEMBERS - 1); 2]);
    rig.set(rule("huge", Talk::All));
    assert_eq!(count(&rig, MeasureKind::ReopenGrant), MEMBERS * (MEMBERS - 1));
    assert!(rig.is_open("d0", "d1"));
}

#[test]
fn what_a_lost_leader_has_left_undone_is_finished_with_or_without_a_repeat() {
    for repeats in [true, false] {
        let mut rig = huge_mission();
        begin_ending(&mut rig);
        rig.take_over(Some(&rig.backup()));
        rig.await_ready();
        if repeats {
            let done = ask!(rig, Request::SetMissions(rule("huge", Talk::None)) => MissionsSet);
            done.revocation.into_iter().for_each(|number| _ = rig.await_commit(number));
        } else {
            rig.run(seconds(20));
        }
        assert_eq!(count(&rig, MeasureKind::HoldGrant), MEMBERS * (MEMBERS - 1));
    }
}

#[test]
fn its_end_takes_back_the_releases_to_the_members_of_every_part() {
    let mut rig = huge_mission();
    let reports = ["d0", "d229"].map(|to| rig.mail("d70", to));
    rig.obey(regroup("d70", Some("huge"), None));
    rig.release("d70");
    assert_eq!(reports.map(|it| rig.hands_over(it)), [true; 2]);
    rig.set(rule("huge", Talk::None));
    assert_eq!(reports.map(|it| rig.hands_over(it)), [false; 2]);
}

/// With the request that gives the mission a later end.
fn restored_after_its_end() -> (Rig, SetMissions) {
    let mut rig = huge_mission();
    let until = Some(rig.true_time() + seconds(20));
    rig.set(SetMissions { until, ..of("huge") });
    let backup = rig.backup();
    rig.run(seconds(40));
    rig.take_over(Some(&backup));
    rig.await_ready();
    let until = Some(rig.true_time() + seconds(86_400));
    (rig, SetMissions { until, ..of("huge") })
}

#[test]
fn a_later_end_reopens_every_part_after_a_restore() {
    let (mut rig, later) = restored_after_its_end();
    rig.set(later);
    assert!(rig.is_open("d229", "d228"));
    assert!(rig.is_open("d0", "d1"));
}

#[test]
fn the_repeat_of_a_later_end_reopens_the_parts_that_a_lost_leader_has_left() {
    let (mut rig, later) = restored_after_its_end();
    begin(&mut rig, Request::SetMissions(later.clone()));
    rig.take_over(Some(&rig.backup()));
    rig.await_ready();
    rig.set(later);
    assert!(rig.is_open("d0", "d1"));
    assert!(rig.is_open("d229", "d228"));
}

#[test]
fn a_job_from_before_a_restore_reopens_nothing_that_a_lost_rule_had_closed() {
    for loses_grants in [false, true] {
        let mut rig = huge_mission();
        // Only with the edges in place is it a job.
        rig.set(rule("huge", Talk::All));
        let (backup, disks) = (rig.backup(), rig.relays.clone());
        rig.set(rule("huge", Talk::None));
        if loses_grants {
            rig.run(seconds(5));
        }
        for (relay, disk) in rig.relays.iter_mut().zip(disks) {
            relay.cards = disk.cards;
            if loses_grants {
                (relay.grants, relay.cursors) = (disk.grants, disk.cursors);
            }
        }
        rig.take_over(Some(&backup));
        rig.await_ready();
        rig.set(SetMissions { until: Some(rig.true_time() + seconds(86_400)), ..of("huge") });
        rig.run(seconds(2));
        assert_eq!(count(&rig, MeasureKind::ReopenGrant), 0, "{loses_grants}");
        assert!(!rig.is_open("d0", "d1"), "{loses_grants}");
    }
}

#[test]
fn renewals_that_are_too_many_for_their_pace_still_come_in_time() {
    let mut rig = ridge();
    rig.add_devices("huge", &Vec::from_iter((0..260).map(|at| format!("d{at}"))));
    rig.set(SetMissions { term_ms: Some(60_000), ..rule("huge", Talk::All) });
    rig.run(seconds(60));
    let lapsed = rig.relays[0].grants.values().filter(|(_, grant)| grant.not_after <= rig.true_time().0);
    assert_eq!((rig.relays[0].grants.len() >= 260 * 259, lapsed.count()), (true, 0));
}
