//! Who is in which mission, said as plainly as can be.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Fill, Talk};

use super::command::{Command, MISSIONS, NAMES, Row, THIEF};
use crate::model::command::{FIRST, Name};

/// A name and a mission.
pub(super) type Seat = (Name, Name);

/// One command.
#[derive(Clone, Copy, Default)]
struct Act {
    step: usize,
    is_thiefs: bool,
    is_roster: bool,
}

#[derive(Clone, Copy)]
struct Record {
    /// Absent while the name is off the roster.
    made: Option<Act>,
    named: Option<Act>,
    appointed: Option<Act>,
}

impl Record {
    fn acts(self) -> impl Iterator<Item = Act> {
        [self.made, self.named, self.appointed].into_iter().flatten()
    }
}

#[derive(Clone, Default)]
struct Mission {
    fill: (Fill, Name),
    talk: (Talk, Name),
    is_suspended: bool,
}

#[derive(Clone, Default)]
pub(super) struct Members {
    /// The present command.
    act: Act,
    /// As it began.
    without_mission: BTreeSet<Name>,
    /// The thief's acts before this step are suspended.
    suspended_before: usize,
    zones: BTreeMap<Name, (Name, Act)>,
    missions: BTreeMap<Name, Mission>,
    records: BTreeMap<Seat, Record>,
    /// By `mission leave`.
    exceptions: BTreeSet<Seat>,
    lifted: BTreeMap<Seat, Act>,
    /// What `--issued-by` has taken, and nothing has given back yet.
    taken: BTreeSet<Seat>,
    /// What those who are off the roster had.
    former: BTreeMap<Seat, Record>,
}

impl Members {
    pub(super) fn new() -> Self {
        Self { missions: MISSIONS.map(|it| (it, Mission::default())).into(), ..Self::default() }
    }

    pub(super) fn is_in(&self, seat @ (name, mission): Seat) -> bool {
        self.records.contains_key(&seat)
            || (self.missions[mission].fill.0.covers(self.zones[name].0)
                && self.seats_of(name).next().is_some()
                && !self.exceptions.contains(&seat)
                && !self.taken.contains(&seat))
    }

    pub(super) fn leads(&self, seat: Seat) -> bool {
        self.records.get(&seat).is_some_and(|it| it.appointed.is_some())
    }

    /// Whether a member's orders wait.
    pub(super) fn is_suspended(&self, seat @ (name, mission): Seat) -> bool {
        let is_in_doubt = |it: Act| it.is_thiefs && it.step < self.suspended_before;
        if let Some(record) = self.records.get(&seat) {
            return record.acts().any(is_in_doubt);
        }
        let Mission { fill, is_suspended, .. } = &self.missions[mission];
        *is_suspended
            || self.seats_of(name).all(|it| self.is_suspended(it))
            || self.lifted.get(&seat).copied().is_some_and(is_in_doubt)
            || (matches!(fill.0, Fill::Zone(_)) && is_in_doubt(self.zones[name].1))
    }

    pub(super) fn is_filled(&self, mission: Name) -> bool {
        self.missions[mission].fill.0 != Fill::Named
    }

    pub(super) fn announces(&self, mission: Name) -> bool {
        matches!(self.missions[mission].talk.0, Talk::Announce | Talk::Leads)
            && !self.missions[mission].is_suspended
    }

    /// Whether any mission's rule lets one write to the other.
    pub(super) fn may_write(&self, from: Name, to: Name) -> bool {
        self.missions.iter().any(|(&mission, own)| {
            let seats = [(from, mission), (to, mission)];
            let may_talk = match own.talk.0 {
                Talk::None => false,
                Talk::Announce => self.leads(seats[0]),
                Talk::Leads => self.leads(seats[0]) || self.leads(seats[1]),
                Talk::All => true,
            };
            may_talk && !own.is_suspended && seats.iter().all(|it| self.is_in(*it) && !self.is_suspended(*it))
        })
    }

    fn seats_of(&self, name: Name) -> impl Iterator<Item = Seat> {
        self.records.keys().copied().filter(move |it| it.0 == name)
    }

    pub(super) fn obey(&mut self, by: Name, command: &Command) {
        let is_roster = matches!(command, Command::Sync(_));
        self.act = Act { step: self.act.step + 1, is_thiefs: by == THIEF, is_roster };
        self.without_mission = NAMES.into_iter().filter(|it| self.seats_of(it).next().is_none()).collect();
        match *command {
            Command::Set { mission, talk, ref fill } => {
                let own = self.missions.get_mut(mission).unwrap();
                (own.talk, own.is_suspended) = ((talk, by), false);
                if let Some(fill) = fill {
                    own.fill = (fill.clone(), by);
                    self.taken.retain(|it| it.1 != mission);
                }
            }
            Command::Join(seat, leads) => self.join(seat, leads),
            Command::Leave(seat) => self.keep_out(seat),
            Command::Import { name, zone, .. } => self.move_to(name, zone),
            Command::Sync(ref rows) => {
                NAMES.into_iter().for_each(|name| self.sync(name, rows.iter().find(|it| it.name == name)))
            }
            Command::Undo(action) => self.undo(action),
            Command::Grant(_) | Command::ReplaceBroken(_) | Command::BackUp | Command::Restore => {}
        }
    }

