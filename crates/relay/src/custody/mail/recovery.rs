//! Rebuilds the mail's index from its records, which come in any order, and some twice.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use postern_store::{Location, Store};
use postern_wire::{
    BootTime, DeviceId, GrantId, Header, IdMap, Partition, Place, Receipt, TimeBounds, WireError,
};

use super::abridged::{Listed, NamedBody};
use super::queue::{Entry, Queue};
use super::record::{BodyKey, Form, SignedRecord};
use super::{Bodies, Directory, Edge, Mail, MailWriter, subject, weight};
use crate::custody::crew::Crew;

/// Then the files that are used up are freed, and their memory serves for the next queues.
const QUEUES_AT_ONCE: usize = 8_192;

/// What one file has.
#[derive(Default)]
pub(in crate::custody) struct FoundMail {
    #[expect(clippy::vec_box, reason = "the directory keeps these very boxes")]
    grants: Vec<Box<Edge>>,
    cards: Vec<SignedRecord>,
    chunks: Vec<(BodyKey, u32, Location)>,
    receipts: Vec<FoundReceipt>,
    envelopes: Envelopes,
}

type FoundReceipt = (GrantId, Place, Location, Box<[u8]>);

/// What all files have for the queues.
pub(in crate::custody) struct Unqueued {
    files: Vec<Envelopes>,
    last_stretches: IdMap<GrantId, StretchId>,
    receipts: Vec<FoundReceipt>,
}

/// A queue, with what others have to be told of it.
#[derive(Default)]
struct Built {
    queue: Box<Queue>,
    record_bytes: u64,
    is_undated: bool,
    bodies: Vec<usize>,
    dead: Vec<Location>,
    /// That of each of its stretches.
    files: Vec<usize>,
}

#[derive(Default)]
struct Envelopes {
    entries: Vec<Entry>,
    stretches: Vec<Stretch>,
    last: Option<Listed>,
    /// What the entries' body indexes stand for, until those are [looked up](Self::look_up_bodies).
    bodies: Vec<NamedBody>,
    /// The entries whose bodies were not found, in rising order.
    bodiless: Vec<u32>,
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
    /// Frees those of which a newer one is here.
    pub(in crate::custody) fn recover_papers_and_bodies(
        &mut self,
        crew: Crew,
        mut found: Vec<FoundMail>,
        now: BootTime,
    ) -> Result<Unqueued, WireError> {
        let mut files = Vec::from_iter(found.iter_mut().map(|file| take(&mut file.envelopes)));
        let chunks = Vec::from_iter(found.iter_mut().map(|file| take(&mut file.chunks)));
        let grants = found.iter().map(|file| file.grants.len()).sum();
        let mut last_stretches = IdMap::with_capacity_and_hasher(grants, Default::default());
        let Mail { directory, bodies, .. } = self.mail;
        let (papers, (dead, ())) = crew.both(
            || found.iter_mut().try_for_each(|file| file.move_papers(directory, self.store)),
            || crew.both(|| recover_bodies(bodies, chunks, now), || link(&mut files, &mut last_stretches)),
        );
        dead.into_iter().for_each(|at| self.store.free(at));
        let receipts = found.into_iter().flat_map(|file| file.receipts).collect();
        papers.map(|()| Unqueued { files, last_stretches, receipts })
    }

    /// Returns the devices for which an envelope of version 1 waits.
    pub(in crate::custody) fn recover(&mut self, crew: Crew, found: Unqueued) -> Vec<(DeviceId, Partition)> {
        let undated = self.recover_queues(crew, found.files, found.last_stretches);
        self.recover_receipts(found.receipts);
        undated
    }

