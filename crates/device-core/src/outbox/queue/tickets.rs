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

use super::{check, dating, recipients, store, time_left};
use crate::outbox::bundles::save;
use crate::outbox::placing::await_step;
use crate::outbox::{Sender, copies, place_waiting, sent};
use crate::records::{self, Basis, CopyId, Dates, Era, Joiners, SentBundle, SentCopy, Stage, Waiting};
use crate::transaction::Transaction;
use crate::{Error, Reason, Recipients, Result, Sent, State};

const PREFIX: &str = "ticket1";
const OPEN_PREFIX: &str = "ticket2";
const NEEDS_FAILOVER: Error = Error::BadInput("tickets are for a device that has failover on");

/// All that makes a bundle the one it is, but for its payload. Its text is what the application records.
///
/// It names the recipients. Only the device that made it, or a copy, can send from it, and only that payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    id: BundleId,
    terms: Terms,
    is_urgent: bool,
    /// Its recipients are a stale relay's, so whoever sends it adds the members that a fresh one knows.
    #[serde(skip)]
    is_open: bool,
}

/// The payload's key depends on these, so the id proves that none has changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    salt: [u8; 16],
    queued_after: Time,
    queued_by: Time,
    era: Option<Era>,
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

    /// As [`Draft::urgent`](crate::Draft::urgent). Set it before the ticket is recorded.
    pub fn with_urgency(self, is_urgent: bool) -> Self {
        Self { is_urgent, ..self }
    }

    /// Whether it may go to more than its [recipients](Self::recipients), since it was made while the authority was out.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn recipients(&self) -> impl Iterator<Item = &str> {
        self.terms.copies.iter().map(|copy| copy.name.as_str())
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = if self.is_open { OPEN_PREFIX } else { PREFIX };
        write!(f, "{prefix}{}", URL_SAFE_NO_PAD.encode(records::encode(self)))
    }
}

impl FromStr for Ticket {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let open = text.trim().strip_prefix(OPEN_PREFIX);
        let bytes =
            open.or(text.trim().strip_prefix(PREFIX)).and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        let ticket = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        Ok(Self { is_open: open.is_some(), ..ticket.ok_or(Error::BadInput("this is not a whole ticket"))? })
    }
}

impl Terms {
    /// The repeat id tells a recipient that the bundle may come out of its turn.
    fn seal(&self, tx: &Transaction, payload: &[u8]) -> Result<(BundleId, PayloadKey, Bytes)> {
        if payload.len() + size_of::<RepeatId>() > PAYLOAD_BYTES_MAX {
            return Err(Error::Limit(Reason::PayloadTooLarge));
        }
        let secret = tx.me.order_secret(&records::encode(self));
        let id = Hash::of(&[b"postern/1/repeat-id\0", &secret.0, payload]).first_half();
        let (key, body) = PayloadKey::seal_with_id(id, payload, &secret.0);
        Ok((BundleId(Hash::of(&[&body]).first_half()), key, body))
    }
}

pub(crate) fn prepare(s: &mut Sender, to: Recipients, payload: &[u8], deadline: Time) -> Result<Ticket> {
    if !s.tx.settings.failover {
        return Err(NEEDS_FAILOVER);
    } else if matches!(to, Recipients::Members(..)) {
        return Err(super::NO_REPEATS_FOR_SOME);
    }
    let valid_for = time_left(s.tx, deadline)?;
    check(s, to, payload, valid_for)?;
    let (mission, names) = recipients(s, to)?;
    let Dates { queued_after, queued_by, era, signed_at, expires_at: ends_at, .. } =
        dating::date(s.tx, valid_for, Basis::Ticket)?;
    let copies = names.into_iter().map(|name| {
        let Waiting { meant_for, known_dead, .. } = s.edges.address(s.directory, &name);
        Address { name: name.into(), meant_for, known_dead }
    });
    let (copies, salt) = (copies.collect(), s.tx.entropy.bytes());
    let terms = Terms {
        salt,
        queued_after,
        queued_by,
        era,
        signed_at,
        ends_at,
        expires_at: deadline,
        mission,
        copies,
    };
    let is_open = mission.is_some() && s.lines.has_stale_members;
    let id = terms.seal(s.tx, payload)?.0;
    let passed = s.passed();
    s.tx.records.delete_between(&records::own_tickets(), &records::own_tickets().number(passed.0))?;
    s.tx.records.put(&own_ticket(id, ends_at), &())?;
    Ok(Ticket { id, terms, is_urgent: false, is_open })
}

