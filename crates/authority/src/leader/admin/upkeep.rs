//! The authority's own signing key and clock.

mod rotation;

use postern_admin::{Error, ErrorKind, Response};
use postern_wire::limits::CLOCK_DRIFT_PERCENT;
use postern_wire::{Hash, RequestId, Time, TimeBounds};

use super::session::call::{Call, Outcome, done};
use super::session::check;
use crate::clock::Clock;
use crate::state::{Change, Cut, Lag, Setback};
pub(super) use rotation::rotate_signer;

pub(super) fn confirm_time(call: &mut Call, own: Time) -> Outcome {
    let unread =
        || Error::new(ErrorKind::Unavailable, "too few authority nodes' clocks can be read just now");
    let wall = call.turn.agreed_wall().ok_or_else(unread)?;
    if Clock::set(wall, call.turn.now).is_none() {
        return Err(check::refused("the authority nodes' wall clocks disagree; set them right first"));
    }
    // Either may be somewhat off, so the bounds cover both.
    let time = wall.covering(TimeBounds { early: own, late: own });
    let clock = Clock::set(time, call.turn.now).ok_or_else(|| {
        let seconds = time.width().as_secs_f32().round();
        check::refused(format!(
            "the authority nodes' wall clocks are {seconds} s from yours; set the wrong ones right first"
        ))
    })?;
    let step = (i128::from(time.early.0) - i128::from(call.time().early.0)) / 1000;
    // A gap that no running machine spans is taken for an outage, in which nothing was stamped.
    let carried = call.reign.timekeeping().carried_time(call.turn);
    let checkpoint = call.state().lead.checkpoint;
    let lag = carried.and_then(|old| Lag::between(old, time, checkpoint));
    let old = call.time();
    call.reign.set_clock(call.turn, clock);
    let audit = call.audit("authority confirm-time", format!("a step of {step} s"));
    let mut changes = Vec::from_iter(lag.map(Change::NoteLag).into_iter().chain([audit]));
    changes.extend(carried.is_none_or(|old| !old.meets(time)).then_some(Change::NoteTimeSet(time.early)));
    if time.late < old.early {
        changes.extend(set_back(call, Setback { checkpoint, from: old.late, to: time.early }));
    }
    // A repeat would bear a time that has grown old, and be refused.
    call.log(changes, |call| call.confirm_if_possible(|_| done(Response::Done)))
}

/// From when the time was surely ahead: since it was last set, unless it can have drifted by the whole step since.
fn ahead_since(call: &Call, step: Setback) -> Time {
    let drifting = (step.from.0 - step.to.0).saturating_mul(100) / u64::from(CLOCK_DRIFT_PERCENT);
    let set_at = call.state().time_set_at.unwrap_or(step.from);
    set_at.max(Time(step.from.0.saturating_sub(drifting))).min(call.time().late)
}

/// A grant that was made while the time was ahead has its end from the wrong time too, so that is moved by the step.
fn set_back(call: &Call, step: Setback) -> Vec<Change> {
    const REASON: &str = "granted while the time was ahead";
    let (directory, now, since) = (&call.state().directory, call.time(), ahead_since(call, step));
    let misdated = directory.grants().indexed().map(|(index, _)| index).filter(|index| {
        directory.grants().explicit_until(*index) > now.early
            && directory
                .last_explicit_issue(*index)
                .is_some_and(|it| directory.dates().moment(it.at).at > since)
            && directory.edges().is_latest(*index)
    });
    let cuts = misdated.map(|index| {
        let until = Time(directory.grants().explicit_until(index).0.saturating_sub(step.from.0 - step.to.0));
        Cut { grant: index, until: Some(until), only_if_withdrawn: false }
    });
    let cuts = Vec::from_iter(cuts.filter(|cut| directory.loss(*cut, now.early).is_some()));
    let mut changes = vec![Change::SetBack(step)];
    if !cuts.is_empty() {
        let [from, to] = [step.from, step.to].map(|time| time.0.to_be_bytes());
        let request = RequestId(Hash::of(&[b"postern/1/setback", &from, &to]).first_half());
        let audit = call.audit_of_revocation(request, "shorten", check::count(cuts.len(), "edge"), REASON);
        let order = call.bare_order(request, Vec::new(), REASON);
        changes.extend([Change::SyncGrants { cuts, order, now: now.early }, audit]);
    }
    changes
}
