//! Opening a folder in whatever state it was left.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use postern_wire::BootTime;

use crate::disk::{Disk, JobError, Lane, Op, Outcome};
use crate::error::OpenError;
use crate::format::index::{Builder, Index};
use crate::format::name::{Name, Stem};
use crate::format::{VERSION, record};
use crate::segment::{Phase, Residue, Segment};
use crate::witness::Line;
use crate::{Config, Location, Mark, SegmentId};

/// Index files that are being read while an earlier one is gone through. On a cold disk the reading takes as long as the rest.
const READ_AHEAD: usize = 8;
/// An offset behind every record.
const SEGMENT_END: u32 = u32::MAX;

impl From<JobError> for OpenError {
    fn from(error: JobError) -> Self {
        Self::Disk(error.to_string())
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Recovery {
    pub records: u64,
    /// Files found damaged, cut off or missing. Damage inside an indexed segment shows only when it is read.
    pub damaged: u64,
    /// The last place in the journal where that damage may have taken records. A bad index takes none.
    pub last_gap: Option<Location>,
    /// Segments whose last write a crash left incomplete.
    pub torn: u64,
    /// A witness shows that nothing durable has been lost since [`crate::Store::start_marking`] was called, in the
    /// last opening or in an earlier one.
    pub is_unbroken: bool,
    /// A witness shows that something durable has been lost, and [`crate::Store::forget_loss`] has not been called since.
    pub is_old: bool,
}

/// The folder's files, with their lengths.
#[derive(Default)]
struct Listing {
    version: Option<u32>,
    logs: BTreeMap<Stem, u64>,
    indexes: BTreeMap<Stem, u64>,
    spares: BTreeSet<u64>,
    litter: Vec<Name>,
}

impl Listing {
    fn read(disk: &mut dyn Disk, config: &Config) -> Result<Self, OpenError> {
        let mut listing = Self::default();
        for (file, bytes) in disk.list().map_err(OpenError::List)? {
            match Name::parse(&file) {
                Some(Name::Format(version @ 1..=VERSION)) => {
                    listing.version = listing.version.max(Some(version))
                }
                Some(Name::Format(other)) => return Err(OpenError::Format(other)),
                Some(Name::Log(stem)) => _ = listing.logs.insert(stem, bytes),
                Some(Name::Index(stem)) => _ = listing.indexes.insert(stem, bytes),
                Some(Name::Spare(spare)) if bytes == u64::from(config.segment_bytes) => {
                    listing.spares.insert(spare);
                }
                other => listing.litter.extend(other),
            }
        }
        Ok(listing)
    }
}

struct Opener<'a> {
    disk: &'a mut dyn Disk,
    visit: &'a mut dyn FnMut(Location, &[u8]),
    recovery: Recovery,
    /// How many it has begun.
    jobs: u64,
    /// Those that ended while it waited for another.
    finished: BTreeMap<u64, Outcome>,
}

/// What the folder holds.
pub(crate) struct Found {
    pub segments: BTreeMap<SegmentId, Segment>,
    pub spares: BTreeSet<u64>,
    pub recovery: Recovery,
    /// Of the last record.
    pub mark: Option<Mark>,
    /// The one to go on with.
    pub line: Option<Line>,
}

pub(crate) fn recover(
    disk: &mut dyn Disk,
    config: &Config,
    visit: &mut dyn FnMut(Location, &[u8]),
) -> Result<Found, OpenError> {
    let listing = Listing::read(disk, config)?;
    let (witnessed, opening, mut records_witnessed) = (disk.recall_mark(), disk.recall_opening(), 0);
    let visit = &mut |at, label: &[u8]| {
        records_witnessed += u64::from(witnessed.is_some_and(|it| it.covers(at)));
        visit(at, label);
    };
    let mut opener =
        Opener { disk, visit, recovery: Recovery::default(), jobs: 0, finished: BTreeMap::new() };
    opener.tidy(&listing)?;
    let segments = opener.segments(&listing)?;
    let mut recovery = opener.recovery;
    let is_reached = |mark: Mark, records| {
        mark.records == records && segments.get(&mark.segment).is_some_and(|it| it.stem.salt == mark.salt)
    };
    let last = segments.values().rfind(|segment| segment.records > 0 && !segment.stem.id.is_of_run());
    let is_passed = |mark: Mark| {
        mark != Mark::LOSS
            && !segments.contains_key(&mark.segment)
            && last.is_some_and(|last| {
                last.stem.id > mark.segment && Line::of(last.stem.salt) == Line::of(mark.salt)
            })
    };
    let is_missed = |mark, records| !is_reached(mark, records) && !is_passed(mark);
    recovery.is_old = witnessed.is_some_and(|mark| is_missed(mark, records_witnessed))
        || opening.is_some_and(|mark| is_missed(mark, 0));
    recovery.is_unbroken = recovery.damaged == 0
        && !recovery.is_old
        && witnessed.is_some_and(|mark| is_reached(mark, records_witnessed));
    let line = last.filter(|_| !recovery.is_old).map(|last| Line::of(last.stem.salt));
    let mark = last.map(|last| Mark {
        segment: last.stem.id,
        salt: last.stem.salt,
        end: last.end,
        records: last.records,
    });
    Ok(Found { segments, spares: listing.spares, recovery, mark, line })
}

impl Opener<'_> {
    fn begin(&mut self, ops: Vec<Op>) -> u64 {
        self.jobs += 1;
        self.disk.submit(Lane::Read, self.jobs, ops);
        self.jobs
    }

