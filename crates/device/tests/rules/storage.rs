use std::cell::RefCell;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use postern_app_store::{Files, Vault};
use postern_device::{Client, Config, Device, Error, Event, MemoryStore, Mode, Result, SqliteStore, Store};
use postern_wire::{Entropy, Node};

use crate::stage::*;

const SECRET: &str = "meet at the north ford";

/// Bob, on `store`, and a parcel for him.
fn bob_on(store: impl Store + 'static) -> (Authority, Phone, Vec<Down>) {
    bob_on_boxed(Box::new(store))
}

fn bob_on_boxed(store: Box<dyn Store>) -> (Authority, Phone, Vec<Down>) {
    let mut authority = Authority::default();
    let mut alice = Phone::join(&mut authority, "alice");
    let invite = authority.invite("bob");
    let mut bob = Phone::redeem(&mut authority, &invite, Some(store));
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    alice.send(SECRET);
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    (authority, bob, parcels)
}

/// The web app's store, which is made if it is absent.
fn vault_at(path: &Path, key: &[u8; 32]) -> Result<Vault> {
    let open = |path| {
        std::fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
    };
    let files = || -> Files {
        [path.into(), path.with_extension("1")].map(|path| Box::new(open(path).unwrap()) as _)
    };
    if Vault::label(files())?.is_some() {
        Vault::open(files(), key)
    } else {
        Vault::create(files(), key, b"")
    }
}

type Opener = fn(&Path, &[u8; 32]) -> Result<Box<dyn Store>>;

const ENCRYPTED_STORES: [Opener; 2] = [
    |path, key| Ok(Box::new(SqliteStore::open(path, Some(key))?)),
    |path, key| Ok(Box::new(vault_at(path, key)?.shelf(0))),
];

fn holds(folder: &Path, text: &str) -> bool {
    folder.read_dir().unwrap().any(|file| {
        let path = file.unwrap().path();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
        std::fs::read(path).unwrap().windows(text.len()).any(|window| window == text.as_bytes())
    })
}

#[test]
fn a_confirmed_bundle_leaves_no_trace_in_the_files() {
    let folder = tempfile::tempdir().unwrap();
    let (_, mut bob, parcels) = bob_on(SqliteStore::open(&folder.path().join("db"), None).unwrap());
    bob.hear_all(parcels);
    assert!(holds(folder.path(), SECRET));
    let Event::Bundle(bundle) = bob.events().remove(0) else { panic!("no bundle") };
    bob.device.confirm(bundle.number).unwrap();
    bob.poll();
    bob.wait(millis(1000));
    assert!(!holds(folder.path(), SECRET));
}

#[test]
fn an_encrypted_store_shows_nothing_and_opens_only_with_its_key() {
    for open in ENCRYPTED_STORES {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("db");
        let (_, mut bob, parcels) = bob_on_boxed(open(&path, &[1; 32]).unwrap());
        bob.hear_all(parcels);
        assert_eq!(bob.story(), [SECRET]);
        assert!(!holds(folder.path(), SECRET) && !holds(folder.path(), "alice"));
        drop(bob);
        assert_eq!(open(&path, &[2; 32]).err(), Some(Error::WrongKey));
        assert!(open(&path, &[1; 32]).is_ok());
    }
}

#[test]
fn an_encrypted_store_does_not_open_without_a_key() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    drop(bob_on(SqliteStore::open(&path, Some(&[1; 32])).unwrap()));
    assert_eq!(SqliteStore::open(&path, None).err(), Some(Error::WrongKey));
    assert!(SqliteStore::open(&path, Some(&[1; 32])).is_ok());
}

#[test]
fn a_file_that_is_no_store_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    std::fs::write(&path, [7; 8192]).unwrap();
    assert!(matches!(SqliteStore::open(&path, None), Err(Error::Damaged(_))));
    assert!(matches!(vault_at(&path, &[1; 32]), Err(Error::Damaged(_))));
    assert_eq!(std::fs::read(&path).unwrap(), [7; 8192]);
}

