//! What the leader has heard from relays, and the placement changes that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_placement::{BootRecord, DiskRecord, Pace, Situation, StrainRecord, Traffic, Unplaced, plan};
use postern_wire::limits::LEASE_WAIT_OUT;
use postern_wire::{BootTime, Message, RelayId, Statement, Time, pb};

use super::countersignatures::Countersignatures;
use super::leases::Leases;
use super::proposer::{Proposer, Ticket};
use super::runs::Runs;
use super::succession::Succession;
use super::turn::{Turn, audit};
use crate::proto::Proto;
use crate::state::{Change, Duty, Relay, State, relay_id};

const PLAN_INTERVAL: Duration = Duration::from_millis(250);
const FIRST_PLAN_INTERVAL: Duration = Duration::from_millis(50);
/// Relays report about once a second.
const UP_WITHIN: Duration = Duration::from_secs(4);
/// A longer gap between plans means that the leader itself was away.
const OWN_ABSENCE: Duration = Duration::from_secs(2);

/// A plan that the nodes have not signed by then is made anew.
const SIGNING_TIME_MAX: Duration = Duration::from_secs(6);

/// When a custodian that was replaced in this epoch has surely stopped. An epoch is the time of its plan. Leases name the
/// earlier placement until the nodes have signed this one, and the last of those must run out.
pub(super) fn settled_at(epoch: u64) -> Time {
    Time(epoch) + SIGNING_TIME_MAX + LEASE_WAIT_OUT
}

/// A placement that waits for the nodes' signatures. They become part of it, so whatever passes it on has them.
struct Draft {
    placement: pb::Placement,
    countersignatures: Countersignatures,
    planned_at: BootTime,
}

pub(super) struct RelayTracker {
    heard: BTreeMap<RelayId, BootTime>,
    /// When each relay was last found to have been silent for as long as a lease lasts.
    missed: BTreeMap<RelayId, BootTime>,
    reports: BTreeMap<RelayId, (pb::RelayReport, BootTime)>,
    runs: BTreeMap<RelayId, Runs>,
    /// Whether each had had a lease in its present boot when it last said Hello. Only then does it accept bundles.
    had_lease: BTreeMap<RelayId, bool>,
    traffic: Traffic,
    disks: BTreeMap<RelayId, DiskRecord>,
    boots: BTreeMap<RelayId, BootRecord>,
    strains: BTreeMap<RelayId, StrainRecord>,
    /// Silence counts from here at the earliest, so that the authority's outage counts against no relay.
    since: BootTime,
    began: BootTime,
    planned_at: BootTime,
    draft: Option<Draft>,
    proposed: Ticket,
    /// The placement epoch, the number of relays that could be placed, and when each last changed.
    epoch: (u64, BootTime),
    placeable: (usize, BootTime),
    /// As of the last plan.
    unplaced: BTreeMap<RelayId, Unplaced>,
    pub succession: Succession,
}

impl RelayTracker {
    pub(super) fn new(now: BootTime) -> Self {
        Self {
            heard: BTreeMap::new(),
            missed: BTreeMap::new(),
            reports: BTreeMap::new(),
            runs: BTreeMap::new(),
            had_lease: BTreeMap::new(),
            traffic: Traffic::default(),
            disks: BTreeMap::new(),
            boots: BTreeMap::new(),
            strains: BTreeMap::new(),
            since: now,
            began: now,
            planned_at: now,
            draft: None,
            proposed: Ticket::default(),
            epoch: (0, now),
            placeable: (0, now),
            unplaced: BTreeMap::new(),
            succession: Succession::default(),
        }
    }

    pub(super) fn hear(&mut self, relay: RelayId, now: BootTime) {
        self.heard.insert(relay, now);
    }

    /// Every boot starts as not whole, so what an earlier one reported no longer holds.
    pub(super) fn hear_hello(&mut self, relay: RelayId, hello: &pb::RelayHello, now: BootTime) {
        if self.reports.get(&relay).is_some_and(|(report, _)| report.boot != hello.boot) {
            self.reports.remove(&relay);
            self.draft = None;
        }
        self.boots.entry(relay).or_default().observe(now, &hello.boot);
        self.had_lease.insert(relay, hello.booted_by > 0);
        self.hear(relay, now);
    }

    pub(super) fn take_report(&mut self, relay: RelayId, report: pb::RelayReport, now: BootTime) {
        self.traffic.observe(now, relay, &report);
        self.disks.entry(relay).or_default().observe(now, &report);
        self.strains.entry(relay).or_default().observe(now, &report);
        self.runs.entry(relay).or_default().note(&report.boot, now);
        self.reports.insert(relay, (report, now));
    }

    /// A Hello names no release, so this is known from a boot's first report on.
    pub(super) fn is_below_floor(&self, relay: RelayId) -> bool {
        self.reports.get(&relay).is_some_and(|(report, _)| report.is_below_floor())
    }

