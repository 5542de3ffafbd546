//! A store that is too large for a start to look over.

use std::path::Path;

use postern_device::{Error, Result, SqliteStore, Store};

const PAGE_BYTES: usize = 4_096;
const INDEX_LEAF: u8 = 10;

fn key(number: u32) -> Vec<u8> {
    [&b"p"[..], &number.to_be_bytes()].concat()
}

/// Some have rows of their own.
fn value(number: u32) -> Vec<u8> {
    number.to_be_bytes().repeat(if number.is_multiple_of(50) { 200 } else { 50 })
}

fn write(store: &mut SqliteStore, work: impl Fn(&mut SqliteStore) -> Result<()>) {
    let mut attempt = || {
        let done = store.begin().and_then(|_| work(store)).and_then(|()| store.commit());
        done.inspect_err(|_| store.roll_back())
    };
    attempt().or_else(|error| if error == Error::mending() { attempt() } else { Err(error) }).unwrap();
}

fn fill(path: &Path, count: u32) -> SqliteStore {
    let mut store = SqliteStore::open(path, None).unwrap();
    write(&mut store, |store| (0..count).try_for_each(|number| store.put(&key(number), value(number))));
    assert!(store.scrub() || store.scrub());
    store
}

#[test]
fn a_start_reads_little_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    drop(fill(&path, 50_000));
    let bytes_read = || -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let before = bytes_read();
    assert_eq!(SqliteStore::open(&path, None).unwrap().get(&key(7)), Ok(Some(value(7).into())));
    let (read, length) = (bytes_read() - before, path.metadata().unwrap().len());
    assert!(read < 2 << 20 && length > 20 << 20, "{read} of {length}");
}

#[test]
fn damage_to_its_index_or_a_lost_page_hides_no_record_and_deletes_no_other() {
    const COUNT: u32 = 5_000;
    let folder = tempfile::tempdir().unwrap();
    let mut store = fill(&folder.path().join("db"), COUNT);
    let some = || (1..COUNT).step_by(20);
    write(&mut store, |store| some().try_for_each(|number| store.put(&key(number), b"old".into())));
    store.scrub();
    // These stay in a batch.
    write(&mut store, |store| some().try_for_each(|number| store.put(&key(number), value(number))));
    let file = std::fs::read(folder.path().join("db")).unwrap();
    assert!(file.len() > 2 << 20);
    let number = |at: usize| usize::from(u16::from_be_bytes([file[at], file[at + 1]]));
    let pages = (PAGE_BYTES..file.len()).step_by(PAGE_BYTES);
    let mut mishaps = Vec::from_iter(pages.clone().step_by(97).map(|page| (page, vec![0; PAGE_BYTES])));
    for page in pages.filter(|page| file[*page] == INDEX_LEAF && number(page + 3) > 0) {
        // The first few are those of the store's own rows, and of the batch.
        for entry in (0..4).chain([number(page + 3) / 2, number(page + 3) - 1]) {
            let start = page + number(page + 8 + 2 * entry);
            let (key_end, id_end) =
                (start + 3 + usize::from(file[start + 2] - 12) / 2, start + usize::from(file[start]));
            mishaps.extend([start + 4, key_end, id_end].map(|at| (at, vec![file[at] ^ 2])));
        }
        mishaps.push((page + 3, (number(page + 3) as u16 - 1).to_be_bytes().into()));
    }
    assert!(mishaps.len() > 40);
    for (index, (at, bytes)) in mishaps.into_iter().enumerate() {
        let (copy, mut damaged) = (tempfile::tempdir().unwrap(), file.clone());
        damaged[at..at + bytes.len()].copy_from_slice(&bytes);
        std::fs::write(copy.path().join("db"), damaged).unwrap();
        let mut store = SqliteStore::open(&copy.path().join("db"), None).unwrap();
        let is_deleted = |number: &u32| index % 2 == 0 && number.is_multiple_of(50);
        let delete = |store: &mut SqliteStore, number| store.delete(&key(number), &key(number + 1));
        write(&mut store, |store| (0..COUNT).filter(is_deleted).try_for_each(|number| delete(store, number)));
        let values = store.range(b"p", b"q", usize::MAX).unwrap();
        assert!(values.into_iter().eq((0..COUNT).filter(|it| !is_deleted(it)).map(value)), "at {at}");
    }
}

#[test]
fn an_earlier_releases_rows_are_all_listed_though_that_takes_several_steps() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/device-2.db"), &path).unwrap();
    let rows = "WITH RECURSIVE numbers(n) AS (VALUES(0) UNION ALL SELECT n + 1 FROM numbers WHERE n < 69999)
        INSERT INTO records SELECT CAST(printf('|%05d', n) AS BLOB), CAST(n AS BLOB) FROM numbers";
    rusqlite::Connection::open(&path).unwrap().execute_batch(rows).unwrap();
    let values = SqliteStore::open(&path, None).unwrap().range(b"|", b"}", usize::MAX).unwrap();
    assert!(values.into_iter().eq((0..70_000).map(|number| number.to_string())));
}
