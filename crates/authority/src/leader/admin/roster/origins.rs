//! Tells what a roster has given from what an operator has given by name.
//!
//! In a filled mission, a sync takes back the first kind and leaves the second alone. An issue has the time of its entry
//! in the audit trail, which names the command. That outlasts restores, and is as true of what earlier releases made.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use postern_wire::Time;

use crate::state::{DeviceIndex, Grounds, Issue, MissionIndex, State, UNKNOWN_OPERATOR};

/// Releases before 0.6.0 did not note who had named or appointed a leaver.
const UNNOTED: Issue = Issue { by: UNKNOWN_OPERATOR, at: Time(0) };

/// When rosters were synced or imported, and by whom. It reads the audit trail when it first needs to.
#[derive(Default)]
pub(crate) struct Origins(OnceCell<BTreeSet<(Time, String)>>);

fn rosters(state: &State) -> BTreeSet<(Time, String)> {
    let (mut rosters, mut by_name) = (BTreeSet::new(), BTreeSet::new());
    for entry in state.audit.as_logged() {
        match &*entry.action {
            "device sync" | "device import" => rosters.insert((entry.at, &entry.operator)),
            "mission join" | "mission move" => by_name.insert((entry.at, &entry.operator)),
            _ => continue,
        };
    }
    rosters.difference(&by_name).map(|(at, operator)| (*at, operator.to_string())).collect()
}

impl Origins {
    pub(crate) fn is_roster(&self, state: &State, issue: Issue) -> bool {
        self.0.get_or_init(|| rosters(state)).contains(&(issue.at, state.operators.name(issue.by).to_owned()))
    }

    /// All that a membership on record rests on, or that a leaver's would at her return.
    pub(crate) fn grounds(&self, state: &State, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let (missions, leavings) = (state.directory.missions(), state.directory.leavings());
        let noted = state.noted_grounds(device, mission);
        let (issue, leads) = match missions.membership(device, mission) {
            Some(own)
                if noted.named.is_none()
                    && leavings.is_reinstated(device, own)
                    && self.is_roster(state, own.issue) =>
            {
                (UNNOTED, own.leads)
            }
            Some(own) => (own.issue, own.leads),
            None if leavings.has_reservation(device, missions.tag(mission)) => {
                (UNNOTED, leavings.led_until_unlisted(device, missions.tag(mission)))
            }
            None => return noted,
        };
        Grounds {
            named: noted.named.or_else(|| (!self.is_roster(state, issue)).then_some(issue)),
            appointed: leads.then(|| noted.appointed.unwrap_or(issue)),
        }
    }
}
