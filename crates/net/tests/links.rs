//! The transport over loopback sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use postern_net::{Client, Dial, Event, Haste, Identity, Reactor, Restraint, Routes, Waker, Workers};
use postern_wire::limits::NODE_FRAME_BYTES_MAX;
use postern_wire::limits::{DEVICE_FRAME_BYTES_MAX, HANDSHAKE_TIME_MAX, HANDSHAKES_MAX, STRANGER_BYTES_MAX};
use postern_wire::{BootTime, LinkId, Network, Node, PublicKey, Service, SigningKey};

const PATIENCE: Duration = Duration::from_secs(20);

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Sends every frame back, and obeys a few.
struct Echo;

impl Node for Echo {
    fn opened(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, _: Service, peer: PublicKey) {
        net.send(link, &peer.0);
    }

    fn frame(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, frame: Bytes) {
        net.send(link, &frame);
        match &frame[..] {
            b"trust" => net.trust(link),
            b"close" => net.close(link),
            _ => {}
        }
    }

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId) {}

    fn poll(&mut self, _: &mut dyn Network, now: BootTime) -> BootTime {
        now + PATIENCE
    }
}

fn listening() -> (Reactor, String) {
    let mut reactor = Reactor::new(&key(1), Routes::new()).unwrap();
    let address =
        reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Device, Service::Peer, Service::Raft]).unwrap();
    (reactor, address.to_string())
}

struct Server {
    address: String,
    stop: Arc<AtomicBool>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Server {
    fn start() -> Self {
        Self::under(Restraint::None)
    }

    fn under(restraint: Restraint) -> Self {
        let (mut reactor, address) = listening();
        reactor.restrain(restraint);
        let (stop, waker) = (Arc::new(AtomicBool::new(false)), reactor.waker());
        let stopped = stop.clone();
        let thread = thread::spawn(move || {
            let mut due = BootTime::now();
            while !stopped.load(Ordering::SeqCst) {
                due = reactor.turn(&mut Echo, due).unwrap();
            }
        });
        Self { address, stop, waker, thread: Some(thread) }
    }

    fn connect(&self, service: Service) -> Client {
        let mut client =
            Client::connect(service, &self.address, &key(2), Some(key(1).public()), PATIENCE).unwrap();
        assert_eq!(client.receive().unwrap(), key(2).public().0[..]);
        client
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::SeqCst);
        self.waker.wake();
        self.thread.take().unwrap().join().unwrap();
    }
}

fn next_event(reactor: &mut Reactor) -> Event {
    let deadline = BootTime::now() + PATIENCE;
    loop {
        match reactor.next_event() {
            Some(Event::Drained { .. }) => {}
            Some(event) => return event,
            None => reactor.wait(deadline).unwrap(),
        }
        assert!(BootTime::now() < deadline, "no event came");
    }
}

/// A relay's reactor with one worker, its end of a phone's link, and the phone's end.
fn with_worker() -> (Reactor, Workers, LinkId, LinkId) {
    let (mut reactor, address) = listening();
    let workers = Workers::start(1, &reactor.waker()).unwrap();
    reactor.write_on(&workers);
    let phone = reactor.dial(Service::Device, &address, None);
    let opened = [(); 2].map(|()| next_event(&mut reactor).link());
    let served = opened.into_iter().find(|link| *link != phone).unwrap();
    reactor.trust(served);
    (reactor, workers, served, phone)
}

/// Until the result is dropped.
fn freeze(workers: &Workers) -> impl Drop + use<> {
    let ((thaw, thawed), (frozen, has_frozen)) = (mpsc::channel::<()>(), mpsc::channel());
    workers.errands().begin(Haste::None, move || (frozen.send(()), thawed.recv()));
    has_frozen.recv().unwrap();
    Box::new(thaw)
}

