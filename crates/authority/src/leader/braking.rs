//! The leader's end of the brake. It goes by the marks as they will be once its proposals are applied.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;

use super::deposit::Deposit;
use super::proposer::{BULK_IN_FLIGHT_MAX, Proposer, Ticket};
use super::turn::Turn;
use crate::state::{Brake, Change, Mark, MarkName, Stamp, State};

#[derive(Default)]
pub(super) struct Braking {
    /// The last proposal that sets or lifts marks.
    last: Ticket,
    /// What the recent ones lift, and then set.
    proposed: Vec<(Ticket, Vec<MarkName>, Vec<Mark>)>,
    /// The marks that this reign has set. Any other may have come back with an old log, and be settled already.
    own: BTreeSet<MarkName>,
    /// Of the marks from elsewhere that this reign has looked at. One that it has found void is not taken again.
    offered: BTreeSet<Stamp>,
    deposit: Deposit,
}

impl Braking {
    pub(super) fn new(state: &State) -> Self {
        Self { deposit: Deposit::of(state.brake.clone()), ..Self::default() }
    }

    pub(super) fn is_settled(&self, log: &Proposer) -> bool {
        log.is_applied(self.last)
    }

    /// For a key that is in doubt. Only a few marks are under way at once, so that strangers cannot flood the log.
    pub(super) fn has_time_for(&self, mark: &Mark, log: &Proposer) -> bool {
        let under_way = self.proposed.iter().filter(|(ticket, ..)| !log.is_applied(*ticket));
        self.own.contains(&mark.name()) || under_way.count() < BULK_IN_FLIGHT_MAX
    }

    pub(super) fn ahead<'a>(&self, state: &'a State, log: &Proposer) -> Cow<'a, Brake> {
        let mut brake = Cow::Borrowed(&state.brake);
        for (_, lifted, set) in self.proposed.iter().filter(|(ticket, ..)| !log.is_applied(*ticket)) {
            brake.to_mut().lift(lifted);
            set.iter().for_each(|mark| brake.to_mut().add(mark));
        }
        brake
    }

    /// Only before the first lease. Returns when the mark is in the log, if there is room for it.
    pub(super) fn set(&mut self, turn: &Turn, log: &mut Proposer, mark: &Mark) -> Option<Ticket> {
        let brake = self.ahead(turn.state, log);
        let is_for_another =
            brake.get(mark.name()).and_then(Mark::request).is_some_and(|id| mark.request() != Some(id));
        if is_for_another || !self.own.contains(&mark.name()) {
            (brake.get(mark.name()).is_some() || brake.has_room_for(mark)).then_some(())?;
            let merged = brake.merged_with(&mark.stamped(log.next_stamp()));
            self.propose(turn, log, vec![mark.name()], vec![merged]);
            self.own.insert(mark.name());
        }
        Some(self.last)
    }

    /// Takes marks from replaced data or from a relay. Only before the first lease.
    pub(super) fn take_over(&mut self, turn: &Turn, log: &mut Proposer, marks: &Brake) {
        let (news, brake) = (self.news_among(turn.state, marks), self.ahead(turn.state, log));
        let merged = Vec::from_iter(news.into_iter().map(|mark| brake.merged_with(mark)));
        self.propose(turn, log, merged.iter().map(Mark::name).collect(), merged);
    }

    /// For marks that come once deliveries have begun. To close for one later would stop all mail and keep none back.
    pub(super) fn pass_over(&mut self, turn: &Turn, log: &mut Proposer, marks: &Brake) {
        for mark in self.news_among(turn.state, marks) {
            tracing::warn!(request = ?mark.cutoff().words, "deliveries have begun without what old data had held up");
            log.send_along(Change::Settle(mark.stamps()));
        }
    }

    fn news_among<'a>(&mut self, state: &State, marks: &'a Brake) -> Vec<&'a Mark> {
        let is_new = |mark: &Mark| mark.stamps().iter().any(|stamp| !self.offered.contains(stamp));
        let news = Vec::from_iter(marks.marks().filter(|mark| is_new(mark) && state.lacks(mark)));
        self.offered.extend(news.iter().flat_map(|mark| mark.stamps()));
        news
    }

    /// Takes what a relay was given to keep. Only before the first lease.
    pub(super) fn take_deposit(&mut self, turn: &Turn, log: &mut Proposer, sealed: &[u8]) {
        let marks = Deposit::open(turn.state, sealed);
        self.deposit.add(marks.marks());
        self.take_over(turn, log, &marks);
    }

    pub(super) fn deposit(&mut self, state: &State) -> Bytes {
        self.deposit.sealed(state)
    }

    /// For marks that are repeated or given up.
    pub(super) fn lift(&mut self, turn: &Turn, log: &mut Proposer, is_meant: impl Fn(&Mark) -> bool) {
        let brake = self.ahead(turn.state, log);
        let meant = Vec::from_iter(brake.marks().filter(|it| is_meant(it)));
        meant.iter().for_each(|mark| log.send_along(Change::Settle(mark.stamps())));
        self.propose(turn, log, meant.into_iter().map(Mark::name).collect(), Vec::new());
    }

    /// For a whole log. Each mark is judged once, so that no later change to its key or its phones drops it.
    pub(super) fn judge(&mut self, turn: &Turn, log: &mut Proposer, had_right: impl Fn(&Mark) -> bool) {
        let (state, brake) = (turn.state, self.ahead(turn.state, log));
        let open = || brake.marks().filter(|mark| !mark.is_upheld() || state.has_settled(mark));
        let upheld = open().filter(|mark| !state.has_settled(mark) && had_right(mark));
        self.propose(turn, log, open().map(Mark::name).collect(), upheld.map(Mark::upheld).collect());
    }

    fn propose(&mut self, turn: &Turn, log: &mut Proposer, lifted: Vec<MarkName>, set: Vec<Mark>) {
        if lifted.is_empty() {
            return;
        }
        lifted.iter().for_each(|name| _ = self.own.remove(name));
        self.deposit.add(&set);
        let changes =
            [Change::LiftBrake(lifted.clone())].into_iter().chain(set.iter().cloned().map(Change::Brake));
        self.last = log.propose(turn.now, changes.collect());
        self.proposed.retain(|(ticket, ..)| !log.is_applied(*ticket));
        self.proposed.push((self.last, lifted, set));
    }
}
