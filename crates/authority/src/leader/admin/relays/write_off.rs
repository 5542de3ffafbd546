//! Giving up dead relays, and what that may lose.

use std::collections::BTreeSet;

use postern_admin::{Error, ErrorKind, Response, WitnessWriteOff, WriteOff, WrittenOff};
use postern_wire::RelayId;

use crate::leader::admin::relays::find;
use crate::leader::admin::session::call::{Call, Outcome, done, when};
use crate::leader::admin::session::check;
use crate::leader::diagnosis::survey::copies;
use crate::leader::wording::argument;
use crate::state::{Change, Duty, State, Verb, relay_id};

pub(crate) fn write_off(call: &mut Call, write_off: WriteOff) -> Outcome {
    check::reason(&write_off.reason)?;
    let from = call.reign.relays().tracker.knows_who_is_up_from();
    when(move |call| call.has_reached(from), |call| judge(call, write_off))
}

fn judge(call: &mut Call, write_off: WriteOff) -> Outcome {
    let (state, now) = (call.state(), call.turn.now);
    let ids =
        write_off.relays.iter().map(|name| find_only_one(state, name)).collect::<Result<BTreeSet<_>, _>>()?;
    if ids.is_empty() {
        return Err(check::bad_input("no relay is named"));
    }
    let is_running =
        |id: &&RelayId| call.reign.relays().tracker.is_up(**id, now) && state.roster.refusal(**id).is_none();
    if let Some(running) = ids.iter().find(is_running) {
        let name = argument(&state.roster.name(*running));
        return Err(check::refused(format!(
            "relay {name} is running; `postern relay drain {name}` moves its copies without loss"
        )));
    }
    let outcome = assess(call, &ids);
    if write_off.preview {
        return done(Response::WrittenOff(outcome));
    }
    if write_off.shown_at_risk.is_some_and(|shown| outcome.partitions_at_risk > shown) {
        return Err(check::refused("more may be lost now than the preview showed; nothing was changed"));
    }
    let mut changes: Vec<_> = ids.iter().map(|id| Change::SetDuty(*id, Duty::WrittenOff)).collect();
    match &write_off.root_order {
        Some(order)
            if order.verify_root(state.keys.ring().root()).is_ok_and(|order| order == outcome.order) =>
        {
            // Relays that went earlier may still count among the witnesses, and cannot be heard either.
            let gone = state.roster.relays.keys().filter(|id| state.roster.refusal(**id).is_some());
            changes.push(Change::DropWitnesses(ids.iter().chain(gone).copied().collect()));
        }
        Some(_) => {
            return Err(Error::new(
                ErrorKind::Forbidden,
                "the root key has not signed for exactly these relays",
            ));
        }
        None if outcome.needs_root => {
            return Err(check::refused(
                "too few relays are left to witness this, so it needs the root key's signature",
            ));
        }
        None => {}
    }
    changes
        .push(call.line(Verb::RelayWriteOff, write_off.relays.join(", ")).because(&write_off.reason).into());
    call.log(changes, |call| {
        let answer = |_: &mut Call| done(Response::WrittenOff(outcome));
        // A leader that also lacks the time or the key feeds no relay, and the operator must get to that next step.
        if call.reign.opening().is_open() { answer(call) } else { call.confirm_if_possible(answer) }
    })
}

/// A write-off is final, so it does not guess which of two relays is meant.
fn find_only_one(state: &State, name: &str) -> Result<RelayId, Error> {
    let id = find(state, name)?;
    let Some(earlier) = state.roster.awaited_namesake(name) else { return Ok(id) };
    let [earlier, later] = [earlier, id].map(|id| argument(&state.roster.name_with_id(id)));
    Err(check::refused(format!("two relays have had that name: pass {earlier} for the earlier, or {later}")))
}

fn assess(call: &Call, ids: &BTreeSet<RelayId>) -> WrittenOff {
    let (state, tracker, now) = (call.state(), &call.reign.relays().tracker, call.turn.now);
    let can_witness = |id| !ids.contains(&id) && state.roster.refusal(id).is_none();
    let mut outcome = WrittenOff {
        order: WitnessWriteOff { relays: ids.iter().copied().collect() },
        needs_root: !call.reign.opening().is_informed()
            || (state.restore.is_closed && !call.reign.opening().wait(state).needed().is_disjoint(ids))
            || state.roster.short_of_majority(|id| can_witness(id) && tracker.is_up(id, now)) > 0,
        bundles: ids
            .iter()
            .filter_map(|id| tracker.report(*id, now))
            .fold(0, |sum, (report, _)| report.bundles.saturating_add(sum)),
        lacks_reports: !call.reign.opening().is_open(),
        ..Default::default()
    };
    for (partition, copies) in (0..).zip(copies(state, tracker, now)) {
        if state.roster.keepers(partition).any(|card| ids.contains(&relay_id(card))) {
            outcome.partitions += 1;
            if copies.iter().filter(|(relay, _, copy)| copy.whole && !ids.contains(relay)).count() < 2 {
                outcome.partitions_at_risk += 1;
                outcome.devices_at_risk += state.directory.devices().count_in(partition);
            }
        }
    }
    outcome
}
