//! The device commands, when a bundle fails, a reader leaves or a line can be read two ways.

use std::time::Duration;

use postern_device::{Client, Options, Outgoing, SyncLimits, Synced};
use postern_wire::Time;
use serde_json::Value;

use crate::support::{Desk, Running, column, eventually, payload, text};

const RELAYS: [&str; 3] = ["relay-north-0", "relay-south-0", "relay-west-0"];

fn outcomes(lines: &[Value]) -> impl Iterator<Item = (String, String)> {
    let ends = lines.iter().filter(|line| line["event"] == "outcome");
    ends.map(|line| (text(&line["to"]).into(), text(&line["state"]).into()))
}

fn queue(desk: &Desk, count: usize, payload: &[u8]) {
    let (client, to) = (Client::open(&desk.path("a"), &Options::default()).unwrap(), ["b".into()]);
    let outgoing = Outgoing { to: &to, payload, valid_for: Duration::from_secs(3600), idempotency_key: None };
    client.send_all(&vec![outgoing; count]).unwrap();
}

#[test]
fn a_sender_hears_each_end_once() {
    let desk = Desk::with_devices(&["a", "b", "c", "d"]);
    let brief = desk.json("--home a send --to b --valid-for 3s brief");
    desk.send("a", "c", "stolen");
    desk.send("a", "d", "fine");
    RELAYS.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    desk.run("--home a send --to typo --timeout 0 lost").exits(3);
    desk.cluster().start_all().unwrap();
    desk.collect("d");
    desk.json("revoke --device c --yes");
    desk.await_time(Time(brief["expires_at"].as_u64().unwrap()));
    assert_eq!(desk.collect("b"), [""; 0]);

    // Other commands learn of the ends, and leave them for `recv`.
    eventually("all have ended", || {
        column(&desk.list("--home a outbox --sync"), "state") == ["expired", "withheld", "no_grant"]
    });
    let mut heard = Vec::from_iter(outcomes(&desk.list("--home a recv")));
    heard.sort();
    let ends = [("b", "expired"), ("c", "withheld"), ("d", "delivered"), ("typo", "no_grant")];
    assert_eq!(heard, ends.map(|(to, state)| (to.into(), state.into())));
    assert_eq!(column(&desk.list("--home a recv"), "event"), ["caught_up"]);
    assert!(desk.list("--home a outbox").is_empty());
}

#[test]
fn an_idempotency_key_stands_for_one_bundle() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    let first = desk.json("--home a send --idempotency-key k --to b one");
    for other in ["--to b two", "--to c one", "--to b c one", "--to b --valid-for 1h one"] {
        desk.run(&format!("--home a send --idempotency-key k {other}")).exits(2).says("another bundle");
    }
    assert_eq!(desk.json("--home a send --idempotency-key k --to b one")["id"], first["id"]);
    assert_eq!((desk.collect("b"), desk.collect("c")), (vec!["one".into()], vec![]));
}

#[test]
fn what_a_reader_leaves_in_the_pipe_comes_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    queue(&desk, 20, b"order");
    desk.collect("a");
    let mut reader = Running::start(desk.command("--json --home b recv"));
    assert_eq!(payload(&reader.next_object()).unwrap(), b"order");
    assert_eq!(reader.stop_reading(), 1);
    assert_eq!(desk.collect("b").len(), 19);
}

/// The mail is on the phone already, so no traffic speaks for going on past the default timeout of 30 s.
#[test]
fn a_slow_reader_is_given_the_whole_backlog() {
    let desk = Desk::with_devices(&["a", "b"]);
    queue(&desk, 300, b"order");
    desk.collect("a");
    let limits = SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true };
    assert_eq!(Client::open(&desk.path("b"), &Options::default()).unwrap().sync(limits), Ok(Synced::Done));
    let mut reader = Running::start(desk.command("--json --home b recv"));
    for line in 0..300 {
        assert_eq!(payload(&reader.next_object()).unwrap(), b"order");
        std::thread::sleep(Duration::from_secs(u64::from(line < 32)));
    }
    assert_eq!(reader.next_object()["event"], "caught_up");
}

#[test]
fn words_that_can_be_read_two_ways_are_not_guessed_at() {
    let desk = Desk::with_devices(&["a", "ana", "ben"]);
    desk.write("file", "from a file");
    for line in [
        "--to ana ben",
        "--to ana --to ben",
        "--to ana hello --to ben",
        "--to ana -",
        "ben --to ana --file file",
        "--to ana --valid-for 1h ben hello",
    ] {
        desk.run(&format!("--home a send {line}")).exits(2);
    }
    desk.json("--home a send evacuate --to ana ben");
    desk.json("--home a send --to ana ben --file file");
    desk.json("--home a send --to ana -- ben");
    assert_eq!(desk.collect("ana"), ["evacuate", "from a file", "ben"]);
    assert_eq!(desk.collect("ben"), ["evacuate", "from a file"]);
}

#[test]
fn a_delivered_outbox_gives_its_space_back() {
    let desk = Desk::with_devices(&["a", "b"]);
    let size = || {
        desk.path("a").read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    queue(&desk, 20, &vec![7; 1 << 20]);
    assert!(size() > 20 << 20);
    desk.list("--home a outbox --sync");
    assert!(size() < 1 << 20, "{} bytes", size());
}

#[test]
fn a_key_file_encrypts_the_store() {
    let desk = Desk::with_devices(&["a"]);
    desk.write("key", format!("{}\n", "5a".repeat(32)));
    desk.write("other", [1; 32]);
    desk.write("short", "5a5a");
    let invite = desk.json("device add locked-phone --mission red");
    desk.json(&format!("--home b --store-key-file key join {}", text(&invite["invite"])));
    desk.json("grant add locked-phone a --for 1d");
    desk.json("--home b --store-key-file key send --to a hello");
    let store = std::fs::read(desk.path("b/device.db")).unwrap();
    assert!(memchr::memmem::find(&store, b"locked-phone").is_none());
    desk.run("--home b recv").exits(1).says("key is missing or wrong");
    desk.run("--home b --store-key-file other recv").exits(1).says("key is missing or wrong");
    desk.run("--home b --store-key-file short recv").exits(2).says("32 bytes");
}

#[test]
fn a_count_of_held_bundles_leaves_out_the_expired() {
    let desk = Desk::with_devices(&["a", "b"]);
    for valid_for in ["1s", "1s", "1s", "1h", "1s", "1h"] {
        desk.run(&format!("--home a send --to b --valid-for {valid_for} order"));
    }
    desk.json("suspend --edge a:b --yes");
    eventually("two are held", || desk.list("--home b recv")[0]["count"] == 2);
}

#[test]
fn a_store_of_the_first_format_survives_kills_while_it_is_upgraded() {
    let desk = Desk::bare();
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../device/tests/samples/device-1-blocked.db");
    // Each kill comes a little later, until one comes too late.
    for step in 0.. {
        let home = format!("phone-{step}");
        std::fs::create_dir(desk.path(&home)).unwrap();
        std::fs::copy(sample, desk.path(&home).join("device.db")).unwrap();
        let list = format!("--home {home} outbox");
        let mut upgrade = Running::start(desk.command(&list));
        std::thread::sleep(Duration::from_micros(300).mul_f64(1.1f64.powi(step)));
        let was_done = upgrade.child.try_wait().unwrap().is_some();
        drop(upgrade);
        assert_eq!(column(&desk.list(&list), "state"), ["accepted", "no_grant", "queued", "queued"]);
        if was_done {
            break;
        }
    }
}
