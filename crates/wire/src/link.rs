//! The seam between protocol logic and I/O. Real sockets and the simulator both stand behind it.

use std::time::Duration;

use bytes::{Buf, Bytes};

use crate::limits::{
    DEVICE_FRAME_BYTES_MAX, FRAME_BUDGET_BYTES, NODE_FRAME_BYTES_MAX, TO_DEVICE_FRAME_BYTES_MAX,
};
use crate::{Admission, Approach, BootTime, Call, DeviceId, Knock, Precedence, PublicKey};

/// What a link is for. Its ALPN name also negotiates the protocol's version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Service {
    Device,
    Peer,
    Lease,
    Feed,
    Admin,
    Raft,
    /// A relay's link to the authority, which another relay carries. See [`Approach::Through`].
    Detour,
}

impl Service {
    pub const ALL: [Self; 7] =
        [Self::Device, Self::Peer, Self::Lease, Self::Feed, Self::Admin, Self::Raft, Self::Detour];

    pub fn alpn(self) -> &'static [u8] {
        match self {
            Self::Device => b"postern-device/1",
            Self::Peer => b"postern-peer/1",
            Self::Lease => b"postern-lease/1",
            Self::Feed => b"postern-feed/1",
            Self::Admin => b"postern-admin/1",
            Self::Raft => b"postern-raft/1",
            Self::Detour => b"postern-detour/1",
        }
    }

    /// The longest frame that one end of a trusted link reads.
    ///
    /// What the authority writes has no limit but that of the length field. It cannot take back what it has logged,
    /// so a reader that refused an entry or a revocation would stop the network for good.
    pub fn frame_bytes_max(self, reader_has_dialled: bool) -> usize {
        match (self, reader_has_dialled) {
            (Self::Device, false) | (Self::Detour, _) => DEVICE_FRAME_BYTES_MAX,
            (Self::Device, true) => TO_DEVICE_FRAME_BYTES_MAX,
            (Self::Peer, _) | (Self::Lease | Self::Feed | Self::Admin, false) => NODE_FRAME_BYTES_MAX,
            (Self::Raft, _) | (Self::Lease | Self::Feed | Self::Admin, true) => u32::MAX as usize,
        }
    }
}

/// One mutually authenticated connection. A process never uses an id twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct LinkId(pub u64);

/// What logic can do to its links. No call blocks, and a call on a link that is gone does nothing.
///
/// On the wire a frame is its length in four bytes, big-endian, and then its bytes.
pub trait Network {
    /// Ends in [`Node::opened`] or [`Node::closed`]. With a `key`, any other server is refused.
    /// Frames may be sent at once: they follow the handshake.
    fn dial(&mut self, service: Service, address: &str, key: Option<PublicKey>) -> LinkId {
        self.dial_by(Approach::Plain, service, address, key)
    }

    /// Looks the host up now and then, so that it can be dialled at a time when the name servers are out.
    fn prepare_to_dial(&mut self, _address: &str) {}

    /// Has a link that was just dialled stop once TCP has connected, which [`Node::connected`] then tells.
    /// So a phone can try several relays at once, and spend the bytes of a handshake on one.
    fn hold(&mut self, _link: LinkId) {}

    /// Lets a held link that has connected begin its handshake.
    fn release(&mut self, _link: LinkId) {}

    /// When a byte last came, also one of a handshake or of an unfinished frame.
    fn heard_at(&self, _link: LinkId) -> Option<BootTime> {
        None
    }

    /// A call that gets through, and is not answered as it should be, ends in [`Node::garbled`].
    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId;

    /// The device whose call began the link, if that is a Noise link.
    fn caller(&self, _link: LinkId) -> Option<DeviceId> {
        None
    }

    /// Says that a stranger was worth so many handshakes, which then do not count against other strangers.
    fn excuse(&mut self, _link: LinkId, _handshakes: u32) {}

    /// Queues one frame. Frames leave together after the next [`Node::poll`].
    fn send(&mut self, link: LinkId, frame: &[u8]);

    /// Queues frames that are laid out as on the wire, without a copy.
    fn send_stretch(&mut self, link: LinkId, mut frames: Bytes) {
        while let Ok(length) = frames.try_get_u32() {
            self.send(link, &frames.split_to(length as usize));
        }
    }

