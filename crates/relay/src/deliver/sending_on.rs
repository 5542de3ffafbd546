//! Sends a phone on to a custodian that will serve it sooner.
//!
//! A handshake has a share of each turn to itself, so a phone cannot tell a queue by it. The relay knows its own waits
//! and its co-custodians', and dismisses the phone as *busy*. That word comes behind all mail that was written, and the
//! phone tells the next custodian what it has, so only bundles whose receipts were on their way can come twice.

use std::time::Duration;

use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, DeviceId, IdMap, LinkId, Partition};
use smallvec::SmallVec;

use super::stream::Stream;
use super::{Delivering, Sessions};
use crate::fence::Sockets;
use crate::links::Waits;

/// A greeting at a custodian in another zone, on a fast link.
const MOVE_TIME: Duration = Duration::from_millis(300);
/// A connect, a handshake and a greeting, with the longer frames that those have.
const CONNECTS_A_MOVE: u32 = 8;
/// A relay is slow once frames have waited this long, for `SLOW_AFTER`. A tick counts for `STEP_MAX` at most, so one long
/// pause moves nobody.
const SLOW_FROM: Duration = Duration::from_millis(600);
const STEP_MAX: Duration = Duration::from_millis(150);
const SLOW_AFTER: Duration = Duration::from_millis(450);
/// A relay that has sent its phones on soon keeps up again, which is no cause to take them back. Each relapse
/// doubles the time for which it counts as slow, unless it has been well for the longest such time.
const SLOW_FOR_MIN: Duration = Duration::from_secs(2);
const SLOW_FOR_MAX: Duration = Duration::from_secs(32);
/// The co-custodians must greet them all, and say in time if that makes them slow.
const MOVES_A_TICK: u32 = 128;
/// Waits swing widely on a starved machine, so peers are told the longest of late. It fades by one part in so many a tick.
const PEAK_FADING: u32 = 64;
/// A custodian with a line or long waits has no time to spare. Phones go there only from a relay this many times slower.
const BUSY_FACTOR: u32 = 8;
/// So many of the last in line are asked whether they can move.
const LAST_IN_LINE: usize = 8;
/// What has left the line counts as part of the others' lines, and fades by one part in so many at each tick. By then
/// their pongs show it.
const FADING: u64 = 16;
/// A phone that is back so soon so often has found no other custodian. It is then served here for a while.
const RETURN_TIME: Duration = Duration::from_secs(5);
const TRIES_MAX: u8 = 3;
const STAY_TIME: Duration = Duration::from_secs(60);
/// With more in the kernel's queue, the phone's link is what it waits for.
const UNSENT_BYTES_MAX: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct SendingOn {
    peak: Waits,
    slow_for: Duration,
    measured_at: BootTime,
    /// The wait that has lasted, and until when it counts.
    lasting: (Duration, BootTime),
    /// The time for which the present slowness counts.
    memory: Duration,
    moves: u32,
    records_moved: u64,
    /// When each was last sent on, and how often in a row.
    sent: IdMap<DeviceId, (BootTime, u8)>,
    forget_at: BootTime,
    count: u64,
}

impl SendingOn {
    pub(super) fn tick(&mut self, now: BootTime, waits: Waits) {
        let step = (now - std::mem::replace(&mut self.measured_at, now)).min(STEP_MAX);
        self.slow_for = if waits.live >= SLOW_FROM { self.slow_for + step } else { Duration::ZERO };
        if self.slow_for >= SLOW_AFTER {
            self.memory = match now - self.lasting.1 {
                Duration::ZERO => self.memory,
                well_for if well_for < SLOW_FOR_MAX => (2 * self.memory).clamp(SLOW_FOR_MIN, SLOW_FOR_MAX),
                _ => SLOW_FOR_MIN,
            };
            self.lasting = (waits.live, now + self.memory);
        }
        let peak = |wait: Duration, peak: Duration| wait.max(peak - peak / PEAK_FADING);
        self.peak = Waits { live: peak(waits.live, self.peak.live), line: peak(waits.line, self.peak.line) };
        self.moves = 0;
        self.records_moved -= self.records_moved.div_ceil(FADING);
        if now >= self.forget_at {
            self.forget_at = now + STAY_TIME;
            self.sent.retain(|_, (at, _)| now - *at < STAY_TIME);
        }
    }

    pub(super) fn lasting_wait(&self, now: BootTime) -> Duration {
        if now < self.lasting.1 { self.lasting.0 } else { Duration::ZERO }
    }

    /// Counts a move, unless the device has no other way.
    fn allow(&mut self, device: DeviceId, now: BootTime) -> bool {
        let (at, tries) = self.sent.entry(device).or_default();
        if now - *at >= if *tries < TRIES_MAX { RETURN_TIME } else { STAY_TIME } {
            *tries = 0;
        } else if *tries >= TRIES_MAX {
            return false;
        }
        (*at, *tries, self.count) = (now, *tries + 1, self.count + 1);
        true
    }
}

