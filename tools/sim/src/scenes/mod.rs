//! Runs with one fixed course, in place of random faults.

mod costs;
mod detours;
mod failover;
mod full_disks;
mod incident;
mod starved;
mod storm;
mod triples;
mod whole_fleet;

use clap::ValueEnum;
use postern_admin::Action;
use postern_history::Event;

pub use self::triples::TRIPLES_COURSES;
use crate::clock::{MS, SECOND, unix};
use crate::world::World;
use crate::world::mix::Mix;
use crate::world::orders::{Edge, LONG, Subject};
use crate::{faults, script};

#[derive(Debug, Clone, Copy, ValueEnum)]
pub enum Scene {
    /// The faults of the Harrowgate incident, on nine relays
    Incident,
    /// Several faults meet on the custodians of one partition. The seeds take the courses in turn
    Triples,
    /// The incident's faults on six relays, of which the cut one still reaches its peers
    DetouredIncident,
    /// Two zones' relays reach the authority only through the third's
    DetouredZones,
    /// Two dozen phones reconnect to one slow disk
    Storm,
    /// A dozen phones exchange live mail, and what relays do for each delivery is counted
    Costs,
    /// The same, at relays that are crowded
    CrowdedCosts,
    /// Mail piles up slowly for a phone that is away, so that relays sort and merge it
    Trickle,
    /// The drill in which survivors restart, with the slowest disks and the most long bodies that seeds draw
    SlowDisks,
    /// Every relay's disk fills, and stays full while mail expires and the relays restart
    FullDisks,
    /// Reads fail at one relay or at all, amid restarts and revocations
    ReadErrors,
    /// Phones reconnect while their own zone's relay is silent
    SilentHome,
    /// Idle phones begin to send after their zone has died in silence
    SilentZone,
    /// Phones that only listen get mail after their zone has died in silence
    ListenersInADeadZone,
    /// Phones reconnect while one relay is silent, and another has no lease
    SilentAndStale,
    /// Phones reconnect after their mailboxes have moved, while one relay is silent
    SilentAndMoved,
    /// A zone is down, and another's relay restarts
    SecondRestart,
    /// A zone is down, and the other authority nodes' syncs take 2 s
    SecondSlowAuthority,
    /// A zone is down, and a relay's syncs take 3 s
    SecondSlowRelay,
    /// A zone is down, and each operation of a relay's disk takes 3 s
    SecondCrawlingRelay,
    /// The same with three relays a zone, so that the others are a majority
    SecondCrawlingRelayOfThree,
    /// A follower's syncs take 2 s, and then the leader's zone goes down
    SlowElection,
    /// The same, and a phone is revoked during that election
    SlowElectionAndTheft,
    /// A zone is down, and one of another's three relays dies
    SecondDeadRelay,
    /// A phone is revoked just as that relay dies
    SecondDeathAndTheft,
    /// Phones have moved to another zone's relay, which then freezes
    FrozenAbroad,
    /// A busy relay hangs for 6 s
    Hang,
    /// A relay dies in silence while one is drained
    SilentDeath,
    /// The middle zone's relay does 20 disk operations a second
    SlowMiddleDisk,
    /// The middle zone's relay is 300 ms further away
    SlowMiddleLink,
    /// The slow disk, under so much load that third copies are held back
    BusySlowMiddleDisk,
    /// The slow link, under that load
    BusySlowMiddleLink,
    /// One relay gets too little of a core for the copies that it is sent, and then recovers
    StarvedRelay,
    /// Every relay has so little of a core that frames wait for half a second
    AllStarved,
    /// Three phones each send 4 MB, with 10 Mbit/s between the zones
    ThinLinks,
    /// The same, at relays whose segments are tiny
    ThinLinksAndTinyStores,
    /// A phone leaves its mission while a new grant for its revoked edge is under way
    OvertakenGrant,
    /// Orders go in steps to a mission of all phones, and revocations race them
    WholeFleet,
}

