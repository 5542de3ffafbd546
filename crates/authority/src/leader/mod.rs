//! What only the leader does. None of it is replicated, and all of it ends with the reign.
//!
//! Each part imports only those before it: `turn`, `proposer` and `wording`; the dealings with relays, which `relays` gathers;
//! `timekeeping`, `gathering`, `chores`, `tending` and `isolation`; `opening`; `reign`; `diagnosis`; `admin`.

mod admin;
mod chores;
mod clearances;
mod countersignatures;
mod diagnosis;
mod enrolments;
mod farewells;
mod feeds;
mod follower;
mod gathering;
mod held_edges;
mod holders;
mod isolation;
mod lanes;
mod leases;
mod opening;
mod placements;
mod proposer;
mod raises;
mod rank;
mod reign;
mod relays;
mod rotation;
mod runs;
mod signatures;
mod succession;
mod sweep;
mod tending;
mod testimonies;
mod timekeeping;
mod tracker;
mod turn;
mod wording;

use bytes::Bytes;
use postern_admin::NodeRequest;
use postern_wire::{BootTime, Entropy, LinkId, PublicKey, Service, Statement, pb};

use crate::clock::Clock;
use crate::format::Command;
use crate::state::{Entry, State};
use admin::Sessions;
pub(crate) use diagnosis::View;
use reign::Reign;
pub use turn::Job;
pub(crate) use turn::Turn;

pub(crate) struct Leader {
    reign: Reign,
    sessions: Sessions,
}

impl Leader {
    pub(crate) fn new(
        state: &State,
        term: u64,
        now: BootTime,
        entropy: &mut Entropy,
        edges_an_entry: usize,
    ) -> Self {
        Self { reign: Reign::begin(state, term, now, entropy, edges_an_entry), sessions: Sessions::default() }
    }

    pub(crate) fn reign(&self) -> &Reign {
        &self.reign
    }

    pub(crate) fn term(&self) -> u64 {
        self.reign.term()
    }

    pub(crate) fn is_stalled(&self, now: BootTime) -> bool {
        self.reign.log.is_stalled(now)
    }

    pub(crate) fn clock(&self) -> Option<Clock> {
        self.reign.timekeeping().clock().filter(|_| self.reign.opening().has_logged_step(&self.reign.log))
    }

    pub(crate) fn has_lost_time(&self) -> bool {
        self.reign.timekeeping().is_lost()
    }

    /// By most relays.
    pub(crate) fn is_placement_saved(&self, state: &State) -> bool {
        let holders = &self.reign.relays().holders;
        state.roster.short_of_majority(|relay| holders.saved(relay).epoch >= state.roster.epoch()) == 0
    }

    pub(crate) fn take_proposals(&mut self) -> Vec<Command> {
        self.reign.log.take()
    }

    pub(crate) fn take_statements(&mut self) -> Vec<Statement> {
        self.reign.log.take_statements()
    }

    pub(crate) fn hear_countersignature(
        &mut self,
        state: &State,
        statement: Statement,
        by: &pb::Countersignature,
    ) {
        self.reign.hear_countersignature(state, statement, by);
    }

    pub(crate) fn take_node_requests(&mut self) -> Vec<(LinkId, NodeRequest)> {
        self.sessions.take_node_requests()
    }

    /// Returns whether the reign may go on.
    pub(crate) fn note_applied(&mut self, state: &State, entry: &Entry, counted: bool) -> bool {
        self.reign.note_applied(state, entry, counted)
    }

    pub(crate) fn frame(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        service: Service,
        peer: PublicKey,
        frame: Bytes,
    ) {
        match service {
            Service::Lease => self.reign.lease_frame(turn, link, peer, frame),
            Service::Feed => self.reign.feed_frame(turn, link, peer, frame),
            Service::Admin => self.sessions.frame(turn, &mut self.reign, link, peer, frame),
            Service::Device | Service::Peer | Service::Raft | Service::Detour => turn.end(link),
        }
    }

    pub(crate) fn operator_connected(&mut self, state: &State, link: LinkId, key: PublicKey) {
        self.sessions.open(state, link, key);
    }

    pub(crate) fn forget(&mut self, link: LinkId) {
        self.reign.forget(link);
        self.sessions.forget(link);
    }

    pub(crate) fn poll(&mut self, turn: &mut Turn) {
        self.reign.poll(turn);
        if !self.has_lost_time() {
            let was_holding = self.reign.is_holding();
            self.sessions.poll(turn, &mut self.reign);
            // So that the first checkpoint shares the hold's sync.
            if self.reign.is_holding() && !was_holding {
                self.reign.poll(turn);
            }
        }
    }
}
