//! A checkpoint is a lease. Its age counts from the drawing of the nonce that it answers.

use std::time::Duration;

use postern_wire::limits::{CLOCK_DRIFT_PERCENT, EXIT_TIME_MAX, LEASE_AGE_MAX, LEASE_FENCE_AGE};
use postern_wire::{
    BootId, BootTime, Entropy, KeyRing, Nonce, PublicKey, Time, TimeBounds, WireError, merkle, pb,
};

/// An answer that took longer may have waited in the socket, as while the relay was frozen.
const PROMPT_ANSWER: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LeaseError {
    #[error(transparent)]
    Unproven(#[from] WireError),
    #[error("it answers another nonce")]
    OtherNonce,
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

    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    /// The only way to a [`Lease`].
    pub fn answer(
        &self,
        proof: pb::Lease,
        (relay_key, boot): (PublicKey, BootId),
        keys: &KeyRing,
        now: BootTime,
    ) -> Result<Lease, LeaseError> {
        if proof.nonce != self.nonce.0[..] || proof.boot != boot.0[..] {
            return Err(LeaseError::OtherNonce);
        }
        let checkpoint = merkle::open_lease(&proof, relay_key, keys)?;
        let early = Time(checkpoint.time_early);
        Ok(Lease { proof, checkpoint, early, drawn_at: self.drawn_at, received_at: now, is_void: false })
    }
}

#[derive(Debug)]
pub struct Lease {
    proof: pb::Lease,
    checkpoint: pb::Checkpoint,
    /// A time that had passed when it was received.
    early: Time,
    drawn_at: BootTime,
    received_at: BootTime,
    is_void: bool,
}

impl Lease {
    pub fn proof(&self) -> &pb::Lease {
        &self.proof
    }

    pub fn checkpoint(&self) -> &pb::Checkpoint {
        &self.checkpoint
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
        Self { proof: self.proof.clone(), checkpoint: self.checkpoint.clone(), is_void: true, ..*self }
    }

    /// The deadline for the dead-man timer, with bytes on their way out that expire at `exposed_until`.
    pub fn kill_at(&self, exposed_until: Option<Time>) -> BootTime {
        let life = exposed_until
            .map_or(LEASE_AGE_MAX, |until| (until - Time(self.checkpoint.time_late)).min(LEASE_AGE_MAX));
        self.drawn_at + (life - life * CLOCK_DRIFT_PERCENT / 100).saturating_sub(EXIT_TIME_MAX)
    }

    /// Whether it may have waited before it was read, so that its early bound is far behind.
    pub fn was_slow(&self) -> bool {
        self.age(self.received_at) > PROMPT_ANSWER
    }

    /// Alone, a lease that was read late would turn the early bound back by as long as it had waited.
    pub(crate) fn keep_time_of(&mut self, earlier: &Self) {
        let took = self.received_at - self.drawn_at;
        if self.was_slow() && !earlier.is_void {
            let at_most = Time(self.checkpoint.time_early) + took;
            self.early = self.early.max(earlier.time(self.received_at).early.min(at_most));
        }
    }

    /// The checkpoint's moment lies between the drawing of the nonce and the answer's arrival.
    pub fn time(&self, now: BootTime) -> TimeBounds {
        let then = TimeBounds { early: self.early, late: Time(self.checkpoint.time_late) };
        then.after(now - self.received_at, now - self.drawn_at)
    }
}
