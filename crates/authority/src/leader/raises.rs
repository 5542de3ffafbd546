//! Joined devices that have been updated, and read more than their cards say.

use std::collections::BTreeMap;

use postern_wire::limits::ENROLMENT_BYTES_MAX;
use postern_wire::{DEVICE_VERSION, DeviceId, Message, Signable, pb};

use super::proposer::{Proposer, Ticket};
use super::turn::Turn;
use crate::state::{Change, DeviceIndex, State};

const CHECKS_AN_ENTRY: usize = 64;

#[derive(Default)]
pub(super) struct Raises {
    unchecked: BTreeMap<DeviceIndex, pb::Signed>,
    logging: Ticket,
}

impl Raises {
    pub(super) fn queue(&mut self, state: &State, raise: pb::Raise) {
        let device = DeviceId::parse(&raise.device).ok().and_then(|id| state.directory.devices().by_id(id));
        self.unchecked.extend(device.zip(raise.formats.filter(|it| it.encoded_len() <= ENROLMENT_BYTES_MAX)));
    }

    pub(super) fn poll(&mut self, turn: &mut Turn, log: &mut Proposer) {
        if self.unchecked.is_empty() || !log.is_applied(self.logging) {
            return;
        }
        let due = std::iter::from_fn(|| self.unchecked.pop_first()).take(CHECKS_AN_ENTRY);
        let changes = Vec::from_iter(due.filter_map(|(device, signed)| check(turn.state, device, &signed)));
        if changes.is_empty() {
            turn.wake_at(turn.now);
        } else {
            self.logging = log.propose(turn.now, changes);
        }
    }
}

/// A card says no more than this release knows of, so that no device can have it signed anew without end.
pub(super) fn known_part(reads: u32) -> u32 {
    reads.min(DEVICE_VERSION)
}

fn check(state: &State, device: DeviceIndex, signed: &pb::Signed) -> Option<Change> {
    let known = Some(&state.directory.devices()[device]).filter(|it| !it.restriction.is_revoked())?;
    let (key, reads) = (known.keys?.signing, known_part(pb::Formats::unverified(signed).ok()?.reads));
    let is_genuine = || pb::Formats::verify(signed, state.keys.ring().network(), &key).is_ok();
    (state.directory.is_raised_by(device, key, reads) && is_genuine()).then_some(Change::RaiseVersion {
        device,
        key,
        reads,
    })
}
