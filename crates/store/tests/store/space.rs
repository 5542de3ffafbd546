use std::time::Duration;

use postern_store::{Config, MemoryDisk, Room};

use crate::owner::Owner;

const SEGMENT_BYTES: u64 = 32 << 10;
/// The active segment, the reserve and one more.
const IDLE_BYTES: u64 = 4 * SEGMENT_BYTES;
/// A segment holds 32 of these, with or without a few stamps among them.
const RECORD_BYTES: usize = 990;

fn loaded(config: &Config, records: u64) -> (MemoryDisk, Owner) {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::open(disk.clone(), config);
    owner.fill(0..records, RECORD_BYTES);
    owner.pass(Duration::from_secs(6));
    assert_eq!(owner.store.disk_bytes(), disk.used_bytes());
    (disk, owner)
}

#[test]
fn a_mostly_dead_store_shrinks_at_once() {
    let (disk, mut owner) = loaded(&Config::tiny(), 3000);
    owner.put(5000, 300_000);
    owner.free_where(|key| key % 100 != 1);
    owner.pass(Duration::from_secs(8));
    assert!(disk.used_bytes() <= IDLE_BYTES + 2 * SEGMENT_BYTES);
    owner.read_all();
    assert_eq!((owner.held.len(), owner.lost.len()), (30, 0));
}

#[test]
fn a_scattered_tenth_comes_back_in_ten_minutes_but_not_in_a_hurry() {
    let config = Config { clean_patience: Config::default().clean_patience, ..Config::tiny() };
    let (disk, mut owner) = loaded(&config, 3000);
    let before = disk.used_bytes() - IDLE_BYTES;
    owner.purge_where(|key| key % 10 == 0);
    owner.pass(Duration::from_secs(170));
    assert_eq!(owner.moved_bytes, 0);
    owner.pass(Duration::from_secs(130));
    assert!(owner.moved_bytes < before / 2);
    owner.pass(Duration::from_secs(300));
    assert!(disk.used_bytes() - IDLE_BYTES <= before * 91 / 100);
    assert!(owner.moved_bytes <= (2700 + 32) * RECORD_BYTES as u64, "only one segment moves twice");
}

#[test]
fn a_thin_purge_comes_back_too_but_as_few_ordinary_deaths_move_nothing() {
    let config = Config { clean_patience: Config::default().clean_patience, ..Config::tiny() };
    let (disk, mut owner) = loaded(&config, 6400);
    let before = disk.used_bytes();
    owner.free_where(|key| key % 32 == 0);
    owner.pass(Duration::from_secs(600));
    assert_eq!(owner.moved_bytes, 0);
    owner.purge_where(|key| key % 32 == 1);
    owner.pass(Duration::from_secs(170));
    assert_eq!(owner.moved_bytes, 0, "the patience counts from the purge");
    owner.pass(Duration::from_secs(430));
    let returned = (before - disk.used_bytes()) / SEGMENT_BYTES;
    assert!(returned >= 400 / 32, "{returned} segments");
    owner.read_all();
    assert_eq!((owner.held.len(), owner.lost.len()), (6000, 0));
}

#[test]
fn a_full_disk_keeps_room_for_what_must_be_written() {
    let (disk, mut owner) = loaded(&Config::tiny(), 500);
    disk.set_capacity(Some(0));
    assert!(owner.fill(500..1000, 1000) < 1000);
    for key in 2000..2040 {
        owner.put(key, 1000);
    }
    owner.pass(Duration::from_secs(1));
    assert_eq!((owner.store.durable(), owner.store.room()), (owner.store.sync_point(), Room::Full));

    disk.lose_power();
    let mut owner = Owner::on(&disk);
    let sync_point = owner.put(3000, 100);
    owner.pass(Duration::from_secs(1));
    assert!(owner.store.durable() >= sync_point, "the reserve outlasts a restart");

    // Cleaning makes room though the others take every byte that is given back.
    owner.free_where(|key| key % 3 == 0);
    owner.pass(Duration::from_secs(10));
    assert_eq!(owner.store.room(), Room::Plenty);
    owner.read_all();
    assert!(owner.lost.is_empty());
}

#[test]
fn a_store_recovers_when_others_free_the_disk() {
    let (disk, mut owner) = loaded(&Config::tiny(), 10);
    disk.set_capacity(Some(0));
    let sync_point = (10..300).map(|key| owner.put(key, 1000)).last().unwrap();
    owner.pass(Duration::from_secs(5));
    assert!(owner.store.durable() < sync_point && owner.store.room() == Room::Full);
    disk.set_capacity(None);
    owner.pass(Duration::from_secs(2));
    assert_eq!((owner.store.durable(), owner.store.room(), owner.failure), (sync_point, Room::Plenty, None));
}

#[test]
fn a_record_longer_than_a_segment_can_use_the_reserve() {
    let (disk, mut owner) = loaded(&Config::tiny(), 10);
    disk.set_capacity(Some(disk.used_bytes()));
    let sync_point = owner.put(10, 50_000);
    owner.pass(Duration::from_secs(1));
    assert_eq!(owner.store.durable(), sync_point);
}

#[test]
fn the_budget_bounds_the_store() {
    let config = Config { disk_bytes_max: 20 * SEGMENT_BYTES, ..Config::tiny() };
    let (disk, mut owner) = loaded(&config, 3000);
    assert_eq!(owner.store.room(), Room::Full);
    assert!((17 * SEGMENT_BYTES..=config.disk_bytes_max).contains(&disk.used_bytes()));
    owner.free_where(|key| key % 4 == 0);
    owner.pass(Duration::from_secs(2));
    assert_eq!(owner.store.room(), Room::Plenty);
}

