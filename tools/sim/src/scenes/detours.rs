//! Relays whose own paths to the authority are cut, with the distances of [`super::failover`].

use postern_admin::Action;
use postern_device::Mode;
use postern_store::MemoryDisk;

use super::failover::{
    Stage, begin, end, in_zones, judge, set_modes, time_bundles, time_catching_up, traffic,
};
use crate::clock::{MS, Micros, SECOND};
use crate::faults::{both_ways, cut, lose_anyway};
use crate::script::{open_order, wait};
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId};
use crate::world::orders::Subject;

const CUT: Micros = 70 * SECOND;
const RECONNECT_MAX: Micros = 1_500 * MS;
/// From here, a relay hands nothing over.
const STALE_FROM_MS: u64 = 7_000;

/// Two zones' relays are cut. Then a carrier or the leader dies, one of the cut relays restarts, and the cut ends.
pub(super) fn two_zones(world: &mut World) -> Option<()> {
    let phones = begin(world, 2)?;
    let spared = world.dice.index(3);
    let [relays, carriers] =
        [false, true].map(|is_spared| in_zones(world, &world.relays(), |it| (it == spared) == is_spared));
    let since = world.now();
    cut(world, both_ways(&relays, &AUTHORITIES), CUT);
    stay_fresh(world, &relays, &phones, 15 * SECOND)?;
    time_bundles(world, since, &phones, Stage::Delivered, SECOND)?;
    expect_carriers(world, &relays, true)?;

    let dying = if world.dice.percent(50) { world.dice.pick(&carriers)? } else { world.consensus.leader? };
    world.dice.one_of([World::kill, World::power_off])(world, dying);
    stay_fresh(world, &relays, &phones, 15 * SECOND)?;

    let restarting = world.dice.pick(&relays)?;
    world.kill(restarting);
    world.start(restarting);
    let started = world.now();
    wait(world, "a first lease", 10 * MS, |world| {
        lease_age_ms(world, restarting).is_none().then(String::new)
    })?;
    judge(world, "first lease through a peer", vec![world.now() - started], 8 * SECOND)?;

    stay_fresh(world, &relays, &phones, since + CUT + 10 * SECOND - world.now())?;
    expect_carriers(world, &relays, false)?;
    end(world, &phones)
}

/// The Harrowgate incident's faults. Without the cut relay, three of six would be no majority for the revocation.
pub(super) fn incident_on_six(world: &mut World) -> Option<()> {
    let phones = begin(world, 2)?;
    let [north, south, west] = [0, 1, 2].map(|zone| in_zones(world, &world.relays(), |it| it == zone));
    let (restarting, dying, (&stolen, phones)) = (north[0], south[0], phones.split_last()?);
    let old_disk = world.relay(restarting).disk.snapshot();
    world.power_off(west[1]);
    traffic(world, phones, 70 * SECOND)?;

    let since = world.now();
    cut(world, both_ways(&west[..1], &AUTHORITIES), 42 * SECOND);
    world.after(SECOND, move |world| world.power_off(dying));
    world.after(2 * SECOND, move |world| {
        let asked = world.now();
        world.restrict(Action::Revoke, Subject::Device(stolen), move |world| {
            judge(world, "revocation", vec![world.now() - asked], 12 * SECOND);
        })
    });
    world.after(13 * SECOND, move |world| {
        lose_anyway(world, restarting, "ROLL BACK", |disk: &MemoryDisk| disk.roll_back(&old_disk));
        world.start(restarting);
    });
    while world.now() - since < 45 * SECOND {
        set_modes(world, phones, Mode::Offline);
        world.run_for(SECOND).then_some(())?;
        set_modes(world, phones, Mode::Collect);
        time_catching_up(world, phones, "reconnect", RECONNECT_MAX)?;
    }
    wait(world, "the revocation", 100 * MS, open_order)?;
    end(world, phones)
}

fn lease_age_ms(world: &mut World, relay: HostId) -> Option<u64> {
    world.relay_report(relay)?.checkpoint_age_ms
}

fn stay_fresh(world: &mut World, relays: &[HostId], phones: &[HostId], span: Micros) -> Option<()> {
    let (until, mut oldest) = (world.now() + span, 0);
    while world.now() < until {
        traffic(world, phones, 100 * MS)?;
        oldest = relays.iter().filter_map(|&relay| lease_age_ms(world, relay)).fold(oldest, u64::max);
    }
    judge(world, "oldest lease", vec![oldest * MS], STALE_FROM_MS * MS)
}

fn expect_carriers(world: &mut World, relays: &[HostId], are_expected: bool) -> Option<()> {
    for &relay in relays {
        let carrier = world.relay_report(relay)?.carrier;
        if carrier.is_some() != are_expected {
            world.fail("detour", format!("{} reports the carrier {carrier:?}", world.name(relay)));
        }
    }
    Some(())
}
