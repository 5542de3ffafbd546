//! All the shards of one driver, and which of them plays which device.

use std::collections::HashMap;
use std::io::BufReader;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use postern_workload::{Target, Workload};

use crate::order::{Brief, Goal, Habits, Invited, Note, Order, Slot};
use crate::report::Figures;
use crate::worker::Mailbox;
use crate::{Options, lock, message};

/// A device may have a link to each custodian, and a process may have only 20,000 open files.
const PROCESS_DEVICES_MAX: usize = 4_000;
const BATCH_ORDERS_MAX: usize = 256;

pub(crate) struct Crew {
    /// For each of the workload's devices, its place among this share's.
    places: Vec<Option<usize>>,
    batches: Vec<Mutex<Vec<Order>>>,
    route: Route,
    notes: Mutex<Notes>,
}

enum Route {
    Threads(Vec<Mailbox>),
    /// Shard `s` lives in process `s % len`.
    Processes(Vec<Mutex<Child>>),
}

struct Notes {
    incoming: Receiver<Note>,
    token: u64,
}

impl Crew {
    /// `devices` are this share's, in the workload's order.
    pub(crate) fn start(
        options: &Options,
        workload: &Workload,
        track_delivery: bool,
        relays: &[(String, String)],
        devices: Vec<Invited>,
    ) -> Result<Self> {
        let share = options.share();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let processes = devices.len().div_ceil(PROCESS_DEVICES_MAX).max(1);
        let threads =
            options.threads.unwrap_or((cores * 3 / 4).min(devices.len().div_ceil(50))).max(processes);
        let brief = |shard| Brief {
            history_file: options.history_dir().join(format!("devices-{}-{shard}.jsonl", share.index)),
            relays: relays.into(),
            round_trips: round_trips_to(relays, options, workload),
            habits: Habits { track_delivery, restart_after: options.restart_after },
            homes: options.sqlite.then(|| options.homes_dir().join(format!("{}-{shard}", share.index))),
            devices: devices.iter().skip(shard).step_by(threads).cloned().collect(),
        };
        let (notes, incoming) = mpsc::channel();
        // For shards that run in this process, and for the proxies between nodes.
        postern_net::grow_descriptor_table();
        let route = match &options.worker_program {
            None => Route::Threads(
                (0..threads)
                    .map(|shard| Mailbox::spawn(brief(shard), notes.clone()))
                    .collect::<Result<_>>()?,
            ),
            Some(program) => {
                let spawn = |first| {
                    let briefs: Vec<_> = (first..threads).step_by(processes).map(brief).collect();
                    spawn_worker(Command::new(program).arg("worker"), &briefs, notes.clone()).map(Mutex::new)
                };
                Route::Processes((0..processes).map(spawn).collect::<Result<_>>()?)
            }
        };
        let batches = (0..threads).map(|_| Mutex::default()).collect();
        let mut places = vec![None; workload.devices.len()];
        for (place, index) in devices.iter().filter_map(|it| workload.index_of(&it.name)).enumerate() {
            places[index as usize] = Some(place);
        }
        Ok(Self { places, batches, route, notes: Mutex::new(Notes { incoming, token: 0 }) })
    }

    pub(crate) fn worker_pids(&self) -> Vec<u32> {
        match &self.route {
            Route::Threads(_) => vec![],
            Route::Processes(children) => children.iter().map(|child| lock(child).id()).collect(),
        }
    }

    /// Does nothing for another share's device. The order leaves with the next flush at the latest.
    pub(crate) fn tell(&self, device: u32, order: impl FnOnce(Slot) -> Order) {
        if let Some(own) = self.places[device as usize] {
            let shard = own % self.batches.len();
            let mut batch = lock(&self.batches[shard]);
            batch.push(order((own / self.batches.len()) as Slot));
            if batch.len() >= BATCH_ORDERS_MAX {
                self.post(shard, &mut batch);
            }
        }
    }

    pub(crate) fn tell_all(&self, order: impl Fn() -> Order) {
        self.batches.iter().for_each(|batch| lock(batch).push(order()));
        self.flush();
    }

    pub(crate) fn flush(&self) {
        self.batches.iter().enumerate().for_each(|(shard, batch)| self.post(shard, &mut lock(batch)));
    }

