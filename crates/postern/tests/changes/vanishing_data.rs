//! Authority nodes whose data is taken away or swapped while they run.

use std::fs;
use std::path::Path;

use postern_cluster::{Cluster, Node};
use postern_faults::snapshot_dir;

use crate::support::*;

const FILES: [&str; 2] = ["log", "snapshot"];

fn add_operator(cluster: &Cluster, name: &str) {
    postern(cluster, &format!("operator add {name} --role viewer --for 1d --out {name}.toml"));
}

/// `meddle` gets each running node, whose `snapshot_dir` holds an older copy of its data.
fn nothing_confirmed_is_lost(meddle: impl Fn(&Node)) {
    let (cluster, _dir) = idle_cluster();
    let nodes = authorities(&cluster);
    // A backup has the leader write a snapshot, and drop the log before it.
    postern(&cluster, "authority backup older");
    nodes.iter().for_each(|node| cluster.snapshot(&node.name).unwrap());
    (0..20).for_each(|number| add_operator(&cluster, &format!("before-{number}")));
    postern(&cluster, "authority backup newer");

    nodes.iter().for_each(meddle);
    add_operator(&cluster, "after");
    let audit = postern(&cluster, "audit");
    nodes.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    let noticed = nodes.iter().filter(|node| has_logged(node, "while the node was running")).count();
    cluster.start_all().unwrap();
    assert_eq!(postern(&cluster, "operator list").len(), 22);
    let later = postern(&cluster, "audit");
    assert!(audit.len() > 20 && audit.iter().all(|entry| later.contains(entry)), "{later:?}");
    assert!(
        !later.iter().any(|entry| entry["action"] == "adopt directory"),
        "relays had to give entries back"
    );
    assert!(noticed > 0);
}

fn copy_over(from: &Path, to: &Path) {
    for name in FILES.iter().filter(|name| from.join(name).exists()) {
        fs::copy(from.join(name), to.join(name)).unwrap();
    }
}

#[test]
fn data_that_is_deleted_under_all_three_is_written_again() {
    nothing_confirmed_is_lost(|node| fs::remove_dir_all(&node.data).unwrap());
}

#[test]
fn a_folder_that_is_swapped_for_an_older_one_is_written_again() {
    nothing_confirmed_is_lost(|node| {
        fs::rename(&node.data, node.data.with_extension("away")).unwrap();
        fs::rename(snapshot_dir(node), &node.data).unwrap();
    });
}

#[test]
fn files_that_are_overwritten_in_place_are_written_again() {
    nothing_confirmed_is_lost(|node| copy_over(&snapshot_dir(node), &node.data));
}

#[test]
fn a_snapshot_that_alone_is_deleted_is_written_again() {
    let (cluster, _dir) = idle_cluster();
    let [leader, ..] = authorities(&cluster);
    postern(&cluster, "authority backup backup");
    fs::remove_file(leader.data.join("snapshot")).unwrap();
    eventually("the snapshot's return", || leader.data.join("snapshot").exists());
    eventually("the count", || get(&leader, "/metrics").1.contains("_damaged_files_total 1"));
}
