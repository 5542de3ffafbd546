//! People and missions, and which of them an officer may see.

use std::collections::{BTreeSet, HashMap};
use std::ops::{Index, IndexMut};

use postern_names::name_key;
use postern_wire::Time;
use serde::Deserialize;

use super::{Book, Entry, search};
use crate::fact::{Number, Report};

pub(crate) type PersonId = u32;
pub(crate) type MissionId = u32;

/// Gives all spellings of a name one number.
#[derive(Default)]
pub(super) struct Names<T> {
    /// By key, and by each spelling, since a key takes microseconds to make.
    ids: HashMap<Box<str>, u32>,
    all: Vec<Named<T>>,
}

struct Named<T> {
    name: Box<str>,
    folded: Box<str>,
    value: T,
}

#[derive(Default)]
pub(super) struct Person {
    /// As the gateway last listed them. Someone whom the desk cannot reach has none.
    pub missions: Box<[MissionId]>,
    pub reach: Reach,
    pub heard: Option<(Number, Time)>,
    pub located: Option<Located>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Reach {
    #[default]
    None,
    NotJoined,
    Joined,
}

#[derive(Clone, Copy)]
pub(super) struct Located {
    pub report: Number,
    pub at: Time,
}

#[derive(PartialEq, Deserialize)]
pub(crate) struct Contact {
    pub name: String,
    pub missions: Vec<String>,
    pub joined: bool,
}

/// The missions that an officer is limited to, if she is.
pub(crate) struct Scope(Option<Vec<MissionId>>);

impl<T: Default> Names<T> {
    pub(super) fn find(&self, name: &str) -> Option<u32> {
        self.ids.get(name).or_else(|| self.ids.get(&*name_key(name))).copied()
    }

    pub(super) fn enter(&mut self, name: &str) -> u32 {
        if let Some(id) = self.ids.get(name) {
            return *id;
        }
        let id = *self.ids.entry(name_key(name).into()).or_insert(self.all.len() as u32);
        if id as usize == self.all.len() {
            self.all.push(Named { name: name.into(), folded: search::fold([name]), value: T::default() });
        }
        self.ids.insert(name.into(), id);
        id
    }

    pub(super) fn name(&self, id: u32) -> &str {
        &self.all[id as usize].name
    }

    pub(super) fn folded(&self, id: u32) -> &str {
        &self.all[id as usize].folded
    }

    pub(super) fn ids(&self) -> std::ops::Range<u32> {
        0..self.all.len() as u32
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.all.iter_mut().map(|named| &mut named.value)
    }
}

impl<T> Index<u32> for Names<T> {
    type Output = T;

    fn index(&self, id: u32) -> &T {
        &self.all[id as usize].value
    }
}

impl<T> IndexMut<u32> for Names<T> {
    fn index_mut(&mut self, id: u32) -> &mut T {
        &mut self.all[id as usize].value
    }
}

/// The earliest of what tells when a report's position was true, so that none looks fresher than it is.
pub(super) fn measured_at(report: &Report, received_at: Time) -> Time {
    let claimed = report.message.position.and_then(|position| position.at);
    [claimed, report.sent_at].into_iter().flatten().fold(received_at, Time::min)
}

impl Person {
    pub(super) fn hear(&mut self, number: Number, at: Time, report: &Report) {
        self.heard = Some((number, at));
        // A restored phone's old mail can come late. An undated report may be far newer than its date.
        let measured = measured_at(report, at);
        let is_newer = self.located.is_none_or(|known| known.at <= measured || report.is_sent_after);
        if report.message.position.is_some() && is_newer {
            self.located = Some(Located { report: number, at: measured });
        }
    }

    pub(super) fn forget_unless(&mut self, stays: impl Fn(&Number) -> bool) {
        self.heard.take_if(|(number, _)| !stays(number));
        self.located.take_if(|located| !stays(&located.report));
    }
}

impl Scope {
    pub(crate) fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn meets(&self, missions: &[MissionId]) -> bool {
        self.0.as_ref().is_none_or(|own| missions.iter().any(|mission| own.contains(mission)))
    }

    pub(super) fn shows(&self, entry: &Entry) -> bool {
        entry.missions.as_ref().is_none_or(|missions| self.meets(missions))
    }
}

impl Book {
    pub(crate) fn scope(&self, missions: Option<&BTreeSet<String>>) -> Scope {
        Scope(missions.map(|names| names.iter().filter_map(|name| self.missions.find(name)).collect()))
    }

    pub(crate) fn set_contacts(&mut self, contacts: &[Contact]) {
        for person in self.people.values_mut() {
            (person.reach, person.missions) = Default::default();
        }
        let mut listed = Vec::new();
        for Contact { name, missions, joined } in contacts {
            let (id, missions) = (self.people.enter(name), self.enter_missions(missions));
            let person = &mut self.people[id];
            (person.reach, person.missions) =
                (if *joined { Reach::Joined } else { Reach::NotJoined }, missions);
            listed.push(id);
        }
        self.contacts = Some(listed);
    }

    /// `None` until the gateway has listed them.
    pub(crate) fn contact_names(&self) -> Option<impl Iterator<Item = &str>> {
        Some(self.contacts.as_ref()?.iter().map(|id| self.people.name(*id)))
    }

    /// Her name as it is spelt, and her missions, if the desk can reach her and the officer may.
    pub(crate) fn contact(&self, name: &str, scope: &Scope) -> Option<(&str, Vec<String>)> {
        let id = self.people.find(name)?;
        let Person { reach, missions, .. } = &self.people[id];
        (*reach != Reach::None && scope.meets(missions))
            .then(|| (self.people.name(id), self.mission_names(missions)))
    }

    /// As it is spelt, if the desk can reach a member and the officer may.
    pub(crate) fn mission(&self, name: &str, scope: &Scope) -> Option<&str> {
        let id = self.missions.find(name).filter(|id| scope.meets(&[*id]))?;
        let is_member = |person: &PersonId| self.people[*person].missions.contains(&id);
        self.contacts.as_ref()?.iter().any(is_member).then(|| self.missions.name(id))
    }

    pub(super) fn enter_missions(&mut self, names: &[String]) -> Box<[MissionId]> {
        names.iter().map(|name| self.missions.enter(name)).collect()
    }

    pub(super) fn mission_names(&self, ids: &[MissionId]) -> Vec<String> {
        ids.iter().map(|id| self.missions.name(*id).into()).collect()
    }
}
