//! The [scattered](is_scattered) records that the blocks do not have yet.
//!
//! A hub's reports change its edges and its notes of bundles at random, so saving them with each merge would write a block
//! for every one. They stay here instead, and each merge stores just their writes, as a batch that is *carried* past later
//! merges. A *sweep* goes round the keys, and moves the next few into the blocks with each merge. A block then gets many
//! at once, and no merge is long. Once the sweep has gone all the way round, the batch is not needed any more.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included};

use postern_device_core::store::SCATTERED_TABLES;

use super::KeyBytes;
use super::block::{Whole, append};
use super::sqlite::Write;

/// About what the carried batches have together while writes keep coming. It bounds the memory, and the work of a start
/// after a kill. Less has each block written more often.
const CARRIED_BYTES: usize = 64 << 20;
/// A sweep takes about this many merges at most.
const MERGES_A_ROUND: usize = 64;
/// So a phone, which has fewer, carries nothing.
const SWEPT_MIN: usize = 1_024;

pub(super) fn is_scattered(key: &[u8]) -> bool {
    key.first().is_some_and(|letter| SCATTERED_TABLES.contains(letter))
}

#[derive(Default)]
pub(super) struct Scattered {
    records: BTreeMap<KeyBytes, Box<[u8]>>,
    bytes: usize,
    /// Their writes since the last merge.
    writes: Vec<u8>,
    sweep: Place,
    /// The number of each carried batch, and where the sweep was then.
    carried: VecDeque<(u64, Place)>,
}

#[derive(Default, Clone, PartialEq, PartialOrd)]
struct Place {
    round: u64,
    key: KeyBytes,
}

impl Scattered {
    pub(super) fn count(&self) -> usize {
        self.records.len()
    }

    /// Whether the device takes mail as a hub does. A phone's batches stay in its table.
    pub(super) fn are_many(&self) -> bool {
        self.records.len() > SWEPT_MIN || !self.carried.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn carried_count(&self) -> u64 {
        self.carried.len() as u64
    }

    pub(super) fn first_carried(&self) -> Option<u64> {
        self.carried.front().map(|(number, _)| *number)
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.records.get(key).map(Box::as_ref)
    }

    pub(super) fn range(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&KeyBytes, &[u8])> {
        let records = self.records.range::<[u8], _>((Included(from), Excluded(to.max(from))));
        records.map(|(key, value)| (key, &value[..]))
    }

    /// For a write that a stored batch has.
    pub(super) fn replay(&mut self, key: &[u8], value: &[u8]) {
        self.bytes += key.len() + value.len();
        self.bytes -= self.records.insert(key.into(), value.into()).map_or(0, |old| key.len() + old.len());
    }

    pub(super) fn put(&mut self, key: &[u8], value: &[u8]) {
        append(&mut self.writes, &Write::Put(Whole(key), Whole(value)));
        self.replay(key, value);
    }

    /// Returns whether there were any.
    pub(super) fn remove(&mut self, from: &[u8], to: &[u8]) -> bool {
        let (before, keys) = (self.records.len(), KeyBytes::from(from)..to.into());
        for (key, value) in self.records.extract_if(keys, |_, _| true) {
            self.bytes -= key.len() + value.len();
        }
        self.records.len() < before
    }

    /// Or an earlier write would bring its records back. No carried write must reach into another table, whose later
    /// writes are not carried.
    pub(super) fn note_deletion(&mut self, from: &[u8], to: &[u8]) {
        for letter in SCATTERED_TABLES {
            let (start, end) = ([*letter], [letter + 1]);
            let (from, to) = (from.max(&start), to.min(&end));
            if from < to {
                append(&mut self.writes, &Write::Delete(Whole(from), Whole(to)));
            }
        }
    }

    /// Begins a merge. Returns how many records it is to sweep, and the writes that it is to store as this batch.
    pub(super) fn carry(&mut self, number: u64, sweeps_all: bool) -> (usize, Option<Vec<u8>>) {
        let (writes, count) = (std::mem::take(&mut self.writes), self.records.len());
        // The records just ahead of the sweep are twice as dense as all.
        let in_step = (2 * count as u64 * writes.len() as u64 / CARRIED_BYTES as u64) as usize;
        let swept = in_step.max(2 * count / MERGES_A_ROUND).max(SWEPT_MIN);
        if sweeps_all || swept >= count {
            self.carried.clear();
            return (count, None);
        }
        self.carried.extend((!writes.is_empty()).then(|| (number, self.sweep.clone())));
        (swept, Some(writes).filter(|it| !it.is_empty()))
    }

    /// The next record, which the caller must save in the blocks.
    pub(super) fn sweep(&mut self) -> Option<(KeyBytes, Box<[u8]>)> {
        let mut next = self.records.extract_if(self.sweep.key.clone().., |_, _| true).next();
        if next.is_none() {
            self.sweep.round += 1;
            next = self.records.pop_first();
        }
        let (key, value) = next?;
        (self.sweep.key, self.bytes) = (key.clone(), self.bytes - key.len() - value.len());
        let is_passed =
            |(_, then): &mut (u64, Place)| (then.round + 1, &then.key) < (self.sweep.round, &self.sweep.key);
        while self.carried.pop_front_if(is_passed).is_some() {}
        Some((key, value))
    }
}
