//! Fetches bundles again that the store has lost before they were signed for, as can happen with failover on.
//!
//! One record for each such bundle, kept until the application has confirmed it, decides everything:
//!
//! - No receipt goes out on its edge from its position on, since that would free the relays' copies.
//! - A request for mail names all that is stored but for it and its descendants, so each link begins with what is missing.
//! - The inbox waits at its number, so the application meets it under no other.
//!
//! A hold on its edge can last for days. If other items wait behind a number that was never shown, a notice takes that
//! number, and the bundle comes late. One that was shown may have been handled, so the inbox waits even then.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use bytes::Bytes;
use postern_wire::{GrantId, Header, Place};

use super::Inbox;
use super::items::{add_to_inbox, damage_notice, may_be_unsigned, put_label, stored_shown};
use super::lateness::Late;
use super::order::bundle_item;
use crate::directory::Directory;
use crate::records::{self, InboxItem, Label, Lost, Recovery};
use crate::transaction::Transaction;
use crate::{Error, Result};

impl Inbox {
    pub(crate) fn load_lost(&mut self, lost: Vec<Lost>) {
        self.lost = lost.into_iter().map(|it| (it.number, it)).collect();
    }

    pub(crate) fn has_lost(&self) -> bool {
        self.missing().next().is_some()
    }

    fn missing(&self) -> impl Iterator<Item = &Lost> {
        self.lost.values().filter(|it| it.recovery != Recovery::Back)
    }

    pub(super) fn awaited(&self) -> impl Iterator<Item = u64> {
        self.lost.values().filter(|it| it.recovery == Recovery::Awaited).map(|it| it.number)
    }

    /// The item at which the inbox waits.
    pub(super) fn first_awaited(&self) -> Option<u64> {
        self.awaited().next()
    }

    /// Whether an item that can be read waits behind one that cannot.
    pub(crate) fn holds_items_up(&self, tx: &Transaction) -> bool {
        self.first_awaited().is_some_and(|first| first + self.awaited().count() as u64 <= tx.counters.inbox)
    }

    /// By edge, the sequence number from which on nothing may be signed for.
    pub(super) fn receipt_limits(&self, tx: &Transaction) -> BTreeMap<GrantId, u64> {
        least(self.unsignable(tx, ..))
    }

    pub(super) fn receipt_limit(&self, tx: &Transaction, grant: GrantId) -> Option<u64> {
        self.unsignable(tx, grant..=grant).filter(|(edge, _)| *edge == grant).map(|(_, seq)| seq).min()
    }

    fn unsignable(
        &self,
        tx: &Transaction,
        edges: impl RangeBounds<GrantId>,
    ) -> impl Iterator<Item = (GrantId, u64)> {
        let lost = self.lost.values().filter_map(Lost::header).map(|it| (it.grant, it.place.seq));
        lost.chain(self.files.unsignable(tx, edges))
    }

    /// By edge and run, the first sequence number that is to come again.
    pub(super) fn first_missing(&self) -> BTreeMap<(GrantId, u64), u64> {
        least(self.missing().filter_map(Lost::header).map(|it| ((it.grant, it.place.run), it.place.seq)))
    }

    pub(super) fn misses(&self, grant: GrantId, place: Place) -> bool {
        self.missing().filter_map(Lost::header).any(|it| (it.grant, it.place) == (grant, place))
    }

    /// Looks at all items from `first` on, so that one link fetches all that a side file has taken with it.
    pub(crate) fn note_lost(&mut self, tx: &mut Transaction, first: u64) -> Result<()> {
        for number in first..=tx.counters.inbox {
            match tx.records.find(&records::inbox().number(number)) {
                Err(Error::Damaged(_)) => {}
                item => {
                    item?;
                    continue;
                }
            }
            if let Some(label) = may_be_unsigned(tx, number)? {
                self.keep_lost(tx, Lost { number, label, recovery: Recovery::Awaited })?;
            }
        }
        Ok(())
    }

    /// The number of the lost item that this header is of.
    pub(super) fn find_lost(&self, header: &Header) -> Option<u64> {
        let is_same = |it: Header| it.grant == header.grant && it.bundle() == header.bundle();
        self.missing().find(|it| it.header().is_some_and(is_same)).map(|it| it.number)
    }

