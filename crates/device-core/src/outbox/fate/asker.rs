//! Asks the open [questions](super::questions) on one link, until each has its answer.
//!
//! A relay that cannot answer says nothing. So a question waits in line, is in flight for about a second, and then rests
//! for ever longer before it joins the line again. Those that have been asked least go first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::GIVE_UPS_A_FRAME_MAX;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, Time, pb};

use super::{cancel, marks, vouching};
use crate::Result;
use crate::outbox::{Outbox, Sender, place_waiting};
use crate::records::{CopyId, Subject, Topic};
use crate::scheduler::{Demand, Source};
use crate::timing::{backoff, earliest, is_in_a_row};
use crate::transaction::Transaction;
use crate::uplink::Uplink;

/// With the wait for their answers, that stays within the pace at which relays take any questions.
const IN_FLIGHT: usize = 256;
/// They take one question for each edge faster. So each answer about a bundle with more recipients than that lets one more
/// go, until one meets silence.
const EARNED_MAX: usize = 4_096 - IN_FLIGHT;
const PATIENCE: Duration = Duration::from_secs(1);
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(8);
/// For what nobody waits for, and for a mark that was over the custodians' limit.
const LONG_REST: Duration = Duration::from_secs(60);
/// After this many, a short connection stops waiting for a cancellation, and a lasting one tries another custodian.
const SILENCES_AWAITED: u32 = 2;

#[derive(Clone)]
pub(super) enum Question {
    /// Whether a bundle was ever handed over, and perhaps to block it.
    Fate(pb::Cancel),
    Mark(pb::GiveUp),
}

pub(super) enum Wording {
    Ask(Question),
    AskAfter(Duration),
    /// Until the questions are [woken](super::Questions::wake).
    Postpone,
    Moot,
}

/// What a question shares with its answer.
type Handle = (Bytes, Bytes, bool);

impl Question {
    fn handle(&self) -> Handle {
        match self {
            Self::Fate(it) => (it.bundle.clone(), it.grant.clone(), true),
            Self::Mark(it) => (it.mark.clone(), Bytes::new(), it.until > 0),
        }
    }
}

impl Topic {
    /// A question and its answer, with room to spare, so that a budget does not end before the answers have come.
    fn exchange_bytes(self) -> u64 {
        if self.is_mark() { 64 } else { 500 }
    }

    /// A bundle or a cancellation waits for it, and not just a word.
    fn is_urgent(self) -> bool {
        self.is_mark() && self != Self::MarkReplaced || self == Self::TakeBack
    }

    /// The question about a line does not have to be answered, but mail waits for it a while.
    fn goes_first(self) -> bool {
        self.is_urgent() || self == Self::Line
    }
}

/// The order of the line: how often it was asked in vain, whether it can wait, when an earlier link had no answer, and
/// its copy's turn if the answer is not stored.
///
/// Such answers end with the process, so a small budget must get all of one copy's before it asks about the next.
type Rank = (u32, bool, Option<Time>, Option<(u64, CopyId)>, Subject);

#[derive(Default)]
struct Attempt {
    silences: u32,
    /// As it was last asked. A late answer is as good as any.
    question: Option<Question>,
    rank: Option<Rank>,
    rests_until: BootTime,
}

struct Flight {
    sent_at: BootTime,
    until: BootTime,
    /// The link's bytes up to the question's end.
    through: u64,
}

#[derive(Default)]
pub(crate) struct Asker {
    attempts: BTreeMap<Subject, Attempt>,
    by_handle: BTreeMap<Handle, BTreeSet<Subject>>,
    line: BTreeSet<Rank>,
    flights: BTreeMap<Subject, Flight>,
    earned: usize,
    /// When the earliest of those left that have been answered since the last turn.
    answered_from: Option<BootTime>,
    resting: BTreeSet<(BootTime, Subject)>,
    /// The marks for which the custodians have no room.
    refused: BTreeSet<Subject>,
    /// Ended edges that have been decided as a whole.
    decided: BTreeSet<GrantId>,
    /// Whether the relay's word counted at the last turn, once there has been one.
    was_trusted: Option<bool>,
    answered_at: Option<BootTime>,
    has_met_silence: bool,
    is_in_vain: bool,
    look_at: BootTime,
}

