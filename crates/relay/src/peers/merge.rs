//! Asking a peer for what it has and this relay lacks. This one exchange serves a restart, a lost or damaged
//! disk, a move, and the comparison behind "caught up".

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::merged::Kind as Part;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{
    BootTime, DeviceId, Envelope, GrantId, IdMap, LinkId, Message, Network, Partition, Receipt, RelayId,
    WireError, pb,
};

use super::copies::arrival_of;
use super::merge_schedule::{RETRY_DELAY, Schedule};
use crate::Relay;
use crate::custody::{Arrival, Edge, Kept, PaperKind, RECENT_RUNS};

const SUMMARY_FRAME_BYTES: usize = 256 << 10;
/// How many times more receipts are listed for an edge whose older ones differ.
const LISTING_GROWTH: usize = 32;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Purpose {
    Partition {
        generation: u64,
    },
    Mailbox {
        device: DeviceId,
        session: LinkId,
        round: u64,
    },
    /// A full disk can take no bundle, but a receipt that it has missed would free some.
    Receipts,
}

#[derive(Clone)]
pub(super) struct Merge {
    pub(super) peer: RelayId,
    pub(super) partition: Partition,
    pub(super) purpose: Purpose,
    pub(super) began: BootTime,
    /// Something that the peer sent could not be kept.
    is_spoiled: bool,
    /// The edges of which more than the recent receipts are listed, and how many.
    listed: IdMap<GrantId, usize>,
}

#[derive(Default)]
pub(crate) struct Merges {
    next_id: u64,
    asked: BTreeMap<u64, Merge>,
    pub(super) schedule: Schedule,
}

impl Merges {
    /// Has the next turn look for partition merges to start.
    pub(crate) fn wake(&mut self) {
        self.schedule.may_start_more = true;
    }
}

impl Relay {
    /// Returns whether the peer could be asked.
    pub(crate) fn ask_to_merge(
        &mut self,
        net: &mut dyn Network,
        peer: RelayId,
        partition: Partition,
        purpose: Purpose,
    ) -> bool {
        self.send_summary(
            net,
            Merge { peer, partition, purpose, began: self.now, is_spoiled: false, listed: IdMap::default() },
        )
    }

    fn send_summary(&mut self, net: &mut dyn Network, asked: Merge) -> bool {
        let Merge { peer, partition, purpose, .. } = asked;
        let Some(link) = self.peers.ready(peer) else { return false };
        let epoch = self.layout.version(partition);
        if link.placement_epoch < epoch
            && let Some(signed) = self.custody.papers.newest(PaperKind::Placement)
        {
            link.ask(net, Request::Placement(signed));
            link.placement_epoch = self.layout.epoch;
        }
        let directory = &self.custody.directory;
        let (mailbox, grants) = match purpose {
            Purpose::Partition { .. } | Purpose::Receipts => {
                (Default::default(), directory.shelved(partition))
            }
            Purpose::Mailbox { device, .. } => (device.to_bytes(), directory.incoming(device)),
        };
        let merge = self.merges.next_id;
        self.merges.next_id += 1;
        let listed = &self.merges.asked.entry(merge).or_insert(asked).listed;

        let wants_no_bundles = matches!(purpose, Purpose::Receipts);
        let summarize = |edge: &Edge| {
            let listed = listed.get(&edge.terms.grant).copied().unwrap_or(RECENT_RUNS);
            edge.summary(wants_no_bundles || self.gate.ended(&edge.terms).is_some(), listed)
        };
        let mut edges = grants.iter().filter_map(|grant| summarize(&directory.edges[grant])).peekable();
        loop {
            let (mut part, mut bytes) = (Vec::new(), 0);
            while let Some(edge) = edges.next_if(|_| bytes < SUMMARY_FRAME_BYTES) {
                bytes += edge.encoded_len();
                part.push(edge);
            }
            let more = edges.peek().is_some();
            let is_last_of_partition = !more && mailbox.is_empty();
            let logbooks =
                if is_last_of_partition { self.custody.logbooks.summary(partition) } else { Vec::new() };
            link.ask(
                net,
                Request::Summary(pb::Summary {
                    merge,
                    partition,
                    mailbox: mailbox.clone(),
                    edges: part,
                    more,
                    epoch,
                    logbooks,
                }),
            );
            if !more {
                return true;
            }
        }
    }

