//! Seals a new bundle and stores it.

use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{Hash, MissionTag};

use super::Outbox;
use super::dating::fix_signed_time;
use super::names::recipients;
use super::repeats::repeat;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, SentBundle};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Result, Sent, State};

/// The records that each recipient's copy takes.
const COPY_BYTES: usize = 1_024;

impl Outbox {
    pub(crate) fn queue(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outgoing: &Outgoing,
        mission: Option<MissionTag>,
    ) -> Result<Sent> {
        if !directory.has_joined() {
            return Err(Error::NotJoined);
        } else if directory.is_revoked() {
            return Err(Error::Revoked);
        }
        let idempotency = outgoing.idempotency_key.map(|key| tx.me.blind(key));
        if let Some(hash) = idempotency
            && let Some(bundle) = tx.records.find(&records::idempotency().id(&hash.0))?
        {
            return repeat(tx, bundle, outgoing);
        }
        let (key, body) = outgoing.seal(tx)?;
        let names = recipients(directory, outgoing.to);
        if tx.records.0.room()? < (body.len() + names.len() * COPY_BYTES) as u64 {
            return Err(Error::DiskFull);
        }

        tx.counters.sent += 1;
        let sent = SentBundle {
            number: tx.counters.sent,
            queued_after: tx.clock.passed(tx.now),
            queued_by: tx.clock.latest(tx.now),
            expires_at: tx.clock.counted(tx.now) + outgoing.valid_for,
            body_bytes: body.len() as u32,
            body_hash: Hash::of(&[&body]),
            key: Some(*key.as_bytes()),
            recipients: names.len() as u16,
            queued: names.len() as u16,
            unsettled: names.len() as u16,
            idempotency,
            commits_to_key: true,
        };
        let bundle = sent.summary().id;
        tx.records.file_under(bundle, sent.number)?;
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
        for (index, chunk) in (0u32..).zip(body.chunks(CHUNK_BYTES)) {
            tx.records.put(&records::bodies().id(&bundle.0).number(index), &body.slice_ref(chunk))?;
        }
        if let Some(hash) = idempotency {
            tx.records.put(&records::idempotency().id(&hash.0), &bundle)?;
            tx.records.put(&records::intents().id(&bundle.0), &outgoing.intent())?;
        }
        if let Some(mission) = mission {
            self.begin_order(tx, sent.summary(), mission)?;
        }
        if tx.clock.can_date() {
            fix_signed_time(tx, &sent)?;
        } else {
            let undated = (tx.clock.moment(tx.now), outgoing.valid_for);
            tx.records.put(&records::undated().id(&bundle.0), &undated)?;
        }
        self.begin_attempt(tx, &sent)?;
        for (index, name) in (0..).zip(names) {
            let copy = CopyId { bundle, index };
            tx.records.put(&copy.key(), &Addressee { name: name.into(), state: State::Queued })?;
            self.place_or_wait(tx, directory, &sent, copy, name)?;
        }
        Ok(sent.summary())
    }
}
