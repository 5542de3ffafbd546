//! Turns a history's lines into records.

use foldhash::HashMap;

use crate::names::{Id, Name, SharedNames, fingerprint};
use crate::records::{
    Answer, Delivery, Ends, Fact, Grant, Handover, Notice, NoticeKind, Order, Records, Reported,
    ReportedShare, Sent, Subject, Word,
};
use crate::{Account, Event, FILES_LANE, Micros, Subjects};

/// What a slowed link may hold of bytes that have left the relay.
const LINK_QUEUE_BITS: f64 = 48_000.0;

/// One for each thread that reads lines.
pub(crate) struct Recorder<'a> {
    shared: &'a SharedNames,
    /// Spares the shared table's lock.
    known: HashMap<Box<str>, Name>,
    records: Records,
}

impl<'a> Recorder<'a> {
    pub(crate) fn new(shared: &'a SharedNames) -> Self {
        Self { shared, known: HashMap::default(), records: Records::default() }
    }

    pub(crate) fn finish(self) -> Records {
        self.records
    }

    pub(crate) fn add<S: AsRef<str>>(&mut self, event: &Event<S>) {
        self.records.lines += 1;
        match event {
            Event::Sent { at, id, from, to, n, expires_at, digest, lane, audience, .. } => {
                let (id, digest) = (Id::of(id.as_ref()), fingerprint(digest.as_ref()));
                self.records.files.extend(is_of_files(lane).then_some(id));
                self.records.urgent.extend((lane.is_some() && !is_of_files(lane)).then_some(id));
                for to in to {
                    let ends = self.ends(from, to);
                    if audience.is_some() {
                        let grant = Grant { asked_at: 0, at: 0, expires_at: Micros::MAX / 2 };
                        self.records.facts.push((0, Fact::Granted(ends, grant)));
                    }
                    self.records.sent.push(Sent {
                        ends,
                        id,
                        at: *at,
                        n: *n,
                        expires_at: *expires_at,
                        digest,
                    });
                }
            }
            Event::Accepted { at, id, to } => {
                to.iter().for_each(|to| self.answer(*at, id, to, Word::Accepted))
            }
            Event::Refused { at, id, to, reason } => {
                let word = match reason.as_ref() {
                    "withheld" | "no_grant" => Word::Withheld,
                    "in_doubt" => Word::InDoubt,
                    _ => Word::Refused,
                };
                // Some recorders write no `told` line beside it.
                let words = [Some(word), barring(reason.as_ref())].into_iter().flatten();
                words.for_each(|word| to.iter().for_each(|to| self.answer(*at, id, to, word)));
            }
            Event::Told { at, id, to, state } => {
                let word = match state.as_ref() {
                    "delivered" => Word::Delivered,
                    "expired" => Word::Expired,
                    "cancelled" => Word::Cancelled,
                    // It is no end.
                    "held" => return,
                    state => barring(state).unwrap_or(Word::Undelivered),
                };
                self.answer(*at, id, to, word);
            }
            Event::CancelAsked { at, id, to } => self.answer(*at, id, to, Word::CancelAsked),
            Event::Handed { at, device, from, relay, id, .. } => {
                let (ends, relay) = (self.ends(from, device), self.name(relay));
                let id = id.as_ref().map(|id| Id::of(id.as_ref()));
                self.records.handovers.push(Handover { ends, at: *at, relay, id });
            }
            Event::Delivered { at, id, device, from, digest, late, maybe_late, urgent, .. } => {
                self.records.shows_urgency |= urgent;
                let (ends, id) = (self.ends(from, device), Id::of(id.as_ref()));
                self.records.deliveries.push(Delivery {
                    ends,
                    at: *at,
                    id,
                    digest: fingerprint(digest.as_ref()),
                    late: *late,
                    maybe_late: *maybe_late,
                    urgent: *urgent,
                });
            }
            Event::Skipped { at, device, from, count, reason, ids, at_least, lane } => {
                let kind = match reason.as_ref() {
                    "expired" | "unknown" => NoticeKind::Expired,
                    "lost" => NoticeKind::Lost,
                    "cancelled" => NoticeKind::Cancelled,
                    "not_member" => NoticeKind::NotMember,
                    "quarantined" | "revoked" | "branched" | "restored" => NoticeKind::Remark,
                    _ => NoticeKind::Other,
                };
                let (ends, ids) =
                    (self.ends(from, device), ids.iter().map(|id| Id::of(id.as_ref())).collect());
                self.records.notices.push(Notice {
                    ends,
                    at: *at,
                    count: *count,
                    at_least: *at_least,
                    kind,
                    is_of_files: is_of_files(lane),
                    ids,
                });
            }
            Event::Online { at, device, .. } => self.about(*at, device, Fact::Online),
            Event::CaughtUp { at, device, asked_at } => {
                self.about(*at, device, |device| Fact::CaughtUp { device, asked_at: *asked_at });
            }
            Event::Hostile { at, devices, .. } => {
                devices.iter().for_each(|device| self.about(*at, device, Fact::Hostile));
            }
            Event::Link { at, devices, rtt_ms, kbit_s, .. } => {
                let queueing_ms =
                    kbit_s.filter(|rate| *rate > 0.0).map_or(0.0, |rate| LINK_QUEUE_BITS / rate);
                let transit = ((rtt_ms.unwrap_or(0.0) + queueing_ms) * 1e3) as Micros;
                devices
                    .iter()
                    .for_each(|name| self.about(*at, name, |device| Fact::Link { device, transit }));
            }
            Event::Granted { asked_at, at, edges, expires_at } => {
                let grant = Grant { asked_at: *asked_at, at: *at, expires_at: *expires_at };
                for [from, to] in edges {
                    let ends = self.ends(from, to);
                    self.records.facts.push((*at, Fact::Granted(ends, grant)));
                }
            }
            Event::RevokeCommitted { at, number, subjects: named } => {
                self.order(*at, named, Order::RevokeCommitted);
                let subjects = self.subjects(named);
                self.records.facts.push((*at, Fact::Numbered { number: *number, subjects }));
            }
            Event::RevokeAsked { at, subjects } => self.order(*at, subjects, Order::RevokeAsked),
            Event::SuspendAsked { at, subjects } => self.order(*at, subjects, Order::SuspendAsked),
            Event::SuspendCommitted { at, subjects } => self.order(*at, subjects, Order::SuspendCommitted),
            Event::Kept { at, subjects } => self.order(*at, subjects, Order::Kept),
            Event::ResumeAsked { at, subjects } => self.order(*at, subjects, Order::ResumeAsked),
            Event::ResumeCommitted { at, subjects } => self.order(*at, subjects, Order::ResumeCommitted),
            Event::Ordered { at, id, mission } => {
                self.about(*at, mission, |mission| Fact::ForMission { bundle: Id::of(id.as_ref()), mission });
            }
            Event::Addressed { at, id, to, stale_at } => {
                stale_at.iter().for_each(|at| self.answer(*at, id, to, Word::MetStaleRelay));
                self.answer(*at, id, to, Word::Addressed)
            }
            Event::Repeated { at, id, to } => self.answer(*at, id, to, Word::Repeated),
            Event::LeaveAsked { at, device, mission } => {
                self.moved(*at, device, mission, Order::SuspendAsked)
            }
            Event::LeaveCommitted { at, device, mission } => {
                self.moved(*at, device, mission, Order::SuspendCommitted)
            }
            Event::ReturnAsked { at, device, mission } => {
                self.moved(*at, device, mission, Order::ResumeAsked)
            }
            Event::ReturnCommitted { at, device, mission } => {
                self.moved(*at, device, mission, Order::ResumeCommitted)
            }
            Event::ReleaseAsked { at, devices, before } => {
                for name in devices {
                    self.about(*at, name, |device| Fact::Release { device, before: *before });
                }
            }
            Event::Fault { at, action, target, to, .. } => {
                self.fault(*at, action.as_ref(), target.as_ref(), *to)
            }
            Event::Searched { at, bytes, found } => {
                let found = found.iter().map(|place| place.as_ref().to_owned()).collect();
                self.records.facts.push((*at, Fact::Searched { bytes: *bytes, found }));
            }
            Event::Outcomes { at, receipts } => {
                self.records.facts.push((*at, Fact::Outcomes { receipts: *receipts }));
            }
            Event::Settled { at, timed_out } => {
                self.records.facts.push((*at, Fact::Settled { timed_out: *timed_out }));
            }
            Event::Dated { id, .. } => self.records.dated.push(Id::of(id.as_ref())),
            Event::Offered { at, id, to, shrunk: false } => self.answer(*at, id, to, Word::Offered),
            Event::Offered { at, id, to, shrunk: true } => self.answer(*at, id, to, Word::OfferedShrunk),
            Event::Replaced { at, id, to } => self.answer(*at, id, to, Word::Replaced),
            Event::Undatable { at, id } => {
                self.records.facts.push((*at, Fact::Undatable(Id::of(id.as_ref()))))
            }
            Event::Unwatched { at, since } => {
                self.records.facts.push((*at, Fact::Unwatched { since: *since }))
            }
            Event::Offline { at, device } => self.about(*at, device, Fact::Offline),
            Event::Reported { at, account } => {
                let report = Box::new(self.report(*at, account));
                self.about(*at, &account.device, |device| Fact::Reported(device, report));
            }
            Event::Phase { .. } | Event::Unknown => {}
        }
    }

