//! What the facts add up to. It is in memory alone, so no index on the disk can give a name or a word away.

mod orders;
mod people;
mod search;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use postern_wire::{BundleId, Hash, Time};

use self::orders::Copies;
pub(crate) use self::orders::{Part, SentOrder, Stage};
pub(crate) use self::people::{Contact, MissionId, PersonId, Scope};
use self::people::{Names, Person};
pub(crate) use self::views::{EntryFilter, PeopleFilter, RecipientFilter};
use crate::fact::{Content, Erasure, Fact, File, Notice, Number, Report, Source};

#[derive(Default)]
pub(crate) struct Book {
    /// In the order of their numbers.
    entries: Vec<Entry>,
    /// The gateway's events that have made or changed an entry.
    seen: HashMap<Hash, Number>,
    with_files: HashMap<(PersonId, BundleId), Number>,
    open_sos: BTreeSet<Number>,
    orders: BTreeMap<Number, SentOrder>,
    /// The orders that each request has made or repeated.
    requests: HashMap<Hash, Number>,
    /// Apart from their orders, since news of a bundle can come before the gateway's answer has been stored.
    copies: HashMap<BundleId, Copies>,
    people: Names<Person>,
    missions: Names<()>,
    /// The contacts, by name. `None` until the gateway has listed them.
    contacts: Option<Vec<PersonId>>,
    /// The senders whose mail relays keep back.
    pub held: Vec<String>,
    /// Calls for help that the gateway has, and that the disk has no room for.
    unstored_sos: Vec<(Source, Report)>,
    pub erasure: Erasure,
}

pub(crate) struct Entry {
    number: Number,
    at: Time,
    /// `None` for an order to everyone.
    missions: Option<Box<[MissionId]>>,
    /// Its sender, or its only recipient.
    person: Option<PersonId>,
    kind: Kind,
    /// All that a search looks through.
    folded: Box<str>,
    body: Body,
}

/// For filters, which should not have to follow a pointer from each entry.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Order,
    Report,
    Sos,
    BareCheckIn,
    Notice,
}

enum Body {
    /// It is in `orders`.
    Order,
    Received(Box<Received>),
    Notice(Box<Notice>),
}

pub(crate) struct Received {
    pub report: Report,
    /// The order by which an officer has acknowledged it or taken it up.
    pub acknowledged_by: Option<Number>,
}

impl Book {
    pub(crate) fn apply(&mut self, number: Number, at: Time, fact: Fact) {
        if let Some(event) = fact.event() {
            self.seen.insert(event, number);
        }
        if let Some(order) = fact.order().and_then(|order| self.orders.get_mut(&order)) {
            order.facts.push(number);
        }
        match fact {
            Fact::Report(source, report) => self.add_report(number, at, source, report),
            Fact::File(source, id, file) => self.add_file(number, at, source, id, file),
            Fact::Notice(Source { from, missions, .. }, notice) => {
                // A notice of the gateway's own damage has no sender.
                let person = (!from.is_empty()).then(|| self.people.enter(&from));
                let (missions, folded) = (Some(self.enter_missions(&missions)), search::fold([&*from]));
                let body = Body::Notice(notice.into());
                self.entries.push(Entry { number, at, missions, person, kind: Kind::Notice, folded, body });
            }
            Fact::Order(order, sending) => self.add_order(number, at, order, sending),
            Fact::Again(order, sending) => self.add_sending(order, at, sending),
            Fact::TakenBack { order, by } => {
                if let Some(order) = self.orders.get_mut(&order) {
                    order.taken_back.get_or_insert((by, at));
                }
            }
            Fact::Offered(part, ticket) => {
                self.change_part(part, |it| (it.stage, it.ticket) = (Stage::Offered, ticket))
            }
            Fact::Sent(part, id) => {
                self.change_part(part, |it| it.stage = Stage::Sent(id));
                self.copies.entry(id).or_default().order = Some(part.0);
            }
            Fact::Refused(part, code) => self.change_part(part, |it| it.stage = Stage::Refused(code)),
            Fact::Cancelled(part, answers) => self.change_part(part, |it| it.cancellation = Some(answers)),
            Fact::States(id, states) => self.note_states(number, id, states),
            Fact::Listed(id) => self.copies.entry(id).or_default().is_listed = true,
            Fact::Erased(erasure) => self.erase(erasure),
        }
    }

    pub(crate) fn drop_repeats(&self, facts: &mut Vec<Fact>) {
        let mut taken = HashSet::new();
        facts.retain(|fact| fact.event().is_none_or(|event| !self.has_seen(event) && taken.insert(event)));
    }

