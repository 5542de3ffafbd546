//! An ordinary week, with the commands of docs/missions.md, dispatch.md and phones.md.

use postern_cluster::{ZONES, files_under};
use serde_json::{Value, json};

use crate::failover::prepare;
use crate::rosters::sync;
use crate::support::{Desk, column, eventually, payload, text};
use crate::waking::{CREATED, Endpoint};

const MONDAY: &str = "device,mission,lead\nhq,ridgeline,yes\nhq,harbourside,yes\n\
    ana,ridgeline,\nben,ridgeline,\ncem,harbourside,\ndee,harbourside,\n";
/// Ana has moved, Dee has left, and Zoë is new.
const THURSDAY: &str = "device,mission,lead\nhq,ridgeline,yes\nhq,harbourside,yes\n\
    ana,harbourside,\nben,ridgeline,\ncem,harbourside,\nZoë,ridgeline,\n";

#[test]
fn a_coalition_runs_a_week() {
    let (desk, push_service) = (Desk::with_devices(&[]), Endpoint::start(Some(CREATED)));
    monday_sets_up(&desk, &push_service);
    tuesday_lends_ben_and_breaks_a_phone(&desk);
    wednesday_cancels_an_order_and_fails_over(&desk);
    thursday_syncs_the_roster(&desk, &push_service);
    friday_restores_the_authority_and_loses_a_phone(&desk);
    the_weekend_tidies_up(&desk);
}

/// Returns the recipients.
fn order(desk: &Desk, home: &str, mission: &str, words: &str) -> Vec<String> {
    let sent = desk.json(&format!("--home {home} send --mission {mission} {words}"));
    assert_eq!(sent["state"], "accepted");
    column(sent["recipients"].as_array().unwrap(), "to").into_iter().map(String::from).collect()
}

fn contacts(desk: &Desk, home: &str) -> Vec<String> {
    let describe =
        |contact: &Value| format!("{} {}", text(&contact["name"]), contact["missions"]).replace('"', "");
    desk.list(&format!("--home {home} contacts")).iter().map(describe).collect()
}

fn monday_sets_up(desk: &Desk, push_service: &Endpoint) {
    assert_eq!(sync(desk, MONDAY, &["hq", "ana", "ben", "cem", "dee"])["added"], 5);
    assert_eq!(contacts(desk, "hq"), [""; 0]);
    desk.json("mission set ridgeline --talk all");
    desk.json("mission set harbourside --talk leads --until 2099-12-31");
    desk.json("operator add rita --role admin --mission ridgeline --out rita.toml");
    desk.json("authority backup monday.backup");
    assert_eq!(contacts(desk, "cem"), ["hq [ridgeline,harbourside]"]);
    assert_eq!(contacts(desk, "ana"), ["ben [ridgeline]", "hq [ridgeline,harbourside]"]);

    // With every relay down, an order is addressed and queued.
    let relays = ZONES.map(|zone| desk.cluster().relay(zone, 0).unwrap().name);
    contacts(desk, "hq");
    relays.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    desk.run("--home hq --timeout 1 send --mission Ridgeline climb").exits(3).says("queued");
    desk.run("--home hq --timeout 1 contacts").exits(0).says("harbourside");
    relays.iter().for_each(|relay| push_service.configure(desk, relay));
    relays.iter().for_each(|relay| desk.cluster().start(relay).unwrap());
    assert_eq!(order(desk, "hq", "harbourside", "moor"), ["cem", "dee"]);
    assert_eq!(desk.collect("ana"), ["climb"]);
    assert_eq!(desk.collect("cem"), ["moor"]);
    desk.run("--home cem send --to dee psst").exits(1).says("no grant");
}

fn tuesday_lends_ben_and_breaks_a_phone(desk: &Desk) {
    desk.json("mission join harbourside BEN");
    assert_eq!(order(desk, "hq", "harbourside", "unload"), ["ben", "cem", "dee"]);
    desk.run("--admin rita.toml mission leave harbourside ben --yes").exits(1).says("limited");
    // The ridgeline still permits his edges to hq, so they keep their queues.
    assert_eq!(desk.json("mission leave harbourside ben --yes")["ended"], 0);
    assert_eq!(desk.collect("ben"), ["climb"], "the harbourside's order is stopped all the same");

    eventually("hq has Ben's receipts", || {
        let outbox = desk.list("--home hq outbox --sync");
        outbox.iter().filter(|it| it["to"] == "ben").map(|it| &it["state"]).eq([&json!("not_member")])
    });
    desk.send("ben", "hq", "sighting");
    let lost = desk.json("--home hq send --to ben descend")["id"].clone();
    desk.run("device replace ben --broken --dry-run")
        .exits(0)
        .says("still delivered")
        .says("send them again");
    desk.join("ben-2", &desk.json("--admin rita.toml device replace ben --broken --yes"));
    let events = desk.list("--home hq recv");
    assert_eq!(events.iter().filter_map(payload).collect::<Vec<_>>(), [b"sighting"]);
    let to_repeat: Vec<_> = events.iter().filter(|event| event["state"] == "recipient_replaced").collect();
    assert_eq!(to_repeat.iter().map(|event| &event["id"]).collect::<Vec<_>>(), [&lost]);
    desk.send("hq", "ben", "descend");
    assert_eq!(desk.collect("ben-2"), ["descend"]);
}

