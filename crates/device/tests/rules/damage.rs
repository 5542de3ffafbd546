//! Files that are lost, changed or refused. Each costs only what is in it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use postern_device::{Config, Device, Error, Event, Mode, Skip, SqliteStore, State, Store};
use postern_wire::{Entropy, pb};

use crate::stage::*;

const LONG_BYTES: usize = 600 << 10;

pub(crate) fn open(folder: &Path, key: Option<&[u8; 32]>) -> postern_device::Result<Box<dyn Store>> {
    Ok(Box::new(SqliteStore::open(&folder.join("db"), key)?))
}

pub(crate) fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| !path.is_dir()).map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

fn side_file(folder: &Path) -> PathBuf {
    files(folder).into_keys().find(|path| path.to_str().unwrap().contains(".side-")).unwrap()
}

/// The folder as a kill would leave it.
pub(crate) fn killed(folder: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for (path, bytes) in files(folder) {
        std::fs::write(copy.path().join(path.file_name().unwrap()), bytes).unwrap();
    }
    copy
}

const MISHAPS: [fn(&Path); 3] = [
    |path| std::fs::remove_file(path).unwrap(),
    |path| std::fs::write(path, b"short").unwrap(),
    |path| {
        std::fs::write(path, Vec::from_iter(std::fs::read(path).unwrap().iter().map(|byte| !byte))).unwrap()
    },
];

/// Alice may send to Bob. The one who is named has a store in the folder.
pub(crate) fn pair_with_folder(name: &str, folder: &Path) -> (Authority, Phone, Phone) {
    let mut authority = Authority::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(|each| {
        let invite = authority.invite(each);
        Phone::redeem(&mut authority, &invite, (each == name).then(|| open(folder, None).unwrap()))
    });
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    (authority, alice, bob)
}

#[test]
fn an_unreadable_item_becomes_a_notice_and_the_rest_go_on() {
    for mishap in MISHAPS {
        let folder = tempfile::tempdir().unwrap();
        let (authority, mut alice, mut bob) = pair_with_folder("bob", folder.path());
        alice.send("before");
        let long = alice.send_for(&["bob"], &vec![7; LONG_BYTES], HOUR);
        alice.send("after");
        bob.hear_all(alice.post_with_chunks(&authority));
        mishap(&side_file(folder.path()));
        let events = bob.events();
        let [Event::Bundle(_), Event::Skipped(notice), Event::Bundle(after)] = &events[..] else {
            panic!("{events:?}")
        };
        assert_eq!((notice.reason, &notice.from[..], notice.count), (Skip::Damaged, "alice", 1));
        assert_eq!((&notice.ids[..], &after.payload[..]), (&[long.id][..], &b"after"[..]));
        bob.device.confirm(1).unwrap();
        assert_eq!(bob.device.unconfirmed(), Ok(2));
        bob.device.confirm(3).unwrap();
        assert_eq!(bob.device.unconfirmed(), Ok(0));
    }
}

#[test]
fn an_unreadable_part_of_a_download_is_fetched_again() {
    let folder = tempfile::tempdir().unwrap();
    let (authority, mut alice, mut bob) = pair_with_folder("bob", folder.path());
    alice.send_for(&["bob"], &vec![7; LONG_BYTES], HOUR);
    let frames = alice.post_with_chunks(&authority);
    let (last, others) = frames.split_last().unwrap();
    bob.hear_all(others.to_vec());
    bob.drain();
    bob.wait(millis(1000));
    MISHAPS[0](&side_file(folder.path()));
    bob.hear(last.clone());
    assert_eq!(bob.device.store_failure(), None);
    bob.hear_all(frames);
    assert!(
        bob.events().iter().any(|event| matches!(event, Event::Bundle(it) if it.payload.len() == LONG_BYTES))
    );
}

#[test]
fn an_unreadable_bundle_in_the_outbox_ends_alone() {
    for mishap in MISHAPS {
        let folder = tempfile::tempdir().unwrap();
        let (authority, mut alice, mut bob) = pair_with_folder("alice", folder.path());
        let sent = [alice.send_for(&["bob"], &vec![7; LONG_BYTES], HOUR), alice.send("after")];
        mishap(&side_file(folder.path()));
        let frames = alice.post_with_chunks(&authority);
        assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown, State::Accepted]);
        bob.hear_all(frames);
        assert_eq!(bob.story(), ["1 abandoned", "after"]);
    }
}

fn store_with_side_file(folder: &Path, key: Option<&[u8; 32]>) -> Box<dyn Store> {
    let mut store = open(folder, key).unwrap();
    store.begin().unwrap();
    store.put(b"a", vec![7; LONG_BYTES]).unwrap();
    store.commit().unwrap();
    store
}

