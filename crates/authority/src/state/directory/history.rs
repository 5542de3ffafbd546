//! For each partition, the cards and grants that concern it, in the order of their numbers.

use postern_wire::{COMMON, Partition};

use super::records::{DirectoryAdditions, DirectoryRecords, Item};

/// An item may appear under numbers that it has outgrown.
#[derive(Default)]
pub(crate) struct History {
    /// The last is that of the common cards.
    logs: Vec<Log>,
    keyless_ids: Vec<[u8; 16]>,
}

#[derive(Clone, Default)]
struct Log {
    entries: Vec<Entry>,
    last_number: u64,
    length_when_pruned: usize,
}

/// Twelve bytes, since there is more than one for each grant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(4))]
pub(crate) struct Entry {
    number: u64,
    /// The item's index times [`KINDS`], plus its kind.
    item: u32,
}

const KINDS: u32 = 3;
const CARD: u32 = 0;
const GRANT: u32 = 1;
const KEYLESS: u32 = 2;

impl Entry {
    fn new(keyless_ids: &mut Vec<[u8; 16]>, number: u64, item: Item) -> Self {
        let (index, kind) = match item {
            Item::Card(device) => (device, CARD),
            Item::Grant(grant) => (grant, GRANT),
            Item::Keyless(id) => {
                keyless_ids.push(id);
                (keyless_ids.len() as u32 - 1, KEYLESS)
            }
        };
        Self { number, item: index * KINDS + kind }
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    fn item(&self, keyless_ids: &[[u8; 16]]) -> Item {
        match (self.item / KINDS, self.item % KINDS) {
            (device, CARD) => Item::Card(device),
            (grant, GRANT) => Item::Grant(grant),
            (index, _) => Item::Keyless(keyless_ids[index as usize]),
        }
    }
}

impl History {
    pub(super) fn rebuild(records: &DirectoryRecords, added: &DirectoryAdditions) -> Self {
        let (mut logs, mut keyless_ids) = (vec![Log::default(); records.partitions as usize + 1], Vec::new());
        let mut note = |partition: Partition, number, item| {
            logs[partition as usize].entries.push(Entry::new(&mut keyless_ids, number, item))
        };
        // These fit the processor's cache, unlike the devices.
        let cards = Vec::from_iter(records.devices.iter().map(|device| (device.partition, device.number)));
        (0..)
            .zip(&cards)
            .for_each(|(index, (partition, number))| note(*partition, *number, Item::Card(index)));
        for (index, grant) in records.grants.indexed() {
            for (near, far) in [(grant.sender, grant.recipient), (grant.recipient, grant.sender)] {
                let ((partition, _), (far_partition, card)) = (cards[near as usize], cards[far as usize]);
                note(partition, grant.number, Item::Grant(index));
                if partition == far_partition {
                    break;
                }
                // An older card travels with the grant.
                if card > grant.number {
                    note(partition, card, Item::Card(far));
                }
            }
        }
        for (id, card) in added.keyless.iter() {
            note(
                card.partition(*id, records.partitions).min(records.partitions),
                card.number,
                Item::Keyless(*id),
            );
        }
        for log in &mut logs {
            log.entries.sort_unstable();
            log.entries.dedup();
            log.entries.shrink_to_fit();
            (log.length_when_pruned, log.last_number) =
                (log.entries.len(), log.entries.last().map_or(0, Entry::number));
        }
        Self { logs, keyless_ids }
    }

    pub(super) fn push(
        &mut self,
        partition: Partition,
        (number, item): (u64, Item),
        number_of: impl Fn(Item) -> u64,
    ) {
        let (at, entry) = (self.position(partition), Entry::new(&mut self.keyless_ids, number, item));
        let log = &mut self.logs[at];
        if std::mem::replace(&mut log.last_number, number) == number && log.entries.last() == Some(&entry) {
            return;
        }
        log.entries.push(entry);
        if log.entries.len() > 2 * log.length_when_pruned + 64 {
            log.entries.retain(|entry| number_of(entry.item(&self.keyless_ids)) == entry.number());
            log.length_when_pruned = log.entries.len();
            log.last_number = log.entries.last().map_or(0, Entry::number);
        }
    }

    fn position(&self, partition: Partition) -> usize {
        if partition == COMMON { self.logs.len() - 1 } else { partition as usize }
    }

    pub(crate) fn item(&self, entry: &Entry) -> Item {
        entry.item(&self.keyless_ids)
    }

    /// The number of what the partition was last given.
    pub(crate) fn last_number_in(&self, partition: Partition) -> u64 {
        self.logs[self.position(partition)].last_number
    }

    /// What a partition has been given since that number. Pass over what an item's own number has outgrown.
    pub(crate) fn after(&self, partition: Partition, number: u64) -> &[Entry] {
        let Log { entries, last_number, .. } = &self.logs[self.position(partition)];
        if *last_number <= number {
            return &[];
        }
        &entries[entries.partition_point(|entry| entry.number() <= number)..]
    }
}