    pub(super) fn regain(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        mut number: u64,
        header: &Header,
        payload: Bytes,
    ) -> Result<()> {
        let Some(Lost { label: Some(mut label), recovery, .. }) = self.take_lost(tx, number)? else {
            return Ok(());
        };
        label.late |= recovery == Recovery::Passed;
        let late = match label.late {
            true => Late::Yes,
            // The label does not keep that mark.
            false if header.may_outlast_expiry() && self.has_branched(header.grant) => Late::Maybe,
            false => Late::No,
        };
        let mut files = super::ReceivedFiles::all(tx)?;
        files.retain(|file| (file.bundle, &file.from) == (label.id, &label.from));
        let bundle = bundle_item(tx, directory, header, (payload, files), late)?;
        if recovery == Recovery::Passed {
            add_to_inbox(tx, bundle)?;
            number = tx.counters.inbox;
        } else {
            replace(tx, bundle(number))?;
        }
        put_label(tx, number, &label)?;
        self.keep_lost(tx, Lost { number, label: Some(label), recovery: Recovery::Back })
    }

    /// For when relays have sent all that they will, but for what waits on the `held` edges.
    /// Returns whether a new link has to fetch something.
    pub(crate) fn stop_waiting(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        held: &[GrantId],
    ) -> Result<bool> {
        let may_pass = self.holds_items_up(tx).then(|| stored_shown(tx)).transpose()?;
        let mut is_next = true;
        for lost in Vec::from_iter(self.missing().cloned()) {
            let Some(header) = lost.header() else { continue };
            let may_come = held.contains(&header.grant)
                && !directory.edge(header.grant).revoked
                && !tx.clock.has_expired(tx.now, header.expires_at);
            if !may_come {
                self.give_up_lost(tx, lost.number)?;
            } else if lost.recovery == Recovery::Awaited {
                is_next &= may_pass.is_some_and(|shown| shown < lost.number);
                if is_next {
                    replace(tx, damage_notice(lost.number, lost.label.clone()))?;
                    self.keep_lost(tx, Lost { recovery: Recovery::Passed, ..lost })?;
                }
            }
        }
        Ok(held.is_empty() && self.name_lost(tx, directory)?)
    }

    /// The receipt then does not call it delivered.
    pub(super) fn give_up_lost(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        let Some(lost) = self.take_lost(tx, number)? else { return Ok(()) };
        lost.header().map_or(Ok(()), |header| self.disown(tx, &header))?;
        if lost.recovery == Recovery::Passed {
            Ok(())
        } else {
            replace(tx, damage_notice(number, lost.label))
        }
    }

    /// The application has had these items, before they were lost or since.
    pub(super) fn forget_lost(&mut self, tx: &mut Transaction, through: u64) -> Result<()> {
        let had = self.lost.range(..=through).filter(|(_, it)| it.recovery != Recovery::Passed);
        for number in Vec::from_iter(had.map(|(number, _)| *number)) {
            self.take_lost(tx, number)?;
        }
        Ok(())
    }

    pub(super) fn keep_lost(&mut self, tx: &mut Transaction, lost: Lost) -> Result<()> {
        tx.records.put(&records::lost_items().number(lost.number), &lost)?;
        self.lost.insert(lost.number, lost);
        Ok(())
    }

    fn take_lost(&mut self, tx: &mut Transaction, number: u64) -> Result<Option<Lost>> {
        tx.records.delete(&records::lost_items().number(number))?;
        let lost = self.lost.remove(&number);
        if lost.as_ref().is_some_and(|it| it.label.is_none()) && !self.lacks_names() {
            tx.records.delete(&records::roll_call())?;
        }
        Ok(lost)
    }
}

impl Lost {
    fn header(&self) -> Option<Header> {
        self.label.as_ref()?.unsigned
    }
}

impl Label {
    pub(super) fn of(directory: &Directory, header: &Header, late: bool, is_unsigned: bool) -> Self {
        let from = directory.sender_of(header.grant).unwrap_or_default().to_owned();
        Self { from, id: header.bundle(), late, unsigned: is_unsigned.then_some(*header) }
    }
}

fn least<K: Ord>(numbers: impl Iterator<Item = (K, u64)>) -> BTreeMap<K, u64> {
    let mut least = BTreeMap::new();
    for (key, number) in numbers {
        least.entry(key).and_modify(|it| *it = number.min(*it)).or_insert(number);
    }
    least
}

fn replace(tx: &mut Transaction, item: InboxItem) -> Result<()> {
    tx.needs_scrub = true;
    tx.records.put(&records::inbox().number(item.number()), &item)
}
