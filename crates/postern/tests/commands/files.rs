//! Files follow their bundles, and end with them.

use std::time::Duration;

use postern_device::{
    BundleId, Client, Draft, Event, Expiry, FileState, Options, Recipients, Sent, SyncLimits, Synced, Time,
};
use postern_wire::Hash;
use serde_json::Value;

use crate::support::{Desk, column, eventually, payload, text};

const MIB: usize = 1 << 20;
const MINUTE: Duration = Duration::from_secs(60);

fn content(bytes: usize) -> Vec<u8> {
    (0u32..).flat_map(|count| count.wrapping_mul(2_654_435_761).to_le_bytes()).take(bytes).collect()
}

fn of_kind(events: &[Value], kind: &str) -> Vec<Value> {
    events.iter().filter(|it| it["event"] == kind).cloned().collect()
}

fn open(desk: &Desk, home: &str) -> Client {
    Client::open(&desk.path(home), &Options::default()).unwrap()
}

/// In a process of its own, as it were.
fn sync(desk: &Desk, home: &str, bytes: usize) -> Synced {
    open(desk, home).sync(SyncLimits { timeout: MINUTE, bytes: Some(bytes as u64), collect: true }).unwrap()
}

/// Relays get the bundle, and only the start of its file.
fn send_in_part(desk: &Desk, to: Recipients, valid_for: Duration) -> Sent {
    let hq = open(desk, "hq");
    hq.sync(SyncLimits { timeout: MINUTE, bytes: None, collect: false }).unwrap();
    let files = &[hq.attach(&content(4 * MIB)[..], "film", "video/mp4").unwrap()];
    let sent = hq.send(Draft { files, ..Draft::new(to, b"see", Expiry::After(valid_for)) }).unwrap();
    while hq.file_deliveries(sent.id).unwrap().iter().any(|it| it.accepted_bytes == 0) {
        hq.sync(SyncLimits { timeout: MINUTE, bytes: Some(MIB as u64 / 2), collect: false }).unwrap();
    }
    sent
}

/// Collects until the device has heard of that many ends, and returns their states.
fn ends(desk: &Desk, home: &str, count: usize) -> Vec<String> {
    let mut heard = Vec::new();
    eventually("the ends have come", || {
        let events = desk.run(&format!("--json --timeout 2 --home {home} recv --save {home}.in")).objects();
        heard.extend(["file", "file_skipped", "file_outcome"].iter().flat_map(|kind| of_kind(&events, kind)));
        heard.len() >= count
    });
    heard.sort_by_key(|it| it["to"].to_string());
    column(&heard, "state").into_iter().map(String::from).collect()
}

fn await_empty_relays(desk: &Desk) {
    eventually("relays hold nothing", || {
        desk.json("status")["relays"].as_array().unwrap().iter().all(|it| it["bundles"] == 0)
    });
}

