//! The store's surface. It hands each call, and each completed job, to the part that it concerns.
//!
//! Every part works on the [`Log`], and keeps the rest of its state to itself. [`Space`] and [`Reads`] know no
//! other part. The others are lent the parts that they need, and none knows the store.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::clean::Cleaner;
use crate::commit::Writer;
use crate::disk::{Disk, Outcome};
use crate::erase::Eraser;
use crate::error::OpenError;
use crate::format::index;
use crate::log::{Event, Job, Log};
use crate::read::{Prefetch, ReadLoad, Reads, Urgency};
use crate::recover::{Digest, Found, Recovery, recover};
use crate::segment::Subject;
use crate::shred::{Unshredded, shred};
use crate::sort::{Contents, Sorter};
use crate::space::{Activity, Reserve, Room, Space};
use crate::witness::Marking;
use crate::{Config, Location, Mark, SegmentId, SyncPoint, thin, unreadable};

pub struct Store {
    log: Log,
    space: Space,
    reads: Reads,
    writer: Writer,
    eraser: Eraser,
    unshredded: Unshredded,
    cleaner: Cleaner,
    probes: unreadable::Probes,
    sorter: Sorter,
    marking: Marking,
    first_segment: SegmentId,
    opening_mark: Option<Mark>,
}

impl Store {
    /// Like [`Self::open_digesting`], but shows `visit` each label.
    pub fn open(
        disk: Box<dyn Disk>,
        config: Config,
        mut visit: impl FnMut(Location, &[u8]),
    ) -> Result<(Self, Recovery), OpenError> {
        let (store, recovery, files) = Self::open_digesting::<Vec<_>>(disk, config)?;
        files.into_iter().flatten().for_each(|(at, label)| visit(at, &label));
        Ok((store, recovery))
    }

    /// Digests the labels of each file's intact records: first the runs', then the journal's in the order of appending.
    /// All of them are durable, and count as live until freed. Damage leaves holes in that order, and so can a power
    /// loss among the records that were not durable yet.
    pub fn open_digesting<D: Digest>(
        mut disk: Box<dyn Disk>,
        config: Config,
    ) -> Result<(Self, Recovery, Vec<D>), OpenError> {
        let (Found { segments, spares, litter, recovery, mark, line }, digests) =
            recover(&mut *disk, &config)?;
        let (mut log, mut space) =
            (Log::new(disk, config, segments, line, index::abridge::<D::Abridger>), Space::new(spares));
        let first = log.tail.segment();
        if !log.segments.contains_key(&first) {
            space.add_segment(&mut log, first);
        }
        let ((reads, eraser, cleaner), sorter) = (Default::default(), Sorter::new(&log));
        let probes = unreadable::Probes::new(&log);
        let (writer, marking) = (Writer::after(mark, log.active()), Marking::new(recovery.is_old));
        let mut store = Self {
            log,
            space,
            reads,
            writer,
            eraser,
            unshredded: Unshredded::default(),
            cleaner,
            probes,
            sorter,
            marking,
            first_segment: first,
            opening_mark: None,
        };
        if recovery.is_unbroken {
            store.start_marking()
        } else {
            store.stop_marking()
        }
        // Its space may be needed for the first segment.
        litter.into_iter().for_each(|name| shred(&mut store.log, vec![name.file()]));
        while let Some((job, outcome)) = store.log.await_job() {
            store.complete(job, outcome);
        }
        loop {
            store.tend_files();
            let Some((job, outcome)) = store.log.await_job() else { return Ok((store, recovery, digests)) };
            store.complete(job, outcome);
            if let Some(Event::Failed(error)) = store.log.next_event() {
                return Err(OpenError::Disk(error));
            }
        }
    }

