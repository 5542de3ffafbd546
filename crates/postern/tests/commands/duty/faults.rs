//! Nothing is lost or shown twice, whatever is killed, full or taken over.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{scope, sleep, spawn};
use std::time::Duration;

use postern_cluster::reserve_address;
use postern_device::{Client, Draft, Event, Expiry, Options, Recipients};
use postern_message::Message;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use super::post::{Officer, Post};
use super::shift::mail;
use crate::support::{column, eventually, text};

const PHONES: [&str; 4] = ["ana", "ben", "cy", "dee"];
const KILLS: usize = 12;
const PACE: Duration = Duration::from_millis(40);

/// What a phone has sent and got.
#[derive(Default)]
struct Diary {
    reports: Vec<String>,
    calls: usize,
    orders: Vec<String>,
    takings_up: Vec<postern_wire::BundleId>,
}

fn photo(report: &str) -> Vec<u8> {
    report.as_bytes().repeat(3_000)
}

/// Reports while `is_loud`, and acknowledges each order until `is_over`.
fn work(post: &Post, name: &str, is_loud: &AtomicBool, is_over: &AtomicBool) -> Diary {
    let (phone, mut diary) =
        (Client::open(&post.net.path(name), &Options::default()).unwrap(), Diary::default());
    phone.follow().unwrap();
    let send = |message: Message, photo: Option<Vec<u8>>| {
        let (to, payload) = (["hq".to_owned()], message.to_payload());
        let files =
            Vec::from_iter(photo.map(|bytes| phone.attach(&bytes[..], "photo", "image/jpeg").unwrap()));
        let draft = Draft::new(Recipients::Names(&to), &payload, Expiry::After(Duration::from_hours(1)));
        phone.send(Draft { files: &files, ..draft }).unwrap();
    };
    while !is_over.load(Ordering::SeqCst) {
        if is_loud.load(Ordering::SeqCst) {
            let (count, report) = (diary.reports.len(), format!("{name} {}", diary.reports.len()));
            let is_sos = count % 25 == 3;
            let message = if is_sos { Message::sos(&*report, None) } else { Message::text(&*report) };
            send(message, (count % 10 == 0).then(|| photo(&report)));
            diary.calls += usize::from(is_sos);
            diary.reports.push(report);
        }
        for (number, event) in phone.next_numbered_events(1_000, Duration::ZERO).unwrap() {
            if let Event::Bundle(bundle) = event {
                let message = Message::read(&bundle.payload).unwrap();
                match message.ack {
                    Some(sos) => diary.takings_up.push(sos),
                    None => {
                        diary.orders.push(message.text);
                        send(Message { ack: Some(bundle.id), ..Message::default() }, None);
                    }
                }
            }
            number.inspect(|number| phone.confirm(*number).unwrap());
        }
        sleep(PACE);
    }
    diary
}

fn take_up_all(officer: &Officer) {
    for sos in officer.get("/v1/news")["sos"]["open"].as_array().unwrap() {
        let (status, answer) = officer.post(&format!("/v1/entries/{}/acknowledge", sos["number"]), json!({}));
        assert!(status == 200 || answer["code"] == "taken_up", "{answer}");
    }
}

/// Sets the flag when it is dropped, so that a failure ends the other threads too.
struct Finally<'a>(&'a AtomicBool, bool);

impl Drop for Finally<'_> {
    fn drop(&mut self) {
        self.0.store(self.1, Ordering::SeqCst);
    }
}

