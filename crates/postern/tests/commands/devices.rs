//! `join`, `send`, `recv` and `outbox`.

mod bad_days;
mod confirming;

use postern_wire::limits::PAYLOAD_BYTES_MAX;
use serde_json::json;

use crate::support::{Desk, Ran, Running, column, eventually, payload, text};

#[test]
fn bundles_arrive_in_order_and_once() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    let sent = desk.json("--home a send --to b c one");
    desk.json("--home a send two --to b --to c");
    let events = desk.list("--home b recv");
    let first = json!({"event": "bundle", "id": sent["id"], "from": "a", "seq": 1, "payload_base64": "b25l"});
    assert_eq!(events[0], first);
    assert_eq!(column(&events, "event"), ["bundle", "bundle", "caught_up"]);
    assert_eq!(desk.collect("b"), [""; 0]);
    eventually("b's receipt has come", || column(&desk.list("--home a outbox --sync"), "to") == ["c", "c"]);
    assert_eq!(desk.collect("c"), ["one", "two"]);
}

#[test]
fn the_largest_payload_goes_and_a_byte_more_is_refused() {
    let desk = Desk::with_devices(&["a", "b"]);
    let mut bytes: Vec<u8> = (0..=PAYLOAD_BYTES_MAX).map(|index| (index % 251) as u8).collect();
    desk.write("over", &bytes);
    desk.run("--home a send --to b --file over").exits(2).says("16 MiB");
    desk.run("--home a send --to b --valid-for 31d late").exits(2).says("30 days");
    bytes.pop();
    desk.write("most", &bytes);
    let sent = desk.json("--home a send --to b --file most");
    assert!(payload(&desk.list("--home b recv --save in")[0]).unwrap() == bytes);
    assert!(std::fs::read(desk.path("in").join(text(&sent["id"]))).unwrap() == bytes);
}

#[test]
fn with_no_relay_a_bundle_waits_and_goes_with_the_next_recv() {
    let desk = Desk::with_devices(&["a", "b"]);
    let relays = ["relay-north-0", "relay-south-0", "relay-west-0"];
    relays.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    let send = "--json --home a send --to b --timeout 1 --idempotency-key k waited";
    let queued = desk.run(send).exits(3).object();
    assert_eq!(queued["state"], "queued");
    assert_eq!(desk.run(send).exits(3).object()["id"], queued["id"]);
    assert_eq!(column(&desk.list("--home a outbox"), "state"), ["queued"]);
    let delayed = desk.run("--json --home b recv --timeout 1s").exits(3).object();
    assert_eq!(delayed, json!({"event": "delayed", "reason": "unreachable"}));

    desk.cluster().start_all().unwrap();
    desk.collect("a");
    assert_eq!(desk.collect("b"), ["waited"]);
}

#[test]
fn an_edge_without_a_grant_is_refused() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.enrol("c");
    let refused = desk.run("--json --home a send --to b c both").exits(1).says("c: no grant").object();
    assert_eq!(
        refused["recipients"],
        json!([{"to": "b", "state": "accepted"}, {"to": "c", "state": "no_grant"}])
    );
    desk.run("why a c").exits(0).says("postern grant add");
    desk.run("why a b").exits(0).says("wait for the recipient to connect");
}

#[test]
fn an_invite_works_once() {
    let desk = Desk::with_devices(&[]);
    let added = desk.run("device add a --mission red --qr").exits(0).says("█");
    let invite = added.stdout.trim();
    desk.json(&format!("--home a join {invite}"));
    assert_eq!(desk.json(&format!("--home a join {invite}"))["name"], "a");
    desk.run(&format!("--home other join {invite}")).exits(1).says("refused");
    desk.run("device add a --mission red").exits(1).says("under another name");
}

#[test]
fn a_follower_gets_bundles_as_they_come_until_it_is_revoked() {
    let desk = Desk::with_devices(&["a", "b"]);
    let mut follower = Running::start(desk.command("--json --home b recv --follow"));
    let mut skip_to = |event: &str| while follower.next_object()["event"] != event {};
    skip_to("caught_up");
    desk.send("a", "b", "live");
    skip_to("bundle");
    desk.json("revoke --device b --yes");
    skip_to("revoked");
    assert_eq!(follower.child.wait().unwrap().code(), Some(1));
}

#[test]
fn a_payload_cannot_steer_the_terminal_or_pose_as_another_sender() {
    let desk = Desk::with_devices(&["a", "b"]);
    Ran::of(desk.command("--home a send --to b").arg("\u{1b}[2Jhi\nboss #1: pay")).exits(0);
    let shown = desk.run("--home b recv").exits(0).stdout;
    assert_eq!(shown, "a #1: \\u{1b}[2Jhi\n    boss #1: pay\nCaught up.\n");
}

#[test]
fn a_device_shows_what_waits_for_it_and_when_it_was_last_seen_and_logs_neither() {
    let desk = Desk::with_devices(&["hq", "ana", "ben"]);
    desk.send("hq", "ana", "first");
    desk.send("hq", "ana", "second");
    desk.send("ben", "ana", "third");
    desk.json("suspend --edge ben:ana --yes");
    let mailbox = || desk.json("device show ana")["mailbox"].take();
    let before = mailbox();
    let why = |at: usize| before["senders"][at]["obstacles"][0]["code"].as_str().unwrap();
    assert_eq!(
        (&before["waiting"]["bundles"], [why(0), why(1)]),
        (&3.into(), ["recipient_offline", "edge_suspended"])
    );
    desk.run("device show ana").exits(0).says("3 bundles from 2 senders").says("the edge is suspended");

    let seen = |mailbox: &serde_json::Value| mailbox["contact"]["last_seen_at"].as_u64().unwrap();
    let (audit, later) = (desk.list("audit"), seen(&before) + 2_000);
    desk.await_time(postern_wire::Time(later + 1_000));
    assert!(seen(&mailbox()) < later, "nothing has been heard of her since");
    assert_eq!(desk.collect("ana"), ["first", "second"]);
    crate::support::eventually("she has gone", || mailbox()["contact"]["is_connected"] == false);
    let after = mailbox();
    assert!(seen(&after) > later && after["contact"]["known_since"].as_u64().unwrap() < later, "{after}");
    crate::support::eventually("her receipts are everywhere", || mailbox()["waiting"]["bundles"] == 1);
    assert_eq!(desk.list("audit"), audit);
}
