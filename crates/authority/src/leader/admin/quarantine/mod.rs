//! Releasing what revoked devices had sent, and the last reports of those that have left.

pub(super) mod discard;
pub(super) mod untagged;

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{Cause, Error, ReleaseQuarantine, Response, Restricted};
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::limits::RECEIPT_VALIDITY_MAX;
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, Hash, RequestId, Time, pb};

use super::missions::rules;
use super::restrict::revocations;
use super::restrict::selection::{Selected, check_as_shown, check_subject_count};
use super::restrict::{answer, effective_request, subject};
use super::session::call::{Call, Outcome, done, when};
use super::session::check::{self, Faults};
use super::session::custodians::{
    Mail, Question, await_answers, earlier_on, partition_of, total, waiting_on,
};
use crate::state::{
    Change, DeviceIndex, GivenTime, GrantIndex, Outlook, State, Verb, measure, relay_id, subjects,
};

/// A grant that lasts longer gets its renewal in good time.
const LAPSE_MARGIN: Duration = Duration::from_secs(60);
const LAPSED: &str = "its grant has lapsed, until `postern grant renew --expiring`";

/// The edges on which a revoked sender's bundles may wait for a recipient that could have them.
pub(super) fn is_quarantined(state: &State, grant: GrantIndex) -> bool {
    let [_, sender, recipient] = state.directory.edges().restrictions(&state.directory.grants()[grant]);
    let is_discarded = state.revocations.is_discarded(state.directory.grants()[grant].id);
    let is_closed = state.directory.edges().is_closed(&state.directory.grants()[grant]);
    let is_dormant = state.directory.grants()[grant].is_dormant();
    sender.is_revoked() && !is_closed && !is_dormant && !recipient.is_revoked() && !is_discarded
}

/// Whether the grant's sender is revoked, and its quarantine may outlast it.
pub(super) fn needs_renewals(state: &State, index: GrantIndex) -> bool {
    let grant = &state.directory.grants()[index];
    let revoked_at = || state.revoked_at(state.directory.devices()[grant.sender].restriction.revoked);
    is_quarantined(state, index)
        && revoked_at()
            .is_some_and(|at| grant.not_after.max(state.lead.time.early) < at + RECEIPT_VALIDITY_MAX)
}

/// The edges on which a sender's bundles may wait because the sender has left.
pub(super) fn has_last_reports(state: &State, grant: GrantIndex) -> bool {
    last_reports_end(state, grant).is_some()
}

fn last_reports_end(state: &State, index: GrantIndex) -> Option<Time> {
    let (directory, grant) = (&state.directory, &state.directory.grants()[index]);
    let may_wait = directory.edges().is_held(grant)
        && !grant.is_dormant()
        && !directory.devices()[grant.recipient].restriction.is_revoked()
        && !state.revocations.is_discarded(grant.id);
    let reports = may_wait.then(|| Outlook::PRESENT.last_reports(directory, index))?;
    reports.filter(|it| it.may_be_released(state.lead.time.early)).map(|it| it.end())
}

/// What else keeps the edge's bundles from their recipient, once they are released.
fn obstacle(state: &State, index: GrantIndex, now: Time) -> Option<String> {
    let (directory, grant) = (&state.directory, &state.directory.grants()[index]);
    let [edge, sender, recipient] = directory.edges().restrictions(grant);
    let latest = directory.edges().latest_grant(grant.sender, grant.recipient).unwrap_or(index);
    let why =
        if edge.is_suspended() || recipient.is_suspended() || (sender.is_suspended() && !sender.is_revoked())
        {
            "suspended"
        } else if let Some(end) = last_reports_end(state, index) {
            (end <= now).then_some(LAPSED)?
        } else if directory.edges().is_held(grant) {
            "nothing permits the edge"
        } else if Outlook::PRESENT.permitted_until(directory, latest) <= now {
            LAPSED
        } else {
            return None;
        };
    let [from, to] = [grant.sender, grant.recipient].map(|end| &directory.devices()[end].name);
    Some(format!("{from}:{to} ({why})"))
}

/// What a release has freed on an edge, from its quarantine and from its hold alike.
pub(super) fn released_before(state: &State, grant: GrantIndex) -> Option<Time> {
    releases(state, grant).min().flatten()
}

/// What an operator has chosen to have delivered, even if something else has stopped it since.
pub(super) fn vouched_before(state: &State, grant: GrantIndex) -> Option<Time> {
    releases(state, grant).max().flatten()
}