    pub(super) fn had_lease(&self, relay: RelayId) -> Option<bool> {
        self.had_lease.get(&relay).copied()
    }

    pub(super) fn runs(&self, relay: RelayId) -> Option<&Runs> {
        self.runs.get(&relay)
    }

    /// Its last report, and how old that is.
    pub(super) fn report(&self, relay: RelayId, now: BootTime) -> Option<(&pb::RelayReport, Duration)> {
        self.reports.get(&relay).map(|(report, at)| (report, now - *at))
    }

    pub(super) fn recent_report(&self, relay: RelayId, now: BootTime) -> Option<&pb::RelayReport> {
        self.report(relay, now).filter(|(_, age)| *age < UP_WITHIN).map(|(report, _)| report)
    }

    pub(super) fn pace(&self, relay: RelayId) -> Pace {
        self.disks.get(&relay).map(DiskRecord::pace).unwrap_or_default()
    }

    pub(super) fn pace_by_boots(&self, relay: RelayId, now: BootTime) -> Pace {
        self.boots.get(&relay).map(|boots| boots.pace(now)).unwrap_or_default()
    }

    pub(super) fn unplaced(&self) -> &BTreeMap<RelayId, Unplaced> {
        &self.unplaced
    }

    /// Until then, a relay that is not up may only have yet to find this leader.
    pub(super) fn knows_who_is_up_from(&self) -> BootTime {
        self.began + UP_WITHIN
    }

    pub(super) fn is_up(&self, relay: RelayId, now: BootTime) -> bool {
        self.is_heard_within(relay, now, UP_WITHIN)
    }

    pub(super) fn is_heard_within(&self, relay: RelayId, now: BootTime, span: Duration) -> bool {
        self.heard.get(&relay).is_some_and(|heard| now - *heard < span)
    }

    pub(super) fn hear_countersignature(
        &mut self,
        state: &State,
        statement: Statement,
        by: &pb::Countersignature,
    ) {
        self.succession.hear(state, statement, by);
        self.draft.iter_mut().for_each(|draft| draft.countersignatures.hear(state, statement, by));
    }

    fn propose_if_signed(&mut self, turn: &Turn, log: &mut Proposer) {
        self.draft
            .take_if(|it| turn.now - it.planned_at >= SIGNING_TIME_MAX || turn.unlogged_members().is_some());
        let signatures =
            self.draft.as_ref().and_then(|it| it.countersignatures.of_most(&it.placement.authorities));
        if let Some(countersignatures) = signatures
            && let Some(Draft { placement, .. }) = self.draft.take()
        {
            let next = pb::Placement { countersignatures, ..placement };
            tracing::info!(epoch = next.epoch, relays = next.relays.len(), "new placement");
            let audit = audit(turn, "planner", "place", describe(turn.state, &next), None);
            self.proposed =
                log.propose(turn.now, vec![Change::Place(Proto(turn.state.keys.sign(&next))), audit]);
        }
    }

    pub(super) fn place(&mut self, turn: &mut Turn, log: &mut Proposer, leases: &Leases, time: Time) {
        self.propose_if_signed(turn, log);
        let (state, now) = (turn.state, turn.now);
        let interval = if state.roster.placed.is_some() { PLAN_INTERVAL } else { FIRST_PLAN_INTERVAL };
        if now < self.planned_at + interval {
            return turn.wake_at(self.planned_at + interval);
        }
        turn.wake_at(now + interval);
        let was_away = now - std::mem::replace(&mut self.planned_at, now) > OWN_ABSENCE;
        // Without a majority no change could take effect, and it may be the leader that is cut off.
        if was_away
            || log.is_stalled(now)
            || state.roster.short_of_majority(|relay| self.is_up(relay, now)) > 0
        {
            self.since = now;
            self.unplaced.clear();
        } else if log.is_applied(self.proposed)
            && self.draft.is_none()
            && turn.unlogged_members().is_none()
            && let Some(mut next) = self.plan(state, leases, now, time)
            && self.succession.prove(turn, log, &mut next)
        {
            number_by_time(&mut next, time);
            state.roster.hand_down_witnesses(&mut next);
            let statement = Statement::of_placement(&next.encode_to_vec(), &next.authorities);
            self.draft = Some(Draft {
                placement: next,
                countersignatures: Countersignatures::new(statement),
                planned_at: now,
            });
        }
        self.draft.iter().for_each(|draft| log.ask_nodes(draft.countersignatures.statement()));
    }

