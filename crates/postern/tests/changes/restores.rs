//! What an operator was told is done outlasts a restore of the authority.

use std::process::Command;

use postern_admin::Status;
use postern_cluster::{Cluster, ZONES};

use crate::scene::{POSTERN, await_status, is_at_rest};
use crate::support::*;
use crate::wiring::Wiring;

fn restore(cluster: &Cluster, backup: &str) {
    authorities(cluster).iter().for_each(|node| cluster.kill(&node.name).unwrap());
    for zone in ZONES {
        postern(cluster, &format!("authority restore {backup} --dir authority-{zone}"));
    }
    ZONES.iter().for_each(|zone| cluster.start(&format!("authority-{zone}")).unwrap());
    postern(cluster, "authority resume-deliveries --root-key root.key --yes");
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
    let wiring = Wiring::install_without_detours(&cluster);
    for name in ["ana", "ben"] {
        postern(&cluster, &format!("device add {name} --mission flood"));
    }
    postern(&cluster, "authority backup backup");
    let [lone, others @ ..] = ZONES.map(|zone| cluster.relay(zone, 0).unwrap());
    let (lone, nodes) = (lone.name, authorities(&cluster));
    let cut_others =
        |cut| others.iter().for_each(|relay| nodes.iter().for_each(|it| wiring.set_cut(relay, it, cut)));
    await_status(&cluster, "service", is_at_rest);
    cut_others(true);
    let grant = "grant add ana ben --for 1d";
    let mut impatient = Command::new(POSTERN);
    impatient.env("POSTERN_ADMIN", cluster.admin_file()).args(grant.split(' ')).args(["--timeout", "6s"]);
    assert_eq!(impatient.output().unwrap().status.code(), Some(3));
    let grants = || postern(&cluster, "grant list").iter().map(|it| it["id"].clone()).collect::<Vec<_>>();
    let pending = grants();
    assert!(matches!(&pending[..], [id] if id.is_string()), "{pending:?}");

    cluster.pause(&lone).unwrap();
    restore(&cluster, "backup");
    cut_others(false);
    assert!(grants().is_empty());
    let resumed = postern(&cluster, "authority resume --root-key root.key --yes").remove(0);
    assert_eq!((&resumed["state"], &resumed["without"][0]), (&"open".into(), &lone.as_str().into()));
    postern(&cluster, grant);
    assert_eq!(grants(), pending);
    cluster.resume(&lone).unwrap();
    await_status(&cluster, "service", is_at_rest);
    assert_eq!(grants(), pending);
}

fn exit_code(cluster: &Cluster, words: &str) -> Option<i32> {
    let mut impatient = Command::new(POSTERN);
    impatient.current_dir(cluster.dir()).env("POSTERN_ADMIN", cluster.admin_file());
    impatient.args(words.split(' ')).args(["--timeout", "5s"]).output().unwrap().status.code()
}

#[test]
fn a_restore_while_a_relay_is_down_says_so_first_and_lets_no_thief_collect() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "authority backup backup");
    for name in ["hq", "ana", "thief"] {
        let invite = postern(&cluster, &format!("device add {name} --mission flood")).remove(0);
        postern(&cluster, &format!("--home {name} join {}", invite["invite"].as_str().unwrap()));
    }
    ["ana", "thief"].iter().for_each(|to| _ = postern(&cluster, &format!("grant add hq {to} --for 1d")));
    postern(&cluster, "--home hq send before --to ana thief");
    let down = cluster.relay("west", 0).unwrap().name;
    cluster.kill(&down).unwrap();
    restore(&cluster, "backup");

    let status =
        await_status(&cluster, "advice", |it| it.problems.first().is_some_and(|it| it.mend.is_some()));
    let first = &status.problems[0];
    assert!(first.code == "restoring" && first.message.contains(&down), "{first:?}");
    assert_eq!(first.mend.as_deref(), Some("postern authority resume --root-key FILE"));
    assert!(get(&cluster.leader().unwrap(), "/metrics").1.contains("code=\"restoring\""));
    postern(&cluster, "--home hq send meanwhile --to ana thief");
    assert_eq!(exit_code(&cluster, "revoke --device thief --yes"), Some(3));
    assert_eq!(exit_code(&cluster, "device add late --mission flood"), Some(3));
    assert_eq!(exit_code(&cluster, "authority resume --root-key root.key"), Some(2));

    cluster.start(&down).unwrap();
    let bundles = postern(&cluster, "--home ana recv").into_iter().filter(|it| it["event"] == "bundle");
    assert_eq!(bundles.count(), 2);
    let stolen = command(&cluster, "--home thief recv").output().unwrap();
    assert!(stolen.status.code() == Some(1) && !String::from_utf8_lossy(&stolen.stdout).contains("payload"));
    assert_eq!(await_status(&cluster, "service", is_at_rest).signer, 1);
}

