//! Past a limit there is a refusal that names it, garbage costs only its connection, and edges carry on.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use postern_device::{Event, Skip};
use postern_net::Client;
use postern_seal::PayloadKey;
use postern_wire::limits::{DEVICE_FRAME_BYTES_MAX, ENVELOPES_A_FRAME_MAX, PAYLOAD_BYTES_MAX, VALIDITY_MAX};
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::{self, Reason};
use postern_wire::{Entropy, Envelope, Hash, Service, SigningKey};

use crate::support::*;

#[test]
fn the_command_refuses_each_limit_by_name() {
    let site = Site::launch();
    let file = site.path("payload");
    std::fs::write(&file, "x".repeat(PAYLOAD_BYTES_MAX + 1)).unwrap();
    let send_file = format!("send --to b --file {}", file.display());
    for (line, limit) in [(&send_file[..], "16 MiB"), ("send --to b --valid-for 31d word", "30 days")] {
        let ran = site.a.run(line);
        assert!(ran.code == Some(2) && ran.errors.replace(',', "").contains(limit), "{limit}: {ran:?}");
    }
    let longest = "x".repeat(PAYLOAD_BYTES_MAX);
    std::fs::write(&file, &longest).unwrap();
    assert_eq!(site.a.run(&format!("{send_file} --valid-for 30d")).code, Some(0));
    site.a.send("b", "next");
    assert!(site.b.receive() == [&longest, "next"]);
}

#[test]
fn relays_refuse_each_limit_by_name() {
    let site = Site::launch();
    let mut sender = Raw::connect(&site.a, &relays(&site.cluster)[0]);
    let mut chain = sender.chain(site.cluster.admin().status().unwrap().network, &site.b);
    let sound = chain.header;

    chain.header.expires_at = sound.expires_at + 2 * VALIDITY_MAX;
    chain.header.horizon = chain.header.expires_at;
    assert_eq!(sender.seal_and_submit(&mut chain, b"late"), Err(Reason::ValidityTooLong));

    let envelope = Envelope::new(chain.header, &[0; _], &[0; _], |_| [0; _]);
    let envelopes =
        vec![pb::Ticketed { ticket: 1, envelope: envelope.bytes().clone() }; ENVELOPES_A_FRAME_MAX + 1];
    let mut crowded = Raw::connect(&site.a, &relays(&site.cluster)[1]);
    crowded.send(Request::Submit(pb::Submit { envelopes, ..Default::default() }));
    assert_eq!(crowded.answer().unwrap().reason(), Reason::TooManyRecipients);
    let _ = crowded.link.send(&vec![0; DEVICE_FRAME_BYTES_MAX + 1]);
    crowded.await_close();

    chain.header = sound;
    assert_eq!(sender.seal_and_submit(&mut chain, b"next"), Ok(()));
    assert_eq!(site.b.receive(), ["next"]);
}

#[test]
fn oversized_longest_and_unopenable_bundles_block_nothing() {
    const LONGEST: u8 = 200;
    let site = Site::launch();
    let mut sender = Raw::connect(&site.a, &relays(&site.cluster)[0]);
    let mut chain = sender.chain(site.cluster.admin().status().unwrap().network, &site.b);
    let recipient = site.b.open();
    recipient.follow().unwrap();
    let next = || loop {
        let (number, item) = match recipient.next_event(PATIENCE).unwrap().expect("the next one comes") {
            Event::Bundle(bundle) => (bundle.number, Ok(bundle.payload)),
            Event::Skipped(notice) => (notice.number, Err((notice.reason, notice.count))),
            _ => continue,
        };
        recipient.confirm(number).unwrap();
        break item;
    };

    sender.seal_and_submit(&mut chain, b"before").unwrap();
    assert_eq!(
        sender.seal_and_submit(&mut chain, &vec![0; PAYLOAD_BYTES_MAX + 1]),
        Err(Reason::PayloadTooLarge)
    );
    assert_eq!(next(), Ok("before".into()));
    // The recipient stays a few behind, which bounds the disk that the test needs.
    const LEAD: u8 = 3;
    for number in 0..LONGEST + LEAD {
        if number < LONGEST {
            sender.seal_and_submit(&mut chain, &vec![number; PAYLOAD_BYTES_MAX]).unwrap();
        }
        if let Some(expected) = number.checked_sub(LEAD) {
            assert!(next().unwrap() == vec![expected; PAYLOAD_BYTES_MAX]);
        }
    }

    let (_, body) = PayloadKey::seal(b"under another key", &mut Entropy::from_os());
    (chain.header.body_bytes, chain.header.body_hash) = (body.len() as u32, Hash::of(&[&body]));
    sender.submit(&mut chain, &PayloadKey::from_bytes([1; 32]), &body).unwrap();
    sender.seal_and_submit(&mut chain, b"after").unwrap();
    assert_eq!([next(), next()], [Err((Skip::Unopenable, 1)), Ok("after".into())]);
}

