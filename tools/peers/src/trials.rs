//! The measurements. Each gets a fresh cluster, and checks every message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use crate::nodes::Nodes;
use crate::round::{Pace, Round, SENDERS, Tally};

const WARM_UP: Duration = Duration::from_secs(2);
const WINDOW: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(120);
const QUEUED_PER_MAILBOX: usize = 100;
const STEADY_RATE: u64 = 5_000;

pub(crate) type Figures = BTreeMap<&'static str, f64>;

pub(crate) trait Broker {
    fn nodes(&self) -> Nodes;

    /// Runs the senders and mailboxes until the round is over, and returns what each mailbox got.
    fn play(&mut self, round: &Arc<Round>) -> Result<Vec<Tally>>;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Trial {
    /// Most deliveries a second, of 1 KiB.
    Large,
    /// The same, of 256 B.
    Small,
    Reconnect,
    Kill,
    Freeze,
}

impl Trial {
    /// `supply` is the most messages that a round at full speed may use.
    pub(crate) fn run(self, broker: &mut dyn Broker, mailboxes: usize, supply: usize) -> Result<Figures> {
        let round = Arc::new(match self {
            Self::Large => Round::new(mailboxes, supply, 1_024, Pace::Flat),
            Self::Small => Round::new(mailboxes, supply, 256, Pace::Flat),
            Self::Reconnect => Round::new(mailboxes, mailboxes * QUEUED_PER_MAILBOX, 1_024, Pace::Fill),
            Self::Kill | Self::Freeze => {
                let messages = (WARM_UP + WINDOW).as_secs() * STEADY_RATE;
                Round::new(mailboxes, messages as usize, 1_024, Pace::PerSecond(STEADY_RATE))
            }
        });
        let nodes = broker.nodes();
        nodes.pin()?;
        let (tallies, figures) = std::thread::scope(|scope| {
            let conductor = scope.spawn(|| {
                let figures = self.conduct(&round, &nodes);
                round.is_over.store(true, Relaxed);
                figures
            });
            let tallies = broker.play(&round);
            round.is_over.store(true, Relaxed);
            (tallies, conductor.join().expect("the conductor does not panic"))
        });
        let (tallies, mut figures) = (tallies?, figures?);
        round.check(&tallies)?;
        figures.insert("retries", round.retries.load(Relaxed) as f64);
        Ok(figures)
    }

    fn conduct(self, round: &Round, nodes: &Nodes) -> Result<Figures> {
        await_that(round, "the senders to connect", || round.connected.load(Relaxed) >= SENDERS as u64)?;
        if self != Self::Reconnect {
            round.start_dialling(Duration::from_secs_f64(round.mailboxes as f64 / 4_000.0));
            await_that(round, "the mailboxes to connect", || {
                round.connected.load(Relaxed) >= (SENDERS + round.mailboxes) as u64
            })?;
            sleep(Duration::from_secs(1));
        }
        round.start_sending();
        let figures = match self {
            Self::Large | Self::Small => throughput(round, nodes),
            Self::Reconnect => reconnect(round)?,
            Self::Kill => stall(round, nodes, Signal::KILL),
            Self::Freeze => stall(round, nodes, Signal::STOP),
        };
        let sent = round.stop_sending();
        await_that(round, "the last deliveries", || {
            round.accepted.load(Relaxed).min(round.delivered.load(Relaxed)) >= sent
        })?;
        Ok(figures)
    }
}

fn await_that(round: &Round, what: &str, has_happened: impl Fn() -> bool) -> Result<()> {
    let start = Instant::now();
    while !has_happened() {
        let counts = [&round.connected, &round.accepted, &round.delivered].map(|count| count.load(Relaxed));
        ensure!(
            start.elapsed() < PATIENCE && !round.is_over.load(Relaxed),
            "gave up waiting for {what}; connected, accepted, delivered: {counts:?}"
        );
        sleep(Duration::from_millis(10));
    }
    Ok(())
}

fn throughput(round: &Round, nodes: &Nodes) -> Figures {
    sleep(WARM_UP);
    let read = || (nodes.usage(), round.delivered.load(Relaxed), Instant::now());
    let (before, delivered_before, start) = read();
    while start.elapsed() < WINDOW && !round.has_run_dry() {
        sleep(Duration::from_millis(10));
    }
    let (after, delivered_after, end) = read();
    let (delivered, seconds) = ((delivered_after - delivered_before) as f64, (end - start).as_secs_f64());
    Figures::from([
        ("deliveries_per_s", delivered / seconds),
        ("cpu_us", after.cpu.saturating_sub(before.cpu).as_secs_f64() * 1e6 / delivered),
        ("written_mb_per_s", after.bytes_written.saturating_sub(before.bytes_written) as f64 / 1e6 / seconds),
        ("window_s", seconds),
    ])
}

/// From dialling to the last queued message.
fn reconnect(round: &Round) -> Result<Figures> {
    await_that(round, "the fill", || {
        round.accepted.load(Relaxed) >= (round.mailboxes * QUEUED_PER_MAILBOX) as u64
    })?;
    sleep(WARM_UP);
    round.start_dialling(WINDOW);
    let times = || round.catch_up_times.lock().expect("no holder panics");
    await_that(round, "every mailbox to catch up", || times().len() == round.mailboxes)?;
    let mut times = times().clone();
    times.sort_unstable();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    Ok(Figures::from([("p50_ms", at(50)), ("p99_ms", at(99)), ("max_ms", at(100))]))
}

/// The longest that any of the busiest mailboxes went without an accept, after a fault on the first node.
fn stall(round: &Round, nodes: &Nodes, fault: Signal) -> Figures {
    let calm = Duration::from_secs(1);
    sleep(WARM_UP + calm);
    let hit_at = Instant::now();
    nodes.signal(0, fault);
    sleep(WINDOW - calm);
    let end = Instant::now();
    nodes.signal(0, Signal::CONT);

    let mut longest = Duration::ZERO;
    for times in round.accept_times.lock().expect("no holder panics").iter() {
        let times: Vec<_> = times.iter().copied().filter(|time| *time < end).chain([end]).collect();
        longest = times
            .windows(2)
            .filter(|pair| pair[1] > hit_at)
            .map(|pair| pair[1] - pair[0])
            .fold(longest, Duration::max);
    }
    Figures::from([("stall_ms", longest.as_secs_f64() * 1e3)])
}