    fn finish(&mut self, job: u64) -> Outcome {
        loop {
            if let Some(outcome) = self.finished.remove(&job) {
                return outcome;
            }
            let completion = self.disk.wait();
            self.finished.insert(completion.job, completion.outcome);
        }
    }

    fn run(&mut self, ops: Vec<Op>) -> Outcome {
        let job = self.begin(ops);
        self.finish(job)
    }

    fn report(&mut self, name: Name, problem: &str) {
        tracing::error!(file = &*name.file(), "a file is damaged: {problem}");
        self.recovery.damaged += 1;
    }

    fn report_gap(&mut self, stem: Stem, offset: u32, problem: &str) {
        self.report(Name::Log(stem), problem);
        let gap = Location { segment: stem.id, offset, bytes: 0 };
        self.recovery.last_gap = self.recovery.last_gap.max((!stem.id.is_of_run()).then_some(gap));
    }

    fn tidy(&mut self, listing: &Listing) -> Result<(), JobError> {
        let mut ops: Vec<_> = listing.litter.iter().map(|name| Op::Shred { file: name.file() }).collect();
        for &stem in listing.indexes.keys().filter(|stem| !listing.logs.contains_key(stem)) {
            self.report_gap(stem, SEGMENT_END, "it is missing");
            ops.push(Op::Shred { file: Name::Index(stem).file() });
        }
        let to = Name::Format(VERSION).file();
        match listing.version {
            Some(VERSION) => {}
            Some(earlier) => ops.push(Op::Rename { file: Name::Format(earlier).file(), to }),
            None => ops.push(Op::Create { file: to, bytes: 0, prewrite: false }),
        }
        ops.push(Op::SyncFolder);
        self.run(ops).map(drop)
    }

    fn segments(&mut self, listing: &Listing) -> Result<BTreeMap<SegmentId, Segment>, OpenError> {
        let mut found: Vec<_> =
            listing.logs.iter().map(|(&stem, &bytes)| Segment::new(stem, Phase::Sealed, bytes)).collect();
        if let Some([one, other]) = found.array_windows().find(|[one, other]| one.stem.id == other.stem.id) {
            return Err(OpenError::Disk(format!(
                "{} and {} are from different stores",
                one.file, other.file
            )));
        }
        for segment in &mut found {
            // Even an empty index is a file to remove with its segment.
            segment.index_bytes = listing.indexes.get(&segment.stem).map_or(0, |&bytes| bytes.max(1));
        }
        found.sort_by_key(|segment| !segment.stem.id.is_of_run());
        let mut reads = VecDeque::new();
        for at in 0..found.len() {
            for ahead in found[at..].iter().take(READ_AHEAD).skip(reads.len()) {
                reads.push_back(
                    self.begin(Vec::from_iter((ahead.index_bytes > 0).then(|| ahead.read_index()))),
                );
            }
            let (segment, read) = (&mut found[at], reads.pop_front().expect("each segment has its read"));
            match Index::read(&self.finish(read)?, segment.stem) {
                Some(stub) if stub.is_stub => self.scan(segment, stub.last().map(|(at, _)| at.end()))?,
                Some(index) => self.follow_index(segment, index),
                None => self.scan(segment, None)?,
            }
            // A run's file was written to its end.
            if !segment.stem.id.is_of_run() {
                segment.residue = Residue::Dangerous;
            } else if segment.is_condemned {
                // A new index would hide from the next opening that there is something to wipe.
                segment.unwritten_index = None;
            }
            self.recovery.records += segment.records;
        }
        Ok(found.into_iter().map(|segment| (segment.stem.id, segment)).collect())
    }

