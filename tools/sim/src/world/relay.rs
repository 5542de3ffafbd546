//! What surrounds a relay's logic: its disk, its dead-man timer and its supervisor.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use postern_relay::{Check, Checked, Checker, DeadMan, Identity, Relay};
use postern_store::{Config, MemoryDisk};
use postern_wire::{BootTime, Entropy, SigningKey, pb};

use super::hosts::{HostId, Role};
use super::workers::Workers;
use crate::clock::{MS, Micros, SECOND};
use crate::net::{Port, Presence};
use crate::trace;
use crate::world::World;

/// The time that the promises leave a killed process to exit.
const EXIT_TIME_MAX: Micros = 900 * MS;
/// The fence acts half a second before the timer of an expiry, less one of the relay's ticks and the clocks' drift.
const STALL_SURVIVED: Micros = 420 * MS;
/// A lease's own timer is set for 9 s, by a clock that may be fast.
const LEASE_TIMER_AGE_MIN: Micros = 8_800 * MS;

pub(crate) struct RelayHost {
    pub(crate) logic: Option<Relay>,
    pub(crate) disk: MemoryDisk,
    pub(crate) old_disks: Vec<MemoryDisk>,
    pub(crate) disk_stuck: bool,
    pub(crate) disk_full: bool,
    /// In place of the mix's.
    pub(crate) disk_delay: Option<Micros>,
    pub(crate) leaving: bool,
    pub(crate) retired: bool,
    pub(crate) invite: pb::Invite,
    /// For receipts, in all its boots.
    pub(crate) public_key_operations: Rc<Cell<u64>>,
    pub(crate) workers: Workers,
    timer: Timer,
    /// The deadline that the world is watching.
    watched: Option<BootTime>,
    /// The timer has fired, and the process is on its way out.
    dying: bool,
    disk_turning: bool,
}

#[derive(Clone, Default)]
struct Timer(Arc<Mutex<Option<BootTime>>>);

impl Timer {
    fn deadline(&self) -> std::sync::MutexGuard<'_, Option<BootTime>> {
        self.0.lock().expect("no holder panics")
    }
}

impl DeadMan for Timer {
    fn arm(&mut self, deadline: BootTime) {
        *self.deadline() = Some(deadline);
    }

    fn disarm(&mut self) {
        *self.deadline() = None;
    }
}

/// Helper threads that are sometimes far behind, so that checks overtake each other.
struct Helpers {
    key: SigningKey,
    entropy: Entropy,
    checks: Vec<(BootTime, Check)>,
    operations: Rc<Cell<u64>>,
}

impl Checker for Helpers {
    fn begin(&mut self, check: Check, now: BootTime) {
        let [luck, lag_ms] = self.entropy.bytes();
        let lag = Duration::from_millis(if luck < 64 { lag_ms.into() } else { 0 });
        self.checks.push((now + lag, check));
    }

    fn next_done(&mut self, now: BootTime) -> Option<Checked> {
        let index = self.checks.iter().position(|(due, _)| *due <= now)?;
        let checked = self.checks.remove(index).1.run(&self.key);
        self.operations.update(|count| count + checked.public_key_operations);
        Some(checked)
    }
}

impl RelayHost {
    pub(super) fn die(&mut self) {
        (self.logic, self.timer, self.watched, self.dying) = (None, Timer::default(), None, false);
        self.disk.kill();
    }
}

impl World {
    pub(crate) fn add_relay_host(&mut self, name: String, zone: usize, invite: &str) {
        let disk = MemoryDisk::new(self.dice.within(0..u64::MAX));
        disk.stall(true);
        let relay = RelayHost {
            logic: None,
            disk,
            old_disks: Vec::new(),
            disk_stuck: false,
            disk_full: false,
            disk_delay: None,
            leaving: false,
            retired: false,
            invite: pb::Invite::from_text(invite).expect("the authority gave a readable invite"),
            public_key_operations: Rc::default(),
            workers: Workers::default(),
            timer: Timer::default(),
            watched: None,
            dying: false,
            disk_turning: false,
        };
        let key = SigningKey::from_seed(self.dice.bytes());
        let host = self.add_host(name, zone, key, Role::Relay(Box::new(relay)));
        self.start(host);
    }

    pub(crate) fn reinvite_relay(&mut self, host: HostId, invite: &str) {
        let invite = pb::Invite::from_text(invite).expect("the authority gave a readable invite");
        if std::mem::replace(&mut self.relay(host).invite, invite.clone()) != invite {
            trace::count("relay invited again after a restore");
            self.restart_worker(host);
        }
    }

    pub(crate) fn relay(&mut self, host: HostId) -> &mut RelayHost {
        let Role::Relay(relay) = &mut self.hosts[host].role else { unreachable!("host {host} is no relay") };
        relay
    }

    pub(crate) fn relay_report(&mut self, host: HostId) -> Option<pb::RelayReport> {
        let now = self.hosts[host].clock.monotonic(self.now());
        self.relay(host).logic.as_ref().map(|logic| logic.report(now))
    }