#[test]
fn a_store_that_is_refused_is_not_touched() {
    let without_index = |folder: &Path| {
        let mut files = files(folder);
        files.remove(&folder.join("db-shm"));
        files
    };
    let changes = ["", "PRAGMA user_version = 99", "PRAGMA user_version = 0"];
    for (change, is_closed) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let store = store_with_side_file(folder.path(), Some(&[1; 32]));
        let (first, change_in) = (killed(folder.path()), |folder: &Path| {
            let connection = rusqlite::Connection::open(folder.join("db")).unwrap();
            connection.execute_batch(&format!("SELECT count(*) FROM records; {change}")).unwrap();
            connection
        });
        drop(store);
        let connection = change_in(first.path());
        let folder = if is_closed { (drop(connection), first).1 } else { killed(first.path()) };
        let before = without_index(folder.path());
        let refusal = open(folder.path(), (!change.is_empty()).then_some(&[1; 32])).err().unwrap();
        assert_eq!(refusal.code(), if change.is_empty() { "wrong_key" } else { "damaged" });
        assert!(without_index(folder.path()) == before, "after {change:?}");
    }
}

#[test]
fn a_length_from_the_disk_is_not_believed() {
    let folder = tempfile::tempdir().unwrap();
    let _open = store_with_side_file(folder.path(), None);
    let folder = killed(folder.path());
    let place = postcard::to_stdvec(&(0u64, 1u64 << 60, [0u8; 32])).unwrap();
    let connection = rusqlite::Connection::open(folder.path().join("db")).unwrap();
    connection
        .execute("UPDATE records SET value = ?, guard = NULL WHERE side_file IS NOT NULL", [place])
        .unwrap();
    drop(connection);
    assert!(matches!(open(folder.path(), None).unwrap().get(b"a"), Err(Error::Damaged(_))));
}

#[test]
fn no_commit_is_confirmed_that_the_next_start_would_not_find() {
    for (name, code) in [("db-wal", "damaged"), ("db-shm", "damaged"), ("db", "not_joined")] {
        let folder = tempfile::tempdir().unwrap();
        let mut store = open(folder.path(), None).unwrap();
        store.begin().unwrap();
        store.put(b"a", b"queued".into()).unwrap();
        std::fs::remove_file(folder.path().join(name)).unwrap();
        assert_eq!(store.commit().unwrap_err().code(), code);
    }
}

fn commit(store: &mut Box<dyn Store>, key: &[u8]) -> Result<(), Error> {
    store.begin()?;
    store.put(key, b"queued".into())?;
    store.commit().inspect_err(|_| store.roll_back())
}

#[test]
fn a_commit_is_in_the_file_when_it_returns() {
    let [folder, killed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut store = open(folder.path(), None).unwrap();
    for key in [b"a", b"b"] {
        commit(&mut store, key).unwrap();
        std::fs::copy(folder.path().join("db"), killed.path().join("db")).unwrap();
        assert!(open(killed.path(), None).unwrap().get(key).unwrap().is_some());
    }
}

const WRITTEN_KEYS: [&[u8]; 6] = [b"a", b"b", b"c", b"d", b"e", b"f"];

fn write_all_keys(store: &mut Box<dyn Store>, value: u8) {
    store.begin().unwrap();
    WRITTEN_KEYS.iter().for_each(|key| store.put(key, vec![value; 3_000]).unwrap());
    store.commit().unwrap();
}

/// The one value that all keys have.
fn written_value(store: &mut Box<dyn Store>) -> u8 {
    store.begin().unwrap();
    let values = WRITTEN_KEYS.map(|key| store.get(key).unwrap().unwrap());
    store.roll_back();
    let first = values[0][0];
    assert!(values.iter().all(|it| it[..] == [first; 3_000]), "a part of the write has stayed");
    first
}

/// Keeps every process from copying the log, with the lock that SQLite takes for that.
fn hold_up_copying(folder: &Path) -> postern_sys::LockFile {
    let mut options = std::fs::OpenOptions::new();
    let index = postern_sys::LockFile::open(options.read(true).write(true), &folder.join("db-shm")).unwrap();
    assert!(index.try_set(121..122, postern_sys::Lock::Exclusive).unwrap());
    index
}

/// The folder as a kill leaves it just before a write of 2 is copied from the log, and the file once that is done.
fn killed_before_copying() -> (tempfile::TempDir, Vec<u8>) {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), None).unwrap();
    write_all_keys(&mut store, 1);
    let held = hold_up_copying(folder.path());
    write_all_keys(&mut store, 2);
    let before = killed(folder.path());
    drop((held, store));
    (before, std::fs::read(folder.path().join("db")).unwrap())
}

/// phone-190. A kill comes while the log's pages are being copied to the file, and the disk then loses the log.
#[test]
fn a_write_is_whole_or_gone_after_a_kill_and_the_loss_of_the_log() {
    let (folder, after) = killed_before_copying();
    let before = std::fs::read(folder.path().join("db")).unwrap();
    for copied in (0..before.len().min(after.len())).step_by(PAGE_BYTES + 512) {
        for mishap in MISHAPS {
            let killed = killed(folder.path());
            std::fs::write(killed.path().join("db"), [&after[..copied], &before[copied..]].concat()).unwrap();
            mishap(&killed.path().join("db-wal"));
            assert_eq!(written_value(&mut open(killed.path(), None).unwrap()), 2);
        }
    }
}

