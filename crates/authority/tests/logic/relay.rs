//! A stand-in relay that speaks the lease and feed protocols and keeps no bundles.

use std::collections::BTreeMap;

use postern_gate::{Gate, Renewal};
use postern_wire::pb::{feed_reply, feed_request, lease_reply, lease_request};
use postern_wire::*;

#[derive(Clone)]
pub(crate) struct Relay {
    pub id: RelayId,
    pub key: SigningKey,
    pub enrolment: pb::Signed,
    pub boot: BootId,
    ring: KeyRing,
    /// The seed of its latest nonce.
    nonces: u64,
    drawn_at: BootTime,
    /// When the nonce of its last lease was drawn.
    lease_drawn_at: BootTime,
    /// Its last lease, with the seed of that nonce.
    lease: Option<(pb::Lease, u64)>,
    pub lease_link: Option<LinkId>,
    pub feed_link: Option<LinkId>,
    pub testified: Vec<u64>,
    /// Neither reads nor writes.
    pub silent: bool,
    /// Applies revocations, but never says that it has saved them.
    pub disk_stuck: bool,
    pub lacks_room_for_papers: bool,
    /// What the feed brings stays on its way.
    pub is_feed_slow: bool,
    /// Added to its wall clock.
    pub wall_skew_ms: i64,
    pub refusal: String,
    pub version: &'static str,
    pub checkpoint: Option<(pb::Signed, pb::Checkpoint)>,
    pub leased_at: Option<BootTime>,
    pub revocations: Vec<pb::Signed>,
    pub placement: Option<(pb::Signed, pb::Placement)>,
    pub whole_placements: usize,
    pub bulletin: pb::Bulletin,
    signed_bulletin: Option<pb::Signed>,
    /// The signing key under which it has the whole directory.
    directory_signer: u32,
    pub given: pb::GivenNumbers,
    pub mark: Option<pb::Signed>,
    booted_by: u64,
    /// Each with the number of revocations that had come before it.
    pub revoked_cards: Vec<(usize, pb::DeviceCard)>,
    pub has_lost_data: bool,
    pub is_told_of_loss: bool,
    pub is_unfed: bool,
    pub deposit: bytes::Bytes,
    pub kept: BTreeMap<bytes::Bytes, pb::KeptRequest>,
    /// Lists the requests that it keeps, and sends none.
    pub withholds_requests: bool,
    pub peers_checkpoint: Option<pb::Signed>,
    pub reissuing_checkpoints: usize,
    /// Those of this boot that the authority has logged.
    clearances: Vec<pb::Clear>,
    /// Takes revocations, but no lease reaches it.
    pub misses_leases: bool,
    /// Falls silent when it is asked for everything.
    pub dies_when_recalled: bool,
    /// Keeps its cards and grants as they are when the signing key changes.
    pub ignores_rotation: bool,
    /// No bulletin reaches it.
    pub ignores_retirement: bool,
    pub cards: BTreeMap<DeviceId, (pb::Signed, pb::DeviceCard)>,
    pub grants: BTreeMap<GrantId, (pb::Signed, pb::Grant)>,
    /// Each edition of a grant that has come, with the number of revocations that it had by then.
    pub editions: Vec<(pb::Grant, usize)>,
    pub enrolled: Vec<pb::Enrolled>,
    /// What it says about any edge that it is asked about.
    pub edge: pb::EdgeReport,
    pub counts_files: bool,
    pub cursors: BTreeMap<Partition, u64>,
    confirmed: Option<pb::Confirm>,
    report_at: BootTime,
    pub(crate) withholds_reports: bool,
    pub in_touch: Vec<bytes::Bytes>,
    pub outbox: Vec<(Service, Vec<u8>)>,
}

fn renewal(seed: u64, drawn_at: BootTime) -> Renewal {
    Renewal::draw(&mut Entropy::from_seed(seed), drawn_at)
}

