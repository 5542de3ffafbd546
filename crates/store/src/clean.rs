//! Passes over sealed segments, one at a time: a sweep empties one, and a scrub only checks it.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::disk::{Lane, Outcome};
use crate::format::index::Index;
use crate::format::record;
use crate::log::{Event, Job, Log, RETRY_PAUSE};
use crate::read::Reads;
use crate::segment::{Phase, Segment};
use crate::space::{Reserve, Room, Space};
use crate::{Location, SegmentId, unreadable};

const BATCH_BYTES: usize = 128 << 10;
/// Bounds what one turn of the owner's loop spends on a pass.
const CREDIT_BYTES_MAX: i64 = 1 << 20;
/// Unless the disk is full, passes go only so fast as to cover the store in this time. Live commits wait
/// behind whatever is moved.
const ROUND_SECONDS: u64 = 120;
const PACE_BYTES_MIN: u64 = 4 << 20;
/// A segment is worth a patient sweep once one byte in this many is dead. More will die by themselves.
const DEAD_ONE_IN: u64 = 4;
/// On a full disk, it is swept at once if one byte in this many is wasted.
const FULL_WASTED_ONE_IN: u64 = 20;
/// Or in this many, while the reserve is not whole. What has drawn on it may have freed a little in every segment.
const SHORT_WASTED_ONE_IN: u64 = 1_024;
/// With so little live, a segment is cheap to sweep, and is not kept for what sorting may yet take out.
const LEFTOVER_THOUSANDTHS: u64 = 125;
/// A small store need not take its time.
const SWEEPS_A_PATIENCE_MIN: u32 = 36;
const LIVE_TRAFFIC_AGE: Duration = Duration::from_secs(20);
/// For a segment that its sweep did not empty.
const SWEPT_REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Cleaner {
    pass: Option<SegmentPass>,
    /// The owner is answering a sweep, so what it appends is not new.
    is_moving: bool,
    credit_bytes: i64,
    credited_at: BootTime,
    next_patient_sweep: BootTime,
    next_scrub: BootTime,
    /// The last segment scrubbed in this round.
    scrubbed: Option<SegmentId>,
}

struct SegmentPass {
    segment: SegmentId,
    sweeping: bool,
    /// `None` while it is being read.
    data: Option<Bytes>,
    position: usize,
    intact: u64,
    /// See [`Segment::freed`]. In rising order.
    freed: Vec<u32>,
}

fn is_worth_patience(segment: &Segment) -> bool {
    segment.dead_bytes * DEAD_ONE_IN > segment.file_bytes
}

fn live_thousandths(segment: &Segment) -> u64 {
    segment.live_bytes * 1000 / segment.file_bytes.max(1)
}

/// The longest between two sweeps with which every condemned segment is in time.
fn pause_that_meets_deadlines(log: &Log) -> Duration {
    let condemned = log.segments.values().filter(|segment| segment.is_condemned && segment.live_bytes > 0);
    let mut deadlines = Vec::from_iter(condemned.filter_map(|segment| segment.erase_by));
    deadlines.sort_unstable();
    let pauses = deadlines.into_iter().zip(1..).map(|(by, sweeps)| (by.max(log.now) - log.now) / sweeps);
    pauses.min().unwrap_or(Duration::MAX)
}

impl Cleaner {
    /// Up to half of an urgent sweep is moved and swept again, hence twice the credit.
    pub(crate) fn keep_up_with(&mut self, appended_bytes: u64) {
        if !self.is_moving {
            self.earn(2 * appended_bytes);
        }
    }

    /// Call it with each event that the owner is given, and with `None` when the owner comes back.
    pub(crate) fn note_event(&mut self, event: Option<&Event>) {
        self.is_moving = matches!(event, Some(Event::Sweep(_)));
    }

    fn earn(&mut self, bytes: u64) {
        self.credit_bytes = (self.credit_bytes + bytes as i64).min(CREDIT_BYTES_MAX);
    }

