//! A restored node cannot always tell that its log is old. So every leader hears a majority of the
//! relays, and adopts what they know and it does not, before it signs or numbers anything.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use postern_wire::{BootTime, KeyRing, RelayId, RequestId, Signable, Time, TimeBounds, pb};

use super::Turn;
use super::proposer::{Proposer, Ticket};
use super::recovery::Recovery;
use crate::clock::{Reading, RelayWalls};
use crate::format::Proto;
use crate::state::{Change, State};

/// Each takes a signature check of about 30 µs.
const ITEMS_A_POLL: usize = 128;
/// Directory numbers that a leader may use for each millisecond of its reign without meeting a later leader's.
const DIRECTORY_NUMBERS_A_MILLISECOND: u64 = 1024;

/// A Recall that asks for nothing, to be narrowed.
const NOTHING: pb::Recall =
    pb::Recall { revocations_after: u64::MAX, placement_after: u64::MAX, directory_after: u64::MAX };

#[derive(Default)]
pub(super) struct Hearing {
    /// Whether each is a witness: a relay with an empty disk is none until it has had a checkpoint.
    heard: BTreeMap<RelayId, bool>,
    clocks: BTreeMap<RelayId, Reading>,
    pub walls: RelayWalls,
    /// The highest that any witness has seen.
    newest: pb::Checkpoint,
    /// Revocations that the log lacks, by the checkpoint number of the witness that had them.
    lists: Vec<(u64, Vec<(RequestId, pb::Signed)>)>,
    proposed: BTreeSet<RequestId>,
    cards: VecDeque<pb::Signed>,
    grants: VecDeque<pb::Signed>,
    /// The last proposal that must be applied before anyone gets a checkpoint.
    adopted: Ticket,
    directory_adopted: Ticket,
    concluded: bool,
    /// Whether a relay has shown a directory number from a lost log.
    has_lost_numbers: bool,
    pub recovery: Recovery,
    /// A newer placement that came after the conclusion. Its relays have not been heard.
    reopening: Option<Ticket>,
}

/// What to ask a relay whose Hello shows that it knows more than the log.
pub(super) fn recall_for(state: &State, hello: &pb::RelayHello) -> Option<pb::Recall> {
    let has_more_revocations = !state.revocations.starts_with(hello.revocation, &hello.revocation_hash);
    let has_lost_items = has_lost_numbers(state, hello);
    let knows_more = has_more_revocations
        || has_lost_items
        || hello.placement_epoch > state.roster.epoch()
        || hello.signer > state.keys.ring().complete_through();
    knows_more.then(|| pb::Recall {
        // Its list may have forked anywhere.
        revocations_after: if has_more_revocations { 0 } else { hello.revocation },
        placement_after: state.roster.epoch(),
        // A log that was restored twice may also lack older items, which it had adopted after the first time.
        directory_after: if has_lost_items { 0 } else { NOTHING.directory_after },
    })
}

fn has_lost_numbers(state: &State, hello: &pb::RelayHello) -> bool {
    [hello.directory, hello.followed].into_iter().any(|number| state.directory.never_gave(number))
}

/// What to ask a relay that the log does not know, but that a lost placement may name.
pub(super) fn recall_for_stranger(state: &State, hello: &pb::RelayHello) -> Option<pb::Recall> {
    let placement_after = state.roster.epoch();
    (hello.placement_epoch > placement_after).then_some(pb::Recall { placement_after, ..NOTHING })
}

