//! The audit trail.

use postern_admin::{AuditEntry, AuditQuery, NodeRequest, Response};

use super::desk::{Desk, Outcome, done};
use super::names::{is_found, names};
use super::revocations::NAMES_IN_A_ROW;
use super::search::Search;
use crate::state::State;

pub(super) fn list(state: &State, query: &AuditQuery) -> Outcome {
    let search = Search::new(query.search.as_deref())?;
    let measures = |entry: &AuditEntry| {
        entry
            .revocation
            .and_then(|number| state.revocations.get(number))
            .map_or_else(Vec::new, |it| it.measures())
    };
    let matches = state.audit.iter().rev().filter(|entry| {
        query.operator.as_ref().is_none_or(|operator| entry.operator == *operator)
            && query.since.is_none_or(|since| entry.at >= since)
            && (search.is_empty()
                || is_found(
                    state,
                    &measures(entry),
                    [&*entry.operator, &entry.action, &entry.subject, &entry.reason],
                    &search,
                ))
    });
    let describe = |entry: &AuditEntry| {
        let (mut entry, names) = (entry.clone(), names(state, &measures(entry), &search, NAMES_IN_A_ROW));
        if names.count > 1 {
            entry.subject += &format!(": {names}");
        }
        entry
    };
    done(Response::Audit(query.paging.page(matches, describe)))
}

pub(super) fn note_node_request(desk: &mut Desk, request: &NodeRequest) {
    let audit = match request {
        NodeRequest::List => return,
        NodeRequest::Replace { zone, address, .. } => {
            desk.audit("authority replace", format!("{zone:.128} at {address:.260}"))
        }
        NodeRequest::Backup => desk.audit("authority backup", String::new()),
    };
    desk.reign.log.propose(desk.turn.now, vec![audit]);
}
