//! What this boot has handed over: by position while it is unacknowledged, by name until that is in a logbook, and by
//! sequence number for good.

use std::collections::BTreeMap;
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
    /// Returns whether it was news.
    fn add(&mut self, grant: GrantId, place: Place) -> bool {
        let mut before = self.stretches.range_mut((grant, place.run, 0)..=(grant, place.run, place.seq));
        match before.next_back().map(|(_, last)| last) {
            Some(last) if last.seq + 1 >= place.seq => {
                let is_news = last.seq < place.seq;
                *last = Place { seq: last.seq.max(place.seq), ..place.max(*last) };
                is_news
            }
            _ => self.stretches.insert((grant, place.run, place.seq), place).is_none(),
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

impl Handed {
    pub(super) fn note(
        &mut self,
        now: BootTime,
        (directory, edge): (&Directory, &Edge),
        header: &Header,
        received_at: Time,
        handed_at: Time,
    ) {
        if header.file.is_some() {
            self.by_lane.entry(header.grant).or_default().add(header.place.run);
        }
        let mut note = |grant, place: Place, bundle| {
            let device = edge.terms.recipient;
            if self.by_device.entry(device).or_default().add(grant, place) {
                self.by_edge.entry(grant).or_default().add(place.seq);
                let blank =
                    || Unlogged { partition: edge.partition, due: now + GATHER_TIME, handovers: Vec::new() };
                Handover { grant, bundle, run: place.run, seq: place.seq, received_at, handed_at }
                    .write(&mut self.unlogged.entry(device).or_insert_with(blank).handovers);
            }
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
