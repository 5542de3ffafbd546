//! Keeps the payload and files of a bundle that could not be sent, for [resending](super::resend).
//!
//! A copy gets a row as it leaves the queue, unless relays have taken it whole. Its bundle is neither erased nor forgotten
//! while it has a row. The row goes when the application sends the copy again or discards it, or a receipt comes after all.
//! Many applications do neither, so a row also goes once it is old, or needs room and its outcome is confirmed.

use std::time::Duration;

use postern_names::name_key;
use postern_wire::BundleId;

use super::bundles::sent_bundle;
use super::queue::{COPY_BYTES, may_be_too_old};
use super::{Sender, copies, fate, outcomes};
use crate::records::{self, Caveat, CopyId, Key, SentBundle, SentCopy, SetAside, TakeBack};
use crate::transaction::Transaction;
use crate::{Error, Result, State};

/// Twice the largest file.
const KEPT_BYTES_MAX: u64 = 2 << 30;
/// Copying a bundle's files needs room, and must get it neither from that bundle nor from the next that is to go again.
const RESENDING_TIME_MAX: Duration = Duration::from_secs(3600);

/// For each change of a copy, before its files follow. Returns whether a row has gone.
pub(super) fn follow(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    [before, copy]: [&SentCopy; 2],
) -> Result<bool> {
    let is_with_relays = |it: &SentCopy| it.state.is_in_custody() && it.caveat != Some(Caveat::Lapsed);
    let is_done = matches!(copy.state, State::Delivered | State::Unopenable | State::Cancelled);
    if copy.state == before.state || is_with_relays(before) {
        Ok(false)
    } else if before.state != State::Queued {
        let has_row = is_done && s.tx.records.find(&key(sent.number, id))?.is_some();
        if has_row { remove(s.tx, sent.number, id).map(|()| true) } else { Ok(false) }
    } else if is_done
        || is_with_relays(copy)
        || copy.is_replaced
        || before.take_back.may_have_blocked()
        || s.directory.is_revoked()
    {
        Ok(false)
    } else {
        add(s.tx, sent, id).map(|()| false)
    }
}

pub(crate) fn add(tx: &mut Transaction, sent: &SentBundle, copy: CopyId) -> Result<()> {
    if tx.config.remember_sent.is_zero() || sent.key.is_none() {
        return Ok(());
    }
    let files = tx.records.all(&records::sent_files().id(&copy.bundle.0))?;
    let bytes = u64::from(sent.body_bytes) + files.iter().map(|it| it.listed.info.bytes).sum::<u64>();
    // A rescued device may not know the time.
    let at = tx.clock.counted(tx.now).max(sent.dates.queued_after);
    let row = SetAside { copy, number: sent.number, bytes, at, resending_since: None };
    tx.records.put(&key(sent.number, copy), &row)
}

/// Whoever removes a bundle's rows must then [let go](copies::let_go_of_set_aside) of it.
pub(super) fn remove(tx: &mut Transaction, number: u64, copy: CopyId) -> Result<()> {
    tx.records.delete(&key(number, copy))
}

fn key(number: u64, copy: CopyId) -> Key<SetAside> {
    records::set_aside().number(number).number(copy.index)
}

pub(super) fn rows_of(tx: &mut Transaction, sent: &SentBundle) -> Result<Vec<SetAside>> {
    tx.records.all(&records::set_aside().number(sent.number))
}

pub(super) fn is_kept(tx: &mut Transaction, sent: &SentBundle) -> Result<bool> {
    let rows = records::set_aside().number(sent.number);
    Ok(!tx.records.between(&rows, &rows, 1)?.is_empty())
}

pub(super) fn note_resending(tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
    let resending_since = Some(tx.clock.counted(tx.now));
    let mut rows = rows_of(tx, sent)?.into_iter();
    rows.try_for_each(|row| tx.records.put(&key(row.number, row.copy), &SetAside { resending_since, ..row }))
}

