//! `postern gateway`, as a program with an HTTP client meets it. `bench/gateway/drill.mjs` kills it under load.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;

use postern_device::{SqliteStore, Store};
use postern_wire::Time;
use serde_json::{Value, json};
use ureq::http::{Request, Response};
use ureq::{Agent, AsSendBody, Body, SendBody};

use crate::causes::RELAYS;
use crate::support::{Desk, Running, column, eventually, text};

struct Gateway {
    process: Running,
    url: String,
}

impl Gateway {
    fn start(desk: &Desk, home: &str) -> Self {
        Self::start_with(desk, home, "# Dispatch\nother\n\nsecret\n", "")
    }

    fn start_with(desk: &Desk, home: &str, tokens: &str, options: &str) -> Self {
        desk.write_secret("tokens", tokens);
        let line = format!("--json --home {home} gateway --listen 127.0.0.1:0 --token-file tokens{options}");
        let mut process = Running::start(desk.command(&line));
        Self { url: text(&process.next_object()["url"]).into(), process }
    }

    fn raw(&self, line: &str, (name, value): (&str, &str), body: impl AsSendBody) -> Response<Body> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = request.header("authorization", "Bearer secret").header(name, value).body(body);
        let agent = Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
        agent.run(request.unwrap()).unwrap()
    }

    fn ask(&self, line: &str, header: (&str, &str), body: impl AsSendBody) -> (u16, Value) {
        let mut answer = self.raw(line, header, body);
        (answer.status().as_u16(), answer.body_mut().read_json().unwrap())
    }

    fn get(&self, path: &str) -> Value {
        self.ask(&format!("GET {path}"), ANY, ()).1
    }

    fn post(&self, path: &str, body: Value) -> Value {
        self.ask(&format!("POST {path}"), ANY, body.to_string()).1
    }

    /// The first that are not confirmed.
    fn events(&self, count: usize) -> Vec<Value> {
        self.events_at("/v1/events", count)
    }

    fn events_of(&self, consumer: &str, count: usize) -> Vec<Value> {
        self.events_at(&format!("/v1/events?consumer={consumer}"), count)
    }

    fn confirm_as(&self, consumer: &str, event: &Value) -> Value {
        self.post("/v1/confirm", json!({"number": event["number"], "consumer": consumer}))
    }

    fn events_at(&self, path: &str, count: usize) -> Vec<Value> {
        let mut events = Vec::new();
        eventually("the events have come", || {
            events = self.get(path)["events"].as_array().unwrap().clone();
            events.len() >= count
        });
        events
    }

    fn confirm(&self, event: &Value) {
        assert_eq!(self.post("/v1/confirm", json!({"number": event["number"]}))["number"], event["number"]);
    }

    /// Whatever it has signed so far reaches the relays before this bundle does.
    fn pass_a_bundle_to(&self, name: &str) {
        assert_eq!(self.post("/v1/bundles?wait=30", order(name, "mark"))["state"], "accepted");
    }
}

const ANY: (&str, &str) = ("accept", "*/*");

fn order(to: &str, text: &str) -> Value {
    json!({"to": [to], "message": {"text": text}})
}

fn unsigned(desk: &Desk, home: &str) -> usize {
    desk.list(&format!("--home {home} recv"));
    desk.list(&format!("--home {home} outbox")).len()
}

#[test]
fn it_needs_a_token_and_off_loopback_tls() {
    let desk = Desk::bare();
    let start =
        |address| desk.run(&format!("--home hq gateway --listen {address} --token-file tokens")).exits(2);
    start("127.0.0.1:0").says("tokens");
    desk.write_secret("tokens", "# None yet\n");
    start("127.0.0.1:0").says("no token");
    desk.write_secret("tokens", "short\n");
    start("0.0.0.0:0").says("line 1: off loopback");
    desk.write_secret("tokens", "0123456789abcdef\n");
    start("0.0.0.0:0").says("needs TLS");
}

#[test]
fn it_refuses_a_token_file_that_every_user_can_read() {
    let desk = Desk::bare();
    desk.write_secret("tokens", "0123456789abcdef\n");
    let takes_the_tokens = || {
        let ran = desk.run("--home hq gateway --listen 127.0.0.1:0 --token-file tokens").exits(2);
        ran.stderr.contains("has not joined")
    };
    assert!(takes_the_tokens());
    fs::set_permissions(desk.path("tokens"), Permissions::from_mode(0o644)).unwrap();
    assert!(!takes_the_tokens());
}

