//! Letting go of a partition: only once each of its present custodians has fsynced all that is here.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BootTime, Network, Partition, RelayId};

use super::shares::{Due, Shares};
use crate::Relay;

const OFFER_INTERVAL: Duration = Duration::from_secs(2);

/// Starts afresh with each placement.
#[derive(Default)]
pub(super) struct HandOff {
    taken_by: BTreeMap<Partition, Vec<RelayId>>,
    look_at: BootTime,
    has_pruned: bool,
    is_finished: bool,
}

impl Shares {
    pub(super) fn note_taken(&mut self, partition: Partition, custodian: RelayId) {
        if let Some(takers) = self.hand_off.taken_by.get_mut(&partition) {
            takers.push(custodian);
        }
    }
}

impl Relay {
    pub(crate) fn hand_off(&mut self, net: &mut dyn Network) {
        // Only a fresh checkpoint shows that this is the present placement.
        let is_current = self.gate.open(self.now).is_ok() && self.layout.epoch > 0;
        if !is_current || self.shares.hand_off.is_finished || self.now < self.shares.hand_off.look_at {
            return;
        }
        self.shares.hand_off.look_at = self.now + OFFER_INTERVAL;

        let (mut offers, mut offered, mut has_let_go) = (Vec::new(), Vec::new(), false);
        for (&partition, shelf) in &self.custody.directory.shelves {
            if (shelf.bundles > 0 || shelf.receipts > 0) && !self.is_keeper(partition) {
                let takers = self.shares.hand_off.taken_by.entry(partition).or_default();
                let count = offers.len();
                let awaited =
                    self.layout.fellows(partition, self.identity.id).filter(|relay| !takers.contains(relay));
                offers.extend(awaited.map(|relay| (relay, partition)));
                if offers.len() > count { offered.push(partition) } else { has_let_go = true }
            }
        }
        if has_let_go || !std::mem::replace(&mut self.shares.hand_off.has_pruned, true) {
            let kept: Vec<bool> = self
                .layout
                .partitions()
                .map(|partition| self.is_keeper(partition) || offered.contains(&partition))
                .collect();
            self.custody.keep_only(&|partition| kept.get(partition as usize) != Some(&false));
        }
        self.shares.hand_off.is_finished = offers.is_empty();
        for (relay, partition) in offers {
            if let Some(link) = self.reach(net, relay) {
                link.ask(net, Request::Offer(partition));
            }
        }
    }

    fn is_keeper(&self, partition: Partition) -> bool {
        self.shares.get(partition).is_some() || self.layout.former(partition).contains(&self.identity.id)
    }

    pub(super) fn take_offer(&mut self, peer: RelayId, partition: Partition) {
        if let Some(share) = self.shares.get_mut(partition) {
            share.schedule(Due { peer, at: self.now, is_needed: false, is_offered: true });
            self.peers.all.entry(peer).or_default();
            self.merges.wake();
        }
    }
}