/// From the edge's quarantine and from its hold, where it has them.
fn releases(state: &State, grant: GrantIndex) -> impl Iterator<Item = Option<Time>> {
    let (directory, id) = (&state.directory, state.directory.grants()[grant].id);
    let from_quarantine = is_quarantined(state, grant).then(|| directory.grants().released_before(id));
    let from_hold = has_last_reports(state, grant).then(|| directory.holds().on(id)?.released_before);
    from_quarantine.into_iter().chain(from_hold)
}

/// The phones that this number revoked or took out of a mission. An earlier one may have done so first, as when a
/// phone is revoked and then replaced.
pub(super) fn stopped_by_number(state: &State, number: u64) -> Result<BTreeSet<DeviceIndex>, Error> {
    let stops =
        |it: &&pb::Measure| matches!(it.kind(), MeasureKind::RevokeDevice | MeasureKind::LeaveMission);
    let measures = revocations::find(state, number)?.measures();
    let ids = measures.iter().filter(stops).flat_map(subjects);
    Ok(ids.filter_map(|id| state.directory.devices().by_id(DeviceId(id))).collect())
}

pub(super) fn release(call: &mut Call, mut release: ReleaseQuarantine) -> Outcome {
    check::reason(&release.reason)?;
    release.request = effective_request(call.state(), release.request);
    // The late bound can go back, so a date that the authority has just shown may be ahead of it.
    let ahead = release.before - call.time().late;
    if ahead > CHECKPOINT_WIDTH_MAX {
        return Err(check::bad_input("a release cannot reach into the future"));
    } else if !ahead.is_zero() {
        let due = call.turn.now + ahead;
        return when(move |call| call.has_reached(due), |call| self::release(call, release));
    } else if !release.untagged_to.is_empty() {
        return self::untagged::release(call, release);
    }
    let ReleaseQuarantine { request, devices, grant, before, is_list, reason, preview, shown, .. } = release;
    let clocks_were_right = release.clocks_were_right;
    let (state, mut grants, mut idle) = (call.state(), BTreeSet::new(), Faults::default());
    let phone = |name: &String| {
        Ok(vouched_for(state, super::devices::lookup::sender(state, name, grant)?, grant, before))
    };
    let phones = devices.iter().map(phone).collect::<Result<Vec<_>, Error>>()?;
    let dates_a_loss = phones.iter().any(|phone| cut_off_at(state, *phone) >= Some(before))
        || (is_list && has_loss_since(state, before));
    let spared = |phone| if dates_a_loss { check_not_lost_earlier(state, phone, before) } else { Ok(()) };
    let cut_offs = phones.iter().filter(|it| spared(**it).is_ok()).filter_map(|it| cut_off_at(state, *it));
    let lost = GivenTime { at: before, clocks_were_right, cut_off_at: cut_offs.min() };
    let before = state.steps.earliest_stamp(lost);
    for phone in phones {
        match spared(phone).and_then(|()| releasable(state, phone, grant, before)) {
            Ok(edges) => grants.extend(edges),
            Err(error) => idle.add(0, error),
        }
    }
    check_subject_count(grants.len())?;
    let release = |kind, applies: fn(&State, GrantIndex) -> bool| {
        let ids =
            grants.iter().filter(|it| applies(state, **it)).map(|it| state.directory.grants()[*it].id.0);
        pb::Measure { before: before.0, ..measure(kind, ids) }
    };
    let releases = vec![
        release(MeasureKind::ReleaseQuarantine, is_quarantined),
        release(MeasureKind::ReleaseHeld, has_last_reports),
    ];
    let still_closed = Vec::from_iter(grants.iter().filter_map(|it| obstacle(state, *it, call.time().late)));
    let summary = Restricted {
        still_closed: still_closed.len(),
        still_closed_names: still_closed.into_iter().take(LISTED_MAX).collect(),
        already: grants.iter().filter(|grant| released_before(state, **grant) >= Some(before)).count(),
        moved_back_ms: state.steps.doubt_ms(lost),
        cut_off_at: grants
            .iter()
            .filter(|grant| is_quarantined(state, **grant))
            .filter_map(|grant| cut_off_at(state, state.directory.grants()[*grant].sender))
            .min()
            .filter(|at| *at < before),
        skipped: idle.listed.clone(),
        skipped_count: idle.count,
        fingerprint: Hash::of(&[&Hash::of(&[&releases[0].subjects]).0, &releases[1].subjects]),
        ..Selected::of_grants(grants.clone()).summary(state)
    };
    if !preview && state.revocations.number_of(request).is_some() {
        return answer(call, request, Restricted { is_outdated: summary.already < summary.edges, ..summary });
    }
    if summary.edges == 0 {
        return Err(idle.into_result().err().unwrap_or_else(|| check::bad_input("no device is named")));
    }
    let order = QuarantineOrder {
        request,
        measures: releases,
        action: Verb::QuarantineRelease,
        reason,
        preview,
        shown,
    };
    order.count_and_log(call, grants, summary, Earlier::AreFreed(before))
}

