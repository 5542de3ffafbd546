//! Times a dispatch server that takes a whole fleet's reports. `bench/README.md` describes it.

mod ledger;
mod phones;
mod server;
mod valkey;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use postern_fleet::Run;
use postern_workload::Event;
use serde_json::{Value, json};

use ledger::Outboxes;
use phones::{HUB, Phones};
use server::{Consumer, Interface, Server, Usage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// With no further report confirmed for this long, the run fails.
const PATIENCE: Duration = Duration::from_secs(60);
/// A step's rate leaves out its beginning, in which the first reports are still on their way.
const RAMP_SECONDS: usize = 2;

/// Prints a line of JSON for each step, and fails unless every consumer has got every report, once and in order.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000)]
    phones: usize,
    /// A step of live reports for each of these, a second
    #[arg(long, value_delimiter = ',', default_value = "16000,32000", num_args = 0..)]
    rates: Vec<u64>,
    /// Of each such step
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The reports that wait when the server starts again
    #[arg(long, default_value_t = 1_000_000)]
    backlog: u64,
    /// Each takes every step in turn, on the same folder
    #[arg(long, value_delimiter = ',', default_value = "gateway")]
    through: Vec<Interface>,
    /// The gateway's named consumers. A report counts once all that are not stalled have confirmed it
    #[arg(long, default_value_t = 0)]
    consumers: usize,
    /// The last consumer reads nothing during the live steps
    #[arg(long)]
    stall: bool,
    /// During the live steps, each consumer takes no more reports a second
    #[arg(long, default_value_t = 0)]
    pace: u64,
    /// In each live step, the gateway and its consumers are killed so often
    #[arg(long, default_value_t = 0)]
    kills: u64,
    /// A standby takes over in the middle of the first live step
    #[arg(long)]
    standby: bool,
    #[arg(long, default_value_t = 1)]
    relays_per_zone: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where the server's folder goes: on the disk to be measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Where the relays' data and the phones' history go
    #[arg(long, default_value = "/dev/shm")]
    fleet_dir: PathBuf,
    /// The server's `postern` program, if not the one beside this
    #[arg(long)]
    postern: Option<PathBuf>,
    /// One that has the binding
    #[arg(long, default_value = "python3")]
    python: PathBuf,
    /// Records the server with `perf` during each step, into this folder
    #[arg(long)]
    profiles: Option<PathBuf>,
    /// Does the job on Valkey instead, at the most that it takes
    #[arg(long)]
    valkey: bool,
    #[arg(long, hide = true)]
    print_from: Option<PathBuf>,
}

struct Bench<'a> {
    arguments: &'a Arguments,
    phones: Phones,
    server: Server,
    standby: Option<PathBuf>,
    history: PathBuf,
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    if let Some(home) = &arguments.print_from {
        return server::print_reports(home);
    } else if arguments.valkey {
        return valkey::run(arguments);
    }
    let beside = |name| std::env::current_exe().map(|own| own.with_file_name(name));
    let (mut fleet, mut homes) =
        (tempfile::tempdir_in(&arguments.fleet_dir)?, tempfile::tempdir_in(&arguments.dir)?);
    let phones = Phones::new(arguments.phones.max(2), arguments.seed);
    let work = phones.roster(&fleet.path().join("work"), arguments.seed, arguments.relays_per_zone)?;
    let mut options = postern_fleet::Options::new(fleet.path().join("out"), beside("postern")?);
    (options.worker_program, options.verbose) = (Some(beside("postern-fleet")?), true);
    let mut run = Run::start(&work, options)?;
    let names = (0..arguments.consumers).map(|number| Some(format!("consumer-{number}")));
    let server = Server {
        interface: arguments.through[0],
        postern: arguments.postern.clone().map_or_else(|| beside("postern"), Ok)?,
        python: arguments.python.clone(),
        home: homes.path().join("primary"),
        address: postern_cluster::reserve_address()?,
        consumers: names.chain((arguments.consumers == 0).then_some(None)).map(Consumer::named).collect(),
        running: None,
    };
    let mut bench =
        Bench { arguments, phones, server, standby: None, history: fleet.path().join("out/history") };
    bench.enrol(&run.cluster().admin_file())?;
    bench.take_all_steps(&mut run).with_context(|| {
        [&mut fleet, &mut homes].into_iter().for_each(|folder| folder.disable_cleanup(true));
        format!("the run has failed, so {} and {} are kept", fleet.path().display(), homes.path().display())
    })?;
    let repeats = Vec::from_iter(bench.server.consumers.iter().map(|it| it.ledger().repeats));
    println!(
        "{}",
        json!({"passed": true, "reports": bench.phones.sent, "unconfirmed_and_given_again": repeats})
    );
    Ok(())
}

