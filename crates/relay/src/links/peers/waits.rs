//! How long a peer keeps others waiting, and how long this relay keeps its peers.
//!
//! A relay cannot see how old the frames are that it has yet to read, and it may answer phones at once while their mail
//! lies in a peer's link for a minute. But the peer's ping lies there too. So each pong says how late the asker is.

use std::time::Duration;

use postern_wire::{BootTime, RelayId, pb};

use super::{CLOGGED_FROM, Outbound, Peers, SUSPECT_AFTER};

/// A link is pinged this often while it carries at least so many requests, or this relay has to choose among its peers.
const EAGER_PING_INTERVAL: Duration = Duration::from_millis(200);
const EAGER_REQUESTS: u32 = 32;
/// A longer route is taken for distance after this many times the difference.
const DISTANCE_INERTIA: u32 = 100;
/// Forwarded mail goes round a peer whose pong is this late. A way through another zone has less to gain.
const SLOW_FROM_IN_ZONE: Duration = Duration::from_millis(200);
const SLOW_FROM_ABROAD: Duration = Duration::from_millis(500);
/// A slow peer is quick again as soon as it is spared, so it is spared for this much longer.
const SLOW_FOR: Duration = Duration::from_secs(5);

/// What reaches a relay now would wait so long.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Waits {
    /// Any frame.
    pub(crate) live: Duration,
    /// A long mailbox.
    pub(crate) line: Duration,
    /// What each further record in line adds to that.
    pub(crate) record: Duration,
}

impl From<Waits> for pb::Waits {
    fn from(Waits { live, line, record }: Waits) -> Self {
        let record_ns = record.as_nanos().try_into().unwrap_or(u32::MAX);
        Self { live_ms: live.as_millis() as u32, line_ms: line.as_millis() as u32, record_ns }
    }
}

impl From<pb::Waits> for Waits {
    fn from(pb::Waits { live_ms, line_ms, record_ns }: pb::Waits) -> Self {
        let ms = |ms: u32| Duration::from_millis(ms.into());
        Self { live: ms(live_ms), line: ms(line_ms), record: Duration::from_nanos(record_ns.into()) }
    }
}

#[derive(Default)]
pub(super) struct Timing {
    /// What distance explains of a ping's time, and when that was last measured.
    quickest: Option<(Duration, BootTime)>,
    /// The peer's own, if it releases mail.
    told: Option<Waits>,
    /// How late the peer has found this relay.
    own_lateness: Duration,
    pub(super) requests_since_ping: u32,
    slow_until: BootTime,
}

impl Timing {
    pub(super) fn take_pong(&mut self, now: BootTime, took: Duration, pong: &pb::Pong) {
        let known = self.quickest.map_or(took, |(known, at)| known + (now - at) / DISTANCE_INERTIA);
        self.quickest = Some((took.min(known).min(CLOGGED_FROM), now));
        self.told = pong.waits.map(Waits::from).or(pong.has_slack.then(Waits::default));
        self.own_lateness = Duration::from_millis(pong.asker_late_ms.into());
    }

    fn beyond_distance(&self, took: Duration) -> Duration {
        self.quickest.map_or(Duration::ZERO, |(distance, _)| took.saturating_sub(distance))
    }
}

impl Outbound {
    fn unanswered_for(&self, now: BootTime) -> Duration {
        if self.awaits_pong { now - self.pinged_at } else { Duration::ZERO }
    }

    /// By its last ping or the present one.
    fn ping_lateness(&self, now: BootTime) -> Duration {
        self.timing.beyond_distance(self.pings[0].max(self.unanswered_for(now)))
    }

    pub(super) fn is_worth_timing(&self, now: BootTime, is_choosing: bool) -> bool {
        (is_choosing || self.timing.requests_since_ping >= EAGER_REQUESTS)
            && now - self.pinged_at >= EAGER_PING_INTERVAL
    }
}

impl Peers {
    /// `own_delay` lengthens a ping on its way out and back.
    pub(crate) fn lateness(&self, relay: RelayId, now: BootTime, own_delay: Duration) -> Duration {
        self.outbound(relay)
            .map_or(Duration::ZERO, |link| link.ping_lateness(now))
            .saturating_sub(2 * own_delay)
    }

    /// What two co-custodians agree on. With one alone, the fault may be that peer's or its link's.
    ///
    /// A relay that `is_starved` also writes late, and its copies then wait where no peer can see them. Its pings wait
    /// there too.
    pub(crate) fn own_lateness(&self, now: BootTime, is_starved: bool) -> Duration {
        let links = self.all.values().filter(|it| it.is_co_custodian).filter_map(|it| it.link.as_ref());
        let keep_two_longest = |[first, second]: [Duration; 2], link: &Outbound| {
            let is_heard = link.overdue(now) < SUSPECT_AFTER;
            let in_writing = if is_starved && is_heard { link.ping_lateness(now) } else { Duration::ZERO };
            let late = link.timing.own_lateness.max(in_writing);
            [first.max(late), second.max(first.min(late))]
        };
        links.fold([Duration::ZERO; 2], keep_two_longest)[1]
    }

    /// By its last pong, if it could serve a phone.
    pub(crate) fn waits(&self, relay: RelayId, now: BootTime) -> Option<Waits> {
        let link = self.outbound(relay).filter(|link| !link.is_blank && !link.is_refusing)?;
        link.timing.told.filter(|_| self.is_healthy(relay, now))
    }

    /// Of all co-custodians.
    pub(crate) fn shortest_line(&self, now: BootTime) -> Option<Duration> {
        let co_custodians = self.all.iter().filter(|(_, peer)| peer.is_co_custodian);
        co_custodians.filter_map(|(relay, _)| Some(self.waits(*relay, now)?.line)).min()
    }

    pub(crate) fn is_slow(&self, relay: RelayId, now: BootTime) -> bool {
        self.outbound(relay).is_some_and(|link| now < link.timing.slow_until)
    }

    /// Returns the peers that have only now turned slow.
    pub(crate) fn find_slow(&mut self, now: BootTime, own_delay: Duration) -> Vec<RelayId> {
        let links = self.all.iter_mut().filter_map(|(relay, peer)| Some((*relay, peer.link.as_mut()?)));
        let has_turned_slow = |(relay, link): (RelayId, &mut Outbound)| {
            let slow_from = if link.is_in_zone { SLOW_FROM_IN_ZONE } else { SLOW_FROM_ABROAD };
            let is_slow = link.timing.beyond_distance(link.unanswered_for(now)) >= slow_from + 2 * own_delay;
            (is_slow && std::mem::replace(&mut link.timing.slow_until, now + SLOW_FOR) <= now)
                .then_some(relay)
        };
        links.filter_map(has_turned_slow).collect()
    }

    /// While this relay keeps phones waiting, it asks its co-custodians more often how they are doing.
    pub(crate) fn set_choosing(&mut self, is_choosing: bool) {
        self.is_choosing = is_choosing;
    }
}
