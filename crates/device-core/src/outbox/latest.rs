//! The latest value wins: a bundle with a [key](crate::Draft::latest) replaces the earlier one that still waits in its line.
//!
//! So such a bundle takes no position while no link serves. A replaced copy stays in its line, ahead of its successor,
//! until two things are settled:
//!
//! - This store may be a backup, whose original has sent it. Any such copy of the device has used the edge's next
//!   number, so one question about that number decides the whole line. Without that proof the copy is *unknown*.
//! - A backup of this store may still hold it. So it gets a [mark](super::fate) while it is valid, and each waiting copy
//!   with a key asks for its own mark before it goes.

use postern_names::name_key;
use postern_wire::{GrantId, Hash};

use super::Sender;
use super::bundles::sent_bundle;
use super::copies::{change, settle};
use crate::records::{self, CopyId, Key, SentBundle, Stage, Subject, TakeBack, Topic, Waiting};
use crate::transaction::Transaction;
use crate::{Error, Result, State};

const KEY_CHARACTERS_MAX: usize = 64;

/// The key as it is stored, which tells nothing of the application's.
pub(super) fn blind(tx: &Transaction, key: &str) -> Result<[u8; 16]> {
    if key.trim().is_empty() {
        Err(Error::BadInput("the key for the latest value is blank; name the value, or give no key"))
    } else if key.chars().count() > KEY_CHARACTERS_MAX {
        Err(Error::BadInput("the key for the latest value has 64 characters at most"))
    } else {
        Ok(tx.me.blind(&format!("latest\0{key}")).first_half())
    }
}

fn row(key: [u8; 16], name: &str) -> Key<CopyId> {
    records::latest().id(&Hash::of(&[&key, name_key(name).as_bytes()]).first_half())
}

/// For a new copy that has joined its line.
pub(super) fn replace_earlier(s: &mut Sender, sent: &SentBundle, id: CopyId, name: &str) -> Result<()> {
    let Some(row) = sent.latest.map(|key| row(key, name)) else { return Ok(()) };
    let Some(earlier) = s.tx.records.find(&row)? else { return s.tx.records.put(&row, &id) };
    let rival = sent_bundle(s.tx, earlier.bundle)?;
    // A late joiner can get her copies of two orders in either order.
    if rival.number > sent.number {
        return Ok(());
    }
    s.tx.records.put(&row, &id)?;
    // Values that come faster than a round trip would otherwise replace each other for ever.
    let is_about_to_go =
        s.edges.has_link() && s.questions.is_open(Subject::new(Topic::Seek, &rival, earlier));
    if is_about_to_go {
        return Ok(());
    }
    change(s, earlier, |it| it.is_replaced = it.state == State::Queued && it.take_back == TakeBack::No)?;
    s.questions.close(Subject::new(Topic::Seek, &rival, earlier));
    s.lines.look_at_copy(name, rival.number);
    Ok(())
}

/// For a copy that has left its line.
pub(super) fn forget(tx: &mut Transaction, sent: &SentBundle, id: CopyId, name: &str) -> Result<()> {
    match sent.latest.map(|key| row(key, name)) {
        Some(row) if tx.records.find(&row)? == Some(id) => tx.records.delete(&row),
        _ => Ok(()),
    }
}

/// For the first replaced copy of a line: whether no other copy of this device has sent anything that waits there.
/// `None` until the custodians have answered.
pub(super) fn is_line_unsent(s: &mut Sender, sent: &SentBundle, id: CopyId, grant: GrantId) -> Option<bool> {
    // Nobody vouches while the authority is out, and later mail must not wait for that.
    if s.lines.has_stale_members {
        return Some(false);
    }
    let subject = Subject::new(Topic::Vouch, sent, id);
    let is_number_unused = s.questions.answer_for(subject, grant, false)?;
    Some(is_number_unused && s.questions.shows_other_copy(subject) == Some(false))
}

/// Ends a replaced copy that could have gone on that edge.
pub(super) fn end(
    s: &mut Sender,
    (sent, id): (&SentBundle, CopyId),
    (waiting, grant): (&Waiting, GrantId),
    is_line_unsent: bool,
) -> Result<()> {
    // The answer is about this edge alone.
    let word =
        if is_line_unsent && waiting.meant_for == Some(grant) { State::Superseded } else { State::Unknown };
    match sent.dates.latest_expiry() <= s.passed() {
        true => settle(s, id, |_| word),
        false => change(s, id, |it| it.stage = Stage::GivingUp(word)),
    }
}
