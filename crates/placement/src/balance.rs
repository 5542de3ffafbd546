//! Moves that are a matter of choice. They take only partitions with three whole copies, or two and a full disk.

use std::cmp::Reverse;

use crate::layout::{IDLE_WEIGHT, Layout, Share};
use crate::{Duty, ZONES};

/// What one relay is given to copy at a time.
pub(crate) const MOVE_BYTES_MAX: u64 = 256 << 20;
/// At most one partition in this many moves at a time.
const MOVING_ONE_IN: usize = 4;
/// And at most one held byte in this many, so that live traffic hardly notices.
const MOVING_BYTES_ONE_IN: u64 = 64;
/// But this much is always harmless.
const MOVING_BYTES_MIN: u64 = 2 << 20;
/// Evening out starts when a relay is this far from its zone's mean, in hundredths.
pub(crate) const START_PERCENT: u64 = 25;
/// Once started it goes on to here, so that a load near the threshold does not move data again and again.
const STOP_PERCENT: u64 = 8;
/// A move is the best among this many partitions, if any of them will do.
const SAMPLE: usize = 1_024;
/// A prime above any count of partitions, so that a sample comes from all over the placement.
const STRIDE: usize = 104_729;
/// The leader signs no checkpoint while it plans. After so many looks at a partition, the rest is left to the next plan.
pub(crate) const LOOKS_MAX: usize = 1 << 20;

/// Also relieves a full relay of what it cannot keep complete.
pub(crate) fn drain(layout: &mut Layout) {
    let mut allowance = Allowance::left_in(layout);
    for partition in 0..layout.shares.len() {
        for zone in 0..ZONES {
            let share = &layout.shares[partition];
            if allowance.is_open()
                && match layout.members[share.custodians[zone]].relay.duty {
                    Duty::Draining => true,
                    Duty::Active => share.is_too_much_for(zone),
                    _ => false,
                }
                && layout.is_settled(share)
                && let Some(successor) = layout.successor(partition, zone, MOVE_BYTES_MAX)
            {
                layout.reassign(partition, zone, successor);
                allowance.spend(&layout.shares[partition]);
            }
        }
    }
}

pub(crate) fn even_out(layout: &mut Layout) {
    let mut zones: Vec<_> = (0..ZONES).filter_map(|zone| Zone::if_uneven(layout, zone)).collect();
    let mut allowance = Allowance::left_in(layout);
    // The zones take turns, since a partition moves in only one of them at a time.
    while !zones.is_empty() {
        zones.retain_mut(|zone| {
            let moved = allowance.is_open().then(|| zone.move_one(layout)).flatten();
            moved.inspect(|partition| allowance.spend(&layout.shares[*partition])).is_some()
        });
    }
}

/// What may yet start to move.
pub(crate) struct Allowance {
    partitions: usize,
    bytes: u64,
}

impl Allowance {
    pub(crate) fn left_in(layout: &Layout) -> Self {
        let held: u64 = layout.shares.iter().map(|share| share.bytes).sum();
        let mut allowance = Self {
            partitions: layout.shares.len().div_ceil(MOVING_ONE_IN),
            bytes: (held / MOVING_BYTES_ONE_IN).max(MOVING_BYTES_MIN),
        };
        layout
            .shares
            .iter()
            .filter(|share| layout.is_transferring(share))
            .for_each(|share| allowance.spend(share));
        allowance
    }

    pub(crate) fn is_open(&self) -> bool {
        self.partitions > 0 && self.bytes > 0
    }

    pub(crate) fn spend(&mut self, share: &Share) {
        self.partitions = self.partitions.saturating_sub(1);
        self.bytes = self.bytes.saturating_sub(share.bytes);
    }
}

pub(crate) fn tolerance(mean: u64, percent: u64) -> u64 {
    // With few partitions a relay, two more or less are not worth a move.
    (mean * percent / 100).max((2 * IDLE_WEIGHT).min(mean / 4))
}

