//! Two dozen phones of one zone reconnect at once, to a disk that needs many times their patience for the
//! backlog. The run is judged by who finishes before whom, and by what is done twice.

use postern_device::Mode;
use postern_history::Event;

use super::starved::count_moves;
use crate::clock::{MS, SECOND};
use crate::script::{add_phones, await_cluster, found, open_order, wait};
use crate::world::World;
use crate::world::hosts::HostId;
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG};

const DRAINS: usize = 24;
const BUNDLES: usize = 100;
const SHORT_BUNDLES: usize = 3;

struct Cast {
    sender: HostId,
    /// Has an edge to the last of the drains, and nothing waiting on it.
    commander: HostId,
    short: HostId,
    drains: Vec<HostId>,
}

pub(crate) fn play(world: &mut World) -> Option<()> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    // A sorted backlog would not overload the disk.
    world.mix =
        Mix { relays: [1; 3], sorts: false, long_bodies: 0, disk_delay: 200, scheduling_delay: 200, ..mix };
    found(world);
    await_cluster(world)?;
    let cast = enrol(world)?;
    queue_backlog(world, &cast)?;
    let reads_before = tally(world).reads;
    world.mix.disk_delay = 20 * MS;

    let (last, others) = cast.drains.split_last()?;
    others.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "saturation", 20 * MS, |world| (!tally(world).is_saturated).then(String::new))?;
    [*last, cast.short].into_iter().for_each(|host| world.set_mode(host, Mode::Collect));
    world.run_for(SECOND).then_some(())?;
    world.send(cast.commander, &[*last], LONG);
    wait(world, "going ahead", 20 * MS, |world| {
        (caught_up(world, &[cast.short]) == 0 || delivered(world, Some(cast.commander)) == 0)
            .then(String::new)
    })?;
    let done = caught_up(world, others);
    demand(world, done < DRAINS / 2, format!("{done} drains went before an order or a short mailbox"))?;

    let half = DRAINS * BUNDLES / 2;
    wait(world, "half", 20 * MS, |world| (delivered(world, None) < half).then(String::new))?;
    let done = caught_up(world, others);
    demand(world, done >= DRAINS / 4, format!("half is delivered, and only {done} drains are done"))?;

    wait(world, "drains", 20 * MS, |world| {
        let is_releasing = tally(world).is_releasing;
        demand(world, is_releasing, "a relay lost its lease".into());
        (caught_up(world, &cast.drains) < DRAINS).then(String::new)
    })?;
    let (Tally { handed, reads, .. }, bundles) = (tally(world), DRAINS * BUNDLES + SHORT_BUNDLES + 1);
    demand(world, handed == bundles, format!("{bundles} bundles were handed over {handed} times"))?;
    let moves = count_moves(world);
    demand(world, (DRAINS / 4..=2 * DRAINS).contains(&moves), format!("phones were sent on {moves} times"))?;
    let reads = reads - reads_before;
    demand(world, reads <= bundles, format!("{bundles} bundles took {reads} reads"))?;
    world.run_for(11 * SECOND).then_some(())?;
    let is_saturated = tally(world).is_saturated;
    demand(world, !is_saturated, "an idle relay is saturated".into())
}

fn enrol(world: &mut World) -> Option<Cast> {
    let phones = add_phones(world, vec![0; DRAINS + 3])?;
    let cast =
        Cast { sender: phones[0], commander: phones[1], short: phones[2], drains: phones[3..].to_vec() };
    let ends = phones[2..].iter().map(|&to| (cast.sender, to)).chain([(cast.commander, *phones.last()?)]);
    world.roster.edges = ends.map(|(from, to)| Edge { from, to, until: 0 }).collect();
    (0..world.roster.edges.len()).for_each(|edge| world.grant(edge, LONG));
    phones.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "joining", 100 * MS, |world| {
        open_order(world).or_else(|| (caught_up(world, &phones) < phones.len()).then(String::new))
    })?;
    phones[2..].iter().for_each(|&host| world.set_mode(host, Mode::Offline));
    world.run_for(SECOND).then_some(cast)
}

/// A bundle at a time for each, so that no two of a mailbox are written side by side.
fn queue_backlog(world: &mut World, cast: &Cast) -> Option<()> {
    let mut sent = 0;
    for round in 0..BUNDLES {
        for &to in cast.drains.iter().chain((round < SHORT_BUNDLES).then_some(&cast.short)) {
            world.send(cast.sender, &[to], LONG);
            sent += 1;
        }
        wait(world, "backlog", 20 * MS, |world| (world.observer.accepted.len() < sent).then(String::new))?;
    }
    await_cluster(world)
}

/// Of all relays together.
struct Tally {
    handed: usize,
    reads: usize,
    is_saturated: bool,
    is_releasing: bool,
}

fn tally(world: &mut World) -> Tally {
    let mut tally = Tally { handed: 0, reads: 0, is_saturated: false, is_releasing: true };
    for host in world.relays() {
        let now = world.hosts[host].clock.monotonic(world.now());
        let relay = world.relay(host).logic.as_ref().expect("no relay dies in a storm");
        let report = relay.report(now);
        tally.handed += report.handed as usize;
        tally.reads += relay.read_load().started as usize;
        tally.is_saturated |= report.saturated;
        tally.is_releasing &= relay.releasing(now).is_ok();
    }
    tally
}

fn caught_up(world: &mut World, hosts: &[HostId]) -> usize {
    hosts.iter().filter(|&&host| world.phone(host).is_some_and(|phone| phone.caught_up_at.is_some())).count()
}

fn delivered(world: &World, sender: Option<HostId>) -> usize {
    let sender = sender.map(|host| world.name(host));
    let counts = |event: &&Event| matches!(event, Event::Delivered { from, .. } if sender.as_ref().is_none_or(|sender| sender == from));
    world.observer.history.iter().filter(counts).count()
}

fn demand(world: &mut World, holds: bool, otherwise: String) -> Option<()> {
    if !holds {
        world.fail("overload", otherwise);
    }
    holds.then_some(())
}
