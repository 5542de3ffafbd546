//! Every relay's disk fills under load, and others take whatever it gives back. Mail then expires, and relays restart again
//! and again. A revocation must commit, and every accepted bundle come, while the disks are still full.

use postern_admin::Action;
use postern_device::Mode;
use postern_history::Event;

use crate::clock::{MS, SECOND};
use crate::script::{add_phones, await_cluster, found, open_order, settle, wait};
use crate::world::World;
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG, Subject};

pub(crate) fn play(world: &mut World) -> Option<()> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    world.mix = Mix { relays: [1; 3], long_bodies: 0, guards_reserve: true, ..mix };
    found(world);
    await_cluster(world)?;
    let phones = add_phones(world, vec![0, 1, 2, 0, 1])?;
    let (senders, hub, stolen) = (&phones[..3], phones[3], phones[4]);
    world.roster.edges = senders.iter().map(|&from| Edge { from, to: hub, until: 0 }).collect();
    (0..senders.len()).for_each(|edge| world.grant(edge, LONG));
    phones.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "orders", 100 * MS, open_order)?;
    world.run_for(5 * SECOND).then_some(())?;
    world.set_mode(hub, Mode::Offline);
    world.record_trouble("cut");

    let (relays, mut lasting) = (world.relays(), Vec::new());
    for _ in 0..world.dice.within(20..200) {
        for &sender in senders {
            lasting.extend(world.send_with_id(sender, &[hub], LONG));
            world.send(sender, &[hub], 45 * SECOND);
        }
        world.run_for(20 * MS).then_some(())?;
    }
    // By then each store has returned the files that it kept for the load.
    world.run_for(20 * SECOND).then_some(())?;
    relays.iter().for_each(|&relay| world.relay(relay).disk.set_capacity(Some(0)));
    // Each relay fills with its own zone's bundles, for which the others then have no room.
    for &sender in senders {
        (0..30).for_each(|_| world.send_bytes(sender, &[hub], LONG, 3_000));
    }
    world.run_for(3 * SECOND).then_some(())?;
    senders.iter().for_each(|&host| world.set_mode(host, Mode::Offline));
    world.run_for(30 * SECOND).then_some(())?;
    for &relay in relays.iter().cycle().take(12) {
        world.dice.one_of([World::kill, World::power_off])(world, relay);
        world.start(relay);
        let span = world.dice.spread(SECOND..5 * SECOND);
        world.run_for(span).then_some(())?;
    }

    world.restrict(Action::Revoke, Subject::Device(stolen), |_| {});
    wait(world, "a revocation on full disks", 100 * MS, open_order)?;
    world.set_mode(hub, Mode::Collect);
    lasting.retain(|id| world.observer.accepted.contains(&(*id, world.name(hub))));
    wait(world, "mail on full disks", SECOND, |world| {
        let came = world.observer.history.iter().filter(|it| matches!(it, Event::Delivered { .. })).count();
        (came < lasting.len()).then(|| format!("{came} of {} have come", lasting.len()))
    })?;
    relays.iter().for_each(|&relay| world.relay(relay).disk.set_capacity(None));
    crate::faults::end_trouble(world);
    world.record_trouble("heal");
    settle(world)
}
