//! Lends an absent custodian's seats as soon as its lease is out, so that a second death stops no accepts.
//!
//! That is an ordinary move. But the *heir* puts off fetching the old mail, which both survivors have. So a relay that
//! has only rebooted gets its seats back, and fetches no more than it has missed.

use postern_wire::limits::LEASE_WAIT_OUT;

use crate::layout::{JUST_HEARD, Layout, Share};
use crate::repair::{is_missed, replace, steady_zones};
use crate::vacancy::reaches;
use crate::{Duty, Pace, ZONES};

/// Nothing is copied for now, so this sets no pace. An heir must only have the room.
const INHERITED_BYTES_MAX: u64 = u64::MAX / 2;

pub(crate) fn seat(layout: &mut Layout) {
    let is_steady = steady_zones(layout);
    replace(layout, INHERITED_BYTES_MAX, Pace::Sound, |layout, share, zone| {
        share
            .vacancy
            .is_some_and(|it| it.zone as usize == zone && it.until.is_none() && it.paired > share.newest())
            && is_steady[zone]
            && has_sound_survivors(layout, share, zone)
            && is_missed(layout, share, zone, LEASE_WAIT_OUT)
    });
}

pub(crate) fn hand_back(layout: &mut Layout) {
    for partition in 0..layout.shares.len() {
        let share = &layout.shares[partition];
        if let Some(zone) = share.unfilled_heirs_zone()
            && let Some(&owner) = share.former.iter().rfind(|former| layout.zones[zone].contains(former))
            && layout.may_change(share)
            && has_sound_survivors(layout, share, zone)
            && layout.members[owner].can_receive()
            && layout.members[owner].relay.silent_for < JUST_HEARD
            && layout.members[share.custodians[zone]].relay.duty != Duty::Maintenance
            && share.others(zone).into_iter().all(|survivor| reaches(layout, survivor, owner))
        {
            layout.reassign(partition, zone, owner);
        }
    }
}

/// Both are whole, and would confirm a move at once.
fn has_sound_survivors(layout: &Layout, share: &Share, zone: usize) -> bool {
    let is_heard = |survivor: usize| layout.members[share.custodians[survivor]].relay.silent_for < JUST_HEARD;
    (0..ZONES).all(|other| other == zone || share.whole[other] && is_heard(other))
}
