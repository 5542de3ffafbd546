//! One edge's waiting bundles and its receipts. Two copies of a queue merge by union.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use postern_store::Location;
use postern_sys::prefetch;
use postern_wire::{ENVELOPE_VERSION, GrantId, Header, Place, Time, TimeBounds, pb};
use smallvec::{SmallVec, smallvec};

use super::abridged::{get_varint, put_varint};
use super::receipts::{LazyReceipts, PARENT_SEARCH_MAX};
use super::rivals::Fingerprint;
use super::tables::growth;
use crate::work::{self, Slice, counted};

/// All that a waiting bundle costs in memory.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Entry {
    pub(crate) at: Location,
    /// In Unix seconds, rounded up.
    expires_s: u32,
    /// In Unix seconds, rounded down. 0 in version 1.
    queued_s: u32,
    /// How many milliseconds from `expires_s` it counts as sent. A flag says on which side.
    sent_apart: u32,
    /// Four flags, the envelope's version, and one more than the index of a body that is apart.
    packed: u32,
    fingerprint: Fingerprint,
}

const _: () = assert!(size_of::<Entry>() <= 32);
/// A bundle that arrives within this time has not waited in its outbox.
const PROMPT_ARRIVAL: Duration = Duration::from_secs(1);
const CLOCKS_APART_MAX: Duration = Duration::from_secs(60);
/// So few spans are looked through again at each arrival, in case a seeming fork has closed.
const FEW_SPANS: usize = 8;
/// Each branch of an edge has one.
const STAND_INS_LISTED: usize = 64;
/// Stretches of them. Later ones are listed once their turn is nearer.
const LEFT_OUT_LISTED: usize = 1_024;
const SPANS_MOVED_A_STEP: usize = 8;
const ENTRIES_MOVED_A_STEP: usize = 16;
const SHRUNK: u32 = 1 << 31;
const OUTLIVES_ANCESTORS: u32 = 1 << 30;
const VERSION_SHIFT: u32 = 28;
const VERSION: u32 = 3 << VERSION_SHIFT;
const _: () = assert!(ENVELOPE_VERSION <= 3);
/// An expiry is no bound on the time of sending: a phone that does not know the time counts from its last contact.
const SENT_AFTER_EXPIRY: u32 = 1 << 27;
const URGENT: u32 = 1 << 26;
/// A header alone is never urgent, so the two flags together are free to mean this.
const LEFT_OUT: u32 = SHRUNK | URGENT;
const FLAGS: u32 = SHRUNK | OUTLIVES_ANCESTORS | VERSION | SENT_AFTER_EXPIRY | URGENT;

impl Entry {
    pub(crate) fn new(
        at: Location,
        header: &Header,
        received_at: TimeBounds,
        body: Option<usize>,
        shrunk: bool,
    ) -> Self {
        let flag = |set: bool, bit: u32| if set { bit } else { 0 };
        let expires_s = header.expires_at.0.div_ceil(1000).try_into().unwrap_or(u32::MAX);
        let is_followed = header.file.is_some_and(|file| file.id != header.bundle());
        let packed = flag(shrunk, SHRUNK)
            | SENT_AFTER_EXPIRY
            | flag(header.is_urgent() && !shrunk, URGENT)
            | flag(header.horizon <= header.expires_at && !is_followed, OUTLIVES_ANCESTORS)
            | u32::from(header.version) << VERSION_SHIFT;
        let queued_s = (header.queued_after.0 / 1000).try_into().unwrap_or(u32::MAX);
        let fingerprint = header.lineage().unwrap_or_default().into();
        let entry = Self { at, expires_s, queued_s, sent_apart: u32::MAX, packed, fingerprint };
        entry.sent_by(Self::sending_time(header, received_at)).with_body(body)
    }

    /// A relay's clock is the better one, and a lost phone's bundles all arrived before its replacement's.
    pub(super) fn sending_time(header: &Header, received_at: TimeBounds) -> Time {
        // Pieces are in no order. The gate is asked about their slips with this time.
        if header.file.is_some() {
            return received_at.late;
        }
        let waited = header.queued_at().filter(|queued_at| received_at.early - *queued_at > PROMPT_ARRIVAL);
        waited.unwrap_or(received_at.early)
    }

    pub(crate) fn on(self, ground: pb::Ground) -> Self {
        let is_left_out = self.is_shrunk() && ground == pb::Ground::LeftOut;
        Self { packed: if is_left_out { self.packed | LEFT_OUT } else { self.packed }, ..self }
    }

    /// See [`pb::Ground::LeftOut`].
    pub(crate) fn is_left_out(&self) -> bool {
        self.packed & LEFT_OUT == LEFT_OUT
    }

    /// Those that differ least from one bundle to the next.
    fn times(&self) -> [u32; 3] {
        [self.expires_s, self.expires_s.wrapping_sub(self.queued_s), self.sent_apart]
    }

