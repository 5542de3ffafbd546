//! How custodians' testimony becomes a revocation's report.

use postern_admin::*;
use postern_authority::Snapshot;
use postern_wire::pb::{self, feed_request};

use crate::requests::{ask, device};
use crate::rig::{Rig, seconds};

const RUN: u64 = 7;
const CLEARED_UNTIL: u64 = 5_000;

/// `b` is revoked, and has an edge from `a`.
fn revoked(before: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b")]);
    before(&mut rig);
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
    rig
}

fn stretch(from: u64, to: u64) -> pb::Stretch {
    pb::Stretch { run: RUN, from, to, queued_after: CLEARED_UNTIL - 1, expired: false }
}

fn numbers(from: u64, to: u64) -> pb::Stretch {
    pb::Stretch { from, to, expired: true, ..Default::default() }
}

/// Of ten bundles, two are collected, four came under a clearance, and four after it.
fn ten_bundles() -> pb::EdgeEvidence {
    let named =
        |seq: u64| pb::NamedBundle { run: RUN, seq, id: vec![seq as u8; 16].into(), ..Default::default() };
    pb::EdgeEvidence {
        settled: Some(pb::Settled { collected: 2, ..Default::default() }),
        acknowledged: vec![stretch(1, 2)],
        highest: 2,
        early: vec![stretch(3, 6)],
        later: 4,
        later_after: CLEARED_UNTIL,
        named: (1..=6).map(named).collect(),
        ..Default::default()
    }
}

/// Each relay's tenure is one more than its number. One that is not `whole` has just started.
fn testify(rig: &mut Rig, relay: usize, whole: bool, cleared: u64, edge: pb::EdgeEvidence) {
    testify_as(rig, relay, pb::Seats { whole, ..Default::default() }, cleared, edge);
}

/// Testimony after a purge is late.
fn testify_as(rig: &mut Rig, relay: usize, seats: pb::Seats, cleared: u64, edge: pb::EdgeEvidence) {
    let mut testimony = testimony(rig, relay, seats.whole, cleared, edge);
    let evidence = testimony.evidence.as_mut().unwrap();
    let pb::Seats { partitions, tenure, .. } = evidence.seats.remove(0);
    (evidence.prompt, evidence.seats) = (!seats.after_purge, vec![pb::Seats { partitions, tenure, ..seats }]);
    rig.relays[relay].ask_feed(feed_request::Kind::Testimony(testimony));
    rig.run(seconds(1));
}

fn testimony(
    rig: &mut Rig,
    relay: usize,
    whole: bool,
    cleared: u64,
    edge: pb::EdgeEvidence,
) -> pb::Testimony {
    let detail = rig.show("b");
    let mailbox = pb::MailboxEvidence {
        device: detail.device.id.to_bytes(),
        clearances: vec![pb::Clearance { tenure: cleared, until: CLEARED_UNTIL }],
        edges: vec![pb::EdgeEvidence { grant: rig.show("a").grants[0].id.to_bytes(), ..edge }],
    };
    let partitions = rig.relays[relay].partitions();
    let seats = pb::Seats { partitions, tenure: relay as u64 + 1, whole, ..Default::default() };
    let booted_by = if whole { 0 } else { rig.true_time().0 };
    let evidence = pb::Evidence {
        seats: vec![seats],
        mailboxes: vec![mailbox],
        prompt: true,
        booted_by,
        counts_files: true,
    };
    pb::Testimony { revocation: 1, evidence: Some(evidence), ..Default::default() }
}

fn account(rig: &mut Rig) -> DeviceAccount {
    let signed = ask!(rig, Request::RevocationReport { number: 1 } => Report);
    let mut altered = signed.clone();
    altered.text = altered.text.replace("\"b\"", "\"c\"");
    assert!(altered.verify(rig.root.public()).is_err());
    signed.verify(rig.root.public()).unwrap().devices.remove(0)
}

