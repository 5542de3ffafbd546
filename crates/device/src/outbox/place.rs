//! Gives each copy of a bundle its position, or keeps it waiting until it can have one.

use std::collections::BTreeSet;

use postern_seal::{PayloadKey, SealingPublicKey};
use postern_wire::{Envelope, GrantId, Header, Place, SUITE, Time};

use super::{entry_key, expired};
use crate::book::Book;
use crate::records::{self, CopyId, Edge, Entry, Key, Original, Waiting};
use crate::{Error, Result, State};

/// Keeps track of the copies that have no position.
#[derive(Default)]
pub(crate) struct Unplaced {
    names: BTreeSet<String>,
    /// The newest checkpoint's time and directory number.
    checkpoint: (Time, u64),
    /// A copy lacks a grant, and only a newer checkpoint can tell whether the directory merely lags.
    needs_checkpoint: bool,
    next_expiry: Option<Time>,
    changed: bool,
}

impl Unplaced {
    pub(crate) fn reload(&mut self, waiting: Vec<Waiting>) {
        self.names = waiting.into_iter().map(|waiting| waiting.name).collect();
        self.look_again();
    }

    pub(crate) fn saw_checkpoint(&mut self, time: Time, directory: u64) {
        self.checkpoint = self.checkpoint.max((time, directory));
        self.look_again();
    }

    pub(crate) fn look_again(&mut self) {
        self.changed = true;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub(crate) fn needs_checkpoint(&self) -> bool {
        self.needs_checkpoint
    }

    pub(crate) fn next_expiry(&self) -> Option<Time> {
        self.next_expiry
    }

    fn expect_expiry(&mut self, at: Time) {
        self.next_expiry = Some(self.next_expiry.map_or(at, |next| next.min(at)));
    }
}

enum Route {
    Go(GrantId),
    AwaitJoin,
    AwaitCheckpoint,
    GiveUp(State),
}

impl Book {
    pub(super) fn place_or_wait(&mut self, original: &Original, copy: CopyId, name: &str) -> Result<()> {
        let meant_for = self.live_grant_to(name);
        if let Some(grant) =
            meant_for.filter(|_| self.clock.can_date() && !self.unplaced.names.contains(name))
            && self.place(original, copy, grant)?
        {
            return Ok(());
        }
        self.unplaced.needs_checkpoint |= meant_for.is_none() || !self.clock.can_date();
        let known_dead = self.cache.grant_to.get(name).copied().filter(|_| meant_for.is_none());
        self.wait(original, Waiting { copy, name: name.into(), meant_for, known_dead, was_submitted: false })
    }

    pub(super) fn wait(&mut self, original: &Original, waiting: Waiting) -> Result<()> {
        self.records.put(&self.waiting_key(&waiting.name).number(original.number), &waiting)?;
        self.unplaced.names.insert(waiting.name);
        self.unplaced.expect_expiry(original.expires_at);
        Ok(())
    }

    /// Places or gives up the copies that wait, if anything has happened that could decide one.
    pub(crate) fn place_waiting(&mut self) -> Result<()> {
        let passed = self.clock.passed(self.now);
        if !std::mem::take(&mut self.unplaced.changed)
            && self.unplaced.next_expiry.is_none_or(|at| at > passed)
        {
            return Ok(());
        }
        (self.unplaced.needs_checkpoint, self.unplaced.next_expiry) = (false, None);
        for name in std::mem::take(&mut self.unplaced.names) {
            for waiting in self.records.all(&self.waiting_key(&name))? {
                // An expiry is signed for good, so it waits for authority time.
                let original = match self.dated(waiting.copy.bundle)? {
                    Some(original) => original,
                    None if self.is_revoked() => self.original(waiting.copy.bundle)?,
                    None => {
                        self.unplaced.needs_checkpoint = true;
                        self.unplaced.names.insert(name.clone());
                        continue;
                    }
                };
                let is_first = !self.unplaced.names.contains(&name);
                match self.route(&original, &waiting) {
                    Route::GiveUp(state) => self.settle(waiting.copy, state)?,
                    _ if original.expires_at <= passed => {
                        self.settle(waiting.copy, expired(waiting.was_submitted))?
                    }
                    Route::Go(grant) if is_first && self.place(&original, waiting.copy, grant)? => {}
                    route => {
                        self.unplaced.needs_checkpoint |= matches!(route, Route::AwaitCheckpoint);
                        self.unplaced.names.insert(name.clone());
                        self.unplaced.expect_expiry(original.expires_at);
                        continue;
                    }
                }
                self.records.delete(&self.waiting_key(&name).number(original.number))?;
            }
        }
        Ok(())
    }

