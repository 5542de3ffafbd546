//! Hostile code on a stolen phone. It asks every relay for everything, again and again, signs
//! for nothing, or else falsely, and ignores refusals. The world makes it stall or trickle.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{
    BootTime, Entropy, Header, LinkId, Message, Network, Node, PublicKey, Receipt, Service, SigningKey,
    TagKey, pb,
};

use crate::trace;

/// For receipts whose signatures are false, and whose tags convince only some custodians.
pub(crate) struct Lies {
    pub(crate) tag_keys: Vec<TagKey>,
    pub(crate) entropy: Entropy,
}

impl Lies {
    fn answer(&mut self, frame: Bytes) -> Option<Kind> {
        let pb::to_device::Kind::Parcel(parcel) = pb::ToDevice::decode(frame).ok()?.kind? else {
            return None;
        };
        let header @ Header { grant, place, .. } = Header::parse(&parcel.envelope).ok()?;
        let (expires_at, lineage) = (Some(header.expires_at.max(header.horizon)), header.lineage());
        let receipt = Receipt { grant, place, serial: place.seq, expires_at, lineage, ..Receipt::default() };
        let signed = receipt.sign(Default::default(), &SigningKey::generate(&mut self.entropy));
        let some_keys = self.tag_keys.iter().copied().filter(|_| self.entropy.bytes() < [170]);
        trace::count("receipt signed falsely by its phone");
        Some(Kind::Acknowledge(pb::Acknowledgement::tagged(vec![signed], some_keys)))
    }
}

pub(crate) struct Thief {
    card: pb::Signed,
    /// Each relay's address, and the link to it.
    relays: Vec<(String, Option<LinkId>)>,
    patience: Duration,
    next_round: BootTime,
    rounds: u64,
    lies: Option<Box<Lies>>,
    files: Vec<pb::WantedFile>,
}

impl Thief {
    pub(crate) fn new(
        card: pb::Signed,
        addresses: Vec<String>,
        patience: Duration,
        lies: Option<Lies>,
        files: Vec<pb::WantedFile>,
    ) -> Self {
        let relays = addresses.into_iter().map(|address| (address, None)).collect();
        Self {
            card,
            relays,
            patience,
            next_round: BootTime::default(),
            rounds: 0,
            lies: lies.map(Box::new),
            files,
        }
    }

    pub(crate) fn want(&mut self, file: &pb::WantedFile) {
        self.files.extend((!self.files.contains(file)).then(|| file.clone()));
    }
}

impl Node for Thief {
    fn opened(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Service, _: PublicKey) {}

    fn frame(&mut self, net: &mut dyn Network, _: BootTime, link: LinkId, frame: Bytes) {
        if let kind @ Some(_) = self.lies.as_mut().and_then(|lies| lies.answer(frame)) {
            net.send(link, &pb::FromDevice { kind }.encode_to_vec());
        }
    }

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
            let fetch = Some(pb::Fetch { request: 1, files: self.files.clone(), afresh: true })
                .filter(|it| !it.files.is_empty());
            for kind in hello
                .map(Kind::Hello)
                .into_iter()
                .chain([Kind::Collect(collect)])
                .chain(fetch.map(Kind::Fetch))
            {
                net.send(link, &pb::FromDevice { kind: Some(kind) }.encode_to_vec());
            }
        }
        self.next_round = now + self.patience;
        self.next_round
    }
}
