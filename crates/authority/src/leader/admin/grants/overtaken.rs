//! Finishes a request for grants, some of whose rows a revocation, a change of members or a hold has overtaken.

use postern_admin::{Cause, ChangeKind, GrantsAdded, RowError};

use super::reopening::Reopening;
use crate::leader::admin::session::check;
use crate::state::{Edge, NewGrant, Outlook, State};

pub(crate) struct Planned {
    pub new: NewGrant,
    pub line: u64,
    /// Absent for an edge's further rows.
    pub counted_as: Option<ChangeKind>,
}

/// Counts the rows that were passed over when they were applied as skipped, and finds those that must reopen their edges.
pub(crate) fn take_out(state: &State, (added, reopening): &mut (GrantsAdded, Reopening), rows: &[Planned]) {
    let (directory, devices) = (&state.directory, state.directory.devices());
    for Planned { new, line, counted_as } in rows {
        let [from, to] = [new.sender, new.recipient].map(|end| devices.holder(end));
        let count = match (directory.edges().edge_of_names(from, to), counted_as) {
            (Edge::Granted(known) | Edge::Held(known), _)
                if directory.grants().explicit_until(known) >= new.not_after =>
            {
                if Outlook::PRESENT.reopens(directory, known, state.lead.time.early) {
                    reopening.review(from);
                }
                continue;
            }
            (_, Some(ChangeKind::Granted)) => &mut added.granted,
            (_, Some(ChangeKind::Renewed)) => &mut added.renewed,
            (_, Some(ChangeKind::Regranted)) => &mut added.regranted,
            _ => continue,
        };
        *count -= 1;
        added.skipped_count += 1;
        let [from, to] = [from, to].map(|end| &*devices[end].name);
        added.changes.retain(|it| (&*it.from, &*it.to) != (from, to));
        let message =
            || format!("a revocation or a leaving has just closed the edge from {from:?} to {to:?}");
        check::push_listed(&mut added.skipped, || RowError {
            line: *line,
            cause: Cause::Overtaken,
            message: message(),
        });
    }
}
