//! Rebuilds the mail's index from its records, which come in any order, and some twice.

use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use postern_store::Location;
use postern_wire::{
    BootTime, DeviceId, GrantId, Header, IdMap, Partition, Place, Receipt, TimeBounds, WireError,
};

use super::abridged::{Listed, NamedBody};
use super::queue::{Entry, Queue};
use super::record::{BodyKey, Form, SignedRecord};
use super::{Bodies, Edge, Mail, MailWriter, claim, subject, weight};

/// What one file has.
#[derive(Default)]
pub(in crate::custody) struct FoundMail {
    #[expect(clippy::vec_box, reason = "the directory keeps these very boxes")]
    grants: Vec<Box<Edge>>,
    cards: Vec<SignedRecord>,
    chunks: Vec<(BodyKey, u32, Location)>,
    receipts: Vec<(GrantId, Place, Location, Box<[u8]>)>,
    envelopes: Envelopes,
}

#[derive(Default)]
struct Envelopes {
    entries: Vec<Entry>,
    stretches: Vec<Stretch>,
    last: Option<Listed>,
    /// What the entries' body indexes stand for.
    bodies: Vec<NamedBody>,
    /// For each of those: the last sender under which it was looked up, and the outcome.
    looked_up: Vec<Option<(DeviceId, Option<usize>)>>,
    /// How many of the stretches are in their queues.
    used: usize,
}

/// The index of its file, and its own there.
type StretchId = (u32, u32);

/// Consecutive positions of one run, which lie one after the other.
#[derive(Clone)]
struct Stretch {
    grant: GrantId,
    start: Place,
    entries: Range<u32>,
    /// Of the same edge.
    earlier: Option<StretchId>,
}

/// An envelope's entry, and whether it has all that it needs.
type Candidate = (Entry, bool);

/// Of two records of one envelope, the lower is kept. A record is written again when it shrinks, and when its time is
/// put back. The journal may also have a fresh copy of what is damaged in a run.
fn rank(entry: &Entry) -> impl Ord + use<> {
    (!entry.is_shrunk(), entry.sent_at(), entry.at.segment().is_of_run(), Reverse(entry.at))
}

