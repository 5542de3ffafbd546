//! Appending, group commit, and moving on to the next segment.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::disk::{Lane, Op, Outcome};
use crate::format::index;
use crate::format::record::{HEADER_BYTES, STAMP};
use crate::log::{Job, Log, RETRY_PAUSE};
use crate::segment::{Phase, Segment, UnwrittenIndex};
use crate::space::Space;
use crate::{Location, Mark, SyncPoint};

/// After this long with no append, a stamp vouches for the last batch.
const STAMP_DELAY: Duration = Duration::from_millis(250);
/// Only sealed segments are cleaned and scrubbed, so none stays open longer than this.
const OPEN_TIME_MAX: Duration = Duration::from_secs(3600);
/// Most records are freed soon after they are written, and need never be moved.
const YOUTH: Duration = Duration::from_secs(5);
/// Long enough to see whether a segment's records will live to need an index.
const INDEX_DELAY: Duration = Duration::from_millis(800);
/// What nobody waits for, such as a receipt, rides along with the next commit unless it gets this old or this large.
const LAZY_TIME_MAX: Duration = Duration::from_millis(100);
const LAZY_BYTES_MAX: usize = 128 << 10;
/// A commit costs a disk two or three operations. While drains wait for the disk, commits are this far apart.
const SPARING_INTERVAL: Duration = Duration::from_millis(4);
/// Otherwise they are up to that far apart, if so many intervals fit into the round trip that their waiters have anyway.
const INTERVALS_A_ROUND_TRIP: u32 = 10;
/// The owner cannot sleep for less.
const INTERVAL_MIN: Duration = Duration::from_millis(1);
const PAGE_BYTES: u64 = 4096;
static ZERO_PAGE: [u8; PAGE_BYTES as usize] = [0; _];

#[derive(Default)]
pub(crate) struct Writer {
    index: index::Builder,
    appended: SyncPoint,
    /// The newest sync point that the owner has asked for.
    awaited: SyncPoint,
    /// When appends are committed although nobody waits for them.
    lazy_until: Option<BootTime>,
    durable: SyncPoint,
    /// Of the last durable record.
    mark: Option<Mark>,
    committing: bool,
    retry_at: BootTime,
    stamp_at: Option<BootTime>,
    started_at: BootTime,
    put_off_until: Option<BootTime>,
}

impl Writer {
    /// The open segment has records already if the opening has found no other file.
    pub(crate) fn after(mark: Option<Mark>, open: &mut Segment) -> Self {
        let mut index = index::Builder::default();
        if let Some(whole) = open.unwritten_index.take() {
            let records = index::Index::read(&whole.data, open.stem).expect("it has never left memory");
            records.for_each(|(at, label)| index.push(at, label.len(), &[label]));
        }
        Self { mark, index, ..Self::default() }
    }

    pub(crate) fn mark(&self) -> Option<Mark> {
        self.mark
    }

    pub(crate) fn append(
        &mut self,
        log: &mut Log,
        space: &mut Space,
        label_bytes: usize,
        parts: &[&[u8]],
    ) -> Location {
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        assert!(
            label_bytes <= bytes && bytes <= i32::MAX as usize,
            "a label lies in a record of under 2 GiB"
        );
        let active = log.active();
        if active.end > 0 && active.free_bytes() < (HEADER_BYTES + bytes) as u64 {
            active.is_filled = true;
            self.roll(log, space);
        }
        let active = log.segments.get_mut(&log.tail.segment()).expect("the tail has a segment");
        let at = log.tail.push(active.stem.salt, label_bytes as u32, bytes as u32, parts);
        self.index.push(at, label_bytes, parts);
        self.appended.0 += 1;
        self.stamp_at = Some(log.now + STAMP_DELAY);
        if active.records == 0 {
            active.first_append = log.now;
        }
        active.add(at);
        // Room for a stamp must remain.
        if active.free_bytes() < HEADER_BYTES as u64 {
            active.is_filled = true;
            self.roll(log, space);
        }
        at
    }

    pub(crate) fn sync_point(&mut self) -> SyncPoint {
        self.awaited = self.appended;
        self.appended
    }

    pub(crate) fn appended(&self) -> SyncPoint {
        self.appended
    }

    /// When the commit that was put off may start.
    pub(crate) fn due(&self) -> Option<BootTime> {
        self.put_off_until
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.awaited > self.durable
    }

    pub(crate) fn durable(&self) -> SyncPoint {
        self.durable
    }

