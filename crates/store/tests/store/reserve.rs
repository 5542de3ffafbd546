//! Whatever a store does on a disk that others keep full, it can still save a revocation.

use std::time::Duration;

use postern_store::{MemoryDisk, Room};
use postern_wire::Entropy;

use crate::owner::Owner;

fn assert_saves(owner: &mut Owner, key: u64, bytes: usize) {
    let point = owner.put(key, bytes);
    owner.pass(Duration::from_millis(500));
    assert!(owner.store.durable() >= point, "record {key} is not saved");
}

/// Freed records come back at a start, and a relay frees them again.
fn restart(disk: &MemoryDisk, before: &Owner) -> Owner {
    disk.kill();
    let mut owner = Owner::on(disk);
    owner.free_where(|key| !before.held.contains_key(&key));
    owner
}

fn full(records: u64, bytes: usize) -> (MemoryDisk, Owner) {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.fill(0..records, bytes);
    owner.pass(Duration::from_secs(10));
    disk.set_capacity(Some(0));
    owner.fill(records..2 * records, bytes);
    assert_eq!(owner.store.room(), Room::Full);
    (disk, owner)
}

#[test]
fn short_files_are_not_swept_into_the_reserve() {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.sorts = true;
    for run in 0..6 {
        owner.fill(run * 100..run * 100 + 28, 1000);
        owner.pass(Duration::from_secs(10));
    }
    disk.set_capacity(Some(0));
    owner.fill(1000..1100, 1000);
    owner.free_where(|key| key % 10 == 0);
    owner.pass(Duration::from_secs(10));
    for key in 2000..2005 {
        owner = restart(&disk, &owner);
        assert_saves(&mut owner, key, 100);
    }
}

#[test]
fn what_dies_thinly_pays_for_what_takes_its_place() {
    let (_, mut owner) = full(20_000, 200);
    for key in (0..20_000).step_by(30) {
        owner.free(key);
        assert_saves(&mut owner, 100_000 + key, 150);
    }
}

#[test]
fn restarts_and_hours_cost_no_reserve() {
    let (disk, mut owner) = full(500, 1000);
    for round in 0..3 {
        (0..17).for_each(|key| assert_saves(&mut owner, 2000 + 100 * round + key, 1000));
        owner = restart(&disk, &owner);
    }
    for key in 3000..3010 {
        assert_saves(&mut owner, key, 100);
        owner.now = owner.now + Duration::from_secs(4000);
        owner.pass(Duration::from_secs(1));
        owner = restart(&disk, &owner);
    }
}

#[test]
fn starts_that_end_after_their_first_commit_cost_no_reserve() {
    let (disk, mut owner) = full(500, 1000);
    assert_saves(&mut owner, 2000, 100);
    owner.store.start_marking();
    for key in 2001..2010 {
        disk.stall(true);
        owner = restart(&disk, &owner);
        assert!(!owner.recovery.is_old && owner.recovery.damaged == 0);
        owner.put(key, 100);
        owner.store.commit();
        disk.finish();
    }
    disk.stall(false);
    let earlier = disk.snapshot();
    owner = restart(&disk, &owner);
    (3000..3040).for_each(|key| assert_saves(&mut owner, key, 1000));
    let (held, opening) = (owner.held.len(), owner.store.opening_mark().unwrap());

    disk.set_capacity(None);
    owner.pass(Duration::from_secs(10));
    disk.lose_power();
    [&disk, &earlier].into_iter().for_each(|disk| disk.set_opening(opening));
    owner = restart(&disk, &owner);
    owner.read_all();
    assert_eq!((owner.held.len(), owner.lost.len(), owner.recovery.is_old), (held, 0, false));
    assert!(Owner::on(&earlier).recovery.is_old);
}

#[test]
fn nor_do_power_cuts_at_any_moment() {
    for seed in 0..100 {
        let ((disk, mut owner), mut dice) = (full(100, 1000), Entropy::from_seed(seed));
        assert_saves(&mut owner, 999, 100);
        owner.free_where(|key| key % 9 == seed % 18);
        let kept = Vec::from_iter(owner.held.keys().copied());
        disk.stall(true);
        for round in 1..20 {
            for step in 0..dice.below(20) {
                owner.put(1000 * round + step, 20);
                owner.pass(Duration::from_millis(10));
                disk.step();
            }
            disk.lose_power();
            owner = restart(&disk, &owner);
        }
        disk.stall(false);
        owner.read_all();
        assert_saves(&mut owner, 100_000 + seed, 100);
        assert!(owner.lost.is_empty() && kept.iter().all(|key| owner.held.contains_key(key)), "seed {seed}");
    }
}
