//! Named readers who each get every item. An item is erased, and signed for, once all of them have confirmed it.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::BootTime;

use crate::records::{self, Cursor};
use crate::transaction::Transaction;
use crate::{Error, Result};

const CONSUMERS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 64;

/// From [`Device::consumers`](crate::Device::consumers).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Consumer {
    pub name: String,
    /// The number through which it has confirmed.
    pub confirmed: u64,
    pub unconfirmed: u64,
    /// For how long this process has had items for it, and seen it confirm none.
    pub idle: Duration,
}

#[derive(Default)]
pub(crate) struct Consumers {
    /// As in the store.
    cursors: BTreeMap<String, Cursor>,
    /// What this process has shown each, which a full disk may have kept from the store.
    shown: BTreeMap<String, u64>,
    /// For those with unconfirmed items: how far each has confirmed, and since when.
    standing: BTreeMap<String, (u64, BootTime)>,
}

impl Consumers {
    pub(crate) fn load(&mut self, cursors: BTreeMap<String, Cursor>) {
        self.shown.retain(|name, _| cursors.contains_key(name));
        self.cursors = cursors;
    }

    /// A reader must have a name exactly if any has.
    pub(crate) fn cursor(&self, name: Option<&str>) -> Result<Option<Cursor>> {
        let Some(name) = name else {
            return if self.cursors.is_empty() { Ok(None) } else { Err(Error::NEEDS_CONSUMER) };
        };
        let Cursor { confirmed, shown } = *self.cursors.get(name).ok_or(Error::NO_SUCH_CONSUMER)?;
        Ok(Some(Cursor { confirmed, shown: shown.max(self.shown.get(name).copied().unwrap_or(0)) }))
    }

    /// Leaves one alone that exists. A new one begins behind `erased`.
    pub(crate) fn add(&mut self, tx: &mut Transaction, name: &str, erased: u64) -> Result<()> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_plain) {
            return Err(Error::BadInput(
                "a consumer's name has 1 to 64 of the characters A-Z, a-z, 0-9, - and _",
            ));
        } else if self.cursors.contains_key(name) {
            return Ok(());
        } else if self.cursors.len() >= CONSUMERS_MAX {
            return Err(Error::BadInput("a device has 64 consumers at most"));
        }
        self.cursors.insert(name.into(), Cursor { confirmed: erased, shown: erased });
        self.save(tx)
    }

    pub(crate) fn remove(&mut self, tx: &mut Transaction, name: &str) -> Result<()> {
        self.cursors.remove(name).ok_or(Error::NO_SUCH_CONSUMER)?;
        self.shown.remove(name);
        self.standing.remove(name);
        self.save(tx)
    }

    /// How far all but this one have confirmed. `None` if there are no others.
    pub(crate) fn confirmed_by_others(&self, name: Option<&str>) -> Option<u64> {
        let others = self.cursors.iter().filter(|(other, _)| Some(other.as_str()) != name);
        others.map(|(_, cursor)| cursor.confirmed).min()
    }

    pub(crate) fn note_shown(&mut self, name: &str, number: u64) {
        let shown = self.shown.entry(name.into()).or_default();
        *shown = number.max(*shown);
    }

    pub(crate) fn has_unsaved_shown(&self) -> bool {
        self.shown.iter().any(|(name, shown)| self.cursors[name].shown < *shown)
    }

    pub(super) fn note_confirmed(&mut self, tx: &mut Transaction, name: &str, number: u64) -> Result<()> {
        let cursor = self.cursors.get_mut(name).ok_or(Error::NO_SUCH_CONSUMER)?;
        if cursor.confirmed >= number {
            return Ok(());
        }
        *cursor = Cursor { confirmed: number, shown: cursor.shown.max(number) };
        self.save(tx)
    }

    pub(crate) fn save(&mut self, tx: &mut Transaction) -> Result<()> {
        for (name, cursor) in &mut self.cursors {
            cursor.shown = cursor.shown.max(self.shown.get(name).copied().unwrap_or(0));
        }
        tx.records.put(&records::consumers(), &self.cursors)
    }

    /// Starts the clock of each that has been given items, or has confirmed some, since the last call.
    pub(crate) fn follow_time(&mut self, tx: &Transaction, now: BootTime) {
        for (name, &Cursor { confirmed, .. }) in &self.cursors {
            if confirmed >= tx.counters.inbox {
                self.standing.remove(name);
            } else if self.standing.get(name).is_none_or(|(before, _)| *before != confirmed) {
                self.standing.insert(name.clone(), (confirmed, now));
            }
        }
    }

    pub(crate) fn all(&mut self, tx: &Transaction, now: BootTime) -> Vec<Consumer> {
        self.follow_time(tx, now);
        let describe = |(name, &Cursor { confirmed, .. }): (&String, _)| Consumer {
            name: name.clone(),
            confirmed,
            unconfirmed: tx.counters.inbox.saturating_sub(confirmed),
            idle: self.standing.get(name).map_or(Duration::ZERO, |(_, since)| now - *since),
        };
        self.cursors.iter().map(describe).collect()
    }
}
