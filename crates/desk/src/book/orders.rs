//! What officers have sent, and what has become of it for each recipient.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BundleId, Hash, Time};
use serde::{Deserialize, Serialize};

use super::people::Reach;
use super::{Body, Book, Entry, Kind, PersonId, Scope, search};
use crate::fact::{Audience, CopyState, Number, Order, PartId, Sending, Target};

pub(crate) struct SentOrder {
    pub order: Order,
    /// Who has sent it and when: at first, and each time again.
    pub sendings: Vec<(String, Time)>,
    pub parts: Vec<Part>,
    pub taken_back: Option<(String, Time)>,
    /// Its own, and those that tell of its sending.
    pub facts: Vec<Number>,
}

/// One bundle of an order.
pub(crate) struct Part {
    pub key: Hash,
    pub target: Target,
    pub expires_at: Time,
    pub stage: Stage,
    pub ticket: Option<String>,
    pub cancellation: Option<BTreeMap<String, u64>>,
}

#[derive(PartialEq)]
pub(crate) enum Stage {
    /// The gateway has surely not had it.
    Waiting,
    Offered,
    Sent(BundleId),
    Refused(String),
}

#[derive(Default)]
pub(super) struct Copies {
    /// The last fact about them.
    pub touched: Number,
    /// Another program on the same gateway may have sent the bundle.
    pub order: Option<Number>,
    /// Outcomes can come before the gateway's first whole list.
    pub is_listed: bool,
    /// How many are still on their way.
    open: usize,
    tally: BTreeMap<Standing, u64>,
    by_person: BTreeMap<PersonId, Fate>,
}

#[derive(Clone, Copy)]
pub(super) struct Fate {
    pub state: CopyState,
    pub acknowledged_at: Option<Time>,
}

/// Those who need looking after come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Standing {
    Failed,
    Unknown,
    Waiting,
    Delivered,
    Acknowledged,
}

impl Standing {
    pub(super) fn of(fate: &Fate) -> Self {
        match fate.state {
            _ if fate.acknowledged_at.is_some() => Self::Acknowledged,
            CopyState::Delivered => Self::Delivered,
            CopyState::Unknown => Self::Unknown,
            state if state.is_open() => Self::Waiting,
            _ => Self::Failed,
        }
    }
}

impl Copies {
    fn change(&mut self, person: PersonId, change: impl FnOnce(&mut Fate)) {
        let fate = self.by_person.entry(person).or_insert(Fate::UNLISTED);
        let old = *fate;
        change(fate);
        self.open = self.open + usize::from(fate.state.is_open()) - usize::from(old.state.is_open());
        *self.tally.entry(Standing::of(fate)).or_default() += u64::from(is_listed(fate));
        *self.tally.entry(Standing::of(&old)).or_default() -= u64::from(is_listed(&old));
    }
}

impl SentOrder {
    pub(crate) fn must_send(&self, part: &Part) -> bool {
        // Only the answer to a repeat can name a bundle that the gateway may have, so that it can be cancelled.
        part.stage == Stage::Offered || part.stage == Stage::Waiting && self.taken_back.is_none()
    }

    pub(super) fn bundles(&self) -> impl Iterator<Item = BundleId> {
        self.parts.iter().filter_map(Part::bundle)
    }

    pub(crate) fn first_validity(&self) -> Duration {
        Duration::from_millis(self.parts[0].expires_at.0.saturating_sub(self.sendings[0].1.0))
    }

    pub(crate) fn expires_at(&self) -> Time {
        self.parts.iter().map(|part| part.expires_at).max().unwrap_or_default()
    }
}

impl Part {
    pub(crate) fn bundle(&self) -> Option<BundleId> {
        if let Stage::Sent(id) = self.stage { Some(id) } else { None }
    }
}

impl Fate {
    const UNLISTED: Self = Self { state: CopyState::Unlisted, acknowledged_at: None };

    /// An acknowledgement can overtake the receipt.
    pub(super) fn shown_state(&self) -> CopyState {
        if self.acknowledged_at.is_some() { CopyState::Delivered } else { self.state }
    }

    /// Of two bundles of one order. She is said never to get it only if that holds for both.
    fn merge(&mut self, later: Self) {
        let hope = |state: CopyState| match state {
            CopyState::Delivered => 3,
            _ if state.is_open() => 2,
            CopyState::Unknown => 1,
            _ => 0,
        };
        if hope(later.state) >= hope(self.state) {
            self.state = later.state;
        }
        self.acknowledged_at = [self.acknowledged_at, later.acknowledged_at].into_iter().flatten().min();
    }
}

impl Book {
    pub(crate) fn orders(&self) -> &BTreeMap<Number, SentOrder> {
        &self.orders
    }

