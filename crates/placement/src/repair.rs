//! Replacing custodians that are gone, dead or restarting without end, or whose disks are stuck or slow.

use std::cmp::Reverse;
use std::time::Duration;

use postern_wire::limits::LEASE_WAIT_OUT;

use crate::layout::{JUST_HEARD, Layout, Share};
use crate::{Duty, Pace, REPLACE_AFTER, ZONES};

/// What one relay is given to copy at a time to restore a third copy.
const REPAIR_BYTES_MAX: u64 = 4 << 30;

/// Replaces relays that are gone, and gives a second custodian to each partition that is
/// down to one and so accepts nothing. No rate limit applies.
pub(crate) fn replace_urgently(layout: &mut Layout) {
    replace(layout, u64::MAX, Pace::Failing, |layout, share, zone| {
        let lapsed = |zone| is_missed(layout, share, zone, LEASE_WAIT_OUT);
        let is_gone = |zone: usize| layout.members[share.custodians[zone]].is_gone();
        let another_is_out = (0..ZONES).any(|other| other != zone && (is_gone(other) || lapsed(other)));
        is_gone(zone) || (lapsed(zone) && another_is_out)
    });
}

/// A relay that was away with its whole zone gets its minute from when the first of that zone came back.
pub(crate) fn steady_zones(layout: &Layout) -> [bool; ZONES] {
    let has_stayed = |member: &usize| {
        let member = &layout.members[*member];
        member.up && member.relay.back_for.is_none_or(|back_for| back_for >= REPLACE_AFTER)
    };
    layout.zones.each_ref().map(|members| members.iter().any(has_stayed))
}

pub(crate) fn replace_missed(layout: &mut Layout) {
    let is_steady = steady_zones(layout);
    replace(layout, REPAIR_BYTES_MAX, Pace::Failing, |layout, share, zone| {
        let is_stuck = layout.members[share.custodians[zone]].is_stuck_for(REPLACE_AFTER);
        is_steady[zone]
            && (is_stuck || is_missed(layout, share, zone, REPLACE_AFTER))
            && !would_stall(layout, share, zone)
    });
    // If the neighbours are slow too, it is the load, and a move would only add to that.
    replace(layout, REPAIR_BYTES_MAX, Pace::Sound, |layout, share, zone| {
        let is_due = match layout.members[share.custodians[zone]].relay.pace {
            Pace::TooSlow => share.whole[zone],
            // It may never run for long enough to be whole, so the newcomer must do without it.
            Pace::Failing => (0..ZONES).all(|other| other == zone || share.whole[other]),
            _ => false,
        };
        is_due && !would_stall(layout, share, zone)
    });
}

/// A custodian that has just fallen silent would not confirm the move, which then waits out that one's lease. So
/// would every later epoch, and among those is the vacancy that lets the silent custodian's survivors pair.
fn would_stall(layout: &Layout, share: &Share, zone: usize) -> bool {
    let silences = share.others(zone).map(|other| layout.members[other].relay.silent_for);
    silences.iter().any(|silence| (JUST_HEARD..LEASE_WAIT_OUT).contains(silence))
}

/// `slowest` is the worst disk that will do for a successor.
pub(crate) fn replace(
    layout: &mut Layout,
    bytes_max: u64,
    slowest: Pace,
    is_due: impl Fn(&Layout, &Share, usize) -> bool,
) {
    for partition in 0..layout.shares.len() {
        // Of two that are out only one is replaced, and the one that went last is likelier to return.
        let custodians = layout.shares[partition].custodians;
        let mut zones: [usize; ZONES] = std::array::from_fn(|zone| zone);
        zones.sort_by_key(|zone| Reverse(layout.members[custodians[*zone]].relay.silent_for));
        for zone in zones {
            let share = &layout.shares[partition];
            if layout.may_change(share)
                && layout.members[share.custodians[zone]].relay.duty != Duty::Maintenance
                && is_due(layout, share, zone)
                && let Some(successor) = layout.successor(partition, zone, bytes_max)
                && layout.members[successor].relay.pace <= slowest
            {
                layout.reassign(partition, zone, successor);
            }
        }
    }
}

/// Silent at the leader for `span`, and out of reach of every other custodian that can say, of
/// which there is at least one. A relay that is only cut from the authority still keeps custody.
pub(crate) fn is_missed(layout: &Layout, share: &Share, zone: usize, span: Duration) -> bool {
    let relay = &layout.members[share.custodians[zone]].relay;
    let peers = share.others(zone).map(|other| &layout.members[other]);
    let mut reports = peers.iter().filter(|peer| peer.up).filter_map(|peer| peer.relay.report).peekable();
    relay.silent_for >= span
        && reports.peek().is_some()
        && reports.all(|report| report.unreachable.contains(&relay.card.relay))
}
