//! Proves to a device that this relay still gets leases.
//!
//! A device judges a lease's age by its own clock. If the two disagree, it cannot tell a wrong clock from a
//! revoked relay that replays old leases. So it sends a random challenge. The relay's next nonce is the root of
//! a tree over all challenges that wait, and the lease that answers that nonce is newer than each of them.

use std::collections::BTreeMap;

use postern_gate::Renewal;
use postern_wire::merkle::{self, Tree};
use postern_wire::{BootTime, Entropy, LinkId, Nonce, pb};

/// Bounds the work for one lease. A device whose challenge is dropped goes to another custodian.
const WAITING_MAX: usize = 1_024;

/// A nonce that waits for its lease.
pub(super) struct Drawn {
    pub(super) renewal: Renewal,
    /// Those under it, in the order of their leaves.
    challenges: Option<(Vec<(LinkId, Nonce)>, Tree)>,
}

#[derive(Default)]
pub(crate) struct Challenges {
    waiting: BTreeMap<LinkId, Nonce>,
    pub(super) answered: Option<Drawn>,
}

impl Challenges {
    pub(crate) fn add(&mut self, link: LinkId, challenge: Nonce) {
        self.waiting.insert(link, challenge);
        if self.waiting.len() > WAITING_MAX {
            self.waiting.pop_first();
        }
    }

    pub(super) fn draw(&mut self, entropy: &mut Entropy, now: BootTime) -> Drawn {
        if self.waiting.is_empty() {
            return Drawn { renewal: Renewal::draw(entropy, now), challenges: None };
        }
        let leaves = self.waiting.values().copied().map(merkle::challenge_leaf).collect();
        let (renewal, tree) = Renewal::draw_over(leaves, entropy, now);
        let challenges =
            Some((self.waiting.iter().map(|(link, challenge)| (*link, *challenge)).collect(), tree));
        Drawn { renewal, challenges }
    }

    /// The lease for the answered nonce has been taken.
    pub(crate) fn take_proofs(&mut self) -> Vec<(LinkId, pb::ChallengeProof)> {
        let Some((drawn, tree)) = self.answered.take().and_then(|it| it.challenges) else {
            return Vec::new();
        };
        let mut proofs = Vec::new();
        for (leaf, (link, challenge)) in drawn.into_iter().enumerate() {
            if self.waiting.get(&link) == Some(&challenge) {
                self.waiting.remove(&link);
                proofs.push((link, pb::ChallengeProof { leaf: leaf as u32, path: tree.path(leaf) }));
            }
        }
        proofs
    }
}
