//! Who may read next, when the disk cannot serve every drain at once.
//!
//! The first in line reads as much as its link takes, and those behind it get what is left of the disk. So
//! drains finish one after another, instead of all of them late.

use std::collections::BTreeSet;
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
    waiting: BTreeSet<(BootTime, DeviceId)>,
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn join(&mut self, now: BootTime, device: DeviceId, link: LinkId, bundles: u64) {
        let ticket = self.tickets.entry(device).or_insert_with(|| Ticket {
            rank: now + HANDICAP_A_BUNDLE.saturating_mul(bundles as u32).min(HANDICAP_MAX),
            records_left: RECORDS_A_TICKET,
            used_at: now,
            link: None,
        });
        ticket.link = Some(link);
        self.waiting.insert((ticket.rank, device));
    }

    pub(super) fn call_next(&mut self, now: BootTime) -> Option<LinkId> {
        let (_, device) = self.waiting.pop_first()?;
        let ticket = self.tickets.get_mut(&device)?;
        ticket.used_at = now;
        ticket.link.take()
    }

    pub(super) fn charge(&mut self, device: DeviceId, records: u32) {
        if let Some(ticket) = self.tickets.get_mut(&device) {
            ticket.records_left = ticket.records_left.saturating_sub(records);
            if ticket.records_left == 0 {
                self.finish(device);
            }
        }
    }

    pub(super) fn finish(&mut self, device: DeviceId) {
        if let Some(ticket) = self.tickets.remove(&device) {
            self.waiting.remove(&(ticket.rank, device));
        }
    }

    /// For a session that has ended. Its device keeps the ticket.
    pub(super) fn leave(&mut self, device: DeviceId, link: LinkId) {
        if let Some(ticket) = self.tickets.get_mut(&device).filter(|ticket| ticket.link == Some(link)) {
            ticket.link = None;
            self.waiting.remove(&(ticket.rank, device));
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
        line.join(at(ms), DeviceId([device; 16]), LinkId(device.into()), bundles);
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
            line.charge(DeviceId([1; 16]), RECORDS_A_TICKET / 2);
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
