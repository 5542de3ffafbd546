//! The wake webhook, against a mock on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use crate::support::{Desk, eventually};

const RELAYS: [&str; 3] = ["relay-north-0", "relay-south-0", "relay-west-0"];
pub(crate) const CREATED: &str = "HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n";

/// Keeps the head of each request. It gives them all one answer, or none.
#[derive(Clone)]
pub(crate) struct Endpoint {
    address: String,
    requests: Arc<Mutex<Vec<Vec<String>>>>,
    answer: Arc<Mutex<Option<String>>>,
}

impl Endpoint {
    pub(crate) fn start(answer: Option<&str>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let endpoint =
            Self { address, requests: Arc::default(), answer: Arc::new(Mutex::new(answer.map(Into::into))) };
        let served = endpoint.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let served = served.clone();
                std::thread::spawn(move || served.serve(&stream));
            }
        });
        endpoint
    }

    fn serve(&self, mut stream: &TcpStream) {
        let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
        loop {
            let head: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
            if head.is_empty() {
                return;
            }
            self.requests.lock().unwrap().push(head);
            if let Some(answer) = &*self.answer.lock().unwrap() {
                stream.write_all(answer.as_bytes()).ok();
            }
        }
    }

    fn calls(&self, token: &str) -> usize {
        let line = format!("POST /wake/{token} HTTP/1.1");
        self.requests.lock().unwrap().iter().filter(|head| head[0] == line).count()
    }

    pub(crate) fn await_calls(&self, token: &str, count: usize) {
        eventually(&format!("{token} has had {count} calls"), || self.calls(token) >= count);
    }

    /// It counts from the relay's next start.
    pub(crate) fn configure(&self, desk: &Desk, relay: &str) {
        let (url, node) =
            (format!("http://{}/wake/{{token}}", self.address), desk.cluster().node(relay).unwrap());
        node.edit_config(|config| _ = config.insert("wake_url".into(), url.into())).unwrap();
    }
}

/// Each phone's token is its name.
fn desk_calling(endpoint: &Endpoint, phones: &[&str]) -> Desk {
    let desk = Desk::with_devices(&[&["hq"], phones].concat());
    // Before the restart, which the tokens must outlast.
    phones.iter().for_each(|name| _ = desk.json(&format!("--home {name} settings --wake-token {name}")));
    desk.send("hq", phones[0], "so-that-all-is-fsynced");
    desk.collect(phones[0]);
    for relay in RELAYS {
        desk.cluster().kill(relay).unwrap();
        endpoint.configure(&desk, relay);
    }
    desk.cluster().start_all().unwrap();
    desk
}

