//! Signed objects that are not part of the directory. With them a relay is the authority's witness.

use std::collections::{BTreeMap, BTreeSet};

use postern_store::{Location, Store};
use postern_wire::{Hash, PublicKey, Signable, WireError, pb};

use super::record::{SignedKind, SignedRecord};

/// So that a limit in bytes also bounds the walk through the records.
const COUNTED_BYTES_MIN: usize = 2 << 10;

/// By kind and number. Kinds of which only the newest is kept have the number 0.
#[derive(Default)]
pub(crate) struct SignedRecords(BTreeMap<(SignedKind, u64), SignedRecord>);

impl SignedRecords {
    /// By epoch, and then by key, since an epoch can have several.
    pub(crate) fn signer_number(signed: &pb::Signed) -> Result<u64, WireError> {
        let card = pb::SignerCard::unverified(signed)?;
        let PublicKey([a, b, c, d, ..]) = PublicKey::parse(&card.key)?;
        Ok(u64::from(card.epoch) << 32 | u64::from(u32::from_be_bytes([a, b, c, d])))
    }

    pub(super) fn save(&mut self, store: &mut Store, kind: SignedKind, number: u64, signed: &pb::Signed) {
        let record = SignedRecord::write(store, kind, signed);
        self.put(store, kind, number, record);
    }

    fn put(&mut self, store: &mut Store, kind: SignedKind, number: u64, record: SignedRecord) {
        if let Some(old) = self.0.insert((kind, number), record) {
            old.free(store);
        }
    }

    pub(super) fn forget(&mut self, store: &mut Store, kind: SignedKind) {
        self.0
            .extract_if((kind, 0)..=(kind, u64::MAX), |_, _| true)
            .for_each(|(_, record)| record.free(store));
    }

    pub(super) fn forget_one(&mut self, store: &mut Store, kind: SignedKind, number: u64) {
        self.0.remove(&(kind, number)).into_iter().for_each(|record| record.free(store));
    }

    pub(crate) fn all(&self, kind: SignedKind) -> impl Iterator<Item = pb::Signed> {
        self.0.range((kind, 0)..=(kind, u64::MAX)).map(|(_, record)| record.signed())
    }

    pub(crate) fn newest(&self, kind: SignedKind) -> Option<pb::Signed> {
        self.get(kind, 0)
    }

    pub(crate) fn get(&self, kind: SignedKind, number: u64) -> Option<pb::Signed> {
        self.0.get(&(kind, number)).map(SignedRecord::signed)
    }

    /// Forgets the lowest numbers, as far as the kind has more bytes than this.
    pub(super) fn limit(&mut self, store: &mut Store, kind: SignedKind, bytes_max: usize) {
        let mut bytes = 0;
        let last = self.0.range((kind, 0)..=(kind, u64::MAX)).rev().find_map(|(key, record)| {
            bytes += record.bytes().max(COUNTED_BYTES_MIN);
            (bytes > bytes_max).then_some(*key)
        });
        if let Some(last) = last {
            self.0.extract_if((kind, 0)..=last, |_, _| true).for_each(|(_, record)| record.free(store));
        }
    }

    pub(super) fn rewrite_if(&mut self, store: &mut Store, picked: &dyn Fn(Location) -> bool) {
        for ((kind, _), record) in self.0.iter_mut().filter(|(_, record)| record.is_at(picked)) {
            record.rewrite(store, *kind);
        }
    }

    /// Of several records of one kind and number, keeps the newest that is under a key in force.
    pub(super) fn recover(
        &mut self,
        store: &mut Store,
        oldest_signer: u32,
        found: Vec<(SignedKind, SignedRecord)>,
    ) -> Result<(), WireError> {
        let mut revocations = BTreeMap::new();
        let mut others = Vec::new();
        for (kind, record) in found {
            let signed = record.signed();
            let is_in_force = signed.signer >= oldest_signer;
            let mut rank =
                |number, rank: u64, record| others.push(((is_in_force, rank), kind, number, record));
            match kind {
                SignedKind::Grant | SignedKind::Card => unreachable!("they belong to the directory"),
                SignedKind::Signer => rank(Self::signer_number(&signed)?, 0, record),
                SignedKind::Placement => rank(0, pb::Placement::unverified(&signed)?.epoch, record),
                SignedKind::Bulletin => {
                    let bulletin = pb::Bulletin::unverified(&signed)?;
                    let tells_of_retirement = bulletin.oldest_signer.max(1) >= oldest_signer;
                    others.push(((tells_of_retirement, bulletin.number), kind, 0, record));
                }
                SignedKind::Checkpoint => rank(0, pb::Checkpoint::unverified(&signed)?.number, record),
                SignedKind::Followed
                | SignedKind::Whole
                | SignedKind::Unpurged
                | SignedKind::Loss
                | SignedKind::Damage
                | SignedKind::Deposit => rank(0, number_in(&signed), record),
                SignedKind::Testimony | SignedKind::KeptRequest => rank(number_in(&signed), 0, record),
                SignedKind::Revocation => {
                    let revocation = pb::Revocation::unverified(&signed)?;
                    let key = (revocation.number, Hash::of(&[&signed.payload]));
                    if let Some((_, twin)) =
                        revocations.insert(key, (Hash::parse(&revocation.previous_hash)?, record))
                    {
                        twin.free(store);
                    }
                }
            }
        }
        others.sort_by_key(|(rank, ..)| *rank);
        for (_, kind, number, record) in others {
            self.put(store, kind, number, record);
        }
        self.recover_revocations(store, oldest_signer, revocations);
        Ok(())
    }

    /// Keeps the longest unbroken chain: a fork that replaced a tail is always longer than it. But one that
    /// a key in force vouches for goes before any other, which may have been forged and dropped.
    fn recover_revocations(
        &mut self,
        store: &mut Store,
        oldest_signer: u32,
        found: BTreeMap<(u64, Hash), (Hash, SignedRecord)>,
    ) {
        let mut linked = BTreeMap::new();
        for ((number, hash), (previous, record)) in found {
            if number == 1 || linked.contains_key(&(number.wrapping_sub(1), previous)) {
                linked.insert((number, hash), (previous, record));
            } else {
                record.free(store);
            }
        }
        let checkpoint = self.newest(SignedKind::Checkpoint).filter(|it| it.signer >= oldest_signer);
        let pinned = checkpoint.and_then(|signed| pb::Checkpoint::unverified(&signed).ok());
        let followed: BTreeSet<_> = linked.values().map(|(previous, _)| *previous).collect();
        let ends = linked.iter().filter(|((_, hash), _)| !followed.contains(hash));
        let best = ends.max_by_key(|((number, hash), (_, record))| {
            let is_pinned = pinned.as_ref().is_some_and(|it| it.revocation_hash == hash.0[..]);
            (is_pinned || record.signed().signer >= oldest_signer, *number, is_pinned)
        });
        let mut wanted = best.map(|(key, _)| *key);
        for (key @ (number, _), (previous, record)) in linked.into_iter().rev() {
            if wanted == Some(key) {
                wanted = Some((number - 1, previous));
                self.put(store, SignedKind::Revocation, number, record);
            } else {
                record.free(store);
            }
        }
    }
}

/// The number in one of a relay's own notes: a signed mark, or eight bare bytes.
pub(crate) fn number_in(record: &pb::Signed) -> u64 {
    if record.signature.is_empty() {
        record.payload.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
    } else {
        pb::Mark::unverified(record).map_or(0, |mark| mark.number)
    }
}
