//! Authority nodes that come back empty, old or damaged, or wake up deposed.
//!
//! The audit trail makes a good probe: it is in the log, and no relay can give it back.

use std::fs;
use std::os::unix::fs::FileExt;
use std::slice::from_ref;
use std::thread::sleep;
use std::time::Duration;

use postern_admin::{ErrorKind, Request, Restrict, Restricted, Selection, Target};
use postern_cluster::{Cluster, Node, Role, ZONES};
use postern_fleet::Run;
use postern_proxy::Speed;
use postern_workload::{Event, FaultAction, HostileMode};

use crate::PATIENCE;
use crate::scene::{Scene, await_status, device, is_at_rest, phase};
use crate::support::*;

/// Several times as long as an election.
const WATCH: Duration = Duration::from_secs(6);
const PROBE_ROUNDS: &str = "authority_probe_rounds_total";

/// Those whose adding is in the audit trail, by the log alone: relays must have had nothing to give back.
fn operators(cluster: &Cluster) -> Vec<String> {
    let audit = postern(cluster, "audit");
    assert!(
        !audit.iter().any(|entry| entry["action"] == "adopt directory"),
        "the log lost entries: {audit:?}"
    );
    let added = audit.iter().filter(|entry| entry["action"] == "operator add");
    added.map(|entry| entry["subject"].as_str().unwrap().trim_end_matches(" as viewer").into()).collect()
}

fn add_operator(cluster: &Cluster, name: &str) {
    postern(cluster, &format!("operator add {name} --role viewer --for 1d --out {name}.toml"));
}

/// The case in which Raft alone loses a committed entry: two nodes have it, one of them forgets it,
/// and the other is down while the third returns.
fn a_forgetful_voter_elects_nobody(forget: impl Fn(&Cluster, &Node)) {
    let (cluster, _dir) = idle_cluster();
    let [leader, forgetful, absent] = authorities(&cluster);
    cluster.snapshot(&forgetful.name).unwrap();
    // The third node must learn that it has come further since.
    await_rise(from_ref(&forgetful), "authority_raft_applied", 2);
    await_rise(from_ref(&absent), PROBE_ROUNDS, 3);
    cluster.kill(&absent.name).unwrap();
    add_operator(&cluster, "probe");
    cluster.kill(&leader.name).unwrap();
    forget(&cluster, &forgetful);

    [&forgetful, &absent].iter().for_each(|node| cluster.start(&node.name).unwrap());
    eventually("the wait for the third node", || get(&forgetful, "/readyz").1.contains(&leader.zone));
    let mut admin = cluster.admin();
    admin.set_timeout(WATCH);
    assert!(admin.status().is_err(), "a node that lacks the entry was elected");

    cluster.start(&leader.name).unwrap();
    [&forgetful, &absent].into_iter().for_each(await_ready);
    assert!(operators(&cluster).contains(&"probe".into()));
    cluster.kill(&leader.name).unwrap();
    assert!(operators(&cluster).contains(&"probe".into()));
}

#[test]
fn a_wiped_voter_elects_nobody() {
    a_forgetful_voter_elects_nobody(|cluster, node| cluster.wipe(&node.name).unwrap());
}

#[test]
fn a_rolled_back_voter_elects_nobody() {
    a_forgetful_voter_elects_nobody(|cluster, node| cluster.rollback(&node.name).unwrap());
}

#[test]
fn two_wiped_nodes_found_no_second_network() {
    let (cluster, _dir) = idle_cluster();
    add_operator(&cluster, "probe");
    let [survivor, wiped @ ..] = authorities(&cluster);
    cluster.pause(&survivor.name).unwrap();
    wiped.iter().for_each(|node| cluster.wipe(&node.name).unwrap());
    wiped.iter().for_each(|node| cluster.start(&node.name).unwrap());
    // Each round waits for the survivor for longer than an election takes.
    wiped.iter().for_each(|node| await_rise(from_ref(node), PROBE_ROUNDS, 4));
    assert!(wiped.iter().all(|node| get(node, "/readyz").1.contains(&survivor.zone)));

    cluster.resume(&survivor.name).unwrap();
    wiped.iter().for_each(await_ready);
    cluster.kill(&survivor.name).unwrap();
    assert!(operators(&cluster).contains(&"probe".into()));
}

