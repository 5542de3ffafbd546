//! The failover of docs/dispatch.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use postern_device::{BundleId, Client, Options, Outgoing, State, SyncLimits};

use crate::support::{Desk, Running, eventually, payload, text};

const PHONES: [&str; 3] = ["a", "b", "c"];
const HOUR: Duration = Duration::from_secs(3600);
const READ_FROM_PRIMARY: usize = 700;

type Reports = BTreeMap<String, BundleId>;

fn with_standby(phones: &[&str]) -> Desk {
    let desk = Desk::with_devices(&[&["hq"], phones].concat());
    assert_eq!(desk.json("--home hq settings --failover on")["failover"], true);
    desk.copy("hq", "standby");
    desk
}

/// Sends batches until told to stop, and 500 reports at least.
fn report(phone: &Client, name: &str, stop: &AtomicBool) -> Reports {
    let (mut reports, to) = (Reports::new(), ["hq".to_owned()]);
    while reports.len() < 500 || !stop.load(Ordering::Relaxed) {
        let texts: Vec<_> = (0..20).map(|index| format!("{name} {}", reports.len() + index)).collect();
        let batch = texts.iter().map(|text| Outgoing {
            to: &to,
            payload: text.as_bytes(),
            valid_for: HOUR,
            idempotency_key: None,
        });
        let sent = phone.send_all(&Vec::from_iter(batch)).unwrap();
        assert_ne!(phone.wait_accepted(sent[19].id, HOUR).unwrap()[0].state, State::Queued);
        reports.extend(texts.into_iter().zip(sent.iter().map(|sent| sent.id)));
    }
    reports
}

/// Prepares a bundle on hq. Returns what gives the line that sends it from any copy.
pub(crate) fn prepare(desk: &Desk, options: &str, words: &str) -> impl Fn(&str) -> String + use<> {
    let ticket = text(&desk.json(&format!("--home hq prepare {options} -- {words}"))["ticket"]).to_owned();
    let words = words.to_owned();
    move |home| format!("--json --home {home} send --ticket {ticket} -- {words}")
}

fn prepare_orders(desk: &Desk, count: usize) -> Vec<impl Fn(&str) -> String> {
    (0..count).map(|number| prepare(desk, "--to a b c", &format!("order-{number}"))).collect()
}