fn counts(rig: &mut Rig) -> [u64; 4] {
    let Tally { acknowledged, maybe_handed, unknown, never_handed, .. } = account(rig).total;
    [acknowledged, maybe_handed, unknown, never_handed]
}

#[test]
fn never_handed_needs_two_whole_custodians_or_all_three() {
    for is_second_whole in [true, false] {
        let mut rig = revoked(|_| {});
        testify(&mut rig, 0, true, 3, ten_bundles());
        assert_eq!(counts(&mut rig), [2, 0, 8, 0]);
        assert!(account(&mut rig).lacks_testimony());
        assert_eq!(account(&mut rig).silent_custodians, ["r1", "r2"]);
        testify(&mut rig, 1, is_second_whole, 3, ten_bundles());
        assert_eq!(counts(&mut rig), if is_second_whole { [2, 0, 4, 4] } else { [2, 0, 8, 0] });

        // The one that was cleared says what it handed over.
        testify(&mut rig, 2, false, 3, pb::EdgeEvidence { handed: vec![stretch(3, 3)], ..ten_bundles() });
        rig.take_over(Some(&rig.backup()));
        assert_eq!(counts(&mut rig), [2, 1, 0, 7]);
        let fates: Vec<_> = account(&mut rig).bundles.iter().map(|bundle| bundle.fate).collect();
        assert_eq!(fates, [Exposed::Acknowledged, Exposed::Acknowledged, Exposed::MaybeHanded]);
    }
}

fn account_by_all(cleared: u64, edge: impl Fn(&mut Rig, usize) -> pb::EdgeEvidence) -> (Rig, DeviceAccount) {
    let mut rig = revoked(|_| {});
    for relay in 0..3 {
        let edge = edge(&mut rig, relay);
        testify(&mut rig, relay, true, cleared, edge);
    }
    let account = account(&mut rig);
    (rig, account)
}

#[test]
fn counts_are_at_most_only_if_a_branch_may_hide_a_repeat_among_bundles_without_names() {
    for (has_branches, singles, at_most) in [(false, 0, false), (true, 4, false), (true, 3, true)] {
        let (_, account) =
            account_by_all(1, |_, _| pb::EdgeEvidence { has_branches, singles, ..ten_bundles() });
        assert_eq!((account.total.all(), account.at_most), (10, at_most), "truth-772");
    }
}

#[test]
fn files_count_once_each_in_the_first_row_that_fits() {
    let waiting = |run, queued_after| pb::Stretch { run, queued_after, ..Default::default() };
    let files = |relay| pb::FileEvidence {
        collected: if relay == 2 { vec![1] } else { vec![1, 2] },
        declined: vec![3, 4],
        handed: if relay == 0 { vec![1, 2, 3, 5] } else { vec![] },
        waiting: vec![waiting(2, 1), waiting(5, 1), waiting(6, 1), waiting(7, CLEARED_UNTIL)],
        is_cut_short: false,
    };
    // No relay that testifies has the tenure 9.
    for (cleared, unknown, never_handed) in [(1, 0, 3), (9, 2, 1)] {
        let (_, account) = account_by_all(cleared, |_, relay| pb::EdgeEvidence {
            files: Some(files(relay)),
            ..ten_bundles()
        });
        let total = Tally { acknowledged: 2, maybe_handed: 2, unknown, never_handed, expired: 0 };
        assert_eq!(account.files, Some(FileAccount { total, at_least: unknown > 0 }));
        assert_eq!(account.edges[0].files, Some(total));
    }
}

#[test]
fn files_are_not_counted_as_none_where_an_earlier_release_has_testified() {
    let mut rig = revoked(|_| {});
    let mut said = testimony(&mut rig, 0, true, 1, ten_bundles());
    said.evidence.as_mut().unwrap().counts_files = false;
    rig.relays[0].ask_feed(feed_request::Kind::Testimony(said));
    (1..3).for_each(|relay| testify(&mut rig, relay, true, 1, ten_bundles()));
    assert_eq!(account(&mut rig).files, None);
}

