//! P1 and P7: what is accepted is in two zones, and "caught up" means all of it.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use postern_cluster::{Node, files_under};
use postern_history::Event;
use postern_workload::FaultAction::*;

use crate::support::*;

#[test]
fn with_two_zones_dead_nothing_is_accepted() {
    let site = Site::launch();
    site.a.send("b", "first");
    ["relay-south-0", "relay-west-0"].iter().for_each(|relay| site.cluster.kill(relay).unwrap());
    let alone = site.a.run("send --to b second --timeout 5s");
    assert_eq!((alone.code, &alone.lines[0]["state"]), (Some(3), &"queued".into()), "{alone:?}");
    let doubtful = site.c.run("recv --timeout 3s");
    assert_eq!((doubtful.code, &doubtful.lines[0]["event"]), (Some(3), &"delayed".into()), "{doubtful:?}");

    site.cluster.start("relay-south-0").unwrap();
    site.a.send("b", "third");
    site.cluster.start("relay-west-0").unwrap();
    assert_eq!(site.b.receive(), ["first", "second", "third"]);
}

#[test]
fn nobody_is_caught_up_while_the_only_copy_is_away() {
    let story = Story::new(|work| {
        work.untimed_phase("fill").fault(Cut, "zone:west").send("a", &["b"], 500, 1_000);
        work.untimed_phase("losses").fault(Kill, "relay:north:0").fault(Wipe, "relay:south:0");
        work.fault(Start, "relay:south:0").fault(Heal, "zone:west");
        work.phase("away").online(&["b", "c"]).at(60_000).offline(&["a"]);
        work.phase("back").fault(Start, "relay:north:0").settle(PATIENCE_S);
    });
    let (history, _) = story.play(|_| {});
    assert_eq!(history.between("fill", "losses").accepted("b").len(), 1_000);
    assert_eq!(history.between("away", "back").count(|event| matches!(event, Event::CaughtUp { .. })), 0);
    assert_eq!(history.between("away", "finale").inbox("a", "b"), history.sent("a"));
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    FinishedSegment,
    OpenSegment,
    Index,
    Spare,
}

fn file_of(relay: &Node, kind: Kind) -> PathBuf {
    let files = files_under(&relay.data).unwrap();
    let of =
        |extension| files.iter().filter(move |file| file.extension().is_some_and(|own| own == extension));
    let mut long_indexes = of("index").filter(|index| index.metadata().unwrap().len() > 100_000);
    let written = |log: &Path| std::fs::read(log).unwrap()[4_000..8_000].iter().any(|&byte| byte != 0);
    let found = match kind {
        Kind::Index => long_indexes.next().cloned(),
        Kind::FinishedSegment => long_indexes.next().map(|index| index.with_extension("log")),
        Kind::OpenSegment => {
            of("log").find(|log| !log.with_extension("index").exists() && written(log)).cloned()
        }
        Kind::Spare => of("spare").next().cloned(),
    };
    found.unwrap_or_else(|| panic!("no {kind:?} among {files:?}"))
}

