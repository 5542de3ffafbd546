//! The history's time: Unix microseconds on this machine.

use std::time::{Duration, UNIX_EPOCH};

pub(crate) use postern_history::Micros;
use postern_wire::BootTime;

pub(crate) const BOOT_ERROR: Micros = 20;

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

/// The zero of [`BootTime`]: never early, and late by at most [`BOOT_ERROR`], however this thread is preempted.
pub(crate) fn boot() -> Micros {
    loop {
        let (before, wall) = (BootTime::now(), now());
        // Each clock's reading is cut to whole microseconds.
        if micros(BootTime::now() - before) + 2 <= BOOT_ERROR {
            return wall + 1 - micros(before.0);
        }
    }
}