#[test]
fn a_handover_is_dated_after_the_commit_only_if_no_relays_clock_explains_that() {
    let committed_at = |rig: &mut Rig| {
        let signed = ask!(rig, Request::RevocationReport { number: 1 } => Report);
        signed.verify(rig.root.public()).unwrap().committed_at.0
    };
    let (mut rig, account) = account_by_all(1, |rig, _| {
        let (mut edge, at) = (ten_bundles(), committed_at(rig));
        for (bundle, time) in edge.named.iter_mut().zip([at - 500, at + 428, at + 60_000]) {
            (bundle.received_at, bundle.handed_at) = (time, time);
        }
        edge
    });
    let at = committed_at(&mut rig);
    let times = Vec::from_iter(account.bundles.iter().map(|it| [it.sent_at.0, it.handed_at.unwrap().0]));
    assert_eq!(times, [[at - 500; 2], [at; 2], [at + 60_000; 2]]);
}

#[test]
fn a_handover_on_a_held_edge_keeps_its_time_if_the_edge_has_reopened() {
    for reopens in [false, true] {
        let mut rig = Rig::new(1);
        rig.add_devices("m", &["a", "b"]);
        let set = |rig: &mut Rig, talk| {
            let rule = SetMissions { missions: vec!["m".into()], talk: Some(talk), ..Default::default() };
            rig.ask(Request::SetMissions(rule)).unwrap();
            rig.run(seconds(2));
        };
        let report = |rig: &mut Rig| {
            ask!(rig, Request::RevocationReport { number: 1 } => Report).verify(rig.root.public()).unwrap()
        };
        set(&mut rig, Talk::All);
        set(&mut rig, Talk::None);
        if reopens {
            set(&mut rig, Talk::All);
        }
        let (mut edge, at) = (ten_bundles(), report(&mut rig).committed_at.0);
        edge.named[0].handed_at = at + 8_000;
        (0..3).for_each(|relay| testify(&mut rig, relay, true, 1, edge.clone()));
        let bundles = report(&mut rig).devices.into_iter().flat_map(|it| it.bundles);
        let times = Vec::from_iter(bundles.filter_map(|it| it.handed_at).map(|it| it.0));
        assert_eq!(times, [if reopens { at + 8_000 } else { at }], "truth-934");
    }
}

#[test]
fn custodians_that_return_after_the_purge_vouch_with_the_first_unless_they_have_purged_too() {
    for is_intact in [true, false] {
        let mut rig = revoked(|_| {});
        let first = pb::Seats { whole: true, is_intact: true, ..Default::default() };
        let late = pb::Seats { after_purge: true, ..first.clone() };
        for (relay, seats) in [first, late.clone(), pb::Seats { is_intact, ..late }].into_iter().enumerate() {
            assert!(!account(&mut rig).vouched);
            testify_as(&mut rig, relay, seats, 1, ten_bundles());
        }
        assert_eq!(account(&mut rig).vouched, is_intact);
    }
}

#[test]
fn a_custodian_hears_that_its_testimony_is_logged_each_time_it_gives_it() {
    let mut rig = revoked(|_| {});
    (0..2).for_each(|_| testify(&mut rig, 0, true, 1, ten_bundles()));
    assert_eq!((&rig.relays[0].testified[..], rig.relays[1].testified.len()), (&[1, 1][..], 0));
}

#[test]
fn custodians_testify_again_to_an_authority_that_has_lost_everything() {
    let mut rig = revoked(|_| {});
    rig.take_over(None);
    rig.authority.note_use();
    rig.await_commit(1);
    assert!(!account(&mut rig).vouched);
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 1, ten_bundles()));
    // The lost log may have had clearances, so what waited is in doubt.
    assert_eq!(counts(&mut rig), [2, 0, 8, 0]);
    assert!(account(&mut rig).vouched);
}

