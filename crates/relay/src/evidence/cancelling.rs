//! Cancels a bundle for its sender. The custodian that is asked holds an inquiry:
//!
//! 1. It has each custodian fence the bundle, itself first. Each fsyncs that, and says what it knows of handovers.
//! 2. It asks the authority for the clearances in its log.
//! 3. It answers *cancelled* only if every clearance that covers the bundle is of a boot that says it did not hand it over.
//!
//! A sender asks the same about a bundle that has expired, or whose edge has ended. That needs no fence. It also asks when
//! a receipt skips the bundle, since the signer may have read it and forgotten, or lie.
//!
//! On an ended edge two custodians may be enough, as in a revocation's report. Say the third is down. Each clearance that
//! it ever got is at one of the two, or in the authority's log, and once the revocation is committed it can use no new one.
//! So if none of its clearances covers the bundle, it has not handed that over. The answer waits for the commit even when
//! all three have spoken, since a restore of the authority can lose a revocation that is pending. Two are enough in the same
//! way for a bundle that has surely expired.
//!
//! A custodian that is written off gets no lease again. Once the authority has waited its last one out, the other two
//! speak for it in the same way on any edge, and its successor has the fence from them.
//!
//! A custodian that has a receipt for the bundle says nothing, since the receipt is the answer. But its signature may be
//! false. So once a sender has kept asking, such a custodian takes part, and counts the receipt as a handover.
//!
//! A sender also takes an order back that its edge no longer takes. But a standby's primary may have had it accepted, and
//! then it stands: the gate only holds it, or lets it go. So first the custodians search for it. It is fenced once two lack
//! it, since what is accepted is in two zones. If one has it, nothing is fenced, and nobody vouches.
//!
//! Nothing of an inquiry is stored. One that cannot end is dropped, and the sender asks again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use postern_wire::limits::{EDGE_CANCELLED_MAX, EDGE_QUEUE_BUNDLES_MAX, FILES_MAX, VALIDITY_MAX};
use postern_wire::pb::feed_request::Kind as ToAuthority;
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::pb::{self, Reason};
use postern_wire::{
    BootTime, BundleId, DeviceId, GrantId, IdMap, Pace, Partition, Place, RelayId, SkipReason, Time,
    WireError,
};

use super::Recording;
use super::edge::highest_skips;
use super::handed::page_time;
use super::searches::Searches;
use crate::custody::Queue;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::layout::ZONES_NEEDED;
use crate::links::{Caller, reply};
use crate::pacing::{Paces, Ration};
use crate::route::{Route, ServerLink};
use crate::unsynced::Unsynced;
use crate::view::View;

const NO_INQUIRY: u64 = 0;
const INQUIRIES_MAX: usize = 16_384;
/// Each inquiry is a write at three custodians and a question to the authority. One sender cannot hold all that
/// may be open.
const INQUIRIES: Paces = Paces {
    each: Pace { interval: Duration::from_millis(2), burst: 2_048 },
    all: Pace { interval: Duration::from_micros(500), burst: 4_096 },
};
/// An order to a whole fleet takes an inquiry on each of its edges, and operators decide how many those are. So each edge
/// has one now and then that its sender's pace does not count, for as long as half of the room is free.
const INQUIRIES_OF_EDGES: Paces = Paces {
    each: Pace { interval: Duration::from_secs(60), burst: 3 },
    all: Pace { interval: Duration::from_micros(25), burst: 8_192 },
};
const PATIENCE: Duration = Duration::from_secs(5);
/// At their pace, questions take several times the patience to fill it.
const FIRST_ASKS_MAX: usize = 1 << 16;
/// How long an inquiry that two custodians can answer waits for the third.
const THIRD_WAIT: Duration = Duration::from_secs(1);
/// A restored sender may date the same bundle a little later.
const FENCE_SLACK: Duration = Duration::from_secs(24 * 3600);

struct Inquiry {
    route: Route,
    cancel: pb::Cancel,
    device: DeviceId,
    partition: Partition,
    epoch: u64,
    /// As it is compared with clearances.
    queued_after: Time,
    /// If the edge has ended: a revocation's number by which it had.
    ended_by: Option<u64>,
    /// No relay can hand the bundle over any more, fenced or not.
    is_over: bool,
    /// A custodian that could release nothing any more when the inquiry began.
    excused: Option<RelayId>,
    began: BootTime,
    statements: BTreeMap<RelayId, pb::Statement>,
    /// While the custodians search: the fence that waits, and those that lack the bundle.
    search: Option<Box<(pb::Fence, BTreeSet<RelayId>)>>,
}

