//! What every part of the store works on: the segments, their end in memory, and the disk's jobs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::disk::{Completion, Disk, JobError, Lane, Op, Outcome, Volume};
use crate::format::index::Abridge;
use crate::rush::Rush;
use crate::segment::{Phase, Segment, Spare};
use crate::tail::Tail;
use crate::witness::Line;
use crate::{Config, Copied, FileName, Location, Mark, SegmentId};

/// How often the store looks for background work, when no completed job prompts it.
const CHORE_INTERVAL: Duration = Duration::from_millis(40);
/// The pause before a job that failed is tried again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// What moves may leave waiting for the disk, and so in memory, beyond what keeps up with new records.
const MOVED_AHEAD_BYTES_MAX: usize = 512 << 10;

#[derive(Debug)]
pub enum Event {
    /// `record` is `None` if it is damaged.
    Read { token: u64, record: Option<Bytes> },
    /// The reads with these tokens keep failing, though their records may be sound. Each is still answered once that is
    /// known, unless it is [cancelled](crate::Store::cancel_reads).
    Unreadable(Vec<u64>),
    /// Intact records that are being cleaned, and may be live. Append what is still needed, in
    /// this order, and free its old location. The records may share one large buffer: copy what you keep.
    Sweep(Vec<(Location, Bytes)>),
    /// Sorting has copied these records. For each, at once give up the original or [decline](crate::Store::decline_copy) the copy.
    Copied(Vec<Copied>),
    /// Follows the segment's last sweep. What is still located there is lost: free it.
    Damaged(SegmentId),
    /// Nothing more will become durable until the store is opened again.
    Failed(String),
}

/// What a job under way is for.
pub(crate) enum Job {
    Commit,
    Bind {
        segment: SegmentId,
        spare: Option<Spare>,
    },
    Read {
        queue: usize,
        number: u64,
        soundness: Option<crate::read::Soundness>,
    },
    ReadAgain {
        segment: SegmentId,
        /// Its error has lasted long enough to count as damage.
        is_final: bool,
    },
    Sort,
    AbridgeIndex(SegmentId),
    WriteIndex {
        segment: SegmentId,
        draft: u64,
    },
    MakeSpare(u64),
    Retire {
        segment: SegmentId,
        spare: Option<u64>,
    },
    Shred(Vec<FileName>),
    WipeSpare(Spare),
    WipeEnd(SegmentId),
    Probe(SegmentId),
    Discard,
    Load(SegmentId),
    CheckIndex(SegmentId),
}

pub(crate) struct Log {
    pub config: Config,
    pub segments: BTreeMap<SegmentId, Segment>,
    pub tail: Tail,
    pub abridge: Abridge,
    /// The time of the latest poll.
    pub now: BootTime,
    /// See [`crate::Store::set_round_trip`].
    pub round_trip: Duration,
    /// How long a segment may be left to sorting. Zero while nothing can be sorted.
    pub sorting_time: Duration,
    /// How many have begun.
    pub erasures: u64,
    disk: Box<dyn Disk>,
    line: Option<Line>,
    jobs: BTreeMap<u64, Job>,
    last_job: u64,
    rush: Rush,
    /// Chores that wait for the end of a rush.
    held: Vec<(Lane, Job, Vec<Op>)>,
    events: VecDeque<Event>,
    failed: bool,
    next_chores: BootTime,
}

impl Log {
    pub(crate) fn new(
        disk: Box<dyn Disk>,
        config: Config,
        segments: BTreeMap<SegmentId, Segment>,
        line: Option<Line>,
        abridge: Abridge,
    ) -> Self {
        let tail = match segments.values().rfind(|segment| !segment.stem.id.is_of_run()) {
            Some(last) if last.phase == Phase::Open => Tail::new(last.stem.id, last.end as u32),
            // What a crash tore off a sealed segment's end must stay dead.
            last => Tail::new(last.map_or(SegmentId(0), |last| last.stem.id.next()), 0),
        };
        Self {
            config,
            line,
            abridge,
            segments,
            tail,
            now: BootTime::default(),
            round_trip: Duration::ZERO,
            sorting_time: Duration::ZERO,
            erasures: 0,
            disk,
            jobs: BTreeMap::new(),
            last_job: 0,
            rush: Rush::default(),
            held: Vec::new(),
            events: VecDeque::new(),
            failed: false,
            next_chores: BootTime::default(),
        }
    }

    pub(crate) fn segment(&mut self, id: SegmentId) -> &mut Segment {
        self.segments.get_mut(&id).expect("a segment stays while it has a live record or a job")
    }

    pub(crate) fn active(&mut self) -> &mut Segment {
        self.segment(self.tail.segment())
    }

