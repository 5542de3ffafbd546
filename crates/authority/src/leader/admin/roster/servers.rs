//! Marks the devices that rosters need not list.

use std::collections::BTreeSet;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{Error, MarkServers, MembersChanged, Response};

use super::people::PEOPLE_AN_ENTRY;
use crate::leader::admin::missions::members::{self, Regrouping, Wanted};
use crate::leader::admin::missions::rearrange::Counting;
use crate::leader::admin::missions::rules;
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::state::{Change, DeviceIndex, Part, State, Verb};

const RETURN_REASON: &str = "it is a server, which a roster had cut off";

pub(crate) fn mark(
    call: &mut Call,
    MarkServers { names, are_servers, reason, dry_run }: MarkServers,
) -> Outcome {
    check::reason(&reason)?;
    if names.len() > LISTED_MAX {
        return Err(check::bad_input(format!("one request marks at most {LISTED_MAX} devices")));
    }
    let state = call.state();
    let devices: BTreeSet<_> = names.iter().map(|it| check::device(state, it)).collect::<Result<_, _>>()?;
    let cut_off = devices.iter().filter(|it| are_servers && state.is_cut_off_unlisted(**it));
    let returns: Vec<_> = cut_off.map(|it| return_of(state, *it)).collect::<Result<_, _>>()?;
    rules::check_sizes(state, members::sizes(&returns))?;
    members::summarize(call, returns, Counting::Meanwhile, move |call, returns, summary, _| {
        if dry_run {
            return done(Response::MembersChanged(summary));
        }
        // A repeat must not hide who has marked a device.
        let changed = devices.iter().filter(|it| call.state().is_server(**it) != are_servers);
        let names = names_of(call.state(), changed.copied());
        let verb = if are_servers { Verb::MarkServer } else { Verb::UnmarkServer };
        let mut changes = Vec::new();
        if !names.is_empty() {
            changes.push(call.line(verb, names.join(", ")).because(&reason).into());
            changes.push(Change::MarkServers(names, are_servers.then(|| call.issue())));
        }
        call.log(changes, move |call| {
            members::log(call, returns, (Verb::MissionJoin, RETURN_REASON), move |call, revocation| {
                let directory = &call.state().directory;
                let partitions = Vec::from_iter(devices.iter().map(|it| directory.devices()[*it].partition));
                let answer = Response::MembersChanged(MembersChanged { revocation, ..summary });
                rules::await_grants(call, Vec::from_iter(devices), |call| {
                    call.spread(partitions, 1, |_| done(answer))
                })
            })
        })
    })
}

/// Gives it the parts that it had until a roster left it out.
fn return_of(state: &State, device: DeviceIndex) -> Result<Regrouping, Error> {
    let (leavings, missions) = (state.directory.leavings(), state.directory.missions());
    let places = leavings.former_missions(device).filter_map(|tag| {
        let part = Some(leavings.part_until_unlisted(device, tag)).filter(|it| *it != Part::Outsider)?;
        Some((missions[missions.by_tag(tag)?].name.clone(), Wanted::In(Some(part == Part::Lead))))
    });
    let wanted = Vec::from_iter(places);
    let mut regrouping = Regrouping::of(state, device, wanted.clone())?;
    regrouping.carry_grounds_over(state, &wanted);
    Ok(regrouping)
}

pub(super) fn names_of(state: &State, devices: impl IntoIterator<Item = DeviceIndex>) -> Vec<String> {
    devices.into_iter().map(|it| state.directory.devices()[it].name.to_string()).collect()
}

/// From then on, each is taken for a person's.
pub(super) fn note_listed(
    call: &mut Call,
    mut left: Vec<DeviceIndex>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    left.retain(|it| call.state().is_never_listed(*it));
    if left.is_empty() {
        return then(call);
    }
    let names = names_of(call.state(), left.split_off(left.len().saturating_sub(PEOPLE_AN_ENTRY)));
    call.log(vec![Change::NoteListed(names)], move |call| note_listed(call, left, then))
}
