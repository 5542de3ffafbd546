//! When partitions are merged: a few at a time, the needed ones first, and moves at a set pace.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use postern_store::Room;
use postern_wire::pb::Reason;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BootTime, Partition, RelayId, pb};

use super::Repairing;
use super::merge::{Merge, Purpose};
use crate::coverage::Coverage;
use crate::fence::Sockets;
use crate::replicas::{Due, Outset, Replica};
use crate::unsynced::Unsynced;
use crate::work;

/// Partitions at a time, in each lane.
const PARTITION_MERGES_MAX: usize = 12;
/// While frames wait this long for the thread, fewer start: twelve would take half of it from the phones. Pairing and
/// covering are exempt, since until then a second failure delays phones for as long as the first lasts.
const BUSY_FROM: Duration = Duration::from_millis(3);
const BUSY_PARTITION_MERGES_MAX: usize = 1;
/// After a restart, busy or not. Each brings little, so their number sets the pace.
const RETURNING_MERGES_MAX: usize = 48;
/// These and the moves are for so many partitions. With more, each is smaller and as many more run, or a start would take more round trips.
const PARTITIONS_PLANNED_FOR: usize = 1_024;
const MERGES_FACTOR_MAX: usize = 4;
/// A move, unlike a repair, is in no hurry: it brings one answer at a time, and this much a second at most.
const MOVE_BYTES_PER_SECOND: u32 = 16 << 20;
/// A relay that has accepted nothing for this long has no traffic that a move could hold up.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// Repair counts against the moves' pace, but does not put them off for long after it has ended.
const MOVE_REST_MAX: Duration = Duration::from_secs(1);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// While a source is missing, the others are asked again in case they have become whole.
const UNWHOLE_INTERVAL: Duration = Duration::from_secs(2);
/// Finds the third copies that every other rule has missed.
const ROUTINE_INTERVAL: Duration = Duration::from_secs(120);
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(20);
/// Each try brings bundles that there is no room for.
pub(super) const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A copy that is not whole may have gigabytes to fetch, and a whole one nearly nothing. In one line, a relay that is
/// taking over from a dead one would not pair with another survivor for a minute, and would need a third custodian
/// for all that time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Filling,
    /// Filling that can wait. It takes that lane's places.
    Moving,
    /// Filling after a restart. Until that ends, one more failure delays phones for as long as it lasts.
    Returning,
    Checking,
}

const LANES: [Lane; 4] = [Lane::Filling, Lane::Moving, Lane::Returning, Lane::Checking];

/// A merge that could start. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ripe {
    /// It is not for pairing or covering, nor for a returning copy that no survivor stands in for.
    can_wait: bool,
    /// This copy is whole, or both others seem to be. Otherwise one more failure may leave none.
    has_margin: bool,
    is_routine: bool,
    /// This copy is returning, and the peer is a newcomer. Only the other custodian may have the old mail, so its merges
    /// go first, and take no turn behind those of a newcomer that is slow.
    asks_newcomer: bool,
    at: BootTime,
    partition: Partition,
    /// Among the replica's due merges.
    index: usize,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// Finished merges of partitions, with the peer's coverage. They count once durable.
    pub(super) settling: Unsynced<(Merge, Coverage)>,
    running: Vec<(Partition, Lane)>,
    /// For each lane. Thousands of merges can end in a second, so only a tick or other news fills these anew.
    waiting: [BinaryHeap<Reverse<Ripe>>; LANES.len()],
    pub(super) is_outdated: bool,
    /// Phones wait here for long enough to notice. One filling merge then takes all that can be spared of the thread.
    do_phones_wait: bool,
    moves_rest_until: Option<BootTime>,
    /// The count of accepted bundles, and when it last rose.
    traffic: (u64, BootTime),
    ask_for_receipts_at: Option<BootTime>,
}

