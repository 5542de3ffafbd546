//! Keeps the chunks of long bodies in the store, so that a download resumes after a restart.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{CHUNK_BYTES, PARTIALS_MAX, PIECE_BYTES};
use postern_wire::{BootTime, BundleId, GrantId, Header, Time, chunk_count, pb};

use crate::records::{self, Key, Partial};
use crate::transaction::Transaction;
use crate::{Error, Result};

/// How much of a download a killed process has to fetch again.
const UNSAVED_TIME_MAX: Duration = Duration::from_secs(1);
/// Memory for a file's whole piece is taken at once, and that for a longer body as it comes.
const RESERVED_BYTES_MAX: usize = PIECE_BYTES + CHUNK_BYTES;

pub(super) enum Progress {
    Continues,
    /// A chunk is missing or has the wrong length.
    Broken,
    Complete(Bytes),
}

/// The chunks that follow the stored ones. On a fast link a whole body comes before any is written.
struct Unsaved {
    first: u32,
    chunks: Vec<u8>,
    expires_at: Time,
    body_bytes: u32,
    save_at: BootTime,
}

/// By grant and bundle.
#[derive(Default)]
pub(super) struct Downloads {
    unsaved: BTreeMap<(GrantId, BundleId), Unsaved>,
}

impl Downloads {
    pub(super) fn partials(&mut self, tx: &mut Transaction) -> Result<Vec<pb::Partial>> {
        self.save_chunks(tx, true)?;
        let partials = tx.records.all(&records::partials())?.into_iter().take(PARTIALS_MAX);
        Ok(partials
            .map(|(_, partial)| pb::Partial { bundle: partial.bundle.to_bytes(), chunks: partial.chunks })
            .collect())
    }

    /// The room that the rest of each body needs whose first chunks are stored.
    pub(super) fn begun(tx: &mut Transaction) -> Result<BTreeMap<GrantId, u64>> {
        let partials = tx.records.all(&records::partials())?.into_iter();
        Ok(partials
            .map(|(grant, partial)| (grant, room_for_rest(partial.body_bytes, partial.chunks)))
            .collect())
    }

    /// The room that a body needs besides what it has.
    pub(super) fn room_needed(tx: &mut Transaction, header: &Header) -> Result<u64> {
        if chunk_count(header.body_bytes) <= 1 {
            return Ok(header.body_bytes.into());
        }
        let partial = tx.records.find(&partial_key(header.grant, header.bundle()))?;
        Ok(room_for_rest(header.body_bytes, partial.map_or(0, |(_, partial)| partial.chunks)))
    }

    pub(super) fn take_chunk(
        &mut self,
        tx: &mut Transaction,
        header: &Header,
        index: u32,
        data: &[u8],
    ) -> Result<Progress> {
        let (grant, bundle) = (header.grant, header.bundle());
        let unsaved = match self.unsaved.entry((grant, bundle)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Unsaved {
                first: tx.records.find(&partial_key(grant, bundle))?.map_or(0, |(_, partial)| partial.chunks),
                chunks: Vec::with_capacity(RESERVED_BYTES_MAX.min(header.body_bytes as usize)),
                expires_at: header.expires_at,
                body_bytes: header.body_bytes,
                save_at: tx.now + UNSAVED_TIME_MAX,
            }),
        };
        let have = unsaved.first + (unsaved.chunks.len() / CHUNK_BYTES) as u32;
        if index < have {
            return Ok(Progress::Continues);
        }
        let left = (header.body_bytes as usize).saturating_sub(have as usize * CHUNK_BYTES);
        if index > have || data.len() != left.min(CHUNK_BYTES) {
            return Ok(Progress::Broken);
        }
        unsaved.chunks.extend_from_slice(data);
        if index + 1 < chunk_count(header.body_bytes) {
            return Ok(Progress::Continues);
        }
        let mut body = match tx.records.all(&chunks_key(grant, bundle)) {
            Err(Error::Damaged(_)) => return self.drop_partial(tx, grant, bundle).map(|()| Progress::Broken),
            saved => saved?,
        };
        body.push(std::mem::take(&mut unsaved.chunks).into());
        self.drop_partial(tx, grant, bundle)?;
        Ok(Progress::Complete(if let [whole] = &body[..] { whole.clone() } else { body.concat().into() }))
    }

    /// Writes `all` chunks, or those that are due. Returns when the next are.
    pub(super) fn save_chunks(&mut self, tx: &mut Transaction, all: bool) -> Result<Option<BootTime>> {
        let due = self.unsaved.extract_if(.., |_, unsaved| all || unsaved.save_at <= tx.now);
        for ((grant, bundle), Unsaved { first, chunks, expires_at, body_bytes, .. }) in due {
            for (index, chunk) in (first..).zip(chunks.chunks(CHUNK_BYTES)) {
                tx.records.put(&chunks_key(grant, bundle).number(index), &Bytes::copy_from_slice(chunk))?;
            }
            let chunks = first + (chunks.len() / CHUNK_BYTES) as u32;
            let partial = Partial { bundle, chunks, expires_at, body_bytes };
            // The log would count against the room for the rest.
            tx.needs_scrub = true;
            tx.records.put(&partial_key(grant, bundle), &(grant, partial))?;
        }
        Ok(self.unsaved.values().map(|unsaved| unsaved.save_at).min())
    }

    pub(super) fn drop_partial(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        bundle: BundleId,
    ) -> Result<()> {
        self.unsaved.remove(&(grant, bundle));
        tx.records.delete(&partial_key(grant, bundle))?;
        tx.records.delete(&chunks_key(grant, bundle))
    }
}

/// Room is for a value in both the log and the file. The whole body will go through the log, and take over the pages of
/// its chunks in the file.
fn room_for_rest(body_bytes: u32, chunks: u32) -> u64 {
    u64::from(body_bytes).saturating_sub(u64::from(chunks) * CHUNK_BYTES as u64 / 2)
}

fn partial_key(grant: GrantId, bundle: BundleId) -> Key<(GrantId, Partial)> {
    records::partials().id(&grant.0).id(&bundle.0)
}

fn chunks_key(grant: GrantId, bundle: BundleId) -> Key<Bytes> {
    records::downloads().id(&grant.0).id(&bundle.0)
}
