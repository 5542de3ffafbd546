//! Places a bundle with very many recipients in steps, each in a transaction of its own, and as fast as relays accept it.
//!
//! Its copies wait in their lines like any others, so a kill loses nothing. Few edges have positions to submit at a time,
//! so the device's other mail goes between the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::{BootTime, GrantId};

use super::Sender;
use super::placing::{place_firsts, place_waiting};
use crate::Result;

/// As many as a link has tickets for, and one that is ready for when answers come.
const STEPS_UNDER_WAY_MAX: usize = 3;
/// Edges that relays refuse, or that have no link, keep no others waiting for longer than this.
const PATIENCE: Duration = Duration::from_secs(1);
/// Between two steps, for the application's calls and the relay's answers.
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Window {
    /// The edges of the last steps on which relays have yet to accept.
    awaited: Vec<GrantId>,
    moved_at: BootTime,
}

impl Window {
    fn add(&mut self, placed: Vec<GrantId>, now: BootTime) {
        self.awaited.extend(placed);
        self.moved_at = now;
    }

    fn opens_at(&mut self, unaccepted: &BTreeSet<GrantId>, step: usize, now: BootTime) -> BootTime {
        if self.awaited.extract_if(.., |grant| !unaccepted.contains(grant)).count() > 0 {
            self.moved_at = now;
        } else if now - self.moved_at >= PATIENCE {
            self.awaited.clear();
        }
        if self.awaited.len().div_ceil(step) < STEPS_UNDER_WAY_MAX { now } else { self.moved_at + PATIENCE }
    }
}

pub(crate) fn take_step(s: &mut Sender) -> Result<()> {
    if opens_at(s) != Some(s.tx.now) {
        return Ok(());
    }
    let names = s.lines.resume(s.tx.config.copies_a_step.get(), s.passed());
    let placed = place_firsts(s, &names)?;
    s.window.add(placed, s.tx.now);
    place_waiting(s)
}

pub(crate) fn next_step_at(s: &mut Sender) -> Option<BootTime> {
    opens_at(s).map(|at| at.max(s.tx.now + PAUSE))
}

fn opens_at(s: &mut Sender) -> Option<BootTime> {
    let step = s.tx.config.copies_a_step.get();
    s.lines.has_put_off().then(|| s.window.opens_at(s.edges.unaccepted(), step, s.tx.now))
}
