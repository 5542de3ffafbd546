//! Keeps track of the copies that have no position.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::Time;

use crate::Result;
use crate::records::{self, Key, SentBundle, Waiting};
use crate::transaction::Transaction;

#[derive(Default)]
pub(super) struct Unplaced {
    /// By [`name_key`], so that what waits under two spellings stays in order.
    names: BTreeSet<String>,
    /// The numbers of the bundles among them that this process has queued.
    pub own: BTreeSet<u64>,
    /// A copy lacks a grant, and only a newer checkpoint can tell whether the directory merely lags.
    pub needs_checkpoint: bool,
    next_expiry: Option<Time>,
    changed: bool,
}

impl Unplaced {
    pub(super) fn reload(&mut self, waiting: Vec<Waiting>) {
        self.names = waiting.into_iter().map(|waiting| name_key(&waiting.name).into_owned()).collect();
        self.look_again();
    }

    pub(super) fn wait(&mut self, tx: &mut Transaction, sent: &SentBundle, waiting: Waiting) -> Result<()> {
        tx.records.put(&waiting_key(tx, sent.number, &waiting), &waiting)?;
        self.names.insert(name_key(&waiting.name).into_owned());
        self.expect_expiry(sent.expires_at);
        Ok(())
    }

    /// The names to decide on, if anything has happened that could decide a copy. Each counts as done
    /// unless it is [kept](Self::keep).
    pub(super) fn take_due(&mut self, passed: Time) -> BTreeSet<String> {
        if !std::mem::take(&mut self.changed) && self.next_expiry.is_none_or(|at| at > passed) {
            return BTreeSet::new();
        }
        (self.needs_checkpoint, self.next_expiry) = (false, None);
        if self.names.is_empty() {
            self.own.clear();
        }
        std::mem::take(&mut self.names)
    }

    pub(super) fn keep(&mut self, name: String) {
        self.names.insert(name);
    }

    pub(super) fn expect_expiry(&mut self, at: Time) {
        self.next_expiry = Some(self.next_expiry.map_or(at, |next| next.min(at)));
    }

    pub(super) fn look_again(&mut self) {
        self.changed = true;
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.names.contains(&*name_key(name))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub(super) fn next_expiry(&self) -> Option<Time> {
        self.next_expiry
    }
}

pub(super) fn waiting_list(tx: &Transaction, name: &str) -> Key<Waiting> {
    records::waiting().id(&tx.me.blind(&name_key(name)).first_half())
}

/// `number` is the bundle's.
pub(crate) fn waiting_key(tx: &Transaction, number: u64, waiting: &Waiting) -> Key<Waiting> {
    waiting_list(tx, &waiting.name).number(number).number(waiting.copy.index)
}