    pub(crate) fn part(&self, PartId(order, key): PartId) -> Option<(&SentOrder, &Part)> {
        let order = self.orders.get(&order)?;
        Some((order, order.parts.iter().find(|part| part.key == key)?))
    }

    pub(crate) fn order_of_request(&self, key: Hash) -> Option<Number> {
        self.requests.get(&key).copied()
    }

    pub(crate) fn visible_order(&self, number: Number, scope: &Scope) -> Option<&SentOrder> {
        self.entry(number).filter(|entry| scope.shows(entry)).and(self.orders.get(&number))
    }

    /// Whether the order is for nobody outside the officer's missions, so that she may take it back.
    pub(crate) fn is_within(&self, order: &Order, scope: &Scope) -> bool {
        let is_own = |name: &String| self.missions.find(name).is_some_and(|id| scope.meets(&[id]));
        match &order.audience {
            Audience::Everyone => !scope.is_limited(),
            Audience::Missions(names) => names.iter().all(is_own),
            Audience::Person(_) => !scope.is_limited() || order.missions.iter().any(is_own),
        }
    }

    /// Those that the gateway has yet to list, or that are still on their way to someone. The oldest first.
    pub(crate) fn open_bundles(&self) -> impl Iterator<Item = (PartId, BundleId)> {
        let parts =
            self.orders.iter().flat_map(|(number, sent)| sent.parts.iter().map(move |part| (*number, part)));
        let is_open = |id: &BundleId| self.copies.get(id).is_some_and(|it| !it.is_listed || it.open > 0);
        parts.filter_map(move |(number, part)| {
            Some((PartId(number, part.key), part.bundle().filter(is_open)?))
        })
    }

    pub(crate) fn is_listed(&self, id: BundleId) -> bool {
        self.copies.get(&id).is_some_and(|copies| copies.is_listed)
    }

    pub(crate) fn copies_in(&self, id: BundleId, states: impl Fn(CopyState) -> bool) -> Vec<String> {
        self.listed(id)
            .filter(|(_, fate)| states(fate.state))
            .map(|it| self.people.name(it.0).into())
            .collect()
    }

    /// What the gateway's whole list of a bundle's recipients would change.
    pub(crate) fn changes(
        &self,
        id: BundleId,
        list: Vec<(String, CopyState)>,
    ) -> BTreeMap<CopyState, Vec<String>> {
        let mut known = BTreeMap::from_iter(self.listed(id));
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for (name, state) in list {
            let old = self.people.find(&name).and_then(|person| known.remove(&person)).map(|fate| fate.state);
            if old.is_none_or(|old| old != state && old.certainty() <= state.certainty()) {
                changes.entry(state).or_default().push(name);
            }
        }
        // A relay may have taken a copy that a standby's list lacks.
        for (person, _) in known.into_iter().filter(|(_, fate)| fate.state == CopyState::Queued) {
            changes.entry(CopyState::Unlisted).or_default().push(self.people.name(person).into());
        }
        changes
    }

    /// Those who lack the order or have not acknowledged it, and whom it may still reach by name.
    pub(crate) fn outstanding(&self, sent: &SentOrder, scope: &Scope) -> Vec<String> {
        let missions = match &sent.order.audience {
            Audience::Missions(names) => Some(names.iter().cloned().collect()),
            _ => None,
        };
        // A bundle by name would pass the relays' check that she is still a member.
        let audience = self.scope(missions.as_ref());
        let is_outstanding = |(person, fate): &(PersonId, Fate)| {
            let is_done = match sent.order.asks_ack() {
                true => fate.acknowledged_at.is_some(),
                false => fate.shown_state() == CopyState::Delivered,
            };
            !is_done
                && self.people[*person].reach != Reach::None
                && audience.meets(&self.people[*person].missions)
        };
        self.fates(sent, scope)
            .into_iter()
            .filter(is_outstanding)
            .map(|it| self.people.name(it.0).into())
            .collect()
    }

    /// Each recipient whom the officer may see, once.
    pub(super) fn fates(&self, sent: &SentOrder, scope: &Scope) -> Vec<(PersonId, Fate)> {
        // Within her missions, a leaver or a revoked phone must not drop out of the count.
        let sees_all = self.is_within(&sent.order, scope);
        let all = sent.bundles().flat_map(|id| self.listed(id));
        let mut fates = Vec::from_iter(all.filter(|it| sees_all || scope.meets(&self.people[it.0].missions)));
        fates.sort_by_key(|(person, _)| *person);
        fates.dedup_by(|later, first| (later.0 == first.0).then(|| first.1.merge(later.1)).is_some());
        fates
    }

