//! Reading records back. Neighbours that are wanted together share one read, which then waits in the queue of
//! its urgency.

mod fetched;
mod prefetch;
mod queue;
mod span;
mod stretch;

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use self::fetched::{Content, Fetched};
pub use self::prefetch::Prefetch;
use self::queue::{Oldest, Queue};
use self::span::{Wanted, join_neighbours};
pub(crate) use self::stretch::Soundness;
use self::stretch::Stretch;
use crate::disk::{Lane, Outcome};
use crate::log::{Event, Job, Log};
use crate::{Location, SegmentId, unreadable};

/// Background work waits until no drain has read for this long, but for half the cleaner's patience at most.
const LULL: Duration = Duration::from_secs(2);

/// Each has a queue and a share of the disk, so none can starve another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A few records, for someone who should not wait behind a drain.
    Prompt,
    /// Part of a long mailbox. Ask [`Store::has_room_to_drain`] first. Such a record shares its memory with its
    /// neighbours, so copy one that has to wait.
    Drain,
    Background,
}

const URGENCIES: [Urgency; 3] = [Urgency::Prompt, Urgency::Drain, Urgency::Background];
/// For each of those. A commit has to cross all that the disk has been given, so only drains get a long queue on a slow one.
const WINDOW_READS_MIN: [u64; URGENCIES.len()] = [4, 16, 2];

/// How the disk copes with reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReadLoad {
    /// Reads that wait for the disk, or that it has.
    pub unfinished: usize,
    /// How long the disk has had the oldest.
    pub delay: Duration,
    /// How long that has been the oldest. Before then, it may only have waited for a thread.
    pub stall: Duration,
    /// Reads, since the store was opened.
    pub started: u64,
    /// Finished since then, in small reads. A large one counts as several.
    pub work_done: u64,
    /// Records, since the store was opened.
    pub cancelled: u64,
}

pub(crate) struct Reads {
    /// Not queued yet, so that neighbours can share a read.
    wanted: [Vec<Wanted>; URGENCIES.len()],
    queues: [Queue; URGENCIES.len()],
    fetched: Fetched,
    /// Those that have failed, each with its queue. They wait until their segments can be read.
    failed: Vec<(usize, Wanted)>,
    cancelled: u64,
    /// When drains began to read with no lull, and when they last did.
    draining: Option<(BootTime, BootTime)>,
    oldest: Oldest,
}

impl Default for Reads {
    fn default() -> Self {
        let (wanted, fetched, failed, cancelled, draining, oldest) = Default::default();
        Self {
            wanted,
            queues: WINDOW_READS_MIN.map(Queue::new),
            fetched,
            failed,
            cancelled,
            draining,
            oldest,
        }
    }
}

impl Reads {
    pub(crate) fn are_drains_waiting(&self) -> bool {
        self.queues[Urgency::Drain as usize].waiting() > 0
    }

    pub(crate) fn prefetch(&mut self, log: &mut Log, plan: &mut Prefetch, asked_for: Location) {
        plan.advance(asked_for, |extent| {
            let at = extent.location();
            // What is in memory may not be in the file yet.
            let last = Location { offset: at.offset + at.bytes, bytes: 0, ..at };
            let is_in_memory = log.tail.get(last).is_some();
            let segment = log.segments.get_mut(&at.segment).filter(|it| it.live_bytes > 0 && !is_in_memory);
            let Some(segment) = segment else { return false };
            if self.fetched.expect(at, extent.records) {
                segment.pins += 1;
                self.wanted[Urgency::Drain as usize].push(Wanted { at, token: None });
            }
            true
        });
    }

    pub(crate) fn read(
        &mut self,
        log: &mut Log,
        at: Location,
        token: u64,
        urgency: Urgency,
    ) -> Option<Bytes> {
        if let Some(record) = log.tail.get(at) {
            return Some(Bytes::copy_from_slice(record));
        }
        let fetched = self.fetched.take(at, |content| match content {
            // Damage is left for a read of its own to find.
            Content::Read(extent) => extent.record(at, urgency == Urgency::Drain).map(Some),
            Content::Awaited(_) if urgency == Urgency::Prompt => None,
            Content::Awaited(waiting) => {
                waiting.push((at, token, urgency == Urgency::Drain));
                Some(None)
            }
        });
        if let Some(answer) = fetched.flatten() {
            return answer;
        }
        log.segment(at.segment).pins += 1;
        self.wanted[urgency as usize].push(Wanted { at, token: Some(token) });
        None
    }

    pub(crate) fn cancel(&mut self, log: &mut Log, is_cancelled: impl Fn(u64) -> bool) {
        let mut cancelled = Vec::new();
        let mut sift = |wanted: &mut Vec<Wanted>| {
            cancelled.extend(wanted.extract_if(.., |wanted| wanted.token.is_some_and(&is_cancelled)));
            !wanted.is_empty()
        };
        self.wanted.iter_mut().for_each(|wanted| _ = sift(wanted));
        self.queues.iter_mut().for_each(|queue| queue.retain(|span| sift(&mut span.0)));
        let failed = self.failed.extract_if(.., |(_, wanted)| wanted.token.is_some_and(&is_cancelled));
        cancelled.extend(failed.map(|(_, wanted)| wanted));
        self.cancelled += cancelled.len() as u64;
        cancelled.into_iter().for_each(|wanted| log.segment(wanted.at.segment).pins -= 1);
    }

