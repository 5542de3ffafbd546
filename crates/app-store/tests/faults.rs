//! The store on a disk that loses power, fills up and changes bytes. `crates/device/tests/rules/storage.rs` has the
//! tests that it shares with the other stores.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use postern_app_store::{Files, Medium, Vault};
use postern_device_core::{Error, MemoryStore, Result, Store};
use postern_wire::Entropy;

const KEY: &[u8; 32] = &[1; 32];
const SECTOR: usize = 512;
const BLOCK: usize = 4_096;

#[derive(Clone, Default)]
struct Disk(Arc<Mutex<Platters>>);

#[derive(Clone, Default)]
struct Platters {
    written: [Vec<u8>; 2],
    synced: [Vec<u8>; 2],
    capacity: Option<usize>,
    /// The power goes after so many more writes, resizes and syncs.
    steps_left: Option<u64>,
    /// Where each file has a block that takes no read, and no write of a part of it.
    bad_block: [Option<usize>; 2],
}

struct File(Disk, usize);

impl Disk {
    fn platters(&self) -> MutexGuard<'_, Platters> {
        self.0.lock().unwrap()
    }

    fn files(&self) -> Files {
        [0, 1].map(|index| Box::new(File(self.clone(), index)) as _)
    }

    fn with_vault() -> (Self, Vault) {
        let disk = Self::default();
        let vault = Vault::create(disk.files(), KEY, b"salt").unwrap();
        (disk, vault)
    }

    fn open(&self) -> Result<Vault> {
        Vault::open(self.files(), KEY)
    }

    fn used(&self) -> usize {
        self.platters().written.iter().map(Vec::len).sum()
    }

    fn leave_free(&self, bytes: usize) {
        self.platters().capacity = Some(self.used() + bytes);
    }

    fn copy(&self) -> Self {
        Self(Arc::new(self.platters().clone().into()))
    }

    /// Each sector that is not synced lasts or not, and so does the size.
    fn restart(&self, entropy: &mut Entropy) {
        let Platters { written, synced, steps_left, .. } = &mut *self.platters();
        for (written, synced) in written.iter_mut().zip(synced) {
            if entropy.below(2) == 0 {
                synced.resize(written.len(), 0);
            }
            for (old, new) in synced.chunks_mut(SECTOR).zip(written.chunks(SECTOR)) {
                let length = old.len().min(new.len());
                if entropy.below(4) > 0 {
                    old[..length].copy_from_slice(&new[..length]);
                }
            }
            written.clone_from(synced);
        }
        *steps_left = None;
    }
}

impl Platters {
    fn step(&mut self) -> io::Result<()> {
        let left = self.steps_left.map(|left| left.checked_sub(1).ok_or(io::Error::other("no power")));
        self.steps_left = left.transpose()?;
        Ok(())
    }

    fn resize(&mut self, file: usize, size: usize) -> io::Result<()> {
        self.step()?;
        if size > self.written[file].len()
            && self.capacity.is_some_and(|capacity| size + self.written[1 - file].len() > capacity)
        {
            return Err(ErrorKind::StorageFull.into());
        }
        self.written[file].resize(size, 0);
        self.bad_block[file].take_if(|start| size <= *start);
        Ok(())
    }

    fn touch(&self, file: usize, at: usize, length: usize) -> io::Result<()> {
        let is_bad = self.bad_block[file].is_some_and(|start| at < start + BLOCK && start < at + length);
        if is_bad { Err(io::Error::other("a bad block")) } else { Ok(()) }
    }
}

impl Medium for File {
    fn size(&mut self) -> io::Result<u64> {
        Ok(self.0.platters().written[self.1].len() as u64)
    }

