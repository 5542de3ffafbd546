//! Learns on one link what became of sent files: it asks for their receipts, and has the custodians fence a stopped one
//! and vouch for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, Lane, Receipt, SkipReason, pb};

use super::course::{follow_edge, stop, word_for_missed};
use super::open::run_of;
use super::{SentFiles, change, end};
use crate::outbox::{Sender, copies};
use crate::records::{Course, FileCopy, FileCopyId, Passage, TakeBack};
use crate::scheduler::{Demand, RECEIPT_BYTES, Source};
use crate::timing::{backoff, earliest};
use crate::uplink::Uplink;
use crate::{FileState, Result, State};

const WATCHED_AT_ONCE: u64 = 1_024;
const ASKED_AT_ONCE: usize = 256;
pub(super) const QUESTION_BYTES: u64 = 200 + RECEIPT_BYTES;
/// Sets these apart from the requests for the receipts of bundles.
const FILE_REQUEST: u32 = 1 << 31;
/// A question can be lost between relays, and one that cannot be decided yet has no answer.
const PATIENCE: Duration = Duration::from_secs(4);
const ASK_AGAIN_MIN: Duration = Duration::from_millis(500);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(8);
const WATCH_AGAIN_MAX: Duration = Duration::from_secs(300);
/// A short connection stays for so many tries of a question.
const TRIES_AWAITED: u32 = 4;
/// Relays drop the pieces of a file that has expired, and their clocks may be ahead of this one.
pub(super) const EXPIRY_MARGIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Inquirer {
    /// The place of the last copy that the present round has asked about, among those that await receipts.
    watched_through: Option<u64>,
    /// On a byte budget, one request has to do for the round.
    has_sampled: bool,
    rounds: Tries,
    requests: u32,
    /// For the last request: how many relays have answered, and until when the others are awaited.
    unanswered: Option<(u32, BootTime)>,
    asked: BTreeMap<FileCopyId, Tries>,
    /// The accepted pieces that a custodian has lacked, in its answer to the last request.
    holes: BTreeSet<(FileCopyId, u32)>,
    /// That request was for all custodians, and not only the nearest.
    has_asked_everywhere: bool,
}

#[derive(Default)]
struct Tries {
    count: u32,
    next_at: BootTime,
}

impl SentFiles {
    fn find(&self, lane: GrantId, run: u64) -> Option<(FileCopy, Passage)> {
        self.open.find(lane, run).map(|(copy, passage)| (copy.clone(), passage))
    }

    fn stopping(&self) -> impl Iterator<Item = (&FileCopy, Passage, FileState)> {
        let stopping = self.open.stopping().filter_map(|(copy, passage)| match copy.course {
            Course::Stopping(word) => Some((copy, passage, word)),
            _ => None,
        });
        stopping.take(ASKED_AT_ONCE)
    }
}

impl Inquirer {
    /// Returns when to be called again.
    pub(crate) fn pump(&mut self, s: &mut Sender, uplink: &mut Uplink, may_watch: bool) -> Option<BootTime> {
        self.asked
            .retain(|id, _| s.files.open.get(id).is_some_and(|it| matches!(it.course, Course::Stopping(_))));
        self.ask(s, uplink);
        self.unanswered.take_if(|(_, until)| *until <= s.tx.now);
        if may_watch {
            self.watch(s, uplink);
        }
        let next_round = (may_watch && self.watched_through.is_some()).then_some(self.rounds.next_at);
        let next_try = self.asked.values().map(|it| it.next_at).filter(|at| *at > s.tx.now).min();
        earliest(self.unanswered.map(|(_, until)| until).or(next_round), next_try)
    }