    pub(crate) fn commit(&mut self, log: &mut Log, space: &mut Space, spares_drains: bool) {
        self.put_off_until = None;
        if log.has_failed() || self.committing || log.now < self.retry_at {
            return;
        }
        let segment = log.tail.waiting().map_or(log.tail.segment(), |batch| batch.segment);
        if log.tail.waiting().is_none() && !self.is_due(log) {
            return;
        }
        let unnoticed = (log.round_trip / INTERVALS_A_ROUND_TRIP).min(SPARING_INTERVAL);
        let interval = if spares_drains { SPARING_INTERVAL } else { unnoticed };
        if interval >= INTERVAL_MIN && log.now < self.started_at + interval {
            return self.put_off_until = Some(self.started_at + interval);
        }
        let Segment { phase: Phase::Open, file, stem, .. } = &log.segments[&segment] else {
            return space.bind_segments(log);
        };
        if log.tail.waiting().is_none() {
            log.tail.close(self.appended, segment);
        }
        let batch = log.tail.waiting().expect("a batch was just closed");
        let write = |offset, data| Op::Write { file: file.clone(), offset, data };
        let padded_end = batch.end().next_multiple_of(PAGE_BYTES).min(stem.capacity.into());
        // The last page is written whole first. Else the kernel would read it, in line behind every drain.
        let padded_from = (batch.end() / PAGE_BYTES * PAGE_BYTES).max(batch.offset.into());
        let padding = Bytes::from_static(&ZERO_PAGE[..padded_end.saturating_sub(padded_from) as usize]);
        // The commit before has padded the page in which this one begins.
        let is_padded = padded_from % PAGE_BYTES > 0;
        let ops = ((!is_padded).then(|| write(padded_from, padding)).into_iter())
            .chain([write(batch.offset.into(), batch.data.clone()), Op::Sync { file: file.clone() }])
            .collect();
        (self.committing, self.lazy_until, self.started_at) = (true, None, log.now);
        log.submit(Lane::Commit, Job::Commit, ops);
    }

    fn is_due(&mut self, log: &Log) -> bool {
        let (bytes, now) = (log.tail.unsynced_bytes(), log.now);
        bytes > 0
            && (self.awaited > self.durable
                || bytes >= LAZY_BYTES_MAX
                || now >= *self.lazy_until.get_or_insert(now + LAZY_TIME_MAX))
    }

    pub(crate) fn committed(&mut self, log: &mut Log, space: &mut Space, outcome: Outcome) {
        self.committing = false;
        space.note_commit(log, &outcome);
        match outcome {
            Ok(_) => self.settle_batch(log),
            Err(error) if error.lacks_space() => {
                self.retry_at = log.now + RETRY_PAUSE / 10;
            }
            Err(error) => log.fail(&error),
        }
    }

    fn settle_batch(&mut self, log: &mut Log) {
        let batch = log.tail.waiting().expect("a commit writes the waiting batch");
        let (id, end, seals, now) = (batch.segment, batch.end(), batch.seals, log.now);
        if batch.sync_point > self.durable {
            let earlier = self.mark.filter(|mark| mark.segment == id).map_or(0, |mark| mark.records);
            let records = earlier + (batch.sync_point.0 - self.durable.0);
            self.mark = Some(Mark { segment: id, salt: log.segments[&id].stem.salt, end, records });
        }
        self.durable = batch.sync_point;
        log.tail.settle(log.config.recent_bytes);
        if seals {
            let sorting_until = now + log.sorting_time;
            let segment = log.segment(id);
            segment.sorting_until = sorting_until;
            segment.phase = Phase::Sealed;
            segment.file_bytes = segment.file_bytes.max(end);
            segment.young_until = now + YOUTH;
            segment.index_at = now + INDEX_DELAY;
            log.hasten_chores();
        }
    }

    pub(crate) fn roll(&mut self, log: &mut Log, space: &mut Space) {
        let index = std::mem::take(&mut self.index);
        let active = log.active();
        active.unwritten_index =
            UnwrittenIndex::whole(index.finish(active.stem, active.end.max(active.stem.capacity.into())));
        let started = active.first_append;
        space.note_roll(started, log.now, log.config.youth);
        let next = log.upcoming();
        if !log.segments.contains_key(&next) {
            space.add_segment(log, next);
        }
        log.tail.close(self.appended, next);
        self.stamp_at = None;
        log.hasten_chores();
    }

    pub(crate) fn tend(&mut self, log: &mut Log, space: &mut Space) {
        let now = log.now;
        let (idle, may_roll) = (log.tail.unsynced_bytes() == 0, space.can_afford_roll(log));
        let active = log.active();
        let salt = active.stem.salt;
        if may_roll && active.records > 0 && (active.damaged || now - active.first_append > OPEN_TIME_MAX) {
            self.roll(log, space);
        } else if idle && self.stamp_at.take_if(|at| now >= *at).is_some() {
            log.active().end = log.tail.push(salt, STAMP, 0, &[]).end();
        }
    }
}
