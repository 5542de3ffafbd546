//! What custodians keep about each device besides its mail: who was cleared to release to it, and its latest
//! handovers. Two copies of a logbook merge by union.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use postern_store::{Location, Room, Store};
use postern_wire::limits::REPORT_BUNDLES_A_DEVICE_MAX;
use postern_wire::{BundleId, DeviceId, GrantId, IdMap, Message, Partition, Time, WireError, pb};
use smallvec::SmallVec;

use super::record;
use crate::work::counted;

pub(crate) const HANDOVER_BYTES: usize = 16 + 16 + 8 + 3 * UINT48_BYTES;

const UINT48_BYTES: usize = 6;
/// The memory for all pages. Each device gets an equal share.
const PAGES_BYTES_MAX: usize = 32 << 20;
/// Older tenures lose their names.
const TENURES_MAX: usize = 4;
const ANY_TENURE: u64 = 0;

/// One bundle that was written to its recipient's connection.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Handover {
    pub(crate) grant: GrantId,
    pub(crate) bundle: BundleId,
    pub(crate) run: u64,
    pub(crate) seq: u64,
    pub(crate) received_at: Time,
    pub(crate) handed_at: Time,
}

impl Handover {
    pub(crate) fn write(&self, to: &mut Vec<u8>) {
        let mut bytes = [0; HANDOVER_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_slice(&self.grant.0);
        rest.put_slice(&self.bundle.0);
        rest.put_u64(self.run);
        for number in [self.seq, self.received_at.0, self.handed_at.0] {
            rest.put_slice(&number.to_be_bytes()[size_of::<u64>() - UINT48_BYTES..]);
        }
        to.extend_from_slice(&bytes);
    }

    pub(crate) fn read_all(bytes: &[u8]) -> impl DoubleEndedIterator<Item = Self> {
        counted(bytes.chunks_exact(HANDOVER_BYTES)).map(|mut from| Self {
            grant: GrantId(from.get_u128().to_be_bytes()),
            bundle: BundleId(from.get_u128().to_be_bytes()),
            run: from.get_u64(),
            seq: from.get_uint(UINT48_BYTES),
            received_at: Time(from.get_uint(UINT48_BYTES)),
            handed_at: Time(from.get_uint(UINT48_BYTES)),
        })
    }
}

struct Page {
    id: u64,
    handovers: Box<[u8]>,
    /// `None` if the disk was full.
    at: Option<Location>,
}

impl Page {
    fn weight(&self) -> usize {
        size_of::<Self>() + self.handovers.len()
    }

    fn to_wire(&self) -> pb::Page {
        pb::Page { id: self.id, handovers: Bytes::copy_from_slice(&self.handovers) }
    }
}

#[derive(Default)]
struct Logbook {
    partition: Partition,
    /// The latest first.
    clearances: SmallVec<[pb::Clearance; 2]>,
    clearances_at: Option<Location>,
    /// The oldest first.
    pages: VecDeque<Page>,
    weight: usize,
    handovers: usize,
    dropped_through: u64,
}

#[derive(Default)]
pub(crate) struct Logbooks {
    books: IdMap<DeviceId, Logbook>,
    shelves: IdMap<Partition, Vec<DeviceId>>,
}

impl Logbook {
    /// Returns whether it was news.
    fn add_clearance(&mut self, new: pb::Clearance) -> bool {
        let covers = |wide: &pb::Clearance, narrow: &pb::Clearance| {
            [ANY_TENURE, narrow.tenure].contains(&wide.tenure) && wide.until >= narrow.until
        };
        if self.clearances.iter().any(|known| covers(known, &new)) {
            return false;
        }
        self.clearances.retain(|known| !covers(&new, known));
        self.clearances.insert(self.clearances.partition_point(|known| known.until > new.until), new);
        if let Some(oldest) = self.clearances.get_mut(TENURES_MAX) {
            oldest.tenure = ANY_TENURE;
            self.clearances.truncate(TENURES_MAX + 1);
        }
        true
    }

    fn lacks(&self, page: u64) -> bool {
        page > self.dropped_through && self.index_of(page).is_none()
    }

    fn index_of(&self, page: u64) -> Option<usize> {
        self.pages.binary_search_by_key(&page, |page| page.id).ok()
    }

    fn add_page(&mut self, store: &mut Store, page: &pb::Page, at: Option<Location>, share: usize) {
        let page = Page { id: page.id, handovers: page.handovers[..].into(), at };
        self.weight += page.weight();
        self.handovers += page.handovers.len() / HANDOVER_BYTES;
        self.pages.insert(self.pages.partition_point(|known| known.id < page.id), page);
        while let Some(oldest) = self.pages.pop_front_if(|oldest| {
            self.weight - oldest.weight() >= share
                || self.handovers - oldest.handovers.len() / HANDOVER_BYTES >= REPORT_BUNDLES_A_DEVICE_MAX
        }) {
            self.weight -= oldest.weight();
            self.handovers -= oldest.handovers.len() / HANDOVER_BYTES;
            self.dropped_through = oldest.id;
            oldest.at.into_iter().for_each(|at| store.free(at));
        }
    }

