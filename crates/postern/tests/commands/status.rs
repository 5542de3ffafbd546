//! What `postern status` says of each kind of trouble.

use std::process::Command;

use serde_json::{Value, json};

use crate::console::agent;
use crate::support::{Desk, Ran, Running, column, eventually, text};

fn codes(status: &Value) -> Vec<&str> {
    column(status["problems"].as_array().unwrap(), "code")
}

/// Accepting, delivering, and failures to spare.
fn verdict(status: &Value) -> Value {
    json!(["accepting", "delivering", "spare_failures"].map(|part| &status["diagnosis"][part]))
}

/// The first status whose first problem has this code.
#[track_caller]
fn led_by(desk: &Desk, code: &str) -> Value {
    let mut status = Value::Null;
    eventually(&format!("{code} is the first problem"), || {
        status = desk.json("status");
        codes(&status).first() == Some(&code)
    });
    status
}

#[track_caller]
fn becomes_well(desk: &Desk) {
    eventually("all is well", || desk.run("status").stdout.starts_with("All is well.\n"));
}

fn copy(desk: &Desk, from: &str, to: &str) {
    Ran::of(Command::new("cp").arg("-a").arg(desk.path(from)).arg(desk.path(to))).exits(0);
}

#[test]
fn a_dead_leader_is_named_and_is_no_outage() {
    let desk = Desk::with_devices(&[]);
    becomes_well(&desk);
    let status = desk.json("status");
    assert_eq!(verdict(&status), json!(["yes", "yes", 1]));
    assert_eq!(status["notes"][0]["code"], "no_devices");
    for nodes in ["authority", "relays"] {
        assert_eq!(column(status[nodes].as_array().unwrap(), "version"), [env!("CARGO_PKG_VERSION"); 3]);
    }

    let leader = desk.cluster().leader().unwrap();
    desk.cluster().kill(&leader.name).unwrap();
    let mut admin = desk.cluster().admin();
    eventually("the new leader has heard everyone", || {
        let status = json!(admin.status().unwrap());
        assert!(codes(&status).iter().all(|code| code.starts_with("authority_node")), "{status:#}");
        assert_ne!(status["diagnosis"]["health"], "outage", "{status:#}");
        codes(&status) == ["authority_node_silent"] && verdict(&status) == json!(["yes", "yes", 0])
    });
    desk.run("status").exits(0).says(&format!("the authority node in {}", leader.zone));
    let metrics = format!("http://{}/metrics", desk.cluster().leader().unwrap().metrics);
    eventually("the metrics say the same", || {
        let metrics = agent().get(&metrics).call().unwrap().body_mut().read_to_string().unwrap();
        ["spare_failures 0", "delivering 1", "problem{code=\"authority_node_silent\"} 1"]
            .iter()
            .all(|line| metrics.contains(&format!("\npostern_authority_{line}")))
    });
    desk.cluster().start(&leader.name).unwrap();
    becomes_well(&desk);
}

#[test]
fn one_zone_down_stops_nothing_and_two_stop_accepting() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.cluster().kill("relay-west-0").unwrap();
    let status = led_by(&desk, "zone_down");
    assert_eq!(verdict(&status), json!(["yes", "yes", 0]));
    desk.send("a", "b", "order");
    let shown = desk.run("status").exits(0).says("zone west is down").stdout;
    let row = shown.lines().find(|line| line.starts_with("relay-west-0")).unwrap();
    assert!(row.contains("?/4096") && !shown.contains("write-off"), "{shown}");

    desk.cluster().kill("relay-south-0").unwrap();
    eventually("both zones are named", || codes(&desk.json("status")).starts_with(&["zone_down"; 2]));
    let status = desk.json("status");
    assert_eq!(verdict(&status), json!(["no", "delayed", 0]));
    assert!(status["problems"].as_array().unwrap().iter().all(|problem| problem["mend"].is_null()));
    desk.run("--home a --timeout 1s send --to b refused").exits(3);
}

