//! Whatever a relay's store shows after [`edits`] was appended to it.

use std::sync::LazyLock;
use std::time::Duration;

use postern_store::{Config, Contents, Event, Location, MemoryDisk, Store};
use postern_wire::BootTime;

use crate::edits::edits;

const RECORDS: u8 = 40;
const LABEL_BYTES: usize = 4;

/// All is in the journal.
pub(crate) mod folder {
    pub(crate) use super::samples;
    use super::*;

    static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| journal().0);

    pub(crate) fn check(data: &[u8]) -> bool {
        assert!(shown_after(&SOUND, data).is_sorted_by(|earlier, later| earlier.1 < later.1));
        true
    }
}

/// All has been sorted.
pub(crate) mod runs {
    pub(crate) use super::samples;
    use super::*;

    static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| {
        let (disk, mut store, mut held) = journal();
        for now in (0..1_000).map(|turn| BootTime(Duration::from_millis(50 * turn))) {
            store.sort(now, &mut held);
            while let Some(event) = store.poll(now) {
                let Event::Copied(copies) = event else { continue };
                for copy in copies {
                    store.give_up(std::mem::replace(&mut held.records[usize::from(copy.label[0])], copy.to));
                }
            }
            store.commit();
        }
        assert!(held.records.iter().filter(|at| at.segment().is_of_run()).count() > usize::from(RECORDS / 2));
        disk
    });

    pub(crate) fn check(data: &[u8]) -> bool {
        shown_after(&SOUND, data);
        true
    }
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    vec![vec![], (0..40).map(|byte| byte * 5).collect()]
}

fn config() -> Config {
    Config { segment_bytes: 2048, ..Config::tiny() }
}

fn record(number: u8) -> Vec<u8> {
    vec![number; 10 + 5 * usize::from(number)]
}

#[derive(Default)]
struct Held {
    records: Vec<Location>,
    walked: usize,
}

impl Contents for Held {
    fn rewind(&mut self) {
        self.walked = 0;
    }

    fn walk(&mut self, mut take: impl FnMut(Location) -> bool) -> bool {
        let last = self.records[self.walked..].iter().position(|at| take(*at));
        last.inspect(|last| self.walked += last + 1).is_none()
    }
}

fn journal() -> (MemoryDisk, Store, Held) {
    let (disk, mut held) = (MemoryDisk::new(1), Held::default());
    let (mut store, _) = Store::open(Box::new(disk.clone()), config(), |_, _| {}).expect("a new store");
    for number in 0..RECORDS {
        held.records.push(store.append(LABEL_BYTES, &[&record(number)]));
        while store.durable() < store.sync_point() {
            store.commit();
            assert!(store.poll(BootTime::default()).is_none());
        }
    }
    (disk, store, held)
}

fn shown_after(sound: &MemoryDisk, data: &[u8]) -> Vec<(Location, u8)> {
    let disk = MemoryDisk::new(2);
    disk.roll_back(sound);
    let files = disk.files();
    for (file, edit) in edits(data, files.len()) {
        disk.edit(&files[file].0, edit);
    }
    let mut shown = Vec::new();
    let (mut store, recovery) = Store::open(Box::new(disk), config(), |at, label| {
        assert!(label[0] < RECORDS && *label == record(label[0])[..LABEL_BYTES]);
        shown.push((at, label[0]));
    })
    .expect("damage never keeps a store from opening");
    // A sorted record's original may be there too.
    let numbers = std::collections::BTreeSet::from_iter(shown.iter().map(|it| it.1));
    assert!(!data.is_empty() || (numbers.len(), recovery.damaged) == (RECORDS.into(), 0));

    for &(at, number) in &shown {
        assert!(store.read(at, number.into(), postern_store::Urgency::Prompt).is_none());
    }
    store.commit();
    let mut answers = 0;
    while let Some(event) = store.poll(BootTime(Duration::from_secs(1))) {
        match event {
            Event::Read { token, record: read } => {
                answers += 1;
                assert!(read.is_none_or(|read| read == record(token as u8)));
            }
            Event::Sweep(swept) => assert!(swept.iter().all(|(_, swept)| *swept == record(swept[0]))),
            Event::Damaged(_) | Event::Copied(_) => {}
            Event::Unreadable(_) => {}
            Event::Failed(error) => panic!("{error}"),
        }
    }
    assert_eq!(answers, shown.len());
    shown
}