impl Relay {
    pub(crate) fn new(invite: &str, entropy: &mut Entropy) -> Self {
        let (invite, key) = (pb::Invite::from_text(invite).unwrap(), SigningKey::generate(entropy));
        let ring = KeyRing::new(PublicKey::parse(&invite.root_key).unwrap());
        let claim = pb::Enrolment {
            subject: invite.subject.clone(),
            signing_key: key.public().to_bytes(),
            ..Default::default()
        };
        Self {
            id: RelayId::parse(&invite.subject).unwrap(),
            enrolment: claim.sign(ring.network(), 0, &invite.key().unwrap()),
            boot: BootId(entropy.bytes()),
            key,
            ring,
            nonces: 0,
            drawn_at: BootTime::default(),
            lease_drawn_at: BootTime::default(),
            lease: None,
            lease_link: None,
            feed_link: None,
            testified: Vec::new(),
            silent: false,
            disk_stuck: false,
            lacks_room_for_papers: false,
            is_feed_slow: false,
            wall_skew_ms: 0,
            refusal: String::new(),
            version: env!("CARGO_PKG_VERSION"),
            checkpoint: None,
            leased_at: None,
            revocations: Vec::new(),
            placement: None,
            whole_placements: 0,
            bulletin: Default::default(),
            signed_bulletin: None,
            directory_signer: 0,
            given: pb::GivenNumbers::default(),
            mark: None,
            booted_by: 0,
            revoked_cards: Vec::new(),
            has_lost_data: false,
            is_told_of_loss: false,
            is_unfed: false,
            deposit: Default::default(),
            kept: BTreeMap::new(),
            withholds_requests: false,
            in_touch: Vec::new(),
            peers_checkpoint: None,
            reissuing_checkpoints: 0,
            clearances: Vec::new(),
            misses_leases: false,
            dies_when_recalled: false,
            ignores_rotation: false,
            ignores_retirement: false,
            cards: BTreeMap::new(),
            grants: BTreeMap::new(),
            editions: Vec::new(),
            enrolled: Vec::new(),
            edge: Default::default(),
            counts_files: true,
            cursors: BTreeMap::new(),
            confirmed: None,
            report_at: BootTime::default(),
            withholds_reports: false,
            outbox: Vec::new(),
        }
    }

    /// Its earlier boot says no more, and its links stay open.
    pub(crate) fn restart(&mut self) {
        self.boot.0[0] = self.boot.0[0].wrapping_add(1);
        (self.lease_link, self.feed_link, self.leased_at) = (None, None, None);
        (self.booted_by, self.clearances) = Default::default();
    }

    pub(crate) fn hand_back(&mut self) {
        self.ask_lease(lease_request::Kind::HandBack(pb::HandBack {}));
    }

    pub(crate) fn wipe(&mut self) {
        self.restart();
        (self.checkpoint, self.placement, self.mark) = (None, None, None);
        self.deposit.clear();
        self.kept.clear();
        (self.revocations, self.cards, self.grants, self.cursors) = Default::default();
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.placement.as_ref().map_or(0, |(_, placement)| placement.epoch)
    }

    pub(crate) fn checkpoint(&self) -> &pb::Checkpoint {
        &self.checkpoint.as_ref().expect("the relay has had a checkpoint").1
    }

    pub(crate) fn revocation(&self, number: usize) -> pb::Revocation {
        Signable::unverified(&self.revocations[number - 1]).unwrap()
    }

    /// The real gate, given what this relay has been told.
    pub(crate) fn gate(&self) -> Gate {
        let mut gate = Gate::default();
        for signed in &self.revocations {
            gate.revocations.add(signed.clone(), pb::Revocation::unverified(signed).unwrap()).unwrap();
        }
        if let Some(((proof, seed), at)) = self.lease.clone().zip(self.leased_at) {
            let own = (self.key.public(), self.boot);
            gate.extend(renewal(seed, self.lease_drawn_at).answer(proof, own, &self.ring, at).unwrap());
        }
        gate
    }

    pub(crate) fn partitions(&self) -> Vec<Partition> {
        let Some((_, placement)) = &self.placement else { return Vec::new() };
        let is_own = |index: &u32| placement.relays[*index as usize].relay == self.id.0[..];
        (0..)
            .zip(&placement.partitions)
            .filter(|(_, custody)| custody.custodians.iter().any(is_own))
            .map(|(at, _)| at)
            .collect()
    }

    /// Whether the feed has caught up with the placement.
    pub(crate) fn is_fed(&self) -> bool {
        self.partitions().iter().all(|partition| self.cursors.contains_key(partition))
    }

    fn hash(&self) -> Hash {
        self.revocations.last().map_or_else(Hash::default, |last| Hash::of(&[&last.payload]))
    }

    fn ask_lease(&mut self, kind: lease_request::Kind) {
        self.outbox.push((Service::Lease, pb::LeaseRequest { kind: Some(kind) }.encode_to_vec()));
    }

    pub(crate) fn ask_feed(&mut self, kind: feed_request::Kind) {
        self.outbox.push((Service::Feed, pb::FeedRequest { kind: Some(kind) }.encode_to_vec()));
    }

