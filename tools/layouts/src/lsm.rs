use std::path::Path;
use std::time::Duration;

use fjall::config::BlockSizePolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};

use crate::{Key, Layout};

pub(crate) struct Lsm {
    database: Database,
    records: Keyspace,
    passed: u32,
}

impl Lsm {
    /// Values lie in the tree, since a separate value log would be as mixed as ours. Blocks are large.
    pub(crate) fn open(folder: &Path) -> Self {
        let database =
            Database::builder(folder).cache_size(32 << 20).manual_journal_persist(true).open().unwrap();
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(48 << 20)
                .data_block_size_policy(BlockSizePolicy::all(128 << 10))
        };
        Self { records: database.keyspace("records", options).unwrap(), database, passed: 0 }
    }
}

impl Layout for Lsm {
    fn put(&mut self, key: Key, record: &[u8]) {
        self.records.insert(key.bytes(), record).unwrap();
    }

    fn pass_through(&mut self, record: &[u8]) {
        self.passed += 1;
        let key = Key { group: u32::MAX - self.passed % 400, edge: 0, seq: self.passed }.bytes();
        self.records.insert(key, record).unwrap();
        self.records.remove(key).unwrap();
    }

    fn pass(&mut self, time: Duration) {
        self.database.persist(PersistMode::SyncData).unwrap();
        // In real time its merges would keep up, and so they are waited for.
        while self.database.outstanding_flushes() + self.database.active_compactions() > 0 {
            std::thread::sleep(Duration::from_millis(5));
        }
        if time >= Duration::from_secs(60) {
            std::thread::sleep(Duration::from_secs(10));
        }
    }

    fn drain(&mut self, mailbox: u32, mission: u32) -> u64 {
        let scan =
            |group: u32| self.records.prefix(group.to_be_bytes()).map(|it| it.value().unwrap()).count();
        scan(mission);
        scan(mailbox) as u64
    }
}
