//! What the status promises and advises while relays die.

use postern_admin::{ChangeMembers, Request, Response};
use postern_wire::{Node, pb};

use crate::rig::{Rig, seconds};

fn kill(rig: &mut Rig, at: usize) {
    rig.relays[at].silent = true;
    for link in [rig.relays[at].lease_link, rig.relays[at].feed_link].into_iter().flatten() {
        rig.authority.closed(&mut rig.wires, rig.now, link);
    }
}

/// The living report that they miss the dead, and that they have merged.
fn live_on(rig: &mut Rig, span: u64) {
    live_on_with(rig, span, &pb::RelayReport::default());
}

/// The first relay also reports this.
fn live_on_with(rig: &mut Rig, span: u64, of_first: &pb::RelayReport) {
    live_on_reporting(rig, span, |at| if at == 0 { of_first.clone() } else { Default::default() });
}

fn live_on_reporting(rig: &mut Rig, span: u64, more: impl Fn(usize) -> pb::RelayReport) {
    for _ in 0..span {
        let ids =
            |silent| rig.relays.iter().filter(|it| it.silent == silent).map(|it| it.id.to_bytes()).collect();
        let [dead, living]: [Vec<_>; 2] = [true, false].map(ids);
        for (at, relay) in rig.relays.iter_mut().enumerate().filter(|(_, relay)| !relay.silent) {
            let copy = |partition| pb::PartitionReport {
                partition,
                whole: true,
                in_step: true,
                paired: true,
                ..Default::default()
            };
            relay.withholds_reports = true;
            relay.ask_feed(pb::feed_request::Kind::Report(pb::RelayReport {
                boot: relay.boot.to_bytes(),
                version: relay.version.into(),
                placement_epoch: relay.epoch(),
                checkpoint_age_ms: Some(0),
                partitions: relay.partitions().into_iter().map(copy).collect(),
                unreachable: dead.clone(),
                in_touch: living.clone(),
                ..more(at)
            }));
        }
        rig.run(seconds(1));
    }
}

fn advice(rig: &mut Rig) -> String {
    rig.status().problems.into_iter().map(|problem| problem.message).collect::<Vec<_>>().join("\n")
}

#[test]
fn a_second_death_counts_at_once_and_no_line_forbids_what_another_asks() {
    let mut rig = Rig::new(1);
    kill(&mut rig, 2);
    live_on(&mut rig, 30);
    assert!(advice(&mut rig).contains("may restart one at a time"));

    kill(&mut rig, 1);
    let (status, advice) = (rig.status(), advice(&mut rig));
    assert_eq!(status.copies.delayed, status.copies.partitions);
    assert_eq!(status.diagnosis.delivering, postern_admin::Extent::Yes, "the survivor says caught up");
    assert!(!advice.contains("may restart") && advice.contains("no revocation commits"), "{advice}");
    for line in advice.lines().take(2) {
        assert!(
            line.contains("start its relays") && line.ends_with("no relay that is still running"),
            "{line}"
        );
    }
}

#[test]
fn a_takeover_is_promised_only_while_it_is_to_come() {
    const PROMISE: &str = "take the mailboxes over";
    let mut rig = Rig::new(2);
    kill(&mut rig, 0);
    live_on(&mut rig, 10);
    assert!(advice(&mut rig).contains(PROMISE));
    live_on(&mut rig, 120);
    assert_eq!(rig.status().relays[0].partitions, 0);
    let after = advice(&mut rig);
    assert!(!after.contains(PROMISE) && after.contains("postern relay remove r0"), "{after}");

    // A drained relay runs, but takes nothing over.
    rig.drain("r1");
    live_on(&mut rig, 120);
    kill(&mut rig, 4);
    live_on(&mut rig, 10);
    let after = advice(&mut rig);
    assert!(!after.contains(PROMISE) && after.contains("zone south is down"), "{after}");
}

#[test]
fn no_takeover_is_promised_while_most_relays_are_silent() {
    let mut rig = Rig::new(3);
    (0..5).for_each(|at| kill(&mut rig, at));
    live_on(&mut rig, 10);
    let advice = advice(&mut rig);
    assert!(!advice.contains("take the mailboxes over"), "{advice}");
}

#[test]
fn slow_disks_are_named_and_two_relays_a_zone_are_called_few() {
    let mut rig = Rig::new(1);
    rig.authority.hear_sync_time(rig.nodes[1].key, seconds(2));
    live_on_with(&mut rig, 10, &pb::RelayReport { sync_wait_ms: 1_500, ..Default::default() });
    let codes = Vec::from_iter(rig.status().problems.into_iter().map(|it| it.code));
    assert_eq!(codes, ["authority_disk_slow", "disk_slow"]);
    let is_noted = |a_zone| Rig::new(a_zone).status().notes.iter().any(|it| it.code == "few_relays");
    assert_eq!([2, 3].map(is_noted), [true, false]);
}

