//! Decides on one link which frames a byte budget pays for, and who goes first.
//!
//! A source asks before it sends, with the cost of its frame and of what that brings back. Three rules answer:
//!
//! - Sources stand in a line, by how many links in a row have passed them over. The first that has work *leads*. It has
//!   the budget to itself until it has had its turn, and the lead passes on until some bundle has moved.
//! - Only the leader's frame may cross the limit, and only while nothing else is on its way.
//! - Beyond that, a source leaves half of what there is to those that have yet to ask.
//!
//! So every budget moves something, every source gets a budget in turn, and at most one frame is not paid for.

use std::cmp::Reverse;
use std::time::Duration;

use postern_wire::BootTime;
use postern_wire::limits::CHUNK_BYTES;

use crate::Result;
use crate::budget::{Budget, Room};
use crate::records;
use crate::transaction::Transaction;

/// What a receipt is likely to take, with its share of a frame.
pub(crate) const RECEIPT_BYTES: u64 = 200;
/// Retries lead on the link after this many, and otherwise take what the others leave.
pub(crate) const RETRY_SHARE: u8 = 4;
/// What a byte of mail can cost, since a short bundle's receipt is nearly as long.
const MAIL_COST: u64 = 2;
/// More than a few pongs take of it.
const CREDIT_BYTES_MIN: u64 = 64;
/// Kept for the leader: its own longest frame, and the one by which mail can pass its credit.
const LEAD_BYTES: u64 = 2 * (CHUNK_BYTES as u64 + (1 << 10));
/// How long a leader may wait for something that may never come, on top of the link's own delays.
const LEAD_TIME_MAX: Duration = Duration::from_secs(2);

/// In their order in the line, where they have waited equally long. The store has their waits in this order too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// Credit for what the relay holds, and the receipts for that.
    Mail,
    /// To custodians about bundles, and for a new checkpoint.
    Questions,
    Short,
    /// A body in chunks. It needs a question first, and so would lose every race.
    Long,
    /// Requests for the receipts of sent bundles.
    Receipts,
    /// Pieces of files, and the questions about them.
    Files,
    /// For the files that have been read of. Their bundles' receipts wait for these.
    Slips,
    /// On edges whose last word from a relay was a refusal.
    Retries,
}

use Source::*;

const SOURCES: [Source; 8] = [Mail, Questions, Short, Long, Receipts, Files, Slips, Retries];

#[derive(Default, Clone, Copy)]
pub(crate) struct Demand {
    /// It has something to send, or soon will.
    pub has_work: bool,
    /// What the answers to its frames can take.
    pub awaited_bytes: u64,
}

#[derive(Default, Clone, Copy)]
struct Seat {
    demand: Demand,
    /// On how many links in a row it has had work and no turn, with this one once that `is_counted`.
    waits: u8,
    is_counted: bool,
    /// It has sent something that the next link need not repeat.
    has_had_turn: bool,
    has_lost_lead: bool,
    /// When it last asked, others had left it nothing of the allowance.
    has_no_room: bool,
    /// What was left when it first asked in this round.
    first_offered: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The number of the budget that all this is about, if there is one.
    budget: Option<u64>,
    /// A budget pays for nothing that a relay which does not serve would throw away.
    is_open: bool,
    seats: [Seat; SOURCES.len()],
    /// Empty until it is read from the store.
    line: Vec<Source>,
    stored_waits: [u8; SOURCES.len()],
    /// With the end of its time.
    leader: Option<(Source, BootTime)>,
    first_leader: Option<Source>,
    /// What is not spent yet, and how much of that is kept for answers in this round.
    unspent: u64,
    set_aside: u64,
    room: Room,
    /// For the receipts that what was sent may yet bring.
    expected_bytes: u64,
    /// The relay's credit, for as long as mail may be on its way.
    credit: Option<u64>,
    has_refused: bool,
}

