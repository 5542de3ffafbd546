//! Finds one grant among millions, with a few bytes for each and about one miss of the processor's cache.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hashbrown::HashTable;
use postern_wire::GrantId;

use super::records::{DeviceIndex, Grant, GrantIndex};
use crate::state::table::Table;

/// Growing one table of millions would hold a checkpoint up.
const SHARDS: usize = 64;
/// A sender with so many is found in a tree, since each insertion would move most of a list.
const LIST_MAX: usize = 256;

/// Keeps four bytes of each id, which is a hash already. The grant has the rest.
pub(super) struct ById([HashTable<(u32, GrantIndex)>; SHARDS]);

fn shard_and_tag(GrantId([shard, a, b, c, d, ..]): GrantId) -> (usize, u32) {
    (usize::from(shard) % SHARDS, u32::from_le_bytes([a, b, c, d]))
}

/// The table goes by both the lowest bits and the highest.
fn hash(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl ById {
    pub(super) fn of(grants: &Table<Grant>) -> Self {
        let mut this = Self(std::array::from_fn(|_| HashTable::with_capacity(grants.len() / SHARDS)));
        grants.indexed().for_each(|(index, grant)| this.insert(grant.id, index));
        this
    }

    pub(super) fn get(&self, grants: &Table<Grant>, id: GrantId) -> Option<GrantIndex> {
        let (shard, tag) = shard_and_tag(id);
        let found = self.0[shard].find(hash(tag), |(other, index)| *other == tag && grants[*index].id == id);
        found.map(|(_, index)| *index)
    }

    /// The id must be new.
    pub(super) fn insert(&mut self, id: GrantId, index: GrantIndex) {
        let (shard, tag) = shard_and_tag(id);
        self.0[shard].insert_unique(hash(tag), (tag, index), |(tag, _)| hash(*tag));
    }
}

/// By the lines of the sender and the recipient.
#[derive(Default)]
pub(super) struct ByLines {
    /// Each sender's, sorted. A list that is full only says that the sender's are in `hubs`.
    lists: Vec<Vec<(DeviceIndex, GrantIndex)>>,
    hubs: BTreeSet<(DeviceIndex, DeviceIndex, GrantIndex)>,
}

impl ByLines {
    pub(super) fn insert(&mut self, from: DeviceIndex, to: DeviceIndex, grant: GrantIndex) {
        self.lists.resize(self.lists.len().max(from as usize + 1), Vec::new());
        let list = &mut self.lists[from as usize];
        if list.len() == LIST_MAX {
            self.hubs.insert((from, to, grant));
            return;
        }
        list.insert(list.partition_point(|it| *it < (to, grant)), (to, grant));
        if list.len() == LIST_MAX {
            self.hubs.extend(list.iter().map(|(to, grant)| (from, *to, *grant)));
        }
    }

    pub(super) fn get(
        &self,
        from: DeviceIndex,
        to: RangeInclusive<DeviceIndex>,
    ) -> impl DoubleEndedIterator<Item = GrantIndex> {
        let (first, last) = to.into_inner();
        let (list, tree) = match self.lists.get(from as usize).map_or(&[][..], Vec::as_slice) {
            list if list.len() < LIST_MAX => (list, Default::default()),
            _ => (&[][..], self.hubs.range((from, first, 0)..=(from, last, u32::MAX))),
        };
        let listed = &list[list.partition_point(|it| it.0 < first)..list.partition_point(|it| it.0 <= last)];
        listed.iter().map(|it| it.1).chain(tree.map(|it| it.2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_senders_grants_come_in_order_before_and_after_it_becomes_a_hub() {
        let (mut index, mut all) = (ByLines::default(), BTreeSet::new());
        index.insert(4, 0, u32::MAX);
        for grant in 0..2 * LIST_MAX as u32 {
            index.insert(3, grant * 37 % 100, grant);
            all.insert((grant * 37 % 100, grant));
            for to in [0..=u32::MAX, 37..=37] {
                let expected = all.iter().filter(|it| to.contains(&it.0)).map(|it| it.1);
                assert!(index.get(3, to.clone()).eq(expected), "after {grant}");
            }
        }
        assert_eq!(index.get(9, 0..=u32::MAX).count(), 0);
    }
}
