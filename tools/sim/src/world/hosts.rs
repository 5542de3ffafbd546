//! The machines, and the life and death of the one process on each.

use postern_authority::Authority;
use postern_wire::{Node, SigningKey};

pub(crate) use super::operator::Operator;
pub(crate) use super::phone::{Phone, Start};
pub(crate) use super::relay::RelayHost;
pub(crate) use super::thief::Thief;
use super::throttle::Throttle;
use crate::clock::{Clock, Micros};
use crate::net::Presence;
pub(crate) use crate::net::{HostId, ZONES};
use crate::trace;
use crate::world::{Call, World};

pub(crate) const AUTHORITIES: [HostId; 3] = [0, 1, 2];
pub(crate) const OPERATOR: HostId = 3;

pub(crate) struct Host {
    pub(crate) name: String,
    pub(crate) zone: usize,
    pub(crate) key: SigningKey,
    pub(crate) clock: Clock,
    pub(crate) role: Role,
    pub(crate) next_turn: Micros,
    /// Strikes when the logic has next queued something, before the shell writes it.
    pub(crate) freeze_before_write: Option<Call>,
    pub(crate) resumed_at: Micros,
    pub(crate) throttle: Throttle,
}

pub(crate) enum Role {
    Authority(Option<Box<Authority>>),
    Relay(Box<RelayHost>),
    Phone(Box<Phone>),
    Thief(Thief),
    Operator(Operator),
}

impl Role {
    /// The logic, while its process lives.
    pub(crate) fn node(&mut self) -> Option<&mut dyn Node> {
        Some(match self {
            Self::Authority(logic) => &mut **logic.as_mut()?,
            Self::Relay(relay) => relay.logic.as_mut()?,
            Self::Phone(phone) => phone.logic.is_some().then_some(&mut **phone)?,
            Self::Thief(thief) => thief,
            Self::Operator(operator) => operator,
        })
    }
}

impl World {
    pub(crate) fn hosts_where(&self, wanted: impl Fn(HostId, &Host) -> bool) -> Vec<HostId> {
        self.hosts.iter().enumerate().filter(|(id, host)| wanted(*id, host)).map(|(id, _)| id).collect()
    }

    /// All but those that are destroyed or removed.
    pub(crate) fn relays(&self) -> Vec<HostId> {
        self.hosts_where(|_, host| matches!(&host.role, Role::Relay(relay) if !relay.retired))
    }

    pub(crate) fn phones(&self) -> Vec<HostId> {
        self.hosts_where(|_, host| matches!(host.role, Role::Phone(_)))
    }

    pub(crate) fn nodes(&self) -> Vec<HostId> {
        AUTHORITIES.into_iter().chain(self.relays()).collect()
    }

    pub(crate) fn name(&self, host: HostId) -> String {
        self.hosts[host].name.clone()
    }

    /// Starts the host's process, unless it lives.
    pub(crate) fn start(&mut self, host: HostId) {
        let retired = matches!(&self.hosts[host].role, Role::Relay(relay) if relay.retired);
        match self.presence(host) {
            _ if retired => return,
            Presence::Running | Presence::Paused => return,
            Presence::PoweredOff => {
                self.hosts[host].clock.reboot(self.net.now, &mut self.dice);
                self.net.retransmit();
            }
            Presence::Dead => {}
        }
        trace::enter(self.now(), &self.hosts[host].name);
        tracing::info!("START");
        self.observer.greetings.skewed.extend((self.hosts[host].clock.wall_error_ms != 0).then_some(host));
        self.net.stations[host].presence = Presence::Running;
        match self.hosts[host].role {
            Role::Authority(_) => self.start_authority(host),
            Role::Relay(_) => self.start_relay(host),
            Role::Phone(_) => self.start_phone(host),
            Role::Thief(_) | Role::Operator(_) => {}
        }
        self.wake(host);
    }

    pub(crate) fn kill(&mut self, host: HostId) {
        if matches!(self.presence(host), Presence::Running | Presence::Paused) {
            tracing::info!("KILL {}", self.hosts[host].name);
            self.net.end_process(host);
            self.drop_logic(host);
        }
    }

    pub(crate) fn power_off(&mut self, host: HostId) {
        tracing::info!("POWER OFF {}", self.hosts[host].name);
        if self.phone(host).is_some() {
            trace::count("a phone lost power");
        }
        self.net.power_off(host);
        self.drop_logic(host);
        if let Role::Relay(relay) = &mut self.hosts[host].role {
            relay.disk.lose_power();
        }
    }

    pub(crate) fn pause(&mut self, host: HostId) {
        if self.is_running(host) {
            tracing::info!("PAUSE {}", self.hosts[host].name);
            self.net.stations[host].presence = Presence::Paused;
        }
    }

    pub(crate) fn resume(&mut self, host: HostId) {
        if self.presence(host) == Presence::Paused && !self.is_dying(host) {
            tracing::info!("RESUME {}", self.hosts[host].name);
            self.net.stations[host].presence = Presence::Running;
            self.hosts[host].resumed_at = self.now();
            self.net.shuffle_readable(host);
            self.finish_turn(host);
            self.wake(host);
        }
    }

    fn drop_logic(&mut self, host: HostId) {
        self.hosts[host].freeze_before_write = None;
        match &mut self.hosts[host].role {
            Role::Authority(logic) => {
                *logic = None;
                self.consensus.node_died(host);
            }
            Role::Relay(relay) => {
                relay.die();
                self.record_fault("exit", self.name(host));
            }
            Role::Phone(phone) => {
                phone.logic = None;
                phone.twin.take_if(|twin| !twin.is_frozen);
            }
            Role::Thief(_) | Role::Operator(_) => {}
        }
    }
}
