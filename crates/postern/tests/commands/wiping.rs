use std::time::Duration;

use postern_device::{Client, Error, Options, Outgoing, SyncLimits};

use crate::support::Desk;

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
