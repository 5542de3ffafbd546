//! Runs the real relay, authority and device logic in a simulated world, where every delay, choice
//! and fault follows from one seed. This crate's README says what is modelled.

mod agenda;
mod clock;
mod delays;
mod dice;
mod doubts;
mod faults;
mod frames;
mod marks;
mod net;
mod reports;
mod scenes;
mod script;
mod trace;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use postern_history::{Event, Options, Report, check_events};

pub use doubts::too_vague;
pub use marks::{QUICK_SEEDS, unreached};
pub use scenes::{Scene, TRIPLES_COURSES};
pub use trace::{Counters, Timings};

/// One seed in so many checks even the signatures that it has made itself.
#[cfg(debug_assertions)]
const FULL_ARITHMETIC_EVERY: u64 = 17;

/// What one seed led to.
pub struct Outcome {
    /// Broken invariants and promises, each starting with its kind and a colon. Empty if the seed passed.
    pub failures: Vec<String>,
    pub report: Report,
    pub history: Vec<Event>,
    pub counters: Counters,
    pub timings: Timings,
    /// A hash of when each frame left which host, and how long it was.
    pub fingerprint: u64,
    pub simulated: Duration,
}

/// The name of every kind of fault.
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    faults::ALL.iter().map(|fault| fault.name())
}

/// The kinds of fault that a seed draws, without running it.
pub fn faults_of(seed: u64) -> Vec<&'static str> {
    world::mix::Mix::draw(&mut dice::Dice::new(seed), faults::ALL)
        .faults
        .iter()
        .map(|(fault, _)| fault.name())
        .collect()
}

/// Runs one seed. With `trace`, prints every log line and observation as it happens.
pub fn run(seed: u64, trace: bool) -> Outcome {
    run_among(seed, |_| true, trace)
}

/// Like [`run`], but the seed draws only from the kinds of fault whose names are wanted.
pub fn run_among(seed: u64, is_wanted: impl Fn(&str) -> bool, trace: bool) -> Outcome {
    let kinds = Vec::from_iter(faults::ALL.iter().copied().filter(|it| is_wanted(it.name())));
    #[cfg(debug_assertions)]
    let _signatures =
        (!seed.is_multiple_of(FULL_ARITHMETIC_EVERY)).then(postern_wire::OwnSignatures::remember);
    let mut outcome = run_script(trace, || world::World::new(seed, &kinds, true), script::play);
    outcome.failures.extend(doubts::without_cause(&outcome.counters));
    outcome
}

/// Like [`run`], with a scene in place of the faults.
pub fn run_scene(scene: Scene, seed: u64, trace: bool) -> Outcome {
    run_script(trace, || world::World::new(seed, faults::ALL, false), |world| scene.play(world, seed))
}

fn run_script(
    trace: bool,
    create: impl Fn() -> world::World,
    play: impl Fn(&mut world::World) -> Option<()>,
) -> Outcome {
    trace::begin(trace);
    let mut world = create();
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| play(&mut world))) {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        world.fail("panic", text.unwrap_or_default());
    }
    let simulated = Duration::from_micros(world.now());
    let world::observer::Observer { history, mut failures, fingerprint, .. } = world.observer;
    let report = check_events(
        &history,
        &Options { latest_expiries: world.undated.latest_expiries(), ..Options::default() },
    );
    // A run that was cut short owes deliveries that it had no time for.
    if failures.is_empty() {
        let evidence = report.broken().map(|finding| format!("{}: {}", finding.check, finding.evidence[0]));
        failures.extend(evidence);
    }
    if failures.is_empty() && !report.passed() {
        failures.push("empty: no bundle was accepted".into());
    }
    let (mut counters, timings) = trace::end();
    for finding in &report.findings {
        counters.insert(format!("checker: {}, {}", finding.check, finding.unit), finding.examined);
    }
    Outcome { failures, report, history, counters, timings, fingerprint, simulated }
}
