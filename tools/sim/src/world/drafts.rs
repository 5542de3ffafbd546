//! What an application hands to `send`, and how the history records the bundle that comes of it.

use std::time::Duration;

use postern_device::{Attachment, Device, Error, Expiry, Recipients, Sent};
use postern_history::{Event, URGENT_LANE};
use postern_wire::limits::CHUNK_PLAIN_BYTES;
use postern_wire::{BootTime, BundleId, Hash, Time};

use crate::clock::{MS, Micros};
use crate::trace;
use crate::world::World;
use crate::world::files::attach;
use crate::world::filling::VALLEY;
use crate::world::hosts::HostId;
use crate::world::missions::MISSION;
use crate::world::observer::MARKER;

/// With less, megabytes take a phone longer than a run lasts.
const FAST_WINDOW_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct Draft {
    pub(crate) audience: Audience,
    pub(crate) payload: Vec<u8>,
    pub(crate) term: Term,
    pub(crate) key: Option<String>,
    pub(crate) urgent: bool,
    pub(crate) latest: Option<&'static str>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Audience {
    Names(Vec<String>),
    Mission,
    /// The [second mission](super::filling).
    Valley,
}

impl Audience {
    pub(super) fn recipients(&self) -> Recipients<'_> {
        match self {
            Self::Names(names) => Recipients::Names(names),
            Self::Mission => Recipients::Mission(MISSION),
            Self::Valley => Recipients::Mission(VALLEY),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Term {
    For(Micros),
    Until(Time),
}

impl Draft {
    fn give_to(&self, device: &mut Device, now: BootTime, files: &[Attachment]) -> Result<Sent, Error> {
        let expiry = match self.term {
            Term::For(validity) => Expiry::After(Duration::from_micros(validity)),
            Term::Until(end) => Expiry::At(end),
        };
        let plain = postern_device::Draft::new(self.audience.recipients(), &self.payload, expiry);
        device.send(
            now,
            postern_device::Draft {
                idempotency_key: self.key.as_deref(),
                files,
                urgent: self.urgent,
                latest: self.latest,
                ..plain
            },
        )
    }
}

impl World {
    /// Makes up a payload.
    pub(crate) fn draft(&mut self, audience: Audience, validity: Micros) -> Draft {
        let chunk = CHUNK_PLAIN_BYTES as u64;
        let long = self.dice.percent(self.mix.long_bodies);
        let bytes = if long { self.dice.within(chunk - 20..3 * chunk) } else { self.dice.spread(10..1_500) };
        let mut payload = [MARKER, &self.dice.bytes::<8>()].concat();
        let urgent = u16::from(payload[MARKER.len()]) < self.urgent_share;
        payload.resize(payload.len() + bytes as usize, b'.');
        Draft { audience, payload, term: Term::For(validity), key: None, urgent, latest: None }
    }

    pub(crate) fn named(&self, phones: &[HostId]) -> Audience {
        Audience::Names(phones.iter().map(|&phone| self.name(phone)).collect())
    }

    /// Authority time as the phone counts it, if it runs and knows.
    pub(crate) fn time_on(&mut self, host: HostId) -> Option<Time> {
        let now = self.hosts[host].clock.monotonic(self.now());
        self.device(host)?.time(now)
    }

    /// Calls `send`, and records nothing.
    pub(crate) fn try_send(&mut self, host: HostId, draft: &Draft) -> Option<Result<Sent, Error>> {
        self.try_call(host, draft, |device, now| draft.give_to(device, now, &[]))
    }

    /// `None` if the phone does not run, or refuses the draft for a cause that it has.
    pub(super) fn try_call<T>(
        &mut self,
        host: HostId,
        draft: &Draft,
        call: impl Fn(&mut Device, BootTime) -> Result<T, Error>,
    ) -> Option<Result<T, Error>> {
        if !self.is_running(host) {
            return None;
        }
        trace::enter(self.now(), &self.name(host));
        let (now, time) = (self.hosts[host].clock.monotonic(self.now()), self.time_on(host));
        match (self.act(host, |device| call(device, now))?, draft.term) {
            (Err(Error::DiskFull), _) if self.phone(host).is_some_and(|phone| phone.has_small_disk) => None,
            (Err(Error::NotJoined), _) => None,
            (Err(Error::Revoked), _) if self.roster.is_revoked(host) => None,
            (Err(Error::TimeUnknown), Term::Until(_)) if time.is_none() => None,
            (Err(Error::BadInput(_)), Term::Until(end)) if time >= Some(end) => None,
            (result, _) => Some(result),
        }
    }

    /// Sends a new bundle, and records it.
    pub(crate) fn queue(&mut self, host: HostId, draft: &Draft) -> Option<Sent> {
        let is_fast = |phone: &HostId| self.net.stations[*phone].receive_window >= FAST_WINDOW_BYTES;
        let may_be_large = matches!(&draft.audience, Audience::Names(names)
            if self.phones().iter().filter(|phone| names.contains(&self.name(**phone))).all(is_fast));
        // A repeat under its key would have to bring the same files.
        let contents = if draft.key.is_none() { self.files.make_up(may_be_large) } else { Vec::new() };
        let send = |device: &mut Device, now| {
            attach(device, &contents, |device, files| draft.give_to(device, now, files))
        };
        match self.try_call(host, draft, send)? {
            Ok((sent, files)) => {
                self.files.note_sent(sent.id, &files, &contents);
                if draft.audience != Audience::Mission {
                    self.observer.drafts.insert(sent.id, draft.clone());
                }
                let line = self.observer.history.len();
                self.record_sent(host, draft, sent, self.phone_time());
                if draft.audience == Audience::Mission {
                    self.note_order(host, sent.id, line);
                }
                draft.latest.into_iter().for_each(|key| self.note_value(host, key, sent.id));
                return Some(sent);
            }
            // It has not heard of any member yet.
            Err(Error::BadInput(_)) if !matches!(draft.audience, Audience::Names(_)) => {}
            Err(error) => self.fail("device", format!("{} cannot send: {error}", self.name(host))),
        }
        None
    }

    pub(super) fn record_sent(
        &mut self,
        host: HostId,
        draft: &Draft,
        sent: Sent,
        at: postern_history::Micros,
    ) {
        let (from, to) = (self.name(host), self.recipients(host, sent.id));
        if self.observer.senders.insert(sent.id, host).is_some() {
            self.fail("keys", format!("{from} answered a new bundle with the earlier {}", sent.id));
        }
        let (id, digest) = (sent.id.to_string(), Hash::of(&[&draft.payload]).to_string());
        let (n, expires_at) = (sent.number, sent.expires_at.0 * MS);
        let lane = draft.urgent.then(|| URGENT_LANE.into());
        self.observer.record(Event::Sent {
            lane,
            at,
            due_at: at,
            id,
            from,
            to,
            n,
            expires_at,
            digest,
            audience: None,
        });
        match draft.term {
            Term::For(validity) => self.note_date(host, sent.id, sent.expires_at, validity),
            Term::Until(end) if end == sent.expires_at => {}
            Term::Until(end) => self.fail("dates", format!("{sent:?} was to expire at {end:?}")),
        }
        if let Recipients::Mission(mission) = draft.audience.recipients() {
            self.observer.record(Event::Ordered { at, id: sent.id.to_string(), mission: mission.into() });
        }
        self.wake(host);
    }

    pub(crate) fn recipients(&mut self, host: HostId, id: BundleId) -> Vec<String> {
        let copies = self.device(host).map(|device| device.deliveries(id).expect("memory can be read"));
        copies.into_iter().flatten().map(|copy| copy.to).collect()
    }
}
