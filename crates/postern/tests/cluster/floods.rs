//! A flood of handshakes holds up nobody who has a pass. Each test judges by who is answered first.

use std::io::{ErrorKind, Write};
use std::net::TcpStream;

use postern_cluster::Node;
use postern_net::{Client, Dial, Identity};
use postern_wire::limits::{KNOCKS, STRANGER_HANDSHAKES};
use postern_wire::pb::to_device::Kind as Reply;
use postern_wire::{Entropy, Knock, Message, Pass, PublicKey, Service, Signable, SigningKey, pb};

use crate::support::*;

/// So many that a stranger behind them waits for most of the 30 s that it has.
const WAITING: usize = 2_800;

struct Caller {
    id: [u8; 16],
    identity: Identity,
    card: pb::Signed,
}

impl Caller {
    fn of(phone: &Phone) -> Self {
        let (key, card) = phone.key_and_card();
        let id = pb::DeviceCard::unverified(&card).unwrap().device[..].try_into().unwrap();
        Self { id, identity: Identity::new(&key), card }
    }

    fn greet(&self, relay: &Node, knock: Option<Knock>) -> Client {
        let address = relay.address.to_string();
        let dial = Dial { knock, ..Dial::new(&self.identity, Service::Device, &address, None) };
        let mut link = Client::connect_as(dial, PATIENCE).unwrap();
        let hello = pb::Hello { card: Some(self.card.clone()), ..Default::default() };
        let _ =
            link.send(&pb::FromDevice { kind: Some(pb::from_device::Kind::Hello(hello)) }.encode_to_vec());
        link
    }

    /// With the relay's key.
    fn fetch_pass(&self, relay: &Node) -> (Pass, PublicKey) {
        let mut link = self.greet(relay, None);
        let Reply::Welcome(welcome) = reply(&mut link) else { panic!("no Welcome") };
        (Pass::parse(&welcome.pass).unwrap(), link.peer())
    }

    fn knock(&self, pass: &Pass, relay: PublicKey) -> Option<Knock> {
        Some(pass.knock(self.id, relay, Entropy::from_os().bytes()))
    }
}

fn reply(link: &mut Client) -> Reply {
    pb::ToDevice::decode(link.receive().unwrap()).unwrap().kind.unwrap()
}

fn nobody() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

/// Callers that each send a ClientHello, and stay.
fn flood(relay: &Node, count: usize, knock: Option<Knock>) -> Vec<TcpStream> {
    let mut hello = Vec::new();
    Identity::new(&nobody()).knocking_client(Service::Device, knock).unwrap().write_tls(&mut hello).unwrap();
    let call = |_| {
        let mut socket = TcpStream::connect(relay.address).unwrap();
        socket.write_all(&hello).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    };
    (0..count).map(call).collect()
}

/// Half of it shows `knock`.
fn fill_lane(relay: &Node, knock: Option<Knock>) -> Vec<TcpStream> {
    let half = (STRANGER_HANDSHAKES.burst as usize + WAITING) / 2;
    [None, knock].into_iter().flat_map(|knock| flood(relay, half, knock)).collect()
}

