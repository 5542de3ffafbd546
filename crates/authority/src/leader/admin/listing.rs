//! Lists and searches of devices and grants.

use std::time::Duration;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{
    DeviceDetail, DeviceInfo, DeviceQuery, DeviceState, GrantInfo, GrantQuery, GrantState, Response, name_key,
};
use postern_wire::Time;

use super::call::{Call, Outcome, done};
use super::search::Search;
use super::{check, pages};
use crate::state::{Device, Grant, Restriction, State, relay_id};

pub(super) fn device_state(device: &Device, now: Time) -> DeviceState {
    match device.keys {
        _ if device.restriction.is_revoked() => DeviceState::Revoked,
        _ if device.restriction.is_suspended() => DeviceState::Suspended,
        Some(_) => DeviceState::Active,
        None if now < device.invite_expiry => DeviceState::Invited,
        None => DeviceState::InviteExpired,
    }
}

fn device_info(state: &State, device: &Device, now: Time) -> DeviceInfo {
    let Restriction { revoked, suspended } = device.restriction;
    DeviceInfo {
        name: device.name.to_string(),
        id: device.id,
        mission: device.mission.to_string(),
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
    match state.directory.restrictions(grant) {
        _ if grant.restriction.is_suspended() && state.directory.is_holding(grant) => GrantState::Suspended,
        all if all.into_iter().any(Restriction::is_revoked) => GrantState::Revoked,
        all if all.into_iter().any(Restriction::is_suspended) => GrantState::Suspended,
        _ if now < grant.not_after => GrantState::Active,
        _ => GrantState::Lapsed,
    }
}

pub(super) fn grant_info(state: &State, grant: &Grant, now: Time) -> GrantInfo {
    let devices = state.directory.devices();
    GrantInfo {
        id: grant.id,
        from: devices[grant.sender].name.to_string(),
        to: devices[grant.recipient].name.to_string(),
        state: grant_state(state, grant, now),
        expires_at: grant.not_after,
        issued_by: state.operators.name(grant.issue.by).to_owned(),
        issued_at: grant.issue.at,
    }
}

pub(super) fn devices(call: &mut Call, query: &DeviceQuery) -> Outcome {
    let (state, now, search) = (call.state(), call.time().late, Search::new(query.search.as_deref())?);
    let mission = query.mission.as_deref().map(name_key);
    let matches = state.directory.name_holders().filter(|index| {
        let device = &state.directory.devices()[*index];
        mission.as_ref().is_none_or(|mission| name_key(&device.mission) == *mission)
            && query.state.is_none_or(|wanted| device_state(device, now) == wanted)
            && search.finds_in([&*device.name, &*device.mission])
    });
    let describe =
        move |call: &Call, index| device_info(call.state(), &call.state().directory.devices()[index], now);
    pages::answer(call, query.paging, matches, describe, Response::Devices)
}

pub(super) fn device(call: &Call, name: &str) -> Outcome {
    let (state, now) = (call.state(), call.time().late);
    let index = check::device(state, name)?;
    let (directory, device) = (&state.directory, &state.directory.devices()[index]);
    let listed = directory.grants_of(index).take(LISTED_MAX);
    done(Response::Device(DeviceDetail {
        device: device_info(state, device, now),
        custodians: state
            .roster
            .custodians(device.partition)
            .map(|card| state.roster.name(relay_id(card)))
            .collect(),
        grants: listed.map(|grant| grant_info(state, &directory.grants()[grant], now)).collect(),
        grant_count: directory.grants_of(index).count(),
    }))
}

pub(super) fn grants(call: &mut Call, query: &GrantQuery) -> Outcome {
    let (state, now) = (call.state(), call.time().late);
    let directory = &state.directory;
    let named = |name: &Option<String>| name.as_deref().map(|name| check::device(state, name)).transpose();
    let (from, to) = (named(&query.from)?, named(&query.to)?);
    let members = query.mission.as_ref().map(|name| check::mission(state, name)).transpose()?;
    let horizon = query.expiring_within_ms.map(|millis| now + Duration::from_millis(millis));
    let matches = directory.grants().indexed().filter(|(_, grant)| {
        from.is_none_or(|from| grant.sender == from)
            && to.is_none_or(|to| grant.recipient == to)
            && horizon.is_none_or(|horizon| grant.not_after <= horizon && !directory.is_dead(grant))
            && members.is_none_or(|members| {
                [grant.sender, grant.recipient].iter().any(|end| members.binary_search(end).is_ok())
            })
            && query.state.is_none_or(|wanted| grant_state(state, grant, now) == wanted)
    });
    let describe =
        move |call: &Call, index| grant_info(call.state(), &call.state().directory.grants()[index], now);
    pages::answer(call, query.paging, matches.map(|(index, _)| index), describe, Response::Grants)
}
