//! Sending. A bundle is queued, gets a position on each edge, is submitted, accepted and at last settled.

mod bundles;
mod cancel;
mod claims;
mod contacts;
mod dating;
mod ending;
mod given_up;
mod handovers;
mod headers;
mod holds;
mod inquiries;
mod judge;
mod lapsed;
mod listing;
mod names;
mod orders;
mod outcomes;
mod outgoing;
mod overdue;
mod parked;
mod placing;
mod queue;
mod receipts;
mod redating;
mod released;
mod repeats;
mod runs;
mod settle;
mod submit;
mod tickets;
mod unanswered;
mod unconfirmed;
mod unplaced;
mod version1;

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{GrantId, Time};

pub(crate) use bundles::{deliveries, sent};
pub(crate) use cancel::Canceller;
use ending::Doubt;
pub(crate) use given_up::GiveUpAsker;
use given_up::GiveUps;
use headers::Headers;
pub(crate) use outcomes::Outcomes;
pub(crate) use overdue::OverdueWatcher;
pub(crate) use receipts::ReceiptWatcher;
pub(crate) use redating::keep_deadline;
pub(crate) use repeats::time_left;
use runs::Runs;
pub(crate) use submit::Submitter;
pub use tickets::Ticket;
use unplaced::Unplaced;
pub(crate) use unplaced::waiting_key;

use crate::directory::Directory;
use crate::per_edge::PerEdge;
use crate::records::{Claim, CopyId, GivingUp, Sending, Unaddressed, Waiting};

/// How often the application has asked for all the outcomes that relays have, and the last of those that was met.
#[derive(Default, Clone, Copy)]
struct Fetches {
    wanted: u64,
    done: u64,
    /// The last that a budget has worked on.
    budgeted: u64,
}

#[derive(Default)]
pub(crate) struct Outbox {
    sending: PerEdge<Sending>,
    /// Edges with positions that are not accepted yet.
    unaccepted: BTreeSet<GrantId>,
    headers: Headers,
    /// Those of them on which custodians have been asked about such a position.
    questioned: BTreeSet<GrantId>,
    runs: Runs,
    /// Edges that have ended or are held, and whose last receipts are still to be asked for.
    endings: BTreeSet<GrantId>,
    /// The waiting copies that cannot go, but may have been handed over before.
    doubts: BTreeMap<CopyId, Doubt>,
    /// Edges that may have copies for which the custodians are still to vouch.
    unvouched: BTreeSet<GrantId>,
    fetches: Fetches,
    unplaced: Unplaced,
    /// The numbers of the orders whose recipients are not fixed yet.
    unaddressed: BTreeSet<u64>,
    pub outcomes: Outcomes,
    /// Rises whenever there may be a new copy to cancel.
    cancel_requests: u64,
    /// Whether any request was open at the last look.
    has_cancellations: bool,
    /// Rises whenever a copy ends before its position is accepted.
    early_ends: u64,
    /// This and the next are read from the store when they are first needed.
    has_unconfirmed: Option<bool>,
    first_expiry: Option<Time>,
    give_ups: GiveUps,
}

impl Outbox {
    /// The edges follow, `all` or those that have changed.
    pub(crate) fn reload(&mut self, all: bool, waiting: Vec<Waiting>, orders: &[Unaddressed], outcomes: u64) {
        if all {
            (self.sending, self.unaccepted, self.headers, self.endings) = Default::default();
            // A failed transaction may have raised these about a grant that was never saved. They are raised again.
            (self.doubts, self.unvouched) = Default::default();
        }
        self.outcomes.reload(outcomes);
        self.cancel_requests += 1;
        (self.has_unconfirmed, self.first_expiry) = (None, None);
        self.endings.extend(waiting.iter().filter_map(|waiting| waiting.recalled.and(waiting.meant_for)));
        self.unplaced.reload(waiting);
        self.unaddressed = orders.iter().map(|order| order.number).collect();
    }

    /// What custodians have yet to answer.
    pub(crate) fn load_questions(
        &mut self,
        claims: &[Claim],
        has_cancellations: bool,
        giving_up: &[GivingUp],
    ) {
        self.give_ups.reload(giving_up);
        self.has_cancellations = has_cancellations;
        self.unvouched.extend(claims.iter().filter(|claim| !claim.was_asked).map(|claim| claim.grant));
    }

    pub(crate) fn load_edge(&mut self, grant: GrantId, sending: Sending, is_held: bool) {
        self.headers.forget(grant);
        if sending.accepted < sending.tip.seq {
            self.headers.look_at(grant);
            self.unaccepted.insert(grant);
        } else {
            self.unaccepted.remove(&grant);
        }
        self.endings
            .extend(((sending.refused || is_held) && sending.settled < sending.accepted).then_some(grant));
        self.sending.load(grant, sending);
    }

    /// Its share of the edge's record.
    pub(crate) fn sending(&self, grant: GrantId) -> &Sending {
        self.sending.get(grant)
    }

    pub(crate) fn take_changed_edges(&mut self) -> BTreeSet<GrantId> {
        self.sending.take_changed()
    }

    /// The directory has moved on, with news of these edges.
    pub(crate) fn look_at(&mut self, directory: &Directory, grants: &BTreeSet<GrantId>) {
        if directory.is_revoked() {
            self.unplaced.look_again();
        } else if !directory.lags() {
            self.unplaced.look_at_those_awaiting_checkpoint();
        }
        let names = grants.iter().filter_map(|grant| directory.recipient_of(*grant));
        names.for_each(|name| self.unplaced.look_at(name));
    }

    /// The time has moved on, which may decide a copy that waits.
    pub(crate) fn look_again(&mut self) {
        self.unplaced.look_at_the_unparked();
    }

    pub(crate) fn is_cancelling(&self) -> bool {
        self.has_cancellations
    }

    pub(crate) fn needs_checkpoint(&self) -> bool {
        self.unplaced.needs_checkpoint() || !self.unaddressed.is_empty()
    }

    /// Of the copies that have no position.
    pub(crate) fn next_expiry(&self) -> Option<Time> {
        self.unplaced.next_expiry()
    }

    /// Whether any position, even a header's, is still to be accepted.
    pub(crate) fn has_unaccepted(&self) -> bool {
        !self.unaccepted.is_empty()
    }

    pub(crate) fn has_queued(&self) -> bool {
        self.has_unaccepted_bundles() || self.unplaced.has_bundles() || self.give_ups.has_copies()
    }

    pub(crate) fn fetch_outcomes(&mut self) {
        self.fetches.wanted += 1;
    }

    /// Whether relays have yet to say that they have sent the receipts that were asked for.
    pub(crate) fn is_fetching(&self) -> bool {
        self.fetches.done < self.fetches.wanted || self.awaits_custodians()
    }

    pub(crate) fn awaits_custodians(&self) -> bool {
        !self.endings.is_empty() || !self.unvouched.is_empty()
    }

    /// What is left on an ended edge once the custodians have been asked is *unknown*, and may never get a receipt.
    pub(crate) fn awaits_receipts(&self, directory: &Directory) -> bool {
        let mut owed = self.sending.iter().filter(|(_, sending)| sending.settled < sending.accepted);
        self.has_cancellations
            || !self.unvouched.is_empty()
            || owed.any(|(grant, _)| !directory.has_ended(grant) || self.endings.contains(&grant))
    }
}
