//! Phones join, leave and return to a mission while its orders are queued, on their way, or in a relay's socket.

use postern_device::Mode;

use super::permissions::near_relays;
use super::{fault_span, links, phones, processes, strike_after, undo_after, undo_later};
use crate::clock::{MS, Micros, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::drafts::Audience;
use crate::world::hosts::HostId;
use crate::world::orders::{Edge, LONG};

/// Orders go out, with other mail between them, while one end of an edge or another phone moves.
pub(super) fn reshuffle(world: &mut World) -> bool {
    with_members(world, |world, edge| {
        let span = world.dice.spread(10 * MS..10 * SECOND);
        for phone in [edge.from, edge.to] {
            if world.dice.percent(50) {
                world.set_mode(phone, Mode::Offline);
                let absence = world.dice.within(span / 2..2 * span);
                strike_after(world, absence, move |world| world.set_mode(phone, Mode::Collect));
            }
        }
        for _ in 0..world.dice.within(1..5) {
            let brief = world.dice.spread(SECOND..30 * SECOND);
            let (delay, validity) =
                (world.dice.within(0..span), world.dice.one_of([brief, LONG, LONG, LONG]));
            strike_after(world, delay, move |world| send_between(world, edge, validity));
        }
        let others = world.roster.edges.iter().filter(|other| other.from == edge.from).map(|other| other.to);
        let movers = Vec::from_iter(others.chain([edge.from, edge.to]));
        for _ in 0..world.dice.within(1..3) {
            let (mover, delay) = (movers[world.dice.index(movers.len())], world.dice.within(0..span));
            strike_after(world, delay, move |world| {
                world.move_phone(mover, move |world| maybe_move_back(world, mover));
            });
        }
    })
}

/// The fence's worst case, as for a revocation: a recipient stops reading with orders in a relay's kernel, and reads
/// on as soon as the leaving is committed.
pub(super) fn leave_with_bytes_queued(world: &mut World) -> bool {
    with_members(world, |world, edge| {
        [edge.from, edge.to].into_iter().for_each(|phone| world.set_mode(phone, Mode::Collect));
        world.net.stations[edge.to].receive_window = 300;
        strike_after(world, SECOND, move |world| {
            processes::pause_for(world, edge.to, 40 * SECOND);
            (0..3).for_each(|_| send_between(world, edge, LONG));
        });
        let delay = SECOND + world.dice.spread(100 * MS..3 * SECOND);
        strike_after(world, delay, move |world| {
            let (relays, span) = (near_relays(world, edge.to), world.dice.within(8 * SECOND..25 * SECOND));
            match world.dice.within(0..4) {
                0 => relays.into_iter().for_each(|relay| processes::pause_for(world, relay, span)),
                1 => links::cut_from_authority(world, &relays, span),
                _ => {}
            }
            let leaver = world.dice.one_of([edge.to, edge.to, edge.from]);
            world.move_phone(leaver, move |world| {
                world.resume(edge.to);
                maybe_move_back(world, leaver);
            });
        });
    })
}

/// A roster lacks one end of an edge on which mail waits, and is corrected later. Or it lacks a late joiner, who then
/// tries her invite.
pub(super) fn spoil_roster(world: &mut World) -> bool {
    let late = world.phones().into_iter().find(|&host| world.phone(host).is_some_and(|it| !it.joined));
    if let Some(late) = late.filter(|_| world.dice.percent(50)) {
        world.leave_off_roster(late, move |world, list_again| {
            world.set_mode(late, Mode::Collect);
            undo_later(world, list_again);
        });
        return true;
    }
    with_members(world, |world, edge| {
        if world.dice.percent(70) {
            world.set_mode(edge.to, Mode::Offline);
            let absence = fault_span(world);
            strike_after(world, absence, move |world| world.set_mode(edge.to, Mode::Collect));
        }
        send_between(world, edge, LONG);
        let (leaver, delay) = (world.dice.one_of([edge.from, edge.to]), world.dice.spread(MS..2 * SECOND));
        strike_after(world, delay, move |world| world.leave_off_roster(leaver, undo_later));
    })
}

/// An outsider's orders wait while their mission begins to fill itself, and while their recipient drops out and returns.
pub(super) fn fill_under_outsider(world: &mut World) -> bool {
    let Some(edge) = any_open_edge(world) else { return false };
    let give_orders = move |world: &mut World, span| {
        for _ in 0..world.dice.within(1..4) {
            let delay = world.dice.within(0..span);
            strike_after(world, delay, move |world| {
                let order = world.draft(Audience::Valley, LONG);
                world.queue(edge.from, &order);
            });
        }
    };
    let finish = move |world: &mut World| {
        trace::count("member dropped out of a filled mission and returned");
        world.leave_valley_alone(edge.to);
        world.set_mode(edge.to, Mode::Collect);
    };
    let drop_out = move |world: &mut World| {
        let delay = world.dice.within(0..9 * SECOND);
        world.after(delay, move |world| {
            world.change_zone(edge.to, move |world| world.change_zone(edge.to, finish))
        });
    };
    world.found_valley(edge, move |world| {
        world.set_mode(edge.from, Mode::Collect);
        world.set_mode(edge.to, Mode::Offline);
        let delay = world.dice.within(SECOND..3 * SECOND);
        give_orders(world, delay);
        world.after(delay, move |world| {
            // Its relays go on admitting by the earlier edition of the grant.
            if world.dice.percent(30) {
                let span = world.dice.within(6 * SECOND..15 * SECOND);
                links::cut_from_authority(world, &near_relays(world, edge.from), span);
                give_orders(world, span);
            }
            world.fill_valley(edge, drop_out);
        });
    })
}

/// A backup holds an order, which its original then has accepted. The backup is restored while one end is out of the
/// mission, and the recipient comes only after that end's return.
pub(super) fn repeat_after_leaving(world: &mut World) -> bool {
    with_members(world, |world, edge| {
        world.set_mode(edge.to, Mode::Offline);
        // A phone that reboots offline cannot date its order closely. One that is online gives it a position at once.
        let course = world.dice.within(0..3);
        match course {
            0 => near_relays(world, edge.from).into_iter().for_each(|relay| {
                world.kill(relay);
                let span = world.dice.within(2 * SECOND..6 * SECOND);
                undo_after(world, span, move |world| world.start(relay));
            }),
            _ => world.set_mode(edge.from, Mode::Offline),
        }
        let reboot = move |world: &mut World| {
            if course == 1 {
                world.power_off(edge.from);
                world.start(edge.from);
            }
        };
        reboot(world);
        let delay = world.dice.spread(MS..4 * SECOND);
        strike_after(world, delay, move |world| {
            world.send_order(edge.from, LONG);
            reboot(world);
            world.send(edge.from, &[edge.to], LONG);
            if world.is_running(edge.from) && world.phone(edge.from).is_some_and(|it| it.joined) {
                phones::back_up(world, edge.from);
                let delay = world.dice.spread(MS..3 * SECOND);
                strike_after(world, delay, move |world| send_then_restore(world, edge));
            }
        });
    })
}

fn send_then_restore(world: &mut World, edge: Edge) {
    world.set_mode(edge.from, Mode::Collect);
    let leaver = world.dice.one_of([edge.to, edge.from]);
    let restore = move |world: &mut World| {
        if !world.trouble.is_over() && phones::roll_back_to_any(world, edge.from) {
            world.start(edge.from);
            world.set_mode(edge.from, Mode::Collect);
        }
        strike_after(world, 3 * SECOND, move |world| {
            world.move_phone(leaver, move |world| world.set_mode(edge.to, Mode::Collect))
        });
    };
    strike_after(world, 2 * SECOND, move |world| world.move_phone(leaver, restore));
}

fn any_open_edge(world: &mut World) -> Option<Edge> {
    let open = world.roster.edges.iter().copied().filter(|edge| world.roster.is_open(edge.from, edge.to));
    world.dice.pick(&Vec::from_iter(open))
}

/// Calls `then` with an edge whose ends have both joined the mission, and have had a moment to hear of it.
pub(super) fn with_members(world: &mut World, then: fn(&mut World, Edge)) -> bool {
    let Some(edge) = any_open_edge(world) else { return false };
    join(world, edge.from, move |world| {
        join(world, edge.to, move |world| {
            world.set_mode(edge.from, Mode::Collect);
            strike_after(world, SECOND / 2, move |world| then(world, edge));
        });
    });
    true
}

fn join(world: &mut World, phone: HostId, then: impl FnOnce(&mut World) + 'static) {
    if world.mission.is_member(phone) {
        then(world);
    } else if !world.trouble.is_over() {
        world.move_phone(phone, then);
    }
}

fn maybe_move_back(world: &mut World, phone: HostId) {
    if world.dice.percent(50) {
        let span = fault_span(world);
        strike_after(world, span, move |world| world.move_phone(phone, |_| {}));
    }
}

/// An order, and often a bundle by name behind it, to the edge's recipient or to one who may yet join.
fn send_between(world: &mut World, edge: Edge, validity: Micros) {
    world.send_order(edge.from, validity);
    let own = world.roster.edges.iter().filter(|other| other.from == edge.from && other.until > 0);
    let to = Vec::from_iter(own.map(|other| other.to));
    if let Some(to) = world.dice.pick(&to).filter(|_| world.dice.percent(70)) {
        world.send(edge.from, &[to], LONG);
    }
}
