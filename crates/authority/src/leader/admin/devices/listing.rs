//! Lists and searches of devices and grants.

use std::time::Duration;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{
    DeviceDetail, DeviceInfo, DeviceQuery, DeviceState, GrantInfo, GrantQuery, GrantState, MembershipInfo,
    Response,
};
use postern_wire::Time;

use crate::leader::admin::audit::search::Search;
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::leader::admin::session::pages;
use crate::state::{
    Device, DeviceIndex, Footing, Grant, GrantIndex, Outlook, Part, Restriction, State, relay_id,
};

pub(crate) fn device_state(device: &Device, now: Time) -> DeviceState {
    match device.keys {
        _ if device.restriction.is_revoked() => DeviceState::Revoked,
        _ if device.restriction.is_suspended() => DeviceState::Suspended,
        Some(_) => DeviceState::Active,
        None if now < device.invite_expiry => DeviceState::Invited,
        None => DeviceState::InviteExpired,
    }
}

fn device_info(state: &State, index: DeviceIndex, now: Time) -> DeviceInfo {
    let (directory, device) = (&state.directory, &state.directory.devices()[index]);
    let missions = directory.memberships(index).map(|membership| MembershipInfo {
        mission: directory.missions()[membership.mission].name.to_string(),
        leads: membership.leads,
        suspended: Outlook::PRESENT.is_in_doubt(directory, Footing::Membership(index, membership.mission)),
        issued_by: state.operators.name(membership.issue.by).to_owned(),
        issued_at: membership.issue.at,
    });
    let Restriction { revoked, suspended } = device.restriction;
    DeviceInfo {
        name: device.name.to_string(),
        id: device.id,
        person: state.people.of(&device.name).map(|it| it.id.clone()),
        listed_as: state.people.of(&device.name).map(|it| it.listed_as.clone()),
        mission: directory.missions().names_of(index).next().unwrap_or_default().to_owned(),
        missions: missions.collect(),
        zone: device.zone.to_string(),
        partition: device.partition,
        state: device_state(device, now),
        issued_by: state.operators.name(device.issue.by).to_owned(),
        issued_at: device.issue.at,
        joined_at: device.joined_at,
        revocation: [revoked, suspended].into_iter().find(|number| *number != 0),
    }
}

fn grant_state(state: &State, grant: &Grant, now: Time) -> GrantState {
    match state.directory.edges().restrictions(grant) {
        _ if grant.restriction.is_suspended() && state.directory.edges().is_holding(grant) => {
            GrantState::Suspended
        }
        _ if !grant.restriction.is_revoked() && state.directory.edges().ended_by(grant).is_some() => {
            GrantState::Ended
        }
        all if all.into_iter().any(Restriction::is_revoked) => GrantState::Revoked,
        _ if state.directory.edges().is_held(grant) && !grant.restriction.is_suspended() => GrantState::Ended,
        all if all.into_iter().any(Restriction::is_suspended) => GrantState::Suspended,
        _ if now < grant.not_after => GrantState::Active,
        _ => GrantState::Lapsed,
    }
}

pub(crate) fn grant_info(state: &State, index: GrantIndex, now: Time) -> GrantInfo {
    let (devices, grant) = (state.directory.devices(), &state.directory.grants()[index]);
    GrantInfo {
        id: grant.id,
        from: devices[grant.sender].name.to_string(),
        to: devices[grant.recipient].name.to_string(),
        state: grant_state(state, grant, now),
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
    let matches = state.directory.devices().name_holders().filter(|index| {
        let device = &state.directory.devices()[*index];
        mission.is_none_or(|it| state.directory.part(*index, it) != Part::Outsider)
            && query.state.is_none_or(|wanted| device_state(device, now) == wanted)
            && search.finds_in(
                [&*device.name]
                    .into_iter()
                    .chain(person(device))
                    .chain(state.directory.missions().names_of(*index)),
            )
    });
    let describe = move |call: &Call, index| device_info(call.state(), index, now);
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
    DeviceDetail {
        device: device_info(state, index, now),
        custodians: state
            .roster
            .custodians(device.partition)
            .map(|card| state.roster.name(relay_id(card)))
            .collect(),
        grants: grants().take(LISTED_MAX).map(|grant| grant_info(state, grant, now)).collect(),
        grant_count: grants().count(),
        earlier_revocations: (directory.devices().phones_of_name(index).filter(|phone| *phone != index))
            .map(|phone| directory.devices()[phone].restriction)
            .filter_map(|restriction| restriction.is_revoked().then_some(restriction.revoked))
            .collect(),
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
            && query.state.is_none_or(|wanted| grant_state(state, grant, now) == wanted)
    });
    let describe = move |call: &Call, index| grant_info(call.state(), index, now);
    pages::answer(call, query.paging, matches.map(|(index, _)| index), describe, Response::Grants)
}
