//! Some misbehave or fail, and the others carry on.
//!
//! The tests judge behaviour at a load that two cores can carry. The measurements play the same stories at
//! peak load, and print the waits:
//! `cargo test --release -p postern --test cluster at_peak -- --ignored --nocapture --test-threads 1`

use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

use postern_admin::Status;
use postern_cluster::{Cluster, Node, ZONES};
use postern_fleet::Report;
use postern_history::Event;
use postern_seal::PayloadKey;
use postern_wire::limits::{BODY_BYTES_MAX, EDGE_QUEUE_BYTES_MAX, PAYLOAD_BYTES_MAX};
use postern_wire::pb::Reason;
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::{Entropy, Hash};
use postern_workload::{Builder, FaultAction::*, HostileMode};

use crate::support::*;

const MONTH: Duration = Duration::from_secs(30 * 86_400);
const PEAK_RATE: u64 = 5_000;

/// Senders of bundles of 1,000 bytes, each with a recipient in the next zone. Every other pair spans two missions.
struct Traffic {
    pairs: Vec<[String; 2]>,
    per_second: u64,
}

impl Traffic {
    fn new(pairs: usize, per_second: u64) -> Self {
        let pairs = (0..pairs).map(|number| [format!("from-{number}"), format!("to-{number}")]).collect();
        Self { pairs, per_second }
    }

    fn threads(&self) -> usize {
        (self.per_second as usize / 500).max(2)
    }

    fn connect(&self, work: &mut Builder) {
        for (number, [from, to]) in self.pairs.iter().enumerate() {
            work.device(from, &format!("mission-{number}"), ZONES[number % 3]);
            work.device(to, &format!("mission-{}", number + number % 2), ZONES[(number + 1) % 3])
                .initial_grant(from, to, MONTH);
        }
        let everyone: Vec<_> = self.pairs.as_flattened().iter().map(String::as_str).collect();
        work.untimed_phase("connect").online(&everyone).settle(PATIENCE_S);
    }

    fn send(&self, work: &mut Builder, seconds: u64) {
        for (number, [from, to]) in (0..seconds * self.per_second).zip(self.pairs.iter().cycle()) {
            work.at(number * 1_000 / self.per_second).send(from, &[to], 1_000, 1);
        }
    }
}

fn deliveries(history: &History) -> u64 {
    history.count(|event| matches!(event, Event::Delivered { .. })) as u64
}

fn print_waits(report: &Report, phases: &[&str]) {
    for phase in phases.iter().map(|name| report.phase(name).unwrap()) {
        println!(
            "{}: {} sent, relays up to {} MB",
            phase.name,
            phase.sent,
            phase.relay_rss_bytes_max / 1_000_000
        );
        println!("  accept {:?}\n  delivery {:?}", phase.accept, phase.live_delivery);
        println!("  driver's lag {:?}", phase.driver_lag);
    }
}

/// Sends one longest body again and again, which costs a relay one copy but counts in full. Past its quota
/// it sends as fast as the relay reads, until `stop` closes. Returns how many were stored.
fn flood(cluster: &Cluster, [flooder, victim]: &[Phone; 2], began: &Sender<()>, stop: Receiver<()>) -> u64 {
    let mut sender = Raw::connect(flooder, &relays(cluster)[0]);
    let mut chain = sender.chain(cluster.admin().status().unwrap().network, victim);
    let (key, body) = PayloadKey::seal(&vec![0; PAYLOAD_BYTES_MAX], &mut Entropy::from_seed(1));
    (chain.header.body_bytes, chain.header.body_hash) = (body.len() as u32, Hash::of(&[&body]));
    sender.submit(&mut chain, &key, &body).unwrap();
    began.send(()).unwrap();
    let refusal = (0..1_000).find_map(|_| sender.submit(&mut chain, &key, &body).err());
    assert_eq!(refusal, Some(Reason::QuotaExceeded));
    while stop.try_recv() == Err(TryRecvError::Empty) {
        (0..1_000).for_each(|_| sender.send(Request::Ping(Default::default())));
        assert_eq!(sender.submit(&mut chain, &key, &body), Err(Reason::QuotaExceeded));
    }
    chain.header.place.seq - 1
}

