use std::cmp::Reverse;
use std::time::Duration;

use postern_store::{Config, Disk, FileName, Lane, MemoryDisk, Op, Prefetch, Room, Store};
use postern_wire::Entropy;

use crate::owner::{GROUPS, Owner, STOLEN, contents, subject};

const RECORD_BYTES: usize = 100;
const FRAME_BYTES: usize = 24 + RECORD_BYTES;
const RECORDS: u64 = 6_000;
const SORTING_TIME: Duration = Duration::from_secs(30);

/// Reads each group as a drain does, and returns the most reads of the disk that one has needed.
fn reads_a_group(owner: &mut Owner) -> u64 {
    let mut drain = |group| {
        let records: Vec<_> =
            owner.held.iter().filter(|(key, _)| *key % GROUPS == group).map(|(_, at)| *at).collect();
        let (mut plan, before) = (Prefetch::of(records.iter().copied()), owner.store.read_load().started);
        records.iter().for_each(|at| owner.store.prefetch(&mut plan, *at));
        owner.turn();
        owner.turn();
        owner.store.read_load().started - before
    };
    (0..GROUPS).map(&mut drain).max().unwrap()
}

fn scattered(disk: &MemoryDisk) -> Owner {
    let mut owner = Owner::on(disk);
    owner.fill(0..RECORDS, RECORD_BYTES);
    owner.pass(Duration::from_secs(3));
    owner
}

fn assert_whole(owner: &mut Owner) {
    owner.read_all();
    assert!(owner.held.keys().copied().eq(0..RECORDS) && owner.lost.is_empty());
}

#[test]
fn a_store_that_was_never_sorted_gets_sorted_and_then_rests() {
    let disk = MemoryDisk::new(1);
    assert!(reads_a_group(&mut scattered(&disk)) > 20);
    let mut owner = Owner::on(&disk);
    owner.sorts = true;
    owner.pass(SORTING_TIME);
    let moved = owner.moved_bytes + owner.store.sorted_bytes();
    assert!(moved <= 3 * RECORDS * RECORD_BYTES as u64);
    owner.pass(Duration::from_secs(30));
    assert_eq!(owner.moved_bytes + owner.store.sorted_bytes(), moved);
    assert!(reads_a_group(&mut owner) <= 8);
    assert_whole(&mut owner);
}

#[test]
fn a_trickle_stays_sorted_and_is_seldom_moved() {
    let mut owner = Owner::on(&MemoryDisk::new(1));
    owner.sorts = true;
    for key in (0..RECORDS).step_by(10) {
        owner.fill(key..key + 10, RECORD_BYTES);
        owner.pass(Duration::from_millis(200));
    }
    owner.pass(Duration::from_secs(3));
    assert!(
        reads_a_group(&mut owner) <= 7 + 2,
        "one for each run, and two where a group goes on in the next file"
    );
    assert!(owner.store.sorted_bytes() <= 5 * RECORDS * RECORD_BYTES as u64);
    assert_whole(&mut owner);
}

#[test]
fn a_power_loss_while_sorting_loses_nothing() {
    for seed in 0..20 {
        let (disk, mut dice) = (MemoryDisk::new(seed), Entropy::from_seed(seed));
        drop(scattered(&disk));
        for _ in 0..3 {
            let mut owner = Owner::on(&disk);
            assert_eq!((owner.held.len() as u64, owner.recovery.damaged), (RECORDS, 0), "seed {seed}");
            owner.sorts = true;
            disk.stall(true);
            for _ in 0..dice.below(300) {
                owner.pass(Duration::from_millis(50));
                (0..dice.below(12)).for_each(|_| _ = disk.step());
            }
            disk.lose_power();
            disk.stall(false);
        }
        assert_whole(&mut Owner::on(&disk));
    }
}

#[test]
fn damage_that_sorting_meets_costs_only_its_record() {
    let disk = MemoryDisk::new(1);
    drop(scattered(&disk));
    let (file, _) = disk.files().into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    disk.edit(&file, |data| data[50] ^= 1);
    let mut owner = Owner::open(disk.clone(), &Config::tiny());
    owner.sorts = true;
    owner.pass(Duration::from_secs(30));
    assert_eq!((owner.held.len() as u64, owner.lost.len()), (RECORDS - 1, 1));
}