/// phone-560. A folder of that name stands for a disk that has room for the write, and none for the twin.
#[test]
fn a_write_whose_log_can_have_no_twin_is_whole_or_known_to_be_torn() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("db-wal.twin")).unwrap();
    let (mut store, note) = (open(folder.path(), None).unwrap(), folder.path().join("db-wal.copying"));
    write_all_keys(&mut store, 1);
    let held = hold_up_copying(folder.path());
    let during = std::thread::scope(|scope| {
        let write = scope.spawn(|| write_all_keys(&mut store, 2));
        while !write.is_finished() && !note.metadata().is_ok_and(|it| it.len() > 0) {
            std::thread::yield_now();
        }
        (killed(folder.path()), drop(held)).0
    });
    assert_eq!(written_value(&mut open(killed(folder.path()).path(), None).unwrap()), 2);
    let [before, after] = [&during, &folder].map(|it| std::fs::read(it.path().join("db")).unwrap());
    for copied in (0..before.len().min(after.len())).step_by(PAGE_BYTES) {
        for mishap in MISHAPS.map(Some).into_iter().chain([None]) {
            let killed = killed(during.path());
            std::fs::write(killed.path().join("db"), [&after[..copied], &before[copied..]].concat()).unwrap();
            mishap.inspect(|mishap| mishap(&killed.path().join("db-wal")));
            let mut store = open(killed.path(), None).unwrap();
            if mishap.is_none() {
                assert_eq!(written_value(&mut store), 2);
                continue;
            }
            assert!(WRITTEN_KEYS.iter().all(|key| matches!(store.get(key), Err(Error::Damaged(_)))));
            store.drop_lost(b"flag").unwrap();
            assert_eq!(store.get(b"flag"), Ok(Some(vec![1].into())));
            let mut left = WRITTEN_KEYS.iter().filter_map(|key| store.get(key).unwrap());
            assert!(left.all(|value| value[..] == [1; 3_000] || value[..] == [2; 3_000]));
        }
    }
}

#[test]
fn a_log_has_its_twin_before_any_of_it_is_copied() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), None).unwrap();
    store.scrub();
    assert!(!folder.path().join("db-wal.twin").exists());
    write_all_keys(&mut store, 1);
    let twin = std::fs::read(folder.path().join("db-wal.twin")).unwrap();
    assert!(twin.len() > WRITTEN_KEYS.len() * 3_000 && twin.iter().all(|byte| *byte == 0));
    drop(store);
    assert!(!folder.path().join("db-wal.twin").exists());
}

#[test]
fn a_process_that_stays_open_copies_no_damaged_log() {
    for (has_twin, value) in [(true, 2), (false, 1)] {
        let folder = tempfile::tempdir().unwrap();
        let [mut writer, mut other] = [(); 2].map(|()| open(folder.path(), None).unwrap());
        write_all_keys(&mut writer, 1);
        let held = hold_up_copying(folder.path());
        write_all_keys(&mut writer, 2);
        if !has_twin {
            std::fs::remove_file(folder.path().join("db-wal.twin")).unwrap();
        }
        let log = std::fs::OpenOptions::new().write(true).open(folder.path().join("db-wal")).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&log, &[7; 5 * PAGE_BYTES], 2 * PAGE_BYTES as u64).unwrap();
        drop(held);
        assert_eq!(written_value(&mut other), value);
    }
}

/// phone-633. The write makes the file grow, so the log has the first page.
#[test]
fn a_log_that_is_zeroed_or_cut_is_copied_neither_by_the_next_call_nor_by_closing() {
    for [has_twin, is_called, is_cut] in (0..8).map(|case| [1, 2, 4].map(|bit| case & bit > 0)) {
        let folder = tempfile::tempdir().unwrap();
        let [mut writer, mut other] = [(); 2].map(|()| open(folder.path(), None).unwrap());
        write_all_keys(&mut writer, 1);
        let held = hold_up_copying(folder.path());
        writer.begin().unwrap();
        WRITTEN_KEYS.iter().for_each(|key| writer.put(key, vec![2; 3_000]).unwrap());
        writer.put(b"z", vec![2; 100_000]).unwrap();
        writer.commit().unwrap();
        drop((writer, held));
        if !has_twin {
            std::fs::remove_file(folder.path().join("db-wal.twin")).unwrap();
        }
        let log = folder.path().join("db-wal");
        std::fs::write(&log, vec![0; if is_cut { 0 } else { log.metadata().unwrap().len() as usize }])
            .unwrap();
        let value = 1 + u8::from(has_twin);
        if is_called {
            assert_eq!(written_value(&mut other), value);
        }
        drop(other);
        assert_eq!(written_value(&mut open(folder.path(), None).unwrap()), value);
    }
}

/// phone-630. The write is left in the log, as by a process that was killed.
#[test]
fn a_process_that_stays_open_says_that_a_log_with_a_twin_was_removed() {
    let folder = tempfile::tempdir().unwrap();
    let [mut writer, mut other] =
        [(); 2].map(|()| Box::new(SqliteStore::open(&folder.path().join("db"), None).unwrap()));
    let held = hold_up_copying(folder.path());
    writer.begin().unwrap();
    WRITTEN_KEYS.iter().for_each(|key| writer.put(key, vec![2; 3_000]).unwrap());
    writer.commit().unwrap();
    std::fs::remove_file(folder.path().join("db-wal")).unwrap();
    drop(held);
    let (answer, answered) = std::sync::mpsc::channel();
    let thread = std::thread::spawn(move || answer.send(other.begin()).unwrap());
    let begun = answered.recv_timeout(std::time::Duration::from_secs(30)).expect("the call never returns");
    assert!(matches!(begun, Err(Error::Damaged(why)) if why.contains("open it again")));
    thread.join().unwrap();
    drop(writer);
    assert_eq!(written_value(&mut open(folder.path(), None).unwrap()), 2);
}

