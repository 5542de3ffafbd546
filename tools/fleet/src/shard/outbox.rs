//! The application's side of sending: it queues bundles, and records how each is answered.

use std::rc::Rc;
use std::time::Duration;

use postern_device::{Delivery, Device, Draft, Error, Expiry, Recipients, State};
use postern_history::{ALERT_LANE, Event, FILES_LANE, URGENT_LANE};
use postern_wire::limits::PAYLOAD_BYTES_MAX;
use postern_wire::{BootTime, BundleId, IdMap};
use postern_workload::Lane;

use super::World;
use super::files::{self, SentFiles};
use super::observer::Observer;
use super::undated::Undated;
use crate::clock::{self, Micros};
use crate::order::{Addressees, mission_of};
use crate::payload;
use crate::recorder::Hex;
use crate::report::SECOND;

/// Of a bundle that has a file.
const CAPTION_BYTES: u32 = 64;

/// One `send` of the workload.
#[derive(Clone)]
pub(super) struct Batch {
    pub due: Micros,
    pub to: Addressees,
    pub bytes: u32,
    pub valid_s: u64,
    pub count: u32,
    pub lane: Lane,
}

/// Mirrors what is unanswered in the device's store, and is copied and rolled back with it.
#[derive(Clone, Default)]
pub(super) struct Outbox {
    waiting: IdMap<BundleId, Waiting>,
    unanswered: usize,
    bytes: u64,
    pub files: SentFiles,
    pub undated: Undated,
}

#[derive(Clone)]
struct Waiting {
    due: Micros,
    /// A bundle that was queued offline waits for its sender, so that wait is not measured.
    measured: bool,
    /// False once it has been rolled back to, or it would count twice.
    counted: bool,
    bytes: u32,
    to: Rc<[String]>,
    answered: Vec<bool>,
    unanswered: usize,
}

/// The device that sends.
pub(super) struct Author<'a> {
    pub name: &'a str,
    pub device: &'a mut Device,
    /// Bundles that it has ever queued. A rollback does not turn this back.
    pub queued: &'a mut u64,
    pub connected: bool,
}

