//! Random lives of a phone that only ever syncs on a byte budget. Whatever happens to it, all its mail gets through.

use std::time::Duration;

use postern_device::{
    BundleId, Client, Clocks, Config, Delay, Device, Error, Event, MemoryStore, Mode, Outgoing, SyncLimits,
    Synced,
};
use postern_net::Reactor;
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{BootTime, Entropy, pb};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);
const PEERS: [&str; 3] = ["a", "b", "c"];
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
    Device::open(Box::new(store.clone()), Config::default(), Entropy::from_os(), Clocks::read()).unwrap()
}

impl Handset {
    fn join(site: &Site) -> Self {
        let added = site.operate("device add handset --mission relief");
        let (invite, store) =
            (pb::Invite::from_text(added[0]["invite"].as_str().unwrap()).unwrap(), MemoryStore::new());
        let device = Device::create(
            Box::new(store.clone()),
            &invite,
            Config::default(),
            Entropy::from_os(),
            Clocks::read(),
        )
        .unwrap();
        let reactor = Reactor::new(device.signing_key(), Default::default()).unwrap();
        let mut handset =
            Self { store, device, reactor, dice: Entropy::from_seed(0), collected: Default::default() };
        for peer in PEERS {
            Phone::grant(&site.cluster, peer, "handset");
            Phone::grant(&site.cluster, "handset", peer);
        }
        eventually("it knows its peers", || {
            handset.sync(None);
            PEERS.iter().all(|peer| handset.device.can_reach(peer))
        });
        handset
    }

    /// Returns whether it is done.
    fn sync(&mut self, budget: Option<u64>) -> bool {
        let (Self { device, reactor, dice, collected, .. }, deadline) = (self, BootTime::now() + PATIENCE);
        device.set_budget(budget);
        device.fetch_outcomes();
        device.set_mode(Mode::Collect);
        let is_done = loop {
            let due = reactor.settle(device);
            match device.unfinished() {
                _ if device.cut_short_by().is_some() => break false,
                None | Some(Delay::DiskFull) if !device.is_flushed() => {}
                delay @ (None | Some(Delay::DiskFull)) => break delay.is_none(),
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
        reactor.settle(device);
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

fn sync_wholly(peer: &Client) -> Vec<Vec<u8>> {
    assert_eq!(peer.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect: true }), Ok(Synced::Done));
    let events = std::iter::from_fn(|| peer.next_event(Duration::ZERO).unwrap());
    events
        .filter_map(
            |event| if let Event::Bundle(bundle) = event { Some(bundle.payload.into()) } else { None },
        )
        .collect()
}

#[test]
fn every_bundle_gets_through_in_a_bounded_number_of_syncs() {
    let site = Site::launch();
    let mut handset = Handset::join(&site);
    let peers = [&site.a, &site.b, &site.c].map(Phone::open);
    eventually("its peers know it", || {
        peers.iter().all(|peer| sync_wholly(peer).is_empty() && peer.can_reach("handset"))
    });
    let seeds = std::env::var("POSTERN_BUDGET_SEEDS").map_or(20, |count| count.parse().unwrap());
    for seed in 0..seeds {
        handset.dice = Entropy::from_seed(seed);
        handset.store.leave_free(None);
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
        let syncs_max = 10 + 4 * pieces.sum::<usize>();
        for count in 1.. {
            if handset.dice.below(3) == 0 {
                handset.device = open(&handset.store);
                handset.reactor = Reactor::new(handset.device.signing_key(), Default::default()).unwrap();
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
    }
}
