//! Reads the testimony that release 0.1.0 logged. It has only each edge's highest positions, so its counts take
//! in bundles that had expired, and it names none.

use postern_admin::Tally;
use postern_wire::{GrantId, IdMap, IdSet, Partition, RelayId, pb};

#[derive(Default)]
pub(super) struct FirstRelease {
    vouched: IdSet<(RelayId, Partition)>,
    /// The highest sequence numbers that are: acknowledged, handed over, not known, and held.
    edges: IdMap<GrantId, [u64; 4]>,
}

impl FirstRelease {
    pub(super) fn add(&mut self, relay: RelayId, testimony: pb::Testimony) {
        self.vouched.extend(testimony.partitions.into_iter().map(|partition| (relay, partition)));
        for edge in testimony.edges {
            let Ok(grant) = GrantId::parse(&edge.grant) else { continue };
            let said =
                [edge.acknowledged_through, edge.handed_through, edge.unknown_through, edge.held_through];
            let known = self.edges.entry(grant).or_default();
            *known = std::array::from_fn(|kind| known[kind].max(said[kind]));
        }
    }

    pub(super) fn vouches(&self, relay: RelayId, partition: Partition) -> bool {
        self.vouched.contains(&(relay, partition))
    }

    pub(super) fn tally(&self, grant: GrantId, all_vouch: bool) -> Option<Tally> {
        let &[acknowledged, handed, unknown, held] = self.edges.get(&grant)?;
        let handed = handed.max(acknowledged);
        let unknown = handed.max(if all_vouch { unknown } else { unknown.max(held) });
        Some(Tally {
            acknowledged,
            maybe_handed: handed - acknowledged,
            unknown: unknown - handed,
            never_handed: held.saturating_sub(unknown),
            expired: 0,
        })
    }
}