    fn join(&mut self, seat: Seat, leads: bool) {
        let (act, suspended_before) = (self.act, self.suspended_before);
        let Some(own) = self.records.get_mut(&seat).filter(|it| it.appointed.is_some() == leads) else {
            self.put(seat, Some(act), leads.then_some(act));
            return self.reinstate(seat.0, false);
        };
        own.named.get_or_insert(act);
        if own.appointed.is_some_and(|it| it.is_roster && !(it.is_thiefs && it.step < suspended_before)) {
            own.appointed = Some(act);
        }
    }

    fn keep_out(&mut self, seat: Seat) {
        _ = (self.records.remove(&seat), self.former.remove(&seat), self.lifted.remove(&seat));
        self.exceptions.insert(seat);
    }

    fn put(&mut self, seat: Seat, named: Option<Act>, appointed: Option<Act>) {
        if self.without_mission.contains(seat.0) {
            self.taken.retain(|it| it.0 != seat.0);
        }
        if self.exceptions.remove(&seat) {
            self.lifted.insert(seat, self.act);
        }
        _ = (self.taken.remove(&seat), self.former.remove(&seat));
        self.records.insert(seat, Record { made: Some(self.act), named, appointed });
    }

    fn reinstate(&mut self, name: Name, may_lead: bool) {
        for (seat, old) in Vec::from_iter(self.former.extract_if(.., |it, _| it.0 == name)) {
            if self.is_filled(seat.1) && old.named.is_some() {
                self.put(seat, old.named, old.appointed.filter(|it| may_lead && !it.is_roster));
            }
        }
    }

    fn move_to(&mut self, name: Name, zone: Name) {
        if !zone.is_empty() && self.zones.get(name).is_none_or(|it| it.0 != zone) {
            self.zones.insert(name, (zone, self.act));
            self.taken.retain(|it| it.0 != name);
        }
    }

    fn sync(&mut self, name: Name, row: Option<&Row>) {
        let listed = row.map_or(&[][..], |it| &it.missions);
        for seat in Vec::from_iter(self.seats_of(name).filter(|own| listed.iter().all(|it| it.0 != own.1))) {
            let Record { named, appointed, .. } = self.records[&seat];
            let named = named.filter(|_| self.is_filled(seat.1));
            self.former.extend(row.is_none().then_some((seat, Record { made: None, named, appointed })));
            if row.is_none() || named.is_none() {
                self.records.remove(&seat);
            } else if appointed.is_some_and(|it| it.is_roster) {
                self.put(seat, named, None);
            }
        }
        let Some(row) = row else { return };
        for &(mission, leads) in listed {
            let seat = (name, mission);
            let old = self.records.get(&seat).or(self.former.get(&seat));
            let (named, appointed) = (old.and_then(|it| it.named), old.and_then(|it| it.appointed));
            let named = named.filter(|_| self.is_filled(mission));
            match leads {
                _ if self.records.contains_key(&seat) && leads.is_none_or(|it| it == appointed.is_some()) => {
                }
                Some(true) => self.put(seat, named, named.and(appointed).or(Some(self.act))),
                Some(false) => self.put(seat, named, None),
                None => self.put(seat, named, appointed),
            }
        }
        self.reinstate(name, true);
        self.move_to(name, row.zone);
        if self.taken.iter().any(|it| {
            it.0 == name && self.missions[it.1].fill.0.covers(row.zone) && !self.exceptions.contains(it)
        }) {
            self.taken.retain(|it| it.0 != name);
        }
    }

    fn undo(&mut self, action: Action) {
        match action {
            Action::Revoke => self.revoke(),
            Action::Suspend => self.suspended_before = self.act.step,
            Action::Resume => self.suspended_before = 0,
        }
        for own in self.missions.values_mut() {
            let has_filled = own.fill.1 == THIEF && own.fill.0 != Fill::Named;
            if has_filled || (own.talk.1 == THIEF && own.talk.0 != Talk::None) {
                own.is_suspended = action == Action::Suspend;
                if action == Action::Revoke {
                    own.talk = (Talk::None, FIRST);
                    own.fill = if has_filled { (Fill::Named, FIRST) } else { own.fill.clone() };
                }
            }
        }
    }

    fn revoke(&mut self) {
        let is_thiefs = |_: &Seat, it: &mut Record| it.acts().any(|it| it.is_thiefs);
        self.taken.extend(self.records.extract_if(.., is_thiefs).map(|it| it.0));
        let reserved = self.former.extract_if(.., is_thiefs).filter(|it| it.1.named.is_some()).map(|it| it.0);
        let lifted = self.lifted.iter().filter(|it| it.1.is_thiefs && !self.records.contains_key(it.0));
        Vec::from_iter(reserved.chain(lifted.map(|it| *it.0))).into_iter().for_each(|it| self.keep_out(it));
        self.zones.values_mut().filter(|it| it.1.is_thiefs).for_each(|it| *it = ("", self.act));
    }
}
