//! The life of files: spares are made ahead of need, become segments, get an index, and are recycled.
//! Commits write only into space that is allocated already, so others who fill the disk cannot stop them.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;

use crate::disk::{JobError, Lane, Op, Outcome, Work};
use crate::format::name::{FileName, Name, Stem};
use crate::log::{Job, Log, RETRY_PAUSE};
use crate::segment::{Phase, Residue, Segment, Spare, UnwrittenIndex};
use crate::shred::shred;
use crate::{SegmentId, SyncPoint};

/// A segment that fills faster than this shows a load at which bandwidth counts, not the time of one sync.
const HURRY: Duration = Duration::from_secs(2);
/// Further spares made in a hurry, and further ones kept from recycling.
const HURRY_SPARES: i64 = 3;
const HURRY_RECYCLED: i64 = 12;
/// For this long after the disk was full, emptied files are kept: whoever filled it would take their space.
const HOARDING: Duration = Duration::from_secs(20);
/// So are they after a segment has filled, since the next is likely to fill too.
const YOUTHS_OF_HOARDING: u32 = 6;
/// Files are kept for runs until the next pass is overdue. Then they go one by one, since each is wiped.
const YOUTHS_OF_KEEPING: u32 = 15;
const RETURNED_A_YOUTH: u32 = 3;
/// So do emptied segments, or fast enough to cover the store this many times in one patience. Commits wait behind wipes.
const RETURNED_STORES_A_PATIENCE: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Room {
    Plenty,
    /// The disk is behind. This passes by itself.
    Busy,
    /// Only the reserve is left.
    Full,
}

/// How much can still be appended if the disk gives no further space.
///
/// A store becomes full with its open segment and the reserve. A sweep borrows up to a segment of that, and a start needs
/// one of its own, also in the midst of a sweep.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reserve {
    /// Append only what releasing and revoking need.
    Low,
    /// Or what frees many times as much.
    Touched,
    /// There is room for what could also wait.
    Whole,
}

/// What the other parts are doing, as far as that decides when a segment may go.
#[derive(Clone, Copy)]
pub(crate) struct Activity {
    pub appended: SyncPoint,
    pub durable: SyncPoint,
    /// Drains or sorting need the disk.
    pub is_disk_needed: bool,
}

#[derive(Default)]
pub(crate) struct Space {
    spares: Vec<Spare>,
    /// One more spare is back in a moment.
    is_wiping: bool,
    /// Segments that wait for a file, oldest first.
    unbound: VecDeque<SegmentId>,
    binding: bool,
    /// The waiting batch did not fit on the disk.
    is_starved: bool,
    /// Spares that jobs under way will add: new files, and recycled ones.
    making: i64,
    recycling: i64,
    /// The last attempt to make a spare found no space.
    disk_full: bool,
    /// An emptied segment is on its way to being a spare.
    is_file_coming: bool,
    /// One more segment would exceed the budget.
    at_budget: bool,
    retry_at: BootTime,
    index_retry_at: BootTime,
    /// Why the last spare could not be wiped, and when the next is tried.
    unwiped: Option<(JobError, BootTime)>,
    hurried_until: BootTime,
    hoarding_until: BootTime,
    /// Further files that are kept for runs, since a pass empties as many as it has filled, but only at its end.
    kept_for_runs: i64,
    /// When that is one fewer.
    keeping_until: BootTime,
    /// When the next emptied segment may be wiped.
    next_return: BootTime,
}

impl Space {
    /// Nobody knows what the `spares` of an earlier run hold.
    pub(crate) fn new(spares: impl IntoIterator<Item = u64>) -> Self {
        let spares = spares.into_iter().map(|number| Spare { number, residue: Residue::Dangerous });
        let spares = Vec::from_iter(spares);
        // Opening must not wait until those that are too many have been wiped.
        Self { kept_for_runs: spares.len() as i64, spares, ..Self::default() }
    }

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