/// The mailbox may have moved to them since, so their silence about it proves nothing.
#[test]
fn after_a_restore_relays_that_did_not_keep_the_mailbox_vouch_for_nothing() {
    let mut backup = Vec::new();
    let mut rig = revoked(|rig| backup = rig.backup());
    rig.take_over(Some(&backup));
    rig.await_commit(1);
    let evidence = Some(pb::Evidence { prompt: true, ..Default::default() });
    let testimony = pb::Testimony { revocation: 1, evidence, ..Default::default() };
    rig.relays.iter_mut().for_each(|it| it.ask_feed(feed_request::Kind::Testimony(testimony.clone())));
    rig.run(seconds(1));
    assert!(!account(&mut rig).vouched);
}

#[test]
fn a_custodian_that_is_behind_adds_nothing_to_the_counts() {
    let mut rig = revoked(|_| {});
    let behind = pb::EdgeEvidence { later: 10, later_after: 1, ..Default::default() };
    for (relay, edge) in [ten_bundles(), ten_bundles(), behind].into_iter().enumerate() {
        testify(&mut rig, relay, true, 9, edge);
    }
    assert_eq!(counts(&mut rig), [2, 0, 4, 4]);
}

#[test]
fn a_receipt_cannot_pass_off_what_was_handed_over_as_expired() {
    let mut rig = revoked(|_| {});
    let mut edge = ten_bundles();
    edge.settled = Some(pb::Settled { expired: 2, ..Default::default() });
    (edge.expired, edge.named[1].handed_at) = (vec![stretch(1, 2)], 1);
    // The highest receipt, of another branch, says otherwise of the same numbers.
    edge.forgotten = vec![pb::Stretch { run: 0, ..stretch(1, 2) }];
    edge.skips = Some(pb::SkipEvidence { handed: vec![numbers(2, 2)], claimed: vec![numbers(1, 2)] });
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 1, edge.clone()));
    let account = account(&mut rig);
    assert_eq!(account.total, Tally { maybe_handed: 1, never_handed: 8, expired: 1, ..Tally::default() });
    assert_eq!(account.bundles.iter().map(|bundle| bundle.id.0[0]).collect::<Vec<_>>(), [2]);
}

/// The device has signed that eight bundles had expired and two were stopped. No handover is named.
#[test]
fn a_skip_counts_only_where_every_cleared_boot_denies_the_handover() {
    let claimed = vec![numbers(2, 8), pb::Stretch { expired: false, ..numbers(9, 10) }];
    let edge = |handed: Option<Vec<pb::Stretch>>| pb::EdgeEvidence {
        settled: Some(pb::Settled { expired: 10, ..Default::default() }),
        acknowledged: vec![stretch(1, 10)],
        highest: 10,
        skips: handed.map(|handed| pb::SkipEvidence { handed, claimed: claimed.clone() }),
        ..Default::default()
    };
    // The first number is beyond the list of claims.
    let exact = Tally { maybe_handed: 3, unknown: 1, never_handed: 2, expired: 4, acknowledged: 0 };
    let doubted = Tally { maybe_handed: 3, unknown: 7, ..Tally::default() };
    for (cleared, third, expected) in
        [(1, Some(vec![]), exact), (9, Some(vec![]), doubted), (1, None, doubted)]
    {
        let mut rig = revoked(|_| {});
        for (relay, handed) in
            [Some(vec![numbers(2, 3)]), Some(vec![numbers(3, 4)]), third].into_iter().enumerate()
        {
            testify(&mut rig, relay, true, cleared, edge(handed));
        }
        let account = account(&mut rig);
        assert_eq!((account.total, account.kept), (expected, 0));
    }
}

#[test]
fn a_clearance_that_only_the_authority_has_counts() {
    let mut rig = revoked(|rig| {
        let clearance = Some(pb::Clearance { tenure: 9, until: CLEARED_UNTIL + 1 });
        let clear = pb::Clear { device: rig.show("b").device.id.to_bytes(), clearance, ..Default::default() };
        rig.relays[0].ask_feed(feed_request::Kind::Clear(clear));
        rig.run(seconds(1));
    });
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 1, ten_bundles()));
    rig.take_over(Some(&rig.backup()));
    assert_eq!(counts(&mut rig), [2, 0, 8, 0]);
}

