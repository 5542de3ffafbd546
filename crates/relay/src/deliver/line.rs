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
/// The line's pace is that of about so much of the time in which it was not empty.
const PACE_MEMORY: Duration = Duration::from_secs(4);
const PACE_KNOWN_AFTER: Duration = Duration::from_millis(100);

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
    /// The records that drains have asked for, since the boot.
    called: u64,
    /// When the last turn began, and that count then, if anyone was waiting.
    last_turn: Option<(BootTime, u64)>,
    /// So many records have lately taken so long.
    pace: (u64, Duration),
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn begin_turn(&mut self, now: BootTime, has_other_work: bool) {
        let this_turn = (!self.is_empty()).then_some((now, self.called));
        if let Some((at, called)) = std::mem::replace(&mut self.last_turn, this_turn) {
            let (records, time) = (self.pace.0 + self.called - called, self.pace.1 + (now - at));
            self.pace = if time > PACE_MEMORY { (records / 2, time / 2) } else { (records, time) };
        }
        let passes = has_other_work && self.turns_passed < TURNS_PASSED_MAX;
        (self.records_left, self.turns_passed) =
            if passes { (0, self.turns_passed + 1) } else { (RECORDS_A_TURN, 0) };
    }

    pub(super) fn time_for(&self, records: u64) -> Duration {
        let (called, time) = self.pace;
        if time < PACE_KNOWN_AFTER {
            Duration::ZERO
        } else {
            time.mul_f64(records as f64 / called.max(1) as f64)
        }
    }

    /// Until all that wait have had their turn.
    pub(super) fn expected_wait(&self) -> Duration {
        self.time_for(self.records_waiting)
    }

    /// From the back, with their records.
    pub(super) fn last_ones(&self) -> impl Iterator<Item = (LinkId, u32)> {
        let waiting = self.waiting.iter().rev();
        waiting.filter_map(|((_, device), records)| Some((self.tickets.get(device)?.link?, *records)))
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
        let records = (bundles.unwrap_or(0).min(RECORDS_A_TICKET.into()) as u32).saturating_sub(asked_for);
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
            self.called += u64::from(records);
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
