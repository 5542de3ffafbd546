//! The acts that a membership rests on, besides the last one, which is its issue.
//!
//! A roster that changes a member's part, or lists her again after a night off, gives the membership a new issue. That
//! must neither end an operator's joining by name nor vouch for a thief's. Only such memberships have a card for this.

use std::borrow::Cow;
use std::collections::BTreeMap;

use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::State;
use super::directory::{Act, ActId, Basis, DeviceIndex, Footing, MissionIndex, Part, Rearrangement};
use super::operators::Issue;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grounds {
    /// The joining by name.
    pub named: Option<Issue>,
    /// What has made the device a lead.
    pub appointed: Option<Issue>,
}

impl Grounds {
    pub(crate) fn issues(self) -> impl Iterator<Item = Issue> {
        self.named.into_iter().chain(self.appointed)
    }
}

impl State {
    pub(crate) fn act(&self, Issue { by, at }: Issue) -> Act {
        Act { key: self.operators.id(by), at }
    }

    pub(crate) fn issue_of(&self, Act { key, at }: Act) -> Issue {
        Issue { by: self.operators.by_id(&key.0), at }
    }

    pub(crate) fn is_suspended(&self, issue: Issue) -> bool {
        self.directory.holds().acts.is_suspended(self.act(issue))
    }

    /// Releases before 0.6.0 suspended a membership, and not the act that had made it.
    pub(crate) fn acts_left_unsuspended(&self) -> impl Iterator<Item = ActId> {
        let issues = self.directory.leavings().suspended_by_release().map(|it| it.issue);
        issues.filter(|it| !self.is_suspended(*it)).map(|it| self.act(it).id())
    }

    pub(crate) fn noted_grounds(&self, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let card = self
            .directory
            .keyless_card(self.grounds_card_id(device, &self.directory.missions()[mission].name));
        card.and_then(|it| self.grounds_in(&it.dossier.0)).map_or_else(Grounds::default, |it| it.2)
    }

    pub(crate) fn all_noted_grounds(&self) -> impl Iterator<Item = (DeviceIndex, MissionIndex, Grounds)> {
        self.directory.keyless_dossiers().filter_map(|it| self.grounds_in(it))
    }

    /// Of a name that has left, only those count which its return to the roster would bring back.
    fn grounds_in(&self, dossier: &pb::Dossier) -> Option<(DeviceIndex, MissionIndex, Grounds)> {
        let Some(Kind::Grounds(it)) = &dossier.kind else { return None };
        let (missions, leavings) = (self.directory.missions(), self.directory.leavings());
        let (device, mission) =
            (self.directory.devices().by_name(&it.device)?, missions.by_name(&it.mission)?);
        let (is_member, tag) = (missions.membership(device, mission).is_some(), missions.tag(mission));
        let [named, appointed] = [&it.named, &it.appointed]
            .map(|it| it.as_ref().map(|it| Issue { by: self.operators.by_id(&it.issuer), at: Time(it.at) }));
        let grounds = Grounds {
            named: named.filter(|_| is_member || leavings.has_reservation(device, tag)),
            appointed: appointed.filter(|_| is_member || leavings.led_until_unlisted(device, tag)),
        };
        Some((device, mission, grounds))
    }

    /// Fills in [`Rearrangement::bases`].
    pub(super) fn with_bases<'a>(&self, change: &'a Rearrangement) -> Cow<'a, Rearrangement> {
        let (directory, missions) = (&self.directory, self.directory.missions());
        let halves = change.moves.iter().filter(|it| {
            it.part == Part::Outsider && change.undecided.contains(&directory.devices()[it.device].line)
        });
        let places = halves
            .filter_map(|it| Some((directory.devices().holder(it.device), missions.by_name(&it.mission)?)));
        let basis = |(device, mission)| {
            let is_suspended = directory.leavings().is_suspended(Footing::Membership(device, mission));
            let issue = missions.membership(device, mission).map(|it| it.issue);
            let issue = issue.filter(|it| !is_suspended || self.is_suspended(*it));
            issue.map_or(Basis::Nothing, |it| Basis::Act(self.act(it)))
        };
        let bases = BTreeMap::from_iter(places.map(|it| (it, basis(it))));
        match bases.is_empty() || change.ignores_fills {
            true => Cow::Borrowed(change),
            false => Cow::Owned(Rearrangement { bases, ..change.clone() }),
        }
    }

    /// The memberships that have ended, and keep the name in filled missions while it is between missions.
    pub(crate) fn left_grounds(&self, device: DeviceIndex) -> impl Iterator<Item = (MissionIndex, Issue)> {
        self.directory.leavings().bases(device).filter_map(|(tag, basis)| {
            let Basis::Act(act) = basis else { return None };
            Some((self.directory.missions().by_tag(tag)?, self.issue_of(act)))
        })
    }

    pub(super) fn note_grounds(&mut self, change: &Rearrangement) {
        let made = change.moves.iter().filter(|it| it.part != Part::Outsider);
        let mut all =
            BTreeMap::from_iter(made.map(|it| ((it.device, it.mission.clone()), Grounds::default())));
        all.extend(change.filling.grounds.clone());
        all.into_iter()
            .for_each(|((device, mission), grounds)| self.witness_grounds(device, &mission, grounds));
    }

    fn witness_grounds(&mut self, device: DeviceIndex, mission: &str, grounds: Grounds) {
        let id = self.grounds_card_id(device, mission);
        if grounds == Grounds::default() && self.directory.keyless_card(id).is_none() {
            return;
        }
        let [named, appointed] = [grounds.named, grounds.appointed]
            .map(|it| it.map(|it| pb::Issue { issuer: self.operators.id(it.by).to_bytes(), at: it.at.0 }));
        let (device, mission) = (self.directory.devices()[device].name.to_string(), mission.to_string());
        self.witness(id, Kind::Grounds(pb::GroundsDossier { device, mission, named, appointed }));
    }

    fn grounds_card_id(&self, device: DeviceIndex, mission: &str) -> [u8; 16] {
        self.card_id(
            b"postern/1/grounds-id",
            &format!("{}\n{mission}", self.directory.devices()[device].name),
        )
    }
}