    fn route(&self, original: &Original, waiting: &Waiting) -> Route {
        let Some(grant) = self.live_grant_to(&waiting.name) else {
            let is_current = self.unplaced.checkpoint.0 > original.queued_by && !self.directory_lags();
            let dead = waiting.meant_for.or_else(|| self.cache.grant_to.get(&waiting.name).copied());
            return match dead {
                _ if !is_current && !self.is_revoked() => Route::AwaitCheckpoint,
                Some(dead) => Route::GiveUp(self.state_on_dead_edge(dead)),
                None => Route::GiveUp(State::NoGrant),
            };
        };
        let edge = self.edge(grant);
        match self.bar(original, waiting, edge) {
            Some(state) => Route::GiveUp(state),
            None if self.cache.peers[&edge.recipient].keys.is_none() => Route::AwaitJoin,
            None => Route::Go(grant),
        }
    }

    /// Why a copy must not go on a live edge. What was queued before a revocation stays dead, so only
    /// what certainly came after it goes: that was merely addressed by a directory that lagged.
    fn bar(&self, original: &Original, waiting: &Waiting, edge: &Edge) -> Option<State> {
        if waiting.meant_for == Some(edge.grant) {
            return None;
        }
        let ended = waiting.meant_for.filter(|old| !self.can_send_on(self.edge(*old)));
        let follows_revocation = edge.follows.map_or(ended.is_none(), |(last, revoked_by)| {
            waiting.known_dead == Some(last) || original.queued_after > revoked_by
        });
        let precedes_grant = original.queued_by < edge.not_before;
        if follows_revocation && !(ended.is_some() && precedes_grant) {
            return None;
        }
        Some(match ended.map_or(State::Withheld, |old| self.state_on_dead_edge(old)) {
            State::Withheld if !precedes_grant => State::InDoubt,
            state => state,
        })
    }

    /// Whether the newest checkpoint names cards or grants that may not have come yet.
    pub(crate) fn directory_lags(&self) -> bool {
        self.cache.known.directory < self.unplaced.checkpoint.1
    }

    pub(crate) fn live_grant_to(&self, name: &str) -> Option<GrantId> {
        self.cache.grant_to.get(name).copied().filter(|grant| self.can_send_on(self.edge(*grant)))
    }

    pub(super) fn state_on_dead_edge(&self, grant: GrantId) -> State {
        let replaced = self.cache.peers.get(&self.edge(grant).recipient).is_some_and(|peer| peer.replaced);
        if replaced { State::RecipientReplaced } else { State::Withheld }
    }

    /// Returns false if the recipient has no usable key.
    fn place(&mut self, original: &Original, copy: CopyId, grant: GrantId) -> Result<bool> {
        let edge = self.edge(grant);
        let recipient = &self.cache.peers[&edge.recipient];
        if recipient.keys.is_none() {
            return Ok(false);
        }
        let (tip, horizon, recipient_epoch) = (edge.sending.tip, edge.sending.horizon, recipient.key_epoch);
        let place = if self.own_tips.get(&grant) == Some(&tip) {
            Place { seq: tip.seq + 1, ..tip }
        } else {
            Place { first: tip.seq + 1, run: self.entropy.number().max(1), seq: tip.seq + 1, parent: tip.run }
        };
        let header = Header {
            suite: SUITE,
            sender_epoch: self.cache.card.as_ref().map_or(0, |(_, card)| card.key_epoch as u8),
            recipient_epoch,
            grant,
            place,
            expires_at: original.expires_at,
            horizon,
            body_bytes: original.body_bytes,
            body_hash: original.body_hash,
            queued_after: Some(Header::queued_between(original.queued_after, original.queued_by)),
        };
        let Some(envelope) = self.envelop(header, original)? else { return Ok(false) };
        let envelope = envelope.bytes().clone();
        self.records
            .put(&entry_key(grant, place.seq), &Entry { copy, run: place.run, seq: place.seq, envelope })?;
        let sending = &mut self.edge_mut(grant).sending;
        (sending.tip, sending.horizon) = (place, horizon.max(header.expires_at));
        self.own_tips.insert(grant, place);
        self.cache.unaccepted.insert(grant);
        Ok(true)
    }

    /// `None` if the recipient has no usable key.
    pub(super) fn envelop(&self, header: Header, original: &Original) -> Result<Option<Envelope>> {
        let key = original.key.ok_or_else(|| Error::Damaged("a queued bundle has no key".into()))?;
        let recipient = &self.cache.peers[&self.edge(header.grant).recipient];
        let wrapped = recipient.keys.and_then(|(_, sealing_key)| {
            SealingPublicKey(sealing_key).wrap_key(&PayloadKey::from_bytes(key), self.network(), &header).ok()
        });
        Ok(wrapped.map(|wrapped| Envelope::sign(header, &wrapped, self.network(), &self.signing)))
    }

    fn waiting_key(&self, name: &str) -> Key<Waiting> {
        records::waiting().id(&self.blind(name).first_half())
    }
}