    /// For a run's index: the flags' byte, the fingerprint, and each time's difference from the `last` entry's as a
    /// zigzag varint. Stores keep it so.
    pub(super) fn write(&self, last: Option<&Self>, to: &mut Vec<u8>) {
        to.put_u8((self.packed & FLAGS).to_be_bytes()[0]);
        to.put_slice(&self.fingerprint.0);
        for (time, last) in self.times().into_iter().zip(last.map(Self::times).unwrap_or_default()) {
            let difference = time.wrapping_sub(last).cast_signed();
            put_varint(to, (difference << 1 ^ difference >> 31).cast_unsigned().into());
        }
    }

    pub(super) fn read(at: Location, last: Option<&Self>, from: &mut &[u8]) -> Option<Self> {
        let packed = u32::from_be_bytes([from.try_get_u8().ok()?, 0, 0, 0]) & FLAGS;
        let fingerprint = Fingerprint(from.try_get_u32().ok()?.to_be_bytes());
        let mut times = last.map(Self::times).unwrap_or_default();
        for time in &mut times {
            let zigzag = get_varint(from)? as u32;
            *time = time.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        }
        let [expires_s, valid_s, sent_apart] = times;
        Some(Self {
            at,
            expires_s,
            queued_s: expires_s.wrapping_sub(valid_s),
            sent_apart,
            packed,
            fingerprint,
        })
    }

    pub(crate) fn with_body(self, body: Option<usize>) -> Self {
        Self { packed: (self.packed & FLAGS) | body.map_or(0, |index| index as u32 + 1), ..self }
    }

    pub(crate) fn body(&self) -> Option<usize> {
        ((self.packed & !FLAGS) as usize).checked_sub(1)
    }

    pub(crate) fn is_shrunk(&self) -> bool {
        self.packed & SHRUNK != 0
    }

    /// Once it has expired, its header stands for all its ancestors.
    pub(crate) fn outlives_ancestors(&self) -> bool {
        self.packed & OUTLIVES_ANCESTORS != 0
    }

    /// Of a file's pieces only the last stands for the others. Release 0.6.0 stored every piece as such.
    pub(super) fn may_end_its_file(&self) -> bool {
        self.outlives_ancestors()
    }

    /// Whether its ancestors are dropped, once `early` has surely come.
    pub(super) fn stands_in_at(&self, early: Time) -> bool {
        self.expires_by() <= early && self.outlives_ancestors()
    }

    pub(crate) fn envelope_version(&self) -> u8 {
        ((self.packed & VERSION) >> VERSION_SHIFT) as u8
    }

    pub(super) fn fingerprint(&self) -> Option<Fingerprint> {
        (self.envelope_version() >= 3).then_some(self.fingerprint)
    }

    /// Up to a second before the header's bound.
    pub(crate) fn queued_after(&self) -> Time {
        Time(u64::from(self.queued_s) * 1000)
    }

    /// When it arrived, or when it was queued if it is known to have waited in its outbox.
    pub(crate) fn sent_at(&self) -> Time {
        let (expiry, apart) = (self.expires_by().0, u64::from(self.sent_apart));
        Time(if self.packed & SENT_AFTER_EXPIRY != 0 { expiry + apart } else { expiry - apart })
    }

    /// Whether another custodian can know of a much earlier arrival. A closely timed bundle counts from its queueing,
    /// or nearly so.
    fn may_have_come_before(&self) -> bool {
        self.sent_at() > self.queued_after() + Duration::from_secs(1) + PROMPT_ARRIVAL
    }

    /// A header alone shows that some clock was past its expiry, unless that is far off: then it was cancelled.
    pub(crate) fn has_expired(&self, time: Time) -> bool {
        self.expires_by() <= if self.is_shrunk() { time + CLOCKS_APART_MAX } else { time }
    }

    pub(crate) fn is_valid_at(&self, time: Time) -> bool {
        !self.is_shrunk() && self.expires_by() > time
    }

    pub(super) fn sent_by(self, time: Time) -> Self {
        let (time, expiry) = (time.min(self.sent_at()), self.expires_by());
        let packed = if time > expiry { self.packed } else { self.packed & !SENT_AFTER_EXPIRY };
        Self { sent_apart: time.0.abs_diff(expiry.0).try_into().unwrap_or(u32::MAX), packed, ..self }
    }

    /// Up to a second late.
    pub(crate) fn expires_by(&self) -> Time {
        Time(u64::from(self.expires_s) * 1000)
    }
}

/// Consecutive positions of one run. Never empty.
struct Span {
    start: Place,
    entries: VecDeque<Entry>,
    /// The sequence numbers and times of entries that count as sent before their predecessors. Both rise, since
    /// a dip that a later one undercuts is left out. Few spans have any.
    dips: Vec<(u64, Time)>,
    /// Up to this sequence number, a whole peer has had its say on the times of sending. See `dates.rs`.
    checked_through: u64,
    /// Whether any of its entries [may have come before](Entry::may_have_come_before).
    may_have_repeats: bool,
    may_have_left_out: bool,
}

/// What places are sorted by, in which the parent has no say.
type Key = (u64, u64, u64);

fn key(place: &Place) -> Key {
    (place.first, place.run, place.seq)
}