fn wednesday_cancels_an_order_and_fails_over(desk: &Desk) {
    let mistake = desk.json("--home hq send --to cem sail");
    assert_eq!(desk.json(&format!("--home hq cancel {}", text(&mistake["id"])))["state"], "cancelled");
    let events = desk.list("--home cem recv");
    assert_eq!(events.iter().filter_map(payload).collect::<Vec<_>>(), [b"unload"]);
    assert!(events.iter().any(|event| event["reason"] == "cancelled"));

    desk.json("--home hq settings --failover on");
    desk.copy("hq", "standby");
    let hold = prepare(desk, "--mission ridgeline", "hold");
    desk.run(&hold("hq")).exits(0);
    desk.send("cem", "hq", "tide");
    std::fs::remove_dir_all(desk.path("hq")).unwrap();
    desk.run(&hold("standby")).exits(0);
    assert_eq!(desk.collect("standby"), ["tide"]);
    assert_eq!(desk.collect("ana"), ["hold"]);
    assert_eq!(desk.collect("ben-2"), ["hold"]);
}

fn thursday_syncs_the_roster(desk: &Desk, push_service: &Endpoint) {
    desk.send("ben-2", "ana", "ridge-secret");
    desk.write("cut.csv", &THURSDAY[..THURSDAY.find("ana").unwrap()]);
    desk.run("device sync cut.csv --yes").exits(1).says("cut short");
    desk.write("roster.csv", THURSDAY);
    desk.run("device sync roster.csv --move-by-name --dry-run")
        .exits(0)
        .says("1 joiner, 1 leaver")
        .says("Nothing was changed");
    let synced = sync(desk, THURSDAY, &["Zoë"]);
    assert_eq!((&synced["state"], &synced["ended"]), (&json!("committed"), &json!(4)));
    assert_eq!(desk.collect("ana"), [""; 0]);
    assert_eq!(desk.collect("dee"), [""; 0], "two orders waited for her");
    assert_eq!(contacts(desk, "dee"), [""; 0]);
    desk.json("--home Zoë settings --wake-token asleep");
    assert_eq!(order(desk, "standby", "ridgeline", "welcome"), ["ben", "Zoë"]);
    push_service.await_calls("asleep", 1);
    desk.send("ben-2", "ZOE\u{308}", "hello");
    let mut mail = desk.collect("Zoë");
    mail.sort();
    assert_eq!(mail, ["hello", "welcome"]);
    desk.run("device add \u{430}na --mission ridgeline").exits(1).says("looks like");
    desk.json("revoke --edge ben:zoë --yes");
}

pub(crate) fn restore_the_authority(desk: &Desk, backup: &str) {
    let nodes = ZONES.map(|zone| desk.cluster().authority(zone).unwrap());
    nodes.iter().for_each(|node| desk.cluster().kill(&node.name).unwrap());
    for node in &nodes {
        desk.run(&format!("authority restore {backup} --dir {}", node.dir().display())).exits(0);
    }
    nodes.iter().for_each(|node| desk.cluster().start(&node.name).unwrap());
    desk.resume_deliveries();
    eventually("the network is ready", || desk.cluster().admin().status().is_ok_and(|status| status.ready));
}

fn friday_restores_the_authority_and_loses_a_phone(desk: &Desk) {
    restore_the_authority(desk, "monday.backup");
    assert_eq!(column(&desk.list("device list --mission harbourside"), "name"), ["ana", "cem", "hq"]);

    // Dee comes back without --regrant. Zoë does too, but the edge that was revoked stays so.
    desk.json("mission join harbourside dee");
    desk.json("mission leave ridgeline zoë --yes");
    desk.json("mission join ridgeline zoë");
    assert_eq!(contacts(desk, "ben-2"), ["hq [ridgeline,harbourside]"]);
    assert_eq!(order(desk, "standby", "harbourside", "tonight"), ["ana", "cem", "dee"]);
    desk.json("revoke --device cem --yes");
    desk.run("--home cem recv").exits(1).says("revoked");
    assert_eq!(desk.collect("dee"), ["moor", "unload", "tonight"], "her orders were held");
    assert_eq!(desk.collect("ana"), ["tonight"]);
}

fn the_weekend_tidies_up(desk: &Desk) {
    desk.json("grant add ana ben --for 2d");
    assert_eq!(desk.json("grant renew --expiring")["renewed"], 1);
    desk.write("grants.csv", "from,to,valid_for\nana,ben,30d\nben,zoë,30d\n");
    assert_eq!(desk.json("grant sync grants.csv --yes")["skipped_count"], 1);
    assert_eq!(desk.json("mission set ridgeline --talk none --yes")["state"], "committed");
    assert_eq!(contacts(desk, "ben-2"), [""; 0]);
    assert_eq!(contacts(desk, "ana"), ["ben [ridgeline]", "hq [ridgeline,harbourside]"]);
    desk.json("--home ben wipe --yes");

    let audit = desk.list("audit --all");
    for deed in
        ["ana leaves ridgeline and joins harbourside", "dee leaves harbourside", "ben, whose phone is broken"]
    {
        assert!(column(&audit, "subject").iter().any(|subject| subject.contains(deed)), "{deed}");
    }
    for relay in ZONES.map(|zone| desk.cluster().relay(zone, 0).unwrap()) {
        for bytes in files_under(relay.dir()).unwrap().iter().flat_map(std::fs::read) {
            assert!(
                !bytes.windows(9).any(|bytes| bytes == b"ridgeline"),
                "{} knows a mission's name",
                relay.name
            );
        }
    }
}
