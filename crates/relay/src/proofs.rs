//! Finds out whether receipts that a peer has brought are their recipient's. A peer's word counts for nothing.
//!
//! A tag under a known key is checked on the spot. All public-key work goes to a [`Checker`]: agreeing on a device's
//! key, once a boot, and the signatures of receipts that have no good tag.

use bytes::Bytes;
use postern_wire::{BootTime, IdMap, NetworkId, PublicKey, Receipt, RelayId, SigningKey, TagKey, pb};

/// Some milliseconds of work, so that an urgent check need not wait for long.
const RECEIPTS_A_CHECK: usize = 128;
/// About a second of work. Beyond it, a merge is the cheaper way, since it brings only each run's last receipt.
const COPIES_WAITING_MAX: usize = 1 << 15;
/// Honest peers' answers stay far below it.
const MERGED_WAITING_MAX: usize = 1 << 19;
/// More than a relay has devices, so only keys that have gone out of use can lead to a fresh start.
const TAG_KEYS_MAX: usize = 1 << 20;

/// Has [`Check::run`] called, away from the serving thread. Checks may end in any order.
pub trait Checker {
    fn begin(&mut self, check: Check, now: BootTime);
    fn next_done(&mut self, now: BootTime) -> Option<Checked>;
}

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Copies { peer: RelayId, pass_on: bool },
    Merge { id: u64, is_urgent: bool },
}

/// Receipts that are said to be from the device with this key.
pub(crate) type Claim = (PublicKey, pb::Acknowledgement);

pub struct Check {
    network: NetworkId,
    origin: Origin,
    claims: Vec<Claim>,
}

pub struct Checked {
    pub(crate) origin: Origin,
    pub(crate) genuine: Vec<pb::Acknowledgement>,
    pub(crate) unproven: Vec<Bytes>,
    tag_keys: Vec<(PublicKey, TagKey)>,
    /// Key agreements, and signatures that were checked.
    pub public_key_operations: u64,
}

impl Check {
    /// Whether a device waits for it.
    pub fn is_urgent(&self) -> bool {
        matches!(self.origin, Origin::Merge { is_urgent: true, .. })
    }

    pub fn run(self, relay_key: &SigningKey) -> Checked {
        let (genuine, unproven, tag_keys) = Default::default();
        let mut checked =
            Checked { origin: self.origin, genuine, unproven, tag_keys, public_key_operations: 0 };
        for (device, batch) in self.claims {
            if !batch.tags.is_empty()
                && checked.tag_key(self.network, relay_key, device).is_some_and(|key| key.has_tagged(&batch))
            {
                checked.genuine.push(batch);
                continue;
            }
            checked.public_key_operations += batch.receipts.len() as u64;
            let is_signed = |bytes: &Bytes| Receipt::verify(bytes, self.network, &device).is_ok();
            let (signed, unproven): (_, Vec<_>) = batch.receipts.into_iter().partition(is_signed);
            checked.genuine.push(pb::Acknowledgement::untagged(signed));
            checked.unproven.extend(unproven);
        }
        checked
    }
}

impl Checked {
    fn tag_key(&mut self, network: NetworkId, relay_key: &SigningKey, device: PublicKey) -> Option<TagKey> {
        if let Some((_, known)) = self.tag_keys.iter().find(|(owner, _)| *owner == device) {
            return Some(*known);
        }
        self.public_key_operations += 1;
        TagKey::at_relay(network, relay_key, device).inspect(|key| self.tag_keys.push((device, *key)))
    }
}

pub(crate) struct Proofs {
    checker: Box<dyn Checker>,
    network: NetworkId,
    tag_keys: IdMap<PublicKey, TagKey>,
    /// Receipts that the checker has.
    copies_waiting: usize,
    merged_waiting: usize,
}

impl Proofs {
    pub(crate) fn new(checker: Box<dyn Checker>, network: NetworkId) -> Self {
        Self { checker, network, tag_keys: IdMap::default(), copies_waiting: 0, merged_waiting: 0 }
    }

    pub(crate) fn warm(&self, devices: impl Iterator<Item = PublicKey>) {
        devices.filter_map(|device| self.tag_keys.get(&device)).for_each(postern_sys::prefetch);
    }

    /// False also if the key has yet to be agreed on.
    pub(crate) fn is_tagged_by(&self, device: PublicKey, batch: &pb::Acknowledgement) -> bool {
        self.tag_keys.get(&device).is_some_and(|key| key.has_tagged(batch))
    }

    /// Returns how many results will come, or `None` if the checker is too far behind to take the claims.
    pub(crate) fn check(&mut self, origin: Origin, claims: Vec<Claim>, now: BootTime) -> Option<usize> {
        let (waiting, limit) = self.waiting(origin);
        if *waiting > limit && !claims.is_empty() {
            return None;
        }
        *waiting += claims.iter().map(|(_, batch)| batch.receipts.len()).sum::<usize>();
        let (mut left, mut checks) = (claims.into_iter(), 0);
        while left.len() > 0 {
            let (mut claims, mut receipts) = (Vec::new(), 0);
            while receipts < RECEIPTS_A_CHECK
                && let Some(claim) = left.next()
            {
                receipts += claim.1.receipts.len();
                claims.push(claim);
            }
            self.checker.begin(Check { network: self.network, origin, claims }, now);
            checks += 1;
        }
        Some(checks)
    }

    pub(crate) fn next_done(&mut self, now: BootTime) -> Option<Checked> {
        let mut checked = self.checker.next_done(now)?;
        let genuine: usize = checked.genuine.iter().map(|batch| batch.receipts.len()).sum();
        *self.waiting(checked.origin).0 -= genuine + checked.unproven.len();
        if self.tag_keys.len() >= TAG_KEYS_MAX {
            self.tag_keys.clear();
        }
        self.tag_keys.extend(checked.tag_keys.drain(..));
        Some(checked)
    }

    fn waiting(&mut self, origin: Origin) -> (&mut usize, usize) {
        match origin {
            Origin::Copies { .. } => (&mut self.copies_waiting, COPIES_WAITING_MAX),
            Origin::Merge { .. } => (&mut self.merged_waiting, MERGED_WAITING_MAX),
        }
    }
}
