//! Rosters that have not gone in, and mail that is held for a doubt. Held mail expires, so each is a problem.

use postern_admin::{Problem, utc_date};
use postern_wire::{Time, pb};

use super::naming::{some, whose_roster};
use crate::leader::wording::{argument, problem};
use crate::state::{Doubt, State};

const DOUBTS: [(Doubt, &str); 2] = [
    (
        Doubt::HasLeft,
        "a roster that was refused says that they have left; the next sync that succeeds settles that, and `postern resume \
         --device NAME` frees one now",
    ),
    (
        Doubt::LateRepeat,
        "a request to revoke them had no Idempotency-Key, and may have meant their earlier phones; revoke each that is \
         stolen, and run `postern resume --device NAME` for the others",
    ),
];
const REGRANTED: &str = "a request to revoke those edges had no Idempotency-Key, and may have meant their earlier grants; \
    revoke each that is to end, and run `postern resume --edge FROM:TO` for the others";
const UNKNOWN_PLACE: &str = "the roster leaves those places out, and a release before 0.6.0 did not note who gave them; \
    `postern mission join` confirms one, and `postern mission leave` ends it";
const UNKNOWN_ZONE: &str = "a key that was cut off by --issued-by may have given them their zones, and a restore has lost \
    which; sync a roster that has every zone";

pub(super) fn problems(state: &State) -> impl Iterator<Item = Problem> {
    let phones = DOUBTS.into_iter().filter_map(|(doubt, why)| {
        let names = state.held_for(doubt).into_iter().map(|it| argument(&state.directory.devices()[it].name));
        held(names.collect(), why)
    });
    let (devices, missions) = (state.directory.devices(), state.directory.missions());
    let place = |(device, mission)| {
        format!("{} in {}", argument(&devices[device].name), argument(&missions[mission].name))
    };
    let edge = |ends: [_; 2]| argument(&ends.map(|it| &*devices[it].name).join(":"));
    let edges = held(state.edges_held_for(Doubt::LateRepeat).into_iter().map(edge).collect(), REGRANTED);
    let places = held(state.held_places().into_iter().map(place).collect(), UNKNOWN_PLACE);
    let zones = held(state.directory.held_for_zones().map(place).collect(), UNKNOWN_ZONE);
    state.roster_faults().map(|it| roster(state, it)).chain(phones).chain(edges).chain(places).chain(zones)
}

fn held(whose: Vec<String>, why: &str) -> Option<Problem> {
    let message = |whose| format!("mail is held, until it expires, for {}: {why}", some(whose));
    (!whose.is_empty()).then(|| problem("mail_held", message(whose), None))
}

fn roster(
    state: &State,
    pb::RosterFaultDossier { missions, fault, is_refused, since }: &pb::RosterFaultDossier,
) -> Problem {
    let whose = whose_roster(missions);
    let (code, fate) = match is_refused {
        true => ("roster_refused", "was refused, so whoever it only leaves out may still get mail"),
        false => ("roster_rows_kept_out", "went in without some rows, whose people miss their orders"),
    };
    let since = utc_date(state.steps.utc(Time(*since)));
    let message = format!(
        "no roster{whose} has gone in whole since {since}. The last {fate}: {fault}. If no other is to follow, run \
         `postern device dismiss-roster`"
    );
    problem(code, message, None)
}
