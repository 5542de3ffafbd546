//! A phone believes only its own card that it is revoked, and the feed brings that card after the commit. So its
//! custodians get one on the lease link: a few ahead of the revocation, and the rest between it and the commit.

use std::ops::RangeInclusive;

use postern_wire::{DeviceId, IdMap, RelayId, Signable, pb};

use super::signatures::farewell_card;
use crate::state::{DeviceIndex, State, relay_id};

/// A revocation, or else a turn, waits while these are signed for one relay.
const CARDS_AT_ONCE: usize = 64;
/// Most devices of a large network are other relays'.
const LOOKS_AT_ONCE: usize = 4_096;

/// Signs each card once for all its custodians.
#[derive(Default)]
pub(super) struct Cards {
    /// The last commit and the signing key, when these were signed.
    as_of: (u64, u32),
    signed: IdMap<DeviceId, pb::Signed>,
}

impl Cards {
    pub(super) fn forget_outdated(&mut self, state: &State) {
        let as_of = (state.revocations.committed(), state.keys.newest());
        if self.as_of != as_of {
            *self = Self { as_of, ..Self::default() };
        }
    }

    fn of(&mut self, state: &State, device: DeviceIndex) -> pb::Signed {
        let id = state.directory.devices()[device].id;
        self.signed.entry(id).or_insert_with(|| farewell_card(state, device)).clone()
    }
}

/// How far one link has had the cards for pending revocations.
pub(super) struct Farewells {
    /// The last revocation whose devices were taken into `left`.
    begun: u64,
    left: Vec<DeviceId>,
}

impl Farewells {
    pub(super) fn new(state: &State) -> Self {
        Self { begun: state.revocations.committed(), left: Vec::new() }
    }

    /// The last revocation for which all are sent.
    pub(super) fn through(&self) -> u64 {
        self.begun - u64::from(!self.left.is_empty())
    }

    /// The next few, for revocations up to `last`.
    pub(super) fn take(
        &mut self,
        state: &State,
        signed: &mut Cards,
        relay: RelayId,
        last: u64,
    ) -> Vec<pb::Signed> {
        // The commit has not waited for this link, and the feed brings the rest.
        if self.begun <= state.revocations.committed() {
            *self = Self::new(state);
        }
        let mut cards = Vec::new();
        for _ in 0..LOOKS_AT_ONCE {
            if cards.len() == CARDS_AT_ONCE {
                break;
            } else if let Some(id) = self.left.pop() {
                cards.extend(own_device(state, relay, id).map(|device| signed.of(state, device)));
            } else if self.begun < last {
                self.begun += 1;
                self.left = revoked_by(state, self.begun);
            } else {
                break;
            }
        }
        cards
    }
}

/// For a relay that has missed these revocations' commits: a few, the latest first.
pub(super) fn of_missed(
    state: &State,
    relay: RelayId,
    numbers: RangeInclusive<u64>,
) -> impl Iterator<Item = pb::Signed> {
    let revoked = numbers.rev().take(CARDS_AT_ONCE).flat_map(|number| revoked_by(state, number));
    revoked
        .filter_map(move |id| own_device(state, relay, id))
        .take(CARDS_AT_ONCE)
        .map(|it| farewell_card(state, it))
}

fn revoked_by(state: &State, number: u64) -> Vec<DeviceId> {
    let revocation =
        state.revocations.get(number).and_then(|it| pb::Revocation::unverified(&it.signed.0).ok());
    let measures = revocation.iter().flat_map(|it| &it.measures);
    let revoking = measures.filter(|measure| measure.kind() == pb::MeasureKind::RevokeDevice);
    revoking.flat_map(|measure| measure.subjects.as_chunks().0).copied().map(DeviceId).collect()
}

fn own_device(state: &State, relay: RelayId, id: DeviceId) -> Option<DeviceIndex> {
    let devices = state.directory.devices();
    devices
        .by_id(id)
        .filter(|device| state.roster.custodians(devices[*device].partition).any(|it| relay_id(it) == relay))
}
