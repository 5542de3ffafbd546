//! Leaves a silent custodian's copies uncounted. Every acceptance then needs both of the others, so once those have
//! merged, either can make the other whole. Nothing moves, and so this need not wait until the silence is certain.

use std::time::Duration;

use postern_wire::pb;

use crate::ZONES;
use crate::layout::{Layout, Share};

/// A relay is heard about once a second.
pub const VACATE_AFTER: Duration = Duration::from_millis(1_500);

pub(crate) fn update(layout: &mut Layout) {
    for partition in 0..layout.shares.len() {
        let share = &layout.shares[partition];
        layout.shares[partition].vacancy = match share.vacancy {
            Some(open @ pb::Vacancy { zone, until: None, .. })
                if is_in_touch(layout, share, zone as usize) =>
            {
                Some(pb::Vacancy { until: Some(layout.epoch), ..open })
            }
            Some(open @ pb::Vacancy { zone, until: None, paired, .. })
                if paired <= share.newest()
                    && (0..ZONES).all(|it| it == zone as usize || share.paired[it]) =>
            {
                Some(pb::Vacancy { paired: layout.epoch, ..open })
            }
            _ if !layout.counts_all(share) => continue,
            earlier => (0..ZONES)
                .find(|zone| leaves_two_survivors(layout, share, *zone))
                .map(|zone| pb::Vacancy { zone: zone as u32, from: layout.epoch, until: None, paired: 0 })
                .or(earlier),
        };
    }
}

/// A relay that is only cut from the authority still counts. One that goes on reporting while it is lost to both
/// others, as when its disk hangs, does not. One survivor may be cut from the authority, since it pairs on the other's word.
fn leaves_two_survivors(layout: &Layout, share: &Share, zone: usize) -> bool {
    let [one, other] = share.others(zone);
    let relay = &layout.members[share.custodians[zone]].relay;
    let misses = |peer: usize| {
        layout.members[peer].relay.report.is_some_and(|report| report.unreachable.contains(&relay.card.relay))
    };
    let heard = || (0..ZONES).filter(|it| *it != zone && is_heard(layout, share.custodians[*it]));
    let is_ready = |survivor: usize| {
        share.whole[survivor]
            && reaches(layout, share.custodians[survivor], share.custodians[ZONES - zone - survivor])
    };
    (!is_heard(layout, share.custodians[zone]) || misses(one) && misses(other))
        && heard().next().is_some()
        && heard().all(is_ready)
        // A copy that is not whole cannot pair, and may be covered by the earlier vacancy, which this one would replace.
        && (0..ZONES).all(|survivor| survivor == zone || share.is_likely_whole(survivor))
        && !is_in_touch(layout, share, zone)
}

fn is_heard(layout: &Layout, member: usize) -> bool {
    layout.members[member].relay.silent_for < VACATE_AFTER
}

fn is_in_touch(layout: &Layout, share: &Share, zone: usize) -> bool {
    share.others(zone).into_iter().any(|other| reaches(layout, other, share.custodians[zone]))
}

pub(crate) fn reaches(layout: &Layout, from: usize, to: usize) -> bool {
    let (is_heard, from, to) =
        (is_heard(layout, from), &layout.members[from], &layout.members[to].relay.card.relay);
    is_heard && from.up && from.relay.report.is_some_and(|report| report.in_touch.contains(to))
}
