//! Limits what a relay may have on the way down a slow link, or beyond the application's byte budget.
//!
//! Edges take turns at the relay, but that helps only if the buffers behind it are short. Left alone
//! they hold half a minute of a photo, which a new order would have to wait for.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;
use postern_wire::pb::from_device::Kind;

use crate::spacing::Spacing;
use crate::uplink::Uplink;

/// A link that shakes hands faster than this is limited only by what is known of its [`Speed`].
const SLOW_HANDSHAKE: Duration = Duration::from_millis(400);
/// More than a chunk, so that the next is always on its way.
const WINDOW_BYTES_MIN: u64 = 20 << 10;
/// Fifty short orders, each with an opening of its own. A credit for the rest would cost a round trip.
const FIRST_WINDOW_BYTES: u64 = 28 << 10;
/// A link whose connect takes this long may carry 300 bytes a second. A lost packet holds up all behind it until
/// its repeat has crossed the queue, which with the usual window is a minute of silence.
const SLOWEST_CONNECT: Duration = Duration::from_millis(1_500);
const SLOWEST_WINDOW_BYTES_MIN: u64 = 3 << 10;
/// A frame this long came as fast as the link allows, if more mail was waiting.
const FULL_FRAME_BYTES: u64 = 2 << 10;
/// So many of those in a row, each at under 500 kbit/s, show a slow link.
const SLOW_FRAMES: u32 = 2;
const SLOW_BYTE: Duration = Duration::from_micros(16);
/// A link that brings this much within a slow handshake empties any buffer in a few seconds.
const FAST_BYTES: u64 = 512 << 10;

/// A relay counts this much against a credit before it has packed and sent it.
const UNSENT_BYTES_MAX: u64 = 256 << 10;
/// A credit for ordinary mail is lowered once it is this far beyond the room that the inbox has.
const ORDINARY_EXCESS_BYTES_MAX: u64 = 512 << 10;

/// A connect's two packets take longer at 64 kbit/s, however near the relay is.
const SLOW_CONNECT: Duration = Duration::from_millis(15);
/// A link that brings its first window within this time was only distant.
const FIRST_WINDOW_TIME: Duration = Duration::from_millis(200);

/// Of a link with a quick handshake.
#[derive(Default, Clone, Copy, PartialEq)]
enum Speed {
    #[default]
    Unknown,
    MayBeSlow,
    Fast,
}

#[derive(Default)]
pub(super) struct Credit {
    speed: Speed,
    slow_frames: u32,
    first_mail_at: Option<BootTime>,
    spacing: Spacing,
    connect: Duration,
    received_bytes: u64,
    granted: Option<u64>,
    /// The same for mail that is not urgent.
    ordinary: Option<u64>,
    /// Once it is taken back: how many bytes the link had sent by then.
    recalled_at: Option<u64>,
    /// The relay has been free to send mail.
    was_given: bool,
    /// Recent values of `received_bytes`.
    history: VecDeque<(BootTime, u64)>,
}

impl Credit {
    pub(super) fn new(connect: Duration) -> Self {
        Self { connect, ..Self::default() }
    }

    fn window_min(&self) -> u64 {
        if self.connect < SLOWEST_CONNECT { WINDOW_BYTES_MIN } else { SLOWEST_WINDOW_BYTES_MIN }
    }

    pub(super) fn count(&mut self, frame_bytes: usize) {
        self.received_bytes += (size_of::<u32>() + frame_bytes) as u64;
    }

    /// For a frame of mail, which the device `was_awaiting` or not.
    pub(super) fn note_mail(&mut self, frame_bytes: usize, was_awaiting: bool, uplink: &Uplink) {
        let bytes = frame_bytes as u64;
        let took = self.spacing.note_arrival(uplink.now, bytes, uplink.opened_at(), uplink.round_trip());
        let is_early = uplink.now - *self.first_mail_at.get_or_insert(uplink.now) < FIRST_WINDOW_TIME;
        if self.speed == Speed::Unknown && is_early && self.received_bytes >= WINDOW_BYTES_MIN {
            self.speed = Speed::Fast;
        }
        // The frames of one record of the transport come at once.
        if bytes < FULL_FRAME_BYTES || took.is_zero() {
            return;
        }
        let is_slow = was_awaiting && took > SLOW_BYTE * frame_bytes as u32;
        self.slow_frames = if is_slow { self.slow_frames + 1 } else { 0 };
        if self.slow_frames >= SLOW_FRAMES {
            self.speed = Speed::MayBeSlow;
        }
    }