impl MailWriter<'_> {
    /// Takes the grants and cards, and frees those of which a newer one is here.
    pub(in crate::custody) fn recover_papers(&mut self, file: &mut FoundMail) -> Result<(), WireError> {
        take(&mut file.grants)
            .into_iter()
            .for_each(|edge| _ = self.mail.directory.add_grant(self.store, edge));
        for record in take(&mut file.cards) {
            let (signed, mut unkept) = (record.signed(), Some(record));
            let keep = |_: &mut _| unkept.take().expect("it is asked for once");
            self.mail.directory.add_card(self.store, &signed, keep)?;
            unkept.into_iter().for_each(|record| record.free(self.store));
        }
        Ok(())
    }

    /// The papers must be here already. Returns the devices for which an envelope of version 1 waits.
    pub(in crate::custody) fn recover(
        &mut self,
        mut files: Vec<FoundMail>,
        now: BootTime,
    ) -> Vec<(DeviceId, Partition)> {
        self.recover_bodies(files.iter_mut().flat_map(|file| take(&mut file.chunks)).collect(), now);
        let receipts = files.iter_mut().flat_map(|file| take(&mut file.receipts)).collect();
        let undated = self.recover_queues(files.into_iter().map(|file| file.envelopes).collect());
        self.recover_receipts(receipts);
        undated
    }

    /// Of two records of one chunk, the journal's is kept, or else the later.
    fn recover_bodies(&mut self, mut chunks: Vec<(BodyKey, u32, Location)>, now: BootTime) {
        chunks.sort_unstable_by_key(|&(key, index, at)| (key, index, at.segment().is_of_run(), Reverse(at)));
        for (key, index, at) in chunks {
            if !self.mail.bodies.recover(now, key, index, at) {
                self.store.free(at);
            }
        }
    }

    fn recover_receipts(&mut self, mut receipts: Vec<(GrantId, Place, Location, Box<[u8]>)>) {
        // A run's highest first. And children first, while the ancestors of a version 1 receipt can still be traced.
        receipts.sort_unstable_by_key(|&(grant, place, at, _)| Reverse((grant, place, at)));
        for (grant, _, at, bytes) in receipts {
            let receipt = Receipt::parse(&bytes).expect("it was parsed when it was found");
            let freed =
                self.open_edge(grant).and_then(|mut edge| edge.take_receipt(&receipt, &bytes, |_| at));
            let Some(freed) = freed else {
                self.store.free(at);
                continue;
            };
            for place in freed {
                self.unindex(grant, |queue, removed| queue.remove_through(place, u64::MAX, removed));
            }
        }
    }

    /// Each queue is built at one go, and so has no room to spare.
    fn recover_queues(&mut self, mut files: Vec<Envelopes>) -> Vec<(DeviceId, Partition)> {
        let mut last = IdMap::with_capacity_and_hasher(self.mail.directory.count_edges(), Default::default());
        for (number, file) in (0..).zip(&mut files) {
            for (index, stretch) in (0..).zip(&mut file.stretches) {
                stretch.earlier = last.insert(stretch.grant, (number, index));
            }
        }
        last.keys().for_each(|id| self.open_lane(*id));
        let mut grants = Vec::from_iter(last);
        // In the order of runs, each file is soon used up, and its memory serves for the next queues.
        grants.sort_by_cached_key(|&(grant, last)| {
            (self.mail.directory.edge(grant).map(|edge| (edge.partition, edge.terms.recipient)), last)
        });
        let recover = |(grant, last)| {
            let queue = self.build_queue(grant, last, &mut files);
            self.adopt_queue(grant, queue)
        };
        grants.into_iter().filter_map(recover).collect()
    }

    /// What has lost its grant or its body is dead or damaged. A merge brings back the latter.
    fn build_queue(&mut self, grant: GrantId, last: StretchId, files: &mut [Envelopes]) -> Queue {
        let sender = self.mail.directory.edges.get(&grant).map(|edge| edge.terms.sender);
        // Without its grant, no revocation would find the edge.
        if sender.is_none() {
            self.store.erase(subject(grant));
        }
        let stretch = |(file, index): StretchId| {
            (file as usize, files[file as usize].stretches[index as usize].clone())
        };
        let mut stretches =
            Vec::from_iter(std::iter::successors(Some(stretch(last)), |(_, it)| it.earlier.map(stretch)));
        stretches
            .sort_unstable_by_key(|(_, Stretch { start, .. })| Reverse((start.first, start.run, start.seq)));
        let mut queue = Queue::default();
        let mut span: Vec<Candidate> =
            Vec::with_capacity(stretches.iter().map(|(_, it)| it.entries.len()).sum());
        while let Some(mut start) = stretches.last().map(|(_, stretch)| stretch.start) {
            while let Some((file, stretch)) = stretches.pop_if(|(_, Stretch { start: next, .. })| {
                (next.first, next.run) == (start.first, start.run)
                    && next.seq <= start.seq + span.len() as u64
            }) {
                let file = &mut files[file];
                for (index, found) in ((stretch.start.seq - start.seq) as usize..).zip(stretch.entries) {
                    let mut candidate = file.candidate(found as usize, sender, &self.mail.bodies);
                    let Some(twin) = span.get_mut(index) else {
                        span.push(candidate);
                        continue;
                    };
                    if rank(&candidate.0) < rank(&twin.0) {
                        std::mem::swap(twin, &mut candidate);
                    }
                    self.store.free_secret(candidate.0.at, subject(grant));
                }
                file.used += 1;
                if file.used == file.stretches.len() {
                    *file = Envelopes::default();
                }
            }
            for whole in span.split(|(_, is_whole)| !is_whole) {
                queue.append(start, whole.iter().map(|(entry, _)| *entry));
                start.seq += whole.len() as u64 + 1;
            }
            for (entry, _) in span.drain(..).filter(|(_, is_whole)| !is_whole) {
                self.store.free_secret(entry.at, subject(grant));
            }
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
}

impl FoundMail {
    pub(in crate::custody) fn add_grant(&mut self, record: SignedRecord) -> Result<(), WireError> {
        Edge::of(&record.signed(), record).map(|edge| self.grants.push(edge))
    }

    pub(in crate::custody) fn add_card(&mut self, record: SignedRecord) {
        self.cards.push(record);
    }

    pub(in crate::custody) fn add_envelope(
        &mut self,
        at: Location,
        form: Form,
        header: &Header,
        received_at: TimeBounds,
    ) {
        let bodies = &mut self.envelopes.bodies;
        let body = (form == Form::Apart).then(|| {
            let named = (header.bundle(), header.body_bytes);
            if bodies.last() != Some(&named) {
                bodies.push(named);
            }
            bodies.len() - 1
        });
        let entry = Entry::new(at, header, received_at, body, form == Form::Shrunk);
        self.envelopes.add(Listed { grant: header.grant, place: header.place, entry });
    }

    pub(in crate::custody) fn add_abridged(&mut self, at: Location, label: &[u8]) -> Result<(), WireError> {
        let listed = Listed::read(at, label, self.envelopes.last.as_ref(), &mut self.envelopes.bodies);
        listed.map(|listed| self.envelopes.add(listed)).ok_or(WireError::Malformed("record"))
    }

    pub(in crate::custody) fn add_chunk(&mut self, at: Location, key: BodyKey, index: u32) {
        self.chunks.push((key, index, at));
    }

    pub(in crate::custody) fn add_receipt(&mut self, at: Location, bytes: &[u8]) -> Result<(), WireError> {
        Receipt::parse(bytes)
            .map(|receipt| self.receipts.push((receipt.grant, receipt.place, at, bytes.into())))
    }
}

impl Envelopes {
    fn add(&mut self, listed @ Listed { grant, place, entry }: Listed) {
        let is_next =
            |last: Listed| (last.grant, Place { seq: last.place.seq + 1, ..last.place }) == (grant, place);
        let (goes_on, index) = (self.last.replace(listed).is_some_and(is_next), self.entries.len() as u32);
        self.entries.push(entry);
        match self.stretches.last_mut() {
            Some(stretch) if goes_on => stretch.entries.end += 1,
            _ => {
                self.stretches.push(Stretch { grant, start: place, entries: index..index + 1, earlier: None })
            }
        }
    }

    /// `sender` is that of its grant, if that is here.
    fn candidate(&mut self, index: usize, sender: Option<DeviceId>, bodies: &Bodies) -> Candidate {
        let entry = self.entries[index];
        let Some((named, sender)) = entry.body().zip(sender) else { return (entry, sender.is_some()) };
        self.looked_up.resize(self.bodies.len(), None);
        let ((bundle, bytes), known) = (self.bodies[named], &mut self.looked_up[named]);
        known.take_if(|(other, _)| *other != sender);
        let find = || bodies.find(&(sender, bundle)).filter(|(_, body)| body.bytes == bytes);
        let (_, body) = *known.get_or_insert_with(|| (sender, find().map(|(index, _)| index)));
        (entry.with_body(body), body.is_some())
    }
}