    pub(crate) fn choose_pass(&mut self, log: &mut Log, space: &Space, reads: &Reads) {
        if self.pass.is_some() {
            return;
        }
        let sweep = self.choose_sweep(log, space, reads);
        let Some(id) = sweep.or_else(|| self.choose_scrub(log, reads)) else { return };
        let sweeping = sweep.is_some();
        let mut freed = if sweeping { std::mem::take(&mut log.segment(id).freed) } else { Vec::new() };
        freed.sort_unstable();
        self.pass = Some(SegmentPass { segment: id, sweeping, data: None, position: 0, intact: 0, freed });
        let segment = log.segment(id);
        let load = segment.read(0, segment.end);
        segment.pins += 1;
        if !sweeping && segment.index_bytes > 0 && segment.unwritten_index.is_none() {
            segment.pins += 1;
            let read = segment.read_index();
            log.submit(Lane::Bulk, Job::CheckIndex(id), vec![read]);
        }
        log.submit(Lane::Bulk, Job::Load(id), vec![load]);
    }

    fn choose_sweep(&mut self, log: &mut Log, space: &Space, reads: &Reads) -> Option<SegmentId> {
        let (now, full) = (log.now, space.room(log) == Room::Full);
        for segment in log.segments.values_mut().filter(|segment| is_worth_patience(segment)) {
            segment.worthwhile_since.get_or_insert(now);
        }
        // Live traffic leaves nearly empty segments as fast as it comes, so their sweeps cannot wait.
        let is_giving_way = reads.is_giving_way(log) && !full;
        let can_wait = |each: &Segment| {
            !(each.damaged || each.is_condemned) && now - each.first_append > LIVE_TRAFFIC_AGE
        };
        let is_left_to_sorting = |each: &Segment| {
            now < each.sorting_until
                && (each.is_being_sorted || live_thousandths(each) > LEFTOVER_THOUSANDTHS)
                && !(full || each.damaged || each.is_condemned)
        };
        let is_short = space.reserve_after(log, 0) < Reserve::Whole;
        let one_in = if is_short { SHORT_WASTED_ONE_IN } else { FULL_WASTED_ONE_IN };
        let makes_room = |segment: &Segment| segment.wasted_bytes() * one_in >= segment.file_bytes;
        let candidates = log.segments.values().filter(|segment| {
            segment.phase == Phase::Sealed
                && segment.live_bytes > 0
                && now >= segment.rests_until
                && (now >= segment.young_until || full && makes_room(segment))
                && !(is_giving_way && can_wait(segment))
                && !is_left_to_sorting(segment)
                && segment.unreadable.is_none()
                && space.can_afford_sweep(log, segment)
        });
        let urgent = candidates
            .clone()
            .filter(|each| each.damaged || live_thousandths(each) < 490 || (full && makes_room(each)))
            .min_by_key(|segment| (!segment.damaged, live_thousandths(segment)));
        let patience = log.config.clean_patience;
        let is_overdue = |each: &Segment| each.worthwhile_since.is_some_and(|since| now - since >= patience);
        // An erasure gives way to urgent sweeps only on a full disk, and only until its deadline.
        let goes_first = |each: &Segment| each.is_condemned && (!full || each.erase_by <= Some(now));
        let patient = candidates
            .filter(|each| now >= self.next_patient_sweep && (each.is_condemned || is_overdue(each)))
            .min_by_key(|each| (!each.is_condemned, each.erase_by, live_thousandths(each)))
            .filter(|each| urgent.is_none() || goes_first(each));
        let Some(id) = patient.map(|segment| segment.stem.id) else {
            return urgent.map(|segment| segment.stem.id);
        };
        // At this pace, even a store with dead records everywhere is done in twice the patience.
        let pause = patience / SWEEPS_A_PATIENCE_MIN.max(log.segments.len() as u32 / 2);
        self.next_patient_sweep = now + pause.min(pause_that_meets_deadlines(log));
        Some(id)
    }

    fn choose_scrub(&mut self, log: &Log, reads: &Reads) -> Option<SegmentId> {
        let is_giving_way = reads.is_giving_way(log);
        if log.now < self.next_scrub || is_giving_way {
            return None;
        }
        // Downwards, or a journal that grows faster than the scrub goes would keep it from ever coming to the runs.
        let below = self.scrubbed.unwrap_or(SegmentId(u32::MAX));
        let next = (log.segments.range(..below).map(|(_, segment)| segment))
            .rfind(|segment| segment.phase == Phase::Sealed && !segment.damaged);
        let seconds = |bytes| bytes as f64 / log.config.scrub_bytes_per_second.max(1) as f64;
        self.next_scrub = match next {
            Some(segment) => log.now + Duration::from_secs_f64(seconds(segment.end)),
            None if self.scrubbed.is_some() => log.now + log.config.scrub_rest,
            None => log.now,
        };
        self.scrubbed = next.map(|segment| segment.stem.id);
        self.scrubbed
    }

