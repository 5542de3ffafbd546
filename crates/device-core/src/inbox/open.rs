//! The cryptography of receiving. Its public-key work needs no store, and so can run on several threads.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_seal::threads::{is_worth_threads, map_on_threads};
use postern_seal::{PayloadKey, Rejected, RepeatId, Verified};
use postern_wire::{Envelope, Hash, PublicKey, SUITE, Time, chunk_count, pb};

use crate::directory::Directory;
use crate::files::listing::{self, Listed};
use crate::identity::Me;
use crate::transaction::Transaction;

pub(crate) struct Parcel {
    pub envelope: Envelope,
    pub body: Bytes,
    /// The relay's rank for it among the branches of its edge, or 0 if there are none.
    pub turn: u64,
    /// At a custodian, if its sender could not date it. Relays before 0.6.0 do not say.
    pub arrived_at: Option<Time>,
    pub is_cancelled: bool,
    /// It is an order that came shrunk, since one end has left its mission.
    pub is_for_leaving: bool,
    verified: Option<Box<Verified>>,
}

pub(super) struct Content {
    pub repeat_id: Option<RepeatId>,
    pub payload: Bytes,
    pub files: Vec<Listed>,
}

pub(super) enum Opened {
    Payload(Content),
    /// Authentic, and shrunk or with its body still to come.
    HeaderOnly,
    /// Authentic, but the body is not the one that it names.
    WrongBody,
    Unopenable,
    Forged,
}

impl Parcel {
    pub(crate) fn new(envelope: Envelope, body: Bytes, turn: u64) -> Self {
        Self {
            envelope,
            body,
            turn,
            arrived_at: None,
            is_cancelled: false,
            is_for_leaving: false,
            verified: None,
        }
    }

    pub(crate) fn parse(parcel: pb::Parcel) -> Option<Self> {
        let plain = Self::new(Envelope::parse(parcel.envelope).ok()?, parcel.body, parcel.turn);
        let arrived_at = (parcel.arrived_at > 0).then_some(Time(parcel.arrived_at));
        Some(Self { arrived_at, is_cancelled: parcel.cancelled, is_for_leaving: parcel.not_member, ..plain })
    }

    /// The memory that it holds.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>() + self.envelope.bytes().len() + self.body.len()
    }

    /// Also true of one that its sender has sealed to another key.
    pub(super) fn is_authentic(&mut self, me: &mut Me, sender: &PublicKey) -> bool {
        self.unwrap_key(me, sender).err() != Some(Rejected::Forged)
    }

    /// Unlike one for another key, whose signature covers only its place.
    pub(super) fn has_true_header(&mut self, me: &mut Me, sender: &PublicKey) -> bool {
        self.unwrap_key(me, sender).is_ok()
    }

    fn unwrap_key(&mut self, me: &mut Me, sender: &PublicKey) -> Result<Option<PayloadKey>, Rejected> {
        me.opener.open_with(self.verified.take().map(|verified| *verified), &self.envelope, sender)
    }

    pub(super) fn open(&mut self, me: &mut Me, sender: &PublicKey) -> Opened {
        let key = match self.unwrap_key(me, sender) {
            Ok(key) => key,
            Err(Rejected::ForAnotherKey) => return Opened::Unopenable,
            Err(Rejected::Forged) => return Opened::Forged,
        };
        let header = self.envelope.header();
        let body_follows = self.body.is_empty() && chunk_count(header.body_bytes) > 1;
        if body_follows || self.envelope.wrapped_key().is_none() {
            return Opened::HeaderOnly;
        }
        if Hash::of(&[&self.body]) != header.body_hash {
            return Opened::WrongBody;
        }
        match key.and_then(|key| Some((key.open(header.version, &self.body).ok()?, key))) {
            Some(((repeat_id, plaintext), key)) if header.suite == SUITE => {
                let (payload, files) = listing::split(&key, plaintext);
                Opened::Payload(Content { repeat_id, payload, files })
            }
            _ => Opened::Unopenable,
        }
    }
}

/// Checks a batch's new openings on several threads, if the device may use them. It changes nothing but the speed.
pub(crate) fn open_ahead<'a>(
    tx: &Transaction,
    directory: &Directory,
    parcels: impl Iterator<Item = &'a mut Parcel>,
) {
    if tx.config.open_threads < 2 {
        return;
    }
    let (opener, mut scopes) = (&tx.me.opener, BTreeMap::new());
    let is_new = |parcel: &&mut Parcel| {
        let header = parcel.envelope.header();
        scopes.insert(header.grant, header.scope()) != Some(header.scope()) && !opener.has_scope(header)
    };
    let jobs: Vec<_> = parcels
        .filter(is_new)
        .filter_map(|parcel| Some((directory.sender_key(parcel.envelope.header().grant)?, parcel)))
        .collect();
    if is_worth_threads(jobs.len(), tx.config.open_threads) {
        let verify =
            |(sender, parcel): &(_, &mut Parcel)| opener.verify(&parcel.envelope, sender).ok().map(Box::new);
        let results = map_on_threads(&jobs, tx.config.open_threads, verify);
        jobs.into_iter().zip(results).for_each(|((_, parcel), verified)| parcel.verified = verified);
    }
}