/// The restore may have lost a lone custodian's clearance, which then only that custodian's boot is sure to have.
#[test]
fn after_a_restore_never_handed_needs_custodians_that_ran_on() {
    for (relays_saw_more, has_run_on) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            let mut backup = rig.backup();
            if relays_saw_more {
                rig.run(seconds(2));
            } else {
                let marked = Snapshot::read(&std::mem::take(&mut backup)[..]).unwrap().into_backup();
                marked.write(&mut backup).unwrap();
            }
            rig.relays[..usize::from(!has_run_on)].iter_mut().for_each(|relay| relay.restart());
            rig.take_over(Some(&backup));
        });
        (0..3).for_each(|relay| testify(&mut rig, relay, has_run_on || relay > 0, 2, ten_bundles()));
        assert_eq!(counts(&mut rig), if has_run_on { [2, 0, 0, 8] } else { [2, 0, 8, 0] });
    }
}

/// The nodes may take seconds to sign a move, and until then the replaced custodian gets leases.
#[test]
fn after_a_restore_never_handed_allows_for_a_move_that_was_signed_late() {
    for (planned_ago, expected) in [(12, [2, 0, 8, 0]), (19, [2, 0, 0, 8])] {
        let mut epoch = 0;
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            let backup = rig.backup();
            epoch = rig.true_time().0 - planned_ago * 1_000;
            rig.run(seconds(2));
            rig.relays[0].restart();
            rig.take_over(Some(&backup));
        });
        let seats = pb::Seats { whole: true, epoch, ..Default::default() };
        (0..3).for_each(|relay| testify_as(&mut rig, relay, seats.clone(), 2, ten_bundles()));
        assert_eq!(counts(&mut rig), expected);
    }
}

/// Custodians that run through a restore give their clearances back, so nothing hangs on their boots afterwards.
#[test]
fn a_custodian_that_is_wiped_after_a_restore_leaves_the_report_exact() {
    for was_alone in [false, true] {
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            let backup = rig.backup();
            let clearance = Some(pb::Clearance { tenure: 9, until: CLEARED_UNTIL + 1 }).filter(|_| was_alone);
            let clear =
                pb::Clear { device: rig.show("b").device.id.to_bytes(), clearance, ..Default::default() };
            rig.relays[0].ask_feed(feed_request::Kind::Clear(clear));
            rig.run(seconds(2));
            rig.take_over(Some(&backup));
            rig.await_ready();
            rig.relays[0].wipe();
        });
        (0..3).for_each(|relay| testify(&mut rig, relay, relay > 0, 2, ten_bundles()));
        assert_eq!(counts(&mut rig), if was_alone { [2, 0, 8, 0] } else { [2, 0, 0, 8] });
    }
}

/// The first relay is alone with the authority, which clears it. Then the authority's disks are rolled back, and no
/// other relay has seen anything newer. A power cut in which that relay loses its disk looks just the same.
#[test]
fn after_an_unnoticed_rollback_nothing_is_never_handed_that_a_lost_disk_may_have_released() {
    for (was_alone, is_wiped, is_late) in [(true, true, false), (true, true, true), (false, false, true)] {
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            rig.relays.iter_mut().for_each(|relay| relay.silent = true);
            let folder = rig.backup();
            rig.relays[0].silent = !was_alone;
            let clearance = Some(pb::Clearance { tenure: 9, until: CLEARED_UNTIL + 1 });
            let clear =
                pb::Clear { device: rig.show("b").device.id.to_bytes(), clearance, ..Default::default() };
            rig.relays[0].ask_feed(feed_request::Kind::Clear(clear));
            rig.run(seconds(2));
            rig.relays[..usize::from(is_wiped)].iter_mut().for_each(|relay| relay.wipe());
            rig.relays.iter_mut().filter(|_| was_alone).for_each(|relay| relay.restart());
            rig.relays.iter_mut().enumerate().for_each(|(at, relay)| relay.silent = at == 0 && is_late);
            rig.take_over(Some(&folder));
            rig.run(seconds(3));
            // Another leader hears the relay, and a third hears it again once it has a checkpoint.
            for _ in 0..2 {
                rig.take_over(Some(&rig.backup()));
                rig.relays[0].silent = false;
                rig.run(seconds(3));
            }
        });
        (0..3).for_each(|relay| testify(&mut rig, relay, relay > 0, 2, ten_bundles()));
        assert_eq!(counts(&mut rig), if was_alone { [2, 0, 8, 0] } else { [2, 0, 0, 8] });
    }
}