#[test]
fn sorting_leaves_a_nearly_full_disk_alone() {
    let disk = MemoryDisk::new(1);
    let disk_bytes_max = scattered(&disk).store.disk_bytes() + 4 * u64::from(Config::tiny().segment_bytes);
    let mut owner = Owner::open(disk, &Config { disk_bytes_max, ..Config::tiny() });
    owner.sorts = true;
    owner.pass(Duration::from_secs(10));
    assert_eq!((owner.store.sorted_bytes(), owner.store.room()), (0, Room::Plenty));
}

#[test]
fn sorting_gives_way_to_drains_but_not_for_ever() {
    let mut owner = scattered(&MemoryDisk::new(1));
    owner.sorts = true;
    let mut sorted_beside_drains = |seconds| {
        for _ in 0..seconds {
            reads_a_group(&mut owner);
            owner.pass(Duration::from_secs(1));
        }
        owner.store.sorted_bytes()
    };
    assert_eq!(sorted_beside_drains(4), 0);
    assert!(sorted_beside_drains(3) > 0);
}

#[test]
fn a_sorted_backlog_is_not_walked() {
    let mut owner = scattered(&MemoryDisk::new(1));
    owner.sorts = true;
    owner.pass(SORTING_TIME);
    owner.looks.set(0);
    owner.pass(Duration::from_secs(30));
    assert_eq!(owner.looks.get(), 0);
}

#[test]
fn a_backlog_is_walked_once_for_each_run_and_not_for_each_batch() {
    let (disk, config) = (MemoryDisk::new(1), Config { segment_bytes: 4 << 10, ..Config::tiny() });
    Owner::open(disk.clone(), &config).fill(0..RECORDS, RECORD_BYTES);
    let mut owner = Owner::open(disk, &config);
    owner.sorts = true;
    while owner.store.sorted_bytes() < RECORDS * RECORD_BYTES as u64 {
        owner.pass(Duration::from_millis(50));
    }
    let walks = owner.looks.get() / RECORDS;
    assert!(walks < 10, "{walks} walks for 9 sorts of 4 batches");
}

/// What is sorted in a second beside live commits, of which every other one takes `slow_ms`. At full pace a write is due
/// every 16 ms, as on a relay.
fn sorted_beside_commits(slow_ms: u64) -> u64 {
    let disk = MemoryDisk::new(1);
    drop(scattered(&disk));
    let mut owner = Owner::open(disk.clone(), &Config { clean_bytes_per_second: 2 << 20, ..Config::tiny() });
    owner.sorts = true;
    disk.stall(true);
    let (end, mut key) = (owner.now + Duration::from_secs(1), RECORDS);
    while owner.now < end {
        key += 1;
        let point = owner.put(key, RECORD_BYTES);
        owner.free(key);
        while owner.store.durable() < point {
            owner.turn();
            for _ in 0..if key % 2 == 0 { slow_ms } else { 1 } {
                owner.now = owner.now + Duration::from_millis(1);
                owner.turn();
            }
            disk.finish();
            owner.turn();
        }
    }
    owner.store.sorted_bytes()
}

#[test]
fn sorting_gives_way_to_slow_commits_but_goes_on() {
    let (beside_quick, beside_slow) = (sorted_beside_commits(1), sorted_beside_commits(15));
    assert!((1..=beside_quick / 3).contains(&beside_slow), "{beside_slow} of {beside_quick}");
}

/// The thousandths of four seconds in which a disk is at work whose jobs take so long.
fn busy_thousandths(job_ms: u64) -> u64 {
    let disk = MemoryDisk::new(1);
    drop(scattered(&disk));
    let mut owner = Owner::open(disk.clone(), &Config { scrub_bytes_per_second: 1, ..Config::tiny() });
    owner.pass(Duration::from_secs(10));
    owner.sorts = true;
    disk.stall(true);
    let mut busy_ms = 0;
    for _ in 0..4_000 {
        owner.now = owner.now + Duration::from_millis(1);
        owner.turn();
        busy_ms += u64::from(disk.is_busy());
        if busy_ms % job_ms == 0 {
            disk.finish();
        }
    }
    assert!(owner.store.sorted_bytes() > 0);
    busy_ms / 4
}

#[test]
fn sorting_leaves_most_of_a_crowded_disk_to_others_but_goes_on() {
    let (usual, crowded) = (busy_thousandths(10), busy_thousandths(100));
    assert!(usual < 650 && crowded < 400, "{usual} and {crowded}");
}