    /// The number after the active segment's. That segment may exist already.
    pub(crate) fn upcoming(&self) -> SegmentId {
        self.tail.segment().next()
    }

    /// The files of all runs.
    pub(crate) fn runs(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.range(SegmentId::FIRST_OF_RUNS..).map(|(_, file)| file)
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.tail.unsynced_bytes() > self.config.unsynced_bytes_max
    }

    /// How many more bytes may be moved before some have become durable.
    pub(crate) fn room_to_move(&self) -> usize {
        MOVED_AHEAD_BYTES_MAX.saturating_sub(self.tail.unsynced_bytes())
    }

    pub(crate) fn note_damage(&mut self, id: SegmentId) {
        let segment = self.segment(id);
        if !std::mem::replace(&mut segment.damaged, true) {
            tracing::error!(file = &*segment.file, "a segment is damaged");
            self.hasten_chores();
        }
    }

    /// Returns the record's segment.
    pub(crate) fn free(&mut self, at: Location) -> &mut Segment {
        self.free_with(at, std::iter::empty())
    }

    /// Also frees `others` of the same segment.
    pub(crate) fn free_with(&mut self, at: Location, others: impl Iterator<Item = Location>) -> &mut Segment {
        let segment = self.segments.get_mut(&at.segment).expect("a segment stays while it has a live record");
        for at in std::iter::once(at).chain(others) {
            segment.live_bytes =
                (segment.live_bytes.checked_sub(at.framed_bytes())).expect("one free a record");
            segment.dead_bytes += at.framed_bytes();
            segment.freed.extend((!at.segment.is_of_run()).then_some(at.offset));
        }
        if segment.live_bytes == 0 {
            self.next_chores = BootTime::default();
        }
        segment
    }

    pub(crate) fn hasten_chores(&mut self) {
        self.next_chores = BootTime::default();
    }

    /// Whether background work is due. If so, it is not due again for a while.
    pub(crate) fn start_chores(&mut self) -> bool {
        let is_due = !self.failed && self.now >= self.next_chores;
        if is_due {
            self.next_chores = self.now + CHORE_INTERVAL;
        }
        is_due
    }

    pub(crate) fn submit(&mut self, lane: Lane, job: Job, ops: Vec<Op>) {
        // Commits need files, and reads wait in queues of their own.
        let can_wait = !matches!(job, Job::Commit | Job::Bind { .. } | Job::MakeSpare(_) | Job::Read { .. });
        if can_wait && self.is_rushed() {
            return self.held.push((lane, job, ops));
        }
        self.last_job += 1;
        if matches!(lane, Lane::Commit | Lane::PromptRead) {
            self.rush.start(self.last_job, self.now);
        }
        self.jobs.insert(self.last_job, job);
        self.disk.submit(lane, self.last_job, ops);
    }

    pub(crate) fn is_rushed(&self) -> bool {
        self.rush.is_on(self.now)
    }

    /// Call it only when every completion is taken, so that a slow owner does not pass for a slow disk.
    pub(crate) fn review_rush(&mut self) {
        self.rush.review(self.now);
        if !self.is_rushed() {
            std::mem::take(&mut self.held)
                .into_iter()
                .for_each(|(lane, job, ops)| self.submit(lane, job, ops));
        }
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub(crate) fn poll_job(&mut self) -> Option<(Job, Outcome)> {
        self.disk.poll().map(|completion| self.end_job(completion))
    }

    /// Blocks. `None` if no job is under way.
    pub(crate) fn await_job(&mut self) -> Option<(Job, Outcome)> {
        self.has_jobs().then(|| self.disk.wait()).map(|completion| self.end_job(completion))
    }

    fn end_job(&mut self, Completion { job, outcome }: Completion) -> (Job, Outcome) {
        self.rush.finish(job);
        let job = self.jobs.remove(&job).expect("a job completes once");
        if !matches!(job, Job::Commit | Job::Read { .. } | Job::Sort) {
            self.hasten_chores();
        }
        (job, outcome)
    }

    pub(crate) fn random(&mut self) -> u64 {
        self.disk.random()
    }

    pub(crate) fn new_salt(&mut self) -> u64 {
        let random = self.random();
        self.line.get_or_insert(Line::of(random)).salt(random)
    }

    pub(crate) fn leave_mark(&mut self, mark: Option<Mark>) {
        self.disk.leave_mark(mark);
    }

    pub(crate) fn volume(&self) -> Volume {
        self.disk.volume()
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(crate) fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failed
    }

    pub(crate) fn fail(&mut self, error: &JobError) {
        if !std::mem::replace(&mut self.failed, true) {
            self.events.push_back(Event::Failed(error.to_string()));
        }
    }
}