fn own_ticket(id: BundleId, ends_at: Time) -> records::Key<()> {
    records::own_tickets().number(ends_at.0).id(&id.0)
}

pub(crate) fn queue_prepared(
    s: &mut Sender,
    Ticket { id, terms, is_urgent, is_open }: &Ticket,
    payload: &[u8],
) -> Result<Sent> {
    let (sealed_as, key, body) = terms.seal(s.tx, payload)?;
    if let Some(earlier) = sent(s.tx, *id)?.filter(|_| sealed_as == *id) {
        return Ok(earlier);
    } else if !s.tx.settings.failover {
        return Err(NEEDS_FAILOVER);
    } else if sealed_as != *id {
        return Err(Error::BadInput("the ticket was made for another payload, or by another device"));
    } else if s.directory.is_revoked() {
        return Err(Error::Revoked);
    }
    let Terms { queued_after, queued_by, era, signed_at, ends_at: expires_at, mission, .. } = *terms;
    let has_expired = match time_left(s.tx, expires_at.before(s.tx.clock.utc_offset())) {
        Err(error) if error != Error::PAST_DEADLINE => return Err(error),
        left => left.is_err(),
    };
    let is_repeat = s.tx.records.find(&own_ticket(*id, expires_at))?.is_none();
    s.tx.records.delete(&own_ticket(*id, expires_at))?;
    if s.tx.records.find(&records::last_signed_time())? < Some(signed_at) {
        s.tx.records.put(&records::last_signed_time(), &signed_at)?;
    }
    let dates = Dates {
        queued_after,
        queued_by,
        era,
        signed_at,
        expires_at,
        other_expiry: None,
        basis: Basis::Ticket,
        is_repeat,
    };
    let mut sent = store(s, (&key, &body), dates, (mission, terms.copies.len()), None, *is_urgent)?;
    if has_expired {
        return end_unsent(s, &sent, &terms.copies).map(|()| sent.summary());
    } else if *is_open {
        sent.joiners = Joiners::Welcome;
        save(s.tx, &sent)?;
    }
    // This directory may be older than the ticket's, and take a member for one who has left.
    let is_known = |grant: &GrantId| s.directory.find_edge(*grant).is_some();
    if mission.is_some() || !terms.copies.iter().flat_map(|it| &it.meant_for).all(is_known) {
        s.lines.await_directory(s.tx, &sent)?;
    }
    for (index, &Address { ref name, meant_for, known_dead }) in (0..).zip(&terms.copies) {
        let waiting = Waiting { meant_for, known_dead: known_dead.filter(is_known), ..Waiting::default() };
        copies::add(
            s,
            &sent,
            CopyId { bundle: *id, index },
            &SentCopy::new(name, State::Queued, Stage::Waiting(waiting)),
        )?;
        if !await_step(s, &sent, name) {
            s.lines.look_at_copy(name, sent.number);
        }
    }
    place_waiting(s).map(|()| sent.summary())
}

/// For a ticket that comes after its deadline. Another copy of the device may have delivered it, so it is *unknown*.
/// Not even its header goes, which could bring a recipient who has read it a notice that it has expired.
fn end_unsent(s: &mut Sender, sent: &SentBundle, addresses: &[Address]) -> Result<()> {
    for (index, Address { name, .. }) in (0..).zip(addresses) {
        let id = CopyId { bundle: sent.id(), index };
        copies::add(s, sent, id, &SentCopy::new(name, State::Queued, Stage::GivingUp(State::Unknown)))?;
        copies::settle(s, id, |_| State::Unknown)?;
    }
    Ok(())
}
