//! Opening a folder in whatever state it was left.

mod inspection;
mod last_resort;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;

use self::inspection::Inspection;
use crate::disk::{Disk, JobError, Lane, Op, Work};
use crate::error::OpenError;
use crate::format::VERSION;
use crate::format::name::{Name, Stem};
use crate::segment::{Phase, Segment};
use crate::witness::Line;
use crate::{Abridger, Config, Location, Mark, SegmentId};

/// Files are read and gone through by the threads of all these.
const LANES: [Lane; 3] = [Lane::Read, Lane::PromptRead, Lane::Bulk];
/// An offset behind every record.
const SEGMENT_END: u32 = u32::MAX;

/// What the owner makes of one file's labels. A disk thread fills it.
pub trait Digest: Default + Send + 'static {
    type Abridger: Abridger;

    /// Takes the file's next intact record.
    fn add(&mut self, at: Location, label: &[u8]);
}

impl Digest for Vec<(Location, Box<[u8]>)> {
    type Abridger = ();

    fn add(&mut self, at: Location, label: &[u8]) {
        self.push((at, label.into()));
    }
}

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

impl Recovery {
    fn report(&mut self, name: Name, problem: &str) {
        tracing::error!(file = &*name.file(), "a file is damaged: {problem}");
        self.damaged += 1;
    }

    fn report_gap(&mut self, stem: Stem, offset: u32, problem: &str) {
        self.report(Name::Log(stem), problem);
        let gap = Location { segment: stem.id, offset, bytes: 0 };
        self.last_gap = self.last_gap.max((!stem.id.is_of_run()).then_some(gap));
    }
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

/// What the folder holds.
pub(crate) struct Found {
    pub segments: BTreeMap<SegmentId, Segment>,
    pub spares: BTreeSet<u64>,
    /// What was incomplete or on its way out.
    pub litter: Vec<Name>,
    pub recovery: Recovery,
    /// Of the last record.
    pub mark: Option<Mark>,
    /// The one to go on with.
    pub line: Option<Line>,
}

/// The digests of runs come first, and then the journal's in its order.
pub(crate) fn recover<D: Digest>(disk: &mut dyn Disk, config: &Config) -> Result<(Found, Vec<D>), OpenError> {
    let listing = Listing::read(disk, config)?;
    let (witnessed, opening, mut records_witnessed) = (disk.recall_mark(), disk.recall_opening(), 0);
    let (mut recovery, mut segments, mut digests) = (tidy(disk, &listing)?, BTreeMap::new(), Vec::new());
    for file in inspect_all(disk, &listing, witnessed)? {
        recovery.records += file.segment.records;
        recovery.damaged += file.found.damaged;
        recovery.torn += file.found.torn;
        recovery.last_gap = recovery.last_gap.max(file.found.last_gap);
        records_witnessed += file.records_witnessed;
        segments.insert(file.segment.stem.id, file.segment);
        digests.push(file.digest);
    }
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
    let mut found = Found { segments, spares: listing.spares, litter: listing.litter, recovery, mark, line };
    last_resort::reopen_last_segment(disk, config, &mut found, &mut digests)?;
    Ok((found, digests))
}

fn tidy(disk: &mut dyn Disk, listing: &Listing) -> Result<Recovery, JobError> {
    let mut recovery = Recovery::default();
    let mut ops = Vec::new();
    for &stem in listing.indexes.keys().filter(|stem| !listing.logs.contains_key(stem)) {
        recovery.report_gap(stem, SEGMENT_END, "it is missing");
        ops.push(Op::Shred { file: Name::Index(stem).file() });
    }
    let to = Name::Format(VERSION).file();
    match listing.version {
        Some(VERSION) => {}
        Some(earlier) => ops.push(Op::Rename { file: Name::Format(earlier).file(), to }),
        None => ops.push(Op::Create { file: to, bytes: 0, prewrite: false }),
    }
    ops.push(Op::SyncFolder);
    disk.submit(Lane::Read, 0, ops);
    disk.wait().outcome.map(|_| recovery)
}

fn inspect_all<D: Digest>(
    disk: &mut dyn Disk,
    listing: &Listing,
    witnessed: Option<Mark>,
) -> Result<Vec<Inspection<D>>, OpenError> {
    let stems = Vec::from_iter(listing.logs.keys().copied());
    if let Some(twins) = stems.array_windows().find(|[one, other]| one.id == other.id) {
        let [one, other] = twins.map(|stem| Name::Log(stem).file());
        return Err(OpenError::Disk(format!("{one} and {other} are from different stores")));
    }
    let (hand_back, handed_back) = mpsc::channel();
    let mut lanes = LANES.into_iter().cycle();
    let mut go_on = |disk: &mut dyn Disk, mut file: Inspection<D>| {
        let (mut ops, hand_back) = (file.next_read(), hand_back.clone());
        ops.push(Work::op(move |read| {
            file.take(read);
            _ = hand_back.send(file);
        }));
        disk.submit(lanes.next().expect("they never end"), 0, ops);
    };
    for (&stem, &bytes) in &listing.logs {
        let mut segment = Segment::new(stem, Phase::Sealed, bytes);
        // Even an empty index is a file to remove with its segment.
        segment.index_bytes = listing.indexes.get(&stem).map_or(0, |&bytes| bytes.max(1));
        go_on(disk, Inspection::new(segment, witnessed));
    }
    let mut done = Vec::new();
    while done.len() < stems.len() {
        disk.wait().outcome?;
        match handed_back.try_recv().expect("each job that succeeds hands one back") {
            file if file.is_done() => done.push(file),
            file => go_on(disk, file),
        }
    }
    done.sort_by_cached_key(|file| (!file.segment.stem.id.is_of_run(), file.segment.stem.id));
    Ok(done)
}
