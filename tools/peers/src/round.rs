//! One round of the job, as both brokers' clients see it: what to send, when, and what has come of it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// Each mailbox is in one group, and is fed by that group's senders. A group is one shard of Valkey.
pub(crate) const GROUPS: usize = 6;
pub(crate) const SENDERS_PER_GROUP: usize = 8;
pub(crate) const SENDERS: usize = GROUPS * SENDERS_PER_GROUP;
/// Mailboxes are numbered by how busy they are. Stalls are measured on the first few.
pub(crate) const WATCHED_MAILBOXES: usize = 12;
const ZIPF_EXPONENT: f64 = 0.9;
const UNACCEPTED_MAX: u64 = 8_192;
const UNDELIVERED_MAX: u64 = 20_000;

/// One message.
#[derive(Clone, Copy)]
pub(crate) struct Note {
    /// Its turn among all messages of the round.
    pub(crate) turn: u32,
    pub(crate) mailbox: u32,
    /// Counts from 1 for each sender and mailbox.
    pub(crate) seq: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pace {
    /// As fast as they are accepted and delivered.
    Flat,
    /// As fast as they are accepted.
    Fill,
    PerSecond(u64),
}

pub(crate) struct Round {
    pub(crate) mailboxes: usize,
    pub(crate) pace: Pace,
    /// By sender.
    pub(crate) scripts: Vec<Vec<Note>>,
    payload_bytes: usize,
    seed: u64,
    started: OnceLock<Instant>,
    dialling: OnceLock<(Instant, Duration)>,
    /// Turns from here on are never sent.
    end: AtomicU64,
    released: AtomicU64,
    pub(crate) is_over: AtomicBool,
    pub(crate) connected: AtomicU64,
    pub(crate) accepted: AtomicU64,
    pub(crate) delivered: AtomicU64,
    pub(crate) retries: AtomicU64,
    pub(crate) accept_times: Mutex<[Vec<Instant>; WATCHED_MAILBOXES]>,
    pub(crate) catch_up_times: Mutex<Vec<Duration>>,
}

pub(crate) fn senders_of(mailbox: usize) -> std::ops::Range<usize> {
    let first = mailbox % GROUPS * SENDERS_PER_GROUP;
    first..first + SENDERS_PER_GROUP
}

impl Round {
    /// A fill gives every mailbox the same number of messages. Other rounds draw mailboxes by Zipf's law.
    pub(crate) fn new(mailboxes: usize, messages: usize, payload_bytes: usize, pace: Pace) -> Self {
        let seed = rand::random();
        let mut dice = SmallRng::seed_from_u64(seed);
        let weights = (1..=mailboxes).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        let zipf = rand::distr::weighted::WeightedIndex::new(weights).expect("the weights are positive");
        let (mut scripts, mut counts) = (vec![Vec::new(); SENDERS], vec![[0; SENDERS_PER_GROUP]; mailboxes]);
        for turn in 0..messages {
            let mailbox = if pace == Pace::Fill { turn % mailboxes } else { dice.sample(&zipf) };
            let sender = dice.random_range(senders_of(mailbox));
            let seq = &mut counts[mailbox][sender % SENDERS_PER_GROUP];
            *seq += 1;
            scripts[sender].push(Note { turn: turn as u32, mailbox: mailbox as u32, seq: *seq });
        }
        Self {
            mailboxes,
            pace,
            scripts,
            payload_bytes,
            seed,
            started: OnceLock::new(),
            dialling: OnceLock::new(),
            end: AtomicU64::new(messages as u64),
            released: AtomicU64::new(0),
            is_over: AtomicBool::new(false),
            connected: AtomicU64::new(0),
            accepted: AtomicU64::new(0),
            delivered: AtomicU64::new(0),
            retries: AtomicU64::new(0),
            accept_times: Mutex::default(),
            catch_up_times: Mutex::default(),
        }
    }

    /// Random bytes, after three numbers that say which message it is.
    pub(crate) fn payload(&self, sender: usize, mailbox: u32, seq: u32) -> Vec<u8> {
        let mut payload = vec![0; self.payload_bytes];
        SmallRng::seed_from_u64(
            self.seed ^ ((sender as u64) << 56 | u64::from(mailbox) << 32 | u64::from(seq)),
        )
        .fill(&mut payload[..]);
        payload[..12].copy_from_slice([sender as u32, mailbox, seq].map(u32::to_le_bytes).as_flattened());
        payload
    }