#[test]
fn all_stores_roll_back_and_notice_other_writers() {
    let folder = tempfile::tempdir().unwrap();
    let sqlite = || Box::new(SqliteStore::open(&folder.path().join("db"), None).unwrap());
    let memory = MemoryStore::new();
    let vault = vault_at(&folder.path().join("vault"), &[1; 32]).unwrap();
    let pairs: [[Box<dyn Store>; 2]; 3] = [
        [sqlite(), sqlite()],
        [Box::new(vault.shelf(0)), Box::new(vault.shelf(0))],
        [Box::new(memory.clone()), Box::new(memory)],
    ];
    for [mut one, mut other] in pairs {
        one.begin().unwrap();
        [b"a", b"b", b"c"].iter().for_each(|key| one.put(*key, key.to_vec()).unwrap());
        one.commit().unwrap();
        assert!(!one.begin().unwrap());
        one.delete(b"a", b"c").unwrap();
        one.put(b"c", b"changed".to_vec()).unwrap();
        assert_eq!(one.range(b"a", b"z", 9).unwrap(), ["changed"]);
        one.roll_back();
        assert!(other.begin().unwrap());
        assert_eq!(other.range(b"b", b"z", 9).unwrap(), ["b", "c"]);
        assert_eq!(other.range(b"a", b"z", 1).unwrap(), ["a"]);
        other.commit().unwrap();
    }
}

struct Fillable(MemoryStore, Arc<AtomicBool>);

impl Store for Fillable {
    fn begin(&mut self) -> Result<bool> {
        self.0.begin()
    }

    fn commit(&mut self) -> Result<()> {
        if self.1.load(Ordering::Relaxed) {
            Err(Error::Io("the disk is full".into()))
        } else {
            self.0.commit()
        }
    }

    fn roll_back(&mut self) {
        self.0.roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.0.get(key)
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        self.0.range(from, to, limit)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        self.0.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.0.delete(from, to)
    }
}

#[test]
fn nothing_is_acknowledged_or_shown_that_the_disk_did_not_take() {
    let full = Arc::new(AtomicBool::new(false));
    let (authority, mut bob, parcels) = bob_on(Fillable(MemoryStore::new(), full.clone()));
    full.store(true, Ordering::Relaxed);
    bob.hear_all(parcels.clone());
    assert_eq!(bob.story(), ["store"]);
    assert_eq!(bob.wires.acknowledgements, 0);

    full.store(false, Ordering::Relaxed);
    bob.wait(millis(1000));
    bob.welcome(&authority, bob.newest_link());
    bob.hear_all(parcels);
    assert_eq!(bob.story(), [SECRET]);
    assert_eq!(bob.wires.acknowledgements, 1);
}

#[test]
fn a_link_in_the_place_of_a_log_is_removed_and_its_target_left_alone() {
    for is_symbolic in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let [other, log, db] = ["other", "db-wal", "db"].map(|name| folder.path().join(name));
        std::fs::write(&other, SECRET).unwrap();
        if is_symbolic { std::os::unix::fs::symlink(&other, log) } else { std::fs::hard_link(&other, log) }
            .unwrap();
        SqliteStore::open(&db, None).unwrap();
        assert_eq!(std::fs::read_to_string(other).unwrap(), SECRET);
    }
}

#[test]
fn a_busy_store_erases_at_once_and_shrinks_when_it_rests_or_closes() {
    for closes in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("db");
        let mut store = SqliteStore::open(&path, None).unwrap();
        assert!(store.scrub());
        store.begin().unwrap();
        store.put(b"a", SECRET.repeat(100_000).into()).unwrap();
        store.commit().unwrap();
        store.begin().unwrap();
        store.delete(b"a", b"b").unwrap();
        store.commit().unwrap();
        let is_done = store.scrub();
        assert!(!holds(folder.path(), SECRET));
        if closes {
            drop(store)
        } else {
            assert!(is_done || store.scrub())
        }
        assert!(path.metadata().unwrap().len() < 100_000);
    }
}

#[test]
fn sqlite_answers_as_memory_does_through_batches_merges_and_restarts() {
    answers_as_memory_does(2, |path, seed| {
        Box::new(SqliteStore::open(path, (seed % 2 == 0).then_some(&[1; 32])).unwrap())
    });
}

/// A browser lets one process have its files.
#[test]
fn the_apps_store_answers_as_memory_does_through_compactions_and_restarts() {
    answers_as_memory_does(1, |path, _| Box::new(vault_at(path, &[1; 32]).unwrap().shelf(0)));
}