/// The lowest place that sorts above `place`.
pub(crate) fn after(place: Place) -> Place {
    Place { seq: place.seq + 1, parent: 0, ..place }
}

impl Span {
    fn last(&self) -> Place {
        self.place(self.entries.len() - 1)
    }

    fn place(&self, index: usize) -> Place {
        Place { seq: self.start.seq + index as u64, ..self.start }
    }

    fn is_run_of(&self, place: &Place) -> bool {
        (self.start.first, self.start.run) == (place.first, place.run)
    }

    fn iter(&self) -> impl Iterator<Item = (Place, Entry)> {
        counted(self.entries.iter()).enumerate().map(|(index, entry)| (self.place(index), *entry))
    }

    /// `ranges` come from [`disjoint`].
    fn overlaps<'a>(&self, ranges: &'a [[u64; 3]]) -> impl Iterator<Item = &'a [u64; 3]> + use<'a> {
        let (run, last) = (self.start.run, self.last().seq);
        let start = ranges.partition_point(|&[other, _, highest]| (other, highest) < (run, self.start.seq));
        ranges[start..].iter().take_while(move |&&[other, lowest, _]| other == run && lowest <= last)
    }

    /// The earliest time of sending among the entries from `index` on.
    fn earliest_from(&self, index: usize) -> Time {
        let dip = self.dips.get(self.dips.partition_point(|(seq, _)| *seq <= self.place(index).seq));
        self.entries[index].sent_at().min(dip.map_or(Time(u64::MAX), |(_, time)| *time))
    }

    fn push(&mut self, entry: Entry) {
        if self.entries.back().is_some_and(|last| entry.sent_at() < last.sent_at()) {
            self.dips.truncate(self.dips.partition_point(|(_, time)| *time < entry.sent_at()));
            self.dips.push((self.last().seq + 1, entry.sent_at()));
        }
        self.may_have_repeats |= entry.may_have_come_before();
        self.may_have_left_out |= entry.is_left_out();
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(growth(self.entries.len()));
        }
        self.entries.push_back(entry);
    }

    /// Returns whether the entry counted as sent later.
    fn date_back(&mut self, index: usize, time: Time) -> bool {
        let (seq, entry) = (self.place(index).seq, self.entries[index].sent_by(time));
        let time = entry.sent_at();
        if std::mem::replace(&mut self.entries[index], entry).sent_at() == time {
            return false;
        }
        let later = self.dips.partition_point(|(dip, _)| *dip <= seq);
        let is_dip = index > 0 && time < self.entries[index - 1].sent_at();
        if is_dip && self.dips.get(later).is_none_or(|(_, other)| time < *other) {
            let undercut = self.dips[..later].partition_point(|(_, other)| *other < time);
            self.dips.splice(undercut..later, [(seq, time)]);
        }
        true
    }

    fn take_before(&mut self, seq: u64) -> Self {
        let mut front = Self { entries: VecDeque::new(), dips: Vec::new(), ..*self };
        if self.dips.last().is_some_and(|(dip, _)| *dip >= seq) {
            // The dips that it has undercut must be found again.
            self.remove_through(seq - 1, u64::MAX, &mut |entry| front.push(entry));
        } else {
            front.entries.extend(self.entries.drain(..(seq - self.start.seq) as usize));
            (front.dips, self.start.seq) = (std::mem::take(&mut self.dips), seq);
            work::count(front.entries.len() / ENTRIES_MOVED_A_STEP);
        }
        front
    }

    /// Removes `count` at most, and returns how many. May leave the span empty.
    fn remove_through(&mut self, seq: u64, count: u64, removed: &mut dyn FnMut(Entry)) -> u64 {
        let count = (seq + 1).saturating_sub(self.start.seq).min(self.entries.len() as u64).min(count);
        work::count(count as usize);
        self.entries.drain(..count as usize).for_each(removed);
        // To shrink copies all that is left, so it must not happen at each removal.
        if self.entries.capacity() > self.entries.len() * 2 {
            self.entries.shrink_to(self.entries.len() * 3 / 2);
        }
        self.start.seq += count;
        self.dips.drain(..self.dips.partition_point(|(dip, _)| *dip <= self.start.seq));
        count
    }
}

/// The highest `seq` and the latest expiry among the urgent bundles that a queue has had since it was last empty.
#[derive(Default)]
struct Urgent {
    through: u64,
    until: Time,
}