impl Asker {
    /// For the start of a link's turn. Only a relay that `is_trusted` is asked to vouch.
    pub(crate) fn review(&mut self, s: &mut Sender, uplink: &mut Uplink, is_trusted: bool) -> Result<()> {
        if self.was_trusted == Some(false) && is_trusted {
            s.questions.wake();
        }
        let is_new = self.was_trusted.replace(is_trusted).is_none();
        s.questions.take_news(is_new).into_iter().for_each(|subject| self.begin(s, subject));
        while let Some(&(_, subject)) = self.resting.first().filter(|(until, _)| *until <= s.tx.now) {
            self.resting.pop_first();
            self.refused.remove(&subject);
            self.line_up(s, subject);
        }
        let now = s.tx.now;
        let answered = self.answered_from.take().zip(self.answered_at);
        for flight in self.flights.values_mut() {
            // The answers to those that left with an answered one, or later, may be on a slow link.
            if let Some((_, at)) = answered.filter(|(from, _)| *from <= flight.sent_at) {
                flight.until = flight.until.max(at + PATIENCE / 2);
            }
            // It may be waiting behind a transfer.
            if flight.until <= now && flight.through > uplink.arrived_bytes() {
                flight.until = now + PATIENCE;
            }
        }
        let is_over = |subject: &Subject, it: &mut Flight| it.until <= now || !s.questions.is_open(*subject);
        for (subject, flight) in Vec::from_iter(self.flights.extract_if(.., is_over)) {
            self.take_silence(s, subject, flight.sent_at)?;
        }
        if is_trusted && self.look_at <= now && !s.questions.has(Topic::Overdue) {
            self.look_at = now + vouching::find_overdue(s)?;
        }
        self.is_in_vain &= Topic::MARKS.into_iter().chain([Topic::TakeBack]).any(|it| s.questions.has(it));
        place_waiting(s)
    }

    /// Returns when to be called again.
    pub(crate) fn ask(
        &mut self,
        s: &mut Sender,
        uplink: &mut Uplink,
        only_urgent: bool,
    ) -> Result<Option<BootTime>> {
        s.questions.take_news(false).into_iter().for_each(|subject| self.begin(s, subject));
        let (mut asked, mut marks) = (Vec::new(), Vec::new());
        while let Some(&(.., subject @ Subject { topic, .. })) = self.line.first() {
            if !s.questions.is_open(subject) {
                self.forget(subject);
                continue;
            } else if self.flights.len() + asked.len() >= IN_FLIGHT + self.earned
                || (only_urgent || uplink.is_reserved()) && !topic.goes_first()
                || !uplink.scheduler.admits(Source::Questions, topic.exchange_bytes())
            {
                break;
            }
            self.line.pop_first();
            let Some(question) = self.word(s, subject)? else { continue };
            uplink.scheduler.expect(topic.exchange_bytes());
            uplink.scheduler.note_turn(Source::Questions);
            asked.push(subject);
            match question {
                Question::Fate(cancel) => {
                    let files = match subject.topic {
                        Topic::TakeBack => s.files.ids_under_way(subject, uplink),
                        _ => Vec::new(),
                    };
                    uplink.send(Kind::Cancel(pb::Cancel {
                        is_budgeted: uplink.has_budget(),
                        files,
                        ..cancel
                    }))
                }
                Question::Mark(mark) => marks.push(mark),
            }
        }
        for give_ups in marks.chunks(GIVE_UPS_A_FRAME_MAX) {
            uplink.send(Kind::GiveUps(pb::GiveUps { give_ups: give_ups.into(), slips: None }));
        }
        if !asked.is_empty() {
            let (sent_at, through) = (s.tx.now, uplink.sent_bytes());
            let until = sent_at + PATIENCE + 2 * uplink.link_handshake();
            self.flights
                .extend(asked.into_iter().map(|subject| (subject, Flight { sent_at, until, through })));
            uplink.ping();
        }
        let due =
            earliest(self.flights.values().map(|it| it.until).min(), self.resting.first().map(|it| it.0));
        let may_look = self.was_trusted == Some(true) && !s.questions.has(Topic::Overdue);
        let look_at =
            vouching::until_overdue(s)?.filter(|_| may_look).map(|wait| self.look_at.max(s.tx.now + wait));
        Ok(earliest(due, look_at))
    }

