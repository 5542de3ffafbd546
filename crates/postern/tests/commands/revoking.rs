//! Revocations, suspensions, reports, quarantine and operators.

mod restrictions;

use std::time::Duration;

use postern_faults::Faults;
use postern_wire::Time;
use serde_json::{Value, json};

use crate::support::{Desk, column, text};

fn revoked(desk: &Desk) -> Vec<String> {
    column(&desk.list("device list --state revoked"), "name").into_iter().map(String::from).collect()
}

#[test]
fn a_revoked_phone_gets_nothing_and_the_report_says_what_it_had() {
    let desk = Desk::with_devices(&[]);
    // A bundle that had to be submitted twice is in doubt, unless its edge is surely younger than the relays.
    desk.await_relay_dates();
    ["a", "b", "c"].into_iter().for_each(|name| desk.enrol(name));
    desk.json("grant add --mission red");
    desk.send("a", "b", "early");
    assert_eq!(desk.collect("b"), ["early"]);
    desk.send("a", "b c", "late");
    let outcome = desk.json("revoke --device b --reason stolen --yes");
    assert_eq!((&outcome["number"], &outcome["state"]), (&json!(1), &json!("committed")));
    assert_eq!(desk.json("revoke --device b --yes")["number"], 1);
    assert_eq!(desk.json("revocation status 1")["reason"], "stolen");
    assert_eq!(desk.run("--json --home b recv").exits(1).object(), json!({"event": "revoked"}));
    desk.run("--home b send --to a forged").exits(1).says("revoked");
    assert_eq!(desk.collect("c"), ["late"]);

    desk.write("notes", "mine");
    desk.run("revocation report 1 --out notes").exits(2).says("exists already");
    assert_eq!(desk.read("notes"), "mine");
    desk.run("revocation report 1 --out report.json").exits(0);
    let report = desk.json("revocation report 1 --out report.json");
    let total = json!({"acknowledged": 1, "maybe_handed": 0, "unknown": 0, "never_handed": 1});
    assert_eq!(report["devices"][0]["total"], total);
    let mut verified = desk.json("revocation verify report.json");
    assert_eq!(verified.as_object_mut().unwrap().remove("retirement_checked"), Some(true.into()));
    assert_eq!(verified, report);
    desk.write("forged.json", desk.read("report.json").replace("stolen", "mislaid"));
    desk.run("revocation verify forged.json").exits(1).says("altered");
}

#[test]
fn nothing_is_revoked_without_consent_or_with_an_unknown_name() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.run("revoke --mission red").exits(2).says("3 devices").says("--yes");
    assert_eq!(desk.json("revoke --mission red --yes --dry-run")["devices"], 3);
    desk.write("lost.csv", "Lost today\r\nDevice;Owner\r\na;x\r\n\r\nnobody;y\r\nb;z\r\n");
    desk.run("revoke --file lost.csv --yes").exits(2).says("line 5");
    desk.run("revocation status 1").exits(2);
    assert_eq!(revoked(&desk), [""; 0]);
    assert_eq!(desk.json("revoke --file lost.csv --yes --skip-unknown")["skipped"], 1);
    assert_eq!(revoked(&desk), ["a", "b"]);
}

#[test]
fn a_name_above_the_header_is_not_taken_for_a_title() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.write("lost.csv", "Lost\na\nb:c\ndevice\nb\n");
    for options in ["--yes", "--yes --skip-unknown"] {
        desk.run(&format!("revoke --file lost.csv {options}"))
            .exits(2)
            .says("2 problems")
            .says("line 2")
            .says("line 3");
    }
    assert_eq!(revoked(&desk), [""; 0]);
    desk.write("lost.csv", "Lost\n# a\ndevice\nb\n");
    desk.run("revoke --file lost.csv --yes").exits(0);
    assert_eq!(revoked(&desk), ["b"]);
    desk.write("lost.csv", "b\ndevice\nc\n");
    for command in ["device replace", "quarantine release --before 1s"] {
        desk.run(&format!("{command} --file lost.csv --yes")).exits(2).says("line 1");
    }
}

#[test]
fn a_revocation_is_pending_until_a_frozen_relay_is_waited_out() {
    let desk = Desk::with_devices(&["a"]);
    desk.cluster().pause("relay-west-0").unwrap();
    let pending = desk.run("--json revoke --device a --yes --timeout 1").exits(3).object();
    assert_eq!(pending["state"], "pending");
    desk.run("revocation status 1").exits(3).says("relay-west-0");
    assert_eq!(desk.json("revocation status 1 --wait")["state"], "committed");
    desk.run("status").exits(0).says("SILENT");
}

#[test]
fn a_revocation_gets_past_a_frozen_leader() {
    let desk = Desk::with_devices(&["a", "b"]);
    let mut connected = desk.cluster().admin();
    let leader = connected.status().unwrap().leader_zone;
    desk.cluster().pause(&format!("authority-{leader}")).unwrap();
    assert_ne!(connected.status().unwrap().leader_zone, leader);
    assert_eq!(desk.json("revoke --device a --yes")["state"], "committed");

    desk.cluster().kill(&desk.cluster().leader().unwrap().name).unwrap();
    desk.run("revoke --device b --yes --timeout 3").exits(3).says("safe to ask again");
}

