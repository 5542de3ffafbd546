//! Replaces records that cannot be read by a peer's copies. Each stays until its copy is here, since the error may
//! pass, and may have struck every custodian.

use postern_store::Store;
use postern_wire::pb::Ground;
use postern_wire::{Envelope, Place};

use super::queue::stretches;
use super::record::{self, BodyKey, Form};
use super::{Arrival, Entry, Mail, MailWriter, Queue, run_key};

impl Mail {
    /// As a summary's `held`, but without the bundles of which any record is unreadable.
    pub(crate) fn readable_in(&self, store: &Store, queue: &Queue) -> Vec<u64> {
        let is_readable = |entry: &Entry| !self.records_of(entry).any(|at| store.is_unreadable(at));
        let readable = queue.iter_from(Default::default()).filter(|(_, entry)| is_readable(entry));
        stretches(readable.map(|(place, _)| place)).into_flattened()
    }
}

impl MailWriter<'_> {
    pub(super) fn renew_chunk(&mut self, key: BodyKey, index: u32, data: &[u8]) {
        if let Some(at) = self.mail.bodies.chunk_mut(&key, index)
            && self.store.is_unreadable(*at)
            && record::chunk_data_bytes(*at) as usize == data.len()
        {
            let old = std::mem::replace(at, record::append_chunk(self.store, key, index, data));
            self.store.free(old);
        }
    }

    /// The record keeps its form.
    pub(super) fn renew_bundle(&mut self, envelope: &Envelope, arrival: &Arrival) -> Option<()> {
        let header = envelope.header();
        let edge = self.mail.directory.edge(header.grant)?;
        let queue = edge.queue.as_deref()?;
        let mut held = queue.get(&header.place).filter(|_| !queue.has_rival(header))?;
        if self.mail.small_body(&held).is_some() {
            self.renew_chunk((edge.terms.sender, header.bundle()), 0, arrival.body);
        }
        self.store.is_unreadable(held.at).then_some(())?;
        let (form, envelope, inline) = match held.body() {
            _ if held.is_shrunk() => (Form::Shrunk, &envelope.shrunk(), &[][..]),
            _ if envelope.wrapped_key().is_none() => return None,
            Some(_) => (Form::Apart, envelope, &[][..]),
            None if arrival.body.len() == header.body_bytes as usize => {
                (Form::Inline, envelope, &arrival.body[..])
            }
            None => return None,
        };
        held.at = record::append_envelope(
            self.store,
            form,
            arrival.received_at,
            if held.is_left_out() { Ground::LeftOut } else { arrival.ground },
            envelope,
            inline,
        );
        self.replace(header.grant, header.place, held);
        Some(())
    }
}

impl Queue {
    /// Whether a receipt for that place is news, or can replace one that cannot be read.
    pub(super) fn wants_receipt(&self, store: &Store, place: &Place) -> bool {
        let held = self.receipts.get(run_key(place)).filter(|held| held.seq == place.seq);
        !self.is_acknowledged(place) || held.is_some_and(|held| store.is_unreadable(held.at))
    }
}
