//! A relay's worker threads. They finish in any order, and one may freeze with a batch in its hands.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use postern_relay::{Batch, Encoded, Encoders};

use super::World;
use super::hosts::HostId;
use crate::clock::MS;
use crate::trace;

/// Those of one boot.
#[derive(Clone, Default)]
pub(crate) struct Workers(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    batch_bytes_min: usize,
    begun: Vec<Batch>,
    done: VecDeque<Encoded>,
    /// How many workers are frozen, and what they have.
    frozen: usize,
    held: Vec<Batch>,
}

impl Workers {
    /// `None` for a relay on one core. Runs have few bundles, so most workers take batches of any size.
    pub(super) fn drawn(luck: u8) -> Option<Self> {
        let batch_bytes_min = [None, Some(0), Some(0), Some(1 << 10)][usize::from(luck % 4)]?;
        Some(Self(Rc::new(State { batch_bytes_min, ..State::default() }.into())))
    }

    pub(crate) fn freeze(&self, count: usize) {
        self.0.borrow_mut().frozen += count;
    }

    /// The batches go on in the relay's next turn.
    pub(crate) fn thaw(&self, count: usize) {
        let State { begun, frozen, held, .. } = &mut *self.0.borrow_mut();
        *frozen -= count;
        begun.extend(held.drain(held.len().min(*frozen)..));
    }
}

impl Encoders for Workers {
    fn wants(&mut self, bytes: usize) -> bool {
        bytes >= self.0.borrow().batch_bytes_min
    }

    fn begin(&mut self, batch: Batch) {
        self.0.borrow_mut().begun.push(batch);
    }

    fn next_done(&mut self) -> Option<Encoded> {
        self.0.borrow_mut().done.pop_front()
    }
}

impl World {
    pub(super) fn turn_workers(&mut self, host: HostId) {
        let workers = self.relay(host).workers.clone();
        let begun = std::mem::take(&mut workers.0.borrow_mut().begun);
        for batch in begun {
            let state = &mut *workers.0.borrow_mut();
            if state.held.len() < state.frozen && self.dice.one_of([true, false]) {
                trace::count("a worker froze with a batch");
                state.held.push(batch);
                continue;
            }
            let (delay, workers) = (self.dice.spread(20..MS), workers.clone());
            self.after(delay, move |world| {
                workers.0.borrow_mut().done.push_back(batch.encode());
                world.wake(host);
            });
        }
    }
}