    pub(crate) fn room(&self, log: &Log) -> Room {
        let (ready, reserve) = (self.ready_segments(log), i64::from(log.config.reserve_segments));
        let cannot_grow = self.disk_full || (self.at_budget && self.making == 0);
        if log.has_failed() || self.is_starved || (ready <= reserve && cannot_grow) {
            Room::Full
        } else if ready < reserve || log.is_behind() {
            Room::Busy
        } else {
            Room::Plenty
        }
    }

    /// What would be left if so many more bytes were appended.
    pub(crate) fn reserve_after(&self, log: &Log, bytes: i64) -> Reserve {
        let segment = i64::from(log.config.segment_bytes);
        let further = self.ready_segments(log) - i64::from(log.config.reserve_segments);
        let beyond = further * segment + log.segments[&log.tail.segment()].free_bytes() as i64 - bytes;
        if self.is_starved || beyond < -segment / 2 {
            Reserve::Low
        } else if beyond < segment / 4 {
            Reserve::Touched
        } else {
            Reserve::Whole
        }
    }

    /// Whether there is room to move what lives in the segment.
    pub(crate) fn can_afford_sweep(&self, log: &Log, segment: &Segment) -> bool {
        if self.disk_full && !segment.is_reusable(&log.config) {
            return self.reserve_after(log, segment.live_bytes as i64) == Reserve::Whole;
        }
        // A start needs the last file. That is lent only if no other is about to come back.
        let kept = i64::from(self.disk_full && self.is_file_coming);
        self.ready_segments(log) > kept
            || segment.live_bytes <= log.segments[&log.tail.segment()].free_bytes()
    }

    /// Whether the open segment may be ended before it is full.
    pub(crate) fn can_afford_roll(&self, log: &Log) -> bool {
        self.ready_segments(log) > i64::from(self.disk_full)
    }

    pub(crate) fn disk_bytes(&self, log: &Log) -> u64 {
        let spares = self.spare_count() as u64 + self.making as u64;
        let segments: u64 = log.segments.values().map(Segment::disk_bytes).sum();
        segments + spares * u64::from(log.config.segment_bytes)
    }

    pub(crate) fn capacity(&self, log: &Log) -> (u64, u64) {
        let (volume, config) = (log.volume(), &log.config);
        // The open segment, the reserve, and one more.
        let idle = u64::from(config.reserve_segments + 2) * u64::from(config.segment_bytes);
        let usable = |bytes: u64| bytes.min(volume.bytes).min(config.disk_bytes_max).saturating_sub(idle);
        (usable(u64::MAX), usable(volume.free_bytes.saturating_add(self.disk_bytes(log))))
    }

    /// How many segments can follow the active one without new space.
    pub(crate) fn ready_segments(&self, log: &Log) -> i64 {
        let upcoming = log.segments.contains_key(&log.upcoming());
        self.spare_count() as i64 + i64::from(upcoming) - self.unbound.len() as i64
    }

    fn is_hurried(&self, log: &Log) -> bool {
        log.now < self.hurried_until
    }

    /// How many ready segments, present and coming, exceed the reserve and one more.
    fn surplus(&self, log: &Log) -> i64 {
        // A rush holds recycling back.
        let recycling = if log.is_rushed() { 0 } else { self.recycling };
        self.ready_segments(log) + self.making + recycling - i64::from(log.config.reserve_segments + 1)
    }

    fn surplus_max(&self, log: &Log) -> i64 {
        self.kept_for_runs
            + if self.is_hurried(log) || log.now < self.hoarding_until { HURRY_RECYCLED } else { 0 }
    }

    /// The spares that the journal can do without.
    fn idle_spares(&self, log: &Log) -> u64 {
        (self.ready_segments(log) - i64::from(log.config.reserve_segments + 1)).max(0) as u64
    }

