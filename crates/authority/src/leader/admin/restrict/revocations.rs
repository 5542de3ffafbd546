//! Where a revocation stands.

use std::collections::BTreeSet;

use std::time::Duration;

use postern_admin::limits::WAIT_MAX;
use postern_admin::*;
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, RequestId, Time, pb};

use super::names::{NAMES_IN_A_ROW, is_found, names};
use crate::leader::admin::audit::finder::{self, Finder};
use crate::leader::admin::audit::search::Search;
use crate::leader::admin::session::call::{Call, Outcome, done, when};
use crate::leader::admin::session::check;
use crate::leader::farewells;
use crate::leader::tending::{REVIEW_REASON, REVIEWER};
use crate::state::{ROSTER, RULE, Revocation, State, UNKNOWN_OPERATOR, Verb, subjects};

const NAMES_OF_ONE: usize = 100;
/// A longer measure is counted as it is, since a status is asked for again and again while it commits.
const LOOK_UPS_MAX: usize = 16_384;
/// Each look goes through all of a revocation's phones.
const CARDS_LOOK_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) fn find(state: &State, number: u64) -> Result<&Revocation, Error> {
    let missing = || Error::new(ErrorKind::NotFound, format!("there is no revocation {number}"));
    state.revocations.get(number).ok_or_else(missing)
}

/// A verb and a noun.
fn deed(measure: &pb::Measure) -> (&'static str, &'static str) {
    match measure.kind() {
        MeasureKind::RevokeDevice => ("revoke", "device"),
        MeasureKind::RevokeGrant if measure.is_without_cause => ("end", "edge"),
        MeasureKind::RevokeGrant => ("revoke", "edge"),
        MeasureKind::SuspendDevice if measure.lifts_cause => ("keep", "suspended device"),
        MeasureKind::SuspendGrant if measure.lifts_cause => ("keep", "suspended edge"),
        MeasureKind::SuspendDevice => ("suspend", "device"),
        MeasureKind::SuspendGrant => ("suspend", "edge"),
        MeasureKind::ResumeDevice => ("resume", "device"),
        MeasureKind::ResumeGrant => ("resume", "edge"),
        MeasureKind::WithdrawQuarantineRelease | MeasureKind::WithdrawHeldRelease => {
            ("take back the release of", "edge")
        }
        MeasureKind::ReleaseUntagged if measure.is_withdrawal => ("take back the release of", "edge"),
        MeasureKind::ReleaseQuarantine => ("release", "quarantined edge"),
        MeasureKind::DiscardQuarantine => ("discard", "quarantined edge"),
        MeasureKind::LeaveMission if measure.leaving() == pb::LeavingKind::OfActs => ("suspend", "command"),
        MeasureKind::ReturnToMission if measure.leaving() == pb::LeavingKind::OfActs => ("resume", "command"),
        MeasureKind::LeaveMission if measure.mission == ROSTER.0[..] => ("unlist", "device"),
        MeasureKind::ReturnToMission if measure.mission == ROSTER.0[..] => ("relist", "device"),
        MeasureKind::LeaveMission if measure.subjects == RULE.0[..] => ("suspend", "rule"),
        MeasureKind::ReturnToMission if measure.subjects == RULE.0[..] => ("resume", "rule"),
        MeasureKind::LeaveMission if measure.is_suspension => ("suspend", "membership"),
        MeasureKind::LeaveMission => ("end", "membership"),
        MeasureKind::ReturnToMission => ("restore", "membership"),
        MeasureKind::HoldGrant => ("hold", "edge"),
        MeasureKind::ReopenGrant => ("reopen", "edge"),
        MeasureKind::LimitGrant if measure.is_withdrawal => ("shorten", "explicit grant"),
        MeasureKind::LimitGrant => ("set the end of", "edge"),
        MeasureKind::ReleaseUntagged => ("release untagged mail on", "edge"),
        MeasureKind::ReleaseHeld => ("release", "held edge"),
        MeasureKind::RevokeRelay => ("revoke", "relay"),
        MeasureKind::RevokeOperator => ("revoke", "operator"),
        MeasureKind::Unspecified => ("do something unknown to", "subject"),
    }
}