/// phone-632. The backup lacks a write to other pages than the twin's.
#[test]
fn a_twin_is_not_applied_to_a_backup_that_has_the_same_pages() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), None).unwrap();
    let write = |store: &mut Box<dyn Store>, key: u8, value: u8| {
        store.begin().unwrap();
        store.put(&[b'k', key], vec![value; 300]).unwrap();
        store.commit().unwrap();
    };
    store.begin().unwrap();
    (0..200).for_each(|key| store.put(&[b'k', key], vec![1; 300]).unwrap());
    store.commit().unwrap();
    store.scrub();
    let backup = std::fs::read(folder.path().join("db")).unwrap();
    write(&mut store, 30, 2);
    let _held = hold_up_copying(folder.path());
    write(&mut store, 170, 2);
    let restored = killed(folder.path());
    std::fs::write(restored.path().join("db"), backup).unwrap();
    std::fs::remove_file(restored.path().join("db-wal")).unwrap();
    let mut store = open(restored.path(), None).unwrap();
    assert_eq!([30, 170].map(|key| store.get(&[b'k', key]).unwrap().unwrap()[0]), [1, 1]);
}

/// The commit has not returned, so its twin has no pin.
#[test]
fn a_write_that_was_not_confirmed_is_whole_once_its_copying_has_begun() {
    let (folder, after) = killed_before_copying();
    let twin = std::fs::OpenOptions::new().write(true).open(folder.path().join("db-wal.twin")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&twin, &[0; 8], 24).unwrap();
    std::fs::remove_file(folder.path().join("db-wal")).unwrap();
    let before = std::fs::read(folder.path().join("db")).unwrap();
    for copied in (0..before.len().min(after.len())).step_by(PAGE_BYTES + 512) {
        let (killed, torn) = (killed(folder.path()), [&after[..copied], &before[copied..]].concat());
        std::fs::write(killed.path().join("db"), &torn).unwrap();
        assert_eq!(written_value(&mut open(killed.path(), None).unwrap()), 1 + u8::from(torn != before));
    }
}

#[test]
fn a_twin_is_applied_to_no_other_file_and_to_no_other_log() {
    let (folder, _) = killed_before_copying();
    let (restored, backup) = (killed(folder.path()), tempfile::tempdir().unwrap());
    write_all_keys(&mut open(backup.path(), None).unwrap(), 3);
    std::fs::copy(backup.path().join("db"), restored.path().join("db")).unwrap();
    std::fs::remove_file(restored.path().join("db-wal")).unwrap();
    assert_eq!(written_value(&mut open(restored.path(), None).unwrap()), 3);

    // Another program's SQLite drops the damaged commit, and writes its own over it, with the same salt.
    let log = std::fs::OpenOptions::new().write(true).open(folder.path().join("db-wal")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, &[7; 100], 100).unwrap();
    let foreign = rusqlite::Connection::open(folder.path().join("db")).unwrap();
    foreign.execute_batch("PRAGMA application_id = 9").unwrap();
    let killed = killed(folder.path());
    let mut store = open(killed.path(), None).unwrap();
    assert_eq!((written_value(&mut store), store.mark()), (1, Ok(9)));
}

#[test]
fn a_commit_that_a_reader_would_keep_in_the_log_is_refused_and_changes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), None).unwrap();
    store.set_patience(std::time::Duration::ZERO);
    let reader = rusqlite::Connection::open(folder.path().join("db")).unwrap();
    reader.execute_batch("BEGIN; SELECT count(*) FROM records").unwrap();
    assert!(commit(&mut store, b"a").unwrap_err().is_retryable());
    store.begin().and_then(|_| store.commit()).expect("what writes nothing needs no turn");
    drop(reader);
    assert_eq!(store.get(b"a"), Ok(None));
    commit(&mut store, b"a").unwrap();
}

#[test]
fn a_wipe_that_is_killed_at_its_start_is_not_undone_by_a_write() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, path) = (open(folder.path(), None).unwrap(), folder.path().join("db"));
    store.begin().unwrap();
    store.put(b"a", b"queued".into()).unwrap();
    let killed = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        // It waits for the write, and a copy of the folder is what a kill would leave.
        let wipe = scope.spawn(|| postern_device_store::wipe(&path));
        while !wipe.is_finished() && !folder.path().join("db.wiping").exists() {
            std::thread::yield_now();
        }
        for file in std::fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), killed.path().join(file.file_name())).unwrap();
        }
        assert_eq!(store.commit(), Err(Error::NotJoined));
    });
    assert!(open(killed.path(), None).is_err_and(|error| error.to_string().contains("wipe it again")));
    assert!(postern_device_store::wipe(&killed.path().join("db")).unwrap());
    assert_eq!(std::fs::read_dir(killed.path()).unwrap().count(), 0);
}

