//! What a key has done that `--issued-by` cannot undo. The answer names each, with what the operator must do.

use super::given_up;
use crate::leader::admin::session::check;
use crate::leader::wording::argument;
use crate::state::released::zones;
use crate::state::{Detail, GIVEN_UP, Record, State, Suspects, Verb};

pub(super) fn of(state: &State, suspects: &Suspects) -> Vec<String> {
    let (operators, is_own) = (&state.operators, |it: &(u32, &Record)| suspects.include_record(it.1));
    let is_trusted = |it: &(u32, &Record)| {
        !is_own(it) && it.1.is_among(operators, |it| operators.all[it.by].revoked.is_none())
    };
    let subject = |index| &state.audit.words(index).subject;
    let confirmations = state.audit.newest_first().filter(|it| it.1.verb == Verb::ConfirmTime);
    let steps = confirmations
        .take_while(|it| !is_trusted(it))
        .filter(|it| is_own(it) && it.1.detail == Detail::TimeStep);
    let steps = steps.map(|(index, _)| {
        format!(
            "it has confirmed the time, with {}: check the authority nodes' clocks, and run `postern authority confirm-time`",
            subject(index)
        )
    });
    let given_up = given_up::requests(state, suspects).map(|(index, _, named)| {
        let rest = if named.has_more { ", whose further names may be lost, and NOT closed" } else { "" };
        format!(
            "it has given up \"{}\"{rest}: repeat that request",
            subject(index).trim_start_matches(GIVEN_UP)
        )
    });
    let zones = zones::untraced(state).filter(is_own).map(|(index, it)| {
        format!(
            "its `{}` at {} may have changed zones ({}), and a restore has lost whose, so orders that go by a zone with no known author are held: sync a roster that has every zone",
            it.verb.words(),
            check::date(state, it.at),
            subject(index)
        )
    });
    steps.chain(given_up).chain(zones).collect()
}

/// A mark cannot be suspended. `revoke --issued-by` takes it away.
pub(super) fn of_server(name: &str) -> String {
    format!(
        "it has marked {name:?} as a server, which rosters spare: if that is a person's phone, run `postern device unmark-server {}`",
        argument(name)
    )
}
