//! The Harrowgate incident's faults on nine relays, on its timetable, while phones keep reconnecting.
//!
//! Only the first dead relay's partitions have a backlog, and its heirs have slow links. So a few hundred megabytes
//! keep those two busy for as long as gigabytes would.

use postern_device::Mode;
use postern_store::MemoryDisk;
use postern_wire::{Partition, Signable, pb};

use super::failover::ROUND_TRIPS_MS;
use crate::clock::{MS, Micros, SECOND};
use crate::faults::{cut_from_authority, lose_anyway};
use crate::script::{add_phones_to, await_cluster, found, open_order, wait};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG};

const PARTITIONS: usize = 96;
/// Each goes to one phone in every partition of the first dead relay.
const BACKLOG_BODIES: usize = 500;
const HEIRS_BYTES_A_SECOND: u64 = 1_500_000;
const LEAD_IN: Micros = 66 * SECOND;
const RECONNECT_GAP: Micros = 60 * MS;
const STEP: Micros = 10 * MS;
const RECONNECT_MAX: Micros = 2 * SECOND;

struct Cast {
    sender: HostId,
    /// One in each partition.
    returning: Vec<HostId>,
    /// Those of them who will be down to one custodian.
    worst_off: Vec<HostId>,
    /// They collect only afterwards.
    hoarders: Vec<HostId>,
    /// By zone, in the order of their names.
    relays: [Vec<HostId>; 3],
}

pub(super) fn play(world: &mut World) -> Option<()> {
    let cast = enrol(world)?;
    let [north, south, west] = &cast.relays;
    queue_backlog(world, &cast)?;
    world.record_trouble("cut");
    world.power_off(west[2]);
    west[..2].iter().for_each(|&heir| world.net.stations[heir].bytes_a_second = HEIRS_BYTES_A_SECOND);
    let (restarting, dying, cut_off) = (north[0], south[0], west[1]);
    let old_disk = world.relay(restarting).disk.snapshot();
    for &to in &cast.returning {
        world.send(cast.sender, &[to], LONG);
    }
    world.run_for(LEAD_IN).then_some(())?;

    world.after(8 * SECOND, move |world| cut_from_authority(world, &[cut_off], 42 * SECOND));
    world.after(9 * SECOND, move |world| world.power_off(dying));
    world.after(21 * SECOND, move |world| {
        lose_anyway(world, restarting, "ROLL BACK", |disk: &MemoryDisk| disk.roll_back(&old_disk))
    });
    world.after(30 * SECOND, move |world| world.start(restarting));
    world.after(65 * SECOND, move |world| world.start(dying));
    world.run_for(5 * SECOND).then_some(())?;
    let longest = reconnect_for(world, &cast, 60 * SECOND)?;

    world.start(west[2]);
    world.record_trouble("heal");
    west.iter().for_each(|&relay| world.net.stations[relay].bytes_a_second = 0);
    if longest > RECONNECT_MAX {
        world.fail("slow", format!("a reconnect took {} ms", longest / MS));
    }
    cast.returning.iter().chain(&cast.hoarders).for_each(|&phone| world.set_mode(phone, Mode::Collect));
    wait(world, "the last mail", SECOND, |world| {
        let mut phones = cast.returning.iter().chain(&cast.hoarders);
        phones.find(|&&phone| !is_caught_up(world, phone)).map(|&phone| world.name(phone))
    })?;
    world.run_for(12 * SECOND).then_some(())
}

