//! A restored node cannot always tell that its log is old. So every leader hears half of the relays before it
//! signs or numbers anything, and closes the log as soon as any relay proves it old. `restore` goes on from there.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{KeyRing, RelayId, Time, TimeBounds, WireError, pb};

use super::evidence::{self, checkpoint_in};
use crate::genesis::Past;
use crate::leader::proposer::{Proposer, Ticket};
use crate::leader::turn::{Turn, audit};
use crate::proto::Proto;
use crate::state::{Change, State};

/// Directory numbers that a leader may use for each millisecond of its reign without meeting a later leader's.
const DIRECTORY_NUMBERS_A_MILLISECOND: u64 = 1024;

#[derive(Default)]
pub(super) struct Hearing {
    /// Whether each is a witness: a relay whose disk is empty, or known to be old, is none until it has had a checkpoint.
    heard: BTreeMap<RelayId, bool>,
    /// Whether each is a witness that has had a lease since it started. Another's disk may be old, unknown to itself.
    sure: BTreeMap<RelayId, bool>,
    /// The latest that any relay has seen, for each key's epoch.
    checkpoints: BTreeMap<u32, pb::Checkpoint>,
    /// The highest rank of any checkpoint, for each key's epoch.
    ranks: BTreeMap<u32, u64>,
    /// The last proposal of keys, a placement or numbers. Until it is applied, no relay can be judged.
    learning: Ticket,
    /// Whether that proposal voids what has been heard, so that the reign starts afresh.
    ends_reign: bool,
}

impl Hearing {
    pub(super) fn is_settled(&self, log: &Proposer) -> bool {
        log.is_applied(self.learning) && !self.ends_reign
    }

    pub(super) fn is_ending(&self) -> bool {
        self.ends_reign
    }

    pub(super) fn must_start_afresh(&self, log: &Proposer) -> bool {
        log.is_applied(self.learning) && self.ends_reign
    }

    pub(super) fn learn(&mut self, turn: &Turn, log: &mut Proposer, changes: Vec<Change>) {
        self.learning = log.propose(turn.now, changes);
    }

    pub(super) fn start_afresh_after(&mut self, turn: &Turn, log: &mut Proposer, changes: Vec<Change>) {
        self.learn(turn, log, changes);
        self.ends_reign = true;
    }

    /// Logs what shows that the log is old. Call it only once the reign's first entry is applied: this one
    /// then counts only if no other leader has come between, so a leader that is merely deposed closes nothing.
    pub(super) fn close(&mut self, turn: &Turn, log: &mut Proposer, by: &str, mut news: Vec<Change>) {
        let retires = |change: &Change| matches!(change, Change::AdoptBulletin(_) | Change::RetireBefore(_));
        self.ends_reign = !turn.state.restore.is_closed || news.iter().any(retires);
        if !turn.state.restore.is_closed {
            tracing::warn!(
                by,
                "the log is old, so nothing is delivered until the relays have given the rest back"
            );
            news.extend([Change::Close, audit(turn, by, "recovery begins", String::new(), None)]);
        }
        self.learn(turn, log, news);
    }

    /// A node's folder remembers some things apart from its log.
    pub(super) fn check_folder(&mut self, turn: &Turn, log: &mut Proposer) {
        let (state, (epoch, placement)) = (turn.state, turn.noted_placement);
        if !self.is_settled(log) {
            return;
        }
        if turn.oldest_signer > state.roster.oldest_signer {
            let audit = evidence::audit_retirement(turn, "authority", turn.oldest_signer);
            self.close(turn, log, "authority", vec![Change::RetireBefore(turn.oldest_signer), audit]);
        } else if *epoch > state.roster.epoch() && placement.signer >= self.believed(state).oldest_signer() {
            let audit = audit(turn, "authority", "recall placement", format!("epoch {epoch}"), None);
            self.close(turn, log, "authority", vec![Change::Place(Proto(placement.clone())), audit]);
        } else if !state.restore.is_closed
            && ((turn.has_lost_placement() && turn.past == Past::InUse)
                || state.keys.epoch() < state.roster.oldest_signer)
        {
            self.close(turn, log, "authority", Vec::new());
        }
    }

    /// The keys whose word counts on checkpoints, revocations and placements.
    ///
    /// A key is out here as soon as its successor, whose card retires it, has signed a checkpoint. That checkpoint
    /// vouches for all that the old key had committed, and whatever else bears the old key may be forged.
    pub(super) fn believed(&self, state: &State) -> KeyRing {
        let mut ring = believed_by_log(state);
        ring.retire_before(ring.outgoing_before(self.newest_signer()));
        ring
    }

    /// Returns whether the relay has had one.
    pub(super) fn note_checkpoint(&mut self, state: &State, hello: &pb::RelayHello) -> bool {
        let signer = hello.checkpoint.as_ref().map_or(0, |signed| signed.signer);
        match checkpoint_in(hello, &self.believed(state)) {
            Ok(seen) => {
                let rank = self.ranks.entry(signer).or_default();
                *rank = seen.rank.max(*rank);
                if self.checkpoints.get(&signer).is_none_or(|known| known.number < seen.number) {
                    self.checkpoints.insert(signer, seen);
                }
            }
            // A relay that missed a retirement has kept its disk, though its checkpoint proves nothing more.
            Err(WireError::RetiredSigner(_)) => {}
            Err(_) => return false,
        }
        true
    }