/// For the recipients in `to`, or all if that is empty.
pub(crate) fn discard(s: &mut Sender, id: BundleId, to: &[String]) -> Result<()> {
    let sent = s.tx.records.find(&records::sent_bundles().id(&id.0))?.ok_or(Error::NO_SUCH_BUNDLE)?;
    let mut rows = Vec::new();
    for row in rows_of(s.tx, &sent)? {
        let name = copies::get(s, row.copy)?.name;
        rows.extend((to.is_empty() || to.iter().any(|it| name_key(it) == name_key(&name))).then_some(row));
    }
    release(s, &rows)
}

/// A revoked device can send nothing again, and may be in a thief's hands.
pub(super) fn discard_all(s: &mut Sender) -> Result<()> {
    let rows = s.tx.records.all(&records::set_aside())?;
    rows.chunk_by(is_same_bundle).try_for_each(|rows| release(s, rows))
}

/// The rows are one bundle's.
fn release(s: &mut Sender, rows: &[SetAside]) -> Result<()> {
    let Some(first) = rows.first() else { return Ok(()) };
    rows.iter().try_for_each(|row| remove(s.tx, row.number, row.copy))?;
    let sent = sent_bundle(s.tx, first.copy.bundle)?;
    copies::let_go_of_set_aside(s, sent)
}

fn is_same_bundle(one: &SetAside, other: &SetAside) -> bool {
    one.number == other.number
}

pub(super) fn sweep(s: &mut Sender) -> Result<()> {
    let room = s.tx.records.0.room()?;
    trim(s, room.min(KEPT_BYTES_MAX), usize::MAX).map(drop)
}

/// Erases the oldest of those that may go, so that a few calls free much and none frees far more than is needed.
pub(crate) fn make_way(s: &mut Sender) -> Result<bool> {
    let bundles = s.tx.records.all(&records::set_aside())?.chunk_by(is_same_bundle).count();
    trim(s, 0, bundles.div_ceil(4))
}

/// Erases the old bundles, and then the first whose ends the application has confirmed, until the rest have so many
/// bytes at most, or `count_max` have gone. Returns whether any has gone.
fn trim(s: &mut Sender, bytes_max: u64, count_max: usize) -> Result<bool> {
    if s.tx.config.sets_aside {
        return Ok(false);
    }
    let (rows, passed) = (s.tx.records.all(&records::set_aside())?, s.passed());
    if rows.iter().any(|row| row.resending_since.is_some_and(|since| passed < since + RESENDING_TIME_MAX)) {
        return Ok(false);
    }
    let bytes_of = |rows: &[SetAside]| rows[0].bytes + (rows.len() * COPY_BYTES) as u64;
    let (mut bytes, mut erased) = (rows.chunk_by(is_same_bundle).map(bytes_of).sum::<u64>(), 0);
    for rows in rows.chunk_by(is_same_bundle) {
        let is_old = rows.iter().all(|row| row.at + s.tx.config.remember_sent <= passed);
        if is_old || bytes > bytes_max && erased < count_max && are_confirmed(s, rows)? {
            (bytes, erased) = (bytes - bytes_of(rows), erased + 1);
            release(s, rows)?;
        }
    }
    Ok(erased > 0)
}

fn are_confirmed(s: &mut Sender, rows: &[SetAside]) -> Result<bool> {
    for row in rows {
        let copy = copies::get(s, row.copy)?;
        if copy.is_open() || outcomes::is_unconfirmed(s.tx, row.copy.bundle, &copy.name)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Ends a copy that may be too old to send, and returns whether it did. It needs no header, and holds up later mail only
/// until the custodians have answered: a store that has lost its last writes does not know that it gave it a position.
pub(super) fn put_if_too_old(s: &mut Sender, id: CopyId) -> Result<bool> {
    let (sent, copy) = (sent_bundle(s.tx, id.bundle)?, copies::get(s, id)?);
    if !may_be_too_old(s.tx, &sent.dates) {
        return Ok(false);
    }
    let state = match fate::may_have_left(s, &sent, id, &copy) {
        None => return Ok(false),
        Some(true) => State::Unknown,
        Some(false) if copy.take_back != TakeBack::No => State::Cancelled,
        Some(false) => State::Expired,
    };
    copies::settle(s, id, |_| state).map(|()| true)
}