#[test]
fn rebalancing_leaves_no_copy_of_a_deleted_row() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, mut dice) = (open(folder.path(), None).unwrap(), Entropy::from_seed(1));
    let mut live = BTreeMap::new();
    for round in 0..400u64 {
        store.begin().unwrap();
        for index in 0..60 {
            let (key, number) = ([b'a', dice.below(8) as u8, dice.below(250) as u8], round * 100 + index);
            if dice.below(3) == 0 {
                store.delete(&key, &[key[0], key[1], key[2] + 1]).unwrap();
                live.remove(&key);
            } else {
                store.put(&key, format!("<{number:06}>").repeat(2 + dice.below(40) as usize).into()).unwrap();
                live.insert(key, format!("{number:06}"));
            }
        }
        store.commit().unwrap();
        if round % 50 == 49 {
            store.scrub();
            let text =
                String::from_utf8_lossy(&files(folder.path()).into_values().flatten().collect::<Vec<_>>())
                    .into_owned();
            let live = std::collections::BTreeSet::from_iter(live.values().map(String::as_str));
            let numbers =
                text.split("><").filter(|it| it.len() == 6 && it.bytes().all(|byte| byte.is_ascii_digit()));
            assert_eq!(numbers.filter(|number| !live.contains(number)).count(), 0, "round {round}");
        }
    }
}

#[test]
fn a_refused_call_does_not_break_a_download() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send(&"x".repeat(40_000));
    bob.connect(&authority, Mode::Collect);
    for frame in alice.post_with_chunks(&authority) {
        bob.hear(frame);
        assert!(bob.device.cancel(postern_device::BundleId([9; 16]), &[]).is_err());
    }
    assert_eq!(bob.device.unconfirmed(), Ok(1));
}

#[test]
fn whichever_process_hears_of_a_revocation_the_collector_is_told() {
    let (mut authority, _, mut bob, _) = pair();
    let store = Box::new(bob.store.clone());
    let mut collector =
        Device::open(store, Config::default(), Entropy::from_seed(1), clocks(bob.now)).unwrap();
    collector.set_mode(Mode::Collect);
    authority.change_card(bob.device.id(), |card| card.standing = pb::Standing::Revoked.into());
    bob.set_mode(Mode::SendOnly);
    bob.answer(Down::Welcome(authority.welcome("north", bob.time())));
    bob.hear_directory(&authority);
    postern_wire::Node::poll(&mut collector, &mut Wires::default(), bob.now);
    let events = Vec::from_iter(std::iter::from_fn(|| collector.next_event().unwrap()));
    assert_eq!(events.iter().filter(|event| **event == Event::Revoked).count(), 1, "{events:?}");
}

#[test]
fn an_outcome_whose_event_is_dropped_still_comes() {
    let (authority, mut alice, mut bob, _) = pair();
    (0..3).for_each(|_| _ = alice.send("1"));
    alice.connect(&authority, Mode::SendOnly);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post_on_link());
    alice.hear(Down::Receipts(bob.receipts()));
    alice.device.keep_latest_events(1);
    assert_eq!(alice.story(), ["delivered"; 3]);
}

#[test]
fn with_failover_a_lost_bundle_is_fetched_again_and_never_called_delivered_if_it_cannot_be() {
    for relays_have_it in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let (authority, mut alice, mut bob) = pair_with_folder("bob", folder.path());
        bob.device.set_failover(true).unwrap();
        alice.send_for(&["bob"], &vec![7; LONG_BYTES], HOUR);
        alice.send("after");
        let frames = alice.post_with_chunks(&authority);
        bob.hear_all(frames.clone());
        bob.verdict(CAUGHT_UP);
        MISHAPS[0](&side_file(folder.path()));
        assert!(bob.story() == ["store"] && bob.device.confirm(1).is_err());
        bob.poll();
        assert_eq!(bob.wires.acknowledgements, 0);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(frames.into_iter().filter(|_| relays_have_it));
        bob.verdict(CAUGHT_UP);
        let events = bob.events();
        let [first, Event::Bundle(after), Event::CaughtUp] = &events[..] else { panic!("{events:?}") };
        match first {
            Event::Bundle(long) => assert!(relays_have_it && long.payload == vec![7; LONG_BYTES]),
            other => {
                assert!(!relays_have_it && matches!(other, Event::Skipped(it) if it.reason == Skip::Damaged))
            }
        }
        bob.device.confirm(after.number).unwrap();
        bob.poll();
        let last = postern_wire::Receipt::parse(bob.receipts().receipts.last().unwrap()).unwrap();
        let skipped = Vec::from_iter(last.skips.iter().map(|skip| (skip.from, skip.to)));
        assert_eq!((last.place.seq, skipped), (2, if relays_have_it { vec![] } else { vec![(1, 1)] }));
    }
}

