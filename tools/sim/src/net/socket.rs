use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use postern_wire::{Approach, Call, PublicKey, Service};

use super::SocketId;
use super::hosts::HostId;
use crate::clock::Micros;

pub(crate) enum Incoming {
    Connected,
    Called(Call),
    Opened(PublicKey),
    Frame(Bytes),
    Drained,
    Closed,
    Garbled,
}

/// Who keeps a socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hold {
    Open,
    /// The logic has closed it, and the process sends what is left.
    Closing,
    /// The process has ended, and the kernel sends what is left.
    Orphaned,
    Gone,
}

/// Frames, each with the time at which the logic sent it.
#[derive(Default)]
pub(super) struct Queue {
    frames: VecDeque<(Micros, Bytes)>,
    pub(super) bytes: usize,
}

impl Queue {
    pub(super) fn push(&mut self, entry: (Micros, Bytes)) {
        self.bytes += entry.1.len() + 4;
        self.frames.push_back(entry);
    }

    pub(super) fn pop(&mut self) -> Option<(Micros, Bytes)> {
        self.frames.pop_front().inspect(|(_, frame)| self.bytes -= frame.len() + 4)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(super) fn clear(&mut self) {
        *self = Self::default();
    }
}

/// One end of a connection.
pub(super) struct Socket {
    pub(super) host: HostId,
    pub(super) service: Service,
    pub(super) dialled: bool,
    pub(super) dialled_at: Micros,
    /// Until it is connected: whom it dials, and the key that it insists on.
    pub(super) wanted: (Option<HostId>, Option<PublicKey>),
    pub(super) approach: Approach,
    /// At the relay's end of a Noise link.
    pub(super) call: Option<Call>,
    /// The frames in the call, until that is sent or served.
    pub(super) early: Queue,
    /// No logic is behind it.
    pub(super) is_replay: bool,
    pub(super) peer: Option<SocketId>,
    /// Of a link to a carrier, the dialler's socket for the link inside. `outer` leads back.
    pub(super) inner: Option<SocketId>,
    pub(super) outer: Option<SocketId>,
    /// At both ends of the link inside, the carrier's socket.
    pub(super) carried_by: Option<SocketId>,
    pub(super) hold: Hold,
    /// The logic wants TCP to connect, and no handshake yet.
    pub(super) awaits_release: bool,
    pub(super) established: bool,
    /// Nothing that it sends gets through any more.
    pub(super) lost: bool,
    pub(super) peer_told: bool,
    pub(super) probed: bool,
    /// Whether its station lists it as unflushed.
    pub(super) listed: bool,
    pub(super) announced_bytes: usize,
    pub(super) backlog: Queue,
    pub(super) kernel: Queue,
    pub(super) busy_until: Micros,
    /// When its latest frame arrives, from the first byte to the last.
    pub(super) arriving: Range<Micros>,
    pub(super) on_the_way: VecDeque<Incoming>,
    pub(super) last_arrival: Micros,
    pub(super) arrived: VecDeque<Incoming>,
    /// On the way or arrived.
    pub(super) unread_bytes: usize,
}

impl Socket {
    pub(super) fn new(host: HostId, service: Service, dialled: bool, dialled_at: Micros) -> Self {
        Self {
            host,
            service,
            dialled,
            dialled_at,
            wanted: (None, None),
            approach: Approach::Plain,
            call: None,
            early: Queue::default(),
            is_replay: false,
            peer: None,
            inner: None,
            outer: None,
            carried_by: None,
            hold: Hold::Open,
            awaits_release: false,
            established: false,
            lost: false,
            peer_told: false,
            probed: false,
            listed: false,
            announced_bytes: 0,
            backlog: Queue::default(),
            kernel: Queue::default(),
            busy_until: 0,
            arriving: 0..0,
            on_the_way: VecDeque::new(),
            last_arrival: 0,
            arrived: VecDeque::new(),
            unread_bytes: 0,
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.backlog.bytes + self.kernel.bytes
    }

    /// Returns whether that emptied the backlog.
    pub(super) fn write(&mut self, send_buffer: usize) -> bool {
        let waited = !self.backlog.is_empty();
        while self.kernel.bytes < send_buffer
            && let Some(entry) = self.backlog.pop()
        {
            self.kernel.push(entry);
        }
        waited && self.backlog.is_empty() && self.announced_bytes == 0
    }

    pub(super) fn discard(&mut self) {
        self.hold = Hold::Gone;
        self.backlog.clear();
        self.kernel.clear();
        self.arrived.clear();
    }
}
