//! When the journal is sorted, and which runs are merged. It goes by the segments' counts alone, and saves nothing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use postern_wire::BootTime;

use crate::log::Log;
use crate::space::{Room, Space};
use crate::witness::Line;
use crate::{Location, Mark, SegmentId};

/// Less than a full batch is sorted once it has waited this long.
const YOUTHS_OF_WAITING: u32 = 10;
/// A segment that sorting has not come to by then is indexed and cleaned like any other.
const YOUTHS_OF_SORTING: u32 = 15;
const LOOKS_A_YOUTH: u32 = 4;
/// One byte in this many may stay in the journal, where each record costs a read.
const UNSORTED_ONE_IN: u64 = 128;
/// A merge must make its largest run this many times larger, which bounds how often a record is written.
const GROWTH: u64 = 7;
/// A run of so many full batches is merged no further. Its mailboxes then take a disk as long to read as to find.
const FINAL_BATCHES: u64 = 4;
/// Old copies go only some time after the new ones are written, and must not fill the disk meanwhile.
const FREE_BATCHES_MIN: u64 = 4;

type Place = (SegmentId, u64);

pub(super) enum Source {
    Journal { before: Place },
    Runs(Vec<RangeInclusive<SegmentId>>),
}

impl Source {
    /// The last durable record stays in the journal. The witness knows its segment, and if that went with no later
    /// commit, the next opening would take the disk for an old one.
    pub(super) fn has(&self, at: Location) -> bool {
        self.has_place((at.segment, at.end()))
    }

    fn has_place(&self, place: Place) -> bool {
        match self {
            Self::Journal { before } => place < *before,
            Self::Runs(runs) => runs.iter().any(|files| files.contains(&place.0)),
        }
    }
}

#[derive(Default)]
pub(super) struct Chooser {
    /// How far the journal was durable at two moments, a youth apart. What is later than the first may yet die young.
    ends: [Option<Place>; 2],
    next_end: BootTime,
    sorted_before: Option<Place>,
    waiting_since: Option<BootTime>,
    /// What a merge has left of these runs is the cleaner's.
    merged: BTreeSet<Line>,
    next_look: BootTime,
}

impl Chooser {
    pub(super) fn follow_journal(&mut self, log: &Log, durable: Option<Mark>) {
        if log.now >= self.next_end {
            self.ends = [self.ends[1], durable.map(|mark| (mark.segment, mark.end))];
            self.next_end = log.now + log.config.youth;
        }
    }

    /// Also returns the size of a batch.
    pub(super) fn choose(&mut self, log: &mut Log, space: &Space) -> Option<(Source, u64)> {
        if log.now < self.next_look {
            return None;
        }
        self.next_look = log.now + log.config.youth / LOOKS_A_YOUTH;
        let free_bytes = space.free_bytes(log);
        let batch_bytes = log.config.sort_bytes.min(free_bytes / FREE_BATCHES_MIN);
        if batch_bytes < log.config.segment_bytes.into() || space.room(log) == Room::Full {
            log.sorting_time = Duration::ZERO;
            return None;
        }
        log.sorting_time = YOUTHS_OF_SORTING * log.config.youth;
        let source =
            self.choose_from_journal(log, batch_bytes).or_else(|| self.choose_runs(log, free_bytes))?;
        Some((source, batch_bytes))
    }

    fn choose_from_journal(&mut self, log: &Log, batch_bytes: u64) -> Option<Source> {
        let (ripe, sorted) = (self.ends[0]?, self.sorted_before.unwrap_or((SegmentId(0), 0)));
        let mut unsorted = 0;
        for (&id, segment) in log.segments.range(sorted.0..=ripe.0) {
            let within = |(other, offset): Place, otherwise| if other == id { offset } else { otherwise };
            let bytes = segment.live_bytes.min(within(ripe, segment.end) - within(sorted, 0));
            if unsorted > 0 && unsorted + bytes > batch_bytes {
                return Some(Source::Journal { before: (id, 0) });
            }
            unsorted += bytes;
        }
        let in_runs: u64 = log.runs().map(|file| file.live_bytes).sum();
        if unsorted < log.config.run_bytes_min.max(in_runs / UNSORTED_ONE_IN) {
            self.waiting_since = None;
            return None;
        }
        let waited = log.now - *self.waiting_since.get_or_insert(log.now);
        (waited >= YOUTHS_OF_WAITING * log.config.youth).then_some(Source::Journal { before: ripe })
    }

    /// As many of the smallest as [`GROWTH`] allows.
    fn choose_runs(&mut self, log: &Log, free_bytes: u64) -> Option<Source> {
        let files = Vec::from_iter(log.runs().map(|it| (Line::of(it.stem.salt), it.stem.id, it.live_bytes)));
        self.merged.retain(|line| files.iter().any(|(other, ..)| other == line));
        let mut runs: Vec<(u64, _)> = (files.chunk_by(|one, next| one.0 == next.0))
            .filter(|run| !self.merged.contains(&run[0].0))
            .map(|run| (run.iter().map(|(.., bytes)| bytes).sum(), run[0].1..=run[run.len() - 1].1))
            .collect();
        runs.retain(|(bytes, _)| (1..FINAL_BATCHES * log.config.sort_bytes).contains(bytes));
        runs.sort_by_key(|(bytes, _)| *bytes);
        // Besides a batch, a merge leaves one file of each run partly copied.
        runs.truncate((free_bytes / FREE_BATCHES_MIN / u64::from(log.config.segment_bytes)) as usize);
        let mut total: u64 = runs.iter().map(|(bytes, _)| bytes).sum();
        while let Some((largest, _)) = runs.pop_if(|(largest, _)| total < GROWTH * *largest) {
            total -= largest;
        }
        runs.first()?;
        tracing::debug!("merging runs");
        Some(Source::Runs(runs.into_iter().map(|(_, files)| files).collect()))
    }

    pub(super) fn note_end(&mut self, log: &mut Log, source: &Source, is_done: bool) {
        for (&id, segment) in &mut log.segments {
            segment.is_being_sorted = false;
            if source.has_place((id, segment.end.saturating_sub(1))) {
                segment.sorting_until = log.now;
                self.merged.extend((is_done && id.is_of_run()).then(|| Line::of(segment.stem.salt)));
            }
        }
        match source {
            _ if !is_done => self.next_look = log.now + log.config.youth,
            Source::Journal { before } => (self.sorted_before, self.waiting_since) = (Some(*before), None),
            Source::Runs(_) => {}
        }
    }
}
