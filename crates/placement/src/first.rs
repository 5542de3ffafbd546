//! The first placement.

use std::collections::BTreeMap;

use postern_wire::pb;

use crate::{Duty, Situation, ZONES};

/// With zones of equal size, each relay starts with about this many peers in each other zone.
const LANES: usize = 4;
/// The lanes take turns at most this often. Missions fill every fourth partition first, so with more turns a thousand
/// missions would all lie in one lane, and each relay would share all its mail with the same two peers.
const TURNS_MAX: usize = 1_024;

/// Lays the partitions round a ring that each zone cuts into one arc a relay. Each lane of partitions
/// is turned by its own number of arcs in each zone, so a relay has several peers, but all nearby.
pub(crate) fn place(situation: &Situation) -> Option<pb::Placement> {
    let listed: Vec<_> = situation.relays.iter().filter(|relay| !relay.duty.is_gone()).collect();
    let mut zones = BTreeMap::<&str, Vec<u32>>::new();
    for (index, relay) in (0..).zip(&listed).filter(|(_, relay)| relay.duty == Duty::Active) {
        zones.entry(&relay.card.zone).or_default().push(index);
    }
    if zones.len() < ZONES {
        return None;
    }

    let count = situation.partitions as usize;
    let mut partitions = vec![pb::Custody { since: vec![1; ZONES], ..Default::default() }; count];
    let arc = count / zones.values().map(Vec::len).max()?;
    let lane = |partition| partition / count.div_ceil(TURNS_MAX) % LANES;
    for (zone, members) in zones.values().take(ZONES).enumerate() {
        let mut ring: Vec<usize> = (0..count).collect();
        ring.sort_by_key(|partition| (partition + lane(*partition) * zone * arc) % count);
        for (rank, partition) in ring.into_iter().enumerate() {
            partitions[partition].custodians.push(members[rank * members.len() / count]);
        }
    }
    let relays = listed.iter().map(|relay| relay.card.clone()).collect();
    Some(pb::Placement {
        epoch: 1,
        relays,
        partitions,
        authorities: situation.authorities.to_vec(),
        ..Default::default()
    })
}