    /// How much the store can grow.
    fn unused_bytes(&self, log: &Log) -> u64 {
        self.capacity(log).1.saturating_sub(self.disk_bytes(log))
    }

    /// What runs can take.
    pub(crate) fn free_bytes(&self, log: &Log) -> u64 {
        self.unused_bytes(log).saturating_add(self.idle_spares(log) * u64::from(log.config.segment_bytes))
    }

    /// The name under which a run's file is written, and whether that is a spare's. `None` if the journal needs the room.
    pub(crate) fn file_for_run(&mut self, log: &mut Log, bytes: u64) -> Option<(FileName, bool)> {
        let config = &log.config;
        let kept_max = 2 * config.sort_bytes / u64::from(config.segment_bytes);
        let is_full_size = bytes == u64::from(config.segment_bytes);
        if is_full_size {
            self.kept_for_runs = (self.kept_for_runs + 1).min(kept_max as i64);
            self.keeping_until = log.now + YOUTHS_OF_KEEPING * config.youth;
        }
        if is_full_size
            && self.idle_spares(log) > 0
            && let Some(spare) = self.take_spare()
        {
            return Some((Name::Spare(spare.number).file(), true));
        }
        let leaves_room = self.unused_bytes(log) >= bytes + 2 * u64::from(log.config.segment_bytes);
        leaves_room.then(|| (Name::Draft(log.random()).file(), false))
    }

    pub(crate) fn tend(&mut self, log: &mut Log, activity: Activity) {
        if self.kept_for_runs > 0 && log.now >= self.keeping_until && !activity.is_disk_needed {
            self.kept_for_runs = (self.kept_for_runs - 1).min(self.surplus(log).max(0));
            self.keeping_until = log.now + log.config.youth / RETURNED_A_YOUTH;
        }
        self.retire_and_index(log, activity);
        // The last spare stays one, as it can still be traded for room for an overlong record.
        if self.unbound.len() + 1 < self.spares.len() && !log.segments.contains_key(&log.upcoming()) {
            self.add_segment(log, log.upcoming());
        }
        self.bind_segments(log);
        self.balance_spares(log);
    }

