//! Following the audit trail, as a log collector does.

use crate::support::{Desk, Running};

#[test]
fn a_follower_of_the_audit_gets_each_entry_once_across_a_change_of_leader() {
    let desk = Desk::with_devices(&[]);
    desk.json("operator add kim --role revoker --for 1d --out kim.toml");
    let mut follower = Running::start(desk.command("audit --after 2 --follow --json"));
    let mut read = vec![follower.next_object()];
    desk.run("device add ana --mission ridge --admin kim.toml").exits(1);
    desk.cluster().kill(&desk.cluster().leader().unwrap().name).unwrap();
    desk.json("device add ben --mission ridge");
    while read.last().unwrap()["subject"] != "ben" {
        read.push(follower.next_object());
    }
    assert!(read.iter().zip(3..).all(|(entry, number)| entry["number"] == number), "{read:?}");
    assert!(desk.list("audit --after 2").starts_with(&read));
    read.retain(|entry| entry["action"] == "refused");
    assert!(matches!(&read[..], [it] if it["operator"] == "kim" && it["subject"] == "device add: ana"));
}
