//! Follows the copies that have a position: as relays accept them, and as their edge is held or ends.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{Envelope, GrantId, Time, pb};

use super::bundles::{forget, sent_bundle};
use super::copies::{self, change, or_unknown, settle};
use super::edges::{entries, entry_key, shrink};
use super::placing::{has_left, place_waiting};
use super::set_aside;
use super::{Sender, fate, files};
use crate::records::{self, Caveat, Entry, Recalled, Sending, Stage, Subject, Topic, Waiting};
use crate::{Result, State};

/// How long past its expiry a bundle waits for a receipt, at the least.
const RECEIPT_WAIT_MIN: Duration = Duration::from_secs(24 * 3600);

/// The envelope to submit for a position: its header alone, once the bundle has expired, is being cancelled,
/// or is an order that the edge no longer takes.
///
/// That is for good, so a directory that lags ends no order: it may have a grant's edition from before a joining.
pub(super) fn envelope_to_submit(s: &mut Sender, grant: GrantId, seq: u64) -> Result<Envelope> {
    let entry = s.tx.records.get(&entry_key(grant, seq))?;
    let (id, envelope) = (entry.copy, s.edges.mark_late(s.tx, s.directory, entry)?);
    let has_expired = envelope.header().expires_at <= s.passed();
    if envelope.wrapped_key().is_none() {
        return Ok(envelope);
    } else if has_expired {
        lapse(s, grant, seq)?;
    } else if !s.directory.lags() && has_left(s.tx, grant, envelope.header().mission)? {
        // Another copy of this process may have delivered it. The recipient will tell.
        change(s, id, |it| it.state = State::Unknown)?;
    } else if copies::get(s, id)?.is_withdrawn() {
        change(s, id, |it| it.has_left_bare = true)?;
    } else {
        return Ok(envelope);
    }
    Ok(envelope.shrunk())
}

/// For a position that has expired before it was accepted.
pub(super) fn lapse(s: &mut Sender, grant: GrantId, seq: u64) -> Result<()> {
    let id = s.tx.records.get(&entry_key(grant, seq))?.copy;
    if copies::get(s, id)?.state != State::Queued {
        Ok(())
    } else if s.tx.config.track_delivery {
        shrink(s.tx, grant, seq)?;
        change(s, id, |it| it.caveat = it.caveat.or(Some(Caveat::Lapsed)))
    } else {
        // Another copy of this process may have delivered it.
        change(s, id, |it| it.state = State::Unknown)
    }
}

/// The next position on the edge is stored, as all before it are.
pub(super) fn accept_next(s: &mut Sender, grant: GrantId) -> Result<()> {
    let Sending { settled, accepted, .. } = *s.edges.get(grant);
    let is_tracked = s.tx.config.track_delivery || settled < accepted;
    s.edges.accept_next(grant);
    let entry = Entry { envelope: Bytes::new(), ..s.tx.records.get(&entry_key(grant, accepted + 1))? };
    let accept = |state| if state == State::Queued { State::Accepted } else { state };
    if !is_tracked {
        return settle_entries(s, grant, &[entry], accept);
    } else if s.directory.is_held(grant) {
        s.readings.begin_ending(grant);
    }
    s.tx.records.put(&entry_key(grant, entry.seq), &entry)?;
    change(s, entry.copy, |it| it.state = accept(it.state))
}

pub(super) fn accept_unconfirmed(s: &mut Sender, grant: GrantId, seq: u64) -> Result<()> {
    tracing::debug!("stored by a relay without a fresh lease");
    let id = s.tx.records.get(&entry_key(grant, seq))?.copy;
    change(s, id, |it| it.caveat = it.caveat.or((it.state == State::Queued).then_some(Caveat::Unconfirmed)))
}

/// Signs that all ancestors of the position are accepted, if they are and it still awaits its receipt.
pub(crate) fn affirm(s: &mut Sender, asked: pb::Acceptance) -> Result<Option<pb::Acceptance>> {
    let Ok(grant) = GrantId::parse(&asked.grant) else { return Ok(None) };
    let is_true = asked.seq <= s.edges.get(grant).accepted + 1
        && s.tx.records.find(&entry_key(grant, asked.seq))?.is_some_and(|entry| entry.run == asked.run);
    Ok(is_true.then(|| asked.signed(s.tx.me.network, &s.tx.me.signing)))
}

/// A relay has refused the edge for good. What it has not accepted may yet go under a newer grant.
pub(super) fn recall(s: &mut Sender, grant: GrantId) -> Result<()> {
    let unaccepted = |s: &mut Sender| entries(s.tx, grant, s.edges.get(grant).accepted + 1..=u64::MAX);
    // What was called accepted ends with the edge.
    for entry in unaccepted(s)? {
        if copies::get(s, entry.copy)?.caveat == Some(Caveat::Unconfirmed) {
            (s.edges.get(grant).accepted..entry.seq).try_for_each(|_| accept_next(s, grant))?;
        }
    }
    let Sending { settled, accepted, submitted, .. } = *s.edges.get(grant);
    let mut awaits_receipts = settled < accepted;
    for Entry { copy: id, run, seq, lineage, .. } in unaccepted(s)? {
        let was_submitted = seq <= submitted;
        let recalled =
            (was_submitted || !s.edges.is_own_run(grant, run)).then_some(Recalled { run, seq, lineage });
        let waiting = Waiting { meant_for: Some(grant), was_submitted, recalled, ..Waiting::default() };
        change(s, id, |it| {
            it.stage = if it.state == State::Queued { Stage::Waiting(waiting) } else { Stage::Settled };
            awaits_receipts |= it.state == State::Queued && recalled.is_some();
        })?;
    }
    if awaits_receipts {
        s.readings.begin_ending(grant);
    }
    s.directory.recipient_of(grant).into_iter().for_each(|name| s.lines.look_at(name));
    s.edges.refuse(s.tx, grant)
}

