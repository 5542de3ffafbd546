//! Takes checked rows through the log: all of them or none, and never many in one entry.

use std::sync::Arc;

use postern_admin::Error;
use serde::Serialize;

use super::call::{Call, Outcome, when};
use super::job::{Job, Progress};
use super::room::check_room;
use crate::leader::proposer::BULK_IN_FLIGHT_MAX;
use crate::state::{Batch, Change, Issue, Line, Rows};

/// About 5 ms of work to apply.
pub(crate) const BATCH_ROWS: usize = 4_096;

/// Logs the rows together with `changes`, and goes on with `then` once they are issued.
pub(crate) fn import<R: Serialize + Send + 'static>(
    call: &mut Call,
    rows: Vec<R>,
    wrap: impl Fn(Vec<R>) -> Rows + Send + 'static,
    mut changes: Vec<Change>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    check_room(call, || postcard::to_stdvec(&rows).map_or(0, |bytes| bytes.len()))?;
    let issue = call.issue();
    // The audit trail finds an entry's rows by their time.
    for change in &mut changes {
        if let Change::Record(line @ Line { request: None, .. }) = change {
            line.redate(issue.at);
        }
    }
    let total = rows.len();
    Import { rows: rows.into_iter(), wrap, issue, changes }.log(call, move |call, _, _| {
        if total <= BATCH_ROWS { then(call) } else { await_issue(call, total, then) }
    })
}

struct Import<R, W> {
    rows: std::vec::IntoIter<R>,
    wrap: W,
    issue: Issue,
    changes: Vec<Change>,
}

impl<R: Send + 'static, W: Fn(Vec<R>) -> Rows + Send + 'static> Import<R, W> {
    fn next_batch(&mut self, call: &mut Call) -> Arc<Batch> {
        let rows = (self.wrap)(self.rows.by_ref().take(BATCH_ROWS).collect());
        Arc::new(Batch { issue: self.issue, seed: call.turn.entropy.bytes(), rows })
    }
}

impl<R: Send + 'static, W: Fn(Vec<R>) -> Rows + Send + 'static> Job for Import<R, W> {
    fn action(&self) -> &'static str {
        "import"
    }

    fn left(&self) -> usize {
        self.rows.len()
    }

    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error> {
        let first = if call.so_far.staging.is_none() && self.left() <= BATCH_ROWS {
            vec![Change::Issue(self.next_batch(call))]
        } else {
            let import = *call.so_far.staging.get_or_insert_with(|| call.turn.entropy.number());
            // Some go ahead, so that the log has work while the last is on its way.
            while self.left() > 2 * BATCH_ROWS && call.reign.log.in_flight() + 1 < BULK_IN_FLIGHT_MAX {
                let batch = self.next_batch(call);
                call.reign.log.propose(call.turn.now, vec![Change::Stage { import, batch }]);
            }
            let stage = Change::Stage { import, batch: self.next_batch(call) };
            if self.left() > 0 {
                return Ok(vec![stage]);
            }
            vec![stage, Change::Activate { import }]
        };
        Ok(first.into_iter().chain(std::mem::take(&mut self.changes)).collect())
    }
}

fn await_issue(
    call: &mut Call,
    total: usize,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    call.so_far.staging = None;
    call.give_way();
    let ((mut reported, last), progress) =
        (call.state().directory.imports.progress(), Progress::new("import", total));
    let is_issued = move |call: &mut Call| {
        let (issued, _) = call.state().directory.imports.progress();
        if std::mem::replace(&mut reported, issued) != issued {
            progress.report(call, last.saturating_sub(issued) as usize * BATCH_ROWS);
        }
        issued >= last && call.try_to_go_on()
    };
    when(is_issued, then)
}
