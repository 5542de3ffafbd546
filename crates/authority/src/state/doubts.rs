//! Doubt holds mail: a phone whose permission is in doubt is suspended, which destroys nothing.
//!
//! Such a *hold* is a suspension with its doubt for a cause. So it commits and outlasts restores like any other, a
//! resumption by name ends it, and settling the doubt lifts no suspension that an operator has made.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_wire::pb::MeasureKind;
use postern_wire::pb::dossier::Kind;
use postern_wire::{DeviceId, GrantId, pb};

use super::State;
use super::directory::{DeviceIndex, Footing, MissionIndex};
use super::measures::measure;

#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// A roster that was refused says that the phone's person has left.
    HasLeft,
    /// A request to revoke the phone or edge may be the late repeat of one for the name's earlier phone or grant.
    LateRepeat,
}

impl State {
    pub(crate) fn cause_of(&self, doubt: Doubt) -> Bytes {
        // Revocations store what follows from these words, so they must never change.
        match doubt {
            Doubt::HasLeft => self.cause("doubt", "has-left"),
            Doubt::LateRepeat => self.cause("doubt", "late-repeat"),
        }
    }

    /// The revocation that holds the phone's mail for this doubt.
    pub(crate) fn hold_on(&self, device: DeviceIndex, doubt: Doubt) -> Option<u64> {
        let phone = &self.directory.devices()[device];
        let is_suspended = phone.restriction.is_suspended() && !phone.restriction.is_revoked();
        is_suspended.then(|| self.directory.holds().causes.number_for(phone.id.0, &self.cause_of(doubt)))?
    }

    pub(crate) fn held_for(&self, doubt: Doubt) -> Vec<DeviceIndex> {
        let (devices, cause) = (self.directory.devices(), self.cause_of(doubt));
        let held =
            self.directory.holds().causes.with_cause(&cause).filter_map(|it| devices.by_id(DeviceId(it)));
        held.filter(|it| !devices[*it].restriction.is_revoked()).collect()
    }

    /// By the phones that hold the names of their ends.
    pub(crate) fn edges_held_for(&self, doubt: Doubt) -> BTreeSet<[DeviceIndex; 2]> {
        let (directory, grants, cause) = (&self.directory, self.directory.grants(), self.cause_of(doubt));
        let held = directory.holds().causes.with_cause(&cause).filter_map(|it| grants.by_id(GrantId(it)));
        held.filter(|it| !grants[*it].restriction.is_revoked() && directory.edges().is_latest(*it))
            .map(|it| [grants[it].sender, grants[it].recipient].map(|end| directory.devices().holder(end)))
            .collect()
    }

    pub(crate) fn holding(&self, devices: &[DeviceIndex], doubt: Doubt) -> pb::Measure {
        self.measure_for(MeasureKind::SuspendDevice, devices, doubt)
    }

    pub(crate) fn settling(&self, devices: &[DeviceIndex], doubt: Doubt) -> pb::Measure {
        self.measure_for(MeasureKind::ResumeDevice, devices, doubt)
    }

    fn measure_for(&self, kind: MeasureKind, devices: &[DeviceIndex], doubt: Doubt) -> pb::Measure {
        let phones = devices.iter().map(|it| self.directory.devices()[*it].id.0);
        pb::Measure { cause: self.cause_of(doubt), ..measure(kind, phones) }
    }

    /// Whether a place in a filled mission is suspended, though none of the acts that it rests on is. `--issued-by`
    /// suspends both, so a sync has held it for want of a known author.
    pub(crate) fn is_place_held(&self, device: DeviceIndex, mission: MissionIndex) -> bool {
        let missions = self.directory.missions();
        self.directory.leavings().is_suspended(Footing::Membership(device, mission))
            && missions.is_filled(mission)
            && missions.membership(device, mission).is_some_and(|own| {
                self.noted_grounds(device, mission)
                    .issues()
                    .chain([own.issue])
                    .all(|it| !self.is_suspended(it))
            })
    }

    pub(crate) fn held_places(&self) -> BTreeSet<(DeviceIndex, MissionIndex)> {
        let suspended = self.directory.leavings().suspended_places();
        suspended.filter(|(device, mission)| self.is_place_held(*device, *mission)).collect()
    }

    /// Keys for other missions have rosters of their own, so each set of missions has a card.
    pub(super) fn scope_card_id(&self, domain: &[u8], missions: &[String]) -> [u8; 16] {
        let sorted = BTreeSet::from_iter(missions.iter().map(|it| postern_names::name_key(it)));
        self.card_id(domain, &Vec::from_iter(sorted).join("\n"))
    }

    fn roster_card_id(&self, missions: &[String]) -> [u8; 16] {
        self.scope_card_id(b"postern/1/roster-fault-id", missions)
    }

    pub(super) fn note_roster_fault(&mut self, fault: &pb::RosterFaultDossier) {
        self.witness(self.roster_card_id(&fault.missions), Kind::RosterFault(fault.clone()));
    }

    /// Of the last roster from a key that is limited to these missions.
    pub(crate) fn roster_fault(&self, missions: &[String]) -> Option<&pb::RosterFaultDossier> {
        match &self.directory.keyless_card(self.roster_card_id(missions))?.dossier.0.kind {
            Some(Kind::RosterFault(it)) if !it.fault.is_empty() => Some(it),
            _ => None,
        }
    }

    pub(crate) fn roster_faults(&self) -> impl Iterator<Item = &pb::RosterFaultDossier> {
        self.roster_scopes().filter_map(|missions| self.roster_fault(missions))
    }

    /// The missions to which some operator's key is limited, and none for the whole network.
    pub(super) fn roster_scopes(&self) -> impl Iterator<Item = &[String]> {
        let limits = self.operators.known().map(|(index, _)| self.operators.missions(index));
        let distinct = BTreeMap::from_iter(limits.chain([&[][..]]).map(|it| (self.roster_card_id(it), it)));
        distinct.into_values()
    }
}
