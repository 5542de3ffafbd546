//! Counts the logic's log lines, so that rare paths show, and prints them in a replay.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Once;

use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::clock::{Micros, SECOND};

/// How often each thing happened.
pub type Counters = BTreeMap<String, u64>;
/// How long each wait that a drill or a scene has timed took, in simulated microseconds.
pub type Timings = BTreeMap<&'static str, Vec<Micros>>;

#[derive(Default)]
struct Run {
    printing: bool,
    now: Micros,
    host: String,
    /// By the place in the code: the first message from there, and how many came.
    lines: BTreeMap<&'static str, (String, u64)>,
    counts: BTreeMap<&'static str, u64>,
    timings: Timings,
}

thread_local!(static RUN: RefCell<Run> = RefCell::default());

/// The first call in a process decides whether `trace!` lines are seen.
pub(crate) fn begin(printing: bool) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let level = if printing { LevelFilter::TRACE } else { LevelFilter::DEBUG };
        let subscriber = tracing_subscriber::registry().with(level).with(Collector);
        tracing::subscriber::set_global_default(subscriber).expect("only the simulator collects logs");
    });
    RUN.set(Run { printing, ..Run::default() });
}

pub(crate) fn end() -> (Counters, Timings) {
    let run = RUN.take();
    let mut counters: Counters =
        run.counts.into_iter().map(|(name, count)| (format!("sim: {name}"), count)).collect();
    run.lines.into_values().for_each(|(message, count)| *counters.entry(message).or_default() += count);
    (counters, run.timings)
}

/// Says whose lines follow.
pub(crate) fn enter(now: Micros, host: &str) {
    RUN.with_borrow_mut(|run| {
        run.now = now;
        if run.printing {
            run.host.replace_range(.., host);
        }
    });
}

pub(crate) fn count(name: &'static str) {
    RUN.with_borrow_mut(|run| *run.counts.entry(name).or_default() += 1);
}

/// What has been [counted](count) so far.
pub(crate) fn counted() -> Counters {
    RUN.with_borrow(|run| run.counts.iter().map(|(name, count)| (format!("sim: {name}"), *count)).collect())
}

pub(crate) fn time(name: &'static str, took: Micros) {
    RUN.with_borrow_mut(|run| run.timings.entry(name).or_default().push(took));
}

struct Collector;

impl<S: Subscriber> Layer<S> for Collector {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let metadata = event.metadata();
        let part = metadata.target().split("::").next().unwrap_or_default().trim_start_matches("postern_");
        RUN.with_borrow_mut(|run| {
            if *metadata.level() != Level::TRACE && part != "sim" {
                let first = || (format!("{part}: {}", text(event, false)), 0);
                run.lines.entry(metadata.name()).or_insert_with(first).1 += 1;
            }
            if run.printing {
                println!(
                    "{:3}.{:06} {:<16} {}",
                    run.now / SECOND,
                    run.now % SECOND,
                    run.host,
                    text(event, true)
                );
            }
        });
    }
}

fn text(event: &Event<'_>, with_fields: bool) -> String {
    let mut text = String::new();
    event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
        _ = match field.name() {
            "message" => write!(text, "{value:?}"),
            name if with_fields => write!(text, " {name}={value:?}"),
            _ => Ok(()),
        };
    });
    text
}
