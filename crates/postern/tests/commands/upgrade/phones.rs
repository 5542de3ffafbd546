//! Phones are updated last, each when its owner gets round to it.

use std::process::Stdio;
use std::time::{Duration, Instant};

use postern_cluster::Role;
use serde_json::json;

use super::site::{Release, Site};
use super::{mail, pattern, told};
use crate::support::{POSTERN, Ran, Running, column, eventually, text};

fn a_phone_on_the_old_library_is_delayed_and_loses_nothing(release: Release, reason: &str) {
    let site = Site::found(release, &["hq", "phone"]);
    let desk = &site.desk;
    desk.send("hq", "phone", "old");
    site.upgrade_live();
    desk.send("hq", "phone", "new");

    site.run(release, "--home phone send --to hq sent").exits(0);
    let ran = site.run(release, "--json --home phone recv --timeout 5s").exits(3).says("delayed");
    assert_eq!(ran.objects().last().unwrap()["reason"], reason);
    assert_eq!(told(&ran.objects(), "hq"), ["old"]);
    let following = Running::start(site.command(release, "--home phone recv --follow"));
    eventually("the operator is told", || desk.run("--json why hq phone").stdout.contains("update_needed"));
    drop(following);

    site.kill(Role::Relay);
    site.run(release, "--home phone send --to hq --timeout 1s unsent").exits(3);
    desk.cluster().start_all().unwrap();
    assert_eq!(desk.collect("phone"), ["new"]);
    assert_eq!(desk.collect("hq"), ["sent", "unsent"]);

    site.run(release, "--home phone recv").exits(1);
    desk.send("phone", "hq", "unharmed");
}

#[test]
#[ignore = "needs the releases"]
fn a_phone_on_0_2_0_is_told_to_update_and_loses_nothing() {
    a_phone_on_the_old_library_is_delayed_and_loses_nothing(Release::Second, "update_needed");
}

#[test]
#[ignore = "needs the releases"]
fn a_phone_on_0_1_0_is_delayed_and_loses_nothing() {
    a_phone_on_the_old_library_is_delayed_and_loses_nothing(Release::First, "unspecified");
}