struct Zone {
    zone: usize,
    mean: u64,
    /// Relays that may yet take a partition in this plan.
    receivers: Vec<usize>,
    /// At partitions, so far.
    looks: usize,
}

impl Zone {
    fn if_uneven(layout: &Layout, zone: usize) -> Option<Self> {
        let members = layout.zones[zone].iter().copied();
        // What the others leave behind evens the zone out first.
        let is_leaving = |member: usize| {
            let member = &layout.members[member];
            member.weight > 0
                && member.relay.duty != Duty::Maintenance
                && (member.relay.duty != Duty::Active || !member.up)
        };
        if members.clone().any(is_leaving) {
            return None;
        }
        let receivers: Vec<_> = members.filter(|member| layout.members[*member].can_receive()).collect();
        let weights = || receivers.iter().map(|member| layout.members[*member].weight);
        // What looks uneven may have been evened out by traffic. A newcomer gets its share all the same.
        if !(layout.knows_loads() || layout.moving[zone] || weights().any(|weight| weight == 0)) {
            return None;
        }
        let mean = weights().sum::<u64>().checked_div(receivers.len() as u64)?;
        let percent = if layout.moving[zone] { STOP_PERCENT } else { START_PERCENT };
        weights().any(|weight| weight.abs_diff(mean) > tolerance(mean, percent)).then_some(Self {
            zone,
            mean,
            receivers,
            looks: 0,
        })
    }

    fn move_one(&mut self, layout: &mut Layout) -> Option<usize> {
        self.receivers.sort_by_key(|member| (Reverse(layout.members[*member].weight), *member));
        while self.looks < LOOKS_MAX / ZONES
            && let Some(&receiver) = self.receivers.last()
        {
            if let Some(partition) = self.best_for(layout, receiver) {
                layout.reassign(partition, self.zone, receiver);
                return Some(partition);
            }
            self.receivers.pop();
        }
        None
    }

    fn best_for(&mut self, layout: &Layout, receiver: usize) -> Option<usize> {
        let held = layout.members[receiver].weight;
        if held >= self.mean {
            return None;
        }
        let slack = tolerance(self.mean, STOP_PERCENT);
        let option = |partition: usize| {
            let share = &layout.shares[partition];
            let donor = &layout.members[share.custodians[self.zone]];
            // Every move narrows the gap between its two ends, so moves come to an end.
            let helps = held + share.weight() < donor.weight
                && donor.weight > self.mean
                && (held + slack < self.mean || donor.weight > self.mean + slack);
            let allowed = helps
                && donor.relay.duty == Duty::Active
                && layout.is_settled(share)
                && layout.has_room_to_spare(receiver, partition, MOVE_BYTES_MAX);
            if !allowed {
                return None;
            }
            let cost = layout.link_cost(partition, self.zone, receiver);
            let is_far = |weight: u64| weight.abs_diff(self.mean) > tolerance(self.mean, START_PERCENT);
            if cost.excess > 0 && !is_far(held) && !is_far(donor.weight) {
                return None;
            }
            // Taking from the donor's thinnest links lets those links end.
            let shared = share
                .others(self.zone)
                .map(|other| layout.peers.shared_between(share.custodians[self.zone], other));
            // One heavy partition does the work of many light ones.
            let size = Reverse(share.weight().ilog2());
            Some((cost.excess, size, cost.new_links, Reverse(donor.weight), shared[0] + shared[1], partition))
        };
        let (count, mut looks) = (layout.shares.len(), 0);
        let best = (0..count).step_by(SAMPLE).find_map(|from| {
            let sample = from..count.min(from + SAMPLE);
            looks = sample.end;
            sample.filter_map(|step| option((self.looks + step) % count * STRIDE % count)).min()
        });
        self.looks += looks;

        best.map(|(.., partition)| partition)
    }
}
