//! The fleet's side: real devices on a real cluster, of which a few are far busier than the rest.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use postern_workload::{Builder, Event, Lane, Layout, Send, Workload};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub(crate) const HUB: &str = "hub";
pub(crate) const REPORT_BYTES: u32 = 256;
const MISSION_SIZE: usize = 33;
const DIALS_A_SECOND: u64 = 5_000;
/// The last phone sends only these.
const URGENT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Phones {
    count: usize,
    rng: StdRng,
    /// How many reports they have been told to send.
    pub(crate) sent: u64,
}

impl Phones {
    pub(crate) fn new(count: usize, seed: u64) -> Self {
        Self { count, rng: StdRng::seed_from_u64(seed), sent: 0 }
    }

    pub(crate) fn roster(&self, folder: &Path, seed: u64, relays_per_zone: usize) -> Result<Workload> {
        let mut work = Builder::create(folder, Layout::new("reports", seed, relays_per_zone as _))?;
        let zones = work.layout().zones.clone();
        for phone in 0..self.count {
            work.device(&name(phone), &format!("m{}", phone / MISSION_SIZE), &zones[phone % zones.len()]);
        }
        Ok(work.finish()?)
    }

    /// Both ways, as for `grant import`.
    pub(crate) fn grants(&self) -> String {
        let rows = (0..self.count).map(name).map(|phone| format!("{phone},{HUB},30d\n{HUB},{phone},30d\n"));
        String::from("from,to,valid_for\n") + &String::from_iter(rows)
    }

    pub(crate) fn dial(&self, is_online: bool) -> impl Iterator<Item = Event> + use<> {
        let events = (0..self.count).map(move |phone| {
            let (t, devices) = (phone as u64 * 1_000 / DIALS_A_SECOND, vec![name(phone)]);
            if is_online {
                Event::Online { t, devices }
            } else {
                Event::Offline { t, devices, abrupt: false }
            }
        });
        [phase(true)].into_iter().chain(events)
    }

    pub(crate) fn live(&mut self, rate: u64, seconds: u64) -> Vec<Event> {
        let (mut events, mut urgent_at) = (vec![phase(true)], 0);
        for t in (0..rate * seconds).map(|index| index * 1_000 / rate) {
            events.push(if t >= urgent_at {
                urgent_at += URGENT_INTERVAL.as_millis() as u64;
                report(t, self.count - 1, 1, Lane::Urgent)
            } else {
                report(t, self.any(), 1, Lane::Normal)
            });
        }
        self.sent += rate * seconds;
        events
    }

    pub(crate) fn backlog(&mut self, reports: u64) -> Vec<Event> {
        let mut counts = vec![0; self.count];
        (0..reports).for_each(|_| counts[self.any()] += 1);
        self.sent += reports;
        let senders = counts.into_iter().enumerate().filter(|(_, count)| *count > 0);
        [phase(false)]
            .into_iter()
            .chain(senders.map(|(phone, count)| report(0, phone, count, Lane::Normal)))
            .collect()
    }

    /// The first hundredth send a tenth of all reports, and the first tenth nearly a third.
    fn any(&mut self) -> usize {
        (self.rng.random::<f64>().powi(2) * (self.count - 1) as f64) as usize
    }
}

fn name(phone: usize) -> String {
    format!("p{phone}")
}

fn phase(timed: bool) -> Event {
    Event::Phase { name: "reports".into(), timed }
}

fn report(t: u64, phone: usize, count: u32, lane: Lane) -> Event {
    Event::Send(Send {
        t,
        from: name(phone),
        to: vec![HUB.into()],
        bytes: REPORT_BYTES,
        valid_s: 86_400,
        count,
        lane,
    })
}
