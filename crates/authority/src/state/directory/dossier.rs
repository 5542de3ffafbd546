//! What a card says only to the authority, so that relays can give it back after a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_wire::{Time, pb};

use super::*;
use crate::proto::Proto;
use crate::state::operators::{Issue, Operators};

/// Stands for the mission of a device that came back on a card without a dossier.
pub(crate) const LOST_MISSION: &str = "recovered";
/// Of a dossier that has not changed since its device was added. A card that has none is at 0.
const FIRST_REVISION: u64 = 1;

impl Device {
    pub(crate) fn has_lost_mission(&self) -> bool {
        &*self.mission == LOST_MISSION
    }

    pub(crate) fn dossier(&self, operators: &Operators) -> pb::Dossier {
        let device = pb::DeviceDossier {
            missions: vec![pb::Membership { mission: self.mission.to_string(), leads: false }],
            issuer: operators.id(self.issue.by).to_bytes(),
            issued_at: self.issue.at.0,
            invite_expiry: self.invite_expiry.0,
            joined_at: self.joined_at.map(|at| at.0),
        };
        pb::Dossier { kind: Some(pb::dossier::Kind::Device(device)) }
    }

    /// Takes all but the mission, which the phones of one name share.
    pub(super) fn take_dossier(&mut self, dossier: &pb::DeviceDossier, operators: &mut Operators) {
        self.issue = Issue { by: operators.reserve(&dossier.issuer), at: Time(dossier.issued_at) };
        self.invite_expiry = Time(dossier.invite_expiry);
        self.joined_at = self.joined_at.or(dossier.joined_at.map(Time));
    }
}

impl Directory {
    /// Whether entries apply by the present rules, and not by those of version 1.
    pub(crate) fn is_upgraded(&self) -> bool {
        self.added.is_upgraded
    }

    /// Version 1's cards have no dossiers, so all are issued again.
    pub(in crate::state) fn upgrade(&mut self) {
        self.added.is_upgraded = true;
        self.records.outdated.extend((0..self.devices().len() as DeviceIndex).map(Item::Card));
    }

    /// Of two cards for one device, the one with the higher revision has the later dossier. Their numbers
    /// do not tell, since a restored authority gives new numbers to old facts.
    pub(crate) fn revision(&self, device: DeviceIndex) -> u64 {
        self.added.revisions.get(&device).copied().unwrap_or(FIRST_REVISION)
    }

    pub(super) fn set_revision(&mut self, device: DeviceIndex, revision: u64) {
        if revision != self.revision(device) {
            Arc::make_mut(&mut self.added.revisions).insert(device, revision);
        }
    }

    /// Publishes a change to a device's zone, mission or invite.
    pub(super) fn revise_card(&mut self, device: DeviceIndex) {
        self.publish_card(device);
        self.set_revision(device, self.number());
    }

    /// The unrevoked devices that could be in any mission.
    pub(crate) fn without_mission(&self) -> impl Iterator<Item = &Device> {
        let members = self.mission(LOST_MISSION).unwrap_or_default().iter();
        members.map(|member| &self.devices()[*member]).filter(|device| !device.restriction.is_revoked())
    }

    /// Gives each of these devices its mission, and with it the other phones that have had its name.
    /// Returns all that have moved, which the caller must publish.
    pub(super) fn move_to_missions(&mut self, moves: &[(DeviceIndex, Arc<str>)]) -> Vec<DeviceIndex> {
        let devices = self.devices();
        let by_line: BTreeMap<_, _> =
            moves.iter().map(|(device, mission)| (devices[*device].line, self.spelling(mission))).collect();
        let mut names: BTreeSet<_> =
            moves.iter().map(|(device, _)| devices[*device].mission.clone()).collect();
        let members = names.iter().flat_map(|name| self.mission(name).unwrap_or_default());
        let moved: Vec<_> =
            members.copied().filter(|member| by_line.contains_key(&devices[*member].line)).collect();
        for &index in &moved {
            let device = &mut self.records.devices[index];
            device.mission = by_line[&device.line].clone();
        }
        names.extend(by_line.into_values());
        self.missions.regroup(&names, &self.records.devices);
        moved
    }

    /// A roster says again what a restore has lost.
    pub(super) fn repair_missions(&mut self, rows: &[NewDevice]) {
        let repair = |row: &NewDevice| {
            let known = self.device_by_name(&row.name)?;
            self.devices()[known].has_lost_mission().then(|| (known, row.mission.clone()))
        };
        let repairs: Vec<_> = rows.iter().filter_map(repair).collect();
        self.move_to_missions(&repairs).into_iter().for_each(|device| self.revise_card(device));
    }

    /// A mission's name as its first member has it.
    pub(super) fn spelling(&self, mission: &Arc<str>) -> Arc<str> {
        self.mission(mission).map_or(mission, |members| &self.devices()[members[0]].mission).clone()
    }

    pub(crate) fn keyless_card(&self, id: [u8; 16]) -> Option<&KeylessCard> {
        self.added.keyless.get(&id)
    }

    /// Without a `revision` the dossier is new.
    pub(in crate::state) fn set_keyless_card(
        &mut self,
        id: [u8; 16],
        dossier: pb::Dossier,
        revision: Option<u64>,
    ) {
        let next = self.keyless_card(id).map_or(0, |known| known.revision).max(self.number()) + 1;
        let card = KeylessCard { number: 0, revision: revision.unwrap_or(next), dossier: Proto(dossier) };
        Arc::make_mut(&mut self.added.keyless).insert(id, card);
        if self.added.has_fresh_numbers {
            self.publish_keyless_card(id);
        }
    }

    /// Until a reign's hearing is over, the next numbers may be a lost log's. Using one would hide the loss.
    pub(in crate::state) fn withhold_numbers(&mut self) {
        self.added.has_fresh_numbers = false;
    }

    pub(in crate::state) fn resume_numbers(&mut self, after: u64) {
        self.skip_to(after);
        self.added.has_fresh_numbers = true;
        let waiting = self.added.keyless.iter().filter(|(_, card)| card.number == 0).map(|(id, _)| *id);
        waiting.collect::<Vec<_>>().into_iter().for_each(|id| self.publish_keyless_card(id));
    }

    fn publish_keyless_card(&mut self, id: [u8; 16]) {
        self.records.number += 1;
        Arc::make_mut(&mut self.added.keyless).entry(id).and_modify(|card| card.number = self.records.number);
        self.note_in_history(self.added.keyless[&id].partition(id, self.partitions()), Item::Keyless(id));
    }
}
