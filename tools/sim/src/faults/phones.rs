use std::time::Duration;

use postern_admin::Action;
use postern_device::{MemoryStore, Mode, State};
use postern_history::Event;
use postern_wire::TagKey;

use super::{fault_span, permissions, processes, strike_after, undo_after, undo_later};
use crate::clock::{MS, Micros, SECOND, unix};
use crate::net::Port;
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, Phone, Role, Start, Thief};
use crate::world::orders::{Edge, LONG, Subject};
use crate::world::thief::Lies;
use crate::world::twin::Twin;

/// At times between storing a bundle and acknowledging or showing it.
pub(super) fn kill(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let kill = move |world: &mut World| crash(world, host);
    if world.dice.percent(50) {
        kill(world);
    } else {
        world.hosts[host].freeze_before_write = Some(Box::new(kill));
    }
    true
}

pub(super) fn crash(world: &mut World, host: HostId) {
    if world.dice.percent(30) {
        world.power_off(host)
    } else {
        world.kill(host)
    }
    undo_later(world, move |world| world.start(host));
}

/// From here until all has settled, the phone makes only short connections. Most have a budget, from a byte to a few chunks.
pub(super) fn meter(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let (least, most) = world.dice.one_of([(1, 1_000), (1_000, 8_000), (1_000, 8_000), (8_000, 60_000)]);
    let budget = Some(world.dice.spread(least..most)).filter(|_| world.dice.percent(90));
    world.phone(host).is_some_and(|phone| phone.joined) && world.begin_metering(host, budget)
}

/// In 1970, or from seconds to decades off. It sends before a relay can tell it the time.
pub(super) fn boot_with_wrong_clock(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let error_ms = world.dice.spread(1_000..1_000_000_000_000) as i64;
    let error_ms = world.dice.one_of([error_ms, -error_ms, i64::MIN]);
    world.power_off(host);
    undo_later(world, move |world| {
        world.hosts[host].clock.wall_error_ms = error_ms;
        world.start(host);
        if !world.trouble.is_over() {
            let edges = world.roster.edges.iter().filter(|edge| edge.from == host && edge.until > 0);
            for to in Vec::from_iter(edges.map(|edge| edge.to)) {
                let brief = world.dice.spread(SECOND..30 * SECOND);
                let validity = world.dice.one_of([brief, LONG]);
                world.send(host, &[to], validity);
            }
        }
        undo_later(world, move |world| world.hosts[host].clock.wall_error_ms = 0);
    });
    true
}

/// From no room at all to room for a few bundles.
pub(super) fn fill_disk(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let free = world.dice.spread(1..100_000);
    let Some(phone) = world.phone(host).filter(|phone| phone.joined && !phone.has_small_disk) else {
        return false;
    };
    phone.leave_free(Some(free));
    tracing::info!("SMALL DISK at {} with {free} B free", world.name(host));
    undo_later(world, move |world| world.phone(host).into_iter().for_each(|phone| phone.leave_free(None)));
    true
}

/// Takes a backup now, and restores that or any other later.
pub(super) fn restore(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let (anew, running) = (world.dice.percent(70), world.is_running(host));
    let Some(phone) = world.phone(host).filter(|phone| phone.joined && running) else { return false };
    if anew || phone.backups.is_empty() {
        back_up(world, host);
    }
    let delay = fault_span(world);
    strike_after(world, delay, move |world| {
        if roll_back_to_any(world, host) {
            undo_later(world, move |world| world.start(host));
        }
    });
    true
}

/// Takes a backup after the first delay, and restores it or any other after the second.
pub(super) fn restore_between(world: &mut World, host: HostId, taken: Micros, put_back: Micros) {
    strike_after(world, taken, move |world| {
        if world.is_running(host) && world.phone(host).is_some_and(|phone| phone.joined) {
            back_up(world, host);
        }
    });
    strike_after(world, put_back, move |world| {
        if roll_back_to_any(world, host) {
            undo_later(world, move |world| world.start(host));
        }
    });
}

