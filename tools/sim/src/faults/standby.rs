//! A dispatch server sends orders and takes reports until its machine dies, and a copy of its folder takes over.

use postern_device::Mode;

use super::{missions, phones, strike_after, undo_after};
use crate::clock::{MS, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::drafts::Audience;
use crate::world::hosts::HostId;
use crate::world::orders::LONG;

pub(super) fn take_over(world: &mut World) -> bool {
    if world.dice.percent(30) {
        return missions::with_members(world, |world, edge| _ = serve(world, edge.from));
    }
    world.any_recipients().is_some_and(|(edge, _)| serve(world, edge.from))
}

fn serve(world: &mut World, host: HostId) -> bool {
    let is_running = world.is_running(host);
    let Some(phone) = world.phone(host).filter(|it| is_running && it.joined && !it.has_small_disk) else {
        return false;
    };
    let has_standby = phone.server.is_some();
    phone.server.get_or_insert_default();
    world.turn_failover_on(host);
    // A standby needs no updating, so an old one often does.
    if !has_standby || world.dice.percent(50) {
        world.kill(host);
        phones::back_up(world, host);
        world.start(host);
    }
    world.set_mode(host, Mode::Collect);
    let life = world.dice.spread(100 * MS..15 * SECOND);
    // Much happens in the last moments.
    let moment = |world: &mut World| life - world.dice.spread(100..life);
    for _ in 0..world.dice.within(1..7) {
        let delay = moment(world);
        strike_after(world, delay, move |world| {
            prepare(world, host);
            world.send_orders(host);
        });
    }
    let reporters = world.roster.edges.iter().filter(|edge| edge.to == host && edge.until > 0);
    let reporters = Vec::from_iter(reporters.map(|edge| edge.from));
    for _ in 0..world.dice.within(0..5) {
        let (delay, reporter) = (moment(world), world.dice.pick(&reporters));
        strike_after(world, delay, move |world| {
            reporter.into_iter().for_each(|it| world.send(it, &[host], LONG))
        });
    }
    if world.dice.percent(50) {
        let delay = moment(world);
        strike_after(world, delay, move |world| {
            world.server(host).into_iter().for_each(|it| it.is_hung = true)
        });
    }
    undo_after(world, life, move |world| fail_over(world, host));
    true
}

fn prepare(world: &mut World, host: HostId) {
    let own = world.roster.edges.iter().filter(|edge| edge.from == host && edge.until > 0);
    let mut to = Vec::from_iter(own.map(|edge| edge.to));
    world.dice.shuffle(&mut to);
    to.truncate(world.dice.one_of([1, 1, 3]));
    let is_for_mission = world.mission.is_member(host) && world.dice.percent(50);
    let audience = if is_for_mission { Audience::Mission } else { world.named(&to) };
    let brief = world.dice.spread(SECOND..30 * SECOND);
    let validity = world.dice.one_of([brief, LONG, LONG]);
    world.prepare_order(host, audience, validity);
}

fn fail_over(world: &mut World, host: HostId) {
    // It may die between recording a ticket and sending from it.
    if world.dice.percent(20) {
        prepare(world, host);
    }
    let Some(server) = world.server(host) else { return };
    if std::mem::take(&mut server.is_hung) {
        trace::count("primary died with its events unread");
    }
    world.power_off(host);
    phones::roll_back_to_any(world, host);
    let outage = world.dice.spread(MS..10 * SECOND);
    undo_after(world, outage, move |world| world.start(host));
}
