//! Has the custodians vouch that a copy was never handed over, before it is called *expired*, *withheld*, *replaced*,
//! *in doubt* or *not a member*. If they cannot, or do not answer, it is *unknown*.
//!
//! An application that hears such a word is likely to send the order again, and nothing else proves it:
//!
//! - A missing receipt does not. The recipient may have left before it signed, or the one custodian that has the receipt
//!   may be down.
//! - A receipt that skips the copy is only a claim. Whoever signed may be a thief, a standby or a restored phone.
//! - Nor does it help that this store never sent the copy. It may be a backup, whose original did.
//!
//! An answer can take every custodian, and one may be away for hours. So a copy is soon *unknown*. If it has expired or is
//! claimed, the device goes on asking, and a late answer still gives it its word.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::{GrantId, Time, pb};

use super::asker::{Question, Wording};
use crate::outbox::Sender;
use crate::outbox::bundles::sent_bundle;
use crate::outbox::copies::{self, change, or_unknown, settle};
use crate::outbox::custody::settle_ended;
use crate::outbox::edges::{entries, entry_key};
use crate::outbox::placing::place_proven;
use crate::outbox::queue::{earliest_date, is_too_old, may_follow_revocation, may_have_been_carried};
use crate::records::{self, CopyId, SentBundle, SentCopy, Stage, Subject, Topic, Waiting};
use crate::{Result, State};

/// For the receipt of a recipient that is connected, and for relays' clocks to agree that it is over.
const GRACE: Duration = Duration::from_secs(1);
/// By then no custodian is silent because its clock is behind.
const RECENT: Duration = Duration::from_secs(4);
/// A custodian may hear of an edge's end a little after the sender.
const ASKS_BEFORE_EXPIRY: u32 = 2;
/// A notice can come 4 s before the expiry. To wait for that saves a fence, which would use up the edge's limit.
const EXPIRY_AWAITED_MAX: Duration = Duration::from_secs(6);
/// Looking through the copies takes at most about a hundredth of the time.
const PAUSE_A_COPY: Duration = Duration::from_micros(500);
const NEVER: Time = Time(u64::MAX);

/// Asks whether the bundle was ever handed over. `seq` is for a copy that is placed on that edge.
pub(super) fn question(
    s: &mut Sender,
    sent: &SentBundle,
    copy: &SentCopy,
    grant: GrantId,
    seq: Option<u64>,
) -> Result<pb::Cancel> {
    let position = seq.map(|seq| s.tx.records.get(&entry_key(grant, seq))).transpose()?;
    let (run, seq) = position.map_or((0, 0), |entry| (entry.run, entry.seq));
    s.edges.note_question(grant, seq);
    // Release 0.1.0 signed no such time.
    let is_unsigned = !sent.commits_to_key && s.tx.records.find(&records::from_first_release())?.is_some();
    Ok(pb::Cancel {
        grant: grant.to_bytes(),
        run,
        seq,
        bundle: sent.id().to_bytes(),
        expires_at: sent.dates.expires_at.0,
        expired_and_queued_after: Some(if is_unsigned { 0 } else { sent.dates.earliest_signed().0 }),
        // Custodians find the bundle under any number.
        needs_no_later_receipts: true,
        has_one_number: seq > 0 && !copy.is_inherited,
        ..Default::default()
    })
}

