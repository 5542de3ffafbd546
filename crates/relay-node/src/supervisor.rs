//! Keeps one worker running. A worker that is to stop gets a moment to hand its lease back, and is then
//! killed: it has nothing to save, and a kill resets its sockets.

use std::io::{self, Read, Write};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{self, Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::log_pipe::LogPipe;

/// Set for a worker, to its supervisor's process id.
const WORKER_VARIABLE: &str = "POSTERN_RELAY_WORKER";
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// A worker that lived this long was not failing in a loop.
const STEADY_AFTER: Duration = Duration::from_secs(5);
/// How long the first worker's start is tried again: a relay that was just killed may still hold the
/// port and the data folder.
const FIRST_START_TIME_MAX: Duration = Duration::from_secs(3);
const STOP_TIME_MAX: Duration = Duration::from_millis(1_500);
/// A killed worker lingers while one of its threads is stuck on the disk.
const EXIT_TIME_MAX: Duration = Duration::from_secs(5);

/// Whether this process is a worker. If so, it will from now on die with its supervisor.
pub(crate) fn bind_to_supervisor() -> Result<bool> {
    let Ok(supervisor) = env::var(WORKER_VARIABLE) else { return Ok(false) };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(supervisor == parent_id().to_string(), "the supervisor has gone");
    rustix::thread::set_name(c"postern-worker")?;
    Ok(true)
}

/// For the worker: tells the supervisor that a failure from now on is no mistake in the setup.
pub(crate) fn announce_serving() -> io::Result<()> {
    io::stdout().write_all(&[0]).and_then(|()| io::stdout().flush())
}

pub(crate) fn run() -> Result<()> {
    let log = LogPipe::open()?;
    let outcome = supervise(&log, &watch_signals()?);
    log.finish();
    outcome
}

fn supervise(log: &LogPipe, signals: &Receiver<i32>) -> Result<()> {
    let (began, mut pause, mut has_served) = (Instant::now(), PAUSE_MIN, false);
    loop {
        let started = Instant::now();
        let mut worker = spawn(log).context("cannot start the relay's worker")?;
        let status = loop {
            if signals.recv()? != SIGCHLD {
                return stop(worker, signals);
            }
            if let Some(status) = worker.try_wait()? {
                break status;
            }
        };
        has_served |= announced_serving(&mut worker);
        let setup_is_wrong = !has_served && status.code().is_some() && began.elapsed() > FIRST_START_TIME_MAX;
        ensure!(!setup_is_wrong, "the relay could not start; the lines above say why");
        pause = if started.elapsed() > STEADY_AFTER { PAUSE_MIN } else { (pause * 2).min(PAUSE_MAX) };
        if signals.recv_timeout(pause).is_ok_and(|signal| signal != SIGCHLD) {
            return Ok(());
        }
        // Through the pipe, so that a stuck log cannot hold up the restart.
        writeln!(log.writer()?, "the worker ended ({status}); starting it again")?;
    }
}

fn spawn(log: &LogPipe) -> io::Result<Child> {
    let mut arguments = env::args_os();
    // This very program, even if an upgrade has replaced its file.
    crate::memory::prepare(&mut Command::new("/proc/self/exe"))
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env(WORKER_VARIABLE, process::id().to_string())
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log.writer()?)
        .spawn()
}

fn announced_serving(ended: &mut Child) -> bool {
    let mut output = Vec::new();
    ended.stdout.take().is_some_and(|mut pipe| pipe.read_to_end(&mut output).is_ok() && output.contains(&0))
}

/// Waits for the worker, so that the port and the data folder are free once the supervisor has gone.
fn stop(mut worker: Child, signals: &Receiver<i32>) -> Result<()> {
    kill_process(Pid::from_child(&worker), Signal::TERM)?;
    let began = Instant::now();
    while worker.try_wait()?.is_none()
        && signals.recv_timeout(STOP_TIME_MAX.saturating_sub(began.elapsed())).is_ok()
    {}
    worker.kill()?;
    while worker.try_wait()?.is_none() {
        signals.recv_timeout(EXIT_TIME_MAX).context("the worker is killed, but stuck on its disk")?;
    }
    Ok(())
}

fn watch_signals() -> io::Result<Receiver<i32>> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGCHLD])?;
    let (sender, receiver) = channel();
    let forward = move || signals.forever().try_for_each(|signal| sender.send(signal));
    thread::Builder::new().name("signals".into()).spawn(forward)?;
    Ok(receiver)
}