impl Scene {
    pub(crate) fn play(self, world: &mut World, seed: u64) -> Option<()> {
        match self {
            Self::Incident => incident::play(world),
            Self::Triples => triples::play(world, seed),
            Self::DetouredIncident => detours::incident_on_six(world),
            Self::DetouredZones => detours::two_zones(world),
            Self::Storm => storm::play(world),
            Self::Costs => costs::play(world, failover::Load::Quiet),
            Self::CrowdedCosts => costs::play(world, failover::Load::Busy),
            Self::Trickle => trickle(world),
            Self::SlowDisks => slow_disks(world),
            Self::FullDisks => full_disks::play(world),
            Self::ReadErrors => return read_errors(world),
            Self::SilentHome => failover::silent_home(world),
            Self::SilentAndStale => failover::silent_and_stale(world),
            Self::SilentAndMoved => failover::silent_and_moved(world),
            Self::SilentZone => failover::silent_zone(world),
            Self::ListenersInADeadZone => failover::listeners_in_a_dead_zone(world),
            Self::SecondRestart => failover::second_restart(world),
            Self::SecondSlowAuthority => failover::second_slow_authority(world),
            Self::SecondSlowRelay => failover::second_slow_relay(world),
            Self::SecondCrawlingRelay => failover::second_crawling_relay(world, 2),
            Self::SecondCrawlingRelayOfThree => failover::second_crawling_relay(world, 3),
            Self::SlowElection => failover::slow_election(world, false),
            Self::SlowElectionAndTheft => failover::slow_election(world, true),
            Self::SecondDeadRelay => failover::second_dead_relay(world),
            Self::SecondDeathAndTheft => failover::second_death_and_theft(world),
            Self::FrozenAbroad => failover::frozen_abroad(world),
            Self::Hang => failover::hang(world),
            Self::SilentDeath => failover::silent_death(world),
            Self::SlowMiddleDisk => failover::slow_middle_disk(world, failover::Load::Quiet),
            Self::BusySlowMiddleDisk => failover::slow_middle_disk(world, failover::Load::Busy),
            Self::SlowMiddleLink => failover::slow_middle_link(world, failover::Load::Quiet),
            Self::BusySlowMiddleLink => failover::slow_middle_link(world, failover::Load::Busy),
            Self::StarvedRelay => starved::one(world),
            Self::AllStarved => starved::all(world),
            Self::ThinLinks => failover::thin_links(world, false),
            Self::ThinLinksAndTinyStores => failover::thin_links(world, true),
            Self::OvertakenGrant => overtaken_grant(world),
            Self::WholeFleet => whole_fleet::play(world),
        }?;
        world.observer.record(Event::Settled { at: unix(world.now()), timed_out: false });
        Some(())
    }
}

fn slow_disks(world: &mut World) -> Option<()> {
    let mix = Mix::draw(&mut world.dice, crate::faults::ALL);
    let (disk_delay, long_bodies) = (world.dice.spread(10 * MS..30 * MS), world.dice.spread(15..30));
    world.mix = Mix { disk_delay, long_bodies, ..mix };
    script::begin(world)?;
    world.record_trouble("cut");
    faults::restart_in_turn(world)?;
    world.nodes().into_iter().for_each(|host| world.start(host));
    world.record_trouble("heal");
    world.phones().into_iter().for_each(|host| world.set_mode(host, postern_device::Mode::Collect));
    world.run_for(15 * SECOND).then_some(())
}

fn read_errors(world: &mut World) -> Option<()> {
    world.mix = Mix {
        faults: faults::AROUND_READS.map(|fault| (fault, 1)).into(),
        ..Mix::draw(&mut world.dice, faults::ALL)
    };
    script::begin(world)?;
    script::endure(world)
}

fn trickle(world: &mut World) -> Option<()> {
    script::begin(world)?;
    let Edge { from, to, .. } = world.roster.edges[0];
    world.set_mode(to, postern_device::Mode::Offline);
    for _ in 0..40 {
        world.send_bytes(from, &[to], LONG, 2_000);
        world.run_for(3 * SECOND).then_some(())?;
    }
    world.phones().into_iter().for_each(|host| world.set_mode(host, postern_device::Mode::Collect));
    world.run_for(15 * SECOND).then_some(())
}

fn overtaken_grant(world: &mut World) -> Option<()> {
    script::begin(world)?;
    let Edge { from, to, .. } = world.roster.edges[0];
    world.move_phone(from, move |world| world.move_phone(to, |_| {}));
    script::wait(world, "orders", 100 * MS, script::open_order)?;
    world.restrict(Action::Revoke, Subject::Edge(0), move |world| {
        world.grant(0, LONG);
        world.after(100 * MS, move |world| world.move_phone(to, |_| {}));
    });
    script::wait(world, "orders", 100 * MS, script::open_order)?;
    world.send(from, &[to], LONG);
    world.phones().into_iter().for_each(|host| world.set_mode(host, postern_device::Mode::Collect));
    world.run_for(15 * SECOND).then_some(())
}
