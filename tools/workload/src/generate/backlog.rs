//! The queues that build up for devices that are offline.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::population::{Population, apportion, zipf_weights};
use super::traffic::order_bytes;
use crate::Builder;

const VALID_S: u64 = 7 * 86_400;

/// How a backlog comes about.
pub(super) struct Arrival<'d> {
    /// Each sender has this many turns, so that no mailbox lies in one piece on a relay's disk.
    pub rounds: usize,
    /// Bundles of one size that one event may queue.
    pub batch_max: usize,
    /// The share of the backlog, counted by recipient, that is mission-wide orders.
    pub order_share: f64,
    /// They include all leaders. Without them, anyone sends.
    pub senders: Option<&'d [usize]>,
    pub bytes: fn(&mut StdRng) -> u32,
}

/// Devices that together have `queued` bundles waiting.
pub(super) struct Group<'d> {
    pub devices: &'d [usize],
    pub queued: usize,
}

struct Batch {
    /// `None` for a mission-wide order.
    to: Option<usize>,
    count: usize,
}

/// Writes the sends that give each group exactly its backlog, spread by Zipf's law.
pub(super) fn write(
    work: &mut Builder,
    population: &Population,
    groups: &[Group<'_>],
    arrival: &Arrival<'_>,
    rng: &mut StdRng,
) {
    let mut waits = vec![false; population.len()];
    groups.iter().flat_map(|group| group.devices).for_each(|device| waits[*device] = true);
    let audience = |leader: usize| -> Vec<usize> {
        let mission = population.missions.iter().find(|members| members.start == leader);
        mission.into_iter().flat_map(Clone::clone).filter(|member| waits[*member]).collect()
    };
    let mut rounds: Vec<Vec<(usize, Batch)>> = (0..arrival.rounds).map(|_| vec![]).collect();
    let mut plan = |from: usize, to: Option<usize>, count: usize, rng: &mut StdRng| {
        rounds[rng.random_range(0..arrival.rounds)].push((from, Batch { to, count }));
    };

    let orders = orders_by_device(population, groups, arrival.order_share, rng);
    for members in population.missions.iter().filter(|members| waits[(*members).clone()].contains(&true)) {
        batches(orders[members.start], arrival.batch_max, rng, |count, rng| {
            plan(members.start, None, count, rng)
        });
    }
    let senders = senders_by_device(population, arrival.senders);
    for group in groups {
        let rest = group.queued - group.devices.iter().map(|device| orders[*device]).sum::<usize>();
        let shares = apportion(rest, &zipf_weights(group.devices.len(), 0.5, rng));
        for (to, share) in group.devices.iter().zip(shares) {
            batches(share, arrival.batch_max, rng, |count, rng| {
                let from = senders[*to].choose(rng).expect("every member hears from its leader");
                plan(*from, Some(*to), count, rng);
            });
        }
    }

    for mut round in rounds {
        let mut turn: Vec<_> = (0..population.len()).collect();
        turn.shuffle(rng);
        round.shuffle(rng);
        round.sort_by_key(|(from, _)| turn[*from]);
        for (from, Batch { to, count }) in round {
            let (to, bytes) = match to {
                Some(to) => (vec![to], (arrival.bytes)(rng)),
                None => (audience(from), order_bytes(rng)),
            };
            work.send_valid_for(population.name(from), &population.names(&to), bytes, count as u32, VALID_S);
        }
    }
}

/// How many orders each device's mission has sent. No group gets more than its share of them.
fn orders_by_device(
    population: &Population,
    groups: &[Group<'_>],
    order_share: f64,
    rng: &mut StdRng,
) -> Vec<usize> {
    let mut weights = vec![0.0; population.len()];
    for (members, weight) in population.missions.iter().zip(zipf_weights(population.missions.len(), 0.3, rng))
    {
        weights[members.clone()].fill(weight);
    }
    let factor = |group: &Group<'_>| {
        order_share * group.queued as f64 / group.devices.iter().map(|device| weights[*device]).sum::<f64>()
    };
    let factor = groups.iter().map(factor).fold(f64::INFINITY, f64::min);
    weights.iter().map(|weight| (weight * factor) as usize).collect()
}

fn senders_by_device(population: &Population, only: Option<&[usize]>) -> Vec<Vec<usize>> {
    let mut senders = vec![vec![]; population.len()];
    for from in only.map_or_else(|| (0..population.len()).collect(), <[usize]>::to_vec) {
        population.recipients[from].iter().for_each(|to| senders[*to].push(from));
    }
    senders
}

fn batches(mut total: usize, batch_max: usize, rng: &mut StdRng, mut each: impl FnMut(usize, &mut StdRng)) {
    while total > 0 {
        let count = rng.random_range(1..=batch_max).min(total);
        each(count, rng);
        total -= count;
    }
}
