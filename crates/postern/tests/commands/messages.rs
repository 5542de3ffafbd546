use serde_json::json;

use crate::support::{Desk, text};

#[test]
fn an_order_is_acknowledged_and_answered() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.run("grant add ana hq --for 1d").exits(0);
    let order = desk.json("--home hq send --ask-ack --to ana Leave");
    let id = text(&order["id"]);
    let shown = desk.run("--home ana recv").exits(0).stdout;
    assert!(shown.contains(&format!("hq #1, asks for --ack {id}: Leave")), "{shown}");

    desk.run(&format!("--home ana send --to hq --ack {id}")).exits(0);
    desk.run(&format!("--home ana send --to hq --reply-to {id} Gone")).exits(0);
    desk.write("photo", [0xff]);
    desk.run("--home ana send --to hq --ask-ack --file photo").exits(2).says("UTF-8");
    let events = desk.list("--home hq recv");
    let messages = Vec::from_iter(events.iter().filter_map(|event| event.get("message").cloned()));
    assert_eq!(messages, [json!({"ack": id}), json!({"text": "Gone", "reply_to": id})]);
}

#[test]
fn only_the_latest_value_leaves_a_phone_that_was_offline() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.list("--home ana recv");
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let offline = format!("--home ana --proxy http://{} --timeout 1s", silent.local_addr().unwrap());
    for text in ["--latest position at-1", "hello", "--latest position at-2"] {
        desk.run(&format!("{offline} send --to hq {text}")).exits(3);
    }
    desk.json("--home ana send --to hq --latest position at-3");
    assert_eq!(desk.collect("hq"), ["hello", "at-3"]);
    let told = desk.list("--home ana recv");
    assert_eq!(told.iter().filter(|it| it["state"] == "superseded").count(), 2, "{told:?}");
    assert!(desk.list("--home ana unsent").is_empty());
}

#[test]
fn an_urgent_bundle_is_shown_so_in_its_place_also_from_a_ticket() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.json("--home hq send --urgent --to ana Leave");
    let shown = desk.run("--home ana recv").exits(0).stdout;
    assert!(shown.contains("hq #1, URGENT: Leave"), "{shown}");

    desk.json("--home hq send --to ana Advance");
    desk.json("--home hq settings --failover on");
    let ticket = desk.json("--home hq prepare --urgent --to ana Halt");
    desk.json(&format!("--home hq send --ticket {} Halt", text(&ticket["ticket"])));
    let events = desk.list("--home ana recv");
    let marks = Vec::from_iter(events[..2].iter().map(|event| json!([event["seq"], event["urgent"]])));
    assert_eq!(marks, [json!([2, null]), json!([3, true])]);
}
