//! A sender that is restored between a bundle and its files has lost their pieces, and knows nothing of them. A relay
//! names such an *orphan*, since its recipient waits for it. It is fenced as damaged, which tells the recipient, once
//! two whole custodians lack the same piece. One that they have between them was accepted, and is left alone.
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
use crate::records::OrphanSearch;
use crate::scheduler::{Demand, Source};
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Result, records};

const ORPHANS_MAX: usize = 256;
/// Sets these apart from all other requests for receipts.
const ORPHAN_REQUEST: u32 = 3 << 30;
const ASK_AGAIN_MIN: Duration = Duration::from_secs(2);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(60);
const SEARCH_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A call with less to spare leaves the search to a later one.
const SEARCH_BYTES_MIN: u64 = 16 << 10;

pub(super) struct Orphan {
    slip: pb::Slip,
    is_proven: bool,
}

/// One link's questions about them.
#[derive(Default)]
pub(crate) struct Orphans {
    asked: BTreeMap<(GrantId, u64), Question>,
    requests: u32,
    search: Search,
    /// Pauses must grow even if the disk is too full to note a search.
    pause_min: Duration,
}

#[derive(Default)]
enum Search {
    #[default]
    Unconsidered,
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

impl Orphans {
    pub(crate) fn take_awaited(s: &mut Sender, slips: &[pb::Slip]) {
        for slip in slips {
            if let (Ok(lane), Ok(file)) = (GrantId::parse(&slip.lane), BundleId::parse(&slip.file))
                && s.files.orphans.len() < ORPHANS_MAX
                && s.files.open.values().all(|copy| copy.file != file)
            {
                let orphan = Orphan { slip: slip.clone(), is_proven: false };
                s.files.orphans.entry((lane, Place::of_piece(file, 1).run)).or_insert(orphan);
            }
        }
    }

    pub(crate) fn is_search_due(tx: &mut Transaction) -> Result<bool> {
        Ok(time_to_search(tx)?.is_zero())
    }

    /// Returns when to be called again. A copy `is_in_use` once it collects or sends. One that is only looked at must not
    /// end the files that its original can still finish.
    pub(crate) fn search(
        &mut self,
        s: &mut Sender,
        uplink: &mut Uplink,
        is_in_use: bool,
    ) -> Result<Option<BootTime>> {
        match self.search {
            Search::Unconsidered if !is_in_use || s.directory.lags() => {}
            Search::Unconsidered if Self::is_search_due(s.tx)? => self.begin_search(s, uplink),
            Search::Unconsidered => {
                if last_search(s.tx)?.at.before(SEARCH_INTERVAL) > s.passed() {
                    note_search(s)?;
                }
                self.pause_search(s)?;
            }
            Search::Paused { until } if until <= s.tx.now => self.begin_search(s, uplink),
            Search::Asked { until, .. } if until <= s.tx.now => self.search = Search::Answered,
            _ => {}
        }
        // A process that ends sooner leaves it all to the next.
        if matches!(self.search, Search::Answered) && self.is_done(s.files) {
            note_search(s)?;
            self.pause_search(s)?;
        }
        Ok(match self.search {
            Search::Asked { until, .. } | Search::Paused { until } => Some(until),
            _ => None,
        })
    }

    fn begin_search(&mut self, s: &Sender, uplink: &mut Uplink) {
        if uplink.scheduler.share(Source::Files) < SEARCH_BYTES_MIN {
            self.search = Search::Unaffordable;
            return;
        }
        let receipts_max = uplink.has_budget().into();
        uplink.send(Kind::Watch(pb::Watch {
            request: ORPHAN_REQUEST,
            is_survey: true,
            seeks_orphans: true,
            receipts_max,
            ..Default::default()
        }));
        self.search = Search::Asked { answers: 0, until: s.tx.now + ASK_AGAIN_MIN + uplink.link_handshake() };
    }

    fn pause_search(&mut self, s: &mut Sender) -> Result<()> {
        self.pause_min = (2 * self.pause_min).clamp(ASK_AGAIN_MIN, SEARCH_INTERVAL);
        let pause = time_to_search(s.tx)?.clamp(self.pause_min, SEARCH_INTERVAL);
        self.search = Search::Paused { until: s.tx.now + pause };
        Ok(())
    }

