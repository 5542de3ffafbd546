//! Who may collect what, said as plainly as can be. It knows no grant ids, keys, logs or backups.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Role};

use super::command::{Command, Edges, Ends, Name, OPERATORS, Selector, Step};
use super::missions::Missions;

/// A name, and how many phones had it before.
pub(super) type PhoneId = (Name, usize);

#[derive(Clone, Copy)]
pub(super) struct Issue {
    by: Name,
    pub step: Step,
}

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Good,
    Suspended,
    Revoked(Step),
}

#[derive(Clone)]
struct Phone {
    status: Status,
    issue: Issue,
}

#[derive(Clone)]
struct Person {
    /// The last is the present one.
    phones: Vec<Phone>,
}

/// Between two names, whatever phones they have.
#[derive(Clone)]
struct Edge {
    status: Status,
    until_day: u64,
    /// How far operators have granted it, or 0.
    explicit_day: u64,
    /// Nothing permitted it any longer. Its status still holds.
    has_ended: bool,
    issue: Issue,
    /// The last two phones that it was open between, unless what they sent is discarded.
    phones: Option<[PhoneId; 2]>,
}

#[derive(Clone)]
struct Bundle {
    from: PhoneId,
    to: PhoneId,
    sent: Step,
    is_purged: bool,
    is_released: bool,
}

#[derive(Debug)]
pub(super) struct Refusal;

fn require(holds: bool) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(Refusal)
}

#[derive(Clone)]
pub(super) struct Model {
    roles: BTreeMap<Name, Role>,
    people: BTreeMap<Name, Person>,
    missions: Missions,
    edges: BTreeMap<Ends, Edge>,
    bundles: Vec<Bundle>,
}

impl Status {
    fn is_revoked(self) -> bool {
        matches!(self, Self::Revoked(_))
    }

    fn take(&mut self, action: Action, step: Step) {
        *self = match action {
            _ if self.is_revoked() => *self,
            Action::Revoke => Self::Revoked(step),
            Action::Suspend => Self::Suspended,
            Action::Resume => Self::Good,
        };
    }
}

impl Edge {
    fn is_closed(&self) -> bool {
        self.has_ended || self.status.is_revoked()
    }
}

impl Model {
    pub(super) fn new() -> Self {
        Self {
            roles: OPERATORS.into(),
            people: BTreeMap::new(),
            missions: Missions::default(),
            edges: BTreeMap::new(),
            bundles: Vec::new(),
        }
    }

    /// Returns the bundle's number.
    pub(super) fn send(&mut self, from: PhoneId, to: PhoneId, sent: Step) -> usize {
        let is_purged = self.edges.get(&(from.0, to.0)).is_none_or(Edge::is_closed);
        self.bundles.push(Bundle { from, to, sent, is_purged, is_released: false });
        self.bundles.len() - 1
    }

    pub(super) fn may_collect(&self, bundle: usize) -> bool {
        let Bundle { from, to, is_purged, is_released, .. } = self.bundles[bundle];
        !is_purged
            && self.edges[&(from.0, to.0)].status == Status::Good
            && self.status(to) == Status::Good
            && (self.status(from) == Status::Good || is_released)
    }

    /// The edges on which what is sent now must arrive, each with its last day.
    pub(super) fn open_edges(&self) -> impl Iterator<Item = (Ends, u64)> {
        let is_good = |name| self.phone_of(name).is_ok_and(|phone| self.status(phone) == Status::Good);
        let is_open = move |((from, to), edge): &(&Ends, &Edge)| {
            edge.status == Status::Good && !edge.has_ended && is_good(from) && is_good(to)
        };
        self.edges.iter().filter(is_open).map(|(ends, edge)| (*ends, edge.until_day))
    }

    /// A command that is refused changes nothing.
    pub(super) fn obey(&mut self, operator: Name, command: &Command, step: Step) -> Result<(), Refusal> {
        let mut next = self.clone();
        next.carry_out(command, Issue { by: operator, step })?;
        next.follow_rules();
        next.note_phones();
        *self = next;
        Ok(())
    }

