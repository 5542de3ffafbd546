//! When a device may be told that it is *caught up*. That takes three things, in this order:
//!
//! 1. The gate is open for the device: the lease is fresh, and the device is not suspended.
//! 2. A comparison with the other custodians, begun after the request, has been conclusive. This relay then holds
//!    every bundle that was accepted before the request.
//! 3. Each of those bundles has been written to the device, or is named in the verdict as held.
//!
//! Anything less is *delayed*, with the reason, and the request stays open. For example, a phone asks while both
//! other zones are down. The phone gets the bundles that are here, and hears `NO_SECOND_ZONE`. When a zone returns,
//! the comparison brings one more bundle, and the phone gets that bundle and then the verdict.

use std::time::Duration;

use postern_wire::FrameBudget;
use postern_wire::limits::{CHECKPOINT_INTERVAL, PARTIALS_MAX};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, BundleId, DeviceId, GrantId, IdSet, LinkId, Partition, RelayId, WireError};

use super::Delivering;
use super::comparing::{Finding, Round};
use super::load::BUSY_INTERVAL;
use super::stream::{EDGES_AT_ONCE, Stream, take_some};
use crate::coverage::Coverage;
use crate::custody::{Edge, ValidCount};
use crate::effect::Effect;
use crate::effect::MailboxCheck;
use crate::fence::Sockets;
use crate::lacks::Lacks;
use crate::work::{self, Slice};

const RETRY_DELAY_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(1);
/// A doubt about a renewal ends within moments, so it is not reported at once.
const DOUBT_PATIENCE: Duration = Duration::from_secs(3);
/// How long both co-custodians may be silent before a caught-up device is told to look elsewhere.
const ISOLATION_PATIENCE: Duration = Duration::from_millis(1_500);
const RECOMPARE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Request {
    id: u64,
    asked_at: BootTime,
    progress: Progress,
    /// The comparison that is under way. A new run can call for one at any stage, and the request waits for it.
    round: Option<Round>,
    round_began_at: BootTime,
    retry_delay: Duration,
    told: Option<Reason>,
    /// Whether the last look at it ended with the wait for a checkpoint from after `asked_at`.
    awaits_checkpoint: bool,
    told_to_stay_at: BootTime,
    referred_through: BootTime,
}

enum Progress {
    /// A comparison may begin `at` this time. `reason` is why the last one failed.
    Uncompared {
        at: BootTime,
        reason: Option<Reason>,
    },
    /// Each edge must be written as far as it was queued. `version` names the custodians that were compared.
    Writing {
        version: u64,
        owed: Box<Owed>,
    },
    Met,
}

/// A mailbox's edges on their way to a verdict, over as many servings as that takes.
#[derive(Default)]
struct Owed {
    /// The verdict will wait for what is queued on each when its turn comes, which includes all that was compared.
    unseen: Vec<GrantId>,
    unwritten: Vec<GrantId>,
    /// Of the last unwritten edge, if that is held.
    count: ValidCount,
    held: Vec<pb::Held>,
}

impl Progress {
    /// An error says why the last comparison failed.
    fn is_compared(&self) -> Result<bool, Reason> {
        match *self {
            Self::Uncompared { reason, .. } => reason.map_or(Ok(false), Err),
            Self::Writing { .. } | Self::Met => Ok(true),
        }
    }
}

impl Request {
    pub(super) fn is_met(&self) -> bool {
        self.round.is_none() && matches!(self.progress, Progress::Met)
    }

    pub(super) fn is_compared(&self) -> bool {
        self.round.is_none() && self.progress.is_compared() == Ok(true)
    }

    fn restart(&mut self, at: BootTime) {
        (self.progress, self.round) = (Progress::Uncompared { at, reason: None }, None);
    }

    fn wants_round(&self, now: BootTime, peer_ready_at: BootTime, stream: &Stream) -> bool {
        match self.progress {
            _ if self.round.is_some() => false,
            // A peer that has linked up since the last round is the likeliest cure.
            Progress::Uncompared { at, .. } => at <= now || self.round_began_at < peer_ready_at,
            Progress::Writing { .. } | Progress::Met => stream.wants_comparison,
        }
    }
}

