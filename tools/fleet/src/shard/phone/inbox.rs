//! What the library tells the application, and the timing of a reconnect.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use postern_device::{Bundle, Event as Told, Mode};
use postern_history::Event;
use postern_wire::BootTime;

use super::{Phone, World};
use crate::clock::{self, Micros};
use crate::payload;
use crate::recorder::Hex;
use crate::report::{Delay, Reconnect, SECOND};

/// The steps of quicker reconnects are not worth their memory.
const TRACED_MIN: Micros = 100_000;

/// One stay online.
pub(super) struct Session {
    /// When it was due to begin. `None` once the reconnect has been measured, or if it is not to be.
    due: Option<Micros>,
    /// When the application last asked to be caught up.
    asked_at: Micros,
    caught_up: bool,
    delayed_since: Option<Micros>,
    /// Bundles that are due after this count as live ones.
    first_caught_up_at: Option<Micros>,
    bundles: u64,
    /// The addresses of all that relays have named as its custodians during the stay.
    custodians: BTreeSet<String>,
}

impl Session {
    pub(super) fn begin(at: Micros, due: Option<Micros>) -> Self {
        let custodians = BTreeSet::new();
        Self {
            due,
            asked_at: at,
            caught_up: false,
            delayed_since: None,
            first_caught_up_at: None,
            bundles: 0,
            custodians,
        }
    }

    pub(super) fn note_custodians(&mut self, addresses: &[String]) {
        self.custodians.extend(addresses.iter().cloned());
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    pub(super) fn stop_measuring(&mut self) {
        (self.due, self.delayed_since) = (None, None);
    }
}

impl Phone {
    pub(in crate::shard) fn ask_again(&mut self) {
        if let (Some(session), Some(device), None) = (&mut self.session, &mut self.device, self.hostile) {
            (session.asked_at, session.caught_up) = (clock::now(), false);
            device.set_mode(Mode::Collect);
        }
    }

    pub(in crate::shard) fn end_reconnect(&mut self, finished: bool, world: &mut World) {
        let Some(session) = &mut self.session else { return };
        if let Some(since) = session.delayed_since.take() {
            let custodians =
                self.custodians.iter().map(|it| world.links.relay_name(it).to_string()).collect();
            world.observer.add_delay(Delay { span: since..clock::now().max(since), custodians });
        }
        let (Some(due), Some(trail)) = (session.due.take(), self.radio.trail.take()) else { return };
        session.note_custodians(&self.custodians);
        let custodians =
            session.custodians.iter().map(|address| world.links.relay_name(address).to_string()).collect();
        let (device, ended, bundles) = (self.name.to_string(), clock::now(), session.bundles);
        let steps = if ended >= due + TRACED_MIN { trail.end() } else { vec![] };
        if finished {
            world.observer.phase_of(due).served_by(&self.radio.last_heard).count_reconnect(ended);
        }
        let shard = world.observer.shard.clone();
        world.observer.add_reconnect(Reconnect {
            device,
            shard,
            due,
            ended,
            finished,
            bundles,
            custodians,
            steps,
        });
    }

    /// Recording and confirming are one step, since a kill comes only between polls.
    pub(super) fn read_events(&mut self, world: &mut World) -> Result<()> {
        let (mut deliveries, mut read_through) = (Vec::new(), None);
        while let Some(told) = self.device.as_mut().map(|device| device.next_event()).transpose()?.flatten() {
            let (at, device) = (clock::now(), &*self.name);
            match told {
                Told::Bundle(bundle) => {
                    read_through = Some(bundle.number);
                    self.receive(&bundle, at, world);
                }
                Told::Skipped(skipped) => {
                    read_through = Some(skipped.number);
                    let ids: Vec<_> = skipped.ids.iter().map(|id| Hex::of(id.0)).collect();
                    let (from, count, reason) = (&skipped.from[..], skipped.count, skipped.reason.code());
                    let ids = ids.iter().map(Hex::as_str).collect();
                    world.observer.record(Event::Skipped {
                        at,
                        device,
                        from,
                        count,
                        reason,
                        ids,
                        at_least: skipped.at_least,
                        lane: None,
                    });
                }
                Told::CaughtUp => {
                    if let Some(session) = &mut self.session {
                        session.caught_up = true;
                        session.first_caught_up_at.get_or_insert(at);
                        world.observer.record(Event::CaughtUp {
                            at,
                            device,
                            asked_at: Some(session.asked_at),
                        });
                        self.end_reconnect(true, world);
                    }
                }
                Told::Delayed(_) => {
                    if let Some(session) = &mut self.session {
                        session.caught_up = false;
                        if !self.condemned && self.hostile.is_none() {
                            session.delayed_since.get_or_insert(session.due.unwrap_or(at));
                        }
                    }
                }
                Told::Delivery(delivery) => deliveries.push(delivery),
                Told::Joined => self.card = self.device.as_ref().and_then(|device| device.card().cloned()),
                Told::JoinRefused { detail } => bail!("its invite was refused: {detail}"),
                Told::File(file) => self.take_file(&file, at, world)?,
                Told::FileDelivery(told) => self.take_file_delivery(&told, world)?,
                Told::Held { .. } | Told::Revoked => {}
            }
        }
        if read_through.is_some() || !deliveries.is_empty() {
            self.headway_at = BootTime::now();
        }
        for due in self.outbox.hear(deliveries, &self.radio.last_heard, &mut world.observer) {
            let relay = self.radio.relay(&world.links);
            world.observer.phase_of(due).count_slow_accept(due, &self.name, relay);
        }
        if let (Some(device), Some(number)) = (&mut self.device, read_through) {
            device.confirm(number)?;
        }
        Ok(())
    }

    fn receive(&mut self, bundle: &Bundle, at: Micros, world: &mut World) {
        let (id, digest) = (Hex::of(bundle.id.0), Hex::of(payload::digest(&bundle.payload)));
        let (id, digest) = (id.as_str(), digest.as_str());
        let (device, from, late) = (&*self.name, bundle.from.as_str(), bundle.late || bundle.maybe_late);
        world.observer.record(Event::Delivered {
            slow_since: self.turn_began.filter(|since| *since + SECOND < at),
            at,
            id,
            device,
            from,
            digest,
            late,
            maybe_late: false,
            urgent: bundle.urgent,
            lane: None,
        });
        self.coming_files.extend(bundle.files.iter().map(|file| file.id));
        let figures = world.observer.phase_of(at);
        figures.delivered += 1;
        figures.served_by(&self.radio.last_heard).count_delivery(bundle.payload.len());
        let Some(session) = &mut self.session else { return };
        session.bundles += 1;
        let is_live = |due: &Micros| session.first_caught_up_at.is_some_and(|since| since <= *due);
        if let Some(due) = payload::due(&bundle.payload).filter(is_live) {
            let figures = world.observer.phase_of(due);
            figures.live_delivery.record(due, at);
            figures.served_by(&self.radio.last_heard).finish_no_sooner(at);
        }
    }
}
