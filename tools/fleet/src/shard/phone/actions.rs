//! What a workload does to a device.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use postern_device::{Device, Mode};
use postern_history::Event;
use postern_proxy::Speed;
use postern_wire::{BootId, BootTime, Entropy, Node};
use postern_workload::{FaultAction, HostileMode};

use super::{Air, Batch, Phone, Session, Thief, World};
use crate::clock::{self, Micros};
use crate::order::Action;
use crate::shard::outbox::Author;
use crate::shard::trail::Trail;

impl Phone {
    pub(in crate::shard) fn act(&mut self, action: Action, due: Micros, world: &mut World) -> Result<()> {
        match action {
            // Being on an errand is all that these need.
            Action::Join | Action::Learn { .. } => {}
            Action::Online => self.go_online(due, world),
            Action::Offline { abrupt } => self.go_offline(abrupt, world)?,
            Action::Send { to, bytes, valid_s, count, lane } => {
                self.send(Batch { due, to, bytes, valid_s, count, lane }, world)?
            }
            Action::Hostile(mode) => {
                self.hostile = Some(mode);
                self.radio.move_next_to_all();
                self.session.iter_mut().for_each(Session::stop_measuring);
                self.lose_links(false, world);
                self.arm_thief();
            }
            Action::Link { kbit_s, rtt_ms } => {
                self.set_speed(
                    Speed { kbit_s, round_trip: Duration::from_millis(rtt_ms.unwrap_or(0)) },
                    world,
                )?;
            }
            Action::Fault { t, action, ms } => {
                self.suffer(t, action, ms, world)
                    .with_context(|| format!("{action} device:{}", self.name))?;
            }
            Action::Recover => {
                if self.machine.skew_ms != 0 {
                    self.suffer(0, FaultAction::Skew, Some(0), world)?;
                }
                if self.device.is_none() {
                    self.suffer(0, FaultAction::Start, None, world)?;
                }
                if self.radio.is_slow() {
                    let (at, devices) = (clock::now(), vec![&*self.name]);
                    world.observer.record(Event::Link { at, t: 0.0, devices, kbit_s: None, rtt_ms: None });
                    self.set_speed(Speed::default(), world)?;
                }
                self.go_online(due, world);
                self.thief.iter_mut().for_each(Thief::read_on);
            }
        }
        Ok(())
    }

    pub(in crate::shard) fn condemn(&mut self) {
        self.condemned = true;
        self.session.iter_mut().for_each(Session::stop_measuring);
    }

    /// `device` is false if only an edge to it was revoked.
    pub(in crate::shard) fn hear_of_commit(&mut self, device: bool) {
        self.revocation_committed |= device;
        self.thief.iter_mut().for_each(Thief::read_on);
    }

    fn go_online(&mut self, due: Micros, world: &mut World) {
        if self.session.is_none() && self.device.is_some() {
            let at = clock::now();
            world.observer.record(Event::Online { at, due_at: due, device: &self.name });
            self.session =
                Some(Session::begin(at, (!self.condemned && self.hostile.is_none()).then_some(due)));
            self.radio.trail = Some(Trail::begin(due));
            self.arm_thief();
        }
    }

    fn go_offline(&mut self, abrupt: bool, world: &mut World) -> Result<()> {
        if self.session.is_none() {
            return Ok(());
        }
        if let Some(device) = self.device.as_mut().filter(|_| !abrupt) {
            device.flush();
            self.poll(world)?;
        }
        if abrupt || self.thief.is_some() {
            self.lose_links(abrupt, world);
        }
        self.end_session(world);
        // At once, in case it comes online again in this very turn.
        self.poll(world).map(drop)
    }

    fn end_session(&mut self, world: &mut World) {
        self.end_reconnect(false, world);
        self.thief = None;
        if self.session.take().is_some() {
            world.observer.record(Event::Offline { at: clock::now(), device: &self.name });
        }
    }

    fn arm_thief(&mut self) {
        if let (Some(_), Some(mode), Some(card)) = (&self.session, self.hostile, &self.card) {
            let stalling = mode == HostileMode::Stall && !self.revocation_committed;
            let files = self.coming_files.iter().copied().collect();
            self.thief = Some(Thief::new(card.clone(), &self.pass, stalling, self.custodians.clone(), files));
        }
    }