    fn name(&mut self, text: &(impl AsRef<str> + ?Sized)) -> Name {
        let text = text.as_ref();
        if let Some(&name) = self.known.get(text) {
            return name;
        }
        let name = self.shared.number(text);
        self.known.insert(text.into(), name);
        name
    }

    fn ends<S: AsRef<str>>(&mut self, from: &S, to: &S) -> Ends {
        (self.name(from), self.name(to))
    }

    fn answer<S: AsRef<str>>(&mut self, at: Micros, id: &S, to: &S, word: Word) {
        let to = self.name(to);
        self.records.answers.push(Answer { id: Id::of(id.as_ref()), to, at, word });
    }

    fn about(&mut self, at: Micros, device: &(impl AsRef<str> + ?Sized), fact: impl FnOnce(Name) -> Fact) {
        let device = self.name(device);
        self.records.facts.push((at, fact(device)));
    }

    fn subjects<S: AsRef<str>>(&mut self, named: &Subjects<S>) -> Vec<Subject> {
        let mut subjects: Vec<_> =
            named.devices.iter().map(|name| Subject::Device(self.name(name))).collect();
        subjects.extend(named.edges.iter().map(|[from, to]| Subject::Edge(self.ends(from, to))));
        subjects.sort_unstable();
        subjects
    }

