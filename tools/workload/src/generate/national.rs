//! The incident in a national programme. `tools/fleet/README.md` has its timetable.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::Size;
use super::harrowgate::{Cast, MINUTE_MS, write_through_recovery};
use super::population::Population;
use super::traffic::{Script, Traffic};
use crate::FaultAction::{Kill, Pause, Resume, Start};
use crate::{Builder, Layout, Workload, WorkloadError};

const TIMES_HARROWGATE: f64 = 10.0;
const BUNDLES_A_SECOND: f64 = 16_000.0;
const HUBS: usize = 3;
/// In the zone of the relay that dies, so that no further mailbox loses a second custodian.
const HANGING: &str = "relay:south:1";
const FAILING: &str = "zone:west";

pub(super) fn write(dir: &Path, size: Size, seed: u64) -> Result<Workload, WorkloadError> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let rate = size.rate.unwrap_or(BUNDLES_A_SECOND * size.scale);
    let relays_per_zone = size.relays_per_zone.unwrap_or(size.of(20).max(3));
    let size = Size { scale: size.scale * TIMES_HARROWGATE, ..size };
    let mut work = Builder::create(dir, Layout::new("national", seed, relays_per_zone))?;
    let (devices, grants) = (size.of(40_000), size.of(500_000));
    let mut population = Population::enrol(&mut work, devices, size.of(1_200), grants - devices, rng);
    population.add_hubs(&mut work, &population.leaders()[..HUBS]);
    let cast = Cast::draw(&population, size, rng);
    let traffic = Traffic::new(&population, &cast.active, &cast.doomed(), rate, rng);

    let mut hang = Script::default();
    hang.at(30_000, |work| work.fault(Pause, HANGING));
    hang.at(50_000, |work| work.fault(Resume, HANGING));
    write_through_recovery(&mut work, (&population, &cast), &traffic, size, hang, rng);

    let (absent, mut muster) = ([&cast.away[..], &cast.retired].concat(), Script::default());
    for name in population.names(&absent) {
        muster.at(rng.random_range(0..MINUTE_MS), move |work| work.online(&[name]));
    }
    traffic.write_phase(&mut work, "muster", MINUTE_MS, rng.random(), muster);
    work.settle(300);

    let mut redial = Script::default();
    redial.at(0, |work| work.fault(Kill, FAILING));
    for name in population.names(&[absent, cast.active.clone()].concat()) {
        redial.at(rng.random_range(0..MINUTE_MS), move |work| work.offline(&[name]).online(&[name]));
    }
    traffic.write_phase(&mut work, "redial", MINUTE_MS, rng.random(), redial);
    work.settle(300);
    work.phase("return").fault(Start, FAILING).await_repair(600).settle(120);
    work.finish()
}
