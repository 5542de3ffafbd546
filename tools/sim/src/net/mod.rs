//! TCP connections as their processes see them.
//!
//! A frame goes from the process's backlog to its kernel's queue, leaves the host once the path and
//! the reader's window allow, and arrives after a delay. Only the first step needs the process to run.

mod calls;
mod detours;
mod dialling;
mod hosts;
mod paths;
mod port;
mod socket;

use std::collections::VecDeque;

use bytes::Bytes;
use postern_wire::{LinkId, PublicKey, Service};

use crate::agenda::Agenda;
use crate::clock::{MS, Micros, SECOND};
use crate::dice::Dice;
pub(crate) use calls::Recording;
pub(crate) use hosts::{HostId, ZONES};
pub(crate) use paths::Paths;
pub(crate) use port::Port;
pub(crate) use socket::Incoming;
use socket::{Hold, Socket};

/// How long an idle socket takes to find out that its peer has gone without a word.
const KEEPALIVE: Micros = 30 * SECOND;
const PACKET_BYTES: u64 = 1_200;

type SocketId = usize;
/// Sees each frame to a peer, and whether the host has dialled that link. It may put a frame of its own ahead.
type Forger = dyn Fn(&[u8], bool) -> Option<Vec<u8>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Presence {
    PoweredOff,
    /// The kernel answers, but there is no process.
    Dead,
    Paused,
    Running,
}

/// One host's attachment to the network.
pub(crate) struct Station {
    pub(crate) address: String,
    pub(crate) key: PublicKey,
    pub(crate) presence: Presence,
    pub(crate) send_buffer: usize,
    pub(crate) receive_window: usize,
    /// In both directions. 0 is unlimited.
    pub(crate) bytes_a_second: u64,
    /// Its carrier records its next call, and does not pass it on.
    pub(crate) loses_next_call: bool,
    pub(crate) forger: Option<Box<Forger>>,
    pub(crate) socket_writes: u64,
    pub(crate) is_crowded: bool,
    /// How long a throttle makes frames wait.
    pub(crate) delay: Micros,
    sockets: Vec<SocketId>,
    /// One entry for each arrived and unread item.
    readable: VecDeque<SocketId>,
    unflushed: Vec<SocketId>,
}

/// A frame whose bytes have left their host.
pub(crate) struct Departure {
    pub(crate) from: HostId,
    pub(crate) to: HostId,
    pub(crate) service: Service,
    /// The link's id at the end that dialled it.
    pub(crate) link: LinkId,
    pub(crate) from_dialler: bool,
    pub(crate) dialled_at: Micros,
    pub(crate) queued_at: Micros,
    pub(crate) frame: Bytes,
}

pub(crate) struct Reading {
    pub(crate) link: LinkId,
    pub(crate) service: Service,
    pub(crate) dialled: bool,
    pub(crate) incoming: Incoming,
}

enum Step {
    Connect,
    Transmit,
    Arrive,
    EndClosing,
    Probe,
}

pub(crate) struct Internet {
    pub(crate) now: Micros,
    pub(crate) stations: Vec<Station>,
    pub(crate) paths: Paths,
    /// Hosts that have something to do, for the world to take.
    pub(crate) woken: Vec<HostId>,
    pub(crate) departures: Vec<Departure>,
    /// Every call so far.
    pub(crate) recordings: Vec<Recording>,
    frame_budget: usize,
    sockets: Vec<Socket>,
    agenda: Agenda<(SocketId, Step)>,
    dice: Dice,
}

impl Internet {
    pub(crate) fn new(paths: Paths, frame_budget: usize, dice: Dice) -> Self {
        let (stations, woken, departures, recordings, sockets) = Default::default();
        Self {
            now: 0,
            stations,
            paths,
            woken,
            departures,
            recordings,
            frame_budget,
            sockets,
            agenda: Agenda::default(),
            dice,
        }
    }

