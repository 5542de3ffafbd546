//! Who may read next, when the disk or the thread cannot serve every drain at once.
//!
//! The first in line reads as much as its link takes, and those behind it get what is left. So drains finish one after
//! another, instead of all of them late.
//!
//! Drains get only the time that nothing else wants. Each bundle that goes out comes back as work, in a receipt here and
//! its copies at two peers, and that work queues with live mail. So past capacity, this line is the only queue that grows.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, IdMap, LinkId};

/// A drain ranks as if it had come this much later for each bundle, so it lets shorter ones pass, but only
/// for a bounded time.
const HANDICAP_A_BUNDLE: Duration = Duration::from_micros(100);
const HANDICAP_MAX: Duration = Duration::from_secs(1);
/// After this many records from the disk a drain goes to the back, or a huge one would hold up all others.
const RECORDS_A_TICKET: u32 = 8_192;
/// A device that loses its link and is back within this time keeps its place.
const TICKET_LIFE: Duration = Duration::from_secs(60);
/// What drains may begin in one turn: a millisecond or two of work. So many bytes cost as much as a record.
const RECORDS_A_TURN: u32 = 512;
const BYTES_A_RECORD: usize = 2 << 10;
/// Senders that never pause must not stop all drains.
const TURNS_PASSED_MAX: u32 = 7;
/// The line's pace is that of about half as much of the past as it looks ahead, within these bounds. So a short line soon
/// notices that other work has filled the thread, and a long one takes no moment's hurry for the rule.
const PACE_MEMORY_MIN: Duration = Duration::from_millis(400);
const PACE_MEMORY_MAX: Duration = Duration::from_secs(8);
/// Until more is known, a turn's share is taken to need this long.
const USUAL_TURN: Duration = Duration::from_millis(5);
/// One long pause says nothing of the pace.
pub(super) const STEP_MAX: Duration = Duration::from_millis(150);

/// A drain is called for each of its first few windows, and then needs a turn to pack that window and one to write it.
const CALLS_A_DRAIN: f64 = 4.0;
const TURNS_A_WINDOW: f64 = 2.0;
/// Each kind of work has its slice, so only a starved thread takes this long for a turn.
const LONG_TURN: Duration = Duration::from_millis(40);
/// The means of turns are those of about so many samples.
const SAMPLES_A_MEAN: u32 = 8;

struct Ticket {
    rank: BootTime,
    records_left: u32,
    used_at: BootTime,
    /// The session that stands in line with it.
    link: Option<LinkId>,
}

#[derive(Default)]
pub(super) struct Line {
    tickets: IdMap<DeviceId, Ticket>,
    /// Each with the records that it will ask for before it is done or goes to the back, and their sum.
    waiting: BTreeMap<(BootTime, DeviceId), u32>,
    records_waiting: u64,
    /// Of this turn's share.
    records_left: u32,
    turns_passed: u32,
    /// The turns that pass between two that call drains, and the length of one.
    mean_turns_passed: f64,
    mean_turn: Duration,
    last_step: Duration,
    turn_began: BootTime,
    /// Whether anyone was waiting then.
    was_waited_in: bool,
    /// Drains have lately asked for so many records, in so much time during which some were waiting.
    pace: (f64, Duration),
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn begin_turn(&mut self, now: BootTime, has_other_work: bool) {
        let step = now - std::mem::replace(&mut self.turn_began, now);
        self.last_step = step.min(STEP_MAX);
        let waited = if self.was_waited_in { self.last_step } else { Duration::ZERO };
        let memory = (self.time_for(self.records_waiting) / 2).clamp(PACE_MEMORY_MIN, PACE_MEMORY_MAX);
        let kept = memory.div_duration_f64(memory + step);
        self.pace = (self.pace.0 * kept, (self.pace.1 + waited).mul_f64(kept));
        self.was_waited_in = !self.is_empty();
        let passes = has_other_work && self.turns_passed < TURNS_PASSED_MAX;
        if !passes {
            self.mean_turns_passed +=
                (f64::from(self.turns_passed) - self.mean_turns_passed) / f64::from(SAMPLES_A_MEAN);
        }
        (self.records_left, self.turns_passed) =
            if passes { (0, self.turns_passed + 1) } else { (RECORDS_A_TURN, 0) };
    }

    /// What each record in line adds to the wait of those behind it.
    pub(super) fn record_time(&self) -> Duration {
        (self.pace.1 + USUAL_TURN).div_f64(self.pace.0 + f64::from(RECORDS_A_TURN))
    }

    /// Once a tick, so that long turns weigh as much as they last. The step from one turn to the next may include a rest,
    /// and the frames' `delay` a queue of many turns.
    pub(super) fn note_turn(&mut self, delay: Duration) {
        self.mean_turn = (self.mean_turn * (SAMPLES_A_MEAN - 1) + self.last_step.min(delay)) / SAMPLES_A_MEAN;
    }

    pub(super) fn has_long_turns(&self) -> bool {
        self.mean_turn >= LONG_TURN
    }

    /// Until a drain ends that has so many `records` ahead of it, its own included.
    fn time_for(&self, records: u64) -> Duration {
        let turns = CALLS_A_DRAIN * (1.0 + self.mean_turns_passed + TURNS_A_WINDOW);
        self.mean_turn.mul_f64(turns) + self.record_time().mul_f64(records as f64)
    }