#[derive(Default)]
pub(super) struct Inquiries {
    /// Boxed, since rising keys leave half of each node empty.
    open: BTreeMap<u64, Box<Inquiry>>,
    /// Those that two statements have not proven: when to answer all the same, and the authority's list.
    awaiting_third: VecDeque<(BootTime, pb::LoggedClearances)>,
    /// Written-off relays whose last lease the authority has waited out.
    leaseless: BTreeSet<RelayId>,
    first_asked: IdMap<(GrantId, BundleId), BootTime>,
    count: u64,
    ration: Ration,
    edges_ration: Ration<GrantId>,
    /// This relay's statements, until its fence is on the disk, each with the link of the peer that asked.
    unsynced: Unsynced<Unsent>,
    /// And then for as long as their recipients are `draining`.
    held: Vec<Unsent>,
    pub(super) draining: BTreeMap<DeviceId, BootTime>,
    pub(super) searches: Searches,
}

type Unsent = (Option<ServerLink>, DeviceId, pb::Statement);

impl Inquiries {
    /// Notes a question, and returns whether the same was asked too long ago for a true receipt not to have ended that.
    fn is_persistent(&mut self, subject: (GrantId, BundleId), now: BootTime) -> bool {
        if self.first_asked.len() >= FIRST_ASKS_MAX {
            self.first_asked.clear();
        }
        now - *self.first_asked.entry(subject).or_insert(now) >= PATIENCE
    }
}

impl Inquiry {
    fn has_heard_all(&self, view: View) -> bool {
        self.unheard(view).next().is_none()
    }

    fn unheard(&self, view: View) -> impl Iterator<Item = RelayId> {
        let custodians = view.layout.custodians(self.partition).iter().map(|it| it.relay);
        custodians.filter(|it| !self.statements.contains_key(it) && self.excused != Some(*it))
    }

    /// The statements speak for every handover of what was queued from this time on.
    fn known_from(&self, logged: &[pb::Clearance]) -> Time {
        let statements = || self.statements.values();
        let clearances = statements().flat_map(|it| &it.clearances).chain(logged);
        let of_silent_boots =
            clearances.filter(|clearance| statements().all(|it| it.tenure != clearance.tenure));
        // A sender's backup may have put the bundle at another position, which only the log would show.
        let forgotten = statements().map(|it| it.forgotten_through);
        Time(of_silent_boots.map(|it| it.until).chain(forgotten).max().unwrap_or(0))
    }

    fn conclude(&self, logged: &pb::LoggedClearances) -> pb::CancelAnswer {
        let (cancel, statements) = (Some(self.cancel.clone()), || self.statements.values());
        if self.ended_by.is_some_and(|number| logged.committed < number) {
            return pb::CancelAnswer { cancel, is_pending: true, ..Default::default() };
        }
        let known_from = self.known_from(&logged.clearances);
        let handovers = self.ended_by.map(|_| pb::Handovers {
            known_from: known_from.0,
            highest: statements().map(|it| it.highest).max().unwrap_or(0),
            latest: statements().map(|it| it.latest).max().unwrap_or(0),
        });
        let never_handed = known_from <= self.queued_after && !statements().any(|it| it.handed);
        let last_position = statements().try_fold(0, |last, it| Some(it.last_position?.max(last)));
        pb::CancelAnswer { cancel, never_handed, last_position, handovers, ..Default::default() }
    }
}

/// Whether a receipt answers the sender. One that skips the bundle answers no question about its handover.
fn is_signed_for(queue: &Queue, cancel: &pb::Cancel) -> bool {
    let is_question = cancel.expired_and_queued_after.is_some();
    queue.receipts.sign_for(cancel.run, cancel.seq, |reason| is_question && reason != SkipReason::Unopenable)
}

/// Each may have a fence: those that wait, and those whose notice the recipient has taken, since a fence outlasts that.
fn fenceable_positions(queue: &Queue) -> u64 {
    let noticed = highest_skips(queue).into_iter().filter(|skip| skip.reason != SkipReason::Expired);
    let counts = noticed.map(|skip| (skip.to - skip.from).saturating_add(1));
    counts.fold(queue.bundles, u64::saturating_add).min(EDGE_QUEUE_BUNDLES_MAX)
}