pub(super) fn word(s: &mut Sender, subject @ Subject { copy: id, topic, .. }: Subject) -> Result<Wording> {
    let Some(copy) = copies::find(s, id)?.filter(|it| it.is_open() || topic == Topic::Unanswered) else {
        return Ok(Wording::Moot);
    };
    let sent = sent_bundle(s.tx, id.bundle)?;
    let time_left = sent.dates.expires_at - s.passed();
    let (grant, seq, former, take_back) = match (copy.stage, s.questions.memo(subject)) {
        (Stage::Placed { grant, seq, .. }, _) if time_left.is_zero() || s.directory.has_ended(grant) => {
            (grant, Some(seq), None, false)
        }
        (Stage::Claimed { .. }, _) if !time_left.is_zero() && time_left <= EXPIRY_AWAITED_MAX => {
            return Ok(Wording::AskAfter(time_left));
        }
        // It is taken back too, or a custodian that lacks the receipt could still hand it over.
        (Stage::Claimed { grant, run, seq, .. }, _) => (grant, None, Some((run, seq)), !time_left.is_zero()),
        (Stage::Waiting(waiting), Some(memo)) => {
            let recalled = waiting.recalled.filter(|_| waiting.meant_for == Some(memo.grant));
            (memo.grant, None, recalled.map(|it| (it.run, it.seq)), memo.takes_back)
        }
        _ => return Ok(Wording::Moot),
    };
    if topic == Topic::Vouch && s.readings.endings().contains(&grant) {
        return Ok(Wording::Postpone);
    }
    let is_for_leaving = take_back && matches!(copy.stage, Stage::Waiting(_));
    let mut asked = pb::Cancel { take_back, is_for_leaving, ..question(s, &sent, &copy, grant, seq)? };
    // To take a bundle back, custodians search for it, and only a time of 0 tells them that its expiry may differ.
    if let Some(earliest) = earliest_date(s.tx, &sent).filter(|_| !take_back) {
        asked.expired_and_queued_after = Some(earliest.0);
    }
    let is_for_line = topic == Topic::Line;
    if is_for_line || matches!(sent.dates.basis, records::Basis::Undated(..)) {
        // Its own expiry is a guess or beside the point, and custodians say nothing of what could yet be released.
        asked.expires_at = asked.expires_at.min(s.passed().before(RECENT).0);
    }
    if is_for_line {
        (asked.seq, asked.has_one_number) = (s.edges.get(grant).tip.seq + 1, true);
    }
    if let Some(position) = former {
        ((asked.run, asked.seq), asked.has_one_number) = (position, !copy.is_inherited);
    }
    Ok(Wording::Ask(Question::Fate(asked)))
}

/// `decided` has the edges that this link has decided as a whole.
pub(super) fn take_answer(
    s: &mut Sender,
    subject: Subject,
    answer: &pb::CancelAnswer,
    decided: &mut BTreeSet<GrantId>,
) -> Result<()> {
    if answer.is_pending {
        tracing::debug!("an edge's end is not committed yet");
        return Ok(());
    }
    tracing::debug!("custodians have answered about an expired bundle");
    if let Some((memo, last)) = s.questions.memo(subject).zip(answer.last_position) {
        s.questions.note_other_copy(subject, last > s.edges.get(memo.grant).tip.seq);
    }
    conclude(s, subject, answer.never_handed)?;
    answer
        .cancel
        .as_ref()
        .zip(answer.handovers)
        .map_or(Ok(()), |(asked, known)| decide_edge(s, asked, known, decided))
}

pub(super) fn take_silence(
    s: &mut Sender,
    subject: Subject,
    asked: &pb::Cancel,
    silences: u32,
    decided: &mut BTreeSet<GrantId>,
) -> Result<()> {
    let (expires_at, passed) = (Time(asked.expires_at), s.passed());
    let is_awaited =
        if expires_at > passed { silences < ASKS_BEFORE_EXPIRY } else { expires_at > passed.before(RECENT) };
    let Some(copy) = copies::find(s, subject.copy)?.filter(|it| it.is_open() && !is_awaited) else {
        return Ok(());
    };
    let stage = match copy.stage {
        Stage::Placed { grant, seq, .. } => Stage::Placed { grant, seq, is_unanswered: expires_at <= passed },
        stage => stage,
    };
    match stage {
        Stage::Waiting(_) => conclude(s, subject, false)?,
        _ => change(s, subject.copy, |it| (it.state, it.stage) = (State::Unknown, stage))?,
    }
    let nothing = pb::Handovers { known_from: u64::MAX, highest: u64::MAX, latest: 0 };
    if expires_at > passed { decide_edge(s, asked, nothing, decided) } else { Ok(()) }
}

/// Custodians go by whole seconds.
fn asked_from(asked: &pb::Cancel) -> u64 {
    asked.expired_and_queued_after.unwrap_or(0) / 1000 * 1000
}