    pub(crate) fn attach(&mut self, address: String, key: PublicKey, zone: usize) {
        self.paths.add_host(zone);
        self.stations.push(Station {
            address,
            key,
            presence: Presence::Dead,
            send_buffer: self.dice.spread(2_000..4_000_000) as usize,
            receive_window: self.dice.spread(20_000..4_000_000) as usize,
            bytes_a_second: 0,
            loses_next_call: false,
            forger: None,
            socket_writes: 0,
            is_crowded: false,
            delay: 0,
            sockets: Vec::new(),
            readable: VecDeque::new(),
            unflushed: Vec::new(),
        });
    }

    pub(crate) fn next_at(&self) -> Option<Micros> {
        self.agenda.next_at()
    }

    pub(crate) fn step(&mut self) {
        match self.agenda.take() {
            Some((id, Step::Connect)) => self.connect(id),
            Some((id, Step::Transmit)) => self.transmit(id),
            Some((id, Step::Arrive)) => self.arrive(id),
            Some((id, Step::EndClosing)) => self.end_closing(id),
            Some((id, Step::Probe)) => self.probe(id),
            None => {}
        }
    }

    pub(crate) fn has_readable(&self, host: HostId) -> bool {
        !self.stations[host].readable.is_empty()
    }

    pub(crate) fn count_readable(&self, host: HostId) -> usize {
        self.stations[host].readable.len()
    }

    pub(crate) fn has_unflushed(&self, host: HostId) -> bool {
        !self.stations[host].unflushed.is_empty()
    }

    /// A process that was away meets its links in any order.
    pub(crate) fn shuffle_readable(&mut self, host: HostId) {
        self.dice.shuffle(self.stations[host].readable.make_contiguous());
    }

    pub(crate) fn read(&mut self, host: HostId) -> Option<Reading> {
        while let Some(id) = self.stations[host].readable.pop_front() {
            let socket = &mut self.sockets[id];
            let Some(incoming) = socket.arrived.pop_front().filter(|_| socket.hold == Hold::Open) else {
                continue;
            };
            let (service, dialled, peer) = (socket.service, socket.dialled, socket.peer);
            match &incoming {
                Incoming::Frame(frame) => {
                    socket.unread_bytes -= frame.len();
                    peer.into_iter().for_each(|peer| self.transmit(peer));
                }
                Incoming::Closed | Incoming::Garbled => self.reset(id),
                Incoming::Connected | Incoming::Called(_) | Incoming::Opened(_) | Incoming::Drained => {}
            }
            if dialled && service == Service::Detour {
                continue;
            }
            return Some(Reading { link: LinkId(id as u64), service, dialled, incoming });
        }
        None
    }

    /// Writes what the host's process has queued, as far as its kernel takes it.
    pub(crate) fn flush(&mut self, host: HostId) {
        let send_buffer = self.stations[host].send_buffer;
        for id in std::mem::take(&mut self.stations[host].unflushed) {
            let socket = &mut self.sockets[id];
            socket.listed = false;
            self.stations[host].socket_writes += 1;
            if socket.established && socket.write(send_buffer) {
                self.make_readable(id, Incoming::Drained);
            }
            self.transmit(id);
        }
    }

    /// The host's process has ended. Only a relay's device sockets are sure to discard their queues.
    pub(crate) fn end_process(&mut self, host: HostId) {
        self.stations[host].presence = Presence::Dead;
        for id in self.stations[host].sockets.clone() {
            let socket = &mut self.sockets[id];
            let lingers = socket.established && (socket.dialled || socket.service != Service::Device);
            if lingers && self.dice.percent(50) {
                socket.backlog.clear();
                socket.hold = Hold::Orphaned;
                self.transmit(id);
            } else {
                self.reset(id);
            }
        }
    }

    pub(crate) fn power_off(&mut self, host: HostId) {
        self.stations[host].presence = Presence::PoweredOff;
        self.stations[host].sockets.clone().into_iter().for_each(|id| self.reset(id));
    }

    /// Retransmits whatever waited for a path, each after a backoff of its own.
    pub(crate) fn retransmit(&mut self) {
        for &id in self.stations.iter().flat_map(|station| &station.sockets) {
            self.agenda.add(self.now + self.dice.spread(MS..2 * SECOND), (id, Step::Transmit));
        }
    }