    fn retire_and_index(&mut self, log: &mut Log, activity: Activity) {
        let Activity { appended, durable, is_disk_needed } = activity;
        let (now, may_index) = (log.now, log.now >= self.index_retry_at);
        let is_out_of_files = self.is_starved || self.disk_full && self.ready_segments(log) < 0;
        let (mut dead, mut unindexed, mut leaving) = (Vec::new(), Vec::new(), 0);
        self.is_file_coming = false;
        for (&id, segment) in &mut log.segments {
            if segment.phase == Phase::Sealed && segment.live_bytes == 0 {
                segment.phase = Phase::Dead(appended);
            }
            self.is_file_coming |=
                matches!(segment.phase, Phase::Dead(_) | Phase::Leaving) && segment.is_reusable(&log.config);
            match segment.phase {
                _ if segment.pins > 0 => {}
                Phase::Dead(since)
                    if since <= durable || is_out_of_files && segment.superseded_at <= durable =>
                {
                    dead.push((id, segment.erase_by))
                }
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
        let waits = self.room(log) != Room::Full && (is_disk_needed || now < self.next_return);
        dead.sort_by_key(|(_, erase_by)| (erase_by.is_none(), *erase_by));
        for (id, erase_by) in dead {
            let is_wanted = self.surplus(log) < self.surplus_max(log);
            if is_wanted || leaving == 0 && (erase_by.is_some() || !waits) {
                self.retire(log, id);
                leaving += 1;
            }
        }
        unindexed.into_iter().for_each(|id| self.write_index(log, id));
    }

    /// Gives the oldest segment without a file a spare, or else a new file.
    pub(crate) fn bind_segments(&mut self, log: &mut Log) {
        if self.binding || (self.spares.is_empty() && (self.is_wiping || log.now < self.retry_at)) {
            return;
        }
        let Some(id) = self.unbound.pop_front() else { return };
        let spare = self.take_spare();
        let segment = log.segment(id);
        segment.phase = Phase::Binding;
        segment.residue = spare.map_or(Residue::None, |spare| spare.residue);
        segment.file_bytes = segment.stem.capacity.into();
        let name = Name::Log(segment.stem);
        let mut ops = match spare {
            Some(spare) => vec![Op::Rename { file: Name::Spare(spare.number).file(), to: name.file() }],
            None => self.create_ops(log, name, false),
        };
        ops.push(Op::SyncFolder);
        self.binding = true;
        log.submit(Lane::Prepare, Job::Bind { segment: id, spare }, ops);
    }

    pub(crate) fn bound(&mut self, log: &mut Log, id: SegmentId, spare: Option<Spare>, outcome: Outcome) {
        self.binding = false;
        let Err(error) = outcome else { return log.segment(id).phase = Phase::Open };
        let segment = log.segment(id);
        (segment.phase, segment.file_bytes) = (Phase::Unbound, 0);
        self.unbound.push_front(id);
        // Even a rename can need space, for the folder to grow.
        if let Some(spare) = spare {
            self.discard_spare(log, spare);
        }
        self.note_refusal(log, &error);
    }

    fn create_ops(&mut self, log: &mut Log, name: Name, prewrite: bool) -> Vec<Op> {
        let file = Name::Draft(log.random()).file();
        vec![
            Op::Create { file: file.clone(), bytes: log.config.segment_bytes.into(), prewrite },
            Op::Sync { file: file.clone() },
            Op::Rename { file, to: name.file() },
        ]
    }

    fn note_refusal(&mut self, log: &mut Log, error: &JobError) {
        if !error.lacks_space() {
            return log.fail(error);
        }
        if !std::mem::replace(&mut self.disk_full, true) {
            tracing::warn!(%error, "the disk is full");
        }
        self.retry_at = log.now + RETRY_PAUSE;
        self.hoarding_until = log.now + HOARDING;
    }

    /// A store whose budget was lowered below its size keeps only the reserve, and so is full.
    fn has_spare_too_many(&self, log: &Log) -> bool {
        self.surplus(log) > self.surplus_max(log)
            || (self.ready_segments(log) > i64::from(log.config.reserve_segments)
                && self.disk_bytes(log) > log.config.disk_bytes_max)
    }

    fn balance_spares(&mut self, log: &mut Log) {
        while self.has_spare_too_many(log) && self.give_up_spare(log) {}
        let segment_bytes = u64::from(log.config.segment_bytes);
        let wanted = if self.is_hurried(log) { HURRY_SPARES } else { 0 };
        loop {
            self.at_budget = self.disk_bytes(log) + segment_bytes > log.config.disk_bytes_max;
            let blocked = self.at_budget || self.is_starved || log.now < self.retry_at;
            if blocked || self.surplus(log) >= wanted {
                return;
            }
            // While opening, the time is unknown, and a quick start matters more.
            let prewrite = !self.is_hurried(log) && !self.disk_full && log.now > BootTime::default();
            let spare = log.random();
            let ops = self.create_ops(log, Name::Spare(spare), prewrite);
            self.making += 1;
            log.submit(Lane::Bulk, Job::MakeSpare(spare), ops);
        }
    }

    pub(crate) fn spare_made(&mut self, log: &mut Log, spare: u64, outcome: Outcome) {
        self.making -= 1;
        match outcome {
            Ok(_) => {
                self.spares.push(Spare { number: spare, residue: Residue::None });
                self.disk_full = false;
            }
            Err(error) => self.note_refusal(log, &error),
        }
    }

    /// Returns a spare's space to the file system. False if there is none.
    fn give_up_spare(&mut self, log: &mut Log) -> bool {
        self.take_spare().map(|spare| self.discard_spare(log, spare)).is_some()
    }

    fn discard_spare(&mut self, log: &mut Log, spare: Spare) {
        let file = Name::Spare(spare.number).file();
        match spare.residue {
            Residue::None => log.submit(Lane::Bulk, Job::Discard, vec![Op::Remove { file }]),
            Residue::Harmless | Residue::Dangerous => shred(log, vec![file]),
        }
    }

    fn retire(&mut self, log: &mut Log, id: SegmentId) {
        let reusable = log.segments[&id].is_reusable(&log.config);
        let spare = (reusable && self.surplus(log) < self.surplus_max(log)).then(|| log.random());
        if spare.is_none() {
            let pause = log.config.clean_patience / RETURNED_STORES_A_PATIENCE / log.segments.len() as u32;
            self.next_return = log.now + pause.min(log.config.youth / RETURNED_A_YOUTH);
        }
        let segment = log.segment(id);
        segment.phase = Phase::Leaving;
        let [index, draft] = drafts_of(segment);
        let mut ops = Vec::new();
        // An index without its segment means loss, so the index goes first.
        if segment.index_bytes > 0 {
            ops.extend([Op::Rename { file: segment.index_file(), to: index }, Op::SyncFolder]);
        }
        let to = spare.map_or(draft, |spare| Name::Spare(spare).file());
        ops.extend([Op::Rename { file: segment.file.clone(), to }, Op::SyncFolder]);
        self.recycling += i64::from(spare.is_some());
        log.submit(Lane::Bulk, Job::Retire { segment: id, spare }, ops);
    }

    pub(crate) fn retired(&mut self, log: &mut Log, id: SegmentId, spare: Option<u64>, outcome: Outcome) {
        self.recycling -= i64::from(spare.is_some());
        let segment = &log.segments[&id];
        let [index, draft] = drafts_of(segment);
        let has_index = segment.index_bytes > 0;
        match (outcome, spare) {
            (Ok(_), Some(number)) => {
                let residue = if segment.is_dangerous() { Residue::Dangerous } else { Residue::Harmless };
                self.spares.push(Spare { number, residue });
                log.segments.remove(&id);
            }
            (Ok(_), None) => shred(log, vec![draft]),
            (Err(error), _) if error.lacks_space() || error.is_missing() => {
                shred(log, vec![segment.index_file(), segment.file.clone(), draft])
            }
            (Err(error), _) => return log.fail(&error),
        }
        // By itself, or a bad block in it would keep the segment from being wiped.
        if has_index {
            shred(log, vec![index]);
        }
    }

    /// A segment counts as leaving until its file has been tried, which keeps wipes to one at a time.
    pub(crate) fn shredded(&mut self, log: &mut Log, files: &[FileName]) {
        log.segments.retain(|_, it| it.phase != Phase::Leaving || files.last() != drafts_of(it).last());
    }

    /// Has a disk thread abridge it first.
    fn write_index(&mut self, log: &mut Log, id: SegmentId) {
        let (abridge, segment) = (log.abridge, log.segment(id));
        let Some(UnwrittenIndex { data, is_abridged }) = segment.unwritten_index.clone() else { return };
        let (stem, to) = (segment.stem, segment.index_file());
        segment.pins += 1;
        if !is_abridged {
            let work = Work::yielding(move |_| abridge(&data, stem));
            return log.submit(Lane::Bulk, Job::AbridgeIndex(id), vec![work]);
        }
        let draft = log.random();
        let file = Name::Draft(draft).file();
        let ops = vec![
            Op::Create { file: file.clone(), bytes: 0, prewrite: false },
            Op::Write { file: file.clone(), offset: 0, data },
            Op::Sync { file: file.clone() },
            Op::Rename { file, to },
        ];
        log.submit(Lane::Bulk, Job::WriteIndex { segment: id, draft }, ops);
    }

    pub(crate) fn index_abridged(&mut self, log: &mut Log, id: SegmentId, outcome: Outcome) {
        let segment = log.segment(id);
        segment.pins -= 1;
        segment.unwritten_index = outcome.ok().and_then(UnwrittenIndex::abridged);
    }

    /// An index only speeds up opening, so a failure is no reason to stop.
    pub(crate) fn index_written(&mut self, log: &mut Log, id: SegmentId, draft: u64, outcome: Outcome) {
        let segment = log.segment(id);
        segment.pins -= 1;
        match outcome {
            Ok(_) => {
                segment.index_bytes = segment.unwritten_index.take().map_or(0, |it| it.data.len() as u64)
            }
            Err(error) => {
                tracing::warn!(%error, "an index stays unwritten for now");
                self.index_retry_at = log.now + 10 * RETRY_PAUSE;
                shred(log, vec![Name::Draft(draft).file()]);
            }
        }
    }

    pub(crate) fn add_segment(&mut self, log: &mut Log, id: SegmentId) {
        let stem = Stem { id, salt: log.new_salt(), capacity: log.config.segment_bytes };
        log.segments.insert(id, Segment::new(stem, Phase::Unbound, 0));
        self.unbound.push_back(id);
    }

    /// A commit that did not fit on the disk is given a spare's space.
    pub(crate) fn note_commit(&mut self, log: &mut Log, outcome: &Outcome) {
        self.is_starved = outcome.is_err();
        if let Err(error) = outcome
            && error.lacks_space()
            && !self.give_up_spare(log)
        {
            tracing::warn!(%error, "the disk is full and the reserve is spent");
        }
    }

    pub(crate) fn presume_spares_dangerous(&mut self) {
        self.spares.iter_mut().for_each(|spare| spare.residue.presume_dangerous());
    }

    /// While it `is_giving_way`, it only keeps the journal supplied.
    pub(crate) fn wipe_spare(&mut self, log: &mut Log, is_giving_way: bool) {
        let harmless = self.spares.iter().filter(|spare| spare.residue != Residue::Dangerous).count();
        if is_giving_way && harmless > log.config.reserve_segments as usize {
            return;
        }
        let dangerous = self.spares.iter().position(|spare| spare.residue == Residue::Dangerous);
        self.unwiped.take_if(|_| dangerous.is_none() && !self.is_wiping);
        let may_try = self.unwiped.as_ref().is_none_or(|(_, at)| log.now >= *at);
        if let Some(index) = dangerous.filter(|_| !self.is_wiping && may_try) {
            let spare = self.spares.remove(index);
            self.is_wiping = true;
            let wipe = Op::Wipe { file: Name::Spare(spare.number).file(), from: 0 };
            log.submit(Lane::Bulk, Job::WipeSpare(spare), vec![wipe]);
        }
    }

    pub(crate) fn spare_wiped(&mut self, log: &mut Log, spare: Spare, outcome: Outcome) {
        self.is_wiping = false;
        self.unwiped = None;
        match outcome.inspect_err(|error| tracing::error!(%error)) {
            Ok(_) => self.spares.push(Spare { residue: Residue::None, ..spare }),
            // No other file would take its place.
            Err(error)
                if self.disk_full && !(error.is_missing() || error.is_of_medium() || error.lacks_space()) =>
            {
                self.spares.push(spare);
                self.unwiped = Some((error, log.now + 10 * RETRY_PAUSE));
            }
            Err(_) => self.discard_spare(log, spare),
        }
    }

    pub(crate) fn wipe_error(&self) -> Option<&JobError> {
        self.unwiped.as_ref().map(|(error, _)| error)
    }
}

/// The names of its index and its file on their way out. One that a crash leaves half wiped must not pass for damaged.
fn drafts_of(segment: &Segment) -> [FileName; 2] {
    [!segment.stem.salt, segment.stem.salt].map(|number| Name::Draft(number).file())
}