    fn ask(&mut self, s: &mut Sender, uplink: &mut Uplink) {
        for (copy, passage, word) in s.files.stopping() {
            if self.asked.get(&copy.id).is_some_and(|it| it.next_at > s.tx.now) {
                continue;
            } else if !uplink.scheduler.admits(Source::Files, QUESTION_BYTES) {
                return;
            }
            let tries = self.asked.entry(copy.id).or_default();
            let pause = backoff(&mut s.tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, tries.count);
            (tries.count, tries.next_at) = (tries.count + 1, s.tx.now + pause + uplink.link_handshake());
            let fault = match word {
                FileState::Damaged => pb::FileFault::Damaged,
                FileState::Unsupported => pb::FileFault::Unsupported,
                FileState::OverLimit => pb::FileFault::OverLimit,
                _ => pb::FileFault::None,
            };
            let is_cancellation = word == FileState::Cancelled || fault != pb::FileFault::None;
            // Custodians answer such a question only once the time in it has passed, and another copy's can be days off.
            let goes_by_own_expiry = matches!(word, FileState::Expired | FileState::Unknown)
                && passage.latest_expiry > s.passed() + EXPIRY_MARGIN;
            uplink.send(Kind::Cancel(pb::Cancel {
                grant: passage.grant.other_lane().to_bytes(),
                run: run_of(copy),
                seq: copy.pieces.into(),
                bundle: copy.file.to_bytes(),
                expires_at: if goes_by_own_expiry { passage.expires_at } else { passage.latest_expiry }.0,
                expired_and_queued_after: Some(passage.earliest_signed.0),
                take_back: is_cancellation || word == FileState::NotMember,
                is_cancellation,
                is_budgeted: uplink.has_budget(),
                file_fault: fault.into(),
                ..Default::default()
            }));
            uplink.scheduler.expect(QUESTION_BYTES);
            if !s.files.has_queued() {
                uplink.scheduler.note_turn(Source::Files);
            }
        }
    }

    fn watch(&mut self, s: &mut Sender, uplink: &mut Uplink) {
        let now = s.tx.now;
        if self.unanswered.is_some() {
            return;
        } else if self.rounds.next_at <= now {
            (self.watched_through, self.has_sampled) = Default::default();
        }
        if self.suspects_loss() {
            return self.ask_everywhere(s, uplink);
        } else if self.unwatched(s.files).next().is_none() {
            return;
        }
        let count = (uplink.scheduler.share(Source::Files) / RECEIPT_BYTES).clamp(1, WATCHED_AT_ONCE);
        // Or a small budget would always ask about the same ones.
        let spare = if uplink.has_budget() { self.unwatched(s.files).count() as u64 } else { 0 };
        let passed = s.tx.entropy.below(spare.saturating_sub(count) + 1) as usize;
        let (places, copies): (Vec<_>, Vec<_>) =
            self.unwatched(s.files).skip(passed).take(count as usize).unzip();
        if !uplink.scheduler.admits(Source::Files, copies.len() as u64 * RECEIPT_BYTES) {
            return;
        } else if self.watched_through.is_none() {
            let pause = backoff(&mut s.tx.entropy, 4 * PATIENCE, WATCH_AGAIN_MAX, self.rounds.count);
            self.rounds = Tries { count: self.rounds.count + 1, next_at: now + pause };
        }
        self.has_sampled = uplink.has_budget();
        self.watched_through = places.last().copied();
        self.request(now, uplink, &copies, false);
    }

    fn suspects_loss(&self) -> bool {
        !self.holes.is_empty() && !self.has_asked_everywhere
    }

    fn ask_everywhere(&mut self, s: &Sender, uplink: &mut Uplink) {
        let count = (uplink.scheduler.share(Source::Files) / QUESTION_BYTES).max(1) as usize;
        let copies = self.holes.iter().filter_map(|(id, _)| s.files.open.get(id));
        let copies = Vec::from_iter(copies.filter_map(|copy| Some((copy, copy.passage?))).take(count));
        if uplink.scheduler.admits(Source::Files, copies.len() as u64 * QUESTION_BYTES) {
            self.request(s.tx.now, uplink, &copies, true);
        }
    }

