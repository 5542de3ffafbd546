//! A hostile device. It speaks the protocol itself, checks nothing, acknowledges nothing, and takes
//! no refusal for an answer.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use postern_net::Reactor;
use postern_wire::pb::{from_device, to_device};
use postern_wire::{
    BootTime, DeviceId, Entropy, IdMap, IdSet, Knock, LinkId, Message, Network, Pass, Service, Signable, pb,
};

use super::links::Air;

/// How often it dials a custodian that has hung up.
const PESTER_PERIOD: Duration = Duration::from_millis(250);
/// In every so many of those rounds it also asks all other relays, and asks its custodians for everything again.
const ROUNDS_PER_SWEEP: u32 = 8;

pub(super) struct Thief {
    card: pb::Signed,
    id: DeviceId,
    pass: Option<Pass>,
    /// Its first for each address.
    knocks: HashMap<String, Knock>,
    entropy: Entropy,
    stalling: bool,
    approaches: IdMap<LinkId, Approach>,
    custodians: Vec<String>,
    grants: IdSet<Bytes>,
    round: u32,
    round_at: BootTime,
}

struct Approach {
    address: String,
    /// Whether the relay has nothing more to send.
    spent: bool,
    unread: Option<Unread>,
}

enum Unread {
    PilingUp,
    /// The stall is over, and the link must be read up to this count of bytes.
    UpTo(u64),
}

impl Thief {
    pub(super) fn new(card: pb::Signed, pass: &[u8], stalling: bool, custodians: Vec<String>) -> Self {
        let (approaches, grants, knocks) = Default::default();
        let id = pb::DeviceCard::unverified(&card)
            .and_then(|card| DeviceId::parse(&card.device))
            .unwrap_or_default();
        let (pass, entropy) = (Pass::parse(pass), Entropy::from_os());
        Self {
            card,
            id,
            pass,
            knocks,
            entropy,
            stalling,
            approaches,
            custodians,
            grants,
            round: 0,
            round_at: BootTime::now(),
        }
    }

    /// From then on it is greedy.
    pub(super) fn read_on(&mut self) {
        self.stalling = false;
    }

    pub(super) fn is_catching_up_on_reading(&self) -> bool {
        !self.stalling && self.approaches.values().any(|approach| approach.unread.is_some())
    }

    pub(super) fn owns(&self, link: LinkId) -> bool {
        self.approaches.contains_key(&link)
    }

    pub(super) fn closed(&mut self, link: LinkId) {
        self.approaches.remove(&link);
    }

    pub(super) fn frame(&mut self, air: &mut Air<'_>, link: LinkId, frame: &to_device::Kind) {
        let Some(approach) = self.approaches.get_mut(&link) else { return };
        match frame {
            to_device::Kind::Welcome(welcome) => {
                if !welcome.custodians.is_empty() {
                    self.custodians =
                        welcome.custodians.iter().map(|contact| contact.address.clone()).collect();
                }
                approach.spent = !welcome.serving;
                if self.stalling && welcome.serving && approach.unread.is_none() {
                    air.links.reactor.pause(link);
                    approach.unread = Some(Unread::PilingUp);
                }
            }
            to_device::Kind::Directory(directory) => {
                let grants =
                    directory.grants.iter().filter_map(|signed| pb::Grant::decode(&signed.payload[..]).ok());
                self.grants.extend(grants.map(|grant| grant.grant));
            }
            to_device::Kind::Verdict(_) | to_device::Kind::Dismissal(_) => approach.spent = true,
            _ => {}
        }
    }

    pub(super) fn poll(&mut self, air: &mut Air<'_>, now: BootTime) -> BootTime {
        if !self.stalling {
            self.catch_up_on_reading(&mut air.links.reactor);
        }
        if self.round_at <= now {
            self.ask_around(air);
            (self.round, self.round_at) = (self.round + 1, now + PESTER_PERIOD);
        }
        self.round_at
    }

    fn catch_up_on_reading(&mut self, reactor: &mut Reactor) {
        for (link, approach) in &mut self.approaches {
            approach.unread = match approach.unread.take() {
                Some(Unread::PilingUp) => {
                    reactor.resume(*link);
                    reactor.arrived(*link).map(Unread::UpTo)
                }
                Some(Unread::UpTo(end)) if reactor.bytes_read(*link) < Some(end) => Some(Unread::UpTo(end)),
                _ => None,
            };
        }
    }

    /// A third of all thieves knock as they should, and a third never do. The rest replay their own knock or
    /// the last honest phone's.
    fn knock(&mut self, air: &Air<'_>, address: &str) -> Option<Knock> {
        let (relay, anothers) = air.links.overheard(address)?;
        let fresh = self.pass.as_ref().map(|pass| pass.knock(self.id.0, relay, self.entropy.bytes()));
        match self.id.0[0] % 3 {
            0 => fresh,
            1 => None,
            _ if self.entropy.below(2) == 0 => Some(anothers),
            _ => Some(*self.knocks.entry(address.into()).or_insert(fresh?)),
        }
    }

    fn ask_around(&mut self, air: &mut Air<'_>) {
        let sweep = self.round.is_multiple_of(ROUNDS_PER_SWEEP);
        let request = u64::from(self.round) + 1;
        let collect = || from_device::Kind::Collect(pb::Collect::new(request));
        let mut addresses = self.custodians.clone();
        if sweep {
            addresses.extend(air.links.relay_addresses().cloned());
            self.approaches.retain(|link, approach| {
                if !approach.spent || approach.unread.is_some() {
                    return true;
                }
                approach.spent = false;
                if !self.custodians.contains(&approach.address) {
                    air.reset(*link);
                    return false;
                }
                let rewinds = self
                    .grants
                    .iter()
                    .map(|grant| from_device::Kind::Rewind(pb::Rewind { grant: grant.clone() }));
                rewinds.chain([collect()]).for_each(|kind| say(air, *link, kind));
                true
            });
        }
        for address in addresses {
            if self.approaches.values().all(|approach| approach.address != address) {
                let knock = self.knock(air, &address);
                let link = air.dial_with(Service::Device, &address, None, knock);
                let hello = pb::Hello { card: Some(self.card.clone()), ..pb::Hello::default() };
                say(air, link, from_device::Kind::Hello(hello));
                say(air, link, collect());
                self.approaches.insert(link, Approach { address, spent: false, unread: None });
            }
        }
    }
}

fn say(air: &mut Air<'_>, link: LinkId, kind: from_device::Kind) {
    air.send(link, &pb::FromDevice { kind: Some(kind) }.encode_to_vec());
}