#[test]
fn one_node_restarts_while_another_is_down() {
    let (cluster, _dir) = idle_cluster();
    let [first, second, _] = authorities(&cluster);
    [&first, &second].iter().for_each(|node| cluster.kill(&node.name).unwrap());
    cluster.start(&second.name).unwrap();
    add_operator(&cluster, "probe");
    await_status(&cluster, "service", is_at_rest);
}

/// The middle of an authority's file, or the byte after if a record starts there. A log that is cut
/// between two records is a sound older log, which is the case of the rolled-back voter.
fn inside_a_record(file: &[u8]) -> usize {
    const HEADER_BYTES: usize = 12;
    let (middle, mut start) = (file.len() / 2, 0);
    while start < middle {
        start += HEADER_BYTES + u32::from_be_bytes(*file[start..].first_chunk().unwrap()) as usize;
    }
    middle + usize::from(start == middle)
}

/// Failure case 8, for the authority's files.
#[test]
fn each_damaged_file_is_reported_and_repaired() {
    let scene = Scene::new(1, 4);
    let mut run = scene.start();
    scene.under_load(&mut run, "damage", RATE, |cluster| {
        for (round, (name, cut)) in
            [("log", false), ("log", true), ("snapshot", false), ("snapshot", true)].into_iter().enumerate()
        {
            // A backup has the leader write a snapshot and drop the log before it.
            postern(cluster, &format!("authority backup backup-{round}"));
            add_operator(cluster, &format!("probe-{round}"));
            let [victim, ..] = authorities(cluster);
            cluster.kill(&victim.name).unwrap();
            let mut bytes = fs::read(victim.data.join(name)).unwrap();
            let middle = inside_a_record(&bytes);
            bytes[middle] ^= 0x10;
            bytes.truncate(if cut { middle } else { bytes.len() });
            fs::write(victim.data.join(name), bytes).unwrap();

            let reports =
                || fs::read_to_string(&victim.log).unwrap().matches("repairing from the other nodes").count();
            let before = reports();
            cluster.start(&victim.name).unwrap();
            await_ready(&victim);
            assert!(reports() > before, "damage to the {name} was not reported");
            assert_eq!(operators(cluster).len(), 1 + round);
        }
    });
    run.finish().unwrap().assert_passed();
}

#[test]
fn a_snapshot_that_rots_under_a_running_leader_is_written_anew() {
    let (cluster, _dir) = idle_cluster();
    let [leader, wiped, _] = authorities(&cluster);
    (0..50).for_each(|number| drop(postern(&cluster, &format!("device add d{number} --mission m"))));
    postern(&cluster, "authority backup backup");
    let mut bytes = fs::read(leader.data.join("snapshot")).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    // Rot changes no date, so the leader finds it only by reading.
    let file = fs::File::options().write(true).open(leader.data.join("snapshot")).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&bytes, 0).and_then(|()| file.set_modified(modified)).unwrap();

    cluster.wipe(&wiped.name).unwrap();
    cluster.start(&wiped.name).unwrap();
    await_ready(&wiped);
    assert!(has_logged(&leader, "the snapshot file is damaged"));
    eventually("the devices' return", || get(&wiped, "/metrics").1.contains("_devices 50"));
}

/// Revokes a mission's offline device, which from then on asks every relay for its queue.
fn steal(run: &mut Run, mission: u64) {
    let devices = vec![device(mission, 'c')];
    run.play_events([phase("revoke"), Event::Revoke { t: 0, devices: devices.clone(), edges: vec![] }])
        .unwrap();
    assert!(run.await_revocations(PATIENCE));
    let hostile = Event::Hostile { t: 0, devices: devices.clone(), mode: HostileMode::Greedy };
    run.play_events([phase("steal"), hostile, Event::Online { t: 0, devices }]).unwrap();
}