    fn request(
        &mut self,
        now: BootTime,
        uplink: &mut Uplink,
        copies: &[(&FileCopy, Passage)],
        everywhere: bool,
    ) {
        (self.holes, self.has_asked_everywhere) = (BTreeSet::new(), everywhere);
        (self.requests, self.unanswered) =
            (self.requests + 1, Some((0, now + PATIENCE + uplink.link_handshake())));
        let (grants, after) =
            copies.iter().map(|(copy, it)| (it.grant.other_lane().to_bytes(), run_of(copy))).unzip();
        let request = FILE_REQUEST | self.requests;
        let receipts_max = uplink.has_budget().into();
        let watch = pb::Watch { grants, after, request, everywhere, receipts_max, ..Default::default() };
        uplink.send(Kind::Watch(watch));
        uplink.scheduler.expect(copies.len() as u64 * RECEIPT_BYTES);
        uplink.scheduler.note_turn(Source::Files);
    }

    fn unwatched<'a>(&self, files: &'a SentFiles) -> impl Iterator<Item = (u64, (&'a FileCopy, Passage))> {
        files.open.awaiting_after(self.watched_through.unwrap_or(0)).take_while(|_| !self.has_sampled)
    }

    /// Any two whole custodians have each accepted piece between them, or its receipt. So one that both lack is lost.
    pub(crate) fn take_watched(&mut self, s: &mut Sender, answer: &pb::Watched) -> Result<()> {
        if answer.request != FILE_REQUEST | self.requests {
            return Ok(());
        }
        self.unanswered.iter_mut().for_each(|(count, _)| *count += 1);
        self.unanswered.take_if(|(count, _)| *count >= answer.answers);
        // Another copy of this device has stopped these, and no recipient need ever sign for them.
        for (kept, fence) in answer.files.iter().filter_map(|kept| Some((kept, kept.fence?))) {
            if let Some((copy, _)) = GrantId::parse(&kept.lane).ok().and_then(|it| s.files.find(it, kept.run))
            {
                let word = match fence.fault() {
                    _ if !fence.is_cancellation => FileState::NotMember,
                    pb::FileFault::Collected => FileState::Unknown,
                    fault => fault.into(),
                };
                stop(s, copy.id, word)?;
            }
        }
        for hole @ (id, _) in BTreeSet::from_iter(answer.files.iter().filter_map(|kept| hole_in(s, kept))) {
            if !self.holes.insert(hole) {
                stop(s, id, FileState::Damaged)?;
            }
        }
        Ok(())
    }

    pub(crate) fn start_over(&mut self) {
        (self.watched_through, self.has_sampled, self.unanswered) = Default::default();
    }

    pub(crate) fn demand(&self, now: BootTime, files: &SentFiles) -> Demand {
        let is_awaited =
            self.unanswered.is_some() || self.asked.values().any(|it| it.count == 1 && it.next_at > now);
        Demand {
            has_work: self.suspects_loss()
                || self.unwatched(files).next().is_some()
                || files.stopping().any(|(copy, ..)| !self.asked.contains_key(&copy.id)),
            awaited_bytes: if is_awaited { QUESTION_BYTES } else { 0 },
        }
    }

    /// Whether a short connection has nothing more to wait for.
    pub(crate) fn is_done(&self, files: &SentFiles) -> bool {
        let is_in_vain = |id| self.asked.get(id).is_some_and(|it| it.count > TRIES_AWAITED);
        // It still shows as queued, and its answer comes with the revocation's commit, however long that takes.
        let is_owed = |copy: &FileCopy, word| word == FileState::Withheld && copy.accepted < copy.pieces;
        self.unanswered.is_none()
            && !self.suspects_loss()
            && self.unwatched(files).next().is_none()
            && files.stopping().all(|(copy, _, word)| is_in_vain(&copy.id) && !is_owed(copy, word))
    }

    pub(crate) fn take_fate(s: &mut Sender, answer: &pb::CancelAnswer) -> Result<()> {
        let Some(asked) = answer.cancel.as_ref().filter(|_| !answer.is_pending) else { return Ok(()) };
        let found = GrantId::parse(&asked.grant).ok().and_then(|lane| s.files.find(lane, asked.run));
        let Some((FileCopy { id, course: Course::Stopping(word), .. }, passage)) = found else {
            return Ok(());
        };
        // Until the latest expiry, another copy of this device can still deliver the file.
        let is_sure = answer.never_handed && asked.expires_at >= passage.latest_expiry.0;
        let (bundle, request) = copies::find(s, id.copy)?.map(|it| (it.state, it.take_back)).unzip();
        match bundle.and_then(word_for_missed).or(is_sure.then_some(word)) {
            Some(word) => end(s, id, word),
            None if answer.refusal != 0 && word == FileState::Cancelled => {
                // Nobody would ask for the file of a blocked bundle, so only its own fence can end it.
                if request.is_some_and(TakeBack::may_have_blocked) {
                    s.files.refused.insert(id);
                    return Ok(());
                }
                change(s, id, |it| it.course = Course::Going)?;
                follow_edge(s, id, passage)
            }
            None if answer.refusal != 0 => Ok(()),
            None if word == FileState::Unsupported => end(s, id, word),
            // One who has read of the file signs for it, whichever way it has ended. A leaving stops a file only
            // once that receipt has come, and a power cut may have taken it since.
            None if asked.take_back
                && word != FileState::NotMember
                && bundle == Some(State::Delivered)
                && !s.directory.has_ended(passage.grant) =>
            {
                change(s, id, |it| {
                    (it.course, it.was_refused) = (Course::Blocked, word == FileState::OverLimit)
                })
            }
            None => end(s, id, FileState::Unknown),
        }
    }

    pub(crate) fn take_receipts(s: &mut Sender, receipts: &[Bytes]) -> Result<()> {
        for signed in receipts {
            if s.files.open.is_any_under_way()
                && let Ok(receipt @ Receipt { lane: Lane::Files, .. }) = Receipt::parse(signed)
                && let Some((copy, passage)) = s.files.find(receipt.grant, receipt.place.run)
                && let Some((key, _)) = s.directory.peer(s.directory.edge(passage.grant).recipient).keys
                && Receipt::verify(signed, s.tx.me.network, &key).is_ok()
            {
                judge(s, &copy, &receipt)?;
            }
        }
        Ok(())
    }
}

