use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::builder::PossibleValuesParser;
use clap::{ArgGroup, Parser};
use postern_sim::{
    Counters, Outcome, Scene, Timings, fault_names, faults_of, run_among, run_scene, too_vague, unreached,
};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_SEEDS: u64 = 1_000;

/// Runs Postern's relays, authority and devices under simulated faults, and checks the promises.
#[derive(Parser)]
#[command(version, group(ArgGroup::new("what").required(true).args(["seed", "seeds"])))]
struct Arguments {
    /// Replay one seed, and print its trace
    #[arg(long)]
    seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Run only the seeds that draw this kind of fault. Repeat it to ask for several together
    #[arg(long, value_name = "FAULT", conflicts_with = "seed", value_parser = PossibleValuesParser::new(fault_names()))]
    with: Vec<String>,
    /// Draw no other kind of fault than this. Repeat it to allow several
    #[arg(long, value_name = "FAULT", conflicts_with_all = ["with", "scene"], value_parser = PossibleValuesParser::new(fault_names()))]
    only: Vec<String>,
    /// Play this in place of faults, and print what it times
    #[arg(long, conflicts_with = "with")]
    scene: Option<Scene>,
    /// Seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Start no further seed once this many have failed
    #[arg(long, default_value_t = 50)]
    max_failures: u64,
    /// Also print how often each fault struck and each log line came
    #[arg(long)]
    counters: bool,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected a range such as 0..1000".into())
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: u64,
    simulated: Duration,
    /// The seeds that failed, by the kind of their first failure.
    failures: BTreeMap<String, Vec<u64>>,
    counters: Counters,
    timings: Timings,
}

impl Totals {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        if self.seeds.is_multiple_of(PROGRESS_SEEDS) {
            eprintln!("{} seeds so far, {} failed", self.seeds, self.failed);
        }
        self.simulated += outcome.simulated;
        outcome
            .counters
            .into_iter()
            .for_each(|(name, count)| *self.counters.entry(name).or_default() += count);
        outcome
            .timings
            .into_iter()
            .for_each(|(name, times)| self.timings.entry(name).or_default().extend(times));
        outcome.failures.iter().for_each(|failure| println!("seed {seed}: {failure}"));
        if let Some((kind, _)) = outcome.failures.first().and_then(|failure| failure.split_once(':')) {
            self.failed += 1;
            self.failures.entry(kind.into()).or_default().push(seed);
        }
    }
}

fn main() -> Result<ExitCode, rayon::ThreadPoolBuildError> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs.unwrap_or(0)).build_global()?;
    let (started, totals) = (Instant::now(), Mutex::new(Totals::default()));
    let lock = || totals.lock().expect("no holder panics");
    let is_allowed = |name: &str| arguments.only.is_empty() || arguments.only.iter().any(|it| it == name);
    let run = |seed, trace| {
        arguments.scene.map_or_else(|| run_among(seed, is_allowed, trace), |it| run_scene(it, seed, trace))
    };
    if let Some(seed) = arguments.seed {
        let outcome = run(seed, true);
        println!("{}", outcome.report);
        lock().add(seed, outcome);
    }
    let is_wanted = |seed: &u64| {
        let drawn = faults_of(*seed);
        arguments.with.iter().all(|name| drawn.contains(&name.as_str()))
    };
    let seeds = arguments.seeds.into_iter().flatten().filter(is_wanted);
    let seeds = seeds.take_while(|_| lock().failed < arguments.max_failures);
    seeds.par_bridge().for_each(|seed| {
        let outcome = run(seed, false);
        lock().add(seed, outcome);
    });

    let mut totals = lock();
    for (name, times) in totals.timings.iter_mut().filter(|_| arguments.scene.is_some() || arguments.counters)
    {
        times.sort_unstable();
        let [p50, p90, p99, worst] =
            [50, 90, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100] / 1_000);
        println!("{name}, {} times: p50 {p50}, p90 {p90}, p99 {p99}, worst {worst} ms", times.len());
    }
    if arguments.counters {
        totals.counters.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    }
    for (kind, seeds) in &totals.failures {
        println!("{kind}: {} seeds, the lowest {}", seeds.len(), seeds.iter().min().unwrap_or(&0));
    }
    // A batch that presses on one corner, or was cut short, owes nothing elsewhere.
    let is_whole = arguments.with.is_empty()
        && arguments.only.is_empty()
        && arguments.scene.is_none()
        && totals.failed < arguments.max_failures;
    let unreached = if is_whole { unreached(&totals.counters, totals.seeds) } else { Vec::new() };
    unreached.iter().for_each(|mark| println!("never ran: {mark}"));
    let vague = if is_whole { too_vague(&totals.counters, totals.seeds) } else { Vec::new() };
    vague.iter().for_each(|excess| println!("{excess}"));
    let (hours, seconds) = (totals.simulated.as_secs_f64() / 3600.0, started.elapsed().as_secs_f64());
    println!(
        "{} seeds, {} failed; {hours:.1} simulated hours in {seconds:.1} s",
        totals.seeds, totals.failed
    );
    Ok(if totals.failed == 0 && unreached.is_empty() && vague.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