#[test]
fn a_relay_at_another_port_is_named_with_the_command_that_mends_it() {
    let desk = Desk::with_devices(&["a", "b"]);
    let (cluster, name) = (desk.cluster(), "relay-west-0");
    // Its metrics port is the one other port that is kept for it.
    let node = cluster.node(name).unwrap();
    cluster.kill(name).unwrap();
    let run = format!("relay run --dir net/{name} --listen {} --metrics 127.0.0.1:0", node.metrics);
    let _moved = Running::start(desk.command(&run));

    let mend = led_by(&desk, "relay_unreachable")["problems"][0]["mend"].take();
    assert_eq!(mend, format!("postern relay set-address {name} {}", node.metrics));
    desk.run(&format!("relay set-address {name} nowhere")).exits(2);
    desk.run(&format!("relay set-address relay-north-0 {}", node.address)).exits(1).says("another relay");
    desk.run(text(&mend).trim_start_matches("postern ")).exits(0);
    becomes_well(&desk);
    cluster.kill("relay-north-0").unwrap();
    desk.send("a", "b", "order");
    assert_eq!(desk.collect("b"), ["order"]);
}

#[test]
fn a_relay_that_reaches_no_peer_is_named() {
    let desk = Desk::with_devices(&[]);
    let (cluster, name) = (desk.cluster(), "relay-west-0");
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let astray = |peer| {
        (cluster.node(peer).unwrap().address.to_string(), silent.local_addr().unwrap().to_string().into())
    };
    let routes = toml::Table::from_iter(["relay-north-0", "relay-south-0"].map(astray));
    cluster.kill(name).unwrap();
    cluster
        .node(name)
        .unwrap()
        .edit_config(|config| _ = config.insert("routes".into(), routes.into()))
        .unwrap();
    cluster.start(name).unwrap();
    let status = led_by(&desk, "relay_cut_from_peers");
    assert!(text(&status["problems"][0]["message"]).starts_with("relay relay-west-0:"));
    assert_eq!(verdict(&status), json!(["yes", "yes", 0]));
}

#[test]
fn a_copy_of_a_relay_is_named_until_it_stops() {
    let desk = Desk::with_devices(&[]);
    desk.cluster().kill("relay-west-0").unwrap();
    copy(&desk, "net/relay-west-0", "twin");
    desk.cluster().start("relay-west-0").unwrap();
    let twin =
        Running::start(desk.command("relay run --dir twin --listen 127.0.0.1:0 --metrics 127.0.0.1:0"));
    assert!(text(&led_by(&desk, "relay_cloned")["problems"][0]["message"]).contains("relay-west-0"));
    drop(twin);
    becomes_well(&desk);
}

#[test]
fn a_restored_phone_is_noted_and_two_that_take_turns_are_a_problem() {
    let desk = Desk::with_devices(&["a", "b"]);
    copy(&desk, "b", "twin");
    let collect = |home, order| {
        desk.send("a", "b", order);
        assert_eq!(desk.collect(home), [order]);
    };
    collect("b", "one");
    collect("twin", "two");
    eventually("it is noted", || desk.json("status")["notes"][0]["code"] == "device_restored");
    becomes_well(&desk);
    collect("b", "three");
    assert_eq!(led_by(&desk, "device_cloned")["problems"][0]["mend"], "postern suspend --device b");
    desk.run("revoke --device b --yes").exits(0);
    becomes_well(&desk);
}

#[test]
fn a_key_and_a_grant_with_waiting_mail_are_noted_until_they_are_renewed() {
    let desk = Desk::with_devices(&["a", "b"]);
    let is_noted = |text: &str| desk.json("status")["notes"].to_string().contains(text);
    desk.json("operator add kim --role revoker --out kim.toml --for 90m");
    desk.json("--home a send --to b --valid-for 3d order");
    eventually("both are noted", || is_noted("kim within 2 hours") && is_noted("a to b within 24 hours"));
    desk.json("operator renew kim --role revoker");
    desk.json("grant renew --expiring");
    eventually("neither is noted", || !is_noted("key_expiring") && !is_noted("grant_lapsing"));
}