    /// `None` if it is not to be asked now.
    fn word(&mut self, s: &mut Sender, subject: Subject) -> Result<Option<Question>> {
        let wording = match subject.topic {
            Topic::TakeBack => cancel::word(s, subject)?,
            topic if topic.is_mark() => marks::word(s, subject)?,
            _ if self.was_trusted != Some(true) => Wording::Postpone,
            _ => vouching::word(s, subject)?,
        };
        match wording {
            Wording::Ask(question) => {
                self.set_question(subject, Some(question.clone()));
                return Ok(Some(question));
            }
            Wording::AskAfter(wait) => self.rest(subject, s.tx.now + wait),
            Wording::Postpone => {
                s.questions.postpone(subject);
                self.forget(subject);
            }
            Wording::Moot => {
                s.questions.erase(s.tx, subject)?;
                self.forget(subject);
            }
        }
        Ok(None)
    }

    fn take_silence(&mut self, s: &mut Sender, subject: Subject, sent_at: BootTime) -> Result<()> {
        let Some(attempt) = self.attempts.get_mut(&subject).filter(|_| s.questions.is_open(subject)) else {
            self.forget(subject);
            return Ok(());
        };
        // It may have been past the relay's pace.
        self.earned = 0;
        if self.answered_at >= Some(sent_at) {
            self.line_up(s, subject);
            return Ok(());
        }
        (attempt.silences, self.has_met_silence) = (attempt.silences + 1, true);
        let silences = attempt.silences;
        if silences == 1 {
            s.questions.note_silence(s.tx, subject)?;
        }
        // No custodian can answer a cancellation while another is down, so they are changed ever more rarely for that.
        let moves = if subject.topic.is_mark() { 0 } else { s.questions.silent_links };
        if let Some(Question::Fate(asked)) = attempt.question.clone().filter(|_| !subject.topic.is_urgent()) {
            vouching::take_silence(s, subject, &asked, silences, &mut self.decided)?;
        } else if silences >= SILENCES_AWAITED * (1 + 2 * moves)
            && !std::mem::replace(&mut self.is_in_vain, true)
        {
            s.questions.silent_links += 1;
        }
        if subject.topic == Topic::Unanswered {
            self.rest(subject, s.tx.now + LONG_REST);
        } else if silences < SILENCES_AWAITED {
            self.line_up(s, subject);
        } else {
            let wait = backoff(&mut s.tx.entropy, REST_MIN, REST_MAX, silences - SILENCES_AWAITED);
            self.rest(subject, s.tx.now + wait);
        }
        Ok(())
    }

    pub(crate) fn take_fate(&mut self, s: &mut Sender, answer: &pb::CancelAnswer) -> Result<()> {
        let Some(asked) = answer.cancel.clone() else { return Ok(()) };
        // These are no part of the question, and not every relay gives them back.
        let asked = &pb::Cancel { is_budgeted: false, files: Vec::new(), ..asked };
        for subject in self.subjects_of(s, &Question::Fate(asked.clone())) {
            let question = self.attempts.get(&subject).and_then(|it| it.question.as_ref());
            if !matches!(question, Some(Question::Fate(it)) if it == asked) || !s.questions.is_open(subject) {
                continue;
            } else if subject.topic != Topic::TakeBack {
                vouching::take_answer(s, subject, answer, &mut self.decided)?;
            } else if answer.is_pending || !cancel::take_answer(s, subject, asked, answer)? {
                continue;
            }
            self.note_answer(s, subject);
        }
        Ok(())
    }

    pub(crate) fn take_marks(&mut self, s: &mut Sender, answer: &pb::GiveUps) -> Result<()> {
        for mark in &answer.give_ups {
            for subject in self.subjects_of(s, &Question::Mark(mark.clone())) {
                let is_done = marks::take_answer(s, subject, mark.is_kept)?;
                self.note_answer(s, subject);
                if !is_done {
                    self.forget(subject);
                    self.refused.insert(subject);
                    self.rest(subject, s.tx.now + LONG_REST);
                }
            }
        }
        place_waiting(s)
    }

    /// Not those that have been raised anew since they were asked.
    fn subjects_of(&mut self, s: &mut Sender, question: &Question) -> Vec<Subject> {
        s.questions.take_news(false).into_iter().for_each(|subject| self.begin(s, subject));
        let subjects = self.by_handle.get(&question.handle()).into_iter().flatten();
        subjects.copied().filter(|it| s.questions.is_open(*it)).collect()
    }

