//! Applies and saves what the authority signs: leases, signers, revocations, the placement and the bulletin.

use std::time::Duration;

use postern_gate::{Lease, LeaseError, subjects};
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{BootTime, DeviceId, GrantId, Hash, KnownNodes, Signable, Time, WireError};

use super::{Ledger, Purge};
use crate::custody::{Custody, SignedKind, SignedRecords};
use crate::effect::{Effect, Effects};
use crate::fence::{Fence, Fencing, Sockets};
use crate::layout::Layout;
use crate::work::Slice;

const CHECKPOINT_SAVE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Applying<'a> {
    pub(crate) ledger: &'a mut Ledger,
    pub(crate) now: BootTime,
    pub(crate) custody: &'a mut Custody,
    pub(crate) fence: &'a mut Fence,
    pub(crate) effects: &'a mut Effects,
}

impl Applying<'_> {
    /// The gate is private to the ledger, so the fence borrows it here.
    pub(crate) fn fencing(&mut self) -> Fencing<'_> {
        Fencing {
            fence: self.fence,
            now: self.now,
            gate: &mut self.ledger.gate,
            directory: self.custody.directory(),
            effects: self.effects,
        }
    }

    /// What the checkpoint names has been applied before. The fence and the timer follow before any write.
    pub(crate) fn take_lease(
        &mut self,
        net: &mut Sockets,
        answered: Result<Lease, LeaseError>,
        is_first_on_link: bool,
    ) -> Result<(), WireError> {
        let (number, signer) =
            self.ledger.checkpoint.as_ref().map_or((0, 0), |(number, signed)| (*number, signed.signer));
        let oldest_believed = self.oldest_believed(answered.as_ref().ok());
        let newest = if signer < oldest_believed { 0 } else { number };
        // Once its successor has given a lease, only a thief signs with an outgoing key.
        let is_outgoing = |lease: &Lease| signer_of(lease) < self.ledger.keys.outgoing_before(signer);
        let vetted = answered.and_then(|lease| {
            let vetted = self.ledger.gate.vet(&lease, newest, self.ledger.layout.epoch);
            // A list that differs from the checkpoint's may be the one that has to go.
            let list = vetted.is_ok().then_some(&self.ledger.gate.revocations);
            match is_outgoing(&lease) {
                true => Err(WireError::RetiredSigner(signer_of(&lease)).into()),
                false if !self.ledger.is_backed_by_nodes(&lease, list) => Err(LeaseError::TooFewNodes),
                false => vetted.map(|()| lease),
            }
        });
        let lease = match vetted {
            Ok(lease) => lease,
            Err(error) => {
                tracing::warn!(%error, "refusing a checkpoint");
                if matches!(error, LeaseError::GoesBack | LeaseError::Forks) {
                    self.forget_unproven_revocations(net, oldest_believed);
                }
                return Err(WireError::Malformed("lease"));
            }
        };
        let signed = lease.proof().checkpoint.clone().unwrap_or_default();
        // The saved checkpoint vouches for revocations under earlier keys. It also tells a restored authority
        // whose list is the latest, so a leader counts what is saved here only along with a checkpoint of its own rank.
        let rank = self.ledger.gate.lease().map(|last| last.checkpoint().rank);
        let is_awaited = is_first_on_link || signed.signer != signer || rank != Some(lease.checkpoint().rank);
        self.effects.extend((signed.signer != signer).then_some(Effect::SignerChanged));
        if is_awaited || self.now >= self.ledger.save_checkpoint_at {
            self.ledger.save_checkpoint_at = self.now + CHECKPOINT_SAVE_INTERVAL;
            self.custody.save_signed(SignedKind::Checkpoint, 0, &signed);
            self.ledger.written_checkpoint = lease.checkpoint().number;
        }
        if is_awaited {
            self.note_saving();
        }
        self.custody.keep_deposit(&[]);
        self.ledger.booted_by.get_or_insert(lease.time(self.now).late);
        self.ledger.checkpoint = Some((lease.checkpoint().number, signed));
        self.fencing().extend(net, lease);
        Ok(())
    }

    /// The oldest key whose checkpoints and revocations count with the leader that gave this lease.
    ///
    /// A leader stops believing a key as soon as it signs with one whose card retires it. The bulletin that completes
    /// the retirement comes only once most relays have had a lease under the new key. Say that two relays of four hold
    /// a pending revocation under the old key, which a restored leader therefore passes over. If those two refused its
    /// leases until the bulletin came, they would wait for each other for ever.
    fn oldest_believed(&self, lease: Option<&Lease>) -> u32 {
        self.ledger.keys.outgoing_before(lease.map_or(0, signer_of))
    }

    /// Takes up the signed records of earlier boots. They authorize no release: that needs a lease.
    pub(crate) fn recall_signed_records(&mut self) -> Result<(), WireError> {
        let signed_records = self.custody.signed_records();
        for signer in signed_records.all(SignedKind::Signer) {
            self.ledger.keys.add_signer(&signer)?;
        }
        for signed in signed_records.all(SignedKind::Revocation) {
            let revocation = pb::Revocation::unverified(&signed)?;
            self.ledger
                .gate
                .revocations
                .add(signed, revocation)
                .map_err(|_| WireError::Malformed("revocation list"))?;
        }
        if let Some(signed) = signed_records.newest(SignedKind::Bulletin) {
            self.ledger.bulletin = pb::Bulletin::unverified(&signed)?;
            self.ledger.keys.retire_before(self.ledger.bulletin.oldest_signer);
            self.ledger.retired_at = Some(self.custody.sync_point());
        }
        if let Some(signed) = self.custody.signed_records().newest(SignedKind::Checkpoint) {
            self.ledger.checkpoint = Some((pb::Checkpoint::unverified(&signed)?.number, signed));
        }
        if let Some(signed) = self.custody.signed_records().newest(SignedKind::Placement) {
            let placement = pb::Placement::unverified(&signed)?;
            self.ledger.known_nodes = match self.ledger.known_nodes() {
                None => KnownNodes::of(signed.signer, &placement),
                // Either may be the older one.
                noted => KnownNodes::after(noted, &self.ledger.keys, signed.signer, &placement)
                    .unwrap_or(noted.cloned()),
            };
            self.ledger.layout = Layout::parse(placement)?;
        }
        self.ledger.saved = self.ledger.applied();
        let edges = self.custody.directory().edges();
        let ended = edges.filter(|edge| self.ledger.gate.ended(&edge.terms).is_some());
        let ended = ended.map(|edge| edge.id()).collect();
        self.queue_purge(self.ledger.gate.revocations.number(), Time(0), ended);
        Ok(())
    }

    pub(crate) fn take_signer(&mut self, signed: &pb::Signed) -> Result<(), WireError> {
        if self.ledger.keys.add_signer(signed)? {
            self.custody.save_signed(SignedKind::Signer, SignedRecords::signer_number(signed)?, signed);
            self.note_saving();
        }
        Ok(())
    }

    pub(crate) fn take_bulletin(&mut self, net: &mut Sockets, signed: &pb::Signed) -> Result<(), WireError> {
        let oldest_signer = self.ledger.keys.oldest_signer();
        let Some(bulletin) = self.ledger.keys.take_bulletin(signed, &self.ledger.bulletin)? else {
            return Ok(());
        };
        self.ledger.bulletin = bulletin;
        self.custody.save_signed(SignedKind::Bulletin, 0, signed);
        if self.ledger.keys.oldest_signer() > oldest_signer {
            tracing::info!(before = self.ledger.keys.oldest_signer(), "signing keys retired");
            self.ledger.retired_at = Some(self.custody.sync_point());
            let checkpoint = self.ledger.gate.lease().and_then(|lease| lease.proof().checkpoint.as_ref());
            if checkpoint.is_some_and(|signed| self.ledger.keys.is_retired(signed.signer)) {
                self.void_lease(net);
            }
            if self.custody.mail_mut().retire_before(self.ledger.keys.oldest_signer()) {
                self.fencing().fence_all(net);
                self.effects.push_back(Effect::DirectoryInDoubt);
            }
            self.effects.push_back(Effect::KeysRetired);
        }
        self.effects.push_back(Effect::BulletinChanged);
        Ok(())
    }

    pub(crate) fn take_retirement(
        &mut self,
        net: &mut Sockets,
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
    fn void_lease(&mut self, net: &mut Sockets) {
        self.fencing().void_lease(net);
        self.effects.push_back(Effect::LeaseVoided);
    }

    /// A list that a retired or outgoing key has ended, and that no later key has vouched for, cannot be handed to the
    /// authority. If the authority's differs, the relay starts from nothing, like one with a new disk.
    fn forget_unproven_revocations(&mut self, net: &mut Sockets, oldest_believed: u32) {
        let list = &self.ledger.gate.revocations;
        let checkpoint = self.ledger.checkpoint.as_ref().filter(|(_, it)| it.signer >= oldest_believed);
        let checkpoint =
            checkpoint.and_then(|(_, signed)| self.ledger.keys.open::<pb::Checkpoint>(signed).ok());
        let pinned = |checkpoint: pb::Checkpoint| {
            let last = list.after(checkpoint.revocation.saturating_sub(1)).next();
            let is_same = last
                .is_some_and(|(signed, _)| checkpoint.revocation_hash == Hash::of(&[&signed.payload]).0[..]);
            if is_same { checkpoint.revocation } else { 0 }
        };
        let last = list.after(checkpoint.map_or(0, pinned)).last();
        if last.is_none_or(|(signed, _)| signed.signer >= oldest_believed) {
            return;
        }
        tracing::warn!("dropping revocations under a retired key that the authority does not have");
        self.void_lease(net);
        let dropped = std::mem::take(&mut self.ledger.gate.revocations);
        for kind in [SignedKind::Revocation, SignedKind::Checkpoint] {
            self.custody.forget_signed(kind);
        }
        self.ledger.checkpoint = None;
        self.cut_revocations(0, dropped.after(0).map(|(_, it)| it.clone()).collect());
    }

    /// A placement of the same epoch replaces this one only if it comes `from_authority`.
    pub(crate) fn take_placement(
        &mut self,
        net: &mut Sockets,
        signed: &pb::Signed,
        from_authority: bool,
    ) -> Result<(), WireError> {
        let held = self.custody.signed_records().newest(SignedKind::Placement);
        if held.as_ref() == Some(signed) {
            return Ok(());
        }
        let placement: pb::Placement = self.ledger.keys.open(signed)?;
        // That stands for no placement, under which nobody's signature on a lease is checked.
        if placement.epoch == 0 {
            return Err(WireError::Malformed("placement"));
        }
        // An outgoing key's epoch may be forged or lost. Whichever comes first, its successor's placement wins.
        let voids = |one: &pb::Signed, other: &pb::Signed| {
            other.signer < self.ledger.keys.outgoing_before(one.signer)
        };
        let is_later = placement.epoch >= self.ledger.layout.epoch + u64::from(!from_authority);
        if !held.map_or(is_later, |held| voids(signed, &held) || (is_later && !voids(&held, signed))) {
            return Ok(());
        }
        let after = |known| KnownNodes::after(known, &self.ledger.keys, signed.signer, &placement);
        let known_nodes = match self.ledger.known_nodes() {
            None => after(self.ledger.invited_by.as_ref()).and_then(|_| after(None)),
            known => after(known),
        };
        let known_nodes = known_nodes
            .inspect_err(|error| tracing::warn!(%error, "refusing a placement"))
            .map_err(|_| WireError::BadSignature("list of nodes"))?;
        tracing::info!(epoch = placement.epoch, "new placement");
        let old = std::mem::replace(&mut self.ledger.layout, Layout::parse(placement)?);
        let was_lease_checked =
            std::mem::replace(&mut self.ledger.known_nodes, known_nodes).is_some() && old.epoch > 0;
        let is_unbacked = |lease: &Lease| {
            !lease.is_void() && !self.ledger.is_backed_by_nodes(lease, Some(&self.ledger.gate.revocations))
        };
        if !was_lease_checked && self.ledger.gate.lease().is_some_and(is_unbacked) {
            self.void_lease(net);
        }
        self.custody.save_signed(SignedKind::Placement, 0, signed);
        self.note_saving();
        self.effects.push_back(Effect::PlacementChanged { old: Box::new(old) });
        Ok(())
    }

    /// Applies a revocation and fences. Only then can a `Confirm` name it.
    pub(crate) fn take_revocation(&mut self, net: &mut Sockets, signed: pb::Signed) -> Result<(), WireError> {
        let revocation = self.ledger.keys.open(&signed)?;
        let added = self
            .ledger
            .gate
            .revocations
            .add(signed, revocation)
            .map_err(|_| WireError::Malformed("revocation list"))?;
        let Some(kept) = added else { return Ok(()) };
        self.fencing().fence_all(net);
        // What is still permitted may now end sooner.
        self.fencing().fence_expiring(net);

        let displaced = self.ledger.gate.revocations.take_displaced();
        self.cut_revocations(kept, displaced);
        let news: Vec<_> = self
            .ledger
            .gate
            .revocations
            .after(kept)
            .map(|(signed, revocation)| (signed.clone(), revocation.clone()))
            .collect();
        for (signed, revocation) in news {
            tracing::info!(number = revocation.number, "revocation applied");
            self.custody.save_signed(SignedKind::Revocation, revocation.number, &signed);
            self.plan_purge(&revocation);
            self.effects.push_back(Effect::RevocationApplied(Box::new(revocation)));
        }
        self.note_saving();
        self.effects.push_back(Effect::MembersChanged);
        Ok(())
    }

    /// After a fork, what was saved beyond the common part no longer counts.
    fn cut_revocations(&mut self, kept: u64, displaced: Vec<pb::Revocation>) {
        self.ledger
            .saving
            .iter_mut()
            .chain([&mut self.ledger.saved])
            .for_each(|progress| progress.revocation = progress.revocation.min(kept));
        // Their revocations have new numbers, and are testified to again.
        let latest = self.ledger.gate.revocations.number();
        self.ledger.purges.iter_mut().filter(|it| it.revocation > kept).for_each(|it| it.revocation = latest);
        self.effects.push_back(Effect::RevocationsCut(kept, displaced));
    }

    fn plan_purge(&mut self, revocation: &pb::Revocation) {
        let (mut ended, mut discarded) = (Vec::new(), Vec::new());
        for measure in &revocation.measures {
            for id in subjects(measure) {
                match measure.kind() {
                    MeasureKind::RevokeDevice => {
                        ended.extend_from_slice(self.custody.directory().incoming(DeviceId(id)));
                    }
                    MeasureKind::RevokeGrant => ended.push(GrantId(id)),
                    MeasureKind::DiscardQuarantine => discarded.push(GrantId(id)),

                    _ => {}
                }
            }
        }

        // No envelope can ever name what a revoked sender was uploading.
        self.custody
            .mail_mut()
            .abandon_uploads(|sender| self.ledger.gate.revocations.is_device_revoked(sender));
        let known = |grant: &GrantId| self.custody.directory().edge(*grant).is_some();
        let lanes = ended.into_iter().chain(discarded).flat_map(|grant| [grant, grant.other_lane()]);
        let edges = lanes.filter(known).collect();
        self.queue_purge(revocation.number, Time(revocation.issued_at), edges);
    }

    fn queue_purge(&mut self, revocation: u64, since: Time, edges: Vec<GrantId>) {
        self.ledger.purges.extend((!edges.is_empty()).then_some(Purge { revocation, since, edges }));
    }

    /// Purges for the revocations before `held_from`, so that a stream of further ones puts none off.
    pub(crate) fn purge_step(&mut self, held_from: u64) {
        let slice = Slice::begin();
        while !slice.is_over()
            && let Some(purge) = self.ledger.purges.front_mut().filter(|it| it.revocation < held_from)
        {
            purge.edges.pop_if(|grant| self.custody.purge_some(*grant));
            // A relay that hears of a revocation late has that much less time.
            if let Some(Purge { since, .. }) = self.ledger.purges.pop_front_if(|it| it.edges.is_empty()) {
                let ago = self.ledger.gate.time(self.now).map_or(Duration::MAX, |time| time.early - since);
                self.custody.mail_mut().plan_erasure(ago);
            }
        }
    }

    fn note_saving(&mut self) {
        self.ledger.saving.push(self.custody.sync_point(), self.ledger.applied());
    }
}

fn signer_of(lease: &Lease) -> u32 {
    lease.proof().checkpoint.as_ref().map_or(0, |signed| signed.signer)
}
