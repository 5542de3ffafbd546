use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use postern_net::{Dial, Event, Identity, Reactor, Routes};
use postern_wire::{
    Admission, Approach, BootTime, Call, CallTime, DeviceId, LinkId, Network, Node, Pass, PassKey,
    Precedence, PublicKey, Service, SigningKey,
};

const PATIENCE: Duration = Duration::from_secs(20);

fn next_event(reactor: &mut Reactor) -> Event {
    let deadline = BootTime::now() + PATIENCE;
    loop {
        assert!(BootTime::now() < deadline, "no event came");
        if let Some(event) = reactor.next_event().filter(|event| !matches!(event, Event::Drained { .. })) {
            return event;
        }
        reactor.wait(BootTime::now()).unwrap();
    }
}

fn run_for(reactor: &mut Reactor, span: Duration) {
    let end = BootTime::now() + span;
    while BootTime::now() < end {
        reactor.wait(end).unwrap();
        while reactor.next_event().is_some() {}
    }
}

#[test]
fn frames_that_are_read_late_and_together_keep_their_own_times_of_arrival() {
    let key = SigningKey::from_seed([1; 32]);
    let (mut reactor, identity) = (Reactor::new(&key, Routes::new()).unwrap(), Identity::new(&key));
    let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Device]).unwrap().to_string();
    let dial = Dial::new(&identity, Service::Device, &address, None);
    let device = reactor.dial_as(Dial { arrivals: Some(super::begin), ..dial });
    next_event(&mut reactor);
    let served = next_event(&mut reactor).link();
    // The kernel turns its timestamps on in the background, and gives no sign of it.
    run_for(&mut reactor, Duration::from_millis(300));
    reactor.pause(device);
    let gap = Duration::from_secs(1);
    let spans = [5, 20_000, 5].map(|bytes| {
        let (before, arrived) = (BootTime::now(), reactor.arrived(device));
        reactor.send(served, &vec![0; bytes]);
        while reactor.arrived(device) == arrived {
            run_for(&mut reactor, Duration::from_millis(10));
        }
        run_for(&mut reactor, gap);
        before..BootTime::now()
    });
    reactor.resume(device);
    for span in spans {
        let Event::Frame { at, .. } = next_event(&mut reactor) else { panic!("no frame came") };
        // The kernel's stamps are whole microseconds on another clock.
        assert!(span.contains(&(at + Duration::from_millis(1))), "{at:?} is outside {span:?}");
    }
}

fn pass() -> Pass {
    PassKey::derive(&[1; 32], 0).pass(DeviceId::default())
}

/// Serves each call at once, as a relay does a phone that it knows.
struct Greeter;

impl Node for Greeter {
    fn called(&mut self, _: BootTime, _: &Call) -> Option<Admission> {
        Some(Admission { pass: pass(), precedence: Precedence::Known, is_served_at_once: true })
    }

    fn opened(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, _: Service, _: PublicKey) {
        net.send(link, b"parcel");
    }

    fn frame(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Bytes) {}

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId) {}

    fn poll(&mut self, _: &mut dyn Network, now: BootTime) -> BootTime {
        now
    }
}

#[test]
fn a_frame_that_comes_with_the_answer_to_a_call_keeps_its_time_of_arrival() {
    let [relay_key, key] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
    let [mut relay, mut phone] = [&relay_key, &key].map(|key| Reactor::new(key, Routes::new()).unwrap());
    let address = relay.listen(([127, 0, 0, 1], 0).into(), &[Service::Device]).unwrap().to_string();
    let (identity, before) = (Identity::new(&key), BootTime::now());
    let link = phone.dial_as(Dial {
        approach: Approach::Calling { device: DeviceId::default(), pass: pass(), time: CallTime::default() },
        arrivals: Some(super::begin),
        ..Dial::new(&identity, Service::Device, &address, Some(relay_key.public()))
    });
    phone.send_early(link, b"hello");
    // The phone makes its call, and is then too busy to read.
    run_for(&mut phone, Duration::from_millis(300));
    while phone.arrived(link) == Some(0) {
        assert!(BootTime::now() < before + PATIENCE, "no answer came");
        relay.turn(&mut Greeter, BootTime::now()).unwrap();
    }
    thread::sleep(Duration::from_secs(1));
    let span = before..BootTime::now();
    assert!(matches!(next_event(&mut phone), Event::Opened { .. }));
    let Event::Frame { at, .. } = next_event(&mut phone) else { panic!("no frame came") };
    assert!(span.contains(&at), "{at:?} is outside {span:?}");
}

#[test]
fn bytes_that_were_sent_again_are_not_dated_by_those_that_overtook_them() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let phone = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut relay = listener.accept().unwrap().0;
    relay.set_nodelay(true).unwrap();
    let mut dates = super::begin(phone.as_fd()).unwrap();
    thread::sleep(Duration::from_millis(300));
    // Of two packets only the second gets through, and the first cannot be repeated for a while.
    postern_proxy::set_deaf(&phone, true).unwrap();
    postern_proxy::set_deaf(&relay, true).unwrap();
    relay.write_all(b"lost").unwrap();
    postern_proxy::set_deaf(&phone, false).unwrap();
    relay.write_all(b"ahead").unwrap();
    postern_proxy::set_deaf(&phone, true).unwrap();
    // This tells the sender which has come, so that it repeats the other alone.
    postern_proxy::set_deaf(&relay, false).unwrap();
    (&phone).write_all(b"x").unwrap();
    relay.read_exact(&mut [0]).unwrap();
    thread::sleep(Duration::from_millis(50));
    let before = BootTime::now();
    postern_proxy::set_deaf(&phone, false).unwrap();
    let mut bytes = [0; 9];
    while phone.peek(&mut bytes).unwrap() < bytes.len() {}
    assert_eq!(dates.read(phone.as_fd(), &mut bytes).unwrap(), bytes.len());
    let (_, at) = dates.next_stretch(bytes.len());
    assert!(at >= before, "{at:?} is before {before:?}");
}