impl Urgent {
    fn note(&mut self, seq: u64, entry: &Entry) {
        if entry.packed & URGENT != 0 && !entry.is_shrunk() {
            (self.through, self.until) = (self.through.max(seq), self.until.max(entry.expires_by()));
        }
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    /// In the order of their places.
    spans: VecDeque<Span>,
    pub(crate) receipts: LazyReceipts,
    pub(crate) bundles: u64,
    pub(crate) bytes: u64,
    /// How many of `bundles` are only a header.
    pub(super) shrunk: u64,
    /// Expired headers among `bundles` that the recipient has gone past. An old disk brings them back once their
    /// receipts have expired. They do not count as waiting, but stay in case they are another branch's notices.
    pub(crate) leftovers: u64,

    /// No entry needs the expiry pass before this.
    pub(crate) expiry_due: Time,
    /// The same for the entries that the present expiry pass has seen, or that have come since it began.
    pub(super) next_expiry_due: Time,
    /// The run of the bundle that came last.
    latest_run: u64,
    /// Nothing that is held was sent later.
    latest_sent_at: Time,
    /// If not, all that is held lies on one line of descent.
    may_have_forked: bool,
    urgent: Urgent,
}

impl Queue {
    /// Whether more than headers wait.
    pub(crate) fn has_bodies(&self) -> bool {
        self.bundles > self.shrunk
    }

    /// Whether that place is urgent, or ahead of one that is.
    pub(crate) fn hurries(&self, place: &Place, time: Time) -> bool {
        place.seq <= self.urgent.through && time < self.urgent.until
    }

    pub(crate) fn has_urgent(&self, time: Time) -> bool {
        self.spans.front().is_some_and(|span| self.hurries(&span.start, time))
    }

    pub(crate) fn spans(&self) -> usize {
        self.spans.len()
    }

    pub(super) fn warm_parts(&self) {
        self.spans.front().into_iter().for_each(prefetch);
        prefetch::<super::receipts::Receipts>(&self.receipts);
    }

    pub(super) fn warm_ends(&self) {
        self.spans.front().and_then(|span| span.entries.front()).into_iter().for_each(prefetch);
        self.receipts.warm_last();
    }

    pub(crate) fn is_acknowledged(&self, place: &Place) -> bool {
        self.receipts.name(place)
    }

    /// A time that puts a new arrival behind all that waits.
    pub(crate) fn sent_after_all(&self) -> Time {
        Time(self.latest_sent_at.0 + 1)
    }

    pub(crate) fn changes_run(&self, place: &Place) -> bool {
        self.latest_run != place.run
    }

    /// Whether it holds `place`, and otherwise only ancestors and descendants of that.
    pub(crate) fn is_line_through(&self, place: &Place) -> bool {
        !self.may_have_forked && self.get(place).is_some()
    }

    /// If not, it has no branches. That takes no look at its spans.
    pub(super) fn may_be_forked(&self) -> bool {
        self.may_have_forked && self.spans.len() > 1
    }

    /// Whether some run does not go on from the one before it.
    pub(crate) fn may_have_branches(&self) -> bool {
        counted(1..self.spans.len()).any(|index| self.breaks_line(index))
    }

    /// The same, as far as a newly held `place` has changed it.
    pub(crate) fn breaks_line_at(&self, place: &Place) -> bool {
        let index = self.span_from(place);
        (index.max(1)..self.spans.len().min(index + 2)).any(|index| self.breaks_line(index))
    }

    fn breaks_line(&self, index: usize) -> bool {
        let (before, start) = (self.spans[index - 1].last(), self.spans[index].start);
        start.run != before.run && start.predecessor() != Some((before.run, before.seq))
    }

    /// The index of the first span that does not lie wholly before `place`.
    fn span_from(&self, place: &Place) -> usize {
        self.spans.partition_point(|span| key(&span.last()) < key(place))
    }

    /// The first entry at or after `place`.
    pub(crate) fn first_from(&self, place: &Place) -> Option<(Place, Entry)> {
        let span = self.spans.get(self.span_from(place))?;
        let index = if span.is_run_of(place) { place.seq.saturating_sub(span.start.seq) as usize } else { 0 };
        Some((span.place(index), span.entries[index]))
    }

    pub(crate) fn get(&self, place: &Place) -> Option<Entry> {
        self.first_from(place).filter(|(found, _)| key(found) == key(place)).map(|(_, entry)| entry)
    }

    /// The first and the last place of each span.
    pub(crate) fn span_ends(&self) -> impl DoubleEndedIterator<Item = (Place, Place)> {
        counted(self.spans.iter()).map(|span| (span.start, span.last()))
    }

    /// How many of the file's pieces are held.
    pub(crate) fn pieces_of(&self, file: postern_wire::BundleId) -> u64 {
        let first = Place::of_piece(file, 1);
        let spans = counted(self.spans.iter().skip(self.span_from(&first)));
        spans.take_while(|it| it.start.run == first.run).map(|it| it.entries.len() as u64).sum()
    }

    /// The earliest time of sending of a held `place` and of the bundles that follow it without a gap in its run.
    pub(crate) fn earliest_from(&self, place: &Place) -> Time {
        let span = &self.spans[self.span_from(place)];
        span.earliest_from((place.seq - span.start.seq) as usize)
    }

    /// Whether a newly held `place` only lengthens its span, and was sent no earlier than its predecessor.
    pub(crate) fn merely_extends(&self, place: &Place) -> bool {
        let (index, sent_at) =
            (self.span_from(place), |seq| self.get(&Place { seq, ..*place }).map(|it| it.sent_at()));
        self.spans[index].start.seq < place.seq
            && sent_at(place.seq - 1) <= sent_at(place.seq)
            && self.spans.get(index + 1).is_none_or(|next| !next.is_run_of(place))
    }