/// The store loses a stretch of its records, or all. The history has that as a restore from before the phone had any mail.
pub(super) fn damage_store(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    let is_ready = |phone: &&mut Phone| phone.joined && !phone.has_small_disk && phone.server.is_none();
    if !world.is_running(host) || world.phone(host).filter(is_ready).is_none() {
        return false;
    }
    let Some(Ok(outbox)) = world.device(host).map(|device| device.outbox()) else { return false };
    let (first, count) = (world.dice.within(0..80), world.dice.spread(1..200));
    let (mut index, mut lost) = (0, Vec::new());
    world.kill(host);
    let Some(phone) = world.phone(host) else { return false };
    phone.store.lose(|key| {
        index += 1;
        (first..first + count).contains(&(index - 1)).then(|| lost.push(key[0])).is_some()
    });
    (phone.restores, phone.owes_damage_notice, phone.twin) = (phone.restores + 1, true, None);
    phone.was_damaged = true;
    world.observer.last_backup_step = world.now();
    record_fault(world, host, "rollback", Some(0));
    trace::count("a phone was restored");
    world.cancellations.forget(host);
    world.start(host);
    // Sent bundles are stored under this letter.
    let Some(unsent) = world.unsent(host).filter(|_| !lost.contains(&b'B')) else { return true };
    for queued in outbox.iter().filter(|it| it.state == State::Queued) {
        let (id, to) = (queued.sent.id, &queued.to);
        let is_unwanted = world.cancellations.was_asked(id) || world.may_be_replaced(id, to);
        if !is_unwanted && !unsent.iter().any(|it| (it.id, &it.to) == (id, to)) {
            world.fail("rescue", format!("{id} for {to} could be read, and is not kept"));
        }
    }
    let delay = fault_span(world);
    strike_after(world, delay, move |world| world.resend_all(host));
    true
}

/// The worst case for order. While the recipient is mostly away, one edge's sender queues short-lived
/// bundles and is restarted or restored again and again, which grows a tree of runs.
pub(super) fn grow_branches(world: &mut World) -> bool {
    let Some(index) = world.dice.pick(&world.roster.free_edges()) else { return false };
    let edge = world.roster.edges[index];
    if edge.until == 0 || std::mem::replace(&mut world.trouble.grows_branches, true) {
        return false;
    }
    world.set_mode(edge.to, Mode::Offline);
    let rounds = world.dice.within(5..16);
    grow_branch(world, edge, rounds);
    true
}

fn grow_branch(world: &mut World, edge: Edge, rounds_left: u64) {
    world.set_mode(edge.from, Mode::SendOnly);
    for _ in 0..world.dice.within(1..4) {
        let validity = if world.dice.percent(70) { world.dice.spread(300 * MS..10 * SECOND) } else { LONG };
        world.send(edge.from, &[edge.to], validity);
    }
    let delay = world.dice.spread(10 * MS..SECOND);
    strike_after(world, delay, move |world| {
        let host = if world.dice.percent(20) { edge.to } else { edge.from };
        if world.is_running(host) && world.phone(host).is_some_and(|phone| phone.joined) {
            match world.dice.within(0..5) {
                0 => world.kill(host),
                1 | 2 if roll_back_to_any(world, host) => {}
                _ => back_up(world, host),
            }
            world.start(host);
        }
        let collects = rounds_left == 0 || world.dice.percent(20);
        world.set_mode(edge.to, if collects { Mode::Collect } else { Mode::Offline });
        match rounds_left {
            0 => world.trouble.grows_branches = false,
            _ => grow_branch(world, edge, rounds_left - 1),
        }
    });
}

