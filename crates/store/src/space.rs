//! The life of files: spares are made ahead of need, become segments, get an index, and are recycled.
//! Commits write only into space that is allocated already, so others who fill the disk cannot stop them.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;

use crate::disk::{JobError, Lane, Op, Outcome};
use crate::erase::Residue;
use crate::format::name::Name;
use crate::segment::{Phase, Segment};
use crate::store::{Job, RETRY_PAUSE};
use crate::{Room, SegmentId, Store};

/// A segment that fills faster than this shows a load at which bandwidth counts, not the time of one sync.
const HURRY: Duration = Duration::from_secs(2);
/// Further spares made in a hurry, and further ones kept from recycling.
const HURRY_SPARES: i64 = 3;
const HURRY_RECYCLED: i64 = 12;
/// For this long after the disk was full, emptied files are kept: whoever filled it would take their space.
const HOARDING: Duration = Duration::from_secs(20);
/// So are they after a segment has filled, since the next is likely to fill too.
const YOUTHS_OF_HOARDING: u32 = 6;

#[derive(Clone, Copy)]
pub(crate) struct Spare {
    pub number: u64,
    pub residue: Residue,
}

#[derive(Default)]
pub(crate) struct Space {
    pub spares: Vec<Spare>,
    /// One more spare is back in a moment.
    pub is_wiping: bool,
    /// Segments that wait for a file, oldest first.
    pub unbound: VecDeque<SegmentId>,
    binding: bool,
    /// Spares that jobs under way will add: new files, and recycled ones.
    making: i64,
    recycling: i64,
    /// The last attempt to make a spare found no space.
    disk_full: bool,
    /// One more segment would exceed the budget.
    at_budget: bool,
    retry_at: BootTime,
    index_retry_at: BootTime,
    hurried_until: BootTime,
    hoarding_until: BootTime,
}

impl Space {
    fn spare_count(&self) -> usize {
        self.spares.len() + usize::from(self.is_wiping)
    }

    /// One that waits to be wiped is the last choice.
    fn take_spare(&mut self) -> Option<Spare> {
        let harmless = self.spares.iter().rposition(|spare| spare.residue != Residue::Dangerous);
        harmless.map(|index| self.spares.remove(index)).or_else(|| self.spares.pop())
    }

    pub(crate) fn note_roll(&mut self, started: BootTime, now: BootTime, youth: Duration) {
        // To wipe and remove one file, and fill another with zeros, would triple the bytes written.
        self.hoarding_until = self.hoarding_until.max(now + YOUTHS_OF_HOARDING * youth);
        if now - started < HURRY {
            self.hurried_until = now + HURRY;
        }
    }
}

impl Store {
    /// Append what can be refused only at [`Room::Plenty`].
    pub fn room(&self) -> Room {
        let (ready, reserve) = (self.ready_segments(), i64::from(self.config.reserve_segments));
        let cannot_grow = self.space.disk_full || (self.space.at_budget && self.space.making == 0);
        if self.failed || self.writer.starved || (ready <= reserve && cannot_grow) {
            Room::Full
        } else if ready < reserve || self.is_behind() {
            Room::Busy
        } else {
            Room::Plenty
        }
    }

    /// The length of all the store's files, and of those that it is about to write.
    pub fn disk_bytes(&self) -> u64 {
        let spares = self.space.spare_count() as u64 + self.space.making as u64;
        let segments: u64 = self.segments.values().map(Segment::disk_bytes).sum();
        segments + spares * u64::from(self.config.segment_bytes)
    }

    /// The bytes that records can take: if the store had the disk to itself, and beside the files of others.
    pub fn capacity(&self) -> (u64, u64) {
        let (volume, config) = (self.disk.volume(), &self.config);
        // The open segment, the reserve, and one more.
        let idle = u64::from(config.reserve_segments + 2) * u64::from(config.segment_bytes);
        let usable = |bytes: u64| bytes.min(volume.bytes).min(config.disk_bytes_max).saturating_sub(idle);
        (usable(u64::MAX), usable(volume.free_bytes.saturating_add(self.disk_bytes())))
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.writer.tail.unsynced_bytes() > self.config.unsynced_bytes_max
    }

    /// How many segments can follow the active one without new space.
    pub(crate) fn ready_segments(&self) -> i64 {
        let upcoming = self.segments.contains_key(&self.upcoming());
        self.space.spare_count() as i64 + i64::from(upcoming) - self.space.unbound.len() as i64
    }

    fn is_hurried(&self) -> bool {
        self.now < self.space.hurried_until
    }

    /// How many ready segments, present and coming, exceed the reserve and one more.
    fn surplus(&self) -> i64 {
        self.ready_segments() + self.space.making + self.space.recycling
            - i64::from(self.config.reserve_segments + 1)
    }

    fn surplus_max(&self) -> i64 {
        if self.is_hurried() || self.now < self.space.hoarding_until { HURRY_RECYCLED } else { 0 }
    }

