//! The `postern-fleet` command.

use std::io::Write;
use std::num::NonZeroU8;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand, ValueEnum};
use postern_faults::Freezer;
use postern_fleet::{Options, Run, Share, Stage};
use postern_operator::parse_duration;
use postern_workload::{Recipe, Size, Workload, WorkloadError};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// A stand-in fleet for Postern: makes workloads, plays them, and checks what happened.
///
/// Exit codes: 0 done, 1 failed or a promise was broken, 2 wrong usage or bad input.
#[derive(Parser)]
#[command(name = "postern-fleet", version)]
struct Cli {
    /// Prints the result as one JSON object.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes a workload: harrowgate, national, cold, steady, smoke or chaos.
    Generate {
        name: Recipe,
        dir: PathBuf,
        /// Multiplies the fleet and its traffic, and the length of chaos.
        #[arg(long, default_value_t = 1.0)]
        scale: f64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Bundles a second, in place of the rate that the scale gives.
        #[arg(long)]
        rate: Option<f64>,
        /// The length of chaos, steady or the reconnects of cold, such as 5m.
        #[arg(long, value_parser = parse_duration)]
        length: Option<Duration>,
        /// For all but smoke and chaos, in place of the number that the scale gives.
        #[arg(long)]
        relays_per_zone: Option<usize>,
        /// The bundles that wait in harrowgate or national, in place of the number that the scale gives.
        #[arg(long)]
        backlog: Option<usize>,
    },
    /// Plays a workload on a new cluster, or on one that runs already, and checks the history.
    Run(Box<RunArgs>),
    /// Checks a history, which is a file or a folder, against the promises.
    Check {
        history: PathBuf,
        #[command(flatten)]
        allowances: Allowances,
    },
    /// Splits a history by recipient, into parts that can each be checked alone.
    Split {
        /// A folder. The folders of several shares may be split apart, and their parts put together.
        history: PathBuf,
        #[arg(long)]
        parts: NonZeroU8,
        /// A new folder, for the parts 0/, 1/ and so on.
        #[arg(long)]
        into: PathBuf,
    },
    /// Searches a node's folder for the payloads' marker, and adds the result to a history.
    Search {
        dir: PathBuf,
        /// A new file in the history's folder, such as history/search-node7.jsonl.
        #[arg(long)]
        into: PathBuf,
    },
    /// Keeps all but the newest part of a node's data out of the page cache, until it is ended.
    TrimCache {
        dir: PathBuf,
        /// The share of its bytes that may stay.
        #[arg(long, default_value_t = 0.2)]
        share: f64,
    },
    /// Plays devices for a run, which starts it.
    #[command(hide = true)]
    Worker,
}

#[derive(Args)]
struct RunArgs {
    workload: PathBuf,
    /// The folder for history/, report.json and the cluster.
    #[arg(long)]
    out: PathBuf,
    /// Another folder for the history, such as one that is not on the nodes' disk.
    #[arg(long)]
    history: Option<PathBuf>,
    /// The postern program [default: the one beside this program].
    #[arg(long, conflicts_with = "admin")]
    postern: Option<PathBuf>,
    /// Drives the running cluster of this admin.toml. Faults on its nodes are skipped.
    #[arg(long)]
    admin: Option<PathBuf>,
    /// Plays only share I of N of the devices, counting from 0. If N is a multiple of 3, shares take the zones in turn.
    #[arg(long, value_name = "I/N", requires_all = ["admin", "meet"])]
    share: Option<Share>,
    /// Where share 0 listens and the others connect, to keep in step.
    #[arg(long, value_name = "HOST:PORT", requires = "share")]
    meet: Option<String>,
    /// Delays what nodes and phones send between the first and second zone, the second and third, and the third and first.
    #[arg(long, value_name = "TIME", num_args = 3, value_parser = parse_duration, conflicts_with = "admin")]
    round_trips: Option<Vec<Duration>>,
    /// Restart each sender's application after this many bundles, as a phone would.
    #[arg(long, value_name = "BUNDLES")]
    restart_after: Option<NonZeroU32>,
    /// Give each device the SQLite store of a real phone, in place of one in memory.
    #[arg(long)]
    sqlite: bool,
    /// End where this phase would start, with figures but no check of the history.
    #[arg(long, value_name = "PHASE")]
    stop_before: Option<String>,
    /// Begin each of these phases only after a line of standard input, to keep step with faults from outside.
    #[arg(long, value_name = "PHASES", value_delimiter = ',', requires = "admin")]
    cued: Vec<String>,
    /// How the fault `pause` stops a node. The cgroup freezers need root.
    #[arg(long, value_enum, default_value_t, conflicts_with = "admin")]
    pause_by: PauseBy,
    /// Threads that play devices [default: up to three quarters of the cores].
    #[arg(long)]
    threads: Option<usize>,
    /// For the repair, and again for the settling, that end the run.
    #[arg(long, value_parser = parse_duration, default_value = "3m")]
    final_timeout: Duration,
    /// Keeps the nodes' data after a run that passed.
    #[arg(long)]
    keep_data: bool,
    #[command(flatten)]
    allowances: Allowances,
}

