//! What revocations do to devices and grants.

use std::sync::Arc;

use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, Partition, Time, pb};

use super::{Directory, Item, Restriction};

pub(super) const REISSUES_A_STEP: usize = 256;

impl Directory {
    /// Returns the partition of the mailbox in which a revocation ends edges.
    pub(in crate::state) fn restrict(
        &mut self,
        measure: &pb::Measure,
        subject: [u8; 16],
        number: u64,
    ) -> Option<Partition> {
        use MeasureKind::*;
        match measure.kind() {
            ReleaseQuarantine => {
                let before =
                    Arc::make_mut(&mut self.records.released_before).entry(GrantId(subject)).or_default();
                *before = Time(measure.before).max(*before);
                return None;
            }
            DiscardQuarantine | RevokeRelay | RevokeOperator | Unspecified => return None,
            _ => {}
        }
        let item = self.item_of(subject);
        if measure.kind() == RevokeGrant && measure.is_without_cause {
            Arc::make_mut(&mut self.added.ended).entry(GrantId(subject)).or_insert(number);
            return item.and_then(|item| self.note_revoked(item));
        }
        let restriction = self.restriction_mut(item, subject);
        match measure.kind() {
            SuspendDevice | SuspendGrant => restriction.suspended = number,
            ResumeDevice | ResumeGrant => restriction.suspended = 0,
            _ if restriction.is_revoked() => {}
            _ => {
                restriction.revoked = number;
                return item.and_then(|item| self.note_revoked(item));
            }
        }
        None
    }

    /// The number of the suspension that holds a device or a grant, or 0.
    pub(in crate::state) fn suspension_of(&self, subject: [u8; 16]) -> u64 {
        match self.item_of(subject) {
            Some(Item::Card(device)) => self.devices()[device].restriction.suspended,
            Some(Item::Grant(grant)) => self.grants()[grant].restriction.suspended,
            _ => self.records.unmatched.get(&subject).map_or(0, |restriction| restriction.suspended),
        }
    }

    fn item_of(&self, subject: [u8; 16]) -> Option<Item> {
        let device = self.device_by_id(DeviceId(subject)).map(Item::Card);
        device.or_else(|| self.grant_by_id(GrantId(subject)).map(Item::Grant))
    }

    pub(super) fn reissue_outdated(&mut self) {
        for _ in 0..REISSUES_A_STEP {
            match self.records.outdated.pop_front() {
                Some(Item::Card(device)) => self.publish_card(device),
                Some(Item::Grant(grant)) => self.publish_grant(grant),
                Some(Item::Keyless(_)) | None => return,
            }
        }
    }

    fn restriction_mut(&mut self, item: Option<Item>, subject: [u8; 16]) -> &mut Restriction {
        match item {
            Some(Item::Card(device)) => &mut self.records.devices[device].restriction,
            Some(Item::Grant(grant)) => &mut self.records.grants[grant].restriction,
            Some(Item::Keyless(_)) | None => {
                Arc::make_mut(&mut self.records.unmatched).entry(subject).or_default()
            }
        }
    }

    fn note_revoked(&mut self, item: Item) -> Option<Partition> {
        self.records.outdated.push_back(item);
        let recipient = match item {
            Item::Card(device) => {
                self.revoked_devices += 1;
                device
            }
            Item::Grant(grant) => self.grants()[grant].recipient,
            Item::Keyless(_) => return None,
        };
        Some(self.devices()[recipient].partition)
    }
}