#[test]
fn a_suspension_keeps_the_queue() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "kept");
    assert_eq!(desk.json("suspend --device b --yes")["state"], "committed");
    let delayed = desk.run("--json --home b recv --timeout 3").exits(3).object();
    assert_eq!(delayed, json!({"event": "delayed", "reason": "suspended"}));
    desk.run("why a b").exits(0).says("postern resume");
    desk.json("resume --device b --yes");
    assert_eq!(desk.collect("b"), ["kept"]);
}

#[test]
fn what_a_revoked_phone_sent_waits_for_an_operator() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "owner");
    // Relays know the time only within bounds, and release only what is surely earlier.
    let theft = jiff::Timestamp::from_millisecond(desk.await_relay_dates().0 as i64).unwrap();
    desk.send("a", "b", "thief");
    desk.json("revoke --device a --yes");
    assert_eq!(desk.collect("b"), [""; 0]);
    assert_eq!(desk.json("quarantine list")["bundles"], 2);
    desk.json(&format!("quarantine release --device a --before {theft} --yes"));
    assert_eq!(desk.collect("b"), ["owner"]);
}

#[test]
fn a_new_phone_takes_over_the_name_and_its_grants() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "old");
    let replaced = desk.json("device replace b --yes");
    assert_eq!((&replaced["grants"], &replaced["state"]), (&json!(2), &json!("committed")));
    desk.join("b2", &replaced);
    desk.send("a", "b", "new");
    desk.run("--home b recv").exits(1).says("revoked");
    assert_eq!(desk.collect("b2"), ["new"]);
}

#[test]
fn a_whole_list_is_released_and_comes_back_on_new_phones() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.send("a", "c", "owner");
    desk.write("lost.csv", "a\nb\n");
    desk.json("revoke --file lost.csv --yes");
    desk.await_time(desk.await_relay_dates() + Duration::from_secs(1));
    assert_eq!(desk.json("quarantine release --file lost.csv --before 1s --yes")["edges"], 2);

    desk.write("lost.csv", "a\nb\nc\n");
    assert_eq!(desk.json("device replace --file lost.csv --yes")["replaced"], 2);
    let invites = desk.read("lost.invites.csv");
    for row in invites.lines().skip(1) {
        desk.json(&format!("--home new-{} join {}", &row[..1], row.split(',').nth(1).unwrap()));
    }
    assert_eq!(desk.json("device replace --file lost.csv --yes")["replaced"], 0);
    assert_eq!(desk.list("grant list --state active").len(), 6);
    desk.send("new-a", "b", "back");
    assert_eq!(desk.collect("new-b"), ["back"]);
    assert_eq!(desk.collect("c"), ["owner"]);
    desk.run("--home a recv").exits(1).says("revoked");
}

#[test]
fn the_root_key_wins_the_network_back_from_a_stolen_admin_key() {
    let desk = Desk::with_devices(&[]);
    desk.json("operator add thief --role admin --out thief.toml");
    desk.json("--admin thief.toml operator revoke admin --yes");
    desk.run("operator add rescue --role admin --out rescue.toml").exits(1).says("revoked");
    desk.json("operator add rescue --role admin --out rescue.toml --root-key net/root.key");
    desk.json("--admin rescue.toml operator revoke thief --yes");
    desk.run("--admin thief.toml status").exits(1);
}

#[test]
fn a_lost_operator_key_and_all_that_it_issued_are_revoked() {
    let desk = Desk::with_devices(&["a"]);
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.run("operator add lee --role viewer --out kim.toml").exits(2).says("exists already");
    desk.run("operator add kim --role admin --out kim.toml").exits(2).says("exists already");
    let key = desk.read("kim.toml");
    desk.json("operator add kim --role issuer --out kim.toml");
    assert_eq!(desk.read("kim.toml"), key, "a repeat keeps the key");
    let issue = |name: &str| desk.json(&format!("--admin kim.toml device add {name} --mission red"));
    issue("before");
    let issued_at =
        |name: &str| desk.json(&format!("device show {name}"))["device"]["issued_at"].as_i64().unwrap();
    // Leaves a millisecond between the two for the loss.
    desk.await_time(Time(issued_at("before") as u64 + 1));
    let planted: Value = issue("planted");
    let lost = jiff::Timestamp::from_millisecond(issued_at("before").midpoint(issued_at("planted"))).unwrap();
    desk.run("--admin kim.toml revoke --device a --yes").exits(1);
    assert_eq!(desk.json("operator renew kim --role revoker")["role"], "revoker");

    assert_eq!(desk.json("operator revoke kim --reason laptop --yes")["state"], "committed");
    desk.run("--admin kim.toml status").exits(1);
    desk.json(&format!("revoke --issued-by kim --since {lost} --yes"));
    assert_eq!(revoked(&desk), ["planted"]);
    desk.run(&format!("--home planted join {}", text(&planted["invite"]))).exits(1);
    assert_eq!(
        column(&desk.list("audit --operator kim"), "action"),
        ["refused", "refused", "device add", "device add"]
    );
    assert_eq!(desk.json("audit laptop")["revocation"], 1);
    desk.json(&format!("revoke --issued-by kim --since {lost} --open-invites --yes"));
    assert_eq!(revoked(&desk), ["before", "planted"]);
}

#[test]
fn a_new_phone_does_not_hide_an_edge_that_a_lost_key_granted() {
    let desk = Desk::with_devices(&["a"]);
    desk.enrol("b");
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.json("--admin kim.toml grant add a b");
    desk.json("device replace b --yes");
    assert_eq!(desk.list("grant list --state active").len(), 1);
    desk.json("revoke --issued-by kim --yes");
    assert!(desk.list("grant list --state active").is_empty());
}