impl Hearing {
    /// Takes one frame of an answer. Only what the authority once signed is believed.
    pub(super) fn take(
        &mut self,
        turn: &Turn,
        log: &mut Proposer,
        hello: &pb::RelayHello,
        recalled: pb::Recalled,
        ring: &mut KeyRing,
    ) {
        let state = turn.state;
        self.has_lost_numbers |= has_lost_numbers(state, hello);
        // Stopping at the first bad one bounds the signature checks that a stranger can cause.
        let signers =
            recalled.signers.into_iter().map_while(|card| Some((ring.add_signer(&card).ok()?, card)));
        let new_signers = signers.filter(|(is_new, _)| *is_new);
        let mut changes: Vec<_> = new_signers.map(|(_, card)| Change::AdoptSigner(Proto(card))).collect();
        let is_newer = |signed: &pb::Signed| {
            ring.open::<pb::Placement>(signed).is_ok_and(|placement| placement.epoch > state.roster.epoch())
        };
        let placement = recalled.placement.filter(is_newer);
        let reopens = self.concluded && placement.is_some();
        changes.extend(placement.map(|signed| Change::Place(Proto(signed))));
        let bulletin = recalled.bulletin.and_then(|signed| ring.open::<pb::Bulletin>(&signed).ok());
        let bulletin = bulletin.filter(|bulletin| bulletin.number > state.roster.bulletin_number);
        changes.extend(bulletin.map(|bulletin| Change::AdoptBulletin(Proto(bulletin))));
        if !changes.is_empty() {
            self.adopted = log.propose(turn.now, changes);
            self.reopening = self.reopening.or(reopens.then_some(self.adopted));
        }

        let lacked = recalled.revocations.into_iter().filter_map(|signed| {
            let request = RequestId::parse(&pb::Revocation::unverified(&signed).ok()?.request).ok()?;
            let is_lacked =
                state.revocations.number_of(request).is_none() && !self.proposed.contains(&request);
            (is_lacked && ring.open::<pb::Revocation>(&signed).is_ok()).then_some((request, signed))
        });
        let lacked: Vec<_> = lacked.collect();
        if !lacked.is_empty() {
            self.lists.push((checkpoint_in(hello, ring).unwrap_or_default().number, lacked));
        }
        let directory = recalled.directory.unwrap_or_default();
        self.cards.extend(directory.cards);
        self.grants.extend(directory.grants);
    }

    /// The relay has told all that it knows. Returns whether it is a witness.
    pub(super) fn hear(
        &mut self,
        relay: RelayId,
        hello: &pb::RelayHello,
        (listening, said_at): (BootTime, BootTime),
        ring: &KeyRing,
    ) -> bool {
        self.walls.record(relay, Time(hello.wall_clock), said_at);
        let checkpoint = checkpoint_in(hello, ring);
        *self.heard.entry(relay).or_default() |= checkpoint.is_some();
        let Some(checkpoint) = checkpoint else { return false };
        if hello.time_early != 0 && hello.time_early <= hello.time_late {
            let bounds = TimeBounds { early: Time(hello.time_early), late: Time(hello.time_late) };
            self.clocks.insert(relay, Reading::from_relay(bounds, listening, said_at));
        }
        if checkpoint.number > self.newest.number {
            self.newest = checkpoint;
        }
        true
    }

    pub(super) fn has_heard(&self, relay: RelayId) -> bool {
        self.heard.contains_key(&relay)
    }

    pub(super) fn witnesses_missing(&self, state: &State) -> usize {
        state.roster.short_of_hearing(&self.heard)
    }

    /// Then the log may take a revoked operator for a valid one.
    pub(super) fn has_unadopted_revocations(&self) -> bool {
        !self.lists.is_empty()
    }

    pub(super) fn must_reopen(&self, log: &Proposer) -> bool {
        self.reopening.is_some_and(|ticket| log.is_applied(ticket))
    }

    pub(super) fn clocks(&self) -> Vec<Reading> {
        self.clocks.values().copied().collect()
    }

    /// The last time that the log or any witness knows of.
    pub(super) fn last_time(&self, state: &State) -> TimeBounds {
        if self.newest.number > state.lead.checkpoint {
            TimeBounds { early: Time(self.newest.time_early), late: Time(self.newest.time_late) }
        } else {
            state.lead.time
        }
    }

    /// Numbers go on from the time, which takes them past those of lost logs that no witness saw.
    pub(super) fn conclude(&mut self, turn: &Turn, log: &mut Proposer, time: Time) {
        let checkpoint = self.newest.number.max(time.0);
        let directory =
            (self.newest.directory + 1).max(time.0.saturating_mul(DIRECTORY_NUMBERS_A_MILLISECOND));
        self.newest.number = 0;
        let mut changes = vec![Change::SkipNumbers { checkpoint, directory }];
        // It is logged, since the relays that could tell a later leader are about to get new numbers.
        changes.extend(self.has_lost_numbers.then_some(Change::SetRecovering(true)));
        self.adopted = log.propose(turn.now, changes);
        self.concluded = true;
    }