    pub(crate) fn loaded(&mut self, log: &mut Log, id: SegmentId, outcome: Outcome) {
        log.segment(id).pins -= 1;
        let whole = 0..log.segment(id).end;
        let Some(data) = unreadable::judge(log, id, whole, outcome) else { return self.pass = None };
        self.pass.as_mut().expect("a pass outlasts its load").data = Some(data);
    }

    pub(crate) fn index_checked(&mut self, log: &mut Log, id: SegmentId, outcome: Outcome) {
        let segment = log.segment(id);
        segment.pins -= 1;
        // A wrong suspicion costs only a sweep, which goes by the segment itself.
        let is_suspect = match outcome {
            Ok(data) => Index::read(&data, segment.stem).is_none(),
            Err(error) => unreadable::may_be_damage(&error),
        };
        if is_suspect {
            log.note_damage(id);
        }
    }

    /// In bytes a second.
    fn pace(&self, log: &Log, space: &Space) -> u64 {
        let stored = log.segments.len() as u64 * u64::from(log.config.segment_bytes);
        let wanted = if space.room(log) == Room::Full { u64::MAX } else { stored / ROUND_SECONDS };
        wanted.max(PACE_BYTES_MIN).min(log.config.clean_bytes_per_second)
    }

    /// Goes through one batch of the present pass. False if there is none, or it must wait.
    pub(crate) fn advance_pass(&mut self, log: &mut Log, space: &Space) -> bool {
        let Some(SegmentPass { data: Some(_), .. }) = self.pass else { return false };
        let (behind, pace, room) = (log.is_behind(), self.pace(log, space), log.room_to_move() as i64);
        let elapsed = (log.now - std::mem::replace(&mut self.credited_at, log.now)).min(RETRY_PAUSE);
        // Time alone earns no more than there is room for, or a stuck disk would fill the memory with moves.
        let earned = (elapsed.as_secs_f64() * pace as f64) as i64;
        self.earn(earned.min(room - self.credit_bytes).max(0) as u64);
        if behind || self.credit_bytes <= 0 {
            return false;
        }
        let Some(mut pass) = self.pass.take() else { return false };
        let Some(segment) = log.segments.get(&pass.segment).filter(|segment| segment.live_bytes > 0) else {
            log.hasten_chores();
            return true;
        };
        let start = pass.position;
        let (mut records, more) = pass.next_batch(segment.stem.salt);
        records.retain(|(at, _)| pass.freed.binary_search(&at.offset).is_err());
        self.credit_bytes -= (pass.position - start) as i64;
        if pass.sweeping && !records.is_empty() {
            log.emit(Event::Sweep(records));
        }
        if more {
            self.pass = Some(pass);
        } else {
            self.finish_pass(log, &pass);
        }
        true
    }

    fn finish_pass(&mut self, log: &mut Log, pass: &SegmentPass) {
        if pass.intact < log.segment(pass.segment).records {
            log.note_damage(pass.segment);
        }
        if pass.sweeping {
            let now = log.now;
            let segment = log.segment(pass.segment);
            segment.rests_until = now + SWEPT_REST;
            if segment.damaged {
                log.emit(Event::Damaged(pass.segment));
            }
        }
        log.hasten_chores();
    }
}

impl SegmentPass {
    /// The next intact records, and whether more may follow.
    fn next_batch(&mut self, salt: u64) -> (Vec<(Location, Bytes)>, bool) {
        let data = self.data.clone().unwrap_or_default();
        let limit = self.position + BATCH_BYTES;
        let mut records = Vec::new();
        while self.position < limit {
            let Some(frame) = record::find(&data, salt, self.position) else { return (records, false) };
            self.position = frame.body().end;
            if frame.is_record() {
                self.intact += 1;
                let at = Location { segment: self.segment, offset: frame.offset, bytes: frame.header.bytes };
                records.push((at, data.slice(frame.body())));
            }
        }
        (records, true)
    }
}