    fn recover_receipts(&mut self, mut receipts: Vec<FoundReceipt>) {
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

    fn recover_queues(
        &mut self,
        crew: Crew,
        mut files: Vec<Envelopes>,
        last_stretches: IdMap<GrantId, StretchId>,
    ) -> Vec<(DeviceId, Partition)> {
        last_stretches.keys().for_each(|id| self.open_lane(*id));
        let Mail { directory, bodies, .. } = &*self.mail;
        let mut grants = Vec::from_iter(last_stretches);
        // In the order of runs, each file is soon used up.
        let order =
            |&(grant, last): &_| (directory.edge(grant).map(|it| (it.partition, it.terms.recipient)), last);
        crew.both(
            || grants.sort_by_cached_key(order),
            || crew.map(&mut files, &|file| file.look_up_bodies(directory, bodies)),
        );
        let mut undated = Vec::new();
        for grants in grants.chunks_mut(QUEUES_AT_ONCE) {
            let Mail { directory, bodies, .. } = &*self.mail;
            let built = crew.map(grants, &|&mut (grant, last)| {
                Built::of(last, &files, directory.edge(grant).is_some()).counted(bodies)
            });
            for (&(grant, _), built) in grants.iter().zip(built) {
                built.files.iter().for_each(|file| files[*file].note_used());
                undated.extend(self.adopt_queue(grant, built));
            }
        }
        undated
    }

    /// Returns the edge's recipient if an envelope of version 1 waits.
    fn adopt_queue(&mut self, grant: GrantId, built: Built) -> Option<(DeviceId, Partition)> {
        let (Mail { directory, bodies, usage, .. }, queue) = (&mut *self.mail, built.queue);
        built.dead.into_iter().for_each(|at| self.store.free_secret(at, subject(grant)));
        let Some(edge) = directory.edges.get_mut(&grant) else {
            // Without its grant, no revocation would find the edge.
            self.store.erase(subject(grant));
            return None;
        };
        if queue.bundles == 0 {
            return None;
        }
        let shelf = directory.shelves.entry(edge.partition).or_default();
        let claimed: u64 =
            built.bodies.into_iter().map(|body| bodies.claim(body, edge.partition, edge.lane)).sum();
        shelf.bytes += built.record_bytes + claimed;
        shelf.bundles += queue.bundles;
        usage.envelopes.charge_all(edge.terms.sender, edge.lane, queue.bundles, built.record_bytes);
        usage.queue_grew(grant, queue.bytes);
        edge.queue = Some(queue);
        built.is_undated.then_some((edge.terms.recipient, edge.partition))
    }
}

/// Of two records of one chunk, the journal's is kept, or else the later. Returns the others.
fn recover_bodies(
    bodies: &mut Bodies,
    files: Vec<Vec<(BodyKey, u32, Location)>>,
    now: BootTime,
) -> Vec<Location> {
    let mut chunks = Vec::from_iter(files.into_iter().flatten());
    chunks.sort_unstable_by_key(|&(key, index, at)| (key, index, at.segment().is_of_run(), Reverse(at)));
    chunks.retain(|&(key, index, at)| !bodies.recover(now, key, index, at));
    chunks.into_iter().map(|(.., at)| at).collect()
}

fn link(files: &mut [Envelopes], last_stretches: &mut IdMap<GrantId, StretchId>) {
    for (number, file) in (0..).zip(files) {
        for (index, stretch) in (0..).zip(&mut file.stretches) {
            stretch.earlier = last_stretches.insert(stretch.grant, (number, index));
        }
    }
}

impl Built {
    /// A queue is built at one go, and so has no room to spare. What has lost its grant or its body is dead or damaged.
    /// A merge brings back the latter.
    fn of(last: StretchId, files: &[Envelopes], has_grant: bool) -> Self {
        let stretch = |(file, index): StretchId| {
            (file as usize, files[file as usize].stretches[index as usize].clone())
        };
        let mut stretches =
            Vec::from_iter(std::iter::successors(Some(stretch(last)), |(_, it)| it.earlier.map(stretch)));
        stretches
            .sort_unstable_by_key(|(_, Stretch { start, .. })| Reverse((start.first, start.run, start.seq)));
        let mut built = Self { files: stretches.iter().map(|(file, _)| *file).collect(), ..Self::default() };
        let mut span: Vec<Candidate> =
            Vec::with_capacity(stretches.iter().map(|(_, it)| it.entries.len()).sum());
        while let Some(mut start) = stretches.last().map(|(_, stretch)| stretch.start) {
            while let Some((file, stretch)) = stretches.pop_if(|(_, Stretch { start: next, .. })| {
                (next.first, next.run) == (start.first, start.run)
                    && next.seq <= start.seq + span.len() as u64
            }) {
                let file = &files[file];
                for (index, found) in ((stretch.start.seq - start.seq) as usize..).zip(stretch.entries) {
                    let is_whole = has_grant && file.bodiless.binary_search(&found).is_err();
                    let mut candidate = (file.entries[found as usize], is_whole);
                    let Some(twin) = span.get_mut(index) else {
                        span.push(candidate);
                        continue;
                    };
                    if rank(&candidate.0) < rank(&twin.0) {
                        std::mem::swap(twin, &mut candidate);
                    }
                    built.dead.push(candidate.0.at);
                }
            }
            for whole in span.split(|(_, is_whole)| !is_whole) {
                built.queue.append(start, whole.iter().map(|(entry, _)| *entry));
                start.seq += whole.len() as u64 + 1;
            }
            built.dead.extend(span.drain(..).filter(|(_, is_whole)| !is_whole).map(|(entry, _)| entry.at));
        }
        built
    }

