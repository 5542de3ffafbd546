use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use postern_store::{
    Config, Event, FileDisk, GroupId, Groups, Location, Prefetch, Store, ThreadHooks, Urgency,
};
use postern_wire::BootTime;

use crate::{Key, LABEL_BYTES, Layout};

const WINDOW_RECORDS: usize = 64;

#[derive(Default)]
struct Index(BTreeMap<u32, BTreeMap<u8, Vec<Option<Location>>>>);

impl Index {
    fn slot(&mut self, key: Key) -> &mut Option<Location> {
        let edge = self.0.entry(key.group).or_default().entry(key.edge).or_default();
        edge.resize(edge.len().max(key.seq as usize + 1), None);
        &mut edge[key.seq as usize]
    }

    fn edges(&self, group: u32) -> impl Iterator<Item = &Vec<Option<Location>>> {
        self.0.get(&group).into_iter().flat_map(BTreeMap::values)
    }
}

impl Groups for Index {
    fn all(&self) -> Vec<GroupId> {
        let id = |(group, edges): (&u32, &BTreeMap<u8, _>)| GroupId {
            is_shared: edges.contains_key(&crate::ORDERS),
            name: u128::from(*group).to_be_bytes(),
        };
        self.0.iter().map(id).collect()
    }

    fn records(&self, group: GroupId) -> impl Iterator<Item = Location> {
        self.edges(u128::from_be_bytes(group.name) as u32).flatten().flatten().copied()
    }
}

pub(crate) struct Log {
    store: Store,
    index: Index,
    woken: mpsc::Receiver<()>,
    now: BootTime,
    gathers: bool,
}

impl Log {
    pub(crate) fn open(folder: &Path, gathers: bool) -> Self {
        let (wake, woken) = mpsc::channel();
        let disk = FileDisk::open(folder, ThreadHooks::NONE, Arc::new(move || _ = wake.send(()))).unwrap();
        let (mut index, mut old) = (Index::default(), Vec::new());
        let visit = |at, label: &[u8]| {
            old.extend(if label[0] == u8::MAX { Some(at) } else { index.slot(Key::parse(label)).replace(at) })
        };
        let config = Config { scrub_bytes_per_second: 1, ..Config::default() };
        let (mut store, _) = Store::open(Box::new(disk), config, visit).unwrap();
        old.into_iter().for_each(|at| store.free(at));
        Self { store, index, woken, now: BootTime(Duration::from_secs(100)), gathers }
    }

    /// Turns until the disk is idle. The clock stands still meanwhile.
    fn settle(&mut self) {
        loop {
            while let Some(event) = self.store.poll(self.now) {
                match event {
                    Event::Sweep(records) => {
                        for (at, record) in records.iter().filter(|(_, record)| record[0] != u8::MAX) {
                            let slot = self.index.slot(Key::parse(record));
                            if *slot == Some(*at) {
                                *slot = Some(self.store.append(LABEL_BYTES.min(record.len()), &[record]));
                                self.store.free(*at);
                            }
                        }
                    }
                    Event::Read { record: Some(_), .. } => {}
                    other => panic!("{other:?}"),
                }
            }
            self.store.commit();
            if !self.store.is_waiting_for_disk() {
                return;
            }
            let _ = self.woken.recv_timeout(Duration::from_millis(50));
        }
    }
}

impl Layout for Log {
    fn put(&mut self, key: Key, record: &[u8]) {
        *self.index.slot(key) = Some(self.store.append(LABEL_BYTES.min(record.len()), &[record]));
    }

    fn pass_through(&mut self, record: &[u8]) {
        let at = self.store.append(LABEL_BYTES, &[&[u8::MAX], record]);
        self.store.free(at);
    }

    fn pass(&mut self, time: Duration) {
        self.store.sync_point();
        let end = self.now + time;
        while self.now < end {
            let soonest = self.now + Duration::from_micros(500);
            let usual = end.min(self.now + Duration::from_millis(50));
            self.now = self.store.due().map_or(usual, |due| due.max(soonest).min(usual));
            if self.gathers {
                self.store.gather(self.now, &self.index);
            }
            self.settle();
        }
    }

    fn drain(&mut self, mailbox: u32, mission: u32) -> u64 {
        let bundles = self.index.edges(mailbox).map(Vec::len).sum::<usize>();
        let mut edges: VecDeque<_> =
            self.index.edges(mailbox).chain(self.index.edges(mission)).map(|it| it.iter()).collect();
        let mut records = Vec::new();
        while let Some(mut edge) = edges.pop_front() {
            if let Some(at) = edge.next() {
                records.extend(*at);
                edges.push_back(edge);
            }
        }
        let mut plan = Prefetch::of(records.iter().copied());
        for window in records.chunks(WINDOW_RECORDS) {
            for at in window {
                self.store.prefetch(&mut plan, *at);
                self.store.read(*at, 0, Urgency::Drain);
            }
            self.settle();
        }
        bundles as u64
    }
}
