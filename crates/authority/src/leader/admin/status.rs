//! The state of the network on one screen.

use std::collections::BTreeSet;

use postern_admin::{RelayInfo, RelayState, Status};
use postern_wire::RelayId;

use super::desk::Desk;
use super::disks::{largest_queues, largest_senders};
use super::problems::{network_problems, relay_problem};
use super::survey::{Survey, is_fresh, survey};
use crate::state::{Duty, Relay};

pub(super) fn status(desk: &Desk) -> Status {
    let (state, reign, now) = (desk.state(), &*desk.reign, desk.turn.now);
    let (roster, survey) = (&state.roster, survey(state, &reign.watch, now));
    let own =
        desk.turn.members.unwrap_or(&roster.authorities).iter().find(|node| node.key == desk.turn.own_key);
    let relays = describe_all(desk, &survey);
    let mut problems = network_problems(desk, &survey);
    problems.extend(relays.iter().filter_map(|relay| relay_problem(desk, &survey, relay)));
    let all_fresh = survey.relays.iter().filter(|(_, share)| share.seats > 0).all(|(relay, _)| {
        reign.leases.has_leased(*relay) && reign.watch.recent_report(*relay, now).is_some_and(is_fresh)
    });
    Status {
        network: state.keys.ring().network(),
        leader: own.map(|node| node.address.clone()).unwrap_or_default(),
        leader_zone: own.map(|node| node.zone.clone()).unwrap_or_default(),
        term: reign.term,
        ready: reign.is_open && survey.copies.short_of_copies == 0 && all_fresh,
        checkpoint: state.lead.checkpoint,
        time: desk.time(),
        signer: state.keys.ring().complete_through(),
        revocation: state.revocations.latest(),
        revocation_committed: state.revocations.committed(),
        placement_epoch: roster.epoch(),
        effective_epoch: roster.effective_epoch,
        devices: state.directory.unrevoked_devices(),
        grants: state.directory.grants().len(),
        largest_queues: largest_queues(desk, &relays),
        largest_senders: largest_senders(desk, &relays),
        relays,
        copies: survey.copies,
        problems,
    }
}

pub(super) fn relays(desk: &Desk) -> Vec<RelayInfo> {
    describe_all(desk, &survey(desk.state(), &desk.reign.watch, desk.turn.now))
}

pub(super) fn relay(desk: &Desk, id: RelayId) -> RelayInfo {
    let survey = survey(desk.state(), &desk.reign.watch, desk.turn.now);
    describe(desk, &survey, &desk.reign.leases.connected(), id)
}

/// Relays that are gone are left out once no placement names them.
fn describe_all(desk: &Desk, survey: &Survey) -> Vec<RelayInfo> {
    let (roster, connected) = (&desk.state().roster, desk.reign.leases.connected());
    let is_shown =
        |id, relay: &Relay| !relay.is_gone() || survey.relays.contains_key(id) || relay.revoked.is_some();
    let shown = roster.relays.iter().filter(|(id, relay)| is_shown(*id, relay));
    let mut relays: Vec<_> = shown.map(|(id, _)| describe(desk, survey, &connected, *id)).collect();
    relays.sort_by(|a, b| (&a.zone, a.name.len(), &a.name).cmp(&(&b.zone, b.name.len(), &b.name)));
    relays
}

fn describe(desk: &Desk, survey: &Survey, connected: &BTreeSet<RelayId>, id: RelayId) -> RelayInfo {
    let (relay, share, now) = (&desk.state().roster.relays[&id], survey.share(id), desk.turn.now);
    let reported = desk.reign.watch.report(id, now);
    let silent_ms = reported.map(|(_, age)| age.as_millis() as u64);
    let nothing = Default::default();
    let report = reported.map_or(&nothing, |(report, _)| report);
    let is_empty = share.seats + share.former == 0 && reported.is_some() && report.bundles == 0;
    RelayInfo {
        name: relay.name.clone(),
        id,
        zone: relay.zone.clone(),
        address: relay.address.clone(),
        state: match relay.duty {
            Duty::WrittenOff => RelayState::WrittenOff,
            _ if relay.revoked.is_some() => RelayState::Revoked,
            Duty::Removed => RelayState::Removed,
            _ if relay.key.is_none() => RelayState::Invited,
            Duty::Draining if is_empty => RelayState::Drained,
            Duty::Draining => RelayState::Draining,
            Duty::Maintenance { until } if desk.time().late < until => RelayState::Maintenance,
            Duty::Maintenance { .. } | Duty::Active => RelayState::Active,
        },
        connected: connected.contains(&id) && desk.reign.watch.is_up(id, now),
        silent_ms,
        // While it is silent, nobody renews its lease.
        checkpoint_age_ms: report.checkpoint_age_ms.map(|age| age.saturating_add(silent_ms.unwrap_or(0))),
        revocation: desk.reign.holders.confirmed(id).max(desk.reign.holders.saved(id).revocation),
        partitions: share.seats,
        partitions_whole: share.whole,
        bundles: report.bundles,
        bundle_bytes: report.bundle_bytes,
        disk_bytes: report.disk_bytes,
        disk_full: report.disk_full,
        devices_connected: report.devices_connected,
        stored: report.stored,
        handed: report.handed,
        repaired: report.repaired,
        damaged: report.damaged,
    }
}