    /// Call this until it returns `None`: after each wake, and at least every 50 ms. Waiting reads are started
    /// only then, so a disk that is quicker than its owner cannot keep it here.
    pub fn poll(&mut self, now: BootTime) -> Option<Event> {
        self.log.now = now;
        self.cleaner.note_event(None);
        loop {
            if let Some(event) = self.log.next_event() {
                self.cleaner.note_event(Some(&event));
                return Some(event);
            } else if let Some((job, outcome)) = self.log.poll_job() {
                self.complete(job, outcome);
            } else if self.log.start_chores() {
                self.follow_with_mark();
                self.writer.tend(&mut self.log, &mut self.space);
                self.eraser.tend(&mut self.log, &mut self.space, &mut self.writer, &self.reads);
                self.tend_files();
                self.unshredded.retry(&mut self.log);
                unreadable::retry(&mut self.log);
                self.probes.go_on(&mut self.log);
                self.cleaner.choose_pass(&mut self.log, &self.space, &self.reads);
            } else if self.log.has_failed() || !self.cleaner.advance_pass(&mut self.log, &self.space) {
                self.log.review_rush();
                self.reads.adapt(&mut self.log);
                return None;
            }
        }
    }

    /// When it wants a turn although no wake comes, if that may be sooner than usual. Ask after [`Self::commit`].
    pub fn due(&self) -> Option<BootTime> {
        self.sorter.due().into_iter().chain(self.writer.due()).min()
    }

    /// Whether a wake will follow.
    pub fn is_waiting_for_disk(&self) -> bool {
        self.log.has_jobs()
    }

    /// Adds a record: `parts` end to end, under 2 GiB. Its first `label_bytes` are what
    /// [`Store::open`] shows of it.
    pub fn append(&mut self, label_bytes: usize, parts: &[&[u8]]) -> Location {
        let at = self.writer.append(&mut self.log, &mut self.space, label_bytes, parts);
        self.cleaner.keep_up_with(at.framed_bytes());
        at
    }

    /// Covers everything appended so far, and has the next commit start without delay.
    pub fn sync_point(&mut self) -> SyncPoint {
        self.writer.sync_point()
    }

    /// Once all that has been appended is durable, later openings can tell whether anything was lost since. See
    /// [`Recovery::is_unbroken`].
    pub fn start_marking(&mut self) {
        self.marking.start(self.writer.appended());
        self.follow_with_mark();
    }

    pub fn stop_marking(&mut self) {
        self.marking.stop(&mut self.log);
    }

    /// The owner has made up for what [`Recovery::is_old`] told of.
    pub fn forget_loss(&mut self) {
        self.marking.forget_loss(&mut self.log);
    }

    /// Once this opening has made something durable: a mark that no disk from before it reaches. It is for a witness
    /// that outlasts a reboot, and so cannot follow each commit.
    pub fn opening_mark(&self) -> Option<Mark> {
        self.opening_mark
    }

    fn follow_with_mark(&mut self) {
        let latest = self.writer.mark().filter(|mark| mark.segment >= self.first_segment);
        self.opening_mark = self.opening_mark.or(latest.map(Mark::start_of_segment));
        self.marking.follow(&mut self.log, self.writer.durable(), self.writer.mark());
    }