fn last_still_waits(flood: &[TcpStream]) -> bool {
    flood.last().unwrap().peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

fn metric(relay: &Node, name: &str) -> u64 {
    let text =
        ureq::get(format!("http://{}/metrics", relay.metrics)).call().unwrap().body_mut().read_to_string();
    let value =
        |line: &str| line.strip_prefix("postern_relay_")?.strip_prefix(name)?.trim().parse::<f64>().ok();
    text.unwrap().lines().find_map(value).unwrap() as u64
}

fn await_ready(relay: &Node) {
    eventually("the relay is ready", || ureq::get(format!("http://{}/readyz", relay.metrics)).call().is_ok());
}

#[test]
fn a_pass_from_another_custodian_overtakes_a_flood_of_its_own_replays_after_a_restart() {
    let site = Site::launch();
    let (relays, b) = (relays(&site.cluster), Caller::of(&site.b));
    site.a.send("b", "before");
    assert_eq!(site.b.receive(), ["before"]);
    let ((_, key), (pass, _)) = (b.fetch_pass(&relays[0]), b.fetch_pass(&relays[2]));
    site.cluster.kill(&relays[0].name).unwrap();
    site.cluster.start(&relays[0].name).unwrap();
    await_ready(&relays[0]);
    eventually("a peer has knocked", || metric(&relays[0], "known_handshakes_total") > 0);
    site.a.send("b", "whole");
    assert_eq!(site.b.receive(), ["whole"]);
    site.cluster.kill(&relays[2].name).unwrap();

    let floods = [fill_lane(&relays[0], b.knock(&pass, key)), fill_lane(&relays[1], None)];
    assert!(matches!(reply(&mut b.greet(&relays[0], b.knock(&pass, key))), Reply::Welcome(it) if it.serving));
    Client::connect(Service::Peer, &relays[0].address.to_string(), &nobody(), None, PATIENCE).unwrap();
    site.a.send("b", "meanwhile");
    assert_eq!(site.b.receive(), ["meanwhile"]);
    assert!(floods.iter().all(|flood| last_still_waits(flood)), "the flood was served first");

    // A pass is no proof of a key.
    let impostor = Caller { identity: Identity::new(&nobody()), ..Caller::of(&site.b) };
    assert!(matches!(reply(&mut impostor.greet(&relays[0], b.knock(&pass, key))), Reply::Dismissal(_)));

    let stranger = Caller::of(&site.c);
    assert!(matches!(reply(&mut stranger.greet(&relays[0], None)), Reply::Welcome(it) if it.serving));
}

#[test]
fn a_revoked_phone_is_dismissed_at_once_and_then_rarely_served_and_no_pass_is_boundless() {
    let site = Site::launch();
    let (relay, b, c) = (relays(&site.cluster).remove(0), Caller::of(&site.b), Caller::of(&site.c));
    site.a.send("b", "known");
    site.a.send("c", "known");
    let ((b_pass, key), (c_pass, _)) = (b.fetch_pass(&relay), c.fetch_pass(&relay));
    site.operate("revoke --device c --yes --reason stolen");
    eventually("the relay has the revoked card", || {
        let mut link = c.greet(&relay, None);
        matches!([reply(&mut link), reply(&mut link)], [_, Reply::Dismissal(it)] if it.card.is_some())
    });

    let knocks = |caller: &Caller, pass, count| -> Vec<_> {
        (0..count).flat_map(|_| flood(&relay, 1, caller.knock(pass, key))).collect()
    };
    let strangers = fill_lane(&relay, None);
    let mut link = c.greet(&relay, c.knock(&c_pass, key));
    let [Reply::Welcome(welcome), Reply::Dismissal(dismissal)] = [reply(&mut link), reply(&mut link)] else {
        panic!("no dismissal")
    };
    assert!(welcome.pass.is_empty());
    assert_ne!(pb::DeviceCard::unverified(&dismissal.card.unwrap()).unwrap().standing(), pb::Standing::Good);
    assert!(last_still_waits(&strangers));

    let (revoked, greedy) = (knocks(&c, &c_pass, 300), knocks(&b, &b_pass, 20 * KNOCKS.burst));
    let a = Caller::of(&site.a);
    let (a_pass, _) = a.fetch_pass(&relays(&site.cluster)[1]);
    assert!(matches!(reply(&mut a.greet(&relay, a.knock(&a_pass, key))), Reply::Welcome(_)));
    assert!(last_still_waits(&revoked) && last_still_waits(&greedy));

    // With the strangers gone, the revoked phone's dials are still in a slower lane than a stranger's.
    drop((strangers, greedy));
    assert!(matches!(reply(&mut a.greet(&relay, None)), Reply::Welcome(_)));
    assert!(last_still_waits(&revoked));
}
