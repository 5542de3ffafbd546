//! `postern-layouts log|gathered|fjall FOLDER COPIES SECONDS [LIVE_RATE]`: writes an interleaved, uneven backlog
//! over SECONDS, rests a minute, reopens it from a cold cache and drains a fifth of its mailboxes.
//! The store's clock is simulated, so a night takes minutes. fjall works as fast as it can.

mod log;
mod lsm;

use std::path::Path;
use std::time::{Duration, Instant};

use postern_wire::Entropy;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAILBOX_MEAN: u64 = 625;
const EDGES: u64 = 12;
const MISSION_MAILBOXES: u64 = 9;
const ENVELOPE_BYTES: usize = 300;
const LABEL_BYTES: usize = 124;
const DRAINS: u64 = 333;
/// The edge of a mission's shared bodies.
const ORDERS: u8 = u8::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    /// A mailbox, or a mission.
    group: u32,
    edge: u8,
    seq: u32,
}

impl Key {
    fn bytes(self) -> [u8; 9] {
        let mut bytes = [self.edge; 9];
        bytes[..4].copy_from_slice(&self.group.to_be_bytes());
        bytes[5..].copy_from_slice(&self.seq.to_be_bytes());
        bytes
    }

    fn parse(bytes: &[u8]) -> Self {
        let number = |at: usize| u32::from_be_bytes(bytes[at..at + 4].try_into().unwrap());
        Self { group: number(0), edge: bytes[4], seq: number(5) }
    }
}

trait Layout {
    fn put(&mut self, key: Key, record: &[u8]);
    /// A record that is collected at once.
    fn pass_through(&mut self, record: &[u8]);
    /// Makes all durable, and lets `time` go by.
    fn pass(&mut self, time: Duration);
    /// Returns the records in the mailbox.
    fn drain(&mut self, mailbox: u32, mission: u32) -> u64;
}

fn open(kind: &str, folder: &Path) -> Box<dyn Layout> {
    match kind {
        "fjall" => Box::new(lsm::Lsm::open(folder)),
        _ => Box::new(log::Log::open(folder, kind == "gathered")),
    }
}

fn field(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(file).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Of the whole machine, which must be idle otherwise.
fn device_reads() -> f64 {
    let reads = |disk: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(disk.path().join("stat"))
            .ok()
            .filter(|_| disk.path().join("device").exists())?;
        stat.split_whitespace().next()?.parse::<f64>().ok()
    };
    std::fs::read_dir("/sys/block").unwrap().flatten().filter_map(reads).sum()
}

/// Returns the folder's size.
fn uncache(folder: &Path) -> u64 {
    let drop_pages = |entry: std::fs::DirEntry| {
        let Ok(file) = std::fs::File::open(entry.path()) else { return 0 };
        if entry.path().is_dir() {
            return uncache(&entry.path());
        }
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        file.metadata().unwrap().len()
    };
    folder.read_dir().unwrap().flatten().map(drop_pages).sum()
}

/// Returns the bytes of the records.
fn fill(layout: &mut dyn Layout, copies: u64, seconds: u64, live_rate: u64) -> u64 {
    let (dice, mailboxes) = (&mut Entropy::from_seed(1), copies / MAILBOX_MEAN);
    let mut record: Vec<u8> = (0..2048).map(|_| dice.number() as u8).collect();
    let mut seqs = std::collections::BTreeMap::new();
    let (mut total, mut written, turns) = (0, 0, (seconds * 20).min(40_000));
    for turn in 1..=turns {
        let mut put = |group: u64, edge: u8, bytes: usize| {
            let seq = seqs.entry((group, edge)).and_modify(|seq| *seq += 1).or_insert(0);
            let key = Key { group: group as u32, edge, seq: *seq };
            record[..9].copy_from_slice(&key.bytes());
            layout.put(key, &record[..bytes]);
            total += bytes as u64;
        };
        while written < copies * turn / turns {
            let body = if dice.below(2) == 0 { 1024 } else { 40 + dice.below(400) as usize };
            // Three copies in ten are orders. The others follow Zipf's law with an exponent of a half.
            if dice.below(220) < 10 {
                let mission = dice.below(mailboxes / MISSION_MAILBOXES);
                put(mailboxes + mission, ORDERS, body);
                (0..MISSION_MAILBOXES)
                    .for_each(|member| put(mission * MISSION_MAILBOXES + member, 0, ENVELOPE_BYTES));
                written += MISSION_MAILBOXES;
            } else {
                let rank = (dice.below(1 << 20).pow(2) * mailboxes) >> 40;
                put(rank * 7919 % mailboxes, dice.below(EDGES) as u8, ENVELOPE_BYTES + body);
                written += 1;
            }
        }
        (0..live_rate * seconds / turns).for_each(|_| layout.pass_through(&record[..800]));
        layout.pass(Duration::from_secs(seconds) / turns as u32);
    }
    total
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (kind, folder) = (&args[1], Path::new(&args[2]));
    let number = |index: usize| args.get(index).map_or(0, |text| text.parse::<u64>().unwrap());
    let (copies, mib) = (number(3), f64::from(1 << 20));
    let mut layout = open(kind, folder);
    let kept = fill(&mut *layout, copies, number(4), number(5));
    layout.pass(Duration::from_secs(60));
    drop(layout);
    let (written, memory) = (field("/proc/self/io", "wchar:"), field("/proc/self/status", "VmHWM:"));
    let stored = uncache(folder);

    let began = Instant::now();
    let mut layout = open(kind, folder);
    let start = began.elapsed();
    let (mailboxes, dice) = (copies / MAILBOX_MEAN, &mut Entropy::from_seed(2));
    let (mut bundles, mut reads, mut read_bytes) = (0, 0.0, 0.0);
    for drain in 0..DRAINS.min(mailboxes) {
        if drain % 6 == 0 {
            uncache(folder);
        }
        let before = (device_reads(), field("/proc/self/io", "read_bytes:"));
        let mailbox = dice.below(mailboxes);
        bundles += layout.drain(mailbox as u32, (mailboxes + mailbox / MISSION_MAILBOXES) as u32);
        reads += device_reads() - before.0;
        read_bytes += field("/proc/self/io", "read_bytes:") - before.1;
    }
    println!(
        "{kind} {:?}: kept {:.0} MiB, stored {:.0}, written {:.0}; peak memory {:.0} MiB; start {start:.2?}; \
         {:.4} reads and {:.0} B a bundle",
        &args[3..],
        kept as f64 / mib,
        stored as f64 / mib,
        written / mib,
        memory / 1024.0,
        reads / bundles as f64,
        read_bytes / bundles as f64,
    );
}
