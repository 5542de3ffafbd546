//! An *heir* is given an absent custodian's seat while that one may only be rebooting. It counts for new mail at once, and
//! *rests*: it fetches no old mail, which the two survivors have, until the absence lasts or one of them stays away too.
//! One that only restarts is soon whole again, and filling meanwhile would slow the phones that have come here from it.

use std::time::Duration;

use postern_wire::limits::HEIR_RESTS_FOR;
use postern_wire::{BootTime, Partition, RelayId, Time};

use super::{Replica, Replicas};
use crate::view::View;

/// For a partition that this relay is just being given. A boot knows no time yet, so a restart ends the rest.
pub(super) fn rest_until(view: View, partition: Partition) -> Option<BootTime> {
    let (vacancy, time) = (view.layout.vacancy(partition)?, view.gate.time(view.now)?);
    // An epoch is the time of its plan, or later if the time has been corrected since.
    let left = (Time(vacancy.from) + HEIR_RESTS_FOR - time.late).min(HEIR_RESTS_FOR);
    (is_heir(view, partition) && left > Duration::ZERO).then(|| view.now + left)
}

/// Whether this relay's coming ended a vacancy whose survivors had paired, and the absent one may yet return.
fn is_heir(view: View, partition: Partition) -> bool {
    let Some((vacancy, own)) = view.layout.vacancy(partition).zip(view.layout.custodian(partition, view.own))
    else {
        return false;
    };
    (vacancy.relay, vacancy.until) == (view.own, Some(own.since))
        && view
            .layout
            .custodians(partition)
            .iter()
            .all(|it| it.relay == view.own || it.since < vacancy.paired)
        && own.follows > 0
        && view.layout.former(partition).iter().all(|former| !view.is_gone(*former))
}

impl Replica {
    pub(crate) fn rests(&self) -> bool {
        self.rests_until.is_some()
    }
}

impl Replicas {
    pub(crate) fn end_rests(&mut self, view: View, is_given_up: impl Fn(RelayId) -> bool) {
        self.own.sift(view.now);
        let resting = self.own.restless().filter(|(_, replica)| replica.rests());
        for partition in &Vec::from_iter(resting.map(|(partition, _)| partition)) {
            let Some(replica) = self.own.get_mut(partition) else { continue };
            replica.rests_until.take_if(|until| {
                *until <= view.now
                    || !is_heir(view, *partition)
                    || view.co_custodians(*partition).any(&is_given_up)
            });
        }
    }
}
