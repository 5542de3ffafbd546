//! One link's outgoing frames, its upload window, and the judgement of whether it has gone silent.
//!
//! Buffers on the way hide how much is in flight, so a ping follows every few kilobytes and its pong
//! says that all before it has arrived.
//!
//! Every byte is a sign of life, and a relay answers even the pieces of a slow frame. So a link that works is
//! silent for about a round trip and a packet, whatever is in flight, and its own last silence is the measure.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, Message, pb};

use crate::budget::FRAME_OVERHEAD_BYTES;
use crate::scheduler::Scheduler;
use crate::spacing::Spacing;

const PING_EVERY_BYTES: u64 = 8 << 10;
/// Two chunks fill a slow link.
const WINDOW_BYTES_MIN: u64 = 20 << 10;
const WINDOW_BYTES_MAX: u64 = 4 << 20;
/// One chunk's own time on a slow link passes for a queue. So up to here the window also covers a round trip and a chunk.
const FILLING_BYTES_MAX: u64 = 84 << 10;
const NEXT_FRAME_BYTES: u64 = 2 << 10;
/// Beyond what the link carries, more than this of a file would only wait in this device's memory.
const FILE_BACKLOG_BYTES_MAX: u64 = 512 << 10;
/// The window grows for as long as it adds less than this to the round trip.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(250);
/// A link whose greeting had a longer silence is either slow, or was held up once.
const SLOW_GREETING: Duration = Duration::from_secs(1);
/// A handshake that took longer was held up, however many bytes it had.
const HANDSHAKE_ROUND_TRIPS_MAX: u32 = 20;
pub(crate) const PATIENCE_MIN: Duration = Duration::from_millis(200);
/// A packet and its answer take 6 s at 2.4 kbit/s.
pub(crate) const PATIENCE_MAX: Duration = Duration::from_secs(8);

struct Unanswered {
    token: u64,
    bytes_before: u64,
    sent_at: BootTime,
    is_early: bool,
}

pub(crate) struct Uplink {
    pub(crate) frames: Vec<Vec<u8>>,
    /// How many of them, from the first on, may ride in the link's call.
    pub(crate) early_frames: usize,
    /// The link begins with a call, and nothing has been queued that may not ride in it.
    is_calling: bool,
    pub(crate) now: BootTime,
    /// When the hello left.
    pub(crate) spoke_at: BootTime,
    pub(crate) connect: Duration,
    pub(crate) handshake: Duration,
    pub(crate) heard_at: BootTime,
    pub(crate) pinged_at: BootTime,
    pub(crate) scheduler: Scheduler,
    sent_bytes: u64,
    pinged_bytes: u64,
    arrived_bytes: u64,
    pings: VecDeque<Unanswered>,
    window: u64,
    /// For each pong of the last round trip, the bytes that had arrived before it.
    recent_pongs: VecDeque<(BootTime, u64)>,
    spacing: Spacing,
    is_reserved: bool,
    /// The shortest seen.
    round_trip: Option<Duration>,
    is_answered: bool,
    /// The longest silence while an answer was owed: since the last pong, and on the way to that pong.
    lull: Duration,
    last_lull: Option<Duration>,
    wants_second_opinion: bool,
}

impl Uplink {
    /// For a link whose TCP connect took that long, and whose hello leaves now.
    pub(crate) fn new(now: BootTime, connect: Duration, is_calling: bool) -> Self {
        Self {
            frames: Vec::new(),
            early_frames: 0,
            is_calling,
            now,
            spoke_at: now,
            connect,
            handshake: Duration::ZERO,
            heard_at: now,
            pinged_at: now,
            scheduler: Scheduler::default(),
            sent_bytes: 0,
            pinged_bytes: 0,
            arrived_bytes: 0,
            pings: VecDeque::new(),
            window: WINDOW_BYTES_MIN,
            recent_pongs: VecDeque::new(),
            spacing: Spacing::default(),
            is_reserved: false,
            round_trip: None,
            is_answered: false,
            lull: connect,
            last_lull: None,
            wants_second_opinion: false,
        }
    }

