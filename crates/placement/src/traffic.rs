//! How busy each partition is.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, Partition, RelayId, pb};

const WINDOW: Duration = Duration::from_secs(60);
/// A partition's rate is its lowest in this many windows, so that a burst moves no data.
const WINDOWS: usize = 3;

/// Turns the counters in relays' reports into rates. It need not outlive a leader's term.
#[derive(Debug, Default)]
pub struct Traffic {
    relays: BTreeMap<RelayId, Window>,
}

#[derive(Debug)]
struct Window {
    boot: Vec<u8>,
    start: BootTime,
    /// How many have ended before it.
    ended: usize,
    partitions: BTreeMap<Partition, Meter>,
}

#[derive(Debug)]
struct Meter {
    taken_at_start: u64,
    /// Bundles a second in the last windows, newest first.
    rates: [u64; WINDOWS],
}

impl Traffic {
    pub fn observe(&mut self, now: BootTime, relay: RelayId, report: &pb::RelayReport) {
        let last = self.relays.get(&relay).filter(|window| window.boot == report.boot);
        if last.is_some_and(|window| now - window.start < WINDOW) {
            return;
        }
        let meters = report.partitions.iter().map(|partition| {
            let mut rates = [0; WINDOWS];
            if let Some(window) = last
                && let Some(meter) = window.partitions.get(&partition.partition)
            {
                rates[0] =
                    partition.taken.saturating_sub(meter.taken_at_start) / (now - window.start).as_secs();
                rates[1..].copy_from_slice(&meter.rates[..WINDOWS - 1]);
            }
            (partition.partition, Meter { taken_at_start: partition.taken, rates })
        });
        let window = Window {
            boot: report.boot.to_vec(),
            start: now,
            ended: last.map_or(0, |window| window.ended + 1),
            partitions: meters.collect(),
        };
        self.relays.insert(relay, window);
    }

    /// Until then every rate reads as 0.
    pub(crate) fn has_measured(&self, relay: RelayId) -> bool {
        self.relays.get(&relay).is_some_and(|window| window.ended >= WINDOWS)
    }

    pub(crate) fn rates(&self, relay: RelayId) -> impl Iterator<Item = (Partition, u64)> {
        let meters = self.relays.get(&relay).into_iter().flat_map(|window| &window.partitions);
        meters.map(|(partition, meter)| (*partition, meter.rates.into_iter().fold(u64::MAX, u64::min)))
    }
}