#[test]
fn a_key_sends_once_across_a_kill_and_a_refusal_stops_no_other_order() {
    let desk = Desk::with_devices(&["hq", "ana", "ben"]);
    let keyed = |gateway: &Gateway, key: &str, text: &str| {
        gateway.ask("POST /v1/bundles?wait=30", ("idempotency-key", key), order("ana", text).to_string())
    };
    let first = keyed(&Gateway::start(&desk, "hq"), "first", "hold");
    assert_eq!((first.0, &first.1["states"]), (200, &json!({"accepted": 1})));
    let gateway = &Gateway::start(&desk, "hq");
    std::thread::scope(|scope| {
        for n in 0..20 {
            scope.spawn(|| assert_eq!(keyed(gateway, "first", "hold"), first));
            scope.spawn(|| assert_eq!(keyed(gateway, "first", "leave").1["code"], "key_taken"));
            scope.spawn(move || assert_eq!(keyed(gateway, &format!("key {}", n / 2), "go").0, 200));
        }
    });
    assert_eq!(desk.collect("ana"), [&["hold"][..], &["go"; 10]].concat());

    let asking = json!({"text": "all", "ask_ack": true});
    let sent =
        gateway.post("/v1/bundles?wait=30", json!({"mission": "red", "message": asking, "urgent": true}));
    let (path, got) = (format!("/v1/bundles/{}", text(&sent["id"])), &desk.list("--home ana recv")[0]);
    assert_eq!((&got["message"], &got["urgent"]), (&asking, &json!(true)));
    eventually("one has signed", || gateway.get(&path)["states"] == json!({"accepted": 1, "delivered": 1}));
    let missing = gateway.get(&format!("{path}/recipients?missing=true"));
    assert_eq!(missing, json!({"recipients": [{"to": "ben", "state": "accepted"}]}));
    let cancelled = gateway.ask(&format!("POST {path}/cancel?wait=30"), ANY, "");
    assert_eq!(cancelled, (200, json!({"answers": {"cancelled": 1, "too_late": 1}})));
    assert!(desk.collect("ben").is_empty());

    assert_eq!(gateway.raw("GET /readyz", ANY, ()).status(), 200);
    let metrics = gateway.raw("GET /metrics", ANY, ()).body_mut().read_to_string().unwrap();
    assert!(metrics.contains("postern_gateway_sends_total 41\n"), "{metrics}");
    desk.json("revoke --device hq --yes");
    eventually("it hears of its revocation", || gateway.get("/v1/events")["delayed"] == "revoked");
    assert_eq!(gateway.get("/readyz")["code"], "not_ready");
    assert_eq!(keyed(gateway, "last", "go").0, 403);
    assert_eq!(keyed(gateway, "first", "hold").1["id"], first.1["id"]);
}

#[test]
fn a_batch_is_queued_whole_and_in_order_or_not_at_all() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let gateway = Gateway::start(&desk, "hq");
    let batch = |bundles: &[(&str, &str)]| {
        let bundles = bundles.iter().map(|(key, text)| json!({"key": key, "bundle": order("ana", text)}));
        gateway.post("/v1/batches/bundles", json!({"bundles": Vec::from_iter(bundles)}))
    };
    let first = batch(&[("a", "one"), ("b", "two")]);
    assert_eq!(batch(&[("c", "never"), ("a", "other")])["code"], "key_taken");
    assert_eq!(batch(&[("d", "never"), (" ", "never")])["code"], "bad_input");
    assert_eq!(batch(&[("e", "never"); 101])["code"], "bad_input");
    let keyless = json!({"bundles": [{"bundle": order("ana", "never")}]}).to_string();
    assert_eq!(gateway.ask("POST /v1/batches/bundles", ("idempotency-key", "f"), keyless).0, 400);
    assert_eq!(batch(&[("b", "two"), ("c", "three")])[0]["id"], first[1]["id"]);
    let alone = gateway.ask("POST /v1/bundles", ("idempotency-key", "a"), order("ana", "one").to_string());
    assert_eq!(alone.1["id"], first[0]["id"]);
    gateway.pass_a_bundle_to("ana");
    assert_eq!(desk.collect("ana"), ["one", "two", "three", "mark"]);
}