impl Recording<'_> {
    /// The edge's sender asks.
    pub(crate) fn open_inquiry(
        &mut self,
        net: &mut Sockets,
        route: Route,
        mut cancel: pb::Cancel,
    ) -> Option<()> {
        let mut files = std::mem::take(&mut cancel.files);
        let grant = GrantId::parse(&cancel.grant).ok()?;
        let bundle = BundleId::parse(&cancel.bundle).ok()?;
        let edge = self.custody.directory().edge(grant)?;
        let (device, partition) = (edge.terms.recipient, edge.partition);
        let early = self.view.gate.time(self.view.now)?.early;
        let Inquiries { open, ration, edges_ration, unsynced, .. } = &mut self.evidence.inquiries;
        let is_within_pace = ration.spend(edge.terms.sender, INQUIRIES, self.view.now);
        if !(is_within_pace
            || open.len().max(unsynced.len()) < INQUIRIES_MAX / 2
                && edges_ration.spend(grant, INQUIRIES_OF_EDGES, self.view.now))
        {
            return None;
        }
        let queue = edge.queue.as_deref();
        let despite_receipts =
            is_within_pace && self.evidence.inquiries.is_persistent((grant, bundle), self.view.now);
        if !despite_receipts && queue.is_some_and(|queue| is_signed_for(queue, &cancel)) {
            return None;
        }
        let gate = self.view.gate;
        let asked_from = cancel.expired_and_queued_after;
        let ended_by = asked_from.and(gate.ended(&edge.terms)).map(|_| gate.revocations.number());
        // Only on the sender's word. It may know of an end that this relay has yet to hear of, and the recipient would
        // be told of a cancellation that nobody wanted.
        let is_over = ended_by.is_some() || Time(cancel.expires_at) <= early;
        let needs_fence = asked_from.is_none() || cancel.take_back && !is_over;
        let notes = self.custody.notes();
        let refusal = match needs_fence {
            false => None,
            true if is_over => Some(Reason::Unspecified),
            // A refusal would say that nothing is blocked.
            true if notes.is_cancelled(device, grant, bundle) => None,
            // Whoever has a suspended phone must not take back what it had sent.
            true if gate.revocations.is_device_suspended(edge.terms.sender) => Some(Reason::Suspended),
            true => self.is_at_limit(device, grant).then_some(Reason::QuotaExceeded),
        };
        if let Some(refusal) = refusal {
            // Without a question, any answer would be taken to mean that the bundle goes no more.
            if is_over || asked_from.is_some() {
                let (cancel, refusal) = (Some(cancel), refusal.into());
                self.answer(route, pb::CancelAnswer { cancel, refusal, ..Default::default() });
            }
            return None;
        }
        let (queued_after, expires_by) = match asked_from {
            // A later header may stand for it by now. Releases go by whole seconds.
            Some(queued_after) => {
                (Time(queued_after / 1000 * 1000), Time(cancel.expires_at).min(early + VALIDITY_MAX))
            }
            // One that is not here yet comes with a copy or a merge.
            None => queue?.find(cancel.run, cancel.seq).map(|it| (it.queued_after(), it.expires_by()))?,
        };
        let may_be_accepted = needs_fence
            && cancel.take_back
            && !(cancel.is_cancellation || cancel.has_one_number)
            && !self.custody.directory().is_for_files(grant)
            && !notes.is_cancelled(device, grant, bundle);
        let until = if needs_fence { (expires_by + FENCE_SLACK).0 } else { 0 };
        // A repeat has passed those refusals, and may name any files.
        if !needs_fence || gate.revocations.is_device_suspended(edge.terms.sender) {
            files.clear();
        } else if !files.is_empty() {
            let room =
                EDGE_CANCELLED_MAX.saturating_sub(notes.count_cancelled(device, grant.other_lane()) as u64);
            files.truncate(FILES_MAX.min(room as usize));
        }
        let inquiries = &mut self.evidence.inquiries;
        if inquiries.open.len().max(inquiries.unsynced.len()) >= INQUIRIES_MAX {
            return None;
        }
        inquiries.count += 1;
        let epoch = self.view.layout.version(partition);
        let (inquiry, after_end) = (inquiries.count, ended_by.is_some());
        let with_files = Some(pb::Cancel { files, ..cancel.clone() });
        let mut fence = pb::Fence {
            inquiry,
            epoch,
            cancel: with_files,
            until,
            after_end,
            despite_receipts,
            is_search: false,
        };
        let search = may_be_accepted.then(|| Box::new((fence.clone(), BTreeSet::new())));
        if may_be_accepted {
            (fence.until, fence.is_search) = (0, true);
        }
        let (began, statements) = (self.view.now, BTreeMap::new());
        inquiries.leaseless.retain(|relay| self.view.is_gone(*relay));
        let excused = self.view.co_custodians(partition).find(|it| inquiries.leaseless.contains(it));
        let inquiry = Inquiry {
            route,
            cancel,
            device,
            partition,
            epoch,
            queued_after,
            ended_by,
            is_over,
            excused,
            began,
            statements,
            search,
        };
        inquiries.open.insert(inquiries.count, Box::new(inquiry));
        self.fence_everywhere(net, partition, &fence)
    }

    /// For a header that has been admitted. Nobody is answered, so it needs no lease.
    pub(crate) fn fence_for_header(
        &mut self,
        net: &mut Sockets,
        cancel: pb::Cancel,
        expires_at: Time,
    ) -> Option<()> {
        let (grant, bundle) = (GrantId::parse(&cancel.grant).ok()?, BundleId::parse(&cancel.bundle).ok()?);
        let edge = self.custody.directory().edge(grant)?;
        let (device, partition) = (edge.terms.recipient, edge.partition);
        if self.is_at_limit(device, grant) && !self.custody.notes().is_cancelled(device, grant, bundle) {
            return None;
        }
        let (cancel, until) = (Some(cancel), (expires_at + FENCE_SLACK).0);
        let fence = pb::Fence { inquiry: NO_INQUIRY, cancel, until, ..Default::default() };
        self.fence_everywhere(net, partition, &fence)
    }

    fn is_at_limit(&self, device: DeviceId, grant: GrantId) -> bool {
        let spare =
            (self.custody.notes().count_cancelled(device, grant) as u64).checked_sub(EDGE_CANCELLED_MAX);
        spare.is_some_and(|spare| {
            spare >= self.custody.directory().queue(grant).map_or(0, fenceable_positions)
        })
    }

    /// Its own first: a peer that answers and then loses its disk gets the fence back from here.
    fn fence_everywhere(&mut self, net: &mut Sockets, partition: Partition, fence: &pb::Fence) -> Option<()> {
        self.fence(None, fence)?;
        for co_custodian in self.view.co_custodians(partition) {
            self.peers.tell(net, co_custodian, ToPeer::Fence(fence.clone()));
        }
        Some(())
    }

    pub(crate) fn take_fence(&mut self, caller: Caller, fence: &pb::Fence) {
        self.fence(Some(caller.link), fence);
    }

    /// `None` if the bundle is not fenced. A relay that cannot vouch fences it all the same, and says nothing.
    fn fence(&mut self, asker: Option<ServerLink>, fence: &pb::Fence) -> Option<()> {
        let cancel = fence.cancel.as_ref()?;
        let grant = GrantId::parse(&cancel.grant).ok()?;
        self.custody.mail_mut().open_lane(grant);
        let edge = self.custody.directory().edge(grant)?;
        let (device, partition) = (edge.terms.recipient, edge.partition);
        let is_whole = self.replicas.get(partition)?.is_whole();
        if fence.is_search {
            if is_whole {
                self.evidence.inquiries.searches.begin(self.custody, (asker, fence.inquiry), cancel);
            }
            return Some(());
        }
        let note = pb::Note {
            device: device.to_bytes(),
            partition,
            until: fence.until,
            grant: cancel.grant.clone(),
            bundle: cancel.bundle.clone(),
            is_cancellation: cancel.is_cancellation,
            is_for_leaving: cancel.is_for_leaving,
            file_fault: cancel.file_fault,
            run: cancel.run,
            seq: cancel.seq,
            ..Default::default()
        };
        let is_saved = fence.until == 0 || self.custody.keep_note(&note).ok()?;
        self.fence_files(grant.other_lane(), cancel, &note);
        if is_saved
            && fence.inquiry != NO_INQUIRY
            && let Some(statement) = self.statement(fence, cancel)
        {
            self.evidence.inquiries.unsynced.push(self.custody.sync_point(), (asker, device, statement));
        }
        Some(())
    }

    /// The bundle's fence stops their pieces for good. Their own frees those, and tells both ends.
    fn fence_files(&mut self, lane: GrantId, cancel: &pb::Cancel, of_bundle: &pb::Note) {
        for file in cancel.files.iter().take(FILES_MAX).filter_map(|it| BundleId::parse(it).ok()) {
            let directory = self.custody.directory();
            if directory.is_for_files(lane) && directory.queue(lane).is_some_and(|it| it.pieces_of(file) > 0)
            {
                let note = pb::Note { grant: lane.to_bytes(), bundle: file.to_bytes(), ..of_bundle.clone() };
                self.custody.keep_note(&note).ok();
            }
        }
    }

    fn statement(&self, fence: &pb::Fence, cancel: &pb::Cancel) -> Option<pb::Statement> {
        let (grant, bundle) = (GrantId::parse(&cancel.grant).ok()?, BundleId::parse(&cancel.bundle).ok()?);
        let edge = self.custody.directory().edge(grant)?;
        let (device, partition) = (edge.terms.recipient, edge.partition);
        let time = self.view.gate.open(self.view.now).ok()?;
        // Once the epoch has taken effect, no replaced custodian releases any more.
        let is_in_office = fence.epoch == self.view.layout.version(partition)
            && fence.epoch <= self.view.effective_epoch()
            && self.replicas.get(partition)?.is_whole()
            && (!fence.after_end || self.view.gate.ended(&edge.terms).is_some());
        let has_receipt = edge.queue.as_deref().is_some_and(|queue| is_signed_for(queue, cancel));
        if !is_in_office || has_receipt && !fence.despite_receipts {
            return None;
        }
        let handed = &self.evidence.handed;
        let is_at =
            |(from, last): (u64, Place)| last.run == cancel.run && (from..=last.seq).contains(&cancel.seq);
        let (mut was_handed, mut highest, mut latest) = (handed.on(device, grant).any(is_at), 0, Time(0));
        for it in handed.unlogged(device).chain(self.custody.logbooks().handovers(device)) {
            was_handed |= it.bundle == bundle;
            highest = highest.max(if it.grant == grant { it.seq } else { 0 });
            let other = || self.custody.directory().edge(it.grant);
            if fence.after_end && other().is_none_or(|other| other.terms.sender == edge.terms.sender) {
                latest = latest.max(it.handed_at);
            }
        }
        let expires_at = Time(cancel.expires_at);
        let is_question = cancel.expired_and_queued_after.is_some();
        // With no fence, it could still be released after this statement.
        if fence.until == 0 && !fence.after_end && time.late < expires_at {
            return None;
        }
        // The log names only the latest handovers, but the numbers of all are known. An ended edge's answer is for all
        // its bundles.
        let is_number_unused = cancel.has_one_number
            && !fence.after_end
            && !handed.numbers(grant).is_some_and(|numbers| numbers.contains(cancel.seq));
        let dropped_through = page_time(self.custody.logbooks().dropped_through(device));
        let forgotten_through = handed.omitted_through(device).max(dropped_through);
        let kept =
            edge.queue.as_deref().map_or(0, |queue| queue.held_through().max(queue.receipts.highest_seq()));
        Some(pb::Statement {
            last_position: Some(if was_handed { u64::MAX } else { kept.max(highest) }),
            inquiry: fence.inquiry,
            tenure: super::tenure(self.view, partition)?,
            handed: was_handed || has_receipt || !is_question && expires_at <= time.late,
            clearances: self.custody.logbooks().clearances(device).to_vec(),
            forgotten_through: if is_number_unused { 0 } else { forgotten_through.0 },
            highest,
            latest: latest.0,
            may_hold: None,
        })
    }

    fn take_search(
        &mut self,
        net: &mut Sockets,
        custodian: RelayId,
        number: u64,
        may_hold: bool,
    ) -> Option<()> {
        let open = &mut self.evidence.inquiries.open;
        let inquiry = open.get_mut(&number)?;
        let (_, lacking) = inquiry.search.as_deref_mut()?;
        if may_hold {
            let Inquiry { route, cancel, .. } = *open.remove(&number)?;
            self.answer(route, pb::CancelAnswer { cancel: Some(cancel), ..Default::default() });
            return Some(());
        }
        lacking.insert(custodian);
        let (fence, _) = *inquiry.search.take_if(|search| search.1.len() >= ZONES_NEEDED)?;
        let partition = inquiry.partition;
        self.fence_everywhere(net, partition, &fence)
    }

    pub(crate) fn take_statement(&mut self, net: &mut Sockets, custodian: RelayId, statement: pb::Statement) {
        let request = statement.inquiry;
        if let Some(may_hold) = statement.may_hold {
            self.take_search(net, custodian, request, may_hold);
            return;
        }
        let Some(inquiry) = self.evidence.inquiries.open.get_mut(&request).filter(|it| it.search.is_none())
        else {
            return;
        };
        inquiry.statements.insert(custodian, statement);
        // Only now, so that the log has whatever the boots before these were cleared for.
        let may_two_do = inquiry.is_over || inquiry.unheard(self.view).all(|it| self.view.is_gone(it));
        if inquiry.has_heard_all(self.view) || may_two_do && inquiry.statements.len() >= ZONES_NEEDED {
            let asked =
                pb::LoggedClearances { request, device: inquiry.device.to_bytes(), ..Default::default() };
            self.effects.push_back(Effect::tell_authority(ToAuthority::ListClearances(asked)));
        }
    }

    pub(crate) fn take_logged_clearances(&mut self, logged: &pb::LoggedClearances) {
        self.end_inquiry(logged, true);
    }

    fn end_inquiry(&mut self, logged: &pb::LoggedClearances, may_wait: bool) -> Option<()> {
        let inquiries = &mut self.evidence.inquiries;
        let inquiry = inquiries.open.get(&logged.request)?;
        let unheard = inquiry.unheard(self.view).next();
        if let Some(lost) = unheard.filter(|_| !inquiry.is_over) {
            // It may have been cleared between the statements and its lease's end, so they are taken anew.
            if logged.leaseless.contains(&lost.to_bytes()) && inquiries.leaseless.insert(lost) {
                let Inquiry { route, cancel, .. } = *inquiries.open.remove(&logged.request)?;
                self.effects.push_back(Effect::CancelAsked(route, Box::new(cancel)));
            }
            return None;
        }
        let answer = inquiry.conclude(logged);
        // An ended edge's answer also decides its earlier bundles, which the third custodian may be needed for.
        let is_proven = answer.never_handed && answer.handovers.is_none_or(|it| it.known_from == 0);
        if may_wait && !(is_proven || answer.is_pending || inquiry.has_heard_all(self.view)) {
            inquiries.awaiting_third.push_back((self.view.now + THIRD_WAIT, logged.clone()));
            return None;
        }
        let Inquiry { route, epoch, partition, .. } = *inquiries.open.remove(&logged.request)?;
        (epoch == self.view.layout.version(partition)).then(|| self.answer(route, answer))
    }

    fn answer(&mut self, route: Route, answer: pb::CancelAnswer) {
        self.effects.push_back(Effect::CancelAnswered(route, Box::new(answer)));
    }

    fn give_statement(&mut self, net: &mut Sockets, asker: Option<ServerLink>, statement: pb::Statement) {
        match asker {
            Some(link) => reply(net, link, pb::peer_reply::Kind::Statement(statement)),
            None => self.take_statement(net, self.view.own, statement),
        }
    }

    pub(super) fn tick_inquiries(&mut self, net: &mut Sockets) {
        while let Some(((asker, inquiry), may_hold)) = self.evidence.inquiries.searches.pop_ended() {
            let statement = pb::Statement { inquiry, may_hold: Some(may_hold), ..Default::default() };
            self.give_statement(net, asker, statement);
        }
        let (now, durable) = (self.view.now, self.custody.store().durable());
        let Inquiries { unsynced, held, draining, .. } = &mut self.evidence.inquiries;
        held.extend(std::iter::from_fn(|| unsynced.pop(durable)));
        let ready = Vec::from_iter(held.extract_if(.., |(_, device, _)| !draining.contains_key(device)));
        for (asker, _, statement) in ready {
            self.give_statement(net, asker, statement);
        }
        while let Some((_, logged)) =
            self.evidence.inquiries.awaiting_third.pop_front_if(|(due, _)| *due <= now)
        {
            self.end_inquiry(&logged, false);
        }
        let open = &mut self.evidence.inquiries.open;
        while open.first_key_value().is_some_and(|(_, oldest)| now - oldest.began >= PATIENCE) {
            open.pop_first();
        }
    }

    pub(crate) fn take_notes(&mut self, notes: &[pb::Note]) -> Result<(), WireError> {
        self.custody.merge_notes(notes, |partition| self.replicas.get(partition).is_some())
    }
}
