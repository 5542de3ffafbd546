//! The authority's own signing key and clock.

mod rotation;

use std::time::Duration;

use postern_admin::{Error, ErrorKind, Response};
use postern_wire::{Time, TimeBounds};

use super::call::{Call, Outcome, done};
use super::check;
use crate::clock::{Clock, WALLS_APART_MAX};
use crate::state::ROOT_OPERATOR;
pub(super) use rotation::rotate_signer;

/// Between the nodes' clocks and the operator's, whose request may have been retried for a while.
const OPERATOR_APART_MAX: Duration = Duration::from_secs(60);

pub(super) fn confirm_time(call: &mut Call, own: Time) -> Outcome {
    if call.reign.hearing.doubts(call.state().operators.id(call.operator)) && call.operator != ROOT_OPERATOR {
        let message = "the authority was restored and cannot yet tell which operators are revoked or demoted; set the relays' clocks right, or add --root-key FILE";
        return Err(check::refused(message));
    }
    let unread =
        || Error::new(ErrorKind::Unavailable, "too few authority nodes' clocks can be read just now");
    let wall = call.turn.agreed_wall().ok_or_else(unread)?;
    if wall.late - wall.early > WALLS_APART_MAX {
        return Err(check::refused("the authority nodes' wall clocks disagree; set them right first"));
    }
    let apart = (own - wall.late).max(wall.early - own);
    if apart > OPERATOR_APART_MAX {
        let seconds = apart.as_secs();
        return Err(check::refused(format!(
            "the authority nodes' wall clocks are {seconds} s from yours; set the wrong ones right first"
        )));
    }
    // Either may be somewhat off, so the bounds cover both.
    let time = TimeBounds { early: wall.early.min(own), late: wall.late.max(own) };
    let step = (i128::from(time.early.0) - i128::from(call.time().early.0)) / 1000;
    let audit = call.audit("authority confirm-time", format!("a step of {step} s"));
    call.reign.set_clock(call.turn, Clock::set(time, call.turn.now));
    call.log(vec![audit], |_| done(Response::Done))
}