/// Processes on each kind of store do the same at random, with transactions small and large enough for a batch.
fn answers_as_memory_does(process_count: usize, open: impl Fn(&Path, u64) -> Box<dyn Store>) {
    for seed in 0..6 {
        let (folder, memory) = (tempfile::tempdir().unwrap(), MemoryStore::new());
        let open =
            || -> [Box<dyn Store>; 2] { [open(&folder.path().join("db"), seed), Box::new(memory.clone())] };
        let mut processes = Vec::from_iter((0..process_count).map(|_| open()));
        let entropy = RefCell::new(Entropy::from_seed(seed));
        let below = |bound| entropy.borrow_mut().below(bound) as usize;
        let key = || [b'c' + below(4) as u8, below(40) as u8, below(20) as u8];
        let range = || {
            let from = key();
            let lengths = [[0, 0, 1], [0, 0, 9], [0, 1, 0], [u8::from(below(30) == 0), 2, 0]];
            let length = lengths[below(4)];
            (from, [0, 1, 2].map(|index| from[index] + length[index]))
        };
        let compare = |[disk, memory]: &mut [Box<dyn Store>; 2]| {
            let (key, (from, to), limit) = (key(), range(), [1, 3, usize::MAX][below(3)]);
            assert_eq!(disk.get(&key), memory.get(&key), "seed {seed}");
            assert_eq!(disk.range(&from, &to, limit), memory.range(&from, &to, limit), "seed {seed}");
        };
        for _ in 0..120 {
            let stores = &mut processes[usize::from(below(8) == 0) % process_count];
            let [disk_is_stale, memory_is_stale] = stores.each_mut().map(|store| store.begin().unwrap());
            let mut has_written = false;
            for _ in 0..[0, 3, 400][below(3)] {
                let length = if below(1500) == 0 { [9_000, 700_000][below(2)] } else { below(40) };
                let (key, value, (from, to)) = (key(), vec![below(256) as u8; length], range());
                if below(5) == 0 && has_written {
                    stores.iter_mut().for_each(|store| store.delete(&from, &to).unwrap());
                } else {
                    stores.iter_mut().for_each(|store| store.put(&key, value.clone()).unwrap());
                }
                has_written = true;
                compare(stores);
            }
            assert!(disk_is_stale || !memory_is_stale, "seed {seed}");
            match below(8) {
                0 => stores.iter_mut().for_each(|store| store.roll_back()),
                _ => stores.iter_mut().for_each(|store| store.commit().unwrap()),
            }
            let stores = &mut processes[below(2) % process_count];
            match below(12) {
                0 => assert!(stores[0].scrub() || stores[0].scrub()),
                1 => *stores = open(),
                _ => compare(stores),
            }
            let [disk, memory] = stores.each_mut().map(|store| store.range(b"a", b"z", usize::MAX));
            assert!(disk == memory, "seed {seed}");
        }
    }
}

/// A hub's edges and notes of bundles are `e` and `s`, and its inbox is `x`.
#[test]
fn scattered_records_outlast_a_kill_at_any_point_of_their_sweep() {
    let (folder, mut entropy) = (tempfile::tempdir().unwrap(), Entropy::from_seed(1));
    let mut stores: [Box<dyn Store>; 2] =
        [crate::damage::open(folder.path(), None).unwrap(), Box::new(MemoryStore::new())];
    let mut key = || [b"defsx"[entropy.below(5) as usize], entropy.below(60) as u8, entropy.below(60) as u8];
    let (mut files_max, all) = (0, |store: &mut dyn Store| store.range(b"a", b"z", usize::MAX).unwrap());
    for turn in 0..40u8 {
        stores.iter_mut().for_each(|store| _ = store.begin().unwrap());
        for write in 0..if turn < 20 { 4_000 } else { 3 } {
            let key @ [table, high, low] = key();
            let end = if write == 0 { [table + 1, 1, 0] } else { [table, high, low + 3] };
            let [disk, memory] = stores.each_mut().map(|store| {
                let had = (store.get(&key), store.range(&key, &end, 5));
                match write % 20 {
                    0 if write > 0 || high > 50 => store.delete(&key, &end).unwrap(),
                    _ => store.put(&key, vec![turn; 80]).unwrap(),
                }
                had
            });
            assert_eq!(disk, memory, "turn {turn}");
        }
        stores.iter_mut().for_each(|store| store.commit().unwrap());
        assert!(turn % 3 == 0 || stores[0].scrub() || stores[0].scrub());
        let copy = crate::damage::killed(folder.path());
        files_max = files_max.max(side_files(copy.path()).len());
        let mut restarted = crate::damage::open(copy.path(), None).unwrap();
        assert!(all(&mut *restarted) == all(&mut *stores[1]), "turn {turn}");
        // Each batch that is carried takes a file, until the sweep has gone round.
        assert!(
            turn < 39 || (3..20).contains(&files_max) && side_files(folder.path()).is_empty(),
            "{files_max}"
        );
    }
}

