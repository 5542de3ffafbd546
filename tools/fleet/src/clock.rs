//! The history's time: Unix microseconds on this machine.

use std::time::{Duration, UNIX_EPOCH};

pub(crate) use postern_history::Micros;
use postern_wire::BootTime;

pub(crate) fn now() -> Micros {
    micros(UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub(crate) fn micros(span: Duration) -> Micros {
    span.as_micros() as Micros
}

/// Zero if that time has come.
pub(crate) fn until(time: Micros) -> Duration {
    Duration::from_micros(time.saturating_sub(now()))
}

pub(crate) fn sleep_until(time: Micros) {
    std::thread::sleep(until(time));
}

/// Reads the wall clock first, so that being preempted here never makes an arrival look later.
pub(crate) fn of_past(moment: BootTime) -> Micros {
    now() - micros(BootTime::now() - moment)
}