/// Bob's closed store, with two bundles in its inbox, and what he sees if he opens a copy and takes a third.
fn closed_inbox(key: Option<&[u8; 32]>) -> (Vec<u8>, impl Fn(&[u8]) -> postern_device::Result<Vec<Event>>) {
    let (folder, mut authority) = (tempfile::tempdir().unwrap(), Authority::default());
    let [mut alice, mut bob] = ["alice", "bob"].map(|each| {
        let invite = authority.invite(each);
        Phone::redeem(&mut authority, &invite, (each == "bob").then(|| open(folder.path(), key).unwrap()))
    });
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    alice.send("meet at 0600");
    alice.send(&"north gate ".repeat(100));
    bob.hear_all(alice.post(&authority));
    let (now, key) = (bob.now, key.copied());
    drop(bob);
    let read = move |file: &[u8]| {
        let copy = tempfile::tempdir().unwrap();
        std::fs::write(copy.path().join("db"), file).unwrap();
        let store = open(copy.path(), key.as_ref())?;
        let mut device = Device::open(store, Config::default(), Entropy::from_seed(1), clocks(now))?;
        device.show_inbox();
        let events = std::iter::from_fn(|| device.next_event().transpose()).collect::<Result<_, _>>()?;
        device.confirm(2).map(|()| events)
    };
    (std::fs::read(folder.path().join("db")).unwrap(), read)
}

#[test]
fn a_flipped_bit_in_any_key_value_or_guard_costs_nothing() {
    for key in [None, Some(&[1; 32])] {
        let ((file, read), folder) = (closed_inbox(key), tempfile::tempdir().unwrap());
        let whole = read(&file).unwrap();
        assert_eq!(whole.len(), 2);
        std::fs::write(folder.path().join("db"), &file).unwrap();
        let connection = rusqlite::Connection::open(folder.path().join("db")).unwrap();
        let mut select = connection.prepare("SELECT key, value, guard FROM records").unwrap();
        for row in select.query_map([], |row| <(Vec<u8>, Vec<u8>, Vec<u8>)>::try_from(row)).unwrap() {
            let (key, value, guard) = row.unwrap();
            let starts =
                |needle: &[u8]| Vec::from_iter((0..file.len()).filter(|at| file[*at..].starts_with(needle)));
            let row = [&key[..], &value, &guard].concat();
            let mut places = Vec::new();
            for start in starts(&row) {
                places
                    .extend([key.len() - 1, key.len() + value.len() / 2, row.len() - 1].map(|at| start + at));
            }
            assert!(!places.is_empty());
            // In the index too, where the key is long enough to be found.
            places.extend(
                starts(&key).iter().filter(|_| key.len() > 8).flat_map(|at| [*at, at + key.len() - 1]),
            );
            for at in places {
                let mut damaged = file.clone();
                damaged[at] ^= 1;
                assert_eq!(read(&damaged).as_ref(), Ok(&whole), "byte {at}, in the row {key:?}");
            }
        }
    }
}

#[test]
fn an_item_that_is_beyond_mending_becomes_a_notice() {
    let (mut file, read) = closed_inbox(None);
    let start = file.windows(10).position(|bytes| bytes == b"north gate").unwrap();
    file[start..start + 1_000].fill(b'?');
    let events = read(&file).unwrap();
    assert!(matches!(&events[..], [Event::Bundle(_), Event::Skipped(it)] if it.reason == Skip::Damaged));
}

#[test]
fn the_rows_of_an_earlier_release_get_guards() {
    let folder = tempfile::tempdir().unwrap();
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/device-2.db");
    std::fs::copy(sample, folder.path().join("db")).unwrap();
    drop(open(folder.path(), None).unwrap());
    let connection = rusqlite::Connection::open(folder.path().join("db")).unwrap();
    let counts = connection.query_row("SELECT count(*), count(guard) FROM records", [], |row| row.try_into());
    assert!(matches!(counts, Ok((all @ 1i64.., guarded)) if all == guarded), "{counts:?}");
}

pub(crate) const PAGE_BYTES: usize = 4_096;

/// Bob has a hundred short orders and a long one in his inbox, and a bundle in his outbox.
/// Returns his folder with their batch, and once that is merged.
fn busy_stores() -> (Authority, Phone, Phone, [tempfile::TempDir; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let (mut authority, mut alice, mut bob) = pair_with_folder("bob", folder.path());
    bob.send_for(&["carol"], b"report", HOUR);
    (0..100).for_each(|number| _ = alice.send(&format!("order {number:03} ").repeat(10)));
    alice.send(&"x".repeat(15_000));
    bob.hear_all(alice.post(&authority));
    // That closes the store.
    bob.device = Phone::join(&mut authority, "dave").device;
    let batched = killed(folder.path());
    open(folder.path(), None).unwrap().scrub();
    (authority, alice, bob, [batched, folder])
}

#[test]
fn a_lost_page_costs_at_most_the_long_payload_in_it() {
    let (authority, mut alice, mut bob, folders) = busy_stores();
    alice.send("later");
    let later = alice.post(&authority);
    for (folder, is_open) in folders.iter().flat_map(|folder| [(folder, false), (folder, true)]) {
        let file = std::fs::read(folder.path().join("db")).unwrap();
        for start in (0..file.len()).step_by(PAGE_BYTES) {
            let copy = killed(folder.path());
            let mut early = is_open.then(|| open(copy.path(), None).unwrap());
            let db = std::fs::OpenOptions::new().write(true).open(copy.path().join("db")).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&db, &[0; PAGE_BYTES], start as u64).unwrap();
            let store = open(copy.path(), None).unwrap();
            bob.device =
                Device::open(store, Config::default(), Entropy::from_seed(1), clocks(bob.now)).unwrap();
            bob.wires.open.clear();
            bob.device.show_inbox();
            let story = bob.story();
            let is_whole = |(number, text): (usize, &String)| text.starts_with(&format!("order {number:03}"));
            assert!(story[..100].iter().enumerate().all(is_whole), "at {start}");
            assert!(story[100].len() == 15_000 || story[100] == "1 damaged", "at {start}");
            while let Err(error) = bob.device.confirm(101) {
                assert!(error.is_retryable(), "at {start}: {error}");
            }
            bob.device.scrub();
            bob.connect(&authority, Mode::Collect);
            bob.hear_all(later.clone());
            assert!(bob.story().contains(&"later".into()), "at {start}");
            assert_eq!(bob.device.outbox().unwrap().len(), 1, "at {start}");
            let last = [&b"x"[..], &102u64.to_be_bytes()].concat();
            assert!(early.as_mut().is_none_or(|it| it.get(&last).unwrap().is_some()), "at {start}");
            bob.set_mode(Mode::Offline);
        }
    }
}