#[test]
fn what_a_frozen_worker_was_lent_counts_as_unsent_and_a_reset_takes_it_back() {
    let (mut reactor, workers, served, phone) = with_worker();
    let (arrived, frozen) = (reactor.arrived(phone), freeze(&workers));
    reactor.send(served, &[7; 40_000]);
    reactor.flush();
    assert!(reactor.arrived(phone) == arrived && reactor.unconfirmed(served) > 40_000);
    reactor.reset(served);
    drop(frozen);
    // The worker has tried its write when it comes to the next job.
    drop(freeze(&workers));
    assert_eq!(reactor.arrived(phone), arrived);
    assert!(matches!(next_event(&mut reactor), Event::Closed { link, .. } if link == phone));
}

#[test]
fn frames_keep_their_order_both_ways_whether_the_worker_is_awake_or_not() {
    let (mut reactor, workers, served, phone) = with_worker();
    for is_frozen in [false, true] {
        let _frozen = is_frozen.then(|| freeze(&workers));
        let frames =
            Vec::from_iter((0..30).map(|index| vec![index; [50_000, 9, 17_000][index as usize % 3]]));
        for frame in &frames {
            reactor.send(served, frame);
            reactor.send(phone, &frame[..1]);
            reactor.flush();
        }
        let (mut down, mut up) = (Vec::new(), Vec::new());
        while down.len() + up.len() < 2 * frames.len() {
            let Event::Frame { link, frame, .. } = next_event(&mut reactor) else {
                panic!("a link has ended")
            };
            if link == phone { down.push(frame.to_vec()) } else { up.push(frame[0]) }
        }
        assert!(down == frames && up.into_iter().eq(0..30));
    }
}

#[test]
fn frames_of_every_size_come_back_in_order() {
    let server = Server::start();
    // A device takes an empty frame for a sign of life.
    for (service, least) in [(Service::Peer, 0), (Service::Device, 1)] {
        let mut client = server.connect(service);
        let sizes = [least, 1, 3, 4_096, 16_380, 16_384, 70_000, DEVICE_FRAME_BYTES_MAX].repeat(20);
        let frame = |size: usize| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>();
        sizes.iter().for_each(|&size| client.send(&frame(size)).unwrap());
        sizes.iter().for_each(|&size| assert!(client.receive().unwrap() == frame(size)));
    }
}

#[test]
fn devices_wait_while_writes_are_held_and_peers_do_not() {
    let is_held = Arc::new(AtomicBool::new(false));
    let server = Server::under(Restraint::While(is_held.clone()));
    let [mut device, mut peer] = [Service::Device, Service::Peer].map(|service| server.connect(service));
    for client in [&mut device, &mut peer] {
        client.send(b"trust").unwrap();
        client.receive().unwrap();
    }
    // A turn that writes to devices has ended by the time that a later one answers the peer.
    let mut await_turn = || assert!(peer.send(b"peer").is_ok() && peer.receive().is_ok());
    is_held.store(true, Ordering::SeqCst);
    await_turn();
    device.send(b"late").unwrap();
    let receiving = thread::spawn(move || device.receive().unwrap());
    thread::sleep(Duration::from_millis(500));
    await_turn();
    assert!(!receiving.is_finished());
    is_held.store(false, Ordering::SeqCst);
    server.waker.wake();
    assert_eq!(receiving.join().unwrap(), b"late"[..]);
}

/// A reactor with a held link to a plain socket, which has connected.
fn held_link() -> (Reactor, LinkId, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut reactor = Reactor::new(&key(2), Routes::new()).unwrap();
    let link = reactor.dial(Service::Device, &listener.local_addr().unwrap().to_string(), None);
    reactor.hold(link);
    assert!(matches!(next_event(&mut reactor), Event::Connected { .. }));
    (reactor, link, listener.accept().unwrap().0)
}

#[test]
fn a_held_link_says_nothing_until_it_is_released() {
    let (mut reactor, link, mut socket) = held_link();
    reactor.flush();
    socket.set_nonblocking(true).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    reactor.release(link);
    reactor.flush();
    socket.set_nonblocking(false).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 1);
}

