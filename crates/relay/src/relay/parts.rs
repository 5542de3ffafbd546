//! What each part may borrow.

use super::Relay;
use crate::accept::Accepting;
use crate::deliver::Delivering;
use crate::evidence::Recording;
use crate::ledger::Applying;
use crate::links::{Following, Peers};
use crate::repair::Repairing;
use crate::view::View;
use crate::wake::Waking;

impl Relay {
    pub(super) fn view(&self) -> View<'_> {
        self.ledger.view(self.now)
    }

    pub(super) fn accept(&mut self) -> Accepting<'_> {
        Accepting {
            accepts: &mut self.accepts,
            view: self.ledger.view(self.now),
            replicas: &mut self.replicas,
            custody: &mut self.custody,
            peers: &mut self.peers,
            fence: &mut self.fence,
            effects: &mut self.effects,
        }
    }

    pub(super) fn deliver(&mut self) -> Delivering<'_> {
        Delivering {
            sessions: &mut self.sessions,
            proofs: &mut self.proofs,
            view: self.ledger.view(self.now),
            replicas: &self.replicas,
            custody: &mut self.custody,
            peers: &self.peers,
            fence: &mut self.fence,
            evidence: &mut self.evidence,
            entropy: &mut self.entropy,
            effects: &mut self.effects,
        }
    }

    pub(super) fn repair(&mut self) -> Repairing<'_> {
        Repairing {
            merges: &mut self.merges,
            proofs: &mut self.proofs,
            replicas: &mut self.replicas,
            view: self.ledger.view(self.now),
            custody: &mut self.custody,
            peers: &mut self.peers,
            entropy: &mut self.entropy,
            effects: &mut self.effects,
        }
    }

    pub(super) fn follow(&mut self) -> Following<'_> {
        self.following_and_peers().0
    }

    pub(super) fn following_and_peers(&mut self) -> (Following<'_>, &mut Peers) {
        let following = Following {
            uplink: &mut self.uplink,
            view: self.ledger.view(self.now),
            identity: &self.identity,
            ledger: &self.ledger,
            replicas: &mut self.replicas,
            custody: &mut self.custody,
            entropy: &mut self.entropy,
            effects: &mut self.effects,
        };
        (following, &mut self.peers)
    }

    pub(super) fn apply(&mut self) -> Applying<'_> {
        Applying {
            ledger: &mut self.ledger,
            now: self.now,
            custody: &mut self.custody,
            fence: &mut self.fence,
            effects: &mut self.effects,
        }
    }

    pub(super) fn wake(&mut self) -> Waking<'_> {
        Waking {
            wakes: &mut self.wakes,
            replicas: &self.replicas,
            view: self.ledger.view(self.now),
            custody: &mut self.custody,
            peers: &mut self.peers,
        }
    }

    pub(super) fn record(&mut self) -> Recording<'_> {
        Recording {
            evidence: &mut self.evidence,
            view: self.ledger.view(self.now),
            replicas: &self.replicas,
            custody: &mut self.custody,
            peers: &mut self.peers,
            effects: &mut self.effects,
        }
    }
}