    /// The time that the hello waited for its turn is no part of the handshake.
    pub(crate) fn open(&mut self, at: BootTime) {
        self.is_calling = false;
        self.handshake = self.connect + (at - self.spoke_at);
    }

    pub(crate) fn opened_at(&self) -> BootTime {
        self.spoke_at + self.handshake.saturating_sub(self.connect)
    }

    /// The frame leaves once the store's transaction has committed.
    pub(crate) fn send(&mut self, kind: Kind) {
        // A call can be replayed, and whoever gets the relay's key can read it. So it changes nothing and names no bundle.
        self.is_calling &= match &kind {
            Kind::Collect(collect) => collect.partials.is_empty(),
            other => matches!(other, Kind::Hello(_) | Kind::Credit(_) | Kind::OrdinaryCredit(_)),
        };
        self.early_frames += usize::from(self.is_calling);
        let frame = pb::FromDevice { kind: Some(kind) }.encode_to_vec();
        self.sent_bytes += frame.len() as u64;
        self.scheduler.charge(frame.len() as u64 + FRAME_OVERHEAD_BYTES);
        self.frames.push(frame);
        if self.sent_bytes - self.pinged_bytes >= PING_EVERY_BYTES {
            self.ping();
        }
    }

    pub(crate) fn has_budget(&self) -> bool {
        self.scheduler.has_budget()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.in_flight() < self.window
    }

    /// For what is in no hurry.
    pub(crate) fn has_spare_room(&self) -> bool {
        !self.is_reserved && self.in_flight() < self.spacing.narrow(self.now, self.window)
    }

    pub(crate) fn has_room_for_files(&self) -> bool {
        self.has_spare_room() && self.in_flight() < FILE_BACKLOG_BYTES_MAX + self.bytes_a_round_trip()
    }

    fn bytes_a_round_trip(&self) -> u64 {
        self.recent_pongs.front().map_or(0, |(_, before)| self.arrived_bytes - before)
    }

    /// When it may have more of that, though nothing has come.
    pub(crate) fn spare_room_at(&self) -> Option<BootTime> {
        self.spacing.pause_end(self.now)
    }

    /// Keeps the window free for an urgent bundle that awaits an answer. A budget is shared out by its scheduler alone.
    pub(crate) fn reserve(&mut self, is_reserved: bool) {
        self.is_reserved = is_reserved && !self.has_budget();
    }

    pub(crate) fn is_reserved(&self) -> bool {
        self.is_reserved
    }

    pub(crate) fn ping(&mut self) {
        self.ping_with(self.sent_bytes);
    }

    pub(crate) fn ping_with(&mut self, token: u64) {
        self.send_ping(pb::Ping { token, ..Default::default() });
    }

    pub(crate) fn ping_for_beats(&mut self, period: Duration) {
        self.send_ping(pb::Ping { token: self.sent_bytes, beat_ms: period.as_millis() as u32, seconds: 0 });
    }

    fn send_ping(&mut self, ping @ pb::Ping { token, .. }: pb::Ping) {
        (self.pinged_bytes, self.pinged_at, self.wants_second_opinion) = (self.sent_bytes, self.now, false);
        self.is_calling &= self.pings.is_empty();
        self.early_frames += usize::from(self.is_calling);
        self.pings.push_back(Unanswered {
            token,
            bytes_before: self.sent_bytes,
            sent_at: self.now,
            is_early: self.is_calling,
        });
        self.frames.push(pb::FromDevice { kind: Some(Kind::Ping(ping)) }.encode_to_vec());
    }