#[test]
fn a_relay_sends_a_device_no_packet_that_a_tunnel_would_drop() {
    let (_reactor, _, socket) = held_link();
    assert!(socket2::SockRef::from(&socket).tcp_mss().unwrap() <= 1_200);
}

#[test]
fn a_greeting_passes_and_the_relay_is_heard_while_a_frame_is_stuck_half_way() {
    let server = Server::start();
    let (mut reactor, link, mut near) = held_link();
    let mut far = TcpStream::connect(&server.address).unwrap();
    let (mut near_out, mut far_in) = (near.try_clone().unwrap(), far.try_clone().unwrap());
    thread::spawn(move || std::io::copy(&mut far_in, &mut near_out));
    let narrow = thread::spawn(move || (std::io::copy(&mut (&mut near).take(8_000), &mut far), near, far));
    reactor.release(link);
    assert!(matches!(next_event(&mut reactor), Event::Opened { .. }));
    assert!(matches!(next_event(&mut reactor), Event::Frame { .. }));
    reactor.send(link, b"hello");
    reactor.send(link, &[7; 16_000]);
    assert!(matches!(next_event(&mut reactor), Event::Frame { frame, .. } if frame == "hello"));

    thread::sleep(Duration::from_millis(200));
    reactor.wait(BootTime::now()).unwrap();
    while reactor.next_event().is_some() {}
    thread::sleep(Duration::from_millis(200));
    let sent_at = BootTime::now();
    let (_, mut near, mut far) = narrow.join().unwrap();
    std::io::copy(&mut (&mut near).take(1_000), &mut far).unwrap();
    while reactor.heard_at(link).is_none_or(|at| at < sent_at) {
        assert!(BootTime::now() < sent_at + PATIENCE, "the relay is silent");
        reactor.wait(sent_at + PATIENCE).unwrap();
        assert!(matches!(reactor.next_event(), None | Some(Event::Drained { .. })));
    }
}

#[test]
fn a_long_frame_needs_trust_which_the_frame_before_can_earn() {
    let server = Server::start();
    let long = vec![7; 20 * DEVICE_FRAME_BYTES_MAX];
    let mut trusted = server.connect(Service::Peer);
    trusted.send(b"trust").unwrap();
    trusted.send(&long).unwrap();
    assert_eq!(trusted.receive().unwrap(), "trust");
    assert!(trusted.receive().unwrap() == long);

    let mut stranger = server.connect(Service::Peer);
    let error =
        stranger.send(&long[..=DEVICE_FRAME_BYTES_MAX]).and_then(|()| stranger.receive()).unwrap_err();
    assert_ne!(error.kind(), ErrorKind::TimedOut);
}

#[test]
fn a_wrong_key_an_unknown_service_and_a_bad_address_each_fail_clearly() {
    let server = Server::start();
    let failure = |service, address: &str, expected: u8| {
        Client::connect(service, address, &key(2), Some(key(expected).public()), PATIENCE).err().unwrap()
    };
    assert_eq!(failure(Service::Device, &server.address, 9).kind(), ErrorKind::PermissionDenied);
    assert!(failure(Service::Admin, &server.address, 1).to_string().contains("no protocol in common"));
    assert_eq!(failure(Service::Device, "no port here", 1).kind(), ErrorKind::InvalidInput);
}

#[test]
fn routes_and_host_names_lead_to_the_server_and_early_frames_follow_the_handshake() {
    let server = Server::start();
    let routes = Routes::from([("relay:1".into(), server.address.replace("127.0.0.1", "localhost"))]);
    let mut reactor = Reactor::new(&key(3), routes).unwrap();
    let link = reactor.dial(Service::Peer, "relay:1", None);
    reactor.send(link, b"early");
    assert!(matches!(next_event(&mut reactor), Event::Opened { peer, .. } if peer == key(1).public()));
    assert!(matches!(next_event(&mut reactor), Event::Frame { frame, .. } if frame == key(3).public().0[..]));
    assert!(matches!(next_event(&mut reactor), Event::Frame { frame, .. } if frame == "early"));
}