    fn read_at(&mut self, at: u64, into: &mut [u8]) -> io::Result<()> {
        self.0.platters().touch(self.1, at as usize, into.len())?;
        let file = &self.0.platters().written[self.1];
        into.copy_from_slice(
            file.get(at as usize..at as usize + into.len()).ok_or(ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write_at(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut platters, end) = (self.0.platters(), at as usize + bytes.len());
        platters.bad_block[self.1].take_if(|start| at as usize <= *start && *start + BLOCK <= end);
        platters.touch(self.1, at as usize, bytes.len())?;
        let size = platters.written[self.1].len().max(end);
        platters.resize(self.1, size)?;
        platters.written[self.1][at as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn resize(&mut self, size: u64) -> io::Result<()> {
        self.0.platters().resize(self.1, size as usize)
    }

    fn sync(&mut self) -> io::Result<()> {
        let platters = &mut *self.0.platters();
        platters.step()?;
        platters.synced[self.1].clone_from(&platters.written[self.1]);
        Ok(())
    }
}

fn transact(store: &mut dyn Store, work: impl FnOnce(&mut dyn Store) -> Result<()>) -> Result<()> {
    store.begin()?;
    work(store).and_then(|()| store.commit()).inspect_err(|_| store.roll_back())
}

fn play(store: &mut dyn Store, seed: u64) -> Result<()> {
    let mut entropy = Entropy::from_seed(seed);
    transact(store, |store| {
        (0..=entropy.below(4)).try_for_each(|_| {
            let (key, length) = (entropy.below(12) as u8, [1, 30, 700, 6_000][entropy.below(4) as usize]);
            match entropy.below(4) {
                0 => store.delete(&[key], &[key + 2]),
                _ => store.put(&[key], [key, entropy.below(256) as u8].repeat(length)),
            }
        })
    })
}

fn all(store: &mut dyn Store) -> Vec<Bytes> {
    store.range(&[0], &[255], usize::MAX).unwrap()
}

#[test]
fn power_cuts_and_a_full_disk_lose_no_commit_and_leave_no_half_of_one() {
    let (mut cuts, mut refusals) = (0, 0);
    for seed in 0..150 {
        let ((disk, mut vault), mut entropy) = (Disk::with_vault(), Entropy::from_seed(seed));
        let mut model = MemoryStore::new();
        if seed % 2 == 0 {
            disk.leave_free(30_000 + entropy.below(80_000) as usize);
        }
        for _ in 0..80 {
            let (turn, mut next) = (entropy.number(), model.snapshot());
            disk.platters().steps_left = (entropy.below(3) == 0).then(|| entropy.below(22));
            let outcome = match entropy.below(6) {
                0 => vault.compact(),
                _ => play(&mut next, turn).and_then(|()| play(&mut vault.shelf(0), turn)),
            };
            // Also while it mends what the last cut has left.
            while disk.platters().steps_left == Some(0) {
                cuts += 1;
                disk.restart(&mut entropy);
                disk.platters().steps_left = Some(entropy.below(12));
                vault = disk.open().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            }
            let found = all(&mut vault.shelf(0));
            refusals += usize::from(outcome == Err(Error::DiskFull));
            if outcome.is_ok() || outcome != Err(Error::DiskFull) && found == all(&mut next) {
                model = next;
            }
            assert!(found == all(&mut model), "seed {seed}: {outcome:?}");
        }
    }
    assert!(cuts > 1_000 && refusals > 100, "{cuts} cuts and {refusals} refusals");
}

#[test]
fn damage_in_one_file_is_mended_and_in_both_is_never_taken_for_data() {
    let (sound, vault) = Disk::with_vault();
    (0..12).for_each(|seed| play(&mut vault.shelf(0), seed).unwrap());
    let rows = all(&mut vault.shelf(0));
    for at in (0..sound.used() / 2).step_by(53) {
        for first in [0, 1] {
            let disk = sound.copy();
            for file in [first, 1 - first] {
                disk.platters().written[file][at] ^= 0x80;
                let vault = disk.open().unwrap();
                assert!(all(&mut vault.shelf(0)) == rows, "byte {at}");
                transact(&mut vault.shelf(1), |store| store.put(b"a", Vec::new())).unwrap();
            }
        }
        let disk = sound.copy();
        disk.platters().written[0][at] ^= 0x80;
        disk.open().unwrap().compact().unwrap();
        assert!(all(&mut disk.open().unwrap().shelf(0)) == rows, "byte {at}");

        let disk = sound.copy();
        disk.platters().written.iter_mut().for_each(|file| file[at] ^= 0x80);
        let damaged = disk.platters().written.clone();
        match disk.open().and_then(|vault| vault.shelf(0).range(&[0], &[255], usize::MAX)) {
            Ok(found) => assert!(found == rows, "byte {at}"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "byte {at}: {error}"),
        }
        assert!(disk.platters().written == damaged, "byte {at}");
    }
}

#[test]
fn a_bad_block_in_one_file_is_left_behind_and_in_both_costs_nothing_once_it_reads_again() {
    let (sound, vault) = Disk::with_vault();
    transact(&mut vault.shelf(0), |store| store.put(b"long", vec![7; 150_000])).unwrap();
    (0..12).for_each(|seed| play(&mut vault.shelf(0), seed).unwrap());
    let rows = all(&mut vault.shelf(0));
    for at in (0..sound.used() / 2).step_by(BLOCK) {
        for file in [0, 1] {
            let disk = sound.copy();
            disk.platters().bad_block[file] = Some(at);
            let vault = disk.open().unwrap();
            assert!(all(&mut vault.shelf(0)) == rows, "byte {at}");
            transact(&mut vault.shelf(1), |store| store.put(b"a", Vec::new())).unwrap();
            vault.compact().unwrap();
            assert_eq!(disk.platters().bad_block, [None; 2]);
            assert!(all(&mut disk.open().unwrap().shelf(0)) == rows, "byte {at}");
        }
        let disk = sound.copy();
        disk.platters().bad_block = [Some(at); 2];
        let tried = disk.open().and_then(|vault| vault.compact());
        assert!(matches!(tried, Ok(()) | Err(Error::Io(_))), "byte {at}: {tried:?}");
        disk.platters().bad_block = [None; 2];
        assert!(all(&mut disk.open().unwrap().shelf(0)) == rows, "byte {at}");
    }
}

#[test]
fn each_file_makes_up_for_a_bad_block_in_the_other() {
    let (sound, vault) = Disk::with_vault();
    for key in 0..200 {
        transact(&mut vault.shelf(0), |store| store.put(&[key], vec![key; 100])).unwrap();
    }
    let (rows, size) = (all(&mut vault.shelf(0)), sound.used() / 2);
    for first in (0..size).step_by(BLOCK) {
        // One frame may lie in two neighbours.
        for second in (0..size).step_by(BLOCK).filter(|it| it.abs_diff(first) > BLOCK) {
            let disk = sound.copy();
            disk.platters().bad_block = [Some(first), Some(second)];
            let vault = disk.open().unwrap_or_else(|error| panic!("bytes {first} and {second}: {error}"));
            assert!(all(&mut vault.shelf(0)) == rows, "bytes {first} and {second}");
            let written = transact(&mut vault.shelf(1), |store| store.put(b"a", Vec::new()));
            assert_eq!(written.and_then(|()| vault.compact()), Ok(()), "bytes {first} and {second}");
            assert!(all(&mut disk.open().unwrap().shelf(0)) == rows, "bytes {first} and {second}");
        }
    }
}

#[test]
fn a_long_value_with_a_bad_block_in_one_file_and_noise_in_the_other_is_mended() {
    let (sound, vault) = Disk::with_vault();
    transact(&mut vault.shelf(0), |store| store.put(b"long", vec![7; 20 * BLOCK])).unwrap();
    let (rows, size) = (all(&mut vault.shelf(0)), sound.used() / 2 / BLOCK * BLOCK);
    // Both lie in the reserve, or in the value.
    for (start, file) in [2 * BLOCK, size - 12 * BLOCK].into_iter().flat_map(|at| [(at, 0), (at, 1)]) {
        let disk = sound.copy();
        disk.platters().bad_block[file] = Some(start);
        disk.platters().written[1 - file][start + 6 * BLOCK] ^= 1;
        let vault = disk.open().unwrap();
        assert!(all(&mut vault.shelf(0)) == rows, "byte {start} of file {file}");
        let written = transact(&mut vault.shelf(1), |store| store.put(b"a", Vec::new()));
        assert_eq!(written.and_then(|()| vault.compact()), Ok(()), "byte {start} of file {file}");
        assert!(all(&mut disk.open().unwrap().shelf(0)) == rows, "byte {start} of file {file}");
    }
}

/// app-734
#[test]
fn a_block_that_is_bad_in_one_file_and_wrong_in_the_other_stops_no_write() {
    let (sound, vault) = Disk::with_vault();
    transact(&mut vault.shelf(0), |store| store.put(b"long", vec![7; 20 * BLOCK])).unwrap();
    transact(&mut vault.shelf(0), |store| store.put(b"short", vec![8])).unwrap();
    let (rows, size) = (all(&mut vault.shelf(0)), sound.used() / 2 / BLOCK * BLOCK);
    for (start, file) in [2 * BLOCK, size - 12 * BLOCK].into_iter().flat_map(|at| [(at, 0), (at, 1)]) {
        let disk = sound.copy();
        disk.platters().bad_block[file] = Some(start);
        disk.platters().written[1 - file][start + 100] ^= 1;
        let vault = disk.open().unwrap();
        transact(&mut vault.shelf(1), |store| store.put(b"a", vec![9])).unwrap();
        // The value is whole if the block reads again.
        let recovered = disk.copy();
        recovered.platters().bad_block[file] = None;
        assert!(all(&mut recovered.open().unwrap().shelf(0)) == rows, "byte {start} of file {file}");
        vault.compact().unwrap();
        let vault = disk.open().unwrap();
        assert_eq!(
            [(0, &b"short"[..]), (1, b"a")].map(|(at, key)| vault.shelf(at).get(key).unwrap().unwrap()[0]),
            [8, 9]
        );
    }
}

#[test]
fn a_disk_with_no_byte_free_still_deletes_and_so_makes_room() {
    let (disk, vault) = Disk::with_vault();
    let mut store = vault.shelf(0);
    let put = |store: &mut dyn Store, key| transact(store, |store| store.put(&[key], vec![key; 100_000]));
    (0..3).for_each(|key| put(&mut store, key).unwrap());
    vault.compact().unwrap();
    disk.leave_free(0);
    assert_eq!(put(&mut store, 3), Err(Error::DiskFull));
    assert!(store.room().unwrap() < 100);
    transact(&mut store, |store| store.delete(&[0], &[2])).unwrap();
    assert!(store.room().unwrap() > 10_000);
    put(&mut store, 3).unwrap();
    assert_eq!(all(&mut disk.open().unwrap().shelf(0)), [vec![2; 100_000], vec![3; 100_000]]);
}

#[test]
fn a_log_that_is_scrubbed_stays_near_the_size_of_its_rows() {
    let (disk, vault) = Disk::with_vault();
    let mut store = vault.shelf(0);
    for seed in 0..1_000 {
        play(&mut store, seed).unwrap();
        assert!(store.scrub());
        // Each of two files may grow to twice its rows and its reserve of 256 KiB, and by 256 KiB of garbage.
        let (used, rows) = (disk.used(), all(&mut store).iter().map(|it| it.len()).sum::<usize>());
        assert!(used < (4 * rows + ((1_536 + 32) << 10)).min(2 << 20), "{used} bytes for rows of {rows}");
    }
}

#[test]
fn transactions_on_two_shelves_last_together_or_not_at_all() {
    let (disk, vault) = Disk::with_vault();
    let both = |length| {
        vault.at_once(|| {
            transact(&mut vault.shelf(0), |store| store.put(b"a", vec![0; length / 1_000]))?;
            transact(&mut vault.shelf(1), |store| store.put(b"b", vec![1]).and(Err(Error::Busy))).ok();
            transact(&mut vault.shelf(1), |store| store.put(b"a", vec![1; length]))
        })
    };
    disk.leave_free(10_000);
    assert_eq!([both(1_000), both(20_000)], [Ok(()), Err(Error::DiskFull)]);
    for vault in [&vault, &disk.open().unwrap()] {
        assert_eq!([0, 1].map(|shelf| all(&mut vault.shelf(shelf))), [[vec![0]], [vec![1; 1_000]]]);
    }
}

#[test]
fn a_store_is_never_made_over_another_until_that_is_erased() {
    let (disk, _) = Disk::with_vault();
    assert_eq!(Vault::label(disk.files()), Ok(Some(b"salt".to_vec())));
    assert_eq!(Vault::create(disk.files(), KEY, b"").err(), Some(Error::AlreadyJoined));
    Vault::erase(disk.files()).unwrap();
    assert_eq!((disk.used(), Vault::label(disk.files())), (0, Ok(None)));
}

#[test]
fn a_later_format_in_either_file_is_refused_and_left_alone() {
    let (disk, _) = Disk::with_vault();
    let mut header = b"postern app store 2\n".to_vec();
    header.resize(4_096 - 32, 0);
    header.extend(postern_wire::Hash::of(&[&header]).0);
    disk.platters().written[1].clone_from(&header);
    assert!(matches!(disk.open(), Err(Error::Damaged(_))));
    assert_eq!(disk.platters().written[1], header);
}

#[test]
fn a_transaction_that_keeps_within_the_room_fits() {
    let (disk, vault) = Disk::with_vault();
    disk.leave_free(3 << 20);
    let fill = |store: &mut dyn Store| {
        (0..100).try_for_each(|key| {
            if store.room()? > 200_000 { store.put(&[key], vec![0; 100_000]) } else { Ok(()) }
        })
    };
    // Only a refusal makes it look.
    assert_eq!(transact(&mut vault.shelf(0), fill), Err(Error::DiskFull));
    assert_eq!(transact(&mut vault.shelf(0), fill), Ok(()));
    assert!(all(&mut vault.shelf(0)).len() > 5);
}

#[test]
fn a_full_disk_still_takes_what_is_no_bundle() {
    let (disk, vault) = Disk::with_vault();
    assert!(vault.shelf(0).scrub());
    disk.leave_free(0);
    let put = |store: &mut dyn Store, key| transact(store, |store| store.put(&[key], vec![0; 10_000]));
    assert_eq!(put(&mut vault.shelf(0), 0), Err(Error::DiskFull));
    assert!(vault.shelf(0).scrub());
    put(&mut vault.shelf(0), 200).unwrap();

    // A new start must not hand the reserve out either.
    let mut store = disk.open().unwrap().shelf(0);
    store.scrub();
    let mut keys = 0..;
    while store.room().unwrap() > 10_000 {
        put(&mut store, keys.next().unwrap()).unwrap();
    }
    keys.take(4).for_each(|key| put(&mut store, key).unwrap());
}

/// More than a file gets from the other in one write.
fn put_photo(vault: Vault) -> Result<()> {
    transact(&mut vault.shelf(0), |store| store.put(&[0], vec![0; 1_100_000]))
}

/// The disk after each moment at which a start and then `work` can be killed.
fn kills(disk: &Disk, work: fn(Vault) -> Result<()>) -> Vec<Disk> {
    let killed_after = |steps| {
        let disk = disk.copy();
        disk.platters().steps_left = Some(steps);
        disk.open().and_then(work).ok();
        let steps_left = disk.platters().steps_left.take();
        (steps_left == Some(0)).then_some(disk)
    };
    (0..).map_while(killed_after).collect()
}

#[test]
fn kills_in_a_long_write_in_its_mending_and_in_the_next_write_leave_a_store() {
    let write = |vault: Vault| transact(&mut vault.shelf(0), |store| store.put(&[1], vec![1; 9_000]));
    let mending = kills(&Disk::with_vault().0, put_photo).into_iter().flat_map(|it| kills(&it, |_| Ok(())));
    for disk in mending.flat_map(|it| kills(&it, write)) {
        disk.open().unwrap();
    }
}

#[test]
fn a_compaction_that_is_killed_leaves_two_copies_after_the_next_start() {
    let (before, vault) = Disk::with_vault();
    put_photo(vault).unwrap();
    for disk in kills(&before, |vault| vault.compact()) {
        disk.open().unwrap();
        let [first, second] = &disk.platters().written;
        assert!(first == second);
    }
}

#[test]
fn a_move_that_grows_is_refused_unless_both_files_can_follow() {
    let (disk, vault) = Disk::with_vault();
    let mut store = vault.shelf(0);
    transact(&mut store, |store| store.put(&[0], vec![0; 100_000])).unwrap();
    assert!(store.scrub());
    let grow = |store: &mut dyn Store| store.delete(&[0], &[1]).and(store.put(&[1], vec![1; 600_000]));
    disk.leave_free(550_000);
    let refused = transact(&mut store, grow);
    store.scrub();
    // As a revocation must.
    assert_eq!(transact(&mut store, |store| store.put(&[2], vec![2; 300])), Ok(()));
    assert_eq!(refused, Err(Error::DiskFull));

    disk.leave_free(1_050_000);
    transact(&mut store, grow).unwrap();
    let [first, second] = &disk.platters().written;
    assert!(first == second);
}

#[test]
fn an_erasing_that_is_cut_short_leaves_the_whole_store_or_none_of_it() {
    let (before, vault) = Disk::with_vault();
    (0..12).for_each(|seed| play(&mut vault.shelf(0), seed).unwrap());
    for (steps, seed) in (0..10).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
        let disk = before.copy();
        disk.platters().steps_left = Some(steps);
        Vault::erase(disk.files()).ok();
        disk.restart(&mut Entropy::from_seed(seed));
        match Vault::label(disk.files()).unwrap() {
            Some(_) => {
                assert!(steps < 2 && all(&mut disk.open().unwrap().shelf(0)) == all(&mut vault.shelf(0)))
            }
            None => assert_eq!(disk.used(), 0),
        }
    }
}

#[test]
fn room_for_a_file_is_known_before_any_write_has_failed() {
    let (disk, vault) = Disk::with_vault();
    disk.leave_free(3 << 20);
    assert_eq!([1 << 20, 4 << 20].map(|bytes| vault.shelf(0).has_room_for(bytes)), [Ok(true), Ok(false)]);
}

#[test]
fn a_try_for_room_that_loses_power_leaves_the_store_whole_and_no_longer() {
    let (before, vault) = Disk::with_vault();
    (0..12).for_each(|seed| play(&mut vault.shelf(0), seed).unwrap());
    for (steps, seed) in (0..20).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
        let disk = before.copy();
        let mut store = disk.open().unwrap().shelf(0);
        disk.platters().steps_left = Some(steps);
        store.has_room_for(before.used() as u64 / 2).ok();
        disk.restart(&mut Entropy::from_seed(seed));
        assert!(all(&mut disk.open().unwrap().shelf(0)) == all(&mut vault.shelf(0)));
        assert_eq!(disk.used(), before.used());
    }
}
