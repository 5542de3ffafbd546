//! Rebuilds the mail's index from its records, which come in any order, and some twice.

use std::collections::BTreeMap;

use postern_store::Location;
use postern_wire::{
    BootTime, BundleId, DeviceId, GrantId, Header, IdMap, Partition, Place, Receipt, TimeBounds, WireError,
};

use super::abridged::Listed;
use super::queue::{Entry, Queue};
use super::receipts::{RunKey, run_key};
use super::record::{ABRIDGED_NEXT, BodyKey, Form, SignedKind, SignedRecord};
use super::{Bodies, Mail, MailWriter, claim, subject, weight};

type FoundReceipt = (Receipt, Box<[u8]>, Location);

#[derive(Default)]
pub(in crate::custody) struct FoundMail {
    queues: IdMap<GrantId, FoundQueue>,
    /// The envelope that was shown last, and the entries of it and of those straight before it on its edge.
    last: Option<(GrantId, Place)>,
    stretch: Vec<Entry>,
    /// What the entries' body indexes stand for until the bodies are known.
    wanted_bodies: Vec<WantedBody>,
    wanted_indexes: IdMap<(BundleId, u32), usize>,
    chunks: BTreeMap<(BodyKey, u32), Location>,
    /// The highest for each grant and run.
    receipts: BTreeMap<(GrantId, RunKey), FoundReceipt>,
    superseded: Vec<Location>,
    superseded_envelopes: Vec<(Location, GrantId)>,
}

#[derive(Default)]
struct FoundQueue {
    queue: Box<Queue>,
    /// Some of its envelopes came twice or out of order, so its spans may be in pieces.
    is_untidy: bool,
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
        for (at, grant) in found.superseded_envelopes {
            self.store.free_secret(at, subject(grant));
        }
        for ((key, index), at) in found.chunks {
            if !self.mail.bodies.recover(now, key, index, at) {
                self.store.free(at);
            }
        }
        let recover_queue = |(grant, queue)| self.recover_queue(grant, queue, &mut found.wanted_bodies);
        let undated = found.queues.into_iter().filter_map(recover_queue).collect();
        let mut receipts: Vec<_> = found.receipts.into_values().collect();
        // Children first, while the ancestors of a version 1 receipt can still be traced.
        receipts.sort_unstable_by_key(|(receipt, ..)| std::cmp::Reverse(receipt.place));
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

    /// Returns its recipient if an envelope of version 1 waits.
    fn recover_queue(
        &mut self,
        grant: GrantId,
        FoundQueue { mut queue, is_untidy }: FoundQueue,
        wanted: &mut [WantedBody],
    ) -> Option<(DeviceId, Partition)> {
        let Mail { directory, bodies, usage, .. } = self.mail;
        // What has lost its grant or its body is dead or damaged. A merge brings back the latter.
        let Some(edge) = directory.edges.get_mut(&grant) else {
            queue.entries_mut().for_each(|entry| self.store.free_secret(entry.at, subject(grant)));
            // No revocation would find the edge.
            self.store.erase(subject(grant));
            return None;
        };
        let sender = edge.terms.sender;
        let mut lacks_body =
            |entry: &Entry| entry.body().is_some_and(|it| wanted[it].find(bodies, sender).is_none());
        if is_untidy || queue.entries_mut().any(|entry| lacks_body(entry)) {
            for (place, entry) in std::mem::take(&mut *queue).iter() {
                match lacks_body(&entry) {
                    true => self.store.free_secret(entry.at, subject(grant)),
                    false => queue.insert(place, entry),
                }
            }
        }
        queue.last()?;
        let shelf = directory.shelves.entry(edge.partition).or_default();
        let (mut bundles, mut shrunk, mut bytes, mut record_bytes, mut is_undated) = (0, 0, 0, 0, false);
        for entry in queue.entries_mut() {
            *entry = entry.with_body(entry.body().and_then(|it| wanted[it].find(bodies, sender)));
            bundles += 1;
            shrunk += u64::from(entry.is_shrunk());
            bytes += weight(bodies, entry);
            record_bytes += u64::from(entry.at.bytes());
            shelf.bytes += claim(bodies, entry, edge.partition);
            is_undated |= entry.envelope_version() == 1;
        }
        (queue.bundles, queue.shrunk, queue.bytes) = (bundles, shrunk, bytes);
        shelf.bundles += bundles;
        usage.envelopes.charge_all(sender, bundles, record_bytes);
        usage.queue_grew(grant, bytes);
        edge.queue = Some(queue);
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
        self.add(Listed { grant: header.grant, place: header.place, entry, body }, false);
    }

    pub(in crate::custody) fn add_abridged(&mut self, at: Location, label: &[u8]) -> Result<(), WireError> {
        let listed = Listed::read(at, label, self.last).ok_or(WireError::Malformed("record"))?;
        self.add(listed, label[0] == ABRIDGED_NEXT);
        Ok(())
    }

    fn add(&mut self, Listed { grant, place, entry, body }: Listed, is_next: bool) {
        if !is_next {
            self.end_stretch();
        }
        let body = body.map(|(bundle, bytes)| {
            *self.wanted_indexes.entry((bundle, bytes)).or_insert_with(|| {
                self.wanted_bodies.push(WantedBody { bundle, bytes, found: None });
                self.wanted_bodies.len() - 1
            })
        });
        self.stretch.push(entry.with_body(body));
        self.last = Some((grant, place));
    }

    fn end_stretch(&mut self) {
        let Some((grant, last)) = self.last.take() else { return };
        let start = Place { seq: last.seq + 1 - self.stretch.len() as u64, ..last };
        let FoundQueue { queue, is_untidy } = self.queues.entry(grant).or_default();
        if queue.append(start, &self.stretch) {
            return self.stretch.clear();
        }
        *is_untidy = true;
        for (seq, entry) in (start.seq..).zip(self.stretch.drain(..)) {
            let place = Place { seq, ..start };
            match queue.get_mut(&place) {
                // A record is written again when it shrinks, and when its time is put back.
                Some(twin) if (!twin.is_shrunk(), twin.sent_at()) < (!entry.is_shrunk(), entry.sent_at()) => {
                    self.superseded_envelopes.push((entry.at, grant))
                }
                Some(twin) => self.superseded_envelopes.push((std::mem::replace(twin, entry).at, grant)),
                None => queue.insert(place, entry),
            }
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
