//! Keeps a backup from sending what its original has given up, where no custodian could block that.
//!
//! A copy that is given up for want of a live grant has no edge to be blocked on. Nor has a cancelled order's copy for
//! someone who joins later. So the device has its own custodians keep a *mark* for each, and tells its application only
//! once they do. No process knows whether it is a backup's. So each asks for the marks of a copy that is to go under a
//! grant for which it was not queued.
//!
//! In an outage nothing is blocked either, so a copy gets its mark before later mail passes it.

use std::time::Duration;

use postern_names::name_key;
use postern_wire::{BundleId, GrantId, pb};

use super::asker::{Question, Wording};
use crate::outbox::Sender;
use crate::outbox::bundles::{save, sent_bundle};
use crate::outbox::copies::{self, change, settle};
use crate::outbox::placing::has_left;
use crate::outbox::queue::may_have_been_carried;
use crate::records::{Basis, CopyId, Joiners, SentBundle, SentCopy, Stage, Subject, TakeBack, Topic};
use crate::transaction::Transaction;
use crate::{Result, State};

/// A backup may date the same bundle a little later.
const MARK_SLACK: Duration = Duration::from_secs(24 * 3600);

/// It tells relays neither the bundle nor the name.
fn mark(tx: &Transaction, bundle: BundleId, name: &str) -> [u8; 16] {
    tx.me.blind(&format!("given up\0{bundle}\0{}", name_key(name))).first_half()
}

pub(crate) fn joiners_mark(tx: &Transaction, bundle: BundleId) -> [u8; 16] {
    mark(tx, bundle, "")
}

/// What keeps a copy from a live edge keeps a backup's from that and all later ones, if it has the same dates.
pub(super) fn needs_mark(s: &Sender, sent: &SentBundle, name: &str) -> bool {
    let bars_all = |grant| !may_have_been_carried(sent, s.directory.edge(grant));
    let is_barred = s.live_grant_to(name).is_some_and(bars_all) && !sent.dates.may_differ();
    !is_barred && !s.directory.is_revoked() && sent.dates.latest_expiry() > s.passed()
}

/// For a waiting copy that is still queued, and will wait no more.
pub(crate) fn give_up(s: &mut Sender, sent: &SentBundle, id: CopyId, name: &str, word: State) -> Result<()> {
    match needs_mark(s, sent, name) {
        true => change(s, id, |it| it.stage = Stage::GivingUp(word)),
        false => settle(s, id, |_| word),
    }
}

pub(crate) fn set_joiners(s: &mut Sender, sent: SentBundle, joiners: Joiners) -> Result<()> {
    let subject = Subject::new(Topic::MarkJoiners, &sent, CopyId { bundle: sent.id(), index: 0 });
    save(s.tx, &SentBundle { joiners, ..sent })?;
    s.questions.wake();
    if joiners == Joiners::Marking {
        s.questions.store(s.tx, subject)
    } else {
        s.questions.erase(s.tx, subject)
    }
}

/// For a copy that could go under the grant now. The original may have given it up between two grants. `None` until the
/// custodians have answered.
pub(crate) fn was_given_up(s: &mut Sender, sent: &SentBundle, id: CopyId, grant: GrantId) -> Option<bool> {
    let mut seek = |topic| s.questions.answer_for(Subject::new(topic, sent, id), grant, false);
    let (own, orders) = (
        seek(Topic::Seek),
        if sent.joiners == Joiners::None { Some(false) } else { seek(Topic::SeekJoiners) },
    );
    Some(own? | orders?)
}

/// For a copy that a later one is about to pass. A ticket's needs no mark: it still goes, and comes marked `late`.
pub(crate) fn has_noted_passing(s: &mut Sender, id: CopyId, grant: GrantId) -> Result<bool> {
    let (sent, mut copy) = (sent_bundle(s.tx, id.bundle)?, copies::get(s, id)?);
    if copy.is_overtaken || copy.state != State::Queued || sent.dates.basis == Basis::Ticket {
        return Ok(true);
    }
    let is_left_behind = copy.waiting_mut().is_some_and(|it| it.is_left_behind);
    let may_go_elsewhere =
        is_left_behind || has_left(s.tx, grant, sent.mission)? || needs_mark(s, &sent, &copy.name);
    Ok(!may_go_elsewhere
        || s.questions.answer_for(Subject::new(Topic::MarkPassed, &sent, id), grant, false) == Some(true))
}

/// For a copy that is about to be given up. A joiner's copy of an order can have been passed before it was made, and so
/// have no mark yet. A block alone would turn a backup's copy into a notice that calls her no member.
pub(crate) fn has_offered_mark_if_passed(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    copy: &SentCopy,
) -> bool {
    let may_be_blocked = copy.is_overtaken && sent.mission.is_some() && sent.dates.expires_at > s.passed();
    s.live_grant_to(&copy.name).filter(|_| may_be_blocked).is_none_or(|grant| {
        s.questions.answer_for(Subject::new(Topic::MarkPassed, sent, id), grant, false).is_some()
    })
}

fn is_search(topic: Topic) -> bool {
    matches!(topic, Topic::Seek | Topic::SeekJoiners)
}

/// Whether the answer is kept only in memory, until its copy is decided.
pub(super) fn is_for_memo(topic: Topic) -> bool {
    is_search(topic) || topic == Topic::MarkPassed
}

pub(super) fn word(s: &mut Sender, subject @ Subject { topic, copy: id, .. }: Subject) -> Result<Wording> {
    let Some(copy) = copies::find(s, id)? else { return Ok(Wording::Moot) };
    if s.questions.memo(subject).is_none() && is_for_memo(topic) {
        return Ok(Wording::Moot);
    }
    let until = if is_search(topic) {
        0
    } else {
        (sent_bundle(s.tx, id.bundle)?.dates.latest_expiry() + MARK_SLACK).0
    };
    let mark = match topic {
        Topic::MarkJoiners | Topic::SeekJoiners => joiners_mark(s.tx, id.bundle),
        _ => mark(s.tx, id.bundle, &copy.name),
    };
    let (mark, is_for_value) = (mark.to_vec().into(), topic == Topic::MarkReplaced);
    Ok(Wording::Ask(Question::Mark(pb::GiveUp { mark, until, is_for_value, ..Default::default() })))
}

/// Returns false for a cancellation's mark that is to be offered again, since the custodians had no room.
pub(super) fn take_answer(
    s: &mut Sender,
    subject @ Subject { copy: id, number, .. }: Subject,
    is_kept: bool,
) -> Result<bool> {
    let Some(copy) = copies::find(s, id)? else { return s.questions.erase(s.tx, subject).map(|()| true) };
    let sent = sent_bundle(s.tx, id.bundle)?;
    match (subject.topic, copy.stage) {
        (topic, _) if is_for_memo(topic) => {
            s.questions.note_answer(subject, is_kept);
            s.lines.look_at_copy(&copy.name, number);
        }
        (Topic::MarkGivenUp | Topic::MarkReplaced, Stage::GivingUp(word)) => {
            let word = if is_kept { word } else { State::Unknown };
            settle(s, id, |state| if state == State::Queued { word } else { state })?
        }
        _ if !is_kept && !s.directory.is_revoked() && sent.dates.latest_expiry() > s.passed() => {
            return Ok(false);
        }
        (Topic::MarkJoiners, _) => set_joiners(s, sent, Joiners::Barred)?,
        (Topic::MarkCancelled, _) => change(s, id, |it| it.take_back = TakeBack::Marked)?,
        _ => s.questions.erase(s.tx, subject)?,
    }
    Ok(true)
}
