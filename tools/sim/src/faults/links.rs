use super::{any_nodes, any_relay, fault_span, undo_after};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId};
use crate::world::orders::LONG;

/// Some nodes against the rest. Phones reach both sides.
pub(super) fn partition(world: &mut World) -> bool {
    let side = if world.dice.percent(70) {
        any_nodes(world)
    } else {
        world.nodes().into_iter().filter(|_| world.dice.percent(50)).collect()
    };
    let span = fault_span(world);
    isolate(world, &side, span);
    true
}

pub(super) fn cut_paths(world: &mut World) -> bool {
    let (paths, span) = (any_paths(world), fault_span(world));
    cut(world, paths, span);
    true
}

/// Long enough at times for a checkpoint to arrive after its lease has run out.
pub(super) fn delay(world: &mut World) -> bool {
    let extra =
        if world.dice.percent(50) { world.dice.spread(50 * MS..3 * SECOND) } else { fault_span(world) };
    let (paths, span) = (any_paths(world), fault_span(world));
    slow(world, paths, extra.min(14 * SECOND), span);
    true
}

/// The bodies take some seconds on each link, so other faults find them under way.
pub(super) fn thin(world: &mut World) -> bool {
    let (rate, span) = (world.dice.spread(50_000..200_000), fault_span(world));
    tracing::info!("LIMIT to {rate} bytes a second between zones, for {span} µs");
    world.net.paths.limit_between_zones(rate);
    undo_after(world, span, |world| world.net.paths.limit_between_zones(0));
    for _ in 0..world.dice.within(1..4) {
        let Some((edge, to)) = world.any_recipients() else { break };
        let bytes = if world.dice.percent(30) { 10_000 } else { world.dice.within(20_000..2 * rate) };
        world.send_bytes(edge.from, &to, LONG, bytes as usize);
    }
    true
}

pub(super) fn reset(world: &mut World) -> bool {
    break_links(world, false)
}

pub(super) fn lose_silently(world: &mut World) -> bool {
    break_links(world, true)
}

fn break_links(world: &mut World, silently: bool) -> bool {
    let relay = any_relay(world);
    tracing::info!("BREAK links of {}", world.name(relay));
    (0..world.dice.spread(1..8)).for_each(|_| world.net.break_a_link(relay, silently));
    true
}

/// One node's paths to some other hosts, from them, or both.
fn any_paths(world: &mut World) -> Vec<(HostId, HostId)> {
    let node = any_nodes(world).last().copied().unwrap_or(AUTHORITIES[0]);
    let (share, outward, inward) = match world.dice.one_of([25, 50, 100]) {
        share if world.dice.percent(33) => (share, true, true),
        share => world.dice.one_of([(share, true, false), (share, false, true)]),
    };
    let others: Vec<_> = (0..world.hosts.len()).filter(|_| world.dice.percent(share)).collect();
    both_ways(&[node], &others)
        .into_iter()
        .filter(|&(from, _)| if from == node { outward } else { inward })
        .collect()
}

pub(super) fn isolate(world: &mut World, side: &[HostId], span: Micros) {
    let others: Vec<_> = world.nodes().into_iter().filter(|node| !side.contains(node)).collect();
    cut(world, both_ways(side, &others), span);
}

pub(crate) fn both_ways(side: &[HostId], others: &[HostId]) -> Vec<(HostId, HostId)> {
    let pairs =
        side.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)]));
    pairs.filter(|(from, to)| from != to).collect()
}

pub(crate) fn cut(world: &mut World, paths: Vec<(HostId, HostId)>, span: Micros) {
    tracing::info!("CUT for {span} µs: {}", listed(world, &paths));
    paths.iter().for_each(|&(from, to)| world.net.paths.cut(from, to));
    undo_after(world, span, move |world| {
        tracing::info!("MEND {}", listed(world, &paths));
        paths.iter().for_each(|&(from, to)| world.net.paths.mend(from, to));
        world.net.retransmit();
    });
}

/// Leaves the relays no path at all to the authority, not even through a peer.
pub(crate) fn cut_from_authority(world: &mut World, relays: &[HostId], span: Micros) {
    relays.iter().for_each(|&relay| cut_detours(world, relay, span));
    cut(world, both_ways(relays, &AUTHORITIES), span);
}

pub(super) fn cut_detours(world: &mut World, relay: HostId, span: Micros) {
    world.net.paths.cut_detours(relay);
    undo_after(world, span, move |world| world.net.paths.mend_detours(relay));
}

pub(super) fn slow(world: &mut World, paths: Vec<(HostId, HostId)>, extra: Micros, span: Micros) {
    tracing::info!("DELAY by {extra} µs for {span} µs: {}", listed(world, &paths));
    paths.iter().for_each(|&(from, to)| world.net.paths.slow(from, to, extra));
    undo_after(world, span, move |world| {
        paths.iter().for_each(|&(from, to)| world.net.paths.slow(from, to, 0))
    });
}

fn listed(world: &World, paths: &[(HostId, HostId)]) -> String {
    paths.iter().map(|&(from, to)| format!("{}>{} ", world.name(from), world.name(to))).collect()
}
