//! Spreads a long directory over many transactions, so that sending need not wait until all of it is verified. And
//! gathers the parcels of a catch-up into one, since each transaction costs a sync.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;
use postern_wire::pb::to_device::Kind as Frame;

use super::Input;
use crate::inbox::Parcel;

/// The cards and grants that one transaction takes: some 10 ms of work.
const PAPERS_A_TURN: usize = 256;
/// No more than these share one frame's papers.
const THREADS_MAX: usize = 4;
/// Past this, nothing is put off. It has room for the directory of 100,000 peers.
const BYTES_MAX: usize = 64 << 20;
/// This much repays a sync.
const GATHERED_BYTES_MAX: usize = 2 << 20;

/// The serving relay's frames that wait for their turn.
#[derive(Default)]
pub(super) struct Backlog {
    inputs: VecDeque<Input>,
    bytes: usize,
    papers_taken: usize,
    /// What waited when this turn began.
    bytes_at_start: usize,
    /// While only parcels wait, and more are on their way.
    gathering: Option<Gathering>,
}

#[derive(Clone, Copy)]
struct Gathering {
    ends_by: BootTime,
    /// Unless more come before.
    ends_at: BootTime,
}

impl Backlog {
    /// Answers and pongs mean the same whatever the directory says, and go first. All else keeps its order.
    pub(super) fn push(&mut self, input: Input) {
        self.bytes += weight(&input);
        match input {
            Input::Frame(Frame::Answers(_) | Frame::Pong(_), _) => self.inputs.push_front(input),
            Input::Parcels(..) if self.bytes < GATHERED_BYTES_MAX => self.inputs.push_back(input),
            _ => {
                self.stop_gathering();
                self.inputs.push_back(input);
            }
        }
    }

    /// For parcels that are about to be pushed, and that a verdict is to follow. They wait for it for `time_max` from the
    /// first on, or until none has come for `lull_max`.
    pub(super) fn gather(&mut self, now: BootTime, time_max: Duration, lull_max: Duration) {
        let first = (self.is_empty() && !time_max.is_zero()).then(|| now + time_max);
        let ends_by = self.gathering.map(|gathering| gathering.ends_by).or(first);
        self.gathering = ends_by.map(|ends_by| Gathering { ends_by, ends_at: ends_by.min(now + lull_max) });
    }

    pub(super) fn gathers_until(&self) -> Option<BootTime> {
        self.gathering.map(|gathering| gathering.ends_at)
    }

    pub(super) fn stop_gathering(&mut self) {
        self.gathering = None;
    }

    /// `None` also once this turn has had its share, unless `all` is wanted. That share grows with the `threads`.
    pub(super) fn pop(&mut self, all: bool, threads: usize) -> Option<Input> {
        if self.gathering.is_some() && matches!(self.inputs.front()?, Input::Parcels(..)) {
            return None;
        }
        if let Input::Frame(Frame::Directory(update), _) = self.inputs.front()? {
            if self.papers_taken >= PAPERS_A_TURN && !self.is_full() && !all {
                return None;
            }
            self.papers_taken +=
                (update.cards.len() + update.grants.len()).div_ceil(threads.clamp(1, THREADS_MAX));
        }
        self.inputs.pop_front().inspect(|input| self.bytes -= weight(input))
    }

    /// While more comes than is taken, reading goes first and a turn takes one frame: an answer may be far behind.
    pub(super) fn end_turn(&mut self) {
        let has_grown = std::mem::replace(&mut self.bytes_at_start, self.bytes) < self.bytes;
        self.papers_taken = if has_grown { PAPERS_A_TURN - 1 } else { 0 };
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes > BYTES_MAX
    }

    pub(super) fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }
}

fn weight(input: &Input) -> usize {
    size_of::<Input>()
        + match input {
            Input::Parcels(parcels, _) => parcels.iter().map(Parcel::weight).sum(),
            Input::Frame(_, bytes) => *bytes,
            _ => 0,
        }
}
