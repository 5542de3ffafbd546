//! The one place where a copy's record changes. Whatever follows from its state follows here: what the application
//! hears, its place in line, the questions about it, and when its bundle can be erased.

use std::mem::discriminant;

use postern_wire::BundleId;

use super::bundles::{forget, save, sent_bundle};
use super::queue::{awaits_joiners, close_to_joiners};
use super::{Sender, edges, files, latest, set_aside};
use crate::records::{
    self, Basis, Caveat, CopyId, InLine, SentBundle, SentCopy, Stage, Subject, TakeBack, Topic,
};
use crate::{Delivery, Event, Result, State};

/// The bundle counts it already.
pub(crate) fn add(s: &mut Sender, sent: &SentBundle, id: CopyId, copy: &SentCopy) -> Result<()> {
    write(s, sent, id, &SentCopy::new("", State::Unknown, Stage::Settled), copy)?;
    match copy.stage {
        Stage::Waiting(_) => latest::replace_earlier(s, sent, id, &copy.name),
        _ => Ok(()),
    }
}

pub(super) fn get(s: &mut Sender, id: CopyId) -> Result<SentCopy> {
    s.tx.records.get(&id.key())
}

/// Another process may have had its bundle forgotten.
pub(super) fn find(s: &mut Sender, id: CopyId) -> Result<Option<SentCopy>> {
    s.tx.records.find(&id.key())
}

/// Nothing will be sent or asked for the copy any more. `word` has its state so far.
pub(super) fn settle(s: &mut Sender, id: CopyId, word: impl FnOnce(State) -> State) -> Result<()> {
    change(s, id, |copy| (copy.state, copy.stage) = (word(copy.state), Stage::Settled))
}

/// For when nothing more may be heard of a copy.
pub(super) fn or_unknown(state: State) -> State {
    if state.is_in_custody() { State::Unknown } else { state }
}

pub(super) fn change(s: &mut Sender, id: CopyId, edit: impl FnOnce(&mut SentCopy)) -> Result<()> {
    let before = get(s, id)?;
    let mut copy = before.clone();
    edit(&mut copy);
    if copy == before {
        return Ok(());
    }
    let mut sent = sent_bundle(s.tx, id.bundle)?;
    if copy.state != before.state {
        follow_state(&sent, &mut copy);
    }
    let is_released = set_aside::follow(s, &sent, id, [&before, &copy])?;
    write(s, &sent, id, &before, &copy)?;
    tell(s, id, &before, &copy)?;
    let has_left_queue = before.state == State::Queued && copy.state != State::Queued;
    if let Stage::Placed { grant, seq, .. } = copy.stage {
        // Its sender is told at once, since the edge may never open again. The header fills the position if it does.
        if has_left_queue && !copy.state.is_in_custody() {
            edges::shrink(s.tx, grant, seq)?;
        }
        if copy.is_withdrawn() && !before.is_withdrawn() && !copy.state.is_in_custody() {
            s.edges.note_withdrawal();
        }
    }
    let has_settled = before.stage != Stage::Settled && copy.stage == Stage::Settled;
    sent.queued -= u32::from(has_left_queue);
    sent.unsettled -= u32::from(has_settled);
    match (has_left_queue || has_settled, is_released) {
        (true, _) => let_go(s, sent),
        (false, true) => let_go_of_set_aside(s, sent),
        (false, false) => Ok(()),
    }
}

/// Saves the bundle's counts, and erases what no copy needs any more.
pub(super) fn let_go(s: &mut Sender, mut sent: SentBundle) -> Result<()> {
    if awaits_joiners(s, &sent) {
        return save(s.tx, &sent);
    }
    erase_unless_needed(s, &mut sent)?;
    if sent.unsettled == 0 {
        if s.tx.config.remember_sent.is_zero() && sent.key.is_none() {
            return forget(s.tx, &sent);
        }
        forget_later(s, sent.id())?;
    }
    save(s.tx, &sent)
}

/// For a bundle of which fewer copies are set aside than before.
pub(super) fn let_go_of_set_aside(s: &mut Sender, mut sent: SentBundle) -> Result<()> {
    if !awaits_joiners(s, &sent) {
        erase_unless_needed(s, &mut sent)?;
    }
    save(s.tx, &sent)
}

fn erase_unless_needed(s: &mut Sender, sent: &mut SentBundle) -> Result<()> {
    if sent.queued > 0 || sent.key.is_none() {
        return Ok(());
    } else if s.lines.is_unaddressed(sent.number) {
        close_to_joiners(s, sent)?;
    }
    if set_aside::is_kept(s.tx, sent)? {
        return Ok(());
    }
    (sent.key, s.tx.needs_scrub) = (None, true);
    s.tx.records.delete(&records::bodies().id(&sent.id().0))?;
    files::erase_unneeded(s, sent)
}

pub(super) fn forget_later(s: &mut Sender, bundle: BundleId) -> Result<()> {
    let until = s.tx.clock.counted(s.tx.now) + s.tx.config.remember_sent;
    s.tx.records.put(&records::finished().number(until.0).id(&bundle.0), &bundle)
}