    fn send(&mut self, mut batch: Batch, world: &mut World) -> Result<()> {
        let most = self.restart_after.map_or(u32::MAX, u32::from);
        while batch.count > 0 {
            // An online sender that did not await its answers would never get past its handshake.
            if self.queued_since_start >= most && (self.session.is_none() || self.outbox.unanswered() == 0) {
                self.restart(world)?;
                world.observer.phase_of(batch.due).restarts += 1;
            }
            let Some(device) = &mut self.device else {
                self.deferred.push(batch);
                break;
            };
            let count = most.saturating_sub(self.queued_since_start).clamp(1, batch.count);
            let connected = self.session.is_some() || self.on_errand;
            let author = Author { name: &self.name, device, queued: &mut self.queued, connected };
            self.outbox.send(Batch { count, ..batch.clone() }, author, world);
            self.queued_since_start = self.queued_since_start.saturating_add(count);
            batch.count -= count;
        }
        Ok(())
    }

    /// Unlike a kill, this leaves nothing unconfirmed, and the device stays online.
    fn restart(&mut self, world: &mut World) -> Result<()> {
        self.read_events(world)?;
        let Some(mut device) = self.device.take() else { return Ok(()) };
        let heard = device.outcomes()?;
        device.confirm_outcomes(&heard)?;
        drop(device);
        self.mode = Mode::Offline;
        self.lose_links(false, world);
        self.open()
    }

    fn open(&mut self) -> Result<()> {
        let (store, machine) = (self.machine.storage.open()?, &self.machine);
        let device =
            self.device.insert(Device::open(store, machine.config, Entropy::from_os(), machine.clocks())?);
        self.coming_files = device.files()?.iter().map(|file| file.id).collect();
        self.queued_since_start = 0;
        Ok(())
    }

    /// As when a phone changes networks, its connections end and it dials again.
    fn set_speed(&mut self, speed: Speed, world: &mut World) -> Result<()> {
        Air { radio: &mut self.radio, links: &mut world.links }.set_speed(speed)?;
        self.lose_links(false, world);
        Ok(())
    }

    fn lose_links(&mut self, silently: bool, world: &mut World) {
        let mut air = Air { radio: &mut self.radio, links: &mut world.links };
        for link in air.lose_links(silently) {
            match (self.thief.as_mut().filter(|thief| thief.owns(link)), &mut self.device) {
                (Some(thief), _) => thief.closed(link),
                (None, Some(device)) => device.closed(&mut air, BootTime::now(), link),
                (None, None) => {}
            }
        }
    }

    fn suffer(&mut self, t: u64, action: FaultAction, ms: Option<i64>, world: &mut World) -> Result<()> {
        // What was done in this turn must be on record, and in the store, before the fault.
        self.poll(world)?;
        match action {
            FaultAction::Kill => self.kill(world),
            FaultAction::Snapshot => {
                self.machine.snapshot = Some((self.machine.storage.back_up()?, self.outbox.clone()));
            }
            FaultAction::Rollback => {
                self.kill(world);
                let (backup, outbox) = self.machine.snapshot.as_ref().context("it has no snapshot")?;
                self.forgotten.extend(self.outbox.files.missing_from(&outbox.files));
                self.outbox = outbox.copy_for_rollback();
                // A sender that cannot notice its restore looks for orphans only once a day, which no run lasts.
                self.machine.storage.restore(backup, !self.forgotten.is_empty())?;
                self.machine.boot = BootId(world.entropy.bytes());
            }
            FaultAction::Skew => self.machine.skew_ms = ms.unwrap_or(0),
            FaultAction::Start => {}
            _ => bail!("that does not apply to a device"),
        }
        let (name, target) = (action.to_string(), format!("device:{}", self.name));
        world.observer.record(Event::Fault {
            at: clock::now(),
            t: t as f64,
            action: &name,
            target: &target,
            ms,
            cpu: None,
            to: None,
        });
        if action == FaultAction::Start && self.device.is_none() {
            self.open()?;
            std::mem::take(&mut self.deferred).into_iter().try_for_each(|batch| self.send(batch, world))?;
        }
        Ok(())
    }

    fn kill(&mut self, world: &mut World) {
        (self.device, self.mode) = (None, Mode::Offline);
        self.lose_links(false, world);
        self.end_session(world);
    }
}
