//! What one bad relay costs the phones, with round trips of 40, 80 and 120 ms between the zones and each phone
//! beside its own zone's relay. Every scene times what users wait for, and fails if that passes a bound.

use postern_admin::Action;
use postern_device::Mode;
use postern_history::Event;
use postern_wire::IdMap;

use crate::clock::{MS, Micros, SECOND, unix};
use crate::faults::{cut_from_authority, drain_relay, revoke_during_election};
use crate::net::Presence;
use crate::script::{add_phones, await_cluster, found, open_order, wait};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG, Subject};

pub(super) const ROUND_TRIPS_MS: [[Micros; 3]; 3] = [[1, 40, 80], [40, 1, 120], [80, 120, 1]];
/// Its neighbours are 40 and 120 ms away, so it has the longest way round the nearer one.
const MIDDLE: usize = 1;
const PHONES_A_ZONE: usize = 4;
const SEND_GAP: Micros = 500 * MS;

pub(super) fn silent_home(world: &mut World) -> Option<()> {
    let phones = begin(world, 1)?;
    let zone = world.dice.index(ZONES.len());
    set_modes(world, &phones, Mode::Offline);
    let home = relay_of(world, zone);
    world.dice.one_of([World::power_off, World::pause])(world, home);
    let name = if world.presence(home) == Presence::Paused {
        "reconnect, home frozen"
    } else {
        "reconnect, home off"
    };
    let locals = in_zones(world, &phones, |it| it == zone);
    for _ in 0..2 {
        world.run_for(2 * SECOND).then_some(())?;
        set_modes(world, &locals, Mode::Collect);
        time_catching_up(world, &locals, name, 600 * MS)?;
        set_modes(world, &locals, Mode::Offline);
    }
    world.resume(home);
    end(world, &phones)
}

pub(super) fn silent_zone(world: &mut World) -> Option<()> {
    let phones = begin(world, 3)?;
    let (zone, rest) = (world.dice.index(ZONES.len()), world.dice.within(SECOND..10 * SECOND));
    in_zones(world, &world.nodes(), |it| it == zone).into_iter().for_each(|node| world.power_off(node));
    world.run_for(rest).then_some(())?;
    let (since, locals) = (world.now(), in_zones(world, &phones, |it| it == zone));
    traffic(world, &locals, SECOND / 2)?;
    world.run_for(8 * SECOND).then_some(())?;
    time_bundles(world, since, &locals, Stage::Accepted, SECOND)?;
    end(world, &phones)
}

/// One zone's phones have only listened for a minute, so nothing of their own shows them its death.
pub(super) fn listeners_in_a_dead_zone(world: &mut World) -> Option<()> {
    let phones = begin(world, 3)?;
    let (zone, rest) = (world.dice.index(ZONES.len()), world.dice.within(60 * SECOND..300 * SECOND));
    world.run_for(rest).then_some(())?;
    in_zones(world, &world.nodes(), |it| it == zone).into_iter().for_each(|node| world.power_off(node));
    let (since, senders) = (world.now(), in_zones(world, &phones, |it| it != zone));
    send_every(world, &senders, 10 * SEND_GAP, 12 * SECOND)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &senders, Stage::Delivered, 2_500 * MS)?;
    end(world, &phones)
}

pub(super) fn silent_and_stale(world: &mut World) -> Option<()> {
    beside_a_silent_relay(world, 1, |world, relay| cut_from_authority(world, &[relay], 35 * SECOND))
}

pub(super) fn silent_and_moved(world: &mut World) -> Option<()> {
    beside_a_silent_relay(world, 2, |world, relay| _ = drain_relay(world, relay))
}

/// While the phones are away, `strike` gets one relay, and then one of another zone falls silent.
fn beside_a_silent_relay(
    world: &mut World,
    relays_a_zone: usize,
    strike: fn(&mut World, HostId),
) -> Option<()> {
    let phones = begin(world, relays_a_zone)?;
    set_modes(world, &phones, Mode::Offline);
    let (zone, other) = (world.dice.index(ZONES.len()), 1 + world.dice.index(2));
    let [struck, silent] = [zone, (zone + other) % ZONES.len()].map(|zone| relay_of(world, zone));
    strike(world, struck);
    world.run_for(20 * SECOND).then_some(())?;
    world.dice.one_of([World::power_off, World::pause])(world, silent);
    let is_frozen = world.presence(silent) == Presence::Paused;
    let lead = world.dice.within(MS..4 * SECOND);
    world.run_for(lead).then_some(())?;
    set_modes(world, &phones, Mode::Collect);
    time_catching_up(
        world,
        &phones,
        if is_frozen { "reconnect, one frozen" } else { "reconnect, one off" },
        SECOND,
    )?;
    world.resume(silent);
    world.run_for(15 * SECOND).then_some(())?;
    end(world, &phones)
}

