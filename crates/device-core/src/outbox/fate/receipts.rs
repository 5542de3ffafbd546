//! Asks for the receipts of sent bundles on one link, and takes them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, Lane, Receipt, pb};

use super::judge::take_receipt;
use super::readings::{Round, last_receipts};
use crate::outbox::custody::finish_ending;
use crate::outbox::{Outbox, Sender};
use crate::records::LastReceipts;
use crate::scheduler::{Demand, RECEIPT_BYTES, Source};
use crate::timing::{backoff, earliest};
use crate::uplink::Uplink;
use crate::{Result, records};

/// Edges in one Watch, and in that of the first flight, so that a reconnect with nothing new stays small.
const RATION: usize = 512;
const FIRST_RATION: usize = 16;
const REQUESTS_MAX: usize = 8;
/// Each of them sends its own copy of an ended edge's receipts.
const CUSTODIANS: u64 = 3;
/// An answer can be lost between relays without a Resubmit, and a slow link can take long over many receipts.
const PATIENCE: Duration = Duration::from_secs(20);
/// The next Watch brings any others again.
const EARLY_RUNS_MAX: usize = 8;
/// The rest follow the first flight if the link lasts this long, or as soon as a receipt brings news.
const REST_AFTER: Duration = Duration::from_secs(1);
/// A Watch can be lost between relays, so it is repeated while receipts are owed.
const REPEAT_MIN: Duration = Duration::from_secs(4);
const REPEAT_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ReceiptWatcher {
    round: Round,
    rounds: u32,
    due: Option<BootTime>,
    /// The application's request for outcomes that this round is to meet, if any.
    fetching: Option<u64>,
    /// By number: the Watches whose end matters. Relays say when they have sent all.
    requests: BTreeMap<u32, Request>,
    last_request: u32,
    heard_at: BootTime,
    had_budget: bool,
    /// The digest of all the device's edges, once this round's survey is answered.
    survey: Option<u64>,
    /// It goes with the round's first Watch, or it could take every budget.
    owes_survey: bool,
    /// Receipts that came ahead of the answers that accept their positions.
    early: BTreeMap<GrantId, Vec<(Receipt, Bytes)>>,
}

struct Request {
    purpose: Purpose,
    /// What its answers can take of a budget, if that has limited it.
    bytes: Option<u64>,
    answers: u32,
    digest: u64,
    /// The lowest `seq` at which a custodian has cut each list.
    cuts: BTreeMap<GrantId, u64>,
}

enum Purpose {
    Survey,
    Round(Vec<(GrantId, u64)>),
    Endings(Vec<(GrantId, LastReceipts)>),
}

