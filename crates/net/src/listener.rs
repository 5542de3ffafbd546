//! A node's port, and the limits on who gets in.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpListener;
use postern_wire::limits::HANDSHAKES_MAX;
use postern_wire::{BootTime, LinkId, Service};
use rustix::io::Errno;
use rustls::ServerConfig;
use socket2::{Domain, Socket, Type};

use crate::descriptors::grow_to_limit;
use crate::door::Door;
use crate::strangers::Strangers;

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_QUEUE: i32 = 65_535;
/// Descriptors that callers cannot use up, so that the node can still dial its peers and the authority.
const DESCRIPTORS_RESERVED: u64 = 512;
/// Links that clients cannot keep, so that a peer can still call.
const LINKS_RESERVED: usize = 256;
/// A stranger gives way only after this long. Otherwise a storm of honest devices would push each other
/// out, and none would finish. Meanwhile newcomers wait in the kernel's queue.
const STRANGER_GRACE: Duration = Duration::from_secs(2);
/// For one that has not finished its first message. It has cost nothing, and a phone with a pass may be queued behind it.
const SILENT_GRACE: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Whether there can be any number of such callers.
pub(crate) fn is_client(service: Option<Service>) -> bool {
    matches!(service, None | Some(Service::Device | Service::Admin))
}

pub(crate) struct Listener {
    pub(crate) socket: TcpListener,
    pub(crate) tls: Arc<ServerConfig>,
    pub(crate) services: Vec<Service>,
    pub(crate) door: Door,
    /// When each caller that has yet to finish its handshake was accepted, but for those that wait at the door.
    /// Ids rise, so the oldest is first.
    pub(crate) handshakes: BTreeMap<LinkId, BootTime>,
    /// The links that any other caller may take the place of.
    pub(crate) tolerated: BTreeSet<LinkId>,
    links_max: usize,
    warn_at: BootTime,
}

pub(crate) enum Room {
    Free,
    InPlaceOf(LinkId),
    None,
}

impl Listener {
    pub(crate) fn bind(
        address: SocketAddr,
        tls: Arc<ServerConfig>,
        services: &[Service],
    ) -> io::Result<Self> {
        let (socket, address) = socket_for(address)?;
        socket.set_nonblocking(true)?;
        socket.set_reuse_address(true)?;
        // Accepted sockets inherit both, so there is no moment at which a kill leaves one draining.
        socket.set_linger(Some(Duration::ZERO))?;
        socket.set_tcp_nodelay(true)?;
        socket.bind(&address.into())?;
        socket.listen(ACCEPT_QUEUE)?;
        let descriptors = grow_to_limit();
        let links_max = descriptors - DESCRIPTORS_RESERVED.min(descriptors / 4);
        Ok(Self {
            socket: TcpListener::from_std(socket.into()),
            tls,
            services: services.into(),
            door: Door::default(),
            handshakes: BTreeMap::new(),
            tolerated: BTreeSet::new(),
            links_max: links_max.try_into().unwrap_or(usize::MAX),
            warn_at: BootTime::default(),
        })
    }

    /// If not, a client is turned away at once. In the kernel's queue it would keep peers waiting behind it.
    pub(crate) fn admits_client(&mut self, trusted_links: usize) -> bool {
        let has_room = trusted_links.saturating_sub(self.tolerated.len())
            < self.links_max - LINKS_RESERVED.min(self.links_max / 4);
        if !has_room && BootTime::now() >= self.warn_at {
            self.warn_at = BootTime::now() + WARNING_INTERVAL;
            tracing::warn!(links = trusted_links, "turning callers away; raise the limit on open files");
        }
        has_room
    }

    /// Close to the limit, each new one would only push another out.
    pub(crate) fn tolerate(&mut self, link: LinkId, links: usize) -> bool {
        let has_place = links <= self.links_max - self.links_max / 8;
        self.tolerated.extend(has_place.then_some(link));
        has_place
    }

    /// Only a stranger or a tolerated link ever makes way.
    pub(crate) fn room(
        &self,
        links: usize,
        strangers: &Strangers,
        now: BootTime,
        is_silent: impl Fn(LinkId) -> bool,
    ) -> Room {
        let oldest = if self.handshakes.len() >= HANDSHAKES_MAX {
            self.handshakes.first_key_value().map(|(link, since)| (*link, *since))
        } else if links >= self.links_max {
            if let Some(link) = self.tolerated.first().copied().or_else(|| self.door.first_to_go()) {
                return Room::InPlaceOf(link);
            }
            strangers.oldest()
        } else {
            return Room::Free;
        };
        match oldest {
            Some((oldest, since))
                if now - since >= if is_silent(oldest) { SILENT_GRACE } else { STRANGER_GRACE } =>
            {
                Room::InPlaceOf(oldest)
            }
            _ => Room::None,
        }
    }
}

/// `[::]` means every address that the host has, whatever `net.ipv6.bindv6only` says, and also on a kernel
/// without IPv6.
fn socket_for(address: SocketAddr) -> io::Result<(Socket, SocketAddr)> {
    let is_everywhere = address.ip() == Ipv6Addr::UNSPECIFIED;
    match Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Ok(socket) if is_everywhere => socket.set_only_v6(false).map(|()| (socket, address)),
        Err(error) if is_everywhere && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            socket_for((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        other => other.map(|socket| (socket, address)),
    }
}

#[cfg(test)]
mod tests {
    use postern_wire::SigningKey;

    use super::*;
    use crate::Identity;

    fn listener() -> Listener {
        let tls = Identity::new(&SigningKey::from_seed([1; 32])).server(&[Service::Device]);
        Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), tls, &[Service::Device]).unwrap()
    }

    #[test]
    fn tolerated_links_keep_no_client_out() {
        let mut listener = Listener { links_max: 80, ..listener() };
        let tolerated = (1..=80).filter(|&links| listener.tolerate(LinkId(links), links as usize)).count();
        assert_eq!(tolerated, 70);
        assert!(listener.admits_client(80));
        let room = listener.room(80, &Strangers::default(), BootTime::default(), |_| false);
        assert!(matches!(room, Room::InPlaceOf(LinkId(1))));
    }

    #[test]
    fn a_silent_caller_makes_way_long_before_one_that_is_in_its_handshake() {
        let mut listener = listener();
        listener
            .handshakes
            .extend((0..HANDSHAKES_MAX as u64).map(|link| (LinkId(link), BootTime::default())));
        let room =
            |is_silent| listener.room(0, &Strangers::default(), BootTime(STRANGER_GRACE / 4), |_| is_silent);
        assert!(matches!((room(true), room(false)), (Room::InPlaceOf(LinkId(0)), Room::None)));
    }
}
