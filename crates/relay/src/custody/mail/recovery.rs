//! Rebuilds the mail's index from its records, which come in any order, and some twice.

use std::collections::BTreeMap;

use postern_store::Location;
use postern_wire::{
    BootTime, BundleId, DeviceId, GrantId, Header, IdMap, Partition, Receipt, TimeBounds, WireError,
};

use super::queue::{Entry, Queue};
use super::receipts::{RunKey, run_key};
use super::record::{BodyKey, Form, SignedKind, SignedRecord};
use super::{MailWriter, subject};

type FoundReceipt = (Receipt, Box<[u8]>, Location);

#[derive(Default)]
pub(in crate::custody) struct FoundMail {
    queues: IdMap<GrantId, Queue>,
    /// What the entries' body indexes stand for until the bodies are known: an id and a length.
    wanted_bodies: Vec<(BundleId, u32)>,
    chunks: BTreeMap<(BodyKey, u32), Location>,
    /// The highest for each grant and run.
    receipts: BTreeMap<(GrantId, RunKey), FoundReceipt>,
    superseded: Vec<Location>,
    superseded_envelopes: Vec<(Location, GrantId)>,
}

impl MailWriter<'_> {
    /// The grants must be here already. Returns the devices for which an envelope of version 1 waits.
    pub(in crate::custody) fn recover(
        &mut self,
        found: FoundMail,
        now: BootTime,
    ) -> Vec<(DeviceId, Partition)> {
        let mut undated = Vec::new();
        found.superseded.into_iter().for_each(|at| self.store.free(at));
        for (at, grant) in found.superseded_envelopes {
            self.store.free_secret(at, subject(grant));
        }
        for ((key, index), at) in found.chunks {
            if !self.mail.bodies.recover(now, key, index, at) {
                self.store.free(at);
            }
        }
        // What has lost its grant or its body is dead or damaged. A merge brings back the latter.
        for (grant, queue) in found.queues {
            let sender = self.mail.directory.edges.get(&grant).map(|edge| edge.terms.sender);
            if let Some(edge) = self.mail.directory.edges.get(&grant)
                && queue.iter().any(|(_, entry)| entry.envelope_version() == 1)
            {
                undated.push((edge.terms.recipient, edge.partition));
            }
            // Without its grant, no revocation would find the edge.
            if sender.is_none() {
                self.store.erase(subject(grant));
            }
            for (place, entry) in queue.iter() {
                let find_body = |wanted: usize| {
                    let (bundle, bytes) = found.wanted_bodies[wanted];
                    self.mail
                        .bodies
                        .find(&(sender?, bundle))
                        .filter(|(_, body)| body.bytes == bytes)
                        .map(|(index, _)| index)
                };
                match (sender, entry.body().map(find_body)) {
                    (None, _) | (_, Some(None)) => self.store.free_secret(entry.at, subject(grant)),
                    (Some(_), body) => self.index(grant, place, entry.with_body(body.flatten()), true),
                }
            }
        }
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
        let body = (form == Form::Apart).then(|| {
            self.wanted_bodies.push((header.bundle(), header.body_bytes));
            self.wanted_bodies.len() - 1
        });
        let entry = Entry::new(at, header, received_at, body, form == Form::Shrunk);
        let queue = self.queues.entry(header.grant).or_default();
        match queue.get_mut(&header.place) {
            // A record is written again when it shrinks, and when its time is put back.
            Some(twin) if (!twin.is_shrunk(), twin.sent_at()) < (!entry.is_shrunk(), entry.sent_at()) => {
                self.superseded_envelopes.push((at, header.grant))
            }
            Some(twin) => self.superseded_envelopes.push((std::mem::replace(twin, entry).at, header.grant)),
            None => queue.insert(header.place, entry),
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
