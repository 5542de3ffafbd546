//! Sends a phone on to a custodian that will serve it sooner.
//!
//! A handshake has a share of each turn to itself, so a phone cannot tell a queue by it. The relay knows its own waits
//! and its co-custodians', dismisses the phone as *busy*, and names the quickest. That word comes behind all mail that was
//! written, and the phone tells the next custodian what it has, so only bundles whose receipts were on their way can come
//! twice. The phone keeps its place in line, in case it has to come back.

use std::time::Duration;

use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, DeviceId, IdMap, LinkId, Partition, RelayId};

use super::line::{Line, STEP_MAX};
use super::stream::Stream;
use super::{Delivering, Sessions};
use crate::fence::Sockets;
use crate::links::Waits;
use crate::work;

/// A move to the nearest other zone, on a fast link. A long mailbox must also repay any further distance.
const MOVE_TIME: Duration = Duration::from_millis(300);
/// A connect, a handshake and a greeting, with the longer frames that those have.
const CONNECTS_A_MOVE: u32 = 8;
/// A connect and a greeting, for a choice between two custodians.
const ROUND_TRIPS_A_MOVE: u32 = 2;
/// A new TCP connection carries about four times this many in its first round trip, and twice as many in each further one.
const RECORDS_A_QUARTER_WINDOW: u32 = 8;
/// A relay is slow once frames have waited this long, for `SLOW_AFTER`. A tick counts for `STEP_MAX` at most, so one long
/// pause moves nobody.
const SLOW_FROM: Duration = Duration::from_millis(600);
const SLOW_AFTER: Duration = Duration::from_millis(450);
/// A relay that has sent its phones on soon keeps up again, which is no cause to take them back. Each relapse
/// doubles the time for which it counts as slow, unless it has been well for the longest such time.
const SLOW_FOR_MIN: Duration = Duration::from_secs(2);
const SLOW_FOR_MAX: Duration = Duration::from_secs(32);
/// The co-custodians must greet them all, and say in time if that makes them slow.
const MOVES_A_TICK: u32 = 128;
/// Waits swing widely on a starved machine, so peers are told the longest of late. It fades by one part in so many a tick.
const LIVE_FADING: u32 = 64;
/// The same for the line's, which is steadier.
const LINE_FADING: u32 = 16;
/// A custodian with a line or long waits has no time to spare. Phones go there only from a relay this many times slower.
const BUSY_FACTOR: u32 = 8;
/// What has gone to a peer counts as part of its line, and fades by one part in so many at each tick. By then its
/// pongs show it.
const MOVED_FADING: u32 = 8;
/// A phone that is back so soon so often has found no other custodian. It is then served here for a while.
/// One that has been out of coverage dials every 12 s at the least, and one that is served elsewhere less often than this.
const RETURN_TIME: Duration = Duration::from_secs(18);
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
    records_moved: IdMap<RelayId, u32>,
    /// When each was last sent on, and how often in a row.
    sent: IdMap<DeviceId, (BootTime, u8)>,
    forget_at: BootTime,
    count: u64,
}

impl SendingOn {
    fn tick(&mut self, now: BootTime, waits: Waits) {
        let step = (now - std::mem::replace(&mut self.measured_at, now)).min(STEP_MAX);
        self.slow_for = if waits.live >= SLOW_FROM { self.slow_for + step } else { Duration::ZERO };
        if self.is_slow() {
            self.memory = match now - self.lasting.1 {
                Duration::ZERO => self.memory,
                well_for if well_for < SLOW_FOR_MAX => (2 * self.memory).clamp(SLOW_FOR_MIN, SLOW_FOR_MAX),
                _ => SLOW_FOR_MIN,
            };
            self.lasting = (waits.live, now + self.memory);
        }
        self.peak = Waits {
            live: waits.live.max(self.peak.live - self.peak.live / LIVE_FADING),
            line: waits.line.max(self.peak.line - self.peak.line / LINE_FADING),
            ..waits
        };
        self.moves = 0;
        self.records_moved.retain(|_, records| {
            *records -= records.div_ceil(MOVED_FADING);
            *records > 0
        });
        if now >= self.forget_at {
            self.forget_at = now + STAY_TIME;
            self.sent.retain(|_, (at, _)| now - *at < STAY_TIME);
        }
    }

