//! Asks for the status once a second, however many pages are open, and keeps the plots' past.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use postern_admin::{ErrorKind, Status};
use postern_operator::{AppAddress, Client, NO_LEADER, authority_time};
use postern_wire::{IdMap, RelayId, Time};
use serde::Serialize;

use crate::{Shared, lock};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);
const SAMPLES_MAX: usize = 300;

#[derive(Default, Serialize)]
pub(crate) struct Overview {
    /// For the links in invites.
    pub app: Option<AppAddress>,
    /// The last that came.
    status: Option<Status>,
    /// Why `status` is out of date.
    trouble: Option<String>,
    /// Since `status` was asked for.
    age_ms: u64,
    /// By the samples' clock, which the browser's may not agree with.
    now: Time,
    #[serde(skip)]
    asked_at: Option<Instant>,
    samples: VecDeque<Sample>,
    /// Each relay's last report of what it has stored and handed over since it started.
    #[serde(skip)]
    counters: IdMap<RelayId, (u64, u64)>,
}

/// Sums over the relays that report.
#[derive(Default, Serialize)]
struct Sample {
    at: Time,
    /// These two count what has happened since the sample before.
    stored: u64,
    handed: u64,
    queued: u64,
    devices: u64,
    /// The oldest.
    checkpoint_age_ms: u64,
}

pub(crate) fn run(shared: &Shared) {
    let mut admin = Client::new(shared.profile.clone());
    admin.set_timeout(PATIENCE);
    loop {
        let asked_at = Instant::now();
        match admin.status() {
            Ok(status) => lock(&shared.overview).record(status, asked_at),
            Err(error) if error.kind == ErrorKind::Unavailable => {
                lock(&shared.overview).trouble = Some(NO_LEADER.into())
            }
            Err(error) => {
                lock(&shared.overview).trouble = Some(format!("The authority refuses: {}.", error.message))
            }
        }
        std::thread::sleep(INTERVAL);
    }
}

impl Overview {
    pub(crate) fn aged(&mut self) -> &Self {
        self.age_ms = self.asked_at.map_or(0, |at| at.elapsed().as_millis() as u64);
        self.now = authority_time(jiff::Timestamp::now());
        self
    }

    fn record(&mut self, status: Status, asked_at: Instant) {
        // A sum without the relays that a new leader has yet to hear would stay in the plots as a dip.
        if status.copies.known && status.relays.iter().any(|relay| relay.reporting) {
            self.sample(&status, authority_time(jiff::Timestamp::now()));
        }
        (self.status, self.trouble, self.asked_at) = (Some(status), None, Some(asked_at));
    }

    fn sample(&mut self, status: &Status, at: Time) {
        let mut sample = Sample { at, ..Sample::default() };
        for relay in status.relays.iter().filter(|relay| relay.reporting) {
            let now = (relay.stored, relay.handed);
            let (stored, handed) = self.counters.insert(relay.id, now).unwrap_or(now);
            // A counter that has fallen began again at a restart.
            sample.stored += relay.stored.checked_sub(stored).unwrap_or(relay.stored);
            sample.handed += relay.handed.checked_sub(handed).unwrap_or(relay.handed);
            sample.queued += relay.bundles;
            sample.devices += relay.devices_connected;
            sample.checkpoint_age_ms = sample.checkpoint_age_ms.max(relay.checkpoint_age_ms.unwrap_or(0));
        }
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
    }
}
