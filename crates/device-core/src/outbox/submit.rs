//! Submits the outbox on one link. Edges take turns, a bundle or a chunk at a time, and hurried ones go first.

mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{CHUNK_BYTES, ENVELOPES_A_FRAME_MAX, UNANSWERED_MAX};
use postern_wire::pb::from_device::Kind;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, BundleId, Envelope, GrantId, Hash, Header, Place, chunk_count};

use super::bundles::sent_bundle;
use super::custody::{accept_next, accept_unconfirmed, envelope_to_submit, recall};
use super::edges::{Edges, Proof, entry_key, first_number};
use super::fate::adopt_fence;
use super::rota::Rota;
use super::{Sender, copies, lapsed};
use crate::records::{Caveat, Sending};
use crate::scheduler::{Scheduler, Source};
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Error, Result, State, records};
use turns::Candidate;

const TICKETS_MAX: usize = 4_096;
const _: () = assert!(TICKETS_MAX + ENVELOPES_A_FRAME_MAX <= UNANSWERED_MAX);
/// Four bytes on the wire.
const TICKET_NAME_BITS: u32 = 28;
/// Bounds what a failover has to send again.
const UNANSWERED_BYTES_MAX: u64 = 32 << 20;
/// An edge with nothing under way may send a body this small past a full window.
const PROMPT_BYTES_MAX: u32 = 2 << 10;
/// How many turns an edge waits for others to reach the same bundle, so that its body is sent once.
const DEFERRALS_MAX: u8 = 16;
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(4);
/// A relay that is cut off in one direction only can be wrong that no other would do better.
const EVERYWHERE_BELIEVED: Duration = Duration::from_secs(15);
/// They make the first pause about a second.
const EVERYWHERE_STRIKES: u32 = 5;
const RETRY_HELD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Submitter {
    lanes: BTreeMap<GrantId, Lane>,
    tickets: BTreeMap<u64, Ticket>,
    last_ticket: u64,
    unanswered_bytes: u64,
    turns: u64,
    /// The outbox's count of those, at the last look.
    moves: u64,
    /// Whether the relay has shown a fresh lease lately, so that its word is final.
    is_vouched_for: bool,
    /// Some word of the relay waits for that.
    awaits_lease: bool,
    /// Whether its link is the one that serves.
    pub is_serving: bool,
    /// Whether its relay has borne out the time by which bundles were dated.
    pub has_time: bool,
    /// Whether its link has asked for the directory, which orders wait for.
    pub is_greeting: bool,
    /// A long body is being asked about or uploaded. Questions about others would use up a budget.
    is_uploading: bool,
    rota: Rota<GrantId>,
    /// The bytes that the other edges have earned for those that are turned away.
    retry_allowance: u64,
}

struct Ticket {
    number: u64,
    grant: GrantId,
    seq: u64,
    bytes: u64,
    source: Source,
}

/// One edge's progress on this link.
#[derive(Default)]
struct Lane {
    /// The positions that are submitted and not yet accepted, and whether each is stored.
    sent: BTreeMap<u64, bool>,
    /// Those of them whose bundle another copy of this device has taken back, as the relay says, and whether it has
    /// cancelled that.
    fenced: BTreeMap<u64, bool>,
    /// Every position before this one is accepted or in `sent`.
    next: u64,
    /// Every position up to this one is accepted, or stored on a word that is not final.
    stored_through: u64,
    /// Some of those were stored on another link's word, and go again once this relay's is final.
    has_skipped: bool,
    head: Option<Box<Head>>,
    /// The position that was submitted to learn how much of its body the relay lacks.
    probe: Option<u64>,
    /// A position, and the chunk from which the relay wants its body.
    resume: Option<(u64, u32)>,
    refusal: Option<Reason>,
    /// Since when the relay has said that any custodian would refuse.
    refused_everywhere_at: Option<BootTime>,
    is_testing: bool,
    /// What it sends next is urgent, or ahead of an urgent position.
    is_hurried: bool,
    strikes: u32,
    retry_at: BootTime,
    last_turn: u64,
    deferrals: u8,
    /// The furthest position that it has loaded, and the run that the edge's tip had at the last look.
    furthest: Place,
    tip_run: u64,
    /// The edge's tip at each ping that is to prove it, with the ping's token.
    pings: VecDeque<(u64, Place)>,
    /// The tip at the last of those that was answered.
    proven: Place,
    /// Tickets up to this one were for a run that the outbox has left.
    void_through: u64,
    /// The outbox's count of those, at the last look.
    withdrawals: u64,
}

