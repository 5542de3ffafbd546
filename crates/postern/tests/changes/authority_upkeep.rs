//! Replacing authority nodes, backups and key rotation, by the commands that an operator runs.

mod retirement;

use std::fs::{self, File};
use std::process::{Child, Command};

use postern_cluster::{Cluster, ZONES, reserve_address};
use postern_workload::FaultAction;

use crate::authority_failures::a_revocation_outlives;
use crate::scene::{POSTERN, Scene, await_status, is_at_rest};
use crate::support::*;

/// An authority node that the cluster does not know of.
struct Spare {
    dir: String,
    replace: String,
    process: Option<Child>,
}

impl Spare {
    fn prepare(cluster: &Cluster, zone: &str) -> Self {
        let address = reserve_address().unwrap();
        let dir = format!("spare-{zone}");
        let prepare = format!(
            "authority prepare --from authority-{zone} --dir {dir} --zone {zone} --address {address} --metrics 127.0.0.1:0"
        );
        let key = postern(cluster, &prepare)[0]["key"].as_str().unwrap().to_owned();
        Self {
            dir,
            replace: format!("authority replace {zone} --address {address} --key {key}"),
            process: None,
        }
    }

    fn start(&mut self, cluster: &Cluster) {
        let log = File::create(cluster.dir().join(&self.dir).join("log")).unwrap();
        let mut run = Command::new(POSTERN);
        run.current_dir(cluster.dir()).args(["authority", "run", "--dir", &self.dir]).stderr(log);
        self.process = Some(run.spawn().unwrap());
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.kill();
    }
}

fn keys_of_voters(cluster: &Cluster) -> Vec<String> {
    let members = postern(cluster, "authority list");
    assert!(members.len() == 3 && members.iter().all(|member| member["voter"] == true), "{members:?}");
    members.iter().map(|member| member["key"].as_str().unwrap().into()).collect()
}

#[test]
fn a_dead_node_and_then_the_leader_are_replaced_under_load() {
    let scene = Scene::new(1, 4);
    let mut run = scene.start();
    let _spares = scene.under_load(&mut run, "replace", RATE, |cluster| {
        let before = keys_of_voters(cluster);
        let [leader, dead, kept] = authorities(cluster);
        cluster.wipe(&dead.name).unwrap();
        let mut spares = [&dead, &leader].map(|node| Spare::prepare(cluster, &node.zone));
        for spare in &mut spares {
            spare.start(cluster);
            postern(cluster, &spare.replace);
            postern(cluster, &spare.replace);
        }
        assert_eq!(keys_of_voters(cluster).iter().filter(|key| before.contains(key)).count(), 1);

        // The replaced nodes run on, one of them empty, and get nowhere.
        cluster.start(&dead.name).unwrap();
        eventually("the old leader's retirement", || !get(&leader, "/readyz").0);
        // A new node that is wiped finds the present ones. Then the new two serve alone.
        spares[0].kill();
        fs::remove_dir_all(cluster.dir().join(&spares[0].dir).join("data")).unwrap();
        spares[0].start(cluster);
        let log = cluster.dir().join(&spares[0].dir).join("log");
        eventually("rejoining", || fs::read_to_string(&log).unwrap().contains("voting again"));
        cluster.kill(&kept.name).unwrap();
        postern(cluster, "device add late --mission m");
        assert_eq!(postern(cluster, "revoke --device late --yes")[0]["state"], "committed");
        assert!(!get(&dead, "/readyz").0);
        cluster.start(&kept.name).unwrap();
        spares
    });
    run.finish().unwrap().assert_passed();
}

#[test]
fn a_replacement_that_is_not_running_changes_nothing() {
    let (cluster, _dir) = idle_cluster();
    let (before, spare) = (keys_of_voters(&cluster), Spare::prepare(&cluster, "west"));
    let mut replace = Command::new(POSTERN);
    replace
        .env("POSTERN_ADMIN", cluster.admin_file())
        .args(spare.replace.split(' '))
        .args(["--timeout", "3s"]);
    let output = replace.output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("start it first"),
        "{output:?}"
    );
    assert_eq!(keys_of_voters(&cluster), before);
}

#[test]
fn a_revocation_outlives_restoring_an_older_backup() {
    a_revocation_outlives(
        |run| {
            // The backup must come from a later term than a new log's first.
            let cluster = run.cluster();
            for _ in 0..2 {
                let leader = cluster.leader().unwrap();
                cluster.kill(&leader.name).unwrap();
                postern(&cluster, "authority list");
                cluster.start(&leader.name).unwrap();
            }
            postern(&cluster, "authority backup backup");
        },
        |run| {
            let cluster = run.cluster();
            let restore = |file: &str, zone: &str| {
                let output =
                    command(&cluster, &format!("authority restore {file} --dir authority-{zone}")).output();
                output.unwrap().status.code()
            };
            assert_eq!(restore("backup", "north"), Some(1), "a running node's data was replaced");
            run.fault(FaultAction::Wipe, "authority:all").unwrap();
            let backup = fs::read(cluster.dir().join("backup")).unwrap();
            fs::write(cluster.dir().join("cut"), &backup[..backup.len() - 1]).unwrap();
            assert_eq!(restore("cut", "north"), Some(2));
            ZONES.iter().for_each(|zone| assert_eq!(restore("backup", zone), Some(0)));
        },
    );
}

#[test]
fn the_signing_key_is_rotated_under_load() {
    let scene = Scene::new(1, 4);
    let mut run = scene.start();
    scene.under_load(&mut run, "rotate", RATE, |cluster| {
        cluster.kill("relay-west-0").unwrap();
        postern(cluster, "authority rotate-key --root-key root.key");
        postern(cluster, "authority rotate-key --root-key root.key --retire-older");
        let [leader, ..] = authorities(cluster);
        cluster.kill(&leader.name).unwrap();
        cluster.start("relay-west-0").unwrap();
        assert_eq!(await_status(cluster, "service", is_at_rest).signer, 4);
    });
    run.finish().unwrap().assert_passed();
}
