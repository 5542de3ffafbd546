//! Gives each copy of a bundle its position, or keeps it waiting until it can have one.

use postern_wire::{GrantId, Header};

use super::Outbox;
use super::bundles::{envelop, sent_bundle, wrap};
use super::dating::{dated, latest_expiry, signed_time};
use super::orders::{has_left, mission_of};
use super::parked::Dates;
use super::unplaced::waiting_key;
use crate::directory::Directory;
use crate::records::{CopyId, Edge, SentBundle, Waiting};
use crate::transaction::Transaction;
use crate::{Result, State};

enum Decision {
    Go(GrantId),
    AwaitJoin,
    AwaitReopening,
    AwaitCheckpoint,
    AwaitReceipts,
    /// For whether a backup's original has given it up.
    AwaitCustodians,
    /// Only its header may go.
    Stop(State),
    GiveUp(State),
}

impl Outbox {
    pub(super) fn place_or_wait(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        copy: CopyId,
        name: &str,
    ) -> Result<()> {
        let meant_for = self.live_grant_to(directory, name);
        let is_next = !self.unplaced.contains(name) && !self.awaits_members(sent.number);
        if let Some(grant) =
            meant_for.filter(|grant| is_next && tx.clock.can_date() && !directory.is_held(*grant))
            && self.place(tx, directory, sent, (copy, State::Queued), grant)?
        {
            return Ok(());
        }
        if meant_for.is_none() || !tx.clock.can_date() {
            self.unplaced.await_checkpoint(name);
        }
        self.unplaced.own.insert(sent.number);
        let known_dead = self.grant_to(directory, name).filter(|_| meant_for.is_none());
        self.unplaced.wait(
            tx,
            sent,
            Waiting { copy, name: name.into(), meant_for, known_dead, was_submitted: false, recalled: None },
        )
    }

    /// Places or gives up the copies that wait, if anything has happened that could decide one.
    pub(crate) fn place_waiting(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let passed = tx.clock.passed(tx.now);
        let mut dates = Dates::new();
        for (name, is_routine) in self.unplaced.take_due(passed) {
            let (copies, mut parking) = self.unparked(tx, directory, (&name, is_routine), &mut dates)?;
            for waiting in copies {
                parking.begin_copy();
                self.give_ups.withdraw_question(waiting.copy);
                // An expiry is signed for good, so it waits for authority time.
                let sent = match dated(tx, waiting.copy.bundle)? {
                    Some(sent) => sent,
                    None if directory.is_revoked() => sent_bundle(tx, waiting.copy.bundle)?,
                    None => {
                        self.unplaced.await_checkpoint(&name);
                        self.unplaced.keep(name.clone());
                        continue;
                    }
                };
                let is_first = !self.unplaced.contains(&name);
                let is_own = self.unplaced.own.contains(&sent.number);
                let has_expired = sent.expires_at <= passed;
                if self.awaits_members(sent.number) && !has_expired && !directory.is_revoked() {
                    self.unplaced.keep(name.clone());
                    self.unplaced.expect_expiry(sent.expires_at);
                    continue;
                }
                let is_current = directory.checkpoint_time() >= sent.expires_at && !directory.lags();
                let (decision, before) = self.end_in_line(tx, directory, &sent, &waiting)?;
                let has_ended = before != State::Queued;
                let decision = match decision {
                    Decision::AwaitJoin if has_ended && directory.lags() => Decision::AwaitCheckpoint,
                    Decision::GiveUp(_) | Decision::AwaitJoin if has_ended => Decision::GiveUp(before),
                    Decision::AwaitJoin if has_expired && !is_current => Decision::AwaitCheckpoint,
                    // No copy of this phone has sent it, if the recipient has still not joined.
                    Decision::AwaitJoin if has_expired && !waiting.was_submitted => {
                        Decision::GiveUp(State::Expired)
                    }
                    Decision::AwaitJoin if has_expired => self
                        .last_word(tx, directory, &sent, &waiting, State::Expired)?
                        .map_or(Decision::AwaitReceipts, Decision::GiveUp),
                    Decision::GiveUp(state) => self
                        .last_word(tx, directory, &sent, &waiting, state)?
                        .map_or(Decision::AwaitReceipts, Decision::GiveUp),
                    decision => decision,
                };
                match decision {
                    Decision::GiveUp(state) if has_ended => self.settle(tx, waiting.copy, state)?,
                    Decision::GiveUp(state) => self.give_up(tx, directory, &sent, &waiting, state)?,
                    // Even if it has expired. Say that a backup holds A and B without positions, and the phone has since
                    // sent both. If the restored phone left A out, B could arrive ahead of the notice for A.
                    Decision::Go(grant)
                        if is_first && self.place(tx, directory, &sent, (waiting.copy, before), grant)? =>
                    {
                        let horizon = &mut self.sending.get_mut(grant).horizon;
                        *horizon = latest_expiry(tx, &sent)?.max(*horizon);
                        // The custodians have vouched for one that has ended otherwise.
                        if before == State::Unknown || !is_own && !has_ended {
                            tx.records.put(&waiting.copy.inherited_key(), &())?;
                        }
                    }
                    decision => {
                        if has_expired || matches!(decision, Decision::AwaitJoin) && !has_ended {
                            parking.park(&sent);
                        }
                        if matches!(decision, Decision::AwaitCheckpoint) {
                            self.unplaced.await_checkpoint(&name);
                        }
                        if has_ended {
                            self.unplaced.keep_place(name.clone());
                            continue;
                        }
                        self.unplaced.keep(name.clone());
                        if !has_expired {
                            self.unplaced.expect_expiry(sent.expires_at);
                        }
                        continue;
                    }
                }
                self.doubts.remove(&waiting.copy);
                self.give_ups.forget_question(waiting.copy);
                tx.records.delete(&waiting_key(tx, sent.number, &waiting))?;
                parking.end_copy();
            }
            parking.save(tx)?;
        }
        Ok(())
    }

