//! The memberships, rules and zones that `--issued-by` selects. Left as they are, they would open new edges, and put a phone
//! among the recipients of a mission's orders. A revocation takes them back, and a suspension suspends them.
//! Those of other keys that the key has resumed are suspended again by either.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Talk};
use postern_wire::pb::LeavingKind;
use postern_wire::pb::MeasureKind::{LeaveMission, ReturnToMission};
use postern_wire::pb::author_dossier::Of;
use postern_wire::{DeviceId, MissionTag, Time};

use super::Suspects;
use super::traces::{Trace, acts_resumed_by};
use crate::state::{
    Act, ActId, DeviceIndex, Footing, Issue, Membership, MissionIndex, Move, Part, RULE, Rearrangement, Rule,
    State, released, subjects,
};

const ZONES_STAY_HELD: &str =
    "the zones that it may have given, which stay held for what another key may have done";

#[derive(Default)]
pub(crate) struct Undoing {
    action: Action,
    footings: BTreeSet<Footing>,
    resumed: BTreeSet<Footing>,
    /// Each with whether it is to be suspended or resumed.
    acts: BTreeMap<ActId, bool>,
    /// What those have left behind, besides the footings.
    traces: BTreeSet<Trace>,
    /// The key gave these their ends, which the next good rule would keep. So a revocation ends them now.
    retimed: BTreeSet<MissionIndex>,
    /// The key has said whom these take in, which the next good rule would keep too.
    filled: BTreeSet<MissionIndex>,
    /// Only for a revocation, which leaves them in no zone. To move one back would give it that zone's orders.
    rezoned: BTreeSet<DeviceIndex>,
    /// The key may have given these their zones, and they have no card yet that says so.
    pub untraced: Vec<DeviceIndex>,
    /// A resumption ends this key's part in that doubt, but not another's.
    leaves_zones_held: bool,
    /// Those of a revocation's footings that need a leaving. The others have one, which becomes an exception.
    ended: BTreeSet<(DeviceIndex, MissionIndex)>,
    /// Where these memberships end, no fill is to bring them back.
    exceptions: BTreeSet<(DeviceIndex, MissionIndex)>,
}

