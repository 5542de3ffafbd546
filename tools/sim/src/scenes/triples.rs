//! Courses of faults on the three custodians of some partitions, none of which forces a phone to wait.
//!
//! Phones of those partitions keep reconnecting, and are sent mail. All faults are undone after 50 s.

use postern_device::Mode;
use postern_history::Event;
use postern_store::MemoryDisk;
use postern_wire::IdMap;

use self::Act::{Cut, Direct, Hang, Isolate, Kill, Off, Old, Slow, Start, Thin, Wipe};
use super::failover::ROUND_TRIPS_MS;
use super::incident::{is_caught_up, keeps};
use crate::clock::{MS, Micros, SECOND, unix};
use crate::faults::{both_ways, cut, cut_from_authority, lose_anyway};
use crate::script::{add_phones_to, await_cluster, found, open_order, wait};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId, ZONES};
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG};

const PARTITIONS: usize = 24;
const SPAN: Micros = 50 * SECOND;
const WAIT_MAX: Micros = 1_500 * MS;
/// A backlog has this many bodies of 100 KB for each hoarder, which take a thin link longer than the course.
const BACKLOG_BODIES: u64 = 50;
const THIN_BYTES_A_SECOND: u64 = 500_000;
const NORTH: usize = 0;
const SOUTH: usize = 1;
const WEST: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Act {
    /// The machine goes silent.
    Off,
    /// The process ends, and its connections are reset.
    Kill,
    Hang,
    /// From the authority, with no path at all.
    Cut,
    /// Only its own path to the authority.
    Direct,
    /// From all other servers.
    Isolate,
    Slow,
    /// The process ends, and its disk goes back to before all mail.
    Old,
    Wipe,
    /// The relay will need over a minute to fetch a backlog, and the course has one.
    Thin,
    Start,
}

