use std::time::Duration;

use postern_store::{Config, MemoryDisk};
use postern_wire::Entropy;

use crate::owner::{LABEL_BYTES, Owner};

const RECORDS: u64 = 150;
const RECORD_BYTES: usize = 1000;
const FRAME_BYTES: usize = RECORD_BYTES + 24;

fn filled(seed: u64) -> (MemoryDisk, Owner) {
    let disk = MemoryDisk::new(seed);
    let mut owner = Owner::on(&disk);
    owner.fill(0..RECORDS, RECORD_BYTES);
    owner.pass(Duration::from_secs(1));
    (disk, owner)
}

/// One of the files of a kind that hold records, and how far into it they reach.
fn draw_file(disk: &MemoryDisk, kind: &str, dice: &mut Entropy) -> (String, usize) {
    let reach = |name: &str| disk.edit(name, |data| data.iter().rposition(|&byte| byte != 0)).flatten();
    let mut files: Vec<_> = (disk.files().into_iter())
        .filter(|(name, _)| name.ends_with(kind))
        .filter_map(|(name, _)| Some((name.to_string(), reach(&name)?)))
        .collect();
    let (name, reach) = files.swap_remove(dice.below(files.len() as u64) as usize);
    (name, if kind == ".log" { reach - reach % FRAME_BYTES } else { reach })
}

/// Reopens, and returns how many records are gone. The damage must be reported, and then be over.
fn loss_after_reopening(disk: &MemoryDisk, seed: u64) -> u64 {
    let mut owner = Owner::on(disk);
    owner.pass(Duration::from_secs(15));
    assert!(owner.recovery.damaged + owner.damage_events > 0, "seed {seed}: not reported");
    let mut again = Owner::on(disk);
    again.read_all();
    assert_eq!((again.recovery.damaged, again.lost.len()), (0, 0), "seed {seed}");
    assert!(again.held.keys().eq(owner.held.keys()));
    RECORDS - again.held.len() as u64
}

#[test]
fn a_flipped_bit_costs_at_most_its_record() {
    for seed in 0..200 {
        let ((disk, _), mut dice) = (filled(seed), Entropy::from_seed(seed));
        let (kind, loss) = [(".log", 1), (".index", 0)][seed as usize % 2];
        let (file, reach) = draw_file(&disk, kind, &mut dice);
        let mut at = dice.below(reach as u64) as usize;
        if kind == ".log" && dice.below(2) == 0 {
            at = at - at % FRAME_BYTES + dice.below(24) as usize;
        }
        disk.edit(&file, |data| data[at] ^= 1 << dice.below(8));
        assert_eq!(loss_after_reopening(&disk, seed), loss, "seed {seed}");
    }
}

#[test]
fn a_cut_costs_only_the_records_behind_it() {
    for seed in 0..200 {
        let ((disk, _), mut dice) = (filled(seed), Entropy::from_seed(seed));
        let kind = [".log", ".index"][seed as usize % 2];
        let (file, reach) = draw_file(&disk, kind, &mut dice);
        let at = dice.below(reach as u64) as usize;
        disk.edit(&file, |data| data.truncate(at));
        let behind = if kind == ".log" { (reach - at).div_ceil(FRAME_BYTES) as u64 } else { 0 };
        // `reach` leaves out the last record of a segment that is full to its last byte.
        assert!((behind..=behind + 1).contains(&loss_after_reopening(&disk, seed)), "seed {seed}");
    }
}

#[test]
fn a_bad_index_leaves_no_gap_unless_its_segment_is_damaged_too() {
    for kinds in [&[".index"][..], &[".index", ".log"]] {
        let (disk, _) = filled(1);
        for kind in kinds {
            let (file, _) = disk.files().into_iter().find(|(name, _)| name.ends_with(kind)).unwrap();
            disk.edit(&file, |data| data[100] ^= 4);
        }
        let found = Owner::on(&disk).recovery;
        assert_eq!((found.damaged, found.last_gap.is_some()), (kinds.len() as u64, kinds.len() == 2));
    }
}

#[test]
fn the_scrub_finds_damage_that_nobody_reads() {
    for (kind, loss) in [(".log", 1), (".index", 0)] {
        let (disk, mut owner) = filled(1);
        let (file, _) = disk.files().into_iter().find(|(name, _)| name.ends_with(kind)).unwrap();
        disk.edit(&file, |data| data[100] ^= 4);
        owner.pass(Duration::from_secs(20));
        assert_eq!((owner.damage_events, owner.lost.len()), (1, loss));
        assert!(disk.edit(&file, |_| ()).is_none());
    }
}

#[test]
fn any_mix_of_damage_garbles_nothing_and_heals() {
    for seed in 0..200 {
        let (disk, mut owner) = filled(seed);
        for round in 0..4 {
            if (seed + round) % 3 == 0 {
                disk.truncate()
            } else {
                disk.flip_bit()
            };
            if (seed >> round) % 2 == 0 {
                disk.lose_power();
                owner = Owner::on(&disk);
            }
            owner.fill(1000 * (round + 1)..1000 * (round + 1) + 20, 700);
            owner.read_all();
        }
        owner.pass(Duration::from_secs(30));
        let mut healed = Owner::on(&disk);
        healed.read_all();
        assert!(healed.lost.is_empty() && healed.failure.is_none(), "seed {seed}");
    }
}

#[test]
fn a_payload_that_imitates_records_stays_a_payload() {
    // The forger has a store of their own, and lines its frames up with their offsets in the victim's.
    let (forger, _) = filled(1);
    let (file, _) = forger.files().into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    let forged = forger.edit(&file, |data| data[24..10 * FRAME_BYTES].to_vec()).unwrap();

    let disk = MemoryDisk::new(2);
    let mut owner = Owner::on(&disk);
    owner.store.append(LABEL_BYTES, &[&forged]);
    owner.put(777, 100);
    owner.pass(Duration::from_secs(1));
    let (file, _) = disk.files().into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    disk.edit(&file, |data| data[0] ^= 1);
    let reopened = Owner::open(disk.clone(), &Config::tiny());
    assert_eq!(reopened.recovery.damaged, 1);
    assert!(reopened.held.into_keys().eq([777]));
}
