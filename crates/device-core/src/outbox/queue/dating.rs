//! When a bundle was queued, when it expires, and what its headers say of that.
//!
//! A bundle is dated when it is queued, by counting on from the last contact, or else once a relay has told the time. No
//! new position leaves before the link's Welcome has borne that count out, so what it has dated wrongly can be signed again.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BundleId, CLOSE_SPAN, Envelope, GrantId, Header, Time, TimeBounds, unsure_time};

use crate::clock::{Correction, DOUBT_MAX};
use crate::outbox::bundles::{save, sent_bundle};
use crate::outbox::edges::entries;
use crate::outbox::{Sender, copies};
use crate::records::{self, Basis, Dates, Entry, Floor, LATE_BY, SentBundle};
use crate::transaction::Transaction;
use crate::{Error, Result};

/// With only such a part of its validity left, a bundle would hardly find its recipient.
const USELESS_REST_DIVISOR: u32 = 16;

/// The validity that ends at the deadline in UTC, for a bundle that is queued in this transaction.
pub(crate) fn time_left(tx: &Transaction, deadline: Time) -> Result<Duration> {
    match from_utc(tx, deadline)? - tx.clock.counted(tx.now) {
        Duration::ZERO => Err(Error::PAST_DEADLINE),
        left => Ok(left),
    }
}

fn from_utc(tx: &Transaction, deadline: Time) -> Result<Time> {
    if tx.clock.can_date() { Ok(deadline + tx.clock.utc_offset()) } else { Err(Error::TimeUnknown) }
}

/// For a bundle that is queued now.
pub(super) fn date(tx: &mut Transaction, valid_for: Duration, basis: Basis) -> Result<Dates> {
    let (queued_after, queued_by) = (tx.clock.passed(tx.now), tx.clock.latest(tx.now));
    let (expires_at, mut signed_at) =
        (tx.clock.counted(tx.now) + valid_for, tx.clock.counted(tx.now).max(queued_after));
    let mut dates = Dates {
        queued_after,
        queued_by,
        era: Some(tx.clock.era()),
        signed_at,
        expires_at,
        other_expiry: None,
        basis,
        is_repeat: false,
    };
    // A deadline needs no count.
    if !tx.clock.can_date() || tx.clock.may_lag() && dates.basis == Basis::Validity {
        (dates.signed_at, dates.basis) = (queued_after, Basis::Undated(tx.clock.moment(tx.now), valid_for));
    }
    if takes_turns(tx) {
        // Each process has its own reading of the time, so the store keeps them from going back. One that has not come
        // yet is from a count that has proved to be ahead.
        let last = tx.records.find(&records::last_signed_time())?.filter(|last| *last <= queued_by);
        signed_at = signed_at.max(last.unwrap_or_default());
        tx.records.put(&records::last_signed_time(), &signed_at)?;
        dates.signed_at = signed_at;
    }
    Ok(dates)
}

/// A server's bundles must sign times that its tickets can be compared with, so both go by one count.
fn takes_turns(tx: &Transaction) -> bool {
    tx.settings.failover && tx.clock.can_date()
}

/// For dates that [`date`] has just given.
pub(super) fn turn_of(tx: &Transaction, dates: &Dates) -> Option<Time> {
    (takes_turns(tx) && matches!(dates.basis, Basis::Undated(..))).then_some(dates.signed_at)
}

/// A waiting bundle with its true dates, unless they are still unknown.
pub(crate) fn dated(tx: &mut Transaction, bundle: BundleId) -> Result<Option<SentBundle>> {
    let (mut sent, latest) = (sent_bundle(tx, bundle)?, tx.clock.latest(tx.now));
    let dates = &mut sent.dates;
    match &dates.basis {
        Basis::Undated(..) if !tx.clock.can_date() || may_be_too_old(tx, dates) => return Ok(None),
        Basis::Undated(moment, _) if tx.clock.awaits_prompt_answer(moment) => return Ok(None),
        Basis::Undated(moment, valid_for) => {
            let (TimeBounds { early, late }, likeliest) = tx.clock.date(tx.now, moment);
            // Another process may be a restored backup's, whose original has signed an earlier time.
            let signed_at = if tx.clock.is_from_this_process(moment) { likeliest.max(early) } else { early };
            sent.turn.take_if(|turn| *turn > late);
            let (early, signed_at) = sent.turn.map_or((early, signed_at), |turn| (early.min(turn), turn));
            sent.least_expiry = Some(unsure_time(moment.floor + *valid_for));
            let is_unsure = tx.clock.may_lag()
                || !tx.clock.has_run_since(tx.now, moment) && late - likeliest > CLOSE_SPAN;
            let [early, signed_at, expires_at] = [early, signed_at, likeliest + *valid_for]
                .map(|it| if is_unsure { unsure_time(it) } else { it });
            (dates.expires_at, dates.other_expiry) = (expires_at, Some(late + *valid_for));
            (dates.queued_after, dates.queued_by, dates.signed_at, dates.basis) =
                (early, late, signed_at, Basis::Validity);
            dates.era = dates.era.filter(|era| *era == tx.clock.era());
        }
        // No checkpoint would ever follow it.
        _ if tx.clock.is_anchored() && dates.queued_by > latest => dates.queued_by = latest,
        _ => return Ok(Some(sent)),
    }
    save(tx, &sent).map(|()| Some(sent))
}