#[derive(Clone, Copy, Default, ValueEnum)]
enum PauseBy {
    #[default]
    Signal,
    CgroupV1,
    CgroupV2,
}

impl PauseBy {
    fn freezer(self) -> Option<Freezer> {
        match self {
            Self::Signal => None,
            Self::CgroupV1 => Some(Freezer::CgroupV1),
            Self::CgroupV2 => Some(Freezer::CgroupV2),
        }
    }
}

#[derive(Args)]
struct Allowances {
    /// How far the clocks of the drivers' and the authority's machines may be apart, such as 5ms.
    #[arg(long, value_parser = parse_duration)]
    clock_error: Option<Duration>,
    /// How long bytes may take from a relay's host to a driver's.
    #[arg(long, value_parser = parse_duration)]
    transit: Option<Duration>,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    match execute(cli.command) {
        Ok(None) => ExitCode::SUCCESS,
        Ok(Some(Answer { passed, text, json })) => {
            // The exit code says it too, so a closed pipe is no failure.
            let _ = writeln!(std::io::stdout(), "{}", if cli.json { json.to_string() } else { text });
            if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Err(error) => {
            eprintln!("postern-fleet: {error:#}");
            if cli.json {
                let _ = writeln!(std::io::stdout(), "{}", json!({"error": format!("{error:#}")}));
            }
            ExitCode::from(if error.is::<WorkloadError>() || error.is::<postern_history::ReadError>() {
                2
            } else {
                1
            })
        }
    }
}

struct Answer {
    passed: bool,
    text: String,
    json: serde_json::Value,
}

fn execute(command: Command) -> Result<Option<Answer>> {
    Ok(Some(match command {
        Command::Generate { name, dir, scale, seed, rate, length, relays_per_zone, backlog } => {
            let size = Size { scale, rate, length, relays_per_zone, backlog };
            let workload = postern_workload::generate(name, &dir, size, seed)?;
            let (devices, grants) = (workload.devices.len(), workload.grants.len());
            let text = format!("wrote {}: {devices} devices, {grants} grants", dir.display());
            Answer {
                passed: true,
                text,
                json: json!({"dir": dir.to_string_lossy(), "devices": devices, "grants": grants}),
            }
        }
        Command::Run(args) => {
            let workload = Workload::open(&args.workload)?;
            let report = Run::start(&workload, args.into_options()?)?.finish()?.report;
            Answer { passed: report.passed, text: report.to_string(), json: serde_json::to_value(&report)? }
        }
        Command::Check { history, allowances } => {
            let report = postern_history::check_folder(&history, &allowances.into_options())?;
            let mut json = serde_json::to_value(&report)?;
            json["passed"] = report.passed().into();
            Answer { passed: report.passed(), text: report.to_string(), json }
        }
        Command::Split { history, parts, into } => {
            let lines = postern_fleet::split_history(&history, parts, &into)?;
            let text = format!("split {lines} lines into {parts} parts in {}", into.display());
            Answer { passed: true, text, json: json!({"lines": lines, "parts": parts}) }
        }
        Command::Search { dir, into } => {
            let (bytes, found) = postern_fleet::search_into(&dir, &into)?;
            let text = format!("searched {bytes} bytes; files with plaintext: {found:?}");
            Answer { passed: found.is_empty(), text, json: json!({"bytes": bytes, "found": found}) }
        }
        Command::TrimCache { dir, share } => loop {
            postern_fleet::trim_cache(&dir, share)?;
            std::thread::sleep(TRIM_INTERVAL);
        },
        Command::Worker => return postern_fleet::serve_as_worker().map(|()| None),
    }))
}

impl RunArgs {
    fn into_options(self) -> Result<Options> {
        let this = std::env::current_exe().context("finding this program")?;
        let stage = match self.admin {
            Some(admin) => {
                Stage::Running { admin, share: self.share.unwrap_or(Share::WHOLE), meet: self.meet }
            }
            None => Stage::Own { program: self.postern.unwrap_or_else(|| this.with_file_name("postern")) },
        };
        Ok(Options {
            round_trips: self.round_trips.and_then(|times| times.try_into().ok()),
            history: self.history,
            restart_after: self.restart_after,
            sqlite: self.sqlite,
            stop_before: self.stop_before,
            cued: self.cued,
            freezer: self.pause_by.freezer(),
            threads: self.threads,
            worker_program: Some(this),
            final_timeout: self.final_timeout,
            check: self.allowances.into_options(),
            keep_data: self.keep_data,
            verbose: true,
            ..Options::on(self.out, stage)
        })
    }
}

impl Allowances {
    fn into_options(self) -> postern_history::Options {
        let (clock_error, transit) = (self.clock_error.unwrap_or_default(), self.transit.unwrap_or_default());
        postern_history::Options { clock_error, transit, ..Default::default() }
    }
}