#[test]
fn files_come_whole_when_they_are_wanted_and_hold_up_no_bundle() {
    let desk = Desk::with_devices(&["hq", "a", "b"]);
    let sizes = [("empty", 0), ("note.txt", 9), ("map.png", MIB), ("film.mp4", 7 * MIB + 5)];
    sizes.iter().for_each(|(name, bytes)| desk.write(name, content(*bytes)));
    desk.run("--home hq send --to a --attach empty map.png").exits(2).says("add the text");
    desk.run("--home hq send --to a --attach empty nothing see").exits(2).says("no file");
    let line = "--home hq send --idempotency-key k --to a b --attach empty note.txt map.png film.mp4 see";
    let sent = desk.json(line);
    assert_eq!(column(sent["files"].as_array().unwrap(), "state"), ["accepted"; 8]);
    assert_eq!(desk.json(line)["id"], sent["id"]);
    desk.run(&line.replace(" empty", "")).exits(2).says("another bundle");
    desk.send("hq", "a", "later");

    assert_eq!(desk.collect("a"), ["see", "later"]);
    assert_eq!(column(&desk.list("--home a files"), "state"), ["coming"; 4]);
    let mut files = of_kind(&desk.list("--home a recv --save in"), "file");
    files.sort_by_key(|it| it["file"].as_u64());
    assert_eq!(column(&files, "type"), ["application/octet-stream", "text/plain", "image/png", "video/mp4"]);
    for (file, (name, bytes)) in files.iter().zip(sizes) {
        assert_eq!((text(&file["from"]), text(&file["name"]), &file["bytes"]), ("hq", name, &bytes.into()));
        assert!(std::fs::read(desk.path(text(&file["path"]))).unwrap() == content(bytes));
        assert_eq!(file["sha256"], Hash::of(&[&content(bytes)]).to_string());
    }
    assert_eq!(files[2]["path"], format!("in/{}-3.png", text(&sent["id"])));
    assert!(desk.list("--home a files").is_empty());

    let events = desk.list("--home b recv");
    assert_eq!((payload(&events[0]).unwrap(), &events[0]["files"][3]["file"]), (b"see".into(), &4.into()));
    desk.run("--home b files --decline 4 5").exits(2).says("none is declined");
    desk.list("--home b files --decline 4");
    assert_eq!(ends(&desk, "b", 3), ["delivered"; 3]);
    let mut told = ends(&desk, "hq", 8);
    told.sort();
    assert_eq!(told, [&["declined"][..], &["delivered"; 7]].concat());
    await_empty_relays(&desk);
}

#[test]
fn a_file_resumes_within_a_piece_at_both_ends_and_outlasts_the_relays_restart() {
    let desk = Desk::with_devices(&["hq", "a"]);
    let sent = send_in_part(&desk, Recipients::Names(&["a".into()]), 60 * MINUTE);
    let calls = |home| (1..99).find(|_| sync(&desk, home, 300_000) == Synced::Done).unwrap();
    assert!(calls("hq") <= 13);
    for relay in ["relay-north-0", "relay-south-0", "relay-west-0"] {
        desk.cluster().kill(relay).unwrap();
        desk.cluster().start(relay).unwrap();
    }
    assert_eq!(desk.collect("a"), ["see"]);
    assert!((14..=18).contains(&calls("a")));

    let (a, mut copy) = (open(&desk, "a"), Vec::new());
    let [file] = &a.files().unwrap()[..] else { panic!("it has one") };
    assert_eq!((file.bundle, file.state), (sent.id, FileState::Delivered));
    a.read_file(file.number, &mut copy).unwrap();
    assert!(copy == content(4 * MIB));

    // As a listener reads them.
    let has_end = |device: Client| {
        let next =
            || device.wait_for_event(Duration::ZERO, || false).unwrap().then(|| device.next_event(MINUTE));
        std::iter::from_fn(next).any(|it| matches!(it, Ok(Some(Event::File(_) | Event::FileDelivery(_)))))
    };
    a.sync(SyncLimits { timeout: MINUTE, bytes: None, collect: true }).unwrap();
    assert!(has_end(a));
    eventually("its sender hears", || sync(&desk, "hq", MIB) == Synced::Done && has_end(open(&desk, "hq")));
}

#[test]
fn both_ends_hear_of_a_file_that_every_custodian_has_lost() {
    let desk = Desk::with_devices(&["hq", "a"]);
    let relays = ["relay-north-0", "relay-south-0", "relay-west-0"];
    let while_stopped = |work: &dyn Fn(&str, &str)| {
        relays.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
        for relay in relays {
            work(relay, desk.cluster().node(relay).unwrap().data.to_str().unwrap());
            desk.cluster().start(relay).unwrap();
        }
    };
    send_in_part(&desk, Recipients::Names(&["a".into()]), 60 * MINUTE);
    while_stopped(&|relay, data| desk.copy(data, relay));
    assert_eq!(sync(&desk, "hq", 9 * MIB), Synced::Done);
    assert_eq!(column(&desk.list("--home hq files"), "state"), ["accepted"]);
    while_stopped(&|relay, data| {
        std::fs::remove_dir_all(data).unwrap();
        desk.copy(relay, data);
    });

    assert_eq!(desk.collect("a"), ["see"]);
    eventually("its sender has asked", || {
        sync(&desk, "hq", 9 * MIB);
        sync(&desk, "a", 9 * MIB);
        open(&desk, "a").files().unwrap()[0].state.is_end()
    });
    assert_eq!([ends(&desk, "hq", 1), ends(&desk, "a", 1)].concat(), ["damaged"; 2]);
    await_empty_relays(&desk);
}