/// Expected to fail: see `journal/bugs/restore-12-false-never-handed.md`.
#[test]
#[should_panic(expected = "never handed, though it was cleared")]
fn nothing_is_never_handed_that_machines_released_before_they_were_rolled_back_with_their_memory() {
    let mut rig = revoked(|rig| {
        rig.run(seconds(20));
        rig.relays[1..].iter_mut().for_each(|relay| relay.silent = true);
        let (log, memory, then) = (rig.backup(), rig.relays[0].clone(), rig.now);
        let clearance = Some(pb::Clearance { tenure: 1, until: CLEARED_UNTIL + 1 });
        let clear = pb::Clear { device: rig.show("b").device.id.to_bytes(), clearance, ..Default::default() };
        rig.relays[0].ask_feed(feed_request::Kind::Clear(clear));
        rig.run(seconds(2));
        (rig.relays[0], rig.now) = (memory, then);
        rig.relays.iter_mut().for_each(|relay| relay.silent = false);
        rig.roll_back_unawares(&log);
        rig.run(seconds(3));
    });
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 2, ten_bundles()));
    assert_eq!(counts(&mut rig)[3], 0, "never handed, though it was cleared");
}

#[test]
#[should_panic(expected = "restore-217")]
fn a_plain_power_cut_puts_nothing_in_doubt() {
    let mut rig = revoked(|rig| {
        rig.run(seconds(20));
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        rig.take_over(Some(&rig.backup()));
        rig.run(seconds(3));
    });
    (0..3).for_each(|relay| testify(&mut rig, relay, false, 2, ten_bundles()));
    assert_eq!(counts(&mut rig), [2, 0, 0, 8], "restore-217");
}

/// A disk that is as old as the log looks just like one that has been through a power cut.
#[test]
fn only_a_relay_that_ran_through_an_outage_leaves_no_doubt_though_it_missed_a_retirement() {
    for (has_restarted, expected) in [(false, [2, 0, 0, 8]), (true, [2, 0, 8, 0])] {
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            rig.relays[0].silent = true;
            rig.take_over(Some(&rig.backup()));
            rig.run(seconds(3));
            let retire = rig.rotation(true);
            assert_eq!(rig.ask(retire), Ok(Response::Done));
            if has_restarted {
                rig.relays[0].restart();
            }
            rig.relays[0].silent = false;
            rig.run(seconds(3));
        });
        (0..3).for_each(|relay| testify(&mut rig, relay, relay > 0, 2, ten_bundles()));
        assert_eq!(counts(&mut rig), expected);
    }
}

#[test]
fn an_election_in_which_a_relay_loses_its_disk_leaves_the_report_exact() {
    for (nodes_that_ran_on, expected) in [(2, [2, 0, 0, 8]), (1, [2, 0, 8, 0])] {
        let mut rig = revoked(|rig| {
            rig.run(seconds(20));
            rig.relays[0].wipe();
            let kept = rig.authority.kept_time(rig.now).unwrap();
            rig.take_over(Some(&rig.backup()));
            rig.authority.keep_time(kept, rig.now, rig.now);
            for node in 0..3 {
                let uptime = seconds(if node < nodes_that_ran_on { 20 } else { 0 });
                rig.authority.hear_uptime(postern_wire::PublicKey([node; 32]), uptime, rig.now);
            }
        });
        (0..3).for_each(|relay| testify(&mut rig, relay, relay > 0, 2, ten_bundles()));
        assert_eq!(counts(&mut rig), expected);
    }
}

