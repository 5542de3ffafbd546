//! The process that is the relay: one thread with the logic and every socket, worker threads that pack and write for
//! it, and threads for the disk and for public-key work that share no socket.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use postern_monitor::Monitor;
use postern_mounts::Site;
use postern_net::{Certificate, Helpers, Reactor, Workers};
use postern_relay::{Identity, Relay};
use postern_store::{Disk, FileDisk, ThreadHooks, WitnessFile};
use postern_wire::{BootTime, Entropy, Service, Time};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::checker::ThreadedChecker;
use crate::dead_man::{Deadline, FreezerWatch};
use crate::disk_watch::{self, DiskWatch};
use crate::encoders::ThreadedEncoders;
use crate::folder::Folder;
use crate::memory::SmallPages;
use crate::webhook::Webhook;
use crate::{memory, metrics, supervisor};

const METRICS_INTERVAL: Duration = Duration::from_millis(500);
const PORT_WAIT: Duration = Duration::from_secs(30);
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a relay that stops waits for the leader to take its lease back, and for its disk.
const HAND_BACK_TIME_MAX: Duration = Duration::from_secs(1);
/// They keep up with all the handshakes that one serving thread can use.
const HELPERS_MAX: usize = 3;
/// The serving thread, which is one of them, cannot keep more busy.
const WORKERS_MAX: usize = 8;

/// Runs until SIGTERM or SIGINT.
pub(crate) fn run(dir: &Path, Folder { config, key, identity }: Folder) -> Result<()> {
    let mount = Site { dir, data: &config.data }.await_mount()?;
    // Until the first socket is opened, a thread can take a copy of the descriptor table for itself.
    let mut reactor = Reactor::new(&key, config.routes)?;
    reactor.isolate_look_ups().context("the fence needs the system call `unshare`")?;
    if let Some(files) = config.wss {
        reactor.accept_wss(Certificate::watch(files, keep_clear_of_sockets)?);
    }
    let waker = reactor.waker();
    let hooks = ThreadHooks { start: keep_clear_of_sockets, tidy: memory::give_back };
    let mut disk = FileDisk::open(&config.data, hooks, Arc::new(move || waker.wake()))?;
    let small_pages = SmallPages.unless_large(0, disk.list()?.iter().map(|(_, bytes)| bytes).sum());
    let note = disk_watch::read_note(dir)?;
    note.iter().for_each(|note| disk.set_opening(note.mark));
    let disk_watch = DiskWatch::start(dir.into(), config.data, mount, keep_clear_of_sockets)?;
    let cores = std::thread::available_parallelism()?.get();
    let spare_cores = config.workers.map_or(cores.min(WORKERS_MAX), |workers| workers.get().into()) - 1;
    let helpers = Helpers::start(spare_cores.clamp(1, HELPERS_MAX), keep_clear_of_sockets, &reactor.waker())?;
    reactor.shake_hands_on(&helpers);

    let waker = reactor.waker();
    let webhook = config.wake_url.map(|url| Webhook::start(url, keep_clear_of_sockets, move || waker.wake()));
    let webhook = webhook.transpose()?;

    await_ports([config.metrics, config.listen]);
    match WitnessFile::open(&memory_folder(), &identity.id.to_string()) {
        Ok(witness) => disk.set_witness(witness),
        Err(error) => tracing::warn!(%error, "with no file in memory, every restart counts as a reboot"),
    }
    // The shutter must know its port before anyone can connect.
    let listen = match config.listen.port() {
        0 => TcpListener::bind(config.listen)?.local_addr()?,
        _ => config.listen,
    };
    let (deadline, freezer_watch) =
        Deadline::new(identity.id, listen, config.allow_weak_fence, &mut reactor)?;
    // After the shutter, or a scrape could leave a lower descriptor free for a phone, which would outlast the shutter.
    let monitor = Monitor::serve(config.metrics)?;
    let store = postern_store::Config {
        disk_bytes_max: config.disk_bytes_max.unwrap_or(u64::MAX),
        ..Default::default()
    };
    let id = identity.id;
    let mut relay = Relay::open(
        Identity { port: config.listen.port(), ..identity },
        Box::new(disk),
        store,
        Box::new(deadline),
        Box::new(ThreadedChecker { errands: helpers.errands(), key }),
        Entropy::from_os(),
        BootTime::now(),
    )?;
    check(&relay)?;
    note.into_iter().for_each(|note| relay.recall_disk(note));
    share_work(spare_cores, &mut reactor, &mut relay);

    let address =
        reactor.listen(listen, &[Service::Device, Service::Peer, Service::Detour, Service::Admin])?;
    tracing::info!(relay = %id, %address, metrics = %monitor.address(), "listening");
    supervisor::announce_serving()?;
    serve(reactor, &mut relay, webhook, freezer_watch, disk_watch, small_pages, &monitor)
}