#[test]
fn a_standby_loses_no_report_and_repeats_no_order_when_the_primary_is_killed_under_load() {
    let desk = with_standby(&PHONES);
    let orders = prepare_orders(&desk, 16);
    let order = |home, number: usize| orders[number](home);
    let phones = PHONES.map(|name| Client::open(&desk.path(name), &Options::default()).unwrap());
    let (stop, mut read) = (&AtomicBool::new(false), BTreeSet::new());
    let mut primary = Running::start(desk.command("--json --home hq recv --follow"));
    let reports: Vec<Reports> = std::thread::scope(|scope| {
        let reporting =
            phones.iter().zip(PHONES).map(|(it, name)| scope.spawn(move || report(it, name, stop)));
        let reporting: Vec<_> = reporting.collect();
        while read.len() < READ_FROM_PRIMARY {
            read.extend(payload(&primary.next_object()).map(|bytes| String::from_utf8(bytes).unwrap()));
        }
        // Meanwhile the primary goes on fetching reports that nobody reads.
        (0..8).for_each(|number| _ = desk.run(&order("hq", number)).exits(0));
        let half_sent: Vec<_> =
            (8..12).map(|number| Running::start(desk.command(&order("hq", number)))).collect();
        desk.run(&order("hq", 12)).exits(0);
        drop((primary, half_sent));
        stop.store(true, Ordering::Relaxed);
        reporting.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let states = || {
        phones.iter().zip(&reports).flat_map(|(phone, reports)| {
            reports.iter().map(|(text, id)| (text, phone.deliveries(*id).unwrap()[0].state))
        })
    };
    // The reader had room for one more line.
    assert!(
        states().filter(|(text, state)| *state == State::Delivered && !read.contains(*text)).count() <= 1
    );

    let taken_over = desk.collect("standby");
    assert_eq!(taken_over.len(), BTreeSet::from_iter(&taken_over).len());
    assert!(taken_over.len() < states().count(), "what the primary had confirmed came again");
    read.extend(taken_over);
    assert_eq!(states().filter(|(text, _)| !read.contains(*text)).collect::<Vec<_>>(), []);
    eventually("every report is delivered", || states().all(|(_, state)| state == State::Delivered));

    (0..16).for_each(|number| _ = desk.run(&order("standby", number)).exits(0));
    drop(phones);
    let expected = BTreeSet::from_iter((0..16).map(|number| format!("order-{number}")));
    for name in PHONES {
        let orders = desk.collect(name);
        assert_eq!((orders.len(), &BTreeSet::from_iter(orders)), (16, &expected));
    }
}

#[test]
fn a_ticket_sends_its_own_text_once_and_no_other() {
    let desk = with_standby(&["a"]);
    desk.write("ticket", desk.run("--home hq prepare --to a -- advance").exits(0).stdout.clone());
    let send =
        |home: &str, text: &str| desk.run(&format!("--json --home {home} send --ticket @ticket {text}"));
    assert_eq!(send("hq", "advance").exits(0).objects(), send("hq", "advance").exits(0).objects());
    assert_eq!(desk.collect("a"), ["advance"]);
    send("standby", "withdraw").exits(2).says("another payload");
    send("standby", "--to a -- advance").exits(2);
    desk.run("--home standby send --ticket ticket1AAAA advance").exits(2).says("not a whole ticket");
    send("standby", "advance").exits(0);
    assert!(desk.collect("a").is_empty());
    eventually("the repeat counts as delivered", || desk.list("--home standby outbox --sync").is_empty());
}

#[test]
fn an_order_that_expires_during_a_takeover_is_not_sent_again_and_its_sender_hears_without_the_recipient() {
    let desk = with_standby(&["a"]);
    let order = prepare(&desk, "--valid-for 8s --to a", "go");
    desk.run(&order("hq")).exits(0);
    let hq = Client::open(&desk.path("hq"), &Options::default()).unwrap();
    let id = hq.outbox().unwrap()[0].sent.id;
    let state = || {
        hq.sync(SyncLimits { timeout: Duration::from_secs(10), bytes: None, collect: false }).unwrap();
        hq.deliveries(id).unwrap()[0].state
    };
    eventually("the order has ended", || state() != State::Accepted);
    assert_eq!(state(), State::Expired);
    desk.run(&order("standby")).exits(1);
    let told = desk.run("--json --home a recv").exits(0).objects();
    assert!(told.iter().all(|object| payload(object).is_none()), "{told:?}");
}

#[test]
fn a_key_that_a_standby_could_not_know_is_refused() {
    let desk = with_standby(&["a"]);
    for home in ["hq", "standby"] {
        desk.run(&format!("--home {home} send --idempotency-key order-17 --to a -- go"))
            .exits(2)
            .says("ticket");
    }
    desk.json("--home hq send --valid-for 1h --to a unkeyed");
    assert_eq!(desk.collect("a"), ["unkeyed"]);
}

#[test]
fn a_takeover_brings_one_notice_however_many_commands_repeat_orders() {
    let desk = with_standby(&PHONES);
    let orders = prepare_orders(&desk, 4);
    for home in ["hq", "standby"] {
        orders.iter().for_each(|order| _ = desk.run(&order(home)).exits(0));
    }
    assert_eq!(desk.list("--home a recv").iter().filter(|line| line["reason"] == "branched").count(), 1);
}

#[test]
fn takeovers_by_the_manual_raise_no_alarm_and_a_copy_that_returns_does() {
    let desk = with_standby(&["a"]);
    let collect = |home, report| {
        desk.send("a", "hq", report);
        assert_eq!(desk.collect(home), [report]);
    };
    let codes = |list: &str| {
        Vec::from_iter(desk.json("status")[list].as_array().unwrap().iter().map(|it| it["code"].clone()))
    };
    collect("hq", "one");
    for (standby, next) in [("standby", "second"), ("second", "third"), ("third", "fourth")] {
        collect(standby, "two");
        desk.copy(standby, next);
        collect(standby, "three");
    }
    // A restored phone's report reaches the authority behind theirs.
    desk.copy("a", "backup");
    desk.send("third", "a", "four");
    assert_eq!((desk.collect("a").len(), desk.collect("backup").len()), (1, 0));
    eventually("both are noted", || codes("notes") == ["device_restored"; 2]);
    assert_eq!(desk.json("status")["problems"], serde_json::json!([]));
    collect("hq", "five");
    eventually("the old primary is a copy", || {
        desk.run("--json status").object()["problems"][0]["code"] == "device_cloned"
    });
}
