//! Takes checked rows through the log: all of them or none, and never many in one entry.

use std::sync::Arc;

use postern_admin::Reply;

use super::call::{Call, Outcome, when};
use crate::leader::proposer::BULK_IN_FLIGHT_MAX;
use crate::state::{Batch, Change, Rows};

/// About 5 ms of work to apply.
pub(crate) const BATCH_ROWS: usize = 4_096;

/// Logs the rows together with `changes`, and goes on with `then` once they are issued.
pub(crate) fn import<R: Clone + Send + 'static>(
    call: &mut Call,
    rows: Vec<R>,
    wrap: impl Fn(Vec<R>) -> Rows + Send + 'static,
    mut changes: Vec<Change>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let (issue, total) = (call.issue(), rows.len());
    // The audit trail finds an entry's rows by their time.
    for change in &mut changes {
        if let Change::Audit(entry, None) = change {
            entry.at = issue.at;
        }
    }
    let batch = move |call: &mut Call, rows: &[R]| {
        Arc::new(Batch { issue, seed: call.turn.entropy.bytes(), rows: wrap(rows.to_vec()) })
    };
    if total <= BATCH_ROWS {
        changes.insert(0, Change::Issue(batch(call, &rows)));
        return call.log(changes, then);
    }

    let import = *call.so_far.staging.insert(call.turn.entropy.number());
    let mut staged = 0;
    let stage_one = move |call: &mut Call| {
        if call.reign.log.in_flight() < BULK_IN_FLIGHT_MAX {
            let batch = batch(call, &rows[staged..total.min(staged + BATCH_ROWS)]);
            call.reign.log.propose(call.turn.now, vec![Change::Stage { import, batch }]);
            staged += BATCH_ROWS;
            // No row is done yet, but an operator who hears nothing starts over.
            call.send(&Reply::Progress { done: 0, total: total as u64 });
            call.go_on();
        }
        staged >= total
    };
    changes.insert(0, Change::Activate { import });
    when(stage_one, move |call| call.log(changes, move |call| await_issue(call, total, then)))
}

fn await_issue(
    call: &mut Call,
    total: usize,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let (mut reported, last) = call.state().directory.imports.progress();
    let is_issued = move |call: &mut Call| {
        let (issued, _) = call.state().directory.imports.progress();
        if std::mem::replace(&mut reported, issued) != issued {
            let left = last.saturating_sub(issued) as usize * BATCH_ROWS;
            call.send(&Reply::Progress { done: total.saturating_sub(left) as u64, total: total as u64 });
        }
        issued >= last
    };
    when(is_issued, then)
}
