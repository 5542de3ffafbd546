//! A process that gets little of a core.

use crate::clock::{MS, Micros};

/// A real shell ends a turn after its time slice, however slow the machine.
const TURN_MAX: Micros = 500 * MS;
/// Most turns take so many, if they are there.
const EVENTS_A_TURN: Micros = 64;

#[derive(Default)]
pub(crate) struct Throttle {
    /// What each event and each poll costs. Faults overlap, so each adds its own cost, and takes it away again.
    pub(crate) step_cost: Micros,
    turn_began: Micros,
    busy_until: Micros,
}

impl Throttle {
    pub(super) fn charge_step(&mut self, turn_began: Micros) {
        self.turn_began = turn_began;
        self.busy_until = (self.busy_until.max(turn_began) + self.step_cost).min(turn_began + TURN_MAX);
    }

    /// For the end of a turn: how long an event that came now would wait behind it, and behind those `unread`.
    pub(super) fn delay(&self, turn_began: Micros, unread: usize) -> Micros {
        self.put_off(turn_began) - turn_began
            + unread as Micros * self.step_cost.min(TURN_MAX / EVENTS_A_TURN)
    }

    /// How long the turn that still keeps the process busy has lasted.
    pub(super) fn stalled_for(&self, now: Micros) -> Micros {
        if now <= self.busy_until { now - self.turn_began } else { 0 }
    }

    /// When a turn that is wanted then can begin.
    pub(super) fn put_off(&self, at: Micros) -> Micros {
        at.max(self.busy_until)
    }
}
