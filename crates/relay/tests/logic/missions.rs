//! What a relay takes and hands over of a mission's orders, against a sender that has heard of nothing.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, MeasureKind, Reason};
use postern_wire::{AttachedFile, Envelope, Header, MissionTag, Place};

use crate::authority::{MISSION, RECIPIENTS, SENDER, after_restore, reissued, taking_orders};
use crate::rig::{NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, signed};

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

/// The only piece of a file of the first order.
fn piece() -> Envelope {
    let Header { grant, place: Place { run, seq, .. }, .. } = *bundle(1, Some(MISSION)).header();
    let plain =
        Header { body_hash: bundle(9, None).header().body_hash, ..*bundle(1, Some(MISSION)).header() };
    let file = AttachedFile { id: plain.bundle(), bundle: bundle(1, None).header().bundle(), run, seq };
    signed(Header {
        grant: grant.other_lane(),
        place: Place::of_piece(file.id, 1),
        file: Some(file),
        ..plain
    })
}

fn submission(envelope: &Envelope) -> pb::Submit {
    let body = envelope.wrapped_key().map(|_| envelope.header().place.seq as u8);
    let envelopes = vec![pb::Ticketed { ticket: 1, envelope: envelope.bytes().clone() }];
    pb::Submit { envelopes, body: body.into_iter().collect(), ..Default::default() }
}

/// Whether the sender was told of a block, and the answer.
fn hand_in(rig: &mut Rig, submit: pb::Submit) -> (bool, Result<(), Reason>) {
    let sender = rig.connect(0, SENDER);
    rig.send(sender, FromDevice::Submit(submit));
    rig.run(100);
    let answers = Vec::from_iter(rig.told(sender).into_iter().filter_map(|frame| match frame {
        ToDevice::Answers(answers) => Some(answers),
        _ => None,
    }));
    let refusal = answers.iter().find_map(|it| it.refused.first());
    assert!(refusal.is_some() || answers.iter().any(|it| !it.stored.is_empty()));
    (answers.iter().any(|it| !it.blocked.is_empty()), refusal.map_or(Ok(()), |it| Err(it.reason())))
}

fn submit(rig: &mut Rig, envelope: Envelope) -> Result<(), Reason> {
    hand_in(rig, submission(&envelope)).1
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

        let cancelled = submission(&bundle(5, Some(MISSION)).shrunk());
        assert_eq!(hand_in(&mut rig, pb::Submit { is_cancellation: true, ..cancelled }).1, Ok(()));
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
    assert_eq!(submit(&mut rig, bundle(2, Some(MISSION))), Err(Reason::DirectoryBehind));
    rig.run(1_000);
    assert_eq!(hand_in(&mut rig, submission(&bundle(2, Some(MISSION)))), (true, Ok(())));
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

fn with_outsiders_grant() -> Rig {
    let mut rig = rig();
    reissue(&mut rig, |it| (it.listing, it.outside_of) = (pb::Listing::All.into(), MISSION.to_bytes()));
    rig
}

/// Outsiders could write to the mission until that time.
fn fill(rig: &mut Rig, until: u64) {
    let joined = vec![pb::Joining { mission: MISSION.to_bytes(), at: until }];
    reissue(rig, |grant| (grant.missions, grant.joined) = (None, joined));
    rig.run(1_000);
}

#[test]
fn filling_a_mission_keeps_an_outsiders_order_whenever_it_was_admitted_and_takes_its_file() {
    for until in [1, u64::MAX] {
        let mut rig = with_outsiders_grant();
        assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
        fill(&mut rig, until);
        rig.wipe(1);
        rig.restart(2);
        rig.run(1_000);
        assert_handed(&mut rig, &["whole"]);
        assert_eq!(hand_in(&mut rig, submission(&piece())), (false, Ok(())));
    }
}

#[test]
fn a_filled_mission_takes_no_new_order_of_an_outsider_however_late_it_was_filled() {
    let mut rig = with_outsiders_grant();
    fill(&mut rig, u64::MAX);
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Err(Reason::DirectoryBehind));
    rig.run(1_000);
    assert_eq!(hand_in(&mut rig, submission(&bundle(1, Some(MISSION)))), (true, Ok(())));
    assert_handed(&mut rig, &["not a member"]);
    assert_eq!(hand_in(&mut rig, submission(&piece())), (true, Err(Reason::NotMember)));
}

