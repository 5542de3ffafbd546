//! Managing relays and the authority.

use postern_cluster::{Role, reserve_address};
use postern_faults::Faults;

use crate::support::{Desk, Running, column, eventually, text};

fn free_address() -> String {
    reserve_address().unwrap().to_string()
}

#[test]
fn a_relay_joins_by_invite_and_another_is_drained_and_removed() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "moved");
    let added = desk.json(&format!("relay add spare --zone north --address {}", free_address()));
    let run = format!("relay run --dir spare --metrics 127.0.0.1:0 --invite {}", text(&added["invite"]));
    let _spare = Running::start(desk.command(&run));
    eventually("it has enrolled", || column(&desk.list("relay list"), "state") == ["active"; 4]);

    assert_eq!(desk.json("relay maintenance relay-west-0 --for 5m")["state"], "maintenance");
    assert_eq!(desk.json("relay activate relay-west-0")["state"], "active");
    desk.run("relay remove relay-north-0").exits(1);
    let drained = desk.json("relay drain relay-north-0 --timeout 2m");
    assert_eq!((text(&drained["state"]), drained["bundles"].as_u64()), ("drained", Some(0)));
    assert_eq!(desk.json("relay remove relay-north-0")["state"], "removed");

    desk.cluster().wipe("relay-north-0").unwrap();
    assert_eq!(desk.json("relay revoke relay-south-0 --reason seized --yes")["state"], "committed");
    assert_eq!(desk.collect("b"), ["moved"]);
}

#[test]
fn writing_off_most_relays_says_what_may_be_lost_and_takes_the_root_key() {
    let desk = Desk::with_devices(&["a"]);
    desk.cluster().kill("relay-north-0").unwrap();
    desk.cluster().kill("relay-south-0").unwrap();
    // The next leader hears too few witnesses to serve anything but the way out.
    desk.cluster().kill(&desk.cluster().leader().unwrap().name).unwrap();
    eventually("status names the way out", || desk.run("status").exits(0).stdout.contains("--root-key"));
    let write_off = "relay write-off relay-north-0 relay-south-0";
    eventually("they count as dead", || desk.run(&format!("{write_off} --dry-run")).code == 0);
    desk.run(&format!("{write_off} --yes")).exits(1).says("MAY BE LOST").says("--root-key");
    desk.json(&format!("{write_off} --yes --root-key net/root.key"));
    assert_eq!(desk.json("revoke --device a --yes")["state"], "committed");
}

#[test]
fn a_copy_of_the_root_key_without_its_note_retires_nothing_until_it_is_told_the_newest_key() {
    let desk = Desk::with_devices(&[]);
    desk.copy("net/root.key", "copy.key");
    let retire = "authority rotate-key --root-key copy.key --retire-older";
    // A plain change of key must not leave a note that passes for complete.
    assert_eq!(desk.json("authority rotate-key --root-key copy.key")["signer"], 2);
    desk.run(retire).exits(2).says("copy.key.epoch").says("--newest-key");
    assert_eq!(desk.json("status")["signer"], 2);
    desk.json(&format!("{retire} --newest-key 5"));
    assert_eq!(desk.json("status")["oldest_signer"], 7);
    assert_eq!(desk.json(retire)["signer"], 9);
}

#[test]
fn the_authority_is_rekeyed_backed_up_and_restored() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.run("authority rotate-key --root-key net/authority-west/node.key").exits(2).says("root key");
    assert_eq!(desk.json("authority rotate-key --root-key net/root.key --retire-older")["signer"], 3);
    desk.json("authority confirm-time");
    desk.json("authority backup saved");
    desk.run("authority backup saved").exits(2);
    desk.send("a", "b c", "order");
    desk.json("revoke --device c --yes");

    let nodes = ["authority-north", "authority-south", "authority-west"];
    nodes.iter().for_each(|node| desk.cluster().kill(node).unwrap());
    for node in nodes {
        desk.json(&format!("authority restore saved --dir net/{node}"));
    }
    nodes.iter().for_each(|node| desk.cluster().start(node).unwrap());
    desk.resume_deliveries();
    assert_eq!(desk.collect("b"), ["order"]);
    // The nodes may have died before they told any relay of the commit, which must then be made again.
    desk.json("revocation status 1 --wait");
    assert_eq!(desk.json("device show c")["device"]["state"], "revoked");
}

#[test]
fn an_authority_node_is_replaced() {
    let desk = Desk::with_devices(&[]);
    desk.cluster().wipe("authority-west").unwrap();
    let address = free_address();
    let place = format!("--zone west --address {address} --metrics 127.0.0.1:0");
    let prepared = desk.json(&format!("authority prepare --from net/authority-north --dir new {place}"));
    let _new = Running::start(desk.command("authority run --dir new"));
    let members =
        desk.list(&format!("authority replace west --address {address} --key {}", text(&prepared["key"])));
    assert!(members.len() == 3 && members.iter().all(|member| member["voter"] == true));
    assert!(desk.read("net/admin.toml").contains(&address));
    desk.cluster().kill("authority-north").unwrap();
    desk.enrol("a");
}

#[test]
fn a_lost_revocation_keeps_resume_unfinished_until_it_is_accepted_once_though_keys_were_lost_too() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    let cluster = desk.cluster();
    let (relays, nodes): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|it| it.role == Role::Relay);
    desk.send("a", "b", "order");
    desk.json("authority backup saved");
    for relay in &relays {
        cluster.kill(&relay.name).unwrap();
        desk.copy(&format!("net/{}", relay.name), &relay.name);
        cluster.start(&relay.name).unwrap();
    }
    let rotate = "authority rotate-key --root-key net/root.key";
    (0..3).for_each(|_| _ = desk.json(rotate));
    desk.json("revoke --device c --yes");
    for node in &nodes {
        let floor = || std::fs::read_to_string(node.data.join("committed.toml")).unwrap_or_default();
        eventually("each node knows it as committed", || floor().contains("revocation = 1"));
    }

    cluster.nodes().iter().for_each(|node| cluster.kill(&node.name).unwrap());
    for relay in &relays {
        std::fs::remove_dir_all(relay.dir()).unwrap();
        std::fs::rename(desk.path(&relay.name), relay.dir()).unwrap();
    }
    nodes.iter().for_each(|node| _ = desk.json(&format!("authority restore saved --dir net/{}", node.name)));
    cluster.nodes().iter().for_each(|node| cluster.start(&node.name).unwrap());
    desk.resume_deliveries();
    let resume = "authority resume --root-key net/root.key --timeout 60s";
    eventually("status tells of the loss", || {
        desk.run("status").stdout.contains("--accept-lost-revocations")
    });
    desk.run(resume).exits(3).says("--accept-lost-revocations");
    assert_eq!(desk.json(&format!("{rotate} --accept-lost-revocations"))["signer"], 5);
    assert_eq!(desk.json(resume)["state"], "open");
    assert_eq!(desk.collect("b"), ["order"]);
}