/// What a lane sends next.
struct Head {
    envelope: Envelope,
    number: u64,
    /// How many recipients still need the body.
    queued: u32,
    repeat: bool,
    /// It is a header that stands in for a bundle which is being taken back.
    is_cancellation: bool,
    /// The next chunk of a long body, or `None` if only the relay knows it.
    chunk: Option<u32>,
}

impl Head {
    /// 0 where the body is inline, or gone.
    fn chunks_to_upload(&self) -> u32 {
        let count = chunk_count(self.envelope.header().body_bytes);
        if count > 1 && self.envelope.wrapped_key().is_some() { count } else { 0 }
    }

    /// About what its next frame takes.
    fn frame_bytes(&self) -> u64 {
        let has_body =
            self.envelope.wrapped_key().is_some() && (self.chunks_to_upload() == 0 || self.chunk.is_some());
        let body_bytes = if has_body { self.envelope.header().body_bytes as usize } else { 0 };
        (self.envelope.bytes().len() + body_bytes.min(CHUNK_BYTES)) as u64
    }
}

impl Submitter {
    pub(crate) fn has_submitted(&self) -> bool {
        self.last_ticket > 0
    }

    /// Sends what the window allows, and returns when a refused edge is to be tried again.
    pub(crate) fn pump(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        self.follow_edges(s.edges.unaccepted());
        self.follow_runs(s)?;
        while self.take_turns(s, uplink)? {}
        self.ask_for_proofs(s.edges, uplink);
        Ok(self.lanes.values().map(|lane| lane.retry_at).filter(|at| *at > s.tx.now).min())
    }

    /// Leaves one lane for each of these, in one walk through both lists.
    fn follow_edges(&mut self, unaccepted: &BTreeSet<GrantId>) {
        let (mut wanted, mut missing) = (unaccepted.iter().peekable(), Vec::new());
        self.lanes.retain(|grant, _| {
            missing.extend(std::iter::from_fn(|| wanted.next_if(|it| *it < grant)));
            wanted.next_if_eq(&grant).is_some()
        });
        self.lanes
            .extend(missing.into_iter().chain(wanted).map(|grant| (*grant, Lane::after(self.last_ticket))));
    }

    pub(crate) fn take_pong(&mut self, token: u64) {
        for lane in self.lanes.values_mut() {
            if let Some(index) = lane.pings.iter().position(|(asked, _)| *asked == token) {
                lane.proven = lane.pings[index].1;
                lane.pings.drain(..=index);
            }
        }
    }

    /// One ping stands for all the positions that have been given since the last. Its token names their bundles, so a
    /// pong that was meant for another copy of this process proves nothing here.
    fn ask_for_proofs(&mut self, edges: &Edges, uplink: &mut Uplink) {
        let (mut asking, mut lineages) = (Vec::new(), Vec::new());
        for (grant, lane) in &mut self.lanes {
            let Sending { tip, submitted, .. } = *edges.get(*grant);
            if self.is_serving
                && tip.seq > submitted
                && tip != lane.pings.back().map_or(lane.proven, |(_, asked)| *asked)
                && edges.is_of_serving_link(*grant, tip.run)
            {
                lineages.extend(grant.0.into_iter().chain(edges.tip_lineage(*grant).0));
                asking.push((lane, tip));
            }
        }
        if !asking.is_empty() {
            let token = first_number(Hash::of(&[&lineages]));
            asking.into_iter().for_each(|(lane, tip)| lane.pings.push_back((token, tip)));
            uplink.ping_with(token);
        }
    }

