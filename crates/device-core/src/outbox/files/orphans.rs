//! A sender that is restored between a bundle and its files has lost their pieces, and knows nothing of them. A relay
//! names such an *orphan*, since its recipient waits for it. It is fenced as damaged, which tells the recipient, once
//! two whole custodians lack the same piece. One that they have between them was accepted, and is left alone.
//! The same ends a file that was abandoned for a leaving, if its order has arrived after all.
//!
//! Relays name them only on the edges to which a sender turns. So it turns to all of them once its store has been
//! copied. A recipient may read of the file only later, so it does that again after ever longer pauses. They stop
//! growing at a day, which also serves for a restore that does not show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, BundleId, GrantId, Place, Time, pb};

use super::SentFiles;
use super::inquiry::{EXPIRY_MARGIN, QUESTION_BYTES};
use crate::outbox::Sender;
use crate::records::{Course, FileCopy, Orphan, OrphanSearch};
use crate::scheduler::{Demand, Source};
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{FileState, Result, records};

const ORPHANS_MAX: usize = 256;
/// Sets these apart from all other requests for receipts.
const ORPHAN_REQUEST: u32 = 3 << 30;
const ASK_AGAIN_MIN: Duration = Duration::from_secs(2);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(60);
const SEARCH_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// Enough of a disk to note a search, and of a budget to need no note before the search's end.
const AMPLE_BYTES: u64 = 16 << 10;

/// One link's questions about them.
#[derive(Default)]
pub(crate) struct Orphans {
    asked: BTreeMap<(GrantId, u64), Question>,
    requests: u32,
    search: Search,
    /// Pauses must grow even if the disk is too full to note a search.
    pause_min: Duration,
    /// What the store has of them, once that is read.
    noted: Option<Vec<Orphan>>,
}

#[derive(Default)]
enum Search {
    #[default]
    Unconsidered,
    Due,
    Asked {
        answers: u32,
        until: BootTime,
    },
    Answered,
    Paused {
        until: BootTime,
    },
    Unaffordable,
}

#[derive(Default)]
struct Question {
    request: u32,
    answers: u32,
    /// The pieces before the holes that those have shown.
    holes: BTreeSet<u32>,
    tries: u32,
    next_at: BootTime,
    /// A short connection stays for it.
    is_awaited: bool,
}

impl SentFiles {
    fn suspect(&mut self, orphan @ Orphan { lane, file, .. }: Orphan) {
        if self.orphans.len() < ORPHANS_MAX && !self.open.may_have(lane, file) {
            self.orphans.entry((lane, Place::of_piece(file, 1).run)).or_insert(orphan);
        }
    }
}

impl Orphans {
    pub(crate) fn take_awaited(s: &mut Sender, slips: &[pb::Slip]) {
        for slip in slips {
            if let (Ok(lane), Ok(file)) = (GrantId::parse(&slip.lane), BundleId::parse(&slip.file)) {
                let (pieces, expires_at) = (slip.pieces, Time(slip.expires_at));
                s.files.suspect(Orphan { lane, file, pieces, expires_at, is_proven: false });
            }
        }
    }

    pub(crate) fn is_search_due(tx: &mut Transaction) -> Result<bool> {
        Ok(time_to_search(tx)?.is_zero())
    }

    /// Returns when to be called again.
    pub(crate) fn search(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        match self.search {
            Search::Paused { until } if until <= s.tx.now => self.search = Search::Due,
            Search::Asked { until, .. } if until <= s.tx.now => self.search = Search::Answered,
            _ => {}
        }
        if matches!(self.search, Search::Due) && s.files.orphans.keys().all(|it| self.asked.contains_key(it))
        {
            self.begin_search(s, uplink)?;
        }
        // Without a budget, a process that ends sooner leaves it all to the next.
        if matches!(self.search, Search::Answered) && (uplink.has_budget() || self.is_done(s.files)) {
            note_search(s)?;
            self.pause_search(s)?;
        }
        self.note_found(s, uplink.has_budget())?;
        Ok(match self.search {
            Search::Asked { until, .. } | Search::Paused { until } => Some(until),
            _ => None,
        })
    }

    /// For before a budget is shared out, once this copy collects or sends. One that is only looked at must not end the
    /// files that its original can still finish.
    pub(crate) fn consider(&mut self, s: &mut Sender) -> Result<()> {
        if !matches!(self.search, Search::Unconsidered) || s.directory.lags() {
            return Ok(());
        }
        let OrphanSearch { identity, at, found, .. } = last_search(s.tx)?;
        // The copy that proved them may have been outlived by one that could finish them.
        let is_own = identity == s.tx.records.0.identity();
        found.iter().filter(|_| is_own).for_each(|orphan| s.files.suspect(*orphan));
        self.noted = Some(found);
        if Self::is_search_due(s.tx)? {
            self.search = Search::Due;
            return Ok(());
        } else if at.before(SEARCH_INTERVAL) > s.passed() {
            note_search(s)?;
        }
        self.pause_search(s)
    }