    /// Has so many bytes count as [backlog](Self::backlog), in place of any earlier number. They are for frames that
    /// are still being made, and must be sent when the number is lowered.
    fn announce(&mut self, _link: LinkId, _bytes: usize) {}

    /// Like [`Self::send`], but the frame rides in the link's call if that has yet to leave and has room.
    /// The relay's key alone then protects the frame, and the relay may get it from a replayer.
    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        self.send(link, frame);
    }

    /// How many bytes of a list go into one frame. The simulator lowers it, so that its short lists are split too.
    fn frame_budget(&self) -> usize {
        FRAME_BUDGET_BYTES
    }

    /// Queued bytes that the kernel has not taken. When they fall to 0, [`Node::drained`] follows.
    fn backlog(&self, link: LinkId) -> usize;

    /// At least as many bytes as may yet leave this host: the backlog and the kernel's queue.
    /// It costs a system call.
    fn unconfirmed(&self, link: LinkId) -> usize;

    /// About how long what arrives now waits until the node gets it, because the node is busy.
    fn delay(&self, _now: BootTime) -> Duration {
        Duration::ZERO
    }

    /// Whether the node serves so many devices that work should wait a moment for more.
    fn is_crowded(&self) -> bool {
        false
    }

    /// Whether this turn has had no time for all that known callers and peers have sent, or the last for all writes.
    fn is_backed_up(&self) -> bool {
        false
    }

    /// Whether bytes have come that wait for their turn to be read.
    fn has_unread(&self, _link: LinkId) -> bool {
        false
    }

    /// Says that a caller has proved its right to this service. Until then it is a stranger: it is served last,
    /// shares one budget with all others, has a device's frame limit, and is dropped after `HANDSHAKE_TIME_MAX`.
    fn trust(&mut self, link: LinkId);

    /// Trusts a caller only for as long as no other needs its place. Returns `false` if there is none to spare.
    fn tolerate(&mut self, link: LinkId) -> bool {
        self.trust(link);
        true
    }

    /// Joins an accepted [`Service::Detour`] to a new connection to `address`. Bytes then pass both ways, and no more
    /// frames are handed up. When either ends, so does the other, and [`Node::closed`] follows.
    fn carry(&mut self, link: LinkId, _address: &str) {
        self.reset(link);
    }

    /// Reads and writes a trusted device's link in every turn, however many others wait for theirs.
    fn favour(&mut self, _link: LinkId) {}

    /// Hands up no more of an accepted link's frames until it is resumed. A network that cannot do so goes on.
    fn pause(&mut self, _link: LinkId) {}

    fn resume(&mut self, _link: LinkId) {}

    /// Sends what is queued, within a few seconds, then ends the link. No event follows.
    fn close(&mut self, link: LinkId);

    /// Ends the link and discards every queued byte, the kernel's too, before it returns. No event follows.
    fn reset(&mut self, link: LinkId);
}

/// Protocol logic: a state machine that does no I/O and reads no clock.
///
/// The shell delivers a bounded batch of events, calls `poll`, and then writes what was sent.
/// `now` is never earlier than the arrival of the event.
pub trait Node {
    /// Judges a caller's knock, before any public-key work.
    fn knocked(&mut self, _now: BootTime, _knock: &Knock) -> Precedence {
        Precedence::Stranger
    }

    /// A [held](Network::hold) link is ready for its handshake. A proxy says so before it has reached anyone.
    fn connected(&mut self, _now: BootTime, _link: LinkId) {}

    /// Judges a device's call. One that is not admitted gets no answer.
    fn called(&mut self, _now: BootTime, _call: &Call) -> Option<Admission> {
        None
    }

    /// A handshake has finished, on a dialled or an accepted link.
    fn opened(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    );

    /// Shows frames that are about to come. It is a chance to warm caches, and may be left out.
    fn foresee(&self, _link: LinkId, _frames: &[&[u8]]) {}

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes);

    /// The link's backlog has fallen to 0.
    fn drained(&mut self, _net: &mut dyn Network, _now: BootTime, _link: LinkId) {}

    /// The link has ended, or could not be made.
    fn closed(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId);

    /// In place of [`Self::closed`], if what came was not Postern's: a captive portal's page, say.
    fn garbled(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.closed(net, now, link);
    }

    /// Does what is due, and returns when to be polled next if nothing else happens.
    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime;
}