    /// Forgets what was sent in a run that this process or another has left since.
    fn follow_runs(&mut self, s: &mut Sender) -> Result<()> {
        if std::mem::replace(&mut self.moves, s.edges.moves()) == s.edges.moves() {
            return Ok(());
        }
        for (grant, lane) in &mut self.lanes {
            let (&Sending { tip, accepted, .. }, furthest) = (s.edges.get(*grant), lane.furthest);
            if std::mem::replace(&mut lane.tip_run, tip.run) != tip.run
                && furthest.seq > accepted
                && s.tx
                    .records
                    .find(&entry_key(*grant, furthest.seq))?
                    .is_none_or(|entry| entry.run != furthest.run)
            {
                *lane = Lane { tip_run: tip.run, last_turn: lane.last_turn, ..Lane::after(self.last_ticket) };
            }
        }
        Ok(())
    }

    /// One round. Returns whether anything was sent.
    fn take_turns(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<bool> {
        // Lanes at the same bundle go together. Expired headers travel apart, as they have no body.
        let mut groups: BTreeMap<(u64, bool, bool), Vec<GrantId>> = BTreeMap::new();
        let mut unproven = BTreeMap::new();
        for (grant, lane) in &mut self.lanes {
            if self.is_vouched_for && std::mem::take(&mut lane.has_skipped) {
                (lane.next, lane.head) = (0, None);
            } else if !self.is_vouched_for && uplink.has_budget() {
                self.awaits_lease |= lane.skip_unconfirmed(s, *grant)?;
            }
            // After a refusal one bundle tests the way, rather than a whole window.
            lane.is_testing = lane.refusal.is_some() || self.rota.is_turned_away(*grant);
            if !self.has_time && lane.would_fix_a_date(s, *grant)? {
                continue;
            }
            if self.has_time && lane.begins_with_lapsed(s, *grant)? {
                lapsed::pass_over(s, *grant)?;
            }
            if let Some(head) = lane.load_head(s, *grant, &mut unproven)? {
                groups
                    .entry((head.number, head.envelope.wrapped_key().is_some(), head.is_cancellation))
                    .or_default()
                    .push(*grant);
            }
        }
        // A body waits for the edges that await a pong, so that it is sent once.
        let awaited = BTreeSet::from_iter(unproven.values());
        groups.retain(|_, group| !awaited.contains(&self.head(group[0]).envelope.header().bundle()));
        groups.values_mut().for_each(|group| group.truncate(ENVELOPES_A_FRAME_MAX));
        // An answer would come behind whatever is sent meanwhile, and the urgent bundle behind that again.
        let probing = self.lanes.iter().filter(|(_, lane)| lane.probe.is_some()).map(|(grant, _)| grant);
        uplink.reserve(
            probing.chain(unproven.keys()).any(|grant| self.lanes[grant].is_hurried)
                || self.is_greeting && s.lines.has_urgent_unaddressed(),
        );
        let groups = self.candidates(
            &uplink.scheduler,
            groups.into_values().collect(),
            &Vec::from_iter(unproven.into_keys()),
        );
        let mut groups: Vec<_> = groups.into_iter().enumerate().collect();
        let place = |grant: &GrantId| (self.lanes[grant].last_turn, self.rota.rank(*grant));
        groups.sort_by_key(|(_, group)| {
            (group.source == Source::Retries, !group.is_hurried, group.lanes.iter().map(place).min())
        });
        let is_ready = |group: &[GrantId]| group.iter().any(|grant| self.lanes[grant].is_uploading());
        self.is_uploading = self.lanes.values().any(|lane| lane.probe.is_some())
            || groups.iter().any(|(_, group)| is_ready(&group.lanes));
        let turns = self.turns;
        let (mut deferred, mut has_hurried) = (Vec::new(), false);
        for (age_rank, candidate @ Candidate { lanes: group, source, is_hurried, .. }) in &groups {
            let (lane, head) = (&self.lanes[&group[0]], self.head(group[0]));
            // A crowd would take each ticket as it comes free. So a few edges with nothing under way pass it.
            let may_pass = lane.sent.is_empty()
                && (head.queued as usize) < ENVELOPES_A_FRAME_MAX
                && self.tickets.len() + group.len() <= TICKETS_MAX + ENVELOPES_A_FRAME_MAX;
            if self.tickets.len() >= TICKETS_MAX && !may_pass || self.unanswered_bytes >= UNANSWERED_BYTES_MAX
            {
                continue;
            }
            let is_prompt = lane.sent.is_empty() && head.envelope.header().body_bytes <= PROMPT_BYTES_MAX;
            let has_room =
                if *is_hurried { uplink.has_room() } else { !has_hurried && uplink.has_spare_room() };
            let others_follow =
                *age_rank > 0 && group.len() < head.queued as usize && lane.deferrals < DEFERRALS_MAX;
            if others_follow && !is_prompt && !is_hurried {
                deferred.push(group[0]);
            } else if is_prompt || has_room {
                let served = self.affordable(&mut uplink.scheduler, group, *source);
                if !served.is_empty() {
                    self.serve(s, uplink, (&served, candidate))?;
                    has_hurried |= is_hurried;
                }
            }
        }
        let moved = self.turns > turns;
        deferred.into_iter().for_each(|grant| self.lane(grant).deferrals += u8::from(moved));
        Ok(moved)
    }

    /// Under a budget, the `group` may be only some of the lanes that are `waiting` for its body.
    fn serve(
        &mut self,
        s: &mut Sender,
        uplink: &mut Uplink,
        (group, Candidate { lanes: waiting, source, is_first_in_line, is_hurried }): (&[GrantId], &Candidate),
    ) -> Result<()> {
        self.turns += 1;
        let head = self.head(group[0]);
        let (bundle, count, has_body) =
            (head.envelope.header().bundle(), head.chunks_to_upload(), head.envelope.wrapped_key().is_some());
        let next = group.iter().map(|grant| self.head(*grant).chunk).min().flatten();
        let index = if count == 0 { has_body.then_some(0) } else { next.filter(|index| *index < count) };
        let data = match index
            .map(|index| s.tx.records.get(&records::bodies().id(&bundle.0).number(index)))
            .transpose()
        {
            Err(Error::Damaged(cause)) => {
                tracing::warn!(%bundle, cause, "a queued bundle cannot be read, and is given up");
                for &grant in waiting {
                    let lane = self.lane(grant);
                    lane.head = None;
                    // Its header goes alone, so that the edge flows on. A receipt for an earlier try still settles it.
                    let copy = s.tx.records.get(&entry_key(grant, lane.next))?.copy;
                    copies::change(s, copy, |it| it.state = State::Unknown)?;
                }
                return Ok(());
            }
            data => data?.unwrap_or_default(),
        };
        let (is_probe, is_retry) = (count > 0 && next.is_none(), *source == Source::Retries);
        self.note_sent(*source, self.head(group[0]).frame_bytes());
        if *is_first_in_line && (is_retry || !is_probe) {
            uplink.scheduler.note_turn(*source);
        }
        self.is_uploading |= is_probe;
        for grant in group {
            let seq = self.head(*grant).envelope.header().place.seq;
            s.edges.note_submitted(*grant, seq);
            let turn = self.turns;
            if std::mem::replace(&mut self.lane(*grant).last_turn, turn) == 0 {
                uplink.scheduler.expect_receipt();
            }
        }
        if count == 0 {
            self.submit(uplink, *source, group, data);
            return Ok(());
        }
        let lanes: Vec<_> = group.iter().copied().filter(|grant| self.head(*grant).chunk == next).collect();
        match next {
            Some(index) if index < count => {
                // Those that a budget has not let ask yet would otherwise need the body once more.
                let unasked = waiting.iter().filter(|grant| self.head(**grant).chunk.is_none());
                let by_partition: BTreeMap<_, _> = unasked
                    .chain(&lanes)
                    .map(|grant| (s.directory.edge(*grant).recipient_partition, grant.to_bytes()))
                    .collect();
                let grants = by_partition.into_values().collect();
                let (bundle, is_hurried) = (bundle.to_bytes(), *is_hurried);
                uplink.send(Kind::Upload(pb::Upload { bundle, index, data, grants, is_hurried }));
                lanes.iter().for_each(|grant| {
                    self.lane(*grant).head.iter_mut().for_each(|head| head.chunk = Some(index + 1))
                });
            }
            _ => self.submit(uplink, *source, &lanes, Bytes::new()),
        }
        Ok(())
    }

    fn submit(&mut self, uplink: &mut Uplink, source: Source, group: &[GrantId], body: Bytes) {
        let mut submit = pb::Submit {
            envelopes: Vec::with_capacity(group.len()),
            body,
            repeat: false,
            is_budgeted: uplink.has_budget(),
            is_cancellation: group.iter().all(|grant| self.head(*grant).is_cancellation),
        };
        for &grant in group {
            let lane = self.lane(grant);
            let Some(head) = lane.head.take() else { continue };
            let (seq, is_probe) =
                (head.envelope.header().place.seq, head.chunks_to_upload() > 0 && head.chunk.is_none());
            lane.sent.insert(seq, false);
            (lane.probe, lane.deferrals) = (is_probe.then_some(seq), 0);
            let bytes = if submit.envelopes.is_empty() && !is_probe {
                head.envelope.header().body_bytes.into()
            } else {
                0
            };
            self.unanswered_bytes += bytes;
            let (ticket, number) = (self.next_ticket(grant, head.envelope.header().place), self.last_ticket);
            self.tickets.insert(ticket, Ticket { number, grant, seq, bytes, source });
            submit.envelopes.push(pb::Ticketed { ticket, envelope: head.envelope.bytes().clone() });
            submit.repeat |= head.repeat;
        }
        uplink.send(Kind::Submit(submit));
    }

    /// TCP can bring one answer to both copies of a process that was rolled back, and the copies may have given the same
    /// count to different bundles. So a ticket names its position.
    fn next_ticket(&mut self, grant: GrantId, Place { run, seq, .. }: Place) -> u64 {
        self.last_ticket += 1;
        let name = first_number(Hash::of(&[&grant.0, &run.to_le_bytes(), &seq.to_le_bytes()]));
        self.last_ticket << TICKET_NAME_BITS | name >> (u64::BITS - TICKET_NAME_BITS)
    }

    pub(crate) fn take_answers(
        &mut self,
        s: &mut Sender,
        scheduler: &mut Scheduler,
        answers: &pb::Answers,
    ) -> Result<()> {
        self.follow_runs(s)?;
        for (tickets, is_cancelled) in [(&answers.blocked, false), (&answers.cancelled, true)] {
            for ticket in tickets.iter().filter_map(|it| self.tickets.get(it)) {
                if let Some(lane) =
                    self.lanes.get_mut(&ticket.grant).filter(|it| ticket.number > it.void_through)
                {
                    lane.fenced.insert(ticket.seq, is_cancelled);
                }
            }
        }
        for ticket in &answers.stored {
            let is_probe =
                |it: &Ticket| self.lanes.get(&it.grant).is_some_and(|lane| lane.probe == Some(it.seq));
            // A question about a body that the relay has whole is a submission.
            if self.tickets.get(ticket).is_some_and(is_probe) {
                scheduler.note_turn(Source::Long);
            }
            let Some((grant, seq, lane)) = self.redeem(*ticket) else { continue };
            lane.sent.insert(seq, true);
            self.accept_stored(s, grant)?;
        }
        let (is_final, has_budget) = (self.is_vouched_for, scheduler.has_budget());
        self.awaits_lease |= !is_final;
        for refusal in &answers.refused {
            let Some((grant, seq, lane)) = self.redeem(refusal.ticket) else { continue };
            lane.sent.remove(&seq);
            if seq <= lane.next {
                (lane.next, lane.head) = (seq, None);
            }
            let is_next = s.edges.unaccepted().contains(&grant) && seq == s.edges.get(grant).accepted + 1;
            let earlier = lane.refusal;
            let since = earlier.and(lane.refused_everywhere_at).unwrap_or(s.tx.now);
            lane.refused_everywhere_at = refusal.is_everywhere.then_some(since);
            match refusal.reason() {
                Reason::PositionTaken if is_next => {
                    s.edges.move_to_new_run(s.tx, s.directory, grant, seq)?;
                    self.follow_runs(s)?;
                }
                Reason::EdgeRevoked | Reason::RecipientRevoked
                    if is_final && s.edges.unaccepted().contains(&grant) =>
                {
                    recall(s, grant)?
                }
                Reason::BodyMissing if seq > lane.next => {}
                Reason::BodyMissing => {
                    // Only a relay that has kept nothing of the last upload calls for a pause.
                    if lane.resume.replace((seq, refusal.next_chunk)) == Some((seq, refusal.next_chunk)) {
                        lane.pause(s.tx, Reason::BodyMissing);
                    } else if is_next {
                        self.rota.let_in(grant);
                    }
                }
                // Only a new edition of the grant ends a hold, and that brings a retry.
                Reason::Suspended if s.directory.is_held(grant) => {
                    (lane.refusal, lane.retry_at) = (Some(Reason::Suspended), s.tx.now + RETRY_HELD)
                }
                // A budget does not pay twice for the same refusal, unless its link lasts.
                reason if has_budget && closes_edge(reason) => {
                    (lane.refusal, lane.retry_at) = (Some(reason), s.tx.now + RETRY_MAX)
                }
                // The relay says when that is over.
                reason if refusal.is_everywhere => {
                    lane.strikes = lane.strikes.max(EVERYWHERE_STRIKES);
                    lane.pause(s.tx, reason)
                }
                // Even a final refusal of a position is retried, or the edge would have a gap for good.
                // Once the bundle has expired, its header takes its place.
                reason => lane.pause(s.tx, reason),
            }
            if let Some(reason) = self.refusal(grant).filter(|reason| Some(*reason) != earlier) {
                self.rota.turn_away(grant, closes_edge(reason));
            }
        }
        if answers.retry_now {
            let waiting = self.lanes.values_mut().filter(|lane| lane.refusal == Some(Reason::NoSecondZone));
            waiting.for_each(|lane| (lane.retry_at, lane.strikes) = Default::default());
        }
        Ok(())
    }

    fn accept_stored(&mut self, s: &mut Sender, grant: GrantId) -> Result<()> {
        let (is_final, lane) = (self.is_vouched_for, self.lanes.entry(grant).or_default());
        while s.edges.unaccepted().contains(&grant) {
            let accepted = s.edges.get(grant).accepted;
            let next = 1 + if is_final { accepted } else { accepted.max(lane.stored_through) };
            if lane.sent.get(&next) != Some(&true) {
                break;
            } else if is_final {
                if let Some(is_cancelled) = lane.fenced.remove(&next) {
                    let copy = s.tx.records.get(&entry_key(grant, next))?.copy;
                    adopt_fence(s, copy, is_cancelled)?;
                }
                accept_next(s, grant)?;
            } else {
                accept_unconfirmed(s, grant, next)?;
            }
            (lane.stored_through, lane.refusal, lane.strikes) = (next.max(lane.stored_through), None, 0);
            self.rota.let_in(grant);
        }
        Ok(())
    }

    /// Says whether the relay's word is final now. Returns whether that has settled anything that waited.
    pub(crate) fn vouch(&mut self, s: &mut Sender, is_vouched_for: bool) -> Result<bool> {
        self.is_vouched_for = is_vouched_for;
        if !is_vouched_for || !std::mem::take(&mut self.awaits_lease) {
            return Ok(false);
        }
        // The relay's word was about the old positions of bundles that have moved since.
        self.follow_runs(s)?;
        for grant in Vec::from_iter(self.lanes.keys().copied()) {
            self.accept_stored(s, grant)?;
        }
        Ok(true)
    }

    pub(crate) fn awaits_lease(&self) -> bool {
        self.awaits_lease
    }

    fn redeem(&mut self, ticket: u64) -> Option<(GrantId, u64, &mut Lane)> {
        let Ticket { number, grant, seq, bytes, .. } = self.tickets.remove(&ticket)?;
        self.unanswered_bytes -= bytes;
        let lane = self.lanes.get_mut(&grant).filter(|lane| number > lane.void_through)?;
        lane.probe.take_if(|probe| *probe == seq);
        Some((grant, seq, lane))
    }

    /// Forgets what is unanswered, so that it is submitted again.
    pub(crate) fn start_over(&mut self) {
        self.tickets.clear();
        self.unanswered_bytes = 0;
        for lane in self.lanes.values_mut() {
            lane.sent.retain(|_, stored| *stored);
            (lane.next, lane.head, lane.probe, lane.resume) = (0, None, None, None);
        }
    }

    /// The directory has changed, which may have ended what held an edge up.
    pub(crate) fn retry_now(&mut self) {
        self.lanes.values_mut().for_each(|lane| lane.retry_at = BootTime::default());
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        !self.tickets.is_empty()
    }

    pub(crate) fn refusal(&self, grant: GrantId) -> Option<Reason> {
        self.lanes.get(&grant)?.refusal
    }

    /// A reason to try another custodian.
    pub(crate) fn trouble(&self) -> Option<Reason> {
        self.lanes.values().filter_map(|lane| lane.refusal).find(|reason| reason.concerns_relay())
    }

    /// Whether each such reason is one that the others would give too.
    pub(crate) fn is_troubled_everywhere(&self, now: BootTime) -> bool {
        let mut troubled =
            self.lanes.values().filter(|lane| lane.refusal.is_some_and(Reason::concerns_relay));
        troubled.all(|lane| lane.refused_everywhere_at.is_some_and(|since| now - since < EVERYWHERE_BELIEVED))
    }

    /// Whether all is accepted that any custodian would accept at present. A budget that cannot pay for a try of every
    /// closed edge goes by the calls just before it.
    pub(crate) fn is_done(&self, edges: &Edges, scheduler: &Scheduler) -> bool {
        let is_spent = scheduler.is_spent() && !self.awaits_answer();
        edges.unaccepted().iter().all(|grant| match self.refusal(*grant) {
            Some(reason) => closes_edge(reason),
            None => is_spent && self.rota.was_closed_just_now(*grant),
        })
    }

    fn lane(&mut self, grant: GrantId) -> &mut Lane {
        self.lanes.entry(grant).or_default()
    }

    fn head(&self, grant: GrantId) -> &Head {
        self.lanes[&grant].head.as_ref().expect("only lanes with a head are grouped")
    }
}

/// Whether every custodian would say the same, until the edge changes.
pub(super) fn closes_edge(reason: Reason) -> bool {
    !reason.concerns_relay() && !matches!(reason, Reason::BodyMissing | Reason::PositionTaken)
}

impl Lane {
    fn after(last_ticket: u64) -> Self {
        Self { void_through: last_ticket, ..Self::default() }
    }

