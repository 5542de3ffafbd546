//! Who can open a backup, and the package's script that takes them.

use std::fs;
use std::path::Path;
use std::process::Command;

use postern_cluster::{Node, Role, ZONES};

use crate::support::{Desk, POSTERN, Ran, column, eventually};

#[test]
fn a_backup_is_encrypted_and_restores_with_no_flag_though_two_nodes_are_newer() {
    restore_after_two_replacements(|node| fs::remove_dir_all(&node.data).unwrap());
}

#[test]
fn restored_nodes_go_on_with_a_newer_one_that_has_kept_its_data() {
    restore_after_two_replacements(|_| ());
}

fn restore_after_two_replacements(befalls_newer_node: fn(&Node)) {
    let desk = Desk::with_devices(&["Quentin-Nowak"]);
    let cluster = desk.cluster();
    desk.json("authority backup saved");
    let mut saved = fs::read(desk.path("saved")).unwrap();
    assert!(!String::from_utf8_lossy(&saved).contains("Quentin-Nowak"));
    for zone in &ZONES[1..] {
        let (node, key) = cluster.prepare_authority(zone, "authority-north").unwrap();
        cluster.start(&node.name).unwrap();
        desk.run(&format!("authority replace {zone} --address {} --key {key}", node.address)).exits(0);
    }
    let nodes = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == Role::Authority));
    nodes.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    let present = ZONES.map(|zone| nodes.iter().rfind(|node| node.zone == zone).unwrap());
    let restore =
        |at: usize, words| format!("authority restore {words} --dir {}", present[at].dir().display());

    *saved.last_mut().unwrap() ^= 1;
    desk.write("damaged", saved);
    for (at, node) in present.iter().enumerate() {
        desk.run(&restore(at, "damaged")).exits(2).says("checksum");
        assert!(node.data.join("log").exists());
    }
    desk.run(&restore(1, "saved --root-key net/authority-north/node.key")).exits(2).says("root key");
    assert_eq!(desk.json(&restore(1, "saved --root-key net/root.key"))["state"], "restored");
    let outcomes = [0, 1, 2].map(|at| desk.json(&restore(at, "saved")));
    assert_eq!(column(&outcomes, "state"), ["restored", "unchanged", "unchanged"]);
    present[1..].iter().copied().for_each(befalls_newer_node);
    present.iter().for_each(|node| cluster.start(&node.name).unwrap());
    desk.resume_deliveries();
    assert_eq!(desk.json("revoke --device Quentin-Nowak --yes")["state"], "committed");
    // Had relays given the entry back, its number would be far higher.
    assert!(desk.json("audit device add Quentin-Nowak")["number"].as_u64() < Some(100));
}

#[test]
fn a_backup_that_no_present_node_can_decrypt_sets_nothing_aside() {
    let desk = Desk::with_devices(&[]);
    let (cluster, mut from, mut present) = (desk.cluster(), "authority-west".to_owned(), Vec::new());
    desk.json("authority backup saved");
    for zone in ZONES {
        let (node, key) = cluster.prepare_authority(zone, &from).unwrap();
        desk.copy(&format!("net/{}", node.name), &format!("stored-{zone}"));
        cluster.start(&node.name).unwrap();
        desk.run(&format!("authority replace {zone} --address {} --key {key}", node.address)).exits(0);
        from.clone_from(&node.name);
        present.push(node);
        let old = cluster.node(&format!("authority-{zone}")).unwrap().address.to_string();
        let knows = |node: &Node| !desk.read(&format!("net/{}/members.toml", node.name)).contains(&old);
        eventually("the new nodes have noted it", || present.iter().all(knows));
    }
    for node in &present {
        cluster.kill(&node.name).unwrap();
        let restore = format!("authority restore saved --dir net/{}", node.name);
        desk.run(&restore).exits(2).says("--root-key");
        assert!(node.data.join("log").exists());
        assert_eq!(desk.json(&format!("{restore} --root-key net/root.key"))["state"], "restored");
    }
    // It still lists the node that it was to replace.
    desk.run("authority restore saved --dir stored-west").exits(2).says("--root-key");
    // This one has not heard that the two other readers are gone.
    desk.run("authority restore saved --dir stored-north").exits(0).says("--root-key");
    assert!(desk.path("stored-north/data/log").exists());
}

#[test]
fn the_timers_script_keeps_the_newest_backups_and_drops_none_if_it_fails() {
    let desk = Desk::with_devices(&[]);
    fs::create_dir(desk.path("kept")).unwrap();
    let earlier = ["authority-20200101T000000Z.backup", "authority-20210101T000000Z.backup", "notes"];
    earlier.iter().for_each(|name| desk.write(&format!("kept/{name}"), ""));
    let back_up = |key: &Path, code| {
        let path = format!("{}:/usr/bin:/bin", Path::new(POSTERN).parent().unwrap().display());
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/back-up"));
        Ran::of(script.env("PATH", path).env("POSTERN_ADMIN", key).arg(desk.path("kept")).arg("2"))
            .exits(code);
        let left = earlier.map(|name| desk.path("kept").join(name).exists());
        (left, fs::read_dir(desk.path("kept")).unwrap().count())
    };
    assert_eq!(back_up(&desk.path("no-key"), 2), ([true; 3], 3));
    assert_eq!(back_up(&desk.cluster().admin_file(), 0), ([false, true, true], 3));
}
