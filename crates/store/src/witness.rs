//! Tells a disk that is as its last owner left it from an old copy, which nothing on the disk itself can do.
//!
//! The store leaves a *mark* of its last commit with a witness that is not on the disk. Each opening starts a new
//! segment with a random salt, so a copy that has been run since cannot reach the same mark by chance.
//!
//! A store may also have gone on beyond the mark, unseen by the witness, and retired the mark's segment. Numbers alone
//! do not show that, since a disk that was empty or old uses them again. So half of each salt names a [`Line`].

use bytes::{Buf, BufMut};

use crate::log::Log;
use crate::{Location, SegmentId, SyncPoint};

/// A store's unbroken history. A store that is empty or found to be old begins a new one. So does each run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Line(u64);

impl Line {
    const BITS: u64 = u64::MAX << 32;

    pub(crate) fn of(salt: u64) -> Self {
        Self(salt & Self::BITS)
    }

    pub(crate) fn salt(self, random: u64) -> u64 {
        self.0 | random & !Self::BITS
    }
}

/// The segment with this salt has so many records before this offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    pub(crate) segment: SegmentId,
    pub(crate) salt: u64,
    pub(crate) end: u64,
    pub(crate) records: u64,
}

impl Mark {
    /// No disk reaches it.
    pub(crate) const LOSS: Self = Self { segment: SegmentId(0), salt: 0, end: 0, records: u64::MAX };

    pub const BYTES: usize = 28;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u32(self.segment.0);
        [self.salt, self.end, self.records].into_iter().for_each(|field| rest.put_u64(field));
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let mut rest = &bytes[..];
        let segment = SegmentId(rest.get_u32());
        let [salt, end, records] = std::array::from_fn(|_| rest.get_u64());
        Self { segment, salt, end, records }
    }

    /// Every disk that has the segment reaches it.
    pub(crate) fn start_of_segment(self) -> Self {
        Self { end: 0, records: 0, ..self }
    }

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
        if self.from.is_some_and(|from| from <= durable) && mark != self.left {
            self.left = mark;
            log.leave_mark(mark);
        }
    }
}
