use std::time::Duration;

use bytes::Bytes;
use postern_wire::{Approach, BootTime, DeviceId, LinkId, Network, PublicKey, Service};

use super::hosts::HostId;
use super::socket::{Hold, Socket};
use super::{Internet, Step};
use crate::clock::{Micros, SECOND};

const CLOSE_TIME_MAX: Micros = 3 * SECOND;

/// The network as one host's logic uses it.
pub(crate) struct Port<'a> {
    pub(crate) net: &'a mut Internet,
    pub(crate) host: HostId,
    /// By the host's own clock.
    pub(crate) now: BootTime,
}

impl Port<'_> {
    fn socket(&self, link: LinkId) -> &Socket {
        let socket = &self.net.sockets[link.0 as usize];
        assert_eq!(socket.host, self.host, "logic used a link id that it was never given");
        socket
    }
}

impl Network for Port<'_> {
    fn is_crowded(&self) -> bool {
        self.net.stations[self.host].is_crowded
    }

    fn delay(&self, _: BootTime) -> Duration {
        Duration::from_micros(self.net.stations[self.host].delay)
    }

    fn is_backed_up(&self) -> bool {
        self.net.has_readable(self.host)
    }

    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId {
        LinkId(self.net.dial(self.host, approach, service, address, key) as u64)
    }

    fn caller(&self, link: LinkId) -> Option<DeviceId> {
        self.net.caller(link.0 as usize)
    }

    fn hold(&mut self, link: LinkId) {
        self.net.sockets[link.0 as usize].awaits_release = true;
    }

    fn release(&mut self, link: LinkId) {
        self.net.release(link.0 as usize);
    }

    fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        let ago = Duration::from_micros(self.net.since_last_piece(link.0 as usize)?);
        Some(BootTime(self.now.0.saturating_sub(ago)))
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        let socket = self.socket(link);
        let limit = socket.service.frame_bytes_max(!socket.dialled);
        assert!(
            frame.len() <= limit,
            "a frame of {} bytes is over its reader's limit of {limit}",
            frame.len()
        );
        if socket.hold == Hold::Open {
            let forger =
                self.net.stations[self.host].forger.as_ref().filter(|_| socket.service == Service::Peer);
            let forged = forger.and_then(|forge| forge(frame, socket.dialled));
            for frame in forged.into_iter().chain([frame.to_vec()]) {
                self.net.sockets[link.0 as usize].backlog.push((self.net.now, Bytes::from(frame)));
            }
            self.net.list_unflushed(link.0 as usize);
        }
    }

    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        if !self.net.take_early(link.0 as usize, frame) {
            self.send(link, frame);
        }
    }

    fn frame_budget(&self) -> usize {
        self.net.frame_budget
    }

    fn backlog(&self, link: LinkId) -> usize {
        self.socket(link).backlog.bytes + self.socket(link).announced_bytes
    }

    fn announce(&mut self, link: LinkId, bytes: usize) {
        self.net.sockets[link.0 as usize].announced_bytes = bytes;
    }

    fn unconfirmed(&self, link: LinkId) -> usize {
        let socket = self.socket(link);
        let in_flight = socket.peer.is_some_and(|peer| !self.net.sockets[peer].on_the_way.is_empty());
        socket.queued_bytes() + usize::from(in_flight && socket.hold != Hold::Gone)
    }

    /// No simulated stranger's frame comes near its limit.
    fn trust(&mut self, _link: LinkId) {}

    fn carry(&mut self, link: LinkId, address: &str) {
        if self.socket(link).hold == Hold::Open {
            self.net.join_to_node(link.0 as usize, address);
        }
    }

    fn close(&mut self, link: LinkId) {
        if self.socket(link).hold == Hold::Open {
            let id = link.0 as usize;
            self.net.sockets[id].hold = Hold::Closing;
            self.net.list_unflushed(id);
            self.net.agenda.add(self.net.now + CLOSE_TIME_MAX, (id, Step::EndClosing));
        }
    }

    fn reset(&mut self, link: LinkId) {
        if self.socket(link).hold != Hold::Gone {
            self.net.reset(link.0 as usize);
        }
    }
}
