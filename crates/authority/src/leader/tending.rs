//! Keeps the grants as the missions' rules want them: makes them at once, renews them at a steady pace, and
//! holds or limits those that outlast their permission. It remembers nothing that a look at the state cannot tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use postern_wire::pb::MeasureKind;
use postern_wire::{BootTime, GrantId, RequestId, Time, TimeBounds};

use super::proposer::{Proposer, Ticket};
use super::sweep::Sweep;
use super::turn::{Turn, audit};
use crate::state::released::zones;
use crate::state::{
    ActId, Change, DeviceIndex, GrantIndex, Issue, Order, Rearrangement, State, UNKNOWN_OPERATOR, subjects,
};

/// The author and the reason of the revocations that no operator has asked for, as at a mission's end.
pub(super) const REVIEWER: &str = "authority";
pub(super) const REVIEW_REASON: &str = "what permits these edges has changed";
/// Edges to look at in one poll, which is a few milliseconds.
const COST_A_POLL: usize = 8_192;
/// Grants that one entry makes, holds or reopens, unless one device has more.
const GRANTS_AN_ENTRY: usize = 2_048;
const CARDS_AN_ENTRY: usize = 4_096;
/// Each renewal costs up to six relays a write, on the thread that also accepts bundles. Those that are late do not wait.
const RENEWAL_SPACING: Duration = Duration::from_micros(400);
pub(super) const RENEWALS_AN_ENTRY: usize = 32;

/// Shared by all renewals, so that together they stay as gentle.
#[derive(Default)]
pub(super) struct Pace(BootTime);

impl Pace {
    pub(super) fn next(&self) -> BootTime {
        self.0
    }

    pub(super) fn spend(&mut self, renewals: usize, now: BootTime) {
        self.0 = self.0.max(now) + RENEWAL_SPACING * renewals as u32;
    }
}

#[derive(Default)]
pub(super) struct Tending {
    pub pace: Pace,
    /// Devices that an operator waits for. The newest go first, so that a move never waits behind an import.
    urgent: Vec<DeviceIndex>,
    awaited: BTreeSet<DeviceIndex>,
    unseen: BTreeSet<DeviceIndex>,
    /// The devices and grants before these have been looked at, or are in `unseen`.
    next_device: DeviceIndex,
    next_grant: GrantIndex,
    sweep: Sweep,
    renewing: BTreeSet<DeviceIndex>,
    schedule: BTreeSet<(Time, DeviceIndex)>,
    scheduled: BTreeMap<DeviceIndex, Time>,
    /// Whether the list of revocations and the missions agree on who has left.
    has_checked_leavings: bool,
    /// Whether cards name the authors of the zones from before release 0.6.0, as far as the log knows them.
    has_noted_old_zones: bool,
    proposal: Ticket,
    /// The lines of the names that requests are changing in several entries, and the devices passed over for that.
    changing: Vec<Weak<BTreeSet<DeviceIndex>>>,
    passed_over: BTreeSet<DeviceIndex>,
    /// The hubs that are passed over until their remainders are worked off.
    unsettled: BTreeSet<DeviceIndex>,
}

/// What one entry will do.
#[derive(Default)]
struct Work {
    follow: Vec<DeviceIndex>,
    rearrangement: Rearrangement,
    lack_dormant_grants: Vec<GrantIndex>,
    grants: usize,
    cost: usize,
}

impl Work {
    fn rearranges(&self) -> bool {
        let Rearrangement { reviewed, moves, filling, .. } = &self.rearrangement;
        !(reviewed.is_empty() && moves.is_empty() && filling.inherited.is_empty() && filling.acts.is_empty())
    }
}

/// Release 0.5.0 forgot that a membership was suspended once a roster left the name out.
fn leavers_acts_left_unsuspended(state: &State) -> impl Iterator<Item = ActId> {
    let places = state.directory.leavings().reserved_while_suspended();
    let issues = places.flat_map(|(device, mission)| state.earlier_grounds(device, mission).issues());
    issues.map(|it| state.act(it).id()).filter(|it| !state.directory.holds().acts.was_ever_suspended(it))
}

impl Tending {
    pub(super) fn hurry(&mut self, devices: impl IntoIterator<Item = DeviceIndex>) {
        for device in devices {
            self.awaited.insert(device);
            self.urgent.push(device);
        }
    }

    /// Leaves these names' edges alone until the set is dropped.
    pub(super) fn pass_over(&mut self, lines: &Arc<BTreeSet<DeviceIndex>>) {
        self.changing.push(Arc::downgrade(lines));
    }

    pub(super) fn is_changing(&self, state: &State, device: DeviceIndex) -> bool {
        let line = state.directory.devices()[device].line;
        self.changing.iter().filter_map(Weak::upgrade).any(|lines| lines.contains(&line))
    }

