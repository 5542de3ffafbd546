//! What leavings hold of the bundles from release 0.2.0, which name no mission. Any of them may be an order.
//!
//! That release picks an order's recipients when it queues it, from the members that it knew at its last connection. So
//! however late a bundle to a leaver was queued, it may be for the mission that she has left.

use postern_wire::limits::HEARING_TIME;
use postern_wire::{DeviceId, GrantId, IdMap, MissionTag, Time, WireError, pb};

use crate::{Stamp, Terms};

/// A sender's first grant to the recipient's name. That release queues by name, and uses whichever grant it then finds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Acquaintance {
    pub since: Time,
    /// The phone that had the name then. Each later leaving names it, whereas a new phone is in no earlier one.
    pub phone: DeviceId,
}

impl Acquaintance {
    pub fn of(grant: &pb::Grant) -> Result<Self, WireError> {
        let (since, phone) = match &grant.first {
            Some(first) => (first.not_before, &first.recipient),
            None => (grant.not_before, &grant.recipient),
        };
        Ok(Self { since: Time(since), phone: DeviceId::parse(phone)? })
    }
}

#[derive(Clone, Copy)]
struct Leaving {
    number: u64,
    at: Time,
    /// No later grant has ever said that the device is in the mission.
    grants_made_by: Time,
    /// Grants go on saying that, so senders never hear of it.
    is_suspension: bool,
}

/// A time, and the revocation that gave it. It counts only for earlier leavings.
#[derive(Clone, Copy, Default)]
struct Exemption {
    number: u64,
    time: Time,
}

#[derive(Clone, Copy, Default)]
struct Release {
    received_before: Exemption,
    queued_since: Exemption,
}

#[derive(Default)]
pub(crate) struct UntaggedHolds {
    leavings: IdMap<DeviceId, IdMap<MissionTag, Leaving>>,
    releases: IdMap<GrantId, Release>,
}

impl UntaggedHolds {
    /// For a leaving or a return.
    pub(crate) fn take_move(
        &mut self,
        (device, mission): (DeviceId, MissionTag),
        measure: &pb::Measure,
        revocation: &pb::Revocation,
    ) {
        if measure.holds_untagged {
            let leaving = Leaving {
                number: revocation.number,
                at: Time(revocation.issued_at),
                grants_made_by: Time(measure.before),
                is_suspension: measure.is_suspension,
            };
            self.leavings.entry(device).or_default().insert(mission, leaving);
        } else if let Some(own) = self.leavings.get_mut(&device) {
            own.remove(&mission);
        }
    }

    pub(crate) fn release(&mut self, grant: GrantId, measure: &pb::Measure, revocation: &pb::Revocation) {
        if measure.is_withdrawal {
            self.releases.remove(&grant);
            return;
        }
        let (release, number) = (self.releases.entry(grant).or_default(), revocation.number);
        release.received_before = Exemption { number, time: Time(measure.before) };
        if measure.has_heard {
            release.queued_since = Exemption { number, time: Time(revocation.issued_at) };
        }
    }

    pub(crate) fn holds(&self, terms: &Terms, stamp: Stamp, passes_senders_leaving: bool) -> bool {
        let Some(queued_at) = stamp.untagged_at else { return false };
        let Release { received_before, queued_since } =
            self.releases.get(&terms.grant).copied().unwrap_or_default();
        let of = |end| {
            let all = self.leavings.get(&end).into_iter().flat_map(|own| own.values());
            all.filter(|it| !(it.number < received_before.number && stamp.received_at < received_before.time))
        };
        let stops = |it: &Leaving| it.is_suspension || queued_at < it.at + HEARING_TIME;
        let may_be_unheard = |it: &Leaving| {
            terms.acquaintance.since <= it.grants_made_by
                && !(it.number < queued_since.number && queued_since.time <= queued_at)
        };
        of(terms.recipient).chain(of(terms.acquaintance.phone)).any(|it| stops(it) || may_be_unheard(it))
            || (!passes_senders_leaving && of(terms.sender).any(stops))
    }
}