#[test]
fn a_long_batch_outlasts_any_lost_block_and_is_erased_by_a_scrub_and_merged_by_a_close() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = crate::damage::open(folder.path(), None).unwrap();
    store.begin().unwrap();
    (0..5_000u16)
        .for_each(|index| store.put(&[&b"s"[..], &index.to_le_bytes()].concat(), vec![7; 10]).unwrap());
    store.put(b"x1", SECRET.into()).unwrap();
    (0..1_000u16)
        .for_each(|index| store.put(&[&b"x2"[..], &index.to_be_bytes()].concat(), vec![b'8'; 99]).unwrap());
    store.commit().unwrap();
    let [file] = &side_files(folder.path())[..] else { panic!("it has made no side file") };
    let whole = std::fs::read(file).unwrap();
    for lost in 0..whole.len().div_ceil(4_096) {
        let (copy, mut damaged) = (crate::damage::killed(folder.path()), whole.clone());
        damaged.chunks_mut(4_096).nth(lost).unwrap().fill(0);
        std::fs::write(copy.path().join(file.file_name().unwrap()), damaged).unwrap();
        assert_eq!(crate::damage::open(copy.path(), None).unwrap().get(b"x1"), Ok(Some(SECRET.into())));
    }
    store.begin().unwrap();
    store.delete(b"x", b"x2").unwrap();
    store.commit().unwrap();
    assert!(store.scrub() || store.scrub());
    assert!(!file.exists() && !holds(folder.path(), SECRET));
    assert!(!holds(folder.path(), &"8".repeat(99)), "a block has what is about to be confirmed");
    let copy = crate::damage::killed(folder.path());
    assert_eq!(
        crate::damage::open(copy.path(), None).unwrap().range(b"x", b"y", usize::MAX).unwrap().len(),
        1_000
    );

    drop(store);
    assert_eq!(side_files(folder.path()).len(), 0);
    assert_eq!(
        crate::damage::open(folder.path(), None).unwrap().range(b"s", b"t", usize::MAX).unwrap().len(),
        5_000
    );
}

#[test]
fn what_a_batch_held_is_erased_too() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = SqliteStore::open(&folder.path().join("db"), None).unwrap();
    fill_blocks(&mut store, |index| [&b"a"[..], &index.to_le_bytes()].concat());
    store.begin().unwrap();
    (0..=u8::MAX).for_each(|index| store.put(&[b'a', index], SECRET.into()).unwrap());
    store.commit().unwrap();
    store.begin().unwrap();
    store.delete(b"a", b"b").unwrap();
    store.commit().unwrap();
    assert!(holds(folder.path(), SECRET));
    assert!(store.scrub());
    assert!(!holds(folder.path(), SECRET));
}

fn side_files(folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = folder.read_dir().unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains(".side-")).collect()
}

/// Fills a few hundred blocks, so that writes among these keys make a batch.
fn fill_blocks(store: &mut SqliteStore, key: impl Fn(u32) -> Vec<u8>) {
    store.begin().unwrap();
    (0..20_000).for_each(|index| store.put(&[&key(index)[..], b"+"].concat(), vec![7; 200]).unwrap());
    store.commit().unwrap();
    assert!(store.scrub() || store.scrub());
}

