//! Which sessions a tick looks at. Most only wait for mail, and are looked at once a second.

use std::time::Duration;

use postern_wire::limits::{DEVICE_SILENCE_MAX, HANDSHAKE_TIME_MAX};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, DeviceId, IdMap, IdSet, LinkId, Partition};

use super::session::Session;
use super::stream::Stream;
use super::{Delivering, Sessions};
use crate::fence::Sockets;
use crate::work;

/// With 40,000 sessions a round takes half a second, so those that wait for the disk still hear of it in time.
const REVIEWS_A_TICK: usize = 4_096;
const SETTLED_INTERVAL: Duration = Duration::from_secs(1);
/// While a peer is down, the search goes through all partitions. What it finds has been so for a second or more.
const TROUBLE_SEARCH_INTERVAL: Duration = Duration::from_millis(250);
const AT_ONCE: BootTime = BootTime(Duration::ZERO);

#[derive(Default)]
pub(super) struct Reviews {
    /// Apart from the sessions, so that finding those that are due touches no others.
    due: IdMap<LinkId, BootTime>,
    /// What is left of the present round.
    left: Vec<LinkId>,
    /// The last revocation for which all were looked at.
    revocation: u64,
    /// The partitions whose sessions the present round wakes.
    troubled: IdSet<Partition>,
    search_at: BootTime,
}

impl Reviews {
    pub(super) fn hasten(&mut self, link: LinkId) {
        self.due.insert(link, AT_ONCE);
    }

    pub(super) fn is_settled(&self, link: LinkId) -> bool {
        self.due.get(&link).is_some_and(|due| *due > AT_ONCE)
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.due.remove(&link);
    }
}

impl Session {
    /// Whether it waits for nothing but mail.
    fn is_settled(&self) -> bool {
        self.served().is_some()
            && self.reminders.is_idle()
            && self.unsent_papers.is_empty()
            && self.request.as_ref().is_none_or(|request| request.is_met())
            && self.stream.as_ref().is_none_or(Stream::is_idle)
    }
}

impl Sessions {
    pub(crate) fn review_soon(&mut self, device: DeviceId) {
        self.by_device.get(&device).into_iter().flatten().for_each(|link| self.reviews.hasten(*link));
    }

    pub(super) fn review_unless_settled(&mut self, link: LinkId) {
        if self.all.get(&link).is_some_and(|session| !session.is_settled()) {
            self.reviews.hasten(link);
        }
    }
}

impl Delivering<'_> {
    pub(super) fn review_some(&mut self, net: &mut Sockets) {
        let (now, is_closed) = (self.view.now, self.view.gate.open(self.view.now).is_err());
        if self.sessions.reviews.left.is_empty() {
            self.begin_reviews(is_closed);
        }
        let left = &mut self.sessions.reviews.left;
        for link in work::counted(left.split_off(left.len().saturating_sub(REVIEWS_A_TICK)).into_iter()) {
            self.review_custodian(net, link);
            if self.sessions.is_behind(now) {
                self.tell_to_stay(net, link);
            }
            self.review_load(net, link);
            self.pass_on_formats(link);
            self.review(net, link, is_closed);
        }
        if self.sessions.reviews.left.is_empty() {
            self.sessions.load.end_round();
        }
    }

    fn begin_reviews(&mut self, is_closed: bool) {
        let (now, revocation) = (self.view.now, self.view.gate.revocations.number());
        self.sessions.reviews.troubled.clear();
        if !is_closed && now >= self.sessions.reviews.search_at {
            self.sessions.reviews.troubled = self.troubled_partitions();
            self.sessions.reviews.search_at = now + TROUBLE_SEARCH_INTERVAL;
        }
        let concerns_all = std::mem::replace(&mut self.sessions.reviews.revocation, revocation) != revocation
            || is_closed
            || !self.sessions.reviews.troubled.is_empty()
            || self.sessions.is_behind(now)
            || self.sessions.sending_on.is_slow();
        let Reviews { due, left, .. } = &mut self.sessions.reviews;
        left.extend(due.iter().filter(|(_, at)| concerns_all || **at <= now).map(|(link, _)| *link));
        self.sessions.cutoffs.forget_old(now);
        self.sessions.leads.forget_old(now);
        self.begin_load_round();
    }

    /// Ends a session that is silent, and wakes one that waits for time to pass.
    fn review(&mut self, net: &mut Sockets, link: LinkId, is_closed: bool) {
        let (now, Some(session)) = (self.view.now, self.sessions.all.get_mut(&link)) else { return };
        let patience = if session.served().is_some() { DEVICE_SILENCE_MAX } else { HANDSHAKE_TIME_MAX };
        // On the slowest links one chunk can take that long to arrive.
        let is_uploading =
            || session.served().is_some() && net.heard_at(link).is_some_and(|at| now - at < patience);
        if now - session.heard_at >= patience && !is_uploading() {
            return self.reset(net, link);
        }
        let Some((device, partition)) = session.served() else { return };
        if session.beats.take_due(now, self.fence.quiet_since(link)) {
            self.fence.tell(net, link, ToDevice::Beat(true));
        }
        let due =
            if session.is_settled() && net.backlog(link) == 0 { now + SETTLED_INTERVAL } else { AT_ONCE };
        let beat_at = session.beats.next_at(self.fence.quiet_since(link));
        self.sessions.reviews.due.insert(link, beat_at.map_or(due, |at| at.min(due)));

        let has_trouble = is_closed
            || self.sessions.reviews.troubled.contains(&partition)
            || self.view.gate.revocations.is_device_suspended(device);
        // The line calls a session that waits for nothing else.
        let is_in_line = session.stream.as_ref().is_some_and(Stream::only_waits_in_line);
        let is_waiting = session
            .request
            .as_ref()
            .is_some_and(|it| has_trouble || !(it.is_met() || is_in_line && it.is_compared()));
        let has_work = |stream: &mut Stream| {
            stream.unshare_old(now);
            stream.follow_cancellations(device, self.custody)
                | stream.retry_blocked(now)
                | stream.files.is_review_due(now)
        };
        if session.stream.as_mut().is_some_and(has_work) || is_waiting || session.awaits_slips_since.is_some()
        {
            self.sessions.wake(link);
        }
    }
}
