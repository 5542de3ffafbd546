//! Just enough of an authority: one partition, three devices, and two edges from the first of them.

use postern_wire::pb::lease_reply::Kind as Reply;
use postern_wire::{
    BootId, DeviceId, Floor, GrantId, Hash, Message, MissionTag, Nonce, RelayId, Signable, SigningKey,
    Statement, digest_of_nodes, merkle, pb,
};

pub(crate) const SENDER: u8 = 10;
/// An edge has its recipient's number.
pub(crate) const RECIPIENTS: [u8; 2] = [11, 12];
/// Its card is forged: it has the first recipient's id, and a higher number.
pub(crate) const POSER: u8 = 14;
/// Every leaving is from it.
pub(crate) const MISSION: MissionTag = MissionTag([1; 8]);
pub(crate) const RELAYS: u8 = 3;
const ROOT: u8 = 20;
const SIGNER: u8 = 21;
const NEXT_SIGNER: u8 = 22;
const NODES: [u8; 3] = [30, 31, 32];
/// A thief's own nodes come after it.
const SEIZED: u8 = 32;

pub(crate) fn key(of: u8) -> SigningKey {
    SigningKey::from_seed([of; 32])
}

pub(crate) fn root() -> SigningKey {
    key(ROOT)
}

pub(crate) fn sign(paper: impl Signable) -> pb::Signed {
    paper.sign(root().public().network(), 1, &key(SIGNER))
}

pub(crate) fn card(device: u8) -> pb::Signed {
    let named = if device == POSER { RECIPIENTS[0] } else { device };
    let (id, signing_key) = (DeviceId([named; 16]).to_bytes(), key(device).public().to_bytes());
    sign(pb::DeviceCard { number: device.into(), device: id, signing_key, ..Default::default() })
}

pub(crate) fn grant(edge: u8, (sender, recipient): (u8, u8), number: u64, not_after: u64) -> pb::Signed {
    sign(pb::Grant {
        number,
        grant: GrantId([edge; 16]).to_bytes(),
        sender: DeviceId([sender; 16]).to_bytes(),
        recipient: DeviceId([recipient; 16]).to_bytes(),
        not_after,
        ..Default::default()
    })
}

pub(crate) fn taking_orders(grant: &pb::Signed) -> pb::Signed {
    sign(pb::Grant { missions: Some(MISSION.to_bytes()), ..pb::Grant::unverified(grant).unwrap() })
}

/// The next edition of a grant that took orders, as a log signs it whose restore has lost the recipient's joining.
pub(crate) fn after_restore(grant: &pb::Signed) -> pb::Signed {
    let grant = pb::Grant::unverified(grant).unwrap();
    sign(pb::Grant { number: grant.number + 1, missions: None, restored_at: u64::MAX, ..grant })
}

/// The grant's next edition, with a change.
pub(crate) fn reissued(grant: &pb::Signed, change: impl FnOnce(&mut pb::Grant)) -> pb::Signed {
    let mut grant = pb::Grant::unverified(grant).unwrap();
    grant.number += 1;
    change(&mut grant);
    sign(grant)
}

pub(crate) fn directory() -> pb::Directory {
    pb::Directory {
        cards: [SENDER].into_iter().chain(RECIPIENTS).map(card).collect(),
        grants: RECIPIENTS.map(|to| grant(to, (SENDER, to), u64::from(to) + 2, u64::MAX)).into(),
        through: 14,
    }
}

#[derive(Default)]
pub(crate) struct Authority {
    /// How many of its revocations are not committed.
    pub pending: u64,
    pub is_reissuing: bool,
    pub revocations: Vec<pb::Signed>,
    /// Signs with its second key, and has retired the first.
    pub has_retired: bool,
    /// Signs with its second key, and has yet to retire the first.
    pub has_rotated: bool,
    /// What the second key's card says is to be retired.
    pub retires_before: u32,
    /// How far its late bound is ahead of the time, in milliseconds.
    pub doubt: u64,
    /// How long its leases have waited when they are read, in milliseconds.
    pub delay: u64,
    /// Added to the numbers of its bulletin, placement and checkpoints, as whoever has a leaked key might.
    pub outbids_by: u64,
    /// Its newest epoch is the placement's, and is in effect.
    pub vacancy: Option<pb::Vacancy>,
    /// The placement has a second partition, which no relay keeps, and its epoch is this much later.
    pub elsewhere: Option<u64>,
    /// Each makes an epoch.
    pub written_off: Vec<u32>,
    /// Like the first.
    pub further_partitions: usize,
    /// The first relay alone keeps the first partition, and the other two keep a second.
    pub is_split: bool,
    /// In a further epoch, the first relay keeps nothing.
    pub has_dropped_first: bool,
    /// The first relay has taken its seat in the last partition at the vacancy's end.
    pub first_is_heir: bool,
    /// And in so many before the last.
    pub further_inherited: usize,
    /// The placement's epoch has yet to take effect.
    pub is_epoch_pending: bool,
    /// How many of the three nodes do not sign for it.
    pub missing_nodes: usize,
    /// Its placement is the true one, which they have all signed.
    pub replays_placement: bool,
    /// Its placement names these nodes in place of the true ones, and they sign.
    pub own_nodes: Option<[u8; 3]>,
    /// Two of the true nodes have signed the step to its own.
    pub is_voted_in: bool,
    /// No node signs, and its placement does not ask for that.
    pub is_of_0_4_0: bool,
    /// It sends no placement, and its checkpoints name none.
    pub hides_placement: bool,
    /// Its placement has the epoch that a relay without one is at.
    pub has_epoch_zero: bool,
    /// The leader tells relays of no revocation, though all nodes but it and its own know some as committed.
    pub hides_revocations: bool,
}

