//! Finds out which bundles the [lost](super::lost) items without a label were. Release 0.3.0 wrote no labels.
//!
//! Relays send all that is not signed for, and the device notes each header. The lost bundles are among those that it has
//! delivered and that the inbox lacks. So are any that were confirmed and not signed for.

use std::collections::BTreeSet;

use postern_wire::{BundleId, Header};

use super::Inbox;
use super::items::{add_to_inbox, damage_notice, find_label, first_number, put_label};
use super::seen::{Fate, has_seen};
use crate::directory::Directory;
use crate::records::{self, InboxItem, Label, Lost, Recovery};
use crate::transaction::Transaction;
use crate::{Error, Result};

impl Inbox {
    pub(super) fn lacks_names(&self) -> bool {
        self.lost.values().any(|it| it.label.is_none())
    }

    /// For when relays have sent everything. Returns whether there are bundles to fetch.
    ///
    /// Unless they fit the lost numbers in one way only, those get notices, and the bundles come late. That repeats no more
    /// than a standby would.
    pub(super) fn name_lost(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<bool> {
        let numbers = Vec::from_iter(self.lost.values().filter(|it| it.label.is_none()).map(|it| it.number));
        if numbers.is_empty() {
            return Ok(false);
        }
        let absent = self.absent_bundles(tx, directory)?;
        let is_line =
            |pair: &[Header]| pair[0].grant == pair[1].grant && pair[0].place.seq < pair[1].place.seq;
        let fits = absent.len() == numbers.len() && absent.windows(2).all(is_line);
        numbers.iter().try_for_each(|number| self.give_up_lost(tx, *number))?;
        for (index, header) in absent.iter().enumerate() {
            let label = Label::of(directory, header, !fits, true);
            if !fits {
                add_to_inbox(tx, |number| damage_notice(number, Some(label.clone())))?;
            }
            let number = if fits { numbers[index] } else { tx.counters.inbox };
            put_label(tx, number, &label)?;
            self.keep_lost(tx, Lost { number, label: Some(label), recovery: Recovery::Awaited })?;
        }
        Ok(!absent.is_empty())
    }

    fn absent_bundles(&self, tx: &mut Transaction, directory: &Directory) -> Result<Vec<Header>> {
        let (mut known, mut absent) = (inbox_ids(tx)?, Vec::new());
        known.extend(self.lost.values().filter_map(|it| Some(it.label.as_ref()?.id)));
        for header in answered(tx)? {
            let sender = directory.edge(header.grant).sender;
            if has_seen(tx, sender, &header, Fate::Delivered, true)? && known.insert(header.bundle()) {
                absent.push(header);
            }
        }
        Ok(absent)
    }
}

pub(super) fn note_answer(tx: &mut Transaction, header: &Header) -> Result<()> {
    let place = header.place;
    let key = records::roll_call().id(&header.grant.0).number(place.first).number(place.run);
    tx.records.put(&key.number(place.seq), &header.encode())
}

/// By edge, ancestors first.
pub(super) fn answered(tx: &mut Transaction) -> Result<Vec<Header>> {
    let headers = tx.records.all(&records::roll_call())?;
    headers.iter().map(|header| Header::parse(header).map_err(Error::damaged)).collect()
}

fn inbox_ids(tx: &mut Transaction) -> Result<BTreeSet<BundleId>> {
    let mut ids = BTreeSet::new();
    for number in first_number(tx, 0)?.unwrap_or(u64::MAX)..=tx.counters.inbox {
        match tx.records.find(&records::inbox().number(number)) {
            Ok(Some(InboxItem::Bundle(bundle))) => ids.extend([bundle.id]),
            Ok(_) | Err(Error::Damaged(_)) => ids.extend(find_label(tx, number)?.map(|label| label.id)),
            Err(error) => return Err(error),
        }
    }
    Ok(ids)
}
