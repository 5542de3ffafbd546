//! Operators whose own command is not the authority's release, or who take the steps out of order.

use postern_cluster::{Node, Role};
use serde_json::Value;

use super::site::{Release, Site};
use crate::support::eventually;

/// Each command of an ordinary day and of a bad one, given by that release's program. Those that begin as one of
/// `misread` must be refused and change nothing, and the authority's own program then gives them.
fn work_a_day(site: &Site, release: Release, misread: &[&str]) {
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
        if misread.iter().any(|start| line.starts_with(start)) {
            let before = site.desk.list("audit");
            site.run(release, line).exits(1).says("nothing was changed");
            assert_eq!(site.desk.list("audit"), before, "{line}");
            site.desk.run(line).exits(0);
        } else {
            site.run(release, line).exits(0);
        }
    }
    site.desk.run("--home cy recv").exits(1).says("revoked");
}

#[test]
#[ignore = "needs the releases"]
fn the_command_of_0_2_0_works_after_the_upgrade() {
    let site = Site::found(Release::Second, &["hq", "ana", "cy"]);
    site.upgrade_stopped();
    work_a_day(&site, Release::Second, &[]);
    let retire = "authority rotate-key --root-key net/root.key --retire-older";
    site.run(Release::Second, retire).exits(2).says("needs this release");
}

#[test]
#[ignore = "needs the releases"]
fn the_present_command_works_before_the_upgrade_but_for_what_0_2_0_would_misread() {
    let misread =
        ["device sync", "mission set", "mission join", "mission move", "mission leave", "resume --mission"];
    work_a_day(&Site::found(Release::Second, &["hq", "ana", "cy"]), Release::Present, &misread);
}

#[test]
#[ignore = "needs the releases"]
fn the_present_command_works_before_the_upgrade_but_for_what_0_3_0_would_misread() {
    work_a_day(
        &Site::found(Release::Third, &["hq", "ana", "cy"]),
        Release::Present,
        &["device sync", "mission set blue --term", "resume --mission"],
    );
}

#[test]
#[ignore = "needs the releases"]
fn the_command_of_0_3_0_works_after_the_upgrade() {
    let site = Site::found(Release::Third, &["hq", "ana", "cy"]);
    site.upgrade_stopped();
    work_a_day(&site, Release::Third, &[]);
}

#[test]
#[ignore = "needs the releases"]
fn an_authority_that_goes_before_its_relays_costs_only_time() {
    let site = Site::found(Release::Second, &[]);
    let desk = &site.desk;
    ["hq", "ana", "cy"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    desk.json("--home hq send --mission red climb");
    site.install(Release::Present);
    site.restart_roughly(&site.nodes(Role::Authority));
    let advice = "upgrade relays relay-west-0, relay-north-0, relay-south-0";
    eventually("the operator is told", || desk.run("status").stdout.contains(advice));
    desk.run("mission leave red cy --yes --timeout 5s").exits(3);

    site.restart_roughly(&site.nodes(Role::Relay));
    site.await_health();
    desk.json("mission leave red cy --yes");
    assert_eq!(desk.collect("cy"), [""; 0]);
    assert_eq!(desk.collect("ana"), ["climb"]);
    desk.json("mission join red cy");
    assert_eq!(desk.collect("cy"), ["climb"]);
}

#[test]
#[ignore = "needs the releases"]
fn nodes_that_are_put_back_on_0_2_0_refuse_their_folders_and_harm_nothing() {
    let site = Site::found(Release::Second, &["hq", "ana"]);
    let desk = &site.desk;
    desk.send("hq", "ana", "old");
    site.upgrade_stopped();
    desk.send("hq", "ana", "new");
    desk.json("--home hq send --mission red order");
    let nodes = desk.cluster().nodes();
    let is_everywhere = |it: &Value| it["bundles"] == 3;
    eventually("each relay has the mail", || {
        desk.json("why hq ana")["custodians"].as_array().unwrap().iter().all(is_everywhere)
    });

    site.install(Release::Second);
    site.restart_roughly(&nodes);
    let refuses = |node: &Node| {
        let log = std::fs::read_to_string(&node.log).unwrap();
        // Whichever it reads first. 17 is the kind of a relay's note that it was whole.
        [3, 4, 17].iter().any(|version| log.contains(&format!("version {version}, which this release")))
    };
    eventually("each relay refuses", || site.nodes(Role::Relay).iter().all(refuses));
    // The last authority node has nobody to elect a leader with, so it may never apply its log.
    eventually("the authority refuses", || {
        site.nodes(Role::Authority).iter().filter(|it| refuses(it)).count() >= 2
    });
    site.upgrade_stopped();
    assert_eq!(desk.collect("ana"), ["old", "new", "order"]);
}
