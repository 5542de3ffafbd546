//! Copies what waits in the journal into *runs*, where records that are read together lie side by side, and merges runs.
//!
//! Either is one *pass*: a walk through the owner's index picks the records, a batch at a time. A disk thread reads them
//! in the order of the disk, and lays them out in the order of the walk, which meanwhile picks the next. Each file of a run gets its name only when it
//! is whole and durable, and only then is the owner told. So a crash can do no more than leave some records twice.
//!
//! This file drives and paces a pass, `choice` chooses it, and `batch` is the disk thread's part.

mod batch;
mod choice;

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use self::batch::{Batch, RunFile};
use self::choice::{Chooser, Source};
use crate::disk::{Lane, Op, Outcome};
use crate::format::name::{FileName, Name};
use crate::log::{Event, Job, Log};
use crate::read::Reads;
use crate::segment::{Phase, Segment, UnwrittenIndex};
use crate::shred::shred;
use crate::space::{Room, Space};
use crate::witness::Line;
use crate::{Location, Mark, SegmentId, unreadable};

/// A commit waits behind no more of a run than this.
const STEP_BYTES: usize = 1 << 20;
const WALK_PAUSE: Duration = Duration::from_millis(1);
const GIVING_WAY_PAUSE: Duration = Duration::from_millis(50);
/// After each job it rests as long as the job took, which leaves others half of any disk. A read or write that takes
/// longer than this shows a crowded disk, and the rest grows to at most so many times the job. A flood leaves no time
/// for rests.
const CROWDED: Duration = Duration::from_millis(20);
const RESTS_A_JOB_MAX: f64 = 4.0;
const REST_MAX: Duration = Duration::from_secs(1);

/// The owner's index of the records that belong in runs.
pub trait Contents {
    fn rewind(&mut self);

    /// Offers some more live records, in the order in which they should lie, until `take` says that it has enough.
    /// Returns whether the walk is over.
    fn walk(&mut self, take: impl FnMut(Location) -> bool) -> bool;
}

/// A durable copy of a record that was live a moment ago.
#[derive(Debug)]
pub struct Copied {
    pub from: Location,
    pub to: Location,
    pub label: Bytes,
}

pub(crate) struct Sorter {
    chooser: Chooser,
    pass: Option<Pass>,
    next_file: SegmentId,
    next_step: BootTime,
    /// Of the job that is under way. There is never more than one.
    started_at: Option<BootTime>,
    written_bytes: u64,
}

struct Pass {
    source: Source,
    /// The files of one run share it.
    line: Line,
    batch_bytes: u64,
    /// As when it began. After another erasure, a batch may hold what that has erased.
    erasures: u64,
    is_walked: bool,
    next_walk: BootTime,
    has_written: bool,
    batch: Batch,
    picked: Picked,
    stage: Stage,
}

impl Pass {
    fn is_picking(&self) -> bool {
        !self.is_walked && self.picked.in_whole_files.1 < self.batch_bytes
    }

    fn pick(&mut self, log: &Log, contents: &mut impl Contents) {
        if self.is_picking() && log.now >= self.next_walk {
            self.next_walk = log.now + WALK_PAUSE;
            self.is_walked = contents.walk(|at| {
                if self.source.has(at) {
                    self.picked.push(at, log.config.segment_bytes);
                }
                self.picked.in_whole_files.1 >= self.batch_bytes
            });
        }
    }

    fn waits_for_walk(&self) -> bool {
        matches!(self.stage, Stage::Picking) && self.is_picking()
    }
}

enum Stage {
    Picking,
    /// With the segment of the reads that are under way, and their number.
    Reading(Option<(SegmentId, u32)>),
    LayingOut,
    Writing {
        run: RunFile,
        draft: FileName,
        is_created: bool,
        written: usize,
    },
}

/// For the next batch.
#[derive(Default)]
struct Picked {
    records: Vec<Location>,
    bytes: u64,
    /// The records and bytes of those that fill whole files.
    in_whole_files: (usize, u64),
}

impl Picked {
    fn push(&mut self, at: Location, file_bytes: u32) {
        if self.bytes - self.in_whole_files.1 + at.framed_bytes() > file_bytes.into() {
            self.in_whole_files = (self.records.len(), self.bytes);
        }
        self.records.push(at);
        self.bytes += at.framed_bytes();
    }

