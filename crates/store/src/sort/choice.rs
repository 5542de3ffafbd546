//! When the journal is sorted, and which runs are merged. It goes by the segments' counts alone, and saves nothing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use postern_wire::BootTime;

use crate::log::Log;
use crate::space::{Room, Space};
use crate::witness::Line;
use crate::{Location, Mark, SegmentId};

/// Less than a full sort is sorted once it has waited this long.
const YOUTHS_OF_WAITING: u32 = 10;
/// Or, if it is much, once it has not grown by a segment for a youth. Later it may have left the cache.
const MUCH_ONE_IN: u64 = 2;
/// A segment that sorting has not come to by then is indexed and cleaned like any other.
const YOUTHS_OF_SORTING: u32 = 15;
const LOOKS_A_YOUTH: u32 = 4;
/// One byte in this many may stay in the journal, where each record costs a read.
const UNSORTED_ONE_IN: u64 = 128;
/// Each run costs a mailbox a read, and runs are merged only when they are more than this. Within these bounds a store
/// has two for every three full sorts, so that a backlog of sixty which pours in is merged only once.
const RUNS: RangeInclusive<u64> = 7..=12;
/// A run of so many full sorts is merged no further, since the journal waits during a merge.
const FINAL_SORTS: u64 = 4;
/// With fewer to choose from, a merge would gain little for what it writes.
const MERGEABLE_MIN: usize = 5;
/// Old copies go only some time after the new ones are written, and must not fill the disk meanwhile.
const FREE_SORTS_MIN: u64 = 4;
/// A sort grows with the store, to one byte in this many. Larger runs need fewer merges, and a larger store has more cache.
const SORTED_AT_ONCE_ONE_IN: u64 = 3;
/// Only a batch is in memory. Each goes through the same stretch of the journal, which is new, and so mostly cached.
const BATCHES_A_SORT: u64 = 4;
/// With its rests, sorting keeps up with no more than one part in this many of its highest pace. More is a *flood*.
const FLOOD_ONE_IN: f64 = 4.0;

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
    /// How many segments' worth was unsorted at the last look, and since when.
    level: (u64, BootTime),
    /// What a merge has left of these runs is the cleaner's.
    merged: BTreeSet<Line>,
    next_look: BootTime,
    /// Whether so much has lived through the last youth.
    is_flooding: bool,
    /// From then until sorting has caught up.
    is_flooded: bool,
}

/// At most so much is live between two places of the journal, in each segment.
fn live_between(log: &Log, from: Place, to: Place) -> impl Iterator<Item = (SegmentId, u64)> {
    log.segments.range(from.0..=to.0).map(move |(&id, segment)| {
        let within = |(other, offset): Place, otherwise| if other == id { offset } else { otherwise };
        (id, segment.live_bytes.min(within(to, segment.end) - within(from, 0)))
    })
}

impl Chooser {
    pub(super) fn is_flooded(&self) -> bool {
        self.is_flooded
    }

    pub(super) fn follow_journal(&mut self, log: &Log, durable: Option<Mark>) {
        if log.now >= self.next_end {
            if let [Some(from), Some(to)] = self.ends {
                let ripened: u64 = live_between(log, from, to).map(|(_, bytes)| bytes).sum();
                let pace = log.config.clean_bytes_per_second as f64;
                self.is_flooding = ripened as f64 * FLOOD_ONE_IN > pace * log.config.youth.as_secs_f64();
                self.is_flooded |= self.is_flooding;
            }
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
        let (live, least) =
            (log.segments.values().map(|it| it.live_bytes).sum::<u64>(), log.config.sort_bytes);
        let wanted = (live / SORTED_AT_ONCE_ONE_IN).clamp(least, log.config.sort_growth_max * least);
        let sort_bytes = wanted.min(free_bytes / FREE_SORTS_MIN);
        if sort_bytes < log.config.segment_bytes.into() || space.room(log) == Room::Full {
            log.sorting_time = Duration::ZERO;
            return None;
        }
        log.sorting_time = YOUTHS_OF_SORTING * log.config.youth;
        let source = self.choose_from_journal(log, sort_bytes).or_else(|| self.choose_runs(log, free_bytes));
        let is_much_left = self.level.0 * u64::from(log.config.segment_bytes) >= least / MUCH_ONE_IN;
        self.is_flooded &=
            self.is_flooding || source.is_some() || self.waiting_since.is_some() && is_much_left;
        Some((source?, sort_bytes.min(wanted / BATCHES_A_SORT)))
    }

    fn choose_from_journal(&mut self, log: &Log, sort_bytes: u64) -> Option<Source> {
        let (ripe, sorted) = (self.ends[0]?, self.sorted_before.unwrap_or((SegmentId(0), 0)));
        let mut unsorted = 0;
        for (id, bytes) in live_between(log, sorted, ripe) {
            if unsorted > 0 && unsorted + bytes > sort_bytes {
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
        let level = unsorted / u64::from(log.config.segment_bytes);
        if level != self.level.0 {
            self.level = (level, log.now);
        }
        let has_flood_ended =
            unsorted >= log.config.sort_bytes / MUCH_ONE_IN && log.now - self.level.1 >= log.config.youth;
        (has_flood_ended || waited >= YOUTHS_OF_WAITING * log.config.youth)
            .then_some(Source::Journal { before: ripe })
    }

    /// So many of the smallest as make the largest of them grow the most, which keeps down how often a record is written.
    fn choose_runs(&mut self, log: &Log, free_bytes: u64) -> Option<Source> {
        let files = Vec::from_iter(log.runs().map(|it| (Line::of(it.stem.salt), it.stem.id, it.live_bytes)));
        self.merged.retain(|line| files.iter().any(|(other, ..)| other == line));
        let mut runs: Vec<(u64, _)> = (files.chunk_by(|one, next| one.0 == next.0))
            .filter(|run| !self.merged.contains(&run[0].0))
            .map(|run| (run.iter().map(|(.., bytes)| bytes).sum(), run[0].1..=run[run.len() - 1].1))
            .collect();
        runs.retain(|(bytes, _)| *bytes > 0);
        let sorts = runs.iter().map(|(bytes, _)| bytes).sum::<u64>() / log.config.sort_bytes;
        let are_too_many = runs.len() as u64 > (sorts * 2 / 3).clamp(*RUNS.start(), *RUNS.end());
        runs.retain(|(bytes, _)| *bytes < FINAL_SORTS * log.config.sort_bytes);
        runs.sort_by_key(|(bytes, _)| *bytes);
        // Besides a batch, a merge leaves one file of each run partly copied.
        runs.truncate((free_bytes / FREE_SORTS_MIN / u64::from(log.config.segment_bytes)) as usize);
        if !are_too_many || self.is_flooding || runs.len() < MERGEABLE_MIN {
            return None;
        }
        let mut total = 0;
        let growths = runs.iter().map(|(largest, _)| {
            total += largest;
            1_000 * total / largest
        });
        let (_, count) = growths.zip(1..).max()?;
        runs.truncate(count);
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
