//! The authority's own signing key and clock.

mod rotation;

use postern_admin::{Error, ErrorKind, Response};
use postern_wire::{Time, TimeBounds};

use super::call::{Call, Outcome, done};
use super::check;
use crate::clock::Clock;
use crate::state::{Change, Lag};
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
    // After an outage the time was unknown, and nothing was stamped by it.
    let lag = call.reign.timekeeping().clock().and_then(|old| Lag::between(old.at(call.turn.now), time));
    call.reign.set_clock(call.turn, clock);
    let audit = call.audit("authority confirm-time", format!("a step of {step} s"));
    let changes = lag.map(Change::NoteLag).into_iter().chain([audit]).collect();
    // A repeat would bear a time that has grown old, and be refused.
    call.log(changes, |call| call.confirm_if_possible(|_| done(Response::Done)))
}