pub(super) fn second_restart(world: &mut World) -> Option<()> {
    let phones = begin(world, 1)?;
    let (dead, other) = (world.dice.index(ZONES.len()), 1 + world.dice.index(2));
    let [dead, restarting] = [dead, (dead + other) % ZONES.len()].map(|zone| relay_of(world, zone));
    world.dice.one_of([World::kill, World::power_off])(world, dead);
    traffic(world, &phones, 15 * SECOND)?;
    for _ in 0..3 {
        world.kill(restarting);
        let outage = world.dice.within(SECOND..4 * SECOND);
        traffic(world, &phones, outage)?;
        world.start(restarting);
        time_catching_up(world, &phones, "delayed after a restart", 2 * SECOND)?;
        traffic(world, &phones, 5 * SECOND)?;
    }
    end(world, &phones)
}

pub(super) fn second_slow_authority(world: &mut World) -> Option<()> {
    after_a_zone(world, 2, 0, |world, _| world.consensus.slow_syncs = [Some(2 * SECOND); 3])
}

pub(super) fn second_slow_relay(world: &mut World) -> Option<()> {
    after_a_zone(world, 2, 60 * SECOND, |world, relay| {
        world.relay(relay).disk_stuck = true;
        finish_jobs_every_3_s(world, relay);
    })
}

pub(super) fn second_crawling_relay(world: &mut World, relays_a_zone: usize) -> Option<()> {
    after_a_zone(world, relays_a_zone, 60 * SECOND, |world, relay| {
        world.relay(relay).disk_delay = Some(3 * SECOND)
    })
}

/// The bound is that of a relay that hangs.
pub(super) fn slow_election(world: &mut World, has_theft: bool) -> Option<()> {
    let mut phones = begin(world, 2)?;
    let stolen = phones.pop_if(|_| has_theft);
    // It would write to the stolen one.
    phones.pop_if(|_| has_theft);
    let slow = (world.consensus.leader? + 1 + world.dice.index(2)) % ZONES.len();
    world.consensus.slow_syncs[slow] = Some(2 * SECOND);
    let lead = world.dice.within(15 * SECOND..17 * SECOND);
    send_every(world, &phones, 4 * SEND_GAP, lead)?;
    let (zone, since) = (world.hosts[world.consensus.leader?].zone, world.now());
    in_zones(world, &world.nodes(), |it| it == zone).into_iter().for_each(|node| world.power_off(node));
    if let Some(stolen) = stolen {
        world.after(SECOND, move |world| revoke_during_election(world, Subject::Device(stolen)));
    }
    send_every(world, &phones, 4 * SEND_GAP, 60 * SECOND)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &phones, Stage::Delivered, 4 * SECOND)?;
    world.consensus.slow_syncs = Default::default();
    end(world, &phones)
}

pub(super) fn second_dead_relay(world: &mut World) -> Option<()> {
    after_a_zone(world, 3, 20 * SECOND, |world, relay| world.power_off(relay))
}

/// Five of nine relays are left, and nobody writes one off. The commit waits only for the dead one's lease.
pub(super) fn second_death_and_theft(world: &mut World) -> Option<()> {
    let phones = begin(world, 3)?;
    let relay = lose_a_zone(world, &phones)?;
    world.power_off(relay);
    let (since, stolen) = (world.now(), world.dice.pick(&phones)?);
    world.restrict(Action::Revoke, Subject::Device(stolen), |_| {});
    wait(world, "the revocation", 100 * MS, open_order)?;
    judge(world, "revocation", vec![world.now() - since], 15 * SECOND)?;
    end(world, &phones)
}

