//! Passes over the copies that are known to wait for their recipient to join.
//!
//! Each start, greeting and order has all waiting copies decided. A lead can have hundreds of orders for each of hundreds
//! of members who have not joined, and none of those occasions changes anything for them. Any other news has them all
//! decided again, and no copy goes without that.

use std::collections::btree_map::{BTreeMap, Entry};

use postern_wire::{BundleId, Time};

use super::Outbox;
use super::bundles::sent_bundle;
use super::unplaced::waiting_list;
use crate::Result;
use crate::directory::Directory;
use crate::records::{self, Key, Parked, SentBundle, Waiting};
use crate::transaction::Transaction;

/// The numbers and expiries that one pass has read, since an order waits for many names.
pub(super) type Dates = BTreeMap<BundleId, (u64, Time)>;

/// Follows one name's copies, in their order, while they are decided.
pub(super) struct Parking {
    key: Key<Parked>,
    stored: Option<Parked>,
    parked: Parked,
    /// How many have been neither parked nor ended. None after the first of those is parked.
    others: usize,
}

impl Outbox {
    /// The copies for this name that are to be decided.
    pub(super) fn unparked(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        (name, is_routine): (&str, bool),
        dates: &mut Dates,
    ) -> Result<(Vec<Waiting>, Parking)> {
        let key = records::parked().id(&tx.me.blind(name).first_half());
        let (stored, list, passed) =
            (tx.records.find(&key)?, waiting_list(tx, name), tx.clock.passed(tx.now));
        let awaits_join = self.live_grant_to(directory, name).is_some_and(|grant| {
            !directory.is_held(grant) && directory.peer(directory.edge(grant).recipient).keys.is_none()
        });
        let mut parked = stored.filter(|_| is_routine && awaits_join).unwrap_or_default();
        let mut copies = Vec::new();
        if parked.first_expiry.take_if(|at| *at <= passed).is_some() {
            for waiting in
                tx.records.between(&list, &waiting_list(tx, name).number(parked.through), usize::MAX)?
            {
                let (number, expires_at) = match dates.entry(waiting.copy.bundle) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        let sent = sent_bundle(tx, *new.key())?;
                        *new.insert((sent.number, sent.expires_at))
                    }
                };
                if expires_at <= passed { copies.push(waiting) } else { parked.add(number, expires_at) }
            }
        }
        if let Some(at) = parked.first_expiry {
            self.unplaced.keep(name.into());
            self.unplaced.expect_expiry(at);
        }
        copies.extend(tx.records.between(
            &waiting_list(tx, name).number(parked.through + 1),
            &list,
            usize::MAX,
        )?);
        Ok((copies, Parking { key, stored, parked, others: 0 }))
    }
}

impl Parking {
    pub(super) fn begin_copy(&mut self) {
        self.others += 1;
    }

    /// For a copy that waits for nothing but the join, or has expired and so is decided again each time.
    pub(super) fn park(&mut self, sent: &SentBundle) {
        self.others -= 1;
        if self.others == 0 || sent.number <= self.parked.through {
            self.parked.add(sent.number, sent.expires_at);
        }
    }

    pub(super) fn end_copy(&mut self) {
        self.others -= 1;
    }

    pub(super) fn save(self, tx: &mut Transaction) -> Result<()> {
        match self.parked.first_expiry.map(|_| self.parked) {
            parked if parked == self.stored => Ok(()),
            Some(parked) => tx.records.put(&self.key, &parked),
            None => tx.records.delete(&self.key),
        }
    }
}

impl Parked {
    fn add(&mut self, number: u64, expires_at: Time) {
        self.through = self.through.max(number);
        self.first_expiry = Some(self.first_expiry.map_or(expires_at, |first| first.min(expires_at)));
    }
}