/// As when a machine resumes a snapshot, which may hold an open link, a queue or both. The sender then gives the same
/// positions and tickets to other bundles than before.
pub(super) fn roll_back_memory(world: &mut World) -> bool {
    let Some(index) = world.dice.pick(&world.roster.free_edges()) else { return false };
    let (edge, is_running) = (world.roster.edges[index], world.is_running(world.roster.edges[index].from));
    let is_ready = |phone: &&mut Phone| is_running && phone.joined && !phone.has_small_disk && edge.until > 0;
    let Some(phone) = world.phone(edge.from).filter(is_ready) else { return false };
    phone.next_start = Start::WithTwin;
    world.kill(edge.from);
    world.start(edge.from);
    let delay = world.dice.spread(MS..3 * SECOND);
    strike_after(world, delay, move |world| {
        send_some(world, edge, 0);
        let delay = world.dice.spread(10..SECOND);
        strike_after(world, delay, move |world| take_snapshot(world, edge));
    });
    true
}

fn send_some(world: &mut World, edge: Edge, at_least: u64) {
    for _ in 0..world.dice.within(at_least..4) {
        let validity = if world.dice.percent(30) { world.dice.spread(SECOND..10 * SECOND) } else { LONG };
        world.send(edge.from, &[edge.to], validity);
    }
}

fn take_snapshot(world: &mut World, edge: Edge) {
    let host = edge.from;
    let twin = world.phone(host).and_then(|phone| phone.twin.as_mut());
    if twin.is_none_or(|twin| std::mem::replace(&mut twin.is_frozen, true)) {
        return;
    }
    back_up(world, host);
    send_some(world, edge, 1);
    let (delay, taken) = (fault_span(world), (world.observer.last_backup_step, world.hosts[host].clock.boot));
    strike_after(world, delay, move |world| {
        let twin = world.phone(host).and_then(|phone| phone.twin.take_if(|twin| twin.is_frozen));
        let is_current = (world.observer.last_backup_step, world.hosts[host].clock.boot) == taken;
        if let Some(twin) = twin.filter(|_| is_current && world.is_running(host)) {
            resume(world, edge, twin);
        }
    });
}

fn resume(world: &mut World, edge: Edge, Twin { device, store, echoes, .. }: Twin) {
    let host = edge.from;
    roll_back(world, host, 0);
    let Some(phone) = world.phone(host) else { return };
    (phone.store, phone.next_start) = (store, Start::Resuming(Box::new(device)));
    world.start(host);
    trace::count("phone resumed a snapshot of its memory");
    send_some(world, edge, 1);
    let (delay, resumed_at) = (world.dice.spread(MS..100 * MS), world.observer.last_backup_step);
    strike_after(world, delay, move |world| {
        let now = world.hosts[host].clock.monotonic(world.now());
        if world.is_running(host)
            && world.observer.last_backup_step == resumed_at
            && let Some(node) = world.hosts[host].role.node()
        {
            let port = &mut Port { net: &mut world.net, host, now };
            echoes.into_iter().for_each(|(link, frame)| node.frame(port, now, link, frame));
            world.wake(host);
        }
    });
}

pub(super) fn back_up(world: &mut World, host: HostId) {
    let now = world.now();
    world.phone(host).into_iter().for_each(|phone| phone.backups.push((now, phone.store.snapshot())));
    world.observer.last_backup_step = now;
    record(world, host, "snapshot");
}

/// Half the time to the newest backup. Another may be of a branch that an earlier restore has left.
pub(super) fn roll_back_to_any(world: &mut World, host: HostId) -> bool {
    let count = world.phone(host).map_or(0, |phone| phone.backups.len() as u64);
    let newer = if count < 2 || world.dice.percent(50) { 0 } else { world.dice.within(1..count) };
    roll_back(world, host, newer as usize)
}

