//! Revocations that a fork has taken off the list after their edges may have been purged. They come again, mostly under
//! other numbers. Until then, no revocation of the same edges can be testified to from what the relay holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_gate::subjects;
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{DeviceId, GrantId};

use super::archive;
use crate::custody::{Custody, Directory};

/// A device or a grant.
type Subject = [u8; 16];

#[derive(Default)]
pub(super) struct Displaced {
    /// By the request and what it purges, which stay the same.
    testimonies: BTreeMap<(Bytes, Vec<Subject>), pb::Testimony>,
    purged: BTreeSet<Subject>,
}

fn purged_by(revocation: &pb::Revocation) -> Vec<Subject> {
    let purges =
        |it: &&pb::Measure| matches!(it.kind(), MeasureKind::RevokeDevice | MeasureKind::RevokeGrant);
    revocation.measures.iter().filter(purges).flat_map(subjects).collect()
}

impl Displaced {
    /// The testimony is read now, since its place in the archive goes to the next revocation of that number.
    pub(super) fn add(&mut self, custody: &Custody, revocation: &pb::Revocation) {
        let purged = purged_by(revocation);
        self.purged.extend(&purged);
        if !purged.is_empty()
            && let Some(testimony) = archive::find_for(custody, revocation)
        {
            self.testimonies.insert((revocation.request.clone(), purged), testimony);
        }
    }

    /// For a revocation that may be back. Returns what was said of it the first time, if that is still known.
    pub(super) fn take(&mut self, revocation: &pb::Revocation) -> Option<pb::Testimony> {
        if self.testimonies.is_empty() {
            return None;
        }
        let purged = purged_by(revocation);
        let testimony = self.testimonies.remove(&(revocation.request.clone(), purged.clone()))?;
        // Its report has what was purged, as if there had been no fork.
        purged.iter().for_each(|subject| _ = self.purged.remove(subject));
        Some(pb::Testimony { revocation: revocation.number, ..testimony })
    }

    pub(super) fn may_have_purged(
        &self,
        directory: &Directory,
        devices: impl Iterator<Item = DeviceId>,
        grants: impl Iterator<Item = GrantId>,
    ) -> bool {
        let incoming = |device| directory.list_incoming(device).into_iter().map(|grant| grant.0);
        let recipient = |grant| directory.edge(grant).map(|edge| edge.terms.recipient.0);
        let of_devices = devices.flat_map(|device| incoming(device).chain([device.0]));
        let mut all =
            of_devices.chain(grants.flat_map(|grant| recipient(grant).into_iter().chain([grant.0])));
        !self.purged.is_empty() && all.any(|subject| self.purged.contains(&subject))
    }
}
