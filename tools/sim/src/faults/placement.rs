use postern_admin::{AddRelay, Attested, RelayChange, RelayState, Request, Response, WriteOff};

use super::{any_relay, fault_span, may_lose, processes, strike_after, undo_after};
use crate::clock::{MS, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};

const RELAYS_NAMED_MAX: usize = 9;

/// Invites a relay for each of these zones, and starts them.
pub(crate) fn add_relays(world: &mut World, zones: Vec<usize>, then: impl FnOnce(&mut World) + 'static) {
    let rows = zones.iter().map(|&zone| {
        world.trouble.relays_named += 1;
        let name = format!("{}{}", ZONES[zone], world.trouble.relays_named);
        AddRelay { address: format!("{name}.test:7000"), name, zone: ZONES[zone].into() }
    });
    let request = Request::AddRelays(rows.collect());
    world.demand(request, move |world, response| {
        let Response::RelayInvites(invites) = response else {
            unreachable!("{response:?} answered for relays")
        };
        invites.into_iter().zip(zones).for_each(|(it, zone)| world.add_relay_host(it.name, zone, &it.invite));
        then(world);
    });
}

pub(super) fn add(world: &mut World) -> bool {
    let (zone, room) = (world.dice.index(ZONES.len()), may_invite(world));
    if room {
        add_relays(world, vec![zone], |_| {});
    }
    room
}

pub(super) fn drain(world: &mut World) -> bool {
    let relay = any_relay(world);
    drain_relay(world, relay)
}

/// A relay that is said to be drained is removed and its disk destroyed, which must lose nothing.
pub(crate) fn drain_relay(world: &mut World, relay: HostId) -> bool {
    if !claim(world, relay) {
        return false;
    }
    add_relays(world, vec![world.hosts[relay].zone], move |world| {
        let request = Request::ChangeRelay { name: world.name(relay), change: RelayChange::Drain };
        world.ask(request, move |world, _| remove_when_drained(world, relay));
    });
    true
}

fn remove_when_drained(world: &mut World, relay: HostId) {
    strike_after(world, SECOND, move |world| {
        world.demand(Request::ListRelays, move |world, response| {
            let Response::Relays(relays) = response else { unreachable!("{response:?} answered for relays") };
            let name = world.name(relay);
            if !relays.iter().any(|it| it.name == name && it.state == RelayState::Drained) {
                return remove_when_drained(world, relay);
            }
            world.ask(Request::ChangeRelay { name, change: RelayChange::Remove }, move |world, answer| {
                if answer.is_ok() {
                    trace::count("drained relay removed");
                    retire(world, relay);
                }
            });
        });
    });
}

/// The machine is gone for good, or seized. The operator adds another, and sooner or later writes it off.
pub(super) fn destroy(world: &mut World) -> bool {
    let relay = any_relay(world);
    let zone = world.hosts[relay].zone;
    if !claim(world, relay) || !may_lose(world, zone) {
        return false;
    }
    retire(world, relay);
    add_relays(world, vec![zone], |_| {});
    if world.dice.percent(25) {
        world.ask(Request::RevokeRelay { name: world.name(relay), reason: "simulated".into() }, |_, _| {});
    }
    let span = if world.dice.percent(50) { fault_span(world) } else { 100 * SECOND };
    undo_after(world, span, move |world| write_off(world, relay));
    true
}

fn write_off(world: &mut World, relay: HostId) {
    let order = preview(world, relay);
    world.ask(Request::WriteOff(order.clone()), move |world, answer| {
        // The authority refuses while it still takes the relay for running.
        let Ok(Response::WrittenOff(preview)) = answer else {
            return world.after(SECOND, move |world| write_off(world, relay));
        };
        // Also while the order is pending, which may be for want of those witnesses.
        watch_witnesses(world, relay);
        let root_order = preview.needs_root.then(|| Attested::by_root(&preview.order, &world.roster.root));
        world.ask(
            Request::WriteOff(WriteOff { root_order, preview: false, ..order }),
            move |world, answer| match answer {
                Ok(_) => trace::count("relay written off"),
                Err(_) => world.after(SECOND, move |world| write_off(world, relay)),
            },
        );
    });
}

/// Until its successor's epoch is in effect, a relay that is written off still counts as a witness.
/// If a later loss leaves too few, only the root key gets the network going again.
fn watch_witnesses(world: &mut World, relay: HostId) {
    world.after(20 * SECOND, move |world| {
        world.ask(Request::WriteOff(preview(world, relay)), move |world, answer| match answer {
            Ok(Response::WrittenOff(preview)) if preview.needs_root => write_off(world, relay),
            _ => watch_witnesses(world, relay),
        });
    });
}

fn preview(world: &World, relay: HostId) -> WriteOff {
    WriteOff {
        relays: vec![world.name(relay)],
        reason: "simulated".into(),
        preview: true,
        ..Default::default()
    }
}

pub(super) fn maintain(world: &mut World) -> bool {
    let (relay, span) = (any_relay(world), fault_span(world));
    if world.relay(relay).leaving {
        return false;
    }
    let change = RelayChange::Maintenance { for_ms: span / MS + 1 };
    world.ask(Request::ChangeRelay { name: world.name(relay), change }, move |world, _| {
        processes::cut_power(world, relay)
    });
    true
}

/// Long enough to be replaced. It returns with its disk.
pub(super) fn long_outage(world: &mut World) -> bool {
    let relay = any_relay(world);
    world.power_off(relay);
    let span = world.dice.within(62 * SECOND..80 * SECOND);
    undo_after(world, span, move |world| world.start(relay));
    true
}

fn may_invite(world: &mut World) -> bool {
    let is_voiding = world.trouble.is_resuming
        || world.open_requests().any(|it| matches!(it, Request::RotateSigner { retire_older: true, .. }));
    world.trouble.relays_named < RELAYS_NAMED_MAX && !is_voiding
}

/// A relay leaves the network only once.
fn claim(world: &mut World, relay: HostId) -> bool {
    may_invite(world) && !std::mem::replace(&mut world.relay(relay).leaving, true)
}

fn retire(world: &mut World, relay: HostId) {
    world.power_off(relay);
    world.relay(relay).retired = true;
    world.relay(relay).disk.wipe();
}
