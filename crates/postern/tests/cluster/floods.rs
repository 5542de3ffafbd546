//! A flood of handshakes holds up nobody who has a pass, and a flood of frames stops no relay.

use std::io::{ErrorKind, Write};
use std::net::TcpStream;

use postern_cluster::Node;
use postern_net::{Client, Dial, Identity};
use postern_wire::limits::{KNOCKS, STRANGER_HANDSHAKES};
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::to_device::Kind as Reply;
use postern_wire::{
    Approach, CallTime, DeviceId, Envelope, GrantId, Hash, Header, Message, Pass, Place, Service, Signable,
    SigningKey, Time, pb,
};

use crate::support::*;

/// So many that a stranger behind them waits for most of the 30 s that it has.
const WAITING: usize = 2_800;

struct Caller {
    id: DeviceId,
    identity: Identity,
    card: pb::Signed,
}

impl Caller {
    fn of(phone: &Phone) -> Self {
        let (key, card) = phone.key_and_card();
        let id = DeviceId::parse(&pb::DeviceCard::unverified(&card).unwrap().device).unwrap();
        Self { id, identity: Identity::new(&key), card }
    }

    fn greet(&self, relay: &Node, pass: Option<Pass>) -> Client {
        let address = relay.address.to_string();
        let mut link = Client::connect_as(self.dial(relay, &address, pass), PATIENCE).unwrap();
        let hello = pb::Hello::new(Some(self.card.clone()));
        let _ =
            link.send(&pb::FromDevice { kind: Some(pb::from_device::Kind::Hello(hello)) }.encode_to_vec());
        link
    }

    fn fetch_pass(&self, relay: &Node) -> Option<Pass> {
        let Reply::Welcome(welcome) = reply(&mut self.greet(relay, None)) else { panic!("no Welcome") };
        Some(Pass::parse(&welcome.pass).unwrap())
    }

    fn dial<'a>(&'a self, relay: &Node, address: &'a str, pass: Option<Pass>) -> Dial<'a> {
        let call = |pass| Approach::Calling { device: self.id, pass, time: CallTime::default() };
        let key = postern_net::read_key(&relay.dir().join("relay.key")).unwrap().public();
        let dial = Dial::new(&self.identity, Service::Device, address, Some(key));
        Dial { approach: pass.map_or(Approach::Plain, call), ..dial }
    }

    /// A call, or without a pass a ClientHello.
    fn first_message(&self, relay: &Node, pass: Option<Pass>) -> Vec<u8> {
        let mut message = Vec::new();
        self.dial(relay, "", pass).transport().unwrap().write_to(&mut message).unwrap();
        message
    }
}

fn reply(link: &mut Client) -> Reply {
    pb::ToDevice::decode(link.receive().unwrap()).unwrap().kind.unwrap()
}

fn nobody() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

/// Callers that each send the same first message, and stay.
fn flood(relay: &Node, count: usize, message: &[u8]) -> Vec<TcpStream> {
    let call = |_| {
        let mut socket = TcpStream::connect(relay.address).unwrap();
        socket.write_all(message).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    };
    (0..count).map(call).collect()
}

/// With a pass, half of it replays one call.
fn fill_lane(relay: &Node, caller: &Caller, pass: Option<Pass>) -> Vec<TcpStream> {
    let half = (STRANGER_HANDSHAKES.burst as usize + WAITING) / 2;
    [None, pass].into_iter().flat_map(|pass| flood(relay, half, &caller.first_message(relay, pass))).collect()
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
    let pass = b.fetch_pass(&relays[2]);
    site.cluster.kill(&relays[0].name).unwrap();
    site.cluster.start(&relays[0].name).unwrap();
    await_ready(&relays[0]);
    eventually("a peer has knocked", || metric(&relays[0], "known_handshakes_total") > 0);
    site.a.send("b", "whole");
    assert_eq!(site.b.receive(), ["whole"]);
    site.cluster.kill(&relays[2].name).unwrap();

    let floods = [fill_lane(&relays[0], &b, pass), fill_lane(&relays[1], &b, None)];
    assert!(matches!(reply(&mut b.greet(&relays[0], pass)), Reply::Welcome(it) if it.serving));
    Client::connect(Service::Peer, &relays[0].address.to_string(), &nobody(), None, PATIENCE).unwrap();
    site.a.send("b", "meanwhile");
    assert_eq!(site.b.receive(), ["meanwhile"]);
    assert!(floods.iter().all(|flood| last_still_waits(flood)), "the flood was served first");

    // A pass is no proof of a key.
    let impostor = Caller { identity: Identity::new(&nobody()), ..Caller::of(&site.b) };
    let address = relays[0].address.to_string();
    let refusal = Client::connect_as(impostor.dial(&relays[0], &address, pass), PATIENCE).err().unwrap();
    assert_eq!(refusal.kind(), ErrorKind::InvalidData);

    let stranger = Caller::of(&site.c);
    assert!(matches!(reply(&mut stranger.greet(&relays[0], None)), Reply::Welcome(it) if it.serving));
}