    fn order<S: AsRef<str>>(&mut self, at: Micros, named: &Subjects<S>, order: Order) {
        let subjects = self.subjects(named);
        self.records.facts.extend(subjects.into_iter().map(|subject| (at, Fact::Ordered(subject, order))));
    }

    fn moved<S: AsRef<str>>(&mut self, at: Micros, device: &S, mission: &S, order: Order) {
        let mission = self.name(mission);
        self.about(at, device, |device| Fact::Moved { device, mission, order });
    }

    fn report(&mut self, at: Micros, account: &Account) -> Reported {
        let mut shares = HashMap::<_, ReportedShare>::default();
        for edge in &account.edges {
            let share = shares.entry(self.name(&edge.from)).or_default();
            share.acknowledged += edge.acknowledged;
            share.maybe_handed += edge.maybe_handed;
            share.unknown += edge.unknown;
            share.never_handed += edge.never_handed;
            share.expired += edge.expired;
        }
        for [id, from] in &account.bundles {
            shares.entry(self.name(from)).or_default().ids.push(Id::of(id));
        }
        let Account { number, vouched, in_doubt, all_named, .. } = *account;
        Reported { at, number, vouched, in_doubt, all_named, shares }
    }

    fn fault(&mut self, at: Micros, action: &str, target: &str, to: Option<Micros>) {
        match (target.strip_prefix("device:"), action) {
            (Some(device), "snapshot") => self.about(at, device, Fact::Snapshot),
            (Some(device), "rollback") => self.about(at, device, |name| Fact::Rollback(name, to)),
            (Some(device), "skew") => self.about(at, device, Fact::Skew),
            (Some(_), _) => {}
            (None, _) => {
                self.records
                    .facts
                    .push((at, Fact::NodeFault { action: action.into(), target: target.into() }));
            }
        }
    }
}

fn is_of_files(lane: &Option<impl AsRef<str>>) -> bool {
    lane.as_ref().is_some_and(|lane| lane.as_ref() == FILES_LANE)
}

/// The word for a state that says why the bundle was not allowed to go.
fn barring(state: &str) -> Option<Word> {
    match state {
        "withheld" | "recipient_replaced" | "no_grant" => Some(Word::Barred),
        "in_doubt" => Some(Word::Doubted),
        "not_member" => Some(Word::NotMember),
        "superseded" => Some(Word::Superseded),
        _ => None,
    }
}
