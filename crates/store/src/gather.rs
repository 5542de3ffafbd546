//! Brings records that are read together side by side. They are moved as the cleaner moves them, so a crash
//! finds nothing new. This file paces the work, `round` chooses it, and `batch` holds it.

mod batch;
mod groups;
mod round;
mod share;

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use self::batch::Batch;
pub use self::groups::{GroupId, Groups};
use self::round::{Round, Step};
use self::share::Share;
use crate::SegmentId;
use crate::disk::{Lane, Outcome};
use crate::extent::Extent;
use crate::log::{Event, Job, Log};
use crate::read::Reads;
use crate::space::{Room, Space};

/// At the default pace, this leaves two thirds of a disk's 3,000 operations a second to others.
const SEEK_BYTES: u64 = 64 << 10;
const READS_MAX: usize = 2;
const STEP_PAUSE: Duration = Duration::from_millis(2);
/// What a pause has saved up is spent only for this long.
const BURST: Duration = Duration::from_millis(5);
const YOUTHS_A_ROUND: u32 = 3;

#[derive(Default)]
pub(crate) struct Gatherer {
    round: Option<Round>,
    batch: Option<Batch>,
    reads: usize,
    /// Where the log ended at the last two marks, a youth apart.
    ends: [Option<(SegmentId, u64)>; 2],
    next_mark: BootTime,
    next_round: BootTime,
    next_step: BootTime,
    /// Set while it waits only for `next_step`.
    is_paced: bool,
    share: Share,
    moved_bytes: u64,
}

impl Gatherer {
    pub(crate) fn is_at_work(&self) -> bool {
        self.batch.is_some()
    }

    pub(crate) fn due(&self) -> Option<BootTime> {
        self.is_paced.then_some(self.next_step)
    }

    pub(crate) fn step(&mut self, log: &mut Log, space: &Space, reads: &Reads, index: &impl Groups) {
        let now = log.now;
        self.mark_end(log);
        self.is_paced = false;
        // Measuring the store takes a look at each segment, and the margin covers a whole batch.
        let is_planning = self.batch.is_none() && now >= self.next_step;
        let lacks_space = || space.room(log) == Room::Full || is_planning && !has_space_to_gather(log, space);
        let is_resting = self.round.is_none() && now < self.next_round;
        if is_resting || reads.is_giving_way(log) && space.room(log) != Room::Full {
            return;
        } else if self.reads == 0 && lacks_space() {
            return (self.round, self.batch, self.next_round) = (None, None, now + log.config.youth);
        } else if space.room(log) != Room::Plenty {
            return;
        }
        if now < self.next_step {
            self.is_paced = true;
        } else if self.batch.is_some() {
            self.advance_batch(log);
        } else {
            self.advance_round(log, index);
        }
    }

    /// For a commit that somebody has waited for.
    pub(crate) fn note_commit(&mut self, log: &Log, took: Duration) {
        self.share.note_commit(log.now, took, log.round_trip);
    }

    pub(crate) fn moved_bytes(&self) -> u64 {
        self.moved_bytes
    }

    fn mark_end(&mut self, log: &mut Log) {
        if log.now >= self.next_mark {
            let end = (log.tail.segment(), log.active().end);
            self.ends = [self.ends[1], Some(end)];
            self.next_mark = log.now + log.config.youth;
        }
    }

    fn advance_round(&mut self, log: &Log, index: &impl Groups) {
        let Some(ripe_before) = self.ends[0] else { return };
        let round = self.round.get_or_insert_with(|| {
            self.next_round = log.now + YOUTHS_A_ROUND * log.config.youth;
            Round::new(index, ripe_before)
        });
        match round.step(index, &log.config) {
            Step::Thinking => {}
            Step::Move(picked) => {
                let in_memory = |at| log.tail.get(at).map(Bytes::copy_from_slice);
                tracing::debug!("gathering");
                self.batch = Some(Batch::new(picked, in_memory));
            }
            Step::Done => return self.round = None,
        }
        (self.next_step, self.is_paced) = (log.now + STEP_PAUSE.div_f64(self.share.at(log.now)), true);
    }

    fn advance_batch(&mut self, log: &mut Log) {
        while self.reads < READS_MAX && log.now >= self.next_step {
            let Some(batch) = &mut self.batch else { return };
            if let Some(span) = batch.next_read() {
                self.read_for_batch(log, span);
            } else if self.reads > 0 || log.tail.unsynced_bytes() as u64 > log.config.extent_bytes {
                // Live commits wait behind whatever is moved.
                return;
            } else if let Some(records) = batch.next_records(log.config.extent_bytes) {
                let bytes = records.iter().map(|(at, _)| at.framed_bytes()).sum();
                for (at, _) in &records {
                    log.segments.entry(at.segment).and_modify(|it| it.gathered_bytes += at.framed_bytes());
                }
                log.emit(Event::Sweep(records));
                self.moved_bytes += bytes;
                return self.spend(log, bytes);
            } else {
                self.batch = None;
                return self.spend(log, 0);
            }
        }
    }

    fn spend(&mut self, log: &Log, bytes: u64) {
        let pace = log.config.clean_bytes_per_second.max(1) as f64 * self.share.at(log.now);
        let time = Duration::from_secs_f64(bytes as f64 / pace);
        let from = self.next_step.max(BootTime(log.now.0.saturating_sub(BURST)));
        (self.next_step, self.is_paced) = (from + time, true);
    }

    fn read_for_batch(&mut self, log: &mut Log, span: Extent) {
        let Some(segment) = log.segments.get_mut(&span.segment).filter(|it| it.live_bytes > 0) else {
            return;
        };
        segment.pins += 1;
        let batch_time = log.config.youth.div_f64(self.share.at(log.now));
        segment.gathering_until = log.now + YOUTHS_A_ROUND * batch_time;
        if !(segment.is_condemned || segment.damaged) {
            segment.young_until = segment.young_until.max(log.now + batch_time);
        }
        let read = segment.read(span.start, span.bytes());
        self.reads += 1;
        log.submit(Lane::Read, Job::Gather(span), vec![read]);
        // Most of these reads come from the page cache.
        self.spend(log, SEEK_BYTES.max(span.bytes()) / 4);
    }

    pub(crate) fn take_in(&mut self, log: &mut Log, span: Extent, outcome: Outcome) {
        let segment = log.segment(span.segment);
        segment.pins -= 1;
        let salt = segment.stem.salt;
        self.reads -= 1;
        self.is_paced = true;
        let batch = self.batch.as_mut().expect("a batch outlasts its reads");
        // An error, such as a lack of descriptors, says nothing about the records.
        if outcome.is_ok_and(|data| !batch.take_in(span, salt, &data)) {
            log.note_damage(span.segment);
        }
    }
}

/// Old copies go only some time after the new ones are written, and must not fill the disk meanwhile.
fn has_space_to_gather(log: &Log, space: &Space) -> bool {
    space.capacity(log).1 >= space.disk_bytes(log) + 4 * log.config.gather_bytes
}
