use std::sync::Mutex;
use std::time::{Instant, SystemTime};

use postern_wire::Time;

use crate::lock;

/// The network's time, by which validities count. This machine's stands in until the gateway has told it.
#[derive(Default)]
pub(crate) struct Clock(Mutex<Option<(Time, Instant)>>);

impl Clock {
    pub(crate) fn set(&self, network: Time) {
        *lock(&self.0) = Some((network, Instant::now()));
    }

    pub(crate) fn now(&self) -> Time {
        self.network().unwrap_or_else(wall)
    }

    /// A time that has passed by both clocks, so that one wrong clock erases nothing early.
    pub(crate) fn surely_passed(&self) -> Option<Time> {
        Some(self.network()?.min(wall()))
    }

    fn network(&self) -> Option<Time> {
        lock(&self.0).map(|(time, told_at)| Time(time.0 + told_at.elapsed().as_millis() as u64))
    }
}

fn wall() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
