//! The event loop, and the shell that each host's logic runs in.

mod cancelling;
mod consensus;
mod dates;
mod dispatch;
pub(crate) mod drafts;
mod files;
mod filling;
mod greetings;
pub(crate) mod hosts;
mod metering;
mod missions;
pub(crate) mod mix;
pub(crate) mod observer;
mod operator;
pub(crate) mod orders;
mod phone;
mod relay;
mod resending;
mod stops;
pub(crate) mod thief;
mod throttle;
mod traffic;
pub(crate) mod trouble;
pub(crate) mod twin;
mod values;
mod workers;

use std::fmt::Display;

use postern_wire::{Service, SigningKey};

use crate::agenda::Agenda;
use crate::clock::{Clock, Micros, NEVER};
use crate::dice::Dice;
use crate::net::{Incoming, Internet, Paths, Port, Presence, Reading};
use crate::trace;
use crate::world::cancelling::Cancellations;
use crate::world::consensus::Consensus;
use crate::world::dates::Undated;
use crate::world::files::Files;
use crate::world::hosts::{Host, HostId, Role};
use crate::world::missions::Mission;
use crate::world::mix::Mix;
use crate::world::observer::Observer;
use crate::world::orders::Roster;
use crate::world::trouble::{Fault, Trouble};

/// Far more than any sound run takes.
const STEPS_MAX: u64 = 5_000_000;

pub(crate) type Call = Box<dyn FnOnce(&mut World)>;

enum Task {
    Turn(HostId),
    Call(Call),
}

pub(crate) struct World {
    pub(crate) dice: Dice,
    pub(crate) mix: Mix,
    pub(crate) net: Internet,
    pub(crate) hosts: Vec<Host>,
    pub(crate) consensus: Consensus,
    pub(crate) roster: Roster,
    pub(crate) mission: Mission,
    pub(crate) trouble: Trouble,
    pub(crate) observer: Observer,
    pub(crate) undated: Undated,
    pub(crate) cancellations: Cancellations,
    files: Files,
    /// How many bundles in 256 are urgent.
    urgent_share: u16,
    agenda: Agenda<Task>,
    steps: u64,
}

impl World {
    pub(crate) fn new(seed: u64, faults: &[Fault], may_have_files: bool) -> Self {
        let mut dice = Dice::new(seed);
        let mut files = Files::draw(seed, may_have_files);
        let many_edges = (seed % 7 < 2).then(|| [1, 2, 4][(seed / 7 % 3) as usize]);
        let mix = Mix { has_tiny_stores: !files.may_be_large(), many_edges, ..Mix::draw(&mut dice, faults) };
        if may_have_files {
            files.draw_beside(mix.faults.iter().map(|(Fault(name, _), _)| *name));
        }
        Self {
            mix,
            files,
            urgent_share: if may_have_files { [0, 16, 64, 128, 256][(seed % 5) as usize] } else { 0 },
            net: Internet::new(Paths::new(&mut dice), frame_budget(seed), Dice::new(!seed)),
            hosts: Vec::new(),
            consensus: Consensus::default(),
            roster: Roster::new(SigningKey::from_seed(dice.bytes())),
            mission: Mission::default(),
            trouble: Trouble::default(),
            observer: Observer::default(),
            undated: Undated::default(),
            cancellations: Cancellations::default(),
            agenda: Agenda::default(),
            steps: 0,
            dice,
        }
    }

    pub(crate) fn now(&self) -> Micros {
        self.net.now
    }

    pub(crate) fn after(&mut self, delay: Micros, call: impl FnOnce(&mut Self) + 'static) {
        self.agenda.add(self.now() + delay, Task::Call(Box::new(call)));
    }

    /// Ends the run.
    pub(crate) fn fail(&mut self, kind: &str, what: impl Display) {
        let failure = format!("{kind}: at {:.6}, {what}", self.now() as f64 / 1e6);
        tracing::error!("FAILED {failure}");
        self.observer.failures.push(failure);
    }

    /// Returns false if the run has failed.
    pub(crate) fn run_for(&mut self, span: Micros) -> bool {
        let end = self.now() + span;
        while self.observer.failures.is_empty() {
            self.wake_hosts();
            let (own, net) = (self.agenda.next_at().unwrap_or(NEVER), self.net.next_at().unwrap_or(NEVER));
            self.net.now = own.min(net).min(end);
            trace::enter(self.now(), "");
            if own.min(net) > end {
                return true;
            } else if net <= own {
                self.net.step();
            } else {
                match self.agenda.take() {
                    Some(Task::Turn(host)) => self.turn(host),
                    Some(Task::Call(call)) => call(self),
                    None => {}
                }
            }
            self.note_times_told();
            self.observe_departures();
            self.steps += 1;
            if self.steps > STEPS_MAX {
                self.fail("spinning", "the nodes never come to rest");
            }
        }
        false
    }

