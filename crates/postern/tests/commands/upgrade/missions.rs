//! Missions, rules and leavings from before the upgrade.

use postern_cluster::Role;
use serde_json::Value;

use super::mail;
use super::site::{Release, Site};
use crate::support::{Desk, column, eventually, payload, text};

/// hq leads `ridge` and `harbour`. All of `camp` talk to each other.
pub(super) fn run_missions(site: &Site) {
    let desk = &site.desk;
    let members = [
        ("ridge", &["hq", "ana", "cy", "moved", "left", "paused", "parted", "cut", "broken"][..]),
        ("harbour", &["dee"]),
        ("camp", &["eve", "fay"]),
    ];
    for (mission, names) in members {
        for name in names {
            desk.join(name, &desk.json(&format!("device add {name} --mission {mission}")));
        }
    }
    desk.json("mission join ridge hq --lead");
    desk.json("mission join harbour hq --lead");
    desk.json("mission set ridge harbour --talk leads");
    desk.json("mission set camp --talk all");
    desk.json("operator add rita --role admin --mission camp --out rita.toml");
    desk.json("authority backup early");

    desk.json("--home hq send --mission ridge old");
    desk.json("--home eve send --mission camp old");
    desk.send("left", "hq", "dropped");
    desk.send("broken", "hq", "last");
    desk.json("mission move ridge harbour moved --yes");
    desk.json("suspend --edge hq:paused hq:parted --yes");
    desk.json("revoke --edge hq:cut --yes");
    desk.json("mission leave ridge left parted --yes");
    desk.join("mended", &desk.json("device replace broken --broken --yes"));
    desk.json("authority rotate-key --root-key net/root.key --retire-older");
    desk.json("authority backup late");
    desk.json("revocation report 2 --out report.json");
    site.note_records();
}

pub(super) fn run_missions_and_restore(site: &Site) {
    run_missions(site);
    site.restore("late");
    site.await_health();
    site.note_records();
}

/// Returns those to whom it goes.
fn order(desk: &Desk, mission: &str, words: &str) -> Vec<String> {
    let sent = desk.run(&format!("--json --home hq --timeout 3s send --mission {mission} {words}")).object();
    column(sent["recipients"].as_array().unwrap(), "to").into_iter().map(String::from).collect()
}

fn assert_cut_off(desk: &Desk, homes: &[&str]) {
    for home in homes {
        let ran = desk.run(&format!("--json --home {home} recv")).exits(0);
        assert!(ran.objects().iter().all(|event| payload(event).is_none()), "{home}: {ran:?}");
    }
}

fn assert_key_is_limited(desk: &Desk) {
    desk.run("--admin rita.toml suspend --device ana --yes").exits(1);
    desk.run("--admin rita.toml mission set camp --term 20d").exits(0);
}

fn missions_go_on(site: &Site) {
    let desk = &site.desk;
    site.assert_keeps(&site.noted("records"));
    desk.run("revocation verify report.json").exits(0);
    assert_key_is_limited(desk);

    assert_eq!(order(desk, "ridge", "new"), ["ana", "broken", "cy", "paused"]);
    assert_eq!(order(desk, "harbour", "sail"), ["dee", "moved"]);
    desk.json("--home eve send --mission camp new");
    assert_cut_off(desk, &["left", "paused", "parted", "cut"]);
    let events = desk.list("--home ana recv");
    assert_eq!(super::told(&events, "hq"), ["old", "new"]);
    assert!(events.iter().any(|event| event["mission"] == "ridge"));
    assert_eq!(desk.collect("mended"), ["new"]);
    assert_eq!(desk.collect("moved"), ["old", "sail"]);
    assert_eq!(desk.collect("fay"), ["old", "new"]);
    assert_eq!(desk.collect("hq"), ["last"]);

    // An order of 0.2.0 names no mission, so it is held with all that its phone has sent.
    desk.run("mission move ridge harbour cy --dry-run").exits(0).says("such phones: 1 bundle, on hq:cy");
    let moved = desk.json("mission move ridge harbour cy --yes");
    assert_eq!([&moved["left_open"], &moved["waiting_on_open"], &moved["untagged"]], [2, 2, 1]);
    release_untagged_to_cy(desk);
    assert_eq!(mail(desk, "cy", "hq"), ["old", "1 not_member"]);

    desk.json("mission join ridge left parted");
    order(desk, "ridge", "back");
    assert_eq!(desk.collect("left"), ["back"]);
    assert_cut_off(desk, &["paused", "parted", "cut", "cy", "moved"]);
    desk.json("resume --edge hq:paused hq:parted --yes");
    desk.run("--home hq outbox --sync").exits(0);
    assert_eq!(desk.collect("paused"), ["old", "new", "back"]);
    order(desk, "ridge", "all");
    assert_eq!(desk.collect("parted"), ["all"]);
    assert_eq!(desk.collect("hq"), [""; 0]);
}

#[test]
fn the_missions_of_0_2_0_go_on() {
    missions_go_on(&Site::upgraded("missions-0.2.0"));
}

#[test]
#[ignore = "needs the last release"]
fn the_missions_of_0_2_0_go_on_by_way_of_the_last_release() {
    let site = Site::unpack("missions-0.2.0", Release::Last);
    site.restart_roughly(&site.desk.cluster().nodes());
    site.await_health();
    site.upgrade_live();
    missions_go_on(&site);
}

#[test]
fn missions_go_on_from_a_snapshot_that_0_2_0_restored() {
    missions_go_on(&Site::upgraded("missions-restored-0.2.0"));
}