struct Course {
    /// What the longest reconnect and the longest accept are counted under.
    names: [&'static str; 2],
    /// Each with its time in milliseconds, and the zone of its relay.
    steps: &'static [(u64, Act, usize)],
    /// No phone can be served while one of these zones' relays starts, so a wait counts from its first lease.
    needed: &'static [usize],
    /// Whether two custodians are always left to accept, or an heir is.
    accepts_go_on: bool,
    /// Whether the three must end with their seats, and no other relay with any of the backlog.
    copies_nothing: bool,
}

macro_rules! course {
    ($name:literal, $steps:expr $(, $field:ident: $value:expr)*) => {
        Course { $($field: $value,)* ..Course::of([concat!($name, ": reconnect"), concat!($name, ": accept")], &$steps) }
    };
}

impl Course {
    const fn of(names: [&'static str; 2], steps: &'static [(u64, Act, usize)]) -> Self {
        Self { names, steps, needed: &[], accepts_go_on: false, copies_nothing: false }
    }
}

#[rustfmt::skip]
const COURSES: &[Course] = &[
    course!("one dead", [(5_000, Off, SOUTH)], accepts_go_on: true),
    course!("one hung", [(5_000, Hang, SOUTH)], accepts_go_on: true),
    course!("one cut", [(5_000, Cut, WEST)], accepts_go_on: true),
    course!("one isolated", [(5_000, Isolate, WEST)], accepts_go_on: true),
    course!("one slow", [(5_000, Slow, WEST)], accepts_go_on: true),
    course!("one empty", [(5_000, Wipe, NORTH), (5_000, Thin, NORTH), (9_000, Start, NORTH)], accepts_go_on: true),
    course!("two cut", [(1_000, Cut, WEST), (1_000, Cut, NORTH)], accepts_go_on: true),
    course!("dead and cut", [(1_000, Cut, WEST), (9_000, Off, SOUTH)], accepts_go_on: true),
    course!("dead and slow", [(1_000, Slow, WEST), (9_000, Off, SOUTH)], accepts_go_on: true),
    course!("dead, then isolated", [(1_000, Off, SOUTH), (9_000, Isolate, WEST)]),
    course!("two dead, 3 s apart", [(6_000, Off, SOUTH), (9_000, Off, NORTH)]),
    course!("two dead, 15 s apart", [(1_000, Off, SOUTH), (16_000, Off, NORTH)], accepts_go_on: true),
    course!("a slow reboot", [(1_000, Off, SOUTH), (1_000, Thin, SOUTH), (25_000, Start, SOUTH)], accepts_go_on: true, copies_nothing: true),
    course!("a slow reboot, then dead", [(1_000, Off, SOUTH), (1_000, Thin, SOUTH), (25_000, Start, SOUTH), (29_000, Off, NORTH)], accepts_go_on: true),
    course!("dead, then an old disk beside the heir", [(1_000, Off, SOUTH), (16_000, Old, NORTH), (20_000, Start, NORTH)], accepts_go_on: true),
    course!("dead, then two restarts beside the heir", [
        (1_000, Off, SOUTH), (16_000, Old, NORTH), (16_000, Kill, WEST), (20_000, Start, NORTH), (20_000, Start, WEST),
    ], needed: &[NORTH, WEST]),
    course!("dead, then an old disk", [(1_000, Off, SOUTH), (9_000, Old, NORTH), (13_000, Start, NORTH)]),
    course!("dead, then two restarts", [
        (1_000, Off, SOUTH), (9_000, Old, NORTH), (9_000, Kill, WEST), (13_000, Start, NORTH), (13_000, Start, WEST),
    ], needed: &[NORTH, WEST]),
    course!("an old disk, then dead", [(5_000, Old, NORTH), (5_000, Thin, NORTH), (6_000, Start, NORTH), (9_000, Off, SOUTH)]),
    course!("an empty disk, then dead", [(5_000, Wipe, NORTH), (5_000, Thin, NORTH), (6_000, Start, NORTH), (9_000, Off, SOUTH)]),
    course!("cut, an old disk, dead", [
        (8_000, Cut, WEST), (21_000, Old, NORTH), (21_000, Thin, NORTH), (25_000, Start, NORTH), (30_000, Off, SOUTH),
    ]),
    course!("cut, a quick old disk, dead", [
        (8_000, Cut, WEST), (21_000, Old, NORTH), (21_000, Thin, NORTH), (22_000, Start, NORTH), (30_000, Off, SOUTH),
    ]),
    course!("cut, dead, an old disk", [
        (500, Cut, SOUTH), (2_000, Kill, NORTH), (14_000, Old, WEST), (14_500, Start, WEST),
    ], needed: &[WEST]),
    course!("cut, dead, a slow reboot", [
        (500, Cut, SOUTH), (2_000, Off, NORTH), (14_000, Off, WEST), (22_000, Start, WEST),
    ], needed: &[WEST]),
    course!("three detours", [(5_000, Direct, NORTH), (5_000, Direct, SOUTH), (5_000, Direct, WEST)], accepts_go_on: true),
    course!("two detours, dead", [(5_000, Direct, NORTH), (5_000, Direct, WEST), (6_000, Off, SOUTH)], accepts_go_on: true),
    course!("a detour, two dead", [(1_000, Direct, WEST), (9_000, Off, SOUTH), (17_000, Off, NORTH)]),
    course!("a detour, dead, an old disk", [
        (500, Direct, SOUTH), (2_000, Kill, NORTH), (14_000, Old, WEST), (14_500, Start, WEST),
    ]),
];

/// So many seeds in a row play each course once.
pub const TRIPLES_COURSES: u64 = COURSES.len() as u64;

struct Cast {
    sender: HostId,
    /// By zone.
    custodians: [HostId; 3],
    returning: Vec<HostId>,
    /// They collect only afterwards.
    hoarders: Vec<HostId>,
}

pub(super) fn play(world: &mut World, seed: u64) -> Option<()> {
    let course = &COURSES[(seed % TRIPLES_COURSES) as usize];
    let cast = enrol(world)?;
    let old_disks = cast.custodians.map(|relay| world.relay(relay).disk.snapshot());
    let bodies = if course.steps.iter().any(|(_, act, _)| *act == Thin) { BACKLOG_BODIES } else { 0 };
    for _ in 0..bodies {
        cast.hoarders.iter().for_each(|&to| world.send_bytes(cast.sender, &[to], LONG, 100_000));
        world.run_for(300 * MS).then_some(())?;
    }
    // While the backlog's third copies are under way, a wait is forced.
    world.run_for((3 + bodies) * SECOND).then_some(())?;

    world.record_trouble("cut");
    let since = world.now();
    for &(at_ms, act, zone) in course.steps {
        let (relay, old_disk) = (cast.custodians[zone], old_disks[zone].clone());
        world.after(at_ms * MS, move |world| strike(world, act, relay, &old_disk, SPAN - at_ms * MS));
    }
    world.after(SPAN, undo_all);
    let longest_reconnect = reconnect(world, course, &cast)?;
    if course.copies_nothing {
        expect_no_copying(world, &cast);
    }
    world.run_for(12 * SECOND).then_some(())?;
    world.nodes().into_iter().for_each(|host| world.start(host));
    world.record_trouble("heal");
    let phones = [cast.returning, cast.hoarders].concat();
    phones.iter().for_each(|&phone| world.set_mode(phone, Mode::Collect));
    wait(world, "the last mail", SECOND, |world| {
        phones.iter().find(|&&phone| !is_caught_up(world, phone)).map(|&phone| world.name(phone))
    })?;
    world.run_for(12 * SECOND).then_some(())?;

    let waits = [(longest_reconnect, true), (longest_accept(world, since), course.accepts_go_on)];
    for (name, (longest, is_bounded)) in course.names.into_iter().zip(waits) {
        trace::time(name, longest);
        if is_bounded && longest > WAIT_MAX {
            world.fail("slow", format!("{name} took {} ms", longest / MS));
        }
    }
    Some(())
}

fn enrol(world: &mut World) -> Option<Cast> {
    world.mix = Mix {
        relays: [3; 3],
        partitions: PARTITIONS as u32,
        long_bodies: 0,
        disk_delay: 200,
        scheduling_delay: 200,
        has_tiny_stores: false,
        ..Mix::draw(&mut world.dice, crate::faults::ALL)
    };
    world.net.paths.set_round_trips(ROUND_TRIPS_MS.map(|row| row.map(|ms| ms * MS)));
    found(world);
    await_cluster(world)?;
    let homes = (0..3 * PARTITIONS).map(|at| (world.dice.index(ZONES.len()), at % PARTITIONS)).collect();
    let phones = add_phones_to(world, homes)?;
    phones.iter().for_each(|&phone| world.set_mode(phone, Mode::Collect));
    let unsettled = |world: &mut World| {
        open_order(world).or_else(|| phones.iter().any(|&it| !is_caught_up(world, it)).then(String::new))
    };
    wait(world, "joining", 100 * MS, unsettled)?;

    // The first placement goes by name, so each zone's first relays share partitions.
    let first_in = |zone| world.relays().into_iter().find(|&relay| world.hosts[relay].zone == zone);
    let custodians = [first_in(NORTH)?, first_in(SOUTH)?, first_in(WEST)?];
    let mut struck_at = |phone| custodians.iter().filter(|&&relay| keeps(world, relay, phone)).count();
    let sender = phones.iter().copied().find(|&phone| struck_at(phone) == 0)?;
    let mut hoarders = Vec::from_iter(phones.iter().copied().filter(|&phone| struck_at(phone) == 3));
    world.roster.edges = hoarders.iter().map(|&to| Edge { from: sender, to, until: 0 }).collect();
    (0..hoarders.len()).for_each(|edge| world.grant(edge, LONG));
    wait(world, "granting", 100 * MS, unsettled)?;
    world.run_for(2 * SECOND).then_some(())?;
    phones.iter().filter(|&&it| it != sender).for_each(|&phone| world.set_mode(phone, Mode::Offline));
    let returning = hoarders.split_off(hoarders.len() / 3);
    Some(Cast { sender, custodians, returning, hoarders })
}

fn strike(world: &mut World, act: Act, relay: HostId, old_disk: &MemoryDisk, span: Micros) {
    match act {
        Off => world.power_off(relay),
        Kill => world.kill(relay),
        Hang => world.pause(relay),
        Cut => cut_from_authority(world, &[relay], span),
        Direct => cut(world, both_ways(&[relay], &AUTHORITIES), span),
        Isolate => {
            let others = Vec::from_iter(world.nodes().into_iter().filter(|&it| it != relay));
            cut(world, both_ways(&[relay], &others), span)
        }
        Slow => world.relay(relay).disk_delay = Some(100 * MS),
        Old => lose_anyway(world, relay, "ROLL BACK", |disk| disk.roll_back(old_disk)),
        Wipe => lose_anyway(world, relay, "WIPE", MemoryDisk::wipe),
        Thin => world.net.stations[relay].bytes_a_second = THIN_BYTES_A_SECOND,
        Start => world.start(relay),
    }
}

fn undo_all(world: &mut World) {
    for host in world.nodes() {
        world.resume(host);
        world.start(host);
    }
    for relay in world.relays() {
        (world.net.stations[relay].bytes_a_second, world.relay(relay).disk_delay) = (0, None);
    }
}

/// Four times a second, one phone comes online until it is caught up, and one is sent a bundle. Returns the longest wait.
fn reconnect(world: &mut World, course: &Course, cast: &Cast) -> Option<Micros> {
    let until = world.now() + SPAN;
    let (mut waiting, mut next_at, mut longest) = (Vec::<(HostId, Micros)>::new(), world.now(), 0);
    wait(world, "reconnects", 10 * MS, |world| {
        let now = world.now();
        let is_starting = |&zone: &usize| {
            world.relay_report(cast.custodians[zone]).is_none_or(|it| it.checkpoint_age_ms.is_none())
        };
        if course.needed.iter().any(is_starting) {
            waiting.iter_mut().for_each(|(_, since)| *since = now);
        }
        for (phone, since) in Vec::from_iter(waiting.extract_if(.., |(phone, _)| is_caught_up(world, *phone)))
        {
            longest = longest.max(now - since);
            world.set_mode(phone, Mode::Offline);
        }
        if (next_at..until).contains(&now) {
            next_at += 250 * MS;
            let [phone, recipient] = [(); 2].map(|()| cast.returning[world.dice.index(cast.returning.len())]);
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

fn expect_no_copying(world: &mut World, cast: &Cast) {
    for relay in world.relays() {
        let is_custodian = cast.custodians.contains(&relay);
        if cast.hoarders.iter().any(|&phone| keeps(world, relay, phone) != is_custodian) {
            world.fail("moved", format!("{} has not the seats that it had", world.name(relay)));
        }
        if !is_custodian && world.observer.merged_chunks.contains_key(&relay) {
            world.fail("moved", format!("{} has fetched old mail", world.name(relay)));
        }
    }
}

fn longest_accept(world: &World, since: Micros) -> Micros {
    let (mut sent, mut longest) = (IdMap::default(), 0);
    for event in &world.observer.history {
        match event {
            Event::Sent { at, id, .. } if *at >= unix(since) => _ = sent.insert(id, *at),
            Event::Accepted { at, id, .. } => longest = longest.max(sent.remove(id).map_or(0, |it| at - it)),
            _ => {}
        }
    }
    longest
}
