//! The leader's end of the brake. It goes by the marks as they will be once its proposals are applied.

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::proposer::{BULK_IN_FLIGHT_MAX, Proposer, Ticket};
use super::turn::Turn;
use crate::state::{Brake, Change, Mark, MarkName, State};

#[derive(Default)]
pub(super) struct Braking {
    /// The last proposal that sets or lifts marks.
    last: Ticket,
    /// What the recent ones lift, and then set.
    proposed: Vec<(Ticket, Vec<MarkName>, Vec<Mark>)>,
    /// The marks that this reign has set. Any other may have come back with an old log, and has that log's date.
    own: BTreeSet<MarkName>,
}

impl Braking {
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
            self.propose(turn, log, vec![mark.name()], vec![brake.merged_with(mark)]);
            self.own.insert(mark.name());
        }
        Some(self.last)
    }

    pub(super) fn lift(&mut self, turn: &Turn, log: &mut Proposer, is_meant: impl Fn(&Mark) -> bool) {
        let brake = self.ahead(turn.state, log);
        self.propose(
            turn,
            log,
            brake.marks().filter(|it| is_meant(it)).map(Mark::name).collect(),
            Vec::new(),
        );
    }

    /// For a whole log. Each mark is judged once, so that no later change to its key or its phones drops it.
    pub(super) fn judge(&mut self, turn: &Turn, log: &mut Proposer, had_right: impl Fn(&Mark) -> bool) {
        let brake = self.ahead(turn.state, log);
        let open = || brake.marks().filter(|mark| !mark.is_upheld());
        let upheld = open().filter(|mark| had_right(mark)).map(Mark::upheld).collect();
        self.propose(turn, log, open().map(Mark::name).collect(), upheld);
    }

    fn propose(&mut self, turn: &Turn, log: &mut Proposer, lifted: Vec<MarkName>, set: Vec<Mark>) {
        if lifted.is_empty() {
            return;
        }
        lifted.iter().for_each(|name| _ = self.own.remove(name));
        let changes =
            [Change::LiftBrake(lifted.clone())].into_iter().chain(set.iter().cloned().map(Change::Brake));
        self.last = log.propose(turn.now, changes.collect());
        self.proposed.retain(|(ticket, ..)| !log.is_applied(*ticket));
        self.proposed.push((self.last, lifted, set));
    }
}