/// Whether it takes from some device what may have been handed to it already.
fn is_reported(measure: &pb::Measure) -> bool {
    matches!(
        measure.kind(),
        MeasureKind::RevokeDevice
            | MeasureKind::RevokeGrant
            | MeasureKind::HoldGrant
            | MeasureKind::LeaveMission
    )
}

/// An edge has a grant for each pair of phones that its names have had, and a name leaves with all its phones.
/// Each counts once, as in a preview.
fn count_distinct(state: &State, measure: &pb::Measure, subjects: impl Iterator<Item = [u8; 16]>) -> usize {
    let (directory, is_of_names) = (&state.directory, !measure.mission.is_empty());
    let key = |id| match directory.grants().by_id(GrantId(id)).map(|grant| &directory.grants()[grant]) {
        Some(grant) => Ok(directory.edges().edge_key(grant.sender, grant.recipient)),
        None => {
            let phone = directory.devices().by_id(DeviceId(id)).filter(|_| is_of_names);
            phone.map(|phone| directory.edges().edge_key(phone, phone)).ok_or(id)
        }
    };
    BTreeSet::from_iter(subjects.map(key)).len()
}

/// Leavings come as one measure for each mission, and are added up. An edge that is both suspended and held counts once.
fn summary(state: &State, measures: &[pb::Measure]) -> String {
    let mut sums: Vec<(_, usize)> = Vec::new();
    for measure in measures {
        let is_hold = measure.kind() == MeasureKind::HoldGrant;
        let suspended = measures.iter().filter(|it| is_hold && it.kind() == MeasureKind::SuspendGrant);
        let suspended = BTreeSet::from_iter(suspended.flat_map(subjects));
        let own = subjects(measure).filter(|it| !suspended.contains(it));
        let (deed, count) = match deed(measure) {
            (verb, "edge") if subjects(measure).len() > LOOK_UPS_MAX => ((verb, "grant"), own.count()),
            deed if subjects(measure).len() > LOOK_UPS_MAX => (deed, own.count()),
            deed => (deed, count_distinct(state, measure, own)),
        };
        match sums.iter_mut().find(|(other, _)| *other == deed) {
            Some((_, sum)) => *sum += count,
            None => sums.push((deed, count)),
        }
    }
    let describe = |((verb, noun), sum)| format!("{verb} {}", check::count(sum, noun));
    sums.into_iter().map(describe).collect::<Vec<_>>().join(", ")
}

pub(crate) fn describe(call: &Call, number: u64) -> Result<RevocationStatus, Error> {
    describe_found(call, number, &Finder::default(), NAMES_OF_ONE)
}

