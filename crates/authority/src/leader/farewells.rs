//! A phone believes only its own card that it is revoked, and the feed may bring that card after the commit. So its
//! custodians get one on the lease link, ahead of the revocation.
//!
//! That link has room for only a few: leases and later revocations would wait behind more. A larger revocation
//! commits as soon as any other, but is not called committed until the feed has brought its cards.

use std::ops::RangeInclusive;
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, RelayId, Time, pb};

use super::feeds::Feeds;
use super::signatures::farewell_card;
use crate::state::{DeviceIndex, State, relay_id, subjects};

/// A revocation waits while these are signed and sent.
const CARDS_AHEAD_MAX: usize = 64;
/// From the commit on. After that, the slowest zone counts as silent, and a card need not be saved.
const WAIT_FOR_ALL: Duration = postern_wire::limits::LEASE_WAIT_OUT;
/// The log does not say whose cards are out, and a new leader must not put all the earlier revocations in doubt.
const WAIT_FOR_TWO_ZONES: Duration = Duration::from_secs(3600);

/// A few for each of these revocations that is pending, and a few for all the others, the latest first.
pub(super) fn ahead_of(state: &State, relay: RelayId, numbers: RangeInclusive<u64>) -> Vec<pb::Signed> {
    let ((first, last), committed) = (numbers.into_inner(), state.revocations.committed());
    let own = |number| {
        let partition = |device: &DeviceIndex| state.directory.devices()[*device].partition;
        revoked_by(state, number)
            .filter(move |device| state.roster.custodians(partition(device)).any(|it| relay_id(it) == relay))
    };
    let missed = (first..=last.min(committed)).rev().take(CARDS_AHEAD_MAX).flat_map(own);
    let pending = (first.max(committed + 1)..=last).flat_map(|number| own(number).take(CARDS_AHEAD_MAX));
    missed.take(CARDS_AHEAD_MAX).chain(pending).map(|device| farewell_card(state, device)).collect()
}

/// When the revocation was committed, unless its phones' custodians may still lack their cards.
pub(super) fn commit_to_tell(
    state: &State,
    feeds: &Feeds,
    number: u64,
    (now, time): (BootTime, Time),
) -> Option<Time> {
    let committed_at = state.revocations.get(number)?.committed_at?;
    if time >= committed_at + WAIT_FOR_TWO_ZONES || revoked_by(state, number).nth(CARDS_AHEAD_MAX).is_none() {
        return Some(committed_at);
    }
    let mut cards = revoked_by(state, number).map(|device| &state.directory.devices()[device]);
    let last =
        cards.try_fold(0, |last, it| (it.standing == it.next_standing()).then_some(it.number.max(last)))?;
    let is_with_all = || feeds.followed_by_all(now) >= last && feeds.followed_by_most(state) >= last;
    (feeds.received_in_two_zones(state, now) >= last
        && (time >= committed_at + WAIT_FOR_ALL || is_with_all()))
    .then_some(committed_at)
}

fn revoked_by(state: &State, number: u64) -> impl Iterator<Item = DeviceIndex> {
    let measures = state.revocations.get(number).into_iter().flat_map(|it| it.measures());
    let revoking = measures.filter(|measure| measure.kind() == pb::MeasureKind::RevokeDevice);
    let ids = revoking.flat_map(|measure| Vec::from_iter(subjects(&measure)));
    ids.filter_map(|id| state.directory.devices().by_id(DeviceId(id)))
}