    /// Returns what is to become of the copy, and its state.
    ///
    /// A copy can end while its edge lives on: it expires during a hold, or is an order that the edge no longer takes.
    /// Its sender is told at once, since a hold may last for good. But its header stays in line, or the next bundle could
    /// arrive ahead of the notice for a position that a backup's original gave it.
    fn end_in_line(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        waiting: &Waiting,
    ) -> Result<(Decision, State)> {
        let before = tx.records.get(&waiting.copy.key())?.state;
        let end = match self.decide(tx, directory, sent, waiting, before)? {
            Decision::Stop(state) => state,
            Decision::AwaitReopening
                if before == State::Queued && sent.expires_at <= tx.clock.passed(tx.now) =>
            {
                State::Expired
            }
            decision => return Ok((decision, before)),
        };
        let Some(state) = self.last_word(tx, directory, sent, waiting, end)? else {
            return Ok((Decision::AwaitReceipts, before));
        };
        self.advance(tx, waiting.copy, false, |_| state)?;
        self.doubts.remove(&waiting.copy);
        Ok((self.decide(tx, directory, sent, waiting, state)?, state))
    }

    fn decide(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        waiting: &Waiting,
        state: State,
    ) -> Result<Decision> {
        // Its ticket names a grant of which relays no longer tell.
        if waiting.meant_for.is_some_and(|grant| directory.find_edge(grant).is_none()) {
            return Ok(Decision::GiveUp(State::Unknown));
        }
        let Some(grant) = self.live_grant_to(directory, &waiting.name) else {
            // A backup's original may have sent it under a grant that came after an older checkpoint.
            let is_current = directory.checkpoint_time() > sent.queued_by
                && !directory.lags()
                && (directory.has_checkpoint_since_link()
                    || directory.checkpoint_time() >= latest_expiry(tx, sent)?);
            let dead = waiting.meant_for.or_else(|| self.grant_to(directory, &waiting.name));
            return Ok(match dead {
                _ if !is_current && !directory.is_revoked() => Decision::AwaitCheckpoint,
                Some(dead) => Decision::GiveUp(self.state_on_dead_edge(directory, dead)),
                None => Decision::GiveUp(State::NoGrant),
            });
        };
        let edge = directory.edge(grant);
        let mission = mission_of(tx, waiting.copy.bundle)?.filter(|_| state == State::Queued);
        let bar = self.bar(directory, sent, waiting, edge);
        let is_left_behind = mission.is_some() && tx.records.find(&waiting.copy.left_behind_key())?.is_some();
        Ok(match bar {
            Some(state) => Decision::GiveUp(state),
            None if directory.lags() && has_left(tx, grant, mission)? => Decision::AwaitCheckpoint,
            None if is_left_behind || has_left(tx, grant, mission)? => {
                Decision::Stop(if waiting.was_submitted { State::Unknown } else { State::NotMember })
            }
            None if directory.is_held(grant) => Decision::AwaitReopening,
            None if directory.peer(edge.recipient).keys.is_none() => Decision::AwaitJoin,
            None if state != State::Queued => Decision::Go(grant),
            None => match self.give_ups.was_given_up(tx, sent, waiting, grant)? {
                None => Decision::AwaitCustodians,
                Some(true) => Decision::GiveUp(State::InDoubt),
                Some(false) => Decision::Go(grant),
            },
        })
    }

    /// Why a copy must not go on a live edge. What was queued before a revocation stays dead, so only
    /// what certainly came after it goes: that was merely addressed by a directory that lagged.
    fn bar(&self, directory: &Directory, sent: &SentBundle, waiting: &Waiting, edge: &Edge) -> Option<State> {
        if waiting.meant_for == Some(edge.grant) {
            return None;
        }
        let ended = waiting.meant_for.filter(|old| !self.can_send_on(directory, *old));
        let follows_revocation = edge.follows.map_or(ended.is_none(), |(last, revoked_by)| {
            waiting.known_dead == Some(last) || sent.queued_after > revoked_by
        });
        let precedes_grant = sent.queued_by < edge.not_before;
        if follows_revocation && !(ended.is_some() && precedes_grant) {
            return None;
        }
        Some(match ended.map_or(State::Withheld, |old| self.state_on_dead_edge(directory, old)) {
            State::Withheld if !precedes_grant => State::InDoubt,
            state => state,
        })
    }

    /// Returns false if the recipient has no usable key.
    fn place(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        (copy, state): (CopyId, State),
        grant: GrantId,
    ) -> Result<bool> {
        let edge = directory.edge(grant);
        let (recipient, sending) = (directory.peer(edge.recipient), self.sending.get(grant));
        if recipient.keys.is_none() {
            return Ok(false);
        }
        let header = Header {
            version: sent.envelope_version(),
            sender_epoch: directory.key_epoch(),
            recipient_epoch: recipient.key_epoch,
            grant,
            expires_at: sent.expires_at,
            horizon: sending.horizon,
            body_bytes: sent.body_bytes,
            body_hash: sent.body_hash,
            mission: mission_of(tx, copy.bundle)?,
            ..Header::default()
        }
        .queued_within(signed_time(tx, sent)?);
        let header = self.position(tx, header)?;
        let envelope = match state {
            State::Queued => envelop(tx, directory, header, sent)?,
            _ => wrap(tx, directory, header, [0; 32]).map(|whole| whole.shrunk()),
        };
        let Some(envelope) = envelope else { return Ok(false) };
        self.append(tx, copy, &envelope, false)?;
        self.expect_expiry(tx, sent)?;
        Ok(true)
    }
}
