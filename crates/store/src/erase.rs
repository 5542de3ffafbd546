//! Overwriting freed records that have become a danger.
//!
//! A freed record stays in its segment, then in a spare, and then behind the end of the segment that the spare
//! becomes. An erasure sweeps the segments that hold one, and wipes the rest without asking whose it was.
//! Nothing here is saved: a start presumes the worst of spares and ends, and the owner frees its records anew.

use std::time::Duration;

use postern_wire::{BootTime, IdSet};

use crate::SegmentId;
use crate::commit::Writer;
use crate::disk::{Lane, Op, Outcome};
use crate::format::record::HEADER_BYTES;
use crate::log::{Job, Log};
use crate::read::Reads;
use crate::segment::{Phase, Residue, Subject};
use crate::space::Space;

/// Segments are ended early, and their ends wiped, at most this many times in one patience.
const ROLLS_A_PATIENCE: u32 = 36;
const ENDS_A_PATIENCE: u32 = 9_000;
/// From when a segment becomes dangerous to its deadline. It is late one patience after that.
const PATIENCES_TO_ERASE: u32 = 2;

#[derive(Default)]
pub(crate) struct Eraser {
    subjects: IdSet<Subject>,
    starts_at: Option<BootTime>,
    next_roll: BootTime,
    next_end: BootTime,
    is_wiping_an_end: bool,
}

impl Eraser {
    pub(crate) fn erase(&mut self, log: &Log, subject: Subject) {
        self.subjects.insert(subject);
        self.plan(log, Duration::ZERO);
    }

    pub(crate) fn plan(&mut self, log: &Log, ago: Duration) {
        let at = log.now + log.config.clean_patience.saturating_sub(ago);
        self.starts_at = Some(self.starts_at.map_or(at, |planned| planned.min(at)));
    }

    pub(crate) fn is_planned(&self) -> bool {
        self.starts_at.is_some()
    }

    pub(crate) fn tend(&mut self, log: &mut Log, space: &mut Space, writer: &mut Writer, reads: &Reads) {
        if self.starts_at.take_if(|at| log.now >= *at).is_some() {
            self.condemn(log, space);
        }
        let deadline = log.now + PATIENCES_TO_ERASE * log.config.clean_patience;
        for segment in log.segments.values_mut() {
            segment.erase_by = segment.is_dangerous().then(|| segment.erase_by.unwrap_or(deadline));
        }
        self.end_dangerous_segment(log, space, writer);
        space.wipe_spare(log, reads.is_giving_way(log));
        self.wipe_end(log);
    }

    /// How many segments are well past their deadlines. With no erasure asked for, a start's presumptions do not count.
    pub(crate) fn count_late(log: &Log) -> usize {
        let deadlines = log.segments.values().filter_map(|segment| segment.erase_by);
        deadlines.filter(|by| log.erasures > 0 && log.now >= *by + log.config.clean_patience).count()
    }

    fn condemn(&mut self, log: &mut Log, space: &mut Space) {
        log.erasures += 1;
        let subjects = std::mem::take(&mut self.subjects);
        for segment in log.segments.values_mut() {
            segment.is_condemned |= segment.holds_purged
                || !subjects.is_empty() && segment.buried.iter().any(|subject| subjects.contains(subject));
            segment.residue.presume_dangerous();
        }
        space.presume_spares_dangerous();
    }

    /// Only a sealed segment can be swept or wiped, and a quiet store would not seal one for an hour.
    fn end_dangerous_segment(&mut self, log: &mut Log, space: &mut Space, writer: &mut Writer) {
        let mut unsealed = log.segments.range(log.tail.segment()..SegmentId::FIRST_OF_RUNS);
        if log.now >= self.next_roll
            && unsealed.any(|(_, segment)| segment.is_dangerous())
            && space.can_afford_roll(log)
            && log.active().phase == Phase::Open
        {
            self.next_roll = log.now + log.config.clean_patience / ROLLS_A_PATIENCE;
            writer.roll(log, space);
        }
    }

    fn wipe_end(&mut self, log: &mut Log) {
        if self.is_wiping_an_end || log.now < self.next_end {
            return;
        }
        let Some(segment) = log.segments.values_mut().find(|segment| {
            (segment.phase, segment.residue) == (Phase::Sealed, Residue::Dangerous)
                && !(segment.is_condemned || segment.damaged)
        }) else {
            return;
        };
        segment.pins += 1;
        // A stamp may follow the last record.
        let wipe = Op::Wipe { file: segment.file.clone(), from: segment.end + HEADER_BYTES as u64 };
        let job = Job::WipeEnd(segment.stem.id);
        self.is_wiping_an_end = true;
        self.next_end = log.now + log.config.clean_patience / ENDS_A_PATIENCE;
        log.submit(Lane::Bulk, job, vec![wipe]);
    }

    pub(crate) fn end_wiped(&mut self, log: &mut Log, id: SegmentId, outcome: Outcome) {
        self.is_wiping_an_end = false;
        let segment = log.segment(id);
        segment.pins -= 1;
        match outcome.inspect_err(|error| tracing::error!(%error)) {
            Ok(_) => segment.residue = Residue::None,
            Err(_) => segment.is_condemned = true,
        }
    }
}
