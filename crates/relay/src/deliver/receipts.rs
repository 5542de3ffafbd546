//! Takes receipts from a recipient, or from the custodian at which it collects, and copies them on.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{
    DeviceId, GrantId, IdSet, Lane, LinkId, Pace, Partition, Place, PublicKey, Receipt, RelayId, WireError,
    pb,
};

use super::{Delivering, Sessions};
use crate::custody::Unkept;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::links::Peers;
use crate::pacing::Paces;
use crate::proofs::Origin;

/// The edges of so many stay in the processor's cache while the peer works on them.
const RECEIPTS_PER_FRAME: usize = 128;
/// For receipts that free nothing here. If one is turned down, its bundles draw it again when they come.
const IDLE_RECEIPTS: Paces = Paces {
    each: Pace { interval: Duration::from_millis(10), burst: 4_096 },
    all: Pace { interval: Duration::from_micros(500), burst: 16_384 },
};

impl Delivering<'_> {
    /// The device's link has proved its key, so signatures would add nothing here. A phone that gives false ones frees
    /// only its own mail.
    pub(super) fn acknowledge(
        &mut self,
        link: LinkId,
        device: DeviceId,
        batch: pb::Acknowledgement,
    ) -> Result<(), WireError> {
        // A stale relay cannot know that the device is not suspended, and a thief must not empty its queue.
        let may_delete = self.view.gate.open(self.view.now).is_ok()
            && !self.view.gate.revocations.is_device_suspended(device);
        let late = self.view.gate.time(self.view.now).unwrap_or_default().late;
        if batch.receipts.len() > 1 {
            let receipts = batch.receipts.iter().take(RECEIPTS_PER_FRAME).flat_map(|it| Receipt::parse(it));
            self.custody.directory().warm(receipts.map(|receipt| receipt.grant));
        }
        let (mut outcome, mut of_files) = (Ok(()), Vec::new());
        let news = retain_news(batch, |bytes| {
            let receipt = Receipt::parse(bytes).map_err(|error| outcome = Err(error)).ok()?;
            self.custody.mail_mut().open_lane(receipt.grant);
            of_files.extend((receipt.lane == Lane::Files).then_some((receipt.grant, receipt.place)));
            if !self.is_recipient(device, receipt.grant) {
                return None;
            } else if !may_delete {
                // The repeated parcels will draw the receipt again.
                self.stream_again(receipt.grant);
                return None;
            }
            let is_welcome = self.custody.mail_mut().has_room_for(&receipt, late)
                && (!self.custody.mail_mut().frees_nothing(&receipt)
                    || self.sessions.idle_receipts.spend(device, IDLE_RECEIPTS, self.view.now));
            is_welcome.then(|| self.keep_receipt(&receipt, bytes, self.view.own))?
        });
        news.into_iter().for_each(|(partition, batch)| self.copy_receipts(partition, batch, None));
        let has_dropped = of_files.iter().any(|(lane, place)| self.may_lose_receipt(*lane, place));
        let question = if has_dropped { None } else { self.ask_to_second(link, &of_files) };
        if !of_files.is_empty()
            && let Some(stream) = self.sessions.wake(link).and_then(|it| it.stream.as_mut())
        {
            stream.files.note_receipts(has_dropped, question);
        }
        outcome
    }

    /// It is not kept, or no second zone can get a copy.
    fn may_lose_receipt(&self, lane: GrantId, place: &Place) -> bool {
        self.custody.directory().edge(lane).is_none_or(|edge| {
            let is_kept = edge.queue.as_ref().is_some_and(|it| it.is_acknowledged(place));
            let has_peer = self
                .view
                .co_custodians(edge.partition)
                .any(|peer| self.peers.is_healthy(peer, self.view.now));
            self.view.gate.ended(&edge.terms).is_none() && !(is_kept && has_peer)
        })
    }

    pub(crate) fn take_receipt_copies(
        &mut self,
        peer: RelayId,
        copies: pb::ReceiptCopies,
    ) -> Result<(), WireError> {
        let pb::ReceiptCopies { receipts: signed, pass_on, spans } = copies;
        let receipts = signed.iter().map(|bytes| Receipt::parse(bytes)).collect::<Result<Vec<_>, _>>()?;
        self.warm_for_copies(&receipts);
        let (mut left, mut signed) = (&receipts[..], signed.into_iter());
        let (mut genuine, mut claims, mut needs_merge) = (Vec::new(), Vec::new(), false);
        let untagged_rest = pb::TaggedSpan { receipts: u32::MAX, tags: Bytes::new() };
        for pb::TaggedSpan { receipts: count, tags } in spans.into_iter().chain([untagged_rest]) {
            let batch =
                pb::Acknowledgement { receipts: signed.by_ref().take(count as usize).collect(), tags };
            let receipts;
            (receipts, left) = left.split_at(batch.receipts.len());
            match (!batch.tags.is_empty()).then(|| self.sole_recipients_key(receipts)).flatten() {
                Some(key) if self.proofs.is_tagged_by(key, &batch) => genuine.push(batch),
                Some(key) => claims.push((key, batch)),
                None => {
                    for (receipt, bytes) in receipts.iter().zip(batch.receipts) {
                        match self.custody.mail_mut().signer_of(receipt, |it| self.replicas.get(it).is_some())
                        {
                            Ok(key) => claims.push((key, pb::Acknowledgement::untagged(vec![bytes]))),
                            // A merge brings both, and its sender may be waiting for it at this relay.
                            Err(Unkept::UnknownGrant | Unkept::UnknownKey(_)) => needs_merge = true,
                            Err(Unkept::NotNeeded) => {}
                        }
                    }
                }
            }
        }
        self.keep_copies(peer, pass_on, genuine);
        needs_merge |= self.proofs.check(Origin::Copies { peer, pass_on }, claims, self.view.now).is_none();
        self.effects.extend(needs_merge.then_some(Effect::FellBehind { peer, partition: None }));
        Ok(())
    }

    fn warm_for_copies(&self, receipts: &[Receipt]) {
        let directory = self.custody.directory();
        let edges = directory.warm(receipts.iter().map(|receipt| receipt.grant));
        let cards = Vec::from_iter(edges.iter().filter_map(|edge| directory.card(edge.terms.recipient)));
        self.proofs.warm(cards.into_iter().filter_map(|card| card.key));
    }

    /// A device's tag counts only for its own edges.
    fn sole_recipients_key(&self, receipts: &[Receipt]) -> Option<PublicKey> {
        let (first, others) = receipts.split_first()?;
        let device = self.custody.directory().edge(first.grant)?.terms.recipient;
        let key = self.custody.directory().card(device)?.key;
        key.filter(|_| others.iter().all(|receipt| self.is_recipient(device, receipt.grant)))
    }

    /// For those that are proven to be their recipients'.
    pub(crate) fn keep_copies(&mut self, from: RelayId, pass_on: bool, batches: Vec<pb::Acknowledgement>) {
        for batch in batches {
            let news =
                retain_news(batch, |bytes| self.keep_receipt(&Receipt::parse(bytes).ok()?, bytes, from));
            if let Some((partition, batch)) = news.filter(|_| pass_on) {
                self.copy_receipts(partition, batch, Some(from));
            }
        }
    }

    /// Returns its partition if it was news.
    fn keep_receipt(&mut self, receipt: &Receipt, bytes: &[u8], collector: RelayId) -> Option<Partition> {
        let is_own = |partition| self.replicas.get(partition).is_some();
        let (partition, recipient) = self.custody.mail_mut().acknowledge(receipt, bytes, is_own)?;
        self.effects.push_back(Effect::receipt_kept(receipt, recipient, Some(collector)));
        Some(partition)
    }

    /// Queues receipts for the other custodians, but for the one that they came `from`.
    fn copy_receipts(&mut self, partition: Partition, mut batch: pb::Acknowledgement, from: Option<RelayId>) {
        batch.trim_tags();
        let pass_on = from.is_none() && self.peers.has_unhealthy_co_custodian(self.view, partition);
        for co_custodian in
            self.view.co_custodians(partition).filter(|co_custodian| Some(*co_custodian) != from)
        {
            self.sessions.receipt_copies.entry((co_custodian, pass_on)).or_default().push(batch.clone());
        }
    }
}

