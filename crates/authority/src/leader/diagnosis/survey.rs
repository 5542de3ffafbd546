//! Holds relays' reports against the placement.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::Copies;
use postern_wire::limits::LEASE_FENCE_AGE;
use postern_wire::{BootTime, Partition, RelayId, pb};

use crate::leader::reign::Reign;
use crate::leader::tracker::RelayTracker;
use crate::state::{State, relay_id};

#[derive(Default)]
pub(in crate::leader) struct Survey {
    pub copies: Copies,
    pub(in crate::leader) relays: BTreeMap<RelayId, Share>,
    delayed: Vec<Partition>,
    /// For each partition, the custodians that have it whole.
    whole: Vec<Vec<RelayId>>,
    /// The custodians that are one of two survivors, and so have every bundle of a partition by themselves.
    paired: BTreeSet<(Partition, RelayId)>,
    /// For each relay, those that it shares a partition with.
    peers: BTreeMap<RelayId, BTreeSet<RelayId>>,
}

/// Counts of one relay's partitions.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::leader) struct Share {
    pub partitions: usize,
    pub whole: usize,
    pub in_step: usize,
    /// Those that it was replaced in, but is still needed for.
    pub former: usize,
    /// Those in which its zone is vacant, and of them those whose two survivors have merged.
    pub vacant: usize,
    pub survived: usize,
    /// Those in which it holds an absent relay's seat and fetches no old mail yet, and those in which it is that relay.
    pub resting: usize,
    pub lent: usize,
}

impl Share {
    /// The partitions that it is fetching.
    pub(super) fn unfinished(self) -> usize {
        self.partitions.saturating_sub(self.whole + self.resting)
    }
}

impl Survey {
    pub(in crate::leader) fn is_delayed(&self, partition: Partition) -> bool {
        self.delayed.contains(&partition)
    }

    pub(in crate::leader) fn is_whole(&self, partition: Partition, relay: RelayId) -> bool {
        self.whole.get(partition as usize).is_some_and(|whole| whole.contains(&relay))
    }

    pub(super) fn is_paired(&self, partition: Partition, relay: RelayId) -> bool {
        self.paired.contains(&(partition, relay))
    }

    pub(in crate::leader) fn peers(&self, relay: RelayId) -> impl Iterator<Item = RelayId> {
        self.peers.get(&relay).into_iter().flatten().copied()
    }

    pub(in crate::leader) fn share(&self, relay: RelayId) -> Share {
        self.relays.get(&relay).copied().unwrap_or_default()
    }
}

pub(in crate::leader) fn is_fresh(report: &pb::RelayReport) -> bool {
    report.checkpoint_age_ms.is_some_and(|age| u128::from(age) < LEASE_FENCE_AGE.as_millis())
}

/// Whether the copies of the custodian in that zone count towards two zones.
pub(in crate::leader) fn counts(custody: &pb::Custody, zone: usize, effective_epoch: u64) -> bool {
    let is_over = |vacancy: pb::Vacancy| vacancy.until.is_some_and(|until| until <= effective_epoch);
    custody.since[zone] <= effective_epoch
        && custody.vacancy.filter(|it| it.zone as usize == zone).is_none_or(is_over)
}

/// For each partition, the recent reports of those custodians that know of its newest change.
pub(in crate::leader) fn copies<'a>(
    state: &State,
    tracker: &'a RelayTracker,
    now: BootTime,
) -> Vec<Vec<(RelayId, &'a pb::RelayReport, &'a pb::PartitionReport)>> {
    let Some(placement) = state.roster.placement() else { return Vec::new() };
    let mut copies = vec![Vec::new(); placement.partitions.len()];
    for (index, id) in (0..).zip(placement.relays.iter().map(relay_id)) {
        let is_in_service = state.roster.refusal(id).is_none();
        let Some(report) = tracker.recent_report(id, now).filter(|_| is_in_service) else { continue };
        for copy in &report.partitions {
            if let Some(custody) = state.roster.custody(copy.partition)
                && custody.custodians.contains(&index)
                && custody.since.iter().all(|since| *since <= report.placement_epoch)
            {
                copies[copy.partition as usize].push((id, report, copy));
            }
        }
    }
    copies
}

