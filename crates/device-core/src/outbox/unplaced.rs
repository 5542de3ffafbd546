//! Keeps track of the copies that have no position.

use std::collections::{BTreeMap, BTreeSet};

use postern_names::name_key;
use postern_wire::Time;

use crate::Result;
use crate::records::{self, Key, SentBundle, Waiting};
use crate::transaction::Transaction;

#[derive(Default)]
pub(super) struct Unplaced {
    /// By [`name_key`], so that what waits under two spellings stays in order.
    names: BTreeSet<String>,
    /// Those for which a bundle waits, and not just the notice of one that has ended.
    with_bundles: BTreeSet<String>,
    /// The numbers of the bundles among them that this process has queued.
    pub own: BTreeSet<u64>,
    /// Those that lack a grant or a date. Only a newer checkpoint can tell whether the directory merely lags.
    awaiting_checkpoint: BTreeSet<String>,
    /// Those to decide on, unless all are.
    due: BTreeSet<String>,
    next_expiry: Option<Time>,
    are_all_due: bool,
    /// All are due but for the [parked](super::parked) copies.
    is_routine_due: bool,
}

impl Unplaced {
    pub(super) fn reload(&mut self, mut waiting: Vec<Waiting>) {
        waiting.dedup_by(|one, other| one.name == other.name);
        self.names = waiting.into_iter().map(|waiting| name_key(&waiting.name).into_owned()).collect();
        self.with_bundles = self.names.clone();
        self.look_at_the_unparked();
    }

    pub(super) fn wait(&mut self, tx: &mut Transaction, sent: &SentBundle, waiting: Waiting) -> Result<()> {
        tx.records.put(&waiting_key(tx, sent.number, &waiting), &waiting)?;
        self.keep(name_key(&waiting.name).into_owned());
        self.expect_expiry(sent.expires_at);
        Ok(())
    }

    /// The names to decide on, if anything has happened that could decide a copy, and whether that is only routine.
    /// Each counts as done unless it is [kept](Self::keep).
    pub(super) fn take_due(&mut self, passed: Time) -> BTreeMap<String, bool> {
        if self.names.is_empty() {
            self.own.clear();
        }
        let mut due = std::mem::take(&mut self.due);
        let are_all_due = std::mem::take(&mut self.are_all_due);
        if are_all_due | std::mem::take(&mut self.is_routine_due)
            || self.next_expiry.is_some_and(|at| at <= passed)
        {
            (self.awaiting_checkpoint, self.with_bundles, self.next_expiry) = Default::default();
            let with_occasion = |name| {
                let is_routine = !are_all_due && !due.contains(&name);
                (name, is_routine)
            };
            return std::mem::take(&mut self.names).into_iter().map(with_occasion).collect();
        }
        due.iter().for_each(|name| _ = self.awaiting_checkpoint.remove(name));
        due.iter().for_each(|name| _ = self.with_bundles.remove(name));
        due.retain(|name| self.names.remove(name));
        self.next_expiry.take_if(|_| self.names.is_empty());
        due.into_iter().map(|name| (name, false)).collect()
    }

    pub(super) fn await_checkpoint(&mut self, name: &str) {
        self.awaiting_checkpoint.insert(name_key(name).into_owned());
    }

    pub(super) fn needs_checkpoint(&self) -> bool {
        !self.awaiting_checkpoint.is_empty()
    }

    pub(super) fn look_at(&mut self, name: &str) {
        self.due.extend(self.names.get(&*name_key(name)).cloned());
    }

    pub(super) fn look_at_those_awaiting_checkpoint(&mut self) {
        self.due.extend(self.awaiting_checkpoint.iter().cloned());
    }

    pub(super) fn keep(&mut self, name: String) {
        self.with_bundles.insert(name.clone());
        self.keep_place(name);
    }

    pub(super) fn keep_place(&mut self, name: String) {
        self.names.insert(name);
    }

    pub(super) fn expect_expiry(&mut self, at: Time) {
        self.next_expiry = Some(self.next_expiry.map_or(at, |next| next.min(at)));
    }

    pub(super) fn look_again(&mut self) {
        self.are_all_due = true;
    }

    pub(super) fn look_at_the_unparked(&mut self) {
        self.is_routine_due = true;
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.names.contains(&*name_key(name))
    }

    pub(super) fn has_bundles(&self) -> bool {
        !self.with_bundles.is_empty()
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
