//! What this boot has handed over: by position while it is unacknowledged, by name until that is in a logbook, and by
//! sequence number for good.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::REPORT_BUNDLES_A_DEVICE_MAX;
use postern_wire::{AttachedFile, BootTime, DeviceId, GrantId, Header, IdMap, Partition, Place, Time, pb};

use super::files::HandedFiles;
use super::numbers::Numbers;
use crate::custody::{Directory, Edge, HANDOVER_BYTES, Handover};
use crate::work::{self, Slice};

/// A page costs three records, so a device that stays connected gathers handovers for this long.
const GATHER_TIME: Duration = Duration::from_secs(5);
const PAGE_BYTES_MAX: usize = 64 * HANDOVER_BYTES;
const PRUNE_AT_MIN: usize = 16;
/// A stretch, its edge and that edge's receipts are looked at.
const PRUNE_STEPS: usize = 4;
/// A page's id is the time, and then a count.
const PAGE_COUNT_BITS: u32 = 20;

type StretchKey = (GrantId, u64, u64);

/// One device's runs of consecutive handovers: by edge, run and first sequence number, the last place. Its `first` is 0
/// while only pieces have told of the stretch.
#[derive(Default)]
struct Stretches {
    stretches: BTreeMap<StretchKey, Place>,
    prune_at: usize,
    /// When handovers were last too many to go into pages.
    omitted_through: Time,
}

struct Unlogged {
    partition: Partition,
    due: BootTime,
    handovers: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Handed {
    by_device: IdMap<DeviceId, Stretches>,
    by_edge: IdMap<GrantId, Numbers>,
    by_lane: IdMap<GrantId, HandedFiles>,
    unlogged: IdMap<DeviceId, Unlogged>,
    pages: u64,
    /// The handovers of the row that [`Handovers`] has yet to enter.
    row: Vec<u8>,
    /// The devices whose acknowledged stretches are being dropped, and where that goes on.
    pruning: BTreeMap<DeviceId, StretchKey>,
}

/// All its handovers were made before this.
pub(super) fn page_time(id: u64) -> Time {
    Time(id >> PAGE_COUNT_BITS)
}

fn is_collected(directory: &Directory, grant: GrantId, run: u64, seq: u64) -> bool {
    directory.queue(grant).is_some_and(|queue| queue.receipts.sign_for(run, seq, |_| true))
}

impl Stretches {
    /// Adds the positions from `first` through `last_seq`, and returns true, if all are news. Otherwise it adds none,
    /// but a stretch that only pieces have told of may learn its place.
    fn add(&mut self, grant: GrantId, first: Place, last_seq: u64) -> bool {
        let mut before = self.stretches.range_mut((grant, first.run, 0)..=(grant, first.run, last_seq));
        let place = Place { seq: last_seq, ..first };
        match before.next_back().map(|(_, last)| last) {
            Some(last) if last.seq + 1 >= first.seq => {
                let is_news = last.seq < first.seq;
                *last = Place { seq: if is_news { last_seq } else { last.seq }, ..place.max(*last) };
                is_news
            }
            _ => self.stretches.insert((grant, first.run, first.seq), place).is_none(),
        }
    }

    fn are_many(&self) -> bool {
        self.stretches.len() >= self.prune_at.max(PRUNE_AT_MIN)
    }