#[test]
fn a_relay_that_runs_but_saves_nothing_counts_as_failed() {
    let stuck = pb::RelayReport { sync_wait_ms: 6_000, ..Default::default() };
    let sound = pb::RelayReport::default();
    for (report, version, code) in [(stuck, "0.6.0", "disk_stuck"), (sound, "0.5.0", "relay_outdated")] {
        let mut rig = Rig::new(1);
        rig.relays[0].version = version;
        live_on_with(&mut rig, 5, &report);
        let status = rig.status();
        assert_eq!((&status.problems[0].code[..], status.diagnosis.spare_failures), (code, Some(0)));
        kill(&mut rig, 1);
        live_on_with(&mut rig, 15, &report);
        assert_eq!(rig.status().diagnosis.accepting, postern_admin::Extent::No);
        assert!(advice(&mut rig).contains("no revocation commits"));
    }
}

#[test]
fn a_relay_below_the_floor_is_told_why_it_gets_no_lease_until_it_is_upgraded() {
    for version in ["", "0.1.0", "0.5.0"] {
        let mut rig = Rig::new(1);
        rig.relays[0].version = version;
        rig.run(seconds(3));
        let leased_at = rig.relays[0].leased_at;
        rig.run(seconds(10));
        assert_eq!(rig.relays[0].leased_at, leased_at);
        assert!(rig.relays[0].refusal.starts_with("upgrade this relay"));
        assert!(advice(&mut rig).contains("upgrade relay r0: "));

        rig.relays[0].version = "0.6.0";
        rig.relays[0].restart();
        rig.run(seconds(15));
        assert!(rig.relays[0].leased_at > leased_at);
        assert_eq!(advice(&mut rig), "");
    }
}

#[test]
fn nothing_is_delivered_where_the_last_custodians_disk_hangs() {
    for withdrawn in [false, true] {
        let hung = pb::RelayReport { sync_wait_ms: 11_000, withdrawn, ..Default::default() };
        let mut rig = Rig::new(1);
        kill(&mut rig, 1);
        live_on_with(&mut rig, 15, &hung);
        assert_eq!(rig.status().diagnosis.delivering, postern_admin::Extent::Yes);
        kill(&mut rig, 2);
        live_on_with(&mut rig, 15, &hung);
        assert_eq!(rig.status().diagnosis.delivering, postern_admin::Extent::No);
    }
}

#[test]
fn all_is_not_well_while_mail_waits_for_papers_that_a_relay_lacks() {
    let mut rig = Rig::new(1);
    live_on_with(&mut rig, 5, &pb::RelayReport { stranded: 2, ..Default::default() });
    assert!(advice(&mut rig).contains("the mail of at least 2 devices"));
}

#[test]
fn all_is_not_well_while_a_relay_is_overloaded() {
    let mut rig = Rig::new(1);
    live_on_with(&mut rig, 5, &pb::RelayReport { overload_ms: 1_500, ..Default::default() });
    assert!(
        advice(&mut rig)
            .contains("the processor cannot keep up, so senders are slowed and answers take 1.5 s")
    );
}

#[test]
fn why_finds_an_obstacle_in_custodians_that_block_the_mail_or_do_not_answer() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b")]);
    let last_obstacle = |rig: &mut Rig| {
        let why =
            crate::requests::ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
        why.obstacles.last().unwrap().code.clone()
    };
    let blocked = pb::Reason::UpdateNeeded.into();
    rig.relays[0].edge =
        pb::EdgeReport { bundles: 1, blocked, recipient_connected: true, ..Default::default() };
    assert_eq!(last_obstacle(&mut rig), "update_needed");
    rig.relays[..2].iter_mut().for_each(|relay| relay.silent = true);
    assert_eq!(last_obstacle(&mut rig), "custodians_silent");
}

#[test]
fn a_leaving_is_answered_by_its_commit_while_disks_are_full() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["ben"]);
    for relay in &mut rig.relays {
        (relay.withholds_reports, relay.lacks_room_for_papers) = (true, true);
        let report = pb::RelayReport {
            boot: relay.boot.to_bytes(),
            version: relay.version.into(),
            disk_full: true,
            ..Default::default()
        };
        relay.ask_feed(pb::feed_request::Kind::Report(report));
    }
    rig.run(seconds(1));
    let leave =
        ChangeMembers { names: vec!["ben".into()], leave: Some("ridge".into()), ..Default::default() };
    let Ok(Response::MembersChanged(left)) = rig.ask(Request::ChangeMembers(leave)) else {
        panic!("no answer")
    };
    rig.await_commit(left.revocation.unwrap());
}

