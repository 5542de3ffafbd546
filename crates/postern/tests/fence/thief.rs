//! A stolen phone that runs hostile code: it acknowledges nothing, ignores every refusal, and reads at
//! whatever pace keeps bytes waiting in the relay. It keeps what it gets, byte for byte, to be judged later.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use bytes::BytesMut;
use postern_cluster::Node;
use postern_device::{Config, Device, SqliteStore, machine_clocks};
use postern_net::{Dial, Identity, Transport, Tunnel};
use postern_wire::pb::from_device::Kind;
use postern_wire::{Approach, Entropy, Envelope, Message, Service, Unpacker, pb};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};

use crate::scene::eventually;

/// The first byte of a `ToDevice` frame that has parcels or a `Download`.
const BUNDLE_TAGS: [u8; 3] = [5 << 3 | 2, 6 << 3 | 2, 14 << 3 | 2];
const PONG_TAG: u8 = 12 << 3 | 2;
/// Classic BPF for "load the length; drop the packet if that is over a bare TCP header's".
const DROP_DATA: [SockFilter; 4] = [
    SockFilter::new(0x80, 0, 0, 0),
    SockFilter::new(0x25, 0, 1, 60),
    SockFilter::new(0x06, 0, 0, 0),
    SockFilter::new(0x06, 0, 0, u32::MAX),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Stalled,
    /// Fast enough to keep the connection alive for any timeout.
    Trickling,
    /// Offers a window and then drops what comes, so that the relay's kernel has to send it again.
    Shrinking,
    Greedy,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Tls,
    Noise,
    TlsInWss,
    NoiseInWss,
}

pub(crate) struct Thief {
    transport: Box<dyn Transport>,
    /// The relay has said goodbye.
    is_closed: bool,
    tap: Arc<Mutex<Tap>>,
    plain: BytesMut,
    /// How much of the tap's bytes the transport has been given.
    decrypted: usize,
    shrinks: bool,
}

struct Tap {
    socket: TcpStream,
    pace: Pace,
    bytes: Vec<u8>,
    has_ended: bool,
}

/// Bytes of bundles that came before some moment, and after.
#[derive(Debug)]
pub(crate) struct Haul {
    pub(crate) in_time: usize,
    pub(crate) late: usize,
}

impl Thief {
    /// Asks for the mailbox of the device in `home`, and stalls once bundles are coming.
    pub(crate) fn connect(home: &Path, relay: &Node, way: Way, pace: Pace) -> Self {
        let store = Box::new(SqliteStore::open(&home.join("device.db"), None).unwrap());
        let mut device =
            Device::open(store, Config::default(), Entropy::from_os(), machine_clocks()).unwrap();
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let window_bytes = match pace {
            Pace::Stalled | Pace::Trickling => 2 << 10,
            Pace::Shrinking => 8 << 10,
            Pace::Greedy => 64 << 10,
        };
        socket.set_recv_buffer_size(window_bytes).unwrap();
        socket.connect(&relay.address.into()).unwrap();
        let mut socket = TcpStream::from(socket);

        let (identity, key) =
            (Identity::new(device.signing_key()), postern_net::read_key(&relay.dir().join("relay.key")));
        let calls = matches!(way, Way::Noise | Way::NoiseInWss);
        let tunnel = Tunnel { wss: matches!(way, Way::TlsInWss | Way::NoiseInWss), proxy: None };
        let approach = if calls { device.call().unwrap() } else { Approach::Plain };
        let dial = Dial::new(&identity, Service::Device, "", Some(key.unwrap().public()));
        let transport =
            tunnel.around(Dial { approach, ..dial }.transport().unwrap(), &relay.address.to_string());
        let (mut transport, mut plain) = (transport.unwrap(), BytesMut::new());
        let hello = pb::Hello::new(device.card().cloned().filter(|_| !calls));
        let collect = pb::Collect { pack: calls, ..pb::Collect::new(1) };
        let request = [Kind::Hello(hello), Kind::Collect(collect)].map(frame).concat();
        // A thief who calls does not confirm, so all that it gets is in answer to its first message.
        assert_eq!(transport.take_early(&request), calls);
        while transport.outcome().is_none() {
            while transport.wants_write() {
                transport.write_to(&mut socket).unwrap();
            }
            let mut byte = [0];
            socket.read_exact(&mut byte).unwrap();
            transport.receive(&mut &byte[..], &mut plain).unwrap();
        }
        if !calls {
            transport.seal(&request).unwrap();
            while transport.wants_write() {
                transport.write_to(&mut socket).unwrap();
            }
        }
        socket.set_nonblocking(true).unwrap();

        let tap =
            Arc::new(Mutex::new(Tap { socket, pace: Pace::Stalled, bytes: Vec::new(), has_ended: false }));
        let mut thief =
            Self { transport, is_closed: false, tap, plain, decrypted: 0, shrinks: pace == Pace::Shrinking };
        eventually("a first bundle comes", || {
            let count = thief.tap.lock().unwrap().read(16 << 10);
            thief.decrypt_to(thief.decrypted + count);
            thief.bundle_bytes() > 0
        });
        if thief.shrinks {
            let tap = thief.tap.lock().unwrap();
            // Newer kernels keep filters from ordinary users, whose thief then drops resets too.
            let filtered = SockRef::from(&tap.socket).attach_filter(&DROP_DATA);
            filtered.or_else(|_| postern_proxy::set_deaf(&tap.socket, true)).unwrap();
            drop(tap);
            thief.drain();
        }
        let tap = Arc::downgrade(&thief.tap);
        thread::spawn(move || {
            while let Some(pause) = tap.upgrade().map(|tap| tap.lock().unwrap().step()) {
                thread::sleep(pause);
            }
        });
        thief
    }

