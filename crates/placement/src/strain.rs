//! Moves partitions off a relay whose processor stays behind, whether its machine is slow or its mail is busy.
//!
//! Phones leave such a relay within seconds, but it still gets every copy and receipt of its partitions.

use std::cmp::Reverse;
use std::time::Duration;

use postern_wire::{BootTime, pb};

use crate::Duty;
use crate::balance::{Allowance, MOVE_BYTES_MAX};
use crate::disk::DISTRUST;
use crate::layout::Layout;

/// Longer than a whole fleet takes to come online, so that a rush moves no data.
const SHED_AFTER: Duration = Duration::from_secs(120);
/// A relay that has sent its phones on keeps up now and then.
const LULL_MAX: Duration = Duration::from_secs(15);
/// It sheds one part in so many of its load at a time, and keeps as much of its zone's mean. If that is still too much,
/// the machine needs an operator.
const PARTS: u64 = 4;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Strain {
    #[default]
    None,
    /// It is behind, or has lately had to shed partitions. It gets none by choice.
    Recent,
    Lasting,
}

#[derive(Debug, Default)]
pub struct StrainRecord {
    /// The first and the last report of the present spell.
    spell: Option<(BootTime, BootTime)>,
    lasted_at: Option<BootTime>,
    strain: Strain,
}

impl StrainRecord {
    pub fn observe(&mut self, now: BootTime, report: &pb::RelayReport) {
        let is_behind = report.overload_ms > 0;
        self.spell.take_if(|(_, last)| now - *last > LULL_MAX);
        self.strain = if is_behind && now - self.spell.map_or(now, |(first, _)| first) >= SHED_AFTER {
            self.lasted_at = Some(now);
            Strain::Lasting
        } else if is_behind || self.spell.is_some() || self.lasted_at.is_some_and(|at| now - at < DISTRUST) {
            Strain::Recent
        } else {
            Strain::None
        };
        if is_behind {
            self.spell.get_or_insert((now, now)).1 = now;
        }
    }

    pub fn strain(&self) -> Strain {
        self.strain
    }
}

pub(crate) fn shed(layout: &mut Layout) {
    for (zone, members) in layout.zones.clone().into_iter().enumerate() {
        // If half of the zone is behind, it is the load, and a move would only add to that.
        if 2 * members.iter().filter(|it| layout.members[**it].can_receive()).count() < members.len() {
            continue;
        }
        let mean = members.iter().map(|it| layout.members[*it].weight).sum::<u64>() / members.len() as u64;
        for member in members {
            let relay = &layout.members[member].relay;
            if relay.strain == Strain::Lasting && relay.duty == Duty::Active {
                shed_some(layout, zone, member, mean / PARTS);
            }
        }
    }
}

/// A partition that is busier than that part stays, since it would only strain the next relay.
fn shed_some(layout: &mut Layout, zone: usize, member: usize, weight_min: u64) {
    let held = layout.members[member].weight;
    let (goal, mut allowance) = ((held - held / PARTS).max(weight_min), Allowance::left_in(layout));
    let mut partitions =
        Vec::from_iter((0..layout.shares.len()).filter(|it| layout.shares[*it].custodians[zone] == member));
    partitions.sort_by_key(|partition| Reverse(layout.shares[*partition].weight()));
    for partition in partitions {
        let share = &layout.shares[partition];
        if allowance.is_open()
            && layout.members[member].weight >= goal + share.weight()
            && layout.is_settled(share)
            && let Some(successor) = layout.successor(partition, zone, MOVE_BYTES_MAX)
            && layout.members[successor].can_receive()
        {
            layout.reassign(partition, zone, successor);
            allowance.spend(&layout.shares[partition]);
        }
    }
}