    fn follow_index(&mut self, segment: &mut Segment, index: Index) {
        let mut rebuilt = (segment.file_bytes < index.file_bytes).then(Builder::default);
        let file_bytes = segment.file_bytes;
        for (at, label) in index.filter(|(at, _)| at.end() <= file_bytes) {
            segment.add(at);
            (self.visit)(at, label);
            if let Some(rebuilt) = &mut rebuilt {
                rebuilt.push(at, label.len(), &[label]);
            }
        }
        if let Some(rebuilt) = rebuilt {
            self.report_gap(segment.stem, SEGMENT_END, "its end is cut off");
            // No wipe of its end would reach what is left of a run's last record.
            segment.is_condemned |= segment.stem.id.is_of_run();
            segment.unwritten_index = Some(rebuilt.finish(segment.stem, file_bytes));
        }
    }

    /// `end` is where its records end, if a stub says so.
    fn scan(&mut self, segment: &mut Segment, end: Option<u64>) -> Result<(), JobError> {
        if segment.index_bytes > 0 && end.is_none() {
            self.report(Name::Index(segment.stem), "it fails its checksum");
        }
        // After a failed sync the cache can hold what the medium does not, so only the medium is believed.
        let file = segment.file.clone();
        let read = segment.read(0, segment.file_bytes);
        let data = match end {
            Some(_) => self.run(vec![read])?,
            None => self.run(vec![Op::Sync { file: file.clone() }, Op::Uncache { file }, read])?,
        };

        let mut index = Builder::default();
        let (mut position, mut settled, mut holes) = (0, 0, Vec::new());
        while let Some(frame) = record::find(&data, segment.stem.salt, position) {
            if !frame.intact || frame.offset as usize > position {
                holes.push(position);
            }
            settled = settled.max(frame.header.settled as usize);
            position = frame.body().end;
            if frame.is_record() {
                let at =
                    Location { segment: segment.stem.id, offset: frame.offset, bytes: frame.header.bytes };
                let label = &data[frame.body()][..frame.header.label_bytes as usize];
                segment.add(at);
                index.push(at, label.len(), &[label]);
                (self.visit)(at, label);
            }
        }
        segment.unwritten_index = Some(index.finish(segment.stem, segment.file_bytes));
        if end.is_some() {
            // Opening, in which the time stands at zero, need not wait for that index.
            segment.index_at = BootTime(Duration::from_nanos(1));
        }
        let end = end.or(segment.stem.id.is_of_run().then_some(segment.stem.capacity.into()));
        if end.is_some_and(|end| segment.end < end) {
            holes.push(segment.end as usize);
            segment.is_condemned = true;
        }

        // The last crash cannot have torn a run, or a segment that had an index.
        let is_damage =
            |hole: &&usize| **hole < settled || segment.index_bytes > 0 || segment.stem.id.is_of_run();
        if segment.file_bytes < segment.stem.capacity.into() {
            self.report_gap(segment.stem, SEGMENT_END, "its end is cut off");
        } else if let Some(&hole) = holes.iter().rfind(is_damage) {
            self.report_gap(segment.stem, hole as u32, "a record fails its checksum");
        } else if !holes.is_empty() {
            self.recovery.torn += 1;
        }
        Ok(())
    }
}