/// The same paper under the second key.
pub(crate) fn signed_again<T: Signable>(signed: &pb::Signed) -> pb::Signed {
    T::sign_payload(signed.payload.clone(), root().public().network(), 2, &key(NEXT_SIGNER))
}

fn second_keys_card(retires_before: u32) -> pb::Signed {
    let next = pb::SignerCard {
        epoch: 2,
        key: key(NEXT_SIGNER).public().to_bytes(),
        retires_before,
        ..Default::default()
    };
    next.sign(root().public().network(), 0, &root())
}

pub(crate) fn retirement() -> pb::Retirement {
    let retiring = sign(pb::Bulletin { number: 2, oldest_signer: 2, ..Default::default() });
    let signers = vec![second_keys_card(0)];
    pb::Retirement { signers, bulletin: Some(signed_again::<pb::Bulletin>(&retiring)) }
}

fn under_the_second_key(reply: Reply, retires_before: u32) -> Vec<Reply> {
    match reply {
        Reply::Signer(_) => vec![reply, Reply::Signer(second_keys_card(retires_before))],
        Reply::Placement(signed) => vec![Reply::Placement(signed_again::<pb::Placement>(&signed))],
        Reply::Bulletin(_) => vec![Reply::Bulletin(retirement().bulletin.unwrap())],
        Reply::Revocation(signed) => vec![Reply::Revocation(signed_again::<pb::Revocation>(&signed))],
        Reply::Lease(lease) => {
            let checkpoint = lease.checkpoint.as_ref().map(signed_again::<pb::Checkpoint>);
            vec![Reply::Lease(pb::Lease { checkpoint, ..lease })]
        }
        other => vec![other],
    }
}

impl Authority {
    pub(crate) fn revoke_edge(&mut self, edge: u8) {
        self.order(pb::MeasureKind::RevokeGrant, edge);
    }

    pub(crate) fn order(&mut self, kind: pb::MeasureKind, subject: u8) {
        self.order_before(kind, subject, 0);
    }

    pub(crate) fn order_before(&mut self, kind: pb::MeasureKind, subject: u8, before: u64) {
        let subjects = vec![subject; 16].into();
        let measure = pb::Measure {
            kind: kind.into(),
            subjects,
            before,
            mission: MISSION.to_bytes(),
            ..Default::default()
        };
        self.revocations.push(sign(pb::Revocation {
            number: self.revocations.len() as u64 + 1,
            previous_hash: self.revocation_hash().to_bytes(),
            measures: vec![measure],
            ..Default::default()
        }));
    }

    pub(crate) fn last_revocation(&self) -> &pb::Signed {
        self.revocations.last().unwrap()
    }

    fn revocation_hash(&self) -> Hash {
        self.revocations.last().map_or_else(Hash::default, |signed| Hash::of(&[&signed.payload]))
    }

