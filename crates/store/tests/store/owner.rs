//! A small owner that uses the store as a relay does, and checks every byte that it gets back.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_store::{
    Config, Contents, Copied, Disk, Event, Location, MemoryDisk, Recovery, Room, Store, Subject, SyncPoint,
    Urgency,
};
use postern_wire::BootTime;

pub(crate) const LABEL_BYTES: usize = 8;
/// Keys take turns among so many groups.
pub(crate) const GROUPS: u64 = 20;
const TICK: Duration = Duration::from_millis(50);

/// A record's contents follow from its key and its length.
pub(crate) fn contents(key: u64, bytes: usize) -> Vec<u8> {
    let filler = (LABEL_BYTES..bytes).map(|at| (key as usize * 31 + at * 7 + at / 251) as u8);
    key.to_le_bytes().into_iter().chain(filler).collect()
}

pub(crate) const STOLEN: Subject = Subject(1);

pub(crate) fn subject(key: u64) -> Subject {
    if key % 50 == 7 { STOLEN } else { Subject(2) }
}

fn key_of(record: &[u8]) -> u64 {
    u64::from_le_bytes(*record.first_chunk().unwrap())
}

/// With the group and the key that the walk has come to.
struct Index<'a>(&'a BTreeMap<u64, Location>, &'a mut (u64, u64), &'a Cell<u64>);

impl Contents for Index<'_> {
    fn rewind(&mut self) {
        *self.1 = (0, 0);
    }

    fn walk(&mut self, mut take: impl FnMut(Location) -> bool) -> bool {
        let (group, from) = *self.1;
        for (key, at) in self.0.range(from..).filter(|(key, _)| *key % GROUPS == group) {
            self.2.update(|looks| looks + 1);
            if take(*at) {
                *self.1 = (group, key + 1);
                return false;
            }
        }
        *self.1 = (group + 1, 0);
        group + 1 >= GROUPS
    }
}

pub(crate) struct Owner {
    pub sorts: bool,
    pub store: Store,
    pub recovery: Recovery,
    pub held: BTreeMap<u64, Location>,
    /// Keys that were lost to reported damage.
    pub lost: BTreeSet<u64>,
    pub damage_events: u64,
    pub moved_bytes: u64,
    /// At records in the index, by sorting.
    pub looks: Cell<u64>,
    walked: (u64, u64),
    pub failure: Option<String>,
    pub reads: BTreeMap<u64, usize>,
    pub now: BootTime,
}

impl Owner {
    pub(crate) fn open(disk: impl Disk + 'static, config: &Config) -> Self {
        let (mut held, mut superseded, mut last) = (BTreeMap::new(), Vec::new(), None);
        let (mut store, recovery) = Store::open(Box::new(disk), config.clone(), |at, label| {
            assert_eq!(label.len(), LABEL_BYTES);
            let rank = (!at.segment().is_of_run(), at);
            assert!(last.replace(rank) < Some(rank), "runs come first, and then the order of appending");
            superseded.extend(held.insert(key_of(label), at));
        })
        .unwrap();
        superseded.into_iter().for_each(|at| store.free(at));
        let (lost, reads) = Default::default();
        let now = BootTime(Duration::from_secs(1000));
        let mut owner = Self {
            sorts: false,
            store,
            recovery,
            held,
            lost,
            damage_events: 0,
            moved_bytes: 0,
            looks: Cell::new(0),
            walked: (0, 0),
            failure: None,
            reads,
            now,
        };
        owner.turn();
        owner
    }

    pub(crate) fn on(disk: &MemoryDisk) -> Self {
        Self::open(disk.clone(), &Config::tiny())
    }

    pub(crate) fn put(&mut self, key: u64, bytes: usize) -> SyncPoint {
        let record = contents(key, bytes);
        let (head, rest) = record.split_at(key as usize % bytes);
        assert!(self.held.insert(key, self.store.append(LABEL_BYTES, &[head, rest])).is_none());
        self.store.sync_point()
    }