impl Bench<'_> {
    fn enrol(&mut self, admin: &Path) -> Result<()> {
        let Server { postern, home, .. } = &self.server;
        let run = |words: &[&str]| {
            let mut command = Command::new(postern);
            command.env("POSTERN_ADMIN", admin).env("POSTERN_HOME", home).args(["--timeout", "300s"]);
            let output = command.args(words).output()?;
            ensure!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
            Ok(String::from_utf8(output.stdout)?)
        };
        run(&["join", run(&["device", "add", HUB, "--mission", "dispatch", "--zone", "north"])?.trim()])?;
        let grants = home.with_file_name("grants.csv");
        std::fs::write(&grants, self.phones.grants())?;
        run(&["grant", "import", grants.to_str().context("the folder's name is not UTF-8")?])?;
        let began = Instant::now();
        run(&["recv"])?;
        println!("{}", json!({"step": "first start", "seconds": rounded(began.elapsed().as_secs_f64())}));
        if self.arguments.standby {
            run(&["settings", "--failover", "on"])?;
            let standby = self.standby.insert(home.with_file_name("standby"));
            ensure!(Command::new("cp").arg("-a").arg(home).arg(standby).status()?.success(), "cp has failed");
        }
        Ok(())
    }

    fn take_all_steps(&mut self, run: &mut Run) -> Result<()> {
        for &interface in &self.arguments.through {
            self.server.interface = interface;
            self.take_steps(run)?;
        }
        run.play_events([Event::Settle { timeout_s: PATIENCE.as_secs() }])?;
        let sent = Outboxes::read(&self.history)?.sent;
        ensure!(
            sent.values().map(Vec::len).sum::<usize>() as u64 == self.phones.sent,
            "the history lacks reports"
        );
        for consumer in &self.server.consumers {
            ensure!(consumer.ledger().reports == sent, "a consumer has got other reports than were sent");
        }
        Ok(())
    }

    fn take_steps(&mut self, run: &mut Run) -> Result<()> {
        if !self.arguments.rates.is_empty() {
            self.server.start()?;
            run.play_events(self.phones.dial(true).chain([Event::Settle { timeout_s: PATIENCE.as_secs() }]))?;
            for &rate in &self.arguments.rates {
                self.live(run, rate)?;
            }
            self.stop()?;
            run.play_events(self.phones.dial(false))?;
        }
        if self.arguments.backlog > 0 {
            run.play_events(self.phones.backlog(self.arguments.backlog))?;
            let began = Instant::now();
            self.server.start()?;
            self.measure("backlog", Usage::default(), self.arguments.backlog, |bench| {
                bench.require_all(run)?;
                Ok(json!({"reports": bench.arguments.backlog, "seconds": rounded(began.elapsed().as_secs_f64())}))
            })?;
            self.stop()?;
        }
        Ok(())
    }

    /// Once a server that prints has surely confirmed, and the last receipts have left.
    fn stop(&mut self) -> Result<()> {
        sleep(Duration::from_secs(2));
        self.server.kill()
    }

    fn live(&mut self, run: &mut Run, rate: u64) -> Result<()> {
        let Arguments { seconds, pace, stall, .. } = *self.arguments;
        let (events, consumers) = (self.phones.live(rate, seconds), self.server.consumers.clone());
        let hold_back = |is_on: bool| {
            consumers.iter().for_each(|it| it.pace.store(if is_on { pace } else { 0 }, Relaxed));
            consumers.last().iter().for_each(|it| it.is_stalled.store(is_on && stall, Relaxed));
        };
        consumers.iter().for_each(|it| it.ledger().waits = Default::default());
        hold_back(true);
        self.measure(&format!("live-{rate}"), self.server.usage(), rate * seconds, |bench| {
            let (played, counts) = thread::scope(|scope| {
                let watcher = scope.spawn(|| bench.watch(seconds));
                (run.play_events(events), watcher.join().expect("the watcher does not panic"))
            });
            let (counts, ended) = (played.and(counts)?, Instant::now());
            hold_back(false);
            bench.require_all(run)?;
            let each_second = Vec::from_iter(counts.windows(2).map(|pair| pair[1] - pair[0]));
            let steady = &each_second[RAMP_SECONDS.min(each_second.len() - 1)..];
            let [ordinary, urgent] = std::mem::take(&mut consumers[0].ledger().waits).map(percentiles_ms);
            Ok(json!({
                "offered": rate,
                "confirmed_a_second": steady.iter().sum::<u64>() / steady.len() as u64,
                "each_second": each_second,
                "seconds_for_the_rest": rounded(ended.elapsed().as_secs_f64()),
                "wait_ms": ordinary,
                "urgent_wait_ms": urgent,
            }))
        })
    }

    /// Returns the count of confirmed reports at each second, and does the kills meanwhile.
    fn watch(&mut self, seconds: u64) -> Result<Vec<u64>> {
        let (began, mut counts, kills) = (Instant::now(), vec![self.confirmed()], self.arguments.kills);
        for second in 1..=seconds {
            sleep(Duration::from_secs(second).saturating_sub(began.elapsed()));
            counts.push(self.confirmed());
            self.server.check()?;
            if let Some(standby) = self.standby.take_if(|_| second > seconds / 2) {
                self.server.kill()?;
                std::fs::remove_dir_all(std::mem::replace(&mut self.server.home, standby))?;
                self.server.consumers.iter().for_each(|it| it.ledger().turn_to_standby());
                self.server.start()?;
            } else if (1..=kills).any(|kill| kill * seconds / (kills + 1) == second) {
                sleep(Duration::from_millis(rand::random_range(0..900)));
                self.server.kill()?;
                self.server.consumers.iter().for_each(|it| it.is_to_die.store(true, Relaxed));
                self.server.start()?;
            }
        }
        Ok(counts)
    }

    fn confirmed(&self) -> u64 {
        let reading = self.server.consumers.iter().filter(|it| !it.is_stalled.load(Relaxed));
        reading.map(|it| it.ledger().confirmed).min().unwrap_or(0)
    }

    /// Before it fails, it finds out whether relays have accepted the missing reports, and whether those still come.
    fn require_all(&mut self, run: &mut Run) -> Result<()> {
        if self.await_all()? {
            return Ok(());
        }
        let missing = self.phones.sent - self.confirmed();
        self.print_missing(run, "after the wait")?;
        ensure!(!self.await_all()?, "{missing} reports came late");
        self.server.kill()?;
        self.server.start()?;
        ensure!(!self.await_all()?, "{missing} reports came only once the server had restarted");
        self.print_missing(run, "after a restart")?;
        bail!(
            "{} reports have not come. Any that were accepted are lost",
            self.phones.sent - self.confirmed()
        )
    }

    fn print_missing(&self, run: &mut Run, when: &str) -> Result<()> {
        // This writes the history out, and says what the phones with unanswered reports wait for.
        run.play_events([Event::Settle { timeout_s: 1 }])?;
        let outboxes = Outboxes::read(&self.history)?;
        let unqueued = self.phones.sent - outboxes.sent.values().map(Vec::len).sum::<usize>() as u64;
        for consumer in &self.server.consumers {
            let missing = outboxes.missing_from(&consumer.ledger().reports);
            println!(
                "{}",
                json!({"when": when, "consumer": consumer.name, "missing": missing, "unqueued": unqueued})
            );
        }
        Ok(())
    }

    /// Returns false once none has come for too long.
    fn await_all(&mut self) -> Result<bool> {
        let (mut count, mut grown_at) = (0, Instant::now());
        while count < self.phones.sent && grown_at.elapsed() < PATIENCE {
            sleep(Duration::from_millis(10));
            self.server.check()?;
            if std::mem::replace(&mut count, self.confirmed()) < count {
                grown_at = Instant::now();
            }
        }
        Ok(count == self.phones.sent)
    }

    /// Prints a step's figures, with what the server has used since `before`.
    fn measure(
        &mut self,
        name: &str,
        before: Usage,
        reports: u64,
        step: impl FnOnce(&mut Self) -> Result<Value>,
    ) -> Result<()> {
        let (pid, interface) = (self.server.pid(), json!(self.server.interface));
        let record = |(folder, pid): (&PathBuf, u32)| {
            let file = folder.join(format!("{}-{name}.perf", interface.as_str().unwrap_or_default()));
            let mut perf = Command::new("perf");
            perf.args(["record", "-q", "-F499", "-p", &pid.to_string(), "-o"]).arg(file).args(["--", "cat"]);
            perf.stdin(Stdio::piped()).spawn()
        };
        let perf = self.arguments.profiles.as_ref().zip(pid).map(record).transpose()?;
        let (mut figures, after) = (step(self)?, self.server.usage());
        // Waiting closes its input, which ends it.
        perf.map(|mut perf| perf.wait()).transpose()?;
        (figures["step"], figures["through"]) = (name.into(), interface);
        if self.server.pid() == pid {
            figures["cpu_us_each"] =
                rounded((after.cpu_seconds - before.cpu_seconds) * 1e6 / reports as f64).into();
            figures["written_bytes_each"] =
                ((after.written_bytes - before.written_bytes) as u64 / reports).into();
        }
        figures["peak_mb"] = (after.peak_bytes / 1e6).round().into();
        println!("{figures}");
        Ok(())
    }
}

fn percentiles_ms(mut micros: Vec<u64>) -> Value {
    micros.sort_unstable();
    let at = |percent: usize| micros.get(micros.len() * percent / 100).map(|it| it / 1_000);
    json!({"p50": at(50), "p99": at(99)})
}

fn rounded(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