pub(in crate::leader) fn survey(state: &State, reign: &Reign, now: BootTime) -> Survey {
    let (roster, mut survey) = (&state.roster, Survey::default());
    let totals = &mut survey.copies;
    totals.partitions = state.directory.partitions() as usize;
    let Some(placement) = roster.placement() else {
        (totals.short_of_copies, totals.delayed) = (totals.partitions, totals.partitions);
        survey.delayed = (0..state.directory.partitions()).collect();
        return survey;
    };
    let (connected, reported) =
        (reign.relays().leases.connected(), copies(state, &reign.relays().tracker, now));
    for ((partition, custody), mut copies) in (0..).zip(&placement.partitions).zip(reported) {
        // The last report of a relay that has just died is still recent.
        copies.retain(|(relay, ..)| connected.contains(relay));
        for relay in roster.custodians(partition).map(relay_id) {
            survey.relays.entry(relay).or_default().partitions += 1;
            let others = roster.custodians(partition).map(relay_id).filter(|other| *other != relay);
            survey.peers.entry(relay).or_default().extend(others);
        }
        roster
            .formers(partition)
            .for_each(|card| survey.relays.entry(relay_id(card)).or_default().former += 1);
        if let Some(pb::Vacancy { zone, until: None, paired, .. }) = custody.vacancy
            && let Some(card) = roster.custodians(partition).nth(zone as usize)
        {
            let share = survey.relays.entry(relay_id(card)).or_default();
            share.vacant += 1;
            let is_on_record = custody.since.iter().all(|since| *since < paired);
            share.survived +=
                usize::from(is_on_record && copies.iter().filter(|(_, _, copy)| copy.paired).count() == 2);
        }
        if let Some((heir, ..)) = copies.iter().find(|(_, _, copy)| copy.rests) {
            survey.relays.entry(*heir).or_default().resting += 1;
            roster
                .formers(partition)
                .last()
                .into_iter()
                .for_each(|card| survey.relays.entry(relay_id(card)).or_default().lent += 1);
        }
        let whole = || copies.iter().filter(|(_, _, copy)| copy.whole);
        for (relay, _, copy) in whole() {
            let share = survey.relays.entry(*relay).or_default();
            (share.whole, share.in_step) = (share.whole + 1, share.in_step + usize::from(copy.in_step));
        }
        survey
            .paired
            .extend(whole().filter(|(_, _, copy)| copy.paired).map(|(relay, ..)| (partition, *relay)));
        survey.whole.push(whole().map(|(relay, ..)| *relay).collect());
        let is_in_effect = (0..custody.since.len()).all(|zone| counts(custody, zone, roster.effective_epoch));
        let in_step = whole().filter(|(_, _, copy)| copy.in_step).count();
        totals.short_of_copies += usize::from(!is_in_effect || in_step < custody.custodians.len());
        totals.moving += usize::from(!custody.former.is_empty());
        if whole().filter(|(_, report, _)| is_fresh(report)).count() < 2 {
            totals.delayed += 1;
            survey.delayed.push(partition);
        }
        let most = copies.iter().map(|(_, _, copy)| copy.bundles).max().unwrap_or(0);
        let unfinished = custody.custodians.len().saturating_sub(whole().count()) as u64;
        let held = copies.iter().filter(|(_, _, copy)| !copy.whole).map(|(_, _, copy)| copy.bundles);
        totals.repair_bundles_done = held.fold(totals.repair_bundles_done, u64::saturating_add);
        totals.repair_bundles_total =
            totals.repair_bundles_total.saturating_add(most.saturating_mul(unfinished));
    }
    survey
}