fn finish_jobs_every_3_s(world: &mut World, relay: HostId) {
    world.relay(relay).disk.finish();
    world.wake(relay);
    if world.relay(relay).disk_stuck {
        world.after(3 * SECOND, move |world| finish_jobs_every_3_s(world, relay));
    }
}

/// Returns a relay of another zone.
fn lose_a_zone(world: &mut World, phones: &[HostId]) -> Option<HostId> {
    let zone = world.dice.index(ZONES.len());
    in_zones(world, &world.nodes(), |it| it == zone).into_iter().for_each(|node| world.power_off(node));
    send_every(world, phones, 4 * SEND_GAP, 15 * SECOND)?;
    Some(relay_of(world, (zone + 1) % ZONES.len()))
}

/// A zone goes down, and then `strike` gets a relay of another. After the `grace`, no bundle may wait.
fn after_a_zone(
    world: &mut World,
    relays_a_zone: usize,
    grace: Micros,
    strike: fn(&mut World, HostId),
) -> Option<()> {
    let phones = begin(world, relays_a_zone)?;
    let relay = lose_a_zone(world, &phones)?;
    strike(world, relay);
    send_every(world, &phones, 4 * SEND_GAP, grace)?;
    let since = world.now();
    send_every(world, &phones, 4 * SEND_GAP, 80 * SECOND - grace)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &phones, Stage::Delivered, SECOND)?;
    time_bundles(world, since, &phones, Stage::Accepted, SECOND)?;
    (world.consensus.slow_syncs, world.relay(relay).disk_stuck) = Default::default();
    world.relay(relay).disk_delay = None;
    end(world, &phones)
}

pub(super) fn frozen_abroad(world: &mut World) -> Option<()> {
    let phones = begin(world, 1)?;
    world.mix.long_bodies = 30;
    let home = relay_of(world, MIDDLE);
    // A pause that no rival can end, as in a crush, must not be taken for the new link's own slowness.
    let relays = world.relays();
    traffic(world, &phones, 2 * SECOND)?;
    relays.iter().for_each(|&relay| world.pause(relay));
    traffic(world, &phones, 3 * SECOND)?;
    relays.iter().for_each(|&relay| world.resume(relay));
    world.kill(home);
    traffic(world, &phones, 5 * SECOND)?;
    world.start(home);
    world.mix.long_bodies = 0;
    traffic(world, &phones, 4 * SECOND)?;
    let (abroad, since) = (relay_of(world, 0), world.now());
    world.pause(abroad);
    traffic(world, &phones, 7 * SECOND)?;
    world.resume(abroad);
    traffic(world, &phones, 2 * SECOND)?;
    time_bundles(world, since, &phones, Stage::Accepted, 2 * SECOND)?;
    end(world, &phones)
}

/// The phones of one zone only collect, so nothing of their own shows them the hang.
pub(super) fn hang(world: &mut World) -> Option<()> {
    let phones = begin(world, 1)?;
    let zone = world.dice.index(ZONES.len());
    let (senders, relay) = (in_zones(world, &phones, |it| it != zone), relay_of(world, zone));
    traffic(world, &senders, 5 * SECOND)?;
    let since = world.now();
    world.pause(relay);
    traffic(world, &senders, 6 * SECOND)?;
    world.resume(relay);
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &senders, Stage::Delivered, 4 * SECOND)?;
    end(world, &phones)
}

pub(super) fn silent_death(world: &mut World) -> Option<()> {
    let phones = begin(world, 2)?;
    let relays = world.relays();
    let (drained, dying) = (world.dice.pick(&relays)?, world.dice.pick(&relays)?);
    drain_relay(world, drained);
    let lead = world.dice.within(MS..3 * SECOND);
    traffic(world, &phones, lead)?;
    let since = world.now();
    world.power_off(dying);
    traffic(world, &phones, 15 * SECOND)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &phones, Stage::Accepted, 1_500 * MS)?;
    end(world, &phones)
}