#[test]
#[ignore = "needs the releases"]
fn phones_on_0_2_0_join_send_and_are_cut_off_as_before() {
    let site = Site::found(Release::Second, &[]);
    let desk = &site.desk;
    ["hq", "ana", "updated", "leaver", "stolen"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    site.upgrade_stopped();
    let old = |line: &str| site.run(Release::Second, &format!("--json --home {line}"));
    let collected = |home: &str| told(&old(&format!("{home} recv")).exits(0).objects(), "hq");

    old(&format!("cy join {}", text(&desk.json("device add cy --mission red")["invite"]))).exits(0);
    let sent = old("hq send --mission red climb").exits(0).object();
    desk.json("mission leave red leaver --yes");
    desk.json("revoke --device stolen --yes");
    assert!(!old("stolen recv").exits(1).says("revoked").stdout.contains("payload"));
    assert!(!old("leaver recv").exits(0).says("held").stdout.contains("payload"));
    old("hq send --to leaver --timeout 2s later").exits(3);
    assert_eq!([collected("ana"), collected("cy"), desk.collect("updated")], [["climb"]; 3]);
    let mut heard = Vec::new();
    eventually("the sender has a receipt from the updated phone", || {
        heard.extend(old("hq recv").exits(0).objects());
        heard.contains(&json!({"event": "outcome", "id": sent["id"], "to": "updated", "state": "delivered"}))
    });

    desk.json("mission join red leaver");
    old("hq outbox --sync").exits(0);
    assert_eq!(collected("leaver"), ["climb", "later"]);
}

#[test]
#[ignore = "needs the releases"]
fn a_phone_that_is_updated_offline_queues_orders() {
    let site = Site::found(Release::Second, &["hq", "ana", "cy"]);
    let desk = &site.desk;
    desk.list("--home hq contacts");
    site.kill(Role::Relay);
    desk.run("--home hq send --mission red --timeout 1s old").exits(3);
    site.upgrade_stopped();
    desk.json("mission leave red cy --yes");

    site.kill(Role::Relay);
    assert_eq!(column(&desk.list("--home hq contacts"), "name"), ["ana", "cy"]);
    desk.run("--home hq send --mission red --timeout 1s new").exits(3).says("queued");
    desk.cluster().start_all().unwrap();
    desk.list("--home hq outbox --sync");
    assert_eq!(mail(desk, "ana", "hq"), ["old", "new"]);
    // Release 0.2.0 had addressed it by name, and her grant outlasts the mission. It is held, and not lost.
    assert_eq!(desk.collect("cy"), [""; 0]);
    desk.json("quarantine release --device hq --untagged-to cy --before now --yes");
    assert_eq!(desk.collect("cy"), ["old"]);
}

#[test]
#[ignore = "needs the releases"]
fn a_new_phone_joins_and_collects_at_relays_on_0_2_0() {
    let site = Site::found(Release::Second, &["hq"]);
    let invite = site.desk.json("device add ana --mission red");
    let new =
        |line: &str| site.run(Release::Present, &format!("--json --home ana {line}")).exits(0).objects();
    new(&format!("join {}", text(&invite["invite"])));
    site.desk.json("grant add hq ana");
    for order in ["first", "second"] {
        site.desk.send("hq", "ana", order);
        assert_eq!(told(&new("recv"), "hq"), [order]);
    }
}

#[test]
#[ignore = "needs the releases"]
fn a_phone_that_is_updated_before_the_authority_loses_no_order() {
    let site = Site::found(Release::Second, &["hq", "ana"]);
    site.desk.send("ana", "hq", "report");
    let new = |line: &str| site.run(Release::Present, &format!("--json --home hq --timeout 3s {line}"));
    assert_eq!(told(&new("recv").exits(0).objects(), "ana"), ["report"]);
    new("send --to ana plain").exits(3);
    new("send --mission red order").exits(3);
    site.upgrade_stopped();
    site.desk.list("--home hq outbox --sync");
    assert_eq!(mail(&site.desk, "ana", "hq"), ["plain", "order"]);
}

#[test]
#[ignore = "needs the releases"]
fn an_encrypted_store_keeps_its_settings_its_keys_and_what_it_waits_to_hear() {
    let site = Site::found(Release::Second, &["ana", "cy"]);
    let desk = &site.desk;
    desk.write("key", [7; 32]);
    let hq = |line: &str| desk.list(&format!("--home hq --store-key-file key {line}"));
    hq(&format!("join {}", text(&desk.json("device add hq --mission red")["invite"])));
    desk.json("grant add --mission red --for 1d");
    let settings = hq("settings --failover on --wake-token token");
    let send = |line: &str| text(&hq(&format!("send {line}"))[0]["id"]).to_owned();
    let repeated = ["--to ana --idempotency-key 1 once", "--mission red --idempotency-key 2 order"];
    let first = repeated.map(|line| hq(&format!("send {line}")).remove(0));
    let [once, order] = first.each_ref().map(|sent| text(&sent["id"]).to_owned());
    let [cancelled, withheld] = ["--to ana wrong", "--to cy secret"].map(send);
    let [stale, regretted] = ["--to ana --valid-for 6s stale", "--to ana regretted"].map(send);
    assert_eq!(hq(&format!("cancel {cancelled}"))[0]["state"], "cancelled");
    site.upgrade_live();

    assert_eq!(hq("settings"), settings);
    for (line, sent) in repeated.into_iter().zip(&first) {
        let deadline = jiff::Timestamp::from_millisecond(sent["expires_at"].as_i64().unwrap()).unwrap();
        assert_eq!(send(&format!("--valid-until {deadline} {line}")), text(&sent["id"]));
    }
    assert_eq!(hq(&format!("cancel {regretted}"))[0]["state"], "cancelled");
    desk.json("revoke --device cy --yes");
    assert_eq!(desk.collect("ana"), ["once", "order"]);
    let outcomes = [
        (once, "ana", "delivered"),
        (order, "ana", "delivered"),
        (stale, "ana", "expired"),
        (withheld, "cy", "withheld"),
    ];
    let outcomes =
        outcomes.map(|(id, to, state)| json!({"event": "outcome", "id": id, "to": to, "state": state}));
    let mut heard = Vec::new();
    eventually("hq has heard how each ended", || {
        let events = hq("recv");
        // Shown only if the test fails.
        events.iter().filter(|event| event["event"] == "outcome").for_each(|event| eprintln!("{event}"));
        heard.extend(events);
        outcomes.iter().all(|outcome| heard.contains(outcome))
    });
}

fn a_migration_survives_a_kill_at_any_moment(release: Release) {
    let site = Site::found(release, &["hq", "phone"]);
    let desk = &site.desk;
    desk.write("photo", pattern(2 << 20));
    site.kill(Role::Relay);
    for _ in 0..3 {
        desk.run("--home phone send --to hq --timeout 1s --file photo").exits(3);
    }
    let outbox = |home: &str| {
        let ran = Ran::of(&mut desk.command_of(POSTERN.as_ref(), &format!("--json --home {home} outbox")));
        column(&ran.exits(0).objects(), "id").join(" ")
    };
    let queued = column(&desk.list("--home phone outbox"), "id").join(" ");
    let first_open = || {
        let _ = std::fs::remove_dir_all(desk.path("trial"));
        desk.copy("phone", "trial");
        desk.command_of(POSTERN.as_ref(), "--home trial outbox").stdout(Stdio::null()).spawn().unwrap()
    };
    // Steps of 250 µs, or longer ones on a machine so slow that they would be more than 200.
    let (mut whole, began) = (first_open(), Instant::now());
    whole.wait().unwrap();
    let stride = Duration::from_micros(250).max(began.elapsed() / 200);
    for step in 0.. {
        let mut child = first_open();
        std::thread::sleep(stride * step);
        child.kill().unwrap();
        let has_finished = child.wait().unwrap().success();
        assert_eq!(outbox("trial"), queued, "after a kill at step {step}");
        if has_finished {
            break;
        }
    }
}

#[test]
#[ignore = "needs the releases"]
fn a_migration_from_0_1_0_survives_a_kill() {
    a_migration_survives_a_kill_at_any_moment(Release::First);
}

#[test]
#[ignore = "needs the releases"]
fn a_migration_from_0_2_0_survives_a_kill() {
    a_migration_survives_a_kill_at_any_moment(Release::Second);
}