#[test]
fn an_upload_that_has_lapsed_serves_only_for_a_repeat() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let gateway = Gateway::start(&desk, "hq");
    let [map, other] = ["map", "other"].map(|it| gateway.ask("POST /v1/uploads?name=map", ANY, it).1);
    let send = |gateway: &Gateway, key, upload: &Value| {
        let order = json!({"to": ["ana"], "message": {}, "files": [upload["upload"]]});
        gateway.ask("POST /v1/bundles", ("idempotency-key", key), order.to_string()).1
    };
    let first = send(&gateway, "a", &map);
    drop(gateway);
    let gateway = Gateway::start(&desk, "hq");
    assert_eq!(send(&gateway, "a", &map)["id"], text(&first["id"]));
    assert_eq!(send(&gateway, "a", &other)["code"], "key_taken");
    assert_eq!(send(&gateway, "b", &other)["code"], "unknown_upload");
    let as_of_0_5 = |it: &Value| json!({"upload": text(&it["upload"]).split('.').next()});
    assert_eq!(send(&gateway, "a", &as_of_0_5(&map))["id"], text(&first["id"]));
    assert_eq!(send(&gateway, "a", &as_of_0_5(&other))["code"], "unknown_upload");
}

#[test]
fn it_says_which_relay_it_cannot_reach_and_why() {
    let desk = Desk::with_devices(&["hq"]);
    let gateway = Gateway::start(&desk, "hq");
    RELAYS.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    let address = desk.cluster().node(RELAYS[0]).unwrap().address.to_string();
    eventually("it names the cause", || {
        let why = gateway.raw("GET /readyz", ANY, ()).body_mut().read_to_string().unwrap();
        why.contains(&address) && why.contains("Connection refused")
    });
}

#[test]
fn a_repeat_after_the_deadline_tells_of_the_first_bundle() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let gateway = Gateway::start(&desk, "hq");
    let keyed = |key: &str, text: &str, (term, value): (&str, u64)| {
        let mut order = order("ana", text);
        order[term] = value.into();
        gateway.ask("POST /v1/bundles?wait=0", ("idempotency-key", key), order.to_string()).1
    };
    let first = keyed("first", "hold", ("valid_for_seconds", 1));
    let deadline = first["expires_at"].as_u64().unwrap();
    desk.await_time(Time(deadline + 1_000));
    assert_eq!(keyed("first", "hold", ("expires_at", deadline))["id"], text(&first["id"]));
    assert_eq!(keyed("first", "leave", ("expires_at", deadline))["code"], "key_taken");
    assert_eq!(keyed("first", "hold", ("expires_at", deadline - 60_000))["code"], "key_taken");
    assert_eq!(keyed("other", "hold", ("expires_at", deadline - 60_000))["code"], "expired");

    let send = |key: &str, at: u64| {
        let at = jiff::Timestamp::from_millisecond(at as i64).unwrap();
        desk.run(&format!(
            "--json --home hq send --idempotency-key {key} --valid-until {at} --to ana -- hold"
        ))
    };
    assert_eq!(send("first", deadline).object()["id"], first["id"]);
    send("other", deadline - 60_000).exits(1).says("nothing is queued");
}

