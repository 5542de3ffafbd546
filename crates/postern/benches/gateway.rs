//! What the gateway holds and adds, on three real relays: `cargo bench -p postern --bench gateway -- NAME`.
//! Each prints one JSON object, and fails unless each phone has got exactly its orders.

#[allow(dead_code)]
#[path = "../tests/commands/support.rs"]
mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::scope;
use std::time::{Duration, Instant};

use clap::Parser;
use postern_device::{Client, Event, Options, Outgoing, State};
use serde_json::{Value, json};
use support::{Desk, Running, text};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
enum Benchmark {
    /// One keyed order at a time, through the library and the gateway in turn
    Latency,
    /// Keyed orders of 200 bytes on many connections, each of which waits for its order's acceptance
    Rate {
        #[arg(long, default_value_t = 100_000)]
        orders: usize,
        #[arg(long, default_value_t = 2_048)]
        connections: usize,
        #[arg(long, default_value_t = 20)]
        phones: usize,
        /// The phones collect meanwhile, and a consumer reads and confirms every outcome
        #[arg(long)]
        live: bool,
    },
}

fn main() {
    postern_net::grow_descriptor_table();
    let figures = match Benchmark::parse_from(std::env::args().filter(|word| word != "--bench")) {
        Benchmark::Latency => latency(),
        Benchmark::Rate { orders, connections, phones, live } => rate(orders, connections, phones, live),
    };
    println!("{figures}");
}

fn latency() -> Value {
    const EACH: usize = 1_000;
    const ROUNDS: usize = 3;
    let (desk, to) = (Desk::with_devices(&["hq", "ana"]), ["ana".to_owned()]);
    let mut numbers = 0..;
    let mut time = |send: &mut dyn FnMut(usize)| {
        percentiles(numbers.by_ref().take(EACH).map(|number| timed(|| send(number))).collect())
    };
    let rounds = [(); ROUNDS].map(|()| {
        let device = open(&desk, "hq");
        let library = time(&mut |number| {
            let (payload, key) = (order_text(number), number.to_string());
            let (payload, valid_for) = (payload.as_bytes(), Duration::from_hours(24));
            let sent = device.send(Outgoing { to: &to, payload, valid_for, idempotency_key: Some(&key) });
            assert_eq!(device.wait_accepted(sent.unwrap().id, PATIENCE).unwrap()[0].state, State::Accepted);
        });
        drop(device);
        let (_gateway, address) = start_gateway(&desk);
        let mut connection = Connection::to(&address);
        json!({"library_ms": library, "gateway_ms": time(&mut |number| connection.order(number, "ana"))})
    });
    collect(&open(&desk, "ana"), (0..2 * ROUNDS * EACH).collect());
    json!({"rounds": rounds})
}

fn rate(orders: usize, connections: usize, phones: usize, is_live: bool) -> Value {
    let names = Vec::from_iter((0..phones).map(|index| format!("phone{index}")));
    let desk = Desk::with_devices(&Vec::from_iter(names.iter().map(String::as_str).chain(["hq"])));
    // The first tenth of the phones get nearly half of the orders.
    let phone_of =
        |number: usize| &names[((number as f64 * 0.618_033_988_75).fract().powi(3) * phones as f64) as usize];
    let orders_of = |name| (0..orders).filter(|number| phone_of(*number) == name).collect();
    let ((gateway, address), next) = (start_gateway(&desk), AtomicUsize::new(0));
    let send_some = || {
        let mut connection = Connection::to(&address);
        let numbers =
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|it| *it < orders);
        Vec::from_iter(numbers.map(|number| timed(|| connection.order(number, phone_of(number)))))
    };
    scope(|scope| {
        let receive = || {
            for name in &names {
                let (phone, orders) = (open(&desk, name), orders_of(name));
                scope.spawn(move || collect(&phone, orders));
            }
            scope.spawn(|| Connection::to(&address).confirm_outcomes(orders))
        };
        let (consumer, began) = (is_live.then(receive), Instant::now());
        let senders = Vec::from_iter((0..connections).map(|_| scope.spawn(send_some)));
        let waits = senders.into_iter().flat_map(|sender| sender.join().unwrap()).collect();
        let (seconds, cpu) = (began.elapsed().as_secs_f64(), cpu_time(&gateway));
        consumer.unwrap_or_else(receive).join().unwrap();
        json!({
            "accepted_a_second": (orders as f64 / seconds).round(),
            "wait_ms": percentiles(waits),
            "gateway_cpu_us_an_order": cpu.as_micros() as usize / orders,
            "seconds_until_accepted": seconds,
            "seconds_until_outcomes_confirmed": began.elapsed().as_secs_f64(),
        })
    })
}