pub(super) struct QuarantineOrder {
    pub request: RequestId,
    pub measures: Vec<pb::Measure>,
    pub action: Verb,
    pub reason: String,
    pub preview: bool,
    pub shown: Option<Hash>,
}

/// What an order means for the bundles that reached a relay before some time.
#[derive(Clone, Copy)]
pub(super) enum Earlier {
    AreFreed(Time),
    /// Relays free whole edges, so a discard would take what a release has freed and nobody has collected yet.
    AreReleased(Time),
    DoNotMatter,
}

impl QuarantineOrder {
    pub(super) fn count_and_log(
        self,
        call: &mut Call,
        grants: BTreeSet<GrantIndex>,
        summary: Restricted,
        earlier: Earlier,
    ) -> Outcome {
        let Self { request, measures, action, reason, preview, shown } = self;
        let grants = Vec::from_iter(grants);
        let received_before = match earlier {
            Earlier::AreFreed(time) | Earlier::AreReleased(time) => time.0,
            Earlier::DoNotMatter => 0,
        };
        let skips_released = matches!(earlier, Earlier::AreFreed(_));
        let inspect = pb::Inspect { received_before, skips_released, ..Default::default() };
        let question = Question::put_for(call, &grants, &inspect);
        await_answers(question, move |call, answers| {
            let state = call.state();
            let counts = earlier_on(state, &grants, answers);
            // One of two may be refilling, and its 0 must not cost a released bundle.
            let have_all_answered = |grant: GrantIndex| {
                state
                    .roster
                    .custodians(partition_of(state, grant))
                    .all(|relay| answers.contains_key(&relay_id(relay)))
            };
            let may_be_uncollected = |grant: GrantIndex, count: Mail| {
                vouched_before(state, grant).is_some()
                    && (count != Mail::NOTHING || !have_all_answered(grant))
            };
            if let Earlier::AreReleased(_) = earlier
                && grants.iter().zip(&counts).any(|(grant, count)| may_be_uncollected(*grant, *count))
            {
                let why = "some of it is released, and may not be collected yet; --released-too discards that as well";
                return Err(check::refused(why).because(Cause::SomeAreReleased));
            }
            let freed = matches!(earlier, Earlier::AreFreed(_)).then(|| total(&counts));
            let summary =
                Restricted { waiting: Some(total(&waiting_on(state, &grants, answers))), freed, ..summary };
            if preview {
                return done(Response::Restricted(summary));
            }
            check_as_shown(shown, summary.fingerprint)?;
            check::request_id(request)?;
            let is_release = measures.iter().all(|it| it.kind() != MeasureKind::DiscardQuarantine);
            let order = call.bare_order(request, measures, &reason);
            let change = if is_release { Change::Release(order) } else { Change::Restrict(order) };
            let audit = call.audit_of_revocation(request, action, subject(&summary), &reason);
            let ends = |it: GrantIndex| call.state().directory.grants()[it].not_after;
            let terms = Vec::from_iter(grants.into_iter().filter(|_| is_release).map(|it| (it, ends(it))));
            call.log(vec![change, audit], move |call| {
                await_renewals(call, terms, move |call| answer(call, request, summary))
            })
        })
    }
}

/// Goes on with `then` once custodians have the new terms of those released grants that would else stop the mail.
fn await_renewals(
    call: &mut Call,
    mut ends_before: Vec<(GrantIndex, Time)>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let (state, soon) = (call.state(), call.time().late + LAPSE_MARGIN);
    ends_before.retain(|(_, end)| *end <= soon);
    if ends_before.is_empty() {
        return then(call);
    }
    let grants = || ends_before.iter().map(|(grant, _)| *grant);
    let senders = BTreeSet::from_iter(grants().map(|it| state.directory.grants()[it].sender));
    let partitions = Vec::from_iter(grants().map(|it| partition_of(state, it)));
    rules::await_grants(call, senders.into_iter().collect(), move |call| {
        call.spread(partitions, ends_before.len(), then)
    })
}

