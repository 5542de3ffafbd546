//! The application on a phone. It records what the device library tells it.

use postern_device::{
    Clocks, Config, Delay, Delivery, Device, Event, MemoryStore, Mode, Skip, Skipped, State,
};
use postern_history::Event as Line;
use postern_wire::{BundleId, DeviceId, Entropy, Hash, SigningKey, pb};

use super::dispatch::Server;
use super::hosts::{HostId, Role};
use super::metering::Meter;
use super::twin::Twin;
use crate::clock::{Micros, unix};
use crate::doubts::{self, Answer};
use crate::trace;
use crate::world::World;

pub(crate) struct Phone {
    pub(crate) logic: Option<Device>,
    pub(crate) store: MemoryStore,
    /// With the time of each.
    pub(crate) backups: Vec<(Micros, MemoryStore)>,
    /// How often it has gone back to one.
    pub(crate) restores: u32,
    pub(crate) was_damaged: bool,
    /// Its application has yet to hear of that.
    pub(crate) owes_damage_notice: bool,
    pub(crate) twin: Option<Twin>,
    pub(crate) meter: Option<Meter>,
    pub(crate) server: Option<Server>,
    pub(crate) next_start: Start,
    pub(crate) mode: Mode,
    pub(crate) joined: bool,
    pub(crate) has_small_disk: bool,
    pub(crate) has_had_small_disk: bool,
    pub(crate) intake: crate::delays::Intake,
    pub(crate) caught_up_at: Option<Micros>,
    /// Until the first start.
    invite: Option<pb::Invite>,
}

#[derive(Default)]
pub(crate) enum Start {
    #[default]
    Plain,
    WithTwin,
    /// From a snapshot of its memory.
    Resuming(Box<Device>),
}

impl Phone {
    pub(crate) fn wanted_mode(&self) -> Mode {
        self.meter.as_ref().map_or(self.mode, |meter| meter.wanted)
    }

    pub(crate) fn leave_free(&mut self, bytes: Option<u64>) {
        self.has_small_disk = bytes.is_some();
        self.has_had_small_disk |= self.has_small_disk;
        self.twin.take_if(|twin| !twin.is_frozen);
        self.store.leave_free(bytes);
    }
}

impl World {
    pub(crate) fn add_phone_host(&mut self, name: String, zone: usize, invite: &str) -> HostId {
        let invite = pb::Invite::from_text(invite).expect("the authority gave a readable invite");
        let id = DeviceId::parse(&invite.subject).expect("it is for a device");
        let phone = Phone {
            logic: None,
            store: MemoryStore::new(),
            backups: Vec::new(),
            restores: 0,
            was_damaged: false,
            owes_damage_notice: false,
            twin: None,
            meter: None,
            server: None,
            next_start: Start::Plain,
            mode: Mode::Offline,
            joined: false,
            has_small_disk: false,
            has_had_small_disk: false,
            intake: Default::default(),
            caught_up_at: None,
            invite: Some(invite),
        };
        // The device makes its own key when it first starts.
        let host = self.add_host(name, zone, SigningKey::from_seed([0; 32]), Role::Phone(Box::new(phone)));
        self.observer.device_ids.insert(host, id);
        self.net.stations[host].receive_window = self.dice.spread(300..200_000) as usize;
        self.start(host);
        host
    }

    /// `None` once a thief has it.
    pub(crate) fn phone(&mut self, host: HostId) -> Option<&mut Phone> {
        if let Role::Phone(phone) = &mut self.hosts[host].role { Some(phone) } else { None }
    }

    pub(crate) fn device(&mut self, host: HostId) -> Option<&mut Device> {
        self.phone(host)?.logic.as_mut()
    }

    pub(crate) fn act<T>(&mut self, host: HostId, call: impl Fn(&mut Device) -> T) -> Option<T> {
        self.phone(host)?.act(call)
    }

