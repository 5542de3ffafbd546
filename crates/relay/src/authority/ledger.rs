//! Applies and saves what the authority signs: signers, revocations, the placement and the bulletin.

use std::collections::VecDeque;

use postern_gate::subjects;
use postern_store::Mark;
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{DeviceId, GrantId, Hash, Network, Signable, WireError};

use crate::Relay;
use crate::custody::{Custody, PaperKind, Papers};
use crate::layout::Layout;

/// How many bundles are freed in one tick, so that a mass revocation holds nobody up, nor its own commit.
const PURGE_STEP_BUNDLES: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) bulletin: pb::Bulletin,
    /// The newest checkpoint that this relay has seen, in any boot.
    pub(super) checkpoint: Option<(u64, pb::Signed)>,
    /// The revocation number and placement epoch that are durable, and those on their way there.
    saved: (u64, u64),
    saving: VecDeque<(Mark, (u64, u64))>,
    /// Edges that have ended, and still hold bundles.
    purges: Vec<GrantId>,
}

impl Relay {
    /// Takes up the papers of earlier boots. They authorize no release: that needs a lease.
    pub(crate) fn recall_papers(&mut self) -> Result<(), WireError> {
        let papers = &self.custody.papers;
        for signer in papers.all(PaperKind::Signer) {
            self.keys.add_signer(&signer)?;
        }
        for signed in papers.all(PaperKind::Revocation) {
            let revocation = pb::Revocation::unverified(&signed)?;
            self.gate
                .revocations
                .add(signed, revocation)
                .map_err(|_| WireError::Malformed("revocation list"))?;
        }
        if let Some(signed) = papers.newest(PaperKind::Bulletin) {
            self.ledger.bulletin = pb::Bulletin::unverified(&signed)?;
            self.keys.retire_before(self.ledger.bulletin.oldest_signer);
            self.uplink.trust.note_retirement(self.keys.oldest_signer(), &mut self.custody.store);
        }
        if let Some(signed) = papers.newest(PaperKind::Checkpoint) {
            self.ledger.checkpoint = Some((pb::Checkpoint::unverified(&signed)?.number, signed));
        }
        if let Some(signed) = papers.newest(PaperKind::Placement) {
            self.layout = Layout::parse(pb::Placement::unverified(&signed)?)?;
            self.take_up_shares();
        }
        self.evidence.witness.summon_again(self.now, &self.gate);
        self.ledger.saved = (self.gate.revocations.number(), self.layout.epoch);
        let edges = self.custody.directory.edges.values().filter(|edge| edge.queue.is_some());
        self.ledger.purges = edges
            .filter(|edge| self.gate.ended(&edge.terms).is_some())
            .map(|edge| edge.terms.grant)
            .collect();
        Ok(())
    }

    pub(super) fn take_signer(&mut self, signed: &pb::Signed) -> Result<(), WireError> {
        if self.keys.add_signer(signed)? {
            self.custody.papers.save(
                &mut self.custody.store,
                PaperKind::Signer,
                Papers::signer_number(signed)?,
                signed,
            );
        }
        Ok(())
    }

    pub(super) fn take_bulletin(
        &mut self,
        net: &mut dyn Network,
        signed: &pb::Signed,
    ) -> Result<(), WireError> {
        let oldest_signer = self.keys.oldest_signer();
        let Some(bulletin) = self.keys.take_bulletin(signed, &self.ledger.bulletin)? else { return Ok(()) };
        self.ledger.bulletin = bulletin;
        self.custody.papers.save(&mut self.custody.store, PaperKind::Bulletin, 0, signed);
        if self.keys.oldest_signer() > oldest_signer {
            tracing::info!(before = self.keys.oldest_signer(), "signing keys retired");
            self.uplink.trust.note_retirement(self.keys.oldest_signer(), &mut self.custody.store);
            let checkpoint = self.gate.lease().and_then(|lease| lease.proof().checkpoint.as_ref());
            if checkpoint.is_some_and(|signed| self.keys.is_retired(signed.signer)) {
                self.void_lease(net);
            }
            if self.custody.directory.retire_before(self.keys.oldest_signer()) {
                self.fence_all(net);
                self.fetch_directory_again(net);
            }
            self.dismiss_unlisted(net);
        }
        self.welcome_again(net, &|_| true);
        Ok(())
    }

    /// What a peer is told, which may be cut off from the authority and talking to whoever has a retired key.
    pub(crate) fn retirement(&self) -> pb::Retirement {
        let bulletin = self.custody.papers.newest(PaperKind::Bulletin);
        pb::Retirement { signers: self.keys.signers_after(0), bulletin }
    }

