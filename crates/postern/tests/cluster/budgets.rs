//! Random lives of a phone that only ever syncs on a byte budget. Whatever happens to it, all its mail gets through.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_device::{
    BundleId, Client, Config, Delay, Device, Error, Event, MemoryStore, Mode, Outgoing, Skip, State, Store,
    SyncLimits, Synced, machine_clocks,
};
use postern_net::Reactor;
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{BootTime, Entropy, pb};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);
const PEERS: [&str; 3] = ["a", "b", "c"];
/// The edges to these are closed now and then. They never collect, so their receipts stay owed.
const ABSENT: [&str; 4] = ["w", "x", "y", "z"];
/// The greeting, and one chunk.
const OVERSHOOT_BYTES_MAX: u64 = (3 << 10) + CHUNK_BYTES as u64;
const PAYLOAD_BYTES: [u64; 5] = [40, 400, 3_000, 16_000, 150_000];
const BUDGET_BYTES: [u64; 5] = [100, 3_000, 12_000, 40_000, 200_000];

/// Its store is in memory, where a disk can have any size.
struct Handset {
    store: MemoryStore,
    device: Device,
    reactor: Reactor,
    dice: Entropy,
    /// By peer.
    collected: [Vec<Vec<u8>>; 3],
}

fn open(store: &MemoryStore) -> Device {
    Device::open(Box::new(store.clone()), Config::default(), Entropy::from_os(), machine_clocks()).unwrap()
}

impl Handset {
    /// It may exchange mail with its `peers`.
    fn join(site: &Site, name: &str, peers: &[&str]) -> Self {
        let added = site.operate(&format!("device add {name} --mission relief"));
        let (invite, store) =
            (pb::Invite::from_text(added[0]["invite"].as_str().unwrap()).unwrap(), MemoryStore::new());
        let device = Device::create(
            Box::new(store.clone()),
            &invite,
            Config::default(),
            Entropy::from_os(),
            machine_clocks(),
        )
        .unwrap();
        let reactor = Reactor::new(device.signing_key(), Default::default()).unwrap();
        let mut handset =
            Self { store, device, reactor, dice: Entropy::from_seed(0), collected: Default::default() };
        for peer in peers {
            Phone::grant(&site.cluster, peer, name);
            Phone::grant(&site.cluster, name, peer);
        }
        eventually("it knows its peers", || {
            handset.sync(None);
            peers.iter().all(|peer| handset.device.can_reach(peer))
        });
        handset
    }

    fn restart(&mut self) {
        self.device = open(&self.store);
        self.reactor = Reactor::new(self.device.signing_key(), Default::default()).unwrap();
    }

    /// Returns why it is not done: `Collecting` if its budget has ended.
    fn connect(&mut self, budget: Option<u64>) -> Option<Delay> {
        let (Self { device, reactor, dice, .. }, deadline) = (self, BootTime::now() + PATIENCE);
        device.set_budget(budget);
        device.fetch_outcomes();
        device.set_mode(Mode::Collect);
        let delay = loop {
            let due = reactor.settle(device);
            match device.unfinished() {
                _ if device.cut_short_by().is_some() => break Some(Delay::Collecting),
                None | Some(Delay::DiskFull | Delay::Store) if !device.is_flushed() => {}
                delay @ (None | Some(Delay::DiskFull | Delay::Store)) => break delay,
                delay @ Some(Delay::Relay(pb::Reason::Suspended)) => break delay,
                Some(delay) => assert!(BootTime::now() < deadline, "it hangs: {delay}"),
            }
            device.flush();
            if dice.below(4) == 0 {
                assert!(matches!(device.cancel(BundleId([9; 16]), &[]), Err(Error::BadInput(_))));
            }
            reactor.wait(due.min(BootTime::now() + Duration::from_millis(20))).unwrap();
            while let Some(event) = reactor.next_event() {
                event.give_to(device, reactor);
            }
        };
        device.set_mode(Mode::Offline);
        assert_eq!(device.store_failure().filter(|error| **error != Error::DiskFull), None);
        reactor.settle(device);
        delay
    }

    /// Confirms all that comes, and returns whether it is done.
    fn sync(&mut self, budget: Option<u64>) -> bool {
        let (is_done, Self { device, collected, .. }) = (self.connect(budget).is_none(), self);
        while let Some(event) = device.next_event().unwrap() {
            match event {
                Event::Bundle(bundle) => {
                    device.confirm(bundle.number).unwrap();
                    collected[PEERS.iter().position(|peer| *peer == bundle.from).unwrap()]
                        .push(bundle.payload.into());
                }
                Event::Delivery(delivery) => device.confirm_outcomes(&[delivery]).unwrap(),
                Event::Skipped(notice) => panic!("{notice:?}"),
                _ => {}
            }
        }
        is_done
    }

