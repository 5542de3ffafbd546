//! Tells a disk that is as its last owner left it from an old copy, which nothing on the disk itself can do.
//!
//! The store leaves a *mark* of its last commit with a witness that is not on the disk. Each opening starts a new
//! segment with a random salt, so a copy that has been run since cannot reach the same mark by chance.

use std::time::Duration;

use postern_wire::BootTime;

use crate::log::Log;
use crate::{Location, SegmentId, SyncPoint};

/// A witness may forget a mark that has grown old.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The segment with this salt has so many records before this offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    pub(crate) segment: SegmentId,
    pub(crate) salt: u64,
    pub(crate) end: u64,
    pub(crate) records: u64,
}

impl Mark {
    pub(crate) fn covers(&self, at: Location) -> bool {
        at.segment == self.segment && at.end() <= self.end
    }
}

/// Keeps the witness up to date while the owner wants that.
#[derive(Default)]
pub(crate) struct Marking {
    /// The first sync point that may be marked.
    from: Option<SyncPoint>,
    left: Option<Mark>,
    renew_at: BootTime,
}

impl Marking {
    pub(crate) fn start(&mut self, from: SyncPoint) {
        self.from.get_or_insert(from);
    }

    pub(crate) fn stop(&mut self, log: &mut Log) {
        *self = Self::default();
        log.leave_mark(None);
    }

    /// Call it before the owner can see that `durable` has advanced.
    pub(crate) fn follow(&mut self, log: &mut Log, durable: SyncPoint, mark: Option<Mark>) {
        if self.from.is_some_and(|from| from <= durable) && (mark != self.left || log.now >= self.renew_at) {
            (self.left, self.renew_at) = (mark, log.now + RENEWAL_INTERVAL);
            log.leave_mark(mark);
        }
    }
}
