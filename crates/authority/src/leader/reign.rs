//! Holds the leader's parts, and gives each its turn. Operators' requests may look at the parts, but change only the
//! log, the tending of rules, and what has a method here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use postern_names::Looks;
use postern_wire::{
    BootTime, Entropy, Floor, GrantId, LinkId, PublicKey, RelayId, RequestId, Statement, Time, TimeBounds, pb,
};

use super::chores::Chores;
use super::gathering::Gathering;
use super::held_edges::{Edges, HeldEdges};
use super::isolation::Isolation;
use super::lanes::Lanes;
use super::opening::{Admitting, Opening};
use super::proposer::{Proposer, Ticket};
use super::relays::Relays;
use super::tending::Tending;
use super::timekeeping::Timekeeping;
use super::turn::Turn;
use crate::clock::Clock;
use crate::state::{Change, Entry, Line, State};

pub(crate) struct Reign {
    term: u64,
    pub(super) log: Proposer,
    pub(super) tending: Tending,
    pub(super) isolation: Isolation,
    pub(super) lanes: Lanes,
    /// The revocations of the replacements whose commit no operator has been told of.
    pub(super) unreported_replacements: BTreeSet<u64>,
    /// The number of the last revocation that an earlier leader logged.
    pub(super) revocations_inherited: u64,
    /// What each node last signed with, by its key.
    pub(super) floors: BTreeMap<Bytes, Floor>,
    timekeeping: Timekeeping,
    opening: Opening,
    relays: Relays,
    chores: Chores,
    naming: Weak<()>,
    /// The names of missions that are on their way through the log.
    pub(super) coming_missions: Vec<Weak<Looks>>,
    backdated_to: Option<Time>,
    gathering: Gathering,
    /// The last proposal that moves a held-up operation on. The next waits for it, so each sees what the last has held.
    pub(super) operating: Ticket,
    /// The last proposal that says of an operation that its asker has heard the answer.
    pub(super) closing: Ticket,
    /// The held-up operations that this leader has weighed with a whole log, and found still to be done.
    pub(super) confirmed_holds: BTreeSet<RequestId>,
    pub(super) held_edges: HeldEdges,
}

impl Reign {
    pub(super) fn begin(
        state: &State,
        term: u64,
        now: BootTime,
        entropy: &mut Entropy,
        edges_an_entry: usize,
    ) -> Self {
        Self {
            term,
            log: Proposer::begin(now, entropy, state.restore.is_from_backup, edges_an_entry),
            tending: Tending::default(),
            isolation: Isolation::default(),
            lanes: Lanes::default(),
            unreported_replacements: BTreeSet::new(),
            revocations_inherited: state.revocations.latest(),
            floors: BTreeMap::new(),
            timekeeping: Timekeeping::default(),
            opening: Opening::new(now),
            relays: Relays::new(state, now),
            chores: Chores::default(),
            naming: Weak::new(),
            coming_missions: Vec::new(),
            backdated_to: None,
            gathering: Gathering::default(),
            operating: Ticket::default(),
            closing: Ticket::default(),
            confirmed_holds: BTreeSet::new(),
            held_edges: HeldEdges::default(),
        }
    }

    pub(super) fn term(&self) -> u64 {
        self.term
    }

    pub(super) fn timekeeping(&self) -> &Timekeeping {
        &self.timekeeping
    }

    pub(super) fn opening(&self) -> &Opening {
        &self.opening
    }

    pub(super) fn relays(&self) -> &Relays {
        &self.relays
    }

    pub(super) fn lacks_time(&self) -> bool {
        self.opening.is_informed() && self.timekeeping.clock().is_none()
    }

    /// Deliveries then start the moment that the time is known. So the log takes changes meanwhile, as if they
    /// had been made at the last known time.
    pub(super) fn lacks_only_time(&self, turn: &Turn) -> bool {
        self.lacks_time() && self.opening.is_whole(turn, &self.log)
    }

    /// Whether the log is whole, and takes changes, but gives no lease until an operator has acted.
    pub(super) fn is_braked(&self, state: &State) -> bool {
        self.opening.is_informed() && !state.restore.is_closed && state.operations.close_everything()
    }

    /// Whether the first lease waits for kept requests to be fetched or weighed. That needs nobody.
    pub(super) fn is_weighing(&self, turn: &Turn) -> bool {
        !self.opening.is_open()
            && (!self.gathering.is_complete(turn.now) || turn.shelf.has_unweighed(turn.state))
    }

    /// For a whole request's first entry, unless that closes everything. The first lease need not wait until it is applied,
    /// which on a slow disk would take a sync more.
    pub(super) fn note_hold(&mut self, id: RequestId) {
        self.gathering.note_hold(id, self.operating);
    }

    /// Other requests do wait for it, since it may stop their keys.
    pub(super) fn is_holding(&self) -> bool {
        self.gathering.is_holding(&self.log)
    }

    /// Whether the log has all that relays could give back.
    pub(super) fn takes_changes(&self, turn: &Turn) -> bool {
        (self.opening.is_informed() && !turn.state.restore.is_closed) || self.lacks_only_time(turn)
    }

    /// Has the audit trail say, once for each date, that what follows is later than it is dated.
    pub(super) fn note_backdating(&mut self, turn: &Turn) {
        let date = self.timekeeping.time(turn).late;
        if self.backdated_to.replace(date) != Some(date) {
            self.log.propose(turn.now, vec![Line::backdating(date).into()]);
        }
    }

    pub(super) fn set_clock(&mut self, turn: &Turn, clock: Clock) {
        self.opening.set_clock(turn, &mut self.log, &mut self.timekeeping, clock);
    }

    /// The changes that adopt a placement for which too few known relays are left to vouch.
    pub(super) fn take_unvouched_placement(&mut self, turn: &Turn) -> Option<Vec<Change>> {
        self.opening.take_unvouched_placement(turn)
    }

