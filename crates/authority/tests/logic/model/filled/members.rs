//! Who is in which mission, said as plainly as can be.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Fill, Talk};

use super::command::{Command, FILLABLE, MISSIONS, NAMES, Row, THIEF};
use crate::model::command::{FIRST, Name};

/// A name and a mission.
pub(super) type Seat = (Name, Name);

#[derive(Clone, Copy)]
struct Record {
    leads: bool,
    by: Name,
    /// Before any return to the roster.
    first_by: Name,
    is_from_roster: bool,
}

impl Record {
    fn is_thiefs(&self) -> bool {
        [self.by, self.first_by].contains(&THIEF)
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
    /// Each with who has set it.
    zones: BTreeMap<Name, (Name, Name)>,
    missions: BTreeMap<Name, Mission>,
    records: BTreeMap<Seat, Record>,
    suspended: BTreeSet<Seat>,
    /// By `mission leave`.
    exceptions: BTreeSet<Seat>,
    lifted_by_thief: BTreeSet<Seat>,
    /// What `--issued-by` has taken, and nothing has given back yet.
    taken: BTreeSet<Seat>,
    /// Where `mission join` had put those who are off the roster.
    reserved: BTreeMap<Seat, Record>,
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
        self.records.get(&seat).is_some_and(|it| it.leads)
    }

    /// Whether a member's orders wait.
    pub(super) fn is_suspended(&self, seat @ (name, mission): Seat) -> bool {
        let rests_on_doubt = || {
            self.missions[mission].is_suspended || self.seats_of(name).all(|it| self.suspended.contains(&it))
        };
        self.suspended.contains(&seat) || (!self.records.contains_key(&seat) && rests_on_doubt())
    }

    pub(super) fn is_filled(&self, mission: Name) -> bool {
        self.missions[mission].fill.0 != Fill::Named
    }

    pub(super) fn announces(&self, mission: Name) -> bool {
        self.missions[mission].talk.0 == Talk::Announce && !self.missions[mission].is_suspended
    }

    fn seats_of(&self, name: Name) -> impl Iterator<Item = Seat> {
        self.records.keys().copied().filter(move |it| it.0 == name)
    }

    pub(super) fn obey(&mut self, by: Name, command: &Command) {
        match *command {
            Command::Set { mission, talk, ref fill } => {
                let own = self.missions.get_mut(mission).unwrap();
                (own.talk, own.is_suspended) = ((talk, by), false);
                if let Some(fill) = fill {
                    own.fill = (fill.clone(), by);
                    self.taken.retain(|it| it.1 != mission);
                }
            }
            Command::Join(seat, leads) => {
                let may_confirm = self.is_filled(seat.1) && !self.suspended.contains(&seat);
                if self
                    .records
                    .get(&seat)
                    .is_none_or(|it| it.leads != leads || (it.is_from_roster && may_confirm))
                {
                    self.put(seat, leads, by, false);
                    self.reinstate(seat.0, by, false);
                }
            }
            Command::Leave(seat) => {
                self.remove(seat);
                self.reserved.remove(&seat);
                self.exceptions.insert(seat);
            }
            Command::Import { name, zone, .. } => self.move_to(name, zone, by),
            Command::Sync(ref rows) => {
                NAMES.into_iter().for_each(|name| self.sync(name, rows.iter().find(|it| it.name == name), by))
            }
            Command::Undo(action) => self.undo(action),
            Command::Grant(_) | Command::ReplaceBroken(_) | Command::BackUp | Command::Restore => {}
        }
    }

    fn put(&mut self, seat: Seat, leads: bool, by: Name, is_from_roster: bool) {
        let first_by = self.reserved.get(&seat).map_or(by, |it| it.first_by);
        let record = Record { leads, by, first_by, is_from_roster };
        if self.seats_of(seat.0).next().is_none() {
            self.taken.retain(|it| it.0 != seat.0);
        }
        if self.exceptions.remove(&seat) {
            self.lifted_by_thief.remove(&seat);
            self.lifted_by_thief.extend((record.by == THIEF).then_some(seat));
        }
        _ = (self.suspended.remove(&seat), self.taken.remove(&seat), self.reserved.remove(&seat));
        self.records.insert(seat, record);
    }

