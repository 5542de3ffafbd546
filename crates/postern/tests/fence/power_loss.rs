//! Killing a process keeps the page cache, so only this shows that the nodes' real files are synced.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use postern_admin::{Action, Target};
use postern_cluster::{Role, files_under};

use crate::scene::{BUNDLES, HOUR, Scene};
use crate::scratch_disk::ScratchDisk;

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn a_power_cut_on_every_node_loses_no_bundle_and_no_revocation() {
    let disk = ScratchDisk::mount();
    let mount_point = disk.mount_point.clone();
    let scene = Scene::empty(1, |cluster| {
        for node in cluster.nodes() {
            let moved = mount_point.join(&node.name);
            fs::create_dir(&moved).unwrap();
            for file in files_under(&node.data).unwrap() {
                fs::copy(&file, moved.join(file.file_name().unwrap())).unwrap();
            }
        }
        // Only what the nodes write themselves is on trial.
        rustix::fs::syncfs(fs::File::open(&mount_point).unwrap()).unwrap();
        cluster.configure(move |node, config| {
            config.insert("data".into(), mount_point.join(&node.name).display().to_string().into());
        });
    });
    scene.queue_orders(HOUR);
    let stolen = Target::Device { line: 0, name: scene.recipients[0].clone() };
    scene.await_commit(scene.restrict(Action::Revoke, vec![stolen]));

    scene.cluster.nodes().iter().for_each(|node| scene.cluster.kill(&node.name).unwrap());
    disk.lose_power();
    scene.cluster.start_all().unwrap();

    assert_eq!(scene.cluster.admin().status().unwrap().revocation, 1);
    assert_eq!(scene.collect("c").len(), BUNDLES);
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn an_authority_whose_folders_were_just_copied_outlives_a_power_cut() {
    let disk = ScratchDisk::mount();
    let scene = Scene::empty(1, |cluster| {
        for node in cluster.nodes().iter().filter(|node| node.role == Role::Authority) {
            let copy = disk.mount_point.join(&node.name);
            assert!(Command::new("mv").args([node.dir(), &copy]).status().unwrap().success());
            symlink(&copy, node.dir()).unwrap();
        }
    });
    let network = scene.cluster.admin().status().unwrap().network;

    scene.cluster.nodes().iter().for_each(|node| scene.cluster.kill(&node.name).unwrap());
    disk.lose_power();
    scene.cluster.start_all().unwrap();

    assert_eq!(scene.cluster.admin().status().unwrap().network, network);
}