    fn plan(&mut self, state: &State, leases: &Leases, now: BootTime, time: Time) -> Option<pb::Placement> {
        let roster = &state.roster;
        let placed: BTreeSet<_> =
            roster.placement().iter().flat_map(|placed| &placed.relays).map(relay_id).collect();
        // A relay is no witness before its first checkpoint, so it must not count as one yet.
        let is_placeable = |id: &RelayId| placed.contains(id) || leases.has_leased(*id);
        let known = roster.relays.iter().filter(|(id, _)| is_placeable(id));
        let mut cards: Vec<_> = known.map(|(id, relay)| (*id, relay, relay.card(*id))).collect();
        cards.sort_by_key(|(_, relay, _)| &relay.name);
        if self.placeable.0 != cards.len() {
            self.placeable = (cards.len(), now);
        }
        if self.epoch.0 != roster.epoch() {
            self.epoch = (roster.epoch(), now);
        }
        let silent_for = |id| now - self.heard.get(id).map_or(self.since, |heard| self.since.max(*heard));
        self.missed.extend(placed.iter().filter(|id| silent_for(*id) >= LEASE_WAIT_OUT).map(|id| (*id, now)));
        let relays = cards.iter().map(|(id, relay, card)| postern_placement::Relay {
            card,
            duty: duty(relay, time),
            pace: self.pace(*id).max(self.pace_by_boots(*id, now)),
            strain: self.strains.get(id).map(StrainRecord::strain).unwrap_or_default(),
            silent_for: silent_for(id),
            back_for: self.missed.get(id).map(|missed| now - *missed),
            report: self.reports.get(id).filter(|(_, at)| *at >= self.since).map(|(report, _)| report),
        });
        let is_expected = |(id, relay): (&RelayId, &Relay)| {
            !is_placeable(id) && !relay.is_gone() && (relay.key.is_some() || time < relay.invite_expiry)
        };
        let planned = plan(&Situation {
            placement: roster.placement(),
            effective_epoch: roster.effective_epoch,
            unchanged_for: now - self.epoch.1.max(self.since),
            relays: &relays.collect::<Vec<_>>(),
            authorities: &roster.authorities.iter().map(Into::into).collect::<Vec<_>>(),
            traffic: &self.traffic,
            partitions: state.directory.partitions(),
            invited_for: roster.relays.iter().any(is_expected).then(|| now - self.placeable.1),
        });
        self.unplaced = planned.unplaced;
        // The first leader after an upgrade has relays ask for the nodes' signatures from now on.
        let of_earlier_release = roster.placement().filter(|placed| !placed.is_countersigned);
        let next = planned
            .next
            .or_else(|| of_earlier_release.map(|it| pb::Placement { epoch: it.epoch + 1, ..it.clone() }));
        if next.is_none() {
            self.succession.forget();
        }
        next
    }
}

/// Names the relays that take on copies, each with how many, and those whose vacancies begin or end.
fn describe(state: &State, placement: &pb::Placement) -> String {
    let mut gains = BTreeMap::<_, usize>::new();
    let starts =
        placement.partitions.iter().flat_map(|custody| custody.custodians.iter().zip(&custody.since));
    for (relay, _) in starts.filter(|(_, since)| **since == placement.epoch) {
        *gains.entry(relay_id(&placement.relays[*relay as usize])).or_default() += 1;
    }
    let gains = gains.into_iter().map(|(relay, count)| format!(", {} +{count}", state.roster.name(relay)));
    let vacancies = placement.partitions.iter().filter_map(|custody| {
        let pb::Vacancy { zone, from, until, .. } = custody.vacancy?;
        let relay = relay_id(&placement.relays[custody.custodians[zone as usize] as usize]);
        let is_back = until == Some(placement.epoch) && custody.since[zone as usize] < placement.epoch;
        let news = if is_back { "counts again" } else { "does not count" };
        (is_back || from == placement.epoch).then(|| format!(", {} {news}", state.roster.name(relay)))
    });
    format!(
        "epoch {}{}",
        placement.epoch,
        gains.chain(vacancies.collect::<BTreeSet<_>>()).collect::<String>()
    )
}

fn duty(relay: &Relay, time: Time) -> postern_placement::Duty {
    use postern_placement::Duty as Planned;
    match relay.duty {
        Duty::WrittenOff => Planned::WrittenOff,
        _ if relay.is_gone() => Planned::Gone,
        Duty::Maintenance { until } if time < until => Planned::Maintenance,
        Duty::Draining => Planned::Draining,
        _ => Planned::Active,
    }
}

/// So that no epoch that a lost log gave to another placement is used again.
fn number_by_time(placement: &mut pb::Placement, time: Time) {
    let (planned, epoch) = (placement.epoch, placement.epoch.max(time.0));
    for pb::Custody { since, vacancy, .. } in &mut placement.partitions {
        let ends =
            vacancy.iter_mut().flat_map(|it| it.until.iter_mut().chain([&mut it.from, &mut it.paired]));
        since.iter_mut().chain(ends).filter(|named| **named == planned).for_each(|named| *named = epoch);
    }
    placement.epoch = epoch;
}
