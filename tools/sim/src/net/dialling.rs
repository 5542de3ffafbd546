//! The TCP and TLS handshakes, as one step that needs both processes and both directions.
//! A held link first takes a round trip for TCP alone, which needs only the kernels.

use postern_wire::limits::HANDSHAKE_TIME_MAX;
use postern_wire::{Approach, PublicKey, Service, SigningKey};

use super::hosts::HostId;
use super::socket::{Hold, Socket};
use super::{Incoming, Internet, Presence, SocketId, Step};
use crate::clock::{MS, Micros, SECOND};

impl Internet {
    pub(super) fn dial(
        &mut self,
        host: HostId,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> SocketId {
        let server = self.host_at(address);
        let id = self.add_socket(Socket {
            wanted: (server, key),
            approach,
            ..Socket::new(host, service, true, self.now)
        });
        if let (Approach::Through { carrier, .. }, Some(node)) = (approach, key) {
            self.dial_carrier(id, address, carrier, node);
            return id;
        }
        let delay = server.map_or(MS, |server| self.paths.delay(host, server, &mut self.dice));
        self.agenda.add(self.now + delay, (id, Step::Connect));
        id
    }

    pub(super) fn host_at(&self, address: &str) -> Option<HostId> {
        self.stations.iter().position(|station| station.address == address)
    }

    pub(super) fn release(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        (socket.awaits_release, socket.dialled_at) = (false, self.now);
        if let Some(server) = socket.wanted.0 {
            let delay = self.paths.delay(socket.host, server, &mut self.dice);
            self.agenda.add(self.now + delay, (id, Step::Connect));
        }
    }

    pub(super) fn connect(&mut self, id: SocketId) {
        let Socket { host, service, dialled_at, wanted: (server, key), hold, awaits_release, .. } =
            self.sockets[id];
        let in_time = self.now - dialled_at < HANDSHAKE_TIME_MAX.as_micros() as Micros;
        if matches!(hold, Hold::Gone | Hold::Orphaned) {
            return;
        }
        let Some(server) = server.filter(|_| in_time) else {
            return self.carry(id, self.now, Incoming::Closed);
        };
        let paused = [host, server].iter().any(|&end| self.stations[end].presence == Presence::Paused);
        if paused && !awaits_release || !self.passes(id, host, server) || !self.passes(id, server, host) {
            return self.agenda.add(self.now + self.dice.within(200 * MS..2 * SECOND), (id, Step::Connect));
        }
        let [back, forth] = [(server, host), (host, server)].map(|(from, to)| self.delay(id, from, to));
        let server_key = self.stations[server].key;
        let client_key = match self.sockets[id].approach {
            Approach::Throwaway(seed) => SigningKey::from_seed(seed).public(),
            _ => self.stations[host].key,
        };
        let is_dead = self.stations[server].presence == Presence::Dead;
        if awaits_release && !is_dead {
            return self.carry(id, self.now + back, Incoming::Connected);
        }
        if is_dead || key.is_some_and(|key| key != server_key) {
            return self.carry(id, self.now + back, Incoming::Closed);
        }
        if self.send_call(id, server) {
            return;
        }
        let carried_by = self.sockets[id].carried_by;
        let accepted = self.add_socket(Socket {
            peer: Some(id),
            carried_by,
            ..Socket::new(server, service, false, dialled_at)
        });
        self.sockets[id].peer = Some(accepted);
        self.carry(id, self.now + back, Incoming::Opened(server_key));
        self.carry(accepted, self.now + back + forth, Incoming::Opened(client_key));
    }

    pub(super) fn add_socket(&mut self, socket: Socket) -> SocketId {
        let id = self.sockets.len();
        self.stations[socket.host].sockets.push(id);
        self.sockets.push(socket);
        id
    }
}
