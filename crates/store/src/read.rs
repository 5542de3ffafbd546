//! Reading records back. Neighbours that are wanted together share one read, which then waits in the queue of
//! its urgency.

mod prefetch;
mod queue;

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

pub use self::prefetch::Prefetch;
use self::queue::Queue;
use crate::disk::{Lane, Outcome};
use crate::format::record;
use crate::store::Job;
use crate::{Event, Location, Store};

/// Reading this much more costs less than reading once more.
const GAP_BYTES_MAX: u64 = 8 << 10;
const SPAN_BYTES_MAX: u64 = 512 << 10;
/// Background work waits until no drain has read for this long, but for half the cleaner's patience at most.
const LULL: Duration = Duration::from_secs(2);

/// Each has a queue and a share of the disk, so none can starve another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A few records, for someone who should not wait behind a drain.
    Prompt,
    /// Part of a long mailbox. Ask [`Store::has_room_to_drain`] first.
    Drain,
    Background,
}

const URGENCIES: [Urgency; 3] = [Urgency::Prompt, Urgency::Drain, Urgency::Background];

/// How the disk copes with reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReadLoad {
    /// Reads that wait for the disk, or that it has.
    pub unfinished: usize,
    /// How long the disk has had the oldest.
    pub delay: Duration,
    /// Reads, since the store was opened.
    pub started: u64,
    /// Finished since then, in small reads. A large one counts as several.
    pub work_done: u64,
    /// Records, since the store was opened.
    pub cancelled: u64,
}

struct Wanted {
    at: Location,
    /// `None` for an extent that is only fetched.
    token: Option<u64>,
}

/// Records of one segment, in its order, that one read brings. Never empty.
struct Span(Vec<Wanted>);

impl Span {
    fn first(&self) -> Location {
        self.0[0].at
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|wanted| wanted.at.end()).max().unwrap_or(0) - u64::from(self.first().offset)
    }
}

/// A span that the disk has.
pub(crate) struct Running {
    span: Span,
    urgency: Urgency,
    number: u64,
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Not queued yet, so that neighbours can share a read.
    wanted: [Vec<Wanted>; URGENCIES.len()],
    queues: [Queue; URGENCIES.len()],
    cancelled: u64,
    /// When drains began to read with no lull, and when they last did.
    draining: Option<(BootTime, BootTime)>,
}

impl Reads {
    pub(crate) fn are_drains_waiting(&self) -> bool {
        self.queues[Urgency::Drain as usize].waiting() > 0
    }
}

/// In the order of their lowest tokens, which is the order that owners need them in.
fn join_neighbours(wanted: &mut Vec<Wanted>) -> Vec<Span> {
    let mut spans = Vec::new();
    // Descending, so that each span comes off the end.
    wanted.sort_unstable_by_key(|wanted| std::cmp::Reverse((wanted.at, wanted.token)));
    while let Some(first) = wanted.pop() {
        let (segment, start, mut end) = (first.at.segment, u64::from(first.at.offset), first.at.end());
        let mut span = vec![first];
        while let Some(next) = wanted.pop_if(|Wanted { at, .. }| {
            at.segment == segment
                && u64::from(at.offset) <= end + GAP_BYTES_MAX
                && at.end() <= start + SPAN_BYTES_MAX
        }) {
            end = end.max(next.at.end());
            span.push(next);
        }
        spans.push(Span(span));
    }
    spans.sort_by_cached_key(|span| span.0.iter().map(|wanted| wanted.token).min());
    spans
}

impl Store {
    /// Call it whenever the drain asks for a record.
    pub fn prefetch(&mut self, plan: &mut Prefetch, asked_for: Location) {
        plan.advance(asked_for, |at| {
            let is_in_memory = self.writer.tail.get(Location { bytes: 0, ..at }).is_some();
            let segment = self.segments.get_mut(&at.segment).filter(|it| it.live_bytes > 0 && !is_in_memory);
            let Some(segment) = segment else { return false };
            segment.pins += 1;
            self.reads.wanted[Urgency::Drain as usize].push(Wanted { at, token: None });
            true
        });
    }

