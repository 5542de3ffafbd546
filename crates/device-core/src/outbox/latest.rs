//! The latest value wins: a bundle with a [key](crate::Draft::latest) replaces the earlier one that still waits in its line.
//!
//! So such a bundle takes no position while no link serves. A replaced copy stays in its line, ahead of its successor,
//! until two things are settled:
//!
//! - This store may be a backup, whose original has sent it. Any such copy of the device has used the edge's next
//!   number, so one question about that number decides the whole line. Without that proof the copy is *unknown*.
//!   The question comes before any position for a bundle that the other copy may have left out.
//! - A backup of this store may still hold it. So it gets a [mark](super::fate) while it is valid, and each waiting copy
//!   with a key asks for its own mark before it goes.

use postern_names::name_key;
use postern_wire::{GrantId, Hash};

use super::Sender;
use super::bundles::sent_bundle;
use super::copies::{change, settle};
use crate::records::{self, CopyId, Key, SentBundle, SentCopy, Stage, Subject, TakeBack, Topic, Waiting};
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

fn replaced_in(name: &str) -> Key<(u64, CopyId)> {
    records::replaced().id(&Hash::of(&[name_key(name).as_bytes()]).first_half())
}

/// For each change of a copy.
pub(super) fn follow(
    tx: &mut Transaction,
    sent: &SentBundle,
    id: CopyId,
    [before, copy]: [&SentCopy; 2],
) -> Result<()> {
    let row = || replaced_in(&copy.name).number(sent.number);
    match [before, copy].map(SentCopy::gives_way) {
        [false, true] => tx.records.put(&row(), &(sent.number, id)),
        [true, false] => tx.records.delete(&row()),
        _ => Ok(()),
    }
}

/// The custodians' word on a line. It holds only for the pass that it begins, since this store may be backed up afterwards.
#[derive(Clone, Copy)]
pub(super) struct Proof {
    grant: GrantId,
    /// No other copy of this device has sent a bundle with a higher number from that line.
    unsent_after: u64,
}

impl Proof {
    const NONE: Self = Self { grant: GrantId([0; _]), unsent_after: u64::MAX };

    pub(super) fn new(tx: &mut Transaction, grant: GrantId, is_number_unused: bool) -> Result<Self> {
        let unsent_after = tx.records.find(&records::unsure_count().id(&grant.0))?.unwrap_or(0);
        Ok(if is_number_unused { Self { grant, unsent_after } } else { Self::NONE })
    }
}

/// Returns `None` if the line has replaced copies, and the custodians have yet to answer for them.
pub(super) fn proof_for(
    s: &mut Sender,
    name: &str,
    grant: GrantId,
    known: Option<Proof>,
) -> Result<Option<Proof>> {
    // Nobody vouches while the authority is out, and later mail must not wait for that.
    if known.is_some() || s.lines.has_stale_members {
        return Ok(known.or(Some(Proof::NONE)));
    }
    let Some((number, copy)) = s.tx.records.between(&replaced_in(name), &replaced_in(name), 1)?.pop() else {
        return Ok(Some(Proof::NONE));
    };
    s.questions.answer_for(Subject { topic: Topic::Line, number, copy }, grant, false);
    Ok(None)
}

/// For a position whose bundle another copy of this device may have left out. That copy would have given this number to one
/// of the bundles that wait now, so the next number no longer proves anything of them.
pub(super) fn note_unsure_count(tx: &mut Transaction, grant: GrantId) -> Result<()> {
    let newest = tx.counters.sent;
    tx.records.put(&records::unsure_count().id(&grant.0), &newest)
}

/// Ends a replaced copy.
pub(super) fn end(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    waiting: &Waiting,
    proof: Proof,
) -> Result<()> {
    // The copy that a backup was taken from may have given it a position, and a newer backup would send it from there.
    let is_restored = sent.dates.queued_after < s.tx.copied_at()?;
    let is_unsent =
        waiting.meant_for == Some(proof.grant) && sent.number > proof.unsent_after && !is_restored;
    let word = if is_unsent { State::Superseded } else { State::Unknown };
    match sent.dates.latest_expiry() <= s.passed() {
        true => settle(s, id, |_| word),
        false => change(s, id, |it| it.stage = Stage::GivingUp(word)),
    }
}
