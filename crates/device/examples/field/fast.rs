//! Measurements on loopback.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postern_device::{Client, Delivery, Event, Options, State};
use postern_faults::Faults;
use postern_wire::limits::PAYLOAD_BYTES_MAX;

use crate::site::{Site, queue, sync, take};

const BACKLOG: usize = 100_000;
const BATCH: usize = 5_000;
const SMALL_BYTES: usize = 256;
const FAULTS: usize = 5;

pub(crate) fn collect(site: &Site, python: &str) -> Result<()> {
    let [sender, ..] = site.team(["sender", "rust", "rust-one-thread", "python"])?;
    for name in ["rust", "rust-one-thread", "python"] {
        queue(&sender, name, BACKLOG, SMALL_BYTES)?;
    }
    sync(&sender, false)?;
    drop(sender);
    let report = |name, seconds: f64| println!("collect, {name}: {:.0} bundles/s", BACKLOG as f64 / seconds);

    let mut one_thread = Options::default();
    one_thread.config.open_threads = 1;
    for (name, options) in [("rust", Options::default()), ("rust-one-thread", one_thread)] {
        let (client, start) = (Client::open(&site.home(name), &options)?, Instant::now());
        client.follow()?;
        take(&client, BACKLOG, SMALL_BYTES)?;
        report(name, start.elapsed().as_secs_f64());
    }
    report("python", run_python(python, include_str!("collect.py"), &site.home("python"))?);
    Ok(())
}

/// From the first call until the last bundle is accepted.
pub(crate) fn send(site: &Site, python: &str) -> Result<()> {
    let [sender, other, _] = site.team(["rust", "python", "sink"])?;
    drop(other);
    let report = |name, seconds: f64| println!("send, {name}: {:.0} bundles/s", BACKLOG as f64 / seconds);
    let start = Instant::now();
    sender.follow()?;
    (0..BACKLOG / BATCH).try_for_each(|_| queue(&sender, "sink", BATCH, SMALL_BYTES))?;
    sync(&sender, false)?;
    report("rust", start.elapsed().as_secs_f64());
    report("python", run_python(python, include_str!("send.py"), &site.home("python"))?);
    Ok(())
}

/// Returns the seconds that the script prints.
fn run_python(python: &str, script: &str, home: &Path) -> Result<f64> {
    let output = Command::new(python).args(["-c", script]).arg(home).arg(BACKLOG.to_string()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().parse()?)
}

pub(crate) fn largest(site: &Site) -> Result<()> {
    const BUNDLES: usize = 8;
    let [sender, recipient] = site.team(["camera", "archive"])?;
    let report = |name, start: Instant| {
        let rate = (BUNDLES * PAYLOAD_BYTES_MAX) as f64 / start.elapsed().as_secs_f64();
        println!("{name}, 16 MiB bundles: {:.0} MB/s", rate / 1e6);
    };
    let start = Instant::now();
    queue(&sender, "archive", BUNDLES, PAYLOAD_BYTES_MAX)?;
    sync(&sender, false)?;
    report("send", start);
    drop(sender);
    let start = Instant::now();
    recipient.follow()?;
    take(&recipient, BUNDLES, PAYLOAD_BYTES_MAX)?;
    report("collect", start);
    Ok(())
}

/// The longest wait between two accepts of a steady sender, while its relay is killed or frozen.
pub(crate) fn failover(site: &Site) -> Result<()> {
    let [sender, _] = site.team(["steady", "sink"])?;
    sender.follow()?;
    for freeze in [false, true] {
        let stalls = (0..FAULTS).map(|_| stall(site, &sender, freeze)).collect::<Result<Vec<_>>>()?;
        println!("stall in accepts, relay {}: {stalls:.0?}", if freeze { "frozen" } else { "killed" });
    }
    Ok(())
}

fn stall(site: &Site, sender: &Client, freeze: bool) -> Result<Duration> {
    let (cluster, done) = (&site.cluster, AtomicBool::new(false));
    let longest_wait = |span| -> Result<Duration> {
        let (start, mut last, mut longest) = (Instant::now(), Instant::now(), Duration::ZERO);
        while start.elapsed() < span {
            if let Some(Event::Delivery(Delivery { state: State::Accepted, .. })) = sender.next_event(span)? {
                longest = longest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
            }
        }
        Ok(longest.max(last.elapsed()))
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) && queue(sender, "sink", 1, SMALL_BYTES).is_ok() {
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        let measure = || {
            // Lets the relay that was hit last become whole again.
            longest_wait(Duration::from_secs(3))?;
            let address = sender.status().relay.context("the sender is connected")?;
            let relay = cluster
                .nodes()
                .into_iter()
                .find(|node| node.address.to_string() == address)
                .context("it is a node")?;
            let watcher = scope.spawn(move || longest_wait(Duration::from_secs(3)));
            std::thread::sleep(Duration::from_millis(200));
            if freeze {
                cluster.pause(&relay.name)?
            } else {
                cluster.kill(&relay.name)?
            }
            let stall = watcher.join().expect("the watcher panicked");
            if freeze {
                cluster.resume(&relay.name)?
            } else {
                cluster.start(&relay.name)?
            }
            stall
        };
        let stall = measure();
        done.store(true, Ordering::Relaxed);
        stall
    })
}