    pub(super) fn tally(&self, sent: &SentOrder, scope: &Scope) -> BTreeMap<Standing, u64> {
        let mut tally = BTreeMap::new();
        match Vec::from_iter(sent.bundles())[..] {
            // A page of orders to a whole fleet would otherwise go through millions of copies.
            [id] if self.is_within(&sent.order, scope) => {
                tally.extend(
                    self.copies
                        .get(&id)
                        .into_iter()
                        .flat_map(|it| &it.tally)
                        .filter(|(_, count)| **count > 0),
                );
            }
            _ => self
                .fates(sent, scope)
                .iter()
                .for_each(|(_, fate)| *tally.entry(Standing::of(fate)).or_default() += 1),
        }
        tally
    }

    pub(super) fn is_recipient(&self, order: Number, person: PersonId) -> bool {
        let has = |id| self.copies.get(&id).and_then(|it| it.by_person.get(&person)).is_some_and(is_listed);
        self.orders.get(&order).is_some_and(|order| order.bundles().any(has))
    }

    /// Whoever else acknowledges the bundle counts for nothing.
    fn listed(&self, id: BundleId) -> impl Iterator<Item = (PersonId, Fate)> {
        let all = self.copies.get(&id).into_iter().flat_map(|copies| &copies.by_person);
        all.filter(|(_, fate)| is_listed(fate)).map(|(person, fate)| (*person, *fate))
    }

    pub(super) fn add_order(&mut self, number: Number, at: Time, order: Order, sending: Sending) {
        let person = if let Audience::Person(name) = &order.audience { Some(&**name) } else { None };
        let folded = search::fold([&*sending.by, &order.message.text].into_iter().chain(person));
        let (person, is_ack) = (person.map(|name| self.people.enter(name)), order.message.ack.is_some());
        let missions =
            (!matches!(order.audience, Audience::Everyone)).then(|| self.enter_missions(&order.missions));
        // An acknowledgement shows with its report.
        if !is_ack {
            self.entries.push(Entry {
                number,
                at,
                missions,
                person,
                kind: Kind::Order,
                folded,
                body: Body::Order,
            });
        } else if let Some(report) = order.answers {
            self.open_sos.remove(&report);
            self.received_mut(report).into_iter().for_each(|it| it.acknowledged_by = Some(number));
        }
        self.orders.insert(
            number,
            SentOrder {
                order,
                sendings: Vec::new(),
                parts: Vec::new(),
                taken_back: None,
                facts: vec![number],
            },
        );
        self.add_sending(number, at, sending);
    }

    pub(super) fn add_sending(&mut self, number: Number, at: Time, sending: Sending) {
        let (Some(order), Sending { key, by, expires_at, targets }) = (self.orders.get_mut(&number), sending)
        else {
            return;
        };
        self.requests.insert(key, number);
        order.sendings.push((by, at));
        order.parts.extend((0u32..).zip(targets).map(|(index, target)| Part {
            key: Hash::of(&[&key.0, &index.to_be_bytes()]),
            target,
            expires_at,
            stage: Stage::Waiting,
            ticket: None,
            cancellation: None,
        }));
    }

    pub(super) fn change_part(&mut self, PartId(order, key): PartId, change: impl FnOnce(&mut Part)) {
        let part =
            self.orders.get_mut(&order).and_then(|it| it.parts.iter_mut().find(|part| part.key == key));
        let Some(part) = part else { return };
        change(part);
        if let (Stage::Sent(_), Target::Names(names)) = (&part.stage, &mut part.target) {
            *names = Vec::new();
        }
    }

    pub(super) fn note_states(
        &mut self,
        number: Number,
        id: BundleId,
        states: BTreeMap<CopyState, Vec<String>>,
    ) {
        let copies = self.copies.entry(id).or_default();
        copies.touched = number;
        for (state, name) in
            states.iter().flat_map(|(state, names)| names.iter().map(move |name| (*state, name)))
        {
            copies.change(self.people.enter(name), |fate| {
                if fate.state.certainty() <= state.certainty() {
                    fate.state = state;
                }
            });
        }
    }

    pub(super) fn note_ack(&mut self, number: Number, at: Time, id: BundleId, person: PersonId) {
        let copies = self.copies.entry(id).or_default();
        copies.touched = number;
        copies.change(person, |fate| _ = fate.acknowledged_at.get_or_insert(at));
    }
}

fn is_listed(fate: &Fate) -> bool {
    fate.state != CopyState::Unlisted
}

impl Order {
    /// The app asks for an acknowledgement of every urgent message.
    pub(crate) fn asks_ack(&self) -> bool {
        self.message.ask_ack || self.urgent
    }
}