    /// Whether its next position has never left, and could still be [dated anew](super::queue).
    fn would_fix_a_date(&mut self, s: &mut Sender, grant: GrantId) -> Result<bool> {
        let sending = s.edges.get(grant);
        self.move_past_sent(sending.accepted);
        Ok(self.next > sending.submitted
            && s.tx.records.find(&entry_key(grant, self.next))?.is_none_or(|entry| entry.lineage.is_some()))
    }

    /// Whether several positions wait, and the first, which this link has yet to load, has expired.
    fn begins_with_lapsed(&mut self, s: &mut Sender, grant: GrantId) -> Result<bool> {
        let Sending { accepted, tip, .. } = *s.edges.get(grant);
        if self.head.is_some() || !self.sent.is_empty() || tip.seq <= accepted + 1 {
            return Ok(false);
        }
        let first = s.tx.records.get(&entry_key(grant, accepted + 1))?;
        Ok(sent_bundle(s.tx, first.copy.bundle)?.dates.expires_at <= s.passed())
    }

    /// A second word that is not final adds nothing, and would take every budget. Returns whether there were any.
    fn skip_unconfirmed(&mut self, s: &mut Sender, grant: GrantId) -> Result<bool> {
        let accepted = s.edges.get(grant).accepted;
        self.move_past_sent(accepted);
        while self.next == accepted.max(self.stored_through) + 1
            && let Some(entry) = s.tx.records.find(&entry_key(grant, self.next))?
            && copies::get(s, entry.copy)?.caveat == Some(Caveat::Unconfirmed)
        {
            (self.stored_through, self.next, self.has_skipped) = (self.next, self.next + 1, true);
        }
        Ok(self.has_skipped)
    }

