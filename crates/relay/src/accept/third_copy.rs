//! A busy relay holds back the third copy of a bundle whose recipient is collecting. Most are acknowledged
//! within moments, and then the third custodian never has to receive or write them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::Ground;
use postern_wire::{BootTime, Envelope, GrantId, Partition, RelayId, TimeBounds};

use super::Accepting;
use super::keep::{Batch, Batches};
use crate::custody::Arrival;
use crate::fence::Sockets;

const HOLD_TIME: Duration = Duration::from_millis(400);
const HELD_MAX: usize = 32_768;
/// With fewer accepts under way and no crowd, copying to both peers costs little and hides a slow one.
const BUSY_ACCEPTS: usize = 16;
/// Holding a copy back may be expected to slow an accept by this much.
const DETOUR_MAX: Duration = Duration::from_millis(20);

struct Held {
    peer: RelayId,
    envelope: Envelope,
    body: Bytes,
    received_at: TimeBounds,
    ground: Ground,
}

#[derive(Default)]
pub(super) struct ThirdCopies {
    /// Each with the end of its hold, and its acceptance. Both rise. `None` once it has been sent.
    held: VecDeque<(BootTime, u64, Option<Held>)>,
    /// When each acceptance is late.
    hedges: BinaryHeap<Reverse<(BootTime, u64)>>,
}

impl ThirdCopies {
    fn take(&mut self, acceptance: u64) -> Option<Held> {
        let index = self.held.binary_search_by_key(&acceptance, |(_, number, _)| *number).ok()?;
        self.held[index].2.take()
    }
}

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
            || self.accepts.quorum.under_way() < BUSY_ACCEPTS && !self.accepts.is_crowded
            || self.accepts.third_copies.held.len() >= HELD_MAX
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
            peer,
            envelope: envelope.clone(),
            body: arrival.body.clone(),
            received_at: arrival.received_at,
            ground: arrival.ground,
        };
        self.accepts.third_copies.held.push_back((now + HOLD_TIME, acceptance, Some(held)));
        self.accepts.third_copies.hedges.push(Reverse((hedge_at, acceptance)));
    }

    /// Sends the copies of bundles that are late in being stored, or whose receipt has not come in time.
    pub(crate) fn send_third_copies(&mut self, net: &mut Sockets) {
        let now = self.view.now;
        while let Some(&Reverse((at, acceptance))) = self.accepts.third_copies.hedges.peek()
            && at <= now
        {
            self.accepts.third_copies.hedges.pop();
            if self.accepts.quorum.is_open(acceptance)
                && let Some(held) = self.accepts.third_copies.take(acceptance)
            {
                self.send_third_copy(net, acceptance, &held);
            }
        }
        let ended = self.accepts.third_copies.held.iter().take_while(|(until, ..)| *until <= now);
        self.custody
            .directory()
            .warm(ended.filter_map(|(.., it)| Some(it.as_ref()?.envelope.header().grant)));
        while let Some((_, acceptance, held)) =
            self.accepts.third_copies.held.pop_front_if(|(until, ..)| *until <= now)
        {
            let Some(held) = held else { continue };
            let header = held.envelope.header();
            if self
                .custody
                .directory()
                .queue(header.grant)
                .is_some_and(|it| !it.is_acknowledged(&header.place))
            {
                self.accepts.ends.entry(header.grant).and_modify(|ends| ends.collector = None);
                self.send_third_copy(net, acceptance, &held);
            }
        }
        if self.accepts.third_copies.held.is_empty() {
            self.accepts.third_copies = ThirdCopies::default();
        }
    }

    fn send_third_copy(&mut self, net: &mut Sockets, acceptance: u64, held: &Held) {
        let Held { peer, ref envelope, ref body, received_at, ground } = *held;
        let mut batches = Batches::new();
        Batch::add(&mut batches, (peer, false, ground), envelope, Some(acceptance));
        self.send_copies(net, &batches, &Arrival { body, shared: false, received_at, repeat: false, ground });
    }
}