/// The keys of the blocks' rows, each of which ends with the end of its range.
pub(crate) fn block_rows(folder: &Path) -> Vec<Vec<u8>> {
    let connection = rusqlite::Connection::open(folder.join("db")).unwrap();
    let select = "SELECT key FROM records WHERE key >= x'02' AND key < x'03' ORDER BY key";
    let mut select = connection.prepare(select).unwrap();
    select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

pub(crate) fn lose_with_spare(folder: &Path, row: &[u8]) {
    let connection = rusqlite::Connection::open(folder.join("db")).unwrap();
    for table in ["records", "spares"] {
        let damage = format!("UPDATE {table} SET value = zeroblob(length(value)) WHERE key = ?");
        assert_eq!(connection.execute(&damage, [row]), Ok(1));
    }
}

/// phone-782
#[test]
fn a_block_within_the_inbox_that_is_lost_with_its_spare_costs_only_its_items() {
    let folder = tempfile::tempdir().unwrap();
    let (mut authority, mut alice, mut bob) = pair_with_folder("bob", folder.path());
    // Every tenth has a row of its own.
    let text = |number: usize| {
        format!("order {number:03} ").repeat(if number.is_multiple_of(10) { 100 } else { 10 })
    };
    (0..200).for_each(|number| _ = alice.send(&text(number)));
    bob.hear_all(alice.post(&authority));
    bob.device = Phone::join(&mut authority, "dave").device;
    open(folder.path(), None).unwrap().scrub();
    alice.send("later");
    let (later, rows) = (alice.post(&authority), block_rows(folder.path()));
    let within = Vec::from_iter(rows.iter().filter(|row| row[1] == b'x').skip(1));
    assert!(within.len() >= 3);

    for (row, step) in within.into_iter().flat_map(|row| [(row, 37), (row, 200)]) {
        let copy = killed(folder.path());
        lose_with_spare(copy.path(), row);
        let mut story = Vec::new();
        for through in (1..=200usize.div_ceil(step)).map(|round| (round * step).min(200)) {
            let store = open(copy.path(), None).unwrap();
            bob.device =
                Device::open(store, Config::default(), Entropy::from_seed(1), clocks(bob.now)).unwrap();
            bob.device.show_inbox();
            let rest = bob.story();
            assert_eq!(story.len() + rest.len(), 200);
            story.extend(rest.into_iter().take(step));
            assert_eq!(bob.device.confirm(through as u64), Ok(()));
        }
        let lost = Vec::from_iter((0..200).filter(|number| story[*number] != text(*number)));
        assert!((1..50).contains(&lost.len()) && lost.iter().all(|number| story[*number] == "0+ damaged"));
        bob.device.scrub();
        assert!(!files(copy.path()).values().any(|file| file.windows(6).any(|it| it == b"order ")));
        bob.wires.open.clear();
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(later.clone());
        assert!(bob.story().contains(&"later".into()));
        bob.set_mode(Mode::Offline);
    }
}

#[test]
fn a_page_that_is_lost_while_the_store_is_open_is_mended_too() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), Some(&[1; 32])).unwrap();
    store.begin().unwrap();
    (0..250).for_each(|number| store.put(&[b'e', number], vec![number; 200]).unwrap());
    store.commit().unwrap();
    store.scrub();
    let db = std::fs::OpenOptions::new().write(true).open(folder.path().join("db")).unwrap();
    for page in 1..db.metadata().unwrap().len() / PAGE_BYTES as u64 {
        // That empties SQLite's cache, and the first of these mends the spares.
        open(folder.path(), Some(&[1; 32])).unwrap().scrub();
        store.scrub();
        std::os::unix::fs::FileExt::write_all_at(&db, &[0; PAGE_BYTES], page * PAGE_BYTES as u64).unwrap();
        let values = store.range(b"e", b"f", usize::MAX).unwrap();
        assert!(values.into_iter().eq((0..250).map(|number| vec![number; 200])), "page {page}");
    }
}