/// Has so many records come in each millisecond, to a disk whose jobs take one. Returns how many are not sorted at the end.
fn pour(config: &Config, records_a_ms: u64) -> (Owner, u64) {
    let disk = MemoryDisk::new(1);
    let mut owner = Owner::open(disk.clone(), config);
    owner.sorts = true;
    disk.stall(true);
    for key in 0..3 * RECORDS {
        owner.put(key, RECORD_BYTES);
        if key % records_a_ms == 0 {
            owner.now = owner.now + Duration::from_millis(1);
            owner.turn();
            disk.finish();
        }
    }
    disk.stall(false);
    let unsorted = owner.held.values().filter(|at| !at.segment().is_of_run()).count();
    (owner, unsorted as u64)
}

#[test]
fn sorting_keeps_up_with_a_flood_beyond_its_usual_pace() {
    let (_, unsorted) = pour(&Config { clean_bytes_per_second: 128 << 10, ..Config::tiny() }, 3);
    let (a_youth, a_sort) = (3 * 200, Config::tiny().sort_bytes / FRAME_BYTES as u64);
    assert!(unsorted <= 2 * a_youth + 2 * a_sort, "{unsorted}");
}

#[test]
fn a_large_store_sorts_more_at_once_and_so_need_not_merge() {
    let (mut owner, _) = pour(&Config { sort_bytes: 256 << 10, sort_growth_max: 3, ..Config::tiny() }, 30);
    owner.pass(SORTING_TIME);
    assert_eq!(owner.store.sorted_bytes(), (3 * RECORDS - 1) * FRAME_BYTES as u64, "all but the last, once");
}

/// Has the disk do one operation at a time until nothing is left to sort, and calls `look` after each.
fn step_by_step(owner: &mut Owner, disk: &MemoryDisk, mut look: impl FnMut(&mut Owner)) {
    disk.stall(true);
    owner.sorts = true;
    let (mut sorted, mut until) = (0, owner.now + Duration::from_secs(10));
    while owner.now < until {
        owner.now = owner.now + Duration::from_millis(5);
        owner.turn();
        if disk.step() {
            look(owner);
        }
        if std::mem::replace(&mut sorted, owner.store.sorted_bytes()) != sorted {
            until = owner.now + Duration::from_secs(3);
        }
    }
    disk.stall(false);
}

const FEW: u64 = 300;

/// So small that [`FEW`] records make ten runs, and those a merge.
fn small() -> Config {
    Config { segment_bytes: 2 << 10, sort_bytes: 4 << 10, scrub_bytes_per_second: 1, ..Config::tiny() }
}

fn few_scattered(disk: &MemoryDisk) -> Owner {
    let mut owner = Owner::open(disk.clone(), &small());
    owner.sorts = true;
    owner.fill(0..FEW, RECORD_BYTES);
    owner
}

#[test]
fn power_can_be_cut_at_every_operation_of_sorting_and_merging() {
    let disk = MemoryDisk::new(1);
    let mut owner = few_scattered(&disk);
    step_by_step(&mut owner, &disk, |_| {
        let cut = disk.snapshot();
        cut.lose_power();
        let mut after = Owner::open(cut, &small());
        assert_eq!((after.held.len() as u64, after.recovery.damaged), (FEW, 0));
        (0..FEW).for_each(|key| after.read(key));
        while !after.reads.is_empty() {
            after.turn();
        }
        assert!(after.lost.is_empty());
    });
    assert!(owner.store.sorted_bytes() > 3 * FEW * RECORD_BYTES as u64 / 2, "nothing was merged");
}

#[test]
fn an_erasure_reaches_what_a_pass_has_in_memory_whenever_it_comes() {
    for moment in (0..900).step_by(7) {
        let (disk, mut steps) = (MemoryDisk::new(moment), 0..);
        let mut owner = few_scattered(&disk);
        step_by_step(&mut owner, &disk, |Owner { held, store, .. }| {
            if steps.next() == Some(moment) {
                let stolen = held.extract_if(.., |key, _| subject(*key) == STOLEN);
                stolen.for_each(|(_, at)| store.give_up_secret(at, STOLEN));
                store.erase(STOLEN);
                store.plan_erasure(small().clean_patience * (moment % 2) as u32);
            }
        });
        owner.pass(3 * small().clean_patience);
        for (file, _) in disk.files() {
            let data = disk.edit(&file, |data| data.clone()).unwrap();
            for key in (0..FEW).filter(|key| !owner.held.contains_key(key)) {
                let start = contents(key, 16);
                assert!(!data.windows(16).any(|it| it == start), "moment {moment}: {key} in {file}");
            }
        }
    }
}

