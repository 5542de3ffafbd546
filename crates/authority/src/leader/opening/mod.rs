//! From a reign's start until it gives leases: hears relays, finds the time, and restores a log that is old.
//!
//! `admission` questions each relay, and `evidence` says what its answers prove. `hearing` keeps who has been heard.
//! `restore` and `papers` take back what a closed log lacks.

mod admission;
mod evidence;
mod hearing;
mod papers;
mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::limits::LEASE_AGE_MAX;
use postern_wire::{BootTime, LinkId, RelayId, Time, TimeBounds, pb};

use super::gathering::RELAYS_EXPECTED;
use super::proposer::{Proposer, Ticket};
use super::timekeeping::Timekeeping;
use super::turn::Turn;
use crate::clock::Clock;
use crate::state::{Change, Lag, State};
pub(super) use admission::Admitting;
use admission::Applicant;
pub(super) use evidence::MISLED;
use hearing::Hearing;
use restore::Restoring;
pub(super) use restore::lacks_key;

pub(super) const UNFOUNDED: &str = "the authority knows no relay, and changes nothing until it does; if this \
    network has ever had relays, start them, and only if it is new, run `postern authority found --root-key FILE`";

/// Numbers that go on from this long after the last known time pass those that only unheard relays have seen.
const UNSEEN_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Hearing,
    /// The log has all that half of the relays knew of revocations and operators. The reign has the time, unless
    /// that needs an operator, who must be able to cut a phone off first.
    Informed,
    /// It gives leases.
    Open,
}

pub(super) struct Opening {
    began: BootTime,
    /// Since when relays could be heard. Until then the leader has waited for its own log.
    listens_since: Option<BootTime>,
    phase: Phase,
    /// Whether the log has skipped to numbers of its own while the time was unknown.
    has_stopgap_numbers: bool,
    applicants: BTreeMap<LinkId, Applicant>,
    /// Those of them that are amid an answer.
    sending: BTreeSet<RelayId>,
    hearing: Hearing,
    restoring: Restoring,
    /// The last proposal of a step in the time.
    step: Ticket,
    /// The checkpoint's number that the reign skips to, though the log may have yet to do so.
    skipped_to: u64,
}

impl Opening {
    pub(super) fn new(now: BootTime) -> Self {
        Self {
            began: now,
            listens_since: None,
            phase: Phase::Hearing,
            has_stopgap_numbers: false,
            applicants: BTreeMap::new(),
            sending: BTreeSet::new(),
            hearing: Hearing::default(),
            restoring: Restoring::new(now),
            step: Ticket::default(),
            skipped_to: 0,
        }
    }

    pub(super) fn began(&self) -> BootTime {
        self.began
    }

    /// Before the reign's first.
    pub(super) fn last_checkpoint(&self, state: &State) -> u64 {
        state.lead.checkpoint.max(self.skipped_to)
    }

    pub(super) fn is_informed(&self) -> bool {
        self.phase != Phase::Hearing
    }

    pub(super) fn is_open(&self) -> bool {
        self.phase == Phase::Open
    }

    pub(super) fn has_heard(&self, relay: RelayId) -> bool {
        self.hearing.has_heard(relay)
    }

    pub(super) fn is_sending(&self, relay: RelayId) -> bool {
        self.sending.contains(&relay)
    }

    pub(super) fn witnesses_missing(&self, state: &State) -> usize {
        self.hearing.witnesses_missing(state)
    }

    /// The relays that the hearing of a log that is not closed waits for, though half of the relays are heard.
    pub(super) fn stragglers(&self, state: &State) -> Vec<RelayId> {
        let is_over = self.is_informed() || state.restore.is_closed;
        if is_over || !self.hearing.has_heard_half(state) {
            Vec::new()
        } else {
            self.hearing.stragglers(state)
        }
    }

