//! The stored items that wait for the application: bundles, and notices in the place of those it will not get.

use postern_wire::{GrantId, Hash, Header, Place};

use super::tally::Count;
use crate::directory::{Directory, mission_of_order};
use crate::records::{self, InboxItem, Label};
use crate::transaction::Transaction;
use crate::{Delivery, Error, Event, Result, Skip, Skipped};

pub(super) fn notice(
    tx: &mut Transaction,
    directory: &Directory,
    (grant, place): (GrantId, Place),
    count: Count,
    reason: Skip,
    named: Option<&Header>,
) -> Result<()> {
    let ids = Vec::from_iter(named.map(Header::bundle));
    let mission = named.map(|header| mission_of(tx, header)).transpose()?.flatten();
    let from = directory.sender_of(grant).unwrap_or_default().to_owned();
    let Count { least: count, may_be_more: at_least } = count;
    let spot = Some(spot_of(grant, place));
    add_to_inbox(tx, |number| {
        InboxItem::Skipped(Skipped { number, from, count, reason, ids, at_least, spot, mission })
    })
}

pub(crate) fn spot_of(grant: GrantId, Place { run, seq, .. }: Place) -> [u8; 16] {
    Hash::of(&[&grant.0, &run.to_be_bytes(), &seq.to_be_bytes()]).first_half()
}

pub(super) fn mission_of(tx: &mut Transaction, header: &Header) -> Result<Option<String>> {
    header.mission.map_or(Ok(None), |tag| mission_of_order(tx, header.grant, tag, header.queued_after))
}

pub(super) fn add_to_inbox(tx: &mut Transaction, item: impl FnOnce(u64) -> InboxItem) -> Result<()> {
    tx.counters.inbox += 1;
    let number = tx.counters.inbox;
    tx.records.put(&records::inbox().number(number), &item(number))
}

pub(crate) fn add_outcome(tx: &mut Transaction, outcome: Delivery) -> Result<()> {
    add_to_inbox(tx, |number| InboxItem::Outcome(number, outcome))
}

pub(super) fn put_label(tx: &mut Transaction, number: u64, label: &Label) -> Result<()> {
    tx.records.put(&records::labels().number(number), label)
}

pub(super) enum Read {
    Items(Vec<InboxItem>),
    /// The first one cannot be read, and is to be [fetched again](super::lost).
    Lost(u64),
}

/// The first items in `first..=last`. One that cannot be read or had again comes as a notice, so that it stops no others.
pub(super) fn read(tx: &mut Transaction, first: u64, last: u64, bytes: usize) -> Result<Read> {
    let key = |number| records::inbox().number(number);
    match tx.records.within(&key(first), &key(last), bytes) {
        Err(Error::Damaged(_)) => {}
        items => return items.map(Read::Items),
    }
    let Some(number) = first_number(tx, first)?.filter(|number| *number <= last) else {
        return Ok(Read::Items(Vec::new()));
    };
    let cause = match tx.records.find(&key(number)) {
        Err(Error::Damaged(cause)) => cause,
        item => return Ok(Read::Items(Vec::from_iter(item?))),
    };
    // If this fails too, the damage is not the item's.
    tx.records.get(&records::counters())?;
    tracing::warn!(number, cause, "an item of the inbox cannot be read");
    if may_be_unsigned(tx, number)?.is_some() {
        return Ok(Read::Lost(number));
    }
    Ok(Read::Items(vec![damage_notice(number, find_label(tx, number)?)]))
}

pub(super) fn find_label(tx: &mut Transaction, number: u64) -> Result<Option<Label>> {
    match tx.records.find(&records::labels().number(number)) {
        Err(Error::Damaged(_)) => Ok(None),
        label => label,
    }
}

/// `None` if the item is signed for. Otherwise its label, if it has one.
pub(super) fn may_be_unsigned(tx: &mut Transaction, number: u64) -> Result<Option<Option<Label>>> {
    let label = find_label(tx, number)?;
    let is_unsigned = label.as_ref().map_or(tx.settings.failover, |label| label.unsigned.is_some());
    Ok(is_unsigned.then_some(label))
}

pub(crate) fn damage_notice(number: u64, label: Option<Label>) -> InboxItem {
    let (from, id) = label.map(|label| (label.from, label.id)).unzip();
    let (from, ids) = (from.unwrap_or_default(), Vec::from_iter(id));
    let (count, at_least) = (ids.len() as u64, ids.is_empty());
    InboxItem::Skipped(Skipped {
        number,
        from,
        count,
        reason: Skip::Damaged,
        ids,
        at_least,
        spot: None,
        mission: None,
    })
}

/// Of the first item from `least` on, whether or not it can be read.
pub(super) fn first_number(tx: &mut Transaction, mut least: u64) -> Result<Option<u64>> {
    let key = |number| records::inbox().number(number);
    match tx.records.between(&key(least), &records::inbox(), 1) {
        Err(Error::Damaged(_)) => {}
        items => return Ok(items?.first().map(InboxItem::number)),
    }
    let mut most = tx.counters.inbox;
    while least < most {
        let middle = least.midpoint(most);
        match tx.records.between(&key(least), &key(middle), 1) {
            Ok(items) if items.is_empty() => least = middle + 1,
            Ok(_) | Err(Error::Damaged(_)) => most = middle,
            Err(error) => return Err(error),
        }
    }
    Ok(Some(least))
}

pub(super) fn erase(tx: &mut Transaction, through: u64) -> Result<()> {
    tx.needs_scrub = true;
    tx.records.delete_between(&records::labels(), &records::labels().number(through))?;
    tx.records.delete_between(&records::inbox(), &records::inbox().number(through))
}

/// How far any process has shown the inbox.
pub(super) fn stored_shown(tx: &mut Transaction) -> Result<u64> {
    match tx.records.find(&records::shown()) {
        Err(Error::Damaged(_)) => Ok(0),
        shown => Ok(shown?.unwrap_or(0)),
    }
}

pub(crate) fn save_shown(tx: &mut Transaction, shown: u64) -> Result<()> {
    if stored_shown(tx)? < shown { tx.records.put(&records::shown(), &shown) } else { Ok(()) }
}

/// Items are numbered in a row, and confirmed from the first on.
pub(crate) fn unconfirmed(tx: &mut Transaction) -> Result<u64> {
    Ok(first_number(tx, 0)?.map_or(0, |first| (tx.counters.inbox + 1).saturating_sub(first)))
}

pub(super) fn is_inbox_empty(tx: &mut Transaction) -> Result<bool> {
    Ok(first_number(tx, 0)?.is_none())
}

impl InboxItem {
    pub(super) fn number(&self) -> u64 {
        match self {
            Self::Bundle(bundle) => bundle.number,
            Self::Skipped(skipped) => skipped.number,
            Self::Outcome(number, _) | Self::FileEnd(number, _) | Self::FileOutcome(number, _) => *number,
        }
    }
}

impl From<InboxItem> for Event {
    fn from(item: InboxItem) -> Self {
        match item {
            InboxItem::Bundle(bundle) => Self::Bundle(bundle),
            InboxItem::Skipped(skipped) => Self::Skipped(skipped),
            InboxItem::Outcome(_, outcome) => Self::Delivery(outcome),
            InboxItem::FileEnd(_, file) => Self::File(file),
            InboxItem::FileOutcome(_, outcome) => Self::FileDelivery(outcome),
        }
    }
}
