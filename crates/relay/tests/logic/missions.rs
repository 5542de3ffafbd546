//! What a relay takes and hands over of a mission's orders, against a sender that has heard of nothing.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, MeasureKind, Reason};
use postern_wire::{Envelope, Header, MissionTag, Time};

use crate::authority::{MISSION, RECIPIENTS, SENDER, after_restore, reissued, taking_orders};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place, signed};

const EDGE: u8 = RECIPIENTS[0];

fn rig() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.directory.grants[0] = taking_orders(&rig.directory.grants[0]);
    rig.run(100);
    rig
}

fn bundle(seq: u64, mission: Option<MissionTag>) -> Envelope {
    signed(Header { mission, ..*envelope(EDGE, place(seq), &[seq as u8], NEXT_DAY).header() })
}

fn submit(rig: &mut Rig, envelope: Envelope) -> Result<(), Reason> {
    let (sender, body) = (rig.connect(0, SENDER), [envelope.header().place.seq as u8]);
    let body = envelope.wrapped_key().map_or(&[][..], |_| &body);
    rig.submit(sender, &[envelope], body);
    rig.run(100);
    let answer = |frame| match frame {
        ToDevice::Answers(answers) => Some(answers.refused.first().map_or(Ok(()), |it| Err(it.reason()))),
        _ => None,
    };
    rig.told(sender).into_iter().find_map(answer).unwrap()
}

fn measure(rig: &mut Rig, kind: MeasureKind, subject: u8) {
    rig.authority.order(kind, subject);
    rig.run(50);
}