#[test]
fn all_is_not_well_while_a_drain_waits_for_room() {
    let mut rig = Rig::new(2);
    let usage =
        pb::Usage { disk_bytes: 1 << 30, room_bytes: 1 << 30, held_bytes: 1 << 30, ..Default::default() };
    let without_room = pb::RelayReport { usage: Some(usage), ..Default::default() };
    live_on_with(&mut rig, 5, &without_room);
    assert_eq!(advice(&mut rig), "");
    rig.drain("r3");
    live_on_with(&mut rig, 5, &without_room);
    assert_eq!(rig.status().problems[0].code, "no_room");
    live_on(&mut rig, 120);
    assert_eq!(advice(&mut rig), "");
}

#[test]
fn what_a_relay_tries_in_vain_is_named() {
    let mut rig = Rig::new(1);
    let stuck_merges = vec![rig.relays[1].id.to_bytes()];
    let relay = &mut rig.relays[0];
    relay.withholds_reports = true;
    let report = pb::RelayReport {
        boot: relay.boot.to_bytes(),
        version: relay.version.into(),
        read_fault: Some("cannot read 1.log".into()),
        erasure_fault: Some("cannot wipe 2.draft".into()),
        stuck_merges,
        certificate_fault: Some("wss.crt has expired".into()),
        ..Default::default()
    };
    relay.ask_feed(pb::feed_request::Kind::Report(report));
    rig.run(seconds(1));
    let problems = rig.status().problems;
    for (code, detail) in [
        ("disk_unreadable", "1.log"),
        ("erasure_late", "2.draft"),
        ("merge_stuck", "merges from"),
        ("certificate_unusable", "wss.crt"),
    ] {
        assert!(problems.iter().any(|it| it.code == code && it.message.contains(detail)), "{problems:?}");
    }
}

#[test]
fn messages_are_not_called_delivered_while_no_custodian_can_read_its_disk() {
    let mut rig = Rig::new(1);
    live_on(&mut rig, 5);
    assert_eq!(rig.status().diagnosis.delivering, postern_admin::Extent::Yes);
    let fault = pb::RelayReport { read_fault: Some("cannot read 1.log".into()), ..Default::default() };
    live_on_reporting(&mut rig, 30, |_| fault.clone());
    assert!(rig.has_problem("disk_unreadable"));
    assert_ne!(rig.status().diagnosis.delivering, postern_admin::Extent::Yes);
}

#[test]
fn a_node_with_a_full_disk_is_a_problem_and_keeps_its_reserve_for_revocations() {
    let mut rig = Rig::new(1);
    rig.authority.hear_disk(rig.nodes[1].key, Some(4 << 20));
    assert!(rig.has_problem("authority_disk_full"));
    assert_eq!(rig.status().diagnosis.spare_failures, Some(0));
    let names = Vec::from_iter((0..2_000).map(|number| format!("phone-{number}")));
    let rows = crate::requests::device_rows("m", &Vec::from_iter(names.iter().map(String::as_str)));
    assert!(rig.ask(Request::AddDevices(rows.clone())).unwrap_err().message.contains("too full"));
    rig.add_devices("m", &["ana"]);
    let number = rig.revoke(crate::requests::device("ana"));
    rig.await_commit(number);
    rig.authority.hear_disk(rig.nodes[1].key, None);
    rig.ask(Request::AddDevices(rows)).unwrap();
    assert!(!rig.has_problem("authority_disk_full"));
}

#[test]
fn large_restrictions_leave_a_full_disk_enough_for_one_phone() {
    use postern_admin::Action;

    use crate::requests::device;

    let (mut rig, names) = (Rig::new(1), Vec::from_iter((0..2_000).map(|number| format!("phone-{number}"))));
    rig.add_devices("m", &Vec::from_iter(names.iter().map(String::as_str)));
    let fits = |rig: &mut Rig, action| {
        let request = rig.restriction(action, names.iter().map(|name| device(name)).collect());
        rig.ask(Request::Restrict(request))
            .inspect_err(|error| assert!(error.message.contains("too full")))
            .is_ok()
    };
    rig.authority.hear_disk(rig.nodes[1].key, Some((2 << 20) + 100_000));
    assert_eq!([Action::Suspend, Action::Resume].map(|action| fits(&mut rig, action)), [true, false]);
    assert!((0..4).any(|_| !fits(&mut rig, Action::Suspend)));
    let number = rig.revoke(device("phone-0"));
    rig.await_commit(number);
}