fn metric(desk: &Desk, relay: &str, name: &str) -> f64 {
    let url = format!("http://{}/metrics", desk.cluster().node(relay).unwrap().metrics);
    let text = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

/// A wake is due at most 11 s after its mail, on the custodian whose turn is last.
fn await_every_turn(desk: &Desk) {
    desk.await_time(desk.cluster().admin().status().unwrap().time.late + std::time::Duration::from_secs(12));
}

#[test]
fn a_burst_draws_one_call_with_the_token_alone_and_the_gate_decides_who_is_woken() {
    let endpoint = Endpoint::start(Some(CREATED));
    let desk = desk_calling(&endpoint, &["asleep", "suspended", "stolen", "silenced"]);
    desk.json("--home silenced settings --no-wake-token");
    desk.run("--home asleep settings --wake-token ../admin?x=").exits(2).says("a wake token has");
    desk.json("suspend --device suspended --device stolen --yes");
    (0..10).for_each(|_| desk.send("hq", "asleep suspended stolen silenced --", "order"));
    desk.json("revoke --device stolen --yes");
    endpoint.await_calls("asleep", 1);
    await_every_turn(&desk);
    let mut requests = endpoint.requests.lock().unwrap().clone();
    requests.iter_mut().for_each(|head| head.sort());
    let host = format!("host: {}", endpoint.address);
    assert_eq!(
        requests,
        [[
            "POST /wake/asleep HTTP/1.1",
            "content-length: 0",
            &host,
            "topic: mail",
            "ttl: 86400",
            "urgency: normal"
        ]]
    );

    assert_eq!(desk.collect("asleep").len(), 10);
    desk.send("hq", "asleep", "next");
    endpoint.await_calls("asleep", 2);
    desk.json("--home hq send --urgent --to asleep leave");
    endpoint.await_calls("asleep", 3);
    assert!(endpoint.requests.lock().unwrap()[2].contains(&"urgency: high".into()));
    desk.json("resume --device suspended --yes");
    endpoint.await_calls("suspended", 1);
    assert_eq!(["stolen", "silenced"].map(|token| endpoint.calls(token)), [0, 0]);
}

#[test]
fn any_two_custodians_wake_a_phone() {
    let endpoint = Endpoint::start(Some(CREATED));
    let desk = desk_calling(&endpoint, &["asleep"]);
    for (round, relay) in RELAYS.into_iter().enumerate() {
        desk.cluster().kill(relay).unwrap();
        let before = endpoint.calls("asleep").max(round);
        desk.send("hq", "asleep", "order");
        endpoint.await_calls("asleep", before + 1);
        desk.cluster().start_all().unwrap();
        assert_eq!(desk.collect("asleep"), ["order"]);
    }
}

#[test]
fn an_endpoint_that_hangs_or_redirects_holds_up_no_delivery_and_is_called_again() {
    let (endpoint, elsewhere) = (Endpoint::start(None), Endpoint::start(Some(CREATED)));
    let desk = desk_calling(&endpoint, &["asleep", "awake"]);
    desk.send("hq", "asleep", "order");
    endpoint.await_calls("asleep", 1);
    desk.send("hq", "awake", "meanwhile");
    assert_eq!(desk.collect("awake"), ["meanwhile"]);

    let redirect = format!(
        "HTTP/1.1 303 See Other\r\nLocation: http://{}/\r\nContent-Length: 0\r\n\r\n",
        elsewhere.address
    );
    *endpoint.answer.lock().unwrap() = Some(redirect);
    endpoint.await_calls("asleep", endpoint.calls("asleep") + 2);
    assert!(elsewhere.requests.lock().unwrap().is_empty());
    assert_eq!(desk.collect("asleep"), ["order"]);
}

#[test]
fn failed_calls_are_seen_a_pause_is_kept_and_the_phone_is_woken_once_its_endpoint_is_mended() {
    let answer = |head: &str| format!("HTTP/1.1 {head}\r\nContent-Length: 0\r\n\r\n");
    let endpoint = Endpoint::start(Some(&answer("429 Too Many Requests\r\nRetry-After: 3600")));
    let desk = desk_calling(&endpoint, &["paused", "unknown"]);
    let is_reported = |text: &str| {
        let problems = desk.cluster().admin().status().unwrap().problems;
        problems.iter().any(|problem| problem.code == "wakes_failing" && problem.message.contains(text))
    };
    let total = |name: &str| -> f64 { RELAYS.into_iter().map(|relay| metric(&desk, relay, name)).sum() };
    desk.send("hq", "paused", "order");
    eventually("status shows the pause", || {
        is_reported("429 Too Many Requests, and asked for a pause of 3600 s")
    });

    *endpoint.answer.lock().unwrap() = Some(answer("404 Not Found"));
    desk.send("hq", "unknown", "order");
    endpoint.await_calls("unknown", 3);
    eventually("status shows the unknown token", || is_reported("404 Not Found"));
    eventually("the metrics show both", || {
        total("postern_relay_wake_failures_total") >= 4.0 && total("postern_relay_wake_tokens_unknown") == 3.0
    });

    *endpoint.answer.lock().unwrap() = Some(CREATED.into());
    eventually("the phone is woken", || total("postern_relay_wake_tokens_unknown") == 0.0);
    assert_eq!(endpoint.calls("paused"), 1);
}