    fn blank(&self, device: DeviceId) -> pb::Logbook {
        pb::Logbook { device: device.to_bytes(), partition: self.partition, ..Default::default() }
    }

    fn save_clearances(&mut self, store: &mut Store, device: DeviceId) {
        let at = save(store, &pb::Logbook { clearances: self.clearances.to_vec(), ..self.blank(device) });
        self.clearances_at.replace(at).into_iter().for_each(|old| store.free(old));
    }

    fn save_page(&self, store: &mut Store, device: DeviceId, page: pb::Page) -> Location {
        save(store, &pb::Logbook { pages: vec![page], ..self.blank(device) })
    }

    fn rewrite_if(&mut self, store: &mut Store, device: DeviceId, picked: &dyn Fn(Location) -> bool) {
        if self.clearances_at.is_some_and(picked) {
            self.save_clearances(store, device);
        }
        for index in counted(0..self.pages.len()) {
            if let Some(old) = self.pages[index].at.filter(|at| picked(*at)) {
                self.pages[index].at = Some(self.save_page(store, device, self.pages[index].to_wire()));
                store.free(old);
            }
        }
    }
}

/// A record has either a device's clearances, or one page.
fn save(store: &mut Store, part: &pb::Logbook) -> Location {
    record::append_logbook(store, &part.encode_to_vec())
}

impl Logbooks {
    /// Also returns the bytes that the device's pages may take.
    fn open(&mut self, device: DeviceId, partition: Partition) -> (&mut Logbook, usize) {
        let share = PAGES_BYTES_MAX / (self.books.len() + 1);
        let book = self.books.entry(device).or_insert_with(|| {
            self.shelves.entry(partition).or_default().push(device);
            Logbook { partition, ..Logbook::default() }
        });
        (book, share)
    }

    /// It is durable at the store's present sync point. One small record for each device, so it may use the reserve.
    pub(super) fn clear(
        &mut self,
        store: &mut Store,
        device: DeviceId,
        partition: Partition,
        new: pb::Clearance,
    ) {
        let (book, _) = self.open(device, partition);
        if book.add_clearance(new) {
            book.save_clearances(store, device);
        }
    }

    /// Release 0.1.0 handed its envelopes over with no clearance. They all count as queued at time 0.
    pub(super) fn clear_undated(&mut self, store: &mut Store, device: DeviceId, partition: Partition) {
        self.clear(store, device, partition, pb::Clearance { tenure: ANY_TENURE, until: 1 });
    }

    /// On a full disk, pages stay in memory alone.
    pub(super) fn merge(&mut self, store: &mut Store, theirs: &pb::Logbook) -> Result<(), WireError> {
        let device = DeviceId::parse(&theirs.device)?;
        theirs.clearances.iter().for_each(|new| self.clear(store, device, theirs.partition, *new));
        let (book, share) = self.open(device, theirs.partition);
        let mut added = SmallVec::<[_; 16]>::new();
        for page in &theirs.pages {
            if book.lacks(page.id) {
                book.add_page(store, page, None, share);
                added.push(page);
            }
        }
        // Most pages of a drain have been pushed out by its last ones.
        for page in added {
            if let Some(index) = book.index_of(page.id).filter(|_| store.room() != Room::Full) {
                book.pages[index].at = Some(book.save_page(store, device, page.clone()));
            }
        }
        Ok(())
    }

