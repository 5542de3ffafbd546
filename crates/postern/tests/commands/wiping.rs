use std::time::Duration;

use postern_device::{Client, Error, Options, Outgoing, SyncLimits};

use crate::support::{Desk, text};

#[test]
fn a_wiped_device_keeps_nothing_and_other_processes_can_do_no_more() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "last-nights-orders");
    let app = Client::open(&desk.path("b"), &Options::default()).unwrap();
    app.sync(SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true }).unwrap();
    // A second name keeps the file's bytes in sight after it is removed.
    std::fs::hard_link(desk.path("b/device.db"), desk.path("remains")).unwrap();
    desk.write("b/notes.txt", "the application's own");

    desk.run("--home b wipe").exits(2);
    assert_eq!(desk.json("--home b wipe --yes")["state"], "wiped");
    let left = std::fs::read_dir(desk.path("b")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(left), ["notes.txt"]);
    let remains = std::fs::read(desk.path("remains")).unwrap();
    assert_eq!(memchr::memmem::find(&remains, b"last-nights-orders"), None);

    let to = ["a".to_owned()];
    let late =
        Outgoing { to: &to, payload: b"late", valid_for: Duration::from_secs(60), idempotency_key: None };
    assert_eq!(app.send(late), Err(Error::NotJoined));
    desk.run("--home b recv").says("has not joined");
    desk.join("b", &desk.json("device add successor --mission red"));
    drop(app);
    assert!(desk.collect("b").is_empty());
}

/// Wipes the folder, and demands that not a byte is left of the store's files.
#[track_caller]
fn assert_wipes(desk: &Desk, home: &str) -> serde_json::Value {
    let links = ["device.db", "device.db-wal"].into_iter().filter_map(|name| {
        let link = desk.path(format!("{home}-{name}"));
        std::fs::hard_link(desk.path(home).join(name), &link).ok().map(|()| link)
    });
    let links: Vec<_> = links.collect();
    let wiped = desk.json(&format!("--home {home} wipe --yes"));
    assert_eq!(wiped["state"], "wiped");
    assert_eq!(std::fs::read_dir(desk.path(home)).unwrap().count(), 0);
    assert!(!links.is_empty());
    for link in links {
        assert!(std::fs::read(&link).unwrap().iter().all(|byte| *byte == 0), "{link:?} holds bytes");
    }
    wiped
}

#[test]
fn a_store_that_cannot_be_opened_is_wiped_all_the_same() {
    let desk = Desk::with_devices(&["damaged"]);
    let mut store = std::fs::read(desk.path("damaged/device.db")).unwrap();
    // The first page alone would be mended.
    store[..6 * 4_096].fill(7);
    desk.write("damaged/device.db", store);
    // With either of these the device would go on as a restored one.
    (1..=2).for_each(|number| desk.write(&format!("damaged/device.db.keys-{number}"), [7; 500]));

    desk.write("key", [1; 32]);
    let invite = desk.json("device add keyless --mission red");
    desk.json(&format!("--home keyless --store-key-file key join {}", text(&invite["invite"])));
    desk.run(&format!("--home unjoined join {}", text(&invite["invite"]))).exits(1);

    for home in ["damaged", "keyless", "unjoined"] {
        desk.run(&format!("--home {home} --store-key-file lost wipe")).exits(2).says("cannot be read");
        assert!(assert_wipes(&desk, home)["unsent"].is_null());
    }
    desk.run("--home damaged wipe --yes").exits(1).says("no device");
}

#[test]
fn a_wipe_says_what_it_destroys_and_no_reader_keeps_it_from_that() {
    let desk = Desk::with_devices(&["a", "b"]);
    ["one", "two"].into_iter().for_each(|order| desk.send("a", "b", order));
    let app = Client::open(&desk.path("b"), &Options::default()).unwrap();
    app.sync(SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true }).unwrap();
    let to = ["a".to_owned()];
    let report =
        Outgoing { to: &to, payload: b"report", valid_for: Duration::from_secs(600), idempotency_key: None };
    app.send(report).unwrap();
    let backup_tool = rusqlite::Connection::open(desk.path("b/device.db")).unwrap();
    backup_tool.execute_batch("BEGIN; SELECT count(*) FROM records").unwrap();

    desk.run("--home b wipe")
        .exits(2)
        .says("1 bundle that no relay has")
        .says("2 unread")
        .says("device replace b");
    let wiped = assert_wipes(&desk, "b");
    assert_eq!((&wiped["unsent"], &wiped["unread"]), (&1.into(), &2.into()));

    // The old process must not take the folder's next device for its own.
    desk.join("b", &desk.json("device add successor --mission red"));
    assert_eq!(app.send(report), Err(Error::NotJoined));
    drop((app, backup_tool));
    assert!(std::fs::read(desk.path("b-device.db")).unwrap().iter().all(|byte| *byte == 0));
    assert!(desk.collect("b").is_empty());
}
