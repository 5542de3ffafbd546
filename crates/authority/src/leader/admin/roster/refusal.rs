//! What a roster that is refused still does, and how the next good one settles that.
//!
//! One bad cell must not keep that night's leavers reading. So the phones of those who have surely left are suspended.
//! From then on they count as leavers: a later row brings one back only if it would bring a leaver back.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::limits::{LISTED_MAX, REASON_BYTES_MAX};
use postern_admin::{RefusedRoster, Response, Restricted, RowError};
use postern_wire::{RequestId, pb};

use super::leaver_notes::LeaverNotes;
use super::unusual::usual_leavers;
use crate::leader::admin::restrict::{self, revocations};
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::leader::admin::session::scope::Scope;
use crate::proto::Proto;
use crate::state::{Change, DeviceIndex, Doubt, State, Verb};

const HOLDING: &str = "a roster that was refused says that they have left";
const SETTLING: &str = "a roster has gone in since the one that was refused";

/// Whom a refusal names for [`hold`]. The `parked` may have left too, and would else keep their old missions' mail. But
/// a new team must not make the `sure` leavers look so many that nobody is held.
pub(super) fn to_hold(
    call: &Call,
    (sure, parked): (Vec<DeviceIndex>, Vec<DeviceIndex>),
    leavers_max: Option<usize>,
) -> Vec<DeviceIndex> {
    let (state, scope) = (call.state(), Scope::of(call));
    let all = Vec::from_iter(sure.iter().chain(&parked).copied().filter(|it| is_in(state, &scope, *it)));
    let new = all.iter().filter(|it| state.hold_on(**it, Doubt::HasLeft).is_none()).count();
    match is_too_many((new, all.len()), population(state, &scope, &[]), leavers_max) {
        true => sure,
        false => [sure, parked].concat(),
    }
}

fn is_in(state: &State, scope: &Scope, device: DeviceIndex) -> bool {
    scope.shares(device)
        && !state.directory.devices()[device].restriction.is_revoked()
        && !state.directory.leavings().is_in_no_mission(device)
}

/// Those who could leave. A server counts only if it is among the `leavers`, which are sorted.
fn population(state: &State, scope: &Scope, leavers: &[DeviceIndex]) -> usize {
    let counts = |it: &DeviceIndex| leavers.binary_search(it).is_ok() || !state.is_server(*it);
    state.directory.devices().name_holders().filter(|it| is_in(state, scope, *it)).filter(counts).count()
}

/// `all` includes those who are held already.
fn is_too_many((new, all): (usize, usize), population: usize, leavers_max: Option<usize>) -> bool {
    new > 0 && (new > leavers_max.unwrap_or(usual_leavers(population)) || all == population)
}

pub(super) fn hold(
    call: &mut Call,
    said_to_have_left: BTreeSet<DeviceIndex>,
    notes: LeaverNotes,
    refused: RefusedRoster,
) -> Outcome {
    let (state, scope, devices) = (call.state(), Scope::of(call), call.state().directory.devices());
    let (mut leavers, shared): (Vec<_>, Vec<_>) = said_to_have_left
        .into_iter()
        .filter(|it| is_in(state, &scope, *it))
        .partition(|it| scope.may_suspend(*it));
    let mut new =
        Vec::from_iter(leavers.iter().copied().filter(|it| state.hold_on(*it, Doubt::HasLeft).is_none()));
    let mut not_undone = Vec::from_iter(shared.iter().take(LISTED_MAX).map(|it| {
        format!("{} is in other missions too, so `postern mission leave` must take it out", devices[*it].name)
    }));
    let population = population(state, &scope, &leavers);
    if is_too_many((new.len(), leavers.len()), population, refused.leavers_max) {
        not_undone.push(format!(
            "the file says that {} of {population} have left, and so many suggest that it is damaged",
            check::count(new.len(), "device")
        ));
        leavers.retain(|it| state.hold_on(*it, Doubt::HasLeft).is_some());
        new.clear();
    }
    if let Some(losses) = &mut call.so_far.losses {
        losses.devices.extend(new.iter().map(|it| devices[*it].id.0));
        return done(Response::Done);
    }
    let mut changes = Vec::from_iter(fault(call, &refused.refusal, true));
    changes.extend(order(call, &new, state.holding(&new, Doubt::HasLeft), (Verb::Suspend, HOLDING)));
    let notes = if new.is_empty() { LeaverNotes::default() } else { notes };
    // The notes go first, or a crash could leave a hold that a file without statuses lifts.
    notes.log(call, move |call| {
        call.log(changes, move |call| {
            let last = leavers.iter().filter_map(|it| call.state().hold_on(*it, Doubt::HasLeft)).max();
            let revocation = last.map(|it| revocations::describe(call, it)).transpose()?;
            done(Response::Restricted(Restricted { revocation, not_undone, ..named(call.state(), &leavers) }))
        })
    })
}