    /// The steps that a newly held `place` costs whichever custodian streams the edge, to order its spans anew.
    pub(crate) fn reordering_steps(&self, place: &Place) -> usize {
        if self.may_have_forked && !self.merely_extends(place) { self.spans.len() } else { 0 }
    }

    /// How many bundles are neither shrunk nor expired by `time`.
    pub(crate) fn valid_at(&self, time: Time) -> u64 {
        if time < self.expiry_due {
            return self.bundles - self.shrunk;
        }
        self.iter().filter(|(_, entry)| entry.is_valid_at(time)).count() as u64
    }

    /// Those of [`Self::valid_at`] whose envelopes are from before an order could name its mission.
    pub(crate) fn untagged_at(&self, time: Time) -> impl Iterator<Item = Entry> {
        let entries = self.iter().map(|(_, entry)| entry);
        entries.filter(move |entry| entry.envelope_version() < 3 && entry.is_valid_at(time))
    }

    /// For a place of which only these are known.
    pub(crate) fn find(&self, run: u64, seq: u64) -> Option<Entry> {
        self.locate(run, seq).map(|(_, entry)| entry)
    }

    pub(super) fn locate(&self, run: u64, seq: u64) -> Option<(Place, Entry)> {
        counted(self.spans.iter()).filter(|span| span.start.run == run).find_map(|span| {
            let entry = span.entries.get(seq.checked_sub(span.start.seq)? as usize)?;
            Some((Place { seq, ..span.start }, *entry))
        })
    }

    pub(crate) fn get_mut(&mut self, place: &Place) -> Option<&mut Entry> {
        self.span_holding(place).map(|(span, index)| &mut span.entries[index])
    }

    /// With the index of the place in that span.
    fn span_holding(&mut self, place: &Place) -> Option<(&mut Span, usize)> {
        let index = self.span_from(place);
        let span = self.spans.get_mut(index).filter(|span| span.is_run_of(place))?;
        let index = place.seq.checked_sub(span.start.seq)? as usize;
        Some((span, index))
    }

    /// Whether a receipt for `place` would free an entry of its own run.
    pub(crate) fn holds_up_to(&self, place: &Place) -> bool {
        self.first_from(&Place { seq: 0, ..*place }).is_some_and(|(found, _)| key(&found) <= key(place))
    }

    pub(crate) fn last(&self) -> Option<Place> {
        self.spans.back().map(Span::last)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Place, Entry)> {
        self.spans.iter().flat_map(Span::iter)
    }

    pub(crate) fn iter_from(&self, place: Place) -> impl Iterator<Item = (Place, Entry)> {
        let entries = self.spans.range(self.span_from(&place)..).flat_map(move |span| {
            let skipped = if span.is_run_of(&place) { place.seq.saturating_sub(span.start.seq) } else { 0 };
            (skipped as usize..span.entries.len()).map(|index| (span.place(index), span.entries[index]))
        });
        counted(entries)
    }

    pub(crate) fn held_through(&self) -> u64 {
        counted(self.spans.iter()).map(|span| span.last().seq).max().unwrap_or(0)
    }

    /// The sequence number before the first gap that valid bundles wait behind. May miss one beyond many branches.
    pub(crate) fn first_missing(&self, time: Time) -> Option<u64> {
        let starts = counted(self.spans.iter().enumerate()).filter(|&(index, span)| {
            let before = index.checked_sub(1).map(|before| self.spans[before].last());
            let is_stand_in = span.entries[0].has_expired(time) && span.entries[0].outlives_ancestors();
            !is_stand_in && before.map(|it| (it.run, it.seq)) != span.start.predecessor()
        });
        let gap = starts.map(|(_, span)| span.start).take(PARENT_SEARCH_MAX).find(|start| {
            !self.receipts.name_predecessor(start)
                && start.predecessor().is_some_and(|(run, seq)| self.find(run, seq).is_none())
        })?;
        self.iter_from(gap).any(|(_, entry)| entry.is_valid_at(time)).then_some(gap.seq - 1)
    }

    /// The place must be free.
    pub(crate) fn insert(&mut self, place: Place, entry: Entry) {
        if self.spans.is_empty() {
            self.urgent = Urgent::default();
        }
        self.urgent.note(place.seq, &entry);
        self.expiry_due =
            if self.spans.is_empty() { entry.expires_by() } else { self.expiry_due.min(entry.expires_by()) };
        self.next_expiry_due = self.next_expiry_due.min(entry.expires_by());
        let index = self.span_from(&place);
        let before = index.checked_sub(1).map(|before| &mut self.spans[before]);
        match before.filter(|span| key(&after(span.last())) == key(&place)) {
            Some(span) => span.push(entry),
            None => self.insert_span(
                index,
                Span {
                    start: place,
                    entries: VecDeque::from([entry]),
                    dips: Vec::new(),
                    checked_through: 0,
                    may_have_repeats: entry.may_have_come_before(),
                    may_have_left_out: entry.is_left_out(),
                },
            ),
        }
        self.latest_run = place.run;
        self.latest_sent_at = self.latest_sent_at.max(entry.sent_at());
        self.may_have_forked = self.breaks_line_at(&place)
            || self.may_have_forked && (self.spans.len() > FEW_SPANS || self.may_have_branches());
    }

