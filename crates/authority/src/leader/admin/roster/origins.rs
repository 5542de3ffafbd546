//! Tells a roster's memberships of filled missions from those that an operator has made by name.
//!
//! A sync takes back the first kind, and leaves the second alone. A membership's issue has the time of its entry in
//! the audit trail, which names the command. That outlasts restores, and is as true of what earlier releases made.

use std::collections::BTreeSet;

use postern_wire::Time;

use crate::state::{DeviceIndex, MissionIndex, State};

/// When rosters were synced or imported, and by whom.
#[derive(Default)]
pub(crate) struct Origins(BTreeSet<(Time, String)>);

impl Origins {
    pub(crate) fn of(state: &State) -> Self {
        let entries =
            state.audit.as_logged().take_while(|_| state.directory.missions().filled().next().is_some());
        let (mut rosters, mut by_name) = (BTreeSet::new(), BTreeSet::new());
        for entry in entries {
            match &*entry.action {
                "device sync" | "device import" => rosters.insert((entry.at, &entry.operator)),
                "mission join" | "mission move" => by_name.insert((entry.at, &entry.operator)),
                _ => continue,
            };
        }
        Self(rosters.difference(&by_name).map(|(at, operator)| (*at, operator.to_string())).collect())
    }

    /// Whether the device is on the mission's record because a roster has listed it there.
    pub(crate) fn is_from_roster(&self, state: &State, device: DeviceIndex, mission: MissionIndex) -> bool {
        state.directory.missions().membership(device, mission).is_some_and(|it| {
            self.0.contains(&(it.issue.at, state.operators.name(it.issue.by).to_owned()))
                && !state.directory.leavings().is_reinstated(device, it)
        })
    }
}