    pub(super) fn start_phone(&mut self, host: HostId) {
        let (clock, now) = (&self.hosts[host].clock, self.now());
        let clocks = Clocks { now: clock.monotonic(now), wall: clock.wall(now), boot: Some(clock.boot) };
        let (seed, copies_a_step) = (self.dice.within(0..u64::MAX), self.mix.copies_a_step);
        let Some(phone) = self.phone(host) else { return };
        // Half of them gather a catch-up's parcels, as a client on SQLite does.
        let mut config =
            Config { gather_time: std::time::Duration::from_secs(seed % 2), ..Config::default() };
        // To these, two recipients are what a whole fleet is to others.
        let drawn =
            if seed.is_multiple_of(3) { std::num::NonZero::<usize>::MIN } else { config.copies_a_step };
        config.copies_a_step = copies_a_step.unwrap_or(drawn);
        let open = |store: &MemoryStore| {
            Device::open(Box::new(store.clone()), config, Entropy::from_seed(seed), clocks)
        };
        let mut mode = std::mem::replace(&mut phone.mode, Mode::Offline);
        if let Some(meter) = &mut phone.meter {
            meter.drop_call();
            mode = Mode::Offline;
        }
        let opened = match (phone.invite.take(), std::mem::take(&mut phone.next_start)) {
            (Some(invite), _) => {
                let store = Box::new(phone.store.clone());
                Device::create(store, &invite, config, Entropy::from_seed(seed), clocks)
            }
            (None, Start::Plain) => open(&phone.store),
            (None, Start::WithTwin) => {
                let store = phone.store.snapshot();
                phone.twin = open(&store).ok().map(|device| Twin {
                    device,
                    store,
                    is_frozen: false,
                    echoes: Vec::new(),
                });
                open(&phone.store)
            }
            (None, Start::Resuming(mut device)) => {
                device.set_budget(None);
                device.put_files_off(false);
                device.set_mode(mode);
                Ok(*device)
            }
        };
        let device = match opened {
            Ok(device) => phone.logic.insert(device),
            Err(error) => return self.fail("device", format!("{} cannot start: {error}", self.name(host))),
        };
        let key = device.signing_key().clone();
        self.net.stations[host].key = key.public();
        self.hosts[host].key = key;
        self.turn_failover_on(host);
        self.enter_mode(host, mode);
        self.review_outbox(host);
    }

    /// An acceptance that the last process did not live to show is not shown again. Every outcome is.
    fn review_outbox(&mut self, host: HostId) {
        let sent = self.observer.senders.iter().filter(|(_, sender)| **sender == host);
        for id in Vec::from_iter(sent.map(|(id, _)| *id)) {
            let deliveries =
                self.device(host).map(|device| device.deliveries(id).expect("memory can be read"));
            let accepted = deliveries.into_iter().flatten().filter(|each| each.state.is_in_custody());
            accepted.for_each(|delivery| self.record_state(host, delivery));
        }
    }

    /// A phone that is not running takes the mode when it next starts.
    pub(crate) fn set_mode(&mut self, host: HostId, mode: Mode) {
        let Some(meter) = self.phone(host).and_then(|phone| phone.meter.as_mut()) else {
            return self.enter_mode(host, mode);
        };
        if mode < std::mem::replace(&mut meter.wanted, mode) {
            self.end_call(host);
        }
    }

    pub(super) fn enter_mode(&mut self, host: HostId, mode: Mode) {
        if self.phone(host).is_some_and(|phone| phone.mode == Mode::Offline) {
            self.note_return_of_sender(host);
        }
        let (at, device) = (unix(self.now()), self.name(host));
        let Some(phone) = self.phone(host).filter(|phone| phone.mode != mode) else { return };
        (phone.mode, phone.caught_up_at) = (mode, None);
        let Some(()) = phone.act(|device| device.set_mode(mode)) else { return };
        self.wake(host);
        self.observer.record(match mode {
            Mode::Collect => Line::Online { at, due_at: at, device },
            Mode::Offline | Mode::SendOnly => Line::Offline { at, device },
        });
    }

    pub(crate) fn take_phone_events(&mut self, host: HostId) {
        self.review_dates(host);
        self.review_orders(host);
        self.review_cancellations(host);
        if self.server(host).is_some_and(|server| server.is_hung) {
            return;
        }
        self.send_orders(host);
        while let Some(event) = self.act(host, Device::next_event) {
            let handled = match event {
                Ok(None) => return self.review_call(host),
                Ok(Some(event)) => self.handle(host, event),
                Err(error) => Err(error),
            };
            if let Err(error) = handled {
                return self.fail("device", format!("{}: {error}", self.name(host)));
            }
        }
    }

