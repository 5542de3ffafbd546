//! The first placement.

use std::collections::BTreeMap;

use postern_wire::pb;

use crate::{Duty, Situation, ZONES};

/// With zones of equal size, the arcs of a partition's custodians are at most this far apart. So each relay starts with
/// about five peers in each other zone, in 19 triples.
const REACH: isize = 2;
/// The lanes take turns at most this often. Missions fill every fourth partition first, so with more turns a thousand
/// missions would all lie in one lane, and each relay would share all its mail with the same two peers.
const TURNS_MAX: usize = 1_024;

/// By how many arcs each is turned in each zone. The least come first, for placements with few partitions.
fn lanes() -> Vec<[isize; ZONES]> {
    let turns = || -REACH..=REACH;
    let all = turns().flat_map(|second| turns().map(move |third| [0, second, third]));
    let mut lanes = Vec::from_iter(all.filter(|[_, second, third]| (second - third).abs() <= REACH));
    lanes.sort_by_key(|[_, second, third]| second.abs() + third.abs() + (second - third).abs());
    lanes
}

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
    let lanes = lanes();
    let lane = |partition: usize| lanes[partition / count.div_ceil(TURNS_MAX) % lanes.len()];
    for (zone, members) in zones.values().take(ZONES).enumerate() {
        let mut ring: Vec<usize> = (0..count).collect();
        ring.sort_by_key(|partition| {
            (*partition as isize + lane(*partition)[zone] * arc as isize).rem_euclid(count as isize)
        });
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