    pub(crate) fn greet(&mut self, now: BootTime) {
        let numbers = self
            .cards
            .values()
            .map(|card| card.1.number)
            .chain(self.grants.values().map(|grant| grant.1.number));
        self.ask_lease(lease_request::Kind::Hello(pb::RelayHello {
            relay: self.id.to_bytes(),
            boot: self.boot.to_bytes(),
            enrolment: Some(self.enrolment.clone()),
            checkpoint: self.checkpoint.clone().map(|(signed, _)| signed),
            revocation: self.revocations.len() as u64,
            revocation_hash: self.hash().to_bytes(),
            placement_epoch: self.epoch(),
            directory: numbers.max().unwrap_or(0),
            followed: self.cursors.values().copied().max().unwrap_or(0),
            mark: self.mark.clone(),
            booted_by: self.booted_by,
            deposit: self.deposit.clone(),
            kept_requests: self.kept.keys().flatten().copied().collect(),
            is_unfed: self.is_unfed,
            signer: self.ring.complete_through(),
            oldest_signer: self.ring.oldest_signer(),
            placement_signature: self.placement.clone().unwrap_or_default().0.signature,
            has_lost_data: self.has_lost_data,
            peers_checkpoint: self.peers_checkpoint.clone(),
        }));
        self.renew(now);
        self.confirmed = None;
    }

    pub(crate) fn ring(&self) -> &KeyRing {
        &self.ring
    }

    fn tell_time(&mut self, now: BootTime) {
        let time = self.leased_at.map_or_else(TimeBounds::default, |answered| {
            let pb::Checkpoint { time_early, time_late, .. } = *self.checkpoint();
            let bounds = TimeBounds { early: Time(time_early), late: Time(time_late) };
            Reading { bounds, asked: self.lease_drawn_at, answered }.at(now)
        });
        let wall_clock = (crate::rig::EPOCH + now.0).0.saturating_add_signed(self.wall_skew_ms);
        let told = pb::TimeTold { early: time.early.0, late: time.late.0, wall_clock };
        self.ask_lease(lease_request::Kind::TimeTold(told));
    }

    fn renew(&mut self, now: BootTime) {
        (self.nonces, self.drawn_at) = (self.nonces + 1, now);
        self.ask_lease(lease_request::Kind::Renew(pb::Renew {
            nonce: renewal(self.nonces, now).nonce().to_bytes(),
        }));
    }

    pub(crate) fn follow(&mut self) {
        let partitions = self.partitions();
        let after =
            partitions.iter().map(|partition| self.cursors.get(partition).copied().unwrap_or(0)).collect();
        let common = self.cards.values().filter(|(_, card)| card.partition == COMMON);
        let common_after = common.map(|(_, card)| card.number).max().filter(|_| !self.cursors.is_empty());
        let follow = pb::Follow { partitions, after, common_after: common_after.unwrap_or(0) };
        self.ask_feed(feed_request::Kind::Follow(follow));
        self.report_at = BootTime::default();
    }

    pub(crate) fn poll(&mut self, now: BootTime) {
        let (revocation, placement_epoch) = (self.revocations.len() as u64, self.epoch());
        let confirm = pb::Confirm {
            kept_requests: self.kept.keys().flatten().copied().collect(),
            revocation,
            revocation_hash: self.hash().to_bytes(),
            placement_epoch,
            revocation_saved: if self.disk_stuck { 0 } else { revocation },
            placement_saved: placement_epoch,
            checkpoint_saved: self.checkpoint.as_ref().map_or(0, |(_, checkpoint)| checkpoint.number),
            signer_saved: self.ring.complete_through(),
            is_hurried: false,
        };
        if self.confirmed.replace(confirm.clone()).as_ref() != Some(&confirm) {
            self.ask_lease(lease_request::Kind::Confirm(confirm));
        }
        if now >= self.report_at && !self.withholds_reports {
            self.report_at = now + std::time::Duration::from_secs(1);
            let whole = |partition| pb::PartitionReport {
                partition,
                whole: true,
                in_step: true,
                ..Default::default()
            };
            self.ask_feed(feed_request::Kind::Report(pb::RelayReport {
                boot: self.boot.to_bytes(),
                version: self.version.into(),
                in_touch: self.in_touch.clone(),
                placement_epoch,
                signer_saved: self.directory_signer,
                oldest_signer_saved: self.ring.oldest_signer(),
                checkpoint_age_ms: self.leased_at.map(|at| (now - at).as_millis() as u64),
                partitions: self.partitions().into_iter().map(whole).collect(),
                ..Default::default()
            }));
        }
    }

