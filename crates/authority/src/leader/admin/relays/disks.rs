//! What fills the relays' disks.

use std::cmp::Reverse;

use postern_admin::{LargeQueue, LargeSender, RelayInfo};
use postern_wire::{GrantId, IdSet, pb};

use crate::leader::admin::pending::is_in_force;
use crate::leader::admin::session::call::Call;
use crate::leader::diagnosis::disks::sender;

const LISTED_MAX: usize = 5;

/// Each id once, at the relay where it takes most, largest first.
fn largest<'a>(
    call: &'a Call,
    relays: &'a [RelayInfo],
    list: fn(&pb::Usage) -> &[pb::Holding],
) -> impl Iterator<Item = (&'a RelayInfo, &'a pb::Holding)> {
    let mut all = Vec::new();
    for relay in relays.iter().filter(|relay| relay.reporting) {
        let usage = call
            .reign
            .relays()
            .tracker
            .recent_report(relay.id, call.turn.now)
            .and_then(|report| report.usage.as_ref());
        all.extend(usage.into_iter().flat_map(list).map(|holding| (relay, holding)));
    }
    all.sort_by_key(|(_, holding)| Reverse(holding.bytes));
    let mut seen = IdSet::default();
    all.into_iter().filter(move |(_, holding)| seen.insert(&holding.id))
}

pub(crate) fn largest_senders(call: &Call, relays: &[RelayInfo]) -> Vec<LargeSender> {
    let describe = |(relay, holding): (&RelayInfo, &pb::Holding)| {
        let device = sender(call.state(), holding)?;
        Some(LargeSender {
            name: device.name.to_string(),
            id: device.id,
            revoked: is_in_force(call.state(), device.restriction.revoked),
            relay: relay.name.clone(),
            bytes: holding.bytes,
        })
    };
    largest(call, relays, |usage| &usage.senders).filter_map(describe).take(LISTED_MAX).collect()
}

pub(crate) fn largest_queues(call: &Call, relays: &[RelayInfo]) -> Vec<LargeQueue> {
    let directory = &call.state().directory;
    let describe = |(_, holding): (_, &pb::Holding)| {
        let grant = &directory.grants()[directory.grants().by_id(GrantId::parse(&holding.id).ok()?)?];
        let [from, to] = [grant.sender, grant.recipient].map(|end| &directory.devices()[end]);
        Some(LargeQueue {
            from: from.name.to_string(),
            to: to.name.to_string(),
            grant: grant.id,
            quarantined: from.restriction.is_revoked(),
            bundles: holding.bundles,
            files: holding.files,
            bytes: holding.bytes,
        })
    };
    largest(call, relays, |usage| &usage.queues).filter_map(describe).take(LISTED_MAX).collect()
}
