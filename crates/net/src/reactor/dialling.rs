//! How outgoing links begin: looking the host up, and connecting.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use postern_wire::{BootTime, LinkId};

use super::Reactor;
use super::opening::{new_id, watch};
use crate::dial::Progress;
use crate::handshakes::Errand;
use crate::link::Link;
use crate::transport::noise::Noise;
use crate::{Dial, Haste, Tunnel};

impl Reactor {
    /// Keeps look-ups, which read files, from sharing this thread's sockets. Call it before any is open.
    pub fn isolate_look_ups(&mut self) -> io::Result<()> {
        self.resolver.start(postern_sys::unshare_descriptors)
    }

    /// For every link that is dialled from now on.
    pub fn dial_through(&mut self, tunnel: Tunnel) {
        self.tunnel = tunnel;
    }

    /// Like [`postern_wire::Network::dial`], under any identity.
    pub fn dial_as(&mut self, dial: Dial<'_>) -> LinkId {
        self.dial_with(dial, Self::new_link)
    }

    pub(super) fn dial_with(
        &mut self,
        dial: Dial<'_>,
        new_link: fn(&mut Self, LinkId, &Dial<'_>) -> io::Result<Link>,
    ) -> LinkId {
        let id = new_id();
        let address = self.routes.get(dial.address).map_or(dial.address, String::as_str).to_owned();
        match new_link(self, id, &Dial { address: &address, ..dial }) {
            Ok(link) => self.insert(id, link, BootTime::now()),
            Err(error) => {
                self.failed.push_back((id, error));
                return id;
            }
        }
        let address = self.tunnel.proxy.as_ref().map_or(address, |proxy| proxy.address().to_owned());
        if let Ok(numeric) = address.parse() {
            self.start_connecting(id, &[numeric], Duration::ZERO);
        } else {
            match self.resolver.ask(&address, id) {
                Ok(Some((known, patience))) => self.start_connecting(id, &known, patience),
                Ok(None) => {}
                Err(error) => self.fail(id, error),
            }
        }
        id
    }

    /// With helpers, its keys are made while it connects.
    fn new_link(&mut self, id: LinkId, dial: &Dial<'_>) -> io::Result<Link> {
        let Some(handshakes) = &mut self.handshakes else {
            return Ok(Link::dialled(dial, self.tunnel.around(dial.transport()?, dial.address)?));
        };
        let Dial { approach, service, key, .. } = *dial;
        let (identity, tunnel, address) =
            (dial.identity.clone(), self.tunnel.clone(), dial.address.to_owned());
        let make = move || tunnel.around(identity.approach(approach, service, key)?, &address);
        let mut link = Link::dialled(dial, Box::new(Noise::unsorted()));
        link.errand = Some(handshakes.begin(id, Haste::First, move || Errand::made(make())));
        Ok(link)
    }

    pub(super) fn look_up_ahead(&mut self, address: &str) {
        let address = self.routes.get(address).map_or(address, String::as_str);
        if address.parse::<SocketAddr>().is_err()
            && let Err(error) = self.resolver.ask_ahead(address)
        {
            tracing::debug!(%error, address, "a look-up could not begin");
        }
    }

    pub(super) fn set_held(&mut self, id: LinkId, held: bool) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.held = held;
        // A connection within this host can be made before the dial returns.
        self.connected.extend((held && link.socket.is_some()).then_some(id));
        self.enqueue(id);
    }

    pub(super) fn take_look_ups(&mut self) {
        while let Some((links, found)) = self.resolver.next_answer() {
            for id in links {
                match &found {
                    Ok(addresses) => self.start_connecting(id, addresses, Duration::ZERO),
                    Err(error) => self.fail(id, io::Error::new(error.kind(), error.to_string())),
                }
            }
        }
    }

    fn start_connecting(&mut self, id: LinkId, addresses: &[SocketAddr], after: Duration) {
        if let Some(attempts) = self.links.get_mut(&id).and_then(|link| link.attempts.as_mut()) {
            attempts.set_addresses(&self.resolver.in_order(addresses), BootTime::now() + after);
            self.continue_connecting(id);
        }
    }

