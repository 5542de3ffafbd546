//! Giving names new phones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use postern_admin::{DeviceDetail, DeviceReplaced, DevicesAdded, Error, Reply, Response, SlowReplacement};
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, Hash, RequestId, pb};

use super::listing;
use crate::leader::admin::devices::{hand_out_invites, invite, invite_expiry};
use crate::leader::admin::missions::rules;
use crate::leader::admin::restrict::selection::check_as_shown;
use crate::leader::admin::session::call::{Call, Outcome, done, when};
use crate::leader::admin::session::check::{self, Faults};
use crate::leader::admin::session::remainders::{Concern, await_remainders};
use crate::leader::signatures::REOPENING_GAP;
use crate::state::{Change, DeviceIndex, Issue, State, Verb, measure, subjects};

/// Each takes its grants along, and one entry must not hold a checkpoint up.
const DEVICES_AN_ENTRY: usize = 100;
/// A relay stamps a bundle by its own late bound, which can be ahead of the leader's.
const RELAY_CLOCK_LEAD: Duration = Duration::from_secs(10);
/// For so long after a slow replacement's commit, another may be its repeat, and for so long it surely is.
const REPEATS_WITHIN: Duration = Duration::from_secs(24 * 3600);
const UNFINISHED_WITHIN: Duration = Duration::from_secs(600);
const ID_DOMAIN: &[u8] = b"postern/1/replacement";

pub(crate) fn preview(call: &mut Call, name: &str, is_broken: bool) -> Outcome {
    let old = check::device(call.state(), name)?;
    is_broken.then(|| release_all(call, old)).transpose()?;
    let slow_replacement = slow_replacement(call, old);
    done(Response::Device(DeviceDetail { slow_replacement, ..listing::detail(call, old) }))
}

/// Derived from the request, so that a repeat finds the phone that the first attempt made.
fn new_phone(request: RequestId) -> DeviceId {
    DeviceId(Hash::of(&[ID_DOMAIN, &request.0]).first_half())
}

fn successor(request: RequestId, old: DeviceId) -> DeviceId {
    DeviceId(Hash::of(&[ID_DOMAIN, &request.0, &old.0]).first_half())
}

/// A command that is run again has a new request id, and would revoke the phone that it has just invited.
fn slow_replacement(call: &Call, phone: DeviceIndex) -> Option<SlowReplacement> {
    let (state, now) = (call.state(), call.time().early);
    let device = &state.directory.devices()[phone];
    if device.line == phone || device.restriction.is_revoked() || state.is_suspended_outright(phone) {
        return None;
    }
    let latest =
        (1..=state.revocations.latest()).rev().filter_map(|it| Some((it, state.revocations.get(it)?)));
    let mut recent = latest
        .take_while(|(_, it)| state.first_commit(it.request).is_none_or(|at| now - at <= REPEATS_WITHIN));
    let (number, revocation) = recent.find(|(_, it)| new_phone(it.request) == device.id)?;
    let committed_at = state.first_commit(revocation.request);
    // No answer comes sooner, so none can have said *pending* of a quicker commit.
    let is_slow = committed_at.is_none_or(|at| at - revocation.issue.at >= REOPENING_GAP);
    // Whether an earlier leader got to answer shows only once the invite is used.
    let is_own = revocation.issue.by == call.operator;
    let may_be_unheard = is_own && number <= call.reign.revocations_inherited && device.keys.is_none();
    let is_unreported =
        |at| call.reign.unreported_replacements.contains(&number) && now - at <= UNFINISHED_WITHIN;
    let is_unheard = is_own && committed_at.is_none_or(is_unreported);
    // After a quick commit the command may have timed out before its answer, or have printed the invite and died.
    let is_unfinished = is_slow && is_unheard;
    (is_slow || is_unheard || may_be_unheard).then_some(SlowReplacement {
        revocation: number,
        request: revocation.request,
        is_unfinished,
        delivers_sent: revocation.measures().iter().any(|it| it.kind() == MeasureKind::ReleaseQuarantine),
    })
}