    /// Inserts consecutive entries, the first at `start`, which must be behind all that is held.
    pub(super) fn append(&mut self, start: Place, entries: impl ExactSizeIterator<Item = Entry>) {
        let mut rest = entries;
        let Some(first) = rest.next() else { return };
        self.insert(start, first);
        let span = self.spans.back_mut().expect("an entry was just inserted");
        if span.entries.capacity() < span.entries.len() + rest.len() {
            span.entries.reserve_exact(rest.len().max(span.entries.len() / 8));
        }
        for entry in rest {
            self.expiry_due = self.expiry_due.min(entry.expires_by());
            self.next_expiry_due = self.next_expiry_due.min(entry.expires_by());
            self.latest_sent_at = self.latest_sent_at.max(entry.sent_at());
            span.push(entry);
            self.urgent.note(span.last().seq, &entry);
        }
    }

    /// Removes what a receipt for `place` names: its run, up to there. Removes only the first `count` of those.
    pub(crate) fn remove_through(&mut self, place: Place, mut count: u64, removed: &mut dyn FnMut(Entry)) {
        let first = self.span_from(&Place { seq: 0, ..place });
        let mut end = first;
        while let Some(span) = self.spans.get_mut(end).filter(|span| span.is_run_of(&place)) {
            count -= span.remove_through(place.seq, count, removed);
            if !span.entries.is_empty() {
                break;
            }
            end += 1;
        }
        self.remove_spans(first..end);
    }

    fn remove_spans(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            work::count(range.start.min(self.spans.len() - range.end) / SPANS_MOVED_A_STEP);
            self.spans.drain(range);
        }
        if self.spans.capacity() > 4 * self.spans.len() + 4 {
            self.spans.shrink_to_fit();
        }
    }

    /// The places through which a receipt frees runs: its own, and more if it is of version 1. Such a recipient does
    /// not sign for every run, so the ancestors that can be traced go too. A run that goes on along another branch
    /// stays, since the branch needs the run as proof.
    pub(crate) fn freed_by(&self, place: Place, is_version_1: bool) -> SmallVec<[Place; 1]> {
        let (mut places, mut child) = (smallvec![place], place);
        while is_version_1 && let Some(last) = self.last_of_parent(child) {
            places.extend((last.seq < child.first).then_some(last));
            child = last;
        }
        places
    }

    /// May miss a parent that is buried under many branches.
    fn last_of_parent(&self, child: Place) -> Option<Place> {
        let earlier = self.spans.range(..self.span_from(&Place { seq: 0, ..child })).rev();
        counted(earlier.take(PARENT_SEARCH_MAX)).map(Span::last).find(|it| it.run == child.parent)
    }

    /// Removes up to `count` traceable ancestors of these places. The oldest go first, so the rest can still be traced.
    pub(crate) fn remove_ancestors(
        &mut self,
        of: impl Iterator<Item = Place>,
        mut count: u64,
        removed: &mut dyn FnMut(Entry),
    ) {
        let ancestors = self.trace_back(of.map(|place| [place.run, place.seq - 1]));
        if ancestors.is_empty() {
            return;
        }
        for (index, seq) in ancestors.into_iter().rev() {
            count -= self.spans[index].remove_through(seq, count, removed);
        }
        self.spans.retain(|span| !span.entries.is_empty());
    }

    /// Takes pairs of run and sequence number. Returns the spans on the lines that lead there, the last one first:
    /// each one's index, and the sequence number up to which its run is on such a line.
    fn trace_back(&self, ends: impl Iterator<Item = [u64; 2]>) -> Vec<(usize, u64)> {
        let mut through: BTreeMap<u64, u64> = BTreeMap::new();
        for [run, seq] in ends {
            through.entry(run).and_modify(|highest| *highest = seq.max(*highest)).or_insert(seq);
        }
        let (mut found, count) = (Vec::new(), if through.is_empty() { 0 } else { self.spans.len() });
        for index in counted(0..count).rev() {
            let Place { first, run, parent, .. } = self.spans[index].start;
            let Some(&seq) = through.get(&run) else { continue };
            found.push((index, seq));
            let of_parent = through.entry(parent).or_default();
            *of_parent = (first - 1).max(*of_parent);
        }
        found
    }

    /// `None` if no header changes what the peer is to send.
    pub(crate) fn headers(&self, early: Time) -> Option<Box<pb::HeldHeaders>> {
        (self.shrunk > 0 || self.expiry_due <= early).then_some(())?;
        let headers = pb::HeldHeaders { stood_for: self.stood_for(early), left_out: self.left_out(early) };
        (headers != pb::HeldHeaders::default()).then(|| Box::new(headers))
    }

