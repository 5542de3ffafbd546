//! A phone's keys in a client that skips the device library's checks, and acknowledges nothing.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use postern_cluster::Node;
use postern_device::{Clocks, Device, SqliteStore};
use postern_net::Client;
use postern_seal::{PayloadKey, Sealer, SealingPublicKey};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::to_device::Kind as Reply;
use postern_wire::pb::{self, Reason};
use postern_wire::{
    BootTime, Entropy, GrantId, Hash, Header, Message, NetworkId, Place, SUITE, Service, Signable,
    SigningKey, Time,
};

use super::{PATIENCE, Phone};

pub(crate) struct Raw {
    pub link: Client,
    key: SigningKey,
    directory: pb::Directory,
    refusals_for_late_peers: u32,
}

/// A loaded machine has caused one in 200 bodies of 16 MiB. More are a relay's own fault.
const REFUSALS_FOR_LATE_PEERS_MAX: u32 = 3;

/// A run of bundles that a [`Raw`] sends on one edge.
pub(crate) struct Chain {
    /// The next bundle's.
    pub header: Header,
    recipient_key: SealingPublicKey,
    network: NetworkId,
}

fn now() -> Time {
    Time::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

impl Phone {
    pub(super) fn core(&self) -> Device {
        let store = Box::new(SqliteStore::open(&self.home.join("device.db"), None).unwrap());
        let clocks = Clocks { now: BootTime::now(), wall: now(), boot: None };
        Device::open(store, Default::default(), Entropy::from_os(), clocks).unwrap()
    }
}

impl Raw {
    pub(crate) fn connect(phone: &Phone, relay: &Node) -> Self {
        let core = phone.core();
        let key = core.signing_key().clone();
        let link =
            Client::connect(Service::Device, &relay.address.to_string(), &key, None, PATIENCE).unwrap();
        let mut raw = Self { link, key, directory: Default::default(), refusals_for_late_peers: 0 };
        raw.send(Request::Hello(pb::Hello::new(core.card().cloned())));
        raw
    }

    /// A link that the relay has closed shows when receiving.
    pub(crate) fn send(&mut self, request: Request) {
        let _ = self.link.send(&pb::FromDevice { kind: Some(request) }.encode_to_vec());
    }

    /// `None` once the relay has closed the link.
    fn receive(&mut self) -> Option<Reply> {
        let frame = self.link.receive();
        assert!(
            !frame.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::TimedOut),
            "no answer"
        );
        let reply = pb::ToDevice::decode(frame.ok()?).unwrap().kind?;
        if let Reply::Directory(more) = &reply {
            self.directory.cards.extend(more.cards.clone());
            self.directory.grants.extend(more.grants.clone());
        }
        Some(reply)
    }

    pub(crate) fn await_close(&mut self) {
        while self.receive().is_some() {}
    }

    /// The parcels up to the first verdict or dismissal, and its reason. `None` if the link ends first.
    pub(crate) fn collect(&mut self) -> (Vec<pb::Parcel>, Option<Reason>) {
        self.send(Request::Collect(pb::Collect::new(1)));
        let mut parcels = Vec::new();
        loop {
            match self.receive() {
                Some(Reply::Parcel(parcel)) => parcels.push(parcel),
                Some(Reply::Verdict(verdict)) => return (parcels, Some(verdict.delayed())),
                Some(Reply::Dismissal(dismissal)) => return (parcels, Some(dismissal.reason())),
                Some(_) => {}
                None => return (parcels, None),
            }
        }
    }

    /// Starts the edge to `recipient`, on which the phone must not have sent anything.
    pub(crate) fn chain(&mut self, network: NetworkId, recipient: &Phone) -> Chain {
        let id = recipient.core().id().to_bytes();
        loop {
            let mut grants = self.directory.grants.iter().map(|each| pb::Grant::unverified(each).unwrap());
            let mut cards = self.directory.cards.iter().map(|each| pb::DeviceCard::unverified(each).unwrap());
            if let Some(grant) = grants.find(|grant| grant.recipient == id)
                && let Some(card) = cards.rfind(|card| card.device == id)
            {
                let expires_at = now() + Duration::from_secs(86_400);
                let header = Header {
                    suite: SUITE,
                    sender_epoch: card.key_epoch as u8,
                    recipient_epoch: card.key_epoch as u8,
                    grant: GrantId::parse(&grant.grant).unwrap(),
                    place: Place { first: 1, run: 7, seq: 1, parent: 0 },
                    expires_at,
                    horizon: expires_at,
                    body_bytes: 0,
                    body_hash: Hash::default(),
                    ..Header::default()
                };
                return Chain {
                    header,
                    network,
                    recipient_key: SealingPublicKey::parse(&card.sealing_key).unwrap(),
                };
            }
            self.receive().expect("the relay sends the directory");
        }
    }

    pub(crate) fn seal_and_submit(&mut self, chain: &mut Chain, payload: &[u8]) -> Result<(), Reason> {
        let (key, body) = PayloadKey::seal(payload, &mut Entropy::from_os());
        (chain.header.body_bytes, chain.header.body_hash) = (body.len() as u32, Hash::of(&[&body]));
        self.submit(chain, &key, &body)
    }

    /// Submits the chain's header as it is, and moves the chain on if the bundle is stored.
    pub(crate) fn submit(&mut self, chain: &mut Chain, key: &PayloadKey, body: &Bytes) -> Result<(), Reason> {
        let Chain { header, recipient_key, network } = *chain;
        let envelope =
            Sealer::new(network, self.key.clone()).seal(header, key, recipient_key).unwrap().bytes().clone();
        let submit = pb::Submit {
            envelopes: vec![pb::Ticketed { ticket: header.place.seq, envelope }],
            body: if body.len() <= CHUNK_BYTES { body.clone() } else { Bytes::new() },
            repeat: true,
            ..Default::default()
        };
        let began = std::time::Instant::now();
        loop {
            self.send(Request::Submit(submit.clone()));
            let Some(refusal) = self.answer_for(|ticket| ticket == header.place.seq) else { break };
            match refusal.reason() {
                Reason::BodyMissing if began.elapsed() < PATIENCE => {
                    self.upload(&header, body, refusal.next_chunk)
                }
                Reason::Busy if began.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(20)),
                // It is not final: a relay says so while both its peers are 300 ms late.
                Reason::NoSecondZone if self.refusals_for_late_peers < REFUSALS_FOR_LATE_PEERS_MAX => {
                    self.refusals_for_late_peers += 1;
                    std::thread::sleep(Duration::from_secs(1))
                }
                reason => return Err(reason),
            }
        }
        chain.header.place.seq += 1;
        Ok(())
    }

    /// `None` if the bundle was stored.
    pub(crate) fn answer(&mut self) -> Option<pb::Refusal> {
        self.answer_for(|_| true)
    }

    /// A ticket that was submitted again on `Resubmit` may be answered twice.
    fn answer_for(&mut self, is_wanted: impl Fn(u64) -> bool) -> Option<pb::Refusal> {
        loop {
            match self.receive().expect("the relay answers") {
                Reply::Answers(answers) => {
                    let refusal = answers.refused.into_iter().rfind(|it| is_wanted(it.ticket));
                    if refusal.is_some() || answers.stored.into_iter().any(&is_wanted) {
                        return refusal;
                    }
                    eprintln!("an earlier ticket is answered again");
                }
                Reply::Resubmit(_) => {
                    return Some(pb::Refusal { reason: Reason::Busy.into(), ..Default::default() });
                }
                _ => {}
            }
        }
    }

    fn upload(&mut self, header: &Header, body: &Bytes, from: u32) {
        for (chunk, index) in body.chunks(CHUNK_BYTES).zip(0..).skip(from as usize) {
            let (bundle, grants) = (header.bundle().to_bytes(), vec![header.grant.to_bytes()]);
            self.send(Request::Upload(pb::Upload {
                bundle,
                index,
                data: body.slice_ref(chunk),
                grants,
                is_hurried: false,
            }));
        }
    }
}