    /// By its own word, so that the usual Hello costs no signature check.
    pub(crate) fn is_later_retirement(&self, told: &pb::Retirement) -> bool {
        let bulletin = told.bulletin.as_ref().and_then(|signed| pb::Bulletin::unverified(signed).ok());
        bulletin.is_some_and(|bulletin| bulletin.oldest_signer > self.keys.oldest_signer())
    }

    pub(crate) fn take_retirement(
        &mut self,
        net: &mut dyn Network,
        told: &pb::Retirement,
    ) -> Result<(), WireError> {
        told.signers.iter().try_for_each(|signed| self.take_signer(signed))?;
        match told.bulletin.as_ref().map(|signed| self.take_bulletin(net, signed)) {
            // The peer has yet to hear of a later retirement.
            None | Some(Err(WireError::RetiredSigner(_))) => Ok(()),
            Some(taken) => taken,
        }
    }

    /// Stops releasing, and leaves the node that gave the lease.
    fn void_lease(&mut self, net: &mut dyn Network) {
        if let Some(void) = self.gate.lease().map(|lease| lease.voided()) {
            self.gate.extend(void);
            self.watch_lease(net);
        }
        if let Some(lease) = self.uplink.lease.as_ref().filter(|lease| lease.has_given_lease) {
            self.drop_link(net, lease.link);
        }
    }

    /// A list that a retired key has ended, and that no later key has vouched for, cannot be handed to the
    /// authority. If the authority's differs, the relay starts from nothing, like one with a new disk.
    pub(super) fn forget_unproven_revocations(&mut self, net: &mut dyn Network) {
        let list = &self.gate.revocations;
        let checkpoint = self.ledger.checkpoint.as_ref();
        let checkpoint = checkpoint.and_then(|(_, signed)| self.keys.open::<pb::Checkpoint>(signed).ok());
        let pinned = |checkpoint: pb::Checkpoint| {
            let last = list.after(checkpoint.revocation.saturating_sub(1)).next();
            let is_same = last
                .is_some_and(|(signed, _)| checkpoint.revocation_hash == Hash::of(&[&signed.payload]).0[..]);
            if is_same { checkpoint.revocation } else { 0 }
        };
        let last = list.after(checkpoint.map_or(0, pinned)).last();
        if last.is_none_or(|(signed, _)| !self.keys.is_retired(signed.signer)) {
            return;
        }
        tracing::warn!("dropping revocations under a retired key that the authority does not have");
        self.void_lease(net);
        self.gate.revocations = Default::default();
        for kind in [PaperKind::Revocation, PaperKind::Checkpoint] {
            self.custody.papers.forget(&mut self.custody.store, kind);
        }
        let ledger = &mut self.ledger;
        (ledger.checkpoint, ledger.saved.0) = (None, 0);
        ledger.saving.iter_mut().for_each(|(_, saving)| saving.0 = 0);
        self.evidence.witness.forget_after(0);
    }

    /// A placement of the same epoch replaces this one only if it comes `from_authority`.
    pub(crate) fn take_placement(
        &mut self,
        net: &mut dyn Network,
        signed: &pb::Signed,
        from_authority: bool,
    ) -> Result<(), WireError> {
        let held = self.custody.papers.newest(PaperKind::Placement);
        if held.as_ref() == Some(signed) {
            return Ok(());
        }
        // A retired key's epoch may be forged, and must not keep the authority's placement out.
        let is_void = from_authority && held.is_some_and(|held| self.keys.is_retired(held.signer));
        let placement: pb::Placement = self.keys.open(signed)?;
        if placement.epoch < self.layout.epoch + u64::from(!from_authority) && !is_void {
            return Ok(());
        }
        tracing::info!(epoch = placement.epoch, "new placement");
        let old = std::mem::replace(&mut self.layout, Layout::parse(placement)?);
        self.custody.papers.save(&mut self.custody.store, PaperKind::Placement, 0, signed);
        self.note_saving();
        self.take_up_shares();
        self.drop_strangers(net);
        let moved: Vec<bool> = self
            .layout
            .partitions()
            .map(|partition| old.seats(partition) != self.layout.seats(partition))
            .collect();
        self.welcome_again(net, &|partition| moved.get(partition as usize) == Some(&true));
        self.follow(net);
        self.uplink.trust.note_nodes(&old.authorities, &self.layout.authorities);
        if let Some(lease) =
            self.uplink.lease.as_ref().filter(|lease| self.uplink.trust.is_replaced(&lease.leader))
        {
            self.drop_link(net, lease.link);
        }
        Ok(())
    }