impl Delivering<'_> {
    pub(super) fn collect(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        device: DeviceId,
        collect: pb::Collect,
    ) -> Result<(), WireError> {
        for other in self.sessions.links_of(device).to_vec().into_iter().filter(|other| *other != link) {
            let Some(session) = self.sessions.all.get_mut(&other) else { continue };
            session.stream = None;
            if let Some(request) = session.request.take() {
                let verdict = pb::Verdict {
                    request: request.id,
                    delayed: Reason::Superseded.into(),
                    ..Default::default()
                };
                self.fence.tell(net, other, ToDevice::Verdict(verdict));
            }
        }
        if self.custody.directory().is_hub(device) {
            net.favour(link);
        }
        let care = self.sessions.cutoffs.care_for(device);
        self.sessions.wake(link);
        let Some(session) = self.sessions.all.get_mut(&link) else { return Ok(()) };
        let leads = &self.sessions.leads;
        let stream = session
            .stream
            .get_or_insert_with(|| Stream::of(device, care, self.custody, leads, self.view, &collect));
        for (grant, unwanted) in std::mem::take(&mut session.unwanted) {
            stream.leave_out(grant, unwanted);
        }
        stream.frugal_from = collect.frugal_from;
        stream.envelope_version = collect.envelope_version.max(1);
        stream.unblock();
        self.fence.shorten(link, &collect);
        let partials = collect
            .partials
            .iter()
            .take(PARTIALS_MAX)
            .map(|partial| Ok((BundleId::parse(&partial.bundle)?, partial.chunks)));
        stream.partials = partials.collect::<Result<_, WireError>>()?;
        session.request = Some(Request {
            id: collect.request,
            asked_at: self.view.now,
            progress: Progress::Uncompared { at: self.view.now, reason: None },
            round: session.request.take().and_then(|earlier| earlier.round).map(Round::outdated),
            round_began_at: self.view.now,
            retry_delay: RETRY_DELAY_MIN,
            told: None,
            awaits_checkpoint: false,
            told_to_stay_at: self.view.now,
            referred_through: BootTime::default(),
        });
        Ok(())
    }

    /// The partitions whose caught-up devices can no longer be kept current, even with the gate open.
    pub(super) fn troubled_partitions(&self) -> IdSet<Partition> {
        let now = self.view.now;
        let is_any_silent = !self.peers.do_co_custodians_answer(now, ISOLATION_PATIENCE);
        if !(is_any_silent || self.replicas.has_missed_lately(now)) {
            return IdSet::default();
        }
        let troubled = self.replicas.iter().filter(|(partition, replica)| {
            is_any_silent && self.is_isolated(*partition) || replica.missed_unmended(now).is_some()
        });
        troubled.map(|(partition, _)| partition).collect()
    }

    /// Whether the other two custodians could be accepting bundles behind this relay's back.
    fn is_isolated(&self, partition: Partition) -> bool {
        let may_accept = |relay| !self.view.layout.is_written_off(relay);
        !self.replicas.is_paired(self.view, partition)
            && self.view.co_custodians(partition).any(may_accept)
            && !self.view.co_custodians(partition).any(|co_custodian| {
                self.peers.answers_within(co_custodian, self.view.now, ISOLATION_PATIENCE)
            })
    }

    /// Whether live mail may have passed this relay by since a device was found caught up. Another comparison then
    /// brings that device's share of it, or tells the device to look elsewhere.
    fn has_missed_since(&self, partition: Partition, compared_at: BootTime) -> bool {
        let missed_at =
            self.replicas.get(partition).and_then(|replica| replica.missed_unmended(self.view.now));
        missed_at >= Some(compared_at) && self.view.now >= compared_at + RECOMPARE_INTERVAL
    }

    /// After damage, what was compared may be gone.
    pub(crate) fn compare_again(&mut self, partition: Partition) {
        let sessions = self
            .sessions
            .all
            .iter_mut()
            .filter(|(_, session)| session.served().is_some_and(|(_, own)| own == partition));
        for (link, session) in sessions {
            self.sessions.reviews.hasten(*link);
            session.stream.iter_mut().for_each(|stream| {
                (stream.is_paused, stream.complete_before, stream.shortfall) = (true, None, None)
            });
            session.request.iter_mut().for_each(|request| request.restart(self.view.now));
        }
    }

    /// There is no `answer` unless the peer has answered in full.
    pub(crate) fn mailbox_compared(
        &mut self,
        asker: MailboxCheck,
        peer: RelayId,
        answer: Option<(Coverage, Lacks)>,
    ) {
        let request = self.sessions.all.get_mut(&asker.session).and_then(|session| session.request.as_mut());
        if request
            .and_then(|it| it.round.as_mut())
            .is_some_and(|it| it.take_answer(asker.round, peer, answer))
        {
            self.sessions.wake(asker.session);
        }
    }

    /// Takes the session's request as far as it can go, and tells the device of any change.
    pub(super) fn judge(&mut self, net: &mut Sockets, link: LinkId) {
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        let Some((device, partition)) = session.served() else { return };
        let (Some(mut request), Some(mut stream)) = (session.request.take(), session.stream.take()) else {
            return;
        };
        let progress = self.advance(link, (device, partition), &mut request, &mut stream);
        self.sessions.stranded.note(device, &progress, self.view.now);
        let is_delayed_here = progress.as_ref().is_err_and(|reason| reason.concerns_relay());
        let verdict = match progress {
            Ok(None) => None,
            Ok(Some(held)) => Some((Reason::Unspecified, held)),
            Err(reason) => (request.told != Some(reason)).then(|| (reason, Vec::new())),
        };
        let may_be_purged = verdict.is_some() && self.may_be_purged(partition);
        if let Some((reason, held)) = verdict {
            request.told = Some(reason);
            if reason == Reason::Unspecified {
                self.effects.push_back(Effect::CaughtUp(device));
            }
            let mut parts = FrameBudget::split(net.frame_budget(), held);
            let held = parts.next().unwrap_or_default();
            parts.for_each(|held| self.fence.tell(net, link, ToDevice::MoreHeld(pb::MoreHeld { held })));
            let own = self.custody.damaged_by(self.view.gate.time(self.view.now));
            let own = own.filter(|_| !self.replicas.has_made_up_for_damage(partition));
            let peers = self
                .replicas
                .get(partition)
                .and_then(|it| it.all_damaged_by(self.view.co_custodians(partition)));
            let damaged_by = own.max(peers).unwrap_or_default().0;
            let verdict =
                pb::Verdict { request: request.id, delayed: reason.into(), held, may_be_purged, damaged_by };
            self.fence.tell(net, link, ToDevice::Verdict(verdict));
        }
        // Another custodian would begin that wait anew, so a device that took it for a stall might never see its end.
        if std::mem::take(&mut request.awaits_checkpoint)
            && self.view.now - request.told_to_stay_at >= BUSY_INTERVAL
            && net.backlog(link) == 0
        {
            request.told_to_stay_at = self.view.now;
            self.fence.tell(net, link, ToDevice::Answers(pb::Answers::default()));
        }
        if is_delayed_here {
            self.tell_of_recoveries(net, link, partition, &mut request.referred_through);
        }
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        (session.request, session.stream) = (Some(request), Some(stream));
    }

    /// For a session that does not get as far as being [judged](Self::judge).
    pub(super) fn tell_of_delay(&mut self, net: &mut Sockets, link: LinkId, reason: Reason) {
        let request = self.sessions.all.get_mut(&link).and_then(|session| session.request.as_mut());
        if let Some(request) = request.filter(|it| it.told != Some(reason)) {
            request.told = Some(reason);
            request.restart(self.view.now);
            let verdict = pb::Verdict { request: request.id, delayed: reason.into(), ..Default::default() };
            self.fence.tell(net, link, ToDevice::Verdict(verdict));
        }
    }

    /// Whether a peer has applied a revocation that this relay lacks.
    pub(super) fn may_be_purged(&self, partition: Partition) -> bool {
        let revocation = self.view.gate.revocations.number();
        self.replicas.get(partition).is_some_and(|replica| {
            self.view.co_custodians(partition).any(|peer| replica.revocation_at(peer) > revocation)
        })
    }

    /// Returns what is held, once caught up; or why not, if that is worth telling.
    fn advance(
        &mut self,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
        request: &mut Request,
        stream: &mut Stream,
    ) -> Result<Option<Vec<pb::Held>>, Reason> {
        self.check_gate(device).inspect_err(|_| request.restart(self.view.now))?;
        if !self.compare(link, (device, partition), request, stream)? {
            return Ok(None);
        }
        self.finish_writing((device, partition), request, stream)
    }

    fn check_gate(&self, device: DeviceId) -> Result<(), Reason> {
        // A stale relay may have missed the end of a suspension, and must send the device on to another.
        self.view.gate.open(self.view.now)?;
        if self.view.gate.revocations.is_device_suspended(device) { Err(Reason::Suspended) } else { Ok(()) }
    }

    /// Whether what has been compared no longer counts: the custodians have changed, both others are silent, or copies were missed.
    fn is_overtaken(&self, partition: Partition, request: &Request) -> bool {
        let present = self.view.layout.version(partition);
        match (&request.round, &request.progress) {
            (Some(round), _) => round.version() != present,
            (None, Progress::Writing { version, .. }) => *version != present,
            (None, Progress::Met) => {
                self.is_isolated(partition) || self.has_missed_since(partition, request.round_began_at)
            }
            (None, Progress::Uncompared { .. }) => false,
        }
    }

    /// Begins a comparison if one is due, and acts on what the present one has found. Returns whether this relay
    /// is known to hold all that the request is owed.
    fn compare(
        &mut self,
        link: LinkId,
        mailbox @ (device, partition): (DeviceId, Partition),
        request: &mut Request,
        stream: &mut Stream,
    ) -> Result<bool, Reason> {
        if self.is_overtaken(partition, request) {
            request.restart(self.view.now);
        }
        loop {
            if request.wants_round(self.view.now, self.peers.last_ready_at(), stream) {
                request.round_began_at = self.view.now;
                request.round = Some(self.begin_round(link, mailbox));
            }
            let Some(round) = &mut request.round else { return request.progress.is_compared() };
            match self.follow_round(link, mailbox, round, stream) {
                Finding::Awaited => return Ok(false),
                Finding::Outdated => request.restart(self.view.now),
                Finding::Conclusive => {
                    request.round = None;
                    if let Progress::Uncompared { .. } = request.progress {
                        let unseen = self.custody.directory().list_waiting(device);
                        let owed = Box::new(Owed { unseen, ..Owed::default() });
                        request.progress =
                            Progress::Writing { version: self.view.layout.version(partition), owed };
                    }
                }
                // A device that has been told of a delay needs a new verdict.
                Finding::Stalled(reason) => {
                    request.progress = Progress::Uncompared { at: self.view.now, reason: None };
                    return Err(reason);
                }
                Finding::Failed(reason) => {
                    let at = self.view.now + request.retry_delay;
                    request.retry_delay = (request.retry_delay * 2).min(RETRY_DELAY_MAX);
                    (request.progress, request.round) =
                        (Progress::Uncompared { at, reason: Some(reason) }, None);
                }
            }
        }
    }

    /// Has the verdict wait for all that is now on the next few edges.
    fn owe_some(&self, stream: &mut Stream, owed: &mut Owed) {
        for grant in take_some(&mut owed.unseen) {
            if let Some(queue) = self.custody.directory().queue(grant).filter(|queue| queue.bundles > 0) {
                stream.flows.entry(grant).or_default().owe(queue);
                owed.unwritten.push(grant);
            }
        }
    }

    /// Returns what is held, at the moment when the last that is owed has been written.
    fn finish_writing(
        &self,
        mailbox @ (_, partition): (DeviceId, Partition),
        request: &mut Request,
        stream: &mut Stream,
    ) -> Result<Option<Vec<pb::Held>>, Reason> {
        let Progress::Writing { owed, .. } = &mut request.progress else { return Ok(None) };
        match self.settle_owed((partition, request.asked_at), stream, owed) {
            Ok(true) => {
                let held = std::mem::take(&mut owed.held);
                (request.progress, request.retry_delay) = (Progress::Met, RETRY_DELAY_MIN);
                Ok(Some(held))
            }
            Ok(false) if self.awaits_own_epoch(mailbox, request, stream) => Err(Reason::NotWhole),
            Err(reason @ (Reason::UpdateNeeded | Reason::TimeUncertain)) => Err(reason),
            // Mail is flowing, and word of a delay would send the device to another custodian.
            Err(Reason::Busy) if stream.care.puts_lasting_first() => Ok(None),
            // It comes before the lease is stale, or the gate closes and the device is told so.
            Err(Reason::CheckpointStale) if !self.has_checkpoint_after(request.asked_at) => {
                request.awaits_checkpoint = true;
                Ok(None)
            }
            Err(reason) if self.view.now - request.asked_at >= DOUBT_PATIENCE => Err(reason),
            _ => Ok(None),
        }
    }

    /// Whether the next bundle waits for a clearance that a newcomer cannot get before its epoch takes effect. That
    /// mostly comes with the next checkpoint, but takes 10 s after an election if any relay is silent.
    fn awaits_own_epoch(
        &self,
        (device, partition): (DeviceId, Partition),
        request: &Request,
        stream: &Stream,
    ) -> bool {
        self.view.now - request.asked_at >= CHECKPOINT_INTERVAL
            && !self.view.is_in_effect(partition, self.view.own)
            && stream.uncleared(self.evidence.cleared_until(self.view, device, partition)).is_some()
    }

    /// Whether a grant that had lapsed may have been renewed before the device asked. Only a checkpoint from after that
    /// names every renewal, and the stream takes a moment to try a renewed edge again.
    fn may_be_renewed(&self, edge: &Edge, asked_at: BootTime) -> bool {
        let gate = self.view.gate;
        !self.has_checkpoint_after(asked_at) || !gate.is_over(gate.end(&edge.terms), self.view.now)
    }

    fn has_checkpoint_after(&self, asked_at: BootTime) -> bool {
        let (gate, now) = (self.view.gate, self.view.now);
        let (Some(lease), Some(time)) = (gate.lease(), gate.time(now)) else { return false };
        let asked_by = time.late.before(now - asked_at);
        lease.age(now) <= now - asked_at || lease.checkpoint().time().early > asked_by
    }

    /// Strikes off the edges that are written or held. Returns whether none is left, or what is in doubt.
    fn settle_owed(
        &self,
        (partition, asked_at): (Partition, BootTime),
        stream: &mut Stream,
        owed: &mut Owed,
    ) -> Result<bool, Reason> {
        if stream.has_looked_at_all() {
            self.owe_some(stream, owed);
        }
        if !(stream.has_looked_at_all() && owed.unseen.is_empty()) {
            stream.is_cut_short = true;
            return Ok(false);
        }
        let (Owed { unwritten, count, held, .. }, slice) = (owed, Slice::begin());
        for _ in work::counted(0..EDGES_AT_ONCE) {
            let Some(&grant) = unwritten.last() else { return Ok(true) };
            let edge = self
                .custody
                .directory()
                .edge(grant)
                .filter(|edge| self.view.gate.ended(&edge.terms).is_none());
            let mut flow = stream.flows.get_mut(&grant);
            let queue = edge.and_then(|edge| edge.queue.as_deref());
            let mut hold = |count: u64, reason: Reason| {
                held.extend((count > 0).then(|| pb::Held {
                    grant: grant.to_bytes(),
                    count,
                    reason: reason.into(),
                }))
            };
            match queue.filter(|queue| flow.as_mut().is_some_and(|flow| flow.owes(queue))) {
                None => flow.into_iter().for_each(|flow| hold(flow.quarantined, Reason::Quarantined)),
                Some(queue) => match flow.and_then(|flow| flow.stopped_by()) {
                    None => return Ok(false),
                    Some(Reason::GrantLapsed)
                        if !self.replicas.has_current_directory(self.view, partition) =>
                    {
                        return Err(Reason::DirectoryBehind);
                    }
                    Some(Reason::GrantLapsed)
                        if queue.has_bodies() && edge.is_some_and(|it| self.may_be_renewed(it, asked_at)) =>
                    {
                        return Err(Reason::CheckpointStale);
                    }
                    Some(reason) if reason.concerns_relay() || reason == Reason::UpdateNeeded => {
                        return Err(reason);
                    }
                    Some(reason) => {
                        // One expired header can stand for many, and none of them is a bundle that may still come.
                        let passed = self.view.gate.time(self.view.now).unwrap_or_default().early;
                        let Some(valid) = count.go_on(queue, passed, slice) else { break };
                        hold(valid, reason)
                    }
                },
            }
            unwritten.pop();
            *count = ValidCount::default();
        }
        stream.is_cut_short = true;
        Ok(false)
    }
}
