//! Phones are updated last, each when its owner gets round to it.

use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, Instant};

use postern_cluster::{Role, files_under};
use serde_json::{Value, json};

use super::site::{Release, Site};
use super::{mail, pattern, told};
use crate::support::{POSTERN, Ran, column, eventually, payload, text};

#[test]
#[ignore = "needs the last release"]
fn a_phone_on_the_last_release_talks_to_updated_ones_and_loses_nothing_by_its_update() {
    let site = Site::found(&["hq", "phone"]);
    let desk = &site.desk;
    let old = |line: &str| site.run(Release::Last, &format!("--json --home phone {line}"));
    desk.write("photo", pattern(300_000));
    desk.send("hq", "phone", "old");
    site.upgrade_live();
    desk.send("hq", "phone", "new");
    desk.json("--home hq send --to phone --file photo");

    old("send --to hq sent").exits(0);
    assert_eq!(told(&old("recv").exits(0).objects(), "hq"), ["old", "new", "300000 B"]);
    desk.send("hq", "phone", "waiting");
    site.kill(Role::Relay);
    old("send --to hq --timeout 1s unsent").exits(3);
    site.start_relays();
    assert_eq!(desk.collect("phone"), ["waiting"]);
    assert_eq!(desk.collect("hq"), ["sent", "unsent"]);

    old("recv").exits(1);
    desk.send("phone", "hq", "unharmed");
}

