//! A link through a carrier, over loopback sockets.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use postern_net::{Event, Helpers, Reactor, Routes};
use postern_wire::{Approach, BootTime, LinkId, Network, Node, PublicKey, Service, SigningKey};

const RELAY: u8 = 1;
const CARRIER: u8 = 2;
const NODE: u8 = 3;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

struct Carrier {
    node: String,
    links: Vec<LinkId>,
    seen: Vec<Bytes>,
}

impl Node for Carrier {
    fn opened(
        &mut self,
        net: &mut dyn Network,
        _: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    ) {
        assert_eq!((service, peer), (Service::Detour, key(RELAY).public()));
        net.trust(link);
        self.links.push(link);
    }

    fn frame(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, frame: Bytes) {
        self.seen.push(frame);
        net.carry(link, &self.node);
    }

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, link: LinkId) {
        self.links.retain(|it| *it != link);
    }

    fn poll(&mut self, _: &mut dyn Network, now: BootTime) -> BootTime {
        now
    }
}

/// The relay and the node are at `ends`, by these indices.
const NEAR: usize = 0;
const FAR: usize = 1;

struct Three {
    ends: [Reactor; 2],
    events: [Vec<Event>; 2],
    middle: Reactor,
    carrier: Carrier,
    address: String,
    _helpers: Vec<Helpers>,
}

impl Three {
    fn start() -> Self {
        let [mut relay, mut middle, mut node] =
            [RELAY, CARRIER, NODE].map(|seed| Reactor::new(&key(seed), Routes::new()).unwrap());
        let helpers = [&mut relay, &mut middle].map(|reactor| {
            let helpers = Helpers::start(1, || (), &reactor.waker()).unwrap();
            reactor.shake_hands_on(&helpers);
            helpers
        });
        let listen = |reactor: &mut Reactor, service| {
            reactor.listen(([127, 0, 0, 1], 0).into(), &[service]).unwrap().to_string()
        };
        let carrier =
            Carrier { node: listen(&mut node, Service::Lease), links: Vec::new(), seen: Vec::new() };
        let address = listen(&mut middle, Service::Detour);
        Self {
            ends: [relay, node],
            events: Default::default(),
            middle,
            carrier,
            address,
            _helpers: helpers.into(),
        }
    }

    fn dial(&mut self, carrier: u8, node: u8) -> LinkId {
        let approach = Approach::Through { carrier: key(carrier).public(), knock: None };
        self.ends[NEAR].dial_by(approach, Service::Lease, &self.address, Some(key(node).public()))
    }

    /// Returns the relay's end and the node's.
    fn open(&mut self) -> [LinkId; 2] {
        let near = self.dial(CARRIER, NODE);
        assert!(matches!(self.next(NEAR), Event::Opened { service: Service::Lease, .. }));
        let Event::Opened { link: far, peer, .. } = self.next(FAR) else { panic!("it has not opened") };
        assert_eq!(peer, key(RELAY).public());
        self.ends[FAR].trust(far);
        [near, far]
    }

    fn turn(&mut self) {
        self.middle.turn(&mut self.carrier, BootTime::now()).unwrap();
        for (end, events) in self.ends.iter_mut().zip(&mut self.events) {
            end.wait(BootTime::now()).unwrap();
            events.extend(
                std::iter::from_fn(|| end.next_event()).filter(|it| !matches!(it, Event::Drained { .. })),
            );
        }
    }

    fn next(&mut self, end: usize) -> Event {
        let deadline = BootTime::now() + Duration::from_secs(60);
        while self.events[end].is_empty() {
            assert!(BootTime::now() < deadline, "nothing happens");
            self.turn();
        }
        self.events[end].remove(0)
    }

    fn expect_frame(&mut self, end: usize, expected: &[u8]) {
        assert!(matches!(self.next(end), Event::Frame { frame, .. } if frame == expected));
    }
}

#[test]
fn frames_pass_both_ways_and_the_carrier_sees_only_the_nodes_key() {
    let mut three = Three::start();
    let links = three.open();
    let long = Vec::from_iter((0..3_000_000_u32).map(|index| (index % 251) as u8));
    for (from, to) in [(NEAR, FAR), (FAR, NEAR)] {
        for frame in [&b"short"[..], &long, b""] {
            three.ends[from].send(links[from], frame);
            three.expect_frame(to, frame);
        }
    }
    assert_eq!(three.carrier.seen, [&key(NODE).public().0[..]]);
}

#[test]
fn the_last_frame_arrives_whichever_end_closes() {
    for (from, to) in [(NEAR, FAR), (FAR, NEAR)] {
        let mut three = Three::start();
        let links = three.open();
        three.ends[from].send(links[from], b"last");
        three.ends[from].close(links[from]);
        three.expect_frame(to, b"last");
        assert!(matches!(three.next(to), Event::Closed { .. }));
        while three.middle.link_count() > 0 {
            three.turn();
        }
        assert_eq!(three.carrier.links, []);
    }
}

#[test]
fn the_carriers_reset_ends_both_connections() {
    let mut three = Three::start();
    three.open();
    three.middle.reset(three.carrier.links[0]);
    assert!([NEAR, FAR].into_iter().all(|end| matches!(three.next(end), Event::Closed { .. })));
    assert_eq!(three.middle.link_count(), 0);
}

#[test]
fn another_carrier_or_node_is_refused_before_it_learns_who_dials() {
    for (carrier, node, wishes) in [(9, NODE, 0), (CARRIER, 9, 1)] {
        let mut three = Three::start();
        three.dial(carrier, node);
        let event = three.next(NEAR);
        assert!(matches!(&event, Event::Closed { error, .. } if error.kind() == ErrorKind::PermissionDenied));
        while three.middle.link_count() + three.ends[FAR].link_count() > 0 {
            three.turn();
        }
        assert_eq!((three.carrier.seen.len(), three.events[FAR].len()), (wishes, 0));
    }
}

#[test]
fn a_relay_that_does_not_read_holds_the_node_up_and_fills_no_memory_at_the_carrier() {
    let mut three = Three::start();
    let [near, far] = three.open();
    let frame = vec![7; 1 << 20];
    three.ends[NEAR].pause(near);
    (0..64).for_each(|_| three.ends[FAR].send(far, &frame));
    for _ in 0..2_000 {
        three.turn();
        assert!(three.middle.backlog(three.carrier.links[0]) < 1 << 20);
    }
    assert!(three.ends[FAR].backlog(far) > 0);
    three.ends[NEAR].resume(near);
    (0..64).for_each(|_| three.expect_frame(NEAR, &frame));
}