/// For a bundle that was queued undated: no copy of this device has signed an earlier time. Each dates it by a reading of
/// its own, which is no wider than [`DOUBT_MAX`].
pub(crate) fn earliest_date(tx: &Transaction, sent: &SentBundle) -> Option<Time> {
    let Floor::At(floor, era) = sent.floor? else { return None };
    (sent.least_expiry.is_some() && era == tx.clock.era()).then(|| unsure_time(floor.before(DOUBT_MAX)))
}

/// Whether an undated bundle is to be [set aside](crate::outbox::set_aside).
pub(crate) fn may_be_too_old(tx: &Transaction, dates: &Dates) -> bool {
    let Basis::Undated(moment, valid_for) = &dates.basis else { return false };
    let greatest_age = || tx.clock.latest(tx.now) - tx.clock.date(tx.now, moment).1;
    tx.config.is_never_restored
        && tx.clock.can_date()
        && greatest_age() >= *valid_for - *valid_for / USELESS_REST_DIVISOR
}

/// Whether it has expired by a date that is only the earliest that it can have. It cannot go, and may well be valid.
pub(crate) fn is_too_old(s: &Sender, sent: &SentBundle) -> bool {
    sent.least_expiry.is_some() && sent.dates.is_unsure() && sent.dates.expires_at <= s.passed()
}

/// Whether another copy of this device can have found it [so](is_too_old), and have told its application.
pub(crate) fn may_have_been_too_old(tx: &Transaction, sent: &SentBundle) -> bool {
    !tx.config.is_never_restored && sent.least_expiry.is_some_and(|at| at <= tx.clock.latest(tx.now))
}

/// The time for the edge's next header. A ticket that follows a newer bundle gets one by which the recipient marks it late.
pub(crate) fn sign_in_turn(
    tx: &mut Transaction,
    SentBundle { dates, turn, .. }: &SentBundle,
    grant: GrantId,
) -> Result<TimeBounds> {
    if !tx.settings.failover {
        return Ok(dates.signed());
    }
    let key = records::newest_signed().id(&grant.0);
    let (newest, vague_until) = tx.records.find(&key)?.unwrap_or_default();
    if dates.basis == Basis::Ticket && dates.signed_at < newest && newest <= tx.clock.latest(tx.now) {
        return Ok(TimeBounds { early: dates.signed_at.min(newest.before(LATE_BY)), late: Time(u64::MAX) });
    }
    let is_vague = dates.may_differ() && dates.signed_at == dates.queued_after;
    let may_be_as_late_as = turn.or(is_vague.then_some(dates.queued_by)).unwrap_or_default();
    tx.records.put(&key, &(dates.signed_at, vague_until.max(may_be_as_late_as)))?;
    Ok(dates.signed())
}

/// Whether a ticket may be older than a bundle before it that was queued without the time. That one has signed the
/// earliest that it can have been, so only the sender can tell that the ticket is late.
pub(crate) fn may_come_unmarked(
    tx: &mut Transaction,
    SentBundle { dates, .. }: &SentBundle,
    grant: GrantId,
) -> Result<bool> {
    let mut span = || tx.records.find(&records::newest_signed().id(&grant.0));
    Ok(dates.basis == Basis::Ticket
        && span()?.is_some_and(|(from, until)| (from..until).contains(&dates.signed_at)))
}

