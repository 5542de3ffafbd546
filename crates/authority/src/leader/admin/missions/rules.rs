//! The limits of missions' rules, and the wait for the grants that they make.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use postern_admin::limits::RULED_EDGES_MAX;
use postern_admin::{Error, Talk};

use crate::leader::admin::session::call::{Call, Outcome, when};
use crate::leader::admin::session::check;
use crate::leader::admin::session::job::Progress;
use crate::state::{DeviceIndex, GrantIndex, Part, State};

/// A few milliseconds of look-ups.
const NEWEST_GRANTS_MAX: usize = 16_384;
/// The edges of more devices reach nearly every partition.
const DEVICES_TRACED_MAX: usize = 256;
/// Senders need no more time than this to tell an ending from what follows it.
const JUST_NOW: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn check_size(mission: &str, talk: Talk, members: usize, leads: usize) -> Result<(), Error> {
    let others = members.saturating_sub(leads);
    let edges = match talk {
        Talk::None => 0,
        Talk::Announce => leads * members.saturating_sub(1),
        Talk::Leads => leads * (members.saturating_sub(1) + others),
        Talk::All => members * members.saturating_sub(1),
    };
    if edges > RULED_EDGES_MAX {
        return Err(check::refused(format!(
            "the rule of mission {mission:?} would permit {edges} edges, and the limit is {RULED_EDGES_MAX}"
        )));
    }
    Ok(())
}

/// Each change is a mission, and a device's part in it before and after.
pub(crate) fn check_sizes<'a>(
    state: &State,
    changes: impl Iterator<Item = (&'a Arc<str>, Part, Part)>,
) -> Result<(), Error> {
    let (directory, mut growth) = (&state.directory, BTreeMap::<_, [isize; 2]>::new());
    let counts = |part| [isize::from(part != Part::Outsider), isize::from(part == Part::Lead)];
    for (mission, before, after) in changes {
        let sums = growth.entry(mission).or_default();
        *sums = [0, 1].map(|kind| sums[kind] + counts(after)[kind] - counts(before)[kind]);
    }
    for (name, [more_members, more_leads]) in
        growth.into_iter().filter(|(_, sums)| sums.iter().any(|it| *it > 0))
    {
        let Some(mission) = directory.missions().by_name(name) else { continue };
        let (members, talk) =
            (directory.missions().members(mission), directory.missions()[mission].rule.map(|rule| rule.talk));
        let (all, leads) = (
            directory.members(mission).count().saturating_add_signed(more_members),
            members.leads.len().saturating_add_signed(more_leads),
        );
        check_size(name, talk.unwrap_or_default(), all, leads)?;
    }
    Ok(())
}

/// Goes on with `then` once the devices have the grants that rules give them, and a send over each works.
pub(crate) fn await_grants(
    call: &mut Call,
    mut devices: Vec<DeviceIndex>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    call.leave_lane();
    devices.retain(|device| call.state().directory.has_rule_for(*device));
    if devices.is_empty() {
        return then(call);
    }
    call.reign.tending.hurry(devices.iter().copied());
    let (first_number, progress) =
        (call.state().directory.number(), Progress::new("granting by rules", devices.len()));
    let (mut left, mut report_at) = (devices.clone(), call.turn.now + PROGRESS_INTERVAL);
    // Those of a lead's grants that were there before must come to name its filled mission, and others must stop.
    let relabels = devices.iter().any(|it| call.state().directory.is_named_for_filled(*it));
    let is_done = move |call: &mut Call| {
        while left.pop_if(|device| !call.reign.tending.is_awaited(*device)).is_some() {}
        if call.has_reached(report_at) {
            progress.report(call, left.len());
            report_at = call.turn.now + PROGRESS_INTERVAL;
        }
        left.is_empty() && !(relabels && call.state().directory.count_outdated() > 0)
    };
    when(is_done, move |call| {
        let directory = &call.state().directory;
        let partitions: Vec<_> = if devices.len() > DEVICES_TRACED_MAX || relabels {
            (0..directory.partitions()).collect()
        } else {
            let grants = devices.iter().flat_map(|device| directory.edges().grants_of(*device));
            let live = grants
                .map(|grant| &directory.grants()[grant])
                .filter(|grant| !directory.edges().is_dead(grant));
            live.map(|grant| directory.devices()[grant.recipient].partition).collect()
        };
        let open = call.turn.now + call.wait_for_senders(last_reopened(call));
        let rows = directory.numbers().count_given_after(first_number) as usize;
        call.spread(partitions, rows, move |_| when(move |call| call.has_reached(open), then))
    })
}

/// The last revocation that closed an edge which has just been granted again.
fn last_reopened(call: &Call) -> u64 {
    let (state, now) = (call.state(), call.time().early);
    let grants = state.directory.grants();
    let newest =
        (0..grants.len() as GrantIndex).rev().take_while(|it| now < grants[*it].not_before + JUST_NOW);
    let newest: Vec<_> = newest.take(NEWEST_GRANTS_MAX).collect();
    if newest.len() == NEWEST_GRANTS_MAX {
        return state.revocations.latest();
    }
    let endings = newest.into_iter().filter_map(|grant| state.directory.predecessor(grant));
    endings.map(|(number, _)| number).max().unwrap_or(0)
}
