//! Hostile code on a stolen phone. It asks every relay for everything, again and again, acknowledges
//! nothing and ignores refusals. The world makes it stall or trickle.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, LinkId, Message, Network, Node, PublicKey, Service, pb};

pub(crate) struct Thief {
    card: pb::Signed,
    /// Each relay's address, and the link to it.
    relays: Vec<(String, Option<LinkId>)>,
    patience: Duration,
    next_round: BootTime,
    rounds: u64,
}

impl Thief {
    pub(crate) fn new(card: pb::Signed, addresses: Vec<String>, patience: Duration) -> Self {
        let relays = addresses.into_iter().map(|address| (address, None)).collect();
        Self { card, relays, patience, next_round: BootTime::default(), rounds: 0 }
    }
}

impl Node for Thief {
    fn opened(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Service, _: PublicKey) {}

    fn frame(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Bytes) {}

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, closed: LinkId) {
        self.relays.iter_mut().for_each(|(_, link)| _ = link.take_if(|link| *link == closed));
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        if now < self.next_round {
            return self.next_round;
        }
        self.rounds += 1;
        for (address, link) in &mut self.relays {
            // A new connection gets everything from the start.
            link.take_if(|_| self.rounds.is_multiple_of(3)).into_iter().for_each(|old| net.reset(old));
            let hello = link.is_none().then(|| pb::Hello::new(Some(self.card.clone())));
            let link = *link.get_or_insert_with(|| net.dial(Service::Device, address, None));
            let collect = pb::Collect::new(self.rounds);
            for kind in hello.map(Kind::Hello).into_iter().chain([Kind::Collect(collect)]) {
                net.send(link, &pb::FromDevice { kind: Some(kind) }.encode_to_vec());
            }
        }
        self.next_round = now + self.patience;
        self.next_round
    }
}
