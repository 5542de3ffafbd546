//! Takes a file into the store over many transactions, so that the one which queues its bundle is short.

use std::time::Duration;

use postern_wire::BundleId;

use crate::records::{self, SentFile, Staged};
use crate::store::Parked;
use crate::transaction::Transaction;
use crate::{Attacher, Attachment, Error, Result, SealedPiece, Staging};

/// A file that has neither grown nor been [kept](keep) for this long has been forgotten.
const IDLE_TIME_MAX: Duration = Duration::from_secs(600);
const GONE: Error =
    Error::BadInput("the file is not whole in the store, or has been sent or discarded; attach it again");

pub(crate) fn park_piece(
    tx: &mut Transaction,
    SealedPiece { staging, seq, piece }: &SealedPiece,
) -> Result<(Staging, u32, Parked)> {
    if tx.records.0.room()? < 2 * piece.body.len() as u64 {
        return Err(Error::DiskFull);
    }
    Ok((*staging, *seq, tx.records.park(piece)?))
}

pub(crate) fn store_piece(
    tx: &mut Transaction,
    (staging, seq, piece): &(Staging, u32, Parked),
) -> Result<()> {
    let key = records::staged_files().number(staging.0);
    if tx.records.find(&key)?.map_or(0, |it| it.pieces) + 1 != *seq {
        return Err(GONE);
    }
    tx.records.put_parked(&records::sealed_pieces().number(staging.0).number(*seq), piece)?;
    tx.records.put(&key, &Staged { staging: staging.0, pieces: *seq, idle_since: None })
}

pub(crate) fn keep(tx: &mut Transaction, Staging(staging): Staging) -> Result<()> {
    let key = records::staged_files().number(staging);
    let idle = tx.records.find(&key)?.filter(|it| it.idle_since.is_some());
    idle.map_or(Ok(()), |staged| tx.records.put(&key, &Staged { idle_since: None, ..staged }))
}

/// It does nothing to a file that a bundle lists.
pub(crate) fn discard(tx: &mut Transaction, Staging(staging): Staging) -> Result<()> {
    take(tx, staging)?.map_or(Ok(()), |_| erase_pieces(tx, staging))
}

/// Those that have files which no bundle lists. It reads one record for each.
pub(crate) fn attachers(tx: &mut Transaction) -> Result<Vec<Attacher>> {
    let (all, mut attachers, mut next) = (records::staged_files, Vec::new(), Some(0));
    while let Some(first) = next
        && let Some(staged) = tx.records.between(&all().number(first), &all(), 1)?.pop()
    {
        let attacher = Attacher::of(staged.staging);
        attachers.push(attacher);
        next = attacher.stagings().end().checked_add(1);
    }
    Ok(attachers)
}

pub(crate) fn discard_all(tx: &mut Transaction, attacher: Attacher) -> Result<()> {
    let (all, (first, last)) = (records::staged_files, attacher.stagings().into_inner());
    let files = tx.records.between(&all().number(first), &all().number(last), usize::MAX)?;
    files.into_iter().try_for_each(|it| discard(tx, Staging(it.staging)))
}

pub(in crate::outbox) fn give_to(tx: &mut Transaction, bundle: BundleId, files: &[Attachment]) -> Result<()> {
    super::orphans::outdate_backups(tx)?;
    for (index, file @ Attachment { staging, listed }) in (0..).zip(files) {
        let staging = (!file.is_lost()).then_some(staging.0);
        if let Some(staging) = staging {
            take(tx, staging)?.filter(|it| it.pieces == listed.info.pieces()).ok_or(GONE)?;
        }
        let file = SentFile { bundle, index, listed: listed.clone(), staging, has_left: false };
        tx.records.put(&records::sent_files().id(&bundle.0).number(index), &file)?;
    }
    Ok(())
}

fn take(tx: &mut Transaction, staging: u64) -> Result<Option<Staged>> {
    let key = records::staged_files().number(staging);
    let staged = tx.records.find(&key)?;
    staged.iter().try_for_each(|_| tx.records.delete(&key)).map(|()| staged)
}

pub(super) fn erase_pieces(tx: &mut Transaction, staging: u64) -> Result<()> {
    tx.needs_scrub = true;
    tx.records.delete(&records::sealed_pieces().number(staging))
}

pub(super) fn sweep(tx: &mut Transaction) -> Result<()> {
    let passed = tx.clock.passed(tx.now);
    for staged in tx.records.all(&records::staged_files())? {
        let key = records::staged_files().number(staged.staging);
        match staged.idle_since {
            None => tx.records.put(&key, &Staged { idle_since: Some(passed), ..staged })?,
            Some(since) if since + IDLE_TIME_MAX <= passed => discard(tx, Staging(staged.staging))?,
            Some(_) => {}
        }
    }
    Ok(())
}
