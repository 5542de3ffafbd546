//! Callers that nobody has authorized share one budget and one deadline, on every port.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use postern_cluster::Node;
use postern_net::{Dial, Event, Identity, Reactor, Routes};
use postern_wire::limits::{DEVICE_FRAME_BYTES_MAX, HANDSHAKE_TIME_MAX};
use postern_wire::{BootTime, Entropy, LinkId, Message, Network, Service, SigningKey, pb};

use crate::support::*;

/// The budget of 128 MiB, and what the allocator holds on to.
const GROWTH_MB_MAX: u64 = 256;

struct Strangers {
    reactor: Reactor,
    entropy: Entropy,
    open: BTreeSet<LinkId>,
}

impl Strangers {
    fn new() -> Self {
        let mut entropy = Entropy::from_seed(1);
        let reactor = Reactor::new(&SigningKey::generate(&mut entropy), Routes::new()).unwrap();
        Self { reactor, entropy, open: BTreeSet::new() }
    }

    /// Dials with a fresh key, and returns once the kernel has the frame or the node has hung up.
    fn call(&mut self, node: &Node, service: Service, frame: &[u8]) -> LinkId {
        let identity = Identity::new(&SigningKey::generate(&mut self.entropy));
        let link = self.reactor.dial_as(Dial::new(&identity, service, &node.address.to_string(), None));
        self.open.insert(link);
        self.reactor.send(link, frame);
        while self.reactor.backlog(link) > 0 {
            self.turn();
        }
        link
    }

    fn turn(&mut self) {
        self.reactor.wait(BootTime::now() + Duration::from_millis(1)).unwrap();
        while let Some(event) = self.reactor.next_event() {
            if let Event::Closed { link, .. } = event {
                self.open.remove(&link);
            }
        }
    }
}

/// The most memory that any of the node's processes has had.
fn peak_mb(node: &Node) -> u64 {
    let peak = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
    };
    processes(std::slice::from_ref(node)).into_iter().map(peak).max().unwrap()
}

#[test]
fn strangers_that_greet_and_fall_silent_are_few_and_soon_gone() {
    let site = Site::launch();
    let (leader, mut strangers) = (site.cluster.leader().unwrap(), Strangers::new());
    let before = peak_mb(&leader);
    // The leader keeps a Hello that tells of a newer placement, and asks to see that placement.
    let hello = pb::RelayHello {
        relay: vec![1; 16].into(),
        boot: vec![2; 16].into(),
        placement_epoch: u64::MAX,
        placement_signature: vec![3; DEVICE_FRAME_BYTES_MAX - 100].into(),
        ..Default::default()
    };
    let hello = pb::LeaseRequest { kind: Some(pb::lease_request::Kind::Hello(hello)) }.encode_to_vec();
    (0..800).for_each(|_| _ = strangers.call(&leader, Service::Lease, &hello));
    assert!(!strangers.open.is_empty(), "the leader refused the Hello itself");
    site.a.send("b", "meanwhile");
    assert_eq!(site.b.receive(), ["meanwhile"]);

    let deadline = BootTime::now() + 2 * HANDSHAKE_TIME_MAX;
    while !strangers.open.is_empty() && BootTime::now() < deadline {
        strangers.turn();
    }
    let (left, growth) = (strangers.open.len(), peak_mb(&leader) - before);
    println!("{left} are left, and the leader grew by {growth} MB");
    assert!(left == 0 && growth < GROWTH_MB_MAX);
}

#[test]
fn an_endless_header_or_an_unfinished_post_holds_up_no_scrape() {
    let site = Site::launch();
    for node in [relays(&site.cluster).remove(0), site.cluster.leader().unwrap()] {
        let begin = |text: &str| {
            let mut socket = TcpStream::connect(node.metrics).unwrap();
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            socket.write_all(text.as_bytes()).unwrap();
            socket
        };
        let (mut endless, more) = (begin("GET /metrics HTTP/1.1\r\nX: "), vec![b'x'; 1 << 20]);
        assert!((0..64).any(|_| endless.write_all(&more).is_err()), "{} took 64 MiB of header", node.name);

        let _unfinished = ["POST /metrics HTTP/1.1\r\nContent-Length: 100000\r\n\r\nx", "GET /", ""]
            .repeat(200)
            .into_iter()
            .map(begin)
            .collect::<Vec<_>>();
        let mut answer = String::new();
        begin("GET /metrics HTTP/1.0\r\n\r\n").read_to_string(&mut answer).unwrap();
        assert!(answer.contains("_ready{"), "{answer}");
    }
}
