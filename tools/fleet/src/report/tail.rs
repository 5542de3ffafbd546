//! Where the time of the slowest reconnects went.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Reconnect;
use crate::clock::Micros;

/// Something that happened during a reconnect, with the time since the step before.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Step<What = String, Relay = String> {
    pub what: What,
    pub relay: Relay,
    pub waited_us: Micros,
    /// From when it had come, or was due, until the driver took it.
    pub driver_us: Micros,
}

/// Each map deals out the mean time of those reconnects, in milliseconds.
#[derive(Debug, Default, Serialize)]
pub struct Tail {
    pub by_step: BTreeMap<String, f64>,
    /// Without the driver's part.
    pub by_relay: BTreeMap<String, f64>,
    pub by_shard: BTreeMap<String, f64>,
}

impl Tail {
    pub(super) fn of(reconnects: &[&Reconnect]) -> Self {
        let mut tail = Self::default();
        let add = |times: &mut BTreeMap<String, f64>, name: &str, time: Micros| {
            if !name.is_empty() {
                *times.entry(name.into()).or_default() += time as f64 / 1e3 / reconnects.len() as f64
            }
        };
        for reconnect in reconnects {
            let mut last_relay = "";
            for step in &reconnect.steps {
                add(&mut tail.by_step, &step.what, step.waited_us);
                add(&mut tail.by_step, "driver", step.driver_us);
                // Until a phone dials another, it waits for the relay that it has.
                let awaited = if step.what == "dial" { last_relay } else { &step.relay };
                add(&mut tail.by_relay, awaited, step.waited_us);
                add(&mut tail.by_shard, &reconnect.shard, step.waited_us + step.driver_us);
                last_relay = &step.relay;
            }
        }
        tail
    }
}