    fn payload(&mut self) -> Vec<u8> {
        let most = PAYLOAD_BYTES[self.dice.below(5) as usize];
        vec![self.dice.below(256) as u8; 1 + self.dice.below(most) as usize]
    }
}

fn seed_count() -> u64 {
    std::env::var("POSTERN_BUDGET_SEEDS").map_or(20, |count| count.parse().unwrap())
}

fn sync_wholly(peer: &Client) -> Vec<Vec<u8>> {
    assert_eq!(peer.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect: true }), Ok(Synced::Done));
    let events = std::iter::from_fn(|| peer.next_event(Duration::ZERO).unwrap());
    events
        .filter_map(
            |event| if let Event::Bundle(bundle) = event { Some(bundle.payload.into()) } else { None },
        )
        .collect()
}

/// Closes some of the edges to those who are absent, with mail on each. Some of that expires, and leaves its header in
/// line. Returns the edges, as an operator names them, and how many bundles and chunks wait on them.
fn strand_mail(site: &Site, handset: &mut Handset) -> (Vec<String>, usize) {
    let names = &ABSENT[..handset.dice.below(5) as usize];
    let edges = Vec::from_iter(names.iter().map(|name| format!("handset:{name}")));
    if !edges.is_empty() {
        site.operate(&format!("suspend --yes --edge {}", edges.join(" ")));
    }
    let (mut pieces, mut wait) = (0, Duration::ZERO);
    for name in names {
        let (to, payload) = (&[name.to_string()], &handset.payload());
        let valid_for = if handset.dice.below(6) == 0 { Duration::from_secs(1) } else { HOUR };
        let outgoing = Outgoing { to, payload, valid_for, idempotency_key: None };
        handset.device.send(BootTime::now(), outgoing).unwrap();
        pieces += 1 + payload.len() / CHUNK_BYTES;
        wait = if valid_for < HOUR { valid_for } else { wait };
    }
    std::thread::sleep(wait);
    (edges, pieces)
}

#[test]
fn every_bundle_gets_through_in_a_bounded_number_of_syncs() {
    let site = Site::launch();
    ABSENT.iter().for_each(|name| _ = Handset::join(&site, name, &[]));
    let mut handset = Handset::join(&site, "handset", &[&PEERS[..], &ABSENT].concat());
    let peers = [&site.a, &site.b, &site.c].map(Phone::open);
    eventually("its peers know it", || {
        peers.iter().all(|peer| sync_wholly(peer).is_empty() && peer.can_reach("handset"))
    });
    for seed in 0..seed_count() {
        handset.dice = Entropy::from_seed(!seed);
        handset.store.leave_free(None);
        let (closed, stranded_pieces) = strand_mail(&site, &mut handset);
        handset.dice = Entropy::from_seed(seed);
        let (mut outgoing, mut incoming) = (<[Vec<Vec<u8>>; 3]>::default(), <[Vec<Vec<u8>>; 3]>::default());
        for _ in 0..handset.dice.below(14) {
            let (payload, first) = (handset.payload(), handset.dice.below(3) as usize);
            let recipients = first..=first + handset.dice.below(3 - first as u64) as usize;
            let to = Vec::from_iter(PEERS[recipients.clone()].iter().map(|peer| peer.to_string()));
            let mut second_process = (handset.dice.below(3) == 0).then(|| open(&handset.store));
            let sender = second_process.as_mut().unwrap_or(&mut handset.device);
            sender
                .send(
                    BootTime::now(),
                    Outgoing { to: &to, payload: &payload, valid_for: HOUR, idempotency_key: None },
                )
                .unwrap();
            outgoing[recipients].iter_mut().for_each(|sent| sent.push(payload.clone()));
        }
        for _ in 0..handset.dice.below(14) {
            let (payload, peer) = (handset.payload(), handset.dice.below(3) as usize);
            let outgoing = Outgoing {
                to: &["handset".into()],
                payload: &payload,
                valid_for: HOUR,
                idempotency_key: None,
            };
            peers[peer].send(outgoing).unwrap();
            incoming[peer].push(payload);
        }
        peers.iter().for_each(|peer| _ = sync_wholly(peer));
        // From just enough for the longest.
        let longest = incoming.iter().flatten().map(Vec::len).max().unwrap_or(0) as u64;
        handset.store.leave_free(
            [None, Some(2 * longest + 12_000), Some(3 * longest + 40_000)][handset.dice.below(3) as usize],
        );

        let budget_max = BUDGET_BYTES[seed as usize % 5];
        let budget = budget_max - handset.dice.below(budget_max / 2);
        // A sync moves at least a bundle or a chunk. A few only bring receipts, or find that something does not fit.
        let pieces =
            outgoing.iter().chain(&incoming).flatten().map(|payload| 1 + payload.len() / CHUNK_BYTES);
        let syncs_max = 10 + 4 * (pieces.sum::<usize>() + closed.len());
        for count in 1.. {
            if handset.dice.below(3) == 0 {
                handset.restart();
            }
            let before = handset.device.traffic_bytes();
            let is_done = handset.sync(Some(budget));
            let used = handset.device.traffic_bytes() - before;
            assert!(
                used <= budget + OVERSHOOT_BYTES_MAX,
                "seed {seed}: {used} bytes on a budget of {budget}"
            );
            if is_done {
                break;
            }
            assert!(count < syncs_max, "seed {seed}: not done after {count} syncs of {budget} bytes");
        }
        assert!(std::mem::take(&mut handset.collected) == incoming, "seed {seed}: it lacks mail");
        assert!(peers.each_ref().map(sync_wholly) == outgoing, "seed {seed}: its peers lack mail");

        if !closed.is_empty() {
            site.operate(&format!("resume --yes --edge {}", closed.join(" ")));
        }
        let mut syncs_left = 10 + 4 * stranded_pieces;
        eventually(&format!("seed {seed}: the edges that were closed flow again"), || {
            while !handset.sync(Some(budget)) {
                syncs_left =
                    syncs_left.checked_sub(1).unwrap_or_else(|| panic!("seed {seed}: it stands still"));
            }
            !handset.device.has_queued()
        });
    }
}

