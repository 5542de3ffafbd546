//! What a relay does about more drains than its disk can serve: it calls them in turn, bounds its memory,
//! and tells those that wait, and its operators.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, pb};

use super::{Delivering, Sessions};
use crate::fence::Sockets;

/// Well within the 0.9 s after which a device leaves a relay that sends it nothing but pongs.
const BUSY_INTERVAL: Duration = Duration::from_millis(300);
/// A disk that holds a read for this long is sick, not busy, and devices should try another custodian.
const READ_DELAY_MAX: Duration = Duration::from_millis(500);
/// With this much read or queued ahead in all, every stream gets the smallest window.
const AHEAD_BYTES_MAX: usize = 32 << 20;

/// As of the last tick.
#[derive(Default)]
pub(super) struct Load {
    /// Also what has been added since.
    ahead_bytes: usize,
    longest_wait: Duration,
}

impl Load {
    pub(super) fn add(&mut self, bytes: usize) {
        self.ahead_bytes += bytes;
    }

    pub(super) fn is_short_of_memory(&self) -> bool {
        self.ahead_bytes >= AHEAD_BYTES_MAX
    }
}

/// One stream's wait for the disk.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    since: BootTime,
    told_at: BootTime,
}

impl Sessions {
    pub(crate) fn drains_waiting(&self) -> usize {
        self.line.len()
    }

    /// The longest that a device has now been getting nothing, because of the disk.
    pub(crate) fn longest_wait(&self) -> Duration {
        self.load.longest_wait
    }
}

impl Delivering<'_> {
    pub(super) fn call_drains(&mut self, net: &mut Sockets) {
        while !self.sessions.line.is_empty()
            && self.custody.store.has_room_to_drain()
            && let Some(link) = self.sessions.line.call_next(self.view.now)
        {
            self.serve(net, link, true);
        }
    }

    pub(super) fn review_load(&mut self, net: &mut Sockets) {
        let (now, mut load) = (self.view.now, Load::default());
        let is_disk_sound = self.custody.store.read_load().delay < READ_DELAY_MAX;
        for (link, session) in &mut self.sessions.all {
            let Some(stream) = &mut session.stream else { continue };
            load.add(stream.ahead_bytes(net, *link));
            if !stream.waits_for_disk() && !session.reminders.is_reading() || net.backlog(*link) > 0 {
                stream.wait = None;
                continue;
            }
            let wait = stream.wait.get_or_insert(Wait { since: now, told_at: now });
            load.longest_wait = load.longest_wait.max(now - wait.since);
            if is_disk_sound && now - wait.told_at >= BUSY_INTERVAL {
                wait.told_at = now;
                self.fence.tell(net, *link, ToDevice::Answers(pb::Answers::default()));
            }
        }
        self.sessions.load = load;
        self.sessions.line.forget_old_tickets(now);
    }
}