    pub(super) fn start_relay(&mut self, host: HostId) {
        let (key, now) = (self.hosts[host].key.public(), self.hosts[host].clock.monotonic(self.now()));
        let entropy = self.dice.entropy();
        let mut luck = Entropy::from_seed(u64::from(key.any_partition(u32::MAX)) ^ now.0.as_micros() as u64);
        let workers = Workers::drawn(luck.bytes::<1>()[0]);
        let helpers = Box::new(Helpers {
            key: self.hosts[host].key.clone(),
            entropy: luck,
            checks: Vec::new(),
            operations: self.relay(host).public_key_operations.clone(),
        });
        let store = if self.mix.has_tiny_stores { Config::tiny() } else { Config::default() };
        let store = if self.mix.guards_reserve { Config { overdraft_bytes: 0, ..store } } else { store };
        let store = if self.mix.sorts { store } else { Config { sort_bytes: 0, ..store } };
        let many_edges = self.mix.many_edges;
        let relay = self.relay(host);
        let identity = Identity::from_invite(&relay.invite, key).expect("the authority gave a sound invite");
        let (disk, timer) = (Box::new(relay.disk.clone()), Box::new(relay.timer.clone()));
        match Relay::open(identity, disk, store, timer, helpers, entropy, now) {
            Ok(mut logic) => {
                many_edges.into_iter().for_each(|edges| logic.count_as_many(edges));
                workers.iter().for_each(|workers| logic.encode_on(Box::new(workers.clone())));
                (relay.logic, relay.workers) = (Some(logic), workers.unwrap_or_default());
                self.read_relays_wall_clock(host);
            }
            Err(error) => {
                tracing::info!(%error, "the relay cannot open its store");
                trace::count("relay could not open its store");
                self.restart_worker(host);
            }
        }
    }

    /// As on SIGTERM.
    pub(crate) fn stop_relay(&mut self, host: HostId) {
        trace::enter(self.now(), &self.hosts[host].name);
        tracing::info!("STOP");
        let now = self.hosts[host].clock.monotonic(self.now());
        if let Role::Relay(relay) = &mut self.hosts[host].role {
            relay
                .logic
                .iter_mut()
                .for_each(|logic| logic.stop(&mut Port { net: &mut self.net, host, now }, now));
        }
        self.tend_relay(host);
        self.wake(host);
    }

    fn read_relays_wall_clock(&mut self, host: HostId) {
        let (clock, now) = (&self.hosts[host].clock, self.now());
        let (reading, at) = (clock.wall(now), clock.monotonic(now));
        if let Role::Relay(relay) = &mut self.hosts[host].role {
            relay.logic.iter_mut().for_each(|logic| logic.read_wall_clock(reading, at));
        }
    }

    /// Acts on what a relay's turn did to its disk and its timer.
    pub(crate) fn tend_relay(&mut self, host: HostId) {
        self.read_relays_wall_clock(host);
        let Role::Relay(relay) = &mut self.hosts[host].role else { return };
        if relay.logic.as_ref().is_some_and(|logic| logic.failure().is_some()) {
            trace::count("relay exited after a disk failure");
            return self.restart_worker(host);
        }
        let deadline = *relay.timer.deadline();
        if std::mem::replace(&mut relay.watched, deadline) != deadline
            && let Some(deadline) = deadline
        {
            let delay = self.hosts[host].clock.when(deadline).saturating_sub(self.now());
            self.after(delay, move |world| world.fire_timer(host, deadline));
        }
        self.turn_disk(host);
        self.turn_workers(host);
    }

    /// Runs the disk's operations one at a time, so that a fault can fall between any two.
    pub(crate) fn turn_disk(&mut self, host: HostId) {
        let relay = self.relay(host);
        if relay.disk_stuck || !relay.disk.is_busy() || std::mem::replace(&mut relay.disk_turning, true) {
            return;
        }
        let longest = relay.disk_delay.unwrap_or(self.mix.disk_delay);
        let delay = self.dice.within(1..longest);
        self.after(delay, move |world| {
            world.relay(host).disk_turning = false;
            if world.is_running(host) && !world.relay(host).disk_stuck {
                world.relay(host).disk.step();
                world.wake(host);
                world.turn_disk(host);
            }
        });
    }

    pub(crate) fn is_dying(&self, host: HostId) -> bool {
        matches!(&self.hosts[host].role, Role::Relay(relay) if relay.dying)
    }

    fn fire_timer(&mut self, host: HostId, deadline: BootTime) {
        if self.relay(host).watched != Some(deadline) {
            return;
        }
        let is_for_expiry = self.now() - self.observer.lease_start(host) < LEASE_TIMER_AGE_MIN;
        if is_for_expiry && self.hosts[host].throttle.stalled_for(self.now()) >= STALL_SURVIVED {
            trace::count("dead-man timer fired in one long turn");
        } else if self.is_running(host) && self.now() > self.hosts[host].resumed_at + 100 * MS {
            return self
                .fail("timer", format!("{} was running, and its own timer killed it", self.name(host)));
        }
        tracing::info!("TIMER of {}", self.name(host));
        trace::count("dead-man timer fired");
        // Until the process has exited, its kernel queues go on draining.
        self.relay(host).dying = true;
        self.net.stations[host].presence = Presence::Paused;
        let exiting = self.dice.spread(100..EXIT_TIME_MAX);
        self.after(exiting, move |world| {
            if world.is_dying(host) {
                world.restart_worker(host);
            }
        });
    }

    fn restart_worker(&mut self, host: HostId) {
        self.kill(host);
        let delay = self.dice.spread(100 * MS..3 * SECOND);
        self.after(delay, move |world| world.start(host));
    }
}