#[test]
fn filling_a_mission_saves_no_order_whose_senders_joining_is_lost() {
    let mut rig = rig();
    reissue(&mut rig, |grant| grant.listing = pb::Listing::All.into());
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    fill(&mut rig, u64::MAX);
    assert_handed(&mut rig, &["not a member"]);
}

#[test]
fn a_grant_that_is_yet_to_be_signed_anew_ends_no_order() {
    let mut rig = rig();
    reissue(&mut rig, |grant| grant.listing = pb::Listing::All.into());
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION))), Ok(()));
    rig.authority.is_reissuing = true;
    reissue(&mut rig, |grant| grant.missions = None);
    rig.run(1_000);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(200);
    assert!(!rig.told(recipient).iter().any(|frame| matches!(frame, ToDevice::Parcel(_))));
    reissue(&mut rig, |grant| grant.not_led = MISSION.to_bytes());
    assert_handed(&mut rig, &["whole"]);
}

#[test]
fn a_header_keeps_its_motive_where_no_leaving_or_grant_shows_one() {
    let mut rig = rig();
    assert_eq!(submit(&mut rig, bundle(1, Some(MISSION)).shrunk()), Ok(()));
    assert_eq!(hand_in(&mut rig, submission(&bundle(1, Some(MISSION)))), (true, Ok(())));
    rig.wipe(1);
    rig.restart(2);
    rig.run(1_000);
    assert_handed(&mut rig, &["not a member"]);
}

#[test]
fn a_header_that_release_0_6_0_has_copied_is_not_called_cancelled_without_a_fence() {
    let mut rig = rig();
    let (envelopes, now) = (vec![bundle(1, Some(MISSION)).shrunk().bytes().clone()], rig.start.0);
    let copy = pb::Copy { envelopes, received_at: now, received_after: now, ..Default::default() };
    for (via, to) in [(0, 1), (1, 2), (2, 0)] {
        rig.ask_as_peer(via, to, pb::peer_request::Kind::Copy(copy.clone()));
    }
    rig.run(300);
    assert_handed(&mut rig, &["not a member"]);
}

#[test]
fn an_order_goes_ahead_of_its_header_on_another_branch() {
    let mut rig = rig();
    let order = *bundle(1, Some(MISSION)).header();
    assert_eq!(submit(&mut rig, signed(order)), Ok(()));
    // The backup knows when it queued its next bundle, which was long before the order arrived.
    let on_branch = |it: Header| Header { place: Place { run: it.place.run + 1, ..it.place }, ..it };
    let queued_after = rig.start.before(std::time::Duration::from_secs(60));
    let next = Header { queued_after, is_closely_timed: true, ..*bundle(2, None).header() };
    assert_eq!(submit(&mut rig, signed(on_branch(order)).shrunk()), Ok(()));
    assert_eq!(submit(&mut rig, signed(on_branch(next))), Ok(()));
    assert_handed(&mut rig, &["whole", "not a member", "whole"]);
}

#[test]
fn an_order_that_comes_on_another_branch_after_its_notice_is_not_called_accepted() {
    let (mut rig, order) = (rig(), *bundle(1, Some(MISSION)).header());
    assert_eq!(submit(&mut rig, signed(order).shrunk()), Ok(()));
    let recipient = rig.connect(1, EDGE);
    rig.send(recipient, acknowledge(EDGE, order.place));
    rig.run(300);
    rig.wipe(0);
    rig.run(1_000);
    let repeat = Header { place: Place { run: order.place.run + 1, ..order.place }, ..order };
    assert_eq!(hand_in(&mut rig, submission(&signed(repeat))), (true, Ok(())));
}

