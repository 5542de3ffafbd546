//! Logs the rules of many missions in several entries, so that checkpoints and revocations pass between.
//!
//! Rules that permit fewer edges go last. Otherwise an edge that one mission hands over to another would close in between.

use std::collections::VecDeque;
use std::sync::Arc;

use postern_admin::{Reply, Talk};

use super::call::{Call, Outcome};
use super::missions::members;
use super::parts::COST_A_PART;
use super::{check, rearrange};
use crate::state::{Rearrangement, Rule, State};

pub(super) struct RuleParts {
    left: VecDeque<(Arc<str>, Rule)>,
    total: usize,
    keeps_talk: bool,
    reason: String,
}

impl RuleParts {
    pub(super) fn new(state: &State, change: Rearrangement, reason: String) -> Self {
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
        Self { total: rules.len(), left: rules.into(), keeps_talk, reason }
    }

    /// `then` gets the last revocation, which commits after all the others.
    pub(super) fn log(
        mut self,
        call: &mut Call,
        earlier: Option<u64>,
        then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
    ) -> Outcome {
        let rules = Vec::from_iter(self.left.drain(..self.next_length(call.state())));
        let (deeds, reason) =
            (rules.iter().map(|(name, rule)| deed(name, rule)).collect(), self.reason.clone());
        let change = Rearrangement { rules, keeps_talk: self.keeps_talk, ..Default::default() };
        rearrange::log(call, change, ("mission set", deeds, &reason), move |call, revocation| {
            if self.left.is_empty() {
                return then(call, revocation.max(earlier));
            }
            let (done, total) = ((self.total - self.left.len()) as u64, self.total as u64);
            call.send(&Reply::Progress { done, total });
            self.log(call, revocation.max(earlier), then)
        })
    }

    /// One mission is never split.
    fn next_length(&self, state: &State) -> usize {
        let (edges, mut sum) = (state.directory.edges(), 0);
        let fits = |(name, _): &&(Arc<str>, Rule)| {
            let costs = members(state, name).flat_map(|it| edges.grants_of_name(it).map(drop).chain([()]));
            sum += 1 + costs.take(COST_A_PART).count();
            sum <= COST_A_PART
        };
        self.left.iter().take_while(fits).count().max(1)
    }
}

fn deed(mission: &str, rule: &Rule) -> String {
    let until = rule.until.map_or_else(String::new, |until| format!(" until {}", check::date(until)));
    let talk = format!("{:?}", rule.talk).to_lowercase();
    format!("{mission}: talk {talk}{until}, in grants of {} minutes", rule.term.as_secs() / 60)
}
