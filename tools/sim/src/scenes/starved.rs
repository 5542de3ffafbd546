//! Relays that answer, but ever later. The runs are judged by the longest wait, and by how often phones move.

use super::failover::{Stage, begin, end, send_every, time_bundles, traffic};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::HostId;

/// Together the phones send 240 bundles a second.
const SEND_GAP: Micros = 50 * MS;
/// For each phone: from its relay, once more if it was too quickly back, and from a try to go home.
const MOVES_MAX: usize = 4;

pub(super) fn one(world: &mut World) -> Option<()> {
    let (relays_a_zone, cost) = (world.dice.one_of([1, 3]), world.dice.spread(4 * MS..20 * MS));
    let phones = begin(world, relays_a_zone)?;
    let homes = relays_of(world, &phones);
    let (starved, since) = (world.dice.pick(&homes)??, world.now());
    world.hosts[starved].throttle.step_cost = cost;
    send_every(world, &phones, SEND_GAP, 20 * SECOND)?;
    world.run_for(3 * SECOND).then_some(())?;
    time_bundles(world, since, &phones, Stage::Accepted, 3 * SECOND)?;
    time_bundles(world, since, &phones, Stage::Delivered, 3 * SECOND)?;
    limit_moves(world, MOVES_MAX * homes.iter().filter(|home| **home == Some(starved)).count())?;
    world.hosts[starved].throttle.step_cost = 0;
    traffic(world, &phones, 130 * SECOND)?;
    if relays_of(world, &phones) != homes {
        world.fail("slow", "a phone has not come home");
    }
    end(world, &phones)
}

pub(super) fn all(world: &mut World) -> Option<()> {
    let (phones, cost) = (begin(world, 1)?, world.dice.spread(4 * MS..10 * MS));
    world.relays().into_iter().for_each(|relay| world.hosts[relay].throttle.step_cost = cost);
    send_every(world, &phones, 3 * SEND_GAP, 20 * SECOND)?;
    limit_moves(world, phones.len())?;
    world.relays().into_iter().for_each(|relay| world.hosts[relay].throttle.step_cost = 0);
    end(world, &phones)
}

fn relays_of(world: &mut World, phones: &[HostId]) -> Vec<Option<HostId>> {
    let relay_of = |phone: &HostId| {
        let address = world.device(*phone)?.status().relay?;
        world.relays().into_iter().find(|relay| world.net.stations[*relay].address == address)
    };
    phones.iter().map(relay_of).collect()
}

pub(super) fn count_moves(world: &mut World) -> usize {
    let relays = world.relays().into_iter();
    relays.map(|relay| world.relay(relay).logic.as_ref().map_or(0, |it| it.devices_sent_on() as usize)).sum()
}

fn limit_moves(world: &mut World, count_max: usize) -> Option<()> {
    let count = count_moves(world);
    if count > count_max {
        world.fail("wasteful", format!("phones were sent on {count} times"));
    }
    (count <= count_max).then_some(())
}
