//! A device's command that fails names the address or file, and the reason.

use std::net::TcpListener;

use postern_wire::pb;

use crate::support::{Desk, eventually, text};

pub(crate) const RELAYS: [&str; 3] = ["relay-north-0", "relay-south-0", "relay-west-0"];

/// On a busy machine, the time can be over before a dial has failed.
#[track_caller]
fn gives_up(desk: &Desk, line: &str, words: &[&str]) {
    eventually(&format!("`{line}` says {words:?}"), || {
        let said = desk.run(&format!("--json --timeout 300ms {line}")).exits(3).stderr;
        assert!(!said.contains("hush"), "{said}");
        words.iter().all(|it| said.contains(it))
    });
}

#[test]
fn a_relay_that_is_out_of_reach_is_named_with_the_reason() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let invite = pb::Invite::from_text(text(&desk.json("device add ben --mission red")["invite"])).unwrap();
    let join_at = |address: &str| {
        let addresses = vec![address.into()];
        format!("--home {address} join {}", pb::Invite { addresses, ..invite.clone() }.to_text())
    };
    let relay = &desk.cluster().node(RELAYS[0]).unwrap().address.to_string();
    gives_up(&desk, "--home hq --wss recv", &[relay, "no certificate"]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = &listener.local_addr().unwrap().to_string();
    let by_proxy = format!("--home hq --proxy http://hq:hush@{silent} recv");
    gives_up(&desk, &by_proxy, &[&format!("the proxy at {silent}"), "no answer"]);

    RELAYS.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    for line in ["recv", "send --to ana -- hold", "outbox --sync", "settings --wake-token a"] {
        gives_up(&desk, &format!("--home hq {line}"), &[relay, "Connection refused"]);
    }
    gives_up(&desk, &join_at(relay), &[relay, "Connection refused"]);
    let other = Desk::with_devices(&[]);
    let foreign = &other.cluster().node(RELAYS[0]).unwrap().address.to_string();
    gives_up(&desk, &join_at(foreign), &[foreign, "another network"]);
}

#[test]
fn a_store_that_does_not_open_is_named_with_its_key() {
    let desk = Desk::with_devices(&[]);
    desk.write_secret("right", &"1".repeat(64));
    desk.write_secret("wrong", &"2".repeat(64));
    let join = format!("join {}", text(&desk.json("device add ana --mission red")["invite"]));
    desk.json(&format!("--home ana --store-key-file right {join}"));
    for line in ["recv", &join] {
        desk.run(&format!("--home ana {line}")).exits(1).says("ana, opened without --store-key-file");
        desk.run(&format!("--home ana --store-key-file wrong {line}")).exits(1).says("the key in wrong");
    }
}
