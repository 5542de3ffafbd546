//! Only proof of damage costs a record.

use std::time::Duration;

use postern_store::{Config, Disk, Lane, MemoryDisk, Op, Store};
use rustix::io::Errno;

use crate::owner::Owner;

const RECORDS: u64 = 150;
const ERRORS: [Errno; 7] =
    [Errno::ACCESS, Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::STALE, Errno::IO, Errno::NOENT];

type Begin = fn(&mut Owner);

fn filled() -> (MemoryDisk, Owner) {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.fill(0..RECORDS, 1000);
    owner.pass(Duration::from_secs(6));
    (disk, owner)
}

#[test]
fn no_reader_takes_an_error_for_damage() {
    let readers: [(&str, Begin); 4] = [
        ("reads", |owner| (0..RECORDS).for_each(|key| owner.read(key))),
        ("sorting", |owner| owner.sorts = true),
        ("sweeps", |owner| owner.free_where(|key| key % 3 > 0)),
        ("the scrub", |_| {}),
    ];
    for (error, seconds) in ERRORS.into_iter().flat_map(|error| [(error, 3), (error, 100)]) {
        // A file that stays away is lost.
        for (name, begin) in readers.into_iter().filter(|_| (error, seconds) != (Errno::NOENT, 100)) {
            let (disk, mut owner) = filled();
            disk.fail_reads(Some(error.raw_os_error()));
            begin(&mut owner);
            let held = owner.held.len();
            owner.pass(Duration::from_secs(seconds));
            disk.fail_reads(None);
            owner.pass(Duration::from_secs(20));
            owner.read_all();
            let outcome = (owner.held.len(), owner.lost.len(), owner.failure);
            assert_eq!(outcome, (held, 0, None), "{name}, {error} for {seconds} s");
        }
    }
}

#[test]
fn a_start_that_cannot_read_fails_and_loses_nothing() {
    for error in ERRORS {
        let (disk, _) = filled();
        disk.fail_reads(Some(error.raw_os_error()));
        assert!(Store::open(Box::new(disk.clone()), Config::tiny(), |_, _| ()).is_err());
        disk.fail_reads(None);
        assert_eq!(Owner::on(&disk).held.len() as u64, RECORDS);
    }
}

#[test]
fn a_file_that_stays_away_is_written_off() {
    let (mut disk, mut owner) = filled();
    owner.turn();
    let (file, _) = disk.files().into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    disk.submit(Lane::Bulk, 0, vec![Op::Remove { file }]);
    assert_eq!(disk.wait().job, 0);
    owner.read_all();
    assert!((1..=32).contains(&owner.lost.len()));
}