/// Failure case 9.
#[test]
fn a_deposed_leader_makes_no_relay_fresh() {
    let scene = Scene::new(1, 4);
    let mut run = scene.start();
    let cluster = run.cluster();
    let wiring = Wiring::install_without_detours(&cluster);
    let [old, others @ ..] = authorities(&cluster);
    let stranded = cluster.relay("north", 0).unwrap();
    let set_cut = |cut| {
        others
            .iter()
            .for_each(|other| [&old, &stranded].iter().for_each(|node| wiring.set_cut(node, other, cut)))
    };

    cluster.pause(&old.name).unwrap();
    set_cut(true);
    scene.under_load(&mut run, "frozen", RATE, |_| sleep(Duration::from_secs(3)));
    steal(&mut run, 0);
    cluster.resume(&old.name).unwrap();
    scene.under_load(&mut run, "awake", RATE, |_| {
        for _ in 0..200 {
            let (releasing, answer) = get(&stranded, "/readyz/releasing");
            assert!(!releasing && answer.contains("503"), "{answer}");
            sleep(Duration::from_millis(50));
        }
    });
    set_cut(false);
    await_ready(&old);
    run.finish().unwrap().assert_passed();
}

/// Loses a committed revocation on all three nodes, and checks that it stands and keeps its number.
pub(crate) fn a_revocation_outlives(keep: impl Fn(&mut Run), lose: impl Fn(&mut Run)) {
    let scene = Scene::new(1, 4);
    let mut run = scene.start();
    let cluster = run.cluster();
    keep(&mut run);
    steal(&mut run, 0);
    let before = await_status(&cluster, "service", is_at_rest);
    lose(&mut run);
    run.fault(FaultAction::Start, "authority:all").unwrap();
    if await_status(&cluster, "a leader", |_| true).problems.iter().any(|it| it.code == "restored") {
        postern(&cluster, "authority resume-deliveries --yes");
    }

    let after =
        scene.under_load(&mut run, "resumed", RATE, |cluster| await_status(cluster, "service", is_at_rest));
    assert!(after.checkpoint > before.checkpoint);
    assert_eq!((after.revocation, after.grants), (before.revocation, before.grants));
    // The nodes may have died before they told any relay of the commit, which must then be made again.
    postern(&cluster, "revocation status 1 --wait");
    assert_eq!(
        postern(&cluster, &format!("device show {}", device(0, 'c')))[0]["device"]["state"],
        "revoked"
    );
    steal(&mut run, 1);
    let outcome = run.finish().unwrap();
    outcome.assert_passed();
    let numbers: Vec<_> = outcome.report.revocations.iter().map(|revocation| revocation.number).collect();
    assert_eq!(numbers, [1, 2]);
}

/// Failure case 10.
#[test]
fn a_revocation_outlives_rolling_all_three_back() {
    a_revocation_outlives(
        |run| run.fault(FaultAction::Snapshot, "authority:all").unwrap(),
        |run| run.fault(FaultAction::Rollback, "authority:all").unwrap(),
    );
}

#[test]
fn a_revocation_outlives_wiping_all_three() {
    a_revocation_outlives(|_| {}, |run| run.fault(FaultAction::Wipe, "authority:all").unwrap());
}