    pub(crate) fn lease_reply(&mut self, now: BootTime, frame: &[u8]) {
        let Some(kind) = pb::LeaseReply::decode(frame).unwrap().kind else { return };
        match kind {
            lease_reply::Kind::RevokedCard(card) => {
                self.revoked_cards.push((self.revocations.len(), self.ring.open(&card).unwrap()))
            }
            lease_reply::Kind::Lease(_) if self.misses_leases => {}
            lease_reply::Kind::Lease(lease) => {
                let checkpoint = merkle::open_lease(&lease, self.key.public(), &self.ring).unwrap();
                assert_eq!(
                    (&lease.nonce[..], &lease.boot[..]),
                    (&renewal(self.nonces, now).nonce().0[..], &self.boot.0[..])
                );
                assert!(
                    self.checkpoint.as_ref().is_none_or(|(_, last)| last.number < checkpoint.number),
                    "went back"
                );
                assert_eq!(
                    checkpoint.revocation_hash,
                    self.hash().0[..],
                    "the checkpoint forks from the relay's list"
                );
                assert!(checkpoint.placement_epoch <= self.epoch());
                self.reissuing_checkpoints += usize::from(checkpoint.is_reissuing);
                if let Some((_, placement)) = &self.placement {
                    let statement = Statement::Nonces(Hash::parse(&checkpoint.nonce_root).unwrap());
                    let (nodes, network) = (&placement.authorities, self.ring.network());
                    assert!(statement.is_signed_by_most(nodes, &lease.countersignatures, network));
                }
                assert!(checkpoint.time_late - checkpoint.time_early <= 2_000, "the time is too wide");
                if self.booted_by == 0 {
                    self.booted_by = checkpoint.time_late;
                }
                self.lease = Some((lease.clone(), self.nonces));
                let signer = lease.checkpoint.as_ref().unwrap().signer;
                if self.checkpoint.as_ref().is_some_and(|(last, _)| last.signer != signer)
                    && !self.ignores_rotation
                {
                    (self.feed_link, self.cursors) = Default::default();
                    // What was meant for the old link must not reach the new one.
                    self.outbox.retain(|(service, _)| *service != Service::Feed);
                }
                (self.checkpoint, self.leased_at) =
                    (Some((lease.checkpoint.unwrap(), checkpoint)), Some(now));
                self.deposit.clear();
                self.lease_drawn_at = self.drawn_at;
                self.renew(now);
            }
            lease_reply::Kind::Signer(card) => _ = self.ring.add_signer(&card).unwrap(),
            lease_reply::Kind::Revocation(signed) => {
                let revocation: pb::Revocation = self.ring.open(&signed).unwrap();
                self.revocations.truncate(revocation.number as usize - 1);
                assert_eq!(revocation.previous_hash, self.hash().0[..]);
                self.revocations.push(signed);
            }
            lease_reply::Kind::Placement(signed) => {
                self.whole_placements += 1;
                self.place(signed);
            }
            lease_reply::Kind::PlacementPatch(patch) => {
                self.place(patch.apply(&self.placement.as_ref().unwrap().0).unwrap());
            }
            lease_reply::Kind::Bulletin(_) if self.ignores_retirement => {}
            lease_reply::Kind::Bulletin(signed) => {
                if let Some(bulletin) = self.ring.take_bulletin(&signed, &self.bulletin).unwrap() {
                    (self.bulletin, self.signed_bulletin) = (bulletin, Some(signed));
                }
            }
            lease_reply::Kind::PassKey(_) => {}
            lease_reply::Kind::LostCheckpoint(_) => self.is_told_of_loss = true,
            lease_reply::Kind::AskTime(_) => self.tell_time(now),
            lease_reply::Kind::Recall(recall) if recall.directory_after == 0 && self.dies_when_recalled => {
                self.silent = true
            }
            lease_reply::Kind::Recall(recall) => self.recall(recall),
            lease_reply::Kind::Elsewhere(elsewhere) => self.refusal = elsewhere.refusal,
            lease_reply::Kind::Logging(_) => {}
            lease_reply::Kind::Deposit(_) => panic!("only release 0.6.0 gives one"),
            lease_reply::Kind::Keep(paper) => self.keep(paper),
            lease_reply::Kind::SpentRequests(ids) => ids.chunks(16).for_each(|id| _ = self.kept.remove(id)),
            lease_reply::Kind::WantedRequests(_) if self.withholds_requests => {}
            lease_reply::Kind::WantedRequests(ids) => {
                for paper in Vec::from_iter(ids.chunks(16).filter_map(|id| self.kept.get(id).cloned())) {
                    self.ask_lease(lease_request::Kind::Kept(paper));
                }
            }
        }
    }