#[test]
fn no_resume_goes_on_without_a_relay_if_another_has_restarted() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "authority backup backup");
    let [_, restarted, last] = ZONES.map(|zone| cluster.relay(zone, 0).unwrap().name);
    [&restarted, &last].iter().for_each(|relay| cluster.kill(relay).unwrap());
    restore(&cluster, "backup");
    cluster.start(&restarted).unwrap();

    let is_explained =
        |it: &Status| it.problems.first().is_some_and(|it| it.message.contains("kept running"));
    let advice = await_status(&cluster, "advice", is_explained).problems.remove(0).mend;
    assert_eq!(advice, Some(format!("postern relay write-off {last} --root-key FILE")));
    assert_eq!(exit_code(&cluster, "authority resume --root-key root.key --yes"), Some(1));
    cluster.start(&last).unwrap();
    await_status(&cluster, "service", is_at_rest);
}

#[test]
fn a_retirement_that_outlasts_its_command_is_shown_and_then_finished() {
    let (cluster, _dir) = idle_cluster();
    let invite = postern(&cluster, "device add ana --mission flood").remove(0);
    let down = ["south", "west"].map(|zone| cluster.relay(zone, 0).unwrap().name);
    down.iter().for_each(|relay| cluster.kill(relay).unwrap());
    assert_eq!(exit_code(&cluster, "authority rotate-key --root-key root.key --retire-older"), Some(3));
    await_status(&cluster, "the news", |it| it.problems.iter().any(|it| it.code == "retirement_pending"));

    down.iter().for_each(|relay| cluster.start(relay).unwrap());
    assert_eq!(await_status(&cluster, "service", |it| it.problems.is_empty()).oldest_signer, Some(2));
    let join = format!("--home thief join {}", invite["invite"].as_str().unwrap());
    assert_eq!(command(&cluster, &join).output().unwrap().status.code(), Some(1));
}

#[test]
fn a_retirement_whose_cards_are_lost_with_the_relays_does_not_keep_the_authority_closed() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "authority backup backup");
    postern(&cluster, "authority rotate-key --root-key root.key --retire-older");
    let noted = |zone| std::fs::read_to_string(cluster.dir().join(format!("authority-{zone}/retired.toml")));
    eventually("the notes", || ZONES.iter().all(|zone| noted(zone).is_ok_and(|it| it.contains("= 3"))));
    let relays = ZONES.map(|zone| cluster.relay(zone, 0).unwrap().name);
    relays.iter().for_each(|relay| cluster.wipe(relay).unwrap());
    // What the manual asks for if every relay's data is lost.
    relays
        .iter()
        .for_each(|relay| std::fs::remove_file(cluster.dir().join(relay).join("disk.toml")).unwrap());
    restore(&cluster, "backup");
    relays.iter().for_each(|relay| cluster.start(relay).unwrap());
    assert_eq!(postern(&cluster, "authority rotate-key --root-key root.key")[0]["signer"], 3);
    assert_eq!(await_status(&cluster, "service", is_at_rest).oldest_signer, Some(3));
}

#[test]
fn the_root_key_ends_a_restore_that_has_lost_the_operators_key() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "authority backup backup");
    postern(&cluster, "operator add kim --role admin --out kim.toml");
    let lost = ["south", "west"].map(|zone| cluster.relay(zone, 0).unwrap().name);
    lost.iter().for_each(|relay| cluster.kill(relay).unwrap());
    restore(&cluster, "backup");
    let mut kim = postern_operator::Client::open(&cluster.dir().join("kim.toml")).unwrap();
    kim.set_timeout(std::time::Duration::from_secs(1));
    eventually("the leader's doubt", || kim.status().is_err_and(|it| it.message.contains("--root-key")));

    postern(
        &cluster,
        &format!("--admin kim.toml relay write-off {} --root-key root.key --yes", lost.join(" ")),
    );
    assert_eq!(postern(&cluster, "--admin kim.toml operator list").last().unwrap()["name"], "kim");
}

/// A replaced node that a thief runs looks just like this to someone whose profile still lists it.
#[test]
fn a_leader_that_most_listed_nodes_do_not_confirm_is_believed_only_about_the_nodes() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "device add ana --mission flood");
    let [leader, ..] = authorities(&cluster);
    let mut profile = postern_operator::Profile::load(&cluster.admin_file()).unwrap();
    for node in profile.authorities.iter_mut().filter(|node| node.address != leader.address.to_string()) {
        (node.address, node.key.0[0]) =
            (postern_cluster::reserve_address().unwrap().to_string(), !node.key.0[0]);
    }
    profile.save(&cluster.admin_file()).unwrap();
    assert_eq!(exit_code(&cluster, "revoke --device ana --yes"), Some(3));
    assert_eq!(postern(&cluster, "authority list --save").len(), 3);
    assert_eq!(postern(&cluster, "revoke --device ana --yes")[0]["state"], "committed");
}

#[test]
fn a_new_key_is_taken_straight_after_the_restore_of_a_retired_one() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "authority backup backup");
    postern(&cluster, "authority rotate-key --root-key root.key --retire-older");
    for epoch in 4..7 {
        restore(&cluster, "backup");
        assert_eq!(postern(&cluster, "authority rotate-key --root-key root.key")[0]["signer"], epoch);
    }
    await_status(&cluster, "service", is_at_rest);
}