pub(crate) fn one(
    call: &mut Call,
    request: RequestId,
    name: String,
    reason: String,
    shown: Option<DeviceId>,
    is_broken: bool,
) -> Outcome {
    check::reason(&reason)?;
    check::request_id(request)?;
    let state = call.state();
    // A repeat may name the phone by an id that the first attempt has retired.
    let retired = state
        .revocations
        .number_of(request)
        .and_then(|_| state.directory.devices().by_id(name.parse().ok()?));
    let old = retired.map_or_else(|| check::device(state, &name), Ok)?;
    let new = new_phone(request);
    let (mut changes, mut releases) = (Vec::new(), false);
    let present = state.directory.devices()[old].id;
    if state.revocations.number_of(request).is_none() {
        check_as_shown(shown, present)?;
        let mut measures = vec![measure(MeasureKind::RevokeDevice, [present.0].into_iter())];
        measures.extend(is_broken.then(|| release_all(call, old)).transpose()?);
        releases = measures.get(1).is_some_and(|release| !release.subjects.is_empty());
        let subject = if is_broken { format!("{name}, whose phone is broken") } else { name };
        changes = call.order(request, measures, Verb::DeviceReplace, subject, reason);
    } else if has_lost_new_phone(state, request, old) {
        changes.push(call.audit_of_revocation(request, Verb::DeviceReplace, name, &reason));
    }
    if !changes.is_empty() {
        changes.push(Change::Replace {
            old,
            new,
            issue: call.issue(),
            invite_expiry: invite_expiry(call, None)?,
        });
    }
    call.log(changes, move |call| {
        let state = call.state();
        let (Some(index), Some(revocation)) =
            (state.directory.devices().by_id(new), state.revocations.number_of(request))
        else {
            return Err(check::refused("another request has just replaced this device"));
        };
        let devices = state.directory.devices();
        if devices[index].line != devices[old].line {
            return Err(check::bad_input("that id belongs to the replacement of another device"));
        }
        let invite = invite(call, &devices[index])
            .ok_or_else(|| check::refused("another operator has invited its new phone since"))?;
        call.reign.unreported_replacements.insert(revocation);
        await_remainders(call, Verb::DeviceReplace.words(), Concern::of(state, [index]), move |call, _| {
            let (state, devices) = (call.state(), call.state().directory.devices());
            let grants = state
                .directory
                .edges()
                .grants_of(index)
                .filter(|it| !state.directory.grants()[*it].is_dormant())
                .count();
            let suspended = state.directory.edges().held_edges_of(index);
            // The old phone is being shut out already. A send that follows the answer must reach the new one.
            let open = call.turn.now + call.wait_for_senders(revocation);
            let was_cut_off =
                releases && state.revocations.get(revocation).is_some_and(|it| it.measures().len() == 1);
            let is_outdated = (shown, retired) == (None, None)
                && (devices[index].keys.is_some() || devices[index].restriction.is_revoked());
            let answer = Response::DeviceReplaced(DeviceReplaced {
                invite,
                revocation,
                grants,
                suspended,
                was_cut_off,
                is_outdated,
            });
            call.spread([state.directory.devices()[index].partition], grants, move |call| {
                rules::await_grants(call, vec![index], move |_| {
                    when(move |call| call.has_reached(open), |_| done(answer))
                })
            })
        })
    })
}

/// Whether a restore has brought back the request's revocation of the phone, and not the card of its successor.
fn has_lost_new_phone(state: &State, request: RequestId, old: DeviceIndex) -> bool {
    let (devices, revocations) = (state.directory.devices(), &state.revocations);
    let recovered = revocations.number_of(request).filter(|it| revocations.is_recovered(*it));
    let measures = recovered.and_then(|it| revocations.get(it)).map(|it| it.measures()).unwrap_or_default();
    let revoked = measures.iter().filter(|it| it.kind() == MeasureKind::RevokeDevice);
    devices[old].holds_name
        && devices.by_id(new_phone(request)).is_none()
        && revoked.flat_map(subjects).any(|it| it == devices[old].id.0)
}