    pub(super) fn take_merged(
        &mut self,
        net: &mut dyn Network,
        peer: RelayId,
        merged: pb::Merged,
    ) -> Result<(), WireError> {
        let Some(merge) = self.merges.asked.get(&merged.merge).filter(|merge| merge.peer == peer) else {
            return Ok(());
        };
        let has_room = self.admission().has_space_to_merge() && self.shares.get(merge.partition).is_some();
        let is_bulk = matches!(merge.purpose, Purpose::Partition { .. })
            && matches!(merged.kind, Some(Part::Copy(_) | Part::Chunk(_)));
        let bulk_bytes = is_bulk.then(|| merged.encoded_len());
        let is_kept = match merged.kind {
            Some(Part::End(end)) => {
                self.end_merge(net, merged.merge, end);
                true
            }
            Some(Part::Directory(mut papers)) => {
                self.custody.directory.sift(&mut papers, &self.keys);
                self.adopt_directory(&papers).map(|()| true)?
            }
            Some(Part::Receipts(copies)) => {
                let partition = merge.partition;
                for bytes in &copies.receipts {
                    let receipt = Receipt::parse(bytes)?;
                    self.fetch_later_if_unknown(receipt.grant, peer, Some(partition));
                    self.keep_receipt(&receipt, bytes, None);
                }
                true
            }
            Some(Part::Chunk(chunk)) => has_room && self.keep_chunk(&chunk).map(|()| true)?,
            Some(Part::Copy(copy)) => has_room && self.keep_merged(&copy)?,
            Some(Part::Logbooks(part)) => self.take_logbooks(&part.logbooks).map(|()| true)?,
            None => false,
        };
        if let Some(bytes) = bulk_bytes {
            self.merges.schedule.rest_moves(self.now, bytes);
        }
        if let Some(merge) = self.merges.asked.get_mut(&merged.merge) {
            merge.is_spoiled |= !is_kept;
        }
        Ok(())
    }

    fn keep_merged(&mut self, copy: &pb::Copy) -> Result<bool, WireError> {
        for bytes in &copy.envelopes {
            let envelope = Envelope::parse(bytes.clone())?;
            let edge = self.custody.directory.edges.get(&envelope.header().grant);
            if edge.is_none_or(|edge| self.admission().of_merged(edge)) {
                match self.custody.keep_merged(
                    self.now,
                    &envelope,
                    &Arrival { repeat: true, ..arrival_of(copy) },
                ) {
                    Ok(kept) => {
                        self.counters.repaired += u64::from(kept != Kept::Known);
                        self.offer(envelope.header(), kept, Duration::ZERO);
                    }
                    Err(_) => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    fn end_merge(&mut self, net: &mut dyn Network, id: u64, end: pb::MergeEnd) {
        let Some(mut merge) = self.merges.asked.remove(&id) else { return };
        if let Some(share) = self.shares.get_mut(merge.partition) {
            share.watch.note_merge(end.revocation);
        }
        let has_more = end.more && !merge.is_spoiled;
        let outcome = (end.complete && !merge.is_spoiled).then_some(end.whole);
        for grant in end.unsure.iter().filter_map(|grant| GrantId::parse(grant).ok()) {
            let listed = merge.listed.entry(grant).or_insert(RECENT_RUNS);
            *listed = listed.saturating_mul(LISTING_GROWTH);
        }
        match merge.purpose {
            Purpose::Partition { .. } if has_more && end.unsure.is_empty() => {
                self.retry_merge(&merge, Duration::ZERO)
            }
            _ if has_more && self.send_summary(net, merge.clone()) => {}
            _ => self.conclude_merge(merge, outcome),
        }
    }

    /// `outcome` says whether the peer was whole, if it answered in full.
    fn conclude_merge(&mut self, merge: Merge, outcome: Option<bool>) {
        match (merge.purpose, outcome) {
            (Purpose::Mailbox { session, round, .. }, _) => {
                self.mailbox_compared(session, round, merge.peer, outcome)
            }
            (Purpose::Partition { .. }, Some(whole)) => {
                self.merges.schedule.settling.push_back((self.custody.store.mark(), merge, whole))
            }
            (Purpose::Partition { .. }, None) => self.retry_merge(&merge, RETRY_DELAY),
            (Purpose::Receipts, _) => {}
        }
    }

    pub(super) fn abandon_merges_from(&mut self, peer: RelayId) {
        let abandoned: Vec<_> = self.merges.asked.extract_if(.., |_, merge| merge.peer == peer).collect();
        abandoned.into_iter().for_each(|(_, merge)| self.conclude_merge(merge, None));
    }
}