    fn follow_rules(&mut self) {
        let names: Vec<_> = self.people.keys().copied().collect();
        for ends in
            names.iter().flat_map(|from| names.iter().map(|to| (*from, *to))).filter(|ends| ends.0 != ends.1)
        {
            let known = self.edges.get(&ends).cloned();
            let Some((until_day, issue)) = self.missions.permit(ends) else {
                if known.is_some_and(|edge| edge.explicit_day == 0) {
                    self.end_edge(ends);
                }
                continue;
            };
            let edge = match known {
                _ if self.has_revoked_phone(ends) => continue,
                Some(edge) if edge.is_closed() && edge.status != Status::Good => continue,
                Some(edge) if !edge.has_ended && edge.until_day >= until_day => continue,
                Some(edge) if !edge.has_ended => Edge {
                    until_day,
                    issue: if issue.step > edge.issue.step { issue } else { edge.issue },
                    ..edge
                },
                _ => Edge {
                    status: Status::Good,
                    until_day,
                    explicit_day: 0,
                    has_ended: false,
                    issue,
                    phones: None,
                },
            };
            self.edges.insert(ends, edge);
        }
    }

    fn end_edge(&mut self, ends: Ends) {
        self.edges.get_mut(&ends).unwrap().has_ended = true;
        self.bundles.iter_mut().for_each(|bundle| bundle.is_purged |= (bundle.from.0, bundle.to.0) == ends);
    }

    fn has_revoked_phone(&self, ends: Ends) -> bool {
        self.revoked([ends.0, ends.1].map(|name| self.phone_of(name).unwrap())) != [false; 2]
    }

    fn note_phones(&mut self) {
        for ends in self.edges.keys().copied().collect::<Vec<_>>() {
            let phones = [ends.0, ends.1].map(|name| self.phone_of(name).unwrap());
            if self.edges[&ends].status == Status::Good && self.revoked(phones) == [false; 2] {
                self.edges.get_mut(&ends).unwrap().phones = Some(phones);
            }
        }
    }

    fn revoked(&self, phones: [PhoneId; 2]) -> [bool; 2] {
        phones.map(|phone| self.status(phone).is_revoked())
    }

    fn has_quarantine(&self, ends: Ends) -> bool {
        self.edges[&ends].phones.is_some_and(|phones| self.revoked(phones) == [true, false])
    }

    fn carry_out(&mut self, command: &Command, issue: Issue) -> Result<(), Refusal> {
        self.require_role(issue, command.role())?;
        match command {
            Command::AddDevices(rows) => {
                for &(name, mission) in rows {
                    require(rows.iter().all(|other| other.0 != name || other.1 == mission))?;
                    let is_new = self.add_person(name, issue);
                    require(self.missions.join(name, mission, None, issue) == is_new)?;
                }
            }
            Command::SetRule { mission, talk, until_day } => {
                self.missions.set_rule(mission, *talk, *until_day, issue)
            }
            Command::ChangeMembers { names, join, leave } => {
                require(join.map(|(mission, _)| mission) != *leave)?;
                for name in names {
                    self.phone_of(name)?;
                    let has_left = leave.is_none_or(|mission| self.missions.leave(name, mission));
                    let has_joined =
                        join.is_some_and(|(mission, leads)| self.missions.join(name, mission, leads, issue));
                    require(has_left || !has_joined)?;
                }
            }
            Command::SyncRoster(rows) => self.sync_roster(rows, issue)?,
            Command::Renew { within_days, until_day } => {
                for (ends, edge) in self.edges.clone() {
                    let is_due =
                        (1..=*within_days).contains(&edge.explicit_day) && edge.explicit_day < *until_day;
                    if is_due && !edge.is_closed() && !self.has_revoked_phone(ends) {
                        let (explicit_day, until_day) = (*until_day, edge.until_day.max(*until_day));
                        self.edges.insert(ends, Edge { explicit_day, until_day, issue, ..edge });
                    }
                }
            }
            Command::ReplaceBroken(name) => {
                let phone = self.phone_of(name)?;
                require(self.status(phone) == Status::Good)?;
                self.replace(phone, issue);
                self.bundles.iter_mut().for_each(|bundle| bundle.is_released |= bundle.from == phone);
            }
            Command::Replace(name) => self.replace(self.phone_of(name)?, issue),
            Command::ReplaceRevoked(names) => {
                for name in names {
                    let phone = self.phone_of(name)?;
                    if self.status(phone).is_revoked() {
                        self.replace(phone, issue);
                    }
                }
            }
            Command::Grant { edges, until_day, regrant } => self.grant(edges, *until_day, *regrant, issue)?,
            Command::Restrict(action, selectors) => self.restrict(*action, selectors, issue.step)?,
            Command::Release { name, before } => self.release(name, *before)?,
            Command::Discard(name) => self.discard(name)?,
            Command::SetRole(operator, role) => _ = self.roles.insert(operator, *role),
            Command::RotateKey { .. }
            | Command::ReplaceNode
            | Command::ConfirmTime
            | Command::AddRelay
            | Command::ChangeRelay { .. }
            | Command::BackUp
            | Command::Mishap(_) => {}
        }
        Ok(())
    }

