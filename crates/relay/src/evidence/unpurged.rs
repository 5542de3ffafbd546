//! Lets a relay vouch after a crash that comes between a revocation and the logging of its testimony.
//!
//! The next boot cannot tell from its bundles whether any were purged, and cannot become whole for an edge that has ended.
//! So a note goes to the disk with the revocation: that all partitions were whole. Neither it nor a later one purges
//! anything until the authority has the testimony, and the disk has a later note without that revocation.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use postern_wire::{BootTime, pb};

use crate::custody::{Custody, SignedKind};
use crate::unsynced::Unsynced;

/// The last boot may have died before it testified. The authority ignores a repeat.
pub(super) const REPEATED_AT_START: usize = 8;

#[derive(Default)]
pub(super) struct Unpurged {
    /// Each with since when it has held up purges.
    revocations: BTreeMap<u64, BootTime>,
    /// The placement's, at each of them.
    epoch: u64,
    /// Of the last note.
    serial: u64,
    /// For each note that is on its way to the disk, the first revocation that was forgotten with it.
    forgetting: Unsynced<u64>,
}

impl Unpurged {
    pub(super) fn recall(&mut self, custody: &mut Custody, now: BootTime, is_damaged: bool) {
        let Some(note) = custody.signed_records().newest(SignedKind::Unpurged) else { return };
        let mut numbers = note.payload.as_chunks().0.iter().copied().map(u64::from_be_bytes);
        (self.serial, self.epoch) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
        self.revocations = numbers.map(|number| (number, now)).collect();
        self.forget_if(custody, |_| is_damaged);
    }

    /// Whether the disk has all that the relay's partitions held at that revocation.
    pub(super) fn covers(&self, revocation: u64, epoch: u64) -> bool {
        self.epoch == epoch && self.revocations.contains_key(&revocation)
    }

    pub(super) fn add(&mut self, custody: &mut Custody, now: BootTime, revocation: u64, epoch: u64) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.forget(custody, ..);
        }
        self.revocations.insert(revocation, now);
        self.save(custody);
        custody.sync_point();
    }

    pub(super) fn forget(&mut self, custody: &mut Custody, numbers: impl RangeBounds<u64>) {
        let first = self.revocations.extract_if(numbers, |_, _| true).min();
        self.note_forgotten(custody, first);
    }

    pub(super) fn forget_if(&mut self, custody: &mut Custody, picked: impl Fn(u64) -> bool) {
        let first = self.revocations.extract_if(.., |number, _| picked(*number)).min();
        self.note_forgotten(custody, first);
    }

    pub(super) fn give_way_after(&mut self, custody: &mut Custody, now: BootTime, wait: Duration) {
        if let Some((&last, _)) =
            self.revocations.iter().take_while(|(_, since)| now - **since >= wait).last()
        {
            self.forget(custody, ..=last);
        }
    }

    pub(super) fn holds_up_purges_from(&mut self, custody: &Custody) -> Option<u64> {
        self.forgetting.pop_newest(custody.store().durable());
        self.forgetting.iter_mut().map(|it| *it).chain(self.revocations.keys().next().copied()).min()
    }

    fn note_forgotten(&mut self, custody: &mut Custody, first: Option<(u64, BootTime)>) {
        if let Some((first, _)) = first {
            self.save(custody);
            self.forgetting.push(custody.sync_point(), first);
        }
    }

    /// The note has only those that the next boot would testify to, so its length does not grow with a backlog.
    fn save(&mut self, custody: &mut Custody) {
        self.serial += 1;
        let newest = self.revocations.keys().copied().rev().take(REPEATED_AT_START);
        let payload =
            [self.serial, self.epoch].into_iter().chain(newest).flat_map(u64::to_be_bytes).collect();
        custody.save_signed(SignedKind::Unpurged, 0, &pb::Signed { payload, ..Default::default() });
    }
}