    /// Returns `None` once the goal is reached, or at the deadline some of the devices in its way.
    pub(crate) fn reach(&self, goal: Goal, deadline: Option<Instant>) -> Result<Option<Vec<String>>> {
        match self.ask(goal, deadline)? {
            Some(_) => Ok(None),
            None => self.ask(Goal::Abandon, None),
        }
    }

    pub(crate) fn finish(&self) -> Result<Figures> {
        self.tell_all(|| Order::Finish);
        let (notes, mut total, mut missing) = (lock(&self.notes), Figures::default(), self.batches.len());
        while missing > 0 {
            if let Some(Note::Figures(figures)) = notes.next(Duration::MAX)? {
                total.absorb(figures);
                missing -= 1;
            }
        }
        Ok(total)
    }

    /// Fails if a shard has.
    pub(crate) fn check(&self) -> Result<()> {
        lock(&self.notes).next(Duration::ZERO).map(drop)
    }

    fn ask(&self, goal: Goal, deadline: Option<Instant>) -> Result<Option<Vec<String>>> {
        let mut notes = lock(&self.notes);
        notes.token += 1;
        self.tell_all(|| Order::Await { token: notes.token, goal });
        let (mut all, mut missing) = (Vec::new(), self.batches.len());
        while missing > 0 {
            match notes
                .next(deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now())))?
            {
                Some(Note::Reached { token, stragglers }) if token == notes.token => {
                    all.extend(stragglers);
                    missing -= 1;
                }
                Some(Note::Orphans(files)) => self.tell_all(|| Order::Orphans(files.clone())),
                Some(_) => {}
                None => return Ok(None),
            }
        }
        Ok(Some(all))
    }

    fn post(&self, shard: usize, batch: &mut Vec<Order>) {
        match &self.route {
            _ if batch.is_empty() => {}
            Route::Threads(shards) => shards[shard].post(std::mem::take(batch)),
            Route::Processes(children) => {
                let mut child = lock(&children[shard % children.len()]);
                let input = child.stdin.as_mut().expect("it was piped");
                // If the worker is gone, the thread that reads its notes says so.
                let _ = message::write(input, &(shard / children.len(), std::mem::take(batch)));
            }
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        if let Route::Processes(children) = &self.route {
            for child in children {
                let mut child = lock(child);
                let _ = child.kill().and_then(|()| child.wait());
            }
        }
    }
}

impl Notes {
    fn next(&self, patience: Duration) -> Result<Option<Note>> {
        match self.incoming.recv_timeout(patience) {
            Ok(Note::Failed(problem)) => bail!(problem),
            Ok(note) => Ok(Some(note)),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => bail!("the shards have ended"),
        }
    }
}

/// A phone is as far from a relay as its zone is.
fn round_trips_to(
    relays: &[(String, String)],
    options: &Options,
    workload: &Workload,
) -> HashMap<String, HashMap<String, Duration>> {
    let mut by_zone = HashMap::<String, HashMap<_, _>>::new();
    for ([one, other], round_trip) in options.zones_apart(&workload.layout) {
        for (here, there) in [(one, other), (other, one)] {
            let is_there =
                |name: &str| matches!(name.parse(), Ok(Target::Relay { zone, .. }) if zone == there);
            let far = relays.iter().filter(|(_, name)| is_there(name));
            by_zone
                .entry(here.into())
                .or_default()
                .extend(far.map(|(address, _)| (address.clone(), round_trip)));
        }
    }
    by_zone
}

fn spawn_worker(command: &mut Command, briefs: &[Brief], notes: Sender<Note>) -> Result<Child> {
    // A workspace build gives this program the relays' allocator options. Gigabytes of devices need huge pages.
    command.env("MIMALLOC_ALLOW_THP", "1");
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("starting a worker")?;
    message::write(child.stdin.as_mut().expect("it was piped"), &briefs)?;
    let mut output = BufReader::new(child.stdout.take().expect("it was piped"));
    std::thread::spawn(move || {
        while let Ok(Some(note)) = message::read(&mut output) {
            let _ = notes.send(note);
        }
        let _ = notes.send(Note::Failed("a worker process ended early".into()));
    });
    Ok(child)
}
