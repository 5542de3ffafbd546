//! One connection: frames in and out of a transport, and its records in and out of a socket.

use std::io::{self, ErrorKind, Read};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use mio::net::TcpStream;
use postern_wire::limits::DEVICE_FRAME_BYTES_MAX;
use postern_wire::{Approach, BootTime, LinkId, PublicKey, Service};
use socket2::{SockRef, TcpKeepalive};

use crate::Haste;
use crate::dial::{Arrivals, Attempts, BeginArrivals, Dial};
use crate::door::Lane;
use crate::handshakes::{Errand, Handshakes, Received};
use crate::line::Source;
use crate::outflow::{LENGTH_BYTES, Outflow};
use crate::schedule::Class;
use crate::transport::noise::Noise;
use crate::transport::{RECORD_BYTES_MAX, Transport, closed_by_peer};
use crate::workers::{Lent, Loan, sever};

/// The most that one link may read in a turn.
pub(crate) const READ_BYTES_MAX: usize = 512 << 10;
/// The same for a device or a stranger, of which there are many.
const DEVICE_READ_BYTES_MAX: usize = 64 << 10;
/// A device that asks faster than it reads the answers is not heard until it has caught up.
const DEVICE_BACKLOG_BYTES_MAX: usize = 2 << 20;
/// Between two signs of life to a device whose frame is still arriving.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(100);
/// A phone that has just connected waits for several answers in a row, so its frames are never held.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// Finds nodes that vanished without a word. Devices have pings for that.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// A waiting operator sends nothing, so only a probe shows that the leader's machine has rebooted.
const OPERATOR_KEEPALIVE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    No,
    /// The owner has closed the link, and hears no more of it.
    Flushing,
    Notified,
    AwaitingPeer,
}

/// How far a caller has come towards its handshake.
#[derive(Clone, Copy)]
pub(crate) enum Entry {
    Unsorted,
    Waiting,
    /// It stays in this class until it is trusted.
    LetIn(Class),
}

pub(crate) struct Link {
    /// Absent until TCP has connected. A worker shares it during a loan.
    pub(crate) socket: Option<Arc<TcpStream>>,
    pub(crate) attempts: Option<Attempts>,
    /// The address of a node that was dialled, until the handshake ends.
    pub(crate) awaited_node: Option<Box<str>>,
    /// Where a dialled link has connected to, until the handshake ends.
    pub(crate) unproven_address: Option<SocketAddr>,
    /// Accepted, and not trusted yet.
    pub(crate) is_stranger: bool,
    pub(crate) entry: Entry,
    pub(crate) source: Source,
    /// The one that pays for its handshake, until that is refunded.
    pub(crate) lane: Option<Lane>,
    /// The same for the handshake of the tunnel that it came in.
    pub(crate) tunnel_lane: Option<Lane>,
    pub(crate) transport: Box<dyn Transport>,
    pub(crate) errand: Option<Errand>,
    is_accepted: bool,
    /// Of an accepted link, unknown until the handshake ends.
    pub(crate) service: Option<Service>,
    expected_key: Option<PublicKey>,
    open: bool,
    pub(crate) opened_at: BootTime,
    pub(crate) ending: Ending,
    pub(crate) deadline: Option<BootTime>,

    /// Freed when it runs empty, since most links are idle.
    inbound: BytesMut,
    pub(crate) outflow: Outflow,
    /// How many unsent bytes a worker was lent, until that loan is back. The link is neither read nor written meanwhile.
    lent_bytes: Option<usize>,
    /// Its turn to be read has come during the loan.
    pub(crate) has_missed_visit: bool,
    /// See [`postern_wire::Network::announce`].
    pub(crate) announced_bytes: usize,
    /// What the reactor has counted for this link's unfinished frame.
    pub(crate) unfinished_bytes: usize,
    pub(crate) bytes_read: u64,
    pub(crate) heard_at: Option<BootTime>,
    /// Bytes have come since the last whole frame, and the other side has not been told.
    owes_sign_of_life: bool,
    signed_life_at: BootTime,
    /// Connects, and writes nothing.
    pub(crate) held: bool,
    begin_arrivals: Option<BeginArrivals>,
    read_bytes_max: usize,
    /// With `begin_arrivals`, present once the socket is.
    arrivals: Option<Box<dyn Arrivals>>,
    pub(crate) paused: bool,
    pub(crate) is_favoured: bool,
    /// Why the link is over. Frames that came before are still handed up.
    pub(crate) failure: Option<io::Error>,