/// Passes over so many `newer` backups, and leaves the phone stopped. Returns false if it has none, or is a thief's.
pub(super) fn roll_back(world: &mut World, host: HostId, newer: usize) -> bool {
    // A file shows that it is a copy, unless its whole disk is rolled back.
    let shows = world.now().is_multiple_of(2);
    let copy = if shows { MemoryStore::evident_copy } else { MemoryStore::snapshot };
    let backup = world.phone(host).and_then(|phone| phone.backups.iter().nth_back(newer));
    let Some((taken_at, backup)) = backup.map(|(at, store)| (*at, copy(store))) else { return false };
    world.kill(host);
    world.observer.last_backup_step = world.now();
    trace::count("a phone was restored");
    record_fault(world, host, "rollback", Some(taken_at));
    trace::count("phone restored, and did go back");
    if newer > 0 {
        trace::count("phone restored to an older backup");
    }
    if let Some(phone) = world.phone(host) {
        (phone.store, phone.restores) = (backup, phone.restores + 1);
        phone.owes_damage_notice = false;
    }
    world.note_restore(host, shows);
    world.cancellations.forget(host);
    world.plan_repeats(host);
    true
}

pub(super) fn record(world: &mut World, host: HostId, action: &str) {
    record_fault(world, host, action, None);
}

fn record_fault(world: &mut World, host: HostId, action: &str, to: Option<Micros>) {
    let (at, target, to) = (unix(world.now()), format!("device:{}", world.name(host)), to.map(unix));
    world.observer.record(Event::Fault {
        at,
        t: 0.0,
        action: action.into(),
        target,
        ms: None,
        cpu: None,
        to,
    });
}

pub(super) fn stall(world: &mut World) -> bool {
    let Some(host) = world.dice.pick(&world.phones()) else { return false };
    hinder(world, host);
    true
}

fn hinder(world: &mut World, host: HostId) {
    let span = fault_span(world);
    if world.dice.percent(50) {
        return processes::pause_for(world, host, span);
    }
    world.net.stations[host].bytes_a_second = world.dice.spread(1_000..50_000);
    tracing::info!("SLOW {} to {} B/s", world.name(host), world.net.stations[host].bytes_a_second);
    undo_after(world, span, move |world| world.net.stations[host].bytes_a_second = 0);
}

/// A thief runs his own code on the phone, and the operator revokes it a little later.
pub(super) fn steal(world: &mut World) -> bool {
    give_to_thief(world, false)
}

pub(super) fn steal_and_lie(world: &mut World) -> bool {
    give_to_thief(world, true)
}

fn give_to_thief(world: &mut World, lies: bool) -> bool {
    let phones = permissions::revocable_phones(world);
    let Some(host) = world.dice.pick(&phones) else { return false };
    let Some(card) = world.device(host).and_then(|device| device.card().cloned()) else { return false };
    let mode = if lies { "lying" } else { "greedy" };
    let key = world.device(host).filter(|_| lies).map(|device| device.signing_key().clone());
    let lies = key.map(|key| {
        let (network, relays) = (world.roster.root.public().network(), world.relays());
        let with = |relay: HostId| TagKey::at_device(network, &key, world.hosts[relay].key.public());
        Lies { tag_keys: relays.into_iter().filter_map(with).collect(), entropy: world.dice.entropy() }
    });
    world.kill(host);
    let addresses = world.relays().iter().map(|&relay| world.net.stations[relay].address.clone()).collect();
    let patience = Duration::from_micros(world.dice.spread(700 * MS..8 * SECOND));
    world.hosts[host].role =
        Role::Thief(Thief::new(card, addresses, patience, lies, world.observer.files.clone()));
    world.start(host);
    let (at, devices) = (unix(world.now()), vec![world.name(host)]);
    world.observer.record(Event::Hostile { at, t: 0.0, devices, mode: mode.into() });
    let (hindered_after, revoked_after) = (world.dice.spread(MS..5 * SECOND), fault_span(world));
    strike_after(world, hindered_after, move |world| hinder(world, host));
    undo_after(world, revoked_after, move |world| {
        if world.roster.is_free(Subject::Device(host)) {
            world.restrict(Action::Revoke, Subject::Device(host), move |world| world.resume(host));
        }
    });
    true
}
