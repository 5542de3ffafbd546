//! Takes checked rows through the log: all of them or none, and never many in one entry.

use std::sync::Arc;

use postern_admin::Reply;

use super::desk::{Desk, Outcome, when};
use crate::leader::BULK_IN_FLIGHT_MAX;
use crate::state::{Batch, Change, Rows};

/// About 5 ms of work to apply.
const BATCH_ROWS: usize = 4_096;

/// Logs the rows together with `changes`, and goes on with `then` once they are issued.
pub(super) fn import<R: Clone + Send + 'static>(
    desk: &mut Desk,
    rows: Vec<R>,
    wrap: impl Fn(Vec<R>) -> Rows + Send + 'static,
    mut changes: Vec<Change>,
    then: impl FnOnce(&mut Desk) -> Outcome + Send + 'static,
) -> Outcome {
    let (issue, total) = (desk.issue(), rows.len());
    let batch = move |desk: &mut Desk, rows: &[R]| {
        Arc::new(Batch { issue, seed: desk.turn.entropy.bytes(), rows: wrap(rows.to_vec()) })
    };
    if total <= BATCH_ROWS {
        changes.insert(0, Change::Issue(batch(desk, &rows)));
        return desk.log(changes, then);
    }

    let import = *desk.trail.staging.insert(desk.turn.entropy.number());
    let mut staged = 0;
    let stage_one = move |desk: &mut Desk| {
        if desk.reign.log.in_flight() < BULK_IN_FLIGHT_MAX {
            let batch = batch(desk, &rows[staged..total.min(staged + BATCH_ROWS)]);
            desk.reign.log.propose(desk.turn.now, vec![Change::Stage { import, batch }]);
            staged += BATCH_ROWS;
            // No row is done yet, but an operator who hears nothing starts over.
            desk.send(&Reply::Progress { done: 0, total: total as u64 });
            desk.go_on();
        }
        staged >= total
    };
    changes.insert(0, Change::Activate { import });
    when(stage_one, move |desk| desk.log(changes, move |desk| await_issue(desk, total, then)))
}

fn await_issue(
    desk: &mut Desk,
    total: usize,
    then: impl FnOnce(&mut Desk) -> Outcome + Send + 'static,
) -> Outcome {
    let (mut reported, last) = desk.state().directory.import_progress();
    let is_issued = move |desk: &mut Desk| {
        let (issued, _) = desk.state().directory.import_progress();
        if std::mem::replace(&mut reported, issued) != issued {
            let left = last.saturating_sub(issued) as usize * BATCH_ROWS;
            desk.send(&Reply::Progress { done: total.saturating_sub(left) as u64, total: total as u64 });
        }
        issued >= last
    };
    when(is_issued, then)
}
