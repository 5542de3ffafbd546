//! Rebuilds the mail's index from its records, which come in any order, and some twice.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use postern_store::Location;
use postern_wire::{
    BootTime, BundleId, DeviceId, GrantId, Header, IdMap, Partition, Place, Receipt, TimeBounds, WireError,
};

use super::abridged::Listed;
use super::queue::{Entry, Queue};
use super::receipts::{RunKey, run_key};
use super::record::{BodyKey, Form, SignedKind, SignedRecord};
use super::{Bodies, Mail, MailWriter, claim, subject, weight};

type FoundReceipt = (Receipt, Box<[u8]>, Location);

#[derive(Default)]
pub(in crate::custody) struct FoundMail {
    /// In the order in which they were shown. Each queue is built from them at one go, and so has no room to spare.
    entries: Entries,
    stretches: IdMap<GrantId, Vec<Stretch>>,
    /// The one that is still growing.
    open: Option<(GrantId, Stretch)>,
    /// What the entries' body indexes stand for until the bodies are known.
    wanted_bodies: Vec<WantedBody>,
    wanted_indexes: IdMap<(BundleId, u32), usize>,
    chunks: BTreeMap<(BodyKey, u32), Location>,
    /// The highest for each grant and run.
    receipts: BTreeMap<(GrantId, RunKey), FoundReceipt>,
    superseded: Vec<Location>,
}

/// In blocks, since one vector would be copied whenever it grows.
#[derive(Default)]
struct Entries(Vec<Vec<Entry>>);

impl Entries {
    const BLOCK: usize = 1 << 12;

    /// Returns its index.
    fn push(&mut self, entry: Entry) -> usize {
        if self.0.last().is_none_or(|block| block.len() == Self::BLOCK) {
            self.0.push(Vec::with_capacity(Self::BLOCK));
        }
        let last = self.0.len() - 1;
        self.0[last].push(entry);
        last * Self::BLOCK + self.0[last].len() - 1
    }

    fn get(&self, index: usize) -> Entry {
        self.0[index / Self::BLOCK][index % Self::BLOCK]
    }
}

/// Consecutive positions of one run, which were shown one after the other.
struct Stretch {
    start: Place,
    entries: Range<usize>,
}

impl Stretch {
    fn next_place(&self) -> Place {
        Place { seq: self.start.seq + self.entries.len() as u64, ..self.start }
    }
}

/// Of two records of one envelope, the lower is kept. A record is written again when it shrinks, and when its time is
/// put back. The journal may also have a fresh copy of what is damaged in a run.
fn rank(entry: &Entry) -> impl Ord + use<> {
    (!entry.is_shrunk(), entry.sent_at(), entry.at.segment().is_of_run(), Reverse(entry.at))
}

struct WantedBody {
    bundle: BundleId,
    bytes: u32,
    /// The last sender under which it was looked up, and the outcome.
    found: Option<(DeviceId, Option<usize>)>,
}

impl WantedBody {
    fn find(&mut self, bodies: &Bodies, sender: DeviceId) -> Option<usize> {
        self.found.take_if(|(other, _)| *other != sender);
        let find = || bodies.find(&(sender, self.bundle)).filter(|(_, body)| body.bytes == self.bytes);
        self.found.get_or_insert_with(|| (sender, find().map(|(index, _)| index))).1
    }
}

