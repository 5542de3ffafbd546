//! The memberships, rules and zones that `--issued-by` selects. Left as they are, they would open new edges, and put a phone
//! among the recipients of a mission's orders. A revocation takes them back, and a suspension suspends them.
//! Those of other keys that the key has resumed are suspended again by either. And where no membership is on record to
//! bear a suspension, either rules it out by name.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Selection, Talk};
use postern_wire::pb::LeavingKind;
use postern_wire::pb::MeasureKind::{LeaveMission, ReturnToMission};
use postern_wire::pb::author_dossier::Of;
use postern_wire::{DeviceId, MissionTag};

use super::fills::{by_zone, exceptions_lifted_by, reserved_by, rezoned_by};
use crate::leader::admin::restrict::selection::was_issued;
use crate::leader::admin::session::call::Call;
use crate::state::{
    DeviceIndex, Footing, Issue, MissionIndex, Move, Part, RULE, Rearrangement, Rule, State, subjects,
};

pub(crate) struct Undoing {
    action: Action,
    footings: Vec<Footing>,
    resumed: Vec<Footing>,
    /// What the key has opened, and no record shows: the exceptions that it has lifted, and leavers' reservations.
    ruled_out: Vec<Footing>,
    /// The key gave these their ends, which the next good rule would keep. So a revocation ends them now.
    retimed: BTreeSet<MissionIndex>,
    /// The key has said whom these take in, which the next good rule would keep too.
    filled: BTreeSet<MissionIndex>,
    /// Only for a revocation, which leaves them in no zone. To move one back would give it that zone's orders.
    rezoned: BTreeSet<DeviceIndex>,
    /// Where these memberships end, no fill is to bring them back.
    exceptions: BTreeSet<(DeviceIndex, MissionIndex)>,
}

impl Undoing {
    pub(crate) fn of(state: &State, selection: &Selection, action: Action) -> Self {
        let (directory, missions, mut footings) = (&state.directory, state.directory.missions(), Vec::new());
        if selection.issued_by.is_none() {
            let (resumed, ruled_out, retimed, filled, rezoned, exceptions) = Default::default();
            return Self { action, footings, resumed, ruled_out, retimed, filled, rezoned, exceptions };
        }
        let is_hit = was_issued(state, selection);
        let retimed = BTreeSet::from_iter(state.authors().filter_map(|(of, issue)| match of {
            Of::Mission(name) if is_hit(&issue) => missions.by_name(name),
            _ => None,
        }));
        let filled = BTreeSet::from_iter(
            missions.filled().filter(|it| state.author_of_fill(*it).is_some_and(|it| is_hit(&it))),
        );
        let is_rule_hit = |mission: &MissionIndex| {
            let Some(rule) = missions[*mission].rule else { return false };
            let mut issues = [rule.issue].into_iter().chain(state.talk_issue(&missions[*mission].name));
            match rule.talk {
                _ if filled.contains(mission) => true,
                Talk::None => action == Action::Revoke && retimed.contains(mission),
                _ => retimed.contains(mission) || issues.any(|it| is_hit(&it)),
            }
        };
        footings.extend(missions.in_use().filter(is_rule_hit).map(Footing::Rule));
        for (device, phone) in directory.devices().indexed().filter(|(_, phone)| phone.holds_name) {
            let memberships = missions.memberships(device);
            // A name that has all from this key is cut off whole, and keeps its missions for its next phone. The next
            // roster corrects those, but it would leave a filled one alone.
            let is_spared = action != Action::Resume
                && is_hit(&phone.issue)
                && memberships.iter().all(|it| is_hit(&it.issue));
            let joined = memberships
                .iter()
                .filter(|it| is_hit(&it.issue) && (!is_spared || missions.is_filled(it.mission)));
            footings.extend(joined.map(|it| Footing::Membership(device, it.mission)));
        }
        let (mut rezoned, mut exceptions) =
            (rezoned_by(state, &is_hit), exceptions_lifted_by(state, &is_hit));
        let is_recorded = |it: &(_, _)| missions.membership(it.0, it.1).is_some();
        let (returned, mut unrecorded): (BTreeSet<_>, _) =
            reserved_by(state, &is_hit).into_iter().partition(is_recorded);
        let returned = returned.into_iter().map(|it| Footing::Membership(it.0, it.1));
        footings.extend(Vec::from_iter(returned.filter(|it| !footings.contains(it))));
        // A roster may have ended the membership on record that lifted one.
        unrecorded.extend(exceptions.iter().filter(|it| missions.is_filled(it.1) && !is_recorded(it)));
        unrecorded.retain(|_| action != Action::Resume);
        exceptions.extend(&unrecorded);
        let ruled_out = Vec::from_iter(unrecorded.into_iter().map(|it| Footing::Membership(it.0, it.1)));
        if action != Action::Revoke {
            footings
                .extend(std::mem::take(&mut rezoned).into_iter().flat_map(|it| by_zone(state, it, action)));
        }
        footings.retain(|it| !ruled_out.contains(it));
        footings.retain(|it| action != Action::Resume || directory.leavings().is_suspended(*it));
        let mut resumed = if action == Action::Resume { Vec::new() } else { resumed_by(state, is_hit) };
        resumed.retain(|it| !footings.contains(it) && !ruled_out.contains(it));
        Self { action, footings, resumed, ruled_out, retimed, filled, rezoned, exceptions }
    }

