//! The one budget of all callers that the node's logic has not trusted. Anyone can make a key and finish a
//! handshake, so that alone earns nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use postern_wire::limits::STRANGER_BYTES_MAX;
use postern_wire::{BootTime, LinkId};

/// What a connection costs before it has carried a byte.
const LINK_BYTES: usize = 16 << 10;
/// Strangers rank by how many of these they have been charged. So the few bytes of an honest greeting do not
/// put it ahead of an older caller that says nothing.
const RANK_BYTES: usize = 32 << 10;

struct Stranger {
    accepted_at: BootTime,
    bytes: usize,
}

/// A stranger is charged for every byte that it has sent or been sent, until it is trusted or gone. The
/// logic may have kept the one, and the kernel the other.
#[derive(Default)]
pub(crate) struct Strangers {
    /// Ids rise, so the oldest is first.
    all: BTreeMap<LinkId, Stranger>,
    ranking: BTreeSet<(Reverse<usize>, LinkId)>,
    bytes: usize,
}

impl Strangers {
    pub(crate) fn add(&mut self, link: LinkId, now: BootTime) {
        self.all.insert(link, Stranger { accepted_at: now, bytes: 0 });
        self.charge(link, LINK_BYTES);
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn charge(&mut self, link: LinkId, bytes: usize) {
        let Some(stranger) = self.all.get_mut(&link) else { return };
        self.ranking.remove(&stranger.rank(link));
        stranger.bytes += bytes;
        self.bytes += bytes;
        self.ranking.insert(stranger.rank(link));
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        if let Some(stranger) = self.all.remove(&link) {
            self.ranking.remove(&stranger.rank(link));
            self.bytes -= stranger.bytes;
        }
    }

    /// While the budget is overdrawn: the costliest, and of those the oldest.
    pub(crate) fn next_to_drop(&self) -> Option<LinkId> {
        self.ranking.first().filter(|_| self.bytes > STRANGER_BYTES_MAX).map(|(_, link)| *link)
    }

    /// With the time at which it was accepted.
    pub(crate) fn oldest(&self) -> Option<(LinkId, BootTime)> {
        self.all.first_key_value().map(|(link, stranger)| (*link, stranger.accepted_at))
    }
}

impl Stranger {
    fn rank(&self, link: LinkId) -> (Reverse<usize>, LinkId) {
        (Reverse(self.bytes / RANK_BYTES), link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_costliest_goes_first_and_then_the_oldest_but_not_a_newcomer_that_greets() {
        let (mut strangers, fitting) = (Strangers::default(), (STRANGER_BYTES_MAX / LINK_BYTES) as u64);
        (0..fitting).for_each(|link| strangers.add(LinkId(link), BootTime::default()));
        assert_eq!(strangers.next_to_drop(), None);
        strangers.charge(LinkId(fitting - 1), 5_000);
        assert_eq!(strangers.next_to_drop(), Some(LinkId(0)));
        strangers.charge(LinkId(7), 100_000);
        assert_eq!(strangers.next_to_drop(), Some(LinkId(7)));
        strangers.remove(LinkId(7));
        assert_eq!(strangers.next_to_drop(), None);
    }
}
