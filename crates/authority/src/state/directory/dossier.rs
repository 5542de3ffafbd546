//! What a card says only to the authority, so that relays can give it back after a restore.

use std::sync::Arc;

use postern_wire::{DeviceId, Time, pb};

use super::*;
use crate::proto::Proto;
use crate::state::operators::{Issue, Operators};

/// Stands for the mission of a device that came back on a card without a dossier.
pub(crate) const LOST_MISSION: &str = "recovered";
/// Of a dossier that has not changed since its device was added. A card that has none is at 0.
const FIRST_REVISION: u64 = 1;

impl Device {
    /// Takes all but the memberships.
    pub(super) fn take_dossier(&mut self, dossier: &pb::DeviceDossier, operators: &mut Operators) {
        self.issue = Issue { by: operators.reserve(&dossier.issuer), at: Time(dossier.issued_at) };
        self.invite_expiry = Time(dossier.invite_expiry);
        self.joined_at = self.joined_at.or(dossier.joined_at.map(Time));
    }
}

impl Directory {
    /// Of two cards for one device, the one with the higher revision has the later dossier. Their numbers
    /// do not tell, since a restored authority gives new numbers to old facts.
    pub(crate) fn revision(&self, device: DeviceIndex) -> u64 {
        self.revisions.get(&device).copied().unwrap_or(FIRST_REVISION)
    }

    pub(super) fn set_revision(&mut self, device: DeviceIndex, revision: u64) {
        if revision != self.revision(device) {
            Arc::make_mut(&mut self.revisions).insert(device, revision);
        }
    }

    /// Publishes a change to a device's zone, missions or invite.
    pub(super) fn revise_card(&mut self, device: DeviceIndex) {
        self.publish_card(device);
        self.set_revision(device, self.number());
    }

    pub(crate) fn dossier(&self, index: DeviceIndex, operators: &Operators) -> pb::Dossier {
        let device = &self.devices()[index];
        let has_long_list = self.long_list(device.id).is_some();
        let device = pb::DeviceDossier {
            missions: if has_long_list { Vec::new() } else { self.stated_memberships(index, operators) },
            issuer: operators.id(device.issue.by).to_bytes(),
            issued_at: device.issue.at.0,
            invite_expiry: device.invite_expiry.0,
            joined_at: device.joined_at.map(|at| at.0),
        };
        pb::Dossier { kind: Some(pb::dossier::Kind::Device(device)) }
    }

    pub(super) fn stated_memberships(
        &self,
        device: DeviceIndex,
        operators: &Operators,
    ) -> Vec<pb::Membership> {
        let membership = |Membership { mission, leads, issue }: &Membership| pb::Membership {
            mission: self.missions()[*mission].name.to_string(),
            leads: *leads,
            issuer: operators.id(issue.by).to_bytes(),
            issued_at: issue.at.0,
        };
        self.missions().memberships(device).iter().map(membership).collect()
    }

    pub(super) fn memberships_in(
        &mut self,
        device: DeviceId,
        dossier: &pb::DeviceDossier,
        operators: &mut Operators,
    ) -> Vec<Membership> {
        let said = self.long_list(device).unwrap_or(&dossier.missions).to_vec();
        self.read_memberships(&said, operators)
    }

    pub(super) fn read_memberships(
        &mut self,
        said: &[pb::Membership],
        operators: &mut Operators,
    ) -> Vec<Membership> {
        let membership = |said: &pb::Membership| Membership {
            mission: self.missions.open_spelled(&said.mission.as_str().into()),
            leads: said.leads,
            issue: Issue { by: operators.reserve(&said.issuer), at: Time(said.issued_at) },
        };
        said.iter().map(membership).collect()
    }

    pub(crate) fn has_lost_mission(&self, device: DeviceIndex) -> bool {
        self.missions().names_of(device).any(|name| name == LOST_MISSION)
    }

    /// The unrevoked devices that could be in any mission.
    pub(crate) fn without_mission(&self) -> impl Iterator<Item = &Device> {
        let members = self
            .missions()
            .by_name(LOST_MISSION)
            .into_iter()
            .flat_map(|lost| &self.missions().members(lost).all);
        members.map(|member| &self.devices()[*member]).filter(|device| !device.restriction.is_revoked())
    }

    /// A roster says again what a restore has lost.
    pub(super) fn repair_missions(&mut self, rows: &[NewDevice], issue: Issue) {
        if self.missions().by_name(LOST_MISSION).is_none() {
            return;
        }
        for row in rows {
            let Some(device) = self.devices().by_name(&row.name).filter(|it| self.has_lost_mission(*it))
            else {
                continue;
            };
            let moves = [(LOST_MISSION.into(), Part::Outsider), (row.mission.clone(), Part::Member)];
            self.regroup(&moves.map(|(mission, part)| Move { device, mission, part }), issue);
        }
    }

    pub(crate) fn keyless_card(&self, id: [u8; 16]) -> Option<&KeylessCard> {
        self.keyless.get(&id)
    }

    pub(in crate::state) fn keyless_dossiers(&self) -> impl Iterator<Item = &pb::Dossier> {
        self.keyless.values().map(|card| &card.dossier.0)
    }

    pub(in crate::state) fn keyless_cards(&self) -> impl Iterator<Item = ([u8; 16], &pb::Dossier)> {
        self.keyless.iter().map(|(id, card)| (*id, &card.dossier.0))
    }

    /// Without a `revision` the dossier is new.
    pub(in crate::state) fn set_keyless_card(
        &mut self,
        id: [u8; 16],
        dossier: pb::Dossier,
        revision: Option<u64>,
    ) {
        let next = self.keyless_card(id).map_or(0, |known| known.revision).max(self.number()) + 1;
        self.rezonings.take(&dossier);
        let card = KeylessCard { number: 0, revision: revision.unwrap_or(next), dossier: Proto(dossier) };
        Arc::make_mut(&mut self.keyless).insert(id, card);
        if self.has_fresh_numbers {
            self.publish_keyless_card(id);
        }
    }

    /// Until a reign's hearing is over, the next numbers may be a lost log's. Using one would hide the loss.
    pub(in crate::state) fn withhold_numbers(&mut self) {
        self.has_fresh_numbers = false;
    }

    pub(in crate::state) fn resume_numbers(&mut self, after: u64) {
        self.skip_to(after);
        self.has_fresh_numbers = true;
        let waiting = self.keyless.iter().filter(|(_, card)| card.number == 0).map(|(id, _)| *id);
        waiting.collect::<Vec<_>>().into_iter().for_each(|id| self.publish_keyless_card(id));
    }

    pub(super) fn publish_keyless_card(&mut self, id: [u8; 16]) {
        let number = self.numbers.draw();
        Arc::make_mut(&mut self.keyless).entry(id).and_modify(|card| card.number = number);
        self.note_in_history(self.keyless[&id].partition(id, self.partitions()), Item::Keyless(id));
    }
}
