//! Measures the store on a real disk: `cargo run --release -p postern-store --example throughput -- FOLDER`.
//! It needs 2 GB there.

use std::collections::{HashSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use postern_store::{Config, Event, FileDisk, Location, Room, Store, Urgency};
use postern_wire::{BootTime, Entropy};
use rustix::time::ClockId;

const LABEL_BYTES: usize = 120;
static RECORD: [u8; 1300] = [7; _];

struct Bench {
    store: Store,
    /// The records that a sweep must move.
    kept: HashSet<Location>,
    moved_bytes: u64,
    answers: usize,
}

impl Bench {
    fn open(folder: &Path, visit: impl FnMut(Location, &[u8])) -> Self {
        let thread = std::thread::current();
        let disk =
            FileDisk::open(folder, postern_store::ThreadHooks::NONE, Arc::new(move || thread.unpark()))
                .expect("a usable folder");
        let (store, _) = Store::open(Box::new(disk), Config::default(), visit).expect("a usable store");
        Self { store, kept: HashSet::new(), moved_bytes: 0, answers: 0 }
    }

    fn turn(&mut self) {
        while let Some(event) = self.store.poll(BootTime::now()) {
            match event {
                Event::Read { record: Some(_), .. } => self.answers += 1,
                Event::Sweep(records) => {
                    for (at, record) in records {
                        if self.kept.remove(&at) {
                            self.kept.insert(self.store.append(LABEL_BYTES, &[&record]));
                            self.store.free(at);
                            self.moved_bytes += record.len() as u64;
                        }
                    }
                }
                other => panic!("{other:?}"),
            }
        }
        self.store.commit();
    }

    fn until(&mut self, done: impl Fn(&Self) -> bool) {
        self.turn();
        while !done(self) {
            std::thread::park_timeout(Duration::from_millis(20));
            self.turn();
        }
    }

    /// Keeps `window` records unsynced. Each is freed `lifetime` records later, but for one in `keep_every`.
    fn append(
        &mut self,
        name: &str,
        records: usize,
        bytes: usize,
        window: usize,
        lifetime: usize,
        keep_every: usize,
    ) {
        let (start, cpu, moved) = (Instant::now(), thread_cpu(), self.moved_bytes);
        let (mut unsynced, mut waits, mut young) = (VecDeque::new(), Vec::new(), VecDeque::new());
        let mut appended = 0;
        while waits.len() < records {
            let now = Instant::now();
            while appended < records && unsynced.len() < window && self.store.room() == Room::Plenty {
                let at = self.store.append(LABEL_BYTES, &[&RECORD[..bytes]]);
                unsynced.push_back((self.store.sync_point(), now));
                appended += 1;
                if appended % keep_every == 0 {
                    _ = self.kept.insert(at)
                } else {
                    young.push_back(at)
                }
                if young.len() > lifetime {
                    self.store.free(young.pop_front().expect("it is not empty"));
                }
            }
            match unsynced.front() {
                Some(&(oldest, _)) => self.until(|bench| bench.store.durable() >= oldest),
                None => self.until(|bench| bench.store.room() == Room::Plenty),
            }
            let now = Instant::now();
            while let Some((_, since)) =
                unsynced.pop_front_if(|(sync_point, _)| *sync_point <= self.store.durable())
            {
                waits.push(now - since);
            }
        }
        let (seconds, cpu) = (start.elapsed().as_secs_f64(), (thread_cpu() - cpu) / records as u32);
        young.into_iter().for_each(|at| self.store.free(at));
        waits.sort();
        println!(
            "{name}, {bytes} B, {window} unsynced: {:.0} records/s, durable in {:.2?} (p50) and {:.2?} (p99), \
             {cpu:.2?} of the caller's CPU each, {} MB moved",
            records as f64 / seconds,
            waits[records / 2],
            waits[records * 99 / 100],
            (self.moved_bytes - moved) >> 20,
        );
    }

    fn read(&mut self, name: &str, locations: &[Location]) {
        let start = Instant::now();
        for group in locations.chunks(256) {
            let waiting =
                group.iter().filter(|&&at| self.store.read(at, 0, Urgency::Drain).is_none()).count();
            self.answers = 0;
            self.until(|bench| bench.answers == waiting);
        }
        println!("{name}: {:.0} records/s", locations.len() as f64 / start.elapsed().as_secs_f64());
    }
}

fn thread_cpu() -> Duration {
    rustix::time::clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn evict(folder: &Path) -> std::io::Result<()> {
    for entry in folder.read_dir()? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn main() -> std::io::Result<()> {
    let folder = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or(".".into()))?;
    let folder = folder.path();
    let mut bench = Bench::open(folder, |_, _| {});
    bench.append("new store", 5_000, 1000, 1, 1000, usize::MAX);
    bench.append("passing", 1_000_000, 500, 256, 10_000, usize::MAX);
    bench.append("passing", 1_000_000, 1300, 256, 10_000, usize::MAX);
    bench.append("passing", 1_000_000, 1300, 4096, 10_000, usize::MAX);
    bench.append("recycled files", 5_000, 1000, 1, 1000, usize::MAX);
    bench.append("staying", 1_000_000, 1300, 4096, 0, 1);
    drop(bench);

    let mut held = Vec::new();
    for cache in ["warm", "cold"] {
        held.clear();
        let start = Instant::now();
        let bench = Bench::open(folder, |at, _| held.push(at));
        println!("open, {cache}, {} records: {:.2?}", held.len(), start.elapsed());
        drop(bench);
        evict(folder)?;
    }

    let mut bench = Bench::open(folder, |_, _| {});
    let mut dice = Entropy::from_seed(1);
    let scattered: Vec<_> = (0..20_000).map(|_| held[dice.below(800_000) as usize]).collect();
    bench.read("cold reads, scattered", &scattered);
    bench.read("warm reads, scattered", &scattered);
    bench.read("cold reads, in order", &held[800_000..]);

    let (start, before) = (Instant::now(), bench.store.disk_bytes());
    for (number, at) in held.into_iter().enumerate() {
        if number % 10 == 0 { _ = bench.kept.insert(at) } else { bench.store.free(at) }
    }
    bench.until(|bench| bench.store.disk_bytes() < before * 15 / 100);
    println!("nine in ten freed: {} MB shrank to 15% in {:.1?}", before >> 20, start.elapsed());
    Ok(())
}
