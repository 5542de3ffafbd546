//! The calls of `sync` that are under way. They share one link, and each has its own mode, budget and answer.
//!
//! The link does what the most demanding of them asks, within the budget that ends first. When that is spent, its call
//! has its answer, and the others dial again.

use std::collections::BTreeMap;

use super::{SyncLimits, Synced};
use crate::{Delay, Device, Error, Mode, Result};

#[derive(Default)]
pub(super) struct Syncs {
    calls: BTreeMap<u64, Call>,
    last_id: u64,
    /// The call whose budget the device keeps to.
    payer: Option<u64>,
    /// The mode while there is no call.
    resting_mode: Mode,
}

struct Call {
    /// `Offline` once it has no more use for the link.
    mode: Mode,
    /// The device's count of spent bytes at which its budget ends.
    limit: Option<u64>,
    delay: Delay,
    answer: Option<Result<Synced>>,
}

impl Syncs {
    pub(super) fn begin(&mut self, device: &mut Device, limits: SyncLimits) -> u64 {
        let mode = if limits.collect { Mode::Collect } else { Mode::SendOnly };
        let limit = limits.bytes.map(|bytes| device.spent_bytes().saturating_add(bytes));
        device.fetch_outcomes();
        self.add(device, mode, limit)
    }

    /// Keeps a link up until the call's [end](Self::end).
    pub(super) fn hold_link(&mut self, device: &mut Device) -> u64 {
        self.add(device, Mode::SendOnly, None)
    }

    fn add(&mut self, device: &mut Device, mode: Mode, limit: Option<u64>) -> u64 {
        self.last_id += 1;
        self.calls.insert(self.last_id, Call { mode, limit, delay: Delay::Unreachable, answer: None });
        self.steer(device, mode);
        self.last_id
    }

    /// For after each poll, so that no call misses an end that another's start undoes.
    pub(super) fn judge(&mut self, device: &mut Device) {
        let cut_short = device.cut_short_by();
        for (id, call) in self.calls.iter_mut().filter(|(_, call)| call.mode != Mode::Offline) {
            let is_spent = cut_short.is_some() && self.payer == Some(*id);
            let answer = match device.unfinished_as(call.mode) {
                _ if device.is_revoked() => Some(Err(Error::Revoked)),
                _ if is_spent && cut_short == Some(Delay::DiskFull) => {
                    Some(Ok(Synced::OutOfTime(Delay::DiskFull)))
                }
                _ if is_spent => Some(Ok(Synced::OutOfBytes)),
                None => Some(Ok(Synced::Done)),
                Some(Delay::DiskFull) => Some(Ok(Synced::OutOfTime(Delay::DiskFull))),
                Some(delay) => {
                    call.delay = delay;
                    None
                }
            };
            call.answer = call.answer.take().or(answer);
            if is_spent {
                call.mode = Mode::Offline;
            }
        }
        if cut_short.is_some() {
            self.steer(device, Mode::Offline);
        }
    }

    pub(super) fn answer(&self, id: u64) -> Option<Result<Synced>> {
        self.calls[&id].answer.clone()
    }

    /// Returns what the call last waited for.
    pub(super) fn end(&mut self, device: &mut Device, id: u64) -> Delay {
        let call = self.calls.remove(&id).expect("a call ends once");
        self.steer(device, Mode::Offline);
        call.delay
    }

    /// Stays at least in this mode from now on.
    pub(super) fn stay(&mut self, device: &mut Device, mode: Mode) {
        self.resting_mode = self.resting_mode.max(mode);
        self.steer(device, mode);
    }

    /// Gives this answer to the calls that have none yet, and goes offline.
    pub(super) fn hang_up(&mut self, device: &mut Device, answer: &Result<Synced>) {
        self.resting_mode = Mode::Offline;
        for call in self.calls.values_mut() {
            call.mode = Mode::Offline;
            call.answer.get_or_insert_with(|| answer.clone());
        }
        self.steer(device, Mode::Offline);
    }

    /// Whoever has just `asked` to collect gets a new verdict.
    fn steer(&mut self, device: &mut Device, asked: Mode) {
        let live = || self.calls.iter().filter(|(_, call)| call.mode != Mode::Offline);
        let first_to_end = live().filter_map(|(id, call)| Some((call.limit?, *id))).min();
        let mode = live().map(|(_, call)| call.mode).fold(self.resting_mode, Mode::max);
        let payer = first_to_end.map(|(_, id)| id);
        if std::mem::replace(&mut self.payer, payer) != payer {
            device.set_budget(first_to_end.map(|(limit, _)| limit.saturating_sub(device.spent_bytes())));
        }
        if device.mode() != mode || asked == Mode::Collect {
            device.set_mode(mode);
        }
    }
}