#[test]
fn a_disk_that_fills_at_any_moment_of_sorting_loses_nothing_and_sorting_goes_on_later() {
    for moment in (0..400).step_by(9) {
        let (disk, mut steps) = (MemoryDisk::new(moment), 0..);
        let mut owner = few_scattered(&disk);
        step_by_step(&mut owner, &disk, |_| disk.set_capacity((steps.next() >= Some(moment)).then_some(0)));
        disk.set_capacity(None);
        step_by_step(&mut owner, &disk, |_| ());
        owner.read_all();
        let in_runs = owner.held.values().filter(|at| at.segment().is_of_run()).count() as u64;
        assert_eq!((owner.held.len() as u64, owner.lost.len(), owner.failure), (FEW, 0, None));
        assert!(in_runs > FEW * 9 / 10, "moment {moment}: {in_runs}");
    }
}

#[test]
fn a_disk_that_is_four_fifths_full_is_sorted_in_place() {
    let disk = MemoryDisk::new(1);
    let config = Config { segment_bytes: 2 << 10, ..Config::tiny() };
    let mut owner = Owner::open(disk.clone(), &config);
    owner.fill(0..RECORDS, RECORD_BYTES);
    owner.pass(Duration::from_secs(3));
    let disk_bytes_max = owner.store.disk_bytes() * 5 / 4;
    disk.set_capacity(Some(disk_bytes_max));
    let mut owner = Owner::open(disk.clone(), &Config { disk_bytes_max, ..config });
    step_by_step(&mut owner, &disk, |owner| assert_ne!(owner.store.room(), Room::Full));
    assert!(reads_a_group(&mut owner) <= 19 + 7, "the files that a group fills, and one more for each run");
    assert_whole(&mut owner);
}

/// Of the runs' files, or else of the segments that wait for sorting.
#[test]
fn a_file_that_is_missing_or_has_lost_its_end_shows_at_the_next_start() {
    for (is_run, harm) in [false, true].into_iter().flat_map(|it| (0..3).map(move |harm| (it, harm))) {
        let (mut disk, config) = (MemoryDisk::new(1), Config { scrub_bytes_per_second: 1 << 20, ..small() });
        let mut owner = few_scattered(&disk);
        owner.sorts = is_run;
        owner.pass(if is_run { SORTING_TIME } else { Duration::from_secs(1) });
        let files = disk.files().into_iter().map(|(name, _)| name);
        let file = files.filter(|it| it.ends_with(".log") && it.starts_with('3') == is_run).nth(5).unwrap();
        let last_record = |data: &[u8]| data.iter().rposition(|byte| *byte != 0).unwrap() - RECORD_BYTES - 20;
        match harm {
            0 => disk.submit(Lane::Bulk, 0, vec![Op::Remove { file }]),
            1 => disk.edit(&file, |data| data.truncate(last_record(data))).unwrap(),
            _ => {
                disk.edit(&file, |data| (last_record(data)..data.len()).for_each(|at| data[at] = 0)).unwrap()
            }
        }
        disk.finish();
        let mut owner = Owner::open(disk.clone(), &config);
        owner.read_all();
        assert!(owner.recovery.damaged + owner.damage_events > 0, "{is_run}, {harm}");
        let lost = FEW - owner.held.len() as u64;
        assert!((1..=if harm == 0 { 16 } else { 1 }).contains(&lost), "{is_run}, {harm}: {lost}");
    }
}

#[test]
fn a_start_reads_no_segment_that_waits_for_sorting_and_their_indexes_hide_no_damage() {
    let disk = MemoryDisk::new(1);
    let mut owner = few_scattered(&disk);
    owner.sorts = false;
    owner.pass(Duration::from_secs(1));
    let (file, _) = disk.files().into_iter().filter(|(name, _)| name.ends_with(".log")).nth(5).unwrap();
    disk.edit(&file, |data| data[50] ^= 1).unwrap();
    let mut owner = Owner::open(disk.clone(), &small());
    assert_eq!((owner.held.len() as u64, owner.recovery.damaged), (FEW, 0), "the start has read it");
    owner.read_all();
    owner.pass(Duration::from_secs(4));
    assert_eq!(owner.lost.len(), 1);
    let again = Owner::open(disk, &small());
    assert_eq!((again.held, again.recovery.damaged), (owner.held, 0));
}

#[test]
fn the_files_that_sorting_has_emptied_hold_up_no_start_and_then_come_back() {
    let (disk, config) = (MemoryDisk::new(1), Config { sort_bytes: 1 << 20, ..Config::tiny() });
    drop(scattered(&disk));
    let mut owner = Owner::open(disk.clone(), &config);
    owner.sorts = true;
    let spares = || disk.files().iter().filter(|(name, _)| name.ends_with(".spare")).count();
    while spares() < 20 {
        owner.pass(Duration::from_millis(50));
    }
    let mut owner = Owner::open(disk.clone(), &config);
    assert!(spares() > 15);
    owner.pass(Duration::from_secs(20));
    assert!(spares() <= 3);
}

