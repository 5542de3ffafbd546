//! The cryptography of receiving, which needs no store and so can run on several threads.

use bytes::Bytes;
use postern_seal::{RepeatId, SealingKey};
use postern_wire::{Envelope, Hash, NetworkId, PublicKey, SUITE, chunk_count};

use crate::directory::Directory;
use crate::identity::Me;
use crate::transaction::Transaction;

/// Fewer parcels than this do not repay starting a thread.
const SHARE_MIN: usize = 16;

pub(crate) struct Parcel {
    pub envelope: Envelope,
    pub body: Bytes,
    /// The relay's rank for it among the branches of its edge, or 0 if there are none.
    pub turn: u64,
    pub is_cancelled: bool,
    opened: Option<Opened>,
}

pub(super) enum Opened {
    Payload(Option<RepeatId>, Bytes),
    /// Properly signed, and shrunk or with its body still to come.
    HeaderOnly,
    /// Properly signed, but the body is not the one that was signed for.
    WrongBody,
    Unopenable,
    Forged,
}

impl Parcel {
    pub(crate) fn new(envelope: Envelope, body: Bytes, turn: u64) -> Self {
        Self { envelope, body, turn, is_cancelled: false, opened: None }
    }

    pub(super) fn open(&mut self, me: &Me, sender: &PublicKey) -> Opened {
        self.opened.take().unwrap_or_else(|| self.decrypt(me.network, &me.sealing, sender))
    }

    fn decrypt(&self, network: NetworkId, key: &SealingKey, sender: &PublicKey) -> Opened {
        let header = self.envelope.header();
        if !self.envelope.is_signed_by(network, sender) {
            return Opened::Forged;
        }
        let body_follows = self.body.is_empty() && chunk_count(header.body_bytes) > 1;
        let Some(wrapped) = self.envelope.wrapped_key().filter(|_| !body_follows) else {
            return Opened::HeaderOnly;
        };
        if Hash::of(&[&self.body]) != header.body_hash {
            return Opened::WrongBody;
        }
        match key.unwrap_key(wrapped, network, header).and_then(|key| key.open_any(&self.body)) {
            Ok((id, payload)) if header.suite == SUITE => Opened::Payload(id, payload),
            _ => Opened::Unopenable,
        }
    }
}

/// Opens a long batch on several threads, if the device may use them. It changes nothing but the speed.
pub(crate) fn open_ahead<'a>(
    tx: &Transaction,
    directory: &Directory,
    parcels: impl Iterator<Item = &'a mut Parcel>,
) {
    if tx.config.open_threads < 2 {
        return;
    }
    let mut jobs: Vec<_> = parcels
        .filter_map(|parcel| Some((directory.sender_key(parcel.envelope.header().grant)?, parcel)))
        .collect();
    if jobs.len() < 2 * SHARE_MIN {
        return;
    }
    let (network, key) = (tx.me.network, &tx.me.sealing);
    let share = jobs.len().div_ceil(tx.config.open_threads).max(SHARE_MIN);
    std::thread::scope(|scope| {
        for jobs in jobs.chunks_mut(share) {
            let work = move || {
                jobs.iter_mut()
                    .for_each(|(sender, parcel)| parcel.opened = Some(parcel.decrypt(network, key, sender)))
            };
            // Whatever gets no thread is opened in its turn.
            std::thread::Builder::new().spawn_scoped(scope, work).ok();
        }
    });
}
