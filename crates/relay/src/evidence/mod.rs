//! What makes a revocation's report true: a clearance before each release, a log of handovers after it, and
//! testimony when a revocation ends an edge. A cancelled bundle rests on the same proof.

mod archive;
mod cancelling;
mod clearing;
mod displaced;
mod edge;
mod files;
mod folded;
mod give_ups;
mod giving;
mod handed;
mod numbers;
mod recording;
mod reuse;
mod searches;
mod testimony;
mod unpurged;

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_wire::{BootTime, DeviceId, Partition, Time, pb};

use self::cancelling::Inquiries;
use self::clearing::Clearing;
use self::give_ups::Polls;
use self::handed::Handed;
use self::testimony::Testifier;
use crate::view::View;

pub(crate) use edge::count;
pub(crate) use handed::Handovers;
pub(crate) use recording::Recording;

#[derive(Default)]
pub(crate) struct Evidence {
    clearing: Clearing,
    handed: Handed,
    testifier: Testifier,
    inquiries: Inquiries,
    polls: Polls,
}

impl Evidence {
    /// The devices whose sockets still hold a cancelled bundle, and since when.
    pub(crate) fn draining(&mut self) -> &mut BTreeMap<DeviceId, BootTime> {
        &mut self.inquiries.draining
    }

    /// Bundles that were queued before this may go to the device.
    pub(crate) fn cleared_until(&self, view: View, device: DeviceId, partition: Partition) -> Time {
        tenure(view, partition).map_or(Time(0), |tenure| self.clearing.granted(device, tenure))
    }

    /// For the bundles that are about to be written to the device.
    pub(crate) fn handovers(&mut self, now: BootTime, device: DeviceId) -> Handovers<'_> {
        self.handed.open(now, device)
    }

    /// Those of this boot for which the authority's log was the second zone.
    pub(crate) fn logged_clearances(&self) -> Vec<pb::Clear> {
        self.clearing.logged()
    }

    pub(crate) fn searched_record_arrived(&mut self, token: u64, record: &Option<Bytes>) {
        self.inquiries.searches.record_arrived(token, record);
    }

    /// What testifies to revocations.
    pub(crate) fn testifier(&mut self) -> &mut Testifier {
        &mut self.testifier
    }
}

/// Names this boot's time as the partition's custodian. All that it hands over meanwhile is in [`Handed`].
fn tenure(view: View, partition: Partition) -> Option<u64> {
    let random = u128::from_be_bytes(view.boot.0) as u64;
    view.layout.custodian(partition, view.own).map(|custodian| (random ^ custodian.since).max(1))
}
