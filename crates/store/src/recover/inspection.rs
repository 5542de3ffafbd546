//! Finding one segment's records, by its index or else by reading it all. That is a disk thread's work.

use super::{Digest, Recovery, SEGMENT_END};
use crate::disk::Op;
use crate::format::index::{Builder, Index};
use crate::format::name::Name;
use crate::format::record;
use crate::segment::{Residue, Segment, UnwrittenIndex};
use crate::{Location, Mark};

pub(super) struct Inspection<D> {
    pub segment: Segment,
    pub digest: D,
    /// The damage.
    pub found: Recovery,
    pub records_witnessed: u64,
    witnessed: Option<Mark>,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Index,
    Scan,
    Done,
}

impl<D: Digest> Inspection<D> {
    pub(super) fn new(segment: Segment, witnessed: Option<Mark>) -> Self {
        let step = if segment.index_bytes > 0 { Step::Index } else { Step::Scan };
        Self {
            segment,
            digest: D::default(),
            found: Recovery::default(),
            records_witnessed: 0,
            witnessed,
            step,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.step == Step::Done
    }

    /// What [`Self::take`] is to be given.
    pub(super) fn next_read(&self) -> Vec<Op> {
        let (file, whole) = (self.segment.file.clone(), self.segment.salvage(0, self.segment.file_bytes));
        match self.step {
            Step::Index => vec![Op::Salvage {
                file: self.segment.index_file(),
                offset: 0,
                bytes: self.segment.index_bytes,
            }],
            // After a failed sync the cache can hold what the medium does not, so only the medium is believed.
            Step::Scan => vec![Op::Sync { file: file.clone() }, Op::Uncache { file }, whole],
            Step::Done => Vec::new(),
        }
    }

    pub(super) fn take(&mut self, data: &[u8]) {
        match self.step {
            Step::Index => match Index::read(data, self.segment.stem) {
                Some(index) => self.follow_index(index),
                None => return self.step = Step::Scan,
            },
            Step::Scan => self.scan(data),
            Step::Done => {}
        }
        self.step = Step::Done;
        // A run's file was written to its end.
        if !self.segment.stem.id.is_of_run() {
            self.segment.residue = Residue::Dangerous;
        } else if self.segment.is_condemned {
            // A new index would hide from the next opening that there is something to wipe.
            self.segment.unwritten_index = None;
        }
    }

    fn add(&mut self, at: Location, label: &[u8]) {
        self.records_witnessed += u64::from(self.witnessed.is_some_and(|it| it.covers(at)));
        self.segment.add(at);
        self.digest.add(at, label);
    }

    fn follow_index(&mut self, index: Index) {
        let Segment { stem, file_bytes, .. } = self.segment;
        let mut rebuilt = (file_bytes < index.file_bytes).then(Builder::default);
        for (at, label) in index.filter(|(at, _)| at.end() <= file_bytes) {
            self.add(at, label);
            if let Some(rebuilt) = &mut rebuilt {
                rebuilt.push(at, label.len(), &[label]);
            }
        }
        if let Some(rebuilt) = rebuilt {
            self.found.report_gap(stem, SEGMENT_END, "its end is cut off");
            // No wipe of its end would reach what is left of a run's last record.
            self.segment.is_condemned |= stem.id.is_of_run();
            self.segment.unwritten_index = UnwrittenIndex::abridged(rebuilt.finish(stem, file_bytes));
        }
    }

    fn scan(&mut self, data: &[u8]) {
        let Segment { stem, file_bytes, index_bytes, .. } = self.segment;
        if index_bytes > 0 {
            self.found.report(Name::Index(stem), "it fails its checksum");
        }
        let mut index = Builder::default();
        let (mut position, mut settled, mut holes) = (0, 0, Vec::new());
        while let Some(frame) = record::find(data, stem.salt, position) {
            if !frame.intact || frame.offset as usize > position {
                holes.push(position);
            }
            settled = settled.max(frame.header.settled as usize);
            position = frame.body().end;
            if frame.is_record() {
                let at = Location { segment: stem.id, offset: frame.offset, bytes: frame.header.bytes };
                let label = &data[frame.body()][..frame.header.label_bytes as usize];
                index.push(at, label.len(), &[label]);
                self.add(at, label);
            }
        }
        let segment = &mut self.segment;
        segment.unwritten_index = UnwrittenIndex::whole(index.finish(stem, file_bytes));
        if stem.id.is_of_run() && segment.end < stem.capacity.into() {
            holes.push(segment.end as usize);
            segment.is_condemned = true;
        }

        // The last crash cannot have torn a run, or a segment that had an index.
        let is_damage = |hole: &&usize| **hole < settled || index_bytes > 0 || stem.id.is_of_run();
        if file_bytes < stem.capacity.into() {
            self.found.report_gap(stem, SEGMENT_END, "its end is cut off");
        } else if let Some(&hole) = holes.iter().rfind(is_damage) {
            self.found.report_gap(stem, hole as u32, "a record fails its checksum");
        } else if !holes.is_empty() {
            self.found.torn += 1;
        }
    }
}
