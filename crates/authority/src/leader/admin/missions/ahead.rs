//! A move or a demotion whose devices are in a job's hands.
//!
//! What it means depends on the job, so it runs after that. But what it takes away is logged at once, or as soon as the
//! job has given it. The leaving is then half of a move, which keeps the device in the missions that fill themselves.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::limits::LISTED_MAX;
use postern_admin::{ChangeMembers, Error, MemberChangeKind, MembersChanged};

use super::members::{Regrouping, change_members};
use super::parts::Parts;
use super::rearrange::Forecast;
use crate::leader::admin::session::call::{Call, Outcome, Step, repeat};
use crate::leader::admin::session::check;
use crate::leader::lanes::Lane;
use crate::leader::reign::Reign;
use crate::state::{DeviceIndex, Part, State, Verb};

/// What the request has taken away so far.
#[derive(Default)]
pub(super) struct Ahead {
    /// By the names' lines, each with the revocation of its leaving.
    taken: BTreeMap<DeviceIndex, Option<u64>>,
    lost: MembersChanged,
}

pub(super) fn is_in_other_hands(call: &Call, device: DeviceIndex) -> bool {
    let Reign { lanes, log, tending, .. } = &*call.reign;
    lanes.is_being_added(call.state().directory.devices()[device].line, log)
        || (!lanes.is_clear(Lane::Regrouping, log) && tending.is_changing(call.state(), device))
}

fn lines(state: &State, change: &ChangeMembers) -> impl Iterator<Item = DeviceIndex> {
    let named = change.names.iter().filter_map(|name| check::device(state, name).ok());
    named.map(|it| state.directory.devices()[it].line)
}

fn would_lose(state: &State, change: &ChangeMembers, line: DeviceIndex) -> bool {
    let part = |mission: &Option<String>| {
        let mission = mission.as_ref().and_then(|it| state.directory.missions().by_name(it));
        mission.map_or(Part::Outsider, |it| state.directory.part(line, it))
    };
    part(&change.leave) != Part::Outsider || (change.leads == Some(false) && part(&change.join) == Part::Lead)
}

impl Ahead {
    pub(super) fn has_begun(&self) -> bool {
        !self.taken.is_empty()
    }

    pub(super) fn await_turn(self, call: &mut Call, change: ChangeMembers) -> Outcome {
        call.leave_lane();
        let untouched =
            BTreeSet::from_iter(lines(call.state(), &change).filter(|it| !self.taken.contains_key(it)));
        let mut work = Some((self, change));
        repeat(move |call| {
            let has_turn = |(_, change): &mut (Self, ChangeMembers)| match untouched
                .iter()
                .any(|it| would_lose(call.state(), change, *it))
            {
                true => call.try_lane_or_ahead(Lane::Roster),
                false => call.try_lane(Lane::Roster),
            };
            work.take_if(has_turn).map_or(Ok(Step::Wait), |(this, change)| change_members(call, change, this))
        })
    }

    /// Logs the losses among the regroupings, and waits again.
    pub(super) fn take_away(
        mut self,
        call: &mut Call,
        (change, action): (ChangeMembers, Verb),
        mut regroupings: Vec<Regrouping>,
        (mut summary, forecast): (MembersChanged, Forecast),
    ) -> Outcome {
        // By the names, so that each has one round at most, and no request can hold the job up for good.
        let losers =
            Vec::from_iter(lines(call.state(), &change).filter(|it| would_lose(call.state(), &change, *it)));
        // To make a roster's place one by name is to give.
        for Regrouping { parts, carried, .. } in &mut regroupings {
            carried.retain(|mission, _| parts.iter().any(|it| it.0 == *mission));
        }
        summary.recast = regroupings.iter().map(|it| it.count(MemberChangeKind::StopsLeading)).sum();
        Parts::of_losses(call, regroupings, action, &change.reason).log(call, move |call, revocation| {
            call.leave_lane();
            let directory = &call.state().directory;
            let left = change.leave.as_ref().map(|it| directory.missions().tag_of_name(it));
            let number = |line| left.and_then(|it| directory.leavings().number_of(line, it));
            self.taken.extend(losers.into_iter().map(|it| (it, number(it))));
            let go_on = move |call: &mut Call, edges| {
                let lost = self.complete(MembersChanged { edges, revocation, ..summary });
                Self { lost, ..self }.await_turn(call, change)
            };
            match forecast.count {
                Some(count) => count.finish(call, go_on),
                None => go_on(call, forecast.edges),
            }
        })
    }

    /// Whether the device has left the mission only as the first half of this move, or of an earlier try.
    pub(super) fn has_half_moved(&self, state: &State, device: DeviceIndex, from: &str) -> bool {
        let (leavings, tag) = (state.directory.leavings(), state.directory.missions().tag_of_name(from));
        match self.taken.get(&state.directory.devices()[device].line) {
            Some(number) => leavings.number_of(device, tag) == *number,
            None => leavings.is_on_its_way_from(device, tag),
        }
    }

    /// For a refusal that comes after this request, or an earlier try, has taken some of the `devices` out of a mission.
    pub(super) fn qualify(
        &self,
        state: &State,
        (devices, from): (&BTreeSet<DeviceIndex>, Option<&str>),
        error: Error,
    ) -> Error {
        let is_stranded =
            |device: &DeviceIndex| from.is_some_and(|it| self.has_half_moved(state, *device, it));
        if !self.has_begun() && !devices.iter().any(is_stranded) {
            return error;
        }
        let fault = error.message.replace(check::NOTHING_CHANGED, "");
        let fate = "some or all of what this takes away is done, but nobody has joined; repeat it without what is refused";
        Error { message: format!("{fault}; {fate}"), ..error }
    }

    /// Adds what was taken away to a later round's counts.
    pub(super) fn complete(&self, mut round: MembersChanged) -> MembersChanged {
        if !self.has_begun() {
            return round;
        }
        let lost = self.lost.clone();
        let losses = lost.changes.into_iter().filter(|it| it.change <= MemberChangeKind::StopsLeading);
        round.changes.splice(..0, losses);
        round.changes.truncate(LISTED_MAX);
        MembersChanged {
            left: round.left + lost.left,
            recast: round.recast + lost.recast,
            kept_out: round.kept_out + lost.kept_out,
            leavers: round.leavers + lost.leavers,
            edges: round.edges.after(lost.edges),
            revocation: round.revocation.max(lost.revocation),
            ..round
        }
    }
}
