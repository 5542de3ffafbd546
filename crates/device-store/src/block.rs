//! The records of one range of keys, in memory and as a row of the table.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use super::KeyBytes;
use crate::{Error, Result};

/// A longer value has a row of its own, and its block only lists it.
pub(super) const PACKED_VALUE_BYTES_MAX: usize = 512;
/// With its key, guard and tag, such a row still fits one page.
pub(super) const STORED_BYTES_MAX: usize = 3_900;
/// In memory a block is halved beyond these, so that a write moves little.
const RECORDS_MAX: usize = 512;
const HELD_BYTES_MAX: usize = 64 << 10;

/// A key, and its value unless that has a row of its own.
pub(super) type Record<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Default)]
pub(super) struct Block {
    pub(super) keys: Range<KeyBytes>,
    /// The table does not have it like this.
    pub(super) is_changed: bool,
    /// It was split off in memory, from a whole block or a lost one, so no row ends where it does.
    pub(super) is_lower_half: bool,
    /// How long a beginning all keys of its range have in common.
    stem_bytes: usize,
    /// In the order of their keys.
    slots: Vec<Slot>,
    /// Each key with its value behind it, and some that have been replaced.
    heap: Vec<u8>,
    /// How much of that the slots point to.
    held_bytes: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    /// Its key's first bytes after the stem. They spare most steps of a search a look at the heap.
    head: u64,
    start: u32,
    key_end: u32,
    end: u32,
    has_value: bool,
}

impl Slot {
    fn record(self, heap: &[u8]) -> Record<'_> {
        let [start, key_end, end] = [self.start, self.key_end, self.end].map(|at| at as usize);
        (&heap[start..key_end], self.has_value.then(|| &heap[key_end..end]))
    }
}

/// Serde would take a slice byte by byte.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Whole<'a>(pub(super) &'a [u8]);

impl Serialize for Whole<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// A row's value is the start of its range, and then these.
#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    /// How much its key has of the one before.
    shared: usize,
    #[serde(borrow)]
    rest: Whole<'a>,
    value: Option<Whole<'a>>,
}

impl Block {
    pub(super) fn new(keys: Range<KeyBytes>, heap_bytes: usize) -> Self {
        let stem_bytes = shared_bytes(&keys.start, &keys.end);
        Self { keys, stem_bytes, heap: Vec::with_capacity(heap_bytes), ..Self::default() }
    }

    /// The row's key says where its range ends.
    pub(super) fn unpack(row: &[u8], end: &[u8]) -> Result<Self> {
        let (Whole(start), mut unread) = postcard::take_from_bytes(row).map_err(Error::damaged)?;
        let (mut block, mut key) = (Self::new(start.into()..end.into(), 2 * row.len()), start.to_vec());
        while !unread.is_empty() {
            let packed: Packed;
            (packed, unread) = postcard::take_from_bytes(unread).map_err(Error::damaged)?;
            key.truncate(packed.shared);
            key.extend_from_slice(packed.rest.0);
            block.push((&key, packed.value.map(|it| it.0)));
        }
        Ok(block)
    }

    /// Whether a row's range has the key, and if so whether the row has a record for it. It costs less than unpacking.
    pub(super) fn row_has(row: &[u8], key: &[u8]) -> Result<Option<bool>> {
        let (Whole(start), mut unread) = postcard::take_from_bytes(row).map_err(Error::damaged)?;
        if key < start {
            return Ok(None);
        }
        // The record before is below the key, and has this much of it.
        let mut matched = shared_bytes(start, key);
        while !unread.is_empty() {
            let packed: Packed;
            (packed, unread) = postcard::take_from_bytes(unread).map_err(Error::damaged)?;
            if packed.shared <= matched {
                let (rest, wanted) = (packed.rest.0, &key[packed.shared..]);
                if rest >= wanted {
                    return Ok(Some(rest == wanted));
                }
                matched = packed.shared + shared_bytes(rest, wanted);
            }
        }
        Ok(Some(false))
    }

