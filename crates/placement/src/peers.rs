//! Who replicates with whom.

use crate::ZONES;

/// The planner gives a relay more peers than this only when it has no other way.
pub const PEERS_MAX: usize = 16;

#[derive(Clone)]
pub(crate) struct Peers {
    /// For each relay: its peers, and how many partitions it shares with each.
    shared: Vec<Vec<(usize, u32)>>,
}

/// What a move costs in links. Less is better, field by field.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkCost {
    /// By how much the new links' ends would be over [`PEERS_MAX`], in all.
    pub excess: usize,
    pub new_links: usize,
}

impl Peers {
    pub(crate) fn new(relays: usize) -> Self {
        Self { shared: vec![Vec::new(); relays] }
    }

    pub(crate) fn add(&mut self, custodians: [usize; ZONES]) {
        for (relay, peer) in pairs(custodians) {
            match self.shared[relay].iter_mut().find(|(known, _)| *known == peer) {
                Some((_, count)) => *count += 1,
                None => self.shared[relay].push((peer, 1)),
            }
        }
    }

    pub(crate) fn remove(&mut self, custodians: [usize; ZONES]) {
        for (relay, peer) in pairs(custodians) {
            self.shared[relay].retain_mut(|(known, count)| {
                *count -= u32::from(*known == peer);
                *count > 0
            });
        }
    }

    /// The cost of placing `relay` beside `others`.
    pub(crate) fn cost(&self, relay: usize, others: [usize; 2]) -> LinkCost {
        let mut cost = LinkCost::default();
        for other in others.into_iter().filter(|other| self.shared_between(relay, *other) == 0) {
            cost.new_links += 1;
            cost.excess += (self.shared[relay].len() + cost.new_links).saturating_sub(PEERS_MAX);
            cost.excess += (self.shared[other].len() + 1).saturating_sub(PEERS_MAX);
        }
        cost
    }

    /// Every link of a relay that has too many: how many partitions it serves, and its ends.
    pub(crate) fn surplus_links(&self) -> impl Iterator<Item = (u32, [usize; 2])> {
        let crowded = self.shared.iter().enumerate().filter(|(_, peers)| peers.len() > PEERS_MAX);
        crowded.flat_map(|(relay, peers)| peers.iter().map(move |(peer, count)| (*count, [relay, *peer])))
    }

    pub(crate) fn shared_between(&self, relay: usize, peer: usize) -> u32 {
        self.shared[relay].iter().find(|(known, _)| *known == peer).map_or(0, |(_, count)| *count)
    }
}

fn pairs([a, b, c]: [usize; ZONES]) -> [(usize, usize); 6] {
    [(a, b), (b, a), (a, c), (c, a), (b, c), (c, b)]
}
