//! What goes wrong when a roster's sync runs with nobody watching.

use std::collections::BTreeSet;

use postern_admin::{Problem, utc_date};
use postern_wire::{Time, pb};

use super::View;
use super::naming::{NAMED_MAX, some, whose_roster};
use crate::leader::isolation::Cause;
use crate::leader::wording::{argument, count, problem};
use crate::state::{DeviceIndex, State};

pub(super) fn add(view: View, problems: &mut Vec<Problem>, notes: &mut Vec<Problem>) {
    let state = view.state;
    // A closed log may lack the cards that would clear these.
    if state.restore.is_closed {
        return;
    }
    problems.extend(cut_off(state));
    let is_refused =
        |it: &&pb::SyncsDossier| state.roster_fault(&it.missions).is_some_and(|it| it.is_refused);
    let stopped_syncs = state.stopped_syncs(state.lead.time.early).filter(|it| !is_refused(it));
    problems.extend(stopped_syncs.map(|it| stopped(state, it)));
    // Where an operator is at work, it is only a step on the way.
    if state.expects_syncs() { problems } else { &mut *notes }.extend(isolated(view, Cause::Oversight));
    notes.extend(isolated(view, Cause::Rule));
}

fn names(state: &State, devices: impl Iterator<Item = DeviceIndex>) -> Vec<String> {
    devices.map(|it| argument(&state.directory.devices()[it].name)).collect()
}

fn cut_off(state: &State) -> Option<Problem> {
    let names = names(state, state.cut_off_unlisted());
    let mend = format!("postern device mark-server {}", names.first()?);
    let message = format!(
        "a sync has cut off {}, which no roster has ever listed. `postern device mark-server NAME` gives a server its \
         missions back, and syncs then spare it. Put a person on the roster, or else revoke her phone",
        some(names)
    );
    Some(problem("never_listed", message, mend))
}

fn stopped(state: &State, pb::SyncsDossier { missions, last, .. }: &pb::SyncsDossier) -> Problem {
    let message = format!(
        "no roster{} has gone in since about {}, and the next is overdue, so whoever has left since still gets mail; check \
         the job that runs `postern device sync`. If no other is to follow, run `postern device dismiss-roster`",
        whose_roster(missions),
        utc_date(state.steps.utc(Time(*last)))
    );
    problem("roster_overdue", message, None)
}

fn isolated(View { state, reign, .. }: View, cause: Cause) -> Option<Problem> {
    let (first, further) = reign.isolation.members(&state.directory, cause, state.lead.time.early);
    if first.is_empty() || state.directory.devices().unrevoked() < 2 {
        return None;
    }
    let missions = BTreeSet::from_iter(first.iter().flat_map(|it| state.directory.missions().names_of(*it)));
    let total = first.len() + further;
    let advice = match cause {
        Cause::Oversight => {
            "Give each a rule with `postern mission set`, even if that is `--talk none`, and a lead with `postern mission \
             join --lead`. A sync does both for new missions with --default-lead"
        }
        Cause::Rule => "They are alone there, or the rules let nobody talk",
    };
    let message = format!(
        "{} can write to nobody: {}{}. Their missions are {}. {advice}",
        count(total, "member"),
        names(state, first.iter().copied().take(NAMED_MAX)).join(", "),
        if total > NAMED_MAX.min(first.len()) { " and others" } else { "" },
        some(missions.into_iter().map(argument).collect())
    );
    Some(problem("members_isolated", message, None))
}