    /// Whether the log has all that was heard, but for cards and grants.
    pub(super) fn is_adopted(&self, log: &Proposer) -> bool {
        log.is_applied(self.adopted) && (!self.concluded || self.lists.is_empty())
    }

    pub(super) fn is_directory_adopted(&self, log: &Proposer) -> bool {
        self.cards.is_empty() && self.grants.is_empty() && log.is_applied(self.directory_adopted)
    }

    /// Ends the recovery once enough custodians of each partition have told what they have.
    pub(super) fn await_custodians(
        &mut self,
        turn: &Turn,
        log: &mut Proposer,
        is_recalling: impl Fn() -> bool,
    ) {
        if turn.state.directory.is_recovering()
            && self.recovery.review(turn, &self.heard, is_recalling())
            && self.is_directory_adopted(log)
        {
            tracing::info!("the custodians are heard, and the directory is whole again");
            self.directory_adopted = log.propose(turn.now, vec![Change::SetRecovering(false)]);
        }
    }

    /// Whether the log has every device and grant that a relay in reach could tell of.
    pub(super) fn knows_directory(&self, state: &State, log: &Proposer) -> bool {
        self.is_directory_adopted(log) && (!state.directory.is_recovering() || self.recovery.is_overdue())
    }

    pub(super) fn adopt(&mut self, turn: &mut Turn, log: &mut Proposer) {
        let (state, newest) = (turn.state, &self.newest);
        if log.is_applied(self.adopted) {
            // This may release the leader from hearing relays that have long been replaced.
            if newest.effective_epoch.min(state.roster.epoch()) > state.roster.effective_epoch {
                self.adopted =
                    log.propose(turn.now, vec![Change::AdoptEffectiveEpoch(newest.effective_epoch)]);
            } else if self.concluded && newest.number > state.lead.checkpoint {
                let skip = Change::SkipNumbers { checkpoint: newest.number, directory: newest.directory };
                self.adopted = log.propose(turn.now, vec![skip]);
            }
        }
        if self.concluded {
            self.adopt_revocations(turn, log);
            self.adopt_directory(turn, log);
        }
    }

    /// If lists have forked, the one under the newest checkpoint keeps its numbers.
    fn adopt_revocations(&mut self, turn: &Turn, log: &mut Proposer) {
        self.lists.sort_by_key(|(checkpoint, _)| Reverse(*checkpoint));
        for (request, signed) in self.lists.drain(..).flat_map(|(_, list)| list) {
            if self.proposed.insert(request) {
                tracing::warn!(%request, "adopting a revocation that a relay has and the log lacks");
                self.adopted = log.propose(turn.now, vec![Change::AdoptRevocation(Proto(signed))]);
            }
        }
    }

    fn adopt_directory(&mut self, turn: &mut Turn, log: &mut Proposer) {
        if !self.is_adopted(log) || (self.cards.is_empty() && self.grants.is_empty()) {
            return;
        }
        let (directory, ring) = (&turn.state.directory, turn.state.keys.ring());
        let cards = self.cards.drain(..self.cards.len().min(ITEMS_A_POLL));
        let grants = self.grants.drain(..self.grants.len().min(ITEMS_A_POLL - cards.len()));
        let cards = cards.filter_map(|signed| open_if(ring, &signed, |card| directory.lacks_card(card)));
        let grants = grants.filter_map(|signed| open_if(ring, &signed, |grant| directory.lacks_grant(grant)));
        let changes: Vec<_> = cards.map(Change::AdoptCard).chain(grants.map(Change::AdoptGrant)).collect();
        if !changes.is_empty() {
            self.directory_adopted = log.propose(turn.now, changes);
        }
        turn.wake_at(turn.now);
    }
}

fn checkpoint_in(hello: &pb::RelayHello, ring: &KeyRing) -> Option<pb::Checkpoint> {
    ring.open(hello.checkpoint.as_ref()?).ok()
}

/// Spends a signature check only on what is wanted.
fn open_if<T: Signable>(
    ring: &KeyRing,
    signed: &pb::Signed,
    wanted: impl Fn(&T) -> bool,
) -> Option<Proto<T>> {
    T::unverified(signed).ok().filter(wanted).and_then(|_| ring.open(signed).ok()).map(Proto)
}
