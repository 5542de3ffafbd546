//! The store's state, and the loop that hands completed jobs to the part that started them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::clean::Cleaner;
use crate::commit::Writer;
use crate::disk::{Completion, Disk, JobError, Lane, Op};
use crate::erase::Eraser;
use crate::extent::Extent;
use crate::gather::Gatherer;
use crate::read::{Reads, Running};
use crate::segment::Segment;
use crate::space::{Space, Spare};
use crate::{Config, Location, SegmentId};

/// How often the store looks for background work, when no completed job prompts it.
const CHORE_INTERVAL: Duration = Duration::from_millis(40);
/// The pause before a job that failed is tried again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Room {
    Plenty,
    /// The disk is behind. This passes by itself.
    Busy,
    /// Only the reserve is left.
    Full,
}

#[derive(Debug)]
pub enum Event {
    /// `record` is `None` if it is damaged or unreadable.
    Read { token: u64, record: Option<Bytes> },
    /// Intact records, live or not, that are being cleaned or gathered. Append what is still needed, in
    /// this order, and free its old location. The records may share one large buffer: copy what you keep.
    Sweep(Vec<(Location, Bytes)>),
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
    Read(Running),
    Gather(Extent),
    WriteIndex {
        segment: SegmentId,
        draft: u64,
    },
    MakeSpare(u64),
    Retire {
        segment: SegmentId,
        spare: Option<u64>,
    },
    /// Of a segment whose files could not be renamed.
    Shred(SegmentId),
    WipeSpare(Spare),
    WipeEnd(SegmentId),
    Discard,
    Load(SegmentId),
    CheckIndex(SegmentId),
}

pub struct Store {
    pub(crate) disk: Box<dyn Disk>,
    pub(crate) config: Config,
    pub(crate) segments: BTreeMap<SegmentId, Segment>,
    pub(crate) writer: Writer,
    pub(crate) space: Space,
    pub(crate) cleaner: Cleaner,
    pub(crate) eraser: Eraser,
    pub(crate) gatherer: Gatherer,
    pub(crate) reads: Reads,
    pub(crate) events: VecDeque<Event>,
    /// The time of the latest poll.
    pub(crate) now: BootTime,
    pub(crate) failed: bool,
    pub(crate) jobs: BTreeMap<u64, Job>,
    last_job: u64,
    next_chores: BootTime,
}

impl Store {
    pub(crate) fn new(
        disk: Box<dyn Disk>,
        config: Config,
        segments: BTreeMap<SegmentId, Segment>,
        space: Space,
        first_segment: SegmentId,
    ) -> Self {
        let mut store = Self {
            disk,
            config,
            segments,
            writer: Writer::new(first_segment),
            space,
            cleaner: Cleaner::default(),
            eraser: Eraser::default(),
            gatherer: Gatherer::default(),
            reads: Reads::default(),
            events: VecDeque::new(),
            now: BootTime::default(),
            failed: false,
            jobs: BTreeMap::new(),
            last_job: 0,
            next_chores: BootTime::default(),
        };
        store.add_segment(first_segment);
        store
    }

    /// Call this until it returns `None`: after each wake, and at least every 50 ms. Waiting reads are started
    /// only then, so a disk that is quicker than its owner cannot keep it here.
    pub fn poll(&mut self, now: BootTime) -> Option<Event> {
        (self.now, self.cleaner.is_moving) = (now, false);
        loop {
            if let Some(event) = self.events.pop_front() {
                self.cleaner.is_moving = matches!(event, Event::Sweep(_));
                return Some(event);
            } else if let Some(completion) = self.disk.poll() {
                self.complete(completion);
            } else if !self.failed && now >= self.next_chores {
                self.next_chores = now + CHORE_INTERVAL;
                self.tend_tail();
                self.tend_erasure();
                self.tend_files();
                self.choose_pass();
            } else if self.failed || !self.advance_pass() {
                self.adapt_reading();
                return None;
            }
        }
    }

    /// Gives up a record. Call it once for each. Until its segment goes, which is only after all earlier
    /// appends are durable, the record comes back at the next open.
    pub fn free(&mut self, at: Location) {
        let segment = self.segment(at.segment);
        segment.live_bytes = (segment.live_bytes.checked_sub(at.framed_bytes())).expect("one free a record");
        segment.dead_bytes += at.framed_bytes();
        if segment.live_bytes == 0 {
            self.hasten_chores();
        }
    }

    /// When it wants a turn although no wake comes, if that may be sooner than usual. Ask after [`Self::commit`].
    pub fn due(&self) -> Option<BootTime> {
        self.gatherer.due().into_iter().chain(self.writer.put_off_until).min()
    }

    /// Whether a wake will follow.
    pub fn is_waiting_for_disk(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub(crate) fn segment(&mut self, id: SegmentId) -> &mut Segment {
        self.segments.get_mut(&id).expect("a segment stays while it has a live record or a job")
    }

    pub(crate) fn hasten_chores(&mut self) {
        self.next_chores = BootTime::default();
    }

    pub(crate) fn submit(&mut self, lane: Lane, job: Job, ops: Vec<Op>) {
        self.last_job += 1;
        self.jobs.insert(self.last_job, job);
        self.disk.submit(lane, self.last_job, ops);
    }

    pub(crate) fn complete(&mut self, Completion { job, outcome }: Completion) {
        let job = self.jobs.remove(&job).expect("a job completes once");
        if !matches!(job, Job::Commit | Job::Read(_) | Job::Gather(_)) {
            self.hasten_chores();
        }
        match job {
            Job::Commit => self.committed(outcome),
            Job::Bind { segment, spare } => self.bound(segment, spare, outcome),
            Job::Read(running) => self.answer_reads(running, outcome),
            Job::Gather(span) => self.read_for_gathering(span, outcome),
            Job::WriteIndex { segment, draft } => self.index_written(segment, draft, outcome),
            Job::MakeSpare(spare) => self.spare_made(spare, outcome),
            Job::Retire { segment, spare } => self.retired(segment, spare, outcome),
            Job::Shred(segment) => self.shredded(segment, outcome),
            Job::WipeSpare(spare) => self.spare_wiped(spare, outcome),
            Job::WipeEnd(segment) => self.end_wiped(segment, outcome),
            Job::Discard => outcome.map_or_else(|error| self.fail(&error), drop),
            Job::Load(segment) => self.loaded(segment, outcome),
            Job::CheckIndex(segment) => self.index_checked(segment, outcome),
        }
    }

    pub(crate) fn fail(&mut self, error: &JobError) {
        if !std::mem::replace(&mut self.failed, true) {
            self.events.push_back(Event::Failed(error.to_string()));
        }
    }
}