    fn lasting_wait(&self, now: BootTime) -> Duration {
        if now < self.lasting.1 { self.lasting.0 } else { Duration::ZERO }
    }

    /// Those that are connected move only meanwhile, or one burst of work would send thousands away once it is over.
    pub(super) fn is_slow(&self) -> bool {
        self.slow_for >= SLOW_AFTER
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

/// The wait that a move to a custodian with that one would repay. The margin keeps two relays from sending phones to each
/// other, though each knows the other's wait only roughly.
fn repaid_from(move_time: Duration, other_wait: Duration) -> Duration {
    move_time.saturating_add(other_wait + other_wait / 2)
}

/// The gain that would repay a move. A byte budget pays for none.
pub(super) fn move_time(hello: &pb::Hello) -> Duration {
    match hello.reminder_bytes {
        0 => MOVE_TIME.max(CONNECTS_A_MOVE * Duration::from_millis(hello.connect_ms.into())),
        _ => Duration::MAX,
    }
}

impl Sessions {
    /// `delay` is that of phones' frames, and `lateness` what peers find.
    pub(super) fn measure_waits(&mut self, now: BootTime, delay: Duration, lateness: Duration) {
        let Self { sending_on, line, .. } = self;
        line.note_turn(delay);
        let live = delay.max(lateness);
        sending_on.tick(now, Waits { live, line: line.expected_wait(0), record: line.record_time() });
    }

    pub(crate) fn waits(&self, now: BootTime) -> Waits {
        let peak = self.sending_on.peak;
        Waits { live: peak.live.max(self.sending_on.lasting_wait(now)), ..peak }
    }

    /// Whether they are near enough to a move's time for the co-custodians' waits to matter.
    pub(crate) fn has_long_waits(&self, now: BootTime) -> bool {
        let Waits { live, line, .. } = self.waits(now);
        live.max(line) >= MOVE_TIME / 3
    }

    pub(crate) fn devices_sent_on(&self) -> u64 {
        self.sending_on.count
    }
}

/// Who is to move.
#[derive(Clone, Copy)]
enum Waiter {
    Anyone,
    /// A long mailbox, whose `records` would take that long here.
    Drain {
        records: u32,
        wait: Duration,
    },
}

impl Waiter {
    /// Until another custodian has served it, if that has no wait.
    fn round_trips(self) -> u32 {
        let Self::Drain { records, .. } = self else { return ROUND_TRIPS_A_MOVE };
        ROUND_TRIPS_A_MOVE + (records / RECORDS_A_QUARTER_WINDOW).max(1).ilog2()
    }
}

impl Delivering<'_> {
    /// The co-custodian that would finish first, of those that would repay a move. The phone is taken to be near this relay.
    fn quicker_custodian(
        &self,
        partition: Partition,
        move_time: Duration,
        waiter: Waiter,
    ) -> Option<RelayId> {
        let sending_on = &self.sessions.sending_on;
        let judge = |peer| {
            let Waits { live, line, record } = self.peers.waits(peer, self.view.now)?;
            let distance = self.peers.distance(peer)?;
            let line = line + record * sending_on.records_moved.get(&peer).copied().unwrap_or(0);
            let repays = match waiter {
                Waiter::Drain { wait, .. } => {
                    let further =
                        waiter.round_trips() * distance.saturating_sub(self.peers.shortest_round_trip());
                    live < SLOW_FROM && wait >= repaid_from(move_time.saturating_add(further), live.max(line))
                }
                Waiter::Anyone => {
                    let if_busy = BUSY_FACTOR * live;
                    let other = if live < MOVE_TIME { if_busy.min(2 * (live + line)) } else { if_busy };
                    sending_on.lasting_wait(self.view.now) >= move_time.saturating_add(other)
                }
            };
            repays.then_some((live.max(line) + waiter.round_trips() * distance, peer))
        };
        let others = self.view.co_custodians(partition).filter(|peer| self.view.counts(partition, *peer));
        others.filter_map(judge).min().map(|(_, peer)| peer)
    }

    /// Before any work is done for it. A device that does not know its custodians needs a Welcome first.
    pub(super) fn send_on_at_greeting(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
        hello: &pb::Hello,
    ) -> bool {
        if self.sessions.sending_on.lasting_wait(self.view.now).is_zero() {
            return false;
        }
        let Some(peer) = self.quicker_custodian(partition, move_time(hello), Waiter::Anyone) else {
            return false;
        };
        let directory = self.custody.directory();
        let bundles = directory
            .list_waiting(device)
            .into_iter()
            .filter_map(|it| directory.queue(it))
            .map(|it| it.bundles)
            .sum();
        hello.custodians == pb::Hello::digest_of(&self.view.layout.contacts(partition))
            && self.send_on(net, link, device, (peer, Line::records_of(bundles)))
    }

    /// Before a long mailbox is read or compared, which would be in vain.
    pub(super) fn send_on_backlog(&mut self, net: &mut Sockets, link: LinkId) -> bool {
        let stream = self.sessions.all.get(&link).and_then(|session| session.stream.as_ref());
        let Some(bundles) = stream.and_then(Stream::new_backlog) else { return false };
        let wait = self.sessions.line.expected_wait(bundles);
        self.send_on_if_quicker(net, link, Waiter::Drain { records: Line::records_of(bundles), wait })
    }

    /// For a line that has become slower than it was when they joined. The last have the most to gain.
    pub(super) fn shorten_line(&mut self, net: &mut Sockets) {
        let Some(shortest) = self.peers.shortest_line(self.view.now) else { return };
        let long_waits =
            self.sessions.line.waits().take_while(|(.., wait)| *wait >= repaid_from(MOVE_TIME, shortest));
        for (link, records, wait) in work::counted(Vec::from_iter(long_waits).into_iter()) {
            let Some(session) = self.sessions.all.get(&link) else { continue };
            // Its receipts have had the time to come.
            let since = BootTime(self.view.now.0.saturating_sub(session.move_time));
            if session.stream.as_ref().is_some_and(|it| it.has_stood_since(since)) {
                self.send_on_if_quicker(net, link, Waiter::Drain { records, wait });
            }
        }
    }

    pub(super) fn review_custodian(&mut self, net: &mut Sockets, link: LinkId) {
        if self.sessions.sending_on.is_slow() {
            self.send_on_if_quicker(net, link, Waiter::Anyone);
        }
    }

    fn send_on_if_quicker(&mut self, net: &mut Sockets, link: LinkId, waiter: Waiter) -> bool {
        let Some(session) = self.sessions.all.get(&link) else { return false };
        let served = session.served().filter(|_| self.sessions.sending_on.moves < MOVES_A_TICK);
        let Some((device, partition)) = served else { return false };
        let Some(peer) = self.quicker_custodian(partition, session.move_time, waiter) else { return false };
        let (written, left) = self.fence.progress(net, link);
        let waits_for_own_link = written.saturating_sub(left + net.backlog(link) as u64) > UNSENT_BYTES_MAX
            || session.stream.is_some() && self.fence.credit_left(link) == 0;
        let records = if let Waiter::Drain { records, .. } = waiter { records } else { 0 };
        let is_sent = !waits_for_own_link && self.send_on(net, link, device, (peer, records));
        self.sessions.sending_on.moves += u32::from(is_sent);
        is_sent
    }

    fn send_on(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        device: DeviceId,
        (peer, records): (RelayId, u32),
    ) -> bool {
        let is_allowed = self.sessions.sending_on.allow(device, self.view.now);
        if is_allowed {
            tracing::debug!("a device is sent on to a quicker custodian");
            *self.sessions.sending_on.records_moved.entry(peer).or_default() += records;
            let quicker = self.view.layout.members.get(&peer).map(|it| it.key.to_bytes()).unwrap_or_default();
            self.dismiss(
                net,
                link,
                pb::Dismissal { reason: Reason::Busy.into(), quicker, ..Default::default() },
            );
        }
        is_allowed
    }
}
