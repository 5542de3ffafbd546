use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_store::{MemoryDisk, Room};
use postern_wire::Entropy;

use crate::owner::Owner;

/// Works at random on a slow disk. Adds to `safe` each key that is durable, and removes those freed.
fn work(
    owner: &mut Owner,
    disk: &MemoryDisk,
    dice: &mut Entropy,
    next_key: &mut u64,
    safe: &mut BTreeSet<u64>,
) {
    let mut unsynced = BTreeMap::new();
    for _ in 0..dice.below(1500) {
        let some_key = owner.held.range(dice.below(*next_key)..).next().map(|(&key, _)| key);
        match (dice.below(100), some_key) {
            (0..25, _) if owner.store.room() == Room::Plenty => {
                let most = if dice.below(100) == 0 { 100_000 } else { 3_000 };
                unsynced.insert(*next_key, owner.put(*next_key, 8 + dice.below(most) as usize));
                *next_key += 1;
            }
            (25..42, Some(key)) => {
                owner.free(key);
                unsynced.remove(&key);
                safe.remove(&key);
            }
            (42..47, Some(key)) => owner.read(key),
            (47..75, _) => (0..dice.below(8)).for_each(|_| _ = disk.step()),
            (75, _) => disk.set_capacity((dice.below(4) == 0).then_some(0)),
            _ => {
                owner.now = owner.now + Duration::from_millis(dice.below(200));
                owner.turn();
                let durable = owner.store.durable();
                safe.extend(
                    unsynced.extract_if(.., |_, sync_point| *sync_point <= durable).map(|(key, _)| key),
                );
            }
        }
    }
}

/// Returns the bytes moved, the torn writes met, and the files at the end.
fn crash_repeatedly(seed: u64) -> (u64, u64, String) {
    let (disk, mut dice) = (MemoryDisk::new(seed), Entropy::from_seed(!seed));
    let (mut safe, mut next_key, mut moved, mut torn) = (BTreeSet::new(), 0, 0, 0);
    for _ in 0..8 {
        let mut owner = Owner::on(&disk);
        owner.sorts = seed % 2 == 1;
        assert_eq!(owner.recovery.damaged, 0, "seed {seed}: a crash is no damage");
        let missing: Vec<_> = safe.iter().filter(|key| !owner.held.contains_key(key)).collect();
        assert!(missing.is_empty(), "seed {seed}: durable records {missing:?} are gone");
        safe = owner.held.keys().copied().collect();
        if dice.below(2) == 0 {
            owner.read_all();
        }
        disk.stall(true);
        work(&mut owner, &disk, &mut dice, &mut next_key, &mut safe);
        assert_eq!((&owner.failure, owner.lost.len(), owner.damage_events), (&None, 0, 0), "seed {seed}");
        moved += owner.moved_bytes;
        torn += owner.recovery.torn;
        if dice.below(3) == 0 {
            disk.kill()
        } else {
            disk.lose_power()
        }
        disk.stall(false);
    }
    (moved, torn, format!("{:?}", disk.files()))
}

#[test]
fn what_was_durable_survives_any_crash() {
    let seeds = std::env::var("POSTERN_SEEDS").map_or(150, |count| count.parse().unwrap());
    let runs: Vec<_> = (0..seeds).map(crash_repeatedly).collect();
    assert!(runs.iter().any(|run| run.0 > 0), "no run cleaned a segment");
    assert!(runs.iter().any(|run| run.1 > 0), "no run tore a write");
}

#[test]
fn a_run_replays_from_its_seed() {
    assert_eq!(crash_repeatedly(7), crash_repeatedly(7));
}

#[test]
fn what_an_open_shows_survives_a_power_loss() {
    let mut shown_unsynced = 0;
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        let mut owner = Owner::on(&disk);
        disk.stall(true);
        (0..5).for_each(|key| _ = owner.put(key, 500));
        owner.store.commit();
        disk.kill();
        let shown = Owner::on(&disk).held;
        disk.lose_power();
        assert_eq!(Owner::on(&disk).held, shown);
        shown_unsynced += shown.len();
    }
    assert!(shown_unsynced > 0);
}

#[test]
fn a_segment_outlives_the_record_that_frees_it_being_unsynced() {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.fill(0..100, 1000);
    owner.pass(Duration::from_secs(1));
    owner.put(100, 50);
    owner.free_where(|key| key < 100);
    for _ in 0..20 {
        owner.now = owner.now + Duration::from_millis(50);
        assert!(owner.store.poll(owner.now).is_none());
    }
    disk.lose_power();
    assert!(Owner::on(&disk).held.into_keys().eq(0..100));
}

#[test]
fn nothing_becomes_durable_after_a_failed_sync() {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    disk.fail_syncs(true);
    let sync_point = owner.put(0, 100);
    owner.pass(Duration::from_secs(1));
    disk.fail_syncs(false);
    owner.pass(Duration::from_secs(5));
    assert!(owner.store.durable() < sync_point);
    assert!(owner.failure.unwrap().contains("cannot sync"));
}