#[test]
fn an_event_comes_again_and_is_not_signed_for_until_it_is_confirmed() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let gateway = Gateway::start(&desk, "hq");
    let stream = gateway.raw("GET /v1/events", ("accept", "text/event-stream"), ()).into_body().into_reader();
    let data =
        BufReader::new(stream).lines().filter_map(|line| line.unwrap().strip_prefix("data: ")?.parse().ok());
    ["one", "two"].iter().for_each(|report| desk.send("ana", "hq", report));
    let events = Vec::from_iter(data.filter(|data: &Value| data["event"].is_string()).take(2));
    assert_eq!(column(&events, "payload_base64"), ["b25l", "dHdv"]);
    assert_eq!(gateway.events(2), events);
    assert_eq!(gateway.get("/v1/events?after=1")["events"], json!([events[1]]));
    assert_eq!(gateway.get("/v1/events?after=3")["code"], "not_shown");
    assert_eq!(gateway.post("/v1/confirm", json!({"number": 3}))["code"], "not_shown");
    gateway.pass_a_bundle_to("ana");
    assert_eq!(unsigned(&desk, "ana"), 2);

    drop(gateway);
    let gateway = Gateway::start(&desk, "hq");
    gateway.confirm(&events[0]);
    eventually("the first is signed for", || unsigned(&desk, "ana") == 1);
    let rest = gateway.events(2);
    assert_eq!((&rest[0], &rest[1]["state"]), (&events[1], &json!("delivered")));
    gateway.confirm(&rest[1]);
    assert_eq!(gateway.get("/v1/events?wait=0")["events"], json!([]));
}

const TWO: &str = " --consumer map --consumer archive";

#[test]
fn every_consumer_gets_every_event_and_file_also_from_a_standby() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.json("--home hq settings --failover on");
    desk.copy("hq", "standby");
    desk.write("photo.jpg", "pixels");
    desk.json("--home ana send --to hq --attach photo.jpg -- report");
    let gateway = Gateway::start_with(&desk, "hq", "secret", TWO);
    let events = gateway.events_of("map", 2);
    assert_eq!(gateway.confirm_as("archive", &events[1])["code"], "not_shown");
    assert_eq!(gateway.confirm_as("map", &events[1]), json!({"number": 2, "consumer": "map"}));
    let file = format!("DELETE /v1/files/{}", events[1]["file"]);
    assert_eq!(gateway.ask(&file, ANY, ()).1["code"], "shared");
    assert_eq!(gateway.get("/v1/events")["code"], "needs_consumer");
    assert_eq!(gateway.post("/v1/confirm", json!({"number": 2}))["code"], "needs_consumer");
    assert_eq!(gateway.get("/v1/events?consumer=mop")["code"], "unknown_consumer");
    let metrics = gateway.raw("GET /metrics", ANY, ()).body_mut().read_to_string().unwrap();
    assert!(metrics.contains("postern_gateway_consumer_unconfirmed{consumer=\"archive\"} 2\n"), "{metrics}");

    drop(gateway);
    desk.run("--home hq recv").exits(2).says("consumers");
    desk.run("--home hq confirm 2").exits(2).says("consumers");
    let gateway = Gateway::start(&desk, "hq");
    assert_eq!(gateway.get("/v1/events?consumer=map&wait=0")["events"], json!([]));
    assert_eq!(gateway.events_of("archive", 2), events);
    let download = |gateway: &Gateway, event: &Value| {
        let request = format!("GET {}", text(&event["path"]));
        gateway.raw(&request, ANY, ()).body_mut().read_to_string().unwrap()
    };
    assert_eq!(download(&gateway, &events[1]), "pixels");
    gateway.pass_a_bundle_to("ana");
    assert_eq!(unsigned(&desk, "ana"), 1);

    drop(gateway);
    let standby = Gateway::start_with(&desk, "standby", "secret", TWO);
    for consumer in ["archive", "map"] {
        let mut again = Vec::new();
        eventually("the file has come", || {
            again = standby.events_of(consumer, 2);
            again.retain(|it| it["id"] == events[0]["id"]);
            again.len() == 2
        });
        assert_eq!(column(&again, "event_id"), column(&events, "event_id"));
        assert_eq!(download(&standby, &again[1]), "pixels");
        standby.confirm_as(consumer, &again[1]);
    }
    assert_eq!(standby.get("/v1/files")["files"], json!([]));
    eventually("the report is signed for", || unsigned(&desk, "ana") == 0);
}