/// The directory has moved on, with news of these edges.
pub(crate) fn follow_edges(s: &mut Sender, grants: &BTreeSet<GrantId>) -> Result<()> {
    let directory = s.directory;
    if directory.is_revoked() {
        // No relay tells a revoked device anything more.
        fate::stop_asking(s, Time(u64::MAX))?;
        set_aside::discard_all(s)?;
        s.lines.look_at_all();
    } else if !directory.lags() {
        s.lines.look_at_those_awaiting_checkpoint();
    }
    for &grant in grants {
        if s.edges.get(grant).settled < s.edges.get(grant).tip.seq && directory.has_ended(grant) {
            recall(s, grant)?;
            if directory.is_revoked() {
                s.readings.end_ending(grant);
                let all = entries(s.tx, grant, 0..=u64::MAX)?;
                settle_entries(s, grant, &all, or_unknown)?;
            }
        }
    }
    for name in grants.iter().filter_map(|grant| directory.recipient_of(*grant)) {
        // A grant can come ahead of the end of the one that it replaces, and what waits there must go first.
        for &grant in directory.grants_to(name) {
            if s.edges.unaccepted().contains(&grant) && s.edges.is_replaced(directory, grant) {
                recall(s, grant)?;
            }
        }
        s.lines.look_at(name);
    }
    for &grant in grants {
        let is_owed = s.edges.get(grant).settled < s.edges.get(grant).accepted;
        if is_owed && !directory.is_held(grant) {
            restate(s, grant, State::Accepted)?;
        } else if is_owed && !directory.is_revoked() {
            // The recipient may have read a bundle before the hold, so receipts go first.
            s.readings.begin_ending(grant);
        }
        if is_owed {
            s.tx.records.delete(&records::last_receipts().id(&grant.0))?;
        }
    }
    files::follow_edges(s, grants)?;
    s.questions.wake();
    place_waiting(s)
}

/// The edge's custodians have sent all the receipts that they have. A relay's refusal alone ends nothing that was
/// accepted: only the authority's word does.
pub(super) fn finish_ending(s: &mut Sender, grant: GrantId) -> Result<()> {
    s.readings.end_ending(grant);
    s.questions.wake();
    if !s.directory.has_ended(grant) {
        return if s.directory.is_held(grant) { restate(s, grant, State::Held) } else { Ok(()) };
    }
    for Entry { copy: id, .. } in entries(s.tx, grant, 0..=u64::MAX)? {
        if copies::get(s, id)?.state.is_in_custody() {
            s.questions.raise(Subject::new(Topic::Vouch, &sent_bundle(s.tx, id.bundle)?, id));
        }
    }
    settle_ended(s, grant)
}

/// Gives that state to each copy that relays keep on the edge.
fn restate(s: &mut Sender, grant: GrantId, state: State) -> Result<()> {
    entries(s.tx, grant, 0..=u64::MAX)?.into_iter().try_for_each(|entry| {
        change(s, entry.copy, |it| it.state = if it.state.is_in_custody() { state } else { it.state })
    })
}

/// Lets go of an ended edge's positions, up to the first that an answer or a late receipt may still decide.
pub(super) fn settle_ended(s: &mut Sender, grant: GrantId) -> Result<()> {
    while let Some(entry) = s.tx.records.find(&entry_key(grant, s.edges.get(grant).settled + 1))?
        && or_unknown(copies::get(s, entry.copy)?.state) != State::Unknown
    {
        settle_entries(s, grant, &[entry], |state| state)?;
    }
    Ok(())
}

/// They are the edge's oldest.
fn settle_entries(s: &mut Sender, grant: GrantId, oldest: &[Entry], word: fn(State) -> State) -> Result<()> {
    oldest.iter().try_for_each(|entry| settle(s, entry.copy, word))?;
    s.edges.let_go(s.tx, grant, oldest)
}

/// Forgets finished bundles, and stops waiting for receipts and answers that are long overdue.
pub(crate) fn sweep(s: &mut Sender) -> Result<()> {
    set_aside::sweep(s)?;
    let due = records::finished().number(s.passed().0);
    let finished = s.tx.records.between(&records::finished(), &due, usize::MAX)?;
    s.tx.records.delete_between(&records::finished(), &due)?;
    for bundle in finished {
        let sent = sent_bundle(s.tx, bundle)?;
        match set_aside::is_kept(s.tx, &sent)? {
            true => copies::forget_later(s, bundle)?,
            false => forget(s.tx, &sent)?,
        }
    }
    s.outcomes.sweep(s.tx)?;
    let expired_by = s.passed().before(s.tx.config.remember_sent.max(RECEIPT_WAIT_MIN));
    fate::stop_asking(s, expired_by)?;
    files::sweep(s, expired_by)?;
    for grant in s.edges.those(|it| it.settled < it.accepted) {
        while let Sending { settled, accepted, .. } = *s.edges.get(grant)
            && settled < accepted
            && let entry = s.tx.records.get(&entry_key(grant, settled + 1))?
            && sent_bundle(s.tx, entry.copy.bundle)?.dates.expires_at <= expired_by
        {
            settle_entries(s, grant, &[entry], or_unknown)?;
        }
    }
    Ok(())
}