/// Other programs may fill the disk while a batch waits, and nothing can be written until it is merged.
#[test]
fn merging_a_batch_takes_no_room_that_the_store_did_not_hold() {
    for (rows, length) in [(500, 2_100), (500, 3_800), (20_000, 8)] {
        let folder = tempfile::tempdir().unwrap();
        let held = || -> u64 {
            folder.path().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().blocks()).sum()
        };
        let mut store = SqliteStore::open(&folder.path().join("db"), Some(&[1; 32])).unwrap();
        let key = |index| format!("a{index:032}").into_bytes();
        fill_blocks(&mut store, key);
        store.begin().unwrap();
        (0..rows).for_each(|index| store.put(&key(index * (20_000 / rows)), vec![7; length]).unwrap());
        store.commit().unwrap();
        assert!(folder.path().join("db.reserve").metadata().unwrap().len() > 512 << 10, "it made no batch");
        let before = held();
        // A value too long for a batch forces the merge, and leaves the log as it is.
        store.begin().unwrap();
        store.put(b"b", vec![7; 5_000]).unwrap();
        store.commit().unwrap();
        assert!(held() <= before, "{rows} rows of {length} bytes");
        assert!(folder.path().join("db.reserve").metadata().unwrap().len() <= 512 << 10);
    }
}

/// phone-1252.
#[test]
fn nor_does_sweeping_the_records_that_a_merge_has_carried() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = SqliteStore::open(&folder.path().join("db"), Some(&[1; 32])).unwrap();
    store.begin().unwrap();
    (0..20_000u32)
        .for_each(|index| store.put(&[&b"s"[..], &index.to_le_bytes()].concat(), vec![7; 100]).unwrap());
    // A value too long for a batch forces the merge.
    store.put(b"b", vec![7; 5_000]).unwrap();
    store.commit().unwrap();
    assert!(folder.path().join("db.reserve").metadata().unwrap().len() > 20_000 * 100);
}