fn enrol(world: &mut World) -> Option<Cast> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    let (relays, partitions) = ([3; 3], PARTITIONS as u32);
    world.mix = Mix { relays, partitions, long_bodies: 0, disk_delay: 200, scheduling_delay: 200, ..mix };
    world.net.paths.set_round_trips(ROUND_TRIPS_MS.map(|row| row.map(|ms| ms * MS)));
    found(world);
    await_cluster(world)?;
    // A mission stays in one partition, so each gets one returning phone and one that may hoard.
    let homes = (0..2 * PARTITIONS + 1).map(|at| (world.dice.index(ZONES.len()), at % PARTITIONS)).collect();
    let phones = add_phones_to(world, homes)?;
    let (&sender, others) = phones.split_last()?;
    world.roster.edges = others.iter().map(|&to| Edge { from: sender, to, until: 0 }).collect();
    (0..others.len()).for_each(|edge| world.grant(edge, LONG));
    phones.iter().for_each(|&phone| world.set_mode(phone, Mode::Collect));
    wait(world, "joining", 100 * MS, |world| {
        open_order(world).or_else(|| phones.iter().any(|&it| !is_caught_up(world, it)).then(String::new))
    })?;
    others.iter().for_each(|&phone| world.set_mode(phone, Mode::Offline));

    let relays: [Vec<_>; 3] = std::array::from_fn(|zone| {
        world.relays().into_iter().filter(|&relay| world.hosts[relay].zone == zone).collect()
    });
    let (returning, mut hoarders) = (others[..PARTITIONS].to_vec(), others[PARTITIONS..].to_vec());
    hoarders.retain(|&phone| keeps(world, relays[2][2], phone));
    let mut worst_off = returning.clone();
    worst_off.retain(|&phone| relays.iter().all(|zone| keeps(world, zone[0], phone)));
    Some(Cast { sender, returning, worst_off, hoarders, relays })
}

fn queue_backlog(world: &mut World, cast: &Cast) -> Option<()> {
    world.mix.long_bodies = 100;
    for count in 1..=BACKLOG_BODIES {
        world.send(cast.sender, &cast.hoarders, LONG);
        let owed = count.saturating_sub(8) * cast.hoarders.len();
        wait(world, "backlog", 20 * MS, |world| (world.observer.accepted.len() < owed).then(String::new))?;
    }
    world.mix.long_bodies = 0;
    world.run_for(2 * SECOND).then_some(())?;
    await_cluster(world)
}

/// Phones come online at an even pace, and leave once they are caught up. Returns the longest wait.
fn reconnect_for(world: &mut World, cast: &Cast, span: Micros) -> Option<Micros> {
    let until = world.now() + span;
    let (mut waiting, mut next_at, mut longest) = (Vec::<(HostId, Micros)>::new(), world.now(), 0);
    wait(world, "reconnects", STEP, |world| {
        let now = world.now();
        for (phone, since) in
            waiting.extract_if(.., |(phone, _)| is_caught_up(world, *phone)).collect::<Vec<_>>()
        {
            let has_one_left = cast.worst_off.contains(&phone);
            trace::time("reconnect", now - since);
            trace::time(
                if has_one_left { "reconnect, worst partitions" } else { "reconnect, others" },
                now - since,
            );
            longest = longest.max(now - since);
            world.set_mode(phone, Mode::Offline);
        }
        if (next_at..until).contains(&now) {
            next_at += RECONNECT_GAP;
            let [phone, recipient] = [(); 2].map(|()| cast.returning[world.dice.index(PARTITIONS)]);
            world.send(cast.sender, &[recipient], LONG);
            if waiting.iter().all(|(other, _)| *other != phone) {
                world.set_mode(phone, Mode::Collect);
                waiting.push((phone, now));
            }
        }
        (now < until || !waiting.is_empty()).then(String::new)
    })?;
    Some(longest)
}

pub(super) fn is_caught_up(world: &mut World, phone: HostId) -> bool {
    world.phone(phone).is_some_and(|phone| phone.caught_up_at.is_some())
}

fn partition_of(world: &mut World, phone: HostId) -> Option<Partition> {
    Some(pb::DeviceCard::unverified(world.device(phone)?.card()?).ok()?.partition)
}

pub(super) fn keeps(world: &mut World, relay: HostId, phone: HostId) -> bool {
    let partition = partition_of(world, phone);
    world.relay_report(relay).is_some_and(|it| it.partitions.iter().any(|it| Some(it.partition) == partition))
}