/// An application with failover on, which follows the manual: it goes by the last number that it has handled.
struct Server {
    handset: Handset,
    handled_through: u64,
    confirmed_through: u64,
    /// With their numbers.
    handled: BTreeMap<BundleId, u64>,
    first_shown_as: BTreeMap<BundleId, u64>,
}

impl Server {
    /// Takes up to `count` events, and handles none if it is about to die.
    fn read(&mut self, count: u64, dies: bool, seed: u64) {
        for _ in 0..count {
            let number = match self.handset.device.next_event().unwrap() {
                Some(Event::Bundle(bundle)) => {
                    let first = *self.first_shown_as.entry(bundle.id).or_insert(bundle.number);
                    assert_eq!(first, bundle.number, "seed {seed}: a bundle has changed its number");
                    if !dies && bundle.number > self.handled_through {
                        self.handled.insert(bundle.id, bundle.number);
                    }
                    bundle.number
                }
                Some(Event::Skipped(notice)) => {
                    assert!(
                        matches!(notice.reason, Skip::Damaged | Skip::Branched),
                        "seed {seed}: {notice:?}"
                    );
                    notice.number
                }
                Some(_) => continue,
                None => break,
            };
            self.handled_through = self.handled_through.max(if dies { 0 } else { number });
        }
        self.handset.device.save_shown().unwrap();
        if dies {
            self.handset.restart();
        }
    }

    fn confirm(&mut self, through: u64) {
        self.handset.device.confirm(through).unwrap();
        self.confirmed_through = through;
    }

    /// Makes some of the bundles in its inbox unreadable, while it is not running.
    fn lose_bundles(&mut self) {
        let Handset { store, dice, .. } = &mut self.handset;
        store.begin().unwrap();
        for number in self.confirmed_through + 1..self.confirmed_through + 100 {
            let [item, label] = [b"x", b"D"].map(|table| [&table[..], &number.to_be_bytes()].concat());
            // A notice is short, and so has a spare.
            let is_bundle = store.get(&item).unwrap().is_some_and(|record| record[0] == 0);
            if is_bundle && store.get(&label).unwrap().is_some() && dice.below(2) == 0 {
                store.put(&item, vec![u8::MAX]).unwrap();
            }
        }
        store.commit().unwrap();
        self.handset.restart();
    }
}

