//! A relay has thousands of replicas, and at most ticks hardly any of them has something to do.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use postern_wire::{BootTime, Partition};

use super::Replica;
use crate::work;

/// How long one look at all replicas serves. A longer time would keep more of them restless.
const FORESIGHT: Duration = Duration::from_secs(1);

type All = IndexMap<Partition, Replica, FixedState>;

/// Replicas in the order of their partitions. Whatever may change one has it looked at again, so no caller has to
/// remember to.
#[derive(Default)]
pub(super) struct Table {
    all: All,
    /// By their order. Until `sifted_until`, none of the others rests or has a merge due.
    suspects: Vec<bool>,
    sifted_until: BootTime,
}

impl Table {
    pub(super) fn get_mut(&mut self, partition: &Partition) -> Option<&mut Replica> {
        let (index, _, replica) = self.all.get_full_mut(partition)?;
        self.suspects.get_mut(index).into_iter().for_each(|is_suspect| *is_suspect = true);
        Some(replica)
    }

    /// Narrows [`Self::restless`] down, and makes it hold at this time.
    pub(super) fn sift(&mut self, now: BootTime) {
        if now >= self.sifted_until {
            (self.sifted_until, self.suspects) = (now + FORESIGHT, vec![true; self.all.len()]);
        }
        let suspects = self.suspects.iter_mut().zip(self.all.values()).filter(|(is_suspect, _)| **is_suspect);
        for (is_suspect, replica) in work::counted(suspects) {
            *is_suspect = replica.rests() || replica.due.iter().any(|due| due.at < self.sifted_until);
        }
    }

    /// In their order: all that rest or have a merge due, and a few more. Call [`Self::sift`] first.
    pub(super) fn restless(&self) -> impl Iterator<Item = (Partition, &Replica)> {
        let suspects = self.suspects.iter().zip(&self.all).filter(|(is_suspect, _)| **is_suspect);
        suspects.map(|(_, (partition, replica))| (*partition, replica))
    }
}

impl Deref for Table {
    type Target = All;

    fn deref(&self) -> &All {
        &self.all
    }
}

impl DerefMut for Table {
    fn deref_mut(&mut self) -> &mut All {
        self.sifted_until = BootTime::default();
        &mut self.all
    }
}

impl<'a> IntoIterator for &'a mut Table {
    type Item = (&'a Partition, &'a mut Replica);
    type IntoIter = indexmap::map::IterMut<'a, Partition, Replica>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

#[test]
fn a_replica_is_restless_by_the_time_of_its_merge_however_that_was_scheduled() {
    let (at, peer) = (|ms| BootTime(Duration::from_millis(ms)), postern_wire::RelayId([1; 16]));
    let restless = |table: &mut Table, ms| {
        table.sift(at(ms));
        Vec::from_iter(table.restless().map(|(partition, _)| partition))
    };
    let table = &mut Table::default();
    table.extend((0..100).map(|partition| (partition, Replica::default())));
    table.values_mut().for_each(|replica| replica.need(peer, at(60_000)));
    assert!(restless(table, 0).is_empty());

    table.get_mut(&7).unwrap().need(peer, at(10));
    assert_eq!(restless(table, 10), [7]);
    table[3].need(peer, at(20));
    assert_eq!(restless(table, 20), [3, 7]);
    (59_000..60_000).step_by(50).for_each(|ms| table.sift(at(ms)));
    assert_eq!(restless(table, 60_000).len(), 100);
}