/// The accepted piece that the custodian lacks, unless it may have dropped that rightly, or the recipient has it.
fn hole_in(s: &Sender, kept: &pb::KeptFile) -> Option<(FileCopyId, u32)> {
    let (copy, passage) = s.files.find(GrantId::parse(&kept.lane).ok()?, kept.run)?;
    let lasts =
        s.passed() + EXPIRY_MARGIN + (passage.queued_after - passage.earliest_signed) < passage.expires_at;
    let is_due = copy.course == Course::Going && lasts && !s.directory.lags();
    (is_due && (copy.received..copy.accepted).contains(&kept.through)).then(|| (copy.id, kept.through + 1))
}

fn judge(
    s: &mut Sender,
    &FileCopy { id, pieces, course, is_paused, was_refused, .. }: &FileCopy,
    receipt: &Receipt,
) -> Result<()> {
    let seq = receipt.place.seq.min(pieces.into()) as u32;
    match receipt.skips.first().map(|skip| skip.reason) {
        None if seq == pieces => end(s, id, FileState::Delivered),
        None => change(s, id, |it| it.received = it.received.max(seq)),
        // That is its recipient's answer to the fence.
        Some(SkipReason::Declined) if was_refused || course == Course::Stopping(FileState::OverLimit) => {
            end(s, id, FileState::OverLimit)
        }
        Some(SkipReason::Declined) => end(s, id, FileState::Declined),
        Some(SkipReason::Unopenable) => end(s, id, FileState::Damaged),
        // Its signer may have had the file and forgotten, so only the custodians can say that it did not.
        Some(_) if matches!(course, Course::Stopping(_)) => Ok(()),
        Some(SkipReason::Expired) if course == Course::Going => stop(s, id, FileState::Expired),
        Some(SkipReason::NotMember) if course == Course::Going => stop(s, id, FileState::NotMember),
        // It may be fenced with its bundle.
        Some(_) if is_paused => stop(s, id, FileState::Cancelled),
        Some(_) => end(s, id, FileState::Unknown),
    }
}