impl Scheduler {
    pub(crate) fn begin_turn(
        &mut self,
        tx: &mut Transaction,
        budget: &Budget,
        is_served: bool,
    ) -> Result<()> {
        if self.line.is_empty() || self.budget != budget.number() {
            let stored = tx.records.find(&records::waits())?.unwrap_or_default();
            let waits = |source: Source| stored.get(source as usize).copied().unwrap_or(0);
            let seats = SOURCES.map(|source| Seat { waits: waits(source), ..Seat::default() });
            let mut line = Vec::from(SOURCES);
            line.sort_by_key(|it| Reverse(Some(waits(*it)).filter(|n| *it != Retries || *n >= RETRY_SHARE)));
            *self = Self {
                budget: budget.number(),
                seats,
                line,
                stored_waits: seats.map(|it| it.waits),
                ..Self::default()
            };
        }
        self.is_open |= is_served || !self.has_budget();
        (self.unspent, self.room) = (budget.left(), budget.room());
        Ok(())
    }

    /// Begins a round in which each source may ask. Returns whether it may admit others than the last.
    pub(crate) fn plan(
        &mut self,
        now: BootTime,
        handshake: Duration,
        demand_of: impl Fn(Source) -> Demand,
    ) -> bool {
        // Without a budget, only a timeout can starve a source, and only the one that goes last.
        let last = (self.leader(), self.is_idle());
        let (has_budget, is_open) = (self.has_budget(), self.is_open);
        for source in SOURCES.into_iter().filter(|it| is_open && (has_budget || *it == Retries)) {
            let seat = &mut self.seats[source as usize];
            seat.demand = demand_of(source);
            if !seat.demand.has_work {
                (seat.waits, seat.is_counted) = (0, false);
            } else if !seat.has_had_turn && !std::mem::replace(&mut seat.is_counted, true) {
                seat.waits = seat.waits.saturating_add(1);
            }
        }
        if let Some((leader, until)) = self.leader {
            // Only an answer can give it more.
            let is_in_vain = self.seat(leader).has_no_room && !self.awaits_answers();
            let seat = &mut self.seats[leader as usize];
            let is_awaiting = seat.demand.awaited_bytes > 0;
            seat.has_lost_lead |= until <= now && !is_awaiting || is_in_vain;
            // It has had the whole budget. If that has achieved nothing, neither would the next.
            if self.unspent == 0 && self.first_leader == Some(leader) {
                seat.waits = 0;
            }
            let is_over = match seat.has_had_turn {
                true => !is_awaiting || leader.moves_bundles(),
                false => seat.has_lost_lead || !seat.demand.has_work,
            };
            self.leader.take_if(|_| is_over);
        }
        // Mail that has come may have more behind it than its credit shows.
        if self.unspent == 0 || self.seat(Mail).has_had_turn && self.unspent < LEAD_BYTES / 2 {
            self.leader = None;
        } else if self.leader.is_none() && !self.has_moved_bundles() {
            let may_lead = |it: &Source| {
                let Seat { demand, has_had_turn, has_lost_lead, .. } = self.seat(*it);
                let has_right = if has_budget { !self.yields(*it) } else { self.are_retries_due() };
                demand.has_work && !has_had_turn && !has_lost_lead && has_right
            };
            let until = now + LEAD_TIME_MAX + 4 * handshake;
            self.leader = self.line.iter().copied().find(may_lead).map(|source| (source, until));
            self.first_leader = self.first_leader.or(self.leader());
        }
        (self.leader(), self.is_idle()) != last
    }

    /// For the start of each round, once it is planned.
    pub(crate) fn open_round(&mut self) {
        self.seats.iter_mut().for_each(|seat| seat.first_offered = None);
        self.set_aside = self.seats.iter().map(|it| it.demand.awaited_bytes).sum();
        self.has_refused = false;
    }

    /// Returns when the lead is to pass on.
    pub(crate) fn end_turn(&mut self, tx: &mut Transaction) -> Result<Option<BootTime>> {
        let waits = self.seats.map(|seat| seat.waits);
        if std::mem::replace(&mut self.stored_waits, waits) != waits {
            tx.records.put(&records::waits(), &waits.into())?;
        }
        Ok(self.leader.map(|(_, until)| until).filter(|until| *until > tx.now))
    }

