//! Decides which link is read next, so that no crowd of devices can hold up a lease or a peer.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::{BootTime, LinkId, Service};

/// What each class may use of a turn, the node's work on its frames included.
pub(crate) const SLICE: Duration = Duration::from_millis(2);
/// Peers bring work that has begun, so they get more. But a whole read would take a starved thread a second.
const NODE_VISIT_MAX: Duration = Duration::from_millis(10);

/// In the order of service.
#[derive(Clone, Copy)]
pub(crate) enum Class {
    Lease,
    Node,
    /// Devices that answer for a whole fleet's mail. With one visit a round of that fleet, their receipts would fall
    /// seconds behind, and with those the credits for more.
    Hub,
    /// Other devices, and operators.
    Public,
    /// The rest are not trusted yet, and a storm of them must not stall those who are in. These have shown
    /// a good pass or knock, or ask for one of the authority's own services.
    Known,
    /// The listener, and callers whose first message is yet to be looked at.
    Door,
    Stranger,
}

const CLASSES: usize = Class::Stranger as usize + 1;

impl Class {
    pub(crate) fn of(service: Option<Service>) -> Self {
        match service {
            Some(Service::Lease) => Self::Lease,
            Some(Service::Peer | Service::Feed | Service::Raft | Service::Detour) => Self::Node,
            Some(Service::Device | Service::Admin) => Self::Public,
            None => Self::Stranger,
        }
    }
}

/// Round robin within each class. A link has at most one visit a turn.
#[derive(Default)]
pub(crate) struct Schedule {
    /// Each with the start of the first turn in which it could have been visited.
    queues: [VecDeque<(LinkId, Option<BootTime>)>; CLASSES],
    visits_left: [usize; CLASSES],
    slice_ends: [Option<BootTime>; CLASSES],
    /// When the last link was given out.
    visit_began: BootTime,
}

impl Schedule {
    pub(crate) fn push(&mut self, class: Class, link: LinkId) {
        self.queues[class as usize].push_back((link, None));
    }

    /// For a link that could not be read when its turn came.
    pub(crate) fn push_first(&mut self, class: Class, link: LinkId) {
        let queue = &mut self.queues[class as usize];
        queue.push_front((link, queue.front().and_then(|(_, since)| *since)));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Anyone can fill the other queues.
    pub(crate) fn has_known_left(&self) -> bool {
        self.queues[..Class::Door as usize].iter().any(|queue| !queue.is_empty())
    }

    /// Since when the first in line has waited.
    pub(crate) fn oldest(&self, class: Class) -> Option<BootTime> {
        self.queues[class as usize].front()?.1
    }

    pub(crate) fn begin_turn(&mut self, now: BootTime) {
        for queue in &mut self.queues {
            let newcomers = queue.iter_mut().rev().take_while(|(_, since)| since.is_none());
            newcomers.for_each(|(_, since)| *since = Some(now));
        }
        self.visits_left = self.queues.each_ref().map(VecDeque::len);
        self.slice_ends = [None; CLASSES];
    }

    pub(crate) fn next(&mut self, now: BootTime) -> Option<LinkId> {
        let class = (0..self.queues.len()).find(|&class| {
            self.visits_left[class] > 0 && now < *self.slice_ends[class].get_or_insert(now + SLICE)
        })?;
        self.visits_left[class] -= 1;
        self.visit_began = now;
        Some(self.queues[class].pop_front()?.0)
    }

    /// Whether the present visit has taken a whole slice by itself. To cut a shorter one would send an honest
    /// caller's Hello to the back of the line, only because its handshake came last in a slice.
    pub(crate) fn is_visit_overlong(&self, class: Class, now: BootTime) -> bool {
        match class {
            Class::Lease => false,
            Class::Node => now - self.visit_began >= NODE_VISIT_MAX,
            _ => now - self.visit_began >= SLICE,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_goes_ahead_of_a_crowd_and_the_crowd_keeps_its_order() {
        let mut schedule = Schedule::default();
        (0..1_000).for_each(|link| schedule.push(Class::Public, LinkId(link)));
        let mut now = BootTime::default();
        for turn in 0..3 {
            schedule.push(Class::Node, LinkId(5_000));
            schedule.push(Class::Lease, LinkId(6_000));
            schedule.begin_turn(now);
            let mut served = Vec::new();
            while let Some(LinkId(link)) = schedule.next(now) {
                served.push(link);
                now = now + SLICE / 2;
            }
            assert_eq!(served, [6_000, 5_000, 2 * turn, 2 * turn + 1]);
            assert_eq!(schedule.oldest(Class::Public), Some(BootTime::default()));
        }
    }
}
