//! What the manual promises, judged by the commands alone. It knows nothing of records, reservations or suspensions, so
//! it cannot share a mistake with the authority. It says who must be in and who must not, and leaves the rest open.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Fill};

use super::command::{Command, MISSIONS, NAMES, Row, THIEF};
use super::members::Seat;
use crate::model::command::Name;
use crate::model::{Agreement, agree};

/// A membership as the authority lists it.
#[derive(Clone, Copy)]
pub(super) struct Listed {
    pub leads: bool,
    pub is_suspended: bool,
}

#[derive(Default)]
pub(super) struct Promises {
    /// Since `revoke` or `suspend --issued-by`, the thief has done nothing and nobody has resumed it.
    is_thief_cut_off: bool,
    /// All of these have only what the good operator has said.
    zones: BTreeMap<Name, Name>,
    fills: BTreeMap<Name, Fill>,
    joined: BTreeSet<Seat>,
    listed: BTreeSet<Seat>,
    kept_out: BTreeSet<Seat>,
    leads_by_name: BTreeSet<Seat>,
    leads_by_roster: BTreeSet<Seat>,
    /// Joinings by name that nothing can rightly have ended.
    lasting: BTreeSet<Seat>,
    has_thief_acted: bool,
}

impl Promises {
    pub(super) fn hear(&mut self, by: Name, command: &Command) {
        if by == THIEF {
            return (self.is_thief_cut_off, self.has_thief_acted) = (false, true);
        }
        match *command {
            Command::Set { mission, ref fill, .. } => self.fills.extend(fill.clone().map(|it| (mission, it))),
            Command::Join(seat, leads) => {
                _ = (self.joined.insert(seat), self.lasting.insert(seat), self.kept_out.remove(&seat));
                self.leads_by_name.insert(seat);
                if !leads {
                    self.demote(seat);
                }
            }
            Command::Leave(seat) => {
                _ = (self.joined.remove(&seat), self.listed.remove(&seat), self.lasting.remove(&seat));
                self.kept_out.insert(seat);
                self.demote(seat);
            }
            Command::Import { name, zone, .. } => _ = self.zones.insert(name, zone),
            Command::Sync(ref rows) => self.hear_roster(rows),
            Command::Undo(action) => self.is_thief_cut_off = action != Action::Resume,
            Command::Grant(_) | Command::ReplaceBroken(_) | Command::BackUp | Command::Restore => {}
        }
        if let Command::Sync(_) | Command::Set { fill: Some(Fill::Named), .. } = command {
            self.lasting.retain(|it| self.fills.get(it.1).is_some_and(|fill| *fill != Fill::Named));
        }
    }

    fn demote(&mut self, seat: Seat) {
        _ = (self.leads_by_name.remove(&seat), self.leads_by_roster.remove(&seat));
    }

    fn hear_roster(&mut self, rows: &[Row]) {
        self.listed.clear();
        for &Row { name, zone, ref missions } in rows {
            self.zones.extend((!zone.is_empty()).then_some((name, zone)));
            self.leads_by_roster.retain(|it| it.0 != name || missions.iter().any(|own| own.0 == it.1));
            for &(mission, leads) in missions {
                _ = (self.listed.insert((name, mission)), self.kept_out.remove(&(name, mission)));
                match leads {
                    Some(true) => _ = self.leads_by_roster.insert((name, mission)),
                    Some(false) => self.demote((name, mission)),
                    None => {}
                }
            }
        }
    }

    fn is_entitled(&self, seat @ (name, mission): Seat) -> bool {
        let is_covered = self.fills.get(mission).is_some_and(|it| it.covers(self.zones[name]));
        self.joined.contains(&seat)
            || self.listed.contains(&seat)
            || (is_covered && !self.kept_out.contains(&seat))
    }

    pub(super) fn judge(&self, members: &BTreeMap<(&str, &str), Listed>) -> Agreement {
        for seat in NAMES.into_iter().flat_map(|name| MISSIONS.map(|mission| (name, mission))) {
            let is_on_roster = members.keys().any(|it| it.0 == seat.0);
            let is_due = !self.has_thief_acted && is_on_roster && self.lasting.contains(&seat);
            agree(is_due && !members.contains_key(&seat), false, || {
                format!("a roster has ended the joining by name of {seat:?}")
            })?;
            let is_all_good = self.is_thief_cut_off || !self.has_thief_acted;
            let Some(member) = members.get(&seat).filter(|it| is_all_good && !it.is_suspended) else {
                continue;
            };
            agree(self.is_entitled(seat), true, || format!("no good command speaks for {seat:?}"))?;
            let may_lead = self.leads_by_name.contains(&seat) || self.leads_by_roster.contains(&seat);
            agree(member.leads && !may_lead, false, || format!("no good command makes {seat:?} a lead"))?;
        }
        Ok(())
    }
}
