//! Faults that follow each other on one relay of each zone, just far enough apart for the others to make up for the
//! last, or not quite. Bundles are sent in between, and some count only two custodians.

use postern_store::MemoryDisk;

use super::disks::lose;
use super::{links, processes, strike_after, undo_after};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::HostId;

/// One is cut from the authority, the next dies or is isolated, and the third loses its disk.
pub(super) fn strike_beside_stale(world: &mut World) -> bool {
    let Some([stale, absent, losing]) = any_triple(world) else { return false };
    let [absent_at, loss_after, absent_after] = [10, 12, 15].map(|most| world.dice.within(0..most * SECOND));
    links::cut_from_authority(world, &[stale], absent_at + loss_after + 15 * SECOND);
    strike_after(world, absent_at, move |world| {
        lag(world, stale);
        if world.dice.percent(50) {
            links::isolate(world, &[absent], loss_after + absent_after);
        } else {
            keep_down(world, absent, loss_after + absent_after);
        }
        restart_after(world, loss_after, losing);
    });
    true
}

/// One has missed some bundles, the next loses its disk and is back at once, and then the third dies.
pub(super) fn strike_after_restart(world: &mut World) -> bool {
    let Some([lagging, losing, dying]) = any_triple(world) else { return false };
    let (loss_at, death_after) = (lag(world, lagging), world.dice.spread(50 * MS..4 * SECOND));
    restart_after(world, loss_at, losing);
    strike_after(world, loss_at + death_after, move |world| processes::cut_power(world, dying));
    true
}

/// One takes long enough over a reboot to be given an heir. Another fails while it is away, or as it returns.
pub(super) fn strike_beside_heir(world: &mut World) -> bool {
    let Some([rebooting, second, _]) = any_triple(world) else { return false };
    let (span, is_at_return) = (world.dice.within(11 * SECOND..30 * SECOND), world.dice.percent(50));
    keep_down(world, rebooting, span);
    let second_at = if is_at_return {
        span + world.dice.within(0..4 * SECOND)
    } else {
        world.dice.within(10 * SECOND..span)
    };
    strike_after(world, second_at - SECOND, World::send_some);
    if world.dice.percent(50) {
        restart_after(world, second_at, second);
    } else {
        strike_after(world, second_at, move |world| processes::cut_power(world, second));
    }
    true
}

fn any_triple(world: &mut World) -> Option<[HostId; 3]> {
    let [north, south, west] = [0, 1, 2].map(|zone| {
        let relays =
            Vec::from_iter(world.relays().into_iter().filter(|&relay| world.hosts[relay].zone == zone));
        world.dice.pick(&relays)
    });
    let mut triple = [north?, south?, west?];
    world.dice.shuffle(&mut triple);
    Some(triple)
}

/// Has some bundles accepted without the relay. Returns how long that takes.
fn lag(world: &mut World, relay: HostId) -> Micros {
    let span = world.dice.spread(300 * MS..2 * SECOND);
    links::isolate(world, &[relay], span);
    world.send_some();
    span
}

fn keep_down(world: &mut World, relay: HostId, span: Micros) {
    world.dice.one_of([World::kill, World::power_off])(world, relay);
    undo_after(world, span, move |world| world.start(relay));
}

/// On the disk that it has now, or on none.
fn restart_after(world: &mut World, delay: Micros, relay: HostId) {
    let (old, is_wiped) = (world.relay(relay).disk.snapshot(), world.dice.percent(50));
    strike_after(world, delay / 2, World::send_some);
    strike_after(world, delay, move |world| {
        let has_lost = match is_wiped {
            true => lose(world, relay, "WIPE", MemoryDisk::wipe),
            false => lose(world, relay, "ROLL BACK", |disk| disk.roll_back(&old)),
        };
        if has_lost {
            world.start(relay);
        }
    });
}
