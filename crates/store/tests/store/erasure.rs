//! Erasure on real files. A second link to each file shows what its blocks hold once the store has removed it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use postern_store::{Config, FileDisk, MemoryDisk, ThreadHooks};
use tempfile::TempDir;

use crate::owner::{LABEL_BYTES, Owner, STOLEN, contents, subject};

const RECORD_BYTES: usize = 500;

struct Site {
    folder: TempDir,
    owner: Option<Owner>,
}

impl Site {
    fn new() -> Self {
        let mut site = Self { folder: tempfile::tempdir().unwrap(), owner: None };
        fs::create_dir(site.path("links")).unwrap();
        site.restart();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn restart(&mut self) {
        self.owner = None;
        let disk = FileDisk::open(self.path("data"), ThreadHooks::NONE, Arc::new(|| {})).unwrap();
        self.owner = Some(Owner::open(disk, &Config::tiny()));
    }

    fn owner(&mut self) -> &mut Owner {
        self.owner.as_mut().unwrap()
    }

    /// The store's clock stands still while the disk works.
    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 50 {
            self.owner().pass(Duration::from_millis(50));
            while self.owner().store.is_waiting_for_disk() {
                std::thread::sleep(Duration::from_micros(100));
                self.owner().turn();
            }
            for file in self.path("data").read_dir().unwrap().flatten() {
                let link = self.path("links").join(file.metadata().unwrap().ino().to_string());
                assert!(link.exists() || fs::hard_link(file.path(), link).is_ok());
            }
        }
    }

    fn put(&mut self, keys: std::ops::Range<u64>) {
        for key in keys {
            self.owner().put(key, RECORD_BYTES);
            self.pass(Duration::from_millis(50));
        }
    }

    fn free(&mut self, picked: impl Fn(u64) -> bool) {
        let Owner { held, store, .. } = self.owner();
        held.extract_if(.., |key, _| picked(*key)).for_each(|(key, at)| store.free_secret(at, subject(key)));
    }

    /// Those of the stolen keys whose records still show, in any file that ever was.
    fn legible(&self) -> Vec<u64> {
        let files = self.path("links").read_dir().unwrap().flatten();
        let blocks: Vec<u8> = files.flat_map(|file| fs::read(file.path()).unwrap()).collect();
        let key_at = |start: &[u8]| {
            let key = u64::from_le_bytes(*start.first_chunk().unwrap());
            (key < 1000 && subject(key) == STOLEN && start == contents(key, start.len())).then_some(key)
        };
        blocks.windows(LABEL_BYTES + 8).filter_map(key_at).collect()
    }

    fn assert_erased(&mut self) {
        self.pass(3 * Config::tiny().clean_patience + Duration::from_secs(10));
        assert_eq!(self.legible(), [0; 0]);
        let held: Vec<_> = self.owner().held.keys().copied().collect();
        self.restart();
        held.iter().for_each(|key| self.owner().read(*key));
        self.pass(Duration::from_secs(1));
        assert_eq!((self.owner().lost.len(), self.owner().recovery.damaged), (0, 0));
    }
}

/// Leaves stolen records in removed files, in spares, behind ends, among living records and in the open segment.
fn well_used() -> Site {
    let mut site = Site::new();
    site.put(0..700);
    site.free(|key| key < 500);
    site.pass(Duration::from_secs(8));
    site.put(700..710);
    site.free(|key| subject(key) == STOLEN);
    site.pass(Duration::from_secs(8));
    assert!(site.legible().len() >= 5);
    site
}

#[test]
fn an_erasure_leaves_nothing_in_files_or_freed_blocks() {
    let mut site = well_used();
    site.owner().store.erase(STOLEN);
    site.assert_erased();
}

#[test]
fn an_erasure_can_be_taken_up_after_a_restart_at_any_point() {
    for seconds in [0, 10, 11, 12] {
        let mut site = well_used();
        site.owner().store.erase(STOLEN);
        site.pass(Duration::from_secs(seconds));
        site.restart();
        site.free(|key| subject(key) == STOLEN);
        site.owner().store.erase(STOLEN);
        site.assert_erased();
    }
}

#[test]
fn an_erasure_moves_only_the_segments_that_hold_its_subject() {
    let mut site = Site::new();
    site.put(0..620);
    site.free(|key| key == 7 || key % 50 == 8);
    site.owner().store.erase(STOLEN);
    site.pass(Duration::from_secs(40));
    assert!((1..=Config::tiny().segment_bytes.into()).contains(&site.owner().moved_bytes));
    assert!(!site.legible().contains(&7));
}

fn shows(disk: &MemoryDisk, key: u64) -> bool {
    let start = contents(key, 32);
    let has = |data: &mut Vec<u8>| data.windows(start.len()).any(|it| it == start);
    disk.files().iter().any(|(file, _)| disk.edit(file, has) == Some(true))
}

fn in_memory(records: u64) -> (MemoryDisk, Owner) {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.fill(0..records, RECORD_BYTES);
    (disk, owner)
}

#[test]
fn later_erasures_put_no_earlier_one_off() {
    let (disk, mut owner) = in_memory(6_000);
    owner.purge_where(|key| key == 7);
    for round in 0..8 {
        owner.purge_where(|key| key > 100 && key % 30 == round);
        owner.pass(Config::tiny().clean_patience / 2);
    }
    assert!(!shows(&disk, 7));
}

#[test]
fn a_file_that_cannot_be_overwritten_is_kept_until_it_can() {
    for restarts in [false, true] {
        let (disk, mut owner) = in_memory(600);
        disk.fail_wipes(Some(rustix::io::Errno::ACCESS.raw_os_error()));
        owner.purge_where(|key| key < 500);
        owner.pass(5 * Config::tiny().clean_patience);
        assert!(owner.failure.is_none() && shows(&disk, 300));
        if restarts {
            owner = Owner::on(&disk);
            owner.pass(Duration::from_secs(1));
        }
        assert!(owner.store.erasure_fault().is_some_and(|why| why.contains("Permission denied")));
        disk.fail_wipes(None);
        owner.pass(3 * Config::tiny().clean_patience);
        assert!(!(0..500).step_by(20).any(|key| shows(&disk, key)));
        assert_eq!(owner.store.erasure_fault(), None);
    }
}

#[test]
fn an_erasure_that_is_late_says_so() {
    let (disk, mut owner) = in_memory(600);
    owner.purge_where(|key| key == 7);
    for is_stalled in [true, false] {
        disk.stall(is_stalled);
        owner.pass(5 * Config::tiny().clean_patience);
        assert_eq!((owner.store.erasure_fault().is_some(), shows(&disk, 7)), (is_stalled, is_stalled));
    }
}
