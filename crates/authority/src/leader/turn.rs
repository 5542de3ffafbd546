//! What every part of the leader borrows from the node.

use postern_wire::{BootTime, Entropy, LinkId, Network, PublicKey, RequestId, Service, Time, TimeBounds, pb};

use crate::clock::Readings;
use crate::genesis::{Contact, Past};
use crate::guide;
use crate::nodes::Nodes;
use crate::shelf::Shelf;
use crate::state::{Change, Line, Marks, State, Verb};

/// Work that needs no state, and would hold up checkpoints if a poll did it.
pub type Job = Box<dyn FnOnce() + Send>;

/// What the leader works with during one call.
pub(crate) struct Turn<'a> {
    pub net: &'a mut dyn Network,
    pub now: BootTime,
    pub state: &'a State,
    pub entropy: &'a mut Entropy,
    pub clocks: &'a Readings,
    pub nodes: &'a Nodes,
    pub own_key: PublicKey,
    pub members: Option<&'a [Contact]>,
    /// The genesis's.
    pub first_nodes: &'a [Contact],
    pub past: Past,
    /// This and the next: as this node has noted them outside the log.
    pub oldest_signer: u32,
    pub noted_placement: &'a (u64, pb::Signed),
    pub shelf: &'a mut Shelf,
    pub inherited_marks: &'a Marks,
    pub worker: &'a dyn Fn(Job),
    pub due: BootTime,
    /// Links that the leader has closed.
    pub ended: Vec<LinkId>,
}

impl Turn<'_> {
    pub(super) fn wake_at(&mut self, time: BootTime) {
        self.due = self.due.min(time);
    }

    pub(super) fn end(&mut self, link: LinkId) {
        self.net.close(link);
        self.ended.push(link);
    }

    /// With an empty `refusal` the relay only tries again.
    pub(super) fn refuse(&mut self, link: LinkId, service: Service, refusal: &str) {
        guide::send_elsewhere(
            self.net,
            link,
            service,
            pb::Elsewhere { leader: None, refusal: refusal.to_owned() },
        );
        self.ended.push(link);
    }

    /// Then nobody is known to be a witness, and any relay must first say who is.
    pub(super) fn has_lost_placement(&self) -> bool {
        self.past != Past::New && self.state.roster.placed.is_none()
    }

    /// The voting nodes, if the log names others. No placement is signed meanwhile: relays would leave the true nodes.
    pub(super) fn unlogged_members(&self) -> Option<&[Contact]> {
        self.members.filter(|members| *members != self.state.roster.authorities)
    }

    /// The time by the wall clocks of a majority of the nodes.
    pub(super) fn agreed_wall(&self) -> Option<TimeBounds> {
        let majority = self.members.unwrap_or(&self.state.roster.authorities).len() / 2 + 1;
        self.clocks.wall(majority, self.now).map(|wall| self.with_offset(wall))
    }

    pub(super) fn with_offset(&self, utc: TimeBounds) -> TimeBounds {
        utc.later_by(self.state.steps.utc_offset())
    }
}

/// An entry for a change that no operator asked for. `by` says who brought it about.
pub(super) fn audit(
    turn: &Turn,
    by: &str,
    action: &str,
    subject: String,
    request: Option<RequestId>,
) -> Change {
    Line::of_network(rough_time(turn), by, Verb::Other, action, subject).of_revocation(request).into()
}

/// An entry for what the log has taken back from `by`.
pub(super) fn adoption(turn: &Turn, by: &str, what: &str, subject: String) -> Line {
    Line::of_network(rough_time(turn), by, Verb::Adopt, &format!("{} {what}", Verb::Adopt.words()), subject)
}

/// The leader may have no clock yet.
pub(super) fn rough_time(turn: &Turn) -> Time {
    let logged = turn.state.lead.time.late;
    turn.agreed_wall().map_or(logged, |wall| wall.late.max(logged))
}