    /// Applies a revocation and fences. Only then can a `Confirm` name it.
    pub(super) fn take_revocation(
        &mut self,
        net: &mut dyn Network,
        signed: pb::Signed,
    ) -> Result<(), WireError> {
        let revocation = self.keys.open(&signed)?;
        let added = self
            .gate
            .revocations
            .add(signed, revocation)
            .map_err(|_| WireError::Malformed("revocation list"))?;
        let Some(kept) = added else { return Ok(()) };
        self.fence_all(net);

        // After a fork, what was saved beyond the common part no longer counts.
        self.ledger.saved.0 = self.ledger.saved.0.min(kept);
        self.ledger.saving.iter_mut().for_each(|(_, saving)| saving.0 = saving.0.min(kept));
        self.evidence.witness.forget_after(kept);
        let news: Vec<_> = self
            .gate
            .revocations
            .after(kept)
            .map(|(signed, revocation)| (signed.clone(), revocation.clone()))
            .collect();
        for (signed, revocation) in news {
            tracing::info!(number = revocation.number, "revocation applied");
            self.custody.papers.save(
                &mut self.custody.store,
                PaperKind::Revocation,
                revocation.number,
                &signed,
            );
            self.act_on(net, &revocation);
        }
        self.note_saving();
        self.drop_strangers(net);
        Ok(())
    }

    fn act_on(&mut self, net: &mut dyn Network, revocation: &pb::Revocation) {
        let (mut ended, mut discarded) = (Vec::new(), Vec::new());
        for measure in &revocation.measures {
            for id in subjects(measure) {
                match measure.kind() {
                    MeasureKind::RevokeDevice => {
                        ended.extend_from_slice(self.custody.directory.incoming(DeviceId(id)));
                        self.dismiss_revoked(net, DeviceId(id));
                    }
                    MeasureKind::RevokeGrant => ended.push(GrantId(id)),
                    MeasureKind::DiscardQuarantine => discarded.push(GrantId(id)),
                    MeasureKind::ReleaseQuarantine => self.stream_again(GrantId(id)),
                    _ => {}
                }
            }
        }
        self.evidence.witness.summon(self.now, revocation);
        // No envelope can ever name what a revoked sender was uploading.
        let Custody { bodies, store, .. } = &mut self.custody;
        bodies.discard_loose(store, |body, _| self.gate.revocations.is_device_revoked(body.key.0));
        self.ledger.purges.extend(
            ended.into_iter().chain(discarded).filter(|grant| self.custody.directory.queue(*grant).is_some()),
        );
    }

    pub(crate) fn purge_step(&mut self) {
        let mut freed = 0;
        while freed < PURGE_STEP_BUNDLES
            && !self.evidence.witness.is_busy()
            && let Some(grant) = self.ledger.purges.pop()
        {
            freed += 1 + self.custody.purge(grant);
        }
    }

    fn note_saving(&mut self) {
        self.ledger
            .saving
            .push_back((self.custody.store.mark(), (self.gate.revocations.number(), self.layout.epoch)));
    }

    pub(super) fn confirmation(&mut self) -> (u64, u64, (u64, u64)) {
        let durable = self.custody.store.durable();
        while let Some((_, saved)) = self.ledger.saving.pop_front_if(|(mark, _)| *mark <= durable) {
            self.ledger.saved = saved;
        }
        (self.gate.revocations.number(), self.layout.epoch, self.ledger.saved)
    }

    /// Gives a restored authority what it has lost.
    pub(super) fn recall(&self, asked: &pb::Recall) -> Vec<pb::Recalled> {
        const PAPERS_PER_FRAME: usize = 2_000;
        let (papers, directory) = (&self.custody.papers, &self.custody.directory);
        let mut frames = vec![pb::Recalled {
            signers: self.keys.signers_after(0),
            placement: papers
                .newest(PaperKind::Placement)
                .filter(|_| self.layout.epoch > asked.placement_after),
            bulletin: papers.newest(PaperKind::Bulletin),
            ..Default::default()
        }];
        let revocations = self.gate.revocations.after(asked.revocations_after);
        frames.extend(
            revocations
                .map(|(signed, _)| pb::Recalled { revocations: vec![signed.clone()], ..Default::default() }),
        );

        let cards = directory.devices.values().filter_map(|device| device.card.as_ref());
        let cards: Vec<_> = cards
            .filter(|card| card.number > asked.directory_after)
            .map(|card| card.paper.signed())
            .collect();
        let grants = directory.edges.values().filter(|edge| edge.number > asked.directory_after);
        let grants: Vec<_> = grants.map(|edge| edge.paper.signed()).collect();
        let card_parts = cards
            .chunks(PAPERS_PER_FRAME)
            .map(|cards| pb::Directory { cards: cards.to_vec(), ..Default::default() });
        let grant_parts = grants
            .chunks(PAPERS_PER_FRAME)
            .map(|grants| pb::Directory { grants: grants.to_vec(), ..Default::default() });
        frames.extend(
            card_parts
                .chain(grant_parts)
                .map(|part| pb::Recalled { directory: Some(part), ..Default::default() }),
        );
        frames.iter_mut().rev().skip(1).for_each(|frame| frame.more = true);
        frames
    }
}
