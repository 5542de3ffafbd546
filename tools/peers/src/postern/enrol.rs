//! Enrols the senders and mailboxes, grants their edges, and syncs each one's directory once.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use postern_admin::{
    AddDevices, AddGrants, DeviceRow, DevicesAdded, GrantRow, GrantsAdded, Request, Validity,
};
use postern_cluster::{Cluster, ZONES};
use postern_device::{Config, Device, MemoryStore, Mode, machine_clocks};
use postern_net::{Client, Dial, Identity, Reactor, Routes};
use postern_seal::SealingKey;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{
    BootTime, DeviceId, Entropy, GrantId, LinkId, Message, Network, NetworkId, PublicKey, SUITE, Service,
    Signable, SigningKey, TagKey, pb,
};
use rayon::prelude::*;

use crate::round::{SENDERS, SENDERS_PER_GROUP, senders_of};

const PATIENCE: Duration = Duration::from_secs(30);
const MISSION_SIZE: usize = 33;
/// Enrolment mostly waits for the authority.
const ENROLLING_THREADS: usize = 96;

/// A device that speaks the protocol itself.
pub(super) struct Member {
    pub(super) key: SigningKey,
    identity: Identity,
    card: pb::Signed,
    directory_through: u64,
    /// By zone.
    custodians: Vec<pb::Contact>,
}

pub(super) struct Sender {
    pub(super) member: Member,
    pub(super) store: MemoryStore,
}

pub(super) struct Mailbox {
    pub(super) member: Member,
    pub(super) sealing_key: SealingKey,
    /// From each of its senders.
    pub(super) grants: [GrantId; SENDERS_PER_GROUP],
    /// With each custodian, by zone.
    pub(super) tag_keys: Vec<TagKey>,
}

pub(super) struct Fleet {
    pub(super) network: NetworkId,
    pub(super) senders: Vec<Sender>,
    pub(super) mailboxes: Vec<Mailbox>,
}

pub(super) fn mailbox_name(mailbox: usize) -> String {
    format!("mailbox-{mailbox}")
}

pub(super) fn frame(kind: FromDevice) -> Vec<u8> {
    pb::FromDevice { kind: Some(kind) }.encode_to_vec()
}

impl Fleet {
    pub(super) fn enrol(cluster: &Cluster, mailboxes: usize) -> Result<Self> {
        let relays: Vec<_> = ZONES
            .iter()
            .map(|zone| Ok(cluster.relay(zone, 0)?.address.to_string()))
            .collect::<Result<_>>()?;
        let sender_name = |sender: usize| format!("sender-{sender}");
        let row = |index: usize, name: String| DeviceRow {
            name,
            mission: format!("mission-{}", index / MISSION_SIZE),
            zone: ZONES[index % ZONES.len()].into(),
            ..Default::default()
        };
        let rows = (0..SENDERS)
            .map(|sender| row(sender, sender_name(sender)))
            .chain((0..mailboxes).map(|mailbox| row(mailbox, mailbox_name(mailbox))));
        let mut admin = cluster.admin();
        let added: DevicesAdded =
            admin.ask(Request::AddDevices(AddDevices { rows: rows.collect(), ..Default::default() }))?;
        let invites: Vec<_> = added
            .invites
            .iter()
            .map(|added| pb::Invite::from_text(&added.invite))
            .collect::<Result<_, _>>()?;
        let network = PublicKey::parse(&invites[0].root_key)?.network();

        let pool = rayon::ThreadPoolBuilder::new().num_threads(ENROLLING_THREADS).build()?;
        let relay_of = |index: usize| &relays[index % relays.len()];
        let join = |(index, invite): (usize, &pb::Invite)| Mailbox::join(invite, network, relay_of(index));
        let mut mailboxes: Vec<_> =
            pool.install(|| invites[SENDERS..].par_iter().enumerate().map(join).collect::<Result<_>>())?;

        let edges =
            (0..mailboxes.len()).flat_map(|mailbox| senders_of(mailbox).map(move |sender| (sender, mailbox)));
        let rows = edges.map(|(sender, mailbox)| GrantRow {
            line: 0,
            from: sender_name(sender),
            to: mailbox_name(mailbox),
            validity: Validity::ForMs(86_400_000),
        });
        admin.ask::<GrantsAdded>(Request::AddGrants(AddGrants {
            rows: rows.collect(),
            ..Default::default()
        }))?;

        let mut senders: Vec<_> =
            pool.install(|| invites[..SENDERS].par_iter().map(Sender::join).collect::<Result<_>>())?;
        senders
            .par_iter_mut()
            .enumerate()
            .try_for_each(|(index, sender)| sender.member.sync(relay_of(index)).map(|_| ()))?;
        let sender_ids: Vec<_> = added.invites[..SENDERS].iter().map(|added| added.id).collect();
        mailboxes
            .par_iter_mut()
            .enumerate()
            .try_for_each(|(index, mailbox)| mailbox.learn_grants(relay_of(index), &sender_ids))?;
        mailboxes.par_iter_mut().for_each(|mailbox| mailbox.agree_on_tag_keys(network));
        Ok(Self { network, senders, mailboxes })
    }
}