    fn counted(mut self, bodies: &Bodies) -> Self {
        let (mut bundles, mut shrunk, mut bytes) = (0, 0, 0);
        self.queue.iter().for_each(|(_, ref entry)| {
            bundles += 1;
            shrunk += u64::from(entry.is_shrunk());
            bytes += weight(bodies, entry);
            self.record_bytes += u64::from(entry.at.bytes());
            self.bodies.extend(entry.body());
            self.is_undated |= entry.envelope_version() == 1;
        });
        (self.queue.bundles, self.queue.shrunk, self.queue.bytes) = (bundles, shrunk, bytes);
        self
    }
}

impl FoundMail {
    fn move_papers(&mut self, directory: &mut Directory, store: &mut Store) -> Result<(), WireError> {
        take(&mut self.grants).into_iter().for_each(|edge| _ = directory.add_grant(store, edge));
        for record in take(&mut self.cards) {
            let (signed, mut unkept) = (record.signed(), Some(record));
            let keep = |_: &mut _| unkept.take().expect("it is asked for once");
            directory.add_card(store, &signed, keep)?;
            unkept.into_iter().for_each(|record| record.free(store));
        }
        Ok(())
    }

    pub(in crate::custody) fn add_grant(&mut self, record: SignedRecord) -> Result<(), WireError> {
        Edge::of(&record.signed(), record).map(|edge| self.grants.push(edge))
    }

    pub(in crate::custody) fn add_card(&mut self, record: SignedRecord) {
        self.cards.push(record);
    }

    pub(in crate::custody) fn add_envelope(
        &mut self,
        at: Location,
        (form, ground): (Form, postern_wire::pb::Ground),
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
        let entry = Entry::new(at, header, received_at, body, form == Form::Shrunk).on(ground);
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

    /// Gives the entries the indexes of these `bodies`.
    fn look_up_bodies(&mut self, directory: &Directory, bodies: &Bodies) {
        let named = take(&mut self.bodies);
        // The last sender under which each was looked up, and the outcome.
        let mut looked_up = vec![None; named.len()];
        for stretch in &self.stretches {
            let sender = LazyCell::new(|| directory.edge(stretch.grant).map(|edge| edge.terms.sender));
            for index in stretch.entries.clone() {
                let entry = &mut self.entries[index as usize];
                let Some(name) = entry.body() else { continue };
                let ((bundle, bytes), known) = (named[name], &mut looked_up[name]);
                known.take_if(|(other, _)| *other != *sender);
                let find = || bodies.find(&((*sender)?, bundle)).filter(|(_, body)| body.bytes == bytes);
                let (_, body) = *known.get_or_insert_with(|| (*sender, find().map(|(index, _)| index)));
                *entry = entry.with_body(body);
                self.bodiless.extend(body.is_none().then_some(index));
            }
        }
    }

    fn note_used(&mut self) {
        self.used += 1;
        if self.used == self.stretches.len() {
            *self = Self::default();
        }
    }
}
