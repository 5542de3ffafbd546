//! Second failures on a network that is otherwise well, so that each must heal within its own bound.

use postern_device::{Mode, State};
use postern_store::MemoryDisk;
use postern_wire::limits::CHUNK_BYTES;

use super::disks::lose_anyway;
use super::placement::drain_relay;
use crate::clock::{MS, Micros, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;
use crate::world::orders::LONG;

const DRILLED_PERCENT: u64 = 15;
/// From a death to the first restart of a survivor.
const FIRST_RESTART_AFTER: Micros = 12 * SECOND;
const AFTER_A_RESTART: Micros = 2 * SECOND;
const AFTER_A_DEATH: Micros = 5 * SECOND;
const AFTER_A_REBOOT: Micros = 10 * SECOND;
const AFTER_A_CANCEL: Micros = 5 * SECOND;
const PATIENCE: Micros = 15 * SECOND;
/// A far relay with small socket buffers gets two chunks in 160 ms.
const FOR_EACH_MIB: Micros = 5 * SECOND;
const COPYING_PAUSE_MAX: Micros = SECOND;

/// Returns whether this seed has one, or `None` if the run has failed.
pub(crate) fn drill(world: &mut World) -> Option<bool> {
    if !world.dice.percent(DRILLED_PERCENT) {
        return Some(false);
    }
    world.record_trouble("cut");
    let drills: [(_, fn(&mut World) -> _); 4] = [
        ("drill: survivors restart in turn", restart_in_turn),
        ("drill: a death during a move", die_during_a_move),
        ("drill: every machine reboots", reboot),
        ("drill: ordinary cancels", cancel_for_the_absent),
    ];
    let (name, play) = world.dice.one_of(drills);
    tracing::info!("FAULT {name}");
    trace::count(name);
    play(world)?;
    world.nodes().into_iter().for_each(|host| world.start(host));
    world.record_trouble("heal");
    Some(true)
}

/// A zone dies, or one relay if the zone has half of them. The other zones then lose their disks in turn.
pub(crate) fn restart_in_turn(world: &mut World) -> Option<()> {
    let mut zones = [0, 1, 2];
    world.dice.shuffle(&mut zones);
    let [dead, survivors @ ..] = zones;
    let relays = world.relays();
    let old_disks: Vec<_> = relays.iter().map(|&relay| world.relay(relay).disk.snapshot()).collect();
    let mut dying = world.nodes();
    dying.retain(|&host| world.hosts[host].zone == dead);
    if 2 * world.mix.relays[dead] >= relays.len() || world.dice.percent(50) {
        dying.drain(..dying.len() - 1);
    }
    fill_mailboxes(world, SECOND)?;
    let die = world.dice.one_of([World::kill, World::power_off]);
    dying.into_iter().for_each(|host| die(world, host));
    fill_mailboxes(world, FIRST_RESTART_AFTER)?;
    for zone in survivors.into_iter().cycle().take(3) {
        let here: Vec<_> = (0..relays.len()).filter(|at| world.hosts[relays[*at]].zone == zone).collect();
        let at = world.dice.pick(&here)?;
        let (relay, is_wiped) = (relays[at], world.dice.percent(50));
        let harm = |disk: &MemoryDisk| if is_wiped { disk.wipe() } else { disk.roll_back(&old_disks[at]) };
        lose_anyway(world, relay, if is_wiped { "WIPE" } else { "ROLL BACK" }, harm);
        let outage = world.dice.spread(10 * MS..3 * SECOND);
        world.run_for(outage).then_some(())?;
        world.observer.merged_chunks.remove(&relay);
        world.start(relay);
        let has_lease =
            |world: &mut World| world.relay_report(relay).is_some_and(|it| it.checkpoint_age_ms.is_some());
        within(world, PATIENCE, "a restarted relay has no lease", has_lease)?;
        demand_service(world, AFTER_A_RESTART)?;
        await_repair(world, relay)?;
        fill_mailboxes(world, 3 * SECOND)?;
    }
    Some(())
}

/// The death comes just before the move's first placement, or just after.
fn die_during_a_move(world: &mut World) -> Option<()> {
    let relays = world.relays();
    let (drained, dying) = (world.dice.pick(&relays)?, world.dice.pick(&relays)?);
    fill_mailboxes(world, SECOND)?;
    drain_relay(world, drained);
    let has_partitions = |world: &mut World| {
        let newcomer = world.relays().into_iter().find(|relay| !relays.contains(relay));
        newcomer.and_then(|relay| world.relay_report(relay)).is_some_and(|it| !it.partitions.is_empty())
    };
    let has_joined = |world: &mut World| world.relays().len() > relays.len();
    let (is_early, lead) = (world.dice.percent(30), world.dice.spread(100..SECOND));
    within(
        world,
        PATIENCE,
        "nothing moves",
        |it| if is_early { has_joined(it) } else { has_partitions(it) },
    )?;
    world.run_for(lead).then_some(())?;
    world.dice.one_of([World::kill, World::power_off])(world, dying);
    demand_service(world, AFTER_A_DEATH)?;
    fill_mailboxes(world, SECOND)?;
    demand_service(world, AFTER_A_DEATH)
}

fn reboot(world: &mut World) -> Option<()> {
    fill_mailboxes(world, SECOND)?;
    let mut nodes = world.nodes();
    world.dice.shuffle(&mut nodes);
    nodes.iter().for_each(|&host| world.power_off(host));
    let mut gap = world.dice.spread(SECOND..60 * SECOND);
    for host in nodes {
        world.run_for(gap).then_some(())?;
        world.start(host);
        gap = world.dice.spread(MS..2 * SECOND);
    }
    demand_service(world, AFTER_A_REBOOT)
}

/// Nothing fails, and the recipient has left just before the send. So there is no reason to say *maybe*.
fn cancel_for_the_absent(world: &mut World) -> Option<()> {
    let edge = world.roster.edges[0];
    for _ in 0..4 {
        demand_service(world, PATIENCE)?;
        world.set_mode(edge.to, Mode::Offline);
        world.run_for(SECOND).then_some(())?;
        let id = world.send_with_id(edge.from, &[edge.to], LONG).expect("the sender is well");
        let (delay, copy) = (world.dice.spread(MS..10 * SECOND), (id, world.name(edge.to)));
        world.run_for(delay).then_some(())?;
        world.take_back(edge.from, id, vec![world.name(edge.to)]);
        within(world, AFTER_A_CANCEL, "a bundle is not cancelled", |world| {
            world.observer.states.get(&copy) == Some(&State::Cancelled)
        })?;
    }
    demand_service(world, PATIENCE)
}

fn joined_phones(world: &mut World) -> Vec<HostId> {
    world.phones().into_iter().filter(|&host| world.phone(host).is_some_and(|phone| phone.joined)).collect()
}

/// Phones only send for that long, so that a bundle which a custodian lost would show.
fn fill_mailboxes(world: &mut World, span: Micros) -> Option<()> {
    joined_phones(world).into_iter().for_each(|host| world.set_mode(host, Mode::SendOnly));
    for _ in 0..2 {
        for edge in world.roster.edges.clone().into_iter().filter(|edge| edge.until > LONG / 2) {
            world.send(edge.from, &[edge.to], LONG);
        }
        world.run_for(span / 2).then_some(())?;
    }
    Some(())
}

/// Every phone must be caught up, and one more bundle accepted.
fn demand_service(world: &mut World, bound: Micros) -> Option<()> {
    let (phones, edge) = (joined_phones(world), world.roster.edges[0]);
    phones.iter().for_each(|&host| world.set_mode(host, Mode::Offline));
    world.run_for(10 * MS).then_some(())?;
    phones.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    let earlier = world.observer.senders.clone();
    world.send(edge.from, &[edge.to], LONG);
    let id = *world.observer.senders.keys().find(|id| !earlier.contains_key(id)).expect("the sender is well");
    let (deadline, sent) = (world.now() + bound, (id, world.name(edge.to)));
    within(world, bound, "a phone is not caught up", |world| {
        phones.iter().all(|&host| world.phone(host).is_some_and(|phone| phone.caught_up_at.is_some()))
    })?;
    let left = deadline.saturating_sub(world.now());
    within(world, left, "a bundle is not accepted", |world| world.observer.accepted.contains(&sent))?;
    trace::time("service in a drill", world.now() + bound - deadline);
    Some(())
}

/// Past the usual bound, a relay has only as long as merges keep bringing it new chunks, and at the slowest path's pace.
fn await_repair(world: &mut World, relay: HostId) -> Option<()> {
    let began_at = world.now();
    while !is_whole(world, relay) {
        let (chunks, now) = (world.observer.merged_chunks.get(&relay), world.now());
        let (count, last_at) =
            chunks.map_or((0, 0), |it| (it.len() as u64, it.values().copied().fold(0, Micros::max)));
        let bound = PATIENCE + ((count * CHUNK_BYTES as u64) >> 20) * FOR_EACH_MIB;
        let is_copying = now - last_at <= COPYING_PAUSE_MAX && now - began_at <= bound;
        if now - began_at > PATIENCE && !is_copying {
            let waited = (now - began_at) / MS;
            world.fail(
                "drill",
                format!("a restarted survivor is not whole after {waited} ms and {count} chunks"),
            );
        }
        world.run_for(10 * MS).then_some(())?;
    }
    trace::time("repair in a drill", world.now() - began_at);
    Some(())
}

fn is_whole(world: &mut World, relay: HostId) -> bool {
    world.relay_report(relay).is_some_and(|report| report.partitions.iter().all(|copy| copy.whole))
}

fn within(
    world: &mut World,
    bound: Micros,
    or_else: &str,
    is_met: impl Fn(&mut World) -> bool,
) -> Option<()> {
    let deadline = world.now() + bound;
    while !is_met(world) {
        if world.now() > deadline {
            world.fail("drill", format!("{or_else} after {} ms", bound / MS));
        }
        world.run_for(10 * MS).then_some(())?;
    }
    Some(())
}