#[test]
fn an_order_replaces_its_header_at_a_custodian_that_had_only_that() {
    for loses_copies in [false, true] {
        let (mut rig, order) = (rig(), bundle(1, Some(MISSION)));
        let [backup, original] = [0, 1].map(|relay| rig.connect(relay, SENDER));
        rig.run(100);
        rig.send(backup, FromDevice::Submit(submission(&order.shrunk())));
        rig.send(original, FromDevice::Submit(submission(&order)));
        for (from, to) in [(0, 1), (1, 0), (0, 2), (1, 2)].into_iter().filter(|_| loses_copies) {
            rig.turn_alone(from);
            rig.sever(from, to);
        }
        rig.run(1_000);
        assert_handed(&mut rig, &["whole"]);
    }
}

/// For each parcel that relay 0 hands over, whether it is whole.
fn collect_at_first(rig: &mut Rig, steps: u64) -> Vec<bool> {
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(steps);
    let parcels = rig.told(recipient).into_iter().filter_map(|frame| match frame {
        ToDevice::Parcel(parcel) => Some(!parcel.body.is_empty()),
        _ => None,
    });
    let parcels = parcels.collect();
    rig.hang_up(recipient);
    parcels
}

/// The recipient has signed for the first bundle, so the next is on a run that it has begun.
fn with_begun_run() -> Rig {
    let mut rig = rig();
    rig.grants_clearances = true;
    assert_eq!(submit(&mut rig, bundle(1, None)), Ok(()));
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.run(300);
    rig.hang_up(recipient);
    rig
}

#[test]
fn a_header_waits_for_the_only_custodian_that_may_have_its_order() {
    let (mut rig, order) = (with_begun_run(), bundle(2, Some(MISSION)));
    rig.apart = vec![(0, 1), (0, 2)];
    let original = rig.connect(1, SENDER);
    rig.send(original, FromDevice::Submit(submission(&order)));
    rig.run(100);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 1, 1]);

    rig.wipe(1);
    rig.apart = vec![(0, 2), (1, 2)];
    rig.run(1_000);
    assert_eq!(submit(&mut rig, order.shrunk()), Ok(()));
    assert_eq!(collect_at_first(&mut rig, 1_000), [false; 0]);
    rig.apart.clear();
    rig.run(1_000);
    assert_eq!(collect_at_first(&mut rig, 300), [true]);
}

#[test]
fn but_not_for_the_third_while_two_seem_intact() {
    let mut rig = with_begun_run();
    rig.apart = vec![(0, 2), (1, 2)];
    rig.restart(1);
    rig.run(1_000);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(300);
    assert_eq!(submit(&mut rig, bundle(2, Some(MISSION)).shrunk()), Ok(()));
    rig.run(1_000);
    assert!(rig.told(recipient).iter().any(|it| matches!(it, ToDevice::Parcel(it) if it.not_member)));
}

#[test]
fn the_file_of_a_blocked_order_is_refused() {
    let (mut rig, order) = (rig(), *bundle(1, Some(MISSION)).header());
    let (sender, grant, bundle) = (rig.connect(0, SENDER), order.grant.to_bytes(), order.bundle().to_bytes());
    let asked = pb::Cancel { grant, bundle, expires_at: NEXT_DAY.0, ..Default::default() };
    let (take_back, is_for_leaving, expired_and_queued_after) = (true, true, Some(0));
    rig.send(
        sender,
        FromDevice::Cancel(pb::Cancel { take_back, is_for_leaving, expired_and_queued_after, ..asked }),
    );
    rig.run(100);
    assert_eq!(hand_in(&mut rig, submission(&piece())), (true, Err(Reason::NotMember)));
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