    /// Whoever waits for a commit also waits this long for the network, and so will not notice a small part of it.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.log.round_trip = round_trip;
    }

    /// Advances in [`Store::poll`].
    pub fn durable(&self) -> SyncPoint {
        self.writer.durable()
    }

    /// Whether a [sync point](Self::sync_point) has yet to become durable.
    pub fn is_sync_awaited(&self) -> bool {
        self.writer.is_awaited()
    }

    /// Starts to make all appends durable, unless a commit is under way or they can wait. Call it after every turn.
    pub fn commit(&mut self) {
        self.reads.submit_all(&mut self.log);
        self.writer.commit(&mut self.log, &mut self.space, self.reads.are_drains_waiting());
    }

    /// Returns a live record at once if it is in memory. Otherwise an [`Event::Read`] with `token`
    /// follows, even if the record is freed meanwhile. Those events come in any order.
    pub fn read(&mut self, at: Location, token: u64, urgency: Urgency) -> Option<Bytes> {
        self.reads.read(&mut self.log, at, token, urgency)
    }

    /// Call it whenever the drain asks for a record.
    pub fn prefetch(&mut self, plan: &mut Prefetch, asked_for: Location) {
        self.reads.prefetch(&mut self.log, plan, asked_for);
    }

    /// Forgets the reads of these tokens. Those that the disk has already are still answered.
    pub fn cancel_reads(&mut self, is_cancelled: impl Fn(u64) -> bool) {
        self.reads.cancel(&mut self.log, is_cancelled);
    }

    /// Whether the disk has been given every read of a drain so far. If not, a wake follows.
    pub fn has_room_to_drain(&mut self) -> bool {
        self.reads.has_room_to_drain(&mut self.log)
    }

    pub fn read_load(&self) -> ReadLoad {
        self.reads.load(&self.log)
    }

    /// Gives up a record. Call it once for each. Until its segment goes, which is only after all earlier
    /// appends are durable, the record comes back at the next open.
    pub fn free(&mut self, at: Location) {
        self.log.free(at).superseded_at = self.writer.appended();
    }

    /// Like [`Self::free`], for a record that nothing takes the place of. If the store has run out of files, its
    /// segment goes without waiting for earlier appends, which could never become durable otherwise.
    pub fn give_up(&mut self, at: Location) {
        self.log.free(at);
    }

    /// Like [`Self::free`], for a record that may have to be erased later.
    pub fn free_secret(&mut self, at: Location, subject: Subject) {
        self.log.segment(at.segment).superseded_at = self.writer.appended();
        self.give_up_secret(at, subject);
    }

    /// The same for [`Self::give_up`].
    pub fn give_up_secret(&mut self, at: Location, subject: Subject) {
        self.give_up_secrets([at], subject);
    }

    /// The same for several, which is quicker where they share segments.
    pub fn give_up_secrets(&mut self, records: impl IntoIterator<Item = Location>, subject: Subject) {
        let mut records = records.into_iter().peekable();
        while let Some(first) = records.next() {
            let neighbours = std::iter::from_fn(|| records.next_if(|at| at.segment == first.segment));
            let buried = &mut self.log.free_with(first, neighbours).buried;
            if buried.last() != Some(&subject) {
                buried.push(subject);
            }
        }
    }

    /// Like [`Self::free`], for a record that is to be erased, and whose space comes back with that.
    pub fn purge(&mut self, at: Location) {
        self.log.free(at).holds_purged = true;
        self.plan_erasure(Duration::ZERO);
    }

    /// Erases all that has been freed under `subject`. That starts after one patience, and takes two more.
    pub fn erase(&mut self, subject: Subject) {
        self.eraser.erase(&self.log, subject);
    }

    /// Has an erasure start as if it had been asked for so long `ago`.
    pub fn plan_erasure(&mut self, ago: Duration) {
        self.eraser.plan(&self.log, ago);
    }

    /// Append what can be refused only at [`Room::Plenty`].
    pub fn room(&self) -> Room {
        self.space.room(&self.log)
    }

    /// Whether there is room for what can wait in memory.
    pub fn is_reserve_whole(&self) -> bool {
        self.reserve() == Reserve::Whole && !self.is_behind()
    }

    /// Whether it is full, or is so short of files that it would be left with no reserve if the next could not be made.
    pub fn may_be_full(&self) -> bool {
        let overdraft = i64::from(self.log.config.overdraft_bytes);
        self.room() == Room::Full || self.space.reserve_after(&self.log, -overdraft) == Reserve::Low
    }

    pub fn reserve(&self) -> Reserve {
        self.space.reserve_after(&self.log, 0)
    }

    /// Whether the reserve has room for a record that others can be freed after. That leaves some of
    /// [`Reserve::Touched`] to what surely frees.
    pub fn has_reserve_for_freeing(&self) -> bool {
        self.space.reserve_after(&self.log, i64::from(self.log.config.segment_bytes / 4)) >= Reserve::Touched
    }

    /// Why some records cannot be read for now.
    pub fn read_fault(&self) -> Option<String> {
        unreadable::lasting_error(&self.log).map(ToString::to_string)
    }

    /// Whether the record is in a file that has a [`Self::read_fault`].
    pub fn is_unreadable(&self, at: Location) -> bool {
        let fault = self.log.segments.get(&at.segment()).and_then(|segment| segment.unreadable.as_ref());
        fault.is_some_and(|fault| fault.has_lasted)
    }

    /// Why something is not overwritten that should be.
    pub fn erasure_fault(&self) -> Option<String> {
        if let Some(error) = self.unshredded.error().or(self.space.wipe_error()) {
            return Some(error.to_string());
        }
        let late = Some(Eraser::count_late(&self.log)).filter(|late| *late > 0)?;
        let state = if self.room() == Room::Full { "full" } else { "slow" };
        let cause = self.read_fault().unwrap_or_else(|| format!("the disk is too {state}"));
        Some(format!("late in {late} of its files: {cause}"))
    }

    /// Whether more waits for the disk than it should hold in memory.
    pub fn is_behind(&self) -> bool {
        self.log.is_behind()
    }

    /// Whether a slow disk has so much to write that what can wait should not be appended now.
    pub fn is_backed_up(&self) -> bool {
        self.log.is_rushed() && self.log.tail.unsynced_bytes() > self.log.config.segment_bytes as usize
    }

    /// The length of all the store's files, and of those that it is about to write.
    pub fn disk_bytes(&self) -> u64 {
        self.space.disk_bytes(&self.log)
    }

    /// The bytes that records can take: if the store had the disk to itself, and beside the files of others.
    pub fn capacity(&self) -> (u64, u64) {
        self.space.capacity(&self.log)
    }

    /// How many more bytes may be moved before some have become durable.
    pub fn room_to_move(&self) -> usize {
        self.log.room_to_move()
    }

    /// The thin segments in rising order, if they hold at least `records_min` records, dead ones included.
    /// None is named twice. What the owner leaves in them is swept as usual.
    pub fn take_thin_segments(&mut self, records_min: u64) -> Vec<SegmentId> {
        thin::take_thin_segments(&mut self.log, &self.space, records_min)
    }

    /// Does a little sorting. Call it in every turn, before [`Store::poll`].
    pub fn sort(&mut self, now: BootTime, contents: &mut impl Contents) {
        self.log.now = now;
        self.sorter.step(&mut self.log, &mut self.space, &self.reads, self.writer.mark(), contents);
    }

    /// Gives up a copy whose original was freed while it was being made, under `secret` if at all.
    pub fn decline_copy(&mut self, at: Location, secret: Option<Subject>) {
        match secret {
            Some(subject) => self.give_up_secret(at, subject),
            None => self.log.free(at).holds_purged |= self.eraser.is_planned(),
        }
    }

    /// Written to runs since the store was opened.
    pub fn sorted_bytes(&self) -> u64 {
        self.sorter.written_bytes()
    }

    fn tend_files(&mut self) {
        let activity = Activity {
            appended: self.writer.appended(),
            durable: self.writer.durable(),
            is_disk_needed: self.reads.is_giving_way(&self.log) || self.sorter.is_at_work(),
        };
        self.space.tend(&mut self.log, activity);
    }

    fn complete(&mut self, job: Job, outcome: Outcome) {
        let Self { log, space, reads, writer, eraser, cleaner, sorter, .. } = self;
        match job {
            Job::Commit => {
                writer.committed(log, space, outcome);
                self.follow_with_mark();
            }
            Job::Read { queue, number, soundness } => reads.answer(log, queue, number, soundness, outcome),
            Job::ReadAgain { segment, is_final } => {
                unreadable::retried(log, segment, is_final, outcome);
                reads.follow_retry(log, segment);
            }
            Job::Sort => sorter.job_done(log, space, outcome),
            Job::Bind { segment, spare } => space.bound(log, segment, spare, outcome),
            Job::AbridgeIndex(segment) => space.index_abridged(log, segment, outcome),
            Job::WriteIndex { segment, draft } => space.index_written(log, segment, draft, outcome),
            Job::MakeSpare(spare) => space.spare_made(log, spare, outcome),
            Job::Retire { segment, spare } => space.retired(log, segment, spare, outcome),
            Job::Shred(files) => {
                space.shredded(log, &files);
                self.unshredded.note(log, files, outcome);
            }
            Job::WipeSpare(spare) => space.spare_wiped(log, spare, outcome),
            Job::WipeEnd(segment) => eraser.end_wiped(log, segment, outcome),
            Job::Discard => outcome.map_or_else(|error| log.fail(&error), drop),
            Job::Probe(segment) => self.probes.ended(log, segment, outcome),
            Job::Load(segment) => cleaner.loaded(log, segment, outcome),
            Job::CheckIndex(segment) => cleaner.index_checked(log, segment, outcome),
        }
    }
}