/// What a roster that goes in does about earlier ones.
pub(super) struct Settlement {
    /// The last revocation when its rows were read. It says nothing about later holds.
    pub read_after: u64,
    /// The held phones that it lists.
    pub staying: BTreeSet<DeviceIndex>,
    pub kept_out: Vec<RowError>,
    pub next_within: Option<Duration>,
}

impl Settlement {
    /// Call it once the leavers have left. `then` gets the revocation to wait for.
    pub(super) fn log(
        self,
        call: &mut Call,
        then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
    ) -> Outcome {
        let (state, scope) = (call.state(), Scope::of(call));
        let mut settled = state.held_for(Doubt::HasLeft);
        settled.retain(|it| {
            (self.staying.contains(it) || state.directory.leavings().is_in_no_mission(*it))
                && state.hold_on(*it, Doubt::HasLeft) <= Some(self.read_after)
                && scope.may_invite(*it)
        });
        let first = self.kept_out.first().map(|it| format!("line {}: {}", it.line, it.message));
        let mut changes = replace_faults(call, &first.unwrap_or_default());
        let syncs =
            state.syncs_with(state.operators.missions(call.operator), call.issue().at, self.next_within);
        changes.extend(syncs.map(|it| Change::NoteSyncs(Proto(it))));
        // A late repeat under its key is no new roster, and says nothing about one that was refused since.
        changes.retain(|_| !call.is_answered());
        changes.extend(order(
            call,
            &settled,
            state.settling(&settled, Doubt::HasLeft),
            (Verb::Resume, SETTLING),
        ));
        if changes.is_empty() {
            return then(call, None);
        }
        call.log(changes, move |call| {
            let latest = call.state().revocations.latest();
            then(call, (!settled.is_empty()).then_some(latest))
        })
    }
}

/// For a roster that no other is to follow, as when the wrong file was given on a network that has no rosters.
pub(crate) fn dismiss(call: &mut Call) -> Outcome {
    let (state, scope, mut changes) = (call.state(), Scope::of(call), replace_faults(call, ""));
    let own = state.syncs_of(state.operators.missions(call.operator));
    let expected = state.syncs().filter(|it| !scope.is_limited() || own == Some(*it));
    changes.extend(expected.map(|it| {
        Change::NoteSyncs(Proto(pb::SyncsDossier { missions: it.missions.clone(), ..Default::default() }))
    }));
    changes.extend((!changes.is_empty()).then(|| call.audit(Verb::DismissRoster, "the last roster".into())));
    let finish = |call: &mut Call| call.confirm(|_| done(Response::Done));
    if changes.is_empty() { finish(call) } else { call.log(changes, finish) }
}

/// A key without limits speaks for the rosters of every other.
fn replace_faults(call: &Call, kept_out: &str) -> Vec<Change> {
    let is_limited = Scope::of(call).is_limited();
    let others = call.state().roster_faults().filter(|it| !is_limited && !it.missions.is_empty()).map(|it| {
        let mended = pb::RosterFaultDossier { missions: it.missions.clone(), ..Default::default() };
        Change::NoteRosterFault(Proto(mended))
    });
    fault(call, kept_out, false).into_iter().chain(others).collect()
}

/// Notes what is wrong with the caller's roster, or that nothing is, unless that is noted already.
fn fault(call: &Call, fault: &str, is_refused: bool) -> Option<Change> {
    let (missions, fault) = (
        call.state().operators.missions(call.operator),
        &fault[..fault.floor_char_boundary(REASON_BYTES_MAX)],
    );
    let noted = call.state().roster_fault(missions);
    let since = noted.map_or(call.issue().at.0, |it| it.since);
    let new = pb::RosterFaultDossier { missions: missions.to_vec(), fault: fault.into(), is_refused, since };
    let is_news = noted.map_or(!fault.is_empty(), |it| (&*it.fault, it.is_refused) != (fault, is_refused));
    is_news.then_some(Change::NoteRosterFault(Proto(new)))
}

fn order(
    call: &mut Call,
    devices: &[DeviceIndex],
    measure: pb::Measure,
    (action, reason): (Verb, &str),
) -> Vec<Change> {
    if devices.is_empty() {
        return Vec::new();
    }
    // A repeat needs no id to be known by: it finds nothing left to do.
    let request = RequestId(call.turn.entropy.bytes());
    call.order(
        request,
        vec![measure],
        action,
        restrict::subject(&named(call.state(), devices)),
        reason.into(),
    )
}

pub(super) fn named(state: &State, devices: &[DeviceIndex]) -> Restricted {
    let names = devices.iter().take(LISTED_MAX).map(|it| state.directory.devices()[*it].name.to_string());
    Restricted { devices: devices.len(), device_names: names.collect(), ..Default::default() }
}
