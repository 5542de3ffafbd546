//! What an operator was told is done outlasts a restore of the authority.

use std::process::Command;

use postern_cluster::{Cluster, ZONES};

use crate::scene::{POSTERN, await_status, is_at_rest};
use crate::support::*;

fn restore(cluster: &Cluster, backup: &str) {
    authorities(cluster).iter().for_each(|node| cluster.kill(&node.name).unwrap());
    for zone in ZONES {
        postern(cluster, &format!("authority restore {backup} --dir authority-{zone}"));
    }
    ZONES.iter().for_each(|zone| cluster.start(&format!("authority-{zone}")).unwrap());
}

#[test]
fn revoking_a_mission_after_a_restore_misses_no_device() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "device add early --mission flood");
    postern(&cluster, "authority backup backup");
    postern(&cluster, "device add late --mission flood");
    restore(&cluster, "backup");
    postern(&cluster, "revoke --mission flood --yes");
    let late = &postern(&cluster, "device show late")[0]["device"];
    assert_eq!([&late["state"], &late["mission"]], ["revoked", "flood"]);
}

#[test]
fn a_grant_that_one_relay_has_is_pending_and_granting_it_again_makes_no_second() {
    let (cluster, _dir) = idle_cluster();
    for name in ["ana", "ben"] {
        postern(&cluster, &format!("device add {name} --mission flood"));
    }
    postern(&cluster, "authority backup backup");
    let [lone, others @ ..] = ZONES.map(|zone| cluster.relay(zone, 0).unwrap().name);
    others.iter().for_each(|relay| cluster.kill(relay).unwrap());
    let grant = "grant add ana ben --for 1d";
    let mut impatient = Command::new(POSTERN);
    impatient.env("POSTERN_ADMIN", cluster.admin_file()).args(grant.split(' ')).args(["--timeout", "6s"]);
    assert_eq!(impatient.output().unwrap().status.code(), Some(3));
    let grants = || postern(&cluster, "grant list").iter().map(|it| it["id"].clone()).collect::<Vec<_>>();
    let pending = grants();
    assert!(matches!(&pending[..], [id] if id.is_string()), "{pending:?}");

    cluster.pause(&lone).unwrap();
    restore(&cluster, "backup");
    others.iter().for_each(|relay| cluster.start(relay).unwrap());
    assert!(grants().is_empty());
    postern(&cluster, grant);
    assert_eq!(grants(), pending);
    cluster.resume(&lone).unwrap();
    await_status(&cluster, "service", is_at_rest);
    assert_eq!(grants(), pending);
}
