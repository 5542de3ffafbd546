//! The memberships and rules that `--issued-by` selects. Left as they are, they would open new edges, and put a phone
//! among the recipients of a mission's orders. A revocation takes them back, and a suspension suspends them.
//! Those of other keys that the key has resumed are suspended again by either.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Selection, Talk};
use postern_wire::pb::MeasureKind::{LeaveMission, ReturnToMission};
use postern_wire::pb::author_dossier::Of;
use postern_wire::{DeviceId, MissionTag};

use crate::leader::admin::restrict::selection::was_issued;
use crate::leader::admin::session::call::Call;
use crate::state::{
    DeviceIndex, Footing, Issue, MissionIndex, Move, Part, RULE, Rearrangement, Rule, State, subjects,
};

pub(crate) struct Undoing {
    action: Action,
    footings: Vec<Footing>,
    resumed: Vec<Footing>,
    /// The key gave these their ends, which the next good rule would keep. So a revocation ends them now.
    retimed: BTreeSet<MissionIndex>,
}

impl Undoing {
    pub(crate) fn of(state: &State, selection: &Selection, action: Action) -> Self {
        let (directory, missions, mut footings) = (&state.directory, state.directory.missions(), Vec::new());
        if selection.issued_by.is_none() {
            return Self { action, footings, resumed: Vec::new(), retimed: BTreeSet::new() };
        }
        let is_hit = was_issued(state, selection);
        let retimed = BTreeSet::from_iter(state.authors().filter_map(|(of, issue)| match of {
            Of::Mission(name) if is_hit(&issue) => missions.by_name(name),
            _ => None,
        }));
        let is_rule_hit = |mission: &MissionIndex| {
            let Some(rule) = missions[*mission].rule else { return false };
            let mut issues = [rule.issue].into_iter().chain(state.talk_issue(&missions[*mission].name));
            match rule.talk {
                Talk::None => action == Action::Revoke && retimed.contains(mission),
                _ => retimed.contains(mission) || issues.any(|it| is_hit(&it)),
            }
        };
        footings.extend(missions.in_use().filter(is_rule_hit).map(Footing::Rule));
        for (device, phone) in directory.devices().indexed().filter(|(_, phone)| phone.holds_name) {
            let memberships = missions.memberships(device);
            // A name that has all from this key is cut off whole, and keeps its missions for its next phone.
            if action != Action::Resume
                && is_hit(&phone.issue)
                && memberships.iter().all(|it| is_hit(&it.issue))
            {
                continue;
            }
            let joined = memberships.iter().filter(|it| is_hit(&it.issue));
            footings.extend(joined.map(|it| Footing::Membership(device, it.mission)));
        }
        footings.retain(|it| action != Action::Resume || directory.leavings().is_suspended(*it));
        let mut resumed = if action == Action::Resume { Vec::new() } else { resumed_by(state, is_hit) };
        resumed.retain(|it| !footings.contains(it));
        Self { action, footings, resumed, retimed }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.footings.is_empty() && self.resumed.is_empty()
    }

    pub(crate) fn memberships(&self, state: &State) -> impl Iterator<Item = (DeviceIndex, MissionTag)> {
        self.footings.iter().chain(&self.resumed).filter_map(|footing| match *footing {
            Footing::Membership(device, mission) => Some((device, state.directory.missions().tag(mission))),
            Footing::Rule(_) => None,
        })
    }

    /// One line for each rule and each membership.
    pub(crate) fn describe(&self, state: &State) -> Vec<String> {
        let (devices, missions) = (state.directory.devices(), state.directory.missions());
        let describe = |footing: &Footing, action| match (*footing, action) {
            (Footing::Rule(mission), Action::Revoke) if self.retimed.contains(&mission) => {
                format!("{}: talk none, and it ends now", missions[mission].name)
            }
            (Footing::Rule(mission), Action::Revoke) => format!("{}: talk none", missions[mission].name),
            (Footing::Rule(mission), _) => format!("the rule of {}", missions[mission].name),
            (Footing::Membership(device, mission), action) => {
                let link = if action == Action::Revoke { "leaves" } else { "in" };
                format!("{} {link} {}", devices[device].name, missions[mission].name)
            }
        };
        let resumed =
            self.resumed.iter().map(|it| format!("the resumption of {}", describe(it, Action::Suspend)));
        self.footings.iter().map(|it| describe(it, self.action)).chain(resumed).collect()
    }

    pub(crate) fn rearrangement(&self, call: &Call) -> Rearrangement {
        let (missions, mut change) = (call.state().directory.missions(), Rearrangement::default());
        let (issue, now) = (call.issue(), call.time().early);
        for &footing in &self.footings {
            match footing {
                _ if self.action != Action::Revoke => {
                    change.suspensions.push((footing, self.action == Action::Suspend))
                }
                Footing::Rule(mission) => {
                    let silenced = missions[mission].rule.map(|rule| Rule {
                        talk: Talk::None,
                        until: if self.retimed.contains(&mission) { Some(now) } else { rule.until },
                        issue,
                        ..rule
                    });
                    change.rules.extend(silenced.map(|rule| (missions[mission].name.clone(), rule)));
                }
                Footing::Membership(device, mission) => change.moves.push(Move {
                    device,
                    mission: missions[mission].name.clone(),
                    part: Part::Outsider,
                }),
            }
        }
        change.suspensions.extend(self.resumed.iter().map(|it| (*it, true)));
        change
    }
}

/// The footings that other keys have made, whose suspension the key has ended, and that nobody has set anew since.
fn resumed_by(state: &State, is_hit: impl Fn(&Issue) -> bool) -> Vec<Footing> {
    let (directory, missions) = (&state.directory, state.directory.missions());
    let mut resumed = BTreeMap::new();
    for revocation in (1..).map_while(|number| state.revocations.get(number)) {
        for measure in
            revocation.measures().iter().filter(|it| matches!(it.kind(), LeaveMission | ReturnToMission))
        {
            let Some(mission) = MissionTag::parse(&measure.mission).ok().and_then(|it| missions.by_tag(it))
            else {
                continue;
            };
            let footing = |id| match directory.devices().by_id(id) {
                Some(phone) => Some(Footing::Membership(directory.devices().holder(phone), mission)),
                None => (id == RULE).then_some(Footing::Rule(mission)),
            };
            let is_own =
                measure.kind() == ReturnToMission && measure.is_suspension && is_hit(&revocation.issue);
            for footing in subjects(measure).map(DeviceId).filter_map(footing) {
                match is_own {
                    true => resumed.insert(footing, revocation.issue.at),
                    false => resumed.remove(&footing),
                };
            }
        }
    }
    resumed.retain(|footing, at| {
        let made = match *footing {
            Footing::Rule(mission) => {
                missions[mission].rule.filter(|it| it.talk != Talk::None).map(|it| it.issue)
            }
            Footing::Membership(device, mission) => missions.membership(device, mission).map(|it| it.issue),
        };
        made.is_some_and(|it| {
            !is_hit(&it) && directory.dates().moment(it.at) <= directory.dates().moment(*at)
        })
    });
    resumed.into_keys().collect()
}
