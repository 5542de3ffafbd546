//! The outgoing edges: which one a name leads to, and how far each has got.

mod runs;
mod urgency;
mod version1;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use postern_wire::{Envelope, GrantId, Place, Time};
use runs::Runs;
pub(super) use runs::{Proof, first_number, names};
use urgency::Urgency;

use crate::directory::Directory;
use crate::per_edge::PerEdge;
use crate::records::{self, Entry, Key, Sending, Waiting};
use crate::transaction::Transaction;
use crate::{Error, Result, State};

/// No envelope has it.
const PASSED_OVER_RUN: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Edges {
    sending: PerEdge<Sending>,
    /// Those with positions that are not accepted yet.
    unaccepted: BTreeSet<GrantId>,
    /// Those of them on which custodians have been asked about such a position.
    questioned: BTreeSet<GrantId>,
    runs: Runs,
    pub(super) urgency: Urgency,
    withdrawals: u64,
    moves: u64,
    /// Read from the store when it is first needed.
    first_expiry: Option<Time>,
}

impl Edges {
    pub(super) fn reload(&mut self, all: bool) {
        if all {
            (self.sending, self.unaccepted) = Default::default();
        }
        (self.withdrawals, self.moves, self.first_expiry) = (self.withdrawals + 1, self.moves + 1, None);
    }

    pub(super) fn load(&mut self, grant: GrantId, sending: Sending) {
        if sending.accepted < sending.tip.seq {
            self.unaccepted.insert(grant);
        } else {
            self.unaccepted.remove(&grant);
        }
        self.sending.load(grant, sending);
    }