#[test]
fn nothing_is_lost_or_shown_twice_while_the_desk_the_gateway_and_relays_are_killed() {
    let post = Post::with(&PHONES.map(|name| (name, "ridge"))).started();
    let (dana, omar) = (post.officer("Dana"), post.officer("Omar"));
    let (is_loud, is_over, given) = (AtomicBool::new(true), AtomicBool::new(false), AtomicUsize::new(0));
    let diaries = scope(|scope| {
        let (post, is_loud, is_over) = (&post, &is_loud, &is_over);
        let phones = PHONES.map(|name| scope.spawn(move || work(post, name, is_loud, is_over)));
        let (end, hush) = (Finally(is_over, true), Finally(is_loud, false));
        let ordering = scope.spawn(|| {
            while is_loud.load(Ordering::SeqCst) {
                let count = given.fetch_add(1, Ordering::SeqCst);
                let to = if count % 2 == 0 { json!("everyone") } else { json!({"missions": ["ridge"]}) };
                dana.order(to, &format!("order {count}"));
                take_up_all(&dana);
                sleep(3 * PACE);
            }
        });
        for kill in 0..KILLS {
            let before = given.load(Ordering::SeqCst);
            eventually("more orders are given", || given.load(Ordering::SeqCst) >= before + 5);
            take_up_all(&omar);
            let relay = format!("relay-{}-0", ["north", "south", "west"][kill / 4]);
            match kill % 4 {
                1 => post.start_gateway("hq"),
                3 => post.net.cluster().kill(&relay).and_then(|()| post.net.cluster().start(&relay)).unwrap(),
                _ => _ = post.start_desk("--dir desk"),
            }
        }
        drop(hush);
        ordering.join().unwrap();
        // Each phone's acknowledgement of this one is behind all its reports.
        let last = dana.order(json!("everyone"), &format!("order {}", given.fetch_add(1, Ordering::SeqCst)));
        dana.awaits(&format!("/v1/orders/{last}"), "/entry/tally", json!({"acknowledged": PHONES.len()}));
        take_up_all(&omar);
        let is_told = |sos: &Value| sos["acknowledgement"]["tally"] == json!({"delivered": 1});
        eventually("each caller is told", || dana.entries("only=sos").iter().all(is_told));
        let is_stored = |report: &Value| report["files"][0]["state"] == "stored";
        eventually("each photo has come", || dana.entries("only=files").iter().all(is_stored));
        // And this one is behind every taking up.
        let last = dana.order(json!("everyone"), &format!("order {}", given.fetch_add(1, Ordering::SeqCst)));
        dana.awaits(&format!("/v1/orders/{last}"), "/entry/tally", json!({"acknowledged": PHONES.len()}));
        drop(end);
        phones.map(|phone| phone.join().unwrap())
    });

    post.start_desk("--dir desk");
    let orders = Vec::from_iter((0..given.into_inner()).map(|count| format!("order {count}")));
    let shown = omar.entries("only=orders");
    assert_eq!(column(&shown, "text"), orders);
    shown.iter().for_each(|order| assert_eq!(order["tally"], json!({"acknowledged": PHONES.len()})));
    for (name, diary) in PHONES.iter().zip(diaries) {
        let reports = omar.entries(&format!("only=reports&person={name}"));
        assert_eq!(column(&reports, "text"), diary.reports);
        assert_eq!(diary.orders, orders);
        assert!(diary.calls > 0);
        assert_eq!(
            (diary.takings_up.len(), BTreeSet::from_iter(&diary.takings_up).len()),
            (diary.calls, diary.calls)
        );
        for report in reports.iter().step_by(10) {
            let file = omar.call(&format!("/v1/entries/{}/files/0", report["number"]), None);
            assert!(file == (200, photo(text(&report["text"]))));
        }
    }
}

/// Passes the desk's calls on to a gateway, and breaks one off unless each of its pieces `may_pass`.
fn pass_on(
    listener: TcpListener,
    gateway: SocketAddr,
    may_pass: impl Fn(&str) -> bool + Send + Sync + 'static,
) {
    let may_pass = Arc::new(may_pass);
    for mut desk in listener.incoming().flatten() {
        let may_pass = may_pass.clone();
        spawn(move || -> io::Result<()> {
            let (mut gateway, mut bytes) = (TcpStream::connect(gateway)?, [0; 4_096]);
            let (mut answers, mut back) = (gateway.try_clone()?, desk.try_clone()?);
            spawn(move || io::copy(&mut answers, &mut back).and_then(|_| back.shutdown(Shutdown::Both)));
            while let count @ 1.. = desk.read(&mut bytes)?
                && may_pass(&String::from_utf8_lossy(&bytes[..count]))
            {
                gateway.write_all(&bytes[..count])?;
            }
            gateway.shutdown(Shutdown::Both)
        });
    }
}

/// Counts the calls that send, and breaks them off while `is_failing`.
fn count_sends(
    listener: TcpListener,
    gateway: SocketAddr,
    sends: Arc<AtomicUsize>,
    is_failing: Arc<AtomicBool>,
) {
    pass_on(listener, gateway, move |line| {
        let is_send = line.starts_with("POST /v1/batches/bundles") || line.starts_with("POST /v1/bundles?");
        let is_refused = is_send && is_failing.load(Ordering::SeqCst);
        sends.fetch_add(is_send.into(), Ordering::SeqCst);
        !is_refused
    });
}

