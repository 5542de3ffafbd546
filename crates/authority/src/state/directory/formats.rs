//! Which version of the formats each device reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{PublicKey, UNSTATED_DEVICE_VERSION};

use super::{DeviceIndex, Directory};

/// Only devices that have stated more than [`UNSTATED_DEVICE_VERSION`].
pub(crate) type VersionsRead = Arc<BTreeMap<DeviceIndex, u32>>;

impl Directory {
    /// As its card has it: 0 if the device has stated none.
    pub(crate) fn stated_version(&self, device: DeviceIndex) -> u32 {
        self.versions_read.get(&device).copied().unwrap_or(0)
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