#[test]
fn a_lost_revocation_is_not_committed_by_the_one_that_takes_its_number() {
    let (cluster, _dir) = idle_cluster();
    for name in ["stolen", "other"] {
        postern(&cluster, &format!("device add {name} --mission m"));
    }
    let (authorities, relays): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|node| node.role == Role::Authority);
    authorities.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    authorities.iter().for_each(|node| cluster.snapshot(&node.name).unwrap());
    authorities.iter().for_each(|node| cluster.start(&node.name).unwrap());
    postern(&cluster, "device list");

    // No witness hears of it.
    relays.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    let mut admin = cluster.admin();
    admin.set_timeout(PATIENCE);
    let selection =
        Selection { targets: vec![Target::Device { line: 0, name: "stolen".into() }], ..Default::default() };
    let restrict = Restrict { request: postern_operator::new_request_id(), selection, ..Default::default() };
    let lost = admin.ask::<Restricted>(Request::Restrict(restrict)).unwrap().revocation.unwrap();
    authorities.iter().for_each(|node| cluster.rollback(&node.name).unwrap());
    cluster.start_all().unwrap();

    let other = postern(&cluster, "revoke --device other --yes");
    assert_eq!(other.last().unwrap()["number"], lost.number);
    let outcome = admin.await_commit(lost, PATIENCE, |_| {});
    assert_eq!(outcome.map_err(|error| error.kind), Err(ErrorKind::NotFound));
}

/// Two nodes that are rolled back together cannot know it, and go on without the third.
#[test]
fn a_forked_history_is_noticed_and_healed() {
    let (cluster, _dir) = idle_cluster();
    let nodes @ [frozen, pair @ ..] = &authorities(&cluster);
    pair.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    pair.iter().for_each(|node| cluster.snapshot(&node.name).unwrap());
    pair.iter().for_each(|node| cluster.start(&node.name).unwrap());
    add_operator(&cluster, "one-branch");
    postern(&cluster, "device add stolen --mission m");
    postern(&cluster, "revoke --device stolen --yes");
    eventually("the revocation's spread", || get(frozen, "/metrics").1.contains("_revocation 1"));

    cluster.pause(&frozen.name).unwrap();
    pair.iter().for_each(|node| cluster.rollback(&node.name).unwrap());
    pair.iter().for_each(|node| cluster.start(&node.name).unwrap());
    add_operator(&cluster, "other-branch");
    cluster.resume(&frozen.name).unwrap();
    eventually("noticing the fork", || {
        nodes.iter().any(|node| has_logged(node, "setting this node's data aside"))
    });

    nodes.iter().for_each(await_ready);
    // A leader on another branch would show other adoptions, or make new ones.
    let history = || {
        let mut audit = postern(&cluster, "audit");
        audit.retain(|entry| entry["action"] == "operator add" || entry["action"] == "adopt directory");
        audit
    };
    let agreed = history();
    assert_eq!(agreed.iter().filter(|entry| entry["action"] == "operator add").count(), 2);
    for _ in 0..3 {
        let [leader, ..] = authorities(&cluster);
        cluster.kill(&leader.name).unwrap();
        assert_eq!(history(), agreed);
        assert_eq!(await_status(&cluster, "service", is_at_rest).revocation, 1);
        cluster.start(&leader.name).unwrap();
    }
}

#[test]
fn a_leader_that_reaches_its_peers_but_no_relay_hands_over() {
    let (cluster, _dir) = idle_cluster();
    let wiring = Wiring::install(&cluster, Speed::default());
    let [old, ..] = authorities(&cluster);
    ZONES.iter().for_each(|zone| wiring.set_cut(&old, &cluster.relay(zone, 0).unwrap(), true));
    let after =
        await_status(&cluster, "service", |status| status.leader_zone != old.zone && is_at_rest(status));
    let later =
        await_status(&cluster, "twenty checkpoints", |status| status.checkpoint > after.checkpoint + 20);
    assert_eq!(later.term, after.term);
}

#[test]
fn long_round_trips_cause_no_elections() {
    let (cluster, _dir) = idle_cluster();
    let _wiring = Wiring::install(&cluster, Speed { kbit_s: None, round_trip: Duration::from_millis(120) });
    let [leader, ..] = authorities(&cluster);
    let before = cluster.admin().status().unwrap();
    let after =
        await_status(&cluster, "twenty checkpoints", |status| status.checkpoint > before.checkpoint + 20);
    assert_eq!(after.term, before.term);
    cluster.kill(&leader.name).unwrap();
    await_status(&cluster, "service", |status| status.term > before.term && is_at_rest(status));
}