#[test]
fn the_last_frame_before_a_close_arrives_even_at_a_peer_that_keeps_talking() {
    let server = Server::start();
    let mut client = server.connect(Service::Device);
    let long = vec![1; DEVICE_FRAME_BYTES_MAX];
    for frame in [&long[..], &long, b"close", b"unheard"] {
        client.send(frame).unwrap();
    }
    assert!(client.receive().unwrap() == long && client.receive().unwrap() == long);
    assert_eq!(client.receive().unwrap(), "close");
    assert_eq!(client.receive().unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn garbage_costs_only_its_own_connection() {
    let server = Server::start();
    let mut client = server.connect(Service::Device);
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 9_000], &[22, 3, 1, 0, 4, 1, 0, 0, 0]] {
        let mut stream = TcpStream::connect(&server.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(garbage).unwrap();
        assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    client.send(b"still here").unwrap();
    assert_eq!(client.receive().unwrap(), "still here");
}

#[test]
fn the_oldest_silent_caller_gives_way_to_an_honest_one() {
    let server = Server::start();
    let mut silent: Vec<_> =
        (0..HANDSHAKES_MAX).map(|_| TcpStream::connect(&server.address).unwrap()).collect();
    server.connect(Service::Device);
    silent[0].set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(silent[0].read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

fn hoarders_are_dropped(greeting: &[u8]) {
    let (server, identity) = (Server::start(), Identity::new(&key(3)));
    let mut honest = server.connect(Service::Device);
    let unfinished = [greeting, &(DEVICE_FRAME_BYTES_MAX as u32).to_be_bytes()[..], &[0; 500_000]].concat();
    let hoard = |_| {
        let (mut tls, mut stream) =
            (identity.client(Service::Device).unwrap(), TcpStream::connect(&server.address).unwrap());
        tls.set_buffer_limit(None);
        tls.writer().write_all(&unfinished).unwrap();
        while (tls.is_handshaking() || tls.wants_write()) && tls.complete_io(&mut stream).is_ok() {}
        stream
    };
    let hoarders: Vec<_> = (0..400).map(hoard).collect();
    // Well before a stranger's time is up.
    let deadline = BootTime::now() + PATIENCE / 2;
    while hoarders.iter().filter(|stream| stream.peer_addr().is_err()).count() < 50 {
        assert!(BootTime::now() < deadline, "too few were dropped");
        thread::sleep(Duration::from_millis(10));
    }
    honest.send(&[1; 20_000]).unwrap();
    assert_eq!(honest.receive().unwrap().len(), 20_000);
}

#[test]
fn callers_that_never_finish_a_frame_cannot_fill_the_memory() {
    hoarders_are_dropped(b"");
}

#[test]
fn nor_can_trusted_devices_that_never_finish_a_frame() {
    hoarders_are_dropped(b"\0\0\0\x05trust");
}

#[test]
fn what_waits_to_be_sent_to_strangers_counts_against_their_budget() {
    let (mut reactor, stranger, _) = stalled_pair();
    let frame = vec![0; DEVICE_FRAME_BYTES_MAX];
    (0..STRANGER_BYTES_MAX / frame.len()).for_each(|_| reactor.send(stranger, &frame));
    assert!(matches!(next_event(&mut reactor), Event::Closed { link, .. } if link == stranger));
}

#[test]
fn no_frame_but_only_trust_lifts_the_deadline_on_any_service() {
    let server = Server::start();
    let mut trusted = [Service::Device, Service::Peer].map(|service| server.connect(service));
    trusted.iter_mut().for_each(|client| client.send(b"trust").unwrap());
    let mut strangers = [Service::Device, Service::Peer].map(|service| server.connect(service));
    strangers.iter_mut().for_each(|client| client.send(b"hello").unwrap());
    for mut stranger in strangers {
        stranger.set_timeout(HANDSHAKE_TIME_MAX + PATIENCE);
        assert_eq!(stranger.receive().unwrap(), "hello");
        assert_eq!(stranger.receive().unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    for mut client in trusted {
        client.send(b"later").unwrap();
        assert_eq!([client.receive().unwrap(), client.receive().unwrap()], ["trust", "later"]);
    }
}

/// Both ends of a device link in one reactor: (reactor, the server's end, the device's paused end).
fn stalled_pair() -> (Reactor, LinkId, LinkId) {
    let (mut reactor, address) = listening();
    let identity = Identity::new(&key(2));
    let dial = Dial::new(&identity, Service::Device, &address, None);
    let device = reactor.dial_as(Dial { receive_buffer_bytes: Some(2_048), ..dial });
    assert_eq!(next_event(&mut reactor).link(), device);
    let served = next_event(&mut reactor).link();
    reactor.pause(device);
    (reactor, served, device)
}

fn run_until(reactor: &mut Reactor, done: impl Fn(&Reactor) -> bool) -> Vec<Event> {
    let (deadline, mut events) = (BootTime::now() + PATIENCE, Vec::new());
    loop {
        // One more turn follows, to hand up whatever the condition has brought.
        let is_done = done(reactor);
        reactor.wait(BootTime::now() + Duration::from_millis(1)).unwrap();
        events.extend(std::iter::from_fn(|| reactor.next_event()));
        if is_done {
            return events;
        }
        assert!(BootTime::now() < deadline, "it never came true");
    }
}

#[test]
fn a_reset_lets_no_further_byte_out_even_after_a_close() {
    let (mut reactor, served, device) = stalled_pair();
    // The first frame gets a record of its own, which must not fit into the device's buffer either.
    reactor.send(served, &[0; 10_396]);
    (0..200).for_each(|_| reactor.send(served, &[0; 100]));
    reactor.close(served);
    run_until(&mut reactor, |reactor| reactor.backlog(served) == 0);
    assert!(reactor.unconfirmed(served) >= 300 * 104, "the kernel's queue counts");

    reactor.reset(served);
    // What had come before the reset is less than one TLS record, so any frame would be a late one.
    reactor.resume(device);
    let Event::Closed { error, .. } = next_event(&mut reactor) else { panic!("a frame got out") };
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

#[test]
fn a_device_that_does_not_read_is_not_heard_until_it_does() {
    let (mut reactor, served, device) = stalled_pair();
    (0..6).for_each(|_| reactor.send(served, &vec![0; DEVICE_FRAME_BYTES_MAX]));
    let arrived = reactor.arrived(served);
    reactor.send(device, b"more, please");
    let events = run_until(&mut reactor, |reactor| reactor.arrived(served) > arrived);
    assert!(events.iter().all(|event| event.link() == device), "{events:?}");
    reactor.resume(device);
    while next_event(&mut reactor).link() != served {}
}

#[test]
fn a_key_file_is_private_and_damage_is_reported() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.key");
    let failure = || postern_net::read_key(&path).err().unwrap().kind();
    assert_eq!(failure(), ErrorKind::NotFound);
    postern_net::write_key(&path, &key(5)).unwrap();
    assert_eq!(postern_net::read_key(&path).unwrap().public(), key(5).public());
    std::fs::write(&path, "postern-secret-key-1 05").unwrap();
    assert_eq!(failure(), ErrorKind::InvalidData);
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_eq!(failure(), ErrorKind::PermissionDenied);
}

#[test]
fn a_captive_portal_is_told_from_a_broken_link() {
    struct Watcher(Option<&'static str>);
    impl Node for Watcher {
        fn opened(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Service, _: PublicKey) {}
        fn frame(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Bytes) {}
        fn closed(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId) {
            self.0 = Some("closed");
        }
        fn garbled(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId) {
            self.0 = Some("garbled");
        }
        fn poll(&mut self, _: &mut dyn Network, now: BootTime) -> BootTime {
            now + Duration::from_millis(10)
        }
    }
    for (answer, verdict) in [("HTTP/1.1 302 Found\r\n\r\n", "garbled"), ("", "closed")] {
        let (portal, mut watcher) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), Watcher(None));
        let mut reactor = Reactor::new(&key(2), Default::default()).unwrap();
        reactor.dial(Service::Device, &portal.local_addr().unwrap().to_string(), None);
        portal.accept().unwrap().0.write_all(answer.as_bytes()).unwrap();
        while watcher.0.is_none() {
            reactor.turn(&mut watcher, BootTime::now() + Duration::from_millis(10)).unwrap();
        }
        assert_eq!(watcher.0, Some(verdict));
    }
}

#[test]
fn a_slice_ends_within_one_read_and_a_paused_device_is_not_heard_until_it_is_resumed() {
    const FRAMES: u8 = 100;
    let (mut reactor, address) = listening();
    let caller = thread::spawn(move || {
        let mut client = Client::connect(Service::Device, &address, &key(2), None, PATIENCE).unwrap();
        client.receive().unwrap();
        (0..FRAMES).for_each(|frame| client.send(&[frame]).unwrap());
        client
    });
    let link = next_event(&mut reactor).link();
    reactor.trust(link);
    reactor.send(link, b"go");
    reactor.flush();
    let _client = caller.join().unwrap();
    for expected in 0..FRAMES {
        assert!(matches!(next_event(&mut reactor), Event::Frame { frame, .. } if frame[..] == [expected]));
        if expected % 2 == 0 {
            // The node takes longer over the frame than a slice lasts.
            thread::sleep(Duration::from_millis(3));
        } else {
            reactor.pause(link);
            reactor.wait(BootTime::now()).unwrap();
        }
        assert!(reactor.next_event().is_none());
        reactor.resume(link);
    }
}

#[test]
fn a_favoured_device_is_read_in_every_turn_beside_a_crowd() {
    const FRAMES: usize = 12;
    let (mut reactor, address) = listening();
    let callers = Vec::from_iter((0..8).map(|_| {
        let address = address.clone();
        thread::spawn(move || {
            let mut client = Client::connect(Service::Device, &address, &key(2), None, PATIENCE).unwrap();
            client.receive().unwrap();
            (0..FRAMES).for_each(|_| client.send(b"receipts").unwrap());
            client
        })
    }));
    let links = Vec::from_iter(callers.iter().map(|_| next_event(&mut reactor).link()));
    links.iter().for_each(|link| reactor.trust(*link));
    reactor.favour(links[3]);
    links.iter().for_each(|link| reactor.send(*link, b"go"));
    reactor.flush();
    let _clients = Vec::from_iter(callers.into_iter().map(|it| it.join().unwrap()));
    let (mut own, mut others) = (0, 0);
    while own < FRAMES {
        *if next_event(&mut reactor).link() == links[3] { &mut own } else { &mut others } += 1;
        // The node takes longer over each frame than a slice lasts.
        thread::sleep(Duration::from_millis(3));
    }
    assert!(others < 3 * FRAMES, "{others} frames of the others came first");
}

#[test]
fn an_authority_node_reads_a_log_entry_of_any_length_and_a_relay_cannot_send_as_much() {
    let (server, long) = (Server::start(), vec![7; NODE_FRAME_BYTES_MAX + 1]);
    for (service, is_read) in [(Service::Raft, true), (Service::Peer, false)] {
        let mut node = server.connect(service);
        node.send(b"trust").unwrap();
        assert_eq!(node.receive().unwrap(), "trust");
        assert_eq!(node.send(&long).and_then(|()| node.receive()).is_ok_and(|echo| echo == long), is_read);
    }
}