impl Schedule {
    pub(super) fn rest_moves(&mut self, now: BootTime, bytes: usize) {
        let from = self.moves_rest_until.map_or(now, |until| until.max(now));
        let until = from + Duration::from_secs(bytes as u64) / MOVE_BYTES_PER_SECOND;
        self.moves_rest_until = Some(until.min(now + MOVE_REST_MAX));
    }
}

impl Repairing<'_> {
    /// `stored` is the count of accepted bundles.
    pub(crate) fn run_merges(&mut self, net: &mut Sockets, stored: u64, do_phones_wait: bool) {
        self.merges.schedule.do_phones_wait = do_phones_wait;
        let durable = self.custody.store().durable();
        while let Some((merge, coverage)) = self.merges.schedule.settling.pop(durable) {
            self.settle_merge(net, &merge, coverage);
        }
        if self.merges.schedule.traffic.0 != stored {
            self.merges.schedule.traffic = (stored, self.view.now);
        }
        self.merges.schedule.moves_rest_until.take_if(|until| *until <= self.view.now);
        // A full disk may lack nothing, and is whole once it knows that.
        if self.view.accepting(self.custody).is_err_and(|reason| reason != Reason::DiskFull)
            || self.custody.store().is_backed_up()
        {
            return;
        }
        if std::mem::take(&mut self.merges.schedule.is_outdated) {
            let mut waiting: [Vec<_>; LANES.len()] = Default::default();
            self.replicas.sift(self.view.now);
            let all =
                self.replicas.restless().filter_map(|(partition, replica)| self.ripe(partition, replica));
            all.for_each(|(lane, ripe)| waiting[lane as usize].push(Reverse(ripe)));
            self.merges.schedule.waiting = waiting.map(BinaryHeap::from);
        }
        while let Some((lane, ripe)) = self.call_next(net) {
            self.start_merge(net, lane, ripe);
        }
    }

    /// The partition's most pressing merge, if any can start.
    fn ripe(&self, partition: Partition, replica: &Replica) -> Option<(Lane, Ripe)> {
        work::count(1);
        let is_ripe = |due: &Due| due.at <= self.view.now && self.peers.is_healthy(due.peer, self.view.now);
        let ripe = replica.due.iter().enumerate().filter(|(_, due)| is_ripe(due));
        let asks_newcomer = |due: &Due| {
            !replica.is_whole()
                && replica.has_been_away()
                && self.view.layout.custodian(partition, due.peer).is_some_and(|it| it.is_newcomer())
        };
        // Partitions start with different peers, so that repair draws on all of them.
        let (index, due) = ripe
            .min_by_key(|(index, due)| {
                let turn = (index + partition as usize) % replica.due.len();
                (!due.is_pressing, !due.is_needed, asks_newcomer(due), due.at, turn)
            })
            .filter(|_| replica.running.is_none() && replica.may_merge(self.view))?;
        let pairs = replica.unpaired_with(self.view, partition) == Some(due.peer);
        let lane = match replica.is_whole() {
            true => Lane::Checking,
            false if replica.has_been_away() && due.is_needed => Lane::Returning,
            false if replica.merged().is_empty() && self.is_kept_by_all_earlier(partition) => Lane::Moving,
            false => Lane::Filling,
        };
        let can_wait =
            if lane == Lane::Returning { self.has_stand_ins(partition) } else { !(pairs || due.is_pressing) };
        let has_margin = replica.is_whole() || self.do_others_seem_whole(partition, replica);
        let (is_routine, asks_newcomer) = (!due.is_needed, asks_newcomer(due));
        Some((lane, Ripe { can_wait, has_margin, is_routine, asks_newcomer, at: due.at, partition, index }))
    }

    pub(super) fn line_up(&mut self, partition: Partition) {
        if let Some((lane, ripe)) = self.replicas.get(partition).and_then(|it| self.ripe(partition, it)) {
            self.merges.schedule.waiting[lane as usize].push(Reverse(ripe));
        }
    }

    /// Takes the first of those whose lanes have room.
    fn call_next(&mut self, net: &Sockets) -> Option<(Lane, Ripe)> {
        let first = |lane| Some((lane, self.merges.schedule.waiting[lane as usize].peek()?.0));
        let callable =
            LANES.into_iter().filter_map(first).filter(|(lane, ripe)| self.has_place(net, *lane, ripe));
        let (lane, ripe) = callable.min_by_key(|(_, ripe)| *ripe)?;
        self.merges.schedule.waiting[lane as usize].pop();
        Some((lane, ripe))
    }

    fn has_place(&self, net: &Sockets, lane: Lane, ripe: &Ripe) -> bool {
        let Schedule { running, moves_rest_until, traffic, do_phones_wait, .. } = &self.merges.schedule;
        let count = |lanes: &[Lane]| running.iter().filter(|(_, lane)| lanes.contains(lane)).count();
        let factor =
            (self.view.layout.partitions().len() / PARTITIONS_PLANNED_FOR).clamp(1, MERGES_FACTOR_MAX);
        let may_move = || {
            self.view.now - traffic.1 >= IDLE_AFTER
                || moves_rest_until.is_none() && count(&[Lane::Moving]) < factor
        };
        let taken = match lane {
            Lane::Moving if !may_move() => return false,
            Lane::Filling | Lane::Moving if *do_phones_wait => {
                return count(&[Lane::Filling, Lane::Moving]) == 0;
            }
            Lane::Filling | Lane::Moving => count(&[Lane::Filling, Lane::Moving]),
            Lane::Returning => return count(&[Lane::Returning]) < factor * RETURNING_MERGES_MAX,
            Lane::Checking => count(&[Lane::Checking]),
        };
        let gives_way = ripe.can_wait && net.delay(self.view.now) >= BUSY_FROM;
        taken < factor * if gives_way { BUSY_PARTITION_MERGES_MAX } else { PARTITION_MERGES_MAX }
    }

    /// If anything has changed since the partition was lined up, it is lined up again instead.
    fn start_merge(&mut self, net: &mut Sockets, lane: Lane, ripe @ Ripe { partition, index, .. }: Ripe) {
        let present = self.replicas.get(partition).and_then(|replica| self.ripe(partition, replica));
        let Some(replica) = self.replicas.get_mut(partition).filter(|_| present == Some((lane, ripe))) else {
            return self.line_up(partition);
        };
        self.merges.schedule.running.push((partition, lane));
        let (due, generation) = (*replica.running.insert(replica.due.swap_remove(index)), replica.generation);
        let outset = Outset::of(self.view, partition, due.peer, |relay| self.peers.boot(relay));
        self.ask_to_merge(net, due.peer, partition, Purpose::Partition { generation, outset });
    }

    pub(super) fn ask_for_receipts_if_full(&mut self, net: &mut Sockets) {
        if self.custody.store().room() != Room::Full {
            return self.merges.schedule.ask_for_receipts_at = None;
        }
        if self.view.now
            < *self.merges.schedule.ask_for_receipts_at.get_or_insert(self.view.now + FULL_DISK_INTERVAL)
        {
            return;
        }
        self.merges.schedule.ask_for_receipts_at = None;
        let view = self.view;
        let co_custodians = self.replicas.iter().flat_map(|(partition, _)| {
            view.co_custodians(partition).map(move |co_custodian| (partition, co_custodian))
        });
        for (partition, co_custodian) in co_custodians.collect::<Vec<_>>() {
            self.ask_to_merge(net, co_custodian, partition, Purpose::Receipts);
        }
    }

    pub(super) fn retry_merge(&mut self, merge: &Merge, delay: Duration) {
        if let (Some(due), Some(replica)) =
            (self.stop_running(merge.partition), self.replicas.get_mut(merge.partition))
        {
            // Without a delay it keeps its turn, also in a tie, so that no second peer sends the same bodies.
            let ahead = BootTime(due.at.0.saturating_sub(Duration::from_nanos(1)));
            replica.schedule(Due { at: if delay.is_zero() { ahead } else { self.view.now + delay }, ..due });
        }
        self.line_up(merge.partition);
    }

    fn settle_merge(&mut self, net: &mut Sockets, merge: &Merge, coverage: Coverage) {
        let Merge { peer, partition, purpose: Purpose::Partition { generation, outset }, .. } = *merge else {
            return;
        };
        if self.replicas.get(partition).is_none_or(|replica| replica.generation != generation) {
            return self.retry_merge(merge, Duration::ZERO);
        }
        if self.stop_running(partition).is_some_and(|due| due.is_offered)
            && let Some(link) = self.peers.ready(peer)
        {
            link.ask(net, Request::Taken(partition));
        }
        self.replicas.note_merged(self.view, partition, outset, (peer, coverage));
        if coverage.whole
            && self.view.is_surely_co_custodian(partition, peer)
            && let Some(replica) = self.replicas.get_mut(partition)
        {
            replica.openings.all_compared(merge.began);
        }
        if let Some(replica) =
            self.replicas.get_mut(partition).filter(|_| self.view.layout.custodian(partition, peer).is_some())
        {
            // A peer that is whole may yet become a survivor that is enough by itself.
            let is_vacant = self.view.layout.vacancy(partition).is_some_and(|it| it.until.is_none());
            let is_done = replica.is_whole() || (coverage.whole && !is_vacant);
            let interval = if is_done { ROUTINE_INTERVAL } else { UNWHOLE_INTERVAL };
            let spread = Duration::from_millis(self.entropy.below(interval.as_millis() as u64));
            replica.schedule(Due::routine(peer, self.view.now + interval / 2 + spread));
        }
        self.go_on_pairing(net, partition, outset, (peer, coverage));
        self.line_up(partition);
    }

    /// After a merge from `peer`: has each survivor merge from the other, unless it has paired.
    fn go_on_pairing(
        &mut self,
        net: &mut Sockets,
        partition: Partition,
        outset: Outset,
        (peer, theirs): (RelayId, Coverage),
    ) {
        let Some(replica) = self.replicas.get_mut(partition) else { return };
        let Some((survivor, vacancy)) = replica.survives_with(self.view, partition) else { return };
        if survivor == peer && theirs.whole && theirs.paired_in < Some(vacancy.from) {
            self.peers.tell(net, peer, Request::Pair(pb::Pair { partition, vacancy: vacancy.from }));
        }
        let was_in_vain = survivor == peer && outset.effective_epoch == self.view.effective_epoch();
        // A stale peer's recovery brings the next try.
        if !(replica.is_paired(self.view, partition) || was_in_vain && self.peers.is_stale(peer)) {
            replica
                .need(survivor, self.view.now + if was_in_vain { UNWHOLE_INTERVAL } else { Duration::ZERO });
        }
    }

    fn stop_running(&mut self, partition: Partition) -> Option<Due> {
        self.merges.schedule.running.retain(|(running, _)| *running != partition);
        self.replicas.get_mut(partition)?.running.take()
    }

    fn do_others_seem_whole(&self, partition: Partition, replica: &Replica) -> bool {
        let mut others = self.view.layout.custodians(partition).iter().filter(|it| it.relay != self.view.own);
        others.all(|it| {
            let answer = replica.merged().iter().find(|(peer, _)| *peer == it.relay);
            self.peers.is_healthy(it.relay, self.view.now)
                && answer.map_or(!it.is_newcomer(), |(_, coverage)| coverage.whole)
        })
    }

    /// Whether the other two have paired while this relay was away, so that either can make it whole.
    fn has_stand_ins(&self, partition: Partition) -> bool {
        self.view.layout.vacancy(partition).is_some_and(|it| it.relay == self.view.own && it.paired > 0)
    }

    /// Whether the three custodians from before a move are all there.
    fn is_kept_by_all_earlier(&self, partition: Partition) -> bool {
        let is_there = |former: &RelayId| {
            self.view.is_member(*former) && self.peers.is_worth_trying(*former, self.view.now)
        };
        self.view.layout.former(partition).iter().any(is_there)
            && !self.peers.has_unhealthy_co_custodian(self.view, partition)
    }
}