#[test]
fn a_tied_token_acts_for_its_consumer_alone_which_goes_only_by_name() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.write_secret("tokens", "secret mop\n");
    let start = format!("--home hq gateway --listen 127.0.0.1:0 --token-file tokens{TWO}");
    desk.run(&start).exits(2).says("line 1: what follows the token is no consumer's name");
    assert_eq!(desk.list("--home hq consumers").len(), 0);

    let gateway = Gateway::start_with(&desk, "hq", "secret map\n", TWO);
    desk.send("ana", "hq", "one");
    let event = gateway.events(1).remove(0);
    assert_eq!(gateway.get("/v1/events?consumer=archive")["code"], "forbidden");
    assert_eq!(gateway.confirm_as("archive", &event)["code"], "forbidden");
    for line in ["DELETE /v1/consumers/archive", "DELETE /v1/files/1?for_all=true"] {
        assert_eq!(gateway.ask(line, ANY, ()).0, 403);
    }
    gateway.confirm(&event);
    let archive = &gateway.get("/v1/consumers")["consumers"][0];
    assert_eq!((text(&archive["name"]), &archive["unconfirmed"]), ("archive", &json!(1)));

    desk.run("--home hq consumers --remove mop").exits(2).says("no consumer");
    desk.json("--home hq consumers --remove archive");
    eventually("the report is signed for", || unsigned(&desk, "ana") == 0);
    assert_eq!(desk.list("--home hq consumers"), [json!({"name": "map", "confirmed": 1, "unconfirmed": 0})]);
}

/// The first event is a report, and the second its file.
fn with_a_damaged_event(desk: &Desk, number: u64) -> Gateway {
    desk.write("photo.jpg", "pixels");
    desk.json("--home ana send --to hq --attach photo.jpg -- report");
    Gateway::start(desk, "hq").events(2);
    let mut store = SqliteStore::open(&desk.path("hq/device.db"), None).unwrap();
    store.begin().unwrap();
    store.put(&[&b"x"[..], &number.to_be_bytes()].concat(), vec![u8::MAX]).unwrap();
    store.commit().unwrap();
    drop(store);
    Gateway::start(desk, "hq")
}

#[test]
fn an_unconfirmed_report_that_the_disk_has_damaged_is_fetched_again() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let events = with_a_damaged_event(&desk, 1).events(2);
    assert_eq!(column(&events, "event"), ["bundle", "file"]);
    assert_eq!(events[0]["payload_base64"], "cmVwb3J0");
}

#[test]
fn confirming_the_notice_of_a_damaged_event_erases_no_file() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let gateway = with_a_damaged_event(&desk, 2);
    let events = gateway.events(2);
    assert_eq!(column(&events, "event"), ["bundle", "skipped"]);
    gateway.confirm(&events[1]);
    let again = &gateway.get("/v1/events?wait=0")["events"][0];
    assert_eq!(again["event"], "file");
    let download = format!("GET {}", text(&again["path"]));
    assert_eq!(gateway.raw(&download, ANY, ()).body_mut().read_to_string().unwrap(), "pixels");
}

#[test]
fn an_unconfirmed_file_that_the_disk_has_damaged_comes_once_more_or_its_sender_is_told() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    let (gateway, content) = (Gateway::start(&desk, "hq"), vec![7; 3 << 20]);
    desk.write("film", &content);
    for (losses, end) in [(1, "delivered"), (2, "damaged")] {
        desk.json("--home ana send --to hq --attach film -- report");
        let mut event = gateway.events(2).remove(1);
        let request = format!("GET {}", text(&event["path"]));
        let download = || gateway.raw(&request, ANY, ());
        for _ in 0..losses {
            let paths = fs::read_dir(desk.path("hq")).unwrap().map(|entry| entry.unwrap().path());
            paths.filter(|it| it.to_str().unwrap().contains(".side-")).for_each(|it| _ = fs::remove_file(it));
            assert_ne!(download().status(), 200);
            gateway.confirm(&event);
            assert_ne!(gateway.get("/v1/files")["files"], json!([]));
            event = gateway.events(1).remove(0);
        }
        assert_eq!(event["state"], end);
        assert_eq!(download().body_mut().read_to_vec().unwrap() == content, end == "delivered");
        gateway.confirm(&event);
        eventually("its sender hears", || {
            let told = desk.list("--home ana recv").into_iter().find(|it| it["event"] == "file_outcome");
            told.inspect(|it| assert_eq!(it["state"], end)).is_some()
        });
    }
}