    fn left_out(&self, early: Time) -> Vec<u64> {
        let entries = counted(self.spans.iter()).filter(|span| span.may_have_left_out).flat_map(Span::iter);
        let places = entries.filter(|(_, it)| it.is_left_out() && it.expires_by() > early).map(|it| it.0);
        let mut stretches = stretches(places);
        stretches.truncate(LEFT_OUT_LISTED);
        stretches.into_flattened()
    }

    pub(crate) fn shrunk_at(&self, place: &Place) -> bool {
        self.shrunk > 0 && self.get(place).is_some_and(|it| it.is_shrunk())
    }

    pub(crate) fn has_left_out(&self, run: u64, seq: u64) -> bool {
        self.shrunk > 0 && self.find(run, seq).is_some_and(|it| it.is_left_out())
    }

    /// Whether the order's position holds its header, as that of one that was left out.
    pub(crate) fn awaits_whole(&self, header: &Header) -> bool {
        self.shrunk > 0
            && self.get(&header.place).is_some_and(|it| it.is_left_out())
            && !(self.is_acknowledged(&header.place) || self.has_rival(header))
    }

    /// The whole orders of which the owner of `theirs` has only the header.
    fn left_out_of(&self, theirs: &pb::EdgeSummary) -> Vec<(Place, Entry)> {
        let Some(headers) = theirs.headers.as_ref().filter(|it| !(theirs.ended || it.left_out.is_empty()))
        else {
            return Vec::new();
        };
        let wanted = disjoint(headers.left_out.as_chunks().0.iter().copied());
        let entries = self
            .stretches_in(&wanted)
            .into_iter()
            .flat_map(|(start, count)| self.iter_from(start).take(count as usize));
        entries.filter(|(_, entry)| !entry.is_shrunk()).collect()
    }

    /// Without this list, each merge would bring back what the expiry pass has dropped.
    /// A header whose ancestors are gone is the first of its span.
    fn stood_for(&self, early: Time) -> Vec<u64> {
        let spans = counted(self.spans.iter()).filter(|span| span.entries[0].stands_in_at(early));
        let ends = spans.take(STAND_INS_LISTED).flat_map(|&Span { start, .. }| {
            let own = (start.seq > start.first).then(|| [start.run, start.seq - 1]);
            own.into_iter().chain((start.first > 1).then(|| [start.parent, start.first - 1]))
        });
        ends.flatten().collect()
    }

    /// Removes up to `count` entries from the front.
    pub(super) fn remove_first(&mut self, mut count: u64, removed: &mut dyn FnMut(Entry)) {
        while count > 0
            && let Some(span) = self.spans.front_mut()
        {
            count -= span.remove_through(span.last().seq, count, removed);
            self.spans.pop_front_if(|span| span.entries.is_empty());
        }
    }

    /// Moves the entries that come before the place in its span. So remove several in their order.
    pub(crate) fn remove(&mut self, place: &Place) -> Option<Entry> {
        let (entry, index) = (self.get(place)?, self.span_from(place));
        let span = &mut self.spans[index];
        let front = span.take_before(place.seq);
        span.remove_through(place.seq, 1, &mut drop);
        if span.entries.is_empty() {
            self.remove_spans(index..index + 1);
        }
        if !front.entries.is_empty() {
            self.insert_span(index, front);
        }
        // A parent's last bundle may be the one that is gone.
        self.may_have_forked = true;
        Some(entry)
    }

    fn insert_span(&mut self, index: usize, span: Span) {
        work::count(index.min(self.spans.len() - index) / SPANS_MOVED_A_STEP);
        if self.spans.len() == self.spans.capacity() {
            // Nearly every queue has one span.
            self.spans.reserve_exact(growth(self.spans.len()).min(self.spans.len() + 1));
        }
        self.spans.insert(index, span);
    }

    /// Names all that this queue would turn down as known, but for the runs before the last `listed`
    /// receipts. A peer would send anything else without end.
    pub(crate) fn summary(&self, grant: GrantId, listed: usize, is_whole: bool) -> pb::EdgeSummary {
        let held =
            counted(self.spans.iter()).flat_map(|span| [span.start.run, span.start.seq, span.last().seq]);
        let has_branches = self.may_have_forked && self.may_have_branches();
        let is_in_doubt = |span: &&Span| has_branches || !is_whole && span.may_have_repeats;
        let unchecked = self.spans.iter().filter(is_in_doubt).filter_map(|span| {
            let (lowest, highest) = (span.start.seq.max(span.checked_through + 1), span.last().seq);
            (lowest <= highest).then_some([span.start.run, lowest, highest])
        });
        let (held, unchecked) = (held.collect(), unchecked.flatten().collect());
        pb::EdgeSummary { grant: grant.to_bytes(), held, unchecked, ..self.receipts.summary(listed) }
    }

    /// The stretches of held bundles whose times the owner of `theirs` wants: the first place of each, and its length.
    pub(crate) fn unchecked_in(&self, theirs: &pb::EdgeSummary) -> Vec<(Place, u64)> {
        self.stretches_in(&disjoint(theirs.unchecked.as_chunks().0.iter().copied()))
    }

