//! The long changes that are under way, and those that have stopped half way.

use std::time::Duration;

use postern_admin::Problem;

use super::View;
use crate::leader::lanes::Standing;
use crate::leader::wording::problem;

/// By then its operator has repeated it, or gone another way.
const SHOWN_FOR: Duration = Duration::from_hours(24);

pub(super) fn notes(View { state, reign, .. }: View) -> impl Iterator<Item = Problem> {
    let running = reign.lanes.jobs().map(|Standing { action, operator, done, total, .. }| {
        let (name, percent) = (state.operators.name(operator), 100 * done / total.max(1));
        problem("job_running", format!("a long job of operator {name:?} is {percent}% done: {action}"), None)
    });
    let stopped = state.operations.open().filter(|(it, run)| {
        run.done < run.total
            && state.lead.time.early < it.asked_at + SHOWN_FOR
            && reign.lanes.jobs().all(|job| job.operation != it.id)
    });
    running.chain(stopped.map(|(it, run)| {
        let (name, percent) = (state.operators.name_of(it.asker), 100 * run.done / run.total);
        let message = format!(
            "a long job of operator {name:?} was interrupted at {percent}%, and its repeat does the rest: {}",
            it.what.words
        );
        problem("job_interrupted", message, None)
    }))
}