    pub(crate) fn start_sending(&self) {
        self.started.get_or_init(Instant::now);
    }

    /// Returns how many messages the round has in the end.
    pub(crate) fn stop_sending(&self) -> u64 {
        // Senders may be releasing more at this moment, but never more than a window.
        let end = self.end.load(Relaxed).min(self.released.load(Relaxed) + UNACCEPTED_MAX);
        self.end.store(end, Relaxed);
        end
    }

    pub(crate) fn has_run_dry(&self) -> bool {
        self.released.load(Relaxed) >= self.end.load(Relaxed)
    }

    /// The sender's messages from `next` on whose turn has come.
    pub(crate) fn due(&self, sender: usize, next: usize) -> &[Note] {
        let Some(started) = self.started.get() else { return &[] };
        let window = self.accepted.load(Relaxed) + UNACCEPTED_MAX;
        let released = self.end.load(Relaxed).min(match self.pace {
            Pace::Flat => window.min(self.delivered.load(Relaxed) + UNDELIVERED_MAX),
            Pace::Fill => window,
            Pace::PerSecond(rate) => (started.elapsed().as_secs_f64() * rate as f64) as u64,
        });
        self.released.fetch_max(released, Relaxed);
        let rest = &self.scripts[sender][next..];
        &rest[..rest.iter().take_while(|note| u64::from(note.turn) < released).count()]
    }

    pub(crate) fn note_accepted(&self, notes: impl Iterator<Item = Note>) {
        let mut count = 0;
        for note in notes {
            count += 1;
            if matches!(self.pace, Pace::PerSecond(_)) && (note.mailbox as usize) < WATCHED_MAILBOXES {
                self.accept_times.lock().expect("no holder panics")[note.mailbox as usize]
                    .push(Instant::now());
            }
        }
        self.accepted.fetch_add(count, Relaxed);
    }

    /// The mailboxes connect one after another, evenly over `spread`.
    pub(crate) fn start_dialling(&self, spread: Duration) {
        self.dialling.get_or_init(|| (Instant::now(), spread));
    }

    pub(crate) fn dial_time(&self, mailbox: usize) -> Option<Instant> {
        self.dialling
            .get()
            .map(|(start, spread)| *start + spread.mul_f64(mailbox as f64 / self.mailboxes as f64))
    }

    /// A mailbox that was first dialled at `dialled` has got `count` new messages, which make `total`.
    pub(crate) fn note_delivered(&self, dialled: Instant, count: usize, total: usize) {
        self.delivered.fetch_add(count as u64, Relaxed);
        if self.pace == Pace::Fill && count > 0 && total * self.mailboxes == self.end.load(Relaxed) as usize {
            self.catch_up_times.lock().expect("no holder panics").push(dialled.elapsed());
        }
    }

    /// Every message that was sent must have come to its mailbox.
    pub(crate) fn check(&self, tallies: &[Tally]) -> Result<()> {
        let (end, got) = (self.end.load(Relaxed), tallies.iter().map(Tally::total).sum::<usize>());
        ensure!(got as u64 == end, "{end} messages were sent and {got} came");
        for (sender, script) in self.scripts.iter().enumerate() {
            let mut sent = script.iter().take_while(|note| u64::from(note.turn) < end);
            ensure!(
                sent.all(|note| tallies[note.mailbox as usize].0[sender % SENDERS_PER_GROUP] >= note.seq),
                "a message is missing"
            );
        }
        Ok(())
    }
}

/// How many messages one mailbox has had from each of its senders.
#[derive(Clone, Default)]
pub(crate) struct Tally([u32; SENDERS_PER_GROUP]);

impl Tally {
    pub(crate) fn total(&self) -> usize {
        self.0.iter().sum::<u32>() as usize
    }

    /// Fails on a message that is altered, misdirected or early. A repeated one is passed over.
    pub(crate) fn take(&mut self, round: &Round, mailbox: usize, payload: &[u8]) -> Result<()> {
        ensure!(payload.len() == round.payload_bytes, "a message has the wrong length");
        let [sender, _, seq] = [0, 1, 2].map(|index| u32::from_le_bytes(payload.as_chunks().0[index]));
        ensure!(
            payload == round.payload(sender as usize, mailbox as u32, seq),
            "a message is altered or misdirected"
        );
        let had = &mut self.0[sender as usize % SENDERS_PER_GROUP];
        ensure!(seq <= *had + 1, "mailbox {mailbox} got message {seq} after {had}");
        *had = seq.max(*had);
        Ok(())
    }
}