impl ReceiptWatcher {
    /// Returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        s: &mut Sender,
        uplink: &mut Uplink,
        is_serving: bool,
    ) -> Result<Option<BootTime>> {
        if self.lost_at().is_some_and(|at| at <= s.tx.now) {
            self.start_over(s.tx.now);
        }
        // Relays have stopped sending receipts as they come.
        if std::mem::replace(&mut self.had_budget, uplink.has_budget()) && !uplink.has_budget() {
            self.due = Some(s.tx.now);
        }
        // They go first, since they end, and a round that is begun again and again may not.
        if is_serving && !self.asks(|it| matches!(it, Purpose::Endings(_))) {
            self.ask_about_endings(s, uplink)?;
            // A round costs less, and would use up the turn in which they may cross the budget.
            let awaits_turn = !uplink.scheduler.has_had_turn(Source::Receipts);
            if uplink.has_budget()
                && awaits_turn
                && !s.readings.endings().is_empty()
                && self.requests.is_empty()
            {
                return Ok(None);
            }
        }
        if let Some(wanted) = s.readings.fetching() {
            self.fetch(s, uplink, wanted, is_serving)?;
        }
        let due = if s.readings.fetching().is_none() { self.repeat(s, uplink, is_serving)? } else { None };
        Ok(earliest(due, self.lost_at()))
    }

    fn ask_about_endings(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<()> {
        let (affordable, mut endings) = (affordable(uplink, CUSTODIANS), Vec::new());
        while endings.len() < affordable
            && let last = endings.last().map(|(grant, _)| *grant)
            && let Some(&grant) =
                s.readings.endings().range(last.unwrap_or_default()..).find(|it| Some(**it) != last)
        {
            match last_receipts(s, grant)? {
                read if !uplink.has_budget() => {
                    endings.push((grant, LastReceipts { after: Some(0), ..read }))
                }
                LastReceipts { after: None, .. } => finish_ending(s, grant)?,
                read => endings.push((grant, read)),
            }
        }
        if !endings.is_empty() && is_admitted(uplink, CUSTODIANS) {
            let edges = Vec::from_iter(endings.iter().map(|(grant, read)| (*grant, read.after.unwrap_or(0))));
            let watch = pb::Watch { everywhere: true, ..watch(s, &edges, uplink, CUSTODIANS) };
            self.send(s, uplink, watch, Purpose::Endings(endings));
        }
        Ok(())
    }

    /// Goes through a round without pauses, since the application waits for its outcomes.
    fn fetch(&mut self, s: &mut Sender, uplink: &mut Uplink, wanted: u64, is_serving: bool) -> Result<()> {
        let mut ration = if is_serving { RATION } else { FIRST_RATION * usize::from(self.rounds == 0) };
        if self.fetching.replace(wanted) != Some(wanted) {
            (self.round, self.rounds, self.survey) =
                (Round::begin(s, uplink.has_budget())?, self.rounds + 1, None);
            self.requests.retain(|_, it| matches!(it.purpose, Purpose::Endings(_)));
            // A call that can look at everything itself needs none.
            let needs_survey = self.round.is_resumed || self.round.unread.len() > affordable(uplink, 1);
            let has_queued = !s.edges.unaccepted().is_empty() || s.files.has_queued();
            self.owes_survey = uplink.has_budget() && (needs_survey || has_queued);
        }
        let has_questions = self.owes_survey || !self.round.unread.is_empty();
        if uplink.has_budget() && (self.is_in_round() || has_questions && !is_admitted(uplink, 1)) {
            return Ok(());
        }
        if std::mem::take(&mut self.owes_survey) {
            self.send(s, uplink, pb::Watch { is_survey: true, ..Default::default() }, Purpose::Survey);
        }
        while ration > 0
            && self.requests.len() < REQUESTS_MAX
            && let Some(&(_, after)) = self.round.unread.front()
        {
            // An edge that was cut short has the whole request, or the others' receipts would come again with each part.
            let edges = self.take_edges(if after > 0 { 1 } else { ration.min(affordable(uplink, 1)) });
            let watch = watch(s, &edges, uplink, 1);
            self.send(s, uplink, watch, Purpose::Round(edges));
            ration *= usize::from(is_serving && !uplink.has_budget());
        }
        if self.round.unread.is_empty() && !self.is_in_round() {
            s.readings.end_fetch();
            self.due = None;
        }
        Ok(())
    }

    fn repeat(&mut self, s: &mut Sender, uplink: &mut Uplink, is_serving: bool) -> Result<Option<BootTime>> {
        let is_first = self.rounds == 0;
        if !s.tx.config.track_delivery || !(is_first || is_serving) {
            return Ok(None);
        }
        let is_due = self.due.take_if(|at| *at <= s.tx.now).is_some() || is_first;
        // Nobody waits for these, so they get only what is to spare.
        if is_due && uplink.scheduler.share(Source::Receipts) >= RECEIPT_BYTES {
            if self.round.unread.is_empty() {
                (self.round, self.rounds) = (Round::begin(s, false)?, self.rounds + 1);
            }
            let edges =
                self.take_edges(affordable(uplink, 1).min(if is_first { FIRST_RATION } else { RATION }));
            let watch = watch(s, &edges, uplink, 1);
            // What a limit leaves out is for the next request of the application, if it makes any.
            let receipts_max = if s.readings.was_fetched() { watch.receipts_max } else { 0 };
            if !edges.is_empty() {
                uplink.send(Kind::Watch(pb::Watch { receipts_max, ..watch }));
            }
        }
        let mut wait = || match self.round.unread.is_empty() {
            true => backoff(&mut s.tx.entropy, REPEAT_MIN, REPEAT_MAX, self.rounds.saturating_sub(1)),
            false => REST_AFTER,
        };
        Ok(is_serving.then(|| *self.due.get_or_insert_with(|| s.tx.now + wait())))
    }

    fn take_edges(&mut self, count: usize) -> Vec<(GrantId, u64)> {
        self.round.unread.drain(..count.min(self.round.unread.len())).collect()
    }

    fn send(&mut self, s: &Sender, uplink: &mut Uplink, watch: pb::Watch, purpose: Purpose) {
        let receipts = watch.grants.len() as u64 * u64::from(watch.receipts_max);
        let copies = if watch.everywhere { CUSTODIANS } else { 1 };
        let bytes = uplink.has_budget().then_some(receipts * copies * RECEIPT_BYTES);
        (self.last_request, self.heard_at) = (self.last_request + 1, s.tx.now);
        self.requests.insert(
            self.last_request,
            Request { purpose, bytes, answers: 0, digest: 0, cuts: BTreeMap::new() },
        );
        uplink.send(Kind::Watch(pb::Watch { request: self.last_request, ..watch }));
        uplink.scheduler.expect(bytes.unwrap_or(0));
        uplink.scheduler.note_turn(Source::Receipts);
    }

    pub(crate) fn take_watched(&mut self, s: &mut Sender, answer: &pb::Watched) -> Result<()> {
        let Some(mut request) = self.requests.remove(&answer.request) else { return Ok(()) };
        (self.heard_at, request.answers, request.digest) =
            (s.tx.now, request.answers + 1, request.digest ^ answer.digest);
        for (grant, after) in
            answer.cuts.iter().filter_map(|cut| Some((GrantId::parse(&cut.grant).ok()?, cut.after)))
        {
            request.cuts.entry(grant).and_modify(|lowest| *lowest = after.min(*lowest)).or_insert(after);
        }
        if request.answers < answer.answers {
            self.requests.insert(answer.request, request);
            return Ok(());
        }
        match request.purpose {
            Purpose::Survey => self.survey = Some(request.digest),
            Purpose::Round(edges) => {
                let cut = |(grant, from): &(GrantId, u64)| {
                    request.cuts.get(grant).copied().filter(|cut| cut > from)
                };
                let unfinished =
                    &edges[edges.iter().position(|it| cut(it).is_some()).unwrap_or(edges.len())..];
                for (index, edge) in unfinished.iter().enumerate().rev() {
                    self.round.unread.push_front((edge.0, cut(edge).filter(|_| index == 0).unwrap_or(0)));
                }
            }
            Purpose::Endings(endings) => {
                for (grant, LastReceipts { occasion, .. }) in endings {
                    let after = request.cuts.get(&grant).copied();
                    if request.bytes.is_some() {
                        s.tx.records
                            .put(&records::last_receipts().id(&grant.0), &LastReceipts { occasion, after })?;
                    }
                    if occasion.0 == s.directory.has_ended(grant) && after.is_none() {
                        finish_ending(s, grant)?;
                    }
                }
                return Ok(());
            }
        }
        if self.round.is_budgeted && !self.is_in_round() {
            self.round.save(s.tx, self.survey)
        } else {
            Ok(())
        }
    }

    pub(crate) fn take_receipts(&mut self, s: &mut Sender, receipts: &[Bytes]) -> Result<()> {
        self.heard_at = s.tx.now;
        let parsed = receipts.iter().filter_map(|signed| Some((Receipt::parse(signed).ok()?, signed)));
        for (receipt @ Receipt { grant, place, .. }, signed) in parsed.filter(|it| it.0.lane == Lane::Main) {
            if take_receipt(s, &receipt, signed)? && !self.round.unread.is_empty() {
                self.due = Some(s.tx.now);
            }
            if s.tx.config.track_delivery
                && s.edges.unaccepted().contains(&grant)
                && s.edges.get(grant).accepted < place.seq
            {
                let early = self.early.entry(grant).or_default();
                early.retain(|(kept, _)| kept.place.run != place.run || kept.place.seq > place.seq);
                early.truncate(EARLY_RUNS_MAX - 1);
                early.insert(0, (receipt, Bytes::copy_from_slice(signed)));
            }
        }
        Ok(())
    }

    /// More positions have been accepted.
    pub(crate) fn retry_early(&mut self, s: &mut Sender) -> Result<()> {
        let early = std::mem::take(&mut self.early).into_values().flatten();
        self.take_receipts(s, &Vec::from_iter(early.map(|(_, signed)| signed)))
    }

    pub(crate) fn start_over(&mut self, now: BootTime) {
        (self.rounds, self.round, self.due, self.fetching) = (1, Round::default(), Some(now), None);
        self.requests.clear();
    }

    pub(crate) fn survey(&self) -> Option<u64> {
        self.survey
    }

    pub(crate) fn demand(&self, outbox: &Outbox) -> Demand {
        Demand {
            has_work: outbox.readings.is_fetching() || !outbox.readings.endings().is_empty(),
            awaited_bytes: self.requests.values().map(|it| it.bytes.unwrap_or(0).max(1)).sum(),
        }
    }

    fn asks(&self, is_wanted: fn(&Purpose) -> bool) -> bool {
        self.requests.values().any(|it| is_wanted(&it.purpose))
    }

    fn is_in_round(&self) -> bool {
        self.asks(|it| !matches!(it, Purpose::Endings(_)))
    }

    fn lost_at(&self) -> Option<BootTime> {
        (!self.requests.is_empty()).then(|| self.heard_at + PATIENCE)
    }
}

/// Whether it may ask for at least one receipt, if that comes this often.
fn is_admitted(uplink: &mut Uplink, copies: u64) -> bool {
    uplink.scheduler.admits(Source::Receipts, copies * RECEIPT_BYTES)
}

/// How many receipts to ask for, if each comes that often.
fn affordable(uplink: &mut Uplink, copies: u64) -> usize {
    (uplink.scheduler.share(Source::Receipts) / RECEIPT_BYTES / copies).clamp(1, RATION as u64) as usize
}

fn watch(s: &Sender, edges: &[(GrantId, u64)], uplink: &mut Uplink, copies: u64) -> pb::Watch {
    let receipts_max = (affordable(uplink, copies) / edges.len().max(1)).max(1) as u32;
    pb::Watch {
        grants: edges.iter().map(|(grant, _)| grant.to_bytes()).collect(),
        after: edges.iter().map(|(grant, after)| s.edges.get(*grant).settled.max(*after)).collect(),
        receipts_max: if uplink.has_budget() { receipts_max } else { 0 },
        ..Default::default()
    }
}