    pub(crate) readable: bool,
    pub(crate) writable: bool,
    /// The end of the stream waits behind the data, and no further event will announce it.
    pub(crate) hung_up: bool,
    write_failed: bool,
    pub(crate) scheduled: bool,
    pub(crate) dirty: bool,
    pub(crate) is_gathering: bool,
}

impl Link {
    pub(crate) fn accepted(socket: TcpStream, source: Source) -> Self {
        let mut link = Self::new(Box::new(Noise::unsorted()));
        (link.socket, link.source, link.entry) = (Some(socket.into()), source, Entry::Unsorted);
        (link.writable, link.is_accepted, link.is_stranger) = (true, true, true);
        link
    }

    pub(crate) fn dialled(dial: &Dial<'_>, transport: Box<dyn Transport>) -> Self {
        let mut link = Self::new(transport);
        link.attempts = Some(Attempts::new(dial.service, dial.receive_buffer_bytes, dial.prepare_socket));
        // A device is often offline, and its library tells the app. A detour's failure need not be its carrier's.
        let is_node = dial.service != Service::Device && !matches!(dial.approach, Approach::Through { .. });
        link.awaited_node = is_node.then(|| dial.address.into());
        (link.service, link.expected_key, link.begin_arrivals) =
            (Some(dial.service), dial.key, dial.arrivals);
        link.read_bytes_max = dial.read_bytes_max.clamp(1, READ_BYTES_MAX);
        link
    }

    fn new(transport: Box<dyn Transport>) -> Self {
        Self {
            socket: None,
            attempts: None,
            awaited_node: None,
            unproven_address: None,
            is_stranger: false,
            entry: Entry::LetIn(Class::Stranger),
            source: Source::default(),
            lane: None,
            tunnel_lane: None,
            transport,
            errand: None,
            is_accepted: false,
            service: None,
            expected_key: None,
            open: false,
            opened_at: BootTime::default(),
            ending: Ending::No,
            deadline: None,
            inbound: BytesMut::new(),
            outflow: Outflow::default(),
            lent_bytes: None,
            has_missed_visit: false,
            announced_bytes: 0,
            unfinished_bytes: 0,
            bytes_read: 0,
            heard_at: None,
            owes_sign_of_life: false,
            signed_life_at: BootTime::default(),
            held: false,
            begin_arrivals: None,
            read_bytes_max: READ_BYTES_MAX,
            arrivals: None,
            paused: false,
            is_favoured: false,
            failure: None,
            readable: false,
            writable: false,
            hung_up: false,
            write_failed: false,
            scheduled: false,
            dirty: false,
            is_gathering: false,
        }
    }

    /// Dating begins here, since frames can come with the handshake's answer.
    pub(crate) fn connect(&mut self, socket: TcpStream) -> io::Result<()> {
        self.arrivals = self.begin_arrivals.map(|begin| begin(socket.as_fd())).transpose()?;
        self.unproven_address = socket.peer_addr().ok();
        (self.socket, self.attempts, self.writable) = (Some(socket.into()), None, true);
        Ok(())
    }

    fn frame_bytes_max(&self) -> usize {
        let service = self.service.filter(|_| !self.is_stranger);
        service.map_or(DEVICE_FRAME_BYTES_MAX, |service| service.frame_bytes_max(!self.is_accepted))
    }

