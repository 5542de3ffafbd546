//! A hostile device. It speaks the protocol itself, checks nothing, acknowledges nothing, and takes
//! no refusal for an answer.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use postern_net::Reactor;
use postern_wire::pb::{from_device, to_device};
use postern_wire::{
    Approach, BootTime, BundleId, CallTime, DeviceId, GrantId, IdMap, IdSet, LinkId, Message, Network, Pass,
    Service, Signable, Time, pb,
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
    /// The addresses at which the last call has brought no frame.
    refusals: HashSet<String>,
    stalling: bool,
    visits: IdMap<LinkId, Visit>,
    custodians: Vec<String>,
    grants: IdSet<Bytes>,
    /// Those that the device had read of when it was stolen.
    files: Vec<BundleId>,
    round: u32,
    round_at: BootTime,
}

struct Visit {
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
    pub(super) fn new(
        card: pb::Signed,
        pass: &[u8],
        stalling: bool,
        custodians: Vec<String>,
        files: Vec<BundleId>,
    ) -> Self {
        let (visits, grants, refusals) = Default::default();
        let id = pb::DeviceCard::unverified(&card)
            .and_then(|card| DeviceId::parse(&card.device))
            .unwrap_or_default();
        let pass = Pass::parse(pass);
        Self {
            card,
            id,
            pass,
            refusals,
            stalling,
            visits,
            custodians,
            grants,
            files,
            round: 0,
            round_at: BootTime::now(),
        }
    }

    /// From then on it is greedy.
    pub(super) fn read_on(&mut self) {
        self.stalling = false;
    }

    pub(super) fn is_catching_up_on_reading(&self) -> bool {
        !self.stalling && self.visits.values().any(|visit| visit.unread.is_some())
    }

    pub(super) fn owns(&self, link: LinkId) -> bool {
        self.visits.contains_key(&link)
    }

    pub(super) fn closed(&mut self, link: LinkId) {
        self.visits.remove(&link);
    }

    pub(super) fn frame(&mut self, air: &mut Air<'_>, link: LinkId, frame: &to_device::Kind) {
        let Some(visit) = self.visits.get_mut(&link) else { return };
        self.refusals.remove(&visit.address);
        match frame {
            to_device::Kind::Welcome(welcome) => {
                if !welcome.custodians.is_empty() {
                    self.custodians =
                        welcome.custodians.iter().map(|contact| contact.address.clone()).collect();
                }
                visit.spent = !welcome.serving;
                if self.stalling && welcome.serving && visit.unread.is_none() {
                    air.links.reactor.pause(link);
                    visit.unread = Some(Unread::PilingUp);
                }
            }
            to_device::Kind::Directory(directory) => {
                let grants =
                    directory.grants.iter().filter_map(|signed| pb::Grant::decode(&signed.payload[..]).ok());
                self.grants.extend(grants.map(|grant| grant.grant));
                self.ask_for_files(air, link);
            }
            to_device::Kind::Verdict(_) | to_device::Kind::Dismissal(_) => visit.spent = true,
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
        for (link, visit) in &mut self.visits {
            visit.unread = match visit.unread.take() {
                Some(Unread::PilingUp) => {
                    reactor.resume(*link);
                    reactor.arrived(*link).map(Unread::UpTo)
                }
                Some(Unread::UpTo(end)) if reactor.bytes_read(*link) < Some(end) => Some(Unread::UpTo(end)),
                _ => None,
            };
        }
    }

    /// Two thirds of all thieves call with their pass and the time, but for one dial after a refusal. The rest use TLS.
    fn dial(&self, air: &mut Air<'_>, address: &str) -> LinkId {
        let calls = !self.id.0[0].is_multiple_of(3) && !self.refusals.contains(address);
        match self.pass.zip(air.links.relay_key(address)).filter(|_| calls) {
            Some((pass, key)) => {
                let time = CallTime { likely: Time::wall_clock(), passed: Time::wall_clock() };
                air.dial_by(
                    Approach::Calling { device: self.id, pass, time },
                    Service::Device,
                    address,
                    Some(key),
                )
            }
            None => air.dial(Service::Device, address, None),
        }
    }

    fn ask_for_files(&self, air: &mut Air<'_>, link: LinkId) {
        for file in &self.files {
            let lanes =
                self.grants.iter().filter_map(|it| Some(GrantId::parse(it).ok()?.other_lane().to_bytes()));
            let want = |lane| pb::WantedFile {
                lane,
                file: file.to_bytes(),
                from: 1,
                pieces: u32::MAX,
                ..Default::default()
            };
            let files = lanes.map(want).collect();
            say(air, link, from_device::Kind::Fetch(pb::Fetch { files, ..Default::default() }));
        }
    }

    fn ask_around(&mut self, air: &mut Air<'_>) {
        let sweep = self.round.is_multiple_of(ROUNDS_PER_SWEEP);
        let request = u64::from(self.round) + 1;
        let collect = || from_device::Kind::Collect(pb::Collect::new(request));
        let mut addresses = self.custodians.clone();
        if sweep {
            addresses.extend(air.links.relay_addresses().cloned());
            self.visits.retain(|link, visit| {
                if !visit.spent || visit.unread.is_some() {
                    return true;
                }
                visit.spent = false;
                if !self.custodians.contains(&visit.address) {
                    air.reset(*link);
                    return false;
                }
                let rewinds = self.grants.iter().map(|grant| {
                    from_device::Kind::Rewind(pb::Rewind { grant: grant.clone(), ..Default::default() })
                });
                rewinds.chain([collect()]).for_each(|kind| say(air, *link, kind));
                true
            });
        }
        for address in addresses {
            if self.visits.values().all(|visit| visit.address != address) {
                let link = self.dial(air, &address);
                if !self.refusals.remove(&address) {
                    self.refusals.insert(address.clone());
                }
                let hello = pb::Hello::new(Some(self.card.clone()));
                say(air, link, from_device::Kind::Hello(hello));
                say(air, link, collect());
                self.ask_for_files(air, link);
                self.visits.insert(link, Visit { address, spent: false, unread: None });
            }
        }
    }
}

fn say(air: &mut Air<'_>, link: LinkId, kind: from_device::Kind) {
    air.send(link, &pb::FromDevice { kind: Some(kind) }.encode_to_vec());
}
