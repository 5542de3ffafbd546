//! The acts that `suspend --issued-by` has put in doubt.
//!
//! A membership's suspension ends with its record, and a roster can end that. But a key's zone, or an exception that it
//! has lifted, would take the device in again. So the acts themselves are suspended too, and only a resumption ends
//! that. Whatever comes to rest on such an act is suspended by the change that brings it about.

use std::collections::BTreeMap;

use postern_admin::Fill;
use postern_wire::pb::author_dossier::Of;
use postern_wire::pb::dossier::Kind;
use postern_wire::pb::{LeavingKind, MeasureKind};
use postern_wire::{DeviceId, Hash, MissionTag, OperatorId, Time, pb};

use super::*;
use crate::state::measures::{measure, subjects};

/// What one key did at one time. Unlike an operator's index, it means the same in every log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Act {
    pub key: OperatorId,
    pub at: Time,
}

pub(crate) type ActId = [u8; 16];

impl Act {
    /// Stands for whatever has given a zone that a key in doubt may have given, where a restore has lost whether it did.
    pub(crate) const UNTRACED: Self = Self { key: OperatorId([0; 16]), at: Time(0) };

    /// Stands for one request of that time which may have given such zones.
    pub(crate) fn untraced_at(at: Time) -> Self {
        Self { at, ..Self::UNTRACED }
    }

    pub(crate) fn id(self) -> ActId {
        Hash::of(&[b"postern/1/act-id", &self.key.0, &self.at.0.to_be_bytes()]).first_half()
    }
}

/// It follows from the list of revocations.
#[derive(Default)]
pub(crate) struct Acts {
    /// All that have ever been suspended, each with whether it still is.
    suspended: BTreeMap<ActId, bool>,
    /// What has lifted each exception that nobody has made again.
    pub(super) liftings: BTreeMap<(DeviceId, MissionTag), Act>,
}

impl Acts {
    pub(crate) fn is_suspended(&self, act: Act) -> bool {
        !self.suspended.is_empty() && self.suspended.get(&act.id()) == Some(&true)
    }

    pub(crate) fn was_ever_suspended(&self, act: &ActId) -> bool {
        self.suspended.contains_key(act)
    }

    pub(super) fn take(&mut self, measure: &pb::Measure) {
        let suspends = measure.kind() == MeasureKind::LeaveMission;
        self.suspended.extend(subjects(measure).map(|it| (it, suspends)));
    }

    /// No phone has an act's id and no order has this tag, so relays of every release make nothing of these.
    pub(super) fn measures(acts: &BTreeMap<ActId, bool>) -> [pb::Measure; 2] {
        [(MeasureKind::LeaveMission, true), (MeasureKind::ReturnToMission, false)].map(|(kind, suspends)| {
            pb::Measure {
                mission: ROSTER.to_bytes(),
                is_suspension: true,
                leaving: LeavingKind::OfActs.into(),
                ..measure(kind, acts.iter().filter(|it| *it.1 == suspends).map(|it| *it.0))
            }
        })
    }
}

/// What has given each name its zone. It follows from the cards.
#[derive(Default)]
pub(super) struct Rezonings(BTreeMap<String, Act>);

impl Rezonings {
    pub(super) fn take(&mut self, dossier: &pb::Dossier) {
        if let Some(Kind::Author(pb::AuthorDossier { of: Some(Of::Zone(name)), issue: Some(it) })) =
            &dossier.kind
        {
            let key = OperatorId::parse(&it.issuer).unwrap_or_default();
            self.0.insert(name.clone(), Act { key, at: Time(it.at) });
        }
    }
}

impl Directory {
    /// Each with the phone that holds the name.
    pub(crate) fn rezonings(&self) -> impl Iterator<Item = (DeviceIndex, Act)> {
        let all = self.rezonings.0.iter().filter_map(|(name, act)| Some((self.devices.by_name(name)?, *act)));
        all.filter(|(device, _)| !self.devices[*device].zone.is_empty())
    }

    /// The same, for the exceptions that have been lifted.
    pub(crate) fn liftings(&self) -> impl Iterator<Item = (DeviceIndex, MissionIndex, Act)> {
        self.holds.acts.liftings.iter().filter_map(|(&(phone, tag), act)| {
            Some((self.devices.holder(self.devices.by_id(phone)?), self.missions.by_tag(tag)?, *act))
        })
    }

    pub(crate) fn has_untraced_zone(&self, device: DeviceIndex) -> bool {
        self.rezoning(device) == Some(Act::UNTRACED)
    }

    /// The places that follow from an untraced zone alone, while those are suspended.
    pub(crate) fn held_for_zones(&self) -> impl Iterator<Item = (DeviceIndex, MissionIndex)> {
        let all = self.holds.acts.is_suspended(Act::UNTRACED).then(|| self.rezonings()).into_iter().flatten();
        all.filter(|(_, act)| *act == Act::UNTRACED).flat_map(move |(device, _)| {
            let is_by_zone = move |it: &MissionIndex| {
                matches!(self.missions.fill(*it), Fill::Zone(_))
                    && self.missions.membership(device, *it).is_none()
                    && self.part(device, *it) != Part::Outsider
            };
            self.missions.filled().filter(is_by_zone).map(move |it| (device, it))
        })
    }

    pub(super) fn rezoning(&self, device: DeviceIndex) -> Option<Act> {
        self.rezonings.0.get(&*self.devices[device].name).copied()
    }

    pub(super) fn lifting(&self, device: DeviceIndex, mission: MissionIndex) -> Option<Act> {
        let tag = self.missions.tag(mission);
        self.leavings().phones(device).find_map(|phone| self.holds.acts.liftings.get(&(phone, tag))).copied()
    }
}