    pub(crate) fn has_room_to_drain(&mut self, log: &mut Log) -> bool {
        self.submit_queue(log, Urgency::Drain);
        !self.are_drains_waiting()
    }

    pub(crate) fn load(&self, log: &Log) -> ReadLoad {
        let queues = self.queues.iter();
        ReadLoad {
            unfinished: queues.clone().map(|queue| queue.waiting() + queue.running()).sum(),
            delay: queues.clone().map(|queue| queue.delay(log.now)).max().unwrap_or_default(),
            stall: self.oldest.stall(),
            work_done: queues.clone().map(Queue::work_done).sum(),
            started: queues.map(Queue::started).sum(),
            cancelled: self.cancelled,
        }
    }

    /// Whether work that can wait should leave the disk to drains.
    pub(crate) fn is_giving_way(&self, log: &Log) -> bool {
        let longest = log.config.clean_patience / 2;
        self.draining.is_some_and(|(since, last)| log.now - last < LULL && log.now - since < longest)
    }

    pub(crate) fn submit_all(&mut self, log: &mut Log) {
        URGENCIES.into_iter().for_each(|urgency| self.submit_queue(log, urgency));
    }

    /// Call it when every completion is taken.
    pub(crate) fn adapt(&mut self, log: &mut Log) {
        self.queues.iter_mut().for_each(|queue| queue.adapt(log.now));
        if self.are_drains_waiting() {
            self.queues[Urgency::Background as usize].narrow();
        }
        self.submit_all(log);
        self.fetched.forget_old(log.now);
        self.oldest.follow(&self.queues, log.now);
    }

    fn submit_queue(&mut self, log: &mut Log, urgency: Urgency) {
        let index = urgency as usize;
        if urgency == Urgency::Drain && !self.wanted[index].is_empty() {
            let going_on = self.draining.filter(|(_, last)| log.now - *last < LULL);
            self.draining = Some((going_on.map_or(log.now, |(since, _)| since), log.now));
        }
        for span in join_neighbours(&mut self.wanted[index]) {
            self.queues[index].push(span);
        }
        if urgency == Urgency::Background && log.is_rushed() {
            return;
        }
        let lane = if urgency == Urgency::Prompt { Lane::PromptRead } else { Lane::Read };
        while let Some((number, span)) = self.queues[index].start(log.now) {
            let (first, segment) = (span.first(), log.segment(span.first().segment));
            let soundness = (urgency == Urgency::Drain && span.has_several()).then(Soundness::default);
            let check = soundness.as_ref().map(|it| it.check(segment.stem.salt, first.offset));
            let ops = [segment.read(first.offset.into(), span.bytes())].into_iter().chain(check).collect();
            log.submit(lane, Job::Read { queue: index, number, soundness }, ops);
        }
    }

    /// Call it when an unreadable segment has been tried again.
    pub(crate) fn follow_retry(&mut self, log: &mut Log, id: SegmentId) {
        if log.segment(id).unreadable.is_some() {
            let own = self.failed.iter().filter(|(_, wanted)| wanted.at.segment == id);
            return log.emit(Event::Unreadable(own.filter_map(|(_, wanted)| wanted.token).collect()));
        }
        for (queue, wanted) in self.failed.extract_if(.., |(_, wanted)| wanted.at.segment == id) {
            self.wanted[queue].push(wanted);
        }
    }

    pub(crate) fn answer(
        &mut self,
        log: &mut Log,
        queue: usize,
        number: u64,
        soundness: Option<Soundness>,
        outcome: Outcome,
    ) {
        let span = self.queues[queue].finish(number);
        let (id, start) = (span.first().segment, u64::from(span.first().offset));
        let data = unreadable::judge(log, id, start..start + span.bytes(), outcome);
        let has_failed = data.is_none();
        let salt = log.segment(id).stem.salt;
        let stretch = Stretch::new(data.unwrap_or_default(), span.first().offset, salt, soundness);
        let mut waiting = Vec::new();
        for &Wanted { at, token } in &span.0 {
            if let Some(token) = token {
                waiting.push((at, token, queue == Urgency::Drain as usize));
            } else {
                waiting.extend(self.fetched.arrive(log.now, at, stretch.part(at)));
            }
        }
        let segment = log.segment(id);
        segment.pins -= span.0.len() as u32;
        if has_failed {
            segment.pins += waiting.len() as u32;
            if segment.unreadable.as_ref().is_some_and(|fault| fault.has_lasted) {
                log.emit(Event::Unreadable(waiting.iter().map(|(_, token, _)| *token).collect()));
            }
            let failed = waiting.into_iter().map(|(at, token, _)| (queue, Wanted { at, token: Some(token) }));
            return self.failed.extend(failed);
        }
        for (at, token, may_share) in waiting {
            let record = stretch.record(at, may_share);
            if record.is_none() {
                log.note_damage(at.segment);
            }
            log.emit(Event::Read { token, record });
        }
    }
}