    /// Whether the hearing is more than that of an election, which ends by itself: most nodes have restarted, or relays
    /// that it needs have had their time.
    pub(super) fn follows_outage(&self, turn: &Turn) -> bool {
        let is_overdue = self.listens_since.is_some_and(|since| turn.now >= since + RELAYS_EXPECTED);
        turn.clocks.kept().is_none_or(|clock| !have_run_through(turn, clock.at(turn.now)))
            || (is_overdue && !self.hearing.has_heard_half(turn.state))
    }

    /// Whether deliveries have stopped for everyone, and an operator has had to leave requests with whoever was in reach.
    pub(super) fn follows_standstill(&self, turn: &Turn, timekeeping: &Timekeeping) -> bool {
        let has_lapsed = timekeeping.time(turn).early > self.last_open(turn.state) + LEASE_AGE_MAX;
        !self.is_open() && turn.state.lead.has_leased && has_lapsed
    }

    /// After a standstill a single relay may keep a restriction. So each that is in reach gets the time to say so.
    fn awaits_keepers(&self, turn: &Turn, timekeeping: &Timekeeping) -> bool {
        let roster = &turn.state.roster;
        self.listens_since.is_some_and(|since| turn.now < since + RELAYS_EXPECTED)
            && self.follows_standstill(turn, timekeeping)
            && roster.witnesses().into_iter().any(|it| !self.has_heard(it) && roster.refusal(it).is_none())
    }

    /// The last time at which the authority is known to have been open. Relays save only some checkpoints.
    pub(super) fn last_open(&self, state: &State) -> Time {
        let (_, committed_at) = state.last_commit().unwrap_or_default();
        self.hearing.newest_believed(state).time().early.max(state.lead.time.early).max(committed_at)
    }

    /// The last of the log's revocations that relays are known to have been given.
    pub(super) fn last_published(&self, state: &State) -> u64 {
        let (newest, (committed, _)) =
            (self.hearing.newest_believed(state), state.last_commit().unwrap_or_default());
        let is_of_this_log = state.revocations.starts_with(newest.revocation, &newest.revocation_hash);
        committed.max(if is_of_this_log { newest.revocation } else { 0 })
    }

    /// Whether the log has all that has been learnt of keys, placements and numbers.
    pub(super) fn is_settled(&self, log: &Proposer) -> bool {
        self.hearing.is_settled(log)
    }

    pub(super) fn must_start_afresh(&self, log: &Proposer) -> bool {
        self.hearing.must_start_afresh(log)
    }

    /// What a closed log waits for.
    pub(super) fn wait<'a>(&'a self, state: &'a State) -> Wait<'a> {
        Wait { state, hearing: &self.hearing, restoring: &self.restoring }
    }

    /// Whether a closed log has yet to get, or to adopt, what a relay in reach has.
    pub(super) fn is_taking_back(&self, turn: &Turn, log: &Proposer) -> bool {
        !self.restoring.is_idle(log) || self.applicants.values().any(|applicant| applicant.is_answering(turn))
    }

    /// Whether the log has all that relays could give back, and lacks no key.
    pub(super) fn is_whole(&self, turn: &Turn, log: &Proposer) -> bool {
        self.is_informed()
            && (!turn.state.restore.is_closed
                || !self.is_taking_back(turn, log) && self.restoring.is_done(turn.state, log, &self.hearing))
    }

    /// Whether a relay has shown a placement that the log has yet to take.
    pub(super) fn has_met_placement(&self) -> bool {
        self.restoring.has_offer() || self.hearing.is_ending()
    }

    pub(super) fn take_unvouched_placement(&mut self, turn: &Turn) -> Option<Vec<Change>> {
        self.restoring.take_offer_if(turn, !self.restoring.unvouched(turn.state).is_empty())
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.applicants.remove(&link);
    }

    pub(super) fn check_folder(&mut self, turn: &Turn, log: &mut Proposer) {
        self.hearing.check_folder(turn, log);
    }

