//! Reads of one urgency. The disk is given only what it can finish in a moment. The rest waits here, where it
//! can still be cancelled.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use postern_wire::BootTime;

use super::span::Span;

/// What a read costs beside its bytes. A disk of 3,000 reads and 125 MiB a second spends about as much.
const SEEK_BYTES: u64 = 32 << 10;
/// Bounds the memory that is being filled, and what one turn of the owner's loop has to answer.
const WINDOW_MAX: u64 = 1_024 * SEEK_BYTES;
/// The window grows until the disk takes this long over it.
const PATIENCE: Duration = Duration::from_millis(50);

pub(super) struct Queue {
    waiting: VecDeque<Span>,
    /// By the order of starting: when, at what cost, and what.
    running: BTreeMap<u64, (BootTime, u64, Span)>,
    running_cost: u64,
    started: u64,
    finished_cost: u64,
    window: u64,
    window_min: u64,
    /// The cost of what has finished, while more waited, since the window was last adapted.
    earned: u64,
    shrunk_at: BootTime,
}

impl Queue {
    pub(super) fn new(reads_min: u64) -> Self {
        Self {
            waiting: VecDeque::new(),
            running: BTreeMap::new(),
            running_cost: 0,
            started: 0,
            finished_cost: 0,
            window: reads_min * SEEK_BYTES,
            window_min: reads_min * SEEK_BYTES,
            earned: 0,
            shrunk_at: BootTime::default(),
        }
    }

    pub(super) fn push(&mut self, span: Span) {
        self.waiting.push_back(span);
    }

    /// The next span for the disk, if the window has room, and the number to finish it by.
    pub(super) fn start(&mut self, now: BootTime) -> Option<(u64, &Span)> {
        let span = self.waiting.pop_front_if(|_| self.running_cost < self.window)?;
        let cost = SEEK_BYTES + span.bytes();
        self.started += 1;
        self.running_cost += cost;
        let (_, _, span) = self.running.entry(self.started).or_insert((now, cost, span));
        Some((self.started, span))
    }

    pub(super) fn finish(&mut self, number: u64) -> Span {
        let (_, cost, span) = self.running.remove(&number).expect("a read finishes once");
        self.running_cost -= cost;
        self.finished_cost += cost;
        self.earned += if self.waiting.is_empty() { 0 } else { cost };
        span
    }

    /// Call it only when every completion is taken, so that a slow owner does not pass for a slow disk.
    pub(super) fn adapt(&mut self, now: BootTime) {
        let earned = std::mem::take(&mut self.earned);
        if self.delay(now) < PATIENCE {
            self.window = (self.window + earned).min(WINDOW_MAX);
        } else if now - self.shrunk_at >= PATIENCE {
            (self.window, self.shrunk_at) = ((self.window / 2).max(self.window_min), now);
        }
    }

    pub(super) fn narrow(&mut self) {
        self.window = self.window_min;
    }

    /// How long the disk has had its oldest read.
    pub(super) fn delay(&self, now: BootTime) -> Duration {
        self.running.first_key_value().map_or(Duration::ZERO, |(_, (since, ..))| now - *since)
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn running(&self) -> usize {
        self.running.len()
    }

    pub(super) fn started(&self) -> u64 {
        self.started
    }

    pub(super) fn work_done(&self) -> u64 {
        self.finished_cost / SEEK_BYTES
    }

    pub(super) fn retain(&mut self, keep: impl FnMut(&mut Span) -> bool) {
        self.waiting.retain_mut(keep);
    }
}

/// The read that the disk has had for longest, in all queues.
#[derive(Default)]
pub(super) struct Oldest {
    /// Its start, its queue and its number.
    read: Option<(BootTime, usize, u64)>,
    since: BootTime,
    seen_at: BootTime,
}

impl Oldest {
    pub(super) fn follow(&mut self, queues: &[Queue], now: BootTime) {
        let first = |(index, queue): (usize, &Queue)| {
            queue.running.first_key_value().map(|(number, (start, ..))| (*start, index, *number))
        };
        let read = queues.iter().enumerate().filter_map(first).min();
        let since = if read.is_some() && read == self.read { self.since } else { now };
        *self = Self { read, since, seen_at: now };
    }

    pub(super) fn stall(&self) -> Duration {
        self.seen_at - self.since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The disk finishes one of a hundred reads each second, from the `first` on.
    fn stall_after_a_minute(first: u64) -> u64 {
        let (mut queues, mut oldest) = ([Queue::new(200)], Oldest::default());
        for number in 1..=100 {
            queues[0].running.insert(number, (BootTime::default(), 0, Span(Vec::new())));
        }
        for second in 0..=60 {
            queues[0].finish(first + second);
            oldest.follow(&queues, BootTime(Duration::from_secs(second)));
        }
        oldest.stall().as_secs()
    }

    #[test]
    fn a_long_line_is_no_stall_but_one_read_that_others_pass_is() {
        assert_eq!([1, 2].map(stall_after_a_minute), [0, 60]);
    }
}
