//! What a key has done that `--issued-by` cannot undo. The answer names each, with what the operator must do.

use postern_admin::{AuditEntry, Selection};

use super::{given_up, old_zones};
use crate::leader::admin::restrict::selection::{is_entry_hit, was_issued};
use crate::leader::admin::session::check;
use crate::leader::admin::upkeep::{CONFIRMING, has_moved_time};
use crate::state::State;

pub(super) fn of(state: &State, selection: &Selection) -> Vec<String> {
    let is_hit = was_issued(state, selection);
    let is_own = |entry: &&AuditEntry| is_entry_hit(state, &is_hit, entry);
    let is_trusted = |entry: &AuditEntry| {
        let keys = state.operators.named(&entry.operator);
        !is_own(&entry) && keys.into_iter().any(|it| state.operators.all[it].revoked.is_none())
    };
    let confirmations = state.audit.newest_first().map(|it| it.1).filter(|it| it.action == CONFIRMING);
    let steps = confirmations.take_while(|it| !is_trusted(it)).filter(is_own).filter(|it| has_moved_time(it));
    let steps = steps.map(|it| {
        format!(
            "it has confirmed the time, with {}: check the authority nodes' clocks, and run `postern authority confirm-time`",
            it.subject
        )
    });
    let given_up = given_up::requests(state, selection).into_iter().map(|(_, words)| {
        let rest =
            if words.contains('…') { ", whose further names may be lost, and NOT closed" } else { "" };
        format!("it has given up \"{words}\"{rest}: repeat that request")
    });
    let zones = old_zones::untraced(state).filter(is_own).map(|it| {
        format!(
            "its `{}` at {} may have changed zones ({}), and a restore has lost whose, so orders that go by a zone with no known author are held: sync a roster that has every zone",
            it.action,
            check::date(state, it.at),
            it.subject
        )
    });
    steps.chain(given_up).chain(zones).collect()
}