fn noise(dice: &mut Entropy, most: u64) -> Vec<u8> {
    (0..=dice.below(most)).map(|_| dice.number() as u8).collect()
}

/// Returns once the other side has hung up.
fn spill(address: SocketAddr, garbage: &[u8]) {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let _ = socket.write_all(garbage).and_then(|()| socket.shutdown(Shutdown::Write));
    let ended = socket.read_to_end(&mut Vec::new());
    assert!(!ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "{address} hangs");
}

#[test]
fn garbage_on_any_port_costs_only_its_connection() {
    let (site, dice) = (Site::launch(), &mut Entropy::from_seed(1));
    let (nodes, relays) = (site.cluster.nodes(), relays(&site.cluster));
    let before = processes(&nodes);
    site.a.send("b", "before");
    let mut bystander = Raw::connect(&site.a, &relays[0]);
    let mut chain = bystander.chain(site.cluster.admin().status().unwrap().network, &site.c);

    for node in &nodes {
        for address in [node.address, node.metrics] {
            for opening in
                [&b""[..], b"GET / HTTP/1.1\r\n", b"\x16\x03\x01\x40\x00\x01", b"\x16\x03\x03\xff\xff"]
            {
                (0..5).for_each(|_| spill(address, &[opening, &noise(dice, 100_000)].concat()));
            }
        }
        use Service::*;
        for service in [Device, Peer, Lease, Feed, Admin, Raft].repeat(5) {
            let (address, stranger) = (node.address.to_string(), SigningKey::generate(dice));
            if let Ok(mut link) = Client::connect(service, &address, &stranger, None, Duration::from_secs(5))
            {
                (0..3).for_each(|_| _ = link.send(&noise(dice, 300)));
            }
        }
    }
    // An enrolled device gets further. Its frames are well formed on the outside, so that they reach each handler.
    for relay in &relays {
        for round in 0..120 {
            let mut enrolled = Raw::connect(&site.a, relay);
            let grant = if round % 4 == 0 { noise(dice, 20).into() } else { chain.header.grant.to_bytes() };
            let (key, body) = PayloadKey::seal(b"", dice);
            let junk = bytes::Bytes::from([&[1, 1][..], &noise(dice, 300), key.as_bytes()].concat());
            let bundle = Hash::of(&[&junk]).first_half().to_vec().into();
            let envelopes = vec![pb::Ticketed { ticket: 1, envelope: junk.clone() }];
            let index = [0, 1, u32::MAX][dice.below(3) as usize];
            enrolled.send(match round % 7 {
                0 => Request::Submit(pb::Submit { envelopes, body, ..Default::default() }),
                1 => Request::Upload(pb::Upload {
                    bundle,
                    index,
                    data: junk,
                    grants: vec![grant],
                    is_hurried: false,
                }),
                2 => Request::Collect(pb::Collect {
                    kept_runs: Vec::new(),
                    kept_through: Vec::new(),
                    frugal_from: 0,
                    copy: 1,
                    pack: round % 2 == 0,
                    envelope_version: postern_wire::ENVELOPE_VERSION.into(),
                    request: u64::MAX,
                    partials: vec![pb::Partial { bundle, chunks: index }],
                }),
                3 => Request::Acknowledge(pb::Acknowledgement::untagged(vec![junk])),
                4 => Request::Rewind(pb::Rewind { grant, ..Default::default() }),
                5 => Request::Watch(pb::Watch { grants: vec![grant], ..Default::default() }),
                _ => Request::Join(pb::Join {
                    enrolment: Some(pb::Signed { payload: junk, ..Default::default() }),
                }),
            });
            enrolled.collect();
        }
    }

    assert_eq!(bystander.seal_and_submit(&mut chain, b"meanwhile"), Ok(()));
    site.a.send("b", "after");
    assert_eq!([site.b.receive(), site.c.receive()].concat(), ["before", "after", "meanwhile"]);
    assert_eq!(processes(&nodes), before);
    assert!(nodes.iter().all(|node| !std::fs::read_to_string(&node.log).unwrap().contains("panicked")));
}