    /// Ends one of the host's connections from outside: with a reset to both ends, or by losing all
    /// that follows without a word, as a router that has forgotten it does.
    pub(crate) fn break_a_link(&mut self, host: HostId, silently: bool) {
        let Some(id) = self.dice.pick(&self.stations[host].sockets) else { return };
        let Some(peer) = self.sockets[id].peer else { return };
        for end in [id, peer] {
            self.sockets[end].lost = true;
            if !silently {
                self.carry(end, self.now, Incoming::Closed);
            }
        }
    }

    fn list_unflushed(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        if !std::mem::replace(&mut socket.listed, true) {
            self.stations[socket.host].unflushed.push(id);
        }
    }

    fn make_readable(&mut self, id: SocketId, incoming: Incoming) {
        let socket = &mut self.sockets[id];
        socket.arrived.push_back(incoming);
        self.stations[socket.host].readable.push_back(id);
        self.woken.push(socket.host);
    }

    /// Puts something on its way to a socket, behind all that is on the way already.
    fn carry(&mut self, to: SocketId, at: Micros, incoming: Incoming) {
        let socket = &mut self.sockets[to];
        socket.last_arrival = socket.last_arrival.max(at);
        socket.on_the_way.push_back(incoming);
        self.agenda.add(socket.last_arrival, (to, Step::Arrive));
    }

    /// Whether a packet from that socket would reach its peer's host.
    fn reaches_peer(&self, id: SocketId) -> Option<SocketId> {
        let socket = &self.sockets[id];
        socket.peer.filter(|&peer| !socket.lost && self.passes(id, socket.host, self.sockets[peer].host))
    }

    fn reaches(&self, from: HostId, to: HostId) -> bool {
        let powered = |host: HostId| self.stations[host].presence != Presence::PoweredOff;
        powered(from) && powered(to) && self.paths.is_open(from, to)
    }

    fn arrival(&mut self, from: SocketId, to: SocketId) -> Micros {
        self.now + self.delay(from, self.sockets[from].host, self.sockets[to].host)
    }

    fn rate(&self, from: HostId, to: HostId) -> u64 {
        self.stations[from].bytes_a_second.max(self.stations[to].bytes_a_second)
    }

    /// Also while a frame that left when it was slow is still on its way.
    pub(crate) fn is_slowed(&self, host: HostId) -> bool {
        let station = &self.stations[host];
        let mut ends = station.sockets.iter().flat_map(|&id| [Some(id), self.reaches_peer(id)]).flatten();
        let is_under_way = |span: &std::ops::Range<Micros>| !span.is_empty() && span.end > self.now;
        station.bytes_a_second > 0 || ends.any(|id| is_under_way(&self.sockets[id].arriving))
    }

    /// How long ago the last packet came of a slow frame, or a relay's answer to one.
    fn since_last_piece(&self, id: SocketId) -> Option<Micros> {
        let peer = self.reaches_peer(id).filter(|&peer| self.reaches_peer(peer).is_some())?;
        let (host, relay) = (self.sockets[id].host, self.sockets[peer].host);
        let packet = (PACKET_BYTES * SECOND).checked_div(self.rate(host, relay))?;
        let is_answering =
            self.stations[relay].presence == Presence::Running && self.sockets[peer].hold == Hold::Open;
        let spans = [peer].into_iter().chain(is_answering.then_some(id)).map(|it| &self.sockets[it].arriving);
        let under_way = spans.filter(|span| (span.start + packet..span.end).contains(&self.now));
        under_way.map(|span| (self.now - span.start) % packet).min()
    }