/// http-1760
#[test]
fn an_order_that_cannot_leave_holds_up_no_answer_to_an_sos() {
    let post = Post::with(&[("ana", "ridge")]);
    let (listener, address) = (TcpListener::bind(post.gateway_address).unwrap(), reserve_address().unwrap());
    let _gateway =
        post.serve(&format!("--home hq gateway --listen {address} --token-file tokens --consumer desk"));
    // Each try of the order hangs until the sender that it hands over is dropped, and then fails.
    let (tell, tries) = mpsc::channel();
    let hangs = move || {
        let (end, ended) = mpsc::channel::<()>();
        tell.send(end).ok();
        ended.recv().is_err()
    };
    spawn(move || pass_on(listener, address, move |piece| !(piece.contains(r#""mission":"#) && hangs())));
    post.start_desk("--dir desk --alone");
    let dana = post.officer("Dana");
    (0..3).for_each(|it| _ = post.net.json(&format!("--home ana send --to hq --sos help{it}")));
    dana.awaits("/v1/news", "/sos/count", json!(3));
    dana.order(json!({"missions": ["ridge"]}), "stuck");

    let first_try = tries.recv().unwrap();
    take_up_all(&dana);
    drop(first_try);
    assert!(mail(&post, "ana", 3).iter().all(|it| it["message"]["taken_up"] == true));
}

#[test]
fn waiting_orders_leave_together_and_only_one_is_offered_to_a_failing_gateway() {
    for failover in ["off", "on"] {
        let post = Post::with(&[("ana", "ridge")]);
        post.net.json(&format!("--home hq settings --failover {failover}"));
        let (listener, address) =
            (TcpListener::bind(post.gateway_address).unwrap(), reserve_address().unwrap());
        let _gateway =
            post.serve(&format!("--home hq gateway --listen {address} --token-file tokens --consumer desk"));
        let (sends, is_failing) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(true)));
        let shared = (sends.clone(), is_failing.clone());
        spawn(move || count_sends(listener, address, shared.0, shared.1));
        post.start_desk("--dir desk --alone");
        let (dana, mut texts) =
            (post.officer("Dana"), Vec::from_iter((0..20).map(|it| format!("order {it}"))));
        dana.order(json!("everyone"), &texts[0]);
        eventually("the page says so", || dana.get("/v1/news")["troubles"]["sending"].is_string());
        let orders =
            Vec::from_iter(texts.iter().map(|text| dana.order(json!({"missions": ["ridge"]}), text)));
        let tried = sends.load(Ordering::SeqCst);
        eventually("it has tried again", || sends.load(Ordering::SeqCst) > tried + 1);
        dana.post(&format!("/v1/orders/{}/take-back", orders[1]), json!({}));
        assert_eq!(dana.get(&format!("/v1/orders/{}", orders[1]))["entry"]["withdrawn"], 1);

        is_failing.store(false, Ordering::SeqCst);
        let tried = sends.load(Ordering::SeqCst);
        texts.remove(1);
        texts.insert(0, texts[0].clone());
        let got = mail(&post, "ana", texts.len());
        assert_eq!(Vec::from_iter(got.iter().map(|it| text(&it["message"]["text"]))), texts);
        // The last refusal may not have been counted yet. Then comes the offered one, and then the rest.
        assert!(sends.load(Ordering::SeqCst) <= tried + 3);
    }
}

fn unsigned(post: &Post, phone: &str) -> usize {
    post.net.list(&format!("--home {phone} outbox --sync")).len()
}

/// Whatever the gateway has signed so far reaches the relays before this order does.
fn pass_an_order(post: &Post, officer: &Officer, phone: &str) {
    let order = officer.order(json!({"person": phone}), "mark");
    mail(post, phone, 1);
    officer.awaits_states(order, &[(phone, "delivered")]);
}

#[test]
fn a_desk_that_cannot_write_confirms_nothing_and_still_shows_an_sos() {
    let post = Post::with(&[("ana", "ridge")]);
    post.start_gateway("hq");
    let (pid, dana) = (Pid::from_raw(post.start_desk("--dir desk") as i32), post.officer("Dana"));
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    post.net.send("ana", "hq", "routine");
    post.net.json("--home ana send --to hq --sos help");
    dana.awaits("/v1/news", "/sos/unstored/0/text", json!("help"));
    eventually("the page says why", || dana.get("/v1/news")["troubles"]["receiving"].is_string());
    let order = json!({"key": "k", "to": "everyone", "text": "x", "valid_for_seconds": 60});
    assert_eq!(dana.post("/v1/orders", order).1["code"], "not_stored");
    assert_eq!(unsigned(&post, "ana"), 2);

    limit(None);
    let news = dana.awaits("/v1/news", "/sos/open/0/text", json!("help"));
    assert_eq!(
        (&news["sos"]["count"], column(&dana.entries(""), "text")),
        (&json!(1), vec!["routine", "help"])
    );
    eventually("both are signed for", || unsigned(&post, "ana") == 0);
}

#[test]
fn only_what_the_standby_has_is_confirmed_and_a_takeover_repeats_nothing() {
    let post = Post::with(&[("ana", "ridge"), ("ben", "ridge"), ("cy", "ridge")]);
    post.net.json("--home hq settings --failover on");
    post.net.copy("hq", "spare");
    let (post, address) = (post.started(), reserve_address().unwrap());
    let (dana, gone) = (post.officer("Dana"), post.officer("Gone"));
    post.net.write("photo", photo("one"));
    post.net.json("--home ana send --to hq --attach photo -- one");
    eventually("it asks for a standby", || dana.get("/v1/news")["troubles"]["confirming"].is_string());

    post.start_desk(&format!("--dir desk --standby http://{address}"));
    pass_an_order(&post, &dana, "cy");
    assert_eq!(unsigned(&post, "ana"), 1);
    let standby = post.serve(&format!("desk standby --listen {address} --dir copy --key-file desk.key"));
    eventually("the report is signed for", || unsigned(&post, "ana") == 0);
    dana.awaits("/v1/entries?only=files", "/entries/0/files/0/state", json!("stored"));
    let [kept, wrong] = ["kept", "wrong"].map(|text| dana.order(json!({"missions": ["ridge"]}), text));
    dana.awaits_states(wrong, &[("ana", "accepted"), ("ben", "accepted"), ("cy", "accepted")]);
    mail(&post, "ana", 2);
    dana.awaits_states(kept, &[("ana", "delivered")]);
    post.net.json("desk officer remove Gone --dir desk");
    post.net.send("ana", "hq", "two");
    eventually("the report is signed for", || unsigned(&post, "ana") == 0);

    drop(standby);
    post.net.json("--home ana send --to hq --sos three");
    dana.awaits("/v1/news", "/sos/count", json!(1));
    post.kill_desk();
    post.start_gateway("spare");
    mail(&post, "cy", 2);
    post.start_desk("--dir copy --alone");
    assert!(!gone.log_in());
    let sos = dana.awaits("/v1/news", "/sos/count", json!(1))["sos"]["open"][0].take();
    dana.post(&format!("/v1/orders/{wrong}/take-back"), json!({}));
    dana.awaits(&format!("/v1/orders/{wrong}"), "/entry/is_being_stopped", json!(false));
    assert_eq!(mail(&post, "ben", 1)[0]["message"]["text"], "kept");
    dana.awaits_states(kept, &[("ana", "delivered"), ("ben", "delivered")]);
    // No desk has heard that Cy has it. The standby learns that when she next connects, and she gets nothing twice.
    eventually("the desk knows that Cy has it", || {
        mail(&post, "cy", 0);
        dana.get(&format!("/v1/orders/{kept}?search=cy"))["people"][0]["state"] == "delivered"
    });
    dana.post(&format!("/v1/entries/{}/acknowledge", sos["number"]), json!({}));
    assert_eq!(mail(&post, "ana", 1)[0]["message"]["taken_up"], true);
    let mut reports = dana.entries("only=reports&person=ana");
    // The standby's gateway tells of what the first one had signed for.
    reports.retain(|entry| entry["notice"]["reason"] != "restored");
    assert_eq!(column(&reports, "text"), ["one", "two", "three"]);
    assert!(dana.call(&format!("/v1/entries/{}/files/0", reports[0]["number"]), None) == (200, photo("one")));
}
