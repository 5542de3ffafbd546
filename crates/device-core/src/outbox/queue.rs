//! Seals a new bundle and stores it.

use bytes::Bytes;
use postern_seal::PayloadKey;
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{BundleId, MissionTag};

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

/// Refusing on the primary too shows the mistake on an ordinary day, and not in the middle of a takeover.
const NEEDS_TICKET: Error = Error::BadInput(
    "with failover on, a standby could not know an idempotency key: get a ticket from `prepare`, record it, and send \
     from that",
);

impl Outbox {
    pub(crate) fn queue(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outgoing: &Outgoing,
        mission: Option<MissionTag>,
    ) -> Result<Sent> {
        check_sender(directory)?;
        let idempotency = outgoing.idempotency_key.map(|key| tx.me.blind(key));
        if let Some(hash) = idempotency
            && let Some(bundle) = tx.records.find(&records::idempotency().id(&hash.0))?
        {
            return repeat(tx, bundle, outgoing);
        } else if idempotency.is_some() && tx.settings.failover {
            return Err(NEEDS_TICKET);
        }
        let (key, body) = PayloadKey::seal(outgoing.payload, &mut tx.entropy);
        let (names, expires_at) =
            (recipients(directory, outgoing.to), tx.clock.counted(tx.now) + outgoing.valid_for);
        let sent = SentBundle {
            queued_after: tx.clock.passed(tx.now),
            queued_by: tx.clock.latest(tx.now),
            idempotency,
            ..SentBundle::new(tx.counters.sent + 1, expires_at, &key, &body, names.len() as u16)
        };
        let bundle = store_bundle(tx, &sent, &body)?;
        if let Some(hash) = idempotency {
            tx.records.put(&records::idempotency().id(&hash.0), &bundle)?;
            tx.records.put(&records::intents().id(&bundle.0), &outgoing.intent())?;
        }
        if let Some(mission) = mission {
            tx.records.put(&records::order_missions().id(&bundle.0), &mission)?;
            self.await_directory(tx, sent.summary())?;
        }
        if tx.clock.can_date() {
            fix_signed_time(tx, &sent)?;
        } else {
            let undated = (tx.clock.moment(tx.now), outgoing.valid_for);
            tx.records.put(&records::undated().id(&bundle.0), &undated)?;
        }
        for (index, name) in (0..).zip(names) {
            let copy = CopyId { bundle, index };
            tx.records.put(&copy.key(), &Addressee { name: name.into(), state: State::Queued })?;
            self.place_or_wait(tx, directory, &sent, copy, name)?;
        }
        Ok(sent.summary())
    }
}

pub(super) fn check_sender(directory: &Directory) -> Result<()> {
    match directory.has_joined() {
        false => Err(Error::NotJoined),
        true if directory.is_revoked() => Err(Error::Revoked),
        true => Ok(()),
    }
}

pub(super) fn store_bundle(tx: &mut Transaction, sent: &SentBundle, body: &Bytes) -> Result<BundleId> {
    if tx.records.0.room()? < (body.len() + usize::from(sent.recipients) * COPY_BYTES) as u64 {
        return Err(Error::DiskFull);
    }
    let bundle = sent.summary().id;
    tx.counters.sent = sent.number;
    tx.records.file_under(bundle, sent.number)?;
    tx.records.put(&records::sent_bundles().id(&bundle.0), sent)?;
    for (index, chunk) in (0u32..).zip(body.chunks(CHUNK_BYTES)) {
        tx.records.put(&records::bodies().id(&bundle.0).number(index), &body.slice_ref(chunk))?;
    }
    Ok(bundle)
}