#[test]
fn checkpoints_go_on_while_a_report_is_signed() {
    let mut rig = revoked(|_| {});
    let (jobs, waiting) = std::sync::mpsc::channel();
    rig.authority.set_worker(move |job| jobs.send(job).unwrap());
    let link = rig.send(rig.operator, Request::RevocationReport { number: 1 });
    assert_eq!(rig.answer(link, seconds(3)), None);
    let (job, before) = (waiting.try_recv().unwrap(), rig.authority.metrics(rig.now).checkpoint);
    assert_eq!(rig.answer(link, seconds(3)), None);
    assert!(rig.authority.metrics(rig.now).checkpoint >= before + 5);
    job();
    let Some(Step::Finished(Ok(Response::Report(signed)))) = rig.answer(link, seconds(1)) else { panic!() };
    assert_eq!(signed.verify(rig.root.public()).unwrap().devices[0].name, "b");
}

#[test]
fn devices_and_bundles_come_in_pages() {
    let mut rig = revoked(|_| {});
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 9, ten_bundles()));
    let paging = Paging { offset: 4, limit: Some(1), streamed: false };
    let page = ask!(rig, Request::ReportedBundles { number: 1, device: None, paging } => ReportedBundles);
    assert_eq!((page.total, page.next, page.items[0].bundle.id.0[0]), (6, Some(5), 5));

    let exposure = |rig: &mut Rig, paging| ask!(rig, Request::Exposure { number: 1, paging } => Exposure);
    let Exposure { total, devices, .. } = exposure(&mut rig, paging);
    assert_eq!((total.unknown, devices.total, devices.items.len()), (4, 1, 0));
    assert!(!exposure(&mut rig, Paging::default()).devices.items[0].replaced);
    let request = rig.restriction(Action::Revoke, Vec::new()).request;
    rig.ask(Request::ReplaceRevoked { request, names: vec!["b".into()], reason: String::new() }).unwrap();
    assert!(exposure(&mut rig, Paging::default()).devices.items[0].replaced);
}

#[test]
fn the_first_releases_testimony_still_makes_a_report() {
    let mut rig = revoked(|_| {});
    let grant = rig.show("a").grants[0].id.to_bytes();
    let expected = [[2, 3, 5, 0], [2, 3, 5, 0], [2, 4, 1, 3]];
    for (relay, (handed_through, unknown_through)) in [(5, 0), (0, 7), (6, 0)].into_iter().enumerate() {
        let edge = pb::EdgeReport {
            grant: grant.clone(),
            held_through: 10,
            acknowledged_through: 2,
            ..Default::default()
        };
        let edges = vec![pb::EdgeReport { handed_through, unknown_through, ..edge }];
        let testimony = pb::Testimony {
            revocation: 1,
            edges,
            partitions: rig.relays[relay].partitions(),
            evidence: None,
        };
        rig.relays[relay].ask_feed(feed_request::Kind::Testimony(testimony));
        rig.run(seconds(1));
        assert_eq!(counts(&mut rig), expected[relay]);
        assert_eq!(account(&mut rig).silent_custodians, ["r0", "r1", "r2"][relay + 1..]);
    }
}

/// Its edge is in the last part, and those before it are padded with a mailbox that is of no concern.
fn parts(rig: &mut Rig, relay: usize) -> Vec<feed_request::Kind> {
    let whole = testimony(rig, relay, true, 1, ten_bundles());
    let evidence = whole.evidence.clone().unwrap();
    let padding = pb::MailboxEvidence { device: vec![0; 400_000].into(), ..Default::default() };
    let part = |index| {
        let seats = if index == 0 { evidence.seats.clone() } else { Vec::new() };
        let mailboxes = if index == 3 { evidence.mailboxes.clone() } else { vec![padding.clone()] };
        let evidence = Some(pb::Evidence { seats, mailboxes, ..evidence.clone() });
        let testimony = Some(pb::Testimony { evidence, ..whole.clone() });
        feed_request::Kind::TestimonyPart(pb::TestimonyPart { testimony, index, more: index < 3 })
    };
    (0..4).map(part).collect()
}