    fn transmit(&mut self, id: SocketId) {
        if self.is_carrier_paused(id) && !self.sockets[id].kernel.is_empty() {
            return self.agenda.add(self.now + 200 * MS, (id, Step::Transmit));
        }
        let Some(peer) = self.reaches_peer(id) else { return };
        let (from, to) = (self.sockets[id].host, self.sockets[peer].host);
        let rate = self.rate(from, to);
        while self.now >= self.sockets[id].busy_until && !self.sockets[id].kernel.is_empty() {
            if matches!(self.sockets[peer].hold, Hold::Gone | Hold::Orphaned) {
                return self.notify_gone(peer);
            }
            if self.sockets[peer].unread_bytes >= self.stations[to].receive_window {
                return;
            }
            let socket = &mut self.sockets[id];
            let Some((queued_at, frame)) = socket.kernel.pop() else { break };
            let sending = (frame.len() as u64 * SECOND).checked_div(rate).unwrap_or(0);
            if sending > 0 {
                socket.busy_until = self.now + sending;
                self.agenda.add(socket.busy_until, (id, Step::Transmit));
            }
            self.departures.push(Departure {
                from,
                to,
                service: socket.service,
                link: LinkId(if socket.dialled { id } else { peer } as u64),
                from_dialler: socket.dialled,
                dialled_at: socket.dialled_at,
                queued_at,
                frame: frame.clone(),
            });
            if !socket.backlog.is_empty() {
                self.list_unflushed(id);
                self.woken.push(from);
            }
            self.sockets[peer].unread_bytes += frame.len();
            let queueing = match self.sockets[id].service {
                Service::Device | Service::Admin => 0,
                _ => self.paths.enqueue(from, to, self.now, frame.len()),
            };
            let at = self.arrival(id, peer) + sending + queueing;
            self.sockets[id].arriving = at - sending..at;
            self.carry(peer, at, Incoming::Frame(frame));
        }
        let socket = &self.sockets[id];
        if matches!(socket.hold, Hold::Closing | Hold::Orphaned) && socket.queued_bytes() == 0 {
            self.reset(id);
        }
    }

    fn arrive(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        let Some(incoming) = socket.on_the_way.pop_front() else { return };
        match (&incoming, socket.hold) {
            (Incoming::Closed, Hold::Closing | Hold::Orphaned) => self.reset(id),
            _ if socket.is_replay => {}
            (_, Hold::Gone | Hold::Closing | Hold::Orphaned) => {}
            (Incoming::Opened(_), Hold::Open) => {
                socket.established = true;
                self.list_unflushed(id);
                self.make_readable(id, incoming);
            }
            // The logic has not heard of a call that was never confirmed.
            (Incoming::Closed, Hold::Open) if socket.call.is_some() && !socket.established => self.reset(id),
            (Incoming::Closed, Hold::Open) => {
                socket.lost = true;
                self.make_readable(id, incoming);
            }
            (_, Hold::Open) => self.make_readable(id, incoming),
        }
    }

    /// Discards all that the socket holds, and tells its peer if the path allows.
    fn reset(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        if socket.hold != Hold::Gone {
            socket.discard();
            self.stations[socket.host].sockets.retain(|&other| other != id);
            self.notify_gone(id);
            self.end_detour(id);
        }
    }

    fn notify_gone(&mut self, id: SocketId) {
        let Some(peer) = self.sockets[id].peer.filter(|&peer| self.sockets[peer].hold != Hold::Gone) else {
            return;
        };
        if std::mem::replace(&mut self.sockets[id].peer_told, true) {
            return;
        }
        if self.reaches_peer(id).is_some() {
            let at = self.arrival(id, peer);
            self.carry(peer, at, Incoming::Closed);
        } else {
            self.sockets[id].peer_told = false;
            if !std::mem::replace(&mut self.sockets[id].probed, true) {
                self.agenda.add(self.now + KEEPALIVE, (id, Step::Probe));
            }
        }
    }

    fn probe(&mut self, id: SocketId) {
        self.sockets[id].probed = false;
        self.notify_gone(id);
    }

    /// It is the process that gives up on a close, so a paused one does not.
    fn end_closing(&mut self, id: SocketId) {
        match (self.sockets[id].hold, self.stations[self.sockets[id].host].presence) {
            (Hold::Closing, Presence::Paused) => self.agenda.add(self.now + 200 * MS, (id, Step::EndClosing)),
            (Hold::Closing, _) => self.reset(id),
            _ => {}
        }
    }
}