    fn passes_over(&mut self, state: &State, device: DeviceIndex) -> bool {
        let is_changing = self.is_changing(state, device);
        let is_unsettled = state.directory.has_remainder(device);
        self.passed_over.extend(is_changing.then_some(device));
        self.unsettled.extend(is_unsettled.then_some(device));
        is_changing || is_unsettled
    }

    /// Whether a device that was hurried still lacks grants.
    pub(super) fn is_awaited(&self, device: DeviceIndex) -> bool {
        self.awaited.contains(&device) || self.sweep.is_awaited_for(device)
    }

    /// A request's handler may not live to hurry what it has changed.
    pub(super) fn note_applied(&mut self, state: &State, change: &Change) {
        let directory = &state.directory;
        match change {
            Change::Rearrange { change, .. } | Change::Relist { change, .. } => {
                self.unseen.extend(change.devices(directory))
            }
            Change::RearrangeAndFill { part, filling, .. } => {
                self.unseen.extend(part.with(filling).devices(directory))
            }
            Change::SyncGrants { cuts, .. } => {
                self.unseen.extend(cuts.iter().map(|cut| directory.tended_end(cut.grant)))
            }
            Change::Restrict(order) | Change::Release(order) => {
                let kinds = [MeasureKind::ResumeGrant, MeasureKind::ReleaseQuarantine];
                let resumed = order.measures.iter().filter(|measure| kinds.contains(&measure.0.kind()));
                let grants = resumed.flat_map(|measure| subjects(&measure.0)).map(GrantId);
                let grants = grants.filter_map(|id| directory.grants().by_id(id));
                self.unseen.extend(grants.map(|grant| directory.grants()[grant].sender));
            }
            Change::AdoptCard(_) | Change::AdoptGrant(_) | Change::AdoptRevocation(_) => {
                (self.next_device, self.has_checked_leavings) = (0, false)
            }
            _ => {}
        }
    }

    pub(super) fn poll(&mut self, turn: &mut Turn, log: &mut Proposer, time: TimeBounds) {
        if !log.is_applied(self.proposal) {
            return;
        }
        let (state, now, mut work) = (turn.state, time.early, Work::default());
        if !state.has_tagged_grants {
            self.proposal = log.propose(turn.now, vec![Change::TagGrants]);
            return;
        }
        if !self.has_noted_old_zones {
            let mut cards = zones::cards(state, |_| true);
            cards.truncate(CARDS_AN_ENTRY);
            if !cards.is_empty() {
                self.proposal = log.propose(turn.now, vec![Change::SetAuthors(cards)]);
                return;
            }
            self.has_noted_old_zones = true;
        }
        // First of all, or a rule would reopen the edges of a name that has left.
        if !std::mem::replace(&mut self.has_checked_leavings, true) {
            work.rearrangement.moves = state.directory.leavings().unfinished();
            work.rearrangement.filling.inherited = state.inherited_fills().collect();
            let acts = state.acts_left_unsuspended().chain(leavers_acts_left_unsuspended(state));
            work.rearrangement.filling.acts = acts.map(|it| (it, true)).collect();
            if work.rearranges() {
                return self.propose(turn, log, time, work);
            }
        }
        if self.changing.extract_if(.., |lines| lines.strong_count() == 0).count() > 0 {
            self.unseen.append(&mut self.passed_over);
        }
        self.unseen.extend(self.unsettled.extract_if(.., |it| !state.directory.has_remainder(*it)));
        self.note_new_grants(state, &mut work);
        while let Some((_, device)) = self.schedule.first().copied().filter(|(due, _)| *due <= now) {
            self.reschedule(device, None);
            self.unseen.insert(device);
        }
        while work.cost < COST_A_POLL
            && work.grants < GRANTS_AN_ENTRY
            && let Some(device) = self.next_to_look_at(state)
        {
            self.look_at(state, device, now, &mut work);
        }
        if work.grants == 0 && self.unseen.is_empty() {
            self.sweep.settle();
        }
        self.renew(turn, now, &mut work);
        if work.cost >= COST_A_POLL {
            turn.wake_at(turn.now);
        } else if let Some((due, _)) = self.schedule.first() {
            turn.wake_at(turn.now + (*due - now));
        }
        self.propose(turn, log, time, work);
    }