    /// For a mailbox of so many `bundles` that joins now.
    pub(super) fn expected_wait(&self, bundles: u64) -> Duration {
        self.time_for(self.records_waiting + u64::from(Self::records_of(bundles)))
    }

    /// What a mailbox asks for before it is done or goes to the back.
    pub(super) fn records_of(bundles: u64) -> u32 {
        bundles.min(RECORDS_A_TICKET.into()) as u32
    }

    /// From the back: each one's link, its records, and the time until it will have had its turn.
    pub(super) fn waits(&self) -> impl Iterator<Item = (LinkId, u32, Duration)> {
        let mut through = self.records_waiting;
        self.waiting.iter().rev().filter_map(move |((_, device), &records)| {
            let wait = self.time_for(through);
            through -= u64::from(records);
            Some((self.tickets.get(device)?.link?, records, wait))
        })
    }

    fn step_out(&mut self, rank: BootTime, device: DeviceId) {
        self.records_waiting -= u64::from(self.waiting.remove(&(rank, device)).unwrap_or(0));
    }

    pub(super) fn has_time(&self) -> bool {
        self.records_left > 0
    }

    /// Without `bundles` it waits only for files, which rank last.
    pub(super) fn join(&mut self, now: BootTime, device: DeviceId, link: LinkId, bundles: Option<u64>) {
        let handicap = bundles.map_or(HANDICAP_MAX, |it| HANDICAP_A_BUNDLE.saturating_mul(it as u32));
        let ticket = self.tickets.entry(device).or_insert_with(|| Ticket {
            rank: now + handicap.min(HANDICAP_MAX),
            records_left: RECORDS_A_TICKET,
            used_at: now,
            link: None,
        });
        ticket.link = Some(link);
        let asked_for = RECORDS_A_TICKET - ticket.records_left;
        let records = Self::records_of(bundles.unwrap_or(0)).saturating_sub(asked_for);
        self.records_waiting += u64::from(records);
        self.records_waiting -= u64::from(self.waiting.insert((ticket.rank, device), records).unwrap_or(0));
    }

    pub(super) fn call_next(&mut self, now: BootTime) -> Option<LinkId> {
        let (&(rank, device), _) = self.waiting.first_key_value()?;
        self.step_out(rank, device);
        let ticket = self.tickets.get_mut(&device)?;
        ticket.used_at = now;
        ticket.link.take()
    }

    pub(super) fn charge(&mut self, device: DeviceId, records: u32, bytes: usize) {
        if records > 0 {
            self.pace.0 += f64::from(if self.was_waited_in { records } else { 0 });
            self.records_left = self.records_left.saturating_sub(records + (bytes / BYTES_A_RECORD) as u32);
        }
        if let Some(ticket) = self.tickets.get_mut(&device) {
            ticket.records_left = ticket.records_left.saturating_sub(records);
            if ticket.records_left == 0 {
                self.finish(device);
            }
        }
    }

    pub(super) fn finish(&mut self, device: DeviceId) {
        if let Some(ticket) = self.tickets.remove(&device) {
            self.step_out(ticket.rank, device);
        }
    }

    /// For a session that has ended. Its device keeps the ticket.
    pub(super) fn leave(&mut self, device: DeviceId, link: LinkId) {
        if let Some(ticket) = self.tickets.get_mut(&device).filter(|ticket| ticket.link == Some(link)) {
            let rank = ticket.rank;
            ticket.link = None;
            self.step_out(rank, device);
        }
    }

    pub(super) fn forget_old_tickets(&mut self, now: BootTime) {
        self.tickets.retain(|_, ticket| {
            ticket.used_at = if ticket.link.is_some() { now } else { ticket.used_at };
            now - ticket.used_at < TICKET_LIFE
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> BootTime {
        BootTime(Duration::from_millis(ms))
    }

    fn join(line: &mut Line, ms: u64, device: u8, bundles: u64) {
        line.join(at(ms), DeviceId([device; 16]), LinkId(device.into()), Some(bundles));
    }

    fn order(line: &mut Line) -> Vec<u64> {
        std::iter::from_fn(|| Some(line.call_next(at(2_000))?.0)).collect()
    }

    #[test]
    fn shorter_drains_pass_a_long_one_only_for_a_while() {
        let line = &mut Line::default();
        join(line, 0, 1, 2_000_000);
        join(line, 500, 2, 100);
        join(line, 1_001, 3, 100);
        assert_eq!(order(line), [2, 1, 3]);
    }

    #[test]
    fn a_drain_keeps_its_place_until_its_ticket_is_spent() {
        let line = &mut Line::default();
        for (ms, expected) in [(0, [1, 2]), (20, [1, 2]), (30, [2, 1])] {
            join(line, 10, 2, 100);
            join(line, ms, 1, 100);
            assert_eq!(order(line), expected);
            line.charge(DeviceId([1; 16]), RECORDS_A_TICKET / 2, 0);
        }
    }

    #[test]
    fn a_device_that_is_soon_back_keeps_its_place() {
        for (back_at, expected) in [(30_000, [1, 2]), (90_000, [2, 1])] {
            let line = &mut Line::default();
            join(line, 0, 1, 100);
            join(line, 10, 2, 100);
            line.leave(DeviceId([1; 16]), LinkId(1));
            assert_eq!(line.len(), 1);
            line.forget_old_tickets(at(back_at));
            join(line, back_at, 1, 100);
            assert_eq!(order(line), expected);
        }
    }
}