/// The one phone of the name that the time vouches for, or else the one that has the grant.
fn vouched_for(state: &State, holder: DeviceIndex, only: Option<GrantId>, before: Time) -> DeviceIndex {
    let directory = &state.directory;
    let mut sent = directory.edges().grants_from_name(holder).map(|grant| &directory.grants()[grant]);
    let chosen = sent.find(|grant| Some(grant.id) == only);
    chosen.map_or_else(|| phone_at(state, holder, before), |grant| grant.sender)
}

/// Of a revoked phone: when it was revoked, or suspended if that was first.
fn cut_off_at(state: &State, phone: DeviceIndex) -> Option<Time> {
    let device = &state.directory.devices()[phone];
    let suspension = state.directory.holds().causes.first(device.id.0).unwrap_or(u64::MAX);
    state.revoked_at(device.restriction.revoked.min(suspension))
}

fn has_loss_since(state: &State, time: Time) -> bool {
    use MeasureKind::{RevokeDevice, RevokeOperator, SuspendDevice};
    let all = (1..=state.revocations.latest()).rev().filter_map(|number| state.revocations.get(number));
    let mut measures = all
        .take_while(|it| state.directory.dates().moment(it.issue.at).at >= time)
        .flat_map(|it| it.measures());
    measures.any(|it| matches!(it.kind(), RevokeDevice | RevokeOperator | SuspendDevice))
}

/// That its owner had it at the time of a later loss is not what the operator can mean.
fn check_not_lost_earlier(state: &State, phone: DeviceIndex, before: Time) -> Result<(), Error> {
    let Some(at) = cut_off_at(state, phone).filter(|at| *at < before) else { return Ok(()) };
    Err(check::refused(format!(
        "device {:?} was cut off earlier, at {}, so what it sent stays in quarantine; release it by itself, with --device",
        state.directory.devices()[phone].name,
        check::date(state, at)
    )))
}

/// The phone's quarantined or held edges, or why there are none.
fn releasable(
    state: &State,
    phone: DeviceIndex,
    only: Option<GrantId>,
    before: Time,
) -> Result<Vec<GrantIndex>, Error> {
    let (directory, holder) = (&state.directory, state.directory.devices().holder(phone));
    let (device, name) = (&directory.devices()[phone], &directory.devices()[holder].name);
    let earlier = || {
        let others = senders(state, holder).filter(|other| *other != phone);
        let ended = others.map(|other| directory.devices()[other].restriction.revoked);
        ended.filter(|number| state.revoked_at(*number).is_some_and(|at| at < before)).max()
    };
    let refusal = |why: &str| {
        let hint = earlier().map_or_else(String::new, |number| {
            format!("; for the phone that revocation {number} ended, give a time before that revocation")
        });
        Err(check::refused(format!("device {name:?} {why}{hint}")))
    };
    let own =
        directory.edges().grants_from_name(phone).filter(|grant| directory.grants()[*grant].sender == phone);
    let edges: Vec<_> = own
        .filter(|grant| only.is_none_or(|id| directory.grants()[*grant].id == id))
        .filter(|grant| is_quarantined(state, *grant) || has_last_reports(state, *grant))
        .collect();
    let is_freed_further = |grant: &GrantIndex| released_before(state, *grant) > Some(before);
    if !device.restriction.is_revoked() && edges.is_empty() {
        refusal("is not revoked, and no report of it is held for someone who has stayed")
    } else if directory.dates().moment(device.issue.at).at > before && earlier().is_some() {
        refusal("had no phone at that time")
    } else if edges.is_empty() {
        refusal("has no quarantined edge")
    } else if edges.iter().all(is_freed_further) {
        Err(check::refused(format!(
            "device {name:?} is released up to a later time, which cannot be taken back"
        )))
    } else {
        Ok(edges)
    }
}

/// The first of a name's phones that was not yet revoked at that time, or else its present one. That the
/// owner had this one says nothing for the phones before it, which thieves may have used.
fn phone_at(state: &State, holder: DeviceIndex, time: Time) -> DeviceIndex {
    let ended =
        senders(state, holder).map(|phone| (state.directory.devices()[phone].restriction.revoked, phone));
    let later = ended.filter(|(number, _)| state.revoked_at(*number) >= Some(time));
    later.min().map_or(holder, |(_, phone)| phone)
}

/// The phones of a name that could ever send, some more than once.
fn senders(state: &State, holder: DeviceIndex) -> impl Iterator<Item = DeviceIndex> {
    state.directory.edges().grants_from_name(holder).map(|grant| state.directory.grants()[grant].sender)
}