    pub(crate) fn has_seen(&self, event: Hash) -> bool {
        self.seen.contains_key(&event)
    }

    pub(crate) fn note_unstored_sos(&mut self, source: Source, report: Report) {
        if !self.has_seen(source.event)
            && self.unstored_sos.iter().all(|(other, _)| other.event != source.event)
        {
            self.unstored_sos.push((source, report));
        }
    }

    /// What no erasure may take. An order keeps all its facts, or a restart would send what was taken back.
    pub(crate) fn unfinished(&self, now: Time) -> Vec<Number> {
        let is_unsent =
            |order: &&SentOrder| order.parts.iter().any(|it| order.must_send(it) && now < it.expires_at);
        self.orders
            .values()
            .filter(is_unsent)
            .flat_map(|order| &order.facts)
            .chain(&self.open_sos)
            .copied()
            .collect()
    }

    pub(crate) fn erase(&mut self, erasure: Erasure) {
        let stays = |number: &Number| *number > erasure.through || erasure.spared.contains(number);
        self.entries.retain(|entry| stays(&entry.number));
        self.seen.retain(|_, number| stays(number));
        self.with_files.retain(|_, number| stays(number));
        self.open_sos.retain(stays);
        self.orders.retain(|number, _| stays(number));
        self.requests.retain(|_, number| stays(number));
        self.copies.retain(|_, copies| stays(&copies.order.unwrap_or(copies.touched)));
        self.people.values_mut().for_each(|person| person.forget_unless(stays));
        self.erasure = erasure;
    }

    /// With its sender's name and its missions' names.
    pub(crate) fn received(&self, number: Number, scope: &Scope) -> Option<(&Received, &str, Vec<String>)> {
        let entry = self.entry(number).filter(|entry| scope.shows(entry))?;
        let Body::Received(received) = &entry.body else { return None };
        Some((received, self.people.name(entry.person?), self.mission_names(entry.missions.as_deref()?)))
    }

    fn add_report(&mut self, number: Number, at: Time, source: Source, report: Report) {
        let person = self.people.enter(&source.from);
        self.people[person].hear(number, at, &report);
        if let Some(id) = report.message.ack {
            self.note_ack(number, at, id, person);
        }
        if report.is_bare_ack() {
            return;
        }
        if !report.files.is_empty() {
            self.with_files.insert((person, report.id), number);
        }
        let message = &report.message;
        let is_bare =
            message.words().is_empty() && report.files.is_empty() && !report.urgent && !message.ask_ack;
        let kind = match message.position {
            _ if message.sos => Kind::Sos,
            Some(_) if is_bare => Kind::BareCheckIn,
            _ => Kind::Report,
        };
        if kind == Kind::Sos {
            self.open_sos.insert(number);
            self.unstored_sos.retain(|(unstored, _)| unstored.event != source.event);
        }
        let names = report.files.iter().map(|file| &*file.name);
        let folded = search::fold([&*source.from, &message.text].into_iter().chain(names));
        let missions = Some(self.enter_missions(&source.missions));
        let body = Body::Received(Received { report, acknowledged_by: None }.into());
        self.entries.push(Entry { number, at, missions, person: Some(person), kind, folded, body });
    }

    fn add_file(&mut self, number: Number, at: Time, source: Source, id: BundleId, file: File) {
        let report = self.with_files.get(&(self.people.enter(&source.from), id)).copied();
        let listed = report.and_then(|report| self.received_mut(report)).map(|it| &mut it.report.files);
        let Some(listed) = listed else {
            return self.add_report(
                number,
                at,
                source,
                Report { id, files: vec![file], ..Report::default() },
            );
        };
        let alike = listed.iter_mut().filter(|it| it.sha256 == file.sha256 && it.name == file.name);
        let lacking = alike.filter(|it| !matches!(it.content, Content::Stored(_)));
        if let Some(place) = lacking.min_by_key(|it| !matches!(it.content, Content::Coming)) {
            *place = file;
        }
    }

    fn place_of(&self, number: Number) -> Option<usize> {
        self.entries.binary_search_by_key(&number, |entry| entry.number).ok()
    }

    fn entry(&self, number: Number) -> Option<&Entry> {
        Some(&self.entries[self.place_of(number)?])
    }

    fn received_mut(&mut self, number: Number) -> Option<&mut Received> {
        let place = self.place_of(number)?;
        let Body::Received(received) = &mut self.entries[place].body else { return None };
        Some(received)
    }
}