    fn move_past_sent(&mut self, accepted: u64) {
        while self.sent.first_key_value().is_some_and(|(seq, _)| *seq <= accepted) {
            self.sent.pop_first();
        }
        self.next = self.next.max(accepted + 1);
        while self.sent.contains_key(&self.next) {
            self.next += 1;
        }
    }

    fn is_uploading(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.chunks_to_upload() > 0 && head.chunk.is_some())
    }

    fn load_head(
        &mut self,
        s: &mut Sender,
        grant: GrantId,
        unproven: &mut BTreeMap<GrantId, BundleId>,
    ) -> Result<Option<&Head>> {
        let sending = s.edges.get(grant);
        let (accepted, submitted, tip) = (sending.accepted, sending.submitted, sending.tip);
        self.move_past_sent(accepted);
        let ahead_max = if self.is_testing { 1 } else { TICKETS_MAX as u64 };
        if self.next > tip.seq.min(accepted.max(self.stored_through) + ahead_max)
            || self.probe.is_some()
            || self.retry_at > s.tx.now
        {
            return Ok(None);
        }
        self.is_hurried = s.edges.urgency.hurries(grant, self.next);
        let passed = s.tx.clock.passed(s.tx.now);
        self.head.take_if(|head| {
            let header = head.envelope.header();
            header.place.seq != self.next
                || header.expires_at <= passed && head.envelope.wrapped_key().is_some()
        });
        if std::mem::replace(&mut self.withdrawals, s.edges.withdrawals()) != s.edges.withdrawals()
            && self.head.as_ref().is_some_and(|head| head.envelope.wrapped_key().is_some())
            && let copy = s.tx.records.get(&entry_key(grant, self.next))?.copy
            && copies::get(s, copy)?.is_withdrawn()
        {
            self.head = None;
        }
        if self.head.is_none() {
            let is_answered =
                self.proven.run == tip.run && (tip.first..=self.proven.seq).contains(&self.next);
            if self.next > submitted && !is_answered {
                match s.edges.prove_without_ping(s.tx, s.directory, grant, self.next)? {
                    Proof::Sure => {}
                    Proof::AwaitsPong(bundle) => {
                        unproven.insert(grant, bundle);
                        return Ok(None);
                    }
                    Proof::AwaitsKey => return Ok(None),
                }
            }
            let envelope = envelope_to_submit(s, grant, self.next)?;
            let sent = sent_bundle(s.tx, envelope.header().bundle())?;
            let place = envelope.header().place;
            self.furthest = std::cmp::max_by_key(self.furthest, place, |it| it.seq);
            let repeat = self.next <= submitted || !s.edges.is_own_run(grant, place.run);
            let chunk = match self.resume {
                Some((seq, chunk))
                    if seq == self.next
                        && self.refusal.is_none_or(|reason| reason == Reason::BodyMissing) =>
                {
                    Some(chunk)
                }
                _ => (!repeat && sent.recipients == 1).then_some(0),
            };
            let is_cancellation = envelope.wrapped_key().is_none() && {
                let copy = s.tx.records.get(&entry_key(grant, self.next))?.copy;
                copies::get(s, copy)?.take_back.is_pending()
            };
            let (number, queued) = (sent.number, sent.queued);
            self.head = Some(Box::new(Head { envelope, number, queued, repeat, is_cancellation, chunk }));
        }
        self.is_hurried |= self.head.as_ref().is_some_and(|head| head.envelope.header().is_urgent());
        // On an edge that 0.1.0 has used, a recipient may take the start of a run for proof that its predecessor is
        // accepted, if the envelope is marked or of an earlier version.
        let is_early = |it: &Header| {
            (it.is_marked || it.version < 3) && it.place.first > accepted + 1 && it.horizon > passed
        };
        let waits = self.head.as_ref().is_some_and(|head| is_early(head.envelope.header()))
            && s.tx.records.find(&records::from_first_release())?.is_some();
        Ok(self.head.as_deref().filter(|_| !waits))
    }

    fn pause(&mut self, tx: &mut Transaction, reason: Reason) {
        self.refusal = Some(reason);
        if self.retry_at <= tx.now {
            self.retry_at = tx.now + backoff(&mut tx.entropy, RETRY_MIN, RETRY_MAX, self.strikes);
            self.strikes += 1;
        }
    }
}
