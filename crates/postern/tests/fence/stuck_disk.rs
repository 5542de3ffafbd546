//! A relay whose disk threads cannot exit when it is killed.

use std::fs;
use std::path::PathBuf;

use postern_admin::Action;
use postern_faults::Faults;

use crate::scene::{HOUR, Scene, eventually};
use crate::scratch_disk::ScratchDisk;

#[test]
#[ignore = "needs root, to mount and freeze a file system of its own"]
fn a_frozen_relay_with_a_stuck_disk_leaks_nothing() {
    let disk = ScratchDisk::mount();
    let data = disk.mount_point.join("data").display().to_string();
    let scene = Scene::empty(1, |cluster| {
        let north = cluster.relay("north", 0).unwrap().name;
        cluster.configure(move |node, config| {
            if node.name == north {
                config.insert("data".into(), data.clone().into());
            }
        });
    });
    scene.queue_orders(HOUR);
    let north = scene.cluster.relay("north", 0).unwrap();
    let gang = scene.gang(0, std::slice::from_ref(&north));

    let frozen = disk.freeze();
    scene.send("a", &["c".into()], b"something to write", HOUR);
    eventually("a disk thread is stuck", || has_stuck_thread(north.pid));
    scene.cluster.pause(&north.name).unwrap();
    scene.await_commit(scene.restrict(Action::Revoke, gang.devices()));
    gang.assert_gets_nothing_more(|| assert!(has_stuck_thread(north.pid), "the kill ended the stuck thread"));

    drop(frozen);
    scene.cluster.resume(&north.name).unwrap();
    crate::assert_returns_to_service(&north);
}

/// Whether a disk thread in this process group is in a sleep that no signal ends.
fn has_stuck_thread(group: u32) -> bool {
    let entries =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    entries("/proc".into()).flat_map(|process| entries(process.join("task"))).any(|thread| {
        let status = fs::read_to_string(thread.join("status")).unwrap_or_default();
        ["Name:\tstore-", "State:\tD", &format!("NSpgid:\t{group}\n")]
            .iter()
            .all(|line| status.contains(line))
    })
}
