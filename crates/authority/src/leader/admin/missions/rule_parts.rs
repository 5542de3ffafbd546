//! Logs the rules of many missions in several entries, so that checkpoints and revocations pass between.
//!
//! Rules that permit fewer edges go last. Otherwise an edge that one mission hands over to another would close in between.
//!
//! A mission that is too large for one entry has its rule set by the first of several, each of which decides some members'
//! edges. If the request dies half way, tending makes the rest fit the rule, and a repeat waits for that as for its own.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use postern_admin::{Reply, Talk};

use super::parts::COST_A_PART;
use super::rearrange;
use crate::leader::admin::missions::members;
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::state::{DeviceIndex, Rearrangement, Rule, State};

pub(crate) struct RuleParts {
    left: VecDeque<(Arc<str>, Rule)>,
    total: usize,
    keeps_talk: bool,
    reason: String,
    /// For the first of the rules that are left.
    split: Option<Split>,
}

struct Split {
    undecided: Vec<DeviceIndex>,
    was_over: bool,
    /// Tending passes over these for as long as this is kept.
    _lines: Arc<BTreeSet<DeviceIndex>>,
}

impl Split {
    fn begin(call: &mut Call, mission: &str) -> Self {
        let undecided = Vec::from_iter(members(call.state(), mission));
        let lines = Arc::new(undecided.iter().map(|it| call.state().directory.devices()[*it].line).collect());
        call.reign.tending.pass_over(&lines);
        let missions = call.state().directory.missions();
        let end = missions.by_name(mission).and_then(|it| missions[it].rule?.until);
        Self { undecided, was_over: end.is_some_and(|end| end <= call.time().early), _lines: lines }
    }

    fn next_members(&mut self, state: &State) -> Vec<DeviceIndex> {
        let (mut part, mut sum) = (Vec::new(), 0);
        while sum < COST_A_PART
            && let Some(member) = self.undecided.pop()
        {
            sum += 1 + state.directory.edges().grants_of_name(member).count();
            part.push(member);
        }
        part
    }
}

impl RuleParts {
    pub(crate) fn new(state: &State, change: Rearrangement, reason: String) -> Self {
        let (Rearrangement { mut rules, keeps_talk, .. }, missions) = (change, state.directory.missions());
        rules.sort_by_cached_key(|(name, new)| {
            let old = missions.by_name(name).and_then(|mission| missions[mission].rule);
            old.is_some_and(|old| {
                matches!(
                    (old.talk, new.talk),
                    (Talk::All, Talk::Leads | Talk::None) | (Talk::Leads, Talk::None)
                )
            })
        });
        Self { total: rules.len(), left: rules.into(), keeps_talk, reason, split: None }
    }

    /// `then` gets the last revocation, which commits after all the others.
    pub(crate) fn log(
        mut self,
        call: &mut Call,
        earlier: Option<u64>,
        then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
    ) -> Outcome {
        let change = self.next_part(call);
        let (deeds, reason) = (
            change.rules.iter().map(|(name, rule)| deed(call.state(), name, rule)).collect(),
            self.reason.clone(),
        );
        rearrange::log(call, change, ("mission set", deeds, &reason), move |call, revocation| {
            if self.left.is_empty() {
                return then(call, revocation.max(earlier));
            }
            let (done, total) = ((self.total - self.left.len()) as u64, self.total as u64);
            call.send(&Reply::Progress { done, total });
            self.log(call, revocation.max(earlier), then)
        })
    }

    fn next_part(&mut self, call: &mut Call) -> Rearrangement {
        let change = Rearrangement { keeps_talk: self.keeps_talk, ..Default::default() };
        let length = if self.split.is_some() { 0 } else { self.next_length(call.state()) };
        if length > 0 {
            return Rearrangement { rules: self.left.drain(..length).collect(), ..change };
        }
        let rule = self.left[0].clone();
        let split = self.split.get_or_insert_with(|| Split::begin(call, &rule.0));
        let (only, was_over) = (Some(split.next_members(call.state())), split.was_over);
        if split.undecided.is_empty() {
            self.split = None;
            self.left.pop_front();
        }
        Rearrangement { rules: vec![rule], only, was_over, ..change }
    }

    /// How many whole missions fit.
    fn next_length(&self, state: &State) -> usize {
        let (edges, mut sum) = (state.directory.edges(), 0);
        let fits = |(name, _): &&(Arc<str>, Rule)| {
            let costs = members(state, name).flat_map(|it| edges.grants_of_name(it).map(drop).chain([()]));
            sum += 1 + costs.take(COST_A_PART).count();
            sum <= COST_A_PART
        };
        self.left.iter().take_while(fits).count()
    }
}

fn deed(state: &State, mission: &str, rule: &Rule) -> String {
    let until = rule.until.map_or_else(String::new, |until| format!(" until {}", check::date(state, until)));
    let talk = format!("{:?}", rule.talk).to_lowercase();
    format!("{mission}: talk {talk}{until}, in grants of {} minutes", rule.term.as_secs() / 60)
}
