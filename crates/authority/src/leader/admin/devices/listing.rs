//! Lists and searches of devices and grants.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{DeviceDetail, DeviceInfo, DeviceQuery, GrantInfo, GrantQuery, MembershipInfo, Response};
use postern_wire::Time;

use crate::leader::admin::audit::search::Search;
use crate::leader::admin::pending::{Pending, device_state};
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::leader::admin::session::pages;
use crate::state::{
    Device, DeviceIndex, Footing, GrantIndex, Issue, Outlook, Part, Restriction, State, relay_id,
};

/// A mission that it is leaving comes last, and stays until that is committed.
fn memberships(state: &State, pending: &Pending, index: DeviceIndex) -> Vec<MembershipInfo> {
    let directory = &state.directory;
    let mut numbers = BTreeMap::from_iter(pending.memberships_of(&directory.devices()[index]));
    let describe = |mission, issue: Issue| MembershipInfo {
        mission: directory.missions()[mission].name.to_string(),
        leads: false,
        suspended: false,
        pending: None,
        is_leaving: false,
        issued_by: state.operators.name(issue.by).to_owned(),
        issued_at: issue.at,
    };
    let mut all = Vec::from_iter(directory.memberships(index).map(|it| {
        let is_in_doubt = Outlook::PRESENT.is_in_doubt(directory, Footing::Membership(index, it.mission));
        let pending = numbers.remove(&it.mission).filter(|_| is_in_doubt);
        let suspended = is_in_doubt && pending.is_none();
        MembershipInfo { leads: it.leads, suspended, pending, ..describe(it.mission, it.issue) }
    }));
    all.extend(numbers.into_iter().filter_map(|(mission, number)| {
        let issue = state.revocations.get(number)?.issue;
        Some(MembershipInfo { pending: Some(number), is_leaving: true, ..describe(mission, issue) })
    }));
    all
}

fn device_info(state: &State, pending: &Pending, index: DeviceIndex, now: Time) -> DeviceInfo {
    let (directory, device) = (&state.directory, &state.directory.devices()[index]);
    let being_left = pending.memberships_of(device).map(|(it, _)| &*directory.missions()[it].name);
    let Restriction { revoked, suspended } = device.restriction;
    DeviceInfo {
        name: device.name.to_string(),
        id: device.id,
        person: state.people.of(&device.name).map(|it| it.id.clone()),
        listed_as: state.people.of(&device.name).map(|it| it.listed_as.clone()),
        is_server: state.is_server(index),
        mission: directory.missions().names_of(index).chain(being_left).next().unwrap_or_default().to_owned(),
        missions: memberships(state, pending, index),
        zone: device.zone.to_string(),
        partition: device.partition,
        state: device_state(state, device, now),
        issued_by: state.operators.name(device.issue.by).to_owned(),
        issued_at: device.issue.at,
        joined_at: device.joined_at,
        revocation: [revoked, suspended].into_iter().find(|number| *number != 0),
        pending: pending.on_name(state, index),
    }
}

pub(crate) fn grant_info(state: &State, pending: &Pending, index: GrantIndex, now: Time) -> GrantInfo {
    let (devices, grant) = (state.directory.devices(), &state.directory.grants()[index]);
    GrantInfo {
        id: grant.id,
        from: devices[grant.sender].name.to_string(),
        to: devices[grant.recipient].name.to_string(),
        state: pending.grant_state(state, grant, now),
        expires_at: grant.not_after,
        by_rule: state.directory.grants().is_by_rule(index),
        issued_by: state.operators.name(grant.issue.by).to_owned(),
        issued_at: grant.issue.at,
    }
}

pub(crate) fn devices(call: &mut Call, query: &DeviceQuery) -> Outcome {
    let (state, now, search) = (call.state(), call.time().late, Search::new(query.search.as_deref())?);
    let known =
        |name| state.directory.missions().by_name(name).ok_or_else(|| check::not_found("mission", name));
    let mission = query.mission.as_deref().map(known).transpose()?;
    let person =
        |device: &Device| state.people.of(&device.name).into_iter().flat_map(|it| [&*it.listed_as, &*it.id]);
    let pending = Pending::of(state);
    let is_in = |index, mission| {
        state.directory.part(index, mission) != Part::Outsider
            || pending.memberships_of(&state.directory.devices()[index]).any(|(it, _)| it == mission)
    };
    let matches = state.directory.devices().name_holders().filter(|index| {
        let device = &state.directory.devices()[*index];
        mission.is_none_or(|it| is_in(*index, it))
            && query.state.is_none_or(|wanted| device_state(state, device, now) == wanted)
            && search.finds_in(
                [&*device.name]
                    .into_iter()
                    .chain(person(device))
                    .chain(state.directory.missions().names_of(*index))
                    .chain(
                        pending.memberships_of(device).map(|(it, _)| &*state.directory.missions()[it].name),
                    ),
            )
    });
    let describe =
        pending.clone().following(move |state, pending, index| device_info(state, pending, index, now));
    pages::answer(call, query.paging, matches, describe, Response::Devices)
}

pub(crate) fn device(call: &Call, name: &str) -> Outcome {
    done(Response::Device(detail(call, check::device(call.state(), name)?)))
}

pub(crate) fn detail(call: &Call, index: DeviceIndex) -> DeviceDetail {
    let (state, now) = (call.state(), call.time().late);
    let (directory, device) = (&state.directory, &state.directory.devices()[index]);
    let grants =
        || directory.edges().grants_of(index).filter(|grant| !directory.grants()[*grant].is_dormant());
    let pending = &Pending::of(state);
    DeviceDetail {
        device: device_info(state, pending, index, now),
        custodians: state
            .roster
            .custodians(device.partition)
            .map(|card| state.roster.name(relay_id(card)))
            .collect(),
        grants: grants().take(LISTED_MAX).map(|grant| grant_info(state, pending, grant, now)).collect(),
        grant_count: grants().count(),
        earlier_revocations: (directory.devices().phones_of_name(index).filter(|phone| *phone != index))
            .map(|phone| directory.devices()[phone].restriction)
            .filter_map(|restriction| restriction.is_revoked().then_some(restriction.revoked))
            .collect(),
        mailbox: None,
        slow_replacement: None,
    }
}

pub(crate) fn grants(call: &mut Call, query: &GrantQuery) -> Outcome {
    let (state, now) = (call.state(), call.time().late);
    let directory = &state.directory;
    let named = |name: &Option<String>| name.as_deref().map(|name| check::device(state, name)).transpose();
    let (from, to) = (named(&query.from)?, named(&query.to)?);
    let mission = query.mission.as_ref().map(|name| check::mission(state, name)).transpose()?;
    let horizon = query.expiring_within_ms.map(|millis| now + Duration::from_millis(millis));
    let pending = Pending::of(state);
    let matches = directory.grants().indexed().filter(|(_, grant)| {
        !grant.is_dormant()
            && from.is_none_or(|from| grant.sender == from)
            && to.is_none_or(|to| grant.recipient == to)
            && horizon.is_none_or(|horizon| {
                grant.not_after <= horizon
                    && !directory.edges().is_dead(grant)
                    && !directory.edges().is_held(grant)
            })
            && mission.is_none_or(|mission| {
                [grant.sender, grant.recipient]
                    .iter()
                    .any(|end| directory.part(*end, mission) != Part::Outsider)
            })
            && query.state.is_none_or(|wanted| pending.grant_state(state, grant, now) == wanted)
    });
    let describe =
        pending.clone().following(move |state, pending, index| grant_info(state, pending, index, now));
    pages::answer(call, query.paging, matches.map(|(index, _)| index), describe, Response::Grants)
}