#[test]
fn a_long_value_has_a_side_file_only_while_it_lasts_and_the_store_is_open() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (path, long) = (folder.path().join("device.db"), Bytes::from(SECRET.repeat(100_000)));
    let side_files = || {
        let names = folder.path().read_dir().unwrap().map(|file| file.unwrap().file_name());
        names.filter(|name| name.to_str().unwrap().starts_with("device.db.side-")).count()
    };
    let mut store = SqliteStore::open(&path, None).unwrap();
    for (key, commits) in [(b"a", true), (b"b", false), (b"c", true)] {
        store.begin().unwrap();
        store.put(key, long.to_vec()).unwrap();
        if commits { store.commit().unwrap() } else { store.roll_back() }
    }
    assert!(side_files() == 3 && !holds(folder.path(), SECRET));
    store.begin().unwrap();
    store.delete(b"c", b"d").unwrap();
    store.commit().unwrap();
    assert!(store.scrub() && side_files() == 1);

    // As after a kill.
    for file in folder.path().read_dir().unwrap().map(|file| file.unwrap()) {
        std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    drop(store);
    assert_eq!(side_files(), 0);
    for path in [path, copy.path().join("device.db")] {
        assert!(SqliteStore::open(&path, None).unwrap().range(b"a", b"z", 9).unwrap() == [long.clone()]);
    }
    Client::wipe_folder(copy.path()).unwrap();
    assert_eq!(copy.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_wait_for_an_event_shows_none_and_keeps_none_past_its_confirmation() {
    let folder = tempfile::tempdir().unwrap();
    let (_, mut bob, parcels) = bob_on(SqliteStore::open(&folder.path().join("device.db"), None).unwrap());
    bob.hear_all(parcels);
    drop(bob);
    let after_a_wait = || {
        let client = Client::open(folder.path(), &Default::default()).unwrap();
        client.open_inbox().unwrap();
        assert_eq!(client.wait_for_event(Duration::ZERO, || false), Ok(true));
        client
    };
    let first = after_a_wait();
    let unseen = first.confirm(1);
    assert!(matches!(first.next_event(Duration::ZERO), Ok(Some(Event::Bundle(_)))));
    assert!(matches!(unseen, Err(Error::BadInput(_))), "{unseen:?}");
    drop(first);

    let second = after_a_wait();
    second.confirm(1).unwrap();
    assert!(second.next_event(Duration::ZERO).unwrap().is_none());
}

#[test]
fn a_closed_store_is_one_file_though_an_earlier_process_was_killed() {
    let [folder, killed, backup] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let long = Bytes::from(SECRET.repeat(100_000));
    let mut store = SqliteStore::open(&folder.path().join("db"), None).unwrap();
    store.begin().unwrap();
    store.put(b"a", long.to_vec()).unwrap();
    store.commit().unwrap();
    for file in folder.path().read_dir().unwrap().map(|file| file.unwrap()) {
        std::fs::copy(file.path(), killed.path().join(file.file_name())).unwrap();
    }
    drop(SqliteStore::open(&killed.path().join("db"), None).unwrap());
    std::fs::copy(killed.path().join("db"), backup.path().join("db")).unwrap();
    let restored = SqliteStore::open(&backup.path().join("db"), None).unwrap().get(b"a");
    assert_eq!(restored.map(|value| value == Some(long)), Ok(true));
}

/// Bob as a new process on SQLite, an hour after his last link, and the parcels that wait for him.
fn bob_after_an_hour(path: &Path, count: usize) -> (Authority, Phone, Vec<Down>) {
    let mut authority = Authority::default();
    let mut alice = Phone::join(&mut authority, "alice");
    let store = || Box::new(SqliteStore::open(path, None).unwrap());
    let invite = authority.invite("bob");
    let mut bob = Phone::redeem(&mut authority, &invite, Some(store()));
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    bob.connect(&authority, Mode::Collect);
    bob.device.set_mode(Mode::Offline);
    alice.device.set_mode(Mode::Offline);
    [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(HOUR));
    (0..count).for_each(|index| _ = alice.send(&format!("{index:0200}")));
    let parcels = alice.post(&authority);
    // The old process is gone, and its log with it.
    bob.device = alice.device;
    let config = Config { gather_time: millis(1000), ..Config::default() };
    bob.device = Device::open(store(), config, Entropy::from_seed(1), clocks(bob.now)).unwrap();
    bob.wires = Wires::default();
    (authority, bob, parcels)
}

/// A commit syncs the log, the log again and the file as it moves there, and the log's erased header. The rest of a
/// long log takes one more, and the new log's folder comes on top.
#[test]
fn a_catch_up_commits_once_for_the_greeting_and_once_for_its_bundles() {
    for (count, syncs) in [(0, 4), (625, 9)] {
        let folder = tempfile::tempdir().unwrap();
        let (authority, mut bob, parcels) = bob_after_an_hour(&folder.path().join("db"), count);
        let before = postern_sys::sqlite_syncs();
        bob.connect(&authority, Mode::Collect);
        for parcel in parcels {
            bob.hear(parcel);
            bob.wait(millis(1));
        }
        assert_eq!((bob.wires.acknowledgements, bob.events().len()), (0, 0));
        bob.verdict(CAUGHT_UP);
        let events = bob.events();
        assert_eq!((events.len(), events.last()), (count + 1, Some(&Event::CaughtUp)));
        assert_eq!(bob.wires.acknowledgements, count.min(1));
        assert_eq!(postern_sys::sqlite_syncs() - before, syncs);
    }
}

#[test]
fn gathered_bundles_are_stored_after_a_lull_or_a_second_or_when_the_link_ends() {
    let endings: [fn(&mut Phone, Vec<Down>); 5] = [
        |bob, _| {
            bob.hear(Down::Dismissal(postern_wire::pb::Dismissal {
                reason: postern_wire::pb::Reason::Busy.into(),
                ..Default::default()
            }))
        },
        |bob, _| bob.wait(millis(190)),
        |bob, more| {
            for parcel in more {
                bob.hear(parcel);
                bob.wait(millis(50));
            }
        },
        |bob, _| bob.device.set_mode(Mode::Offline),
        |bob, _| bob.device.closed(&mut bob.wires, bob.now, bob.link),
    ];
    for end in endings {
        let folder = tempfile::tempdir().unwrap();
        let (authority, mut bob, mut parcels) = bob_after_an_hour(&folder.path().join("db"), 22);
        bob.connect(&authority, Mode::Collect);
        bob.hear(parcels.remove(0));
        assert_eq!(bob.device.unconfirmed(), Ok(0));
        end(&mut bob, parcels);
        bob.poll();
        assert!(bob.device.unconfirmed().unwrap() > 0);
    }
}