#[test]
fn small_budgets_get_past_files_that_wait_for_their_sender_and_come_to_an_end() {
    let desk = Desk::with_devices(&["hq", "a", "b"]);
    let (hq, to) = (open(&desk, "hq"), ["a".to_owned()]);
    let files = &Vec::from_iter((0..24).map(|_| hq.attach(&content(MIB / 4)[..], "a", "a/b").unwrap()));
    let draft = Draft::new(Recipients::Names(&to), b"see", Expiry::After(60 * MINUTE));
    hq.send(Draft { files, ..draft }).unwrap();
    drop(hq);
    eventually("the bundle has come", || {
        sync(&desk, "hq", 20_000) != Synced::Done && desk.collect("a") == ["see"]
    });
    desk.write("note", "short");
    desk.json("--home b send --to a --attach note see");
    assert_eq!(desk.collect("a"), ["see"]);

    for _ in 0..2 {
        assert!((0..30).any(|_| sync(&desk, "a", 2_000) == Synced::Done));
        assert_eq!(open(&desk, "a").files().unwrap()[24].state, FileState::Delivered);
    }
}

#[test]
fn cancelling_and_revoking_end_a_file_at_both_ends() {
    let desk = Desk::with_devices(&["hq", "a", "b"]);
    let id: BundleId = send_in_part(&desk, Recipients::Names(&["a".into(), "b".into()]), 60 * MINUTE).id;
    for home in ["a", "b"] {
        desk.run(&format!("--timeout 3 --home {home} recv --save in")).exits(3).says("not come whole");
    }
    desk.json("revoke --edge hq:b --yes");
    let answer = desk.run(&format!("--json --home hq cancel {id} --to a")).exits(1).object();
    assert_eq!((text(&answer["state"]), text(&answer["files"][0]["state"])), ("too_late", "cancelled"));

    assert_eq!([ends(&desk, "a", 1), ends(&desk, "b", 1)].concat(), ["cancelled", "withheld"]);
    assert_eq!(ends(&desk, "hq", 2), ["cancelled", "withheld"]);
    await_empty_relays(&desk);
}

#[test]
fn leaving_and_expiry_do_too() {
    let desk = Desk::with_devices(&["hq", "a", "b"]);
    let sent = send_in_part(&desk, Recipients::Mission("red"), Duration::from_secs(15));
    assert_eq!([desk.collect("a"), desk.collect("b")].concat(), ["see", "see"]);
    desk.json("mission leave red a --yes");
    assert_eq!(ends(&desk, "a", 1), ["not_member"]);
    desk.await_time(Time(sent.expires_at.0 + 1_000));

    assert_eq!(ends(&desk, "b", 1), ["expired"]);
    assert_eq!(ends(&desk, "hq", 2), ["expired", "expired"]);
    await_empty_relays(&desk);
}

#[test]
fn the_operator_sees_a_file_whose_bundle_is_delivered() {
    let desk = Desk::with_devices(&["hq", "a"]);
    desk.write("film", content(3 * MIB));
    desk.run("--home hq send --to a --attach film -- see").exits(0);
    desk.collect("a");
    eventually("the queue is one file", || {
        let queue = &desk.json("status")["largest_queues"][0];
        queue["bundles"] == 0 && queue["files"] == 1
    });
    let why = desk.json("why hq a");
    assert_eq!(why["obstacles"][0]["message"], "files wait for the recipient to connect");
}