/// Sends reports, of which some may be on a branch. Returns their ids, and how many chunks they have.
fn send_reports(sender: &mut Handset) -> (Vec<BundleId>, usize) {
    let (mut ids, mut chunks, backup) = (Vec::new(), 0, sender.store.snapshot());
    for _ in 0..3 {
        if sender.dice.below(4) == 0 {
            sender.store = backup.snapshot();
        }
        sender.restart();
        for _ in 0..sender.dice.below(6) {
            let (to, payload) = (&["server".into()], &sender.payload());
            let report = Outgoing { to, payload, valid_for: HOUR, idempotency_key: None };
            ids.push(sender.device.send(BootTime::now(), report).unwrap().id);
            chunks += 1 + payload.len() / CHUNK_BYTES;
        }
        eventually("its reports are accepted", || sender.sync(None) && !sender.device.has_queued());
    }
    (ids, chunks)
}

#[test]
fn with_failover_every_report_is_handled_once_whatever_the_disk_loses() {
    const SENDERS: [&str; 2] = ["ana", "ben"];
    let site = Site::launch();
    let mut senders = SENDERS.map(|name| Handset::join(&site, name, &[]));
    let mut handset = Handset::join(&site, "server", &SENDERS);
    handset.device.set_failover(true).unwrap();
    for sender in &mut senders {
        eventually("it knows the server", || sender.sync(None) && sender.device.can_reach("server"));
    }
    let (handled, first_shown_as) = Default::default();
    let mut server = Server { handset, handled_through: 0, confirmed_through: 0, handled, first_shown_as };
    for seed in 0..seed_count() {
        let (mut dice, mut is_suspended) = (Entropy::from_seed(seed), [false; 2]);
        for handset in senders.iter_mut().chain([&mut server.handset]) {
            handset.dice = Entropy::from_seed(dice.below(u64::MAX));
        }
        let sent = senders.each_mut().map(send_reports);
        let budget = BUDGET_BYTES[1 + seed as usize % 4];
        let mut set_suspended = |index: usize, suspends: Option<bool>| {
            let suspends = suspends.unwrap_or(!is_suspended[index]);
            if std::mem::replace(&mut is_suspended[index], suspends) != suspends {
                let verb = if suspends { "suspend" } else { "resume" };
                site.operate(&format!("{verb} --device {} --yes", SENDERS[index]));
            }
        };
        for _ in 0..40 {
            match dice.below(12) {
                0..=2 => _ = server.handset.connect(Some(budget)),
                3 | 4 => _ = server.handset.connect(None),
                5 | 6 => server.read(dice.below(12), dice.below(3) == 0, seed),
                7 => server.confirm(
                    server.handled_through.saturating_sub(dice.below(3)).max(server.confirmed_through),
                ),
                8 | 9 => server.lose_bundles(),
                10 => set_suspended(dice.below(2) as usize, None),
                _ => {
                    let index = dice.below(2) as usize;
                    let sender = &mut senders[index];
                    sender.connect(Some(BUDGET_BYTES[2]));
                    for id in &sent[index].0 {
                        let states = sender.device.deliveries(*id).unwrap();
                        let is_confirmed =
                            server.handled.get(id).is_some_and(|it| *it <= server.confirmed_through);
                        let is_delivered = states.iter().any(|it| it.state == State::Delivered);
                        assert!(is_confirmed || !is_delivered, "seed {seed}: it has signed too soon");
                    }
                }
            }
        }
        (0..2).for_each(|index| set_suspended(index, Some(false)));

        // It confirms nothing until it has all, so that no receipt helps it on.
        let mut syncs_left = 20 + 4 * (sent[0].1 + sent[1].1);
        let ids = || sent.iter().flat_map(|(ids, _)| ids);
        eventually(&format!("seed {seed}: it has handled all"), || {
            server.read(u64::MAX, false, seed);
            while server.handset.connect(Some(budget)) == Some(Delay::Collecting) {
                syncs_left =
                    syncs_left.checked_sub(1).unwrap_or_else(|| panic!("seed {seed}: it stands still"));
            }
            server.read(u64::MAX, false, seed);
            ids().all(|id| server.handled.contains_key(id))
        });
        server.confirm(server.handled_through);
        for (sender, (ids, _)) in senders.iter_mut().zip(&sent) {
            eventually(&format!("seed {seed}: all is signed for"), || {
                server.handset.connect(None);
                sender.connect(None);
                let mut deliveries = ids.iter().flat_map(|id| sender.device.deliveries(*id).unwrap());
                deliveries.all(|it| it.state == State::Delivered)
            });
        }
    }
}