#[test]
fn damage_to_any_kind_of_file_is_reported_and_repaired() {
    const AT: u64 = 3_000;
    let kinds = [Kind::OpenSegment, Kind::FinishedSegment, Kind::Index, Kind::Spare];
    let rounds: Vec<_> = kinds.into_iter().flat_map(|kind| [(kind, "flip"), (kind, "cut")]).collect();
    let story = Story::new(|work| {
        work.untimed_phase("fill").send("a", &["b"], 1_000, 10_000);
        for round in &rounds {
            work.untimed_phase(&format!("before {round:?}"))
                .send("a", &["b"], 1_000, 100)
                .await_repair(PATIENCE_S);
            work.untimed_phase(&format!("{round:?}"));
        }
        work.untimed_phase("alone").fault(Kill, "relay:south:0").fault(Kill, "relay:west:0").online(&["b"]);
        work.untimed_phase("end");
    });
    story.play(|run| {
        let (cluster, mut held) = (run.cluster(), 10_000);
        let north = cluster.relay("north", 0).unwrap();
        for round @ (kind, harm) in &rounds {
            run.play_until(&format!("{round:?}")).unwrap();
            held += 100;
            run.fault(Kill, "relay:north:0").unwrap();
            let file = OpenOptions::new().read(true).write(true).open(file_of(&north, *kind)).unwrap();
            let mut byte = [0];
            file.read_exact_at(&mut byte, AT).unwrap();
            if *harm == "flip" { file.write_all_at(&[byte[0] ^ 8], AT) } else { file.set_len(AT) }.unwrap();

            // The authority must not take the report from before the kill for one from after it.
            let reports = || std::fs::read_to_string(&north.log).unwrap().matches("is damaged").count();
            let before = reports();
            await_status(&cluster, "north is missed", |status| !relay_in(status, "north").connected);
            run.fault(Start, "relay:north:0").unwrap();
            // A spare holds nothing that could be lost.
            let harmless = *kind == Kind::Spare;
            eventually(&format!("{round:?} is logged"), || harmless || reports() > before);
            await_status(&cluster, &format!("{round:?} is reported and repaired"), |status| {
                (harmless || relay_in(status, "north").damaged > 0)
                    && status.ready
                    && status
                        .relays
                        .iter()
                        .all(|relay| relay.connected && relay.partitions_whole == relay.partitions)
                    && status.relays.iter().all(|relay| relay.bundles == held)
            });
        }
        run.play_until("end").unwrap();
        eventually("north alone delivers all", || {
            let history = History(run.history().unwrap());
            history.inbox("a", "b") == history.sent("a")
        });
    });
}

#[test]
fn full_disks_refuse_bundles_keep_revoking_and_recover() {
    const FULL: [&str; 2] = ["south", "west"];
    let story = Story::new(|work| {
        // No sender can fill a disk, so the disks shrink to less than is queued already.
        work.untimed_phase("fill").send("a", &["b"], 10_000, 4_000);
        work.phase("overflow").online(&["a", "c"]);
        for t in (0..3_000).step_by(10) {
            work.at(t).send("a", &["b"], 10_000, 20);
        }
        work.phase("full").send("c", &["a"], 10_000, 100).at(3_000).offline(&["b"]);
        work.phase("revoke").revoke_devices(&["b"]);
        work.phase("after")
            .hostile(&["b"], postern_workload::HostileMode::Greedy)
            .online(&["b"])
            .settle(PATIENCE_S);
    });
    let (history, _) = story.play(|run| {
        let cluster = run.cluster();
        run.play_until("overflow").unwrap();
        for zone in FULL {
            let relay = cluster.relay(zone, 0).unwrap();
            cluster.kill(&relay.name).unwrap();
            relay
                .edit_config(|config| _ = config.insert("disk_bytes_max".into(), (60 << 20).into()))
                .unwrap();
            cluster.start(&relay.name).unwrap();
        }
        run.play_until("full").unwrap();
        await_status(&cluster, "two disks are full", |status| {
            FULL.iter().all(|zone| relay_in(status, zone).disk_full)
        });
        run.play_until("revoke").unwrap();
        let accepted = History(run.history().unwrap()).accepted("b").len() as u64;
        await_status(&cluster, "all that is accepted has a second copy", |status| {
            FULL.iter().map(|zone| relay_in(status, zone).bundles).max() >= Some(accepted)
        });
        assert!((4_000..8_000).contains(&accepted), "{accepted}");
        run.play_until("after").unwrap();
        assert!(run.await_revocations(PATIENCE));
        await_status(&cluster, "no disk is full", |status| {
            status.relays.iter().all(|relay| !relay.disk_full)
        });
    });
    assert!(history.between("full", "revoke").accepted("a").is_empty());
    assert_eq!(history.between("revoke", "finale").accepted("a").len(), 100);
    assert_eq!(history.inbox("c", "a"), history.sent("c"));
    assert!(history.handed("a", "b").is_empty());
}