/// Those of one device's receipts for which `keep` gives their partition, if any. Tags hold only for all together.
fn retain_news(
    mut batch: pb::Acknowledgement,
    mut keep: impl FnMut(&Bytes) -> Option<Partition>,
) -> Option<(Partition, pb::Acknowledgement)> {
    let (count, mut partition) = (batch.receipts.len(), None);
    batch.receipts.retain(|bytes| keep(bytes).inspect(|it| partition = Some(*it)).is_some());
    if batch.receipts.len() < count {
        batch.tags.clear();
    }
    Some((partition?, batch))
}

impl Sessions {
    pub(crate) fn send_receipt_copies(&mut self, net: &mut Sockets, peers: &mut Peers) {
        for ((peer, pass_on), queued) in std::mem::take(&mut self.receipt_copies) {
            let Some(link) = peers.link_for_copies(net, peer) else { continue };
            // A run's latest receipt covers the others.
            let mut runs = IdSet::with_capacity_and_hasher(queued.len(), Default::default());
            let has_a_latest = |batch: &pb::Acknowledgement| {
                let (known, receipts) = (runs.len(), batch.receipts.iter().flat_map(|it| Receipt::parse(it)));
                runs.extend(receipts.map(|receipt| (receipt.grant, receipt.place.run)));
                runs.len() > known
            };
            let mut newest_first: Vec<_> = queued.into_iter().rev().filter(has_a_latest).collect();
            while !newest_first.is_empty() {
                let mut copies = pb::ReceiptCopies { pass_on, ..Default::default() };
                while copies.receipts.len() < RECEIPTS_PER_FRAME
                    && let Some(pb::Acknowledgement { receipts, tags }) = newest_first.pop()
                {
                    copies.spans.push(pb::TaggedSpan { receipts: receipts.len() as u32, tags });
                    copies.receipts.extend(receipts);
                }
                link.ask(net, Request::Receipts(copies));
            }
        }
    }
}