    pub(crate) fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    pub(crate) fn serves_device(&self) -> bool {
        self.is_accepted() && self.service == Some(Service::Device)
    }

    /// There are many such links, so each gets a smaller share of a turn.
    pub(crate) fn is_one_of_many(&self) -> bool {
        self.is_stranger || self.serves_device()
    }

    pub(crate) fn wants_read(&self) -> bool {
        let throttled = self.is_one_of_many() && self.backlog() > DEVICE_BACKLOG_BYTES_MAX;
        let waits = matches!(self.entry, Entry::Waiting) && !self.hung_up;
        match self.errand {
            None => self.readable && !self.paused && !throttled && !waits && !self.has_missed_visit,
            Some(Errand::Away) => false,
            Some(Errand::Opened(_) | Errand::Received(_)) => true,
        }
    }

    pub(crate) fn class(&self) -> Class {
        match self.entry {
            _ if self.is_favoured => Class::Hub,
            _ if !self.is_stranger => Class::of(self.service),
            Entry::Unsorted | Entry::Waiting => Class::Door,
            Entry::LetIn(class) => class,
        }
    }

    /// An error shows as a hang-up, in an event of its own.
    pub(crate) fn peek<'a>(&self, scratch: &'a mut [u8]) -> &'a [u8] {
        let count = self.socket.as_ref().and_then(|socket| socket.peek(scratch).ok());
        &scratch[..count.unwrap_or(0)]
    }

    /// Reads once and decrypts. Returns the outcome of a handshake that this finishes.
    pub(crate) fn read(
        &mut self,
        id: LinkId,
        scratch: &mut [u8],
        handshakes: Option<&mut Handshakes>,
    ) -> Option<(Service, PublicKey)> {
        let share = if self.is_one_of_many() { DEVICE_READ_BYTES_MAX } else { self.read_bytes_max };
        let scratch = &mut scratch[..share];
        let mut opened = None;
        let mut socket = self.socket.as_deref()?;
        let outcome = match &mut self.arrivals {
            Some(arrivals) => arrivals.read(socket.as_fd(), scratch),
            None => socket.read(scratch),
        };
        let mut records = None;
        match outcome {
            Ok(0) => self.failure = Some(closed_by_peer()),
            Ok(count) => {
                // A short read has emptied the socket, and new bytes raise a new event. That saves the
                // call that would only say so.
                self.readable = count == scratch.len() || self.hung_up;
                self.bytes_read += count as u64;
                records = Some(&scratch[..count]);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                // A tunnel may hold a first message that has waited at the door.
                records = (!self.transport.unsorted().is_empty()).then_some(&[]);
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => self.failure = Some(error),
        }
        match (records, handshakes.filter(|_| !self.open)) {
            (Some(records), Some(handshakes)) => {
                let transport = std::mem::replace(&mut self.transport, Box::new(Noise::unsorted()));
                let records = records.to_vec();
                let haste = if self.is_accepted { Haste::Urgent } else { Haste::First };
                self.errand = Some(handshakes.begin(id, haste, move || Errand::receive(transport, &records)));
            }
            (Some(records), None) => self.failure = self.decrypt_and_date(records, &mut opened).err(),
            (None, _) => {}
        }
        if !self.open && !self.is_accepted && self.transport.caller().is_some() {
            let refused =
                |error| io::Error::new(ErrorKind::InvalidData, format!("the call was refused: {error}"));
            self.failure = self.failure.take().map(refused);
        }
        opened
    }

    /// Ends the [read](Self::read) that a helper has worked on.
    pub(crate) fn finish_read(&mut self, received: Received) -> Option<(Service, PublicKey)> {
        let mut opened = None;
        (self.transport, self.inbound) = (received.transport, received.plain);
        self.failure = self.note_received(received.outcome, &mut opened).err();
        if self.failure.is_none() && !received.sealed.is_empty() {
            self.failure = self.decrypt(&received.sealed, &mut opened).err();
        }
        opened
    }

    fn decrypt_and_date(
        &mut self,
        mut records: &[u8],
        opened: &mut Option<(Service, PublicKey)>,
    ) -> io::Result<()> {
        let Some(mut arrivals) = self.arrivals.take() else { return self.decrypt(records, opened) };
        let mut outcome = Ok(());
        while !records.is_empty() && outcome.is_ok() {
            let (count, at) = arrivals.next_stretch(records.len());
            outcome = self.decrypt(&records[..count], opened);
            arrivals.decrypted(self.inbound.len(), at);
            records = &records[count..];
        }
        self.arrivals = Some(arrivals);
        outcome
    }

    fn decrypt(&mut self, mut records: &[u8], opened: &mut Option<(Service, PublicKey)>) -> io::Result<()> {
        let mut has_waited = !self.transport.unsorted().is_empty();
        while std::mem::take(&mut has_waited) || !records.is_empty() {
            let received = self.transport.receive(&mut records, &mut self.inbound);
            self.note_received(received, opened)?;
        }
        Ok(())
    }

    fn note_received(
        &mut self,
        received: io::Result<()>,
        opened: &mut Option<(Service, PublicKey)>,
    ) -> io::Result<()> {
        if !self.open {
            if let Err(error) = received.as_ref()
                && error.kind() != ErrorKind::UnexpectedEof
            {
                self.inbound.clear();
                // An alert tells a caller why. A dialler sends none, since its key may be queued before it.
                if self.is_accepted {
                    let _ = self.write_sealed();
                }
            } else if let Some(outcome) = self.transport.outcome() {
                let outcome = outcome.and_then(|outcome| self.finish_handshake(outcome));
                *opened = Some(outcome.inspect_err(|_| self.inbound.clear())?);
            }
        }
        received
    }

    fn finish_handshake(
        &mut self,
        (service, peer): (Service, PublicKey),
    ) -> io::Result<(Service, PublicKey)> {
        if self.expected_key.is_some_and(|expected| expected != peer) {
            let message = format!(
                "the server has the key {peer}, which is not the expected one; it may be of another network"
            );
            return Err(io::Error::new(ErrorKind::PermissionDenied, message));
        }
        self.service = Some(service);
        if service == Service::Device {
            self.outflow.begin_with_short_records();
        }
        if let Some(socket) = self.socket.as_deref().map(SockRef::from) {
            if service == Service::Admin {
                let probes = TcpKeepalive::new().with_time(OPERATOR_KEEPALIVE);
                socket.set_tcp_keepalive(&probes.with_interval(OPERATOR_KEEPALIVE))?;
            } else if service != Service::Device {
                socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
            }
            // Keeps unsent bundles out of the kernel, where an order would wait behind them.
            #[cfg(target_os = "linux")]
            if self.serves_device() {
                socket.set_tcp_notsent_lowat(64 << 10)?;
            }
        }
        (self.open, self.unproven_address) = (true, None);
        Ok((service, peer))
    }

    /// Frames are cut one at a time, so that the first can earn the trust that the second needs.
    pub(crate) fn next_frame(&mut self) -> Option<(Bytes, Option<BootTime>)> {
        if self.inbound.is_empty() || self.ending != Ending::No {
            self.inbound = BytesMut::new();
            return None;
        }
        let length = u32::from_be_bytes(*self.inbound.first_chunk()?) as usize;
        let limit = self.frame_bytes_max();
        if length > limit {
            let message = format!("a frame of {length} bytes is over the limit of {limit}");
            self.failure = Some(io::Error::new(ErrorKind::InvalidData, message));
            return None;
        }
        if self.inbound.len() < LENGTH_BYTES + length {
            return None;
        }
        self.inbound.advance(LENGTH_BYTES);
        self.owes_sign_of_life = false;
        let arrival = self.arrivals.as_mut().and_then(|arrivals| arrivals.hand_up(LENGTH_BYTES + length));
        Some((self.inbound.split_to(length).freeze(), arrival))
    }

    /// The whole frames that have been read and not handed up.
    pub(crate) fn coming_frames(&self) -> impl Iterator<Item = &[u8]> {
        let mut left = &self.inbound[..];
        std::iter::from_fn(move || {
            let (length, rest) = left.split_first_chunk()?;
            let frame;
            (frame, left) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
            Some(frame)
        })
    }

    pub(crate) fn note_heard(&mut self, now: BootTime) {
        self.heard_at = Some(now);
        self.owes_sign_of_life = self.open && self.serves_device();
    }

    /// Answers a read that finished no frame with an empty one.
    ///
    /// At 2.4 kbit/s a chunk takes a minute to arrive, and a ping waits behind it. The phone could not tell that
    /// from a frozen relay, since what its kernel has sent may only have reached a proxy.
    pub(crate) fn give_sign_of_life(&mut self, now: BootTime) {
        let is_due = now - self.signed_life_at >= SIGN_OF_LIFE_INTERVAL && self.backlog() == 0;
        if std::mem::take(&mut self.owes_sign_of_life) && is_due {
            self.signed_life_at = now;
            self.queue(&[]);
        }
    }

    pub(crate) fn is_sign_of_life(&self, frame: &[u8]) -> bool {
        frame.is_empty() && !self.is_accepted() && self.service == Some(Service::Device)
    }

    /// What a trusted device has sent of its next frame.
    pub(crate) fn unfinished_device_bytes(&self) -> usize {
        if self.serves_device() && !self.is_stranger { self.inbound.len() } else { 0 }
    }

    pub(crate) fn queue(&mut self, frame: &[u8]) {
        if self.ending == Ending::No && !self.write_failed {
            // A record opens only once all of it has come. On a slow link, a chunk that shared its records
            // would be lost with the next one, and would hold up the frame before it.
            let stands_alone = frame.len() >= RECORD_BYTES_MAX && self.service == Some(Service::Device);
            if stands_alone {
                self.outflow.end_record();
            }
            self.outflow.push_frame(frame);
            if stands_alone {
                self.outflow.end_record();
            }
        }
    }

    pub(crate) fn queue_stretch(&mut self, frames: Bytes) {
        if self.ending == Ending::No && !self.write_failed {
            self.outflow.push_stretch(frames);
        }
    }

    pub(crate) fn queue_early(&mut self, frame: &[u8]) {
        let framed = || [&(frame.len() as u32).to_be_bytes(), frame].concat();
        if self.open || self.outflow.plain_bytes() > 0 || !self.transport.take_early(&framed()) {
            self.queue(frame);
        }
    }

    pub(crate) fn wants_write(&self) -> bool {
        let closing = matches!(self.ending, Ending::Flushing | Ending::Notified);
        let pending =
            self.open && (closing || self.outflow.plain_bytes() > 0) || self.transport.wants_write();
        self.writable && !self.write_failed && !self.held && !self.is_lent() && pending
    }

    /// Whether what it has to write may wait for more. A full record would gain nothing by that.
    pub(crate) fn may_gather(&self, now: BootTime) -> bool {
        let is_settled = self.serves_device() && !self.is_stranger && now - self.opened_at >= SETTLING_TIME;
        is_settled
            && self.ending == Ending::No
            && self.outflow.sealed_bytes() == 0
            && self.outflow.plain_bytes() < RECORD_BYTES_MAX
    }

    /// Writes this turn's share. Returns whether that emptied the backlog.
    pub(crate) fn write(&mut self) -> bool {
        let had_backlog = self.backlog() > 0;
        if self.encrypt_and_write().is_err() {
            self.fail_writing();
            return false;
        }
        had_backlog && self.backlog() == 0
    }

    /// The peer's last frames may still wait to be read, so reading gets to end the link.
    fn fail_writing(&mut self) {
        (self.write_failed, self.readable, self.hung_up) = (true, true, true);
        self.outflow = Outflow::default();
    }

    fn encrypt_and_write(&mut self) -> io::Result<()> {
        if self.open {
            self.outflow.seal(&mut *self.transport)?;
            if self.ending == Ending::Flushing && self.outflow.plain_bytes() == 0 {
                self.transport.say_goodbye();
                self.ending = Ending::Notified;
            }
        }
        self.write_sealed()?;
        if let (Ending::Notified, Some(socket)) = (self.ending, &self.socket)
            && !self.transport.wants_write()
        {
            self.ending = Ending::AwaitingPeer;
            socket.shutdown(Shutdown::Write)?;
        }
        Ok(())
    }

    fn write_sealed(&mut self) -> io::Result<()> {
        let Some(socket) = &self.socket else { return Ok(()) };
        self.outflow.write(&mut *self.transport, socket, &mut self.writable)
    }

    pub(crate) fn is_lent(&self) -> bool {
        self.lent_bytes.is_some()
    }

    /// `None` if it is to write by itself. Links to the authority always do, so that no worker can hold a lease up.
    pub(crate) fn lend(&mut self) -> Option<(Arc<TcpStream>, Loan)> {
        let is_settled = self.open && !self.is_stranger && self.ending == Ending::No && self.errand.is_none();
        if !(is_settled
            && self.wants_write()
            && (self.serves_device() || self.service == Some(Service::Peer)))
        {
            return None;
        }
        let socket = self.socket.clone()?;
        self.lent_bytes = Some(self.outflow.bytes());
        let loan = Loan {
            transport: std::mem::replace(&mut self.transport, Box::new(Lent)),
            outflow: std::mem::take(&mut self.outflow),
            // An event may set it again before the worker has found the socket full.
            writable: std::mem::take(&mut self.writable),
            has_failed: false,
        };
        Some((socket, loan))
    }

    /// Returns whether the backlog is empty.
    pub(crate) fn take_back(&mut self, loan: Loan) -> bool {
        let later = std::mem::replace(&mut self.outflow, loan.outflow);
        self.outflow.append(later);
        (self.transport, self.lent_bytes) = (loan.transport, None);
        self.writable |= loan.writable;
        if loan.has_failed {
            self.fail_writing();
        }
        !loan.has_failed && self.backlog() == 0
    }

    pub(crate) fn backlog(&self) -> usize {
        self.announced_bytes + self.outflow.bytes() + self.lent_bytes.unwrap_or(0)
    }

    pub(crate) fn unconfirmed(&self) -> usize {
        let Some(socket) = &self.socket else { return self.backlog() };
        // If the kernel will not say, anything may be left.
        let in_kernel = postern_sys::unacknowledged_bytes(socket.as_fd()).unwrap_or(usize::MAX / 2);
        // A record opens only once its last byte has come, so one that has left in part counts in full.
        let may_be_cut = self.is_lent() || self.outflow.sealed_bytes() + in_kernel > 0;
        self.backlog() + in_kernel + if may_be_cut { RECORD_BYTES_MAX } else { 0 }
    }

    pub(crate) fn arrived(&self) -> u64 {
        let unread = self.socket.as_ref().and_then(|socket| rustix::io::ioctl_fionread(socket).ok());
        self.bytes_read + unread.unwrap_or(0)
    }

    /// Closes the socket so that the kernel throws its queue away.
    pub(crate) fn abort(self) {
        if let (false, Some(socket)) = (self.is_accepted(), self.socket.as_deref()) {
            // This fails only on a socket that is dead already. Accepted ones have it from the listener.
            let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
    }
}

impl Drop for Link {
    /// During a loan, to drop the socket would not close it.
    fn drop(&mut self) {
        if let Some(socket) = self.socket.as_deref().filter(|_| self.is_lent()) {
            sever(socket).expect("workers start only on a kernel that can do this");
        }
    }
}
