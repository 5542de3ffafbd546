//! Operators whose own command is not the authority's release, or who take the steps out of order.

use postern_cluster::{Node, Role};
use serde_json::Value;

use super::site::{Release, Site};
use crate::support::eventually;

/// Each command of an ordinary day and of a bad one, given by that release's program.
fn work_a_day(site: &Site, release: Release) {
    site.desk.write("roster.csv", "device,mission\nhq,red\nana,red\ncy,red\ndee,blue\neve,blue\n");
    site.desk.write("grants.csv", "from,to,valid_for\nhq,dee,1d\n");
    let lines = [
        "status",
        "device import roster.csv",
        "device sync roster.csv --yes",
        "grant import grants.csv",
        "grant add dee hq",
        "mission set blue --talk all",
        "mission set blue --term 7d",
        "mission join blue hq --lead",
        "mission move blue green eve --yes",
        "mission leave blue hq --yes",
        "suspend --device ana --yes",
        "resume --device ana --yes",
        "suspend --mission blue --yes",
        "resume --mission blue --yes",
        "revoke --device cy --yes",
        "revocation report 1",
        "device replace cy --yes",
        "device show hq",
        "why hq ana",
        "operator add watcher --role viewer --out watcher.toml",
        "operator add kim --role issuer --out kim.toml",
        "--admin kim.toml grant add ana dee",
        "operator revoke kim --yes",
        "revoke --issued-by kim --yes",
        "authority backup backup",
        "authority rotate-key --root-key net/root.key",
        "device list",
        "grant list",
        "mission list",
        "relay list",
        "revocation list",
        "quarantine list",
        "audit",
    ];
    for line in lines {
        site.run(release, line).exits(0);
    }
    site.desk.run("--home cy recv").exits(1).says("revoked");
}

#[test]
#[ignore = "needs the last release"]
fn the_last_releases_command_works_after_the_upgrade() {
    let site = Site::found(&["hq", "ana", "cy"]);
    site.upgrade_stopped();
    work_a_day(&site, Release::Last);
}

#[test]
#[ignore = "needs the last release"]
fn the_present_command_works_before_the_upgrade() {
    work_a_day(&Site::found(&["hq", "ana", "cy"]), Release::Present);
}

#[test]
#[ignore = "needs the last release"]
fn an_authority_that_goes_before_its_relays_costs_only_time() {
    let site = Site::found(&[]);
    let desk = &site.desk;
    ["hq", "ana", "cy"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    desk.json("--home hq send --mission red climb");
    site.install(Release::Present);
    site.restart_roughly(&site.nodes(Role::Authority));
    eventually("the operator is told", || desk.run("status").stdout.contains("finish the upgrade"));
    desk.json("mission leave red cy --yes");
    assert_eq!(desk.collect("cy"), [""; 0]);

    site.restart_roughly(&site.nodes(Role::Relay));
    site.await_health();
    assert_eq!(desk.collect("cy"), [""; 0]);
    assert_eq!(desk.collect("ana"), ["climb"]);
    desk.json("mission join red cy");
    assert_eq!(desk.collect("cy"), ["climb"]);
}

#[test]
#[ignore = "needs the last release"]
fn nodes_that_are_put_back_on_the_last_release_harm_nothing() {
    let site = Site::found(&["hq", "ana", "cy"]);
    let desk = &site.desk;
    desk.send("hq", "ana", "old");
    desk.send("hq", "cy", "secret");
    site.upgrade_stopped();
    desk.send("hq", "ana", "new");
    desk.json("--home hq send --mission red order");
    desk.json("revoke --device cy --yes");
    let is_everywhere = |it: &Value| it["bundles"] == 3;
    eventually("each relay has the mail", || {
        desk.json("why hq ana")["custodians"].as_array().unwrap().iter().all(is_everywhere)
    });

    site.install(Release::Last);
    site.restart_roughly(&desk.cluster().nodes());
    let refuses =
        |node: &Node| std::fs::read_to_string(&node.log).unwrap().contains("version 7, which this release");
    // The last authority node has nobody to elect a leader with, so it may never apply its log.
    eventually("the authority refuses its folders", || {
        site.nodes(Role::Authority).iter().filter(|it| refuses(it)).count() >= 2
    });
    assert!(!desk.run("--json --home cy recv --timeout 3s").stdout.contains("payload"));
    site.upgrade_stopped();
    assert_eq!(desk.collect("ana"), ["old", "new", "order"]);
    desk.run("--home cy recv").exits(1).says("revoked");
}