#[test]
fn a_revoked_phone_is_dismissed_at_once_and_then_rarely_served_and_no_pass_is_boundless() {
    let site = Site::launch();
    let (relay, b, c) = (relays(&site.cluster).remove(0), Caller::of(&site.b), Caller::of(&site.c));
    site.a.send("b", "known");
    site.a.send("c", "known");
    let (b_pass, c_pass) = (b.fetch_pass(&relay), c.fetch_pass(&relay));
    site.operate("revoke --device c --yes --reason stolen");
    eventually("the relay has the revoked card", || {
        let mut link = c.greet(&relay, None);
        let replies = [reply(&mut link), reply(&mut link)];
        assert!(matches!(&replies[0], Reply::Welcome(it) if it.pass.is_empty()));
        matches!(&replies[1], Reply::Dismissal(it) if it.card.is_some())
    });

    let calls = |caller: &Caller, pass, count| -> Vec<_> {
        (0..count).flat_map(|_| flood(&relay, 1, &caller.first_message(&relay, pass))).collect()
    };
    let strangers = fill_lane(&relay, &b, None);
    let mut link = c.greet(&relay, c_pass);
    let [Reply::Welcome(welcome), Reply::Dismissal(dismissal)] = [reply(&mut link), reply(&mut link)] else {
        panic!("no dismissal")
    };
    assert!(welcome.pass.is_empty());
    assert_ne!(pb::DeviceCard::unverified(&dismissal.card.unwrap()).unwrap().standing(), pb::Standing::Good);
    assert!(last_still_waits(&strangers));

    let (revoked, greedy) = (calls(&c, c_pass, 300), calls(&b, b_pass, 20 * KNOCKS.burst));
    let a = Caller::of(&site.a);
    let a_pass = a.fetch_pass(&relays(&site.cluster)[1]);
    assert!(matches!(reply(&mut a.greet(&relay, a_pass)), Reply::Welcome(_)));
    assert!(last_still_waits(&revoked) && last_still_waits(&greedy));

    // With the strangers gone, the revoked phone's dials are still in a slower lane than a stranger's.
    drop((strangers, greedy));
    assert!(matches!(reply(&mut a.greet(&relay, None)), Reply::Welcome(_)));
    assert!(last_still_waits(&revoked));
}

fn ask(link: &mut Client, request: Request) {
    link.send(&pb::FromDevice { kind: Some(request) }.encode_to_vec()).unwrap();
}

#[test]
fn a_sender_of_many_branches_is_made_to_rest_and_a_flood_of_rewinds_stops_no_relay() {
    const BUNDLES: u64 = 30_000;
    let site = Site::launch();
    let (relay, a, b) = (relays(&site.cluster).remove(0), Caller::of(&site.a), Caller::of(&site.b));
    site.a.send("b", "known");
    await_ready(&relay);
    let (mut sender, started) = (a.greet(&relay, None), metric(&relay, "start_seconds"));
    let [_, Reply::Directory(directory)] = [reply(&mut sender), reply(&mut sender)] else {
        panic!("no directory")
    };
    let mut grants = directory.grants.iter().map(|signed| pb::Grant::unverified(signed).unwrap());
    let grant = grants.find(|grant| grant.recipient == b.id.0[..]).unwrap().grant;

    let expires_at = Time::wall_clock() + std::time::Duration::from_secs(3_600);
    let ticketed = |ticket: u64| {
        // A long run, and then 4,000 branches of one bundle each.
        let (run, seq) = if ticket < BUNDLES - 4_000 { (1, 1 + ticket) } else { (ticket, 1) };
        let header = Header {
            grant: GrantId::parse(&grant).unwrap(),
            place: Place { first: 1, run, seq, parent: 0 },
            expires_at,
            horizon: expires_at,
            body_bytes: 5,
            body_hash: Hash::of(&[b"order"]),
            ..Header::default()
        };
        pb::Ticketed { ticket, envelope: Envelope::new(header, &[0; _], &[0; _], |_| [0; _]).bytes().clone() }
    };
    for first in (0..BUNDLES).step_by(1_000) {
        let mut unstored = Vec::from_iter(first..first + 1_000);
        while !unstored.is_empty() {
            let envelopes = unstored.iter().copied().map(ticketed).collect();
            ask(
                &mut sender,
                Request::Submit(pb::Submit {
                    envelopes,
                    body: "order".into(),
                    repeat: true,
                    ..Default::default()
                }),
            );
            let mut unanswered = unstored.len();
            while unanswered > 0 {
                let Reply::Answers(answers) = reply(&mut sender) else { continue };
                unanswered -= answers.stored.len() + answers.refused.len();
                unstored.retain(|ticket| !answers.stored.contains(ticket));
            }
        }
    }
    let more = Vec::from_iter((BUNDLES..BUNDLES + 1_000).map(ticketed));
    ask(
        &mut sender,
        Request::Submit(pb::Submit {
            envelopes: more,
            body: "order".into(),
            repeat: true,
            ..Default::default()
        }),
    );
    eventually("the sender rests", || metric(&relay, "devices_resting") == 1);

    let mut recipient = b.greet(&relay, None);
    ask(&mut recipient, Request::Collect(pb::Collect::new(1)));
    (0..2_600).for_each(|_| {
        ask(&mut recipient, Request::Rewind(pb::Rewind { grant: grant.clone(), ..Default::default() }))
    });
    for link in [&mut recipient, &mut sender] {
        ask(link, Request::Ping(pb::Ping::default()));
        while !matches!(reply(link), Reply::Pong(_)) {}
    }
    site.a.send("c", "afterwards");
    assert_eq!(site.c.receive(), ["afterwards"]);
    assert!(metric(&relay, "start_seconds") == started && metric(&relay, "longest_turn_seconds") < 9);
}