#[test]
fn a_full_disk_does_not_wait_for_its_segments_to_age() {
    let config = Config { disk_bytes_max: 20 * SEGMENT_BYTES, ..Config::tiny() };
    let mut owner = Owner::open(MemoryDisk::new(1), &config);
    owner.fill(0..3000, RECORD_BYTES);
    assert_eq!(owner.store.room(), Room::Full);
    owner.free_where(|key| key % 2 == 0);
    owner.pass(Duration::from_secs(1));
    assert_eq!(owner.store.room(), Room::Plenty);
}

#[test]
fn a_stalled_disk_makes_the_store_busy() {
    let (disk, mut owner) = loaded(&Config::tiny(), 10);
    disk.stall(true);
    owner.fill(10..400, 1000);
    assert_eq!(owner.store.room(), Room::Busy);
    disk.stall(false);
    owner.pass(Duration::from_secs(2));
    assert_eq!(owner.store.room(), Room::Plenty);
}

#[test]
fn thin_segments_are_named_once_and_only_as_many_as_the_reserve_can_take() {
    let (_, mut owner) = loaded(&Config::tiny(), 3000);
    assert_eq!(owner.store.take_thin_segments(0), []);
    owner.free_where(|key| key % 16 != 0);
    assert_eq!(owner.store.take_thin_segments(3000), []);
    let (first, second) = (owner.store.take_thin_segments(100), owner.store.take_thin_segments(100));
    assert!(!first.is_empty() && first.last() < second.first());
    let live = owner.held.values().filter(|at| first.contains(&at.segment())).count();
    assert!(((live * RECORD_BYTES) as u64) < SEGMENT_BYTES);
}

#[test]
fn a_record_that_nobody_waits_for_is_synced_a_moment_later() {
    let (_, mut owner) = loaded(&Config::tiny(), 1);
    let before = owner.store.durable();
    owner.store.append(8, &[&[0; 8]]);
    owner.turn();
    owner.turn();
    assert_eq!(owner.store.durable(), before);
    owner.pass(Duration::from_millis(200));
    assert!(owner.store.durable() > before);
}

#[test]
fn commits_are_shared_when_their_waiters_have_a_long_way_anyway() {
    for (round_trip_ms, commits, longest_ms) in [(0, 100, 0), (40, 25, 3), (700, 25, 3)] {
        let mut owner = Owner::open(MemoryDisk::new(1), &Config::default());
        owner.store.set_round_trip(Duration::from_millis(round_trip_ms));
        let (mut points, mut durable, mut longest) = (Vec::new(), Vec::new(), 0);
        for key in 0..100 {
            owner.now = owner.now + Duration::from_millis(1);
            points.push(owner.put(key, 100));
            owner.turn();
            owner.turn();
            durable.push(owner.store.durable());
            longest = longest.max(points.iter().filter(|point| **point > owner.store.durable()).count());
        }
        durable.dedup();
        assert_eq!((durable.len(), longest), (commits, longest_ms));
    }
}

#[test]
fn a_store_that_has_run_out_of_files_reuses_those_whose_records_were_given_up_and_not_moved() {
    for is_moved in [false, true] {
        let (disk, mut owner) = loaded(&Config::tiny(), 500);
        disk.set_capacity(Some(0));
        let sync_point = (500..700).map(|key| owner.put(key, 1000)).last().unwrap();
        owner.pass(Duration::from_secs(2));
        assert!(owner.store.durable() < sync_point);
        for at in (0..400).map(|key| owner.held.remove(&key).unwrap()) {
            if is_moved { owner.store.free(at) } else { owner.store.give_up(at) }
        }
        owner.pass(Duration::from_secs(10));
        assert_eq!(owner.store.durable() >= sync_point, !is_moved);
    }
}

#[test]
fn files_that_empty_at_once_are_wiped_one_by_one() {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::on(&disk);
    owner.fill(0..800, 4_000);
    owner.pass(Duration::from_secs(3));
    let before = disk.used_bytes();
    owner.purge_where(|_| true);
    owner.pass(Duration::from_millis(500));
    assert!((before * 3 / 4..before).contains(&disk.used_bytes()));
    owner.pass(Config::tiny().clean_patience);
    assert!(disk.used_bytes() < before / 10);
}

#[test]
fn a_scattered_third_comes_back_in_ten_minutes_for_two_bytes_written_a_byte() {
    let config = Config { clean_patience: Config::default().clean_patience, ..Config::tiny() };
    let (disk, mut owner) = loaded(&config, 3000);
    let before = disk.used_bytes() - IDLE_BYTES;
    owner.free_where(|key| key % 3 == 0);
    owner.pass(Duration::from_secs(600));
    assert!(disk.used_bytes() - IDLE_BYTES <= before * 68 / 100);
    assert!(owner.moved_bytes <= (2000 + 32) * RECORD_BYTES as u64);
}

#[test]
#[should_panic(expected = "custody-580")]
fn the_space_of_a_scattered_fifth_that_was_collected_comes_back_in_ten_minutes() {
    let config = Config { clean_patience: Config::default().clean_patience, ..Config::tiny() };
    let (disk, mut owner) = loaded(&config, 3000);
    let before = disk.used_bytes() - IDLE_BYTES;
    owner.free_where(|key| key % 5 == 0);
    owner.pass(Duration::from_secs(600));
    let left = disk.used_bytes() - IDLE_BYTES;
    assert!(left <= before * 81 / 100, "custody-580: {left} of {before} bytes");
}