/// The other must be more than twice as quick, so that two relays never send phones to each other.
fn repays(move_time: Duration, own_wait: Duration, other_wait: Duration) -> bool {
    own_wait.saturating_sub(2 * other_wait) >= move_time
}

/// The gain that would repay a move. A byte budget pays for none.
pub(super) fn move_time(hello: &pb::Hello) -> Duration {
    match hello.reminder_bytes {
        0 => MOVE_TIME.max(CONNECTS_A_MOVE * Duration::from_millis(hello.connect_ms.into())),
        _ => Duration::MAX,
    }
}

impl Sessions {
    pub(crate) fn waits(&self, now: BootTime) -> Waits {
        let peak = self.sending_on.peak;
        Waits { live: peak.live.max(self.sending_on.lasting_wait(now)), ..peak }
    }

    /// Whether they are near enough to a move's time for the co-custodians' waits to matter.
    pub(crate) fn has_long_waits(&self, now: BootTime) -> bool {
        let Waits { live, line } = self.waits(now);
        live + line >= MOVE_TIME / 3
    }

    pub(crate) fn devices_sent_on(&self) -> u64 {
        self.sending_on.count
    }
}

impl Delivering<'_> {
    fn other_waits(&self, partition: Partition) -> impl Iterator<Item = Waits> {
        let others =
            self.view.co_custodians(partition).filter(move |peer| self.view.counts(partition, *peer));
        others.filter_map(|peer| self.peers.waits(peer, self.view.now))
    }

    fn is_outdone(&self, partition: Partition, move_time: Duration) -> bool {
        let own = self.sessions.sending_on.lasting_wait(self.view.now);
        let is_better = |Waits { live, line }| {
            let if_busy = live * BUSY_FACTOR / 2;
            repays(move_time, own, if live < MOVE_TIME { if_busy.min(live + line) } else { if_busy })
        };
        own >= move_time && self.other_waits(partition).any(is_better)
    }

    fn is_line_outdone(&self, partition: Partition, move_time: Duration) -> bool {
        let Sessions { line, sending_on, .. } = &*self.sessions;
        let (own, moved) = (line.expected_wait(), line.time_for(sending_on.records_moved));
        self.other_waits(partition)
            .any(|other| other.live < MOVE_TIME && repays(move_time, own, other.live + other.line + moved))
    }

    /// Before any work is done for it. A device that does not know its custodians needs a Welcome first.
    pub(super) fn send_on_at_greeting(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
        hello: &pb::Hello,
    ) -> bool {
        self.is_outdone(partition, move_time(hello))
            && hello.custodians == pb::Hello::digest_of(&self.view.layout.contacts(partition))
            && self.send_on(net, link, device)
    }

    /// The last in line have the most to gain.
    pub(super) fn shorten_line(&mut self, net: &mut Sockets) {
        while self.sessions.line.expected_wait() >= MOVE_TIME && self.sessions.sending_on.moves < MOVES_A_TICK
        {
            let last_ones: SmallVec<[_; LAST_IN_LINE]> =
                self.sessions.line.last_ones().take(LAST_IN_LINE).collect();
            let moved = last_ones.into_iter().find(|(link, _)| {
                let stream = self.sessions.all.get(link).and_then(|session| session.stream.as_ref());
                stream.is_some_and(Stream::has_yet_to_drain)
                    && self.send_on_if(net, *link, Self::is_line_outdone)
            });
            let Some((_, records)) = moved else { return };
            self.sessions.sending_on.records_moved += u64::from(records);
        }
    }

    pub(super) fn review_custodian(&mut self, net: &mut Sockets, link: LinkId) {
        let sending_on = &self.sessions.sending_on;
        if sending_on.moves < MOVES_A_TICK && !sending_on.lasting_wait(self.view.now).is_zero() {
            self.send_on_if(net, link, Self::is_outdone);
        }
    }

    fn send_on_if(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        is_outdone: fn(&Self, Partition, Duration) -> bool,
    ) -> bool {
        let Some(session) = self.sessions.all.get(&link) else { return false };
        let Some((device, partition)) = session.served() else { return false };
        let waits_for_own_link = || {
            let (written, left) = self.fence.progress(net, link);
            written.saturating_sub(left + net.backlog(link) as u64) > UNSENT_BYTES_MAX
                || session.stream.is_some() && self.fence.credit_left(link) == 0
        };
        let is_sent = is_outdone(self, partition, session.move_time)
            && !waits_for_own_link()
            && self.send_on(net, link, device);
        self.sessions.sending_on.moves += u32::from(is_sent);
        is_sent
    }

    fn send_on(&mut self, net: &mut Sockets, link: LinkId, device: DeviceId) -> bool {
        let is_allowed = self.sessions.sending_on.allow(device, self.view.now);
        if is_allowed {
            tracing::debug!("a device is sent on to a quicker custodian");
            self.sessions.line.finish(device);
            self.dismiss_for(net, link, Reason::Busy);
        }
        is_allowed
    }
}
