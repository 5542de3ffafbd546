//! A change of rules, in parts.
//!
//! The first part sets all the rules, and each part makes some members' edges fit them. So a device's edges are looked at
//! once, however many of the missions it is in, and no later part can undo a rule that has overtaken the job. If the
//! request dies half way, tending makes the rest fit, and a repeat waits for that as for its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_admin::{Error, Fill};
use postern_names::Looks;

use super::rearrange;
use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::leader::admin::session::job::Job;
use crate::leader::admin::session::remainders::Concern;
use crate::leader::lanes::Lane;
use crate::state::{
    Change, DeviceIndex, Filling, Footing, Issue, Move, Part, Rearrangement, Rule, State, Verb,
};

pub(crate) struct RuleParts {
    /// What no part has had yet. Its moves must only take away.
    rest: Rearrangement,
    /// From the last to the first.
    members: Vec<DeviceIndex>,
    /// Once there is a second part. Tending passes over these for as long as this is kept.
    lines: Option<Arc<BTreeSet<DeviceIndex>>>,
    /// What had made each membership that is to be suspended or resumed.
    issues: BTreeMap<Footing, Option<Issue>>,
}

fn issue_of(state: &State, footing: Footing) -> Option<Issue> {
    let Footing::Membership(device, mission) = footing else { return None };
    Some(state.directory.missions().membership(state.directory.devices().holder(device), mission)?.issue)
}

impl RuleParts {
    pub(crate) fn new(call: &Call, mut rest: Rearrangement) -> Self {
        let (directory, missions) = (&call.state().directory, call.state().directory.missions());
        let is_over = |name: &str| {
            missions
                .by_name(name)
                .and_then(|it| missions[it].rule?.until)
                .is_some_and(|it| it <= call.time().early)
        };
        let ruled = rest.rules.iter().map(|(name, _)| name).filter(|it| !rest.keeps_talk || is_over(it));
        let resumed = rest.suspensions.iter().filter_map(|it| match it {
            (Footing::Rule(mission), false) => Some(&missions[*mission].name),
            _ => None,
        });
        rest.anew.extend(ruled.chain(resumed).cloned());
        let members = rest.devices(directory).into_iter().rev().collect();
        rest.reviewed.clear();
        let issues = rest.suspensions.iter().map(|(it, _)| (*it, issue_of(call.state(), *it))).collect();
        Self { rest, members, lines: None, issues }
    }

    pub(crate) fn left(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn next_part(&mut self, call: &mut Call) -> Rearrangement {
        let (state, directory, mut only, mut cost) = (call.state(), &call.state().directory, Vec::new(), 0);
        while cost < directory.remainders.cost_a_part()
            && let Some(member) = self.members.pop()
        {
            let memberships = directory.missions().memberships(member).len();
            cost += 1 + memberships + directory.edges().grants_of_name(member).count();
            only.push(member);
        }
        let (rest, next) = (&mut self.rest, self.members.last());
        let is_due = |device: &DeviceIndex| next.is_none_or(|next| device < next);
        let suspensions = rest.suspensions.extract_if(.., |(footing, _)| match footing {
            Footing::Rule(_) => true,
            Footing::Membership(device, _) => is_due(device),
        });
        let as_it_is_now = |(footing, suspends)| match footing {
            // Whoever has set it anew has judged what it rests on, by the acts that the first part has turned.
            _ if issue_of(state, footing) != self.issues[&footing] => None,
            // To suspend a membership that has ended meanwhile would let a resumption undo that leaving.
            Footing::Membership(device, mission) => (directory.part(device, mission) != Part::Outsider)
                .then(|| (Footing::Membership(directory.devices().holder(device), mission), suspends)),
            Footing::Rule(_) => Some((footing, suspends)),
        };
        if next.is_some() && self.lines.is_none() {
            let lines = Arc::new(self.members.iter().map(|it| directory.devices()[*it].line).collect());
            call.reign.tending.pass_over(self.lines.insert(lines));
        }
        let moves = Vec::from_iter(rest.moves.extract_if(.., |it| is_due(&it.device)));
        // A roster that has overtaken the job keeps a leaver's place for her return. Only a leaving by name ends that.
        let is_reserved = |it: &&Move| {
            directory.leavings().has_reservation(it.device, directory.missions().tag_of_name(&it.mission))
        };
        let reserved = moves.iter().filter(is_reserved).map(|it| (it.device, it.mission.clone()));
        let by_name = rest.filling.by_name.extract_if(.., |it| is_due(&it.0)).chain(reserved).collect();
        Rearrangement {
            suspensions: suspensions.filter_map(as_it_is_now).collect(),
            moves,
            rules: std::mem::take(&mut rest.rules),
            fill: rest.fill.take(),
            filling: Filling {
                zones: rest.filling.zones.extract_if(.., |it| is_due(&it.0)).collect(),
                by_name,
                acts: std::mem::take(&mut rest.filling.acts),
                unfilled: std::mem::take(&mut rest.filling.unfilled),
                ..Default::default()
            },
            keeps_talk: rest.keeps_talk,
            anew: if self.lines.is_some() { rest.anew.clone() } else { Vec::new() },
            only: Some(only),
            ..Default::default()
        }
    }
}

/// For `mission set`.
pub(crate) struct SettingRules {
    pub parts: RuleParts,
    pub reason: String,
    pub concern: Concern,
    pub _claim: Arc<Looks>,
}

impl Job for SettingRules {
    const LANE_OF_A_PART: Option<Lane> = Some(Lane::Overtaking);

    fn action(&self) -> &'static str {
        Verb::MissionSet.words()
    }

    fn left(&self) -> usize {
        self.parts.left()
    }

    fn remainders(&self) -> Option<Concern> {
        Some(self.concern.clone())
    }

    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error> {
        let change = self.parts.next_part(call);
        let mut deeds = Vec::from_iter(
            change.rules.iter().map(|(name, rule)| deed(call.state(), name, rule, change.fill.as_ref())),
        );
        if deeds.is_empty() {
            deeds.push(format!(
                "the edges of {}",
                check::count(change.only.iter().flatten().count(), "more member")
            ));
        }
        Ok(rearrange::changes(call, change, Vec::new(), (Verb::MissionSet, deeds, &self.reason)))
    }
}

fn deed(state: &State, mission: &str, rule: &Rule, fill: Option<&Fill>) -> String {
    let until = rule.until.map_or_else(String::new, |until| format!(" until {}", check::date(state, until)));
    let talk = format!("{:?}", rule.talk).to_lowercase();
    let members = fill.map_or_else(String::new, |fill| format!("members {fill}, "));
    format!("{mission}: {members}talk {talk}{until}, in grants of {} minutes", rule.term.as_secs() / 60)
}