    pub(super) fn start_due_attempts(&mut self, now: BootTime) {
        while let Some(&(at, id)) = self.attempts_due.first().filter(|(at, _)| *at <= now) {
            self.attempts_due.remove(&(at, id));
            self.continue_connecting(id);
        }
    }

    /// Does nothing unless the link is connecting.
    pub(super) fn continue_connecting(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let Some(attempts) = &mut link.attempts else { return };
        match attempts.advance(BootTime::now(), |socket| watch(&self.poll, id, socket)) {
            Ok(Progress::Waiting { next_attempt }) => {
                self.attempts_due.extend(next_attempt.map(|at| (at, id)))
            }
            Ok(Progress::Connected(socket)) => {
                if let Err(error) = link.connect(socket) {
                    return self.fail(id, error);
                }
                self.connected.extend(link.held.then_some(id));
                self.enqueue(id);
            }
            Err(error) => self.fail(id, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use postern_wire::{Service, SigningKey};
    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::{Event, Routes};

    #[test]
    fn an_address_that_connects_and_says_nothing_is_not_the_first_again() {
        let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut reactor = Reactor::new(&SigningKey::from_seed([1; 32]), Routes::new()).unwrap();
        let working = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Peer]).unwrap();
        let (addresses, identity) = ([mute.local_addr().unwrap(), working], reactor.identity.clone());
        for expected in addresses {
            let (id, dial) = (new_id(), Dial::new(&identity, Service::Peer, "node:1", None));
            reactor.insert(id, Link::dialled(&dial, dial.transport().unwrap()), BootTime::now());
            reactor.start_connecting(id, &addresses, Duration::ZERO);
            while reactor.links[&id].socket.is_none() {
                reactor.continue_connecting(id);
            }
            assert_eq!(reactor.links[&id].unproven_address, Some(expected));
            postern_wire::Network::reset(&mut reactor, id);
        }
    }

    #[test]
    fn a_dial_through_helpers_opens_only_to_the_expected_key_and_keeps_its_frames() {
        let [own, other] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let mut reactor = Reactor::new(&own, Routes::new()).unwrap();
        reactor.shake_hands_on(&crate::Helpers::start(1, || (), &reactor.waker()).unwrap());
        let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Peer]).unwrap().to_string();
        for (key, expected) in [(other, None), (own, Some("hello".into()))] {
            let id = postern_wire::Network::dial(&mut reactor, Service::Peer, &address, Some(key.public()));
            postern_wire::Network::send(&mut reactor, id, b"hello");
            assert!(matches!(reactor.links[&id].errand, Some(Errand::Away)));
            let arrived = loop {
                match reactor.next_event() {
                    Some(Event::Frame { frame, .. }) => break Some(frame),
                    Some(Event::Closed { link, .. }) if link == id => break None,
                    Some(_) => {}
                    None => reactor.wait(BootTime::now() + Duration::from_secs(1)).unwrap(),
                }
            };
            assert_eq!(arrived, expected);
        }
    }

    #[test]
    fn silent_and_refusing_addresses_do_not_hide_one_that_works() {
        let bound = || {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
            (socket.local_addr().unwrap().as_socket().unwrap(), socket)
        };
        let ((refusing, _closed), (silent, full)) = (bound(), bound());
        // The kernel ignores callers once the queue of a listener is full.
        full.listen(0).unwrap();
        let _queued = TcpStream::connect(silent).unwrap();

        let mut reactor = Reactor::new(&SigningKey::from_seed([1; 32]), Routes::new()).unwrap();
        let working = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Peer]).unwrap();
        let (id, identity) = (new_id(), reactor.identity.clone());
        let link = reactor.new_link(id, &Dial::new(&identity, Service::Peer, "node:1", None)).unwrap();
        reactor.insert(id, link, BootTime::now());
        reactor.start_connecting(id, &[silent, refusing, silent, working], Duration::ZERO);
        let event = loop {
            match reactor.next_event() {
                Some(event) => break event,
                None => reactor.wait(BootTime::now() + Duration::from_secs(1)).unwrap(),
            }
        };
        assert!(matches!(event, Event::Opened { link, .. } if link == id), "{event:?}");
    }
}
