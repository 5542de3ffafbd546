//! Verifies the lease in a relay's Welcome, and takes the time from it.
//!
//! The authority signs a lease's time, but only the relay says how long ago that was. A revoked relay can show
//! an old lease and call it new. So what a relay says of the present must agree with the device's own clock. If it
//! does not, one of the two is wrong, and the relay is *doubted* until it shows a lease that answers a challenge
//! from this device. That takes up to a second, and no relay without the authority behind it can do it.

use std::time::Duration;

use postern_wire::limits::LEASE_FENCE_AGE;
use postern_wire::{BootTime, Nonce, PublicKey, Reading, Time, TimeBounds, merkle, pb};

use super::Directory;
use crate::records::Steps;
use crate::transaction::Transaction;

/// What a relay's Welcome proved.
#[derive(Clone, Copy)]
pub(crate) struct ShownLease {
    pub signer: u32,
    /// The relay itself says that the lease is old.
    pub stale: bool,
    pub is_doubted: bool,
    /// All this held at some moment after this one.
    pub asked_at: BootTime,
}

impl ShownLease {
    pub(crate) fn is_fresh(self) -> bool {
        !self.stale && !self.is_doubted
    }
}

impl Directory {
    /// Whether the Welcome shows that this is a relay's key.
    pub(crate) fn vouches_for(&self, relay: PublicKey, welcome: &pb::Welcome) -> bool {
        welcome.lease.as_ref().and_then(|lease| self.open_lease(lease, relay)).is_some()
    }

    /// The relays that an authority node has named under its signature.
    pub(crate) fn open_directions(&self, welcome: &pb::Welcome) -> Vec<pb::Contact> {
        let opened = welcome.directions.as_ref().and_then(|it| self.keys.open::<pb::Directions>(it).ok());
        opened.unwrap_or_default().relays
    }

    fn open_lease(&self, lease: &pb::Lease, relay: PublicKey) -> Option<pb::Checkpoint> {
        merkle::open_lease(lease, relay, &self.keys).ok().filter(|_| !self.is_revoked_relay(relay))
    }

    /// Returns `None` unless the authority vouches for the relay's key. `challenge` is the one that is open.
    pub(crate) fn take_welcome(
        &mut self,
        tx: &mut Transaction,
        welcome: &pb::Welcome,
        relay: PublicKey,
        (opened_at, asked_at): (BootTime, BootTime),
        challenge: Option<(Nonce, BootTime)>,
    ) -> Option<ShownLease> {
        let lease = welcome.lease.as_ref()?;
        let checkpoint = self.open_lease(lease, relay)?;
        let signed = checkpoint.time();
        let present = TimeBounds {
            early: Time(welcome.time_early).max(signed.early),
            late: Time(welcome.time_late).max(signed.late),
        };
        let stale = present.late.max(present.early) - signed.late > LEASE_FENCE_AGE;
        self.linked_by = present.late.before(asked_at - opened_at).max(tx.clock.passed(opened_at));
        let [forward, utc_offset] =
            [checkpoint.stepped_ms, checkpoint.utc_offset_ms].map(Duration::from_millis);
        let steps = Steps { forward, utc_offset };
        let told = Reading { bounds: present, asked: asked_at, answered: tx.now };
        let answered = challenge.zip(welcome.proof.as_ref());
        let (asked_at, time) =
            match answered.filter(|((nonce, _), proof)| merkle::answers(lease, *nonce, proof)) {
                Some(((_, asked), _)) => (asked, Some(Reading { bounds: signed, asked, answered: tx.now })),
                // A stale relay's word corrects no count.
                None if stale && tx.clock.has_missed_step(told, steps) => (asked_at, None),
                None => (asked_at, tx.clock.credit(told)),
            };
        // The news may be of a joining, and no order from after that is to be dated before it.
        let saved = self.known.anchor.filter(|_| checkpoint.directory <= self.known.directory);
        // Under a stale lease the time is the relay's word alone, and is taken only for want of any other.
        if let Some(time) = time.filter(|_| !stale || !tx.clock.is_sure())
            && let Some(anchor) = tx.clock.set(time, steps, saved)
        {
            self.known_mut().anchor = Some(anchor);
        }
        if stale {
            tx.clock.resign(tx.now);
        }
        self.checkpoint = self.checkpoint.max((signed.early, checkpoint.directory));
        Some(ShownLease {
            signer: lease.checkpoint.as_ref()?.signer,
            stale,
            is_doubted: time.is_none(),
            asked_at,
        })
    }
}
