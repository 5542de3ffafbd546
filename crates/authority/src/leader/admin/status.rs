//! The state of the network on one screen.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::{Condition, RelayInfo, RelayState, SignerCard, Status};
use postern_wire::{RelayId, Signable, pb};

use super::relays::disks::{largest_queues, largest_senders};
use super::session::call::Call;
use crate::leader::diagnosis::survey::is_fresh;
use crate::leader::diagnosis::{Findings, diagnose};
use crate::state::{Duty, Relay};

/// A node that has logged no checkpoint for this long may have been paused and deposed.
const LEAD_DOUBT: Duration = Duration::from_secs(4);

pub(super) fn status(call: &Call) -> Status {
    let (state, reign, now) = (call.state(), &*call.reign, call.turn.now);
    let (roster, findings) = (&state.roster, diagnose(call.view()));
    let own =
        call.turn.members.unwrap_or(&roster.authorities).iter().find(|node| node.key == call.turn.own_key);
    let relays = describe_all(call, &findings);
    let Findings { diagnosis, problems, notes, authority, survey, .. } = findings;
    let all_fresh = survey.relays.iter().filter(|(_, share)| share.partitions > 0).all(|(relay, _)| {
        reign.relays().leases.has_leased(*relay)
            && reign.relays().tracker.recent_report(*relay, now).is_some_and(is_fresh)
    });
    Status {
        network: state.keys.ring().network(),
        leader: own.map(|node| node.address.clone()).unwrap_or_default(),
        leader_zone: own.map(|node| node.zone.clone()).unwrap_or_default(),
        term: reign.term(),
        ready: reign.opening().is_open()
            && now - reign.relays().leases.led_at < LEAD_DOUBT
            && survey.copies.short_of_copies == 0
            && all_fresh,
        checkpoint: state.lead.checkpoint,
        time: call.time(),
        wall_time: call.turn.agreed_wall().filter(|_| reign.timekeeping().clock().is_none()),
        signer: state.keys.newest(),
        signer_card: state
            .keys
            .ring()
            .signers_after(state.keys.newest().saturating_sub(1))
            .first()
            .map(SignerCard::of),
        vouching_card: state.keys.ring().signers_after(0).iter().rfind(|it| vouches(it)).map(SignerCard::of),
        oldest_signer: Some(state.roster.oldest_signer),
        revocation: state.revocations.latest(),
        revocation_committed: state.revocations.committed(),
        placement_epoch: roster.epoch(),
        effective_epoch: roster.effective_epoch,
        devices: state.directory.devices().unrevoked(),
        grants: state.directory.grants().len(),
        largest_queues: largest_queues(call, &relays),
        largest_senders: largest_senders(call, &relays),
        relays,
        copies: survey.copies,
        problems,
        notes,
        diagnosis,
        authority,
    }
}

fn vouches(card: &pb::Signed) -> bool {
    pb::SignerCard::unverified(card).is_ok_and(|card| !card.nodes.is_empty())
}

pub(super) fn relays(call: &Call) -> Vec<RelayInfo> {
    describe_all(call, &diagnose(call.view()))
}

pub(super) fn relay(call: &Call, id: RelayId) -> RelayInfo {
    describe(call, &diagnose(call.view()), &call.reign.relays().leases.connected(), id)
}

/// Relays that are gone are left out once no placement names them.
fn describe_all(call: &Call, findings: &Findings) -> Vec<RelayInfo> {
    let (roster, connected) = (&call.state().roster, call.reign.relays().leases.connected());
    let is_shown = |id, relay: &Relay| {
        !relay.is_gone()
            || findings.survey.relays.contains_key(id)
            || relay.revoked.is_some()
            || roster.is_witness(*id)
    };
    let shown = roster.relays.iter().filter(|(id, relay)| is_shown(*id, relay));
    let mut relays: Vec<_> = shown.map(|(id, _)| describe(call, findings, &connected, *id)).collect();
    relays.sort_by(|a, b| (&a.zone, a.name.len(), &a.name).cmp(&(&b.zone, b.name.len(), &b.name)));
    relays
}

fn describe(call: &Call, findings: &Findings, connected: &BTreeSet<RelayId>, id: RelayId) -> RelayInfo {
    let (relay, share, now) = (&call.state().roster.relays[&id], findings.survey.share(id), call.turn.now);
    let reported = call.reign.relays().tracker.report(id, now);
    let silent_ms = reported.map(|(_, age)| age.as_millis() as u64);
    let nothing = Default::default();
    let report = reported.map_or(&nothing, |(report, _)| report);
    let condition = findings.condition(id);
    // What a dead relay last reported is needed no more once others have taken over.
    let holds_nothing = condition == Condition::Silent || reported.is_some() && report.bundles == 0;
    let is_empty = share.partitions + share.former == 0 && holds_nothing;
    RelayInfo {
        name: relay.name.clone(),
        id,
        zone: relay.zone.clone(),
        address: relay.address.clone(),
        state: match relay.duty {
            Duty::WrittenOff => RelayState::WrittenOff,
            _ if relay.revoked.is_some_and(|it| super::pending::is_pending(call.state(), it)) => {
                RelayState::RevocationPending
            }
            _ if relay.revoked.is_some() => RelayState::Revoked,
            Duty::Removed => RelayState::Removed,
            _ if relay.key.is_none() => RelayState::Invited,
            Duty::Draining if is_empty => RelayState::Drained,
            Duty::Draining => RelayState::Draining,
            Duty::Maintenance { until } if call.time().late < until => RelayState::Maintenance,
            Duty::Maintenance { .. } | Duty::Active => RelayState::Active,
        },
        condition,
        reporting: condition > Condition::CutFromAuthority
            && call.reign.relays().tracker.recent_report(id, now).is_some(),
        version: Some(report.version.clone()).filter(|version| !version.is_empty()),
        connected: connected.contains(&id) && call.reign.relays().tracker.is_up(id, now),
        silent_ms,
        // While it is silent, nobody renews its lease.
        checkpoint_age_ms: report.checkpoint_age_ms.map(|age| age.saturating_add(silent_ms.unwrap_or(0))),
        revocation: call
            .reign
            .relays()
            .holders
            .confirmed(id)
            .max(call.reign.relays().holders.saved(id).revocation),
        partitions: share.partitions,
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