/// Why the file does not open, which must leave the folder as it was.
fn refusal(file: &[u8], key: Option<&[u8; 32]>) -> Error {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("db"), file).unwrap();
    let error = open(folder.path(), key).err().expect("it has opened");
    assert!(files(folder.path()).into_values().eq([file]));
    error
}

#[test]
fn a_damaged_store_with_another_key_is_not_touched() {
    let (whole, _) = closed_inbox(Some(&[1; 32]));
    for start in [0, whole.len() - PAGE_BYTES] {
        let mut file = whole.clone();
        file[start..start + PAGE_BYTES].fill(0);
        assert_eq!(refusal(&file, Some(&[2; 32])), Error::WrongKey);
    }
}

#[test]
fn any_lost_sector_of_the_first_page_costs_nothing() {
    for key in [None, Some(&[1; 32])] {
        let (file, read) = closed_inbox(key);
        let whole = read(&file).unwrap();
        for (start, filler) in (0..PAGE_BYTES).step_by(512).flat_map(|start| [(start, 0), (start, 0xa5)]) {
            let mut damaged = file.clone();
            damaged[start..start + 512].fill(filler);
            assert_eq!(read(&damaged).as_ref(), Ok(&whole), "{filler} at {start}");
        }
    }
}

#[test]
fn a_first_page_is_lost_again_and_again_and_several_open_the_store_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    // The roots are in other pages in a new store, in one that has shrunk, and in one that was salvaged.
    for count in 0..4 {
        let mut store = open(folder.path(), None).unwrap();
        store.begin().unwrap();
        store.put(&[b'e', count], vec![count; 3_000]).unwrap();
        store.commit().unwrap();
        drop(store);
        let mut file = std::fs::read(&path).unwrap();
        file[..PAGE_BYTES].fill(0);
        std::fs::write(&path, file).unwrap();
        let read = || open(folder.path(), None).unwrap().range(b"e", b"f", usize::MAX).unwrap();
        for values in std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(read)).map(|it| it.join())) {
            assert!(values.unwrap().into_iter().eq((0..=count).map(|it| vec![it; 3_000])));
        }
        let check = rusqlite::Connection::open(&path).unwrap();
        assert_eq!(check.query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_string()));
    }
}

#[test]
fn a_wipe_that_was_cut_short_is_not_undone() {
    let (mut file, _) = closed_inbox(None);
    file[..PAGE_BYTES].fill(0);
    file[..11].copy_from_slice(b"being wiped");
    assert!(matches!(refusal(&file, None), Error::Damaged(cause) if cause.contains("wipe")));
    // Earlier releases left no mark.
    for sample in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").read_dir().unwrap() {
        let mut file = std::fs::read(sample.unwrap().path()).unwrap();
        if file.starts_with(b"SQLite") && file[63] < 4 {
            file[..PAGE_BYTES].fill(0);
            assert!(matches!(refusal(&file, None), Error::Damaged(_)));
        }
    }
}

/// Where each row of a table's leaf starts.
fn cells(file: &[u8]) -> Vec<usize> {
    const TABLE_LEAF: u8 = 13;
    let number = |at: usize| usize::from(u16::from_be_bytes([file[at], file[at + 1]]));
    let leaves = (PAGE_BYTES..file.len()).step_by(PAGE_BYTES).filter(|page| file[*page] == TABLE_LEAF);
    Vec::from_iter(
        leaves.flat_map(|page| (0..number(page + 3)).map(move |it| page + number(page + 8 + 2 * it))),
    )
}

#[test]
fn a_flipped_bit_in_a_rows_header_costs_at_most_its_own_long_payload() {
    let folder = tempfile::tempdir().unwrap();
    let key = |number: u8| [&b"x"[..], &u64::from(number).to_be_bytes()].concat();
    let value = |number: u8| vec![number; if number % 3 == 1 { 600 } else { 100 }];
    let mut store = open(folder.path(), None).unwrap();
    store.begin().unwrap();
    (0..4).for_each(|number| store.put(&key(number), value(number)).unwrap());
    store.commit().unwrap();
    drop(store);
    let file = std::fs::read(folder.path().join("db")).unwrap();
    assert_eq!(cells(&file).len(), 8);
    for (cell, bit) in cells(&file).into_iter().flat_map(|cell| (0..72).map(move |bit| (cell, bit))) {
        let (copy, mut damaged) = (tempfile::tempdir().unwrap(), file.clone());
        damaged[cell + bit / 8] ^= 1 << (bit % 8);
        std::fs::write(copy.path().join("db"), damaged).unwrap();
        let place = format!("bit {bit} of the row at {cell}");
        let mut store = open(copy.path(), None).unwrap_or_else(|error| panic!("{place}: {error}"));
        for number in 0..4 {
            match store.get(&key(number)) {
                Err(Error::Damaged(_)) if number == 1 && file[cell..][..40].ends_with(&[1; 10]) => {}
                read => assert_eq!(read, Ok(Some(value(number).into())), "{place}"),
            }
        }
        assert!(open(copy.path(), None).is_ok(), "{place}");
    }
}