    pub(crate) fn tend_files(&mut self) {
        self.retire_and_index();
        // The last spare stays one, as it can still be traded for room for an overlong record.
        if self.space.unbound.len() + 1 < self.space.spares.len()
            && !self.segments.contains_key(&self.upcoming())
        {
            self.add_segment(self.upcoming());
        }
        self.bind_segments();
        self.balance_spares();
    }

    fn retire_and_index(&mut self) {
        let (sync_point, durable) = (self.writer.appended, self.durable());
        let (now, may_index) = (self.now, self.now >= self.space.index_retry_at);
        let (mut dead, mut unindexed, mut leaving) = (Vec::new(), Vec::new(), 0);
        for (&id, segment) in &mut self.segments {
            if segment.phase == Phase::Sealed && segment.live_bytes == 0 {
                segment.phase = Phase::Dead(sync_point);
            }
            match segment.phase {
                _ if segment.pins > 0 => {}
                Phase::Dead(since) if since <= durable => dead.push((id, segment.is_dangerous())),
                Phase::Leaving => leaving += 1,
                // Under live traffic most records die at once, and their segment is soon swept.
                Phase::Sealed if segment.live_bytes * 4 < segment.dead_bytes => {
                    segment.unwritten_index = None
                }
                Phase::Sealed if now < segment.index_at => {}
                Phase::Sealed if may_index && segment.unwritten_index.is_some() => unindexed.push(id),
                _ => {}
            }
        }
        // A file that is not recycled is wiped, which takes the disk from others. Meanwhile it may yet be needed.
        let waits = self.room() != Room::Full && (self.is_giving_way() || self.gatherer.is_at_work());
        for (id, is_dangerous) in dead {
            let is_wanted = self.surplus() < self.surplus_max();
            if is_wanted || leaving == 0 && (is_dangerous || !waits) {
                self.retire(id);
                leaving += 1;
            }
        }
        unindexed.into_iter().for_each(|id| self.write_index(id));
    }

    /// Gives the oldest segment without a file a spare, or else a new file.
    pub(crate) fn bind_segments(&mut self) {
        if self.space.binding
            || (self.space.spares.is_empty() && (self.space.is_wiping || self.now < self.space.retry_at))
        {
            return;
        }
        let Some(id) = self.space.unbound.pop_front() else { return };
        let spare = self.space.take_spare();
        let segment = self.segment(id);
        segment.phase = Phase::Binding;
        segment.residue = spare.map_or(Residue::None, |spare| spare.residue);
        segment.file_bytes = segment.stem.capacity.into();
        let log = Name::Log(segment.stem);
        let mut ops = match spare {
            Some(spare) => vec![Op::Rename { file: Name::Spare(spare.number).file(), to: log.file() }],
            None => self.create_ops(log, false),
        };
        ops.push(Op::SyncFolder);
        self.space.binding = true;
        self.submit(Lane::Prepare, Job::Bind { segment: id, spare }, ops);
    }

    pub(crate) fn bound(&mut self, id: SegmentId, spare: Option<Spare>, outcome: Outcome) {
        self.space.binding = false;
        let Err(error) = outcome else { return self.segment(id).phase = Phase::Open };
        let segment = self.segment(id);
        (segment.phase, segment.file_bytes) = (Phase::Unbound, 0);
        self.space.unbound.push_front(id);
        // Even a rename can need space, for the folder to grow.
        if let Some(spare) = spare {
            self.discard_spare(spare);
        }
        self.note_refusal(&error);
    }

    fn create_ops(&mut self, name: Name, prewrite: bool) -> Vec<Op> {
        let file = Name::Draft(self.disk.random()).file();
        vec![
            Op::Create { file: file.clone(), bytes: self.config.segment_bytes.into(), prewrite },
            Op::Sync { file: file.clone() },
            Op::Rename { file, to: name.file() },
        ]
    }

    fn note_refusal(&mut self, error: &JobError) {
        if !error.lacks_space() {
            return self.fail(error);
        }
        if !std::mem::replace(&mut self.space.disk_full, true) {
            tracing::warn!(%error, "the disk is full");
        }
        self.space.retry_at = self.now + RETRY_PAUSE;
        self.space.hoarding_until = self.now + HOARDING;
    }

    /// A store whose budget was lowered below its size keeps only the reserve, and so is full.
    fn has_spare_too_many(&self) -> bool {
        self.surplus() > self.surplus_max()
            || (self.ready_segments() > i64::from(self.config.reserve_segments)
                && self.disk_bytes() > self.config.disk_bytes_max)
    }

    fn balance_spares(&mut self) {
        while self.has_spare_too_many() && self.give_up_spare() {}
        let segment_bytes = u64::from(self.config.segment_bytes);
        let wanted = if self.is_hurried() { HURRY_SPARES } else { 0 };
        loop {
            self.space.at_budget = self.disk_bytes() + segment_bytes > self.config.disk_bytes_max;
            let blocked = self.space.at_budget || self.writer.starved || self.now < self.space.retry_at;
            if blocked || self.surplus() >= wanted {
                return;
            }
            // While opening, the time is unknown, and a quick start matters more.
            let prewrite = !self.is_hurried() && !self.space.disk_full && self.now > BootTime::default();
            let spare = self.disk.random();
            let ops = self.create_ops(Name::Spare(spare), prewrite);
            self.space.making += 1;
            self.submit(Lane::Bulk, Job::MakeSpare(spare), ops);
        }
    }