    /// The relay has told all that it knows. Returns whether it has had a checkpoint.
    pub(super) fn hear(&mut self, state: &State, relay: RelayId, hello: &pb::RelayHello) -> bool {
        let has_checkpoint = self.note_checkpoint(state, hello);
        let is_witness = has_checkpoint && !hello.has_lost_data;
        *self.heard.entry(relay).or_default() |= is_witness;
        *self.sure.entry(relay).or_default() |= is_witness && hello.booted_by > 0;
        has_checkpoint
    }

    /// Who is unheard, unless half of the relays have kept running. One that has restarted may have been rolled back
    /// along with the log, which looks just like a power cut. No wait shows that an unheard relay has nothing newer.
    pub(super) fn stragglers(&self, state: &State) -> Vec<RelayId> {
        let roster = &state.roster;
        if roster.short_of_hearing(&self.sure) == 0 {
            return Vec::new();
        }
        // One that the log turns away can never be heard, and has been given nothing that is later than the log.
        let is_awaited = |relay: &RelayId| !self.has_heard(*relay) && roster.refusal(*relay).is_none();
        roster.witnesses().into_iter().filter(is_awaited).collect()
    }

    pub(super) fn has_heard(&self, relay: RelayId) -> bool {
        self.heard.contains_key(&relay)
    }

    /// Witnesses or not.
    pub(super) fn has_heard_half(&self, state: &State) -> bool {
        state.roster.short_of_hearing(&self.heard.keys().map(|relay| (*relay, true)).collect()) == 0
    }

    pub(super) fn witnesses_missing(&self, state: &State) -> usize {
        state.roster.short_of_hearing(&self.heard)
    }

    pub(super) fn newest(&self) -> pb::Checkpoint {
        self.checkpoints.values().next_back().cloned().unwrap_or_default()
    }

    /// Like [`Self::newest`], unless a retirement that came to light since has put its key out.
    pub(super) fn newest_believed(&self, state: &State) -> pb::Checkpoint {
        let is_believed = self.newest_signer() >= self.believed(state).oldest_signer();
        if is_believed { self.newest() } else { pb::Checkpoint::default() }
    }

    pub(super) fn highest_rank(&self, state: &State) -> u64 {
        self.ranks.range(self.believed(state).oldest_signer()..).map(|(_, rank)| *rank).max().unwrap_or(0)
    }

    fn newest_signer(&self) -> u32 {
        self.checkpoints.keys().next_back().copied().unwrap_or(0)
    }

    /// The key that the root key's order to go on without some relays must see retired. A checkpoint under a later
    /// key shows that the order was carried out and lost, and that the relays may hold more since.
    pub(super) fn resumed_at_key(&self, state: &State) -> Option<u32> {
        state.restore.resumed_at_key.filter(|key| self.newest_signer() <= *key)
    }

    /// The last time that any witness knows of, or the log if relays have gone by it.
    pub(super) fn last_time(&self, state: &State) -> TimeBounds {
        let newest = self.newest();
        if newest.number > state.lead.checkpoint || !state.lead.has_leased {
            newest.time()
        } else {
            state.lead.time
        }
    }

    /// The change that takes the offset to UTC from a witness. Wall clocks say nothing without it, and its card comes later.
    pub(super) fn lost_offset(&self, state: &State) -> Option<Change> {
        let newest = self.newest_believed(state);
        let (at, offset) = (newest.time().early, Duration::from_millis(newest.utc_offset_ms));
        (offset > state.steps.utc_offset()).then_some(Change::SetUtcOffset {
            at,
            offset,
            founded_at: Time(0),
        })
    }

    /// The next numbers for checkpoints and the directory. They go on from the time, which takes them past those
    /// of a lost log that only unheard relays have seen.
    pub(super) fn fresh_numbers(&self, state: &State, time: Time) -> (u64, u64) {
        let numbers_in = |ms: u64| ms.saturating_mul(DIRECTORY_NUMBERS_A_MILLISECOND);
        let mut numbers = (time.0, numbers_in(time.0));
        // Wrong clocks can have put any key's numbers ahead of the time, and a lost log has then gone on from there.
        for (_, seen) in self.checkpoints.range(self.believed(state).oldest_signer()..) {
            let since = time.0.saturating_sub(seen.time_early);
            numbers.0 = numbers.0.max(seen.number.saturating_add(since));
            numbers.1 = numbers.1.max(seen.directory.saturating_add(numbers_in(since + 1)));
        }
        numbers
    }
}

/// Like [`Hearing::believed`], without what relays' checkpoints show.
pub(super) fn believed_by_log(state: &State) -> KeyRing {
    let mut ring = state.keys.ring().clone();
    ring.retire_before(state.keys.outgoing_before());
    ring
}