impl Undoing {
    pub(crate) fn of(state: &State, suspects: &Suspects, action: Action) -> Self {
        let (directory, missions) = (&state.directory, state.directory.missions());
        if suspects.keys.is_empty() {
            return Self { action, ..Self::default() };
        }
        let is_hit = |it: &Issue| suspects.include(it);
        let retimed = BTreeSet::from_iter(state.authors().filter_map(|(of, issue)| match of {
            Of::Mission(name) if is_hit(&issue) => missions.by_name(name),
            _ => None,
        }));
        let filled = BTreeSet::from_iter(
            missions.filled().filter(|it| state.author_of_fill(*it).is_some_and(|it| is_hit(&it))),
        );
        let widened = state.untraced_talks().filter(|(_, it)| suspects.include_record(it));
        let widened = BTreeSet::from_iter(widened.map(|(mission, _)| mission));
        let is_rule_hit = |mission: &MissionIndex| {
            let Some(rule) = missions[*mission].rule else { return false };
            let mut issues = [rule.issue].into_iter().chain(state.talk_issue(&missions[*mission].name));
            match rule.talk {
                _ if filled.contains(mission) => true,
                Talk::None => action == Action::Revoke && retimed.contains(mission),
                _ => retimed.contains(mission) || widened.contains(mission) || issues.any(|it| is_hit(&it)),
            }
        };
        let rules = missions.in_use().filter(is_rule_hit).map(Footing::Rule);
        let footings =
            rules.filter(|it| action != Action::Resume || directory.leavings().is_suspended(*it)).collect();
        let mut this = Self { action, footings, retimed, filled, ..Self::default() };
        let (mut own, others): (Vec<_>, Vec<_>) = Trace::all(state).partition(|(_, issue)| is_hit(issue));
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
            own.extend(joined.map(|it| (Trace::Ground(device, it.mission), it.issue)));
        }
        for (trace, issue) in own {
            match action {
                // It is between missions, and another key's act keeps it in those that fill themselves.
                Action::Revoke if matches!(trace, Trace::Ground(device, _) if state.left_grounds(device).any(|it| !is_hit(&it.1))) =>
                    {}
                Action::Revoke => this.revoke(state, trace),
                Action::Suspend => {
                    this.footings.extend(record_on(state, trace));
                    this.turn(state, trace, issue, true);
                }
                Action::Resume => this.resume(state, trace, issue, is_hit),
            }
        }
        this.turn_untraced_zones(state, suspects);
        if action != Action::Resume {
            let resumed = acts_resumed_by(state, is_hit);
            for (trace, issue) in others.into_iter().filter(|it| resumed.contains(&state.act(it.1).id())) {
                this.resumed.extend(record_on(state, trace));
                this.turn(state, trace, issue, true);
            }
            this.resumed.extend(resumed_by(state, is_hit));
            this.resumed.retain(|it| !this.footings.contains(it));
            let records = Vec::from_iter(this.resumed.iter().filter_map(|it| record(state, *it)));
            this.acts.extend(records.into_iter().map(|it| (state.act(it.issue).id(), true)));
        }
        let is_footing = |(device, mission)| {
            [&this.footings, &this.resumed]
                .iter()
                .any(|it| it.contains(&Footing::Membership(device, mission)))
        };
        this.traces.retain(|it| !it.membership().is_some_and(is_footing));
        this
    }

    fn revoke(&mut self, state: &State, trace: Trace) {
        let Some((device, mission)) = trace.membership() else {
            self.rezoned.insert(trace.device());
            return;
        };
        let footing = Footing::Membership(device, mission);
        let (leavings, tag) = (state.directory.leavings(), state.directory.missions().tag(mission));
        let is_lifting = matches!(trace, Trace::LiftedException(..));
        self.exceptions
            .extend((is_lifting || leavings.has_reservation(device, tag)).then_some((device, mission)));
        // A membership that another key has made would have lifted the exception too.
        if is_lifting && record(state, footing).is_some() {
            return;
        }
        self.footings.insert(footing);
        self.ended.extend((!is_lifting || !leavings.has_left(device, tag)).then_some((device, mission)));
    }

    /// Any zone without a known author may be the key's. Even a revocation only suspends those, since most are not.
    /// Several keys may be in doubt, so each entry's own stand-in says whether it still keeps the zones suspended.
    fn turn_untraced_zones(&mut self, state: &State, suspects: &Suspects) {
        let (acts, suspends) = (&state.directory.holds().acts, self.action != Action::Resume);
        let (own, others): (Vec<_>, Vec<_>) =
            released::zones::untraced(state).map(|it| it.1).partition(|it| suspects.include_record(it));
        if own.is_empty() {
            return;
        }
        let turning =
            own.iter().map(|it| Act::untraced_at(it.at)).filter(|it| acts.is_suspended(*it) != suspends);
        let turning = Vec::from_iter(turning.map(|it| (it.id(), suspends)));
        self.acts.extend(turning.iter().copied());
        if !suspends && others.iter().any(|it| acts.is_suspended(Act::untraced_at(it.at))) {
            self.leaves_zones_held = !turning.is_empty();
            return;
        }
        let turns = acts.is_suspended(Act::UNTRACED) != suspends;
        self.untraced = if suspends { released::zones::without_author(state) } else { Vec::new() };
        let known = state.directory.rezonings().filter(|(_, act)| turns && *act == Act::UNTRACED);
        let zones =
            Vec::from_iter(known.map(|it| it.0).chain(self.untraced.iter().copied()).map(Trace::Zone));
        self.acts.extend((!zones.is_empty()).then(|| (Act::UNTRACED.id(), suspends)));
        self.traces.extend(zones);
    }

    /// A membership stays suspended while it rests on another key's act that is.
    fn resume(&mut self, state: &State, trace: Trace, issue: Issue, is_hit: impl Fn(&Issue) -> bool) {
        if state.is_suspended(issue) {
            self.turn(state, trace, issue, false);
        }
        if let Some(footing @ Footing::Membership(device, mission)) = record_on(state, trace)
            && state.directory.leavings().is_suspended(footing)
        {
            let mut issues = state
                .noted_grounds(device, mission)
                .issues()
                .chain(record(state, footing).map(|it| it.issue));
            self.footings.extend(issues.all(|it| is_hit(&it) || !state.is_suspended(it)).then_some(footing));
        }
    }

    fn turn(&mut self, state: &State, trace: Trace, issue: Issue, suspends: bool) {
        self.traces.insert(trace);
        self.acts.extend((state.is_suspended(issue) != suspends).then(|| (state.act(issue).id(), suspends)));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.footings.is_empty()
            && self.resumed.is_empty()
            && self.rezoned.is_empty()
            && self.traces.is_empty()
            && self.acts.is_empty()
    }

    /// A suspension selects what it has suspended, too.
    pub(crate) fn is_done(&self, state: &State) -> bool {
        let mut footings = self.footings.iter().chain(&self.resumed);
        match self.action {
            Action::Suspend => {
                self.acts.is_empty() && footings.all(|it| state.directory.leavings().is_suspended(*it))
            }
            Action::Revoke | Action::Resume => self.is_empty(),
        }
    }

    pub(crate) fn memberships(&self, state: &State) -> impl Iterator<Item = (DeviceIndex, MissionTag)> {
        let on_record = self.footings.iter().chain(&self.resumed).filter_map(|footing| match *footing {
            Footing::Membership(device, mission) => Some((device, mission)),
            Footing::Rule(_) => None,
        });
        let all = on_record.chain(self.traces.iter().filter_map(|it| it.membership()));
        all.map(|(device, mission)| (device, state.directory.missions().tag(mission)))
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
        let traces = self.traces.iter().map(|it| it.describe(state));
        self.footings
            .iter()
            .map(|it| describe(it, self.action))
            .chain(zones)
            .chain(traces)
            .chain(resumed)
            .chain(self.leaves_zones_held.then(|| ZONES_STAY_HELD.into()))
            .collect()
    }

    pub(crate) fn rearrangement(&self, state: &State, issue: Issue, now: Time) -> Rearrangement {
        let (missions, mut change) = (state.directory.missions(), Rearrangement::default());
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
                Footing::Membership(device, mission) => {
                    let name = &missions[mission].name;
                    let leaving = || Move { device, mission: name.clone(), part: Part::Outsider };
                    change.moves.extend(self.ended.contains(&(device, mission)).then(leaving));
                    let is_exception = self.exceptions.contains(&(device, mission));
                    change.filling.by_name.extend(is_exception.then(|| (device, name.clone())));
                }
            }
        }
        change.moves.sort_by_key(|it| it.device);
        change.filling.unfilled = self.filled.iter().map(|it| missions[*it].name.clone()).collect();
        change.filling.zones = self.rezoned.iter().map(|it| (*it, "".into())).collect();
        change.suspensions.extend(self.resumed.iter().map(|it| (*it, true)));
        change.filling.acts.clone_from(&self.acts);
        change.reviewed = self.traces.iter().map(|it| it.device()).collect();
        change.reviewed.extend(change.filling.by_name.iter().map(|it| it.0));
        // The first part resumes all whom fills take in, and later ones reopen their edges.
        let resumed = change.reviewed.iter().filter(|_| self.action == Action::Resume);
        let tags =
            BTreeSet::from_iter(resumed.flat_map(|it| state.directory.leavings().suspended_by_fill(*it)));
        change.anew =
            tags.into_iter().filter_map(|it| Some(missions[missions.by_tag(it)?].name.clone())).collect();
        change
    }
}

fn record(state: &State, footing: Footing) -> Option<&Membership> {
    let Footing::Membership(device, mission) = footing else { return None };
    state.directory.missions().membership(device, mission)
}

/// The membership on record that rests on it.
fn record_on(state: &State, trace: Trace) -> Option<Footing> {
    let Trace::Ground(device, mission) = trace else { return None };
    Some(Footing::Membership(device, mission)).filter(|it| record(state, *it).is_some())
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
            Footing::Membership(..) => record(state, *footing).map(|it| it.issue),
        };
        made.is_some_and(|it| {
            !is_hit(&it) && directory.dates().moment(it.at) <= directory.dates().moment(*at)
        })
    });
    resumed.into_keys().collect()
}
