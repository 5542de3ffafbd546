//! Lets a relay vouch after a crash that comes between a revocation and the logging of its testimony.
//!
//! The next boot cannot tell from its bundles whether any were purged, and cannot become whole for an edge that has ended.
//! So a note goes to the disk with the revocation: that all partitions were whole. Nothing is purged until the authority has
//! the testimony, and the disk has a later note without that revocation.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_store::SyncPoint;
use postern_wire::{BootTime, pb};

use crate::custody::{Custody, SignedKind};

#[derive(Default)]
pub(super) struct Unpurged {
    revocations: BTreeSet<u64>,
    /// The placement's, at each of them.
    epoch: u64,
    /// Since when they have held up purges.
    since: BootTime,
    /// Of the last note, and when that is on the disk.
    serial: u64,
    saved_at: Option<SyncPoint>,
}

impl Unpurged {
    pub(super) fn recall(&mut self, custody: &mut Custody, now: BootTime, is_damaged: bool) {
        let Some(note) = custody.signed_records().newest(SignedKind::Unpurged) else { return };
        let mut numbers = note.payload.as_chunks().0.iter().copied().map(u64::from_be_bytes);
        (self.serial, self.epoch) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
        (self.revocations, self.since) = (numbers.collect(), now);
        self.forget_if(custody, |_| is_damaged);
    }

    /// Whether the disk has all that the relay's partitions held at that revocation.
    pub(super) fn covers(&self, revocation: u64, epoch: u64) -> bool {
        self.epoch == epoch && self.revocations.contains(&revocation)
    }

    pub(super) fn add(&mut self, custody: &mut Custody, now: BootTime, revocation: u64, epoch: u64) {
        if self.revocations.is_empty() {
            self.since = now;
        }
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.revocations.clear();
        }
        self.revocations.insert(revocation);
        self.save(custody);
    }

    pub(super) fn forget_if(&mut self, custody: &mut Custody, picked: impl Fn(u64) -> bool) {
        if self.revocations.extract_if(.., |number| picked(*number)).count() > 0 {
            self.save(custody);
        }
    }

    pub(super) fn give_way_after(&mut self, custody: &mut Custody, now: BootTime, wait: Duration) {
        let is_overdue = now - self.since >= wait;
        self.forget_if(custody, |_| is_overdue);
    }

    pub(super) fn holds_up_purges(&self, custody: &Custody) -> bool {
        !self.revocations.is_empty() || self.saved_at.is_some_and(|at| custody.store().durable() < at)
    }

    fn save(&mut self, custody: &mut Custody) {
        self.serial += 1;
        let numbers = [self.serial, self.epoch].into_iter().chain(self.revocations.iter().copied());
        let payload = numbers.flat_map(u64::to_be_bytes).collect();
        custody.save_signed(SignedKind::Unpurged, 0, &pb::Signed { payload, ..Default::default() });
        self.saved_at = Some(custody.sync_point());
    }
}
