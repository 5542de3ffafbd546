//! The authority's own signing key and clock.

mod rotation;

use std::time::Duration;

use postern_admin::{Error, ErrorKind, Response};
use postern_wire::{Time, TimeBounds};

use super::session::call::{Call, Outcome, done};
use super::session::check;
use crate::clock::Clock;
use crate::state::{Change, Detail, Verb};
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
    let old = call.reign.opening().time_so_far(call.turn, call.reign.timekeeping());
    let mut ahead = if time.late < old.early { lead_over(old, time) } else { Duration::ZERO };
    if !ahead.is_zero() && call.reign.timekeeping().carried_time(call.turn, old).is_none() {
        ahead += call.state().steps.presumed_outage(ahead);
    }
    let clock = Clock::set(time.later_by(ahead), call.turn.now).ok_or_else(|| {
        let seconds = time.width().as_secs_f32().round();
        check::refused(format!(
            "the authority nodes' wall clocks are {seconds} s from yours; set the wrong ones right first"
        ))
    })?;
    let step = (i128::from(time.early.0) - i128::from(old.early.0)) / 1000;
    call.reign.set_clock(call.turn, clock);
    let line = call.line(Verb::ConfirmTime, format!("a step of {step} s"));
    let mut changes = vec![line.with(if step == 0 { Detail::None } else { Detail::TimeStep }).into()];
    if !ahead.is_zero() {
        let (offset, founded_at) = (call.state().steps.utc_offset() + ahead, call.state().audit.first_date());
        changes.push(Change::SetUtcOffset { at: time.early + ahead, offset, founded_at });
    }
    // A repeat would bear a time that has grown old, and be refused.
    call.log(changes, |call| call.confirm_if_possible(|_| done(Response::Done)))
}

/// The offset that puts `right` in the middle of `old`, and takes back no time that has surely passed.
fn lead_over(old: TimeBounds, right: TimeBounds) -> Duration {
    let spare_ms = old.width().saturating_sub(right.width()).as_millis() as u64;
    old.early - right.early + Duration::from_millis(spare_ms / 2)
}
