//! Takes a change to missions from its preview to its commit.

use postern_admin::EdgesChanged;
use postern_wire::{Hash, RequestId, pb};

use super::at_stake::{Carriers, Count};
use crate::leader::admin::held_up::lists::check_list_undoes_nothing;
use crate::leader::admin::restrict::selection::check_subject_count;
use crate::leader::admin::session::call::{Call, Outcome, Step, repeat};
use crate::leader::admin::session::scope::Scope;
use crate::state::{Change, DeviceIndex, Difference, GrantIndex, Rearrangement, Verb};

/// A few milliseconds of look-ups.
pub(crate) const EDGES_A_STEP: usize = 8_192;
/// The audit trail names every change, in as many lines of about this length as that takes.
const SUBJECT_BYTES_A_LINE: usize = 3_000;

pub(crate) struct Forecast {
    pub edges: EdgesChanged,
    /// Still under way, if it was not waited for.
    pub count: Option<Count>,
    /// Stands for the edges that close.
    pub fingerprint: Hash,
    /// How many memberships of filled missions end with no move of their own.
    pub dropped: usize,
    /// Only for a roster.
    pub ended_announcements: Announcements,
}

/// Edges that only filled missions' rules had permitted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Announcements {
    /// These say nothing of whether a roster is damaged that the number of its leavers does not.
    pub to_leavers: usize,
    pub others: usize,
}

/// Counting bundles takes a question to custodians, which a leaving that nobody previews should not wait for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Counting {
    Meanwhile,
    First,
    /// First, and with the edges of filled missions told apart.
    ForRoster,
}

impl Counting {
    pub(crate) fn of_request(dry_run: bool) -> Self {
        if dry_run { Self::First } else { Self::Meanwhile }
    }
}

/// Works out what the change would do.
pub(crate) fn forecast(
    call: &mut Call,
    change: Rearrangement,
    counting: Counting,
    then: impl FnOnce(&mut Call, Forecast) -> Outcome + Send + 'static,
) -> Outcome {
    let difference = Difference::begin(&call.state().directory, &change, call.time().early);
    let has_rules = !change.rules.is_empty() && counting != Counting::ForRoster;
    let counts_bundles = counting != Counting::Meanwhile;
    let mut work = Some((difference, Carriers::default(), change, then));
    repeat(move |call| {
        let directory = &call.state().directory;
        call.go_on();
        let is_known = |(difference, carriers, change, _): &mut (Difference, Carriers, Rearrangement, _)| {
            difference.advance(directory, change, EDGES_A_STEP)
                && carriers.advance(call.state(), &change.moves, difference, EDGES_A_STEP)
        };
        let Some((difference, mut carriers, change, then)) = work.take_if(is_known) else {
            // Rules are worked out again afterwards, so nothing need wait for them.
            if has_rules {
                call.leave_lane()
            } else {
                call.give_way()
            }
            return Ok(Step::Wait);
        };
        check_subject_count(difference.count_subjects() + change.moves.len())?;
        Scope::of(call).check_overruled(&difference.overruled)?;
        check_list_undoes_nothing(call, &change.moves, difference.reopened.iter().copied())?;
        if let Some(losses) = &mut call.so_far.losses {
            // An edge that stays open counts too if it may carry the orders of a mission that one end leaves.
            let edges = [&difference.held, &difference.ending_later, &carriers.edges, &carriers.to_dropouts];
            losses.add_rearrangement(directory, &change, edges.into_iter().flatten().copied());
            losses.add_held_edges(directory, &change, !difference.held.is_empty());
        }
        let fingerprint = difference.fingerprint(directory);
        let mut ended_announcements = Announcements::default();
        if counting == Counting::ForRoster {
            let announces = |it: &GrantIndex| directory.is_open_for_announcements(*it, call.time().early);
            for edge in difference.held.iter().copied().filter(announces) {
                match difference.ends_with_member(directory, edge) {
                    true => ended_announcements.to_leavers += 1,
                    false => ended_announcements.others += 1,
                }
            }
            carriers.edges.retain(|it| !announces(it));
        }
        let (holds_untagged, dropped) = (!carriers.edges.is_empty(), difference.dropped().count());
        carriers.edges.append(&mut carriers.to_dropouts);
        let edges = EdgesChanged {
            ended: difference.held.len(),
            ending_later: difference.ending_later.len(),
            reopened: difference.count_reopened(),
            kept: difference.kept.len(),
            left_open: carriers.edges.len(),
            holds_untagged,
            ..Default::default()
        };
        let count =
            Count::begin(call, edges.clone(), counts_bundles.then_some(difference.held), carriers.edges);
        if !counts_bundles {
            return then(
                call,
                Forecast { edges, count: Some(count), fingerprint, dropped, ended_announcements },
            );
        }
        count.finish(call, move |call, edges| {
            then(call, Forecast { edges, count: None, fingerprint, dropped, ended_announcements })
        })
    })
}

/// Counts the devices' edges that only explicit grants keep open. A forecast knows neither a grant that is ahead of it in
/// the log, nor what an earlier attempt has kept.
pub(crate) fn count_kept(
    call: &mut Call,
    reviewed: Vec<DeviceIndex>,
    then: impl FnOnce(&mut Call, usize) -> Outcome + Send + 'static,
) -> Outcome {
    let change = Rearrangement { reviewed, ..Default::default() };
    let mut work = Some((Difference::begin(&call.state().directory, &change, call.time().early), then));
    repeat(move |call| {
        call.go_on();
        let counted = work.take_if(|(it, _)| it.advance(&call.state().directory, &change, EDGES_A_STEP));
        counted.map_or(Ok(Step::Wait), |(difference, then)| then(call, difference.kept.len()))
    })
}

/// The change as one entry, with `deeds` in the audit trail and further measures in its revocation.
pub(crate) fn changes(
    call: &mut Call,
    change: Rearrangement,
    measures: Vec<pb::Measure>,
    (action, deeds, reason): (Verb, Vec<String>, &str),
) -> Vec<Change> {
    // A repeat needs no id to be known by: it finds nothing left to do.
    let request = RequestId(call.turn.entropy.bytes());
    let mut lines: Vec<String> = Vec::new();
    for deed in deeds {
        match lines.last_mut().filter(|line| line.len() < SUBJECT_BYTES_A_LINE) {
            Some(line) => *line += &format!(", {deed}"),
            None => lines.push(deed),
        }
    }
    let mut changes = Vec::new();
    if !lines.is_empty() {
        changes.push(with_order(call, change, request, measures, reason));
        changes.extend(lines.into_iter().map(|line| call.audit_of_revocation(request, action, line, reason)));
    }
    changes
}

/// The change, in one revocation with `measures`.
pub(crate) fn with_order(
    call: &Call,
    change: Rearrangement,
    request: RequestId,
    measures: Vec<pb::Measure>,
    reason: &str,
) -> Change {
    Change::rearrange(change, call.bare_order(request, measures, reason), call.time().early)
}
