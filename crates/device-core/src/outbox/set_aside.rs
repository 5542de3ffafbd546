//! Bundles that may be too old to send, for a person to decide on.
//!
//! No copy of one has had a position, so each ends without a header, and holds up no later mail. The application
//! has the payload. The files stay here, for a new bundle to take.

use postern_wire::{BundleId, GrantId};

use super::bundles::sent_bundle;
use super::queue::may_be_too_old;
use super::{Sender, copies};
use crate::records::{self, CopyId, SetAside, Staged};
use crate::transaction::Transaction;
use crate::{Attachment, Result, Staging, State};

/// Returns whether it has ended the copy.
pub(super) fn put_if_too_old(s: &mut Sender, id: CopyId) -> Result<bool> {
    if !s.tx.config.sets_aside {
        return Ok(false);
    }
    let dates = sent_bundle(s.tx, id.bundle)?.dates;
    if !may_be_too_old(s.tx, &dates) {
        return Ok(false);
    }
    let is_taken_back = copies::get(s, id)?.take_back != records::TakeBack::No;
    if !is_taken_back {
        keep(s.tx, id.bundle)?;
    }
    copies::settle(s, id, |_| if is_taken_back { State::Cancelled } else { State::Expired }).map(|()| true)
}

/// A store that is never restored needs no custodian's word for that. It may lose its last writes, and a receipt for
/// the position then shows it. But a copy that had to wait for its position may have left under another.
pub(super) fn has_never_left(s: &mut Sender, id: CopyId, (grant, seq): (GrantId, u64)) -> Result<bool> {
    let is_unsubmitted = s.tx.config.sets_aside && seq > s.edges.get(grant).submitted;
    Ok(is_unsubmitted && copies::get(s, id).map(|it| it.state == State::Queued && !it.is_inherited)?)
}

fn keep(tx: &mut Transaction, bundle: BundleId) -> Result<()> {
    let (key, mut files) = (records::set_aside().id(&bundle.0), Vec::new());
    if tx.records.find(&key)?.is_some() {
        return Ok(());
    }
    for mut file in tx.records.all(&records::sent_files().id(&bundle.0))? {
        files.extend(file.staging.take().map(|staging| (staging, file.listed.clone())));
        tx.records.put(&records::sent_files().id(&bundle.0).number(file.index), &file)?;
    }
    tx.records.put(&key, &SetAside { bundle, files })
}

pub(crate) fn all(tx: &mut Transaction) -> Result<Vec<BundleId>> {
    Ok(tx.records.all(&records::set_aside())?.into_iter().map(|it| it.bundle).collect())
}

pub(crate) fn take(tx: &mut Transaction, bundle: BundleId) -> Result<Option<Vec<Attachment>>> {
    let key = records::set_aside().id(&bundle.0);
    let Some(SetAside { files, .. }) = tx.records.find(&key)? else { return Ok(None) };
    tx.records.delete(&key)?;
    let mut attachments = Vec::new();
    for (staging, listed) in files {
        let staged = Staged { staging, pieces: listed.info.pieces(), idle_since: None };
        tx.records.put(&records::staged_files().number(staging), &staged)?;
        attachments.push(Attachment { staging: Staging(staging), listed });
    }
    Ok(Some(attachments))
}