    pub(super) fn covers(&self, key: &[u8]) -> bool {
        (&self.keys.start[..]..&self.keys.end[..]).contains(&key)
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(super) fn records_from(&self, key: &[u8]) -> impl Iterator<Item = Record<'_>> + Clone + use<'_> {
        self.slots[self.place_of(key)..].iter().map(|slot| slot.record(&self.heap))
    }

    /// Returns whether it replaces a value that has a row of its own.
    pub(super) fn put(&mut self, record @ (key, _): Record) -> bool {
        let (place, slot) = (self.place_of(key), self.hold(record));
        self.is_changed = true;
        let Some(old) = self.slots.get_mut(place).filter(|old| old.record(&self.heap).0 == key) else {
            self.slots.insert(place, slot);
            return false;
        };
        let old = std::mem::replace(old, slot);
        self.held_bytes -= (old.end - old.start) as usize;
        !old.has_value
    }

    /// Shows each record that goes.
    pub(super) fn remove(&mut self, from: &[u8], to: &[u8], mut note: impl FnMut(Record)) {
        let first = self.place_of(from);
        let count = self.slots[first..].iter().take_while(|slot| slot.record(&self.heap).0 < to).count();
        for slot in self.slots.drain(first..first + count) {
            (self.is_changed, self.held_bytes) = (true, self.held_bytes - (slot.end - slot.start) as usize);
            note(slot.record(&self.heap));
        }
    }

    /// For after a `put`. Returns its lower half if it has grown too large.
    pub(super) fn tidy(&mut self) -> Option<Self> {
        let (count, is_large) = (self.slots.len(), self.held_bytes > HELD_BYTES_MAX);
        if count > RECORDS_MAX || is_large && count > 1 {
            let middle = KeyBytes::from_slice(self.slots[count / 2].record(&self.heap).0);
            let lower = self.part(0..count / 2, self.keys.start.clone()..middle.clone());
            *self = self.part(count / 2..count, middle..self.keys.end.clone());
            return Some(Self { is_lower_half: true, ..lower });
        } else if self.heap.len() > 2 * self.held_bytes + STORED_BYTES_MAX {
            *self = self.part(0..count, self.keys.clone());
        }
        None
    }

    fn part(&self, places: Range<usize>, keys: Range<KeyBytes>) -> Self {
        let mut part = Self::new(keys, self.held_bytes);
        (part.is_changed, part.is_lower_half) = (true, self.is_lower_half);
        self.slots[places].iter().for_each(|slot| part.push(slot.record(&self.heap)));
        part
    }

    fn place_of(&self, key: &[u8]) -> usize {
        let stem = &self.keys.start[..self.stem_bytes];
        if !key.starts_with(stem) {
            return if key < stem { 0 } else { self.slots.len() };
        }
        let head = self.head_of(key);
        self.slots.partition_point(|slot| match slot.head == head {
            true => slot.record(&self.heap).0 < key,
            false => slot.head < head,
        })
    }

    fn head_of(&self, key: &[u8]) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|at| key.get(self.stem_bytes + at).copied().unwrap_or(0)))
    }

    fn push(&mut self, record: Record) {
        let slot = self.hold(record);
        self.slots.push(slot);
    }

    fn hold(&mut self, (key, value): Record) -> Slot {
        let start = self.heap.len();
        self.heap.extend_from_slice(key);
        self.heap.extend_from_slice(value.unwrap_or_default());
        self.held_bytes += self.heap.len() - start;
        let [start, key_end, end] = [start, start + key.len(), self.heap.len()].map(|at| at as u32);
        Slot { head: self.head_of(key), start, key_end, end, has_value: value.is_some() }
    }
}

/// Cuts a range's records into rows of about equal length, and gives each to `store` with the end of its range.
pub(super) fn pack<'a>(
    keys: Range<&'a [u8]>,
    records: impl Iterator<Item = Record<'a>> + Clone,
    mut store: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    let (mut row, mut last) = (Vec::with_capacity(STORED_BYTES_MAX), keys.start);
    let mut bytes_left: usize = records
        .clone()
        .map(|record| Packed::after(std::mem::replace(&mut last, record.0), record).bytes_max())
        .sum();
    let even_share = |bytes: usize| bytes / bytes.div_ceil(STORED_BYTES_MAX).max(1);
    let (mut share, mut bytes) = (even_share(bytes_left), 0);
    append(&mut row, &Whole(keys.start));
    last = keys.start;
    for record @ (key, _) in records {
        let packed = Packed::after(std::mem::replace(&mut last, key), record);
        if bytes >= share || bytes + packed.bytes_max() > STORED_BYTES_MAX {
            // The shortest that will do, since it outlasts the record and is not encrypted.
            let border = &key[..=packed.shared];
            store(border, &row)?;
            row.clear();
            append(&mut row, &Whole(border));
            bytes_left -= std::mem::take(&mut bytes);
            share = even_share(bytes_left);
        }
        bytes += packed.bytes_max();
        append(&mut row, &packed);
    }
    store(keys.end, &row)
}

impl<'a> Packed<'a> {
    fn after(last: &[u8], (key, value): Record<'a>) -> Self {
        let shared = shared_bytes(last, key);
        let value = value.filter(|it| it.len() <= PACKED_VALUE_BYTES_MAX).map(Whole);
        Self { shared, rest: Whole(&key[shared..]), value }
    }

    fn bytes_max(&self) -> usize {
        3 + self.rest.0.len() + self.value.map_or(0, |it| 2 + it.0.len())
    }
}

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

pub(super) fn append(bytes: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, bytes).expect("a vector takes any write");
}

#[test]
fn a_search_agrees_with_the_order_of_whole_keys_in_any_range() {
    let ends: [&[u8]; _] = [&[], &[0], &[0, 0], &[0, 1], &[1], &[255]];
    let begun = |length| ends.map(|end| [&vec![1; length], end].concat());
    let keys = Vec::from_iter(std::collections::BTreeSet::from_iter([0, 2, 9, 12].map(begun).concat()));
    for (first, last) in (0..keys.len()).flat_map(|last| (0..last).map(move |first| (first, last))) {
        let (mut block, held) =
            (Block::new(keys[first][..].into()..keys[last][..].into(), 0), &keys[first..last]);
        held.iter().rev().for_each(|key| _ = block.put((key, None)));
        let mut row = Vec::new();
        let some = held.iter().skip(last % 2).step_by(2);
        let keep = |_: &[u8], packed: &[u8]| {
            row.extend(packed);
            Ok(())
        };
        pack(&keys[first][..]..&keys[last][..], some.clone().map(|key| (&key[..], None)), keep).unwrap();
        for key in &keys {
            let has = (*key >= keys[first]).then(|| some.clone().any(|it| it == key));
            assert_eq!(Block::row_has(&row, key), Ok(has));
            assert!(block.records_from(key).map(|(key, _)| key).eq(held.iter().filter(|it| *it >= key)));
        }
    }
}
