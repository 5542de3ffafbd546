//! `recv` into a pipe, whose reader confirms.

use std::process::Command;
use std::time::Duration;

use postern_device::{Client, Event, Options};
use serde_json::Value;

use crate::support::{Desk, Ran, Running, eventually, payload, text};

fn recv(desk: &Desk, home: &str, options: &str) -> Command {
    let mut command = desk.command(format!("--json --home {home} recv {options}").trim_end());
    command.env_remove("POSTERN_CONFIRM");
    command
}

/// The numbered lines, and whether standard error says that they will come again.
fn read_all(desk: &Desk, home: &str) -> (Vec<Value>, bool) {
    let output = recv(desk, home, "").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
    let is_told = String::from_utf8_lossy(&output.stderr).contains("postern confirm");
    (lines.filter(|line| line["number"].is_u64()).collect(), is_told)
}

fn confirm(desk: &Desk, home: &str, line: &Value) {
    desk.run(&format!("--home {home} confirm {}", line["number"])).exits(0);
}

#[test]
fn what_a_reader_has_read_but_not_confirmed_comes_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    ["one", "two", "three"].into_iter().for_each(|report| desk.send("a", "b", report));
    desk.run("--home b confirm 1").exits(2).says("has shown no item");
    let (lines, is_told) = read_all(&desk, "b");
    assert_eq!((lines.len(), is_told), (3, true));
    assert_eq!(read_all(&desk, "b").0, lines);
    confirm(&desk, "b", &lines[0]);
    assert_eq!(read_all(&desk, "b").0, lines[1..]);
    confirm(&desk, "b", &lines[2]);
    assert_eq!(read_all(&desk, "b"), (vec![], false));
}

#[test]
fn outcomes_are_confirmed_by_the_same_numbers_while_recv_follows() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "order");
    let mut reader = Running::start(recv(&desk, "a", "--follow"));
    let mut next =
        || std::iter::repeat_with(|| reader.next_object()).find(|line| line["number"].is_u64()).unwrap();
    desk.collect("b");
    let outcome = next();
    assert_eq!((&outcome["event"], &outcome["state"]), (&"outcome".into(), &"delivered".into()));
    desk.send("b", "a", "report");
    let report = next();
    confirm(&desk, "a", &outcome);
    reader.child.kill().and_then(|()| reader.child.wait()).unwrap();
    assert_eq!(read_all(&desk, "a").0, [report]);

    desk.send("a", "b", "again");
    desk.collect("b");
    eventually("the outcome comes", || read_all(&desk, "a").0.len() == 2);
    let (lines, _) = read_all(&desk, "a");
    assert_eq!((&lines[1]["event"], read_all(&desk, "a").0), (&"outcome".into(), lines.clone()));
}

#[test]
fn the_library_confirms_an_outcome_that_recv_has_numbered() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "order");
    desk.collect("b");
    eventually("the outcome comes", || read_all(&desk, "a").0.len() == 1);
    desk.send("b", "a", "report");
    let (lines, _) = read_all(&desk, "a");
    let library = Client::open(&desk.path("a"), &Options::default()).unwrap();
    library.open_inbox().unwrap();
    let Ok(Some(Event::Delivery(outcome))) = library.next_event(Duration::ZERO) else { panic!("no outcome") };
    library.confirm_outcomes(&[outcome]).unwrap();
    drop(library);
    assert_eq!(read_all(&desk, "a").0, lines[1..]);
}

#[test]
fn with_failover_a_standby_gets_what_the_reader_has_not_confirmed() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.run("--home b settings --failover on").exits(0);
    std::fs::create_dir(desk.path("standby")).unwrap();
    std::fs::copy(desk.path("b/device.db"), desk.path("standby/device.db")).unwrap();
    ["one", "two"].into_iter().for_each(|report| desk.send("a", "b", report));
    let (lines, _) = read_all(&desk, "b");
    confirm(&desk, "b", &lines[0]);
    read_all(&desk, "b");
    let reports = Vec::from_iter(read_all(&desk, "standby").0.iter().filter_map(payload));
    assert_eq!(reports.last().unwrap(), b"two");
}

#[test]
fn the_ends_of_a_file_come_again_until_they_are_confirmed() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.write("map", "the map");
    desk.run("--home a send --to b --attach map -- see").exits(0);
    for (home, event) in [("b", "file"), ("a", "file_outcome")] {
        let end = || {
            let lines = Ran::of(&mut recv(&desk, home, "--save in")).exits(0).objects();
            lines.into_iter().find(|line| line["event"] == event)
        };
        eventually("the end has come", || end().is_some());
        confirm(&desk, home, &end().unwrap());
        assert_eq!(end(), None);
    }
}

#[test]
fn a_file_that_cannot_be_saved_stops_no_mail_and_is_tried_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.write("map", "the map");
    let sent = desk.json("--home a send --to b --attach map -- see");
    let path = format!("in/{}-1", text(&sent["id"]));
    std::fs::create_dir_all(desk.path(&path)).unwrap();
    let lines = Ran::of(&mut recv(&desk, "b", "--save in")).exits(3).says("map, cannot be saved").objects();
    assert_eq!(lines.last().unwrap()["reason"], "files");

    let mut reader = Running::start(recv(&desk, "b", "--follow --save in"));
    desk.send("a", "b", "order");
    while reader.next_object()["seq"] != 2 {}
    std::fs::remove_dir(desk.path(&path)).unwrap();
    while reader.next_object()["event"] != "file" {}
    assert_eq!(desk.read(&path), "the map");
}
