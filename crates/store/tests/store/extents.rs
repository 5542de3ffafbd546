//! A drain takes its records from extents that it reads once.

use std::time::Duration;

use postern_store::{MemoryDisk, Prefetch};

use crate::owner::Owner;

const RECORDS: u64 = 1_000;
const AT_ONCE: u64 = 100;

fn filled(disk: &MemoryDisk) -> Owner {
    let mut owner = Owner::on(disk);
    owner.fill(0..RECORDS, 100);
    owner.pass(Duration::from_secs(1));
    owner
}

/// Returns how many reads it has taken. The owner checks each record.
fn drain(owner: &mut Owner, pause: Duration) -> u64 {
    let (mut plan, before) = (Prefetch::of(owner.held.values().copied()), owner.store.read_load().started);
    for key in 0..RECORDS {
        owner.store.prefetch(&mut plan, owner.held[&key]);
        owner.read(key);
        if (key + 1) % AT_ONCE == 0 {
            (0..3).for_each(|_| owner.turn());
            assert!(owner.reads.is_empty());
            owner.pass(pause);
        }
    }
    owner.store.read_load().started - before
}

#[test]
fn a_quick_drain_reads_each_extent_once_and_a_slow_one_keeps_none() {
    let mut owner = filled(&MemoryDisk::new(1));
    let [quick, slow] = [0, 2].map(|pause| drain(&mut owner, Duration::from_secs(pause)));
    assert!(quick <= 6 && slow > RECORDS / AT_ONCE && owner.lost.is_empty(), "{quick} and {slow} reads");
}

#[test]
fn damage_in_an_extent_costs_only_its_record() {
    for key in [AT_ONCE / 2, 3 * AT_ONCE / 2] {
        let disk = MemoryDisk::new(1);
        let mut owner = filled(&disk);
        let record = crate::owner::contents(key, 100);
        for (file, _) in disk.files() {
            disk.edit(&file, |data| {
                data.windows(100).position(|it| it == record).map(|at| data[at + 99] ^= 1)
            });
        }
        drain(&mut owner, Duration::ZERO);
        assert_eq!(owner.lost, [key].into());
    }
}
