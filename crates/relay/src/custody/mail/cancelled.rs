//! Finds the cancelled bundles that still have their payloads, for [`Expiry`](super::Expiry) to shrink.
//!
//! Nothing of this is saved, since a restart goes through all fences again.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use postern_wire::{BundleId, GrantId, Place};

use super::{Entry, MailWriter};

/// A fence can overtake its bundle's copy, so that is looked for in so many passes.
const PASSES: u16 = 300;

/// The edge, the run and sequence number, and the bundle that its sender says is there.
type Sought = (GrantId, (u64, u64), BundleId);

#[derive(Default)]
pub(super) struct Cancelled {
    passes_left: BTreeMap<Sought, u16>,
    /// What the present pass has looked for last.
    last: Option<Sought>,
    is_in_pass: bool,
}

impl Cancelled {
    pub(super) fn begin_pass(&mut self) {
        self.is_in_pass = true;
    }

    pub(super) fn is_in_pass(&self) -> bool {
        self.is_in_pass
    }

    fn next(&mut self) -> Option<Sought> {
        let next = self.passes_left.range_mut((self.last.map_or(Unbounded, Excluded), Unbounded)).next();
        (self.last, self.is_in_pass) = (next.as_ref().map(|(sought, _)| **sought), next.is_some());
        let (&sought, left) = next?;
        *left -= 1;
        if *left == 0 {
            self.passes_left.remove(&sought);
        }
        Some(sought)
    }
}

impl MailWriter<'_> {
    pub(crate) fn note_cancelled_bundle(&mut self, grant: GrantId, position: (u64, u64), bundle: BundleId) {
        if position.1 > 0
            && self.mail.directory.edge(grant).is_some()
            && !self.mail.directory.is_for_files(grant)
        {
            self.mail.cancelled.passes_left.insert((grant, position, bundle), PASSES);
        }
    }

    /// Looks for one. What it finds has yet to be checked against the id.
    pub(super) fn seek_cancelled(&mut self) -> Option<(GrantId, Place, Entry, BundleId)> {
        let sought @ (grant, (run, seq), bundle) = self.mail.cancelled.next()?;
        let (place, entry) = self.mail.directory.queue(grant)?.locate(run, seq)?;
        if entry.is_shrunk() || self.may_shrink(&entry) {
            self.mail.cancelled.passes_left.remove(&sought);
        }
        self.may_shrink(&entry).then_some((grant, place, entry, bundle))
    }
}