#[test]
fn a_store_that_was_only_sorted_since_its_last_commit_is_not_taken_for_an_old_one() {
    let disk = MemoryDisk::new(1);
    let mut owner = few_scattered(&disk);
    owner.store.start_marking();
    let mut owner = Owner::open(disk.clone(), &small());
    owner.sorts = true;
    owner.pass(SORTING_TIME);
    assert!(owner.recovery.is_unbroken && owner.store.sorted_bytes() > 0);
    let recovery = Owner::open(disk, &small()).recovery;
    assert!(recovery.is_unbroken && !recovery.is_old, "{recovery:?}");
}

/// With the name of a run's file.
fn few_sorted(disk: &MemoryDisk, config: &Config) -> (Owner, FileName) {
    drop(few_scattered(disk));
    let mut owner = Owner::open(disk.clone(), config);
    owner.sorts = true;
    owner.pass(SORTING_TIME);
    (owner, longest_run(disk))
}

fn longest_run(disk: &MemoryDisk) -> FileName {
    let runs = disk.files().into_iter().filter(|(name, _)| name.starts_with('3') && name.ends_with(".log"));
    runs.min_by_key(|(_, bytes)| Reverse(*bytes)).unwrap().0
}

#[test]
fn the_scrub_reaches_runs_although_the_journal_outgrows_it() {
    let (disk, config) = (MemoryDisk::new(1), Config { scrub_bytes_per_second: 8 << 10, ..small() });
    let (mut owner, file) = few_sorted(&disk, &config);
    // A merge would find the damage too.
    owner.sorts = false;
    for key in FEW..FEW + 1_600 {
        if key == FEW + 400 {
            disk.edit(&file, |data| data[50] ^= 1).unwrap();
        }
        owner.put(key, 900);
        owner.free_where(|other| other >= FEW && other + 20 == key);
        owner.pass(Duration::from_millis(50));
    }
    assert_eq!(owner.lost.len(), 1);
}

#[test]
fn what_is_left_of_a_runs_last_record_is_erased_however_often_the_store_starts() {
    for is_cut in [true, false] {
        let disk = MemoryDisk::new(1);
        let (_, file) = few_sorted(&disk, &small());
        let harm = |data: &mut Vec<u8>| {
            let start = (data.len() / FRAME_BYTES * FRAME_BYTES) - RECORD_BYTES;
            if is_cut {
                data.truncate(start + 90)
            } else {
                data[start + 90] ^= 1
            }
            data[start..][..16].to_vec()
        };
        let left = disk.edit(&file, harm).unwrap();
        if !is_cut {
            remove_index(&disk, &file);
        }
        assert_eq!(Store::open(Box::new(disk.clone()), small(), |_, _| ()).unwrap().1.damaged, 1);
        let mut owner = Owner::open(disk.clone(), &small());
        owner.store.erase(subject(u64::from_le_bytes(*left.first_chunk().unwrap())));
        owner.pass(3 * small().clean_patience);
        for (file, _) in disk.files() {
            assert!(
                !disk.edit(&file, |data| data.windows(16).any(|it| it == left)).unwrap(),
                "{is_cut}: {file}"
            );
        }
    }
}

fn remove_index(disk: &MemoryDisk, log: &str) {
    disk.clone().submit(Lane::Bulk, 0, vec![Op::Remove { file: log.replace(".log", ".index").into() }]);
    disk.finish();
}

/// Blocks that the medium cannot read come back as zeros.
#[test]
fn zeros_do_not_pass_for_padding_in_a_run_that_has_no_index_yet() {
    let disk = MemoryDisk::new(1);
    let mut owner = scattered(&disk);
    owner.sorts = true;
    owner.pass(SORTING_TIME);
    let (file, records) = (longest_run(&disk), Config::tiny().segment_bytes as usize / FRAME_BYTES);
    for lost in [0, 1, 5, records - 5, records] {
        let disk = disk.snapshot();
        disk.edit(&file, |data| data[(records - lost) * FRAME_BYTES..].fill(0)).unwrap();
        remove_index(&disk, &file);
        let owner = Owner::on(&disk);
        assert_eq!((owner.held.len() + lost, owner.recovery.damaged), (RECORDS as usize, (lost > 0).into()));
    }
}
