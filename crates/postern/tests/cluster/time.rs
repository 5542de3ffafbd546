//! P3 and P4: nothing expired is delivered, and a relay that is not sure releases nothing.

use std::time::Duration;

use postern_wire::Time;
use postern_workload::FaultAction::*;

use crate::support::*;

const RELAYS: [&str; 3] = ["relay:north:0", "relay:south:0", "relay:west:0"];

#[test]
fn with_the_authority_frozen_accepts_go_on_and_releases_wait() {
    let story = Story::new(|work| {
        work.untimed_phase("before").send("a", &["b"], 100, 10).online(&["a", "c"]).settle(PATIENCE_S);
        work.phase("freeze").fault(Pause, "authority:all").at(11_000).offline(&["b"]);
        work.phase("stale").online(&["b"]).send("a", &["b", "c"], 100, 10).at(3_000).online(&["a"]);
        work.phase("thaw").fault(Resume, "authority:all").settle(PATIENCE_S);
    });
    let (history, _) = story.play(|run| {
        run.play_until("thaw").unwrap();
        eventually("all is accepted", || History(run.history().unwrap()).accepted("b").len() == 20);
    });
    let stale = history.between("stale", "thaw");
    assert!(stale.handed("a", "b").is_empty() && stale.handed("a", "c").is_empty());
    assert_eq!(history.inbox("a", "b"), history.sent("a"));
    assert_eq!(history.inbox("a", "c"), history.sent("a")[10..]);
}

#[test]
fn a_lapsed_grant_holds_its_bundles_until_it_is_renewed() {
    let story = Story::new(|work| {
        work.device("d", "relief", "north");
        work.untimed_phase("fill").grant(&[("a", "d")], 10).send("a", &["d"], 100, 5);
        work.phase("lapse").at(11_000).online(&["d"]).settle(PATIENCE_S);
        work.untimed_phase("renew").grant(&[("a", "d")], 3_600).settle(PATIENCE_S);
    });
    let (history, _) = story.play(|_| {});
    let lapsed = history.between("fill", "renew");
    assert_eq!((lapsed.accepted("d").len(), lapsed.handed("a", "d").len()), (5, 0));
    assert_eq!(history.inbox("a", "d"), history.sent("a"));
}

#[test]
fn an_expired_bundle_becomes_a_notice_across_restarts() {
    let story = Story::new(|work| {
        work.untimed_phase("fill");
        for valid_s in [600, 10, 600] {
            work.send_valid_for("a", &["b"], 100, 1, valid_s);
        }
        work.phase("restarts");
        for (t, action) in [(1_000, Kill), (2_000, Start), (18_000, Kill), (19_000, Start)] {
            RELAYS.iter().for_each(|relay| _ = work.at(t).fault(action, relay));
        }
        work.at(30_000).online(&["b"]).settle(PATIENCE_S);
    });
    let (history, _) = story.play(|_| {});
    let sent = history.sent("a");
    assert_eq!(history.between("fill", "restarts").accepted("b").len(), 3);
    assert_eq!(history.inbox("a", "b"), [&sent[0], "expired:1", &sent[2]]);
}

#[test]
fn after_every_machine_has_rebooted_the_time_is_right_with_no_operator() {
    let story = Story::new(|work| {
        work.untimed_phase("fill");
        for valid_s in [600, 10, 600] {
            work.send_valid_for("a", &["b"], 100, 1, valid_s);
        }
        work.phase("outage").fault(Kill, "all").at(15_000).offline(&["b"]);
        work.phase("return").fault(Start, "all").online(&["b"]).settle(PATIENCE_S);
        work.untimed_phase("after");
    });
    let (history, _) = story.play(|run| {
        run.play_until("return").unwrap();
        // All that a reboot does to a dead node is to void its note of the time.
        for node in run.cluster().nodes() {
            let _ = std::fs::remove_file(node.data.with_file_name("time.toml"));
        }
        run.play_until("after").unwrap();
        let asked = Time::wall_clock();
        let status = run.admin().status().unwrap();
        assert!(
            asked - status.time.early < Duration::from_secs(5) && status.time.late >= asked,
            "{status:?}"
        );
    });
    let sent = history.sent("a");
    assert_eq!(history.inbox("a", "b"), [&sent[0], "expired:1", &sent[2]]);
}

/// Every valid bundle has under a day left, and every expired one has been so for under a day.
fn wall_clock_jumps(targets: &[&str]) {
    const DAY_MS: i64 = 86_400_000;
    let story = Story::new(|work| {
        for ms in [DAY_MS, -DAY_MS] {
            let send_pair = |work: &mut postern_workload::Builder| {
                work.send_valid_for("a", &["b"], 100, 1, 5).send_valid_for("a", &["b"], 100, 1, 600);
            };
            send_pair(work.untimed_phase(&format!("before {ms}")));
            targets.iter().for_each(|target| _ = work.skew(target, ms));
            // Whatever a program reads only at its start is then wrong too.
            for target in targets.iter().filter(|target| **target != "authority:leader") {
                work.fault(Kill, target).fault(Start, target);
            }
            send_pair(work);
            work.phase(&format!("skewed {ms}")).at(7_000).online(&["b"]).settle(PATIENCE_S);
            work.untimed_phase(&format!("after {ms}")).offline(&["b"]);
            targets.iter().for_each(|target| _ = work.skew(target, 0));
        }
    });
    let (history, _) = story.play(|_| {});
    let valid: Vec<_> = history.sent("a").into_iter().skip(1).step_by(2).collect();
    assert_eq!((history.delivered("a", "b"), history.inbox("a", "b").len()), (valid, 8));
}

#[test]
fn relays_wall_clocks_neither_destroy_nor_leak() {
    wall_clock_jumps(&RELAYS);
}

#[test]
fn the_leaders_wall_clock_neither_destroys_nor_leaks() {
    wall_clock_jumps(&["authority:leader"]);
}

#[test]
fn phones_wall_clocks_neither_destroy_nor_leak() {
    wall_clock_jumps(&["device:a", "device:b"]);
}
