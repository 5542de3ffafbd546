//! Sending. A bundle is queued, gets a position on each edge, is submitted, accepted and at last settled.

mod dating;
mod listing;
mod outcomes;
mod place;
mod repeats;
mod settle;
mod submit;
mod watch;

use std::collections::BTreeSet;

use postern_seal::PayloadKey;
use postern_wire::limits::{CHUNK_BYTES, PAYLOAD_BYTES_MAX, RECIPIENTS_MAX, VALIDITY_MAX};
use postern_wire::{Hash, pb::Reason};

pub(crate) use outcomes::Untold;
pub(crate) use place::Unplaced;
pub(crate) use submit::Submitter;
pub(crate) use watch::Watcher;

use crate::book::Book;
use crate::records::{self, Addressee, CopyId, Original};
use crate::{Error, Outgoing, Result, Sent, State};

/// The records that each recipient's copy takes.
const COPY_BYTES: usize = 512;

impl Outgoing<'_> {
    pub(crate) fn check(&self) -> Result<()> {
        Err(if self.payload.len() > PAYLOAD_BYTES_MAX {
            Error::Limit(Reason::PayloadTooLarge)
        } else if self.to.len() > RECIPIENTS_MAX && self.names().len() > RECIPIENTS_MAX {
            Error::Limit(Reason::TooManyRecipients)
        } else if self.valid_for > VALIDITY_MAX {
            Error::Limit(Reason::ValidityTooLong)
        } else if self.valid_for.as_millis() == 0 {
            Error::BadInput("a bundle must be valid for at least a millisecond")
        } else if self.to.is_empty() || self.to.iter().any(String::is_empty) {
            Error::BadInput("a bundle needs a recipient's name")
        } else {
            return Ok(());
        })
    }

    /// In the order given, each once.
    fn names(&self) -> Vec<&str> {
        let mut seen = BTreeSet::new();
        self.to.iter().map(String::as_str).filter(|name| seen.insert(*name)).collect()
    }
}

impl Book {
    pub(crate) fn queue(&mut self, outgoing: &Outgoing) -> Result<Sent> {
        if self.cache.card.is_none() {
            return Err(Error::NotJoined);
        } else if self.is_revoked() {
            return Err(Error::Revoked);
        }
        let idempotency = outgoing.idempotency_key.map(|key| self.blind(key));
        let (key, body) = PayloadKey::seal(outgoing.payload, &mut self.entropy);
        if let Some(hash) = idempotency
            && let Some(bundle) = self.records.find(&records::idempotency().id(&hash.0))?
        {
            return self.repeat(bundle, outgoing, body.len());
        }
        let names = outgoing.names();
        if self.records.0.room()? < (body.len() + names.len() * COPY_BYTES) as u64 {
            return Err(Error::DiskFull);
        }

        self.cache.counters.sent += 1;
        let original = Original {
            number: self.cache.counters.sent,
            queued_after: self.clock.passed(self.now),
            queued_by: self.clock.latest(self.now),
            expires_at: self.clock.estimate(self.now) + outgoing.valid_for,
            body_bytes: body.len() as u32,
            body_hash: Hash::of(&[&body]),
            key: Some(*key.as_bytes()),
            recipients: names.len() as u16,
            queued: names.len() as u16,
            unsettled: names.len() as u16,
            idempotency,
        };
        let bundle = original.sent().id;
        self.records.put(&records::originals().id(&bundle.0), &original)?;
        for (index, chunk) in (0u32..).zip(body.chunks(CHUNK_BYTES)) {
            self.records.put(&records::bodies().id(&bundle.0).number(index), &body.slice_ref(chunk))?;
        }
        if let Some(hash) = idempotency {
            self.records.put(&records::idempotency().id(&hash.0), &bundle)?;
            self.records.put(&records::intents().id(&bundle.0), &outgoing.intent())?;
        }
        if !self.clock.can_date() {
            let undated = (self.clock.moment(self.now), outgoing.valid_for);
            self.records.put(&records::undated().id(&bundle.0), &undated)?;
        }
        for (index, name) in (0..).zip(names) {
            let copy = CopyId { bundle, index };
            self.records.put(&copy.key(), &Addressee { name: name.into(), state: State::Queued })?;
            self.place_or_wait(&original, copy, name)?;
        }
        Ok(original.sent())
    }

    fn original(&mut self, bundle: postern_wire::BundleId) -> Result<Original> {
        self.records.get(&records::originals().id(&bundle.0))
    }
}

impl CopyId {
    fn key(self) -> records::Key<Addressee> {
        records::addressees().id(&self.bundle.0).number(self.index)
    }
}

fn entry_key(grant: postern_wire::GrantId, seq: u64) -> records::Key<records::Entry> {
    records::entries().id(&grant.0).number(seq)
}

/// A relay streams what it holds even before it is accepted, so what has once left may have arrived.
fn expired(was_submitted: bool) -> State {
    if was_submitted { State::Unknown } else { State::Expired }
}