    pub(crate) fn keep(&mut self, paper: pb::KeptRequest) {
        assert!(paper.signed.is_empty(), "a relay is given a request that it can read");
        self.kept.entry(paper.id.clone()).or_insert(paper);
    }

    fn place(&mut self, signed: pb::Signed) {
        self.placement = Some((signed.clone(), self.ring.open(&signed).unwrap()));
        self.follow();
    }

    fn recall(&mut self, recall: pb::Recall) {
        let after = recall.directory_after;
        let directory = pb::Directory {
            cards: self
                .cards
                .values()
                .filter(|card| card.1.number > after)
                .map(|card| card.0.clone())
                .collect(),
            grants: self
                .grants
                .values()
                .filter(|grant| grant.1.number > after)
                .map(|grant| grant.0.clone())
                .collect(),
            through: 0,
        };
        self.ask_lease(lease_request::Kind::Recalled(pb::Recalled {
            signers: self.ring.signers_after(0),
            bulletin: self.signed_bulletin.clone(),
            revocations: self.revocations.iter().skip(recall.revocations_after as usize).cloned().collect(),
            placement: self
                .placement
                .clone()
                .filter(|placed| placed.1.epoch > recall.placement_after)
                .map(|placed| placed.0),
            directory: Some(directory),
            clearances: self.clearances.clone(),
            ..Default::default()
        }));
    }

    pub(crate) fn feed_reply(&mut self, frame: &[u8]) {
        match pb::FeedReply::decode(frame).unwrap().kind.unwrap() {
            feed_reply::Kind::Feed(pb::Feed { directory, partitions, common_through, mark, .. }) => {
                self.mark = mark.or(self.mark.take());
                let directory = directory.unwrap_or_default();
                for signed in directory.cards {
                    let card = pb::DeviceCard::unverified(&signed).unwrap();
                    self.cards.insert(DeviceId::parse(&card.device).unwrap(), (signed, card));
                }
                for signed in directory.grants {
                    let grant = pb::Grant::unverified(&signed).unwrap();
                    for end in [&grant.sender, &grant.recipient] {
                        assert!(
                            self.cards.contains_key(&DeviceId::parse(end).unwrap()),
                            "a grant came before its card"
                        );
                    }
                    self.editions.push((grant.clone(), self.revocations.len()));
                    self.grants.insert(GrantId::parse(&grant.grant).unwrap(), (signed, grant));
                }
                if self.lacks_room_for_papers {
                    if directory.through != 0 {
                        self.ask_feed(feed_request::Kind::FollowedUnsaved(directory.through));
                    }
                    return;
                }
                if common_through != 0 {
                    self.ask_feed(feed_request::Kind::CommonSaved(common_through));
                }
                if directory.through != 0 && !self.ignores_rotation {
                    self.directory_signer = self.checkpoint.as_ref().map_or(0, |(signed, _)| signed.signer);
                }
                if directory.through != 0 {
                    self.cursors
                        .extend(partitions.into_iter().map(|partition| (partition, directory.through)));
                    self.ask_feed(feed_request::Kind::Followed(directory.through));
                }
            }
            feed_reply::Kind::Cleared(clear) => self.clearances.push(clear),
            feed_reply::Kind::Clearances(_) | feed_reply::Kind::WantedTestimony(_) => {}
            feed_reply::Kind::Testified(number) => self.testified.push(number),
            feed_reply::Kind::Given(given) => self.given = given,
            feed_reply::Kind::Enrolled(enrolled) => self.enrolled.push(enrolled),
            feed_reply::Kind::Inspect(pb::Inspect { request, grants, .. }) => {
                let edges = grants
                    .into_iter()
                    .map(|grant| pb::EdgeReport {
                        grant,
                        counts_files: self.counts_files,
                        ..self.edge.clone()
                    })
                    .collect();
                self.ask_feed(feed_request::Kind::Inspection(pb::Inspection {
                    request,
                    edges,
                    sighting: None,
                }));
            }
            feed_reply::Kind::Elsewhere(_) => {}
        }
    }

    /// Checks every signature that the feed has brought.
    pub(crate) fn verify_directory(&self) {
        self.cards.values().for_each(|(signed, card)| assert_eq!(self.ring.open(signed).as_ref(), Ok(card)));
        self.grants
            .values()
            .for_each(|(signed, grant)| assert_eq!(self.ring.open(signed).as_ref(), Ok(grant)));
    }
}
