use postern_store::MemoryDisk;

use super::{
    any_nodes, any_relay, fault_span, links, may_lose, processes, strike_after, undo_after, undo_later,
};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId};

pub(super) fn stick(world: &mut World) -> bool {
    hamper(world, "STUCK", set_stuck)
}

pub(super) fn stick_for(world: &mut World, relay: HostId, span: Micros) {
    set_stuck(world, relay, true);
    undo_after(world, span, move |world| set_stuck(world, relay, false));
}

fn set_stuck(world: &mut World, relay: HostId, stuck: bool) {
    world.relay(relay).disk_stuck = stuck;
    world.turn_disk(relay);
}

pub(super) fn slow_authority(world: &mut World) -> bool {
    let (sync, spared) = (world.dice.within(200 * MS..3 * SECOND), world.dice.index(2 * AUTHORITIES.len()));
    tracing::info!("SLOW syncs of {} ms at the authority", sync / MS);
    world.consensus.slow_syncs = AUTHORITIES.map(|node| (node != spared).then_some(sync));
    undo_later(world, |world| world.consensus.slow_syncs = Default::default());
    true
}

pub(super) fn fill(world: &mut World) -> bool {
    hamper(world, "FULL", set_full)
}

pub(super) fn fill_for(world: &mut World, relay: HostId, span: Micros) {
    set_full(world, relay, true);
    undo_after(world, span, move |world| set_full(world, relay, false));
}

fn set_full(world: &mut World, relay: HostId, full: bool) {
    world.relay(relay).disk.set_capacity(full.then_some(0));
    world.relay(relay).disk_full = full;
}

pub(super) fn fail_syncs(world: &mut World) -> bool {
    hamper(world, "FAILING", |world, relay, failing| world.relay(relay).disk.fail_syncs(failing))
}

pub(super) fn fail_reads(world: &mut World) -> bool {
    // EIO, ENOMEM, EACCES and EMFILE.
    let error = world.dice.one_of([5, 12, 13, 24]);
    for relay in if world.dice.percent(50) { world.relays() } else { vec![any_relay(world)] } {
        tracing::info!("UNREADABLE disk at {}", world.name(relay));
        world.relay(relay).disk.fail_reads(Some(error));
        undo_later(world, move |world| world.relay(relay).disk.fail_reads(None));
    }
    true
}

fn hamper(world: &mut World, how: &'static str, set: fn(&mut World, HostId, bool)) -> bool {
    let relays: Vec<_> = any_nodes(world).into_iter().filter(|host| !AUTHORITIES.contains(host)).collect();
    for &relay in &relays {
        tracing::info!("{how} disk at {}", world.name(relay));
        set(world, relay, true);
        undo_later(world, move |world| {
            tracing::info!("NO LONGER {how} disk at {}", world.name(relay));
            set(world, relay, false);
        });
    }
    !relays.is_empty()
}

pub(super) fn wipe(world: &mut World) -> bool {
    let relay = any_relay(world);
    lose(world, relay, "WIPE", MemoryDisk::wipe)
}

/// Takes a copy of a disk now, and later puts that or an older one back.
pub(super) fn roll_back(world: &mut World) -> bool {
    let (host, delay) = (any_relay(world), fault_span(world));
    let relay = world.relay(host);
    relay.old_disks.push(relay.disk.snapshot());
    let copies = relay.old_disks.len();
    let copy = world.dice.index(copies);
    strike_after(world, delay, move |world| {
        let old = world.relay(host).old_disks[copy].clone();
        lose(world, host, "ROLL BACK", |disk| disk.roll_back(&old));
    });
    true
}

/// As a snapshot of its machine does it, which leaves the relay no way to find out.
pub(super) fn roll_back_with_host(world: &mut World, relay: HostId, old: &MemoryDisk) {
    let harm = |disk: &MemoryDisk| {
        disk.roll_back(old);
        disk.forget_mark();
    };
    if lose(world, relay, "ROLL BACK", harm) {
        crate::trace::count("relay rolled back along with the authority");
        world.start(relay);
    }
}

pub(super) fn damage(world: &mut World) -> bool {
    let relay = any_relay(world);
    let (flips, cuts) = world.dice.one_of([(1, 0), (4, 0), (20, 0), (0, 1)]);
    let harm = |disk: &MemoryDisk| {
        (0..flips).for_each(|_| _ = disk.flip_bit());
        (0..cuts).for_each(|_| _ = disk.truncate());
    };
    let struck = lose(world, relay, "DAMAGE", harm);
    world.trouble.loss_is_lasting |= struck;
    struck
}

/// Only a read or the scrub can find it.
pub(super) fn rot(world: &mut World) -> bool {
    let relay = any_relay(world);
    let struck = may_lose(world, world.hosts[relay].zone);
    if struck {
        tracing::info!("ROT on the disk of {}", world.name(relay));
        world.trouble.loss_is_lasting = true;
        (0..world.dice.spread(1..30)).for_each(|_| _ = world.relay(relay).disk.flip_bit());
    }
    struck
}

/// Bundles are accepted while one zone is cut off. Then one of their two copies is lost, and the
/// other goes away for a while as the first zone returns.
pub(super) fn lose_one_of_two(world: &mut World) -> bool {
    let mut zones = [0, 1, 2];
    world.dice.shuffle(&mut zones);
    let [away, losing, keeping] = zones.map(|zone| {
        Vec::from_iter(world.relays().into_iter().filter(|&relay| world.hosts[relay].zone == zone))
    });
    let span = world.dice.spread(500 * MS..8 * SECOND);
    links::isolate(world, &away, span);
    strike_after(world, span / 2, World::send_some);
    strike_after(world, span - 1, move |world| {
        losing.into_iter().for_each(|relay| _ = lose(world, relay, "WIPE", MemoryDisk::wipe));
        keeping.into_iter().for_each(|relay| processes::cut_power(world, relay));
    });
    true
}

pub(super) fn lose(world: &mut World, relay: HostId, how: &str, harm: impl FnOnce(&MemoryDisk)) -> bool {
    if world.relay(relay).retired || !may_lose(world, world.hosts[relay].zone) {
        return false;
    }
    lose_anyway(world, relay, how, harm);
    undo_later(world, move |world| world.start(relay));
    true
}

pub(crate) fn lose_anyway(world: &mut World, relay: HostId, how: &str, harm: impl FnOnce(&MemoryDisk)) {
    world.trouble.lost_at[world.hosts[relay].zone] = Some(world.now());
    world.kill(relay);
    tracing::info!("{how} the disk of {}", world.name(relay));
    harm(&world.relay(relay).disk);
}