    /// Whether the source may send a frame that costs this much, with its answer. It then [sets that aside](Self::expect).
    pub(crate) fn admits(&mut self, source: Source, bytes: u64) -> bool {
        if !self.has_budget() {
            return true;
        } else if !self.is_open || self.yields(source) {
            return false;
        }
        let (share, is_paid) = (self.share(source), bytes <= self.free(source));
        let is_first = self.seat(source).first_offered == Some(self.left());
        let is_alone = |it: &Source| *it == source || self.seat(*it).demand.awaited_bytes == 0;
        let may_cross = self.leads(source)
            && self.room.to_send > 0
            && self.credit.is_none()
            && SOURCES.iter().all(is_alone);
        self.has_refused |= !is_paid && !may_cross;
        if is_paid { is_first || bytes <= share } else { may_cross && self.unspent > 0 }
    }

    /// How much a source should ask for that can size its frames.
    pub(crate) fn share(&mut self, source: Source) -> u64 {
        if !self.has_budget() {
            return u64::MAX;
        }
        let left = self.left();
        let used = self.seats[source as usize].first_offered.get_or_insert(left).saturating_sub(left);
        let is_waiting = |it: &Source| {
            let Seat { demand, first_offered, .. } = self.seat(*it);
            // Credit is held for long, so mail also leaves room for those that are under way.
            let is_idle = demand.awaited_bytes == 0 || source == Mail;
            demand.has_work && is_idle && first_offered.is_none() && *it != Retries
        };
        let free = self.free(source);
        if SOURCES.iter().any(is_waiting) { free.saturating_sub(used).div_ceil(2) } else { free }
    }

    /// How much mail the relay may start to send, if it has that much credit now. Any credit can bring a whole chunk.
    pub(crate) fn credit_for_mail(&mut self, outstanding: Option<u64>) -> u64 {
        let has_work = |it: &Source| self.seat(*it).demand.has_work;
        if !self.has_budget() {
            return u64::MAX;
        } else if !self.is_open || !has_work(&Mail) && SOURCES.iter().any(has_work) {
            return 0;
        }
        let (least, most) = (self.share(Mail).div_ceil(MAIL_COST), self.free(Mail).div_ceil(MAIL_COST));
        // The leader's credit may have to wait for the relay, which costs a few pings.
        let room =
            self.room.to_receive.saturating_sub(self.set_aside + self.expected_bytes).div_ceil(MAIL_COST);
        let is_waiting = self.leads(Mail) && (room > 0 || outstanding.is_some());
        let most = most.min(room.max(if is_waiting { CREDIT_BYTES_MIN } else { 0 }));
        self.has_refused |= most == 0 && self.seat(Mail).demand.has_work;
        self.seats[Mail as usize].has_no_room = self.leads(Mail) && !is_waiting;
        outstanding.unwrap_or(0).max(least).min(most)
    }

    /// For each round. `None` if no mail is on its way, and none will be sent.
    pub(crate) fn note_credit(&mut self, outstanding: Option<u64>) {
        self.credit = outstanding;
        self.expect(outstanding.unwrap_or(0).saturating_mul(MAIL_COST));
    }

    /// The source has done something that the next link need not repeat, and goes to the back of the line.
    pub(crate) fn note_turn(&mut self, source: Source) {
        let seat = &mut self.seats[source as usize];
        (seat.has_had_turn, seat.waits) = (true, 0);
    }

    /// Sets an answer's bytes aside for this round. Later ones have them in the source's [`Demand`].
    pub(crate) fn expect(&mut self, bytes: u64) {
        self.set_aside = self.set_aside.saturating_add(bytes);
    }

    /// Sets an edge's receipt aside until it has come.
    pub(crate) fn expect_receipt(&mut self) {
        self.expected_bytes += RECEIPT_BYTES;
    }

    pub(crate) fn note_receipts(&mut self, count: usize) {
        self.expected_bytes = self.expected_bytes.saturating_sub(count as u64 * RECEIPT_BYTES);
    }

    pub(crate) fn charge(&mut self, bytes: u64) {
        for left in [&mut self.unspent, &mut self.room.to_receive, &mut self.room.to_send] {
            *left = left.saturating_sub(bytes);
        }
    }

    pub(crate) fn unspent(&self) -> u64 {
        self.unspent
    }

    pub(crate) fn has_budget(&self) -> bool {
        self.budget.is_some()
    }

