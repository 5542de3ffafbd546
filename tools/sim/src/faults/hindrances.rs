//! Faults that leave a node alive and in its peers' reach.

use super::links::{both_ways, cut, cut_from_authority};
use super::{any_nodes, any_relay, fault_span, undo_after};
use crate::clock::{MS, Micros};
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId};

/// Runs have few bundles, so a step must cost far more than on any real machine before a queue forms.
pub(super) fn throttle(world: &mut World) -> bool {
    let (cost, span) = (world.dice.spread(MS..50 * MS), fault_span(world));
    for host in any_nodes(world) {
        tracing::info!("THROTTLE {} to {cost} µs a step, for {span} µs", world.name(host));
        world.hosts[host].throttle.step_cost += cost;
        undo_after(world, span, move |world| world.hosts[host].throttle.step_cost -= cost);
    }
    true
}

/// The serving thread goes on, and so confirms revocations of what the worker has.
pub(super) fn freeze_worker(world: &mut World) -> bool {
    let (relay, span, count) = (any_relay(world), fault_span(world), world.dice.one_of([1, 3, 7]));
    tracing::info!("FREEZE {count} workers of {} for {span} µs", world.name(relay));
    let workers = world.relay(relay).workers.clone();
    workers.freeze(count);
    undo_after(world, span, move |_| workers.thaw(count));
    true
}

/// These relays' own paths, to all nodes or to one. While a peer reaches both ends, they keep their leases.
pub(super) fn cut_direct(world: &mut World) -> bool {
    let mut relays: Vec<_> = world.relays().into_iter().filter(|_| world.dice.percent(30)).collect();
    relays.push(any_relay(world));
    let leader = world.consensus.leader.filter(|_| world.dice.percent(25));
    let (nodes, span) = (leader.map_or(AUTHORITIES.to_vec(), |leader| vec![leader]), fault_span(world));
    cut(world, both_ways(&relays, &nodes), span);
    true
}

/// These relays have no path at all, so the run fails if one gets a lease, as it might through a peer.
pub(super) fn cut_authority(world: &mut World) -> bool {
    let relays: Vec<_> = any_nodes(world).into_iter().filter(|host| !AUTHORITIES.contains(host)).collect();
    let (since, span) = (world.now(), fault_span(world));
    for &relay in &relays {
        undo_after(world, span, move |world| expect_no_lease(world, relay, since));
    }
    cut_from_authority(world, &relays, span);
    !relays.is_empty()
}

/// A lease's age counts from when it was asked for, by a clock that may be 1% slow.
fn expect_no_lease(world: &mut World, relay: HostId, since: Micros) {
    let (age_ms, cut_for) =
        (world.relay_report(relay).and_then(|it| it.checkpoint_age_ms), world.now() - since);
    if age_ms.is_some_and(|age_ms| (age_ms + 1) * MS < cut_for * 98 / 100) {
        world.fail("cut", format!("{} has got a lease with no path to the authority", world.name(relay)));
    }
}
