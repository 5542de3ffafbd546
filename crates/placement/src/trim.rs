//! Ends the links that repair or evening out has made beyond a relay's limit of peers.

use crate::balance::LOOKS_MAX;
use crate::balance::{Allowance, MOVE_BYTES_MAX, START_PERCENT, tolerance};
use crate::layout::Layout;
use crate::{Duty, ZONES};

/// A partition, and the zone and relay that take it.
type Move = (usize, usize, usize);

/// Ends the link that takes the fewest moves, again and again. No move makes a link beyond the limit, so this ends.
pub(crate) fn trim_links(layout: &mut Layout) {
    // Other moves may end those links anyway.
    if layout.is_catching_up() {
        return;
    }
    let (mut allowance, mut links_left) = (Allowance::left_in(layout), 4 * LOOKS_MAX / layout.shares.len());
    while allowance.is_open() {
        let mut links: Vec<_> = layout.peers.surplus_links().collect();
        links.sort_unstable();
        let tried = links.into_iter().take(links_left);
        let Some(moves) = tried.inspect(|_| links_left -= 1).find_map(|(_, ends)| moves_to_end(layout, ends))
        else {
            return;
        };
        for (partition, zone, receiver) in moves {
            layout.reassign(partition, zone, receiver);
            allowance.spend(&layout.shares[partition]);
        }
    }
}

/// Takes one of the two ends off each partition that they share, if all of those can move now.
fn moves_to_end(layout: &Layout, ends: [usize; 2]) -> Option<Vec<Move>> {
    let mut peers = layout.peers.clone();
    let mut weights: Vec<_> = layout.members.iter().map(|member| member.weight).collect();
    let shares = layout.shares.iter().enumerate();
    let mut moves = Vec::new();
    for (partition, share) in
        shares.filter(|(_, share)| ends.iter().all(|end| share.custodians.contains(end)))
    {
        if !layout.is_settled(share) {
            return None;
        }
        let zones = (0..ZONES).filter(|zone| ends.contains(&share.custodians[*zone]));
        let options = zones.flat_map(|zone| {
            let able =
                layout.zones[zone].iter().copied().filter(|member| layout.members[*member].can_receive());
            let (donor, count) = (share.custodians[zone], able.clone().count().max(1) as u64);
            let mean = able.clone().map(|member| weights[member]).sum::<u64>() / count;
            // Any further from the mean, evening out would make links again.
            let slack = tolerance(mean, START_PERCENT);
            let can_give = layout.members[donor].relay.duty == Duty::Active
                && weights[donor] + slack >= mean + share.weight();
            let (peers, weights) = (&peers, &weights);
            able.filter_map(move |receiver| {
                let cost = peers.cost(receiver, share.others(zone));
                let fits = receiver != donor
                    && cost.excess == 0
                    && weights[receiver] + share.weight() <= mean + slack
                    && layout.has_room_to_spare(receiver, partition, MOVE_BYTES_MAX);
                let gap = weights[receiver] as i64 - weights[donor] as i64;
                (can_give && fits).then_some((cost.new_links, gap, zone, receiver))
            })
        });
        let (.., zone, receiver) = options.min()?;
        let mut custodians = share.custodians;
        weights[std::mem::replace(&mut custodians[zone], receiver)] -= share.weight();
        weights[receiver] += share.weight();
        peers.remove(share.custodians);
        peers.add(custodians);
        moves.push((partition, zone, receiver));
    }
    Some(moves)
}