/// The 4 MB are in one bundle, or in many.
pub(super) fn thin_links(world: &mut World, has_tiny_stores: bool) -> Option<()> {
    const BYTES: u64 = 4_000_000;
    let (relays_a_zone, count) = (world.dice.one_of([1, 3]), world.dice.one_of([1, 1, 20, 250]));
    world.mix.has_tiny_stores = has_tiny_stores;
    let phones = begin(world, relays_a_zone)?;
    world.net.paths.limit_between_zones(10_000_000 / 8);
    let ((senders, others), since) = (phones.split_at(ZONES.len()), world.now());
    let carried = world.net.paths.carried_between_zones;
    for (&sender, &to) in senders.iter().zip(&phones[1..]) {
        (0..count).for_each(|_| world.send_bytes(sender, &[to], LONG, (BYTES / count) as usize));
    }
    traffic(world, others, 10 * SECOND)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, others, Stage::Accepted, SECOND)?;
    time_bundles(world, since, others, Stage::Delivered, SECOND)?;
    time_bundles(world, since, senders, Stage::Accepted, 10 * SECOND)?;
    let percent = 100 * (world.net.paths.carried_between_zones - carried) / (BYTES * senders.len() as u64);
    if percent > 210 {
        world.fail("wasteful", format!("the links between zones have carried {percent}% of the bodies"));
    }
    end(world, &phones)
}

#[derive(Clone, Copy)]
pub(super) enum Load {
    Quiet,
    /// For the first 6 s.
    Busy,
}

pub(super) fn slow_middle_disk(world: &mut World, load: Load) -> Option<()> {
    slow_middle(world, load, |world, relay| world.relay(relay).disk_delay = Some(100 * MS))
}

pub(super) fn slow_middle_link(world: &mut World, load: Load) -> Option<()> {
    slow_middle(world, load, |world, relay| {
        (0..world.hosts.len()).for_each(|other| world.net.paths.slow(relay, other, 300 * MS))
    })
}

fn slow_middle(world: &mut World, load: Load, slow: fn(&mut World, HostId)) -> Option<()> {
    let first_traffic = match load {
        Load::Quiet => traffic,
        Load::Busy => busy_traffic,
    };
    let phones = begin(world, 3)?;
    first_traffic(world, &phones, 2 * SECOND)?;
    let (relay, since) = (relay_of(world, MIDDLE), world.now());
    let others = elsewhere(world, &phones, relay);
    slow(world, relay);
    first_traffic(world, &phones, 6 * SECOND)?;
    traffic(world, &phones, 24 * SECOND)?;
    world.run_for(2 * SECOND).then_some(())?;
    time_bundles(world, since, &others, Stage::Accepted, SECOND)?;
    end(world, &phones)
}

/// Leaves every phone caught up at its own zone's relay, with an edge to a phone in the next zone.
pub(super) fn begin(world: &mut World, relays_a_zone: usize) -> Option<Vec<HostId>> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    world.mix = Mix {
        relays: [relays_a_zone; 3],
        partitions: 8,
        long_bodies: 0,
        disk_delay: 500,
        scheduling_delay: 200,
        has_tiny_stores: world.mix.has_tiny_stores,
        ..mix
    };
    world.net.paths.set_round_trips(ROUND_TRIPS_MS.map(|row| row.map(|ms| ms * MS)));
    found(world);
    await_cluster(world)?;
    let phones = add_phones(world, (0..PHONES_A_ZONE * ZONES.len()).map(|at| at % ZONES.len()).collect())?;
    phones.iter().for_each(|&phone| world.net.stations[phone].receive_window = 200_000);
    let ring = phones.iter().zip(phones.iter().cycle().skip(1));
    world.roster.edges = ring.map(|(&from, &to)| Edge { from, to, until: 0 }).collect();
    (0..phones.len()).for_each(|edge| world.grant(edge, LONG));
    for _ in 0..2 {
        set_modes(world, &phones, Mode::Offline);
        world.run_for(SECOND).then_some(())?;
        set_modes(world, &phones, Mode::Collect);
        wait(world, "joining", 100 * MS, |world| open_order(world).or_else(|| delayed(world, &phones)))?;
    }
    traffic(world, &phones, SECOND)?;
    world.run_for(SECOND).then_some(())?;
    world.record_trouble("cut");
    Some(phones)
}

pub(super) fn end(world: &mut World, phones: &[HostId]) -> Option<()> {
    world.nodes().into_iter().for_each(|host| world.start(host));
    world.record_trouble("heal");
    set_modes(world, phones, Mode::Collect);
    world.run_for(12 * SECOND).then_some(())
}

