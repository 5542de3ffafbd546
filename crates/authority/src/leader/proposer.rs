use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::{BootTime, Entropy, Statement};

use crate::format::Command;
use crate::state::{Change, Entry};

/// Bulk work keeps the log's queue this short, so that a checkpoint never waits behind much.
pub(super) const BULK_IN_FLIGHT_MAX: usize = 4;
/// A leader whose oldest proposal has waited this long is probably cut off, and sends everyone away.
const STALL: Duration = Duration::from_secs(5);
const PROBE_AFTER: Duration = Duration::from_secs(1);

/// Stands for one proposal. The default is the reign's first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// The leader's end of the log.
pub(super) struct Proposer {
    reign: u64,
    applied: u64,
    /// When each unapplied proposal was made.
    in_flight: VecDeque<BootTime>,
    outbox: Vec<Command>,
    passengers: Vec<Change>,
    statements: Vec<Statement>,
}

impl Proposer {
    pub(super) fn begin(
        now: BootTime,
        entropy: &mut Entropy,
        is_from_backup: bool,
        edges_an_entry: usize,
    ) -> Self {
        let reign = entropy.number().max(1);
        let mut proposer = Self {
            reign,
            applied: 0,
            in_flight: VecDeque::new(),
            outbox: Vec::new(),
            passengers: Vec::new(),
            statements: Vec::new(),
        };
        proposer.propose(
            now,
            [Change::Upgrade, Change::WitnessCommits, Change::SetEdgesAnEntry(edges_an_entry)]
                .into_iter()
                .chain(is_from_backup.then_some(Change::Close))
                .collect(),
        );
        proposer
    }

    pub(super) fn propose(&mut self, now: BootTime, mut changes: Vec<Change>) -> Ticket {
        changes.splice(..0, self.passengers.drain(..));
        let Ticket(serial) = self.next_ticket();
        self.outbox.push(Command::encode(&Entry { reign: self.reign, serial, changes }));
        self.in_flight.push_back(now);
        Ticket(serial)
    }

    /// It goes with the next proposal, and so costs no sync.
    pub(super) fn send_along(&mut self, change: Change) {
        self.passengers.push(change);
    }

    /// Once this is applied, no other leader can have been at work before now.
    pub(super) fn next_ticket(&self) -> Ticket {
        Ticket(self.applied + self.in_flight.len() as u64)
    }

    pub(super) fn take(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.outbox)
    }

    /// Has the nodes sign it, ahead of the next proposal.
    pub(super) fn ask_nodes(&mut self, statement: Statement) {
        self.statements.push(statement);
    }

    pub(super) fn take_statements(&mut self) -> Vec<Statement> {
        std::mem::take(&mut self.statements)
    }

    pub(super) fn is_applied(&self, ticket: Ticket) -> bool {
        ticket.0 < self.applied
    }

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub(super) fn is_stalled(&self, now: BootTime) -> bool {
        self.in_flight.front().is_some_and(|proposed| now - *proposed >= STALL)
    }

    pub(super) fn is_own(&self, entry: &Entry) -> bool {
        entry.reign == self.reign
    }

    /// Returns whether the reign is unbroken.
    pub(super) fn note_applied(&mut self, entry: &Entry, counted: bool) -> bool {
        if !self.is_own(entry) {
            return !counted || self.applied == 0;
        }
        if entry.serial < self.applied {
            return true;
        }
        self.applied += 1;
        self.in_flight.pop_front();
        counted
    }

    /// If the last proposals were dropped, only a further one can show it. One that a slow disk was busy with would
    /// hold the next real one up.
    pub(super) fn probe(&mut self, now: BootTime, sync_time: Duration) {
        if self.in_flight.back().is_some_and(|proposed| now - *proposed >= PROBE_AFTER + sync_time) {
            self.propose(now, Vec::new());
        }
    }
}
