use std::time::Duration;

use postern_device::{Client, Options, SyncLimits};
use serde_json::Value;

use crate::support::{Desk, column, eventually, payload, text};

const RELAYS: [&str; 3] = ["relay-north-0", "relay-south-0", "relay-west-0"];

fn send(desk: &Desk, words: &str) -> String {
    text(&desk.json(&format!("--home hq send --to {words}"))["id"]).into()
}

fn cancel(desk: &Desk, words: &str, code: i32) -> Vec<String> {
    let answers = desk.run(&format!("--json --timeout 60s --home hq cancel {words}")).exits(code).objects();
    column(&answers, "state").into_iter().map(String::from).collect()
}

/// Each payload, and each notice's reason and count.
fn story(desk: &Desk, home: &str) -> Vec<String> {
    let tell = |event: &Value| match text(&event["event"]) {
        "skipped" => Some(format!("{} {}", event["count"], text(&event["reason"]))),
        _ => String::from_utf8(payload(event)?).ok(),
    };
    desk.list(&format!("--home {home} recv")).iter().filter_map(tell).collect()
}

fn await_copies(desk: &Desk, bundles: u64) {
    eventually("each custodian has every bundle", || {
        let why = desk.json("why hq a");
        why["custodians"].as_array().unwrap().iter().filter(|it| it["bundles"] == bundles).count() == 3
    });
}

#[test]
fn a_cancelled_bundle_becomes_a_notice_and_a_collected_one_is_too_late() {
    let desk = Desk::with_devices(&["hq", "a", "b", "c"]);
    desk.write("photo", vec![b'x'; 100_000]);
    send(&desk, "a first");
    let [order, photo] = ["a b c -- advance", "a --file photo"].map(|words| send(&desk, words));
    send(&desk, "a last");
    assert_eq!(desk.collect("b"), ["advance"]);

    desk.run(&format!("--home hq cancel {order} --to nobody")).exits(2).says("not sent to that name");
    desk.run(&format!("--home a cancel {order}")).exits(2).says("no such bundle");
    assert_eq!(cancel(&desk, &format!("{order} --to a b"), 1), ["cancelled", "too_late"]);
    assert_eq!(cancel(&desk, &photo, 0), ["cancelled"]);
    assert_eq!(story(&desk, "a"), ["first", "1 cancelled", "1 cancelled", "last"]);
    assert_eq!(desk.collect("c"), ["advance"]);

    eventually("the receipts have come", || {
        desk.list("--home hq recv").len() == 1 && desk.list("--home hq outbox").is_empty()
    });
    assert_eq!(cancel(&desk, &order, 1), ["cancelled", "too_late", "too_late"]);
}

#[test]
fn a_bundle_that_was_fetched_but_not_signed_for_is_maybe_also_once_the_relays_have_forgotten() {
    let desk = Desk::with_devices(&["hq", "a"]);
    desk.json("--home a settings --failover on");
    let [one, other] = ["a one", "a other"].map(|words| send(&desk, words));
    let phone = Client::open(&desk.path("a"), &Options::default()).unwrap();
    phone.sync(SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true }).unwrap();
    assert_eq!(cancel(&desk, &one, 1), ["maybe"]);
    RELAYS.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    desk.cluster().start_all().unwrap();
    assert_eq!(cancel(&desk, &other, 1), ["maybe"]);
}

#[test]
fn nobody_hears_cancelled_while_a_custodian_is_away_and_an_old_disk_revives_nothing() {
    let desk = Desk::with_devices(&["hq", "a"]);
    let (cluster, order) = (desk.cluster(), send(&desk, "a advance"));
    await_copies(&desk, 1);
    let data = |relay: &str| cluster.node(relay).unwrap().data.display().to_string();
    cluster.kill(RELAYS[0]).unwrap();
    desk.copy(&data(RELAYS[0]), "old-disk");
    let pending = desk.run(&format!("--json --timeout 3s --home hq cancel {order}")).exits(3);
    assert_eq!(pending.object()["state"], "pending");
    cluster.start_all().unwrap();
    assert_eq!(cancel(&desk, &order, 0), ["cancelled"]);

    RELAYS.iter().for_each(|relay| cluster.kill(relay).unwrap());
    std::fs::remove_dir_all(data(RELAYS[0])).unwrap();
    desk.copy("old-disk", &data(RELAYS[0]));
    cluster.start_all().unwrap();
    // The phone can reach only the relay that has the bundle and never had the fence.
    let closed = postern_cluster::reserve_address().unwrap().to_string();
    let routes =
        RELAYS[1..].iter().map(|relay| (cluster.node(relay).unwrap().address.to_string(), closed.clone()));
    let phone =
        Client::open(&desk.path("a"), &Options { routes: routes.collect(), ..Options::default() }).unwrap();
    let synced = phone.sync(SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true });
    assert_eq!(synced, Ok(postern_device::Synced::Done));
    drop(phone);
    assert_eq!(story(&desk, "a"), ["1 cancelled"]);
}

#[test]
fn a_bundle_that_is_cancelled_offline_leaves_as_a_notice_and_a_backup_does_not_revive_it() {
    let desk = Desk::with_devices(&["hq", "a"]);
    send(&desk, "a first");
    RELAYS.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    let queued = desk.run("--json --timeout 1s --home hq send --to a advance").exits(3).object();
    desk.copy("hq", "backup");
    desk.run(&format!("--timeout 1s --home hq cancel {}", text(&queued["id"]))).exits(3);
    desk.cluster().start_all().unwrap();
    assert_eq!(cancel(&desk, text(&queued["id"]), 0), ["cancelled"]);
    desk.send("backup", "a", "last");
    assert_eq!(story(&desk, "a"), ["first", "1 cancelled", "last"]);
}