    /// Returns when to be called again.
    pub(crate) fn pump(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Option<BootTime> {
        let (now, soon, directory) = (s.tx.now, s.passed() + EXPIRY_MARGIN, s.directory);
        s.files.orphans.retain(|(lane, _), it| {
            let grant = lane.other_lane();
            soon < Time(it.slip.expires_at)
                && directory.find_edge(grant).is_some()
                && !directory.has_ended(grant)
        });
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
                uplink.send(orphan.question(run, request, uplink.has_budget()));
                uplink.scheduler.expect(QUESTION_BYTES);
                uplink.scheduler.note_turn(Source::Files);
            }
        }
        self.asked.values().map(|it| it.next_at).filter(|at| *at > now).min()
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
        if kept.through >= orphan.slip.pieces {
            s.files.orphans.remove(&name);
        } else if !question.holes.insert(kept.through) {
            tracing::debug!("a file that another copy of this device has begun cannot be finished");
            orphan.is_proven = true;
            self.asked.remove(&name);
        }
        Some(())
    }

    pub(crate) fn take_fate(s: &mut Sender, answer: &pb::CancelAnswer) {
        if let Some(asked) = answer.cancel.as_ref().filter(|_| answer.refusal == 0)
            && let Ok(lane) = GrantId::parse(&asked.grant)
        {
            s.files.orphans.remove(&(lane, asked.run));
        }
    }

    pub(crate) fn demand(&self, files: &SentFiles) -> Demand {
        let questions = || files.orphans.keys().map(|name| self.asked.get(name));
        Demand {
            has_work: questions().any(|it| it.is_none()),
            awaited_bytes: questions().flatten().filter(|it| it.is_awaited).count() as u64 * QUESTION_BYTES,
        }
    }

    /// Whether a short connection has nothing more to wait for.
    pub(crate) fn is_done(&self, files: &SentFiles) -> bool {
        !matches!(self.search, Search::Asked { .. })
            && matches!(self.demand(files), Demand { has_work: false, awaited_bytes: 0 })
    }
}

fn last_search(tx: &mut Transaction) -> Result<OrphanSearch> {
    Ok(tx.records.find(&records::orphan_search())?.unwrap_or_default())
}

fn time_to_search(tx: &mut Transaction) -> Result<Duration> {
    let OrphanSearch { identity, copied_at, at } = last_search(tx)?;
    let due_at = at + (at - copied_at).min(SEARCH_INTERVAL);
    Ok(if identity == tx.records.0.identity() { due_at - tx.clock.passed(tx.now) } else { Duration::ZERO })
}

/// It must not fail a link on a full disk.
fn note_search(s: &mut Sender) -> Result<()> {
    if !s.tx.records.0.has_room_for(SEARCH_BYTES_MIN)? {
        return Ok(());
    }
    let (identity, at, last) =
        (s.tx.records.0.identity(), s.passed(), s.tx.records.find(&records::orphan_search())?);
    let copied_at =
        last.map_or(Time(0), |last| if last.identity == identity { last.copied_at.min(at) } else { at });
    s.tx.records.put(&records::orphan_search(), &OrphanSearch { identity, copied_at, at })
}

impl Orphan {
    fn question(&self, run: u64, request: u32, is_budgeted: bool) -> Kind {
        let pb::Slip { lane, file, pieces, expires_at, .. } = self.slip.clone();
        if !self.is_proven {
            let (grants, after, receipts_max) = (vec![lane], vec![run], is_budgeted.into());
            return Kind::Watch(pb::Watch {
                grants,
                after,
                request,
                everywhere: true,
                receipts_max,
                ..Default::default()
            });
        }
        Kind::Cancel(pb::Cancel {
            grant: lane,
            run,
            seq: pieces.into(),
            bundle: file,
            expires_at,
            expired_and_queued_after: Some(0),
            take_back: true,
            is_cancellation: true,
            is_budgeted,
            file_fault: pb::FileFault::Damaged.into(),
            ..Default::default()
        })
    }
}