/// Weakens a word that the custodians cannot back, and drops what the new state makes pointless.
fn follow_state(sent: &SentBundle, copy: &mut SentCopy) {
    use State::*;
    // Its true expiry may be later, and so may the one that the phone that was backed up has given it.
    let is_unsure = sent.dates.is_unsure() && sent.dates.basis != Basis::Deadline;
    let may_be_valid = copy.state == Expired && sent.dates.may_differ() && (copy.is_inherited || is_unsure);
    // No relay has had it whole in time, and no backup gives it a later expiry.
    let is_unsent = is_unsure && copy.caveat == Some(Caveat::Lapsed) && sent.least_expiry.is_none();
    let is_missed = matches!(copy.state, Expired | NotMember | Withheld | RecipientReplaced);
    if is_missed && copy.is_unvouchable {
        copy.state = Unknown;
    } else if may_be_valid {
        copy.state = if is_unsent { InDoubt } else { Unknown };
    }
    copy.caveat.take_if(|caveat| *caveat == Caveat::Unconfirmed);
    if copy.take_back.is_pending() && !copy.is_open() && !matches!(copy.state, Unknown | InDoubt) {
        copy.take_back = TakeBack::No;
    }
}

fn tell(s: &mut Sender, id: CopyId, before: &SentCopy, copy: &SentCopy) -> Result<()> {
    if copy.shown() == before.shown() {
        return Ok(());
    }
    let delivery = Delivery { id: id.bundle, to: copy.name.clone(), state: copy.shown() };
    if delivery.state != State::Accepted {
        return s.outcomes.tell(s.tx, delivery);
    } else if before.state == State::Held {
        s.outcomes.confirm(s.tx, &Delivery { state: State::Held, ..delivery.clone() })?;
    }
    s.tx.emit(Event::Delivery(delivery));
    Ok(())
}

/// Stores the record, and keeps every list and count of copies true to it.
fn write(s: &mut Sender, sent: &SentBundle, id: CopyId, before: &SentCopy, copy: &SentCopy) -> Result<()> {
    s.tx.records.put(&id.key(), copy)?;
    files::follow_bundle(s, sent, id, [before, copy])?;
    latest::follow(s.tx, sent, id, [before, copy])?;
    let recount = |count: &mut u64, counts: fn(&SentCopy) -> bool| {
        *count = (*count + u64::from(counts(copy))).saturating_sub(counts(before).into());
    };
    recount(&mut s.tx.counters.queued, |it| it.state == State::Queued);
    recount(&mut s.tx.counters.unconfirmed, |it| it.caveat == Some(Caveat::Unconfirmed));
    if matches!(copy.stage, Stage::Placed { .. }) && copy.is_open() {
        s.edges.expect_expiry(s.tx, sent.dates.expires_at)?;
    }
    match [before, copy].map(|it| in_line(sent, id, it)) {
        [old, Some(new)] if old.as_ref() != Some(&new) => s.lines.add(s.tx, &new, sent.dates.expires_at)?,
        [Some(old), None] => {
            s.lines.remove(s.tx, &old)?;
            latest::forget(s.tx, sent, id, &copy.name)?;
        }
        _ => {}
    }
    let subject = |topic| Subject::new(topic, sent, id);
    let [old, new] = [before, copy].map(stored_topics);
    for topic in old.into_iter().flatten().filter(|it| !new.contains(&Some(*it))) {
        s.questions.erase(s.tx, subject(topic))?;
    }
    if discriminant(&before.stage) != discriminant(&copy.stage) || before.is_open() && !copy.is_open() {
        let found = [Topic::Seek, Topic::SeekJoiners, Topic::MarkPassed, Topic::Vouch, Topic::Overdue];
        found.into_iter().for_each(|topic| s.questions.close(subject(topic)));
    }
    // Others may wait for the answer to its question.
    if !copy.gives_way() && s.questions.is_open(subject(Topic::Line)) {
        s.questions.close(subject(Topic::Line));
        s.lines.look_at(&copy.name);
    }
    let mut raised = new.into_iter().flatten().filter(|it| !old.contains(&Some(*it)));
    raised.try_for_each(|topic| s.questions.store(s.tx, subject(topic)))
}

fn in_line(sent: &SentBundle, copy: CopyId, SentCopy { name, stage, .. }: &SentCopy) -> Option<InLine> {
    let Stage::Waiting(waiting) = stage else { return None };
    let (parked_until, recalled_from) = (waiting.parked_until, waiting.recalled.and(waiting.meant_for));
    Some(InLine { copy, number: sent.number, name: name.clone(), parked_until, recalled_from })
}

/// The questions that no later process would come to by itself.
fn stored_topics(copy: &SentCopy) -> [Option<Topic>; 2] {
    let for_request = match copy.take_back {
        TakeBack::Asked | TakeBack::Marked => Some(Topic::TakeBack),
        TakeBack::Marking => Some(Topic::MarkCancelled),
        TakeBack::No | TakeBack::Refused(_) | TakeBack::Blocked => None,
    };
    let for_stage = match copy.stage {
        Stage::GivingUp(_) if copy.is_replaced => Some(Topic::MarkReplaced),
        Stage::GivingUp(_) => Some(Topic::MarkGivenUp),
        Stage::Claimed { .. } if copy.is_open() => Some(Topic::Vouch),
        Stage::Claimed { .. } => Some(Topic::Unanswered),
        Stage::Placed { is_unanswered: true, .. } if copy.state == State::Unknown => Some(Topic::Unanswered),
        _ => None,
    };
    [for_request, for_stage]
}
