//! A busy relay holds back the third copy of a bundle whose recipient is collecting. Most are acknowledged
//! within moments, and then the third custodian never has to receive or write them.

use std::collections::VecDeque;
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
/// The second copy never goes to a peer that is more than this farther than the other.
const DETOUR_MAX: Duration = Duration::from_millis(20);

struct Held {
    due: BootTime,
    peer: RelayId,
    acceptance: u64,
    envelope: Envelope,
    body: Bytes,
    received_at: TimeBounds,
}

#[derive(Default)]
pub(super) struct ThirdCopies(VecDeque<Held>);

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
        let mut co_custodians = self
            .view
            .co_custodians(partition)
            .map(|co_custodian| Some((co_custodian, self.peers.distance(co_custodian)?)));
        let (one, other) = (co_custodians.next()??, co_custodians.next()??);
        let prefers_one = collector == one.0 || (collector != other.0 && grant.0[0].is_multiple_of(2));
        let (second, third) = if prefers_one { (one, other) } else { (other, one) };
        (second.1 <= third.1 + DETOUR_MAX).then_some(third.0)
    }

    pub(super) fn hold_third_copy(
        &mut self,
        peer: RelayId,
        acceptance: u64,
        envelope: &Envelope,
        arrival: &Arrival,
    ) {
        let (due, received_at) = (self.view.now + HOLD_TIME, arrival.received_at);
        let held = Held {
            due,
            peer,
            acceptance,
            envelope: envelope.clone(),
            body: arrival.body.clone(),
            received_at,
        };
        self.accepts.third_copies.0.push_back(held);
    }

    /// Sends the copies whose time is up, unless the bundle is both stored and acknowledged.
    pub(crate) fn send_third_copies(&mut self, net: &mut Sockets) {
        while let Some(held) = self.accepts.third_copies.0.pop_front_if(|held| held.due <= self.view.now) {
            let header = held.envelope.header();
            let queue = self.custody.directory.queue(header.grant);
            match queue.filter(|queue| !queue.is_acknowledged(&header.place)) {
                Some(_) => _ = self.accepts.ends.entry(header.grant).and_modify(|ends| ends.collector = None),
                None if self.accepts.quorum.is_open(held.acceptance) => {}
                None => continue,
            }
            let mut batches = Vec::new();
            Batch::add(&mut batches, held.peer, false, &held.envelope, Some(held.acceptance));
            self.send_copies(
                net,
                batches,
                &Arrival { body: &held.body, shared: false, received_at: held.received_at, repeat: false },
            );
        }
    }
}
