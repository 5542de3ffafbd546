//! Verifies the lease in a relay's Welcome, and takes the time from it.

use std::time::Duration;

use postern_wire::limits::LEASE_FENCE_AGE;
use postern_wire::{PublicKey, Time, TimeBounds, merkle, pb};

use super::Directory;
use crate::transaction::Transaction;

/// A lease this far behind the device's own clock may be one that a seized relay has kept.
const LEASE_LAG_MAX: Duration = Duration::from_secs(60);

/// What a relay's Welcome proved.
#[derive(Clone, Copy)]
pub(crate) struct ShownLease {
    pub checkpoint: u64,
    pub signer: u32,
    pub stale: bool,
}

impl Directory {
    /// Returns `None` unless the authority vouches for the relay's key.
    pub(crate) fn take_welcome(
        &mut self,
        tx: &mut Transaction,
        welcome: &pb::Welcome,
        relay: PublicKey,
        before: Option<ShownLease>,
        round_trip: Duration,
        link_age: Duration,
    ) -> Option<ShownLease> {
        let lease = welcome.lease.as_ref()?;
        if self.is_revoked_relay(relay) {
            return None;
        }
        let checkpoint = merkle::open_lease(lease, relay, &self.keys).ok()?;
        let signed_at = TimeBounds { early: Time(checkpoint.time_early), late: Time(checkpoint.time_late) };
        let present = TimeBounds {
            early: Time(welcome.time_early).max(signed_at.early),
            late: Time(welcome.time_late).max(signed_at.late),
        };
        let renewed = before.is_some_and(|before| checkpoint.number > before.checkpoint);
        let lags = tx.clock.passed(tx.now) - signed_at.late > LEASE_LAG_MAX && !renewed;
        let stale = lags || present.late - signed_at.late > LEASE_FENCE_AGE;
        let present = tx.clock.not_back(tx.now, present, link_age);
        if (!stale || !tx.clock.is_sure())
            && let Some(anchor) = tx.clock.set(tx.now, present, round_trip, self.known.anchor)
        {
            self.known_mut().anchor = Some(anchor);
        }
        self.checkpoint = self.checkpoint.max((signed_at.early, checkpoint.directory));
        Some(ShownLease { checkpoint: checkpoint.number, signer: lease.checkpoint.as_ref()?.signer, stale })
    }
}
