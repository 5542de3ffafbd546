//! Lets a standby send the very bundle that its primary may have sent.
//!
//! Every guard against a restored sender goes by when a bundle was queued, and for which grants: whether it is late,
//! whether it came before a revocation, whether it may have been given up. A standby has no record of that, and no copy
//! of a store knows whether it is the standby. So the application keeps the record, as a [`Ticket`], and every copy sends
//! from it. The bundle is then like one that a backup held without a position.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use postern_seal::{PayloadKey, RepeatId};
use postern_wire::limits::PAYLOAD_BYTES_MAX;
use postern_wire::{BundleId, GrantId, Hash, MissionTag, Time};
use serde::{Deserialize, Serialize};

use super::Outbox;
use super::bundles::sent;
use super::names::recipients;
use super::queue::{check_sender, store_bundle};
use super::repeats::time_left;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, SentBundle, Waiting};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Reason, Recipients, Result, Sent, State};

const PREFIX: &str = "ticket1";

/// All that makes a bundle the one it is, but for its payload. Its text is what the application records.
///
/// It names the recipients. Only the device that made it, or a copy, can send from it, and only that payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    id: BundleId,
    terms: Terms,
}

/// The payload's key depends on these, so the id proves that none has changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    salt: [u8; 16],
    queued_after: Time,
    queued_by: Time,
    /// The time of queueing that its headers sign.
    signed_at: Time,
    ends_at: Time,
    /// The same in UTC.
    expires_at: Time,
    mission: Option<MissionTag>,
    copies: Vec<Address>,
}

/// As in [`Waiting`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Address {
    name: String,
    meant_for: Option<GrantId>,
    known_dead: Option<GrantId>,
}

impl Ticket {
    pub fn id(&self) -> BundleId {
        self.id
    }

    pub fn expires_at(&self) -> Time {
        self.terms.expires_at
    }

    pub fn recipients(&self) -> impl Iterator<Item = &str> {
        self.terms.copies.iter().map(|copy| copy.name.as_str())
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(records::encode(self)))
    }
}

impl FromStr for Ticket {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = text.trim().strip_prefix(PREFIX).and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        let ticket = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        ticket.ok_or(Error::BadInput("this is not a whole ticket"))
    }
}

impl Terms {
    /// The repeat id tells a recipient that the bundle may come out of its turn.
    fn seal(&self, tx: &Transaction, payload: &[u8]) -> Result<(PayloadKey, Bytes)> {
        if !tx.settings.failover {
            return Err(Error::BadInput("tickets are for a device that has failover on"));
        } else if payload.len() + size_of::<RepeatId>() > PAYLOAD_BYTES_MAX {
            return Err(Error::Limit(Reason::PayloadTooLarge));
        }
        let secret = tx.me.order_secret(&records::encode(self));
        let id = Hash::of(&[b"postern/1/repeat-id\0", &secret.0, payload]).first_half();
        Ok(PayloadKey::seal_with_id(id, payload, &secret.0))
    }
}

impl Outbox {
    pub(crate) fn prepare(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        to: Recipients,
        payload: &[u8],
        deadline: Time,
    ) -> Result<Ticket> {
        check_sender(directory)?;
        let (mission, to) = match to {
            Recipients::Names(names) => (None, names.to_vec()),
            Recipients::Mission(name) => {
                self.audience_of(tx, directory, name).map(|it| (Some(it.0), it.1))?
            }
        };
        Outgoing { to: &to, payload, valid_for: time_left(tx, deadline)?, idempotency_key: None }.check()?;
        let address = |name: &str| {
            let meant_for = self.live_grant_to(directory, name);
            let known_dead = self.grant_to(directory, name).filter(|_| meant_for.is_none());
            Address { name: name.into(), meant_for, known_dead }
        };
        let queued_by = tx.clock.latest(tx.now);
        // Each process has its own reading of the time, so the store keeps them from going back.
        let earlier =
            [records::last_signed_time(), records::last_prepared()].map(|key| tx.records.find(&key));
        let earlier = earlier.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let signed_at = earlier.filter(|at| *at <= queued_by).fold(tx.clock.counted(tx.now), Time::max);
        tx.records.put(&records::last_prepared(), &signed_at)?;
        let terms = Terms {
            salt: tx.entropy.bytes(),
            queued_after: tx.clock.passed(tx.now),
            queued_by,
            signed_at,
            ends_at: deadline + tx.clock.utc_offset(),
            expires_at: deadline,
            mission,
            copies: recipients(directory, &to).into_iter().map(address).collect(),
        };
        let (_, body) = terms.seal(tx, payload)?;
        Ok(Ticket { id: BundleId(Hash::of(&[&body]).first_half()), terms })
    }

    pub(crate) fn queue_prepared(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        Ticket { id, terms }: &Ticket,
        payload: &[u8],
    ) -> Result<Sent> {
        check_sender(directory)?;
        let (key, body) = terms.seal(tx, payload)?;
        let count = terms.copies.len() as u16;
        let sent_bundle = SentBundle {
            queued_after: terms.queued_after,
            queued_by: terms.queued_by,
            idempotency: Some(tx.me.blind(&format!("ticket\0{id}"))),
            ..SentBundle::new(tx.counters.sent + 1, terms.ends_at, &key, &body, count)
        };
        if sent_bundle.summary().id != *id {
            return Err(Error::BadInput("the ticket was made for another payload, or by another device"));
        } else if let Some(earlier) = sent(tx, *id)? {
            return Ok(earlier);
        }
        time_left(tx, terms.ends_at.before(tx.clock.utc_offset()))?;
        store_bundle(tx, &sent_bundle, &body)?;
        tx.records.put(&records::ticketed().id(&id.0), &())?;
        tx.records.put(&records::counted_times().id(&id.0), &terms.signed_at)?;
        let (last_signed, last_prepared) =
            (tx.records.find(&records::last_signed_time())?, tx.records.find(&records::last_prepared())?);
        let last_signed = last_signed.filter(|at| *at <= tx.clock.latest(tx.now));
        if !(last_signed..=last_prepared).contains(&Some(terms.signed_at)) {
            tx.records.put(&records::out_of_turn().id(&id.0), &())?;
        }
        tx.records
            .put(&records::last_signed_time(), &last_signed.unwrap_or_default().max(terms.signed_at))?;
        if let Some(mission) = terms.mission {
            tx.records.put(&records::order_missions().id(&id.0), &mission)?;
        }
        // This directory may be older than the ticket's, and take a member for one who has left.
        let is_known = |grant: &GrantId| directory.find_edge(*grant).is_some();
        if terms.mission.is_some() || !terms.copies.iter().flat_map(|it| &it.meant_for).all(is_known) {
            self.await_directory(tx, sent_bundle.summary())?;
        }
        for (index, Address { name, meant_for, known_dead }) in (0..).zip(terms.copies.iter().cloned()) {
            let (copy, known_dead) = (CopyId { bundle: *id, index }, known_dead.filter(is_known));
            tx.records.put(&copy.key(), &Addressee { name: name.clone(), state: State::Queued })?;
            let waiting = Waiting { copy, name, meant_for, known_dead, was_submitted: false, recalled: None };
            self.unplaced.wait(tx, &sent_bundle, waiting)?;
        }
        terms.copies.iter().for_each(|copy| self.unplaced.look_at(&copy.name));
        self.place_waiting(tx, directory)?;
        Ok(sent_bundle.summary())
    }
}

pub(super) fn is_ticketed(tx: &mut Transaction, bundle: BundleId) -> Result<bool> {
    Ok(tx.records.find(&records::ticketed().id(&bundle.0))?.is_some())
}