    pub(crate) fn get(&self, grant: GrantId) -> &Sending {
        self.sending.get(grant)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (GrantId, &Sending)> {
        self.sending.iter()
    }

    /// In the order in which the store has them.
    pub(super) fn those(&self, is_wanted: impl Fn(&Sending) -> bool) -> Vec<GrantId> {
        let mut grants = Vec::from_iter(self.all().filter(|(_, it)| is_wanted(it)).map(|(grant, _)| grant));
        grants.sort_unstable_by_key(|grant| u128::from_be_bytes(grant.0));
        grants
    }

    pub(crate) fn take_changed(&mut self) -> BTreeSet<GrantId> {
        self.sending.take_changed()
    }

    /// Those on which any position, even a header's, is still to be accepted.
    pub(crate) fn unaccepted(&self) -> &BTreeSet<GrantId> {
        &self.unaccepted
    }

    pub(super) fn raise_horizon(&mut self, grant: GrantId, to: Time) {
        let horizon = &mut self.sending.get_mut(grant).horizon;
        *horizon = to.max(*horizon);
    }

    /// Uses up a number for an expired bundle that gets no header, so that the next header counts it among its ancestors.
    /// Returns false if the edge has had a position.
    pub(super) fn pass_over(&mut self, grant: GrantId, expired_by: Time) -> bool {
        if ![0, PASSED_OVER_RUN].contains(&self.get(grant).tip.run) {
            return false;
        }
        self.raise_horizon(grant, expired_by);
        let sending = self.sending.get_mut(grant);
        let seq = sending.tip.seq + 1;
        sending.tip = Place { first: 1, run: PASSED_OVER_RUN, seq, parent: 0 };
        (sending.submitted, sending.accepted, sending.settled) = (seq, seq, seq);
        true
    }

    pub(super) fn note_submitted(&mut self, grant: GrantId, seq: u64) {
        if self.get(grant).submitted < seq {
            self.sending.get_mut(grant).submitted = seq;
        }
    }

    pub(super) fn accept_next(&mut self, grant: GrantId) {
        let sending = self.sending.get_mut(grant);
        sending.accepted += 1;
        if sending.accepted == sending.tip.seq {
            self.unaccepted.remove(&grant);
            self.questioned.remove(&grant);
            self.runs.note_all_accepted(grant);
        }
    }

    /// Forgets the edge's oldest positions.
    pub(super) fn let_go(&mut self, tx: &mut Transaction, grant: GrantId, oldest: &[Entry]) -> Result<()> {
        let Some(last) = oldest.last() else { return Ok(()) };
        self.sending.get_mut(grant).settled = last.seq;
        self.urgency.forget_through(tx, grant, last.seq)?;
        tx.records.delete_between(&entry_key(grant, 0), &entry_key(grant, last.seq))
    }

    /// Forgets the positions that are not accepted, and gives no more.
    pub(super) fn refuse(&mut self, tx: &mut Transaction, grant: GrantId) -> Result<()> {
        self.urgency.forget_through(tx, grant, u64::MAX)?;
        let sending = self.sending.get_mut(grant);
        (sending.refused, sending.tip.seq) = (true, sending.accepted);
        self.unaccepted.remove(&grant);
        tx.records.delete_between(&entry_key(grant, sending.accepted + 1), &entry_key(grant, u64::MAX))
    }

    pub(super) fn note_question(&mut self, grant: GrantId, seq: u64) {
        self.questioned.extend((seq > self.get(grant).accepted).then_some(grant));
    }

    pub(super) fn is_questioned(&self, grant: GrantId) -> bool {
        self.questioned.contains(&grant)
    }

    pub(super) fn note_withdrawal(&mut self) {
        self.withdrawals += 1;
    }

    /// Changes whenever a position may have to be submitted without its body from now on.
    pub(super) fn withdrawals(&self) -> u64 {
        self.withdrawals
    }

    /// Changes whenever positions may have moved to another run.
    pub(super) fn moves(&self) -> u64 {
        self.moves
    }

    /// No copy that has a position and may still come expires before this. One record for all keeps an index off the path
    /// of each bundle.
    pub(super) fn first_expiry(&mut self, tx: &mut Transaction) -> Result<Time> {
        if self.first_expiry.is_none() {
            self.first_expiry = Some(tx.records.find(&records::first_expiry())?.unwrap_or_default());
        }
        Ok(self.first_expiry.unwrap_or_default())
    }

    pub(super) fn set_first_expiry(&mut self, tx: &mut Transaction, time: Time) -> Result<()> {
        let is_known = self.first_expiry.replace(time) == Some(time);
        if is_known { Ok(()) } else { tx.records.put(&records::first_expiry(), &time) }
    }

    pub(super) fn expect_expiry(&mut self, tx: &mut Transaction, at: Time) -> Result<()> {
        let first = self.first_expiry(tx)?;
        self.set_first_expiry(tx, first.min(at))
    }

    /// The latest, whether or not it is in force.
    pub(super) fn grant_to(&self, directory: &Directory, name: &str) -> Option<GrantId> {
        directory.grants_to(name).iter().copied().max_by_key(|&grant| {
            let edge = directory.edge(grant);
            // One with the number 0 is from before a retirement, and may have been planted.
            (edge.number > 0, self.is_live(directory, grant), edge.not_before, grant)
        })
    }

    pub(crate) fn live_grant_to(&self, directory: &Directory, name: &str) -> Option<GrantId> {
        self.grant_to(directory, name).filter(|grant| self.is_live(directory, *grant))
    }

    pub(super) fn is_live(&self, directory: &Directory, grant: GrantId) -> bool {
        !self.get(grant).refused && !directory.has_ended(grant)
    }

    /// For a copy that is queued now.
    pub(super) fn address(&self, directory: &Directory, name: &str) -> Waiting {
        let latest = self.grant_to(directory, name);
        let meant_for = latest.filter(|grant| self.is_live(directory, *grant));
        Waiting { meant_for, known_dead: latest.filter(|_| meant_for.is_none()), ..Waiting::default() }
    }

    pub(super) fn is_replaced(&self, directory: &Directory, grant: GrantId) -> bool {
        let old = directory.edge(grant);
        let name = directory.find_peer(old.recipient).map(|peer| peer.name.as_str());
        let live = name.and_then(|name| self.live_grant_to(directory, name)).filter(|live| *live != grant);
        live.map(|live| directory.edge(live)).is_some_and(|new| {
            let follows_it = |(last, _)| last == grant || new.not_before > old.not_before;
            new.number > 0 && new.follows.is_some_and(follows_it)
        })
    }

    /// A phone that was revoked first and replaced later keeps the card that says only *revoked*.
    pub(super) fn word_for_dead(&self, directory: &Directory, grant: GrantId) -> State {
        let recipient = directory.find_peer(directory.edge(grant).recipient).filter(|peer| peer.revoked);
        let is_replaced = recipient
            .is_some_and(|peer| peer.replaced || self.live_grant_to(directory, &peer.name).is_some());
        if is_replaced { State::RecipientReplaced } else { State::Withheld }
    }
}

pub(super) fn entry_key(grant: GrantId, seq: u64) -> Key<Entry> {
    records::entries().id(&grant.0).number(seq)
}

pub(super) fn entries(tx: &mut Transaction, grant: GrantId, seqs: RangeInclusive<u64>) -> Result<Vec<Entry>> {
    let [first, last] = [seqs.start(), seqs.end()].map(|seq| entry_key(grant, *seq));
    if seqs.is_empty() { Ok(Vec::new()) } else { tx.records.between(&first, &last, usize::MAX) }
}

/// Leaves only its header to be submitted.
pub(super) fn shrink(tx: &mut Transaction, grant: GrantId, seq: u64) -> Result<()> {
    let entry = tx.records.get(&entry_key(grant, seq))?;
    let envelope = Envelope::parse(entry.envelope).map_err(Error::damaged)?.shrunk().bytes().clone();
    tx.records.put(&entry_key(grant, seq), &Entry { envelope, ..entry })
}
