//! A busy relay holds back the third copy of a bundle whose recipient is collecting. Most are acknowledged
//! within moments, and then the third custodian never has to receive or write them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{BootTime, Envelope, GrantId, Partition, RelayId, TimeBounds};

use super::Accepting;
use super::keep::Batch;
use crate::custody::Arrival;
use crate::fence::Sockets;

const HOLD_TIME: Duration = Duration::from_millis(400);
const HELD_MAX: usize = 32_768;
/// With fewer accepts under way, copying to both peers costs little and hides a slow one.
const BUSY_ACCEPTS: usize = 16;
/// Holding a copy back may be expected to slow an accept by this much.
const DETOUR_MAX: Duration = Duration::from_millis(20);

struct Held {
    until: BootTime,
    peer: RelayId,
    envelope: Envelope,
    body: Bytes,
    received_at: TimeBounds,
    from_member: bool,
}

/// By when each is next looked at, and its acceptance.
#[derive(Default)]
pub(super) struct ThirdCopies(BTreeMap<(BootTime, u64), Held>);

impl Accepting<'_> {
    /// The custodian whose copy can wait, if any.
    pub(super) fn spared_co_custodian(
        &self,
        partition: Partition,
        grant: GrantId,
        arrival: &Arrival,
    ) -> Option<RelayId> {
        let is_plain = !arrival.shared && !arrival.repeat && !arrival.body.is_empty();
        if !is_plain
            || self.accepts.quorum.under_way() < BUSY_ACCEPTS
            || self.accepts.third_copies.0.len() >= HELD_MAX
        {
            return None;
        }
        let collector = self.accepts.ends.get(&grant)?.collector?;
        let (quorum, now) = (&self.accepts.quorum, self.view.now);
        let own = quorum.own_fsync_time(now)?;
        let mut co_custodians = self.view.co_custodians(partition).map(|peer| {
            self.peers.distance(peer)?;
            Some((peer, quorum.fsync_time(peer, now)?))
        });
        let (one, other) = (co_custodians.next()??, co_custodians.next()??);
        let mut choices = [(one, other), (other, one)];
        choices.rotate_left(usize::from(grant.0[0] % 2));
        let (_, (third, _)) = choices.into_iter().find(|((_, second), (third, spare))| {
            *third != collector && own.max(*second) <= own.min(*second).max(*spare) + DETOUR_MAX
        })?;
        Some(third)
    }

    pub(super) fn hold_third_copy(
        &mut self,
        peer: RelayId,
        acceptance: u64,
        envelope: &Envelope,
        arrival: &Arrival,
    ) {
        let (quorum, now) = (&self.accepts.quorum, self.view.now);
        let partition = self.custody.directory().edge(envelope.header().grant).map(|edge| edge.partition);
        let others = partition.into_iter().flat_map(|partition| self.view.co_custodians(partition));
        let times = others.filter(|other| *other != peer).map(|second| quorum.fsync_time(second, now));
        let expected = times.fold(quorum.own_fsync_time(now), Option::max).unwrap_or_default();
        let hedge_at = now + (expected + expected / 4 + DETOUR_MAX).min(HOLD_TIME);
        let held = Held {
            until: now + HOLD_TIME,
            peer,
            envelope: envelope.clone(),
            body: arrival.body.clone(),
            received_at: arrival.received_at,
            from_member: arrival.from_member,
        };
        self.accepts.third_copies.0.insert((hedge_at, acceptance), held);
    }

    /// Sends the copies of bundles that are late in being stored, or whose receipt has not come in time.
    pub(crate) fn send_third_copies(&mut self, net: &mut Sockets) {
        let now = self.view.now;
        while let Some(due) = self.accepts.third_copies.0.first_entry().filter(|held| held.key().0 <= now) {
            let ((_, acceptance), held) = due.remove_entry();
            let header = held.envelope.header();
            if !self.accepts.quorum.is_open(acceptance) {
                let queue = self.custody.directory().queue(header.grant);
                if queue.is_none_or(|queue| queue.is_acknowledged(&header.place)) {
                    continue;
                } else if now < held.until {
                    self.accepts.third_copies.0.insert((held.until, acceptance), held);
                    continue;
                }
                self.accepts.ends.entry(header.grant).and_modify(|ends| ends.collector = None);
            }
            let mut batches = Vec::new();
            Batch::add(&mut batches, held.peer, false, &held.envelope, Some(acceptance));
            self.send_copies(
                net,
                batches,
                &Arrival {
                    body: &held.body,
                    shared: false,
                    received_at: held.received_at,
                    repeat: false,
                    from_member: held.from_member,
                },
            );
        }
    }
}
