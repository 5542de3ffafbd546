use std::time::Duration;

use postern_store::{Event, MemoryDisk, Urgency};

use crate::owner::Owner;

#[test]
fn behind_a_late_commit_chores_and_background_reads_wait_but_not_for_long() {
    let disk = MemoryDisk::new(0);
    let mut owner = Owner::on(&disk);
    owner.fill(0..40, 4_000);
    owner.pass(Duration::from_secs(2));
    disk.stall(true);
    owner.put(40, 100);
    owner.pass(Duration::from_millis(150));
    let files = disk.files();

    owner.free_where(|key| (8..24).contains(&key));
    for (key, urgency) in [(0, Urgency::Background), (30, Urgency::Prompt)] {
        assert_eq!(owner.store.read(owner.held[&key], key, urgency), None);
        owner.reads.insert(key, 4_000);
    }
    // Every commit is late, and the disk does all else that it is given.
    let keep_disk_behind = |owner: &mut Owner, keys: std::ops::Range<u64>| {
        for key in keys {
            owner.put(key, 10);
            owner.pass(Duration::from_millis(150));
            disk.finish();
        }
    };
    let is_kept = |(name, _): &(_, u64)| disk.files().iter().any(|(other, _)| other == name);
    let segments = || files.iter().filter(|(name, _)| name.ends_with(".log"));
    keep_disk_behind(&mut owner, 41..55);
    assert!(Vec::from_iter(owner.reads.keys()) == [&0] && segments().all(is_kept));
    keep_disk_behind(&mut owner, 55..70);
    assert!(owner.reads.is_empty() && !segments().all(is_kept));
}

#[test]
fn background_reads_leave_most_of_the_disk_to_drains_that_wait_for_it() {
    let disk = MemoryDisk::new(0);
    let mut owner = Owner::on(&disk);
    owner.fill(0..40, 4_000);
    disk.stall(true);
    for token in 0..2_000 {
        let urgency = [Urgency::Drain, Urgency::Background][token as usize % 2];
        assert_eq!(owner.store.read(owner.held[&0], token, urgency), None);
        owner.store.commit();
    }
    let mut done = [0; 2];
    while done[0] < 900 {
        disk.finish();
        while let Some(Event::Read { token, .. }) = owner.store.poll(owner.now) {
            done[token as usize % 2] += 1;
        }
    }
    assert!((1..100).contains(&done[1]), "{done:?}");
}
