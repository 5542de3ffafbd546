//! Takes a sender's request for receipts to the relays that may have them.

use std::time::Duration;

use postern_wire::limits::FETCHED_FILES_MAX;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::{DeviceId, GrantId, Hash, RelayId, WireError, pb};

use super::Accepting;
use super::forward::Split;
use super::watchers::Later;
use crate::custody::Wanted;
use crate::fence::Sockets;
use crate::route::Route;

/// About what one Watch can name, so that a survey is no more work.
const SURVEYED_EDGES_MAX: usize = 20_000;
/// Bounds the work of looking for the holes in one Watch's files.
const CHECKED_PIECES_MAX: usize = 20_000;
/// Each receipt of a limited list takes memory until it is sent, so a higher limit is cut here.
const PART_RECEIPTS_MAX: usize = 512;

impl Accepting<'_> {
    /// The sender's own relay always gives one of the answers, and each relay that it asks gives another.
    pub(super) fn watch(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        watch: pb::Watch,
    ) -> Result<(), WireError> {
        let pb::Watch {
            mut grants,
            mut after,
            request,
            everywhere,
            answers,
            receipts_max,
            is_survey,
            seeks_orphans,
        } = watch;
        let later = if receipts_max > 0 { Later::Only(None) } else { Later::All };
        let mut digest = 0;
        if is_survey && route.via.is_none() {
            let mut edges = self.custody.directory().edges_from(sender);
            grants = edges.by_ref().take(SURVEYED_EDGES_MAX).map(GrantId::to_bytes).collect();
            if edges.next().is_some() {
                digest = self.unrepeated_digest();
            }
            after = vec![u64::MAX; grants.len()];
        }
        let count = PART_RECEIPTS_MAX.min(receipts_max as usize);
        let (mut split, mut cuts) = (Split::new(), Vec::new());
        let (mut files, mut checked_pieces) = (Vec::new(), 0);
        for (bytes, after) in grants.into_iter().zip(after.into_iter().chain(std::iter::repeat(0))) {
            let grant = GrantId::parse(&bytes)?;
            let Ok(mut nearest) = self.way_to(net, route, sender, grant) else { continue };
            if !everywhere && route.via.is_none() {
                nearest = self.way_past_newcomer(net, grant, nearest).or(nearest);
            }
            match nearest {
                None if is_survey && seeks_orphans => self.tell_of_awaited_files(route, grant, later),
                None if is_survey => digest ^= self.digest_of(grant),
                None if self.custody.directory().is_for_files(grant) => {
                    self.watch_file(route, grant, after, later);
                    if checked_pieces < CHECKED_PIECES_MAX
                        && files.len() < FETCHED_FILES_MAX
                        && let Some((kept, pieces)) = self.kept_of_file(grant, after)
                    {
                        checked_pieces += pieces;
                        files.push(kept);
                    }
                }
                None => {
                    self.ask_about_gap(net, route, grant);
                    let queue = self.custody.directory().queue(grant).filter(|_| receipts_max > 0);
                    let cut =
                        queue.and_then(|queue| queue.receipts.cut_after(after, count, self.accepts.choosing));
                    cuts.extend(cut.map(|after| pb::Cut { grant: bytes.clone(), after }));
                    self.watch_for(route, grant, Some(Wanted::between(after, cut)), later);
                    self.tell_of_awaited_files(route, grant, later);
                }
                Some(_) => split.add(nearest, (bytes.clone(), after)),
            }
            if everywhere && route.via.is_none() {
                for other in
                    self.custodians_in_reach(net, grant).into_iter().filter(|it| Some(*it) != nearest)
                {
                    split.add(Some(other), (bytes.clone(), after));
                }
            }
        }
        let answers = if route.via.is_some() { answers } else { 1 + split.0.len() as u32 };
        for (relay, items) in split.0.into_iter().filter_map(|(to, items)| Some((to?, items))) {
            let (grants, after) = items.into_iter().unzip();
            let part = pb::Watch {
                grants,
                after,
                request,
                everywhere,
                answers,
                receipts_max,
                is_survey,
                seeks_orphans,
            };
            self.forward(net, relay, route, sender, FromDevice::Watch(part));
        }
        if request != 0 {
            self.answer_watch(route, pb::Watched { request, answers, cuts, digest, files });
        }
        Ok(())
    }

    /// A custodian that has the edge's earlier receipts, if the `nearest` may lack them and another is in reach.
    fn way_past_newcomer(
        &mut self,
        net: &mut Sockets,
        grant: GrantId,
        nearest: Option<RelayId>,
    ) -> Option<RelayId> {
        let (view, partition) = (self.view, self.custody.directory().edge(grant)?.partition);
        let is_newcomer = |relay| view.layout.custodian(partition, relay).is_some_and(|it| it.is_newcomer());
        let may_lack = match nearest {
            Some(relay) => is_newcomer(relay),
            None => is_newcomer(view.own) && !self.replicas.get(partition)?.is_whole(),
        };
        let others = if may_lack { self.custodians_in_reach(net, grant) } else { Vec::new() };
        let settled =
            others.into_iter().filter(|relay| view.counts(partition, *relay) && !is_newcomer(*relay));
        settled.min_by_key(|relay| self.peers.lag(*relay).unwrap_or(Duration::MAX))
    }

    /// With how many pieces are stored before the file's first hole. `None` if a hole would show no loss.
    fn kept_of_file(&self, lane: GrantId, run: u64) -> Option<(pb::KeptFile, usize)> {
        let (edge, gate) = (self.custody.directory().edge(lane)?, self.view.gate);
        gate.open(self.view.now).ok().and(gate.admit(&edge.terms).ok())?;
        let fence = self.custody.notes().file_fence(edge.terms.recipient, lane, run);
        let kept = |through| pb::KeptFile { lane: lane.to_bytes(), run, through, fence };
        if fence.is_some() {
            return Some((kept(u32::MAX), 0));
        }
        self.replicas.get(edge.partition).filter(|it| it.is_whole())?;
        let (signed, stored) = edge.queue.as_ref().map_or((0, 0), |queue| queue.pieces_before_hole(run));
        Some((kept(u32::try_from(signed + stored as u64).ok()?), stored))
    }

    /// For a survey that is cut short. Anything may have changed beyond its end, so it must agree with no other.
    fn unrepeated_digest(&self) -> u64 {
        let hash = Hash::of(&[&self.view.boot.0, &self.view.now.0.as_nanos().to_be_bytes()]);
        u128::from_be_bytes(hash.first_half()) as u64
    }

    /// The same at each of the edge's custodians, once they have the same receipts.
    fn digest_of(&self, grant: GrantId) -> u64 {
        let Some(edge) = self.custody.directory().edge(grant) else { return 0 };
        let (gate, receipts) = (self.view.gate, edge.queue.as_ref().map_or(0, |it| it.receipts.digest()));
        let is_closed =
            gate.admit(&edge.terms).is_err() || gate.is_over(gate.end(&edge.terms), self.view.now);
        // An expiry frees a quota too. Far from that, each acceptance would only cost its sender another lap.
        let held = edge.queue.as_deref().filter(|queue| self.is_near_quota(edge, queue)).map(|it| it.bytes);
        let held = held.map(u64::to_be_bytes);
        let hash = Hash::of(&[
            &grant.0,
            &receipts.to_be_bytes(),
            &[is_closed.into()],
            held.as_slice().as_flattened(),
        ]);
        u128::from_be_bytes(hash.first_half()) as u64
    }

    /// A receipt is not kept in two zones before it counts, so any one of them may be alone in having it.
    fn custodians_in_reach(&mut self, net: &mut Sockets, grant: GrantId) -> Vec<RelayId> {
        let partition = self.custody.directory().edge(grant).map(|edge| edge.partition);
        let others = partition.into_iter().flat_map(|partition| self.view.co_custodians(partition));
        let is_in_reach = |relay: &RelayId| {
            self.peers.is_worth_trying(*relay, self.view.now)
                && self.peers.reach(net, self.view, *relay).is_some()
        };
        others.filter(is_in_reach).collect()
    }
}
