//! What shards measure. Figures from any number of shards and shares add up.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::{Delay, Latency, Served, Step};
use crate::clock::Micros;

pub(crate) const SECOND: Micros = 1_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    /// Each wait counts in the phase in which it was due.
    pub phases: Vec<PhaseFigures>,
    pub reconnects: Vec<Reconnect>,
    pub delays: Vec<Delay>,
    pub warnings: Vec<String>,
}

/// All but `sent`, `handshakes` and `setbacks` count by recipient.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PhaseFigures {
    pub sent: u64,
    pub addressed: u64,
    pub restarts: u64,
    pub handshakes: u64,
    pub accepted: u64,
    pub refused: BTreeMap<String, u64>,
    pub setbacks: BTreeMap<String, u64>,
    pub delivered: u64,
    pub accept: Waits,
    /// Those that took over a second, by the second in which they were due.
    pub slow_accepts: BTreeMap<u64, u64>,
    pub slow_accepts_by_sender: BTreeMap<String, u64>,
    pub slow_accepts_by_relay: BTreeMap<String, u64>,
    /// By the sender's zone, from shares that play one zone each.
    pub accept_by_zone: BTreeMap<String, Waits>,
    pub live_delivery: Waits,
    pub lag: Waits,
    pub by_relay: BTreeMap<String, Served>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reconnect {
    pub device: String,
    pub shard: String,
    pub due: Micros,
    /// When it was caught up, or else gave up.
    pub ended: Micros,
    pub finished: bool,
    pub bundles: u64,
    /// As its relay last named them.
    pub custodians: Vec<String>,
    pub steps: Vec<Step>,
}

/// Microseconds, to three digits. It travels as pairs of a value and a count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Waits(Histogram<u64>);

impl Figures {
    pub(crate) fn phase(&mut self, index: usize) -> &mut PhaseFigures {
        if self.phases.len() <= index {
            self.phases.resize_with(index + 1, PhaseFigures::default);
        }
        &mut self.phases[index]
    }

    pub(crate) fn ascribe_to(&mut self, zone: &str) {
        for phase in &mut self.phases {
            phase.accept_by_zone.insert(zone.into(), phase.accept.clone());
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.reconnects.extend(other.reconnects);
        self.delays.extend(other.delays);
        self.warnings.extend(other.warnings);
        for (index, other) in other.phases.into_iter().enumerate() {
            let own = self.phase(index);
            own.sent += other.sent;
            own.restarts += other.restarts;
            own.handshakes += other.handshakes;
            own.addressed += other.addressed;
            own.accepted += other.accepted;
            own.delivered += other.delivered;
            add_counts(&mut own.refused, other.refused);
            add_counts(&mut own.setbacks, other.setbacks);
            own.accept.extend(other.accept.into());
            add_counts(&mut own.slow_accepts, other.slow_accepts);
            add_counts(&mut own.slow_accepts_by_sender, other.slow_accepts_by_sender);
            add_counts(&mut own.slow_accepts_by_relay, other.slow_accepts_by_relay);
            for (zone, waits) in other.accept_by_zone {
                own.accept_by_zone.entry(zone).or_default().extend(waits.into());
            }
            own.live_delivery.extend(other.live_delivery.into());
            own.lag.extend(other.lag.into());
            other.by_relay.iter().for_each(|(relay, served)| own.served_by(relay).absorb(served));
        }
    }
}

impl PhaseFigures {
    pub(crate) fn served_by(&mut self, relay: &str) -> &mut Served {
        // `entry` would copy the name for each bundle.
        if !self.by_relay.contains_key(relay) {
            self.by_relay.insert(relay.into(), Served::default());
        }
        self.by_relay.get_mut(relay).expect("it is there by now")
    }

    pub(crate) fn count_slow_accept(&mut self, due: Micros, sender: &str, relay: &str) {
        *self.slow_accepts.entry(due / SECOND).or_default() += 1;
        *self.slow_accepts_by_sender.entry(sender.into()).or_default() += 1;
        *self.slow_accepts_by_relay.entry(relay.into()).or_default() += 1;
    }
}

fn add_counts<K: Ord>(own: &mut BTreeMap<K, u64>, other: BTreeMap<K, u64>) {
    other.into_iter().for_each(|(what, count)| *own.entry(what).or_default() += count);
}

impl Waits {
    pub(crate) fn record(&mut self, from: Micros, to: Micros) {
        // It grows to fit any value, so this cannot fail.
        let _ = self.0.record(to.saturating_sub(from));
    }

    pub(crate) fn latency(&self) -> Latency {
        let ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Latency { count: self.0.len(), p50_ms: ms(0.5), p99_ms: ms(0.99), max_ms: ms(1.0) }
    }

    fn extend(&mut self, pairs: Vec<(u64, u64)>) {
        pairs.into_iter().for_each(|(value, count)| _ = self.0.record_n(value, count));
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Waits {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut waits = Self::default();
        waits.extend(pairs);
        waits
    }
}

impl From<Waits> for Vec<(u64, u64)> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}