pub(super) fn relay_of(world: &mut World, zone: usize) -> HostId {
    world.relays().into_iter().find(|&relay| world.hosts[relay].zone == zone).expect("each zone has a relay")
}

pub(super) fn in_zones(world: &World, phones: &[HostId], is_wanted: impl Fn(usize) -> bool) -> Vec<HostId> {
    phones.iter().copied().filter(|&phone| is_wanted(world.hosts[phone].zone)).collect()
}

fn elsewhere(world: &mut World, phones: &[HostId], relay: HostId) -> Vec<HostId> {
    let address = Some(world.net.stations[relay].address.clone());
    phones
        .iter()
        .copied()
        .filter(|&it| world.device(it).is_some_and(|it| it.status().relay != address))
        .collect()
}

pub(super) fn set_modes(world: &mut World, phones: &[HostId], mode: Mode) {
    phones.iter().for_each(|&phone| world.set_mode(phone, mode));
}

/// Each of the phones sends about twice a second.
pub(super) fn traffic(world: &mut World, senders: &[HostId], span: Micros) -> Option<()> {
    send_every(world, senders, SEND_GAP, span)
}

/// So many accepts are under way that relays hold third copies back.
fn busy_traffic(world: &mut World, senders: &[HostId], span: Micros) -> Option<()> {
    send_every(world, senders, 5 * MS, span)
}

pub(super) fn send_every(world: &mut World, senders: &[HostId], gap: Micros, span: Micros) -> Option<()> {
    let until = world.now() + span;
    while world.now() < until {
        let sender = world.dice.pick(senders)?;
        let edge = *world.roster.edges.iter().find(|edge| edge.from == sender)?;
        world.send(sender, &[edge.to], LONG);
        let gap = world.dice.within(1..2 * gap / senders.len() as Micros);
        world.run_for(gap).then_some(())?;
    }
    Some(())
}

fn is_delayed(world: &mut World, phone: HostId) -> bool {
    world.phone(phone).is_some_and(|it| it.caught_up_at.is_none())
        || world.device(phone).is_some_and(|device| device.status().delay.is_some())
}

fn delayed(world: &mut World, phones: &[HostId]) -> Option<String> {
    phones.iter().find(|&&phone| is_delayed(world, phone)).map(|&phone| world.name(phone))
}

pub(super) fn time_catching_up(
    world: &mut World,
    phones: &[HostId],
    name: &'static str,
    bound: Micros,
) -> Option<()> {
    let (since, mut waiting, mut waits) = (world.now(), phones.to_vec(), Vec::new());
    wait(world, name, 2 * MS, |world| {
        let now = world.now();
        waits.extend(waiting.extract_if(.., |phone| !is_delayed(world, *phone)).map(|_| now - since));
        waiting.first().map(|&phone| world.name(phone))
    })?;
    judge(world, name, waits, bound)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Accepted,
    Delivered,
}

/// How long the bundles that those phones have sent `since` then took to get that far.
pub(super) fn time_bundles(
    world: &mut World,
    since: Micros,
    senders: &[HostId],
    stage: Stage,
    bound: Micros,
) -> Option<()> {
    let senders: Vec<_> = senders.iter().map(|&phone| world.name(phone)).collect();
    let (mut sent, mut waits) = (IdMap::default(), Vec::new());
    for event in &world.observer.history {
        match (event, stage) {
            (Event::Sent { at, id, from, .. }, _) if *at >= unix(since) && senders.contains(from) => {
                sent.insert(id, *at);
            }
            (Event::Accepted { at, id, .. }, Stage::Accepted)
            | (Event::Delivered { at, id, .. }, Stage::Delivered) => {
                waits.extend(sent.remove(id).map(|sent_at| at - sent_at))
            }
            _ => {}
        }
    }
    waits.extend(sent.into_values().map(|sent_at| unix(world.now()) - sent_at));
    judge(world, if stage == Stage::Accepted { "accept" } else { "live delivery" }, waits, bound)
}

pub(super) fn judge(world: &mut World, name: &'static str, waits: Vec<Micros>, bound: Micros) -> Option<()> {
    waits.iter().for_each(|&wait| trace::time(name, wait));
    let longest = waits.into_iter().max().expect("a scene times something");
    if longest > bound {
        world.fail("slow", format!("{name} took {} ms", longest / MS));
    }
    (longest <= bound).then_some(())
}
