use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use postern_store::{Config, FileDisk, OpenError, Store};

use crate::owner::Owner;

fn open(folder: &Path) -> Result<(FileDisk, mpsc::Receiver<()>), OpenError> {
    let (wake, woken) = mpsc::channel();
    Ok((
        FileDisk::open(folder, postern_store::ThreadHooks::NONE, Arc::new(move || _ = wake.send(())))?,
        woken,
    ))
}

/// Turns only when woken, so that a lost wake fails the test.
fn finish(owner: &mut Owner, woken: &mpsc::Receiver<()>) {
    owner.turn();
    while owner.store.durable() < owner.store.sync_point() || !owner.reads.is_empty() {
        // The turn may have left its appends for later, before the sync point asked for them.
        owner.store.commit();
        woken.recv_timeout(Duration::from_secs(60)).unwrap();
        owner.turn();
    }
}

#[test]
fn records_come_back_from_a_real_folder() {
    let folder = tempfile::tempdir().unwrap();
    for round in 0..3 {
        let (disk, woken) = open(&folder.path().join("data")).unwrap();
        let mut owner = Owner::open(disk, &Config::tiny());
        assert!(owner.held.keys().copied().eq(0..round * 300));
        for key in round * 300..(round + 1) * 300 {
            owner.put(key, if key % 100 == 0 { 90_000 } else { 8 + key as usize });
            if key % 7 == 0 {
                finish(&mut owner, &woken);
            }
        }
        (0..(round + 1) * 300).for_each(|key| owner.read(key));
        finish(&mut owner, &woken);
        assert_eq!((owner.lost.len(), owner.recovery.damaged), (0, 0));
    }
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = open(folder.path()).unwrap();
    assert!(matches!(open(folder.path()), Err(OpenError::InUse(_))));
    drop(first);
    assert!(open(folder.path()).is_ok());
}

#[test]
fn another_format_is_refused_untouched() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("5.format"), "").unwrap();
    let opened = Store::open(Box::new(open(folder.path()).unwrap().0), Config::tiny(), |_, _| {});
    assert!(matches!(opened, Err(OpenError::Format(5))));
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

/// The sample was written by the first release: one indexed segment, and one that was still open.
#[test]
fn format_1_still_opens() {
    let folder = tempfile::tempdir().unwrap();
    for file in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1").read_dir().unwrap().flatten() {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let (disk, woken) = open(folder.path()).unwrap();
    let mut owner = Owner::open(disk, &Config::tiny());
    assert!(owner.held.keys().copied().eq(0..6));
    assert!(folder.path().join("4.format").exists(), "an earlier release must refuse it from now on");
    (0..6).for_each(|key| owner.read(key));
    finish(&mut owner, &woken);
    assert_eq!((owner.lost.len(), owner.recovery.damaged), (0, 0));
}
