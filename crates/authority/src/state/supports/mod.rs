//! What rests on some operations: the memberships, rules, zones, resumptions and releases that name their records.
//! `--issued-by` withdraws those supports. All of it follows from the state alone.

mod releases;
mod resumptions;
mod traces;
mod undo;

use postern_admin::Selection;
use postern_wire::Time;

use super::{GivenTime, Issue, OperatorIndex, Record, State, UNKNOWN_OPERATOR};
pub(crate) use releases::Releases;
pub(crate) use resumptions::Resumptions;
pub(crate) use undo::Undoing;

/// The operations that `--issued-by` and `--since` mean: those of one operator's keys, from some time on.
pub(crate) struct Suspects<'a> {
    state: &'a State,
    /// The oldest first. There is none without `--issued-by`.
    pub keys: Vec<OperatorIndex>,
    pub given: Option<GivenTime>,
    /// The earliest date that an operation from after the given time can bear.
    since: Option<Time>,
}

impl<'a> Suspects<'a> {
    pub(crate) fn of(
        state: &'a State,
        Selection { issued_by, since, clocks_were_right, .. }: &Selection,
    ) -> Self {
        let keys = issued_by.as_ref().map(|name| state.operators.named(name)).unwrap_or_default();
        let cut_off_at = state.last_revoked_at(&keys);
        let given = since.map(|at| GivenTime { at, clocks_were_right: *clocks_were_right, cut_off_at });
        let since =
            given.map(|it| state.audit.earliest_date_since(&state.operators, state.steps.earliest_stamp(it)));
        Self { state, keys, given, since }
    }

    pub(crate) fn include(&self, issue: &Issue) -> bool {
        self.keys.contains(&issue.by) && self.reach_back_to(issue)
    }

    pub(crate) fn include_record(&self, record: &Record) -> bool {
        record.is_among(&self.state.operators, |it| self.include(it))
    }

    fn reach_back_to(&self, issue: &Issue) -> bool {
        self.since.is_none_or(|since| issue.at >= since)
    }

    /// Whether it is by another key that is revoked. Two stolen keys would else each keep the other's act in force.
    fn doubt(&self, &Issue { by, .. }: &Issue) -> bool {
        by != UNKNOWN_OPERATOR && !self.keys.contains(&by) && self.state.operators.all[by].revoked.is_some()
    }
}

impl State {
    /// When the last of these keys was revoked, if all are.
    pub(crate) fn last_revoked_at(&self, keys: &[OperatorIndex]) -> Option<Time> {
        let numbers = keys.iter().map(|it| self.operators.all[*it].revoked);
        self.revoked_at(numbers.collect::<Option<Vec<_>>>()?.into_iter().max()?)
    }
}
