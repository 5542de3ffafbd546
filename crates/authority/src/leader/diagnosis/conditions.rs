//! What ails each relay, by its own reports and by those of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::Condition;
use postern_placement::{STUCK_AFTER, VACATE_AFTER};
use postern_wire::{RelayId, pb};

use super::View;
use super::survey::{Survey, is_fresh};

/// Relays find a new leader, and report to it, within this time.
const SETTLING: Duration = Duration::from_secs(5);
/// By then a dead relay's peers have said that they miss it.
const MISSED_WITHIN: Duration = Duration::from_secs(9);
/// By then they have said that a relay is back.
const FOUND_WITHIN: Duration = Duration::from_secs(3);

pub(super) struct Conditions {
    conditions: BTreeMap<RelayId, Condition>,
    /// Who cannot reach whom, among relays that report.
    cuts: BTreeSet<(RelayId, RelayId)>,
    are_known: bool,
}

impl Conditions {
    pub(super) fn find(view: View, survey: &Survey) -> Self {
        let (roster, tracker, now) = (&view.state.roster, &view.reign.relays().tracker, view.now);
        let mut connected = view.reign.relays().leases.connected();
        // A power cut leaves a link open, and the last report recent, after the planner has stopped counting on it.
        connected
            .retain(|id| survey.share(*id).vacant == 0 || tracker.is_heard_within(*id, now, VACATE_AFTER));
        let reports: BTreeMap<_, _> =
            connected.iter().filter_map(|id| Some((*id, tracker.recent_report(*id, now)?))).collect();
        let mut misses = BTreeSet::new();
        for (id, report) in &reports {
            misses.extend(
                report.unreachable.iter().filter_map(|other| Some((*id, RelayId::parse(other).ok()?))),
            );
        }
        let is_steady = |id| {
            reports.contains_key(&id)
                && tracker.runs(id).is_some_and(|runs| runs.steady_for(now) >= FOUND_WITHIN)
        };
        let cuts: BTreeSet<_> =
            misses.iter().copied().filter(|(a, b)| is_steady(*a) && is_steady(*b)).collect();

        let condition = |id: RelayId| {
            let peers: Vec<_> = survey.peers(id).filter(|peer| reports.contains_key(peer)).collect();
            let all =
                |holds: &dyn Fn(RelayId) -> bool| !peers.is_empty() && peers.iter().all(|it| holds(*it));
            match reports.get(&id) {
                None => {
                    let is_missed = peers.iter().any(|peer| misses.contains(&(*peer, id)));
                    of_absent(view, id, (!peers.is_empty()).then_some(is_missed))
                }
                Some(_) if tracker.runs(id).is_some_and(|runs| runs.has_twin()) => Condition::Cloned,
                // One that cannot read turns its peers away.
                Some(report) if Duration::from_millis(report.sync_wait_ms) >= STUCK_AFTER => {
                    Condition::DiskStuck
                }
                Some(_) if all(&|peer| cuts.contains(&(id, peer))) && peers.len() > 1 => {
                    Condition::CutFromPeers
                }
                Some(_) if all(&|peer| cuts.contains(&(peer, id)) && !cuts.contains(&(id, peer))) => {
                    Condition::Unreachable
                }
                Some(report) => of_report(report, survey.share(id).unfinished() > 0),
            }
        };
        let serving = roster.relays.iter().filter(|(_, relay)| relay.key.is_some() && !relay.is_gone());
        let conditions: BTreeMap<_, _> = serving.map(|(id, _)| (*id, condition(*id))).collect();
        let are_known = conditions
            .iter()
            .all(|(id, condition)| *condition != Condition::Unheard || survey.share(*id).partitions == 0);
        Self { conditions, cuts, are_known }
    }

    pub(super) fn of(&self, relay: RelayId) -> Condition {
        self.conditions.get(&relay).copied().unwrap_or(Condition::OutOfService)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (RelayId, Condition)> {
        self.conditions.iter().map(|(id, condition)| (*id, *condition))
    }

    /// Whether every custodian has reported or is silent.
    pub(super) fn are_known(&self) -> bool {
        self.are_known
    }

    /// Whether it runs, but counts towards no bundle and no commit.
    pub(super) fn saves_nothing(&self, relay: RelayId) -> bool {
        self.of(relay) == Condition::DiskStuck
    }

    pub(super) fn is_cut(&self, from: RelayId, to: RelayId) -> bool {
        self.cuts.contains(&(from, to))
    }

    /// The cuts that the condition of neither end explains.
    pub(super) fn other_cuts(&self) -> impl Iterator<Item = (RelayId, RelayId)> {
        let is_blamed = |id| self.of(id) <= Condition::DiskStuck;
        self.cuts.iter().copied().filter(move |(from, to)| !is_blamed(*from) && !is_blamed(*to))
    }
}

/// `is_missed` is absent if no peer can say.
fn of_absent(view: View, id: RelayId, is_missed: Option<bool>) -> Condition {
    let (reign, now) = (view.reign, view.now);
    let last_report = reign.relays().tracker.report(id, now).map(|(_, age)| age);
    let silence = last_report.unwrap_or(now - reign.opening().began());
    let is_expected =
        reign.relays().tracker.is_up(id, now) || (silence < SETTLING && is_missed != Some(true));
    if view.state.restore.is_closed && reign.relays().tracker.is_up(id, now) {
        // It sends no reports until it has a lease.
        Condition::Stale
    } else if last_report.is_none() && is_expected {
        Condition::Unheard
    } else if is_missed == Some(false) && silence >= MISSED_WITHIN && !reign.relays().tracker.is_up(id, now) {
        Condition::CutFromAuthority
    } else {
        Condition::Silent
    }
}

fn of_report(report: &pb::RelayReport, lacks_copies: bool) -> Condition {
    if !is_fresh(report) {
        Condition::Stale
    } else if report.disk_full {
        Condition::DiskFull
    } else if report.usage.as_ref().is_some_and(|usage| usage.crowded) {
        Condition::DiskCrowded
    } else if lacks_copies {
        Condition::CatchingUp
    } else {
        Condition::Well
    }
}