    pub(super) fn recover(
        &mut self,
        store: &mut Store,
        records: Vec<(Location, pb::Logbook)>,
    ) -> Result<(), WireError> {
        // Clearances first, so that each device's share is known before the pages come.
        let (clearances, pages): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, it)| it.pages.is_empty());
        let mut superseded = Vec::new();
        for (at, found) in clearances {
            let device = DeviceId::parse(&found.device)?;
            let (book, _) = self.open(device, found.partition);
            found.clearances.into_iter().for_each(|new| _ = book.add_clearance(new));
            superseded.extend(book.clearances_at.replace(at).map(|old| (device, old)));
        }
        superseded.sort_unstable_by_key(|(device, _)| *device);
        for records in superseded.chunk_by(|one, next| one.0 == next.0) {
            let device = records[0].0;
            self.books.entry(device).and_modify(|book| book.save_clearances(store, device));
            records.iter().for_each(|(_, at)| store.free(*at));
        }
        for (at, found) in pages {
            let (book, share) = self.open(DeviceId::parse(&found.device)?, found.partition);
            match found.pages.first().filter(|page| book.lacks(page.id)) {
                Some(page) => book.add_page(store, page, Some(at), share),
                None => store.free(at),
            }
        }
        Ok(())
    }

    pub(crate) fn clearances(&self, device: DeviceId) -> &[pb::Clearance] {
        self.books.get(&device).map_or(&[], |book| &book.clearances)
    }

    /// The id of the newest page that had to make room.
    pub(crate) fn dropped_through(&self, device: DeviceId) -> u64 {
        self.books.get(&device).map_or(0, |book| book.dropped_through)
    }

    /// The newest first.
    pub(crate) fn handovers(&self, device: DeviceId) -> impl Iterator<Item = Handover> {
        let pages = self.books.get(&device).into_iter().flat_map(|book| book.pages.iter().rev());
        pages.flat_map(|page| Handover::read_all(&page.handovers).rev())
    }

    fn shelved(&self, partition: Partition) -> impl Iterator<Item = (DeviceId, &Logbook)> {
        self.shelves.get(&partition).into_iter().flatten().map(|device| (*device, &self.books[device]))
    }

    pub(crate) fn summary(&self, partition: Partition) -> Vec<pb::LogbookSummary> {
        let summarize = |(device, book): (DeviceId, &Logbook)| pb::LogbookSummary {
            device: device.to_bytes(),
            pages: book.pages.iter().map(|page| page.id).collect(),
            dropped_through: book.dropped_through,
        };
        self.shelved(partition).filter(|(_, book)| !book.pages.is_empty()).map(summarize).collect()
    }

    /// All clearances of the partition, and the pages that the owner of `theirs` lacks.
    pub(crate) fn missing_from(
        &self,
        partition: Partition,
        theirs: &[pb::LogbookSummary],
    ) -> Vec<pb::Logbook> {
        let theirs: IdMap<_, _> =
            theirs.iter().filter_map(|it| Some((DeviceId::parse(&it.device).ok()?, it))).collect();
        let missing = |(device, book): (DeviceId, &Logbook)| {
            let has = |page: &Page| {
                theirs.get(&device).is_some_and(|it| {
                    page.id <= it.dropped_through || it.pages.binary_search(&page.id).is_ok()
                })
            };
            let pages = book.pages.iter().filter(|page| !has(page)).map(Page::to_wire).collect();
            pb::Logbook { clearances: book.clearances.to_vec(), pages, ..book.blank(device) }
        };
        self.shelved(partition).map(missing).collect()
    }

    /// Writes the record again if it is still needed.
    pub(super) fn sweep(&mut self, store: &mut Store, at: Location, record: &[u8]) -> Option<()> {
        let device = DeviceId::parse(&pb::Logbook::decode(record).ok()?.device).ok()?;
        self.books.get_mut(&device).map(|book| book.rewrite_if(store, device, &|other| other == at))
    }

    pub(super) fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.books.keys().copied()
    }

    pub(super) fn rewrite_if(
        &mut self,
        store: &mut Store,
        device: DeviceId,
        picked: &dyn Fn(Location) -> bool,
    ) {
        self.books.entry(device).and_modify(|book| book.rewrite_if(store, device, picked));
    }

    pub(super) fn keep_only(&mut self, store: &mut Store, kept: &dyn Fn(Partition) -> bool) {
        self.shelves.retain(|partition, _| kept(*partition));
        for (_, book) in self.books.extract_if(|_, book| !kept(book.partition)) {
            book.pages
                .iter()
                .filter_map(|page| page.at)
                .chain(book.clearances_at)
                .for_each(|at| store.free(at));
        }
    }
}

#[test]
fn only_the_pages_of_a_drain_that_stay_in_its_logbook_are_written() {
    use postern_store::{Config, MemoryDisk};

    let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| {}).unwrap();
    let (device, mut logbooks) = (DeviceId([1; 16]), Logbooks::default());
    let page =
        |id| pb::Page { id, handovers: vec![1; REPORT_BUNDLES_A_DEVICE_MAX / 2 * HANDOVER_BYTES].into() };
    let drain =
        pb::Logbook { device: device.to_bytes(), pages: (1..=9).map(page).collect(), ..Default::default() };
    let room = store.room_to_move();
    logbooks.merge(&mut store, &drain).unwrap();

    let saved = logbooks.books[&device].pages.iter().map(|page| (page.id, page.at.is_some()));
    assert!(saved.eq([(8, true), (9, true)]) && logbooks.dropped_through(device) == 7);
    assert_eq!((room - store.room_to_move()) / (REPORT_BUNDLES_A_DEVICE_MAX / 2 * HANDOVER_BYTES), 2);
}
