//! Noise links over loopback sockets, and what a dialler gives away.

mod tunnels;

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use postern_net::{Client, Dial, Identity, Reactor, Routes, Transport};
use postern_wire::limits::DEVICE_FRAME_BYTES_MAX;
use postern_wire::{
    Admission, Approach, BootTime, Call, CallTime, DeviceId, LinkId, Network, Node, Pass, PassKey,
    Precedence, PublicKey, Service, SigningKey, Time,
};

const PATIENCE: Duration = Duration::from_secs(20);
const DEVICE: DeviceId = DeviceId([3; 16]);
const TIME: CallTime = CallTime { likely: Time(1_800_000_000_500), passed: Time(1_799_999_999_000) };

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn pass(generation: u64) -> Pass {
    PassKey::derive(&[1; 32], generation).pass(DEVICE)
}

/// Admits every call under the first pass, and sends every frame back.
#[derive(Default)]
struct Echo {
    serves_at_once: bool,
    calls: Vec<Call>,
    opened: Vec<(PublicKey, Option<DeviceId>)>,
    frames: Vec<Bytes>,
}

impl Node for Echo {
    fn called(&mut self, _: BootTime, call: &Call) -> Option<Admission> {
        self.calls.push(*call);
        Some(Admission {
            pass: pass(0),
            precedence: Precedence::Known,
            is_served_at_once: self.serves_at_once,
        })
    }

    fn opened(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, _: Service, peer: PublicKey) {
        self.opened.push((peer, net.caller(link)));
    }

    fn frame(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, frame: Bytes) {
        net.send(link, &frame);
        self.frames.push(frame);
    }

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId) {}

    fn poll(&mut self, _: &mut dyn Network, now: BootTime) -> BootTime {
        now
    }
}

/// Serves for as long as `visit` runs.
fn serving(echo: Echo, visit: impl FnOnce(&str) + Send) -> Echo {
    serving_on(Reactor::new(&key(1), Routes::new()).unwrap(), echo, visit)
}

fn serving_on(mut reactor: Reactor, mut echo: Echo, visit: impl FnOnce(&str) + Send) -> Echo {
    reactor.shake_hands_on(&postern_net::Helpers::start(2, || (), &reactor.waker()).unwrap());
    let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Device]).unwrap().to_string();
    std::thread::scope(|scope| {
        let visitor = scope.spawn(|| visit(&address));
        while !visitor.is_finished() {
            reactor.turn(&mut echo, BootTime::now() + Duration::from_millis(5)).unwrap();
        }
    });
    echo
}

fn call<'a>(identity: &'a Identity, address: &'a str, relay: u8, pass: Pass) -> Dial<'a> {
    let dial = Dial::new(identity, Service::Device, address, Some(key(relay).public()));
    Dial { approach: Approach::Calling { device: DEVICE, pass, time: TIME }, ..dial }
}

fn written(transport: &mut dyn Transport) -> Vec<u8> {
    let mut bytes = Vec::new();
    while transport.wants_write() {
        transport.write_to(&mut bytes).unwrap();
    }
    bytes
}

fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

/// One byte at a time.
fn read_until(socket: &mut TcpStream, transport: &mut dyn Transport, plain_bytes: usize) -> BytesMut {
    let (mut byte, mut plain) = ([0], BytesMut::new());
    while transport.outcome().is_none() || plain.len() < plain_bytes {
        socket.read_exact(&mut byte).unwrap();
        transport.receive(&mut &byte[..], &mut plain).unwrap();
    }
    plain
}

fn is_reset(socket: &mut TcpStream) -> bool {
    socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::ConnectionReset)
}

#[test]
fn a_call_proves_the_signing_key_of_either_sign_and_carries_frames_of_every_size() {
    let keys = [0, 1].map(|sign| (2..).map(key).find(|key| key.public().sign_bit() == sign).unwrap());
    let echo = serving(Echo::default(), |address| {
        for own in &keys {
            let mut client =
                Client::connect_as(call(&Identity::new(own), address, 1, pass(0)), PATIENCE).unwrap();
            let sizes = [1, 3, 4_096, 16_380, 16_384, 70_000, DEVICE_FRAME_BYTES_MAX].repeat(3);
            let frame = |size: usize| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>();
            sizes.iter().for_each(|&size| client.send(&frame(size)).unwrap());
            sizes.iter().for_each(|&size| assert!(client.receive().unwrap() == frame(size)));
        }
    });
    assert_eq!(echo.opened, keys.map(|key| (key.public(), Some(DEVICE))));
    assert!(
        echo.calls.iter().all(|call| (call.device, call.check, call.time) == (DEVICE, pass(0).check(), TIME))
    );
}