#[test]
fn a_long_testimony_is_logged_in_short_entries_and_counts_only_as_a_whole() {
    let mut rig = revoked(|_| {});
    for relay in 0..3 {
        parts(&mut rig, relay).into_iter().take(3).for_each(|part| rig.relays[relay].ask_feed(part));
    }
    rig.run(seconds(1));
    assert!(!account(&mut rig).vouched);

    let logged = rig.applied.len();
    for relay in 0..3 {
        parts(&mut rig, relay).into_iter().for_each(|part| rig.relays[relay].ask_feed(part));
    }
    // A node that starts from a snapshot in the middle of the parts must come to the same state.
    while !rig.applied[logged..].iter().any(|entry| entry.0.len() > 400_000) {
        rig.step();
    }
    let (snapshot, taken_at) = (rig.backup(), rig.applied.len());
    rig.run(seconds(1));
    let mut other = rig.blank_node();
    other.restore(Snapshot::read(&snapshot[..]).unwrap());
    rig.applied[taken_at..].iter().for_each(|entry| other.apply(rig.now, entry).unwrap());
    let mut image = Vec::new();
    other.snapshot().write(&mut image).unwrap();
    assert!(image == rig.backup());

    assert!(rig.applied.iter().all(|entry| entry.0.len() < postern_wire::limits::DEVICE_FRAME_BYTES_MAX));
    assert!(account(&mut rig).vouched);
    assert_eq!(counts(&mut rig), [2, 0, 0, 8]);
}

#[test]
fn long_testimonies_of_relays_that_cannot_split_them_share_no_entry() {
    let mut rig = revoked(|_| {});
    let all = [0, 1, 2].map(|relay| (relay, testimony(&mut rig, relay, true, 1, ten_bundles())));
    for (relay, mut whole) in all {
        let padding = pb::MailboxEvidence { device: vec![0; 1 << 20].into(), ..Default::default() };
        whole.evidence.as_mut().unwrap().mailboxes.push(padding);
        rig.relays[relay].ask_feed(feed_request::Kind::Testimony(whole));
    }
    rig.run(seconds(1));
    assert!(account(&mut rig).vouched && rig.applied.iter().all(|entry| entry.0.len() < 2 << 20));
}

#[test]
fn counts_are_least_counts_wherever_evidence_may_be_gone() {
    for (cleared, may_lack_branches, at_least) in [(1, false, false), (99, false, true), (1, true, true)] {
        let mut rig = revoked(|_| {});
        testify(&mut rig, 0, true, cleared, pb::EdgeEvidence { may_lack_branches, ..ten_bundles() });
        assert!(account(&mut rig).at_least, "too few have vouched");
        (1..3).for_each(|relay| testify(&mut rig, relay, true, cleared, ten_bundles()));
        assert_eq!(account(&mut rig).at_least, at_least);
        let exposure = ask!(rig, Request::Exposure { number: 1, paging: Paging::default() } => Exposure);
        assert_eq!(exposure.gaps.at_least, usize::from(at_least));
    }
}

/// These relays keep no testimony, like those before release 0.6.0, or ones that have replaced the witnesses.
#[test]
#[should_panic(expected = "restore-773")]
fn a_report_outlasts_a_restore_though_no_relay_has_its_own_testimony() {
    let mut backup = Vec::new();
    let mut rig = revoked(|rig| backup = rig.backup());
    (0..3).for_each(|relay| testify(&mut rig, relay, true, 1, ten_bundles()));
    assert_eq!(account(&mut rig).total.acknowledged, 2);
    rig.take_over(Some(&backup));
    rig.await_commit(1);
    let after = account(&mut rig);
    assert!(after.vouched || after.at_least);
    assert_eq!(after.total.acknowledged, 2, "restore-773");
}
