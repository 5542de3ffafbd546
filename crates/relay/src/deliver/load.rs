//! What a relay does about more drains than its disk or its thread can serve: it calls them in turn, bounds its memory,
//! and tells those that wait, and its operators.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, LinkId, pb};

use super::overload::TELL_INTERVAL;
use super::{Delivering, Sessions};
use crate::fence::Sockets;

/// Well within the 0.9 s after which a device leaves a relay that sends it nothing but pongs.
pub(super) const BUSY_INTERVAL: Duration = Duration::from_millis(250);
/// From here, devices are asked for seconds of patience. Thousands that ping, and are told to stay, would slow the line.
const LONG_LINE: Duration = Duration::from_secs(1);
/// A disk that does fewer reads in that time is sick, not busy, and devices should try another custodian.
const READS_MIN: u64 = 8;
/// With this much read or queued ahead in all, every stream gets the smallest window.
const AHEAD_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Load {
    /// In the last round through all sessions, and what has been added since.
    ahead_bytes: usize,
    longest_wait: Duration,
    /// When the disk's work was last counted, and the count.
    counted: (BootTime, u64),
    round: Tally,
}

/// What the present round has found.
#[derive(Default)]
struct Tally {
    ahead_bytes: usize,
    longest_wait: Duration,
    /// Whether it tells the devices that wait to stay.
    tells: bool,
}

impl Load {
    fn is_time_to_tell(&mut self, now: BootTime, work_done: u64, waits_for_thread: bool) -> bool {
        now - self.counted.0 >= BUSY_INTERVAL
            && (work_done - std::mem::replace(&mut self.counted, (now, work_done)).1 >= READS_MIN
                || waits_for_thread)
    }

    pub(super) fn end_round(&mut self) {
        (self.ahead_bytes, self.longest_wait) = (self.round.ahead_bytes, self.round.longest_wait);
    }

    pub(super) fn add(&mut self, bytes: usize) {
        self.ahead_bytes += bytes;
    }

    pub(super) fn is_short_of_memory(&self) -> bool {
        self.ahead_bytes >= AHEAD_BYTES_MAX
    }
}

impl Sessions {
    pub(crate) fn drains_waiting(&self) -> usize {
        self.line.len()
    }

    pub(crate) fn begin_serving(&mut self, net: &Sockets, now: BootTime) {
        self.line.begin_turn(now, net.is_backed_up());
    }

    pub(crate) fn line_waits_for_turn(&self) -> bool {
        !self.line.is_empty() && !self.line.has_time()
    }

    /// The longest that a device has now been getting nothing, because of the line or the disk.
    pub(crate) fn longest_wait(&self) -> Duration {
        self.load.longest_wait
    }
}

impl Delivering<'_> {
    /// The next in line, if the turn and the disk have room for it.
    pub(crate) fn call_drain(&mut self) -> Option<LinkId> {
        let line = &self.sessions.line;
        let has_room = !line.is_empty() && line.has_time() && self.custody.mail_mut().has_room_to_drain();
        has_room.then(|| self.sessions.line.call_next(self.view.now))?
    }

    pub(super) fn begin_load_round(&mut self) {
        let (now, load) = (self.view.now, &mut self.sessions.load);
        let reads = self.custody.store().read_load();
        let waits_for_thread = reads.unfinished == 0 && !self.sessions.line.is_empty();
        load.round =
            Tally { tells: load.is_time_to_tell(now, reads.work_done, waits_for_thread), ..Tally::default() };
        self.sessions.line.forget_old_tickets(now);
    }

    pub(super) fn review_load(&mut self, net: &mut Sockets, link: LinkId) {
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        let Some(stream) = &mut session.stream else { return };
        let (now, is_long) = (self.view.now, self.sessions.load.longest_wait >= LONG_LINE);
        let round = &mut self.sessions.load.round;
        round.ahead_bytes += stream.ahead_bytes(net, link);
        if !stream.waits_for_disk() && !session.reminders.is_reading() || net.backlog(link) > 0 {
            stream.waiting_since = None;
            return;
        }
        let wait = now - *stream.waiting_since.get_or_insert(now);
        round.longest_wait = round.longest_wait.max(wait);
        if round.tells && wait >= BUSY_INTERVAL / 2 && now >= session.tell_to_stay_at {
            if is_long {
                session.tell_to_stay_at = now + TELL_INTERVAL;
            }
            self.fence.tell(
                net,
                link,
                ToDevice::Answers(pb::Answers { is_behind: is_long, ..Default::default() }),
            );
        }
    }
}