    /// An explicit grant may have opened an edge that a rule must now keep open. One from an earlier release may hold
    /// its edge for a phone that has no dormant grant.
    fn note_new_grants(&mut self, state: &State, work: &mut Work) {
        let directory = &state.directory;
        let end =
            (directory.grants().len() as GrantIndex).min(self.next_grant + 4 * COST_A_POLL as GrantIndex);
        let explicit = (self.next_grant..end).filter(|grant| !directory.grants().is_by_rule(*grant));
        let ends = explicit.map(|grant| directory.tended_end(grant));
        self.unseen.extend(ends.filter(|end| directory.has_rule_for(*end)));
        let lacks = |grant: &GrantIndex| directory.edges().lacks_dormant_grant(&directory.grants()[*grant]);
        work.lack_dormant_grants.extend((self.next_grant..end).filter(lacks));
        work.cost += (end - std::mem::replace(&mut self.next_grant, end)) as usize / 8;
    }

    fn next_to_look_at(&mut self, state: &State) -> Option<DeviceIndex> {
        let next = self.urgent.pop().or_else(|| self.unseen.pop_first()).or_else(|| {
            let device =
                Some(self.next_device).filter(|next| (*next as usize) < state.directory.devices().len())?;
            self.next_device += 1;
            Some(device)
        });
        let needs_sweep = |&it: &DeviceIndex| {
            let directory = &state.directory;
            (directory.is_tended_from_afar(it) || directory.leads_too_many(it))
                && !directory.has_remainder(it)
        };
        if let Some(lead) = next.filter(needs_sweep) {
            self.sweep.go_round(self.awaited.contains(&lead).then_some(lead));
        }
        next.or_else(|| self.sweep.next(state.directory.devices().len()))
    }

    fn look_at(&mut self, state: &State, device: DeviceIndex, now: Time, work: &mut Work) {
        if self.passes_over(state, device) {
            return work.cost += 1;
        }
        let needs = state.directory.needs(device, now, |it| self.is_changing(state, it));
        self.passed_over.extend(needs.awaits_job.then_some(device));
        let is_hurried = needs.renewals > 0 && (needs.is_late || self.awaited.contains(&device));
        work.cost += needs.cost;
        self.unseen.remove(&device);
        if needs.shifts > 0 {
            work.rearrangement.reviewed.push(device);
            work.grants += needs.shifts;
        } else if needs.missing > 0 || is_hurried {
            work.follow.push(device);
            work.grants += needs.missing + needs.renewals;
        } else {
            self.awaited.remove(&device);
            self.renewing.extend((needs.renewals > 0).then_some(device));
            self.reschedule(device, needs.next);
        }
    }

    fn renew(&mut self, turn: &mut Turn, now: Time, work: &mut Work) {
        let mut renewals = 0;
        while turn.now >= self.pace.next()
            && renewals < RENEWALS_AN_ENTRY
            && work.cost < 2 * COST_A_POLL
            && let Some(device) = self.renewing.pop_first()
        {
            if self.passes_over(turn.state, device) {
                continue;
            }
            // The devices at the far ends may have had their turn since.
            let needs = turn.state.directory.needs(device, now, |_| false);
            (renewals, work.cost) = (renewals + needs.renewals, work.cost + needs.cost);
            work.follow.push(device);
        }
        self.pace.spend(renewals, turn.now);
        if !self.renewing.is_empty() {
            turn.wake_at(self.pace.next());
        }
    }

    fn reschedule(&mut self, device: DeviceIndex, due: Option<Time>) {
        if let Some(old) = self.scheduled.remove(&device) {
            self.schedule.remove(&(old, device));
        }
        self.scheduled.extend(due.map(|due| (device, due)));
        self.schedule.extend(due.map(|due| (due, device)));
    }

    fn propose(&mut self, turn: &mut Turn, log: &mut Proposer, time: TimeBounds, work: Work) {
        // Each is looked at again once the entry is applied.
        for &device in work.follow.iter().chain(&work.rearrangement.reviewed) {
            if self.awaited.contains(&device) {
                self.urgent.push(device)
            } else {
                _ = self.unseen.insert(device)
            }
        }
        let (mut changes, now) = (Vec::new(), time.early);
        if work.rearranges() {
            let (request, issue) =
                (RequestId(turn.entropy.bytes()), Issue { by: UNKNOWN_OPERATOR, at: time.late });
            let reason = REVIEW_REASON.to_owned();
            let audit = audit(turn, REVIEWER, "review edges", reason.clone(), Some(request));
            let order = Order { request, issue, reason, measures: Vec::new() };
            changes.extend([Change::rearrange(work.rearrangement, order, now), audit]);
        }
        if !work.lack_dormant_grants.is_empty() {
            changes.push(Change::AddDormantGrants { holding: work.lack_dormant_grants, now });
        }
        if !work.follow.is_empty() {
            changes.push(Change::FollowRules { devices: work.follow, now });
        }
        if !changes.is_empty() {
            self.proposal = log.propose(turn.now, changes);
        }
    }
}