impl Outbox {
    /// Counted by recipient.
    pub(super) fn unanswered(&self) -> usize {
        self.unanswered + self.files.count_unanswered()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn copy_for_rollback(&self) -> Self {
        let mut copy = self.clone();
        copy.waiting.values_mut().for_each(|waiting| waiting.counted = false);
        copy
    }

    pub(super) fn send(&mut self, mut batch: Batch, author: Author<'_>, world: &mut World) {
        let (mut to, audience) = match batch.to {
            Addressees::Names(names) => (sorted(names), None),
            Addressees::Audience(audience, members) => (sorted(members), Some(audience)),
        };
        let mission = audience.as_deref().map(mission_of);
        let (due, valid_for) = (batch.due, Duration::from_secs(batch.valid_s));
        let file_bytes =
            (batch.lane == Lane::Bulk).then(|| std::mem::replace(&mut batch.bytes, CAPTION_BYTES));
        let urgent = batch.lane == Lane::Urgent;
        // One byte over the limit is refused just as four gigabytes are.
        let mut bytes = vec![0; (batch.bytes as usize).min(PAYLOAD_BYTES_MAX + 1)];
        for _ in 0..batch.count {
            payload::fill(&mut bytes, due, &mut rand::rng());
            let made = file_bytes.map(|bytes| files::make_up(author.device, bytes, due)).transpose();
            // Sealing a file can outlast a revocation and a new grant, and the bundle is queued only now.
            let at = clock::now();
            let recipients = mission.as_deref().map_or(Recipients::Names(&to), Recipients::Mission);
            let draft = Draft::new(recipients, &bytes, Expiry::After(valid_for));
            let mut file = None;
            let sent = made.and_then(|made| {
                file = made.as_ref().map(|(it, digest)| (it.id(), *digest));
                let files = made.map(|(it, _)| it);
                author.device.send(BootTime::now(), Draft { files: files.as_slice(), urgent, ..draft })
            });
            // The checker decides whether a revocation accounts for those whom the sender has left out.
            let (expected, mut left_out) = (to.clone(), Vec::new());
            if let (Some(_), Ok(sent)) = (&mission, &sent) {
                to =
                    sorted(author.device.deliveries(sent.id).into_iter().flatten().map(|it| it.to).collect());
                left_out
                    .extend(expected.iter().filter(|it| to.binary_search(it).is_err()).map(String::as_str));
            }
            let names = || to.iter().map(String::as_str).chain(left_out.iter().copied()).collect();
            let (id, expires_at) = match &sent {
                Ok(sent) if author.device.dates_at_once() => (Hex::of(sent.id.0), sent.expires_at.0 * 1_000),
                // The library's date is only a guess for now, so the bundle is held to what was asked.
                Ok(sent) => {
                    let asked = at + clock::micros(valid_for);
                    self.undated.add(sent.id, file.map(|(id, _)| id));
                    (Hex::of(sent.id.0), asked)
                }
                Err(_) => (Hex::of(world.entropy.bytes()), at + clock::micros(valid_for)),
            };
            *author.queued += 1;
            let (id, digest, n) = (id.as_str(), Hex::of(payload::digest(&bytes)), *author.queued);
            let (from, digest) = (author.name, digest.as_str());
            world.observer.record(Event::Sent {
                at,
                due_at: due,
                id,
                from,
                to: names(),
                n,
                expires_at,
                digest,
                lane: if audience.is_some() { Some(ALERT_LANE) } else { urgent.then_some(URGENT_LANE) },
                audience: audience.as_deref(),
            });
            if !left_out.is_empty() {
                let (to, reason) = (left_out.clone(), State::NoGrant.code());
                world.observer.record(Event::Refused { at: clock::now(), id, to, reason });
            }
            if let (Ok(sent), Some((file, digest))) = (&sent, file) {
                self.files.add(sent.id, &to, file);
                let (id, digest, lane) = (Hex::of(file.0), Hex::of(digest), Some(FILES_LANE));
                let (id, digest) = (id.as_str(), digest.as_str());
                world.observer.record(Event::Sent {
                    at,
                    due_at: due,
                    id,
                    from,
                    to: names(),
                    n,
                    expires_at,
                    digest,
                    lane,
                    audience: None,
                });
            }
            let figures = world.observer.phase_of(due);
            figures.sent += 1;
            figures.addressed += to.len() as u64;
            match sent {
                Ok(sent) => {
                    let (answered, unanswered) = (vec![false; to.len()], to.len());
                    let (measured, bytes, to) = (author.connected, batch.bytes, to.clone());
                    self.waiting.insert(
                        sent.id,
                        Waiting { due, measured, counted: true, bytes, to, answered, unanswered },
                    );
                    self.unanswered += unanswered;
                    self.bytes += u64::from(bytes);
                }
                Err(error) => {
                    let reason = match error {
                        Error::Limit(reason) => reason.code(),
                        Error::Revoked => "sender_revoked".into(),
                        other => other.to_string(),
                    };
                    *figures.refused.entry(reason.clone()).or_default() += to.len().max(1) as u64;
                    world.observer.record(Event::Refused {
                        at: clock::now(),
                        id,
                        to: names(),
                        reason: &reason,
                    });
                }
            }
        }
    }

    /// Takes what one poll of the device brought. Returns when each send was due that took over a second to be accepted.
    pub(super) fn hear(
        &mut self,
        mut news: Vec<Delivery>,
        relay: &str,
        observer: &mut Observer,
    ) -> Vec<Micros> {
        let (at, mut slow) = (clock::now(), vec![]);
        // One line for all recipients of a bundle keeps the history small. The sort is stable.
        news.sort_by_key(|delivery| delivery.id);
        for alike in news.chunk_by(|a, b| (a.id, a.state) == (b.id, b.state)) {
            let (id, state) = (Hex::of(alike[0].id.0), alike[0].state);
            let (id, to) = (id.as_str(), self.answer(alike, at, relay, observer, &mut slow));
            match state {
                _ if to.is_empty() => {}
                State::Accepted => observer.record(Event::Accepted { at, id, to }),
                // The recipient's receipt has overtaken the relay's answer, and is no acceptance.
                State::Delivered | State::Unopenable => {}
                _ => observer.record(Event::Refused { at, id, to, reason: state.code() }),
            }
            if state != State::Accepted {
                alike
                    .iter()
                    .for_each(|it| observer.record(Event::Told { at, id, to: &it.to, state: state.code() }));
            }
        }
        slow
    }

    /// Returns the recipients for which this is the first answer.
    fn answer<'d>(
        &mut self,
        alike: &'d [Delivery],
        at: Micros,
        relay: &str,
        observer: &mut Observer,
        slow: &mut Vec<Micros>,
    ) -> Vec<&'d str> {
        let (id, state) = (alike[0].id, alike[0].state);
        let Some(waiting) = self.waiting.get_mut(&id).filter(|_| state != State::Queued) else {
            return vec![];
        };
        let mut is_first = |to: &String| {
            waiting
                .to
                .binary_search(to)
                .is_ok_and(|index| !std::mem::replace(&mut waiting.answered[index], true))
        };
        let to: Vec<_> = alike.iter().filter(|it| is_first(&it.to)).map(|it| &it.to[..]).collect();
        let figures = observer.phase_of(waiting.due);
        for _ in to.iter().filter(|_| waiting.counted) {
            if !matches!(state, State::Accepted | State::Delivered | State::Unopenable) {
                *figures.refused.entry(state.code().into()).or_default() += 1;
                continue;
            }
            figures.accepted += 1;
            figures.served_by(relay).count_accept(waiting.bytes, at);
            if waiting.measured {
                figures.accept.record(waiting.due, at);
                slow.extend((at > waiting.due + SECOND).then_some(waiting.due));
            }
        }
        self.unanswered -= to.len();
        waiting.unanswered -= to.len();
        if waiting.unanswered == 0 {
            self.bytes -= u64::from(waiting.bytes);
            self.waiting.remove(&id);
        }
        to
    }
}

fn sorted(mut names: Vec<String>) -> Rc<[String]> {
    names.sort_unstable();
    names.dedup();
    names.into()
}