    /// Puts each key with a commit of its own, until the store is full. Returns the first key left out.
    pub(crate) fn fill(&mut self, keys: std::ops::Range<u64>, bytes: usize) -> u64 {
        for key in keys.clone() {
            if self.store.room() == Room::Full {
                return key;
            }
            self.put(key, bytes);
            self.turn();
            self.turn();
        }
        keys.end
    }

    pub(crate) fn free(&mut self, key: u64) {
        self.store.free(self.held.remove(&key).unwrap());
    }

    pub(crate) fn free_where(&mut self, doomed: impl Fn(u64) -> bool) {
        let keys: Vec<_> = self.held.keys().copied().filter(|&key| doomed(key)).collect();
        keys.into_iter().for_each(|key| self.free(key));
    }

    pub(crate) fn purge_where(&mut self, doomed: impl Fn(u64) -> bool) {
        self.held.extract_if(.., |key, _| doomed(*key)).for_each(|(_, at)| self.store.purge(at));
    }

    pub(crate) fn read(&mut self, key: u64) {
        let at = self.held[&key];
        if self.reads.contains_key(&key) {
            return;
        }
        match self.store.read(at, key, Urgency::Drain) {
            Some(record) => assert_eq!(record, contents(key, at.bytes() as usize)),
            None => _ = self.reads.insert(key, at.bytes() as usize),
        }
    }

    /// Reads every record, and waits until damage is dealt with.
    pub(crate) fn read_all(&mut self) {
        self.held.clone().into_keys().for_each(|key| self.read(key));
        self.pass(Duration::from_secs(6));
        assert!(self.reads.is_empty());
    }

    pub(crate) fn turn(&mut self) {
        if self.sorts {
            self.store.sort(self.now, &mut Index(&self.held, &mut self.walked, &self.looks));
        }
        while let Some(event) = self.store.poll(self.now) {
            match event {
                Event::Read { token, record } => {
                    let bytes = self.reads.remove(&token).expect("one answer a read");
                    match record {
                        Some(record) => assert_eq!(record, contents(token, bytes)),
                        None => _ = self.lost.insert(token),
                    }
                }
                Event::Unreadable(tokens) => assert!(tokens.iter().all(|it| self.reads.contains_key(it))),
                Event::Sweep(records) => records.iter().for_each(|(at, record)| self.keep(*at, record)),
                Event::Copied(copies) => copies.iter().for_each(|copy| self.take_copy(copy)),
                Event::Damaged(segment) => {
                    self.damage_events += 1;
                    for (key, at) in self.held.extract_if(.., |_, at| at.segment() == segment) {
                        self.store.free(at);
                        self.lost.insert(key);
                    }
                }
                Event::Failed(error) => assert!(self.failure.replace(error).is_none()),
            }
        }
        self.store.commit();
    }

    fn take_copy(&mut self, copy: &Copied) {
        let key = key_of(&copy.label);
        match self.held.get_mut(&key).filter(|at| **at == copy.from) {
            Some(at) => self.store.give_up_secret(std::mem::replace(at, copy.to), subject(key)),
            None => self.store.decline_copy(copy.to, Some(subject(key))),
        }
    }

    fn keep(&mut self, at: Location, record: &[u8]) {
        let key = key_of(record);
        assert_eq!(record, contents(key, at.bytes() as usize));
        if self.held.get(&key) == Some(&at) {
            self.held.insert(key, self.store.append(LABEL_BYTES, &[record]));
            self.store.free_secret(at, subject(key));
            self.moved_bytes += record.len() as u64;
        }
    }

    /// Like a relay, it takes a turn at each tick and whenever the store wants one.
    pub(crate) fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            let (soonest, tick) = (self.now + Duration::from_millis(1), self.now + TICK);
            self.now = self.store.due().map_or(tick, |due| due.clamp(soonest, tick));
            self.turn();
        }
    }
}