    pub(crate) fn set_pace(&self, pace: Pace) {
        let mut tap = self.tap.lock().unwrap();
        if self.shrinks && pace == Pace::Greedy {
            SockRef::from(&tap.socket)
                .detach_filter()
                .or_else(|_| postern_proxy::set_deaf(&tap.socket, false))
                .unwrap();
        }
        tap.pace = pace;
    }

    /// Whether the relay's kernel holds bytes for which this side has no room, and so runs its probe timer. A
    /// shrinking reader can also leave it with bytes to send again.
    pub(crate) fn has_backed_up(&self) -> bool {
        let tap = self.tap.lock().unwrap();
        let ports = [tap.socket.peer_addr(), tap.socket.local_addr()];
        let [relay, own] = ports.map(|address| format!(":{:04X}", address.unwrap().port()));
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            let is_stuck = fields[5].starts_with("04:") || self.shrinks && fields[5].starts_with("01:");
            fields[1].ends_with(&relay) && fields[2].ends_with(&own) && is_stuck
        })
    }

    pub(crate) fn has_unread(&self) -> bool {
        rustix::io::ioctl_fionread(&self.tap.lock().unwrap().socket).unwrap() > 0
    }

    /// Counts what has reached this side of the connection so far, read or not.
    pub(crate) fn arrived(&self) -> usize {
        let tap = self.tap.lock().unwrap();
        tap.bytes.len() + rustix::io::ioctl_fionread(&tap.socket).unwrap() as usize
    }

    /// Waits for all that the relay still had for this side. `arrived` is the count at the moment in question.
    pub(crate) fn haul(mut self, arrived: usize) -> Haul {
        self.drain();
        self.decrypt_to(arrived);
        let (in_time, plain_in_time) = (self.bundle_bytes(), self.plain.len());
        // A link that has ended shows when reading.
        let _ = self.transport.seal(&frame(Kind::Ping(pb::Ping::default())));
        let _ = self.transport.write_to(&mut self.tap.lock().unwrap().socket);
        eventually("the relay has answered a ping, or hung up", || {
            let (total, has_ended) = self.drain();
            self.decrypt_to(total);
            has_ended || self.frames().any(|frame| frame.first() == Some(&PONG_TAG))
        });
        // Late bytes that complete no record cannot be told apart, so they count too.
        let unopened =
            if self.plain.len() == plain_in_time && !self.is_closed { self.decrypted - arrived } else { 0 };
        Haul { in_time, late: self.bundle_bytes() - in_time + unopened }
    }

    /// Returns how many bytes have come in all, and whether the connection has ended.
    fn drain(&self) -> (usize, bool) {
        let mut tap = self.tap.lock().unwrap();
        while tap.read(64 << 10) > 0 {}
        (tap.bytes.len(), tap.has_ended)
    }

    fn decrypt_to(&mut self, end: usize) {
        let tap = self.tap.lock().unwrap();
        let mut records = &tap.bytes[self.decrypted..end];
        while !records.is_empty() && !self.is_closed {
            match self.transport.receive(&mut records, &mut self.plain) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => self.is_closed = true,
                other => other.unwrap(),
            }
        }
        self.decrypted = end;
    }

    fn bundle_bytes(&self) -> usize {
        let is_bundle = |frame: &&[u8]| frame.first().is_some_and(|tag| BUNDLE_TAGS.contains(tag));
        // The notice in place of a stopped order is its due.
        let is_notice = |parcel: pb::Parcel| {
            parcel.not_member
                && parcel.body.is_empty()
                && Envelope::parse(parcel.envelope).unwrap().wrapped_key().is_none()
        };
        let mut unpacker = Unpacker::default();
        let mut has_only_notices = |frame: &[u8]| match pb::ToDevice::decode(frame).map(|frame| frame.kind) {
            Ok(Some(kind)) => {
                let parcels = unpacker.parcels(&kind).unwrap();
                !parcels.is_empty() && parcels.into_iter().all(is_notice)
            }
            _ => false,
        };
        self.frames().filter(is_bundle).filter(|frame| !has_only_notices(frame)).map(<[u8]>::len).sum()
    }

    /// An unfinished frame counts as far as it has come.
    fn frames(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.plain[..];
        std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk()?;
            let frame;
            (frame, rest) = after.split_at(after.len().min(u32::from_be_bytes(*length) as usize));
            Some(frame)
        })
    }
}

fn frame(kind: Kind) -> Vec<u8> {
    let frame = pb::FromDevice { kind: Some(kind) }.encode_to_vec();
    [&(frame.len() as u32).to_be_bytes()[..], &frame].concat()
}

impl Tap {
    /// Returns how long to rest.
    fn step(&mut self) -> Duration {
        let count = match self.pace {
            Pace::Stalled | Pace::Shrinking => 0,
            Pace::Trickling => self.read(16),
            Pace::Greedy => self.read(64 << 10),
        };
        Duration::from_micros(if self.pace == Pace::Greedy && count > 0 { 50 } else { 5_000 })
    }

    fn read(&mut self, at_most: usize) -> usize {
        let mut buffer = vec![0; at_most];
        let outcome = self.socket.read(&mut buffer).map_err(|error| error.kind());
        self.has_ended |= !matches!(outcome, Ok(1..) | Err(ErrorKind::WouldBlock | ErrorKind::Interrupted));
        let count = outcome.unwrap_or(0);
        self.bytes.extend_from_slice(&buffer[..count]);
        count
    }
}