impl MailWriter<'_> {
    /// The grants must be here already. Returns the devices for which an envelope of version 1 waits.
    pub(in crate::custody) fn recover(
        &mut self,
        mut found: FoundMail,
        now: BootTime,
    ) -> Vec<(DeviceId, Partition)> {
        found.end_stretch();
        found.superseded.into_iter().for_each(|at| self.store.free(at));
        found.stretches.keys().for_each(|id| self.open_lane(*id));
        for ((key, index), at) in found.chunks {
            if !self.mail.bodies.recover(now, key, index, at) {
                self.store.free(at);
            }
        }
        let (mut edges, mut undated) = (Vec::from_iter(found.stretches), Vec::new());
        // Neighbours on the disk share their bodies, which so stay in the processor's cache.
        edges.sort_by_cached_key(|(_, stretches)| stretches[0].entries.start);
        for (grant, stretches) in edges {
            let queue = self.build_queue(grant, stretches, &found.entries, &mut found.wanted_bodies);
            undated.extend(self.adopt_queue(grant, queue));
        }
        let mut receipts: Vec<_> = found.receipts.into_values().collect();
        // Children first, while the ancestors of a version 1 receipt can still be traced.
        receipts.sort_unstable_by_key(|(receipt, ..)| Reverse(receipt.place));
        for (receipt, bytes, at) in receipts {
            let freed = self
                .open_edge(receipt.grant)
                .and_then(|mut edge| edge.take_receipt(&receipt, &bytes, |_| at));
            let Some(freed) = freed else {
                self.store.free(at);
                continue;
            };
            for place in freed {
                self.unindex(receipt.grant, |queue, removed| queue.remove_through(place, u64::MAX, removed));
            }
        }
        undated
    }

    /// What has lost its grant or its body is dead or damaged. A merge brings back the latter.
    fn build_queue(
        &mut self,
        grant: GrantId,
        mut stretches: Vec<Stretch>,
        entries: &Entries,
        wanted: &mut [WantedBody],
    ) -> Queue {
        let sender = self.mail.directory.edges.get(&grant).map(|edge| edge.terms.sender);
        // Without its grant, no revocation would find the edge.
        if sender.is_none() {
            self.store.erase(subject(grant));
        }
        stretches.sort_unstable_by_key(|Stretch { start, .. }| Reverse((start.first, start.run, start.seq)));
        let mut queue = Queue::default();
        let mut span = Vec::with_capacity(stretches.iter().map(|stretch| stretch.entries.len()).sum());
        while let Some(mut start) = stretches.last().map(|stretch| stretch.start) {
            while let Some(stretch) = stretches.pop_if(|Stretch { start: next, .. }| {
                (next.first, next.run) == (start.first, start.run)
                    && next.seq <= start.seq + span.len() as u64
            }) {
                for (index, found) in ((stretch.start.seq - start.seq) as usize..).zip(stretch.entries) {
                    let mut entry = entries.get(found);
                    let Some(twin) = span.get_mut(index) else {
                        span.push(entry);
                        continue;
                    };
                    if rank(&entry) < rank(twin) {
                        std::mem::swap(twin, &mut entry);
                    }
                    self.store.free_secret(entry.at, subject(grant));
                }
            }
            let mut whole = 0;
            for index in 0..span.len() {
                let entry = span[index];
                match (sender, entry.body().map(|body| wanted[body].find(&self.mail.bodies, sender?))) {
                    (None, _) | (_, Some(None)) => {
                        self.store.free_secret(entry.at, subject(grant));
                        queue.append(start, &span[whole..index]);
                        start.seq += (index + 1 - std::mem::replace(&mut whole, index + 1)) as u64;
                    }
                    (Some(_), body) => span[index] = entry.with_body(body.flatten()),
                }
            }
            queue.append(start, &span[whole..]);
            span.clear();
        }
        queue
    }

    /// Gives the edge its queue, and counts that. Returns its recipient if an envelope of version 1 waits.
    fn adopt_queue(&mut self, grant: GrantId, mut queue: Queue) -> Option<(DeviceId, Partition)> {
        let Mail { directory, bodies, usage, .. } = self.mail;
        let edge = directory.edges.get_mut(&grant)?;
        queue.last()?;
        let shelf = directory.shelves.entry(edge.partition).or_default();
        let (mut bundles, mut shrunk, mut bytes, mut record_bytes, mut is_undated) = (0, 0, 0, 0, false);
        for (_, ref entry) in queue.iter() {
            bundles += 1;
            shrunk += u64::from(entry.is_shrunk());
            bytes += weight(bodies, entry);
            record_bytes += u64::from(entry.at.bytes());
            shelf.bytes += claim(bodies, entry, edge.partition);
            is_undated |= entry.envelope_version() == 1;
        }
        (queue.bundles, queue.shrunk, queue.bytes) = (bundles, shrunk, bytes);
        shelf.bundles += bundles;
        usage.envelopes.charge_all(edge.terms.sender, bundles, record_bytes);
        usage.queue_grew(grant, bytes);
        edge.queue = Some(queue.into());
        is_undated.then_some((edge.terms.recipient, edge.partition))
    }

    /// Takes a grant or a card that recovery found, or frees it if a newer one is here.
    pub(in crate::custody) fn recover_paper(
        &mut self,
        kind: SignedKind,
        record: SignedRecord,
    ) -> Result<(), WireError> {
        let (signed, mut unkept) = (record.signed(), Some(record));
        let keep = |_: &mut _| unkept.take().expect("it is asked for once");
        match kind {
            SignedKind::Grant => _ = self.mail.directory.add_grant(self.store, &signed, keep)?,
            _ => _ = self.mail.directory.add_card(self.store, &signed, keep)?,
        }
        unkept.into_iter().for_each(|record| record.free(self.store));
        Ok(())
    }
}

impl FoundMail {
    pub(in crate::custody) fn add_envelope(
        &mut self,
        at: Location,
        form: Form,
        header: &Header,
        received_at: TimeBounds,
    ) {
        let entry = Entry::new(at, header, received_at, None, form == Form::Shrunk);
        let body = (form == Form::Apart).then(|| (header.bundle(), header.body_bytes));
        self.add(Listed { grant: header.grant, place: header.place, entry, body });
    }

    pub(in crate::custody) fn add_abridged(&mut self, at: Location, label: &[u8]) -> Result<(), WireError> {
        let next = self.open.as_ref().map(|(grant, stretch)| (*grant, stretch.next_place()));
        self.add(Listed::read(at, label, next).ok_or(WireError::Malformed("record"))?);
        Ok(())
    }

    fn add(&mut self, Listed { grant, place, entry, body }: Listed) {
        let body = body.map(|(bundle, bytes)| {
            *self.wanted_indexes.entry((bundle, bytes)).or_insert_with(|| {
                self.wanted_bodies.push(WantedBody { bundle, bytes, found: None });
                self.wanted_bodies.len() - 1
            })
        });
        let index = self.entries.push(entry.with_body(body));
        match &mut self.open {
            Some((open, stretch)) if (*open, stretch.next_place()) == (grant, place) => {
                stretch.entries.end += 1
            }
            _ => {
                self.end_stretch();
                self.open = Some((grant, Stretch { start: place, entries: index..index + 1 }));
            }
        }
    }

    fn end_stretch(&mut self) {
        if let Some((grant, stretch)) = self.open.take() {
            self.stretches.entry(grant).or_default().push(stretch);
        }
    }

    pub(in crate::custody) fn add_chunk(&mut self, at: Location, key: BodyKey, index: u32) {
        self.superseded.extend(self.chunks.insert((key, index), at));
    }

    pub(in crate::custody) fn add_receipt(&mut self, at: Location, bytes: &[u8]) -> Result<(), WireError> {
        let receipt = Receipt::parse(bytes)?;
        let key = (receipt.grant, run_key(&receipt.place));
        if self.receipts.get(&key).is_some_and(|(known, ..)| known.place.seq > receipt.place.seq) {
            self.superseded.push(at);
        } else {
            self.superseded
                .extend(self.receipts.insert(key, (receipt, bytes.into(), at)).map(|(.., old)| old));
        }
        Ok(())
    }
}