    /// Takes the next step towards [`Phase::Open`].
    pub(super) fn advance(
        &mut self,
        turn: &mut Turn,
        log: &mut Proposer,
        timekeeping: &mut Timekeeping,
        may_open: bool,
    ) {
        let (state, is_closed, was_informed) = (turn.state, turn.state.restore.is_closed, self.is_informed());
        if self.hearing.is_settled(log) {
            let relays_due = *self.listens_since.get_or_insert(turn.now) + RELAYS_EXPECTED;
            if turn.now < relays_due {
                turn.wake_at(relays_due);
            }
        }
        if is_closed {
            self.restoring.poll(turn, log, &mut self.hearing, was_informed);
        }
        let has_heard = self.hearing.is_settled(log)
            && !turn.has_lost_placement()
            && self.hearing.has_heard_half(state)
            && (!is_closed || self.witnesses_missing(state) == 0 && self.restoring.has_operators(log));
        if !has_heard {
            return timekeeping.call_off_search();
        } else if timekeeping.clock().is_none() {
            if let Some(offset) = self.hearing.lost_offset(state) {
                return self.hearing.learn(turn, log, vec![offset]);
            }
            let clock = timekeeping.search(turn, self.hearing.last_time(state));
            // A log is not old if every relay bears it out, or half that have kept running, or most nodes that have.
            let is_in_doubt = !is_closed && !was_informed && !self.hearing.stragglers(state).is_empty();
            if is_in_doubt && clock.is_none_or(|clock| !have_run_through(turn, clock.at(turn.now))) {
                timekeeping.call_off_search();
            } else if let Some(clock) = clock {
                self.set_clock(turn, log, timekeeping, clock);
                turn.wake_at(turn.now);
            } else if timekeeping.is_unknown() && !was_informed {
                self.go_on_without_time(turn, log);
            }
            return;
        }
        self.phase = Phase::Informed;
        if !is_closed && state.blindly_dated().next().is_some() {
            self.hearing.learn(turn, log, vec![Change::BoundBlindDates { by: timekeeping.time(turn).late }]);
        } else if !is_closed {
            // A lost log may have used the announced key. Its checkpoints would pass for later than this reign's.
            if may_open
                && !self.awaits_keepers(turn, timekeeping)
                && !state.keys.is_announcing()
                && turn.unlogged_members().is_none()
            {
                self.phase = Phase::Open;
            }
        } else if !was_informed {
            turn.wake_at(turn.now);
        } else if !self.is_taking_back(turn, log) {
            self.restoring.leave_if_done(turn, log, &mut self.hearing, timekeeping.likeliest_time(turn));
        }
    }

    /// Changes to devices and grants need numbers, and so does taking them back.
    fn go_on_without_time(&mut self, turn: &mut Turn, log: &mut Proposer) {
        if !std::mem::replace(&mut self.has_stopgap_numbers, true) {
            let time = self.hearing.last_time(turn.state).late + UNSEEN_MAX;
            let (_, directory) = self.hearing.fresh_numbers(turn.state, time);
            self.hearing.learn(turn, log, vec![Change::SkipNumbers { checkpoint: 0, directory }]);
        } else {
            self.phase = Phase::Informed;
            turn.wake_at(turn.now);
        }
    }

    /// The first clock of a reign gives it its numbers. A closed log keeps its last checkpoint's until it opens.
    pub(super) fn set_clock(
        &mut self,
        turn: &Turn,
        log: &mut Proposer,
        timekeeping: &mut Timekeeping,
        clock: Clock,
    ) {
        let is_first = timekeeping.clock().is_none();
        let mut changes = Vec::from_iter(self.step_to(turn, timekeeping, clock.at(turn.now)));
        if !changes.is_empty() {
            self.step = log.next_ticket();
        }
        timekeeping.set(clock);
        if is_first {
            let (checkpoint, directory) =
                self.hearing.fresh_numbers(turn.state, timekeeping.likeliest_time(turn));
            let checkpoint = if turn.state.restore.is_closed { 0 } else { checkpoint };
            changes.extend(outage(turn, clock.at(turn.now)));
            let skip = Change::SkipNumbers { checkpoint, directory };
            self.skipped_to = checkpoint;
            // After a mere election, the first checkpoint need not wait for a sync of this. It still precedes every number.
            if changes.is_empty() && turn.state.lead.has_leased && !turn.state.restore.is_closed {
                log.send_along(skip);
            } else {
                self.hearing.learn(turn, log, changes.into_iter().chain([skip]).collect());
            }
        } else {
            log.propose(turn.now, changes);
        }
    }