    fn steps(&self) -> impl Iterator<Item = (&Footing, Action)> {
        let ruled_out = self.ruled_out.iter().map(|it| (it, Action::Revoke));
        self.footings.iter().map(|it| (it, self.action)).chain(ruled_out)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.steps().next().is_none() && self.resumed.is_empty() && self.rezoned.is_empty()
    }

    /// A suspension selects what it has suspended, too.
    pub(crate) fn is_done(&self, state: &State) -> bool {
        let mut footings = self.footings.iter().chain(&self.resumed);
        match self.action {
            Action::Suspend => {
                self.ruled_out.is_empty() && footings.all(|it| state.directory.leavings().is_suspended(*it))
            }
            Action::Revoke | Action::Resume => self.is_empty(),
        }
    }

    pub(crate) fn memberships(&self, state: &State) -> impl Iterator<Item = (DeviceIndex, MissionTag)> {
        self.steps().map(|it| it.0).chain(&self.resumed).filter_map(|footing| match *footing {
            Footing::Membership(device, mission) => Some((device, state.directory.missions().tag(mission))),
            Footing::Rule(_) => None,
        })
    }

    /// One line for each rule, membership and zone.
    pub(crate) fn describe(&self, state: &State) -> Vec<String> {
        let (devices, missions) = (state.directory.devices(), state.directory.missions());
        let describe = |footing: &Footing, action| match (*footing, action) {
            (Footing::Rule(mission), Action::Revoke) => {
                let members = if self.filled.contains(&mission) { "members named, " } else { "" };
                let end = if self.retimed.contains(&mission) { ", and it ends now" } else { "" };
                format!("{}: {members}talk none{end}", missions[mission].name)
            }
            (Footing::Rule(mission), _) => format!("the rule of {}", missions[mission].name),
            (Footing::Membership(device, mission), action) => {
                let link = if action == Action::Revoke { "leaves" } else { "in" };
                format!("{} {link} {}", devices[device].name, missions[mission].name)
            }
        };
        let resumed =
            self.resumed.iter().map(|it| format!("the resumption of {}", describe(it, Action::Suspend)));
        let zones = self.rezoned.iter().map(|it| format!("{} has no zone", devices[*it].name));
        self.steps().map(|(it, action)| describe(it, action)).chain(zones).chain(resumed).collect()
    }

    pub(crate) fn rearrangement(&self, call: &Call) -> Rearrangement {
        let (missions, mut change) = (call.state().directory.missions(), Rearrangement::default());
        let (issue, now) = (call.issue(), call.time().early);
        for (&footing, action) in self.steps() {
            match footing {
                _ if action != Action::Revoke => {
                    change.suspensions.push((footing, action == Action::Suspend))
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
                Footing::Membership(device, mission) => {
                    let name = &missions[mission].name;
                    change.moves.push(Move { device, mission: name.clone(), part: Part::Outsider });
                    let is_exception = self.exceptions.contains(&(device, mission));
                    change.filling.by_name.extend(is_exception.then(|| (device, name.clone())));
                }
            }
        }
        change.moves.sort_by_key(|it| it.device);
        change.filling.unfilled = self.filled.iter().map(|it| missions[*it].name.clone()).collect();
        change.filling.zones = self.rezoned.iter().map(|it| (*it, "".into())).collect();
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
            let is_own = measure.kind() == ReturnToMission
                && measure.is_suspension
                && measure.leaving() != LeavingKind::ByFill
                && is_hit(&revocation.issue);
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
            Footing::Rule(mission) => missions[mission]
                .rule
                .filter(|it| it.talk != Talk::None || missions.is_filled(mission))
                .map(|it| it.issue),
            Footing::Membership(device, mission) => missions
                .membership(device, mission)
                .map(|it| it.issue)
                .or_else(|| state.author_of_zone(device).filter(|_| missions.is_filled(mission))),
        };
        made.is_some_and(|it| {
            !is_hit(&it) && directory.dates().moment(it.at) <= directory.dates().moment(*at)
        })
    });
    resumed.into_keys().collect()
}