#[test]
#[ignore = "needs the last release"]
fn phones_on_the_last_release_join_send_and_are_cut_off_as_before() {
    let site = Site::found(&[]);
    let desk = &site.desk;
    ["hq", "ana", "updated", "leaver", "stolen"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    site.upgrade_stopped();
    let old = |line: &str| site.run(Release::Last, &format!("--json --home {line}"));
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

pub(super) fn queue_an_order(site: &Site) {
    let desk = &site.desk;
    desk.enrol_together(&["hq", "ana", "cy"]);
    desk.list("--home hq contacts");
    site.kill(Role::Relay);
    desk.run("--home hq send --mission red --timeout 1s old").exits(3);
}

#[test]
fn a_phone_that_is_updated_offline_queues_orders() {
    let site = Site::upgraded("offline-order-0.2.0");
    let desk = &site.desk;
    desk.json("mission leave red cy --yes");

    site.kill(Role::Relay);
    assert_eq!(column(&desk.list("--home hq contacts"), "name"), ["ana", "cy"]);
    desk.run("--home hq send --mission red --timeout 1s new").exits(3).says("queued");
    site.start_relays();
    desk.list("--home hq outbox --sync");
    assert_eq!(mail(desk, "ana", "hq"), ["old", "new"]);
    // Release 0.2.0 had addressed it by name, and her grant outlasts the mission. It is held, and not lost.
    assert_eq!(desk.collect("cy"), [""; 0]);
    desk.json("quarantine release --device hq --untagged-to cy --before now --yes");
    assert_eq!(desk.collect("cy"), ["old"]);
}

#[test]
#[ignore = "needs the last release"]
fn a_new_phone_joins_and_collects_at_relays_of_the_last_release() {
    let site = Site::found(&["hq"]);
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
#[ignore = "needs the last release"]
fn a_phone_that_is_updated_before_the_authority_loses_no_order() {
    let site = Site::found(&["hq", "ana"]);
    site.desk.send("ana", "hq", "report");
    let new = |line: &str| site.run(Release::Present, &format!("--json --home hq --timeout 3s {line}"));
    assert_eq!(told(&new("recv").exits(0).objects(), "ana"), ["report"]);
    new("send --to ana plain").exits(0);
    new("send --mission red order").exits(0);
    site.upgrade_stopped();
    site.desk.list("--home hq outbox --sync");
    assert_eq!(mail(&site.desk, "ana", "hq"), ["plain", "order"]);
}

const KEYED: [&str; 2] = ["--to ana --idempotency-key 1 once", "--mission red --idempotency-key 2 order"];

fn encrypted(site: &Site, line: &str) -> Vec<Value> {
    site.desk.list(&format!("--home hq --store-key-file key {line}"))
}

pub(super) fn use_an_encrypted_store(site: &Site) {
    let (desk, hq) = (&site.desk, |line: &str| encrypted(site, line));
    desk.enrol_together(&["ana", "cy"]);
    desk.write("key", [7; 32]);
    hq(&format!("join {}", text(&desk.json("device add hq --mission red")["invite"])));
    desk.json("grant add --mission red --for 1d");
    // Later releases take no keys with failover on.
    let failover = if site.installed() <= Release::Fourth { "on" } else { "off" };
    site.note("settings", &hq(&format!("settings --failover {failover} --wake-token token")));
    let send = |line: &str| hq(&format!("send {line}")).remove(0);
    let tomorrow = jiff::Timestamp::now() + Duration::from_secs(86_400);
    // Release 0.4.0 demands that with failover on.
    let deadline =
        if site.installed() < Release::Fourth { String::new() } else { format!("--valid-until {tomorrow} ") };
    site.note("keyed", &KEYED.map(|line| send(&format!("{deadline}{line}"))));
    let others = ["--to ana wrong", "--to cy secret", "--to ana --valid-for 6s stale", "--to ana regretted"];
    let [cancelled, others @ ..] = others.map(|line| text(&send(line)["id"]).to_owned());
    assert_eq!(hq(&format!("cancel {cancelled}"))[0]["state"], "cancelled");
    site.note("others", &others);
}

/// Its last argument has the words for what is then cancelled, has expired and is cut off, all unread.
fn assert_keeps_its_settings_its_keys_and_what_it_waits_to_hear(site: &Site, words: [&str; 3]) {
    let (desk, hq) = (&site.desk, |line: &str| encrypted(site, line));
    let first: [Value; 2] = site.noted("keyed");
    let [once, order] = first.each_ref().map(|sent| text(&sent["id"]).to_owned());
    let [withheld, stale, regretted]: [String; 3] = site.noted("others");
    assert_eq!(hq("settings"), site.noted::<Vec<Value>>("settings"));
    for (line, sent) in KEYED.into_iter().zip(&first) {
        let deadline = jiff::Timestamp::from_millisecond(sent["expires_at"].as_i64().unwrap()).unwrap();
        assert_eq!(hq(&format!("send --valid-until {deadline} {line}"))[0]["id"], sent["id"]);
    }
    let cancelled = desk.run(&format!("--json --home hq --store-key-file key cancel {regretted}")).object();
    assert_eq!(cancelled["state"], words[0]);
    desk.json("revoke --device cy --yes");
    assert_eq!(desk.collect("ana"), ["once", "order"]);
    let outcomes = [
        (once, "ana", "delivered"),
        (order, "ana", "delivered"),
        (stale, "ana", words[1]),
        (withheld, "cy", words[2]),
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

fn assert_an_encrypted_sample_keeps_everything(sample: &str) {
    // After a power cut nobody vouches that a bundle was never handed over.
    let words = ["maybe", "unknown", "unknown"];
    assert_keeps_its_settings_its_keys_and_what_it_waits_to_hear(&Site::upgraded(sample), words);
}

#[test]
fn an_encrypted_store_of_0_2_0_keeps_everything() {
    assert_an_encrypted_sample_keeps_everything("encrypted-0.2.0");
}

#[test]
fn an_encrypted_store_of_0_4_0_keeps_everything() {
    assert_an_encrypted_sample_keeps_everything("encrypted-0.4.0");
}

#[test]
fn an_encrypted_store_of_0_5_0_keeps_everything() {
    assert_an_encrypted_sample_keeps_everything("encrypted-0.5.0");
}

#[test]
fn an_encrypted_store_of_0_6_0_keeps_everything() {
    assert_an_encrypted_sample_keeps_everything("encrypted-0.6.0");
}

#[test]
#[ignore = "needs the last release"]
fn an_encrypted_store_of_the_last_release_keeps_everything() {
    let site = Site::found(&[]);
    use_an_encrypted_store(&site);
    site.upgrade_live();
    assert_keeps_its_settings_its_keys_and_what_it_waits_to_hear(&site, ["cancelled", "expired", "withheld"]);
}

/// A server on 0.3.0 with a standby has stored a long report, and was killed before it had printed that. The side
/// file with its end is lost.
pub(super) fn leave_a_report_unconfirmed(site: &Site) {
    let desk = &site.desk;
    let old = |line: &str| site.command(Release::Third, &format!("--json --home hq {line}"));
    desk.enrol("ana");
    Ran::of(&mut old(&format!("join {}", text(&desk.json("device add hq --mission red")["invite"]))))
        .exits(0);
    desk.json("grant add ana hq --for 1d");
    Ran::of(&mut old("settings --failover on")).exits(0);
    desk.copy("hq", "standby");
    desk.write("report", pattern(560_000));
    // Two copies keep the sample smaller.
    desk.cluster().kill(&site.nodes(Role::Relay)[2].name).unwrap();
    desk.json("--home ana send --to hq --file report");
    let mut server = old("recv --follow").stdout(Stdio::piped()).spawn().unwrap();
    // The rest does not fit into the pipe.
    server.stdout.as_mut().unwrap().read_exact(&mut [0; 2_000]).unwrap();
    server.kill().unwrap();
    server.wait().unwrap();
    let files = files_under(&desk.path("hq")).unwrap();
    let side = files.iter().find(|file| file.to_string_lossy().contains(".side-"));
    std::fs::remove_file(side.unwrap()).unwrap();
}

#[test]
fn a_report_that_0_3_0_stored_is_fetched_again_if_its_side_file_is_lost() {
    for collector in ["hq", "standby"] {
        let site = Site::upgraded("unconfirmed-0.3.0");
        if collector == "standby" {
            // It finds the loss, and must not sign for the report.
            site.desk.run("--home hq outbox --sync").exits(0);
        }
        assert_eq!([(); 2].map(|()| mail(&site.desk, collector, "ana")).concat(), ["560000 B"]);
    }
}

/// Cy, on 0.3.0, has joined between hq's two orders and read the second. `backup` holds the first, unsent.
pub(super) fn read_the_later_of_two_orders(site: &Site) {
    let desk = &site.desk;
    let old = |line: &str| site.run(Release::Third, &format!("--json --home cy {line}")).exits(0).objects();
    ["hq", "ana"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    old(&format!("join {}", text(&desk.json("device add cy --mission blue")["invite"])));
    desk.collect("hq");
    site.kill(Role::Relay);
    desk.run("--home hq send --mission red --timeout 1s advance").exits(3);
    desk.copy("hq", "backup");
    site.start_relays();
    desk.list("--home hq outbox --sync");
    desk.json("mission join red cy");
    desk.collect("hq");
    desk.await_relay_dates();
    desk.json("--home hq send --mission red retreat");
    assert_eq!(told(&old("recv"), "hq"), ["retreat"]);
}

#[test]
fn a_late_order_is_marked_though_the_later_one_was_read_before_the_update() {
    let site = Site::upgraded("later-order-0.3.0");
    site.desk.list("--home backup outbox --sync");
    let events = site.desk.list("--home cy recv");
    let orders = Vec::from_iter(events.iter().filter(|event| payload(event).is_some()));
    assert!(matches!(orders[..], [order] if order["late"] == true), "{events:?}");
}

pub(super) fn queue_small_photos(site: &Site) {
    queue_photos(site, 20_000);
}

/// Sealed photos would make the sample large. Rows that no record owns make the store's migration as long.
fn with_a_large_outbox(sample: &str) -> Site {
    let site = Site::unpack(sample, Release::Present);
    let store = rusqlite::Connection::open(site.desk.path("phone/device.db")).unwrap();
    for row in 0..384_u16 {
        let key = [&b"\x7f"[..], &row.to_be_bytes()].concat();
        store.execute("INSERT INTO records (key, value) VALUES (?, randomblob(16384))", [key]).unwrap();
    }
    site
}

fn queue_photos(site: &Site, bytes: usize) {
    let desk = &site.desk;
    desk.enrol_together(&["hq", "phone"]);
    desk.write("photo", pattern(bytes));
    site.kill(Role::Relay);
    for _ in 0..3 {
        desk.run("--home phone send --to hq --timeout 1s --file photo").exits(3);
    }
    site.note("queued", &column(&desk.list("--home phone outbox"), "id").join(" "));
}

fn a_migration_survives_a_kill_at_any_moment(site: &Site) {
    let desk = &site.desk;
    let outbox = |home: &str| {
        let ran = Ran::of(&mut desk.command_of(POSTERN.as_ref(), &format!("--json --home {home} outbox")));
        column(&ran.exits(0).objects(), "id").join(" ")
    };
    let queued: String = site.noted("queued");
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
fn a_migration_from_0_1_0_survives_a_kill() {
    a_migration_survives_a_kill_at_any_moment(&with_a_large_outbox("outbox-0.1.0"));
}

#[test]
fn a_migration_from_0_2_0_survives_a_kill() {
    a_migration_survives_a_kill_at_any_moment(&with_a_large_outbox("outbox-0.2.0"));
}

#[test]
#[ignore = "needs the last release"]
fn a_migration_from_the_last_release_survives_a_kill() {
    let site = Site::found(&[]);
    queue_photos(&site, 2 << 20);
    a_migration_survives_a_kill_at_any_moment(&site);
}