    /// Returns a live record at once if it is in memory. Otherwise an [`Event::Read`] with `token`
    /// follows, even if the record is freed meanwhile. Those events come in any order.
    pub fn read(&mut self, at: Location, token: u64, urgency: Urgency) -> Option<Bytes> {
        if let Some(record) = self.writer.tail.get(at) {
            return Some(Bytes::copy_from_slice(record));
        }
        self.segment(at.segment).pins += 1;
        self.reads.wanted[urgency as usize].push(Wanted { at, token: Some(token) });
        None
    }

    /// Forgets the reads of these tokens. Those that the disk has already are still answered.
    pub fn cancel_reads(&mut self, is_cancelled: impl Fn(u64) -> bool) {
        let mut cancelled = Vec::new();
        let mut sift = |wanted: &mut Vec<Wanted>| {
            cancelled.extend(wanted.extract_if(.., |wanted| wanted.token.is_some_and(&is_cancelled)));
            !wanted.is_empty()
        };
        self.reads.wanted.iter_mut().for_each(|wanted| _ = sift(wanted));
        self.reads.queues.iter_mut().for_each(|queue| queue.retain(|span| sift(&mut span.0)));
        self.reads.cancelled += cancelled.len() as u64;
        cancelled.into_iter().for_each(|wanted| self.segment(wanted.at.segment).pins -= 1);
    }

    /// Whether the disk has been given every read of a drain so far. If not, a wake follows.
    pub fn has_room_to_drain(&mut self) -> bool {
        self.submit_queue(Urgency::Drain);
        !self.reads.are_drains_waiting()
    }

    pub fn read_load(&self) -> ReadLoad {
        let queues = self.reads.queues.iter();
        ReadLoad {
            unfinished: queues.clone().map(|queue| queue.waiting() + queue.running()).sum(),
            delay: queues.clone().map(|queue| queue.delay(self.now)).max().unwrap_or_default(),
            work_done: queues.clone().map(Queue::work_done).sum(),
            started: queues.map(Queue::started).sum(),
            cancelled: self.reads.cancelled,
        }
    }

    /// Whether work that can wait should leave the disk to drains.
    pub(crate) fn is_giving_way(&self) -> bool {
        let longest = self.config.clean_patience / 2;
        self.reads.draining.is_some_and(|(since, last)| self.now - last < LULL && self.now - since < longest)
    }

    pub(crate) fn submit_reads(&mut self) {
        URGENCIES.into_iter().for_each(|urgency| self.submit_queue(urgency));
    }

    /// Call it when every completion is taken.
    pub(crate) fn adapt_reading(&mut self) {
        self.reads.queues.iter_mut().for_each(|queue| queue.adapt(self.now));
        self.submit_reads();
    }

    fn submit_queue(&mut self, urgency: Urgency) {
        let index = urgency as usize;
        if urgency == Urgency::Drain && !self.reads.wanted[index].is_empty() {
            let going_on = self.reads.draining.filter(|(_, last)| self.now - *last < LULL);
            self.reads.draining = Some((going_on.map_or(self.now, |(since, _)| since), self.now));
        }
        for span in join_neighbours(&mut self.reads.wanted[index]) {
            self.reads.queues[index].push(span);
        }
        let lane = if urgency == Urgency::Prompt { Lane::PromptRead } else { Lane::Read };
        while let Some((number, span)) = self.reads.queues[index].start(self.now) {
            let read = self.segment(span.first().segment).read(span.first().offset.into(), span.bytes());
            self.submit(lane, Job::Read(Running { span, urgency, number }), vec![read]);
        }
    }

    pub(crate) fn answer_reads(&mut self, Running { span, urgency, number }: Running, outcome: Outcome) {
        self.reads.queues[urgency as usize].finish(number);
        let data = outcome.inspect_err(|error| tracing::error!(%error)).unwrap_or_default();
        for &Wanted { at, token } in &span.0 {
            let segment = self.segment(at.segment);
            segment.pins -= 1;
            let Some(token) = token else { continue };
            let frame = data.get((at.offset - span.first().offset) as usize..).unwrap_or_default();
            // A record that is kept for long must not hold on to its neighbours' bytes.
            let own =
                |body| if span.0.len() == 1 { data.slice_ref(body) } else { Bytes::copy_from_slice(body) };
            let record = record::read(frame, segment.stem.salt, at.offset).map(own);
            if record.is_none() {
                self.note_damage(at.segment);
            }
            self.events.push_back(Event::Read { token, record });
        }
    }
}