#[test]
fn a_standby_gets_the_file_of_a_report_that_was_confirmed_without_it() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.json("--home hq settings --failover on");
    desk.copy("hq", "standby");
    desk.write("photo.jpg", "pixels");
    desk.json("--home ana send --to hq --attach photo.jpg -- report");
    let primary = Gateway::start(&desk, "hq");
    let report = primary.events(2).remove(0);
    primary.confirm(&report);
    eventually("the report is signed for", || unsigned(&desk, "ana") == 0);
    let keyed = primary.ask("POST /v1/bundles", ("idempotency-key", "a"), order("ana", "hold").to_string());
    assert_eq!(keyed.1["code"], "needs_ticket");
    let ticket = primary.post("/v1/tickets", order("ana", "hold"));
    let prepared = json!({"ticket": ticket["ticket"], "message": {"text": "hold"}});
    assert_eq!(primary.post("/v1/bundles?wait=30", prepared.clone())["id"], ticket["id"]);
    drop(primary);

    let standby = Gateway::start(&desk, "standby");
    let events = standby.events(2);
    assert_eq!(column(&events, "event"), ["skipped", "file"]);
    assert_eq!((&events[1]["id"], text(&events[1]["name"])), (&report["id"], "photo.jpg"));
    let download = format!("GET {}", text(&events[1]["path"]));
    assert_eq!(standby.raw(&download, ANY, ()).body_mut().read_to_string().unwrap(), "pixels");
    assert_eq!(standby.post("/v1/bundles?wait=30", prepared)["id"], ticket["id"]);
    assert_eq!(desk.collect("ana"), ["hold"]);
    standby.confirm(&events[1]);
    eventually("the file is signed for", || {
        desk.list("--home ana recv")
            .iter()
            .any(|it| it["event"] == "file_outcome" && it["state"] == "delivered")
    });
}

#[test]
fn each_event_has_an_id_of_its_own_which_a_standby_gives_it_too() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.json("--home hq settings --failover on");
    desk.copy("hq", "standby");
    desk.write("photo.jpg", "pixels");
    desk.json("--home ana send --to hq --attach photo.jpg photo.jpg -- report");
    for _ in 0..2 {
        let sent = desk.json("--home ana send --to hq -- mistake");
        desk.run(&format!("--home ana cancel {}", text(&sent["id"])));
    }
    let [first, second] = ["hq", "standby"].map(|home| {
        let events = Gateway::start(&desk, home).events(5);
        BTreeSet::from_iter(column(&events, "event_id").into_iter().map(str::to_owned))
    });
    assert_eq!((first.len(), &first), (5, &second));
}

#[test]
fn a_file_streams_through_two_gateways_in_less_memory_than_it_has() {
    const BYTES: u64 = 160 << 20;
    let desk = Desk::with_devices(&["hq", "ana"]);
    let [hq, ana] = ["hq", "ana"].map(|home| Gateway::start(&desk, home));
    let content = SendBody::from_owned_reader(std::io::repeat(7).take(BYTES));
    let upload = hq.ask("POST /v1/uploads?name=map.png&type=image/png", ANY, content).1;
    let with_file = json!({"to": ["ana"], "message": {}, "files": [upload["upload"]]});
    let send = |key| hq.ask("POST /v1/bundles", ("idempotency-key", key), with_file.to_string()).1;
    assert_eq!(text(&send("a")["id"]), send("a")["id"]);
    assert_eq!(send("b")["code"], "refused");

    let file = &ana.events(2)[1];
    assert_eq!([&file["event"], &file["name"], &file["type"]], ["file", "map.png", "image/png"]);
    let (path, mut got) = (text(&file["path"]), Vec::new());
    ana.raw(&format!("GET {path}"), ANY, ()).into_body().into_reader().read_to_end(&mut got).unwrap();
    assert!(got == vec![7; BYTES as usize]);
    assert_eq!(ana.get(&format!("{path}0"))["code"], "not_found");
    ana.confirm(file);
    assert_eq!(ana.get(path)["code"], "not_found");
    let ends = hq.events(2);
    assert_eq!(column(&ends, "state"), ["delivered"; 2]);
    assert!(column(&ends, "event").contains(&"file_outcome"));
    for gateway in [hq, ana] {
        let status = fs::read_to_string(format!("/proc/{}/status", gateway.process.child.id())).unwrap();
        let peak_kb = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        assert!(peak_kb.parse::<u64>().unwrap() << 10 < BYTES, "{peak_kb} kB");
    }
}
