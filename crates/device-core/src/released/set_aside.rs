//! Bundles that the web app of release 0.6.0 set aside. Only their files are here, since the app has each payload.

use postern_wire::BundleId;
use serde::Deserialize;

use crate::files::listing::Listed;
use crate::records::{self, Key, Staged};
use crate::transaction::Transaction;
use crate::{Attachment, Result, Staging};

#[derive(Deserialize)]
struct SetAside {
    bundle: BundleId,
    /// Each with the number under which its pieces are still stored.
    files: Vec<(u64, Listed)>,
}

/// By bundle.
fn table() -> Key<SetAside> {
    Key::of(b"/z")
}

pub(crate) fn all(tx: &mut Transaction) -> Result<Vec<BundleId>> {
    Ok(tx.records.all(&table())?.into_iter().map(|it| it.bundle).collect())
}

pub(crate) fn take(tx: &mut Transaction, bundle: BundleId) -> Result<Option<Vec<Attachment>>> {
    let key = table().id(&bundle.0);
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