/// Keeps what a broken phone has sent out of quarantine.
fn release_all(call: &Call, phone: DeviceIndex) -> Result<pb::Measure, Error> {
    let (directory, device) = (&call.state().directory, &call.state().directory.devices()[phone]);
    if device.restriction.is_revoked() || call.state().is_suspended_in_doubt(phone) {
        return Err(check::refused(format!(
            "device {:?} was cut off already, so what it has sent is in doubt; replace it without --broken, \
             and use `postern quarantine release` for what you trust",
            device.name
        )));
    }
    let grants = directory.edges().grants_from_name(phone).map(|grant| &directory.grants()[grant]);
    let sent = grants.filter(|grant| grant.sender == phone && !directory.edges().is_dead(grant));
    let before = (call.time().late + RELAY_CLOCK_LEAD).0;
    Ok(pb::Measure { before, ..measure(MeasureKind::ReleaseQuarantine, sent.map(|grant| grant.id.0)) })
}

/// It revokes nothing, so a repeat leaves the new phones alone.
pub(crate) fn revoked(call: &mut Call, request: RequestId, names: &[String], reason: &str) -> Outcome {
    check::reason(reason)?;
    check::request_id(request)?;
    let (state, mut listed, mut unknown) = (call.state(), BTreeSet::new(), Faults::default());
    for name in names {
        check::device(state, name)
            .map_or_else(|error| unknown.add(0, error), |index| _ = listed.insert(index));
    }
    unknown.into_result()?;
    let devices = state.directory.devices();
    let names = listed.iter().map(|index| devices[*index].name.clone()).collect();
    let left: Vec<_> =
        listed.iter().copied().filter(|index| devices[*index].restriction.is_revoked()).collect();
    let mut earlier = left.iter().flat_map(|index| devices.phones_of_name(*index)).map(|it| &devices[it]);
    if let Some(old) = earlier.find(|old| devices.by_id(successor(request, old.id)).is_some()) {
        return Err(check::refused(format!(
            "nothing was changed: this request has given {:?} a new phone before, which has been revoked since",
            old.name
        )));
    }
    drop(earlier);
    let mut added =
        DevicesAdded { added: left.len(), unchanged: listed.len() - left.len(), ..Default::default() };
    // It is not done while a name's earlier phone can still collect.
    let phones = listed.iter().flat_map(|index| devices.phones_of_name(*index));
    let last = phones.map(|phone| devices[phone].restriction.revoked).max();
    added.members.revocation = last.filter(|number| *number > state.revocations.committed());
    let Some(last_revocation) = left.iter().map(|index| devices[*index].restriction.revoked).max() else {
        let concern = Concern::of(state, listed);
        return await_remainders(call, Verb::DeviceReplace.words(), concern, |call, _| {
            hand_out_invites(call, names, added)
        });
    };
    let audit = call.line(Verb::DeviceReplace, check::count(left.len(), "device")).because(reason).into();
    Batch { request, issue: call.issue(), left, last_revocation, names, added }.go_on(call, vec![audit])
}

/// Once the new phones have their grants.
fn hand_out(call: &mut Call, names: Vec<Arc<str>>, added: DevicesAdded) -> Outcome {
    let phones =
        Vec::from_iter(names.iter().filter_map(|name| call.state().directory.devices().by_name(name)));
    await_remainders(
        call,
        Verb::DeviceReplace.words(),
        Concern::of(call.state(), phones.clone()),
        |call, _| rules::await_grants(call, phones, |call| hand_out_invites(call, names, added)),
    )
}

struct Batch {
    request: RequestId,
    /// As in its audit entry.
    issue: Issue,
    left: Vec<DeviceIndex>,
    last_revocation: u64,
    names: Vec<Arc<str>>,
    added: DevicesAdded,
}

impl Batch {
    fn go_on(mut self, call: &mut Call, mut changes: Vec<Change>) -> Outcome {
        let total = self.added.added;
        if self.left.is_empty() {
            let open = call.turn.now + call.wait_for_senders(self.last_revocation);
            return when(move |call| call.has_reached(open), |call| hand_out(call, self.names, self.added));
        }
        call.send(&Reply::Progress { done: (total - self.left.len()) as u64, total: total as u64 });
        let (issue, invite_expiry) = (self.issue, invite_expiry(call, None)?);
        for old in self.left.split_off(self.left.len().saturating_sub(DEVICES_AN_ENTRY)) {
            let new = successor(self.request, call.state().directory.devices()[old].id);
            changes.push(Change::Replace { old, new, issue, invite_expiry });
        }
        call.log(changes, |call| self.go_on(call, Vec::new()))
    }
}