    /// A budget may pay for only one step, and the next call may be another process's. A step that shows nothing is
    /// not noted again, or it would take a turn of every call.
    fn note_found(&mut self, s: &mut Sender, has_budget: bool) -> Result<()> {
        let Some(noted) = &mut self.noted else { return Ok(()) };
        let unasked = s.files.orphans.iter().filter(|(name, _)| has_budget && !self.asked.contains_key(name));
        let found = Vec::from_iter(unasked.map(|(_, orphan)| *orphan));
        if found == *noted || !s.tx.records.0.has_room_for(AMPLE_BYTES)? {
            return Ok(());
        }
        let last = last_search(s.tx)?;
        if last.identity != s.tx.records.0.identity() {
            return Ok(());
        }
        noted.clone_from(&found);
        s.tx.records.put(&records::orphan_search(), &OrphanSearch { found, ..last })
    }

    fn begin_search(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<()> {
        if uplink.scheduler.unspent() < AMPLE_BYTES
            && uplink.has_budget()
            && !s.tx.records.0.has_room_for(AMPLE_BYTES)?
        {
            self.search = Search::Unaffordable;
            return Ok(());
        } else if !uplink.scheduler.admits(Source::Files, QUESTION_BYTES) {
            return Ok(());
        }
        uplink.scheduler.expect(QUESTION_BYTES);
        uplink.scheduler.note_turn(Source::Files);
        let receipts_max = uplink.has_budget().into();
        uplink.send(Kind::Watch(pb::Watch {
            request: ORPHAN_REQUEST,
            is_survey: true,
            seeks_orphans: true,
            receipts_max,
            ..Default::default()
        }));
        self.search = Search::Asked { answers: 0, until: s.tx.now + ASK_AGAIN_MIN + uplink.link_handshake() };
        Ok(())
    }

    fn pause_search(&mut self, s: &mut Sender) -> Result<()> {
        self.pause_min = (2 * self.pause_min).clamp(ASK_AGAIN_MIN, SEARCH_INTERVAL);
        let pause = time_to_search(s.tx)?.clamp(self.pause_min, SEARCH_INTERVAL);
        self.search = Search::Paused { until: s.tx.now + pause };
        Ok(())
    }

    /// Returns when to be called again.
    pub(crate) fn pump(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        let (now, soon, directory) = (s.tx.now, s.passed() + EXPIRY_MARGIN, s.directory);
        s.files.orphans.retain(|(lane, _), it| {
            let grant = lane.other_lane();
            soon < it.expires_at && directory.find_edge(grant).is_some() && !directory.has_ended(grant)
        });
        // An order may have been addressed to a joiner since.
        let SentFiles { orphans, open, .. } = &mut *s.files;
        orphans.retain(|_, it| !it.is_proven || !open.may_have(it.lane, it.file));
        self.asked.retain(|name, _| s.files.orphans.contains_key(name));
        for (name @ &(_, run), orphan) in &s.files.orphans {
            if let Some(question) = self.asked.get_mut(name) {
                question.is_awaited &= question.next_at > now;
                if question.next_at > now {
                    continue;
                }
            }
            if uplink.scheduler.admits(Source::Files, QUESTION_BYTES) {
                self.requests += 1;
                let (request, tries) =
                    (ORPHAN_REQUEST | self.requests, self.asked.get(name).map_or(0, |it| it.tries));
                let pause = backoff(&mut s.tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, tries);
                let (next_at, is_awaited) = (now + pause + uplink.link_handshake(), tries == 0);
                self.asked.insert(
                    *name,
                    Question { request, tries: tries + 1, next_at, is_awaited, ..Default::default() },
                );
                uplink.send(orphan.question(s.tx, run, request, uplink.has_budget())?);
                uplink.scheduler.expect(QUESTION_BYTES);
                uplink.scheduler.note_turn(Source::Files);
            }
        }
        Ok(self.asked.values().map(|it| it.next_at).filter(|at| *at > now).min())
    }

    pub(crate) fn take_watched(&mut self, s: &mut Sender, answer: &pb::Watched) -> Option<()> {
        if let (Search::Asked { answers, until }, ORPHAN_REQUEST) = (&mut self.search, answer.request) {
            *answers += 1;
            *until = if *answers < answer.answers { *until } else { s.tx.now };
        }
        let (&name, question) = self.asked.iter_mut().find(|(_, it)| it.request == answer.request)?;
        question.answers += 1;
        question.is_awaited &= question.answers < answer.answers;
        let kept = answer.files.iter().find(|it| it.lane == name.0.0[..] && it.run == name.1)?;
        let orphan = s.files.orphans.get_mut(&name)?;
        if kept.through >= orphan.pieces {
            s.files.orphans.remove(&name);
        } else if !question.holes.insert(kept.through) {
            tracing::debug!("a file that another copy of this device has begun cannot be finished");
            orphan.is_proven = true;
            self.asked.remove(&name);
        }
        Some(())
    }

    /// On a budget a relay names one orphan an edge. So once that is fenced, the next call searches again.
    pub(crate) fn take_fate(s: &mut Sender, answer: &pb::CancelAnswer) -> Result<()> {
        if let Some(asked) = answer.cancel.as_ref().filter(|_| answer.refusal == 0)
            && let Ok(lane) = GrantId::parse(&asked.grant)
            && s.files.orphans.remove(&(lane, asked.run)).is_some()
            && asked.is_budgeted
            && s.tx.records.0.has_room_for(AMPLE_BYTES)?
        {
            let last = last_search(s.tx)?;
            s.tx.records.put(&records::orphan_search(), &OrphanSearch { at: Time(0), ..last })?;
        }
        Ok(())
    }

    pub(crate) fn demand(&self, files: &SentFiles) -> Demand {
        let questions = || files.orphans.keys().map(|name| self.asked.get(name));
        let awaited = questions().flatten().filter(|it| it.is_awaited).count()
            + usize::from(matches!(self.search, Search::Asked { .. }));
        Demand {
            has_work: matches!(self.search, Search::Due) || questions().any(|it| it.is_none()),
            awaited_bytes: awaited as u64 * QUESTION_BYTES,
        }
    }

    /// Whether a short connection has nothing more to wait for.
    pub(crate) fn is_done(&self, files: &SentFiles) -> bool {
        matches!(self.demand(files), Demand { has_work: false, awaited_bytes: 0 })
    }
}

fn last_search(tx: &mut Transaction) -> Result<OrphanSearch> {
    Ok(tx.records.find(&records::orphan_search())?.unwrap_or_default())
}

fn time_to_search(tx: &mut Transaction) -> Result<Duration> {
    let OrphanSearch { identity, copied_at, at, .. } = last_search(tx)?;
    let due_at = at + (at - copied_at).min(SEARCH_INTERVAL);
    Ok(if identity == tx.records.0.identity() { due_at - tx.clock.passed(tx.now) } else { Duration::ZERO })
}

/// It must not fail a link on a full disk.
fn note_search(s: &mut Sender) -> Result<()> {
    if !s.tx.records.0.has_room_for(AMPLE_BYTES)? {
        return Ok(());
    }
    let at = s.passed();
    let (copied_at, found) = match s.tx.records.find(&records::orphan_search())? {
        Some(last) if last.identity == s.tx.records.0.identity() => (last.copied_at.min(at), last.found),
        last => {
            s.tx.records.0.renew_identity();
            (last.map_or(Time(0), |_| at), Vec::new())
        }
    };
    let identity = s.tx.records.0.identity();
    s.tx.records.put(&records::orphan_search(), &OrphanSearch { identity, copied_at, at, found })
}

/// For when files are queued, which every backup lacks. Such a one then shows as a copy, also in this store's own place.
pub(super) fn outdate_backups(tx: &mut Transaction) -> Result<()> {
    let (before, last) = (tx.records.0.identity(), tx.records.find(&records::orphan_search())?);
    tx.records.0.renew_identity();
    let identity = tx.records.0.identity();
    match last.filter(|it| it.identity == before && identity != before) {
        Some(last) => tx.records.put(&records::orphan_search(), &OrphanSearch { identity, ..last }),
        None => Ok(()),
    }
}

impl Orphan {
    /// What its recipient is to hear. `None` stands for a leaving. A file is damaged only if this store knows no better.
    fn fault(&self, tx: &mut Transaction) -> Result<Option<pb::FileFault>> {
        let sent = tx.records.all(&records::sent_files())?.into_iter().find(|it| it.listed.id == self.file);
        let Some(sent) = sent else { return Ok(Some(pb::FileFault::Damaged)) };
        let mut copies = tx.records.all(&records::file_copies().id(&sent.bundle.0).number(sent.index))?;
        copies.retain(|copy| copy.passage.is_some_and(|it| it.grant == self.lane.other_lane()));
        Ok(match copies.first() {
            // Its recipient has forgotten a file that it had signed for.
            Some(FileCopy {
                course: Course::Ended(FileState::Delivered | FileState::Declined, _), ..
            }) => Some(pb::FileFault::Collected),
            Some(FileCopy { is_abandoned: true, .. }) => None,
            _ => Some(pb::FileFault::Damaged),
        })
    }

    fn question(&self, tx: &mut Transaction, run: u64, request: u32, is_budgeted: bool) -> Result<Kind> {
        let lane = self.lane.to_bytes();
        if !self.is_proven {
            let (grants, after, receipts_max) = (vec![lane], vec![run], is_budgeted.into());
            return Ok(Kind::Watch(pb::Watch {
                grants,
                after,
                request,
                everywhere: true,
                receipts_max,
                ..Default::default()
            }));
        }
        let fault = self.fault(tx)?;
        Ok(Kind::Cancel(pb::Cancel {
            grant: lane,
            run,
            seq: self.pieces.into(),
            bundle: self.file.to_bytes(),
            expires_at: self.expires_at.0,
            expired_and_queued_after: Some(0),
            take_back: true,
            is_cancellation: fault.is_some(),
            is_budgeted,
            file_fault: fault.unwrap_or_default().into(),
            ..Default::default()
        }))
    }
}