    /// Returns whether it is new.
    fn add_person(&mut self, name: Name, issue: Issue) -> bool {
        let is_new = !self.people.contains_key(name);
        self.people.entry(name).or_insert(Person { phones: vec![Phone { status: Status::Good, issue }] });
        is_new
    }

    fn sync_roster(&mut self, rows: &[(Name, Name, Option<bool>)], issue: Issue) -> Result<(), Refusal> {
        self.missions.keep(|name, mission| rows.iter().any(|row| (row.0, row.1) == (name, mission)));
        for &(name, mission, leads) in rows {
            self.add_person(name, issue);
            self.missions.join(name, mission, leads, issue);
        }
        let is_listed = |name| rows.iter().any(|row| row.0 == name);
        let of_leavers = self.edges.keys().filter(|(from, to)| !is_listed(*from) || !is_listed(*to));
        of_leavers.copied().collect::<Vec<_>>().into_iter().for_each(|ends| self.end_edge(ends));
        require(!rows.is_empty())
    }

    fn replace(&mut self, old: PhoneId, issue: Issue) {
        self.phone_mut(old).status.take(Action::Revoke, issue.step);
        self.people.get_mut(old.0).unwrap().phones.push(Phone { status: Status::Good, issue });
    }

    fn grant(&mut self, edges: &Edges, until_day: u64, regrant: bool, issue: Issue) -> Result<(), Refusal> {
        let listed = match edges {
            Edges::Import(listed) | Edges::Sync(listed) => listed.clone(),
            Edges::Mission(mission) => {
                let mut phones = self.members(mission)?;
                phones.retain(|phone| !self.status(*phone).is_revoked());
                let pairs = phones.iter().flat_map(|from| phones.iter().map(|to| (from.0, to.0)));
                pairs.filter(|(from, to)| from != to).collect()
            }
        };
        let is_sync = matches!(edges, Edges::Sync(_));
        for &ends in &listed {
            let phones = [self.phone_of(ends.0)?, self.phone_of(ends.1)?];
            let known = self.edges.get(&ends);
            if phones.iter().any(|phone| self.status(*phone).is_revoked()) {
                // A sync passes over such an edge, and keeps it for the next phone.
                require(is_sync)?;
                continue;
            }
            let status = match known {
                Some(edge) if edge.is_closed() && edge.status != Status::Good => {
                    let may_reopen = regrant && edge.status.is_revoked();
                    if is_sync && !may_reopen {
                        continue;
                    }
                    require(may_reopen).and(self.require_role(issue, Role::Admin))?;
                    Status::Good
                }
                Some(edge) if !edge.has_ended && edge.explicit_day >= until_day => continue,
                Some(edge) => edge.status,
                None => Status::Good,
            };
            let phones = known.and_then(|edge| edge.phones);
            let (explicit_day, before) = (until_day, known.filter(|edge| !edge.is_closed()));
            let until_day = before.map_or(until_day, |edge| edge.until_day.max(until_day));
            self.edges
                .insert(ends, Edge { status, until_day, explicit_day, has_ended: false, issue, phones });
        }
        let unlisted = self.edges.keys().filter(|ends| {
            is_sync
                && !listed.contains(ends)
                && !self.edges[ends].has_ended
                && self.missions.permit(**ends).is_none()
        });
        for ends in unlisted.copied().collect::<Vec<_>>() {
            let action = if self.has_quarantine(ends) { Action::Suspend } else { Action::Revoke };
            self.restrict_edge(ends, action, issue.step);
        }
        Ok(())
    }