    fn note_answer(&mut self, s: &mut Sender, subject: Subject) {
        (self.answered_at, self.is_in_vain, s.questions.silent_links) = (Some(s.tx.now), false, 0);
        self.answered_from = earliest(self.answered_from, self.flights.get(&subject).map(|it| it.sent_at));
        if subject.copy.index as usize >= IN_FLIGHT && !subject.topic.is_mark() {
            self.earned = EARNED_MAX.min(self.earned + 1);
        }
        if !s.questions.is_open(subject) {
            self.forget(subject);
        }
    }

    fn begin(&mut self, s: &Sender, subject: Subject) {
        self.forget(subject);
        self.line_up(s, subject);
    }

    fn line_up(&mut self, s: &Sender, subject: Subject) {
        let attempt = self.attempts.entry(subject).or_default();
        let silences =
            attempt.silences + if subject.topic == Topic::Unanswered { SILENCES_AWAITED } else { 0 };
        let turn = marks::is_for_memo(subject.topic).then_some((subject.number, subject.copy));
        let rank = (silences, !subject.topic.goes_first(), s.questions.silent_at(subject), turn, subject);
        self.line.insert(*attempt.rank.insert(rank));
    }

    fn rest(&mut self, subject: Subject, until: BootTime) {
        self.attempts.entry(subject).or_default().rests_until = until;
        self.resting.insert((until, subject));
    }

    fn set_question(&mut self, subject: Subject, question: Option<Question>) {
        let (attempt, new) =
            (self.attempts.entry(subject).or_default(), question.as_ref().map(Question::handle));
        if let Some(old) = std::mem::replace(&mut attempt.question, question).map(|it| it.handle())
            && self.by_handle.get_mut(&old).is_some_and(|all| all.remove(&subject) && all.is_empty())
        {
            self.by_handle.remove(&old);
        }
        new.into_iter().for_each(|new| _ = self.by_handle.entry(new).or_default().insert(subject));
    }

    fn forget(&mut self, subject: Subject) {
        if self.attempts.contains_key(&subject) {
            self.set_question(subject, None);
            self.flights.remove(&subject);
        }
        let Some(Attempt { rank, rests_until, .. }) = self.attempts.remove(&subject) else { return };
        rank.into_iter().for_each(|rank| _ = self.line.remove(&rank));
        self.resting.remove(&(rests_until, subject));
        self.refused.remove(&subject);
    }

    pub(crate) fn demand(&self, tx: &Transaction, outbox: &Outbox) -> Demand {
        Demand {
            has_work: !self.line.is_empty()
                || self.awaits_answers(tx, outbox, false)
                || self.awaits_marks(outbox),
            awaited_bytes: self.flights.keys().map(|it| it.topic.exchange_bytes()).sum(),
        }
    }

    pub(crate) fn has_unasked(&self) -> bool {
        self.line.first().is_some_and(|(silences, ..)| *silences == 0)
    }

    /// Whether a bundle, or the word for one, waits for a mark.
    pub(crate) fn awaits_marks(&self, outbox: &Outbox) -> bool {
        let mut marks = Topic::MARKS.into_iter().flat_map(|it| outbox.questions.of(it));
        marks.any(|subject| !self.refused.contains(&subject))
    }

    /// Whether a short connection has answers to wait for. No small budget pays for the rounds after which it ends, so
    /// calls in a row share them.
    pub(crate) fn awaits_answers(&self, tx: &Transaction, outbox: &Outbox, is_spent: bool) -> bool {
        let questions = &outbox.questions;
        let is_awaited = |subject: &Subject| {
            let silences = self.attempts.get(subject).map_or(0, |it| it.silences);
            questions.is_open(*subject)
                && match subject.topic {
                    Topic::TakeBack => silences < SILENCES_AWAITED,
                    Topic::Vouch | Topic::Overdue | Topic::Line => silences == 0,
                    Topic::Unanswered => !self.has_met_silence,
                    _ => false,
                }
        };
        let line = self.line.iter().take_while(|(silences, ..)| *silences < SILENCES_AWAITED);
        let mut line = line.filter(|(_, _, silent_at, ..)| !(is_spent && is_in_a_row(tx, *silent_at)));
        questions.has_news() || self.flights.keys().any(is_awaited) || line.any(|it| is_awaited(&it.4))
    }

    /// A reason to try another custodian.
    pub(crate) fn is_in_vain(&self) -> bool {
        self.is_in_vain
    }
}