    /// What the time is if nobody sets it: as running machines have carried it on, or else as it was last known.
    pub(super) fn time_so_far(&self, turn: &Turn, timekeeping: &Timekeeping) -> TimeBounds {
        let logged = self.hearing.last_time(turn.state);
        timekeeping.carried_time(turn, logged).unwrap_or(logged)
    }

    /// The change that records a step forward, if that time is one.
    fn step_to(&self, turn: &Turn, timekeeping: &Timekeeping, time: TimeBounds) -> Option<Change> {
        let (logged, checkpoint) = (self.hearing.last_time(turn.state), turn.state.lead.checkpoint);
        match timekeeping.carried_time(turn, logged) {
            Some(carried) => Lag::between(carried, time, checkpoint).map(Change::NoteLag),
            None if logged == TimeBounds::default() => None,
            None => Some(Change::NoteGap(Lag::across_gap(logged, time, checkpoint))),
        }
    }

    /// Until then no other node hears of the time, or a next leader could go by it and know of no step.
    pub(super) fn has_logged_step(&self, log: &Proposer) -> bool {
        log.is_applied(self.step)
    }
}

/// What a closed log waits for.
#[derive(Clone, Copy)]
pub(super) struct Wait<'a> {
    state: &'a State,
    hearing: &'a Hearing,
    restoring: &'a Restoring,
}

impl Wait<'_> {
    /// By then, whoever is still unheard is out of reach.
    pub(super) fn expects_relays_until(self) -> BootTime {
        self.restoring.expects_relays_until()
    }

    pub(super) fn unheard(self) -> Vec<RelayId> {
        self.restoring.unheard(self.state)
    }

    /// Those of them that only a write-off under the root key gives up.
    pub(super) fn needed(self) -> BTreeSet<RelayId> {
        self.restoring.needed(self.state)
    }

    pub(super) fn has_past(self) -> bool {
        self.restoring.has_past()
    }

    pub(super) fn unvouched(self) -> Vec<pb::RelayCard> {
        self.restoring.unvouched(self.state)
    }

    pub(super) fn has_majority(self, is_up: impl Fn(RelayId) -> bool) -> bool {
        self.restoring.has_majority(self.state, is_up)
    }

    /// Whether the relays that have been heard had every confirmed device between them.
    pub(super) fn has_heard_of_every_name(self) -> bool {
        self.restoring.has_keys() && self.needed().is_empty()
    }

    /// Whether the root key has ordered it to go on without some relays.
    pub(super) fn is_resumed(self) -> bool {
        self.hearing.resumed_at_key(self.state).is_some()
    }

    pub(super) fn needs_nobody(self) -> bool {
        self.restoring.needs_nobody(self.state, self.hearing)
    }
}

/// Whether most nodes have run since the log's last checkpoint. One of those would have any entry that was committed since.
/// Only a time that a node has kept can tell how long ago that was: wall clocks that are behind would make it seem recent.
fn have_run_through(turn: &Turn, time: TimeBounds) -> bool {
    let running = turn.nodes.running_for(time.late - turn.state.lead.time.early, turn.now);
    turn.clocks.kept().is_some() && running > turn.members.unwrap_or(&turn.state.roster.authorities).len() / 2
}

/// The change that records an outage, if there was one. A closed log records what it has lost when it opens.
fn outage(turn: &Turn, time: TimeBounds) -> Option<Change> {
    let State { lead, roster, restore, .. } = turn.state;
    let is_in_use = lead.has_leased && roster.placed.is_some();
    (is_in_use && !restore.is_closed && !have_run_through(turn, time))
        .then_some(Change::Outage { until: time.late })
}
