//! The missions that one change makes, with both a rule and members. They have no indexes until it is applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{DeviceIndex, Directory, Grant, Part, Rule};

#[derive(Clone, Default)]
pub(super) struct Unmade {
    rules: BTreeMap<Arc<str>, Rule>,
    /// For each phone that holds a name, whether it leads each of its missions.
    members: BTreeMap<DeviceIndex, BTreeMap<Arc<str>, bool>>,
}

impl Unmade {
    pub(super) const NONE: Self = Self { rules: BTreeMap::new(), members: BTreeMap::new() };

    pub(super) fn among(directory: &Directory, rules: &[(Arc<str>, Rule)]) -> Self {
        let unknown = rules.iter().filter(|(name, _)| directory.missions().by_name(name).is_none());
        Self { rules: unknown.cloned().collect(), ..Self::NONE }
    }

    pub(super) fn enter(&mut self, device: DeviceIndex, mission: &Arc<str>, part: Part) {
        if part != Part::Outsider && self.rules.contains_key(mission) {
            self.members.entry(device).or_default().insert(mission.clone(), part == Part::Lead);
        }
    }

    pub(super) fn permits(&self, directory: &Directory, grant: &Grant) -> bool {
        if self.members.is_empty() {
            return false;
        }
        let of = |end| self.members.get(&directory.devices().holder(end));
        let Some((from, to)) = of(grant.sender).zip(of(grant.recipient)) else { return false };
        let fewer = if from.len() < to.len() { from } else { to };
        fewer.keys().any(|it| {
            from.get(it).zip(to.get(it)).is_some_and(|(from, to)| self.rules[it].lets_talk(*from, *to))
        })
    }
}
