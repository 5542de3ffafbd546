//! Plays a workload against real `postern` processes through the real device library, records what
//! devices and operators saw, and checks that against the promises.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use postern_fleet::{Options, Run};
//! use postern_workload::{Builder, FaultAction, Layout};
//!
//! let mut work = Builder::create("/tmp/work".as_ref(), Layout::new("example", 1, 1))?;
//! work.mission("ops", &["a", "b"]).untimed_phase("fill").send("a", &["b"], 100, 1_000);
//! work.phase("collect").online(&["b"]).settle(60);
//! let work = work.finish()?;
//!
//! let mut run = Run::start(&work, Options::new("/tmp/out", "target/release/postern"))?;
//! run.play_until("collect")?;
//! run.fault(FaultAction::Wipe, "relay:north:0")?;
//! run.finish()?.assert_passed();
//! # Ok(()) }
//! ```
//!
//! A [`Run`] reads the events. It hands those of devices to the *crew* of *shards*, each a thread
//! that plays many devices, and the rest to a thread for faults and one for the operator.

mod cache;
mod clock;
mod crew;
mod meeting;
mod message;
mod nodes;
mod operator;
mod options;
mod order;
mod payload;
mod recorder;
mod report;
mod run;
mod search;
mod shard;
mod shared;
mod split;
mod worker;

pub use cache::trim_cache;
pub use options::{Options, Share, Stage};
pub use payload::MARKER;
pub use report::{
    Latency, NodeUse, Outcome, PhaseReport, Report, RevocationTime, Sample, Served, Setup, SlowReconnect,
    Step, Tail, Wait,
};
pub use run::Run;
pub use search::search_into;
pub use split::split_history;
pub use worker::serve_as_worker;

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