/// What hq's phone of 0.2.0 sent to cy, who has left a mission, waits until an operator releases it.
fn release_untagged_to_cy(desk: &Desk) {
    assert_cut_off(desk, &["cy"]);
    desk.run("why hq cy").exits(0).says("--untagged-to cy");
    desk.await_relay_dates();
    desk.json("quarantine release --device hq --untagged-to cy --before now --yes");
}

fn a_backup_of_0_2_0_undoes_no_leaving(restore: fn(&Site)) {
    let site = Site::upgraded("missions-0.2.0");
    let desk = &site.desk;
    order(desk, "ridge", "new");
    let first_new = desk.json("mission move ridge harbour cy --yes")["number"].as_u64().unwrap();
    desk.json("mission leave camp fay --yes");
    let mut records = site.records_of(&["revocation list", "device list", "mission list", "operator list"]);
    // Relays of 0.2.0 kept no times of commits, so a revocation that the backup lacks gets a later one.
    for row in records[0].1.iter_mut().filter(|row| row["number"].as_u64().unwrap() < first_new) {
        row.as_object_mut().unwrap().remove("committed_at");
    }
    restore(&site);
    site.await_health();
    site.assert_keeps(&records);

    assert_key_is_limited(desk);
    assert_eq!(order(desk, "ridge", "newer"), ["ana", "broken", "paused"]);
    assert_cut_off(desk, &["left", "paused", "parted", "cut", "fay"]);
    assert_eq!(desk.collect("ana"), ["old", "new", "newer"]);
    release_untagged_to_cy(desk);
    assert_eq!(mail(desk, "cy", "hq"), ["old", "1 not_member"]);
    desk.json("mission join camp fay");
    assert_eq!(desk.collect("fay"), ["old"]);
}

#[test]
fn the_last_backup_of_0_2_0_undoes_no_leaving() {
    a_backup_of_0_2_0_undoes_no_leaving(|site| site.restore("late"));
}

#[test]
fn a_backup_of_0_2_0_with_a_retired_key_undoes_no_leaving() {
    a_backup_of_0_2_0_undoes_no_leaving(|site| {
        site.restore("early");
        eventually("it asks for a new key", || site.desk.run("status").stdout.contains("rotate-key"));
        site.desk.json("authority rotate-key --root-key net/root.key");
    });
}

pub(super) fn name_twins(site: &Site) {
    let desk = &site.desk;
    desk.enrol_together(&["hq", "Weiß", "Weiss"]);
    for (name, mission) in [("x", "Straße"), ("y", "STRASSE"), ("z", "STRASSE")] {
        desk.json(&format!("device add {name} --mission {mission}"));
    }
    desk.send("hq", "Weiß", "old");
}

#[test]
fn names_that_now_collide_stay_apart_and_no_mission_gets_a_rule() {
    let site = Site::upgraded("twins-0.1.0");
    let desk = &site.desk;
    assert_eq!(desk.json("status")["grants"], 6);
    assert_eq!(column(&desk.list("device list --mission straße"), "name"), ["x"]);
    let is_in_red = |contact: &Value| contact["missions"][0] == "red";
    eventually("hq knows its contacts' missions", || desk.list("--home hq contacts").iter().all(is_in_red));
    desk.json("--home hq send --mission RED both");
    desk.send("hq", "WEISS", "one");
    assert_eq!(desk.collect("Weiß"), ["old", "both"]);
    assert_eq!(desk.collect("Weiss"), ["both", "one"]);
    desk.write("roster.csv", "device,mission\nhq,red\nWeiß,red\nWeiss,red\nx,Straße\ny,STRASSE\nz,STRASSE\n");
    assert_eq!(desk.json("device sync roster.csv")["unchanged"], 6);
    desk.json("revoke --device weiß --yes");
    desk.run("--home Weiß recv").exits(1);
    desk.run("--home Weiss recv").exits(0);
}

/// Two phones on 0.2.0 give an order before they hear that three have left. Ana has a new phone by then, and Ben new
/// grants. Only hq's order has reached the relays.
pub(super) fn give_untagged_orders_to_leavers(site: &Site) {
    let desk = &site.desk;
    let old = |line: &str| site.run(Release::Second, &format!("--home {line}"));
    ["ana", "ben", "cy"].iter().for_each(|name| desk.enrol(name));
    for name in ["hq", "base"] {
        let invite = desk.json(&format!("device add {name} --mission red"));
        old(&format!("{name} join {}", text(&invite["invite"]))).exits(0);
    }
    desk.json("mission join canteen hq base ana ben cy");
    desk.json("mission set red canteen --talk all");
    ["hq", "base"].iter().for_each(|name| _ = old(&format!("{name} recv")).exits(0));
    desk.json("mission leave red ana ben cy --yes");
    desk.join("ana2", &desk.json("device replace ana --yes"));
    for name in ["hq", "base"] {
        desk.json(&format!("revoke --edge {name}:ben --yes"));
        desk.json(&format!("grant add {name} ben --regrant"));
    }
    site.kill(Role::Relay);
    for name in ["hq", "base"] {
        old(&format!("{name} send --mission red --timeout 1s {name}")).exits(3);
    }
    site.start_relays();
    old("hq outbox --sync").exits(0);
}

#[test]
fn an_order_of_0_2_0_reaches_no_leaver_on_any_grant_until_it_is_released() {
    let site = Site::upgraded("untagged-0.2.0");
    let desk = &site.desk;
    desk.run("--home base outbox --sync").exits(0);
    assert_cut_off(desk, &["ana2", "ben", "cy"]);
    desk.await_relay_dates();
    for sender in ["hq", "base"] {
        desk.json(&format!(
            "quarantine release --device {sender} --untagged-to ana ben cy --before now --yes"
        ));
        for home in ["ana2", "ben", "cy"] {
            assert_eq!(desk.collect(home), [sender], "{home}");
        }
    }
}
