//! Tells a disk that is as its last owner left it from an old copy, which nothing on the disk itself can do.
//!
//! The store leaves a *mark* of its last commit with a witness that is not on the disk. Each opening starts a new
//! segment with a random salt, so a copy that has been run since cannot reach the same mark by chance.

use std::time::Duration;

use postern_wire::BootTime;

use crate::log::Log;
use crate::{Location, SegmentId, SyncPoint};

/// An old mark counts for less.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The segment with this salt has so many records before this offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    pub(crate) segment: SegmentId,
    pub(crate) salt: u64,
    pub(crate) end: u64,
    pub(crate) records: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Recalled {
    pub mark: Mark,
    /// Otherwise the owner may have run on another host since. A disk that falls short of the mark is still old.
    pub is_fresh: bool,
}

impl Mark {
    /// No disk reaches it.
    pub(crate) const LOSS: Self = Self { segment: SegmentId(0), salt: 0, end: 0, records: u64::MAX };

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
    /// The disk fell short of the last mark, and the next opening must hear of that too.
    is_old: bool,
}

impl Marking {
    pub(crate) fn new(is_old: bool) -> Self {
        Self { is_old, ..Self::default() }
    }

    pub(crate) fn start(&mut self, from: SyncPoint) {
        self.from.get_or_insert(from);
    }

    pub(crate) fn stop(&mut self, log: &mut Log) {
        *self = Self::new(self.is_old);
        log.leave_mark(self.is_old.then_some(Mark::LOSS));
    }

    pub(crate) fn forget_loss(&mut self, log: &mut Log) {
        if std::mem::take(&mut self.is_old) && self.left.is_none() {
            log.leave_mark(None);
        }
    }

    /// Call it before the owner can see that `durable` has advanced.
    pub(crate) fn follow(&mut self, log: &mut Log, durable: SyncPoint, mark: Option<Mark>) {
        if self.from.is_some_and(|from| from <= durable) && (mark != self.left || log.now >= self.renew_at) {
            (self.left, self.renew_at) = (mark, log.now + RENEWAL_INTERVAL);
            log.leave_mark(mark);
        }
    }
}
