//! The history of what devices and operators saw, and the checker that judges it.
//!
//! Lines become compact [`records`], which are joined into one [`edge::Edge`] for each sender and
//! recipient. Each of the [`checks`] then judges an edge against the [`timeline`] of grants,
//! revocations and faults.

mod account;
mod checks;
mod context;
mod edge;
mod event;
mod isolation;
mod names;
mod read;
mod recorder;
mod records;
mod report;
mod timeline;
mod writer;

use std::path::Path;
use std::time::Duration;

pub use account::{Account, ReportedEdge};
pub use event::{ALERT_LANE, Event, FILES_LANE, Micros, Subjects, URGENT_LANE};
pub use read::{ReadError, is_history_file};
pub use report::{Finding, Report};
pub use writer::Writer;

/// What the checker allows for. Each of these can only hide a violation, so keep them small.
#[derive(Debug, Clone)]
pub struct Options {
    /// How far any two of the recording machines' and the authority's clocks may be apart.
    pub clock_error: Duration,
    /// How long bytes may take from a relay's host to a device. A `link` line adds its round trip,
    /// and the time that 6 KB take at its rate.
    pub transit: Duration,
    /// Relays know the time only between two bounds, and leave themselves time to fence. So a bundle or
    /// a grant may be taken for over this long before its end.
    pub expiry_margin: Duration,
    /// Bundles that a backup held undated, and that were dated more than once. The history has the earliest
    /// expiry of each. This is the latest, by id, until which it may be handed over.
    pub latest_expiries: Vec<(String, Micros)>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            clock_error: Duration::ZERO,
            transit: Duration::ZERO,
            expiry_margin: Duration::from_secs(4),
            latest_expiries: Vec::new(),
        }
    }
}

/// Judges a history that is in memory. Events with the same `at` count in the order given.
pub fn check_events<S: AsRef<str>>(events: &[Event<S>], options: &Options) -> Report {
    let names = names::SharedNames::default();
    let mut recorder = recorder::Recorder::new(&names);
    events.iter().for_each(|event| recorder.add(event));
    let records = recorder.finish();
    checks::run(vec![records], names.finish(), options)
}

/// Judges one file, or every `*.jsonl` and `*.extra` file in a folder and its subfolders.
pub fn check_folder(path: &Path, options: &Options) -> Result<Report, ReadError> {
    let names = names::SharedNames::default();
    let parts = read::read(path, &names)?;
    Ok(checks::run(parts, names.finish(), options))
}
