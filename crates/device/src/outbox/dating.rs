//! Dates the bundles that were queued while the time was unknown, or by a clock that was far ahead.

use std::time::Duration;

use postern_wire::limits::{VALIDITY_CLOCK_SLACK, VALIDITY_MAX};
use postern_wire::{BundleId, Envelope, GrantId, Header, Time, WRAPPED_KEY_BYTES};

use super::entry_key;
use crate::book::Book;
use crate::records::{self, Entry, Original};
use crate::{Error, Result};

impl Book {
    /// A waiting bundle with its true dates, unless they are still unknown.
    pub(super) fn dated(&mut self, bundle: BundleId) -> Result<Option<Original>> {
        let (mut original, latest) = (self.original(bundle)?, self.clock.latest(self.now));
        let undated = records::undated().id(&bundle.0);
        if let Some((moment, valid_for)) = self.records.find(&undated)? {
            if !self.clock.can_date() {
                return Ok(None);
            }
            let (bounds, likeliest) = self.clock.date(self.now, &moment);
            (original.queued_after, original.queued_by) = (bounds.early, bounds.late);
            original.expires_at = likeliest + valid_for;
            self.records.delete(&undated)?;
        } else if self.clock.is_anchored() && original.queued_by > latest {
            // No checkpoint would ever follow it.
            original.queued_by = latest;
        } else {
            return Ok(Some(original));
        }
        self.records.put(&records::originals().id(&bundle.0), &original)?;
        Ok(Some(original))
    }

    /// Format 1 signed whatever the wall clock said, and an expiry that no relay takes blocks its edge.
    /// As no relay has that envelope, its position can be signed again.
    pub(crate) fn unblock_edges(&mut self) -> Result<()> {
        let limit = self.clock.latest(self.now) + VALIDITY_MAX + VALIDITY_CLOCK_SLACK;
        let is_blocked = |grant: &GrantId| self.edge(*grant).sending.horizon > limit;
        for grant in Vec::from_iter(self.cache.unaccepted.iter().copied().filter(is_blocked)) {
            let first = entry_key(grant, self.edge(grant).sending.accepted + 1);
            let mut horizon = None;
            for entry in self.records.between(&first, &records::entries().id(&grant.0), usize::MAX)? {
                horizon = Some(self.sign_again(grant, entry, horizon, limit)?);
            }
            self.edge_mut(grant).sending.horizon = horizon.unwrap_or(limit);
        }
        Ok(())
    }

    /// Returns the horizon of the next position.
    fn sign_again(
        &mut self,
        grant: GrantId,
        entry: Entry,
        horizon: Option<Time>,
        limit: Time,
    ) -> Result<Time> {
        let old = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
        let mut original = self.original(entry.copy.bundle)?;
        if original.expires_at > limit {
            self.date_by_neighbours(&mut original, grant)?;
        }
        let header = Header {
            expires_at: original.expires_at,
            horizon: horizon.unwrap_or(old.header().horizon.min(limit)),
            queued_after: Some(Header::queued_between(original.queued_after, original.queued_by)),
            ..*old.header()
        };
        if (header.expires_at, header.horizon) != (old.header().expires_at, old.header().horizon) {
            let whole = if old.wrapped_key().is_some() { self.envelop(header, &original)? } else { None };
            let shrunk =
                || Envelope::sign(header, &[0; WRAPPED_KEY_BYTES], self.network(), &self.signing).shrunk();
            let envelope = whole.unwrap_or_else(shrunk).bytes().clone();
            self.records.put(&entry_key(grant, entry.seq), &Entry { envelope, ..entry })?;
        }
        Ok(header.horizon.max(header.expires_at))
    }

    /// Its validity counts from the earliest that it can have been queued, so that it is not lengthened.
    fn date_by_neighbours(&mut self, original: &mut Original, grant: GrantId) -> Result<()> {
        let latest = self.clock.latest(self.now);
        let earlier = self.records.all(&records::originals())?.into_iter();
        let earlier = earlier.filter(|other| other.number < original.number && other.queued_after <= latest);
        let queued_after =
            earlier.map(|other| other.queued_after).fold(self.edge(grant).not_before, Time::max);
        let valid_for = Some(original.expires_at - original.queued_by).filter(|span| *span <= VALIDITY_MAX);
        original.expires_at = queued_after + valid_for.unwrap_or(Duration::ZERO);
        (original.queued_after, original.queued_by) = (Time(0), latest);
        self.records.put(&records::originals().id(&original.sent().id.0), original)
    }
}