    /// Returns where to go on, if the slice ends first.
    fn prune(&mut self, directory: &Directory, from: StretchKey, slice: Slice) -> Option<StretchKey> {
        let (mut rest, mut acknowledged) = (self.stretches.range(from..), Vec::new());
        while !slice.is_over()
            && let Some((key @ (grant, ..), last)) = rest.next()
        {
            work::count(PRUNE_STEPS);
            let is_acknowledged = match last.first {
                0 => is_collected(directory, *grant, last.run, last.seq),
                _ => directory.queue(*grant).is_some_and(|it| it.is_acknowledged(last)),
            };
            acknowledged.extend(is_acknowledged.then_some(*key));
        }
        let next = rest.next().map(|(key, _)| *key);
        acknowledged.iter().for_each(|key| _ = self.stretches.remove(key));
        self.prune_at = 2 * self.stretches.len();
        next
    }
}

/// Takes note of what is handed to one device. A drain's bundles come in rows of consecutive positions, and each row is
/// entered at once. The last is entered when this is dropped, and nothing can ask [`Handed`] before.
pub(crate) struct Handovers<'a> {
    handed: &'a mut Handed,
    now: BootTime,
    device: DeviceId,
    row: Option<Row>,
}

struct Row {
    grant: GrantId,
    partition: Partition,
    first: Place,
    last_seq: u64,
}

impl Handovers<'_> {
    pub(crate) fn note(
        &mut self,
        (directory, edge): (&Directory, &Edge),
        header: &Header,
        received_at: Time,
        handed_at: Time,
    ) {
        if header.file.is_some() {
            self.handed.by_lane.entry(header.grant).or_default().add(header.place.run);
        }
        let mut note = |grant, place: Place, bundle| {
            self.lengthen_row(grant, edge.partition, place);
            Handover { grant, bundle, run: place.run, seq: place.seq, received_at, handed_at }
                .write(&mut self.handed.row);
        };
        // A file counts as handed over with its last piece. The others would push bundles out of the logbook.
        if header.fence_id() == header.bundle() {
            note(header.grant, header.place, header.bundle());
        }
        // A thief can have the file's id from another recipient, and ask a relay that lacks the bundle.
        if let Some(AttachedFile { bundle, run, seq, .. }) = header.file
            && !is_collected(directory, edge.terms.grant, run, seq)
        {
            note(edge.terms.grant, Place { run, seq, ..Place::default() }, bundle);
        }
    }

    fn lengthen_row(&mut self, grant: GrantId, partition: Partition, place: Place) {
        match &mut self.row {
            Some(row) if (row.grant, Place { seq: row.last_seq + 1, ..row.first }) == (grant, place) => {
                row.last_seq = place.seq
            }
            _ => {
                self.enter_row();
                self.row = Some(Row { grant, partition, first: place, last_seq: place.seq });
            }
        }
    }

    fn enter_row(&mut self) {
        let Some(Row { grant, partition, first, last_seq }) = self.row.take() else { return };
        let Handed { by_device, by_edge, unlogged, row, .. } = self.handed;
        let stretches = by_device.entry(self.device).or_default();
        let mut log = |seqs: RangeInclusive<u64>, handovers: &[u8]| {
            let numbers = by_edge.entry(grant).or_default();
            seqs.for_each(|seq| numbers.add(seq));
            let blank = || Unlogged { partition, due: self.now + GATHER_TIME, handovers: Vec::new() };
            unlogged.entry(self.device).or_insert_with(blank).handovers.extend_from_slice(handovers);
        };
        if stretches.add(grant, first, last_seq) {
            log(first.seq..=last_seq, row);
        } else {
            for (seq, handover) in (first.seq..).zip(row.chunks(HANDOVER_BYTES)) {
                if stretches.add(grant, Place { seq, ..first }, seq) {
                    log(seq..=seq, handover);
                }
            }
        }
        row.clear();
    }
}

impl Drop for Handovers<'_> {
    fn drop(&mut self) {
        self.enter_row();
    }
}