impl Member {
    fn new(key: SigningKey, card: pb::Signed) -> Self {
        Self { identity: Identity::new(&key), key, card, directory_through: 0, custodians: Vec::new() }
    }

    /// Connects to its custodian in zone number `zone`, counted round, and says hello.
    pub(super) fn dial(&self, reactor: &mut Reactor, zone: usize, receipt_serial: u64) -> LinkId {
        let link = reactor.dial_as(Dial::new(
            &self.identity,
            Service::Device,
            &self.custodians[zone % ZONES.len()].address,
            None,
        ));
        reactor.send(link, &self.hello(receipt_serial));
        link
    }

    fn hello(&self, receipt_serial: u64) -> Vec<u8> {
        let card = Some(self.card.clone());
        frame(FromDevice::Hello(pb::Hello {
            wants_ends: true,
            version: postern_wire::DEVICE_VERSION,
            card,
            directory: self.directory_through,
            signer: 1,
            bulletin: u64::MAX,
            receipt_serial,
            ..Default::default()
        }))
    }

    /// Returns its grants.
    fn sync(&mut self, relay: &str) -> Result<Vec<pb::Grant>> {
        let mut client = Client::connect(Service::Device, relay, &self.key, None, PATIENCE)?;
        client.send(&self.hello(0))?;
        client.send(&frame(FromDevice::Ping(pb::Ping::default())))?;
        let mut grants = Vec::new();
        loop {
            match pb::ToDevice::decode(client.receive()?)?.kind {
                Some(ToDevice::Welcome(mut welcome)) => {
                    welcome.custodians.sort_by(|one, other| one.zone.cmp(&other.zone));
                    self.custodians = welcome.custodians;
                    if !welcome.serving {
                        return self.sync(&self.custodians[0].address.clone());
                    }
                }
                Some(ToDevice::Directory(directory)) => {
                    self.directory_through = self.directory_through.max(directory.through);
                    grants.extend(directory.grants.iter().flat_map(pb::Grant::unverified));
                }
                Some(ToDevice::Pong(_)) => return Ok(grants),
                _ => {}
            }
        }
    }
}

impl Mailbox {
    fn join(invite: &pb::Invite, network: NetworkId, relay: &str) -> Result<Self> {
        let mut entropy = Entropy::from_os();
        let (key, sealing_key) = (SigningKey::generate(&mut entropy), SealingKey::generate(&mut entropy));
        let enrolment = pb::Enrolment {
            reads: postern_wire::DEVICE_VERSION,
            subject: invite.subject.clone(),
            signing_key: key.public().to_bytes(),
            sealing_key: sealing_key.public().0.to_vec().into(),
            suite: SUITE.into(),
        };
        let mut client = Client::connect(Service::Device, relay, &key, None, PATIENCE)?;
        client.send(&frame(FromDevice::Join(pb::Join {
            enrolment: Some(enrolment.sign(network, 0, &invite.key()?)),
        })))?;
        loop {
            match pb::ToDevice::decode(client.receive()?)?.kind {
                Some(ToDevice::Joined(pb::Joined { card: Some(card) })) => {
                    return Ok(Self {
                        member: Member::new(key, card),
                        sealing_key,
                        grants: Default::default(),
                        tag_keys: Vec::new(),
                    });
                }
                Some(ToDevice::Dismissal(dismissal)) => bail!("joining: {}", dismissal.reason()),
                _ => {}
            }
        }
    }

    fn agree_on_tag_keys(&mut self, network: NetworkId) {
        let relays = self.member.custodians.iter().flat_map(|custodian| PublicKey::parse(&custodian.key));
        self.tag_keys =
            relays.filter_map(|relay| TagKey::at_device(network, &self.member.key, relay)).collect();
    }

    fn learn_grants(&mut self, relay: &str, senders: &[DeviceId]) -> Result<()> {
        for grant in self.member.sync(relay)? {
            let sender =
                senders.iter().position(|id| grant.sender == id.0[..]).context("a grant from a stranger")?;
            self.grants[sender % SENDERS_PER_GROUP] = GrantId::parse(&grant.grant)?;
        }
        ensure!(!self.grants.contains(&GrantId::default()), "a mailbox lacks a grant");
        Ok(())
    }
}

impl Sender {
    fn join(invite: &pb::Invite) -> Result<Self> {
        let store = MemoryStore::new();
        let mut device = Device::create(
            Box::new(store.clone()),
            invite,
            Config::default(),
            Entropy::from_os(),
            machine_clocks(),
        )?;
        connect(&mut device)?;
        let card = device.card().context("a sender has not joined")?.clone();
        Ok(Self { member: Member::new(device.signing_key().clone(), card), store })
    }
}

/// Takes a sending device online, until it has its directory.
pub(super) fn connect(device: &mut Device) -> Result<Reactor> {
    let (mut reactor, mut due) = (Reactor::new(device.signing_key(), Routes::default())?, BootTime::now());
    let deadline = due + PATIENCE;
    device.set_mode(Mode::SendOnly);
    while !device.status().synced {
        ensure!(BootTime::now() < deadline, "a sender cannot connect");
        due = reactor.turn(device, due.min(deadline))?;
    }
    Ok(reactor)
}
