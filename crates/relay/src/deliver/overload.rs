//! What a relay does about more work than its thread can do.
//!
//! The event loop reads devices in turn, after peers, so work that has begun is finished and senders are slowed by their
//! own windows. What must not happen is that phones take the wait for a failure: each would redial, greet and submit
//! everything again, at a relay that is no better off. So they are told to stay, unless one of their other custodians has
//! time to spare.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, LinkId, pb};

use super::{Delivering, Sessions};
use crate::fence::Sockets;

/// Half of a device's least patience.
const BEHIND_FROM: Duration = Duration::from_millis(100);
const BEHIND_FOR: Duration = Duration::from_secs(2);
/// Operators hear of it once the relay has been behind for this much longer than not.
const OVERLOADED_AFTER: Duration = Duration::from_secs(2);
/// One long pause is no overload.
const STEP_MAX: Duration = Duration::from_millis(500);
/// How often a device is told, while it waits or has just been heard.
pub(super) const TELL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Overload {
    delay: Duration,
    measured_at: BootTime,
    behind_until: BootTime,
    excess: Duration,
}

impl Overload {
    pub(super) fn measure(&mut self, now: BootTime, delay: Duration) {
        let step = (now - std::mem::replace(&mut self.measured_at, now)).min(STEP_MAX);
        if delay >= BEHIND_FROM {
            (self.delay, self.behind_until) = (delay, now + BEHIND_FOR);
            self.excess = (self.excess + step).min(2 * OVERLOADED_AFTER);
        } else {
            self.excess = self.excess.saturating_sub(step);
        }
    }
}

impl Sessions {
    pub(crate) fn is_behind(&self, now: BootTime) -> bool {
        now < self.overload.behind_until
    }

    /// How long frames wait for this relay's thread, if that has lasted.
    pub(crate) fn overload(&self) -> Option<Duration> {
        (self.overload.excess >= OVERLOADED_AFTER).then_some(self.overload.delay)
    }
}

impl Delivering<'_> {
    pub(super) fn tell_to_stay(&mut self, net: &mut Sockets, link: LinkId) {
        let now = self.view.now;
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        let Some((_, partition)) = session.served().filter(|_| now >= session.tell_to_stay_at) else {
            return;
        };
        let may_be_waiting = now - session.heard_at < TELL_INTERVAL
            || session.request.as_ref().is_some_and(|request| !request.is_met())
            || net.has_unread(link);
        let peers = || self.view.co_custodians(partition);
        // A relay that is cut off is of no use, however much it has to do.
        let is_as_good_as_any = || {
            peers().any(|peer| self.peers.is_ready(peer))
                && !peers().any(|peer| self.peers.has_slack(peer, now))
        };
        if may_be_waiting && net.backlog(link) == 0 && is_as_good_as_any() {
            session.tell_to_stay_at = now + TELL_INTERVAL;
            self.fence.tell(
                net,
                link,
                ToDevice::Answers(pb::Answers { is_behind: true, ..Default::default() }),
            );
        }
    }
}
