//! The old values that `revoke --issued-by` puts back, where no other key has given a new one since.
//!
//! Left as it is, a mission's later end would return with the next good rule.

use std::collections::BTreeMap;

use postern_admin::{Action, Selection};
use postern_wire::pb::overwritten_dossier::Of;
use postern_wire::pb::{Overwriting, OverwrittenDossier};
use postern_wire::{RequestId, Time};

use super::call::Call;
use super::check;
use super::selection::{was_issued, was_issued_in_doubt};
use crate::proto::Proto;
use crate::state::{Change, Issue, MissionIndex, Rule, State};

const REASON: &str = "changed by a key that is undone";

#[derive(Default)]
pub(super) struct Reverts {
    /// With their earlier ends.
    rules: BTreeMap<MissionIndex, Rule>,
    /// Without the changes that are taken back.
    records: Vec<OverwrittenDossier>,
}

impl Reverts {
    pub(super) fn of(state: &State, selection: &Selection, action: Action) -> Self {
        let mut this = Self::default();
        if selection.issued_by.is_none() || action != Action::Revoke {
            return this;
        }
        let (is_hit, is_doubted) = (was_issued(state, selection), was_issued_in_doubt(state, selection));
        let issue = |it: &Overwriting| Issue { by: state.operators.by_id(&it.issuer), at: Time(it.at) };
        for OverwrittenDossier { of, changes } in state.overwritten() {
            let latest = changes.iter().map(issue).enumerate().rev();
            let untrusted = latest.take_while(|(_, it)| is_hit(it) || is_doubted(it));
            let Some((first, _)) = untrusted.filter(|(_, it)| is_hit(it)).last() else { continue };
            let is_change = match of {
                Some(Of::Mission(name)) => {
                    this.add_end(state, name, changes[first].until.map(Time)).is_some()
                }
                None => false,
            };
            if is_change {
                this.records.push(OverwrittenDossier { of: of.clone(), changes: changes[..first].to_vec() });
            }
        }
        this
    }

    /// An end that the key has brought forward stays, since the command opens nothing.
    fn add_end(&mut self, state: &State, name: &str, earlier: Option<Time>) -> Option<()> {
        let (mission, end) = (state.directory.missions().by_name(name)?, earlier?);
        let rule =
            state.directory.missions()[mission].rule.filter(|it| it.until.is_none_or(|it| end < it))?;
        self.rules.insert(mission, Rule { until: Some(end), ..rule });
        Some(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub(super) fn describe(&self, state: &State) -> Vec<String> {
        let ends = self.rules.iter().filter_map(|(mission, rule)| Some((*mission, check::date(rule.until?))));
        ends.map(|(mission, end)| format!("{}: until {end}", state.directory.missions()[mission].name))
            .collect()
    }

    pub(super) fn end_of(&self, mission: MissionIndex) -> Option<Time> {
        self.rules.get(&mission)?.until
    }

    /// They go ahead of the command's revocation, whose commit then speaks for them.
    pub(super) fn changes(&self, call: &mut Call) -> Vec<Change> {
        let (mut changes, request) = (Vec::new(), RequestId(call.turn.entropy.bytes()));
        let (state, now) = (call.state(), call.time().early);
        if !self.rules.is_empty() {
            let rules =
                self.rules.iter().map(|(it, rule)| (state.directory.missions()[*it].name.clone(), *rule));
            let order = call.bare_order(request, Vec::new(), REASON);
            let subject = format!("the ends of {}", check::count(self.rules.len(), "mission"));
            changes.push(Change::Retime { rules: rules.collect(), order, now });
            changes.push(call.audit_of_revocation(request, "mission set", subject, REASON));
        }
        if !self.is_empty() {
            changes.push(Change::SetOverwritten(self.records.iter().cloned().map(Proto).collect()));
        }
        changes
    }
}
