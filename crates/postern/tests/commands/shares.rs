//! One phone fills what it may of small disks, and an operator finds it and takes the space back.

use postern_cluster::Role;
use postern_faults::Faults;
use serde_json::{Value, json};

use crate::support::{Desk, eventually};

const VIDEO_BYTES: u64 = 4 << 20;

fn limit_disks(desk: &Desk, bytes: i64) {
    let cluster = desk.cluster();
    for relay in cluster.nodes().into_iter().filter(|node| node.role == Role::Relay) {
        cluster.kill(&relay.name).unwrap();
        relay.edit_config(|config| _ = config.insert("disk_bytes_max".into(), bytes.into())).unwrap();
        cluster.start(&relay.name).unwrap();
    }
}

fn await_status(desk: &Desk, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let mut status = Value::Null;
    eventually(what, || {
        status = desk.json("status");
        holds(&status)
    });
    status
}

fn of_relays(status: &Value, field: &str) -> Vec<u64> {
    status["relays"].as_array().unwrap().iter().map(|relay| relay[field].as_u64().unwrap()).collect()
}

#[test]
fn one_phones_videos_stop_no_order_and_their_quarantine_can_be_discarded() {
    let desk = Desk::with_devices(&["camera", "away", "chief", "crew"]);
    limit_disks(&desk, 200 << 20);
    await_status(&desk, "the relays are back", |status| status["ready"] == true);
    desk.write("video", vec![7; VIDEO_BYTES as usize]);
    let send_video = || desk.run("--home camera --timeout 3s send --to away --file video");
    let mut sent = 1;
    while !send_video().stderr.contains("its share of a relay's disk") {
        sent += 1;
        assert!(sent < 30, "nothing stops the videos");
    }
    desk.send("chief", "crew", "evacuate");
    desk.send("camera", "crew", "seen");
    assert_eq!(desk.collect("crew").len(), 2);

    let status = await_status(&desk, "the queue is named", |status| {
        status["largest_queues"][0]["bytes"].as_u64() > Some(8 * VIDEO_BYTES)
    });
    let (queue, sender) = (&status["largest_queues"][0], &status["largest_senders"][0]);
    assert_eq!([&queue["from"], &queue["to"], &sender["name"]], ["camera", "away", "camera"]);
    desk.run("status").exits(0).says("camera:away");

    desk.run("quarantine discard --device camera --yes").exits(1);
    desk.json("revoke --device camera --yes");
    limit_disks(&desk, 80 << 20);
    let mend = json!("postern quarantine discard --device camera");
    let is_advised = |problem: &&Value| problem["mend"] == mend;
    let before = await_status(&desk, "the next step is named", |status| {
        status["problems"].as_array().unwrap().iter().filter(is_advised).count() == 3
    });

    desk.run("quarantine discard --device camera --dry-run").exits(0).says("camera:away");
    assert_ne!(desk.run("quarantine discard --device camera").code, 0);
    assert_eq!(desk.json("quarantine list")["to"], "away");
    assert_eq!(desk.json("quarantine discard --device camera --yes --reason videos")["state"], "committed");
    desk.run("audit").exits(0).says("quarantine discard");
    assert!(desk.list("quarantine list").is_empty());
    desk.run("quarantine release --device camera --before 1s --yes").exits(1);
    let fullest = |status: &Value| of_relays(status, "disk_bytes").into_iter().max();
    await_status(&desk, "the space is back", |status| {
        of_relays(status, "bundles") == [0; 3]
            && fullest(status) < fullest(&before).map(|bytes| bytes - 4 * VIDEO_BYTES)
            && status["problems"] == json!([])
    });
    assert_eq!(desk.collect("away"), [""; 0]);
}

#[test]
fn a_discard_spares_what_was_released_unless_told_not_to() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "owner");
    desk.json("revoke --device a --yes");
    desk.json("quarantine release --device a --before 1h --yes");
    let await_free_way = || {
        let preview = || desk.run("quarantine discard --device a --dry-run");
        eventually("nothing stands in a discard's way", || preview().stdout.contains("1 bundle"));
        preview().exits(0);
    };
    await_free_way();
    desk.cluster().pause("relay-west-0").unwrap();
    desk.run("quarantine discard --device a --dry-run").exits(1).says("--released-too");
    desk.cluster().resume("relay-west-0").unwrap();
    desk.await_relay_dates();
    await_free_way();
    desk.json("quarantine release --device a --before now --yes");
    desk.run("quarantine discard --device a --yes").exits(1).says("--released-too");
    assert_eq!(desk.json("quarantine list")["bundles"], 1);
    desk.json("quarantine discard --device a --released-too --yes");
    assert_eq!(desk.collect("b"), [""; 0]);
}
