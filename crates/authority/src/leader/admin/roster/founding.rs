//! Gives the missions that a sync makes their rule and their leads.
//!
//! Both go into the log together, and before any member. So whatever stops the sync, no mission is left that has members
//! and looks to the repeat like one that is meant to have no rule.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_admin::limits::RULE_TERM_DEFAULT;
use postern_admin::{Error, SyncPolicy, Talk};

use super::newcomers::claim_missions;
use super::servers::names_of;
use crate::leader::admin::missions::members::{Wanted, check_memberships};
use crate::leader::admin::missions::{rearrange, rules};
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::leader::wording::argument;
use crate::state::{DeviceIndex, Move, Part, Rearrangement, Rule, State, Verb};

/// Each gets a card, and one entry must not hold a checkpoint up.
const MISSIONS_AN_ENTRY: usize = 256;

#[derive(Default)]
pub(super) struct Founding {
    talk: Talk,
    /// Each with the servers that are to lead it.
    missions: BTreeMap<Arc<str>, Vec<DeviceIndex>>,
}

/// They must be servers, or the next sync would take them out again.
pub(super) fn default_leads(state: &State, policy: &SyncPolicy) -> Result<Vec<DeviceIndex>, Error> {
    let find = |name: &String| {
        // As a refusal, it still has the file's leavers suspended.
        let device = check::device(state, name).map_err(|error| check::refused(error.message))?;
        if !state.is_server(device) {
            return Err(check::refused(format!(
                "a default lead must be a server, and {name:?} is none; if it is to be, run `postern device mark-server {}`",
                argument(name)
            )));
        }
        Ok(device)
    };
    let mut leads = policy.default_leads.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    leads.sort_unstable();
    leads.dedup();
    Ok(leads)
}

impl Founding {
    /// `places` are all that the roster lists, each with its device unless that is a joiner. A lead's own row counts before
    /// the default.
    pub(super) fn plan<'a>(
        state: &State,
        (talk, leads): (Talk, &[DeviceIndex]),
        places: impl Iterator<Item = (Option<DeviceIndex>, &'a (Arc<str>, Wanted))>,
    ) -> Result<Self, Error> {
        let (devices, mut new) = (state.directory.devices(), BTreeMap::new());
        for (line, (mission, wanted)) in places.filter(|(_, it)| check::mission(state, &it.0).is_err()) {
            let (unlisted, members, own_leads) = new.entry(mission).or_insert_with(|| (leads.to_vec(), 0, 0));
            unlisted.retain(|it| Some(devices[*it].line) != line);
            *members += 1;
            *own_leads += usize::from(wanted.part(Part::Outsider) == Part::Lead);
        }
        for (mission, (unlisted, members, own_leads)) in &new {
            rules::check_size(mission, talk, members + unlisted.len(), own_leads + unlisted.len())?;
        }
        for lead in leads {
            let missions = state.directory.missions().memberships(*lead).len() + new.len();
            check_memberships(&devices[*lead].name, missions)?;
        }
        Ok(Self { talk, missions: new.into_iter().map(|(name, it)| (name.clone(), it.0)).collect() })
    }

    pub(super) fn missions(&self) -> impl Iterator<Item = &Arc<str>> {
        self.missions.keys()
    }

    pub(super) fn rearrangement(&self, call: &Call) -> Rearrangement {
        let rule = Rule { talk: self.talk, until: None, term: RULE_TERM_DEFAULT, issue: call.issue() };
        let mut moves = Vec::from_iter(self.missions.iter().flat_map(|(mission, leads)| {
            leads.iter().map(|it| Move { device: *it, mission: mission.clone(), part: Part::Lead })
        }));
        moves.sort_by_key(|it| it.device);
        Rearrangement {
            rules: self.missions().map(|it| (it.clone(), rule)).collect(),
            moves,
            ..Default::default()
        }
    }

    /// A line for each mission.
    pub(super) fn describe(&self, state: &State) -> Vec<String> {
        let talk = format!("{:?}", self.talk).to_lowercase();
        let line = |(mission, leads): (&Arc<str>, &Vec<DeviceIndex>)| {
            let leads =
                names_of(state, leads.iter().copied()).into_iter().map(|it| format!(" and {it} leads it"));
            format!("{mission} gets the rule {talk}{}", String::from_iter(leads))
        };
        self.missions.iter().map(line).collect()
    }

    pub(super) fn log(
        mut self,
        call: &mut Call,
        reason: String,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let missions = std::iter::from_fn(|| self.missions.pop_first()).take(MISSIONS_AN_ENTRY).collect();
        let part = Self { talk: self.talk, missions };
        if part.missions.is_empty() {
            return then(call);
        }
        let (claim, change) = (claim_missions(call, part.missions())?, part.rearrangement(call));
        let deeds = part.describe(call.state());
        let changes = rearrange::changes(call, change, Vec::new(), (Verb::DeviceSync, deeds, &reason));
        call.log(changes, move |call| {
            drop(claim);
            self.log(call, reason, then)
        })
    }
}