fn share_work(threads: usize, reactor: &mut Reactor, relay: &mut Relay) {
    match (threads > 0).then(|| Workers::start(threads, &reactor.waker())) {
        Some(Ok(workers)) => {
            reactor.write_on(&workers);
            relay.encode_on(Box::new(ThreadedEncoders(workers.errands())));
        }
        Some(Err(error)) => tracing::warn!(%error, "without worker threads, one core does all the serving"),
        None => {}
    }
}

/// The first is where systemd keeps a unit's files in memory.
fn memory_folder() -> PathBuf {
    let folders = std::env::var_os("RUNTIME_DIRECTORY");
    folders.and_then(|folders| std::env::split_paths(&folders).next()).unwrap_or_else(|| "/dev/shm".into())
}

/// The folder's lock is this process's, but a predecessor that was killed can hold its ports for longer on a busy
/// host. If they are still taken afterwards, binding them says so.
fn await_ports(addresses: [SocketAddr; 2]) {
    let deadline = Instant::now() + PORT_WAIT;
    let is_taken =
        |address| TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    for address in addresses.into_iter().filter(|address| is_taken(*address)) {
        tracing::warn!(%address, "waiting for a port that another process holds");
        while is_taken(address) && Instant::now() < deadline {
            std::thread::sleep(PORT_RETRY_INTERVAL);
        }
    }
}

/// Owns the reactor, so that on any way out the sockets are reset before the relay is dropped, which
/// disarms the timer and waits for the disk.
fn serve(
    mut reactor: Reactor,
    relay: &mut Relay,
    mut webhook: Option<Webhook>,
    freezer_watch: Option<FreezerWatch>,
    mut disk_watch: DiskWatch,
    mut small_pages: Option<SmallPages>,
    monitor: &Monitor,
) -> Result<()> {
    let must_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, must_stop.clone())?;
    }
    let started = BootTime::now();
    let (mut due, mut metrics_due, mut longest_turn) = (started, started, metrics::LongestTurn::default());
    while !must_stop.load(Ordering::Relaxed) {
        relay.read_wall_clock(Time::wall_clock(), BootTime::now());
        due = reactor.turn(relay, due.min(metrics_due))?;
        check(relay)?;
        relay.disk_note().into_iter().for_each(|note| disk_watch.keep(note));
        relay.known_nodes().into_iter().for_each(|nodes| disk_watch.keep_nodes(nodes));
        small_pages = small_pages.and_then(|pages| pages.unless_large(relay.grants(), 0));
        let now = BootTime::now();
        webhook.iter_mut().for_each(|webhook| webhook.serve(relay, now));
        if now >= metrics_due {
            let fault = reactor.certificate().and_then(|it| it.fault(relay.address()));
            relay.set_certificate_fault(fault);
            monitor.publish(metrics::snapshot(relay, &reactor, &longest_turn, started, now));
            metrics_due = now + METRICS_INTERVAL;
            memory::give_back();
            freezer_watch.iter().try_for_each(FreezerWatch::check)?;
        }
        longest_turn.note(reactor.turn_began(), BootTime::now());
    }
    tracing::info!("stopping");
    relay.stop(&mut reactor, BootTime::now());
    let give_up_at = BootTime::now() + HAND_BACK_TIME_MAX;
    while !relay.has_stopped() && BootTime::now() < give_up_at {
        due = reactor.turn(relay, due.min(give_up_at))?;
        check(relay)?;
    }
    Ok(())
}

fn check(relay: &Relay) -> Result<()> {
    relay.failure().map_or(Ok(()), |failure| bail!("the relay cannot go on: {failure}"))
}

fn keep_clear_of_sockets() {
    if let Err(error) = postern_sys::unshare_descriptors() {
        tracing::error!(%error, "a thread cannot have a descriptor table of its own");
        std::process::exit(1);
    }
}