    fn remove(&mut self, seat: Seat) {
        _ = (self.records.remove(&seat), self.suspended.remove(&seat));
    }

    fn reinstate(&mut self, name: Name, by: Name, may_lead: bool) {
        for (seat, record) in self.reserved.clone().into_iter().filter(|it| it.0.0 == name) {
            if self.is_filled(seat.1) {
                self.put(seat, record.leads && may_lead, by, false);
            }
            self.reserved.remove(&seat);
        }
    }

    fn move_to(&mut self, name: Name, zone: Name, by: Name) {
        if self.zones.get(name).is_none_or(|it| it.0 != zone) {
            self.zones.insert(name, (zone, by));
            self.taken.retain(|it| it.0 != name);
            self.suspended.retain(|it| it.0 != name || self.records.contains_key(it));
        }
    }

    fn sync(&mut self, name: Name, row: Option<&Row>, by: Name) {
        let listed = row.map_or(&[][..], |it| &it.missions);
        for seat in Vec::from_iter(self.seats_of(name)) {
            let is_named = self.is_filled(seat.1) && !self.records[&seat].is_from_roster;
            if is_named && row.is_none() {
                self.reserved.insert(seat, self.records[&seat]);
            }
            let stays_suspended = self.suspended.contains(&seat)
                && row.is_some_and(|it| self.missions[seat.1].fill.0.covers(it.zone));
            if row.is_none() || (!is_named && !stays_suspended && listed.iter().all(|it| it.0 != seat.1)) {
                self.remove(seat);
            }
        }
        let Some(row) = row else { return };
        for &(mission, leads) in listed {
            if self.records.get(&(name, mission)).is_none_or(|it| it.leads != leads) {
                let is_from_roster = !self.reserved.contains_key(&(name, mission));
                self.put((name, mission), leads, by, is_from_roster);
            }
        }
        self.reinstate(name, by, true);
        self.move_to(name, row.zone, by);
        self.taken.retain(|it| it.0 != name);
    }

    fn undo(&mut self, action: Action) {
        let rezoned = Vec::from_iter(NAMES.into_iter().filter(|it| self.zones[it].1 == THIEF));
        let mut seats = Vec::from_iter(self.records.iter().filter(|it| it.1.is_thiefs()).map(|it| *it.0));
        let is_in_effect = |seat: &&Seat| {
            self.records
                .get(*seat)
                .map_or(self.is_filled(seat.1), |it| it.is_thiefs() && action == Action::Revoke)
        };
        let reserved = self.reserved.iter().filter(|it| it.1.first_by == THIEF).map(|it| it.0);
        let ruled_out = self.lifted_by_thief.iter().filter(is_in_effect).chain(reserved);
        for seat in Vec::from_iter(ruled_out.copied().filter(|_| action != Action::Resume)) {
            self.obey(FIRST, &Command::Leave(seat));
        }
        if action == Action::Revoke {
            seats.iter().for_each(|it| self.remove(*it));
            self.taken.extend(seats);
            self.zones.extend(rezoned.into_iter().map(|it| (it, ("", FIRST))));
        } else {
            let by_zone = rezoned.into_iter().flat_map(|name| FILLABLE.map(|it| (name, it))).filter(|it| {
                let is_of_zone = matches!(self.missions[it.1].fill.0, Fill::Zone(_));
                !self.records.contains_key(it) && self.is_in(*it) && (is_of_zone || action == Action::Resume)
            });
            seats.extend(by_zone);
            self.suspended.retain(|it| !seats.contains(it));
            self.suspended.extend(seats.into_iter().filter(|_| action == Action::Suspend));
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

    /// A membership that has ended is suspended no longer, nor is one that had rested on a zone which is gone.
    pub(super) fn settle(&mut self) {
        let mut suspended = self.suspended.clone();
        suspended
            .retain(|it| self.records.contains_key(it) || (self.is_in(*it) && self.zones[it.0].1 == THIEF));
        self.suspended = suspended;
    }
}