    /// A lease, after everything that it names. The time is also the checkpoint's number.
    pub(crate) fn renew(&self, relay: u8, boot: BootId, nonce: Nonce, time: u64) -> Vec<Reply> {
        let time = time - self.delay;
        let signer = pb::SignerCard { epoch: 1, key: key(SIGNER).public().to_bytes(), ..Default::default() };
        let member = |relay: u8| pb::RelayCard {
            relay: RelayId([relay; 16]).to_bytes(),
            zone: relay.to_string(),
            address: relay.to_string(),
            key: key(relay).public().to_bytes(),
        };
        let epoch =
            self.vacancy.map_or(1, |vacancy| vacancy.until.unwrap_or(vacancy.from.max(vacancy.paired)));
        let epoch = epoch + self.elsewhere.unwrap_or(0) + self.written_off.len() as u64;
        let epoch = epoch + u64::from(self.has_dropped_first);
        let nodes = self.own_nodes.unwrap_or(NODES);
        let contact = |node| pb::Contact { key: key(node).public().to_bytes(), ..Default::default() };
        let authorities = Vec::from(nodes.map(contact));
        let (nonce_root, list) =
            (merkle::leaf(key(relay).public(), boot, nonce), digest_of_nodes(&authorities));
        let revocation = self.revocations.len() - self.pending as usize;
        let hash = self.revocations[..revocation].last().map(|signed| Hash::of(&[&signed.payload]));
        let floor = Floor {
            signer: 1 + u32::from(self.has_retired || self.has_rotated),
            revocation: revocation as u64,
            hash: hash.unwrap_or_default(),
        };
        let countersign = |statement: Statement, nodes: &[u8]| {
            let by = |node: &u8| {
                let floor = if self.hides_revocations && *node >= SEIZED { Floor::default() } else { floor };
                statement.countersign(&key(*node), root().public().network(), list, floor)
            };
            Vec::from_iter(nodes.iter().filter(|_| !self.is_of_0_4_0).filter_map(by))
        };
        let signing = &nodes[self.missing_nodes..];
        let step = self.is_voted_in.then(|| {
            let from = Vec::from(NODES.map(contact));
            let statement = Statement::Succession { from: digest_of_nodes(&from), to: list };
            pb::Succession { from, to: list.to_bytes(), signatures: countersign(statement, &NODES[1..]) }
        });
        let mut placement = pb::Placement {
            authorities,
            successions: step.into_iter().collect(),
            is_countersigned: !self.is_of_0_4_0,
            epoch: if self.has_epoch_zero { 0 } else { epoch + self.outbids_by },
            relays: (0..RELAYS).map(member).collect(),
            written_off: self.written_off.clone(),
            partitions: vec![pb::Custody {
                custodians: vec![0, 1, 2],
                since: vec![1; 3],
                vacancy: self.vacancy,
                ..Default::default()
            }],
            ..Default::default()
        };
        placement.partitions.resize(1 + self.further_partitions, placement.partitions[0].clone());
        if self.has_dropped_first {
            placement.partitions[0] =
                pb::Custody { custodians: vec![1, 2], since: vec![1; 2], ..Default::default() };
        }
        if self.first_is_heir {
            for custody in placement.partitions.iter_mut().rev().take(1 + self.further_inherited) {
                (custody.since[0], custody.follows) = (epoch, vec![1]);
            }
        }
        if self.is_split {
            let kept_by = |custodians: Vec<u32>| pb::Custody {
                since: vec![1; custodians.len()],
                custodians,
                ..Default::default()
            };
            placement.partitions = vec![kept_by(vec![0]), kept_by(vec![1, 2])];
        }
        placement.partitions.extend(self.elsewhere.map(|_| pb::Custody::default()));
        let statement = Statement::of_placement(&placement.encode_to_vec(), &placement.authorities);
        placement.countersignatures =
            countersign(statement, if self.replays_placement { &nodes } else { signing });
        let checkpoint = pb::Checkpoint {
            rank: 0,
            pending: self.pending,
            is_reissuing: self.is_reissuing,
            number: time + self.outbids_by,
            time_early: time,
            time_late: time + self.doubt,
            revocation: self.revocations.len() as u64,
            revocation_hash: self.revocation_hash().to_bytes(),
            placement_epoch: if self.hides_placement || self.has_epoch_zero { 0 } else { epoch },
            effective_epoch: epoch - u64::from(self.is_epoch_pending),
            directory: 14,
            nonce_root: nonce_root.to_bytes(),
            ..Default::default()
        };
        let checkpoint = match self.hides_revocations {
            true => {
                pb::Checkpoint { revocation: 0, revocation_hash: Hash::default().to_bytes(), ..checkpoint }
            }
            false => checkpoint,
        };
        let lease = pb::Lease {
            checkpoint: Some(sign(checkpoint)),
            boot: boot.to_bytes(),
            nonce: nonce.to_bytes(),
            countersignatures: countersign(Statement::Nonces(nonce_root), signing),
            ..Default::default()
        };
        let papers = [
            Reply::Signer(signer.sign(root().public().network(), 0, &root())),
            Reply::Placement(sign(placement)),
            Reply::Bulletin(sign(pb::Bulletin { number: 1 + self.outbids_by, ..Default::default() })),
        ];
        let revocations = self.revocations.iter().cloned().map(Reply::Revocation);
        let replies = papers.into_iter().chain(revocations).chain([Reply::Lease(lease)]);
        let under_its_key = |reply| match reply {
            Reply::Placement(_) if self.hides_placement => Vec::new(),
            Reply::Revocation(_) if self.hides_revocations => Vec::new(),
            Reply::Bulletin(_) if !self.has_retired => vec![reply],
            _ if self.has_retired || self.has_rotated => under_the_second_key(reply, self.retires_before),
            _ => vec![reply],
        };
        replies.flat_map(under_its_key).collect()
    }
}
