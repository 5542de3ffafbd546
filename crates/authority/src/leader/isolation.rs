//! Finds the members who can reach nobody.
//!
//! A look at a whole fleet takes too long for one turn, and `status` and the metrics ask all the time. So the leader goes
//! round whenever the directory has changed, in the turns that it has anyway.

use std::time::Duration;

use postern_admin::Talk;
use postern_wire::{BootTime, Time};

use crate::state::{DeviceIndex, Directory, GrantIndex, MissionIndex, State};

/// A millisecond or two.
const DEVICES_A_POLL: DeviceIndex = 2_048;
/// Keeps the rounds to a few percent of the leader's time.
const REST_A_DEVICE: Duration = Duration::from_micros(40);
/// Grants lapse with no change in the log.
const ROUND_EVERY: Duration = Duration::from_secs(600);
const KEPT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Isolation {
    /// By `Cause`.
    last: [Found; 2],
    round: Option<(DeviceIndex, [Found; 2])>,
    /// When the latest round began, and the directory's number and the last revocation then.
    began: Option<(BootTime, [u64; 2])>,
    rests_until: BootTime,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// One of her missions has never had a rule, or has no lead in use.
    Oversight,
    /// Her missions' rules work as they were set: she is alone, or they have ended, or they let nobody talk.
    Rule,
}

#[derive(Default)]
struct Found {
    first: Vec<DeviceIndex>,
    further: usize,
}

impl Isolation {
    pub(super) fn poll(&mut self, state: &State, now: BootTime, time: Time) {
        if now < self.rests_until {
            return;
        }
        let (directory, version) = (&state.directory, [state.directory.number(), state.revocations.latest()]);
        if self.round.is_none() && self.began.is_none_or(|it| it.1 != version || it.0 + ROUND_EVERY <= now) {
            (self.round, self.began) = (Some(Default::default()), Some((now, version)));
        }
        let Some((start, mut found)) = self.round.take() else { return };
        let devices = directory.devices().len() as DeviceIndex;
        let end = devices.min(start + DEVICES_A_POLL);
        for (device, cause) in (start..end).filter_map(|it| Some((it, cause(directory, it, time)?))) {
            let found = &mut found[cause as usize];
            if found.first.len() < KEPT_MAX { found.first.push(device) } else { found.further += 1 }
        }
        self.rests_until = now + REST_A_DEVICE * end.saturating_sub(start);
        if end < devices { self.round = Some((end, found)) } else { self.last = found }
    }

    /// The first of them, which are so at this moment, and how many more the last round has found.
    pub(super) fn members(
        &self,
        directory: &Directory,
        wanted: Cause,
        time: Time,
    ) -> (Vec<DeviceIndex>, usize) {
        let Found { first, further } = &self.last[wanted as usize];
        (first.iter().copied().filter(|it| cause(directory, *it, time) == Some(wanted)).collect(), *further)
    }
}

fn cause(directory: &Directory, device: DeviceIndex, now: Time) -> Option<Cause> {
    let missions = directory.missions();
    let lacks_something = |mission: MissionIndex| {
        missions[mission].rule.is_none_or(|rule| {
            matches!(rule.talk, Talk::Leads | Talk::Announce)
                && rule.until.is_none_or(|end| now < end)
                && !missions.members(mission).leads.contains(&device)
        })
    };
    let cause =
        || if missions.ordinary(device).any(lacks_something) { Cause::Oversight } else { Cause::Rule };
    reaches_nobody(directory, device, now).then(cause)
}

/// One who only listens, by a grant or by the rule of a mission of her own, is meant to. The whole fleet's announcements show
/// no such intent.
fn reaches_nobody(directory: &Directory, device: DeviceIndex, now: Time) -> bool {
    let (phone, edges) = (&directory.devices()[device], directory.edges());
    let counts = |index: GrantIndex| {
        let grant = &directory.grants()[index];
        now < grant.not_after
            && !edges.is_dead(grant)
            && !edges.is_held(grant)
            && (grant.sender == device || !directory.is_open_for_announcements(index, now))
    };
    let is_stopped = phone.restriction.is_revoked() || phone.restriction.is_suspended();
    let is_in_use = phone.holds_name && !is_stopped;
    is_in_use && !directory.leavings().has_no_membership(device) && !edges.grants_of(device).any(counts)
}