    pub(crate) fn spare_made(&mut self, spare: u64, outcome: Outcome) {
        self.space.making -= 1;
        match outcome {
            Ok(_) => {
                self.space.spares.push(Spare { number: spare, residue: Residue::None });
                self.space.disk_full = false;
            }
            Err(error) => self.note_refusal(&error),
        }
    }

    /// Returns a spare's space to the file system. False if there is none.
    pub(crate) fn give_up_spare(&mut self) -> bool {
        self.space.take_spare().map(|spare| self.discard_spare(spare)).is_some()
    }

    /// Blocks that the file system has taken back are out of any erasure's reach, so they are wiped first.
    pub(crate) fn discard_spare(&mut self, spare: Spare) {
        let file = Name::Spare(spare.number).file();
        let discard = if spare.residue == Residue::None { Op::Remove { file } } else { Op::Shred { file } };
        self.submit(Lane::Bulk, Job::Discard, vec![discard]);
    }

    fn retire(&mut self, id: SegmentId) {
        let segment = &self.segments[&id];
        let reusable = !segment.damaged && segment.file_bytes == u64::from(self.config.segment_bytes);
        let spare = (reusable && self.surplus() < self.surplus_max()).then(|| self.disk.random());
        let segment = self.segment(id);
        segment.phase = Phase::Leaving;
        // A file that a crash leaves half wiped must not pass for a damaged one, so it becomes a draft.
        let (log, index) = (Name::Draft(segment.stem.salt).file(), Name::Draft(!segment.stem.salt).file());
        let mut ops = Vec::new();
        // An index without its segment means loss, so the index goes first.
        if segment.index_bytes > 0 {
            let rename = Op::Rename { file: segment.index_file(), to: index.clone() };
            ops.extend([rename, Op::SyncFolder, Op::Shred { file: index }]);
        }
        let to = spare.map_or(log.clone(), |spare| Name::Spare(spare).file());
        ops.extend([Op::Rename { file: segment.file.clone(), to }, Op::SyncFolder]);
        ops.extend(spare.is_none().then_some(Op::Shred { file: log }));
        self.space.recycling += i64::from(spare.is_some());
        self.submit(Lane::Bulk, Job::Retire { segment: id, spare }, ops);
    }

    pub(crate) fn retired(&mut self, id: SegmentId, spare: Option<u64>, outcome: Outcome) {
        self.space.recycling -= i64::from(spare.is_some());
        let segment = &self.segments[&id];
        match outcome {
            Ok(_) => {
                let residue = if segment.is_dangerous() { Residue::Dangerous } else { Residue::Harmless };
                self.space.spares.extend(spare.map(|number| Spare { number, residue }));
                self.segments.remove(&id);
            }
            Err(error) if error.lacks_space() || error.is_missing() => {
                let files = [segment.index_file(), segment.file.clone()];
                let ops = files.into_iter().flat_map(|file| [Op::Shred { file }, Op::SyncFolder]);
                self.submit(Lane::Bulk, Job::Shred(id), ops.collect());
            }
            Err(error) => self.fail(&error),
        }
    }

    pub(crate) fn shredded(&mut self, id: SegmentId, outcome: Outcome) {
        match outcome {
            Ok(_) => _ = self.segments.remove(&id),
            Err(error) => self.fail(&error),
        }
    }

    fn write_index(&mut self, id: SegmentId) {
        let draft = self.disk.random();
        let file = Name::Draft(draft).file();
        let segment = self.segment(id);
        segment.pins += 1;
        let data = segment.unwritten_index.clone().unwrap_or_default();
        let ops = vec![
            Op::Create { file: file.clone(), bytes: 0, prewrite: false },
            Op::Write { file: file.clone(), offset: 0, data },
            Op::Sync { file: file.clone() },
            Op::Rename { file, to: segment.index_file() },
        ];
        self.submit(Lane::Bulk, Job::WriteIndex { segment: id, draft }, ops);
    }

    /// An index only speeds up opening, so a failure is no reason to stop.
    pub(crate) fn index_written(&mut self, id: SegmentId, draft: u64, outcome: Outcome) {
        let segment = self.segment(id);
        segment.pins -= 1;
        match outcome {
            Ok(_) => segment.index_bytes = segment.unwritten_index.take().map_or(0, |data| data.len() as u64),
            Err(error) => {
                tracing::warn!(%error, "an index stays unwritten for now");
                self.space.index_retry_at = self.now + 10 * RETRY_PAUSE;
                self.submit(Lane::Bulk, Job::Discard, vec![Op::Shred { file: Name::Draft(draft).file() }]);
            }
        }
    }
}
