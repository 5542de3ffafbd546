//! A checkpoint is a lease. Its age counts from the drawing of the nonce that it answers.

use std::time::Duration;

use postern_wire::limits::{CLOCK_DRIFT_PERCENT, EXIT_TIME_MAX, LEASE_AGE_MAX, LEASE_FENCE_AGE};
use postern_wire::{
    BootId, BootTime, Entropy, Floor, Hash, KeyRing, KnownNodes, Nonce, PublicKey, Reading, Statement, Time,
    TimeBounds, WireError, digest_of_nodes, merkle, pb,
};

use crate::{EXPIRY_MARGIN, RevocationList};

/// Nothing is taken for over sooner than this. It covers the margin, the widest checkpoint and a nonce's wait.
pub const EARLY_END_MAX: Duration = Duration::from_secs(4);
/// An answer that took longer may have waited in the socket, as while the relay was frozen.
const PROMPT_ANSWER: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LeaseError {
    #[error(transparent)]
    Unproven(#[from] WireError),
    #[error("it answers another nonce")]
    OtherNonce,
    #[error(
        "most of the authority's nodes have not signed it, or they know of a revocation that this relay lacks"
    )]
    TooFewNodes,
    #[error("it is older than what this relay has seen")]
    GoesBack,
    #[error("its revocations are not this relay's")]
    Forks,
    #[error("it names a placement that this relay lacks")]
    PlacementMissing,
}

/// A nonce that waits for its checkpoint.
#[derive(Debug)]
pub struct Renewal {
    nonce: Nonce,
    drawn_at: BootTime,
}

impl Renewal {
    pub fn draw(entropy: &mut Entropy, now: BootTime) -> Self {
        Self { nonce: Nonce(entropy.bytes()), drawn_at: now }
    }

    /// A nonce that also stands for these leaves. A random leaf after them keeps it as new as any other.
    pub fn draw_over(mut leaves: Vec<Hash>, entropy: &mut Entropy, now: BootTime) -> (Self, merkle::Tree) {
        leaves.push(Hash(entropy.bytes()));
        let tree = merkle::Tree::new(leaves);
        (Self { nonce: Nonce(tree.root().first_half()), drawn_at: now }, tree)
    }

    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    pub fn drawn_at(&self) -> BootTime {
        self.drawn_at
    }

    /// The only way to a [`Lease`].
    pub fn answer(
        &self,
        mut proof: pb::Lease,
        (relay_key, boot): (PublicKey, BootId),
        keys: &KeyRing,
        now: BootTime,
    ) -> Result<Lease, LeaseError> {
        if proof.nonce != self.nonce.0[..] || proof.boot != boot.0[..] {
            return Err(LeaseError::OtherNonce);
        }
        let checkpoint = merkle::open_lease(&proof, relay_key, keys)?;
        let reading = Reading { bounds: checkpoint.time(), asked: self.drawn_at, answered: now };
        Ok(Lease {
            countersignatures: std::mem::take(&mut proof.countersignatures),
            proof,
            checkpoint,
            reading,
            drawn_at: self.drawn_at,
            is_void: false,
            was_over_through: Time(0),
        })
    }
}

#[derive(Debug)]
pub struct Lease {
    /// As devices get it.
    proof: pb::Lease,
    countersignatures: Vec<pb::Countersignature>,
    checkpoint: pb::Checkpoint,
    /// What it and the leases before it say of the time.
    reading: Reading,
    drawn_at: BootTime,
    is_void: bool,
    /// What earlier leases have called over. A narrower lease moves the late bound back, and must revive nothing.
    was_over_through: Time,
}

impl Lease {
    pub fn proof(&self) -> &pb::Lease {
        &self.proof
    }

    pub fn checkpoint(&self) -> &pb::Checkpoint {
        &self.checkpoint
    }

    /// Whether most of the known nodes have signed it, and any `list` has every revocation that they know as committed.
    pub fn is_backed_by_most(
        &self,
        (known, nodes): (&KnownNodes, &[pb::Contact]),
        list: Option<&RevocationList>,
        keys: &KeyRing,
    ) -> bool {
        let signer = self.proof.checkpoint.as_ref().map_or(0, |signed| signed.signer);
        let is_met = |floor: Floor| {
            floor.is_met(keys, signer, |number, hash| {
                list.is_none_or(|list| list.hash_at(number) == Some(hash))
            })
        };
        let counted = Vec::from_iter(self.countersignatures.iter().filter(|by| is_met(by.floor())).cloned());
        known.digest == digest_of_nodes(nodes)
            && known.floors.iter().copied().all(is_met)
            && Hash::parse(&self.checkpoint.nonce_root)
                .is_ok_and(|root| Statement::Nonces(root).is_signed_by_most(nodes, &counted, keys.network()))
    }

    pub fn age(&self, now: BootTime) -> Duration {
        now - self.drawn_at
    }

    /// From here on nothing is released, and every connection must be fenced.
    pub fn stale_at(&self) -> BootTime {
        if self.is_void { self.drawn_at } else { self.drawn_at + LEASE_FENCE_AGE }
    }

    pub fn is_void(&self) -> bool {
        self.is_void
    }

    /// The same lease, stale from its start: for one whose signing key turns out to be retired.
    pub fn voided(&self) -> Self {
        Self {
            proof: self.proof.clone(),
            countersignatures: Vec::new(),
            checkpoint: self.checkpoint.clone(),
            is_void: true,
            ..*self
        }
    }

    /// The deadline for the dead-man timer, with bytes on their way out that expire at `exposed_until`.
    pub fn kill_at(&self, exposed_until: Option<Time>) -> BootTime {
        let before = |from: BootTime, life: Duration| {
            BootTime((from.0 + life - life * CLOCK_DRIFT_PERCENT / 100).saturating_sub(EXIT_TIME_MAX))
        };
        let for_expiry =
            exposed_until.map(|until| before(self.reading.asked, until - self.reading.bounds.late));
        for_expiry.into_iter().fold(before(self.drawn_at, LEASE_AGE_MAX), BootTime::min)
    }

    /// Whether it may have waited before it was read, so that its early bound is far behind.
    pub fn was_slow(&self) -> bool {
        self.age(self.reading.answered) > PROMPT_ANSWER
    }

    pub(crate) fn keep_time_of(&mut self, earlier: &Self) {
        if !earlier.is_void && !self.is_void {
            let now = self.reading.answered;
            if earlier.time(now).within(self.time(now)).is_some() {
                self.was_over_through = earlier.over_through(earlier.time(now));
            }
            self.reading = earlier.reading.followed_by(self.reading);
        }
    }

    /// The latest end that counts as come, at a `time` that this lease gives.
    pub(crate) fn over_through(&self, time: TimeBounds) -> Time {
        self.was_over_through.max(time.late + EXPIRY_MARGIN).min(time.early + EARLY_END_MAX)
    }

    pub fn time(&self, now: BootTime) -> TimeBounds {
        self.reading.at(now)
    }
}