#[test]
fn a_call_with_a_wrong_pass_or_to_a_wrong_key_opens_nothing_at_either_end() {
    let echo = serving(Echo::default(), |address| {
        for (relay, pass) in [(1, pass(1)), (9, pass(0))] {
            let refusal = Client::connect_as(call(&Identity::new(&key(2)), address, relay, pass), PATIENCE);
            assert_eq!(refusal.err().unwrap().kind(), ErrorKind::InvalidData);
        }
    });
    assert_eq!((echo.calls.len(), echo.opened.len()), (1, 0));
}

#[test]
fn a_recorded_visit_opens_no_link_when_it_is_played_again() {
    let echo = serving(Echo::default(), |address| {
        let mut transport = call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap();
        let (first, mut socket) = (written(&mut *transport), connect(address));
        first.iter().for_each(|byte| socket.write_all(&[*byte]).unwrap());
        read_until(&mut socket, &mut *transport, 0);
        transport.seal(b"\0\0\0\x05order").unwrap();
        let second = written(&mut *transport);
        socket.write_all(&second).unwrap();
        assert_eq!(read_until(&mut socket, &mut *transport, 9)[4..], *b"order");
        socket.write_all(&second).unwrap();
        assert!(is_reset(&mut socket));

        let mut again = connect(address);
        again.write_all(&first).unwrap();
        again.read_exact(&mut [0; 48]).unwrap();
        again.write_all(&second).unwrap();
        assert!(is_reset(&mut again));
    });
    assert_eq!((echo.calls.len(), echo.opened.len(), echo.frames.len()), (2, 1, 1));
}

#[test]
fn early_frames_are_answered_with_the_call_only_if_the_node_says_so() {
    for serves_at_once in [true, false] {
        let echo = serving(Echo { serves_at_once, ..Echo::default() }, |address| {
            let mut transport = call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap();
            assert!(transport.take_early(b"\0\0\0\x05early") && !transport.take_early(&[0; 70]));
            let mut socket = connect(address);
            socket.write_all(&written(&mut *transport)).unwrap();
            assert!(!transport.take_early(&[0; 4]));
            let echoed = read_until(&mut socket, &mut *transport, if serves_at_once { 9 } else { 0 });
            assert_eq!(echoed.ends_with(b"early"), serves_at_once);
        });
        assert_eq!((echo.opened.len(), echo.frames.len()), if serves_at_once { (1, 1) } else { (0, 0) });
    }
}

#[test]
fn frames_keep_their_order_whether_or_not_they_fit_the_call() {
    let frames: [&[u8]; 4] = [b"one", &[2; 70], b"three", b"four"];
    for serves_at_once in [true, false] {
        let echo = serving(Echo { serves_at_once, ..Echo::default() }, |address| {
            let mut reactor = Reactor::new(&key(2), Routes::new()).unwrap();
            let link = reactor.dial_as(call(&Identity::new(&key(2)), address, 1, pass(0)));
            frames.iter().for_each(|frame| reactor.send_early(link, frame));
            let (mut echoes, deadline) = (0, BootTime::now() + PATIENCE);
            while echoes < frames.len() && BootTime::now() < deadline {
                reactor.wait(deadline).unwrap();
                let events = std::iter::from_fn(|| reactor.next_event());
                echoes += events.filter(|event| matches!(event, postern_net::Event::Frame { .. })).count();
            }
        });
        assert_eq!(echo.frames, frames);
    }
}

#[test]
fn a_call_with_any_byte_changed_is_not_opened() {
    let echo = serving(Echo::default(), |address| {
        let first = written(&mut *call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap());
        for index in 1..first.len() {
            let (mut changed, mut socket) = (first.clone(), connect(address));
            changed[index] ^= 0x80;
            socket.write_all(&changed).unwrap();
            assert!(is_reset(&mut socket));
        }
    });
    assert!(echo.calls.is_empty());
}

#[test]
fn a_server_with_another_key_is_not_told_who_dials_even_if_it_spoils_its_own_handshake() {
    for spoiler in [&[][..], &[23, 3, 3, 0, 17, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let dial =
            move || Client::connect(Service::Device, &address, &key(2), Some(key(1).public()), PATIENCE);
        let dialler = std::thread::spawn(move || dial().is_err());
        let mut tls =
            rustls::ServerConnection::new(Identity::new(&key(9)).server(&[Service::Device])).unwrap();
        let (mut socket, mut flight) = (listener.accept().unwrap().0, Vec::new());
        while tls.read_tls(&mut socket).is_ok_and(|count| count > 0) && tls.process_new_packets().is_ok() {
            while tls.wants_write() {
                tls.write_tls(&mut flight).unwrap();
            }
            let _ = socket.write_all(&[&std::mem::take(&mut flight), spoiler].concat());
        }
        assert!(dialler.join().unwrap());
        assert!(tls.peer_certificates().is_none());
    }
}