    /// A file would fill the buffers before its first chunk has shown the speed.
    pub(super) fn expect_files(&mut self) {
        if self.speed == Speed::Unknown {
            self.speed = Speed::MayBeSlow;
        }
    }

    /// When there may be a new limit, though nothing has come.
    pub(super) fn renew_at(&self, now: BootTime) -> Option<BootTime> {
        self.granted.and(self.spacing.pause_end(now))
    }

    /// What the relay may still start to send. `None` if no mail is on its way, and none will be sent.
    pub(super) fn outstanding(&self, uplink: &Uplink) -> Option<u64> {
        let is_open = self.was_given && self.recalled_at.is_none_or(|at| at > uplink.arrived_bytes());
        is_open.then(|| self.granted.map_or(u64::MAX, |granted| granted.saturating_sub(self.received_bytes)))
    }

    /// Stops the mail. The pong comes behind the last of it.
    pub(super) fn recall(&mut self, uplink: &mut Uplink) {
        if self.recalled_at.is_none() {
            uplink.send(Kind::Credit(0));
            if self.was_given {
                uplink.ping();
            }
            self.recalled_at = Some(uplink.sent_bytes());
        }
    }

    /// Allows so much more ordinary mail, or any amount.
    pub(super) fn renew_ordinary(&mut self, room_bytes: Option<u64>, uplink: &mut Uplink) {
        let limit = room_bytes.map_or(u64::MAX, |room| self.received_bytes + room);
        let is_due = match (self.ordinary, room_bytes) {
            (None | Some(u64::MAX), room) => room.is_some(),
            (Some(_), None) => true,
            (Some(granted), Some(room)) => {
                room > 0 && limit > granted + room / 8 || granted > limit + ORDINARY_EXCESS_BYTES_MAX
            }
        };
        if is_due {
            uplink.send(Kind::OrdinaryCredit(*self.ordinary.insert(limit)));
        }
    }

    /// Whether the relay may be keeping mail back for that.
    pub(super) fn is_short_of_ordinary(&self) -> bool {
        self.ordinary.is_some_and(|granted| granted <= self.received_bytes + UNSENT_BYTES_MAX)
    }

    /// The new limit to send, if any.
    pub(super) fn renew(&mut self, now: BootTime, handshake: Duration, budget_bytes: u64) -> Option<u64> {
        self.was_given = true;
        if self.recalled_at.take().is_some() {
            self.granted = Some(self.received_bytes);
        }
        let affordable = self.received_bytes.saturating_add(budget_bytes);
        let limit = self.link_limit(now, handshake.max(2 * self.connect)).min(affordable);
        let step = self.window_min() / 5;
        let is_due = match self.granted {
            None | Some(u64::MAX) => limit < u64::MAX,
            Some(granted) => {
                limit.saturating_sub(granted) >= step
                    || granted.saturating_sub(affordable) >= step
                    // The last of a budget may be less than a step.
                    || (granted <= self.received_bytes && self.received_bytes < limit)
            }
        };
        is_due.then(|| *self.granted.insert(limit))
    }

    /// A handshake takes two round trips or more, so a window of what came during one keeps growing until
    /// the link is full.
    fn link_limit(&mut self, now: BootTime, handshake: Duration) -> u64 {
        let is_fast = match self.speed {
            Speed::Unknown => self.connect < SLOW_CONNECT,
            known => known == Speed::Fast,
        };
        if handshake < SLOW_HANDSHAKE && is_fast {
            return u64::MAX;
        }
        let handshake = handshake.max(SLOW_HANDSHAKE);
        if self.history.back().is_none_or(|(_, bytes)| *bytes < self.received_bytes) {
            self.history.push_back((now, self.received_bytes));
        }
        while self.history.pop_front_if(|(at, _)| now - *at > handshake).is_some() {}
        let recent = self.history.front().map_or(0, |(_, bytes)| self.received_bytes - bytes);
        if recent >= FAST_BYTES {
            self.speed = Speed::Fast;
        }
        let first = if self.connect < SLOWEST_CONNECT { FIRST_WINDOW_BYTES } else { 0 };
        first
            .max(self.received_bytes + self.spacing.narrow(now, (recent + recent / 2).max(self.window_min())))
    }
}
