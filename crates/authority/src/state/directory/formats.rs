//! Which version of the formats each device reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::PublicKey;

use super::{DeviceIndex, Directory, Grant, Item};

/// That of release 0.4.0, which states none.
const UNSTATED_DEVICE_VERSION: u32 = 4;

/// Only devices that have stated more than [`UNSTATED_DEVICE_VERSION`].
pub(crate) type VersionsRead = Arc<BTreeMap<DeviceIndex, u32>>;

impl Directory {
    /// As its card has it: 0 if the device has stated none.
    pub(crate) fn stated_version(&self, device: DeviceIndex) -> u32 {
        self.versions_read.get(&device).copied().unwrap_or(0)
    }

    /// For logs of release 0.6.0, which issued a regrant again after a step in the time if its sender stated no version.
    pub(in crate::state) fn redate_regrants(&mut self) {
        let is_concerned = |index, grant: &Grant| {
            self.stated_version(grant.sender) == 0
                && self.devices()[grant.sender].keys.is_some()
                && !self.edges().is_dead(grant)
                && self.predecessor(index).is_some()
        };
        let concerned = self.grants().indexed().filter(|&(index, grant)| is_concerned(index, grant));
        for index in Vec::from_iter(concerned.map(|(index, _)| index)) {
            self.republish(Item::Grant(index));
        }
    }

    /// Whether that word of the phone with this key is news.
    pub(crate) fn is_raised_by(&self, device: DeviceIndex, key: PublicKey, reads: u32) -> bool {
        self.devices()[device].keys.is_some_and(|keys| keys.signing == key)
            && reads > self.stated_version(device).max(UNSTATED_DEVICE_VERSION)
    }

    pub(in crate::state) fn raise_version(&mut self, device: DeviceIndex, key: PublicKey, reads: u32) {
        if self.is_raised_by(device, key, reads) {
            Arc::make_mut(&mut self.versions_read).insert(device, reads);
            self.publish_card(device);
        }
    }
}