    /// Asks a relay about edges, if it is in reach. Look for the answer with [`Self::take_inspection`].
    pub(super) fn inspect(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        grants: &[GrantId],
        counts: &pb::Inspect,
    ) -> Option<u64> {
        self.relays.feeds.inspect(turn, relay, grants, counts)
    }

    pub(super) fn take_inspection(&mut self, request: u64) -> Option<pb::Inspection> {
        self.relays.feeds.take_inspection(request)
    }

    /// Whether a request is adding names. No other may add one that looks alike meanwhile.
    pub(super) fn is_naming(&self) -> bool {
        self.naming.strong_count() > 0
    }

    /// It lasts as long as the `token`.
    pub(super) fn begin_naming(&mut self, token: &Arc<()>) {
        self.naming = Arc::downgrade(token);
    }

    /// Returns whether the reign may go on.
    pub(super) fn note_applied(&mut self, state: &State, entry: &Entry, counted: bool) -> bool {
        entry.changes.iter().filter(|_| counted).for_each(|change| self.tending.note_applied(state, change));
        if counted && self.log.is_own(entry) && matches!(entry.changes[..], [.., Change::Checkpoint { .. }]) {
            self.relays.leases.note_logged(state);
        }
        let must_close = self.opening.is_open() && state.operations.close_everything();
        self.log.note_applied(entry, counted) && !self.opening.must_start_afresh(&self.log) && !must_close
    }

    pub(super) fn hear_countersignature(
        &mut self,
        state: &State,
        statement: Statement,
        by: &pb::Countersignature,
    ) {
        self.relays.leases.hear_countersignature(state, statement, by);
        self.relays.tracker.hear_countersignature(state, statement, by);
        self.floors.insert(by.key.clone(), by.floor());
    }

    pub(super) fn lease_frame(&mut self, turn: &mut Turn, link: LinkId, key: PublicKey, frame: Bytes) {
        self.admitting().lease_frame(turn, link, key, frame);
    }

    pub(super) fn feed_frame(&mut self, turn: &mut Turn, link: LinkId, key: PublicKey, frame: Bytes) {
        let Relays { feeds, tracker, .. } = &mut self.relays;
        if let Some((relay, request)) = feeds.frame(turn, tracker, link, key, frame) {
            self.chores.queue(turn, link, relay, request);
        }
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.opening.forget(link);
        self.timekeeping.forget(link);
        self.relays.forget(link);
        self.chores.forget(link);
        self.gathering.forget(link);
    }

    pub(super) fn poll(&mut self, turn: &mut Turn) {
        self.timekeeping.review(turn, self.relays.leases.is_regular_due(turn.now));
        if self.timekeeping.is_lost() {
            return;
        }
        self.log.probe(turn.now, turn.nodes.sync_times.values().copied().max().unwrap_or_default());
        self.opening.check_folder(turn, &mut self.log);
        self.admitting().admit(turn);
        if self.opening.is_informed() {
            self.relays.rotation.use_announced(turn, &mut self.log);
            if !turn.state.restore.is_closed {
                self.chores.announce_members(turn, &mut self.log);
            }
        }
        let stage = (self.takes_changes(turn), self.opening.is_open());
        self.gathering.poll(turn, &self.relays.feeds, stage);
        if self.opening.is_open() {
            return self.serve(turn, self.timekeeping.time(turn));
        }
        let may_open = self.gathering.is_complete(turn.now)
            && !turn.shelf.all().any(|it| self.gathering.is_unheld(turn, &self.log, it))
            && !turn.state.operations.close_everything();
        self.opening.advance(turn, &mut self.log, &mut self.timekeeping, may_open);
        if self.opening.is_open() {
            tracing::info!(term = self.term, "the witnesses are heard, and checkpoints begin");
            self.relays.holders.rank.open_after(self.opening.last_checkpoint(turn.state));
            self.admitting().admit(turn);
            if self.is_holding() {
                self.serve(turn, self.timekeeping.time(turn));
            }
            turn.wake_at(turn.now);
        } else if self.takes_changes(turn) {
            if !stage.0 {
                turn.wake_at(turn.now);
            }
            self.chores.propose_bulk(turn, &mut self.log);
            self.tending.poll(turn, &mut self.log, self.timekeeping.time(turn));
        }
    }

    pub(super) fn edges(&self, state: &State) -> Edges {
        Edges::of(state, &self.lanes, &self.log)
    }

    fn serve(&mut self, turn: &mut Turn, time: TimeBounds) {
        let is_logged = self.log.is_applied(self.operating);
        let hold = self.held_edges.revocation_awaited(turn.state, self.edges(turn.state), is_logged);
        let Self {
            log, tending, chores, relays: Relays { leases, holders, feeds, tracker, rotation }, ..
        } = self;
        if leases.is_regular_due(turn.now) {
            holders.wait_out(turn.now);
        }
        leases.publish(turn, holders);
        holders.rank.claim(turn.state, log, turn.now);
        chores.commit(turn, log, holders, time);
        leases.propose(turn, log, holders, time);
        chores.log_clearances(turn, log, holders);
        tracker.place(turn, log, leases, time.late);
        chores.propose_bulk(turn, log);
        chores.enrol(turn, log, feeds, time.late);
        tending.poll(turn, log, time);
        feeds.pump(turn, leases, holders, hold);
        rotation.retire_outgoing(turn, log, tracker);
        self.isolation.poll(turn.state, turn.now, time.early);
    }

    fn admitting(&mut self) -> Admitting<'_> {
        let Self { opening, log, timekeeping, relays, gathering, .. } = self;
        Admitting { opening, log, timekeeping, relays, gathering }
    }
}