fn start_gateway(desk: &Desk) -> (Running, String) {
    desk.write_secret("tokens", "secret");
    let mut gateway =
        Running::start(desk.command("--json --home hq gateway --listen 127.0.0.1:0 --token-file tokens"));
    let address = text(&gateway.next_object()["url"]).replace("http://", "");
    (gateway, address)
}

fn open(desk: &Desk, name: &str) -> Client {
    let device = Client::open(&desk.path(name), &Options::default()).unwrap();
    device.follow().unwrap();
    device
}

fn order_text(number: usize) -> String {
    format!("{number:0200}")
}

fn collect(phone: &Client, orders: Vec<usize>) {
    let mut got = Vec::<usize>::new();
    while got.len() < orders.len() {
        let events = phone.next_numbered_events(1_000, PATIENCE).unwrap();
        assert!(!events.is_empty(), "an order has not come");
        for (_, event) in &events {
            if let Event::Bundle(bundle) = event {
                got.push(str::from_utf8(&bundle.payload).unwrap().parse().unwrap());
            }
        }
        events.iter().filter_map(|(number, _)| *number).max().inspect(|last| phone.confirm(*last).unwrap());
    }
    got.sort_unstable();
    assert!(got == orders, "a phone has got other orders than its own");
}

fn timed(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn percentiles(mut times: Vec<Duration>) -> Value {
    times.sort_unstable();
    let at = |percent: usize| times[times.len() * percent / 100].as_micros() as f64 / 1e3;
    json!({"p50": at(50), "p99": at(99)})
}

fn cpu_time(process: &Running) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process.child.id())).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| Duration::from_millis(10) * ticks.parse().unwrap()).sum()
}

/// It does so little that it leaves the cores to the gateway.
struct Connection(BufReader<TcpStream>);

impl Connection {
    fn to(address: &str) -> Self {
        Self(BufReader::new(TcpStream::connect(address).unwrap()))
    }

    fn ask(&mut self, line: &str, headers: &str, body: &str) -> Value {
        let head = format!("{line} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer secret\r\n{headers}");
        let request = format!("{head}Content-Length: {}\r\n\r\n{body}", body.len());
        self.0.get_mut().write_all(request.as_bytes()).unwrap();
        let head =
            Vec::from_iter(self.0.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
        let mut body = vec![0; length.parse().unwrap()];
        self.0.read_exact(&mut body).unwrap();
        assert_eq!(head[0], "HTTP/1.1 200 OK", "{}", String::from_utf8_lossy(&body));
        serde_json::from_slice(&body).unwrap()
    }

    fn order(&mut self, number: usize, to: &str) {
        let order = json!({"to": [to], "message": {"text": order_text(number)}}).to_string();
        let answer = self.ask("POST /v1/bundles?wait=30", &format!("Idempotency-Key: {number}\r\n"), &order);
        assert!(answer["state"] == "accepted" || answer["state"] == "delivered", "{answer}");
    }

    fn confirm_outcomes(&mut self, mut count: usize) {
        while count > 0 {
            let page = self.ask("GET /v1/events?wait=30", "", "");
            let events = page["events"].as_array().unwrap();
            assert!(events.iter().all(|event| event["state"] == "delivered"));
            let last = &events.last().expect("an outcome has not come")["number"];
            self.ask("POST /v1/confirm", "", &json!({"number": last}).to_string());
            count = count.checked_sub(events.len()).expect("an outcome has come twice");
        }
    }
}