    /// A short file cannot be recycled, so only a run's last is one.
    fn take_whole_files(&mut self) -> Vec<Location> {
        let (records, bytes) = std::mem::take(&mut self.in_whole_files);
        self.bytes -= bytes;
        self.records.drain(..records).collect()
    }
}

impl Sorter {
    pub(crate) fn new(log: &Log) -> Self {
        let next_file = log.runs().next_back().map_or(SegmentId::FIRST_OF_RUNS, |last| last.stem.id.next());
        let (chooser, pass, next_step, started_at, written_bytes) = Default::default();
        Self { chooser, pass, next_file, next_step, started_at, written_bytes }
    }

    pub(crate) fn is_at_work(&self) -> bool {
        self.pass.is_some()
    }

    pub(crate) fn due(&self) -> Option<BootTime> {
        let pass = self.pass.as_ref()?;
        let step = (self.started_at.is_none() && !pass.waits_for_walk()).then_some(self.next_step);
        step.into_iter().chain(pass.is_picking().then_some(pass.next_walk)).min()
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// `durable` is the end of the last commit.
    pub(crate) fn step(
        &mut self,
        log: &mut Log,
        space: &mut Space,
        reads: &Reads,
        durable: Option<Mark>,
        contents: &mut impl Contents,
    ) {
        self.chooser.follow_journal(log, durable);
        if let Some(pass) = &mut self.pass {
            if reads.is_giving_way(log) {
                pass.next_walk = log.now + GIVING_WAY_PAUSE;
            }
            pass.pick(log, contents);
        }
        if self.started_at.is_some() || log.now < self.next_step {
            return;
        }
        let Some(pass) = &self.pass else { return self.begin(log, space, contents) };
        let is_amid_file = matches!(pass.stage, Stage::Writing { .. });
        if !is_amid_file && (space.room(log) == Room::Full || pass.erasures != log.erasures) {
            self.end(log, false);
        } else if !is_amid_file && (space.room(log) == Room::Busy || reads.is_giving_way(log)) {
            self.next_step = log.now + GIVING_WAY_PAUSE;
        } else if !pass.waits_for_walk() {
            self.advance(log);
        }
    }

    fn begin(&mut self, log: &mut Log, space: &Space, contents: &mut impl Contents) {
        let Some((source, batch_bytes)) = self.chooser.choose(log, space) else { return };
        contents.rewind();
        self.pass = Some(Pass {
            source,
            line: Line::of(log.random()),
            batch_bytes,
            erasures: log.erasures,
            is_walked: false,
            next_walk: log.now,
            has_written: false,
            batch: Batch::default(),
            picked: Picked::default(),
            stage: Stage::Picking,
        });
    }

    fn end(&mut self, log: &mut Log, is_done: bool) {
        let Some(pass) = self.pass.take() else { return };
        self.chooser.note_end(log, &pass.source, is_done);
        log.submit(Lane::Sort, Job::Discard, vec![pass.batch.free()]);
    }

    fn advance(&mut self, log: &mut Log) {
        let Some(pass) = &mut self.pass else { return };
        let mut ops = Vec::new();
        match &mut pass.stage {
            Stage::Picking => {
                let picked = &mut pass.picked;
                if picked.records.is_empty()
                    || pass.is_walked && !pass.has_written && picked.bytes < log.config.run_bytes_min
                {
                    return self.end(log, true);
                }
                tracing::debug!("sorting");
                let records =
                    if pass.is_walked { std::mem::take(picked).records } else { picked.take_whole_files() };
                ops.push(pass.batch.begin(records));
                (pass.stage, pass.has_written) = (Stage::Reading(None), true);
            }
            Stage::Reading(_) | Stage::LayingOut => {
                let is_live = |(id, _): &(_, _)| log.segments.get(id).is_some_and(|it| it.live_bytes > 0);
                if let Some((id, spans)) = std::iter::from_fn(|| pass.batch.next_reads()).find(is_live) {
                    let sorting_until = log.now + log.sorting_time;
                    let segment = log.segment(id);
                    (segment.pins, segment.sorting_until) = (segment.pins + 1, sorting_until);
                    segment.is_being_sorted = true;
                    pass.stage = Stage::Reading(Some((id, spans.len() as u32)));
                    for span in spans {
                        ops.push(segment.read(span.start, span.bytes()));
                        ops.push(pass.batch.take_in(span, segment.stem.salt));
                    }
                } else {
                    let (id, salt) = (self.next_file, pass.line.salt(log.random()));
                    ops.push(pass.batch.lay_out(id, salt, log.config.segment_bytes));
                    pass.stage = Stage::LayingOut;
                }
            }
            Stage::Writing { run, draft, is_created, written } => {
                let (file, bytes) = (|| draft.clone(), run.data.len());
                if !std::mem::replace(is_created, true) {
                    ops.push(Op::Create { file: file(), bytes: bytes as u64, prewrite: false });
                }
                let steps = if self.chooser.is_flooded() { usize::MAX } else { 1 };
                for start in (*written..bytes).step_by(STEP_BYTES).take(steps) {
                    let (offset, data) = (start as u64, run.data.slice(start..bytes.min(start + STEP_BYTES)));
                    let seconds = data.len() as f64 / log.config.clean_bytes_per_second.max(1) as f64;
                    (*written, self.next_step) =
                        (start + data.len(), log.now + Duration::from_secs_f64(seconds));
                    ops.extend([Op::Write { file: file(), offset, data }, Op::Sync { file: file() }]);
                }
                if *written == bytes {
                    ops.extend([Op::Rename { file: file(), to: Name::Log(run.stem).file() }, Op::SyncFolder]);
                }
            }
        }
        self.started_at = Some(log.now);
        log.submit(Lane::Sort, Job::Sort, ops);
    }

    pub(crate) fn job_done(&mut self, log: &mut Log, space: &mut Space, outcome: Outcome) {
        let took = log.now - self.started_at.take().expect("a job completes once");
        let pass = self.pass.as_mut().expect("a pass outlasts its jobs");
        let mut crowded = CROWDED;
        if let Stage::Reading(Some((id, reads))) = pass.stage {
            log.segment(id).pins -= 1;
            crowded *= reads;
        }
        let rest = took.mul_f64(took.div_duration_f64(crowded).clamp(1.0, RESTS_A_JOB_MAX));
        self.next_step = if self.chooser.is_flooded() {
            log.now
        } else {
            self.next_step.max(log.now + rest.min(REST_MAX))
        };
        match (std::mem::replace(&mut pass.stage, Stage::LayingOut), outcome) {
            (Stage::Writing { run, draft, .. }, Err(error)) if error.lacks_space() => {
                log.segments.remove(&run.stem.id);
                shred(log, vec![draft]);
                self.end(log, false);
            }
            (Stage::Writing { .. }, Err(error)) => {
                log.fail(&error);
                self.end(log, false);
            }
            (Stage::Reading(Some((id, _))), Err(error)) => {
                let whole = 0..log.segment(id).end;
                if unreadable::judge(log, id, whole, Err(error)).is_none() {
                    self.end(log, false);
                }
            }
            (_, Err(error)) => {
                tracing::error!(%error);
                self.end(log, false);
            }
            (Stage::LayingOut, Ok(_)) => {
                let (damaged, run) = pass.batch.take_results();
                for id in damaged {
                    if log.segments.contains_key(&id) {
                        log.note_damage(id);
                    }
                }
                let Some(run) = run else { return pass.stage = Stage::Picking };
                let Some((draft, is_created)) = space.file_for_run(log, run.data.len() as u64) else {
                    return self.end(log, false);
                };
                self.next_file = run.stem.id.next();
                log.segments.insert(run.stem.id, Segment::new(run.stem, Phase::Open, run.data.len() as u64));
                pass.stage = Stage::Writing { run, draft, is_created, written: 0 };
            }
            (Stage::Writing { run, written, .. }, Ok(_)) if written == run.data.len() => {
                let segment = log.segment(run.stem.id);
                run.copies.iter().for_each(|copy| segment.add(copy.to));
                (segment.phase, segment.unwritten_index) = (Phase::Sealed, UnwrittenIndex::whole(run.index));
                self.written_bytes += segment.live_bytes;
                log.segment(run.stem.id).is_condemned = pass.erasures != log.erasures;
                log.emit(Event::Copied(run.copies));
                log.hasten_chores();
            }
            (stage, Ok(_)) => pass.stage = stage,
        }
    }
}
