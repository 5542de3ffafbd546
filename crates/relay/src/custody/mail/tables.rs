//! Containers for what a relay has millions of: they grow in short steps, and leave little unused.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use postern_wire::IdMap;

const SHARDS: usize = 64;

/// A map that never moves more than a small part of its entries at once.
pub(super) struct Table<K, V>(Box<[IdMap<K, V>; SHARDS]>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| IdMap::default()).into())
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    /// The shards themselves use the hash's lowest and highest bits.
    fn shard(&self, key: &K) -> usize {
        (self.0[0].hasher().hash_one(key) >> 40) as usize % SHARDS
    }

    pub(super) fn get(&self, key: &K) -> Option<&V> {
        self.0[self.shard(key)].get(key)
    }

    pub(super) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0[self.shard(key)].get_mut(key)
    }

    pub(super) fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub(super) fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.0[self.shard(&key)].entry(key)
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        self.entry(key).insert_entry(value);
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<V> {
        self.0[self.shard(key)].remove(key)
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(IdMap::len).sum()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().flatten()
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.iter_mut().flat_map(IdMap::values_mut)
    }

    pub(super) fn extract_if(&mut self, picked: impl Fn(&V) -> bool + Copy) -> impl Iterator<Item = (K, V)> {
        self.0.iter_mut().flat_map(move |shard| shard.extract_if(move |_, it| picked(it)))
    }
}

impl<K: Hash + Eq, V> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.0[self.shard(key)][key]
    }
}

/// How much room to add to a full list of this length. Doubling would waste up to half of a relay's memory. The
/// allocator has four sizes of block to each doubling, and a capacity between two would take the larger anyway.
pub(super) fn growth(length: usize) -> usize {
    let step = (1 << length.max(8).ilog2()) / 4;
    step - length % step
}

pub(super) fn push_sparingly<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(growth(list.len()));
    }
    list.push(item);
}
