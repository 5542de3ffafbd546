//! What an open leader logs unasked by any operator: commits, joins, clearances, testimony and bulk work.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::pb::feed_request::Kind;
use postern_wire::{BootTime, LinkId, RelayId, Time, TimeBounds};

use super::clearances::ClearanceRequests;
use super::enrolments::Enrolments;
use super::feeds::Feeds;
use super::holders::{Holders, Versions};
use super::proposer::{BULK_IN_FLIGHT_MAX, Proposer, Ticket};
use super::raises::Raises;
use super::testimonies::Testimonies;
use super::turn::{Turn, audit};
use crate::state::Change;

/// For about this long a pending revocation has the log and the relays to itself.
const COMMIT_PRIORITY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Chores {
    enrolments: Enrolments,
    raises: Raises,
    clearances: ClearanceRequests,
    testimonies: Testimonies,
    /// This and the next two: the last proposal of its kind, which the next one waits for.
    committing: Ticket,
    announcing: Ticket,
    working_off: Ticket,

    bulk_rests_until: BootTime,
    /// The [`Change::Advance`] proposals that are not applied yet.
    advancing: VecDeque<Ticket>,
}

impl Chores {
    /// Takes a relay's request that needs the log.
    pub(super) fn queue(&mut self, turn: &mut Turn, link: LinkId, relay: RelayId, request: Kind) {
        match request {
            Kind::Enrol(enrol) => self.enrolments.queue(turn, link, enrol),
            Kind::Raise(raise) => self.raises.queue(turn.state, raise),
            Kind::Clear(clear) => self.clearances.queue(link, clear),
            Kind::ListClearances(asked) => self.clearances.queue_listing(link, asked),
            Kind::Testimony(testimony) => self.testimonies.take_whole(turn, link, relay, &testimony),
            Kind::TestimonyPart(part) => self.testimonies.take_part(turn, link, relay, part),
            Kind::Follow(_)
            | Kind::Followed(_)
            | Kind::FollowedUnsaved(_)
            | Kind::CommonSaved(_)
            | Kind::Report(_)
            | Kind::Inspection(_) => {}
        }
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.testimonies.forget(link);
    }

    pub(super) fn log_clearances(&mut self, turn: &mut Turn, log: &mut Proposer, holders: &Holders) {
        self.clearances.poll(turn, log, holders);
        self.testimonies.answer(turn);
    }

    pub(super) fn enrol(&mut self, turn: &mut Turn, log: &mut Proposer, feeds: &Feeds, time: Time) {
        self.enrolments.poll(turn, log, feeds, time);
        self.raises.poll(turn, log);
    }

    pub(super) fn commit(
        &mut self,
        turn: &mut Turn,
        log: &mut Proposer,
        holders: &mut Holders,
        time: TimeBounds,
    ) {
        let committed = Versions::committed(turn.state);
        if committed == Versions::logged(turn.state) || !log.is_applied(self.committing) {
            return;
        }
        if let Some(next) = holders.wait_out(turn.now) {
            turn.wake_at(next);
        }
        let versions = holders.committable(turn.state, turn.now);
        if versions != committed {
            let commit =
                Change::Commit { revocation: versions.revocation, epoch: versions.epoch, at: time.late };
            self.committing = log.propose(turn.now, vec![commit]);
        }
    }

    pub(super) fn announce_members(&mut self, turn: &Turn, log: &mut Proposer) {
        if let Some(members) = turn.unlogged_members()
            && log.is_applied(self.announcing)
        {
            let nodes: Vec<_> =
                members.iter().map(|node| format!("{} at {}", node.zone, node.address)).collect();
            let audit = audit(turn, "authority", "authority members", nodes.join(", "), None);
            self.announcing = log.propose(turn.now, vec![Change::SetAuthorities(members.to_vec()), audit]);
        }
    }

    pub(super) fn propose_bulk(&mut self, turn: &mut Turn, log: &mut Proposer) {
        let revocations = &turn.state.revocations;
        if revocations.committed() == revocations.latest() {
            self.bulk_rests_until = turn.now + COMMIT_PRIORITY;
        } else if turn.now < self.bulk_rests_until {
            return turn.wake_at(self.bulk_rests_until);
        }
        while self.advancing.pop_front_if(|ticket| log.is_applied(*ticket)).is_some() {}
        while self.advancing.len() < turn.state.directory.steps_left().min(BULK_IN_FLIGHT_MAX / 2) {
            self.advancing.push_back(log.propose(turn.now, vec![Change::Advance]));
        }
        if !turn.state.directory.remainders.is_empty() && log.is_applied(self.working_off) {
            self.working_off = log.propose(turn.now, vec![Change::WorkOffRemainder]);
        }
        self.testimonies.propose(turn, log);
    }
}