    pub(crate) fn add_host(&mut self, name: String, zone: usize, key: SigningKey, role: Role) -> HostId {
        self.net.attach(format!("{name}.test:7000"), key.public(), zone);
        let clock = Clock::new(self.mix.drifts, &mut self.dice);
        self.hosts.push(Host {
            name,
            zone,
            key,
            clock,
            role,
            next_turn: NEVER,
            freeze_before_write: None,
            resumed_at: 0,
            throttle: Default::default(),
        });
        self.hosts.len() - 1
    }

    pub(crate) fn presence(&self, host: HostId) -> Presence {
        self.net.stations[host].presence
    }

    pub(crate) fn is_running(&self, host: HostId) -> bool {
        self.presence(host) == Presence::Running
    }

    /// Gives the host a turn soon. The delay lets events gather into batches.
    pub(crate) fn wake(&mut self, host: HostId) {
        let at = self.now() + 1 + self.dice.within(0..self.mix.scheduling_delay);
        self.turn_by(host, at);
    }

    fn wake_hosts(&mut self) {
        while let Some(host) = self.net.woken.pop() {
            self.wake(host);
        }
    }

    fn turn_by(&mut self, host: HostId, at: Micros) {
        let at = self.hosts[host].throttle.put_off(at);
        if at < self.hosts[host].next_turn {
            self.hosts[host].next_turn = at;
            self.agenda.add(at, Task::Turn(host));
        }
    }

    /// What a real shell does in one round: deliver some events, poll, and write.
    fn turn(&mut self, id: HostId) {
        let true_now = self.now();
        if self.hosts[id].next_turn != true_now {
            return;
        }
        self.hosts[id].next_turn = NEVER;
        if !self.is_running(id) {
            return;
        }
        let host = &mut self.hosts[id];
        trace::enter(true_now, &host.name);
        let now = host.clock.monotonic(true_now);
        let has_small_disk = matches!(&host.role, Role::Phone(phone) if phone.has_small_disk);
        let Some(node) = host.role.node() else { return };
        for _ in 0..self.dice.one_of([1, 3, 64, 64, 64, 64]) {
            let Some(Reading { link, service, dialled, incoming }) = self.net.read(id) else { break };
            host.throttle.charge_step(true_now);
            let port = &mut Port { net: &mut self.net, host: id, now };
            match incoming {
                Incoming::Connected => node.connected(now, link),
                Incoming::Called(call) => {
                    let admission = node.called(now, &call);
                    admission
                        .into_iter()
                        .for_each(|it| self.observer.admitted(&call, it, self.net.is_replay(link), true_now));
                    self.net.answer_call(link, admission);
                }
                Incoming::Garbled => node.garbled(port, now, link),
                Incoming::Opened(peer) => node.opened(port, now, link, service, peer),
                Incoming::Frame(frame) => {
                    self.observer.read(id, link, service, dialled, &frame, true_now);
                    if dialled && service == Service::Device {
                        self.observer.greetings.note_read(
                            id,
                            (host.clock.boot, has_small_disk),
                            link,
                            &frame,
                            true_now,
                        );
                    }
                    node.frame(port, now, link, frame);
                }
                Incoming::Drained => node.drained(port, now, link),
                Incoming::Closed => node.closed(port, now, link),
            }
        }
        let due = node.poll(&mut Port { net: &mut self.net, host: id, now }, now);
        host.throttle.charge_step(true_now);
        self.net.stations[id].delay = host.throttle.delay(true_now, self.net.count_readable(id));
        let due = host.clock.when(due).max(true_now + 20);
        self.turn_by(id, due);
        if self.net.has_readable(id) {
            self.wake(id);
        }
        self.tend_relay(id);
        if !self.is_running(id) {
            return;
        }
        match self.hosts[id].freeze_before_write.take_if(|_| self.net.has_unflushed(id)) {
            Some(freeze) => freeze(self),
            None => self.finish_turn(id),
        }
    }

    /// The part of a turn that a pause can put off: the writes, and passing on what the logic put out.
    pub(crate) fn finish_turn(&mut self, id: HostId) {
        self.save_kept_requests(id);
        self.net.flush(id);
        match self.hosts[id].role {
            Role::Authority(_) => self.take_proposals(id),
            Role::Phone(_) => self.take_phone_events(id),
            Role::Operator(_) => self.take_answers(id),
            Role::Relay(_) | Role::Thief(_) => {}
        }
    }
}

/// From 10,000 on, every fourth seed splits each list as far as it can be split. The tests' own seeds are below that.
fn frame_budget(seed: u64) -> usize {
    if seed >= 10_000 && seed % 4 == 3 { 1 } else { postern_wire::limits::FRAME_BUDGET_BYTES }
}