    pub(crate) fn leader(&self) -> Option<Source> {
        self.leader.map(|(source, _)| source)
    }

    pub(crate) fn has_had_turn(&self, source: Source) -> bool {
        self.seat(source).has_had_turn
    }

    /// Whether it leads, and has yet to have its turn.
    pub(crate) fn leads(&self, source: Source) -> bool {
        self.leader() == Some(source) && !self.seat(source).has_had_turn
    }

    /// Whether the budget pays for nothing more, unless the answers that are awaited leave some of it.
    pub(crate) fn is_spent(&self) -> bool {
        self.has_budget()
            && self.is_open
            && (self.unspent == 0 || self.has_refused)
            && self.credit.unwrap_or(0) == 0
            && self.leader().is_none_or(|leader| !self.leads(leader))
    }

    pub(crate) fn awaits_answers(&self) -> bool {
        self.seats.iter().any(|seat| seat.demand.awaited_bytes > 0)
    }

    fn left(&self) -> u64 {
        self.unspent.saturating_sub(self.set_aside).saturating_sub(self.expected_bytes)
    }

    fn free(&self, source: Source) -> u64 {
        let is_led = self.leader().is_some_and(|leader| leader != source);
        let free = self.left().saturating_sub(if is_led { LEAD_BYTES } else { 0 });
        // Any credit can bring a whole chunk, and the allowance has only so much beside that.
        let beside_chunk = self.room.to_receive.saturating_sub(self.set_aside + self.expected_bytes);
        if source != Mail && self.credit.is_some() { free.min(beside_chunk) } else { free }
    }

    /// Retries may never end, so they wait for all else unless they are due.
    pub(crate) fn yields(&self, source: Source) -> bool {
        source == Retries && !self.are_retries_due() && !self.is_idle()
    }

    /// Whether nothing but retries is left to do.
    pub(crate) fn is_idle(&self) -> bool {
        let is_busy = |it: &Source| {
            let Seat { demand, has_lost_lead, .. } = self.seat(*it);
            *it != Retries && demand.has_work && !has_lost_lead
        };
        !SOURCES.iter().any(is_busy)
    }

    fn are_retries_due(&self) -> bool {
        self.line.last() != Some(&Retries) && !self.seat(Retries).has_had_turn
    }

    fn has_moved_bundles(&self) -> bool {
        self.has_budget() && SOURCES.iter().any(|it| it.moves_bundles() && self.seat(*it).has_had_turn)
    }

    fn seat(&self, source: Source) -> &Seat {
        &self.seats[source as usize]
    }
}

impl Source {
    /// A refusal is no progress, so retries do not count.
    fn moves_bundles(self) -> bool {
        matches!(self, Mail | Short | Long | Files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The smallest budget, after a greeting that has left so much room beside a chunk.
    fn tiny(room_bytes: u64) -> Scheduler {
        let room = Room { to_receive: room_bytes, to_send: room_bytes };
        Scheduler {
            budget: Some(1),
            is_open: true,
            line: SOURCES.into(),
            unspent: 1_000,
            room,
            ..Scheduler::default()
        }
    }

    fn plan(scheduler: &mut Scheduler, at_work: Source) {
        scheduler.plan(BootTime::default(), Duration::ZERO, |it| Demand {
            has_work: it == at_work,
            awaited_bytes: 0,
        });
        scheduler.open_round();
    }

    #[test]
    fn mail_that_has_no_room_for_credit_keeps_no_call_waiting() {
        let mut scheduler = tiny(0);
        plan(&mut scheduler, Mail);
        assert_eq!(scheduler.credit_for_mail(None), 0);
        plan(&mut scheduler, Mail);
        assert_eq!(scheduler.credit_for_mail(None), 0);
        assert!(scheduler.is_spent());
    }

    #[test]
    fn while_a_chunk_may_come_only_the_room_beside_it_is_spent() {
        let mut scheduler = tiny(300);
        plan(&mut scheduler, Receipts);
        scheduler.note_credit(Some(0));
        assert!(scheduler.admits(Receipts, RECEIPT_BYTES));
        scheduler.expect(RECEIPT_BYTES);
        assert!(!scheduler.admits(Receipts, RECEIPT_BYTES));
    }
}
