//! Takes receipts from a recipient, or from the custodian at which it collects, and copies them on.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{DeviceId, GrantId, IdSet, Pace, Partition, PublicKey, Receipt, RelayId, WireError, pb};

use super::{Delivering, Sessions};
use crate::custody::Acknowledged;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::links::Peers;
use crate::pacing::Paces;

const RECEIPTS_PER_FRAME: usize = 1_024;
/// For receipts that free nothing here. If one is turned down, its bundles draw it again when they come.
const IDLE_RECEIPTS: Paces = Paces {
    each: Pace { interval: Duration::from_millis(10), burst: 4_096 },
    all: Pace { interval: Duration::from_micros(500), burst: 16_384 },
};

/// A receipt, after its edge and run.
pub(super) type ReceiptCopy = ((GrantId, u64), Bytes);

impl Delivering<'_> {
    pub(super) fn acknowledge(
        &mut self,
        (device, key): (DeviceId, PublicKey),
        receipts: &pb::Receipts,
    ) -> Result<(), WireError> {
        // A stale relay cannot know that the device is not suspended, and a thief must not empty its queue.
        let may_delete = self.view.gate.open(self.view.now).is_ok()
            && !self.view.gate.revocations.is_device_suspended(device);
        let late = self.view.gate.time(self.view.now).unwrap_or_default().late;
        for bytes in &receipts.receipts {
            let receipt = Receipt::parse(bytes)?;
            if !self.is_recipient(device, receipt.grant) {
                continue;
            }
            if !may_delete {
                // The repeated parcels will draw the receipt again.
                self.stream_again(receipt.grant);
            } else if self.custody.mail_mut().has_room_for(&receipt, late)
                && (!self.custody.mail_mut().frees_nothing(&receipt)
                    || self.sessions.idle_receipts.spend(device, IDLE_RECEIPTS, self.view.now))
                && let Some(partition) = self.keep_receipt(&receipt, bytes, self.view.own, Some(key))?
            {
                self.copy_receipt(partition, &receipt, bytes, None);
            }
        }
        Ok(())
    }

    pub(crate) fn take_receipt_copies(
        &mut self,
        from: RelayId,
        copies: pb::ReceiptCopies,
    ) -> Result<(), WireError> {
        let receipts =
            copies.receipts.iter().map(|bytes| Receipt::parse(bytes)).collect::<Result<Vec<_>, _>>()?;
        self.custody.directory().warm(receipts.iter().map(|receipt| receipt.grant));
        for (receipt, bytes) in receipts.iter().zip(&copies.receipts) {
            // A relay before release 0.4.0 passes on whatever a phone gives it, so its link stays.
            let kept = self.keep_receipt(receipt, bytes, from, None).unwrap_or(None);
            if let Some(partition) = kept.filter(|_| copies.pass_on) {
                self.copy_receipt(partition, receipt, bytes, Some(from));
            }
        }
        Ok(())
    }

    /// Returns its partition if it was news.
    fn keep_receipt(
        &mut self,
        receipt: &Receipt,
        bytes: &[u8],
        collector: RelayId,
        key: Option<PublicKey>,
    ) -> Result<Option<Partition>, WireError> {
        let signer = (self.view.keys.network(), key);
        match self
            .custody
            .mail_mut()
            .acknowledge((receipt, bytes), signer, |partition| self.replicas.get(partition).is_some())
        {
            Acknowledged::New { partition, recipient } => {
                self.effects.push_back(Effect::receipt_kept(receipt, recipient, Some(collector)));
                return Ok(Some(partition));
            }
            // A merge brings both, and its sender may be waiting for it at this relay.
            Acknowledged::UnknownGrant | Acknowledged::UnknownKey(_) => {
                self.effects.push_back(Effect::FellBehind { peer: collector, partition: None })
            }
            Acknowledged::Forged => return Err(WireError::BadSignature("receipt")),
            Acknowledged::NotNeeded => {}
        }
        Ok(None)
    }

    /// Queues a receipt for the other custodians, but for the one that it came `from`.
    fn copy_receipt(
        &mut self,
        partition: Partition,
        receipt: &Receipt,
        bytes: &Bytes,
        from: Option<RelayId>,
    ) {
        let pass_on = from.is_none() && self.peers.has_unhealthy_co_custodian(self.view, partition);
        for co_custodian in
            self.view.co_custodians(partition).filter(|co_custodian| Some(*co_custodian) != from)
        {
            self.sessions
                .receipt_copies
                .entry((co_custodian, pass_on))
                .or_default()
                .push(((receipt.grant, receipt.place.run), bytes.clone()));
        }
    }
}

impl Sessions {
    pub(crate) fn send_receipt_copies(&mut self, net: &mut Sockets, peers: &mut Peers) {
        for ((peer, pass_on), queued) in std::mem::take(&mut self.receipt_copies) {
            let Some(link) = peers.link_for_copies(net, peer) else { continue };
            // A run's latest receipt covers the others.
            let mut runs = IdSet::default();
            let mut latest: Vec<_> = queued
                .into_iter()
                .rev()
                .filter(|(run, _)| runs.insert(*run))
                .map(|(_, bytes)| bytes)
                .collect();
            latest.reverse();
            for part in latest.chunks(RECEIPTS_PER_FRAME) {
                link.ask(net, Request::Receipts(pb::ReceiptCopies { receipts: part.to_vec(), pass_on }));
            }
        }
    }
}
