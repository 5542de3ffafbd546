//! Counts what a backlog costs: the bytes written, and the reads to collect it a minute after its end.
//!
//! Usage: `backlog MILLIONS MINUTES`. The disk is in memory and the clock is simulated. The backlog, the files and the
//! sort are all a sixteenth of their true size, which leaves the runs and each mailbox's pieces as they would be.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use postern_store::{
    Abridger, Completion, Config, Contents, Digest, Disk, Event, FileName, Lane, Location, Mark, MemoryDisk,
    Op, Store, Urgency,
};
use postern_wire::{BootTime, Entropy};

const SCALE: u64 = 16;
const MAILBOX_MEAN: u64 = 625;
const RECORD_BYTES: usize = 717;
/// As for a relay's envelopes, of which three in ten have a shared body.
const LABEL_BYTES: usize = 130;
/// Of a record that follows one of its own mailbox, and of any other.
const ABRIDGED_BYTES: [usize; 2] = [18, 46];
const TURN: Duration = Duration::from_millis(4);

struct Counting(MemoryDisk, Arc<AtomicU64>);

impl Disk for Counting {
    fn submit(&mut self, lane: Lane, job: u64, ops: Vec<Op>) {
        let length = |file: &FileName| self.0.edit(file, |data| data.len() as u64);
        let mut renamed = None;
        for op in &ops {
            let bytes = match op {
                Op::Write { data, .. } => data.len() as u64,
                Op::Create { bytes, prewrite: true, .. } => *bytes,
                Op::Wipe { file, from } => length(file).unwrap_or(0).saturating_sub(*from),
                Op::Shred { file } => length(file).or(renamed).unwrap_or(0),
                Op::Rename { file, .. } => {
                    renamed = length(file);
                    0
                }
                _ => 0,
            };
            self.1.fetch_add(bytes, Relaxed);
        }
        self.0.submit(lane, job, ops);
    }
    fn list(&mut self) -> io::Result<Vec<(FileName, u64)>> {
        self.0.list()
    }
    fn poll(&mut self) -> Option<Completion> {
        self.0.poll()
    }
    fn wait(&mut self) -> Completion {
        self.0.wait()
    }
    fn random(&mut self) -> u64 {
        self.0.random()
    }
    fn recall_mark(&mut self) -> Option<Mark> {
        None
    }
    fn recall_opening(&mut self) -> Option<Mark> {
        None
    }
    fn leave_mark(&mut self, _: Option<Mark>) {}
}

/// With how far a walk has come.
#[derive(Default)]
struct Mailboxes(Vec<Vec<Location>>, usize);

#[derive(Default)]
struct Shortening(Option<[u8; 8]>);

impl Abridger for Shortening {
    fn abridge(&mut self, label: &[u8], out: &mut Vec<u8>) {
        let mailbox = label.first_chunk().copied();
        out.extend(&label[..ABRIDGED_BYTES[usize::from(std::mem::replace(&mut self.0, mailbox) != mailbox)]]);
    }
}

impl Digest for Mailboxes {
    type Abridger = Shortening;

    fn add(&mut self, _: Location, _: &[u8]) {
        unreachable!("the store is new");
    }
}

impl Contents for Mailboxes {
    fn rewind(&mut self) {
        self.1 = 0;
    }

    fn walk(&mut self, mut take: impl FnMut(Location) -> bool) -> bool {
        while let Some(mailbox) = self.0.get(self.1) {
            self.1 += 1;
            if mailbox.iter().filter(|at| take(**at)).count() > 0 {
                return false;
            }
        }
        true
    }
}

impl Mailboxes {
    fn pointer(&mut self, record: &[u8]) -> &mut Location {
        let [mailbox, index] = [0, 1].map(|field| usize::from_le_bytes(record.as_chunks().0[field]));
        &mut self.0[mailbox][index]
    }

    fn turn(&mut self, store: &mut Store, now: BootTime) {
        store.sort(now, self);
        while let Some(event) = store.poll(now) {
            match event {
                Event::Copied(copies) => {
                    for copy in copies {
                        store.give_up(std::mem::replace(self.pointer(&copy.label), copy.to));
                    }
                }
                Event::Sweep(records) => {
                    for (at, record) in records {
                        if *self.pointer(&record) == at {
                            *self.pointer(&record) = store.append(LABEL_BYTES, &[&record]);
                            store.free(at);
                        }
                    }
                }
                Event::Read { record: Some(record), token } => assert_eq!(record[..8], token.to_le_bytes()),
                other => panic!("{other:?}"),
            }
        }
        store.commit();
    }
}

fn main() {
    let argument = |index| std::env::args().nth(index).and_then(|it| it.parse::<u64>().ok());
    let (millions, minutes) = argument(1).zip(argument(2)).expect("usage: backlog MILLIONS MINUTES");
    let (records, usual) = (millions * 1_000_000 / SCALE, Config::default());
    let config = Config {
        segment_bytes: usual.segment_bytes / SCALE as u32,
        recent_bytes: usual.recent_bytes / SCALE as usize,
        sort_bytes: usual.sort_bytes / SCALE,
        run_bytes_min: usual.run_bytes_min / SCALE,
        clean_bytes_per_second: usual.clean_bytes_per_second / SCALE,
        ..usual
    };
    let (written, mut dice) = (Arc::new(AtomicU64::new(0)), Entropy::from_seed(1));
    let disk = Counting(MemoryDisk::new(1), written.clone());
    let (mut store, ..) = Store::open_digesting::<Mailboxes>(Box::new(disk), config).expect("a new store");
    let mut mailboxes = Mailboxes(vec![Vec::new(); (records / MAILBOX_MEAN) as usize], 0);
    let turns_a_minute = (60_000 / TURN.as_millis()) as u64;
    let (mut now, mut record, mut appended) = (BootTime::default(), [0; RECORD_BYTES], 0);
    for turn in 1..=(minutes + 1) * turns_a_minute {
        while appended < records.min(records * turn / (minutes * turns_a_minute)) {
            // Zipf's law with an exponent of a half.
            let mailbox = (dice.below(1 << 16).pow(2) as usize * mailboxes.0.len()) >> 32;
            record[..16]
                .copy_from_slice(&[mailbox, mailboxes.0[mailbox].len()].map(usize::to_le_bytes).concat());
            mailboxes.0[mailbox].push(store.append(LABEL_BYTES, &[&record]));
            appended += 1;
        }
        now = now + TURN;
        mailboxes.turn(&mut store, now);
    }
    let times = |bytes| bytes as f64 / (records * RECORD_BYTES as u64) as f64;
    let (written, sorted, held) =
        (times(written.load(Relaxed)), times(store.sorted_bytes()), times(store.disk_bytes()));
    for mailbox in 0..mailboxes.0.len() {
        mailboxes.0[mailbox].iter().for_each(|at| _ = store.read(*at, mailbox as u64, Urgency::Drain));
        store.commit();
        while store.read_load().unfinished > 0 {
            mailboxes.turn(&mut store, now);
        }
    }
    let reads = store.read_load().started as f64 / records as f64;
    println!(
        "written {written:.2} times, {sorted:.2} of them to runs; {held:.2} times on disk; {reads:.4} reads a bundle"
    );
}