/// The same at every custodian.
#[track_caller]
fn assert_handed(rig: &mut Rig, expected: &[&str]) {
    let describe = |parcel: pb::Parcel| {
        let has_key = Envelope::parse(parcel.envelope).unwrap().wrapped_key().is_some();
        assert_eq!(has_key, !parcel.body.is_empty());
        match (has_key, parcel.not_member) {
            (true, _) => "whole",
            (false, true) => "not a member",
            (false, false) => "header",
        }
    };
    for relay in 0..3 {
        let recipient = rig.connect(relay, EDGE);
        rig.send(recipient, collect(1));
        rig.run(200);
        let told = rig.told(recipient);
        assert!(is_caught_up(&told, 1));
        let parcels = told.into_iter().filter_map(|frame| match frame {
            ToDevice::Parcel(parcel) => Some(describe(parcel)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(parcels), expected, "relay {relay}");
        rig.hang_up(recipient);
    }
}

#[test]
fn a_leaving_stops_orders_that_wait_and_those_that_come_later() {
    for leaver in [SENDER, EDGE] {
        let mut rig = rig();
        assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
        assert_eq!(submit(&mut rig, bundle(2, None)), Ok(()));
        measure(&mut rig, MeasureKind::LeaveMission, leaver);
        assert_eq!(submit(&mut rig, bundle(3, Some(MISSION))), Err(Reason::NotMember));
        assert_eq!(submit(&mut rig, bundle(3, Some(MISSION)).shrunk()), Ok(()));
        assert_eq!(submit(&mut rig, bundle(4, None)), Ok(()));
        rig.restart(1);
        rig.run(200);
        assert_handed(&mut rig, &["not a member", "whole", "not a member", "whole"]);

        measure(&mut rig, MeasureKind::ReturnToMission, leaver);
        assert_handed(&mut rig, &["whole", "whole", "not a member", "whole"]);

        // One that is queued after the return can only have been cancelled.
        let later = Header { queued_after: Time(1), ..*bundle(5, Some(MISSION)).header() };
        assert_eq!(submit(&mut rig, signed(later).shrunk()), Ok(()));
        assert_handed(&mut rig, &["whole", "whole", "not a member", "whole", "header"]);
    }
}

#[test]
fn an_order_whose_joining_a_restore_has_lost_is_not_handed_over_and_holds_up_nothing() {
    let mut rig = rig();
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    assert_eq!(submit(&mut rig, bundle(2, None)), Ok(()));
    rig.directory.grants[0] = after_restore(&rig.directory.grants[0]);
    (0..3).for_each(|relay| rig.feed(relay));
    rig.run(100);
    assert_handed(&mut rig, &["not a member", "whole"]);
}

fn reissue(rig: &mut Rig, change: impl FnOnce(&mut pb::Grant)) {
    rig.directory.grants[0] = reissued(&rig.directory.grants[0], change);
    (0..3).for_each(|relay| rig.feed(relay));
    rig.run(100);
}

#[test]
fn an_order_whose_joining_an_unnoticed_rollback_has_lost_is_not_handed_over_and_holds_up_nothing() {
    let mut rig = rig();
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    reissue(&mut rig, |grant| (grant.missions, grant.listing) = (None, pb::Listing::All.into()));
    // Its sender still goes by the lost edition.
    assert_eq!(submit(&mut rig, bundle(2, Some(MISSION))), Ok(()));
    assert_eq!(submit(&mut rig, bundle(3, None)), Ok(()));
    rig.run(1_000);
    assert_handed(&mut rig, &["not a member", "not a member", "whole"]);
}

#[test]
fn a_members_order_ends_with_either_ends_lost_joining_and_an_outsiders_does_not() {
    let loses_senders: fn(&mut pb::Grant) = |grant| grant.outside_of = MISSION.to_bytes();
    let loses_recipients: fn(&mut pb::Grant) =
        |grant| (grant.missions, grant.listing) = (None, pb::Listing::Shared.into());
    for loss in [loses_senders, loses_recipients] {
        for (listing, is_member, expected) in [
            (pb::Listing::All, true, "not a member"),
            (pb::Listing::Some, true, "not a member"),
            (pb::Listing::All, false, "whole"),
            (pb::Listing::Unsaid, true, "whole"),
        ] {
            let mut rig = rig();
            let outside_of = if is_member { Default::default() } else { MISSION.to_bytes() };
            reissue(&mut rig, |grant| (grant.listing, grant.outside_of) = (listing.into(), outside_of));
            assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
            assert_eq!(submit(&mut rig, bundle(2, None)), Ok(()));
            reissue(&mut rig, loss);
            rig.restart(1);
            rig.run(1_000);
            assert_handed(&mut rig, &[expected, "whole"]);
        }
    }
}

#[test]
fn filling_a_mission_keeps_only_the_orders_that_an_outsider_gave_before() {
    for (is_member, end, expected) in
        [(false, u64::MAX, "whole"), (false, 1, "not a member"), (true, u64::MAX, "not a member")]
    {
        let mut rig = rig();
        let outside_of = if is_member { Default::default() } else { MISSION.to_bytes() };
        reissue(&mut rig, |grant| (grant.listing, grant.outside_of) = (pb::Listing::All.into(), outside_of));
        assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
        let joined = vec![pb::Joining { mission: MISSION.to_bytes(), at: end }];
        reissue(&mut rig, |grant| (grant.missions, grant.joined) = (None, joined));
        rig.run(1_000);
        assert_handed(&mut rig, &[expected]);
    }
}

#[test]
fn an_order_from_before_a_restore_is_kept_while_its_grant_is_too_short_to_tell() {
    let mut rig = rig();
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    rig.directory.grants[0] = after_restore(&rig.directory.grants[0]);
    reissue(&mut rig, |grant| grant.listing = pb::Listing::Shared.into());
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(200);
    let told = rig.told(recipient);
    assert!(!is_caught_up(&told, 1) && !told.iter().any(|frame| matches!(frame, ToDevice::Parcel(_))));
    reissue(&mut rig, |grant| grant.missions = Some(MISSION.to_bytes()));
    assert_handed(&mut rig, &["whole"]);
}

#[test]
fn a_grant_from_before_the_time_was_set_back_delivers() {
    let mut rig = rig();
    reissue(&mut rig, |grant| grant.not_before = NEXT_DAY.0);
    assert_eq!(submit(&mut rig, bundle(1, None)), Ok(()));
    assert_handed(&mut rig, &["whole"]);
}

#[test]
fn an_order_for_a_mission_that_the_grant_does_not_list_is_refused() {
    assert_eq!(submit(&mut rig(), bundle(1, Some(MissionTag([9; 8])))), Err(Reason::DirectoryBehind));
}

#[test]
fn a_held_edge_keeps_its_orders_whole_and_tells_no_notice() {
    let mut rig = rig();
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    measure(&mut rig, MeasureKind::HoldGrant, EDGE);
    measure(&mut rig, MeasureKind::LeaveMission, EDGE);
    assert_eq!(submit(&mut rig, bundle(2, None)), Err(Reason::Suspended));
    assert_handed(&mut rig, &[]);

    measure(&mut rig, MeasureKind::ReturnToMission, EDGE);
    measure(&mut rig, MeasureKind::ReopenGrant, EDGE);
    assert_handed(&mut rig, &["whole"]);
}
