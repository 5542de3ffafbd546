//! Overwriting freed records that have become a danger.
//!
//! A freed record stays in its segment, then in a spare, and then behind the end of the segment that the spare
//! becomes. An erasure sweeps the segments that hold one, and wipes the rest without asking whose it was.
//! Nothing here is saved: a start presumes the worst of spares and ends, and the owner frees its records anew.

use std::time::Duration;

use postern_wire::{BootTime, IdSet};

use crate::disk::{Lane, Op, Outcome};
use crate::format::name::Name;
use crate::format::record::HEADER_BYTES;
use crate::segment::Phase;
use crate::space::Spare;
use crate::store::Job;
use crate::{Location, SegmentId, Store};

/// Segments are ended early, and their ends wiped, at most this many times in one patience.
const ROLLS_A_PATIENCE: u32 = 36;
const ENDS_A_PATIENCE: u32 = 9_000;

/// Names the records that are erased together. Two that share one by chance are only erased sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject(pub u32);

/// What earlier use has left in a spare, or behind a segment's end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Residue {
    None,
    Harmless,
    Dangerous,
}

#[derive(Default)]
pub(crate) struct Eraser {
    subjects: IdSet<Subject>,
    starts_at: Option<BootTime>,
    next_roll: BootTime,
    next_end: BootTime,
    is_wiping_an_end: bool,
}

impl Store {
    /// Like [`Self::free`], for a record that may have to be erased later.
    pub fn free_secret(&mut self, at: Location, subject: Subject) {
        self.free(at);
        let buried = &mut self.segment(at.segment).buried;
        if buried.last() != Some(&subject) {
            buried.push(subject);
        }
    }

    /// Like [`Self::free`], for a record that is to be erased, and whose space comes back with that.
    pub fn purge(&mut self, at: Location) {
        self.free(at);
        self.segment(at.segment).holds_purged = true;
        self.plan_erasure(Duration::ZERO);
    }

    /// Erases all that has been freed under `subject`. That starts after one patience, and takes two more.
    pub fn erase(&mut self, subject: Subject) {
        self.eraser.subjects.insert(subject);
        self.plan_erasure(Duration::ZERO);
    }

    /// Has an erasure start as if it had been asked for so long `ago`.
    pub fn plan_erasure(&mut self, ago: Duration) {
        let at = self.now + self.config.clean_patience.saturating_sub(ago);
        self.eraser.starts_at = Some(self.eraser.starts_at.map_or(at, |planned| planned.min(at)));
    }

    pub(crate) fn tend_erasure(&mut self) {
        if self.eraser.starts_at.take_if(|at| self.now >= *at).is_some() {
            self.condemn();
        }
        self.end_dangerous_segment();
        self.wipe_spare();
        self.wipe_end();
    }

    fn condemn(&mut self) {
        let subjects = std::mem::take(&mut self.eraser.subjects);
        for segment in self.segments.values_mut() {
            segment.is_condemned |= segment.holds_purged
                || !subjects.is_empty() && segment.buried.iter().any(|subject| subjects.contains(subject));
        }
        let ends = self.segments.values_mut().map(|segment| &mut segment.residue);
        for residue in ends.chain(self.space.spares.iter_mut().map(|spare| &mut spare.residue)) {
            if *residue == Residue::Harmless {
                *residue = Residue::Dangerous;
            }
        }
    }

    /// Only a sealed segment can be swept or wiped, and a quiet store would not seal one for an hour.
    fn end_dangerous_segment(&mut self) {
        let mut unsealed = self.segments.range(self.writer.tail.segment()..);
        if self.now >= self.eraser.next_roll
            && unsealed.any(|(_, segment)| segment.is_dangerous())
            && self.ready_segments() > 0
            && self.active().phase == Phase::Open
        {
            self.eraser.next_roll = self.now + self.config.clean_patience / ROLLS_A_PATIENCE;
            self.roll();
        }
    }

    fn wipe_spare(&mut self) {
        let dangerous = self.space.spares.iter().position(|spare| spare.residue == Residue::Dangerous);
        if let Some(index) = dangerous.filter(|_| !self.space.is_wiping) {
            let spare = self.space.spares.remove(index);
            self.space.is_wiping = true;
            let wipe = Op::Wipe { file: Name::Spare(spare.number).file(), from: 0 };
            self.submit(Lane::Bulk, Job::WipeSpare(spare), vec![wipe]);
        }
    }

    pub(crate) fn spare_wiped(&mut self, spare: Spare, outcome: Outcome) {
        self.space.is_wiping = false;
        match outcome.inspect_err(|error| tracing::error!(%error)) {
            Ok(_) => self.space.spares.push(Spare { residue: Residue::None, ..spare }),
            Err(_) => self.discard_spare(spare),
        }
    }

    fn wipe_end(&mut self) {
        if self.eraser.is_wiping_an_end || self.now < self.eraser.next_end {
            return;
        }
        let Some(segment) = self.segments.values_mut().find(|segment| {
            (segment.phase, segment.residue) == (Phase::Sealed, Residue::Dangerous)
                && !(segment.is_condemned || segment.damaged)
        }) else {
            return;
        };
        segment.pins += 1;
        // A stamp may follow the last record.
        let wipe = Op::Wipe { file: segment.file.clone(), from: segment.end + HEADER_BYTES as u64 };
        let job = Job::WipeEnd(segment.stem.id);
        self.eraser.is_wiping_an_end = true;
        self.eraser.next_end = self.now + self.config.clean_patience / ENDS_A_PATIENCE;
        self.submit(Lane::Bulk, job, vec![wipe]);
    }

    pub(crate) fn end_wiped(&mut self, id: SegmentId, outcome: Outcome) {
        self.eraser.is_wiping_an_end = false;
        let segment = self.segment(id);
        segment.pins -= 1;
        match outcome.inspect_err(|error| tracing::error!(%error)) {
            Ok(_) => segment.residue = Residue::None,
            Err(_) => segment.is_condemned = true,
        }
    }
}