impl Handed {
    pub(super) fn open(&mut self, now: BootTime, device: DeviceId) -> Handovers<'_> {
        Handovers { handed: self, now, device, row: None }
    }

    /// Each stretch's first sequence number, and its last place.
    pub(super) fn on(&self, device: DeviceId, grant: GrantId) -> impl Iterator<Item = (u64, Place)> {
        let own = self.by_device.get(&device).into_iter();
        let stretches =
            own.flat_map(move |it| it.stretches.range((grant, 0, 0)..=(grant, u64::MAX, u64::MAX)));
        stretches.map(|((.., from), last)| (*from, *last))
    }

    pub(super) fn numbers(&self, grant: GrantId) -> Option<&Numbers> {
        self.by_edge.get(&grant)
    }

    pub(super) fn files(&self, lane: GrantId) -> Option<&HandedFiles> {
        self.by_lane.get(&lane)
    }

    pub(super) fn omitted_through(&self, device: DeviceId) -> Time {
        self.by_device.get(&device).map_or(Time(0), |it| it.omitted_through)
    }

    /// The newest first.
    pub(super) fn unlogged(&self, device: DeviceId) -> impl Iterator<Item = Handover> {
        self.unlogged.get(&device).into_iter().flat_map(|it| Handover::read_all(&it.handovers).rev())
    }

    /// The pages that are due, or whose device has left.
    pub(super) fn take_pages(
        &mut self,
        now: BootTime,
        time: Time,
        directory: &Directory,
        has_left: impl Fn(DeviceId) -> bool,
    ) -> Vec<pb::Logbook> {
        let mut logbooks = Vec::new();
        for (device, Unlogged { partition, handovers, .. }) in
            self.unlogged.extract_if(|device, it| it.due <= now || has_left(*device))
        {
            if self.by_device.get(&device).is_some_and(Stretches::are_many) {
                self.pruning.entry(device).or_default();
            }
            let newest = handovers.len().saturating_sub(REPORT_BUNDLES_A_DEVICE_MAX * HANDOVER_BYTES);
            if newest > 0 {
                self.by_device.entry(device).and_modify(|it| it.omitted_through = time);
            }
            let page = |handovers: &[u8]| {
                self.pages += 1;
                let id = time.0 << PAGE_COUNT_BITS | (self.pages % (1 << PAGE_COUNT_BITS));
                pb::Page { id, handovers: Bytes::copy_from_slice(handovers) }
            };
            let pages = handovers[newest..].chunks(PAGE_BYTES_MAX).map(page).collect();
            logbooks.push(pb::Logbook {
                device: device.to_bytes(),
                partition,
                clearances: Vec::new(),
                pages,
            });
        }
        self.prune_some(directory);
        logbooks
    }

    fn prune_some(&mut self, directory: &Directory) {
        let slice = Slice::begin();
        while !slice.is_over()
            && let Some((device, from)) = self.pruning.pop_first()
        {
            let next = self.by_device.get_mut(&device).and_then(|it| it.prune(directory, from, slice));
            self.pruning.extend(next.map(|next| (device, next)));
        }
    }
}

#[test]
fn rows_that_overlap_log_each_position_once_and_no_other() {
    let (device, grant, mut handed) = (DeviceId([1; 16]), GrantId([2; 16]), Handed::default());
    let (mut entropy, mut expected) = (postern_wire::Entropy::from_seed(1), Vec::new());
    for _ in 0..300 {
        let (first, mut handovers) = (1 + entropy.below(2_000), handed.open(BootTime::default(), device));
        for seq in first..=first + entropy.below(12) {
            handovers.lengthen_row(grant, 0, Place { first: 1, run: 9, seq, parent: 0 });
            let (bundle, received_at, handed_at) = Default::default();
            Handover { grant, bundle, run: 9, seq, received_at, handed_at }.write(&mut handovers.handed.row);
            expected.extend((!expected.contains(&seq)).then_some(seq));
        }
    }
    assert!(handed.unlogged(device).map(|it| it.seq).eq(expected.iter().rev().copied()));
    expected.sort_unstable();
    assert!(handed.on(device, grant).flat_map(|(from, last)| from..=last.seq).eq(expected.iter().copied()));
    assert!((0..2_100).filter(|seq| handed.numbers(grant).unwrap().contains(*seq)).eq(expected));
}