    /// `wanted` comes from [`disjoint`].
    fn stretches_in(&self, wanted: &[[u64; 3]]) -> Vec<(Place, u64)> {
        let stretches = counted(self.spans.iter().take_while(|_| !wanted.is_empty())).flat_map(|span| {
            span.overlaps(wanted).map(|&[_, lowest, highest]| {
                let seq = lowest.max(span.start.seq);
                (Place { seq, ..span.start }, highest.min(span.last().seq) + 1 - seq)
            })
        });
        stretches.collect()
    }

    /// Counts a bundle as sent no later than `time`. Returns whether that is news.
    pub(super) fn date_back(&mut self, place: &Place, time: Time) -> bool {
        self.span_holding(place).is_some_and(|(span, index)| span.date_back(index, time))
    }

    pub(super) fn note_checked_through(&mut self, place: &Place) {
        if let Some((span, _)) = self.span_holding(place) {
            span.checked_through = span.checked_through.max(place.seq);
        }
    }

    /// The entries that the owner of `theirs` does not hold, and has neither a receipt nor a later expired header for.
    pub(crate) fn missing_from(&self, theirs: &pb::EdgeSummary) -> impl Iterator<Item = (Place, Entry)> {
        self.gaps_in(theirs)
            .flat_map(|(span, gap)| counted(gap).map(|index| (span.place(index), span.entries[index])))
            .chain(self.left_out_of(theirs))
    }

    /// The first of each stretch of those, with the time by which it was sent.
    pub(crate) fn stretches_missing_from(
        &self,
        theirs: &pb::EdgeSummary,
    ) -> impl Iterator<Item = (Time, Place)> {
        self.gaps_in(theirs)
            .map(|(span, gap)| (span.earliest_from(gap.start), span.place(gap.start)))
            .chain(self.left_out_of(theirs).into_iter().map(|(place, _)| (self.earliest_from(&place), place)))
    }

    /// As indexes into their spans. None is empty.
    fn gaps_in(&self, theirs: &pb::EdgeSummary) -> impl Iterator<Item = (&Span, std::ops::Range<usize>)> {
        let acknowledged = theirs.acknowledged.as_chunks().0.iter().map(|&[run, seq]| [run, 0, seq]);
        let stood_for =
            self.trace_back(theirs.headers.iter().flat_map(|it| it.stood_for.as_chunks().0).copied());
        let stood_for = stood_for.into_iter().map(|(index, seq)| [self.spans[index].start.run, 0, seq]);
        let had = disjoint(theirs.held.as_chunks().0.iter().copied().chain(acknowledged).chain(stood_for));
        counted(self.spans.iter()).take_while(|_| !theirs.ended).flat_map(move |span| {
            let (mut gaps, mut next) = (Vec::new(), span.start.seq);
            for &[_, lowest, highest] in span.overlaps(&had) {
                gaps.push(next..lowest);
                next = highest.saturating_add(1);
            }
            gaps.push(next..span.last().seq + 1);
            let index = |seq: u64| (seq - span.start.seq) as usize;
            gaps.into_iter()
                .filter(|gap| !gap.is_empty())
                .map(move |gap| (span, index(gap.start)..index(gap.end)))
        })
    }
}

/// [`Queue::valid_at`], in as many slices as that takes.
#[derive(Default)]
pub(crate) struct ValidCount {
    next: Place,
    valid: u64,
}

impl ValidCount {
    /// `None` if the slice ends first.
    pub(crate) fn go_on(&mut self, queue: &Queue, time: Time, slice: Slice) -> Option<u64> {
        if time < queue.expiry_due {
            return Some(queue.valid_at(time));
        }
        for (place, entry) in queue.iter_from(self.next) {
            self.next = after(place);
            self.valid += u64::from(entry.is_valid_at(time));
            if slice.is_over() {
                return None;
            }
        }
        Some(self.valid)
    }
}

/// A summary's triples of run, lowest and highest sequence number, for places that come in order.
pub(super) fn stretches(places: impl Iterator<Item = Place>) -> Vec<[u64; 3]> {
    let mut all: Vec<[u64; 3]> = Vec::new();
    for place in places {
        match all.last_mut() {
            Some([run, _, last]) if (*run, *last + 1) == (place.run, place.seq) => *last = place.seq,
            _ => all.push([place.run, place.seq, place.seq]),
        }
    }
    all
}

/// Sorts and joins a summary's triples of run, lowest and highest sequence number.
fn disjoint(ranges: impl Iterator<Item = [u64; 3]>) -> Vec<[u64; 3]> {
    let mut ranges: Vec<[u64; 3]> = ranges.filter(|[_, lowest, highest]| lowest <= highest).collect();
    ranges.sort_unstable();
    ranges.dedup_by(|&mut [run, lowest, highest], earlier| {
        let overlaps = run == earlier[0] && lowest <= earlier[2];
        if overlaps {
            earlier[2] = earlier[2].max(highest);
        }
        overlaps
    });
    ranges
}