/// The network's time turns out to have been set since the device last heard it.
pub(crate) fn follow_correction(s: &mut Sender, correction: Correction) -> Result<()> {
    let (mut edges, mut unsent) = (Vec::new(), BTreeMap::<BundleId, u32>::new());
    for grant in s.edges.unaccepted().clone() {
        let entries = never_submitted(s, grant)?;
        entries.iter().for_each(|entry| *unsent.entry(entry.copy.bundle).or_default() += 1);
        edges.push((grant, entries));
    }
    for row in s.tx.records.all(&records::lines())? {
        let was_submitted = copies::get(s, row.copy)?.waiting_mut().is_some_and(|it| it.was_submitted);
        *unsent.entry(row.copy.bundle).or_default() += u32::from(!was_submitted);
    }
    for (bundle, count) in unsent.clone() {
        // A bundle has one expiry, which stays if a relay may hold one of its copies.
        let mut sent = sent_bundle(s.tx, bundle)?;
        let can_move = count >= sent.unsettled;
        if can_move && correction.is_new_era {
            allow_for_earlier_dates(s.tx, &mut sent)?;
        }
        if can_move && date_anew(s.tx, &mut sent.dates, correction) {
            if let Some(Floor::At(floor, _)) = &mut sent.floor {
                *floor = sent.dates.queued_after.min(*floor);
            }
            save(s.tx, &sent)?;
            s.edges.expect_expiry(s.tx, sent.dates.expires_at)?;
        } else {
            unsent.remove(&bundle);
        }
    }
    for (grant, entries) in edges {
        let Some(first) = entries.iter().find(|entry| unsent.contains_key(&entry.copy.bundle)) else {
            continue;
        };
        let mut horizon = Time(0);
        s.edges.move_and_amend(s.tx, s.directory, (grant, first.seq), |old, dates| {
            let header = Header { expires_at: dates.expires_at, horizon: old.horizon.max(horizon), ..old };
            horizon = header.horizon.max(dates.latest_expiry());
            match dates.basis {
                Basis::Ticket if old.is_called_late() => header.called_late(),
                Basis::Ticket => header,
                _ => header.queued_within(dates.signed()),
            }
        })?;
    }
    s.lines.look_at_all();
    Ok(())
}

/// This store may be a backup. If its original connected while the network's time was behind the count, it has moved the
/// bundle's dates back, and nothing shows by how much.
fn allow_for_earlier_dates(tx: &mut Transaction, sent: &mut SentBundle) -> Result<()> {
    if sent.number > tx.sent_before_start || !matches!(sent.dates.basis, Basis::Validity | Basis::Deadline) {
        return Ok(());
    }
    sent.dates.other_expiry = Some(sent.dates.latest_expiry());
    save(tx, sent)
}

/// Those that can be signed again. An envelope of an earlier version goes as its release would have sent it.
fn never_submitted(s: &mut Sender, grant: GrantId) -> Result<Vec<Entry>> {
    let sending = s.edges.get(grant);
    let mut entries = entries(s.tx, grant, sending.submitted.max(sending.accepted) + 1..=u64::MAX)?;
    let has_key =
        s.directory.find_peer(s.directory.edge(grant).recipient).is_some_and(|it| it.keys.is_some());
    let is_whole =
        |entry: &Entry| Envelope::parse(entry.envelope.clone()).is_ok_and(|it| it.wrapped_key().is_some());
    entries.retain(|entry| has_key && entry.lineage.is_some() && is_whole(entry));
    Ok(entries)
}

/// Returns whether anything has changed.
fn date_anew(
    tx: &Transaction,
    dates: &mut Dates,
    Correction { stepped, missed, offsets, .. }: Correction,
) -> bool {
    let (old, latest_expiry) = ((dates.queued_by, dates.expires_at), dates.latest_expiry());
    // It was not queued in the future. The count runs ahead of a time that has lost an outage, or after a reboot.
    let is_ahead = dates.signed_at > tx.clock.latest(tx.now);
    let back = if is_ahead { dates.signed_at - tx.clock.counted(tx.now) } else { Duration::ZERO };
    dates.expires_at = match dates.basis {
        Basis::Undated(..) | Basis::Ticket => return false,
        Basis::Deadline => (dates.expires_at + offsets[1]).before(offsets[0]),
        Basis::Validity => (dates.expires_at + stepped).before(back),
    };
    // When it was queued does not follow a step: a later time could take it past a revocation. But after a pause it may
    // have been queued that much later. Its header then claims no close time, and so does not go ahead of what the
    // machine has sent meanwhile.
    dates.queued_by = dates.queued_by.max((dates.queued_by + missed).min(tx.clock.latest(tx.now)));
    for time in [&mut dates.queued_after, &mut dates.queued_by, &mut dates.signed_at] {
        *time = time.before(back);
    }
    let hidden = dates.queued_by - old.0;
    if is_ahead || dates.expires_at != old.1 || !hidden.is_zero() {
        // A copy of this device may have sent it as it was.
        dates.other_expiry = Some(latest_expiry);
    }
    if !hidden.is_zero() {
        // Its times are now only the earliest that it can have, and its recipient must be told so.
        if dates.basis == Basis::Validity {
            dates.other_expiry = Some(latest_expiry.max(dates.expires_at + hidden));
        }
        [dates.signed_at, dates.expires_at] = [dates.signed_at, dates.expires_at].map(unsure_time);
        dates.queued_after = dates.queued_after.min(dates.signed_at);
    }
    (dates.queued_by, dates.expires_at) != old
}
