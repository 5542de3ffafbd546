//! The worst moments at which to part a file from its bundle.

use postern_device::Mode;

use super::{disks, missions, phones, processes, strike_after, undo_after};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::orders::{Edge, LONG};

/// From when the relays' trouble begins.
const READS_AFTER: Micros = SECOND;

/// The recipient reads of a file while two zones cannot save its slip, and is then restored to before that.
pub(super) fn forget_bundle(world: &mut World) -> bool {
    let Some(edge) = any_edge(world) else { return false };
    phones::back_up(world, edge.to);
    world.kill(edge.to);
    world.set_mode(edge.from, Mode::Collect);
    world.with_a_file(|world| world.send(edge.from, &[edge.to], LONG));
    let course = world.dice.one_of([on_full_disks, on_stuck_disks, at_a_lone_relay]);
    strike_after(world, SECOND, move |world| course(world, edge));
    strike_after(world, SECOND + READS_AFTER, move |world| read_without_files(world, edge.to));
    true
}

fn on_full_disks(world: &mut World, edge: Edge) {
    let span = READS_AFTER + world.dice.within(SECOND..2 * SECOND);
    for relay in world.relays() {
        disks::fill_for(world, relay, span);
        strike_after(world, span - MS, move |world| processes::cut_power(world, relay));
    }
    // A store learns that it is full only when it needs another file.
    (0..10).for_each(|_| world.send_bytes(edge.from, &[edge.to], LONG, 10_000));
    strike_after(world, span, move |world| restore(world, edge.to));
}

fn on_stuck_disks(world: &mut World, edge: Edge) {
    strike_after(world, READS_AFTER + SECOND, move |world| restore(world, edge.to));
    lose_all_writes(world, READS_AFTER + 2 * SECOND);
}

/// That relay reminds the restored phone, and is away when the other zones can answer its search.
fn at_a_lone_relay(world: &mut World, edge: Edge) {
    let (zone, span) = (world.dice.index(ZONES.len()), world.dice.within(SECOND..3 * SECOND));
    let outage = READS_AFTER + 2 * span;
    for relay in world.relays() {
        if world.hosts[relay].zone == zone {
            strike_after(world, outage - MS, move |world| {
                world.kill(relay);
                undo_after(world, 30 * SECOND, move |world| world.start(relay));
            });
        } else {
            world.kill(relay);
            undo_after(world, outage, move |world| world.start(relay));
        }
    }
    strike_after(world, READS_AFTER + span, move |world| restore(world, edge.to));
}

/// A file is delivered from the relays' memory, which a power cut takes. Both ends are then restored to before that.
pub(super) fn forget_delivery(world: &mut World) -> bool {
    let Some(edge) = any_edge(world) else { return false };
    phones::back_up(world, edge.from);
    [edge.from, edge.to].into_iter().for_each(|phone| world.set_mode(phone, Mode::Collect));
    strike_after(world, SECOND, move |world| {
        world.with_a_file(|world| world.send(edge.from, &[edge.to], LONG));
        pause_before_answer(world, edge.from, 2 * SECOND);
    });
    strike_after(world, 2 * SECOND, move |world| {
        phones::back_up(world, edge.to);
        lose_all_writes(world, 3 * SECOND);
    });
    strike_after(world, 5 * SECOND, move |world| {
        [edge.from, edge.to].into_iter().for_each(|phone| restore(world, phone))
    });
    true
}

/// Relays have stored an order, and its sender hears of a leaving before it hears of that.
pub(super) fn leave_before_answer(world: &mut World) -> bool {
    missions::with_members(world, |world, edge| {
        world.set_mode(edge.to, Mode::Offline);
        world.with_a_file(|world| world.send_order(edge.from, LONG));
        let delay = world.dice.spread(100..50 * MS);
        strike_after(world, delay, move |world| {
            world.set_mode(edge.from, Mode::Offline);
            strike_after(world, SECOND, move |world| {
                world.move_phone(edge.to, move |world| return_once_sender_knows(world, edge))
            });
        });
    })
}

fn return_once_sender_knows(world: &mut World, edge: Edge) {
    world.set_mode(edge.from, Mode::Collect);
    strike_after(world, 2 * SECOND, move |world| {
        world.move_phone(edge.to, move |world| world.set_mode(edge.to, Mode::Collect))
    });
}

fn any_edge(world: &mut World) -> Option<Edge> {
    let edge = world.dice.pick(&world.roster.free_edges()).map(|index| world.roster.edges[index])?;
    let mut is_ready = |host| world.is_running(host) && world.phone(host).is_some_and(|phone| phone.joined);
    (edge.until > 0 && is_ready(edge.from) && is_ready(edge.to)).then_some(edge)
}

fn read_without_files(world: &mut World, phone: HostId) {
    world.start(phone);
    world.put_files_off(phone, true);
    world.set_mode(phone, Mode::Collect);
    undo_after(world, 20 * SECOND, move |world| world.put_files_off(phone, false));
}

fn restore(world: &mut World, phone: HostId) {
    if phones::roll_back(world, phone, 0) {
        world.start(phone);
        world.set_mode(phone, Mode::Collect);
    }
}

/// The bundle has left by then, and no piece has.
fn pause_before_answer(world: &mut World, phone: HostId, span: Micros) {
    let delay = world.dice.spread(100..20 * MS);
    strike_after(world, delay, move |world| processes::pause_for(world, phone, span));
}

/// Every disk hangs for that span, which a power cut ends.
fn lose_all_writes(world: &mut World, span: Micros) {
    for relay in world.relays() {
        disks::stick_for(world, relay, span);
        strike_after(world, span - MS, move |world| processes::cut_power(world, relay));
    }
}
