//! Which version of the formats each device reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{PublicKey, UNSTATED_DEVICE_VERSION};

use super::{DeviceIndex, Directory, Grant, GrantIndex, Item};

/// Only devices that have stated more than [`UNSTATED_DEVICE_VERSION`].
pub(crate) type VersionsRead = Arc<BTreeMap<DeviceIndex, u32>>;

impl Directory {
    /// As its card has it: 0 if the device has stated none.
    pub(crate) fn stated_version(&self, device: DeviceIndex) -> u32 {
        self.versions_read.get(&device).copied().unwrap_or(0)
    }

    /// Release 0.4.0 compares its count with a revocation's time, whatever steps lie between them.
    pub(crate) fn reads_steps(&self, device: DeviceIndex) -> bool {
        self.stated_version(device) > UNSTATED_DEVICE_VERSION || self.devices()[device].keys.is_none()
    }

    /// The live grants whose revocation's time must follow each step, since their senders read none.
    pub(crate) fn regrants_to_redate(&self) -> impl Iterator<Item = GrantIndex> {
        let is_concerned = |index, grant: &Grant| {
            !self.reads_steps(grant.sender)
                && !self.edges().is_dead(grant)
                && self.predecessor(index).is_some()
        };
        self.grants().indexed().filter_map(move |(index, grant)| is_concerned(index, grant).then_some(index))
    }

    pub(in crate::state) fn redate_regrants(&mut self) {
        Vec::from_iter(self.regrants_to_redate()).into_iter().for_each(|it| self.republish(Item::Grant(it)));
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