    fn restrict(&mut self, action: Action, selectors: &[Selector], step: Step) -> Result<(), Refusal> {
        let (mut phones, mut edges, mut has_undone) = (BTreeSet::new(), BTreeSet::new(), false);
        let mut missions = self.missions.clone();
        for selector in selectors {
            match *selector {
                Selector::Device(name) => {
                    let phone = self.phone_of(name)?;
                    require(action != Action::Resume || !self.status(phone).is_revoked())?;
                    phones.insert(phone);
                }
                Selector::Edge(ends) => {
                    let edge = self.edges.get(&ends).ok_or(Refusal)?;
                    require(action != Action::Resume || !edge.status.is_revoked())?;
                    edges.insert(ends);
                }
                Selector::Mission(mission) => phones.extend(self.members(mission)?),
                Selector::IssuedBy { operator, since } => {
                    let is_hit = |issue: Issue| issue.by == operator && Some(issue.step) > since;
                    phones.extend(self.phones().filter(|(_, phone)| is_hit(phone.issue)).map(|(id, _)| id));
                    edges.extend(
                        self.edges.iter().filter(|(_, edge)| is_hit(edge.issue)).map(|(ends, _)| ends),
                    );
                    let is_invited =
                        |name| self.people[name].phones.last().is_some_and(|it| is_hit(it.issue));
                    has_undone |= action == Action::Revoke && missions.undo(is_hit, is_invited);
                }
            }
        }
        let statuses = phones.iter().map(|phone| self.status(*phone));
        let mut statuses = statuses.chain(edges.iter().map(|ends| self.edges[ends].status));
        require(has_undone || statuses.any(|status| action == Action::Revoke || !status.is_revoked()))?;
        self.missions = missions;
        phones.into_iter().for_each(|phone| self.phone_mut(phone).status.take(action, step));
        edges.into_iter().for_each(|ends| self.restrict_edge(ends, action, step));
        Ok(())
    }

    fn restrict_edge(&mut self, ends: Ends, action: Action, step: Step) {
        self.edges.get_mut(&ends).unwrap().status.take(action, step);
        for bundle in self.bundles.iter_mut().filter(|bundle| (bundle.from.0, bundle.to.0) == ends) {
            bundle.is_purged |= action == Action::Revoke;
        }
    }

    /// It vouches for one phone: the first that was still unrevoked at that moment, or else the present one.
    fn release(&mut self, name: Name, before: Step) -> Result<(), Refusal> {
        let present = self.phone_of(name)?;
        let was_unrevoked =
            |phone: &PhoneId| matches!(self.status(*phone), Status::Revoked(step) if step > before);
        let phone = (0..present.1).map(|turn| (name, turn)).find(was_unrevoked).unwrap_or(present);
        require(self.status(phone).is_revoked())?;
        for bundle in &mut self.bundles {
            bundle.is_released |= bundle.from == phone && bundle.sent < before;
        }
        Ok(())
    }

    fn discard(&mut self, name: Name) -> Result<(), Refusal> {
        let present = self.phone_of(name)?;
        let is_present_revoked = self.status(present).is_revoked();
        for bundle in self.bundles.iter_mut().filter(|bundle| bundle.from.0 == name) {
            bundle.is_purged |= bundle.from != present || is_present_revoked;
        }
        for ends in self.edges.keys().copied().filter(|ends| ends.0 == name).collect::<Vec<_>>() {
            if self.has_quarantine(ends) {
                self.edges.get_mut(&ends).unwrap().phones = None;
            }
        }
        Ok(())
    }

    fn require_role(&self, issue: Issue, needed: Role) -> Result<(), Refusal> {
        require(needed == Role::Viewer || [needed, Role::Admin].contains(&self.roles[issue.by]))
    }

    fn phone_of(&self, name: Name) -> Result<PhoneId, Refusal> {
        Ok((name, self.people.get(name).ok_or(Refusal)?.phones.len() - 1))
    }

    fn members(&self, mission: Name) -> Result<Vec<PhoneId>, Refusal> {
        self.missions.members(mission).ok_or(Refusal)?.into_iter().map(|name| self.phone_of(name)).collect()
    }

    fn phones(&self) -> impl Iterator<Item = (PhoneId, &Phone)> {
        self.people.iter().flat_map(|(name, person)| (0..).map(|turn| (*name, turn)).zip(&person.phones))
    }

    fn status(&self, (name, turn): PhoneId) -> Status {
        self.people[name].phones[turn].status
    }

    fn phone_mut(&mut self, (name, turn): PhoneId) -> &mut Phone {
        &mut self.people.get_mut(name).unwrap().phones[turn]
    }
}