    /// Returns how many more bytes are known to have arrived, or `None` if no ping of this process had the token.
    pub(crate) fn take_pong(&mut self, token: u64) -> Option<u64> {
        let (before, was_full) = (self.arrived_bytes, 2 * self.in_flight() >= self.window);
        let answered = self.pings.iter().position(|ping| ping.token == token)?;
        let lull = std::mem::take(&mut self.lull);
        let unsurprising = self.last_lull.replace(lull).map_or(SLOW_GREETING, |last| PATIENCE_MIN + 2 * last);
        self.wants_second_opinion = lull > unsurprising;
        for _ in 0..=answered {
            let Unanswered { bytes_before: bytes, sent_at, is_early, .. } = self.pings.pop_front()?;
            // A ping that has waited for the handshake would hide a pause in it.
            let round_trip = self.now - if is_early { sent_at } else { sent_at.max(self.opened_at()) };
            self.note_round_trip(round_trip);
            let arrived = bytes - std::mem::replace(&mut self.arrived_bytes, bytes);
            let least = self.round_trip();
            if arrived > 0 {
                self.spacing.note_arrival(self.now, arrived, sent_at + least, least);
            }
            if round_trip > least + QUEUE_DELAY_MAX {
                self.window = self.window.saturating_sub(arrived / 2).max(WINDOW_BYTES_MIN);
            } else if was_full {
                self.window = (self.window + arrived).min(WINDOW_BYTES_MAX);
            }
        }
        if self.arrived_bytes - before >= PING_EVERY_BYTES {
            self.cover_round_trip(before);
        }
        Some(self.arrived_bytes - before)
    }

    fn cover_round_trip(&mut self, arrived_before: u64) {
        let (now, round_trip) = (self.now, self.round_trip());
        while self.recent_pongs.pop_front_if(|(at, _)| now - *at > round_trip).is_some() {}
        self.recent_pongs.push_back((now, arrived_before));
        self.window = self.window.max(FILLING_BYTES_MAX.min(self.bytes_a_round_trip() + NEXT_FRAME_BYTES));
    }

    pub(crate) fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        if self.last_lull.is_none() {
            self.lull = self.lull.min(HANDSHAKE_ROUND_TRIPS_MAX * took);
        }
    }

    /// Takes any sign of life.
    pub(crate) fn hear(&mut self, at: BootTime) {
        let since = if self.last_lull.is_none() { Some(self.heard_at) } else { self.silent_since() };
        self.lull = self.lull.max(at - since.unwrap_or(at));
        // An answer takes a round trip too. A connect that took longer has waited for the relay, or lost a packet.
        self.connect = self.connect.min(at - self.spoke_at);
        (self.heard_at, self.is_answered) = (at, true);
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// One pause at either end would leave the device with a slow link's patience until the next ping.
    pub(crate) fn wants_second_opinion(&self) -> bool {
        self.wants_second_opinion
    }

    pub(crate) fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub(crate) fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes
    }

    /// Since when the relay has owed a pong and said nothing.
    pub(crate) fn silent_since(&self) -> Option<BootTime> {
        self.pings.front().map(|ping| self.heard_at.max(ping.sent_at))
    }

    /// Whether a ping that was sent by then has no answer yet.
    pub(crate) fn awaits_pong_from(&self, at: BootTime) -> bool {
        self.pings.front().is_some_and(|ping| ping.sent_at <= at)
    }

    /// Whether all that was sent is known to have arrived.
    pub(crate) fn is_settled(&self) -> bool {
        self.in_flight() == 0 && self.pings.is_empty()
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default().min(self.handshake)
    }

    /// The silence that this link has lately needed.
    pub(crate) fn lull(&self) -> Duration {
        self.lull.max(self.last_lull.max(self.round_trip).unwrap_or_default())
    }

    /// The silence after which another relay is tried. It allows for one lost packet.
    pub(crate) fn patience(&self) -> Duration {
        (PATIENCE_MIN + 3 * self.lull()).min(PATIENCE_MAX)
    }

    /// The handshake's duration, less any pause at either end, which says nothing about the link.
    pub(crate) fn link_handshake(&self) -> Duration {
        self.round_trip.map_or(self.handshake, |least| self.handshake.min(HANDSHAKE_ROUND_TRIPS_MAX * least))
    }

    fn in_flight(&self) -> u64 {
        self.sent_bytes - self.arrived_bytes
    }
}
