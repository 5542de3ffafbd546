//! Counts what three relays do for each live delivery. Nothing is timed, so a change that makes deliveries dearer
//! fails on any machine.

use postern_device::Mode;
use postern_history::Event;

use super::failover::Load;
use crate::clock::{MS, SECOND};
use crate::script::{add_phones, await_cluster, found, open_order, wait};
use crate::world::World;
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG};

const PHONES: usize = 12;
const DELIVERIES: usize = 1_200;
const PAYLOAD_BYTES: usize = 1_024;
/// For each delivery, over all relays, when they are quiet and when crowded. A stray merge may check a few signatures.
const LIMITS: [(&str, f64, f64); 5] = [
    ("public-key operations", 0.02, 0.02),
    ("syncs", 1.3, 0.82),
    ("bytes written", 9_900.0, 6_050.0),
    ("writes to sockets", 7.3, 5.5),
    ("steps through indexes", f64::INFINITY, 40.0),
];

pub(super) fn play(world: &mut World, load: Load) -> Option<()> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    world.mix =
        Mix { relays: [1; 3], has_tiny_stores: false, disk_delay: 2 * MS, scheduling_delay: 200, ..mix };
    world.net.paths.set_round_trips([[2 * MS; 3]; 3]);
    found(world);
    await_cluster(world)?;
    let phones = add_phones(world, (0..PHONES).map(|phone| phone % 3).collect())?;
    let ring = phones.iter().zip(phones.iter().cycle().skip(1));
    world.roster.edges = ring.map(|(&from, &to)| Edge { from, to, until: 0 }).collect();
    (0..PHONES).for_each(|edge| world.grant(edge, LONG));
    phones.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "joining", 100 * MS, |world| {
        let is_late =
            phones.iter().any(|&host| world.phone(host).is_some_and(|it| it.caught_up_at.is_none()));
        open_order(world).or_else(|| is_late.then(String::new))
    })?;
    let is_crowded = matches!(load, Load::Busy);
    world.relays().into_iter().for_each(|host| world.net.stations[host].is_crowded = is_crowded);
    deliver(world, PHONES)?;
    let before = counts(world);
    deliver(world, DELIVERIES)?;
    for (((what, quiet, crowded), before), after) in LIMITS.into_iter().zip(before).zip(counts(world)) {
        let limit = if is_crowded { crowded } else { quiet };
        let each = (after - before) as f64 / DELIVERIES as f64;
        tracing::info!("COST {each:.3} {what}");
        if each > limit {
            world.fail("costs", format!("a delivery takes {each:.3} {what}, and may take {limit}"));
        }
    }
    world.run_for(11 * SECOND).then_some(())
}

/// A bundle each millisecond, on the edges in turn. It returns once the last receipts have had time to spread.
fn deliver(world: &mut World, bundles: usize) -> Option<()> {
    let delivered = |world: &World| {
        world.observer.history.iter().filter(|event| matches!(event, Event::Delivered { .. })).count()
    };
    let goal = delivered(world) + bundles;
    for Edge { from, to, .. } in world.roster.edges.clone().into_iter().cycle().take(bundles) {
        world.send_bytes(from, &[to], LONG, PAYLOAD_BYTES);
        world.run_for(MS).then_some(())?;
    }
    wait(world, "deliveries", 20 * MS, |world| (delivered(world) < goal).then(String::new))?;
    world.run_for(SECOND).then_some(())
}

/// In the order of the limits.
fn counts(world: &mut World) -> [u64; 5] {
    world.relays().into_iter().fold([0, 0, 0, 0, postern_relay::steps_taken()], |sums, host| {
        let socket_writes = world.net.stations[host].socket_writes;
        let relay = world.relay(host);
        let written = relay.disk.written();
        let own = [relay.public_key_operations.get(), written.syncs, written.bytes, socket_writes, 0];
        std::array::from_fn(|index| sums[index] + own[index])
    })
}