    fn handle(&mut self, host: HostId, event: Event) -> Result<(), postern_device::Error> {
        let (now, device) = (self.now(), self.name(host));
        let at = self.phone_time();
        let mut confirmed = None;
        match event {
            Event::Bundle(bundle) => {
                let (id, digest) = (bundle.id.to_string(), Hash::of(&[&bundle.payload]).to_string());
                let (from, late, urgent) = (bundle.from, bundle.late, bundle.urgent);
                doubts::note(Answer::Turn, late || bundle.maybe_late);
                doubts::note(Answer::Date, bundle.sent_at.is_none());
                if urgent {
                    trace::count("urgent bundle delivered");
                }
                self.observer.record(Line::Delivered {
                    slow_since: None,
                    at,
                    id,
                    device,
                    from,
                    digest,
                    late,
                    maybe_late: bundle.maybe_late,
                    urgent,
                    lane: None,
                });
                confirmed = Some(bundle.number);
                self.consider_files(host, &bundle.files);
            }
            Event::Skipped(Skipped { number, reason: Skip::Damaged, count: 0, at_least: true, .. })
                if let Some(phone) = self.phone(host).filter(|phone| phone.was_damaged) =>
            {
                trace::count("phone told that its store was damaged");
                (phone.owes_damage_notice, confirmed) = (false, Some(number));
            }
            Event::CaughtUp if self.phone(host).is_some_and(|phone| phone.owes_damage_notice) => {
                self.fail(
                    "rescue",
                    format!("{device} is caught up, and has not heard that its store was damaged"),
                );
            }
            Event::Skipped(Skipped { number, from, count, reason, ids, at_least, .. }) => {
                trace::count(reason.code());
                if reason == postern_device::Skip::NotMember {
                    self.judge_stops(host, &ids);
                }
                doubts::note(Answer::Notice, at_least);
                let ids = ids.iter().map(BundleId::to_string).collect();
                self.observer.record(Line::Skipped {
                    lane: None,
                    at,
                    device,
                    from,
                    count,
                    reason: reason.code().into(),
                    ids,
                    at_least,
                });
                confirmed = Some(number);
            }
            Event::CaughtUp => {
                self.phone(host).into_iter().for_each(|phone| phone.caught_up_at = Some(now));
                let asked_at = self.observer.verdict_asked_at(host).map(unix);
                self.observer.record(Line::CaughtUp { at, device, asked_at });
            }
            Event::Delivery(delivery) => {
                self.record_state(host, delivery.clone());
                self.act(host, |device| device.confirm_outcomes(std::slice::from_ref(&delivery)))
                    .transpose()?;
            }
            Event::File(file) => self.take_file(host, &file)?,
            Event::FileDelivery(told) => self.take_file_delivery(host, &told)?,
            Event::Delayed(Delay::DiskFull) => trace::count("phone told that its disk is full"),
            Event::Joined => {
                self.phone(host).into_iter().for_each(|phone| phone.joined = true);
            }
            Event::JoinRefused { .. } if self.mission.is_unlisted(host) => {
                trace::count("leaver's invite refused");
            }
            Event::JoinRefused { .. } | Event::Revoked if !self.roster.is_revoked(host) => {
                self.fail("device", format!("{device} is in good standing, but was told {event:?}"));
            }
            Event::Held { .. } | Event::Delayed(_) | Event::JoinRefused { .. } | Event::Revoked => {
                tracing::info!("{event:?}");
            }
        }
        let Some(number) = confirmed else { return Ok(()) };
        self.act(host, |device| device.confirm(number)).transpose()?;
        self.wake(host);
        Ok(())
    }

    fn record_state(&mut self, host: HostId, Delivery { id, to, state }: Delivery) {
        let (at, text) = (unix(self.now()), id.to_string());
        if state == State::Queued || self.observer.states.insert((id, to.clone()), state) == Some(state) {
            return;
        }
        if state == State::Held {
            trace::count("sender told that its mail is held");
        } else if state == State::NotMember {
            trace::count("sender told that an order's end has left");
        }
        if state.is_in_custody() {
            self.observer.accepted.insert((id, to.clone()));
            return self.observer.record(Line::Accepted { at, id: text, to: vec![to] });
        }
        if state != State::Delivered && !self.observer.accepted.contains(&(id, to.clone())) {
            let reason = state.code().into();
            self.observer.record(Line::Refused { at, id: text.clone(), to: vec![to.clone()], reason });
        }
        self.note_sending(host, (id, &to));
        self.note_end(Answer::End, (id, &to), state == State::Unknown);
        self.note_end(Answer::Return, (id, &to), state == State::InDoubt);
        if state == State::Cancelled {
            trace::count("sender told that a bundle is cancelled");
        }
        if state == State::Superseded {
            trace::count("sender told that a bundle is superseded");
        }
        if state == State::Unopenable {
            self.fail("device", format!("the sound bundle {id} for {to} ended as {state:?}"));
        }
        self.observer.record(Line::Told { at, id: text, to, state: state.code().into() });
    }
}