fn stall_and_flood(traffic: &Traffic) -> Report {
    const SECONDS: u64 = 8;
    const WAITING: u32 = 50;
    let names: Vec<_> = (0..200).map(|number| format!("stalled-{number}")).collect();
    let stalled: Vec<_> = names.iter().map(String::as_str).collect();
    let story = Story::new(|work| {
        let talk = |work: &mut Builder, phase| {
            traffic.send(work.phase(phase), SECONDS);
            work.settle(PATIENCE_S);
        };
        for (name, zone) in stalled.iter().zip(ZONES.iter().cycle()) {
            work.device(name, "relief", zone).initial_grant("a", name, MONTH);
        }
        work.untimed_phase("fill").send("a", &stalled, 1_000_000, WAITING);
        traffic.connect(work);
        talk(work, "quiet");
        work.phase("stall").hostile(&stalled, HostileMode::Stall).online(&stalled);
        ["flood", "early", "late"].into_iter().for_each(|phase| talk(work, phase));
        work.untimed_phase("end").revoke_devices(&stalled);
    });
    let (history, report) = story.on_threads(traffic.threads()).play(|run| {
        let cluster = run.cluster();
        let phones = ["flooder", "victim"].map(|name| Phone::join(&cluster, name));
        Phone::grant(&cluster, "flooder", "victim");
        run.play_until("flood").unwrap();
        let are_stalled = |status: &Status| {
            let connected: u64 = status.relays.iter().map(|relay| relay.devices_connected).sum();
            connected as usize >= stalled.len() + 2 * traffic.pairs.len()
                && status
                    .relays
                    .iter()
                    .all(|relay| relay.bundles as usize >= stalled.len() * WAITING as usize)
        };
        await_status(&cluster, "the stalled are connected", are_stalled);
        let relays = relays(&cluster);
        let lapses = |relay: &Node| std::fs::read_to_string(&relay.log).unwrap().matches("is stale").count();
        let health = || (processes(&relays), relays.iter().map(lapses).sum::<usize>());
        let before = health();
        let stored = thread::scope(|scope| {
            let ((going, stop), (began, has_begun)) = (mpsc::channel(), mpsc::channel());
            let (cluster, phones) = (&cluster, &phones);
            let flooder = scope.spawn(move || flood(cluster, phones, &began, stop));
            // The flood starts before the others' first bundle, and ends only after their last has arrived.
            has_begun.recv().unwrap();
            run.play_until("early").unwrap();
            drop(going);
            flooder.join().unwrap()
        });
        assert!(stored.abs_diff(EDGE_QUEUE_BYTES_MAX / BODY_BYTES_MAX as u64) <= 1, "{stored} were stored");
        run.play_until("end").unwrap();
        await_status(&cluster, "the stalled have stayed, and taken nothing", are_stalled);
        assert_eq!(health(), before, "a relay was killed, or lost its lease");
    });
    // Each of the others' bundles arrives meanwhile, at the first try, and is handed over once.
    for (phase, next) in [("flood", "early"), ("early", "late"), ("late", "end")] {
        let (events, figures) = (history.between(phase, next), report.phase(phase).unwrap());
        let handed =
            events.count(|event| matches!(event, Event::Handed { device, .. } if device.starts_with("to-")));
        assert_eq!([deliveries(&events), handed as u64], [SECONDS * traffic.per_second; 2], "{phase}");
        assert!(
            figures.refused.is_empty() && figures.setbacks.is_empty(),
            "{phase}: {:?}, {:?}",
            figures.refused,
            figures.setbacks
        );
    }
    // 10 GB wait for the stalled.
    let [early, late] = ["early", "late"].map(|phase| report.phase(phase).unwrap().relay_rss_bytes_max);
    assert!(
        early > 0 && late < 200_000_000 && late <= early + (16 << 20),
        "memory went from {early} to {late}"
    );
    report
}

#[test]
fn stalled_readers_and_a_flood_cost_the_others_nothing() {
    stall_and_flood(&Traffic::new(1, 20));
}

#[test]
#[ignore = "a measurement"]
fn stalled_readers_and_a_flood_at_peak() {
    print_waits(&stall_and_flood(&Traffic::new(500, PEAK_RATE)), &["quiet", "flood", "early", "late"]);
}

fn lose_the_authority(traffic: &Traffic, seconds_before: u64) -> Report {
    let phases = [("before", None, seconds_before), ("outage", Some(Kill), 60), ("after", Some(Start), 10)];
    let story = Story::with_relays_per_zone(2, |work| {
        traffic.connect(work);
        for (phase, action, seconds) in phases {
            work.phase(phase);
            action.map(|action| work.fault(action, "authority:all"));
            traffic.send(work, seconds);
        }
        work.settle(PATIENCE_S).await_repair(PATIENCE_S).untimed_phase("end");
    });
    let (history, report) = story.on_threads(traffic.threads()).play(|run| {
        let cluster = run.cluster();
        let state = || (processes(&relays(&cluster)), cluster.admin().status().unwrap().placement_epoch);
        run.play_until("outage").unwrap();
        let before = state();
        run.play_until("end").unwrap();
        assert_eq!(state(), before, "a relay was killed or replaced");
    });
    let outage = history.between("outage", "after");
    for (seconds, at_least) in [(11, 40 * traffic.per_second as usize), (50, 1)] {
        let late = outage.skipping(seconds);
        assert!(late.count(|event| matches!(event, Event::Accepted { .. })) >= at_least);
        assert_eq!(late.count(|event| matches!(event, Event::Handed { .. })), 0);
    }
    let seconds: u64 = phases.iter().map(|(_, _, seconds)| seconds).sum();
    assert_eq!(deliveries(&history), seconds * traffic.per_second);
    report
}

#[test]
fn a_minute_without_the_authority_delays_releases_and_nothing_else() {
    // 500 bundles a second on 6 relays is each relay's share of 5,000 on 60.
    lose_the_authority(&Traffic::new(50, 500), 2);
}

#[test]
#[ignore = "a measurement"]
fn a_minute_without_the_authority_at_peak() {
    print_waits(&lose_the_authority(&Traffic::new(500, PEAK_RATE), 10), &["before", "outage", "after"]);
}