/// *Committed* comes from the log alone. The rest is this leader's view.
fn describe_found(
    call: &Call,
    number: u64,
    finder: &Finder,
    names_max: usize,
) -> Result<RevocationStatus, Error> {
    let (state, holders, now) = (call.state(), &call.reign.relays().holders, call.turn.now);
    let revocation = find(state, number)?;
    let measures = revocation.measures();
    let is_review = revocation.issue.by == UNKNOWN_OPERATOR && revocation.reason == REVIEW_REASON;
    let author = if is_review { REVIEWER } else { state.operators.name(revocation.issue.by) };
    let mut status = RevocationStatus {
        number,
        request: revocation.request,
        state: CommitState::Committed,
        summary: summary(state, &measures),
        has_report: measures.iter().any(is_reported),
        names: names(state, &measures, finder, names_max),
        issued_by: author.to_owned(),
        issued_at: revocation.issue.at,
        reason: revocation.reason.clone(),
        committed_at: commit_to_tell(call, number),
        confirmed: Vec::new(),
        waiting_for: Vec::new(),
        takeover_wait_ms: 0,
        witnesses_missing: 0,
        awaits_restore: state.restore.is_closed && revocation.committed_at.is_none(),
        awaits_repeat: state.operations.close_everything() && revocation.committed_at.is_none(),
    };
    if status.committed_at.is_none() {
        status.state = CommitState::Pending;
    }
    if status.state == CommitState::Pending && !status.awaits_restore && !status.awaits_repeat {
        status.takeover_wait_ms = (holders.takeover_ends - now).as_millis() as u64;
        status.witnesses_missing =
            state.roster.short_of_majority(|relay| holders.witnessed(relay).revocation >= number);
        for (id, until) in holders.blocking(number, now) {
            let Some(relay) = state.roster.relays.get(&id) else { continue };
            if let Some(until) = until {
                let remaining_ms = (until - now).as_millis() as u64;
                status.waiting_for.push(Awaited {
                    relay: relay.name.clone(),
                    zone: relay.zone.clone(),
                    remaining_ms,
                });
            } else if holders.confirmed(id) >= number {
                status.confirmed.push(relay.name.clone());
            }
        }
        status.waiting_for.sort_by(|a, b| a.relay.cmp(&b.relay));
        status.confirmed.sort();
    }
    Ok(status)
}

fn commit_to_tell(call: &Call, number: u64) -> Option<Time> {
    let now = (call.turn.now, call.time().late);
    farewells::commit_to_tell(call.state(), &call.reign.relays().feeds, number, now)
}

/// For a request that has been through the log.
pub(crate) fn describe_request(call: &Call, request: RequestId) -> Result<RevocationStatus, Error> {
    describe(call, call.state().revocations.number_of(request).unwrap_or(0))
}

/// Logs a revocation that its operator gave no request id, and answers with where it stands.
pub(crate) fn issue(
    call: &mut Call,
    measure: pb::Measure,
    action: Verb,
    name: &str,
    reason: String,
) -> Outcome {
    let request = RequestId(call.turn.entropy.bytes());
    let changes = call.order(request, vec![measure], action, name.to_owned(), reason);
    call.log(changes, move |call| done(Response::Revocation(describe_request(call, request)?)))
}

pub(crate) fn await_commit(call: &mut Call, number: u64, wait_ms: u64) -> Outcome {
    find(call.state(), number)?;
    // *Committed* comes from the log, and *pending* promises nothing.
    call.so_far.is_proven = true;
    let deadline = call.turn.now + Duration::from_millis(wait_ms).min(WAIT_MAX);
    let mut look_at = call.turn.now;
    when(
        move |call| {
            if call.state().revocations.committed() >= number && call.has_reached(look_at) {
                if commit_to_tell(call, number).is_some() {
                    return true;
                }
                look_at = call.turn.now + CARDS_LOOK_INTERVAL;
                call.turn.wake_at(look_at);
            }
            call.has_reached(deadline)
        },
        move |call| {
            if commit_to_tell(call, number).is_some() {
                call.reign.unreported_replacements.remove(&number);
                call.note_commit_heard(number);
            }
            done(Response::Revocation(describe(call, number)?))
        },
    )
}

pub(crate) fn list(call: &mut Call, query: &SearchQuery) -> Outcome {
    let (search, paging) = (Search::new(query.search.as_deref())?, query.paging);
    let is_wanted = |state: &State, finder: &Finder, number: &u64| {
        state.revocations.get(*number).is_some_and(|revocation| {
            let measures = revocation.measures();
            let own =
                [state.operators.name(revocation.issue.by), &revocation.reason, &summary(state, &measures)];
            is_found(state, finder, &measures, own, std::iter::empty())
        })
    };
    let numbers = (1..=call.state().revocations.latest()).rev().collect();
    finder::find(call, search, numbers, is_wanted, move |call, finder, found| {
        let Page { items, total, next } =
            paging.page(found.into_iter(), |number| describe_found(call, number, finder, NAMES_IN_A_ROW));
        done(Response::Revocations(Page { items: items.into_iter().flatten().collect(), total, next }))
    })
}
