//! What is wrong with the network as a whole, and the commands that would mend it.

use std::time::Duration;

use postern_admin::Problem;
use postern_wire::RelayId;

use super::View;
use super::survey::Survey;
use crate::genesis::Past;
use crate::leader::opening::UNFOUNDED;
use crate::leader::wording::{count, problem};
use crate::state::State;

/// A new leader has heard the running relays by then.
const HEARING_EXPECTED: Duration = Duration::from_secs(5);

/// What stops everything, whatever the relays do. An unknown time is first, since a restore waits for it too.
pub(super) fn leading_problems(view: View) -> Vec<Problem> {
    let (roster, mut problems) = (&view.state.roster, Vec::from_iter(time_problem(view)));
    if let Some(closed) = super::restoring::as_problem(view) {
        problems.insert(usize::from(view.reign.timekeeping().is_unknown()), closed);
    }
    problems.extend(super::restoring::blackout(view));
    problems.extend(super::held_up::as_problems(view));
    if view.reign.relays().tracker.succession.is_overdue(view.now) {
        let message = "too few of the earlier authority nodes have signed the present list of nodes, so relays do not \
                       believe it; start those nodes, or have the root key vouch for the list";
        let mend = "postern authority rotate-key --root-key FILE --vouch-for FOLDER FOLDER FOLDER".to_owned();
        problems.push(problem("nodes_unproven", message, mend));
    }
    problems.extend(lost_revocation(view));
    if view.past == Past::Unknown && roster.placed.is_none() {
        // No command is offered: only the operator knows which of the two cases this is.
        problems.push(problem("unfounded", UNFOUNDED, None));
    } else if view.is_new() {
        let mend = "postern relay add NAME --zone ZONE --address HOST:PORT".to_owned();
        problems.push(problem(
            "no_placement",
            "nothing is carried until each of three zones has a running relay",
            mend,
        ));
    }
    problems
}

/// Relays count no signature whose floor the log does not meet.
fn lost_revocation(view: View) -> Option<Problem> {
    let roster = &view.state.roster;
    let steps = roster.placement().into_iter().flat_map(|placed| &placed.successions);
    let earlier =
        steps.flat_map(|step| &step.signatures).map(|by| ("an earlier list of nodes".to_owned(), by.floor()));
    let present = roster.authorities.iter().filter_map(|node| {
        Some((format!("the authority node in {}", node.zone), *view.reign.floors.get(&node.key.0[..])?))
    });
    let (who, floor) = earlier.chain(present).find(|(_, floor)| !view.state.meets(*floor))?;
    let message = format!(
        "{who} vouches for a committed revocation {} that the leader's log lacks, and backs no lease without it; if \
         it was lost with all relays that had it, repeat it and have the root key say that the network goes on",
        floor.revocation
    );
    let mend = "postern authority rotate-key --accept-lost-revocations --root-key FILE".to_owned();
    view.reign.opening().is_open().then(|| problem("revocation_lost", message, mend))
}

/// What mostly follows from the nodes' troubles. `may_be_up` holds for relays that a new leader still expects.
pub(super) fn trailing_problems(
    view: View,
    survey: &Survey,
    may_be_up: impl Fn(RelayId) -> bool,
) -> Vec<Problem> {
    let (state, reign, roster, mut problems) = (view.state, view.reign, &view.state.roster, Vec::new());
    let missing = match reign.opening().is_open() {
        true => roster.short_of_majority(may_be_up),
        false if view.now - reign.opening().began() < HEARING_EXPECTED || state.restore.is_closed => 0,
        false if reign.timekeeping().is_unknown() || reign.is_braked(state) => 0,
        false if reign.opening().is_informed() => {
            roster.short_of_majority(|relay| reign.opening().has_heard(relay))
        }
        false => reign.opening().witnesses_missing(state),
    };
    if missing > 0 {
        let stops = if reign.opening().is_open() {
            "no revocation commits"
        } else {
            "this leader signs no checkpoint"
        };
        let message = format!(
            "{stops} until {} can be heard; start the silent ones, and only if they are lost for good, \
             use `postern relay write-off NAME... --root-key FILE`",
            count(missing, "more relay")
        );
        problems.push(problem("witnesses_missing", message, None));
    }
    if !state.restore.is_closed && survey.copies.known && survey.copies.delayed > 0 {
        let message =
            format!("{} lack two whole and fresh custodians", count(survey.copies.delayed, "partition"));
        problems.push(problem("delayed", message, None));
    }
    if roster.effective_epoch < roster.epoch() {
        problems.push(problem("placement_pending", "a new placement waits for relays to confirm it", None));
    }
    let pending = state.revocations.committed() + 1;
    if pending <= state.revocations.latest() {
        let message = format!(
            "revocation {pending} is pending; `postern revocation status {pending}` shows what it waits for"
        );
        problems.push(problem("revocation_pending", message, None));
    }
    problems.extend(retirement(state));
    problems.extend(lost_missions(state));
    problems
}

fn time_problem(view: View) -> Option<Problem> {
    let mend = "postern authority confirm-time".to_owned();
    if view.reign.timekeeping().is_unknown() {
        let message = "the time is not known to within 2 s, since the machines' wall clocks disagree or have jumped, or all machines were off for over an hour, so nothing is delivered; start the other relays, set the clocks right, or confirm that the authority's are, but first cut off any phone that must not collect";
        return Some(problem("time_unknown", message, mend));
    }
    let apart = view.reign.timekeeping().wall_distance()?.as_secs();
    let message = format!(
        "the authority nodes' wall clocks are {apart} s from authority time, and unless most relays' are right, deliveries stop within two minutes; set them right, or confirm that they are"
    );
    Some(problem("time_step", message, mend))
}

fn retirement(state: &State) -> Option<Problem> {
    let outgoing_before = state.keys.ring().outgoing_before(u32::MAX);
    let message = format!(
        "signing keys before {outgoing_before} are being retired, and still count until most relays, with two \
         custodians of each partition, have saved everything under a new key"
    );
    (outgoing_before > state.roster.oldest_signer).then(|| problem("retirement_pending", message, None))
}

fn lost_missions(state: &State) -> Option<Problem> {
    const NAMED_MAX: usize = 5;
    let lost = state.directory.without_mission().count();
    let names: Vec<_> =
        state.directory.without_mission().take(NAMED_MAX).map(|device| &*device.name).collect();
    let message = format!(
        "a restore has lost the mission of {} ({}{}), so selecting by mission is refused",
        count(lost, "device"),
        names.join(", "),
        if lost > NAMED_MAX { ", …" } else { "" }
    );
    (lost > 0).then(|| problem("mission_lost", message, "postern device import ROSTER".to_owned()))
}