fn conclude(s: &mut Sender, subject @ Subject { copy: id, .. }: Subject, never_handed: bool) -> Result<()> {
    let memo = s.questions.memo(subject);
    s.questions.note_answer(subject, never_handed);
    let Some(copy) = copies::find(s, id)? else { return Ok(()) };
    if let (Topic::Line, Some(memo)) = (subject.topic, memo) {
        let is_number_unused = never_handed && s.questions.shows_other_copy(subject) == Some(false);
        s.questions.close(subject);
        return place_proven(s, &copy.name, memo.grant, is_number_unused);
    }
    let is_undecided = copy.is_open() || copy.state == State::Unknown;
    let or = |word| if never_handed { word } else { State::Unknown };
    match copy.stage {
        Stage::Waiting(_) => s.lines.look_at_copy(&copy.name, subject.number),
        Stage::Claimed { word, .. } => {
            settle(s, id, |state| if is_undecided { or(word) } else { or_unknown(state) })?
        }
        Stage::Placed { grant, seq, .. } if is_undecided => {
            let has_ended = s.directory.has_ended(grant);
            let word = or(if has_ended { s.edges.word_for_dead(s.directory, grant) } else { State::Expired });
            change(s, id, |it| {
                (it.state, it.stage) = (word, Stage::Placed { grant, seq, is_unanswered: false })
            })?;
            if has_ended {
                settle_ended(s, grant)?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// Decides a whole ended edge by one answer. Relays answer only 500 questions a second, and a lost phone may have a
/// hundred thousand bundles waiting.
///
/// The answer says from when the custodians' logs are complete, and how far the handovers in them go. What it leaves
/// open keeps a question of its own: a bundle that has expired, or one that a backup may have sent at another position
/// while the recipient was still collecting.
fn decide_edge(
    s: &mut Sender,
    first: &pb::Cancel,
    known: pb::Handovers,
    decided: &mut BTreeSet<GrantId>,
) -> Result<()> {
    let grant = GrantId::parse(&first.grant).unwrap_or_default();
    if !s.directory.has_ended(grant) || s.readings.endings().contains(&grant) || !decided.insert(grant) {
        return Ok(());
    }
    let placed = entries(s.tx, grant, 0..=u64::MAX)?.into_iter().map(|it| (it.copy, true));
    let waiting = s.lines.read(s.tx, s.directory.recipient_of(grant).unwrap_or_default(), 0, usize::MAX)?;
    for (id, is_placed) in placed.chain(waiting.into_iter().map(|it| (it.copy, false))) {
        let Some(sent) = s.tx.records.find(&records::sent_bundles().id(&id.bundle.0))? else { continue };
        let subject = Subject::new(Topic::Vouch, &sent, id);
        if s.questions.is_open(subject)
            && sent.dates.expires_at > s.passed()
            && let Wording::Ask(Question::Fate(asked)) = word(s, subject)?
            && asked.grant == first.grant
        {
            match asked_from(&asked) {
                queued_after if queued_after < known.known_from => conclude(s, subject, false)?,
                _ if is_placed && asked.has_one_number => conclude(s, subject, known.highest < asked.seq)?,
                queued_after if known.latest < queued_after => conclude(s, subject, true)?,
                _ => {}
            }
        }
    }
    Ok(())
}

/// How long until a copy that has a position may be overdue.
pub(super) fn until_overdue(s: &mut Sender) -> Result<Option<Duration>> {
    let first = s.edges.first_expiry(s.tx)?;
    Ok((first != NEVER).then(|| (first - s.passed().before(GRACE)).max(GRACE / 10)))
}

/// Raises a question for each copy that has expired at its position. Returns how long to pause before the next look.
pub(super) fn find_overdue(s: &mut Sender) -> Result<Duration> {
    let (by, mut first, mut seen) = (s.passed().before(GRACE), NEVER, 0);
    if s.edges.first_expiry(s.tx)? > by {
        return Ok(Duration::ZERO);
    }
    for grant in s.edges.those(|it| it.settled < it.tip.seq) {
        for entry in entries(s.tx, grant, 0..=u64::MAX)? {
            let sent = sent_bundle(s.tx, entry.copy.bundle)?;
            let expires_at = sent.dates.expires_at;
            seen += 1;
            if (expires_at <= by || expires_at < first) && copies::get(s, entry.copy)?.is_open() {
                first = first.min(expires_at);
                if expires_at <= by {
                    s.questions.raise(Subject::new(Topic::Overdue, &sent, entry.copy));
                }
            }
        }
    }
    s.edges.set_first_expiry(s.tx, first).map(|()| PAUSE_A_COPY * seen)
}

/// What to call a waiting copy that cannot go. `None` until the custodians have said whether it was handed over.
pub(crate) fn last_word(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    name: &str,
    waiting: &Waiting,
    word: State,
) -> Result<Option<State>> {
    let (directory, live) = (s.directory, s.live_grant_to(name).map(|grant| s.directory.edge(grant)));
    let is_barred = matches!(word, State::Withheld | State::RecipientReplaced | State::InDoubt);
    let word = match live.filter(|_| is_barred) {
        // On a live edge, custodians answer only by blocking the bundle, which would destroy an original's accepted copy.
        Some(edge) if may_have_been_carried(sent, edge) => State::Unknown,
        Some(edge) if may_follow_revocation(&sent.dates, edge) => State::InDoubt,
        _ => word,
    };
    // A revoked device can ask nobody, and is not even told of the grants that came after its backup.
    if word == State::Unknown || directory.is_revoked() {
        return Ok(Some(State::Unknown));
    }
    // No copy of this phone has sent it, if the recipient had not joined by its expiry. Another copy may have given a bundle
    // of unknown age a later one, and a backup's directory is as old as the backup.
    let is_current = !is_too_old(s, sent) || directory.has_checkpoint_since_link() && !directory.lags();
    let is_unjoined = |it: &records::Edge| {
        is_current && !directory.is_held(it.grant) && directory.peer(it.recipient).keys.is_none()
    };
    let grant = match carriers(s, name, waiting, word)[..] {
        _ if word == State::Expired && !waiting.was_submitted && live.is_some_and(is_unjoined) => {
            return Ok(Some(if is_too_old(s, sent) { State::InDoubt } else { word }));
        }
        [] => return Ok(Some(word)),
        [grant] => grant,
        _ => return Ok(Some(State::Unknown)),
    };
    // In every other case the expiry or the edge's end stops the bundle.
    let takes_back = word == State::NotMember && s.edges.is_live(directory, grant);
    let subject = Subject::new(Topic::Vouch, sent, id);
    let is_new = !s.questions.is_open(subject);
    let answer = s.questions.answer_for(subject, grant, takes_back);
    if answer.is_none() && is_new && waiting.recalled.is_some() && waiting.meant_for == Some(grant) {
        s.readings.begin_ending(grant);
    }
    if takes_back {
        // The block stands even if its answer is lost, so a return to the mission must not revive the copy.
        change(s, id, |it| it.waiting_mut().into_iter().for_each(|it| it.is_left_behind = true))?;
    }
    let Some(never_handed) = answer else { return Ok(None) };
    if word == State::Expired && is_too_old(s, sent) {
        // Another copy of this device may have given it a later expiry, under which it is still to come.
        // Positions of this store that have passed it would hide that.
        let is_unsent = !waiting.was_submitted
            && !copies::get(s, id)?.is_overtaken
            && s.questions.shows_other_copy(subject) == Some(false);
        return Ok(Some(if is_unsent { State::InDoubt } else { State::Unknown }));
    }
    Ok(Some(if never_handed { word } else { State::Unknown }))
}

/// For each device that a backup's original may have sent the copy to, the newest edge that it may have used.
/// Custodians look for a bundle on all edges to a device.
fn carriers(s: &Sender, name: &str, waiting: &Waiting, word: State) -> Vec<GrantId> {
    let directory = s.directory;
    let began = |grant: GrantId| directory.edge(grant).not_before;
    let is_since_queueing = |grant: GrantId| {
        waiting.meant_for == Some(grant)
            || waiting.meant_for.or(waiting.known_dead).is_none_or(|known| began(grant) > began(known))
    };
    let may_be_live = matches!(word, State::NotMember | State::Expired);
    let mut grants = Vec::from_iter(directory.grants_to(name).iter().copied().chain(waiting.meant_for));
    grants.retain(|it| is_since_queueing(*it) && (may_be_live || !s.edges.is_live(directory, *it)));
    grants.sort_by_key(|it| (directory.edge(*it).recipient, std::cmp::Reverse(began(*it))));
    grants.dedup_by_key(|it| directory.edge(*it).recipient);
    grants
}

/// For a copy with no position and no date: whether the custodians have had more on its edge than this store knows of.
/// `None` until they have answered.
pub(crate) fn may_have_left(s: &mut Sender, sent: &SentBundle, id: CopyId, copy: &SentCopy) -> Option<bool> {
    let Stage::Waiting(waiting) = &copy.stage else { return Some(true) };
    let mut grants = carriers(s, &copy.name, waiting, State::Expired);
    grants.retain(|it| s.directory.peer(s.directory.edge(*it).recipient).keys.is_some());
    let subject = Subject::new(Topic::Vouch, sent, id);
    match grants[..] {
        [] => Some(false),
        [grant] => {
            s.questions.answer_for(subject, grant, false)?;
            Some(copy.is_overtaken || s.questions.shows_other_copy(subject) != Some(false))
        }
        _ => Some(true),
    }
}
