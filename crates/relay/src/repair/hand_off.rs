//! Letting go of a partition: only once each of its present custodians has fsynced all that is here, or two have and
//! the third is full.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BootTime, Partition, RelayId};

use super::{Merges, Repairing};
use crate::custody::LettingGo;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::layout::ZONES_NEEDED;
use crate::replicas::Due;

const OFFER_INTERVAL: Duration = Duration::from_secs(2);

/// Starts afresh with each placement.
#[derive(Default)]
pub(super) struct HandOff {
    taken_by: BTreeMap<Partition, Vec<RelayId>>,
    look_at: BootTime,
    has_pruned: bool,
    is_finished: bool,
    letting_go: Option<LettingGo>,
    /// A plan that is done but for the cards.
    forgetting_cards: Option<LettingGo>,
}

impl Merges {
    pub(crate) fn note_taken(&mut self, partition: Partition, custodian: RelayId) {
        if let Some(takers) = self.hand_off.taken_by.get_mut(&partition) {
            takers.push(custodian);
        }
    }
}

impl Repairing<'_> {
    pub(super) fn hand_off(&mut self, net: &mut Sockets) {
        if self.merges.hand_off.letting_go.is_none() {
            self.offer(net);
        }
        if let Some(plan) = self.merges.hand_off.letting_go.take_if(|plan| self.custody.let_go(plan)) {
            self.merges.hand_off.forgetting_cards = Some(plan);
            self.effects.push_back(Effect::EdgesDropped);
        }
        // A card can come long before the grant that needs it, and a new link would bring a half-fed partition from its start.
        let is_fed =
            |_: &mut LettingGo| self.replicas.iter().all(|(_, replica)| replica.directory_through() > 0);
        if let Some(plan) = self.merges.hand_off.forgetting_cards.take_if(is_fed)
            && self.custody.mail_mut().forget_cards(&plan)
        {
            self.effects.push_back(Effect::CardsForgotten);
        }
    }

    fn offer(&mut self, net: &mut Sockets) {
        // Only a fresh checkpoint shows that this is the present placement.
        let is_current = self.view.gate.open(self.view.now).is_ok() && self.view.layout.epoch > 0;
        if !is_current || self.merges.hand_off.is_finished || self.view.now < self.merges.hand_off.look_at {
            return;
        }
        self.merges.hand_off.look_at = self.view.now + OFFER_INTERVAL;

        let (mut offers, mut offered, mut has_let_go) = (Vec::new(), Vec::new(), false);
        for (partition, shelf) in self.custody.directory().shelves() {
            if (shelf.bundles > 0 || shelf.receipts > 0) && !self.is_keeper(partition) {
                let takers = self.merges.hand_off.taken_by.entry(partition).or_default();
                let count = offers.len();
                let has_two_zones =
                    self.view.co_custodians(partition).filter(|relay| takers.contains(relay)).count()
                        >= ZONES_NEEDED;
                let is_excused =
                    |relay: &RelayId| takers.contains(relay) || has_two_zones && self.peers.is_full(*relay);
                let awaited = self.view.co_custodians(partition).filter(|relay| !is_excused(relay));
                offers.extend(awaited.map(|relay| (relay, partition)));
                if offers.len() > count { offered.push(partition) } else { has_let_go = true }
            }
        }
        if has_let_go || !std::mem::replace(&mut self.merges.hand_off.has_pruned, true) {
            let kept: Vec<bool> = self
                .view
                .layout
                .partitions()
                .map(|partition| self.is_keeper(partition) || offered.contains(&partition))
                .collect();
            self.merges.hand_off.letting_go = Some(LettingGo::of_all_but(kept));
        }
        self.merges.hand_off.is_finished = offers.is_empty();
        for (relay, partition) in offers {
            if let Some(link) = self.peers.reach(net, self.view, relay) {
                link.ask(net, Request::Offer(partition));
            }
        }
    }

    fn is_keeper(&self, partition: Partition) -> bool {
        self.replicas.get(partition).is_some() || self.view.layout.former(partition).contains(&self.view.own)
    }

    pub(crate) fn take_offer(&mut self, peer: RelayId, partition: Partition) {
        let pause = self.merges.unfinished.get(&(peer, partition)).map_or(Duration::ZERO, |it| it.pause());
        if let Some(replica) = self.replicas.get_mut(partition) {
            replica.schedule(Due { is_offered: true, ..Due::routine(peer, self.view.now + pause) });
            self.peers.keep_dialling(peer, self.view.now);
            self.merges.wake();
        }
    }
}
