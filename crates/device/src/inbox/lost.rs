//! Fetches bundles again that the store has lost before they were signed for, as can happen with failover on.
//!
//! A notice in the place of one would be confirmed, and the receipt would free a whole copy. So the inbox waits there, and
//! a new link brings the bundle as a duplicate. Only if relays no longer give it out does it become a notice.
//!
//! A hold on its edge can last for days, and other senders must not wait for that. The notice then comes at once, nothing
//! is signed for on that edge, and the bundle comes late if the hold ends in time.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_wire::{GrantId, Header};

use super::Inbox;
use super::acknowledge::{drop_held, held_under};
use super::items::{add_to_inbox, damage_notice, label_to_fetch};
use super::order::bundle_item;
use crate::directory::Directory;
use crate::records::{self, InboxItem, Lost};
use crate::transaction::Transaction;
use crate::{Error, Result};

impl Inbox {
    pub(crate) fn load_lost(&mut self, lost: Vec<Lost>) {
        self.lost = lost.into_iter().map(|it| (it.number, it)).collect();
    }

    pub(crate) fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The item at which the inbox waits.
    pub(super) fn first_awaited(&self) -> Option<u64> {
        self.lost.values().find(|it| it.held_on.is_none()).map(|it| it.number)
    }

    /// Whether a receipt on this edge could free a bundle whose notice has been given.
    pub(super) fn withholds_receipts(&self, grant: GrantId) -> bool {
        self.lost.values().any(|it| it.held_on == Some(grant))
    }

    /// Gives the first position of an edge that may be lost.
    pub(super) fn first_lost(&self, directory: &Directory) -> Result<impl Fn(GrantId) -> u64> {
        let mut by_sender = BTreeMap::new();
        for lost in self.lost.values() {
            let first = by_sender.entry(lost.label.from.clone()).or_insert(u64::MAX);
            *first = lost.header()?.map_or(0, |it| it.place.seq).min(*first);
        }
        Ok(move |grant| *directory.sender_of(grant).and_then(|it| by_sender.get(it)).unwrap_or(&u64::MAX))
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
            if let Some(label) = label_to_fetch(tx, number)? {
                let header =
                    held_under(tx, number)?.iter().find(|it| it.bundle() == label.id).map(Header::encode);
                self.keep_lost(tx, Lost { number, label, header, held_on: None })?;
            }
        }
        Ok(())
    }

    /// The number of the lost item that this header is of.
    pub(super) fn find_lost(&self, directory: &Directory, header: &Header) -> Option<u64> {
        let id = header.bundle();
        self.lost
            .values()
            .find(|it| it.label.id == id && it.is_from(directory, header.grant))
            .map(|it| it.number)
    }

    pub(super) fn regain(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        number: u64,
        header: &Header,
        payload: Bytes,
    ) -> Result<()> {
        let Some(Lost { label, held_on, .. }) = self.take_lost(tx, number)? else { return Ok(()) };
        let bundle = bundle_item(tx, directory, header, payload, label.late || held_on.is_some())?;
        if held_on.is_none() {
            return replace(tx, bundle(number));
        }
        // They would sign for it before it is confirmed. Their bundles follow it, and are noted anew.
        drop_held(tx, header)?;
        add_to_inbox(tx, bundle)
    }

    /// For when relays have sent all that they will, but for what waits on the `held` edges.
    pub(crate) fn stop_waiting(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        held: &[GrantId],
    ) -> Result<()> {
        for lost in Vec::from_iter(self.lost.values().cloned()) {
            let header = lost.header()?;
            let is_its = |grant: &GrantId| {
                header.map_or_else(|| lost.is_from(directory, *grant), |it| it.grant == *grant)
            };
            match held.iter().copied().find(is_its) {
                None => self.give_up_lost(tx, lost.number, header.as_ref())?,
                Some(_) if lost.held_on.is_some() => {}
                held_on => {
                    replace(tx, damage_notice(lost.number, Some(lost.label.clone())))?;
                    self.keep_lost(tx, Lost { held_on, ..lost })?;
                }
            }
        }
        Ok(())
    }

    /// The receipt then does not call it delivered.
    pub(super) fn give_up_lost(
        &mut self,
        tx: &mut Transaction,
        number: u64,
        header: Option<&Header>,
    ) -> Result<()> {
        let Some(Lost { label, held_on, .. }) = self.take_lost(tx, number)? else { return Ok(()) };
        header.map_or(Ok(()), |header| self.disown(tx, header))?;
        if held_on.is_some() { Ok(()) } else { replace(tx, damage_notice(number, Some(label))) }
    }

    /// The application has had these items before they were lost.
    pub(super) fn forget_lost(&mut self, tx: &mut Transaction, through: u64) -> Result<()> {
        while let Some(number) = self.first_awaited().filter(|number| *number <= through) {
            self.take_lost(tx, number)?;
        }
        Ok(())
    }

    fn keep_lost(&mut self, tx: &mut Transaction, lost: Lost) -> Result<()> {
        tx.records.put(&records::lost_items().number(lost.number), &lost)?;
        self.lost.insert(lost.number, lost);
        Ok(())
    }

    fn take_lost(&mut self, tx: &mut Transaction, number: u64) -> Result<Option<Lost>> {
        tx.records.delete(&records::lost_items().number(number))?;
        Ok(self.lost.remove(&number))
    }
}

impl Lost {
    fn header(&self) -> Result<Option<Header>> {
        self.header.as_deref().map(Header::parse).transpose().map_err(Error::damaged)
    }

    fn is_from(&self, directory: &Directory, grant: GrantId) -> bool {
        directory.sender_of(grant) == Some(&self.label.from)
    }
}

fn replace(tx: &mut Transaction, item: InboxItem) -> Result<()> {
    tx.needs_scrub = true;
    tx.records.put(&records::inbox().number(item.number()), &item)
}
