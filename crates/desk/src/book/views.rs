//! The book as the page shows it, within one officer's missions.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use postern_wire::Time;
use serde::Deserialize;
use serde_json::{Value, json};

use super::orders::{Fate, Standing};
use super::people::{Located, Reach, measured_at};
use super::search::Search;
use super::{Body, Book, Entry, Kind, MissionId, Part, PersonId, Scope, SentOrder, Stage};
use crate::fact::{Content, File, Number, Report, Source};

const ENTRIES_A_PAGE: usize = 40;
const PEOPLE_A_PAGE: usize = 100;
/// The others are counted, and show as these are taken up.
const ALARMS_MAX: usize = 50;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct EntryFilter {
    pub mission: Option<String>,
    pub person: Option<String>,
    pub search: String,
    pub only: Option<Only>,
    /// The last page's `next`.
    pub before: Option<Number>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Only {
    Orders,
    Reports,
    Sos,
    Files,
    CheckIns,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PeopleFilter {
    pub mission: Option<String>,
    pub search: String,
    /// Only those with a position, the oldest first.
    pub located: bool,
    pub from: usize,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct RecipientFilter {
    pub only: Option<Standing>,
    pub search: String,
    pub from: usize,
}

impl Book {
    /// The newest first.
    pub(crate) fn entries_view(&self, filter: &EntryFilter, scope: &Scope) -> Value {
        let (mission, search) = (self.mission_filter(&filter.mission), Search::new(&filter.search));
        let person = filter.person.as_ref().map(|name| self.people.find(name));
        // Or an order to everyone would tell who is outside her missions.
        let recipient = person.flatten().filter(|person| scope.meets(&self.people[*person].missions));
        let shows_check_ins = person.is_some() || !filter.search.is_empty();
        let is_wanted = |entry: &&Entry| {
            let is_of_kind = match (filter.only, entry.kind) {
                (None, kind) => kind != Kind::BareCheckIn || shows_check_ins,
                (Some(Only::Orders), kind) => kind == Kind::Order,
                (Some(Only::Reports), kind) => matches!(kind, Kind::Report | Kind::Sos | Kind::Notice),
                (Some(Only::Sos), kind) => kind == Kind::Sos,
                (Some(Only::Files), _) => entry.report().is_some_and(|it| !it.files.is_empty()),
                (Some(Only::CheckIns), _) => entry.report().is_some_and(|it| it.message.position.is_some()),
            };
            let is_hers = |person| match entry.person {
                Some(own) => person == Some(own),
                None => recipient.is_some_and(|person| self.is_recipient(entry.number, person)),
            };
            is_of_kind
                && person.is_none_or(is_hers)
                && scope.shows(entry)
                && entry.missions.as_ref().is_none_or(|missions| mission(missions))
                && search.matches(&entry.folded)
        };
        let end =
            self.entries.partition_point(|entry| filter.before.is_none_or(|before| entry.number < before));
        let mut found = self.entries[..end].iter().rev().filter(is_wanted);
        let page = Vec::from_iter(found.by_ref().take(ENTRIES_A_PAGE));
        let next = found.next().and(page.last()).map(|last| last.number);
        json!({ "entries": Vec::from_iter(page.iter().map(|entry| self.entry_view(entry, scope))), "next": next })
    }

    /// Every officer hears each SOS. Of one outside her missions, she learns only that it is open.
    pub(crate) fn alarms_view(&self, scope: &Scope) -> Value {
        let open = self.open_sos.iter().filter_map(|number| self.entry(*number));
        let (own, others): (Vec<_>, Vec<_>) = open.partition(|entry| scope.shows(entry));
        let (unstored, other_unstored): (Vec<_>, Vec<_>) =
            self.unstored_sos.iter().partition(|(source, _)| {
                scope.meets(&Vec::from_iter(
                    source.missions.iter().filter_map(|name| self.missions.find(name)),
                ))
            });
        let unstored_view = |(source, Report { message, .. }): &&(Source, Report)| json!({ "person": source.from, "text": message.words(), "position": message.position });
        json!({
            "open": Vec::from_iter(own.iter().take(ALARMS_MAX).map(|entry| self.entry_view(entry, scope))),
            "unstored": Vec::from_iter(unstored.iter().take(ALARMS_MAX).map(unstored_view)),
            "count": own.len() + unstored.len(),
            "elsewhere": others.len() + other_unstored.len(),
        })
    }

    pub(crate) fn held_view(&self, scope: &Scope) -> Value {
        let is_shown = |name: &&String| {
            !scope.is_limited()
                || self.people.find(name).is_some_and(|it| scope.meets(&self.people[it].missions))
        };
        let shown = Vec::from_iter(self.held.iter().filter(is_shown));
        json!({ "count": shown.len(), "some": shown[..shown.len().min(PEOPLE_A_PAGE)] })
    }

    pub(crate) fn missions_view(&self, scope: &Scope) -> Value {
        let mut members = vec![0u64; self.missions.ids().len()];
        let contacts = self.contacts.iter().flatten().map(|id| &self.people[*id].missions);
        let people = contacts.clone().filter(|missions| scope.meets(missions)).count();
        contacts.flatten().for_each(|mission| members[*mission as usize] += 1);
        let mut own = Vec::from_iter(self.missions.ids().filter(|id| scope.meets(&[*id])));
        own.sort_by_key(|id| self.missions.folded(*id));
        let row =
            |id: &MissionId| json!({ "name": self.missions.name(*id), "members": members[*id as usize] });
        json!({ "missions": Vec::from_iter(own.iter().map(row)), "people": people })
    }

    pub(crate) fn people_view(&self, filter: &PeopleFilter, scope: &Scope) -> Value {
        let mut found = self.find_people(filter, scope);
        if filter.located {
            found.sort_by_cached_key(|id| self.people[*id].located.map(|it| it.at));
        }
        let page = found.iter().skip(filter.from).take(PEOPLE_A_PAGE).map(|id| self.person_view(*id, scope));
        json!({ "people": Vec::from_iter(page), "count": found.len(), "page": PEOPLE_A_PAGE })
    }

    pub(crate) fn one_person_view(&self, name: &str, scope: &Scope) -> Option<Value> {
        let id = self.people.find(name).filter(|id| self.is_known(*id, scope))?;
        Some(self.person_view(id, scope))
    }

    /// For the plot: each a name, a latitude, a longitude, a time, and whether she has an open SOS.
    pub(crate) fn positions_view(&self, filter: &PeopleFilter, scope: &Scope) -> Value {
        let open = self.open_sos.iter().filter_map(|number| self.entry(*number));
        let calling = HashSet::<_>::from_iter(open.filter_map(|entry| entry.person));
        let point = |id| {
            let (Located { at, .. }, report) = self.location(id, scope)?;
            let position = report.message.position?;
            Some(json!([self.people.name(id), position.lat(), position.lon(), at, calling.contains(&id)]))
        };
        self.find_people(filter, scope).into_iter().filter_map(point).collect()
    }

    pub(crate) fn order_view(
        &self,
        number: Number,
        filter: &RecipientFilter,
        scope: &Scope,
    ) -> Option<Value> {
        let (sent, search) = (self.visible_order(number, scope)?, Search::new(&filter.search));
        let mut fates = self.fates(sent, scope);
        fates.retain(|(person, fate)| {
            filter.only.is_none_or(|only| only == Standing::of(fate))
                && search.matches(self.people.folded(*person))
        });
        fates.sort_by_key(|(id, fate)| {
            (Standing::of(fate), Reverse(fate.acknowledged_at), self.people.folded(*id))
        });
        let row = |(id, fate): &(PersonId, Fate)| {
            let mut row = self.person_view(*id, scope);
            row["state"] = json!(fate.shown_state());
            row["standing"] = json!(Standing::of(fate));
            row["acknowledged_at"] = json!(fate.acknowledged_at);
            row
        };
        Some(json!({
            "entry": self.entry_view(self.entry(number)?, scope),
            "people": Vec::from_iter(fates.iter().skip(filter.from).take(PEOPLE_A_PAGE).map(row)),
            "count": fates.len(),
            "page": PEOPLE_A_PAGE,
            "outstanding": self.outstanding(sent, scope).len(),
            "may_take_back": self.is_within(&sent.order, scope),
        }))
    }

    fn entry_view(&self, entry: &Entry, scope: &Scope) -> Value {
        let mut view = match &entry.body {
            Body::Order => self.sent_view(&self.orders[&entry.number], scope),
            Body::Notice(notice) => json!({ "kind": "notice", "notice": notice }),
            Body::Received(received) => {
                let report @ Report { message, urgent, sent_at, is_sent_after, files, .. } = &received.report;
                let acknowledgement = received.acknowledged_by.and_then(|order| self.orders.get(&order));
                let about = message.reply_to.or(message.ack).and_then(|id| self.copies.get(&id)?.order);
                json!({
                    "kind": if message.sos { "sos" } else { "report" },
                    "text": message.words(),
                    "urgent": urgent,
                    "asks_ack": message.ask_ack || *urgent,
                    "sent_at": sent_at,
                    "is_sent_after": is_sent_after,
                    "position": message.position,
                    "measured_at": measured_at(report, entry.at),
                    "files": Vec::from_iter(files.iter().map(file_view)),
                    "acknowledgement": acknowledgement.map(|sent| self.sent_view(sent, scope)),
                    "about": about.and_then(|number| self.quote(number, scope)),
                })
            }
        };
        view["number"] = json!(entry.number);
        view["at"] = json!(entry.at);
        view["person"] = json!(entry.person.map(|id| self.people.name(id)));
        view["missions"] = json!(self.mission_names(entry.missions.as_deref().unwrap_or_default()));
        view
    }

    fn sent_view(&self, sent: &SentOrder, scope: &Scope) -> Value {
        let by_at = |(by, at): &(String, Time)| json!({ "by": by, "at": at });
        let count = |holds: &dyn Fn(&Part) -> bool| sent.parts.iter().filter(|part| holds(part)).count();
        let refusals = sent.parts.iter().filter_map(|part| match &part.stage {
            Stage::Refused(code) => Some(code),
            _ => None,
        });
        let mut answers = BTreeMap::<_, u64>::new();
        for (answer, count) in sent.parts.iter().flat_map(|part| part.cancellation.iter().flatten()) {
            *answers.entry(answer).or_default() += count;
        }
        json!({
            "kind": "order",
            "text": sent.order.message.words(),
            "urgent": sent.order.urgent,
            "asks_ack": sent.order.asks_ack(),
            "audience": sent.order.audience,
            "sendings": Vec::from_iter(sent.sendings.iter().map(by_at)),
            "expires_at": sent.expires_at(),
            "tally": self.tally(sent, scope),
            "unsent": count(&|part| sent.must_send(part)),
            "is_counted": sent.bundles().all(|id| self.is_listed(id)),
            "parts": sent.parts.len(),
            "withdrawn": count(&|part| part.stage == Stage::Waiting && !sent.must_send(part)),
            "refusals": Vec::from_iter(refusals),
            "taken_back": sent.taken_back.as_ref().map(by_at),
            "is_being_stopped": sent.taken_back.is_some()
                && count(&|part| sent.must_send(part) || part.bundle().is_some() && part.cancellation.is_none()) > 0,
            "stop_answers": answers,
            "about": sent.order.answers.and_then(|number| self.quote(number, scope)),
        })
    }

    fn quote(&self, number: Number, scope: &Scope) -> Option<Value> {
        const CHARS_MAX: usize = 140;
        let entry = self.entry(number).filter(|entry| scope.shows(entry))?;
        let message = entry
            .report()
            .map(|it| &it.message)
            .or_else(|| Some(&self.orders.get(&number)?.order.message))?;
        let text = String::from_iter(message.text.chars().take(CHARS_MAX));
        let order = (entry.kind == Kind::Order).then_some(number);
        Some(json!({ "order": order, "is_cut": text.len() < message.text.len(), "text": text }))
    }

    fn person_view(&self, id: PersonId, scope: &Scope) -> Value {
        let (person, location) = (&self.people[id], self.location(id, scope));
        let is_own = scope.meets(&person.missions);
        json!({
            "name": self.people.name(id),
            "missions": if is_own { self.mission_names(&person.missions) } else { Vec::new() },
            "is_contact": is_own && person.reach != Reach::None,
            "has_joined": person.reach != Reach::NotJoined,
            "heard_at": person.heard.filter(|_| is_own).map(|(_, at)| at),
            "position": location.and_then(|(_, report)| report.message.position),
            "measured_at": location.map(|(located, _)| located.at),
        })
    }

    fn location(&self, id: PersonId, scope: &Scope) -> Option<(Located, &Report)> {
        let located = self.people[id].located?;
        Some((located, self.entry(located.report).filter(|entry| scope.shows(entry))?.report()?))
    }

    /// Someone whose phone is suspended is no contact, and her last position matters all the more.
    fn is_known(&self, id: PersonId, scope: &Scope) -> bool {
        let person = &self.people[id];
        (person.reach != Reach::None || person.heard.is_some()) && scope.meets(&person.missions)
            || self.location(id, scope).is_some()
    }

    /// The contacts by name, and then the others.
    fn find_people(&self, filter: &PeopleFilter, scope: &Scope) -> Vec<PersonId> {
        let (mission, search) = (self.mission_filter(&filter.mission), Search::new(&filter.search));
        let others = self.people.ids().filter(|id| self.people[*id].reach == Reach::None);
        let is_wanted = |id: &PersonId| {
            let person = &self.people[*id];
            let last_missions = || self.entry(person.located?.report)?.missions.as_deref();
            let missions = if person.reach == Reach::None { last_missions() } else { None };
            mission(missions.unwrap_or(&person.missions))
                && search.matches(self.people.folded(*id))
                && self.is_known(*id, scope)
                && (!filter.located || self.location(*id, scope).is_some())
        };
        self.contacts.iter().flatten().copied().chain(others).filter(is_wanted).collect()
    }

    fn mission_filter(&self, name: &Option<String>) -> impl Fn(&[MissionId]) -> bool + use<> {
        let wanted = name.as_ref().map(|name| self.missions.find(name));
        move |missions| wanted.is_none_or(|id| id.is_some_and(|id| missions.contains(&id)))
    }
}

impl Entry {
    fn report(&self) -> Option<&Report> {
        if let Body::Received(received) = &self.body { Some(&received.report) } else { None }
    }
}

fn file_view(File { name, bytes, content, .. }: &File) -> Value {
    let state = match content {
        Content::Coming => "coming",
        Content::Stored(_) => "stored",
        Content::Missing(why) => why,
    };
    json!({ "name": name, "bytes": bytes, "state": state })
}
