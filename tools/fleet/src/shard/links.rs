//! The shard's connections, and whose they are.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{TcpStream, ToSocketAddrs};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use postern_net::{Dial, Event, Identity, Reactor};
use postern_proxy::{Exchange, Line, Speed};
use postern_wire::limits::DEVICE_SILENCE_MAX;
use postern_wire::{Approach, BootTime, IdMap, LinkId, Network, PublicKey, Service, Unpacker};

use super::distance::{Distances, Step};
use super::trail::Trail;
use super::{arrivals, source};
use crate::clock::{self, Micros};
use crate::order::Slot;

/// Silent sockets that a shard keeps open. Beyond that the oldest is closed early.
const GHOSTS_MAX: usize = 1_500;
/// Opening this many bytes of small bundles holds up the thread's other devices for about 7 ms.
const READ_BYTES_MAX: usize = 32 << 10;

pub(super) struct Links {
    pub reactor: Reactor,
    /// Each relay's address, and its name in the history.
    relays: HashMap<String, Rc<str>>,
    open: IdMap<LinkId, Link>,
    /// By address: the key under which the last call went there.
    keys: HashMap<String, PublicKey>,
    ghosts: VecDeque<(BootTime, TcpStream)>,
    exchange: Option<Exchange>,
    distances: Distances,
    /// The link that the reactor is reading, and since when. The frames of one read arrive together.
    reading: Option<(LinkId, BootTime)>,
}

/// By a relay's address, unless it is near.
pub(super) type RoundTrips = Rc<HashMap<String, Duration>>;

#[derive(Clone)]
pub(super) struct Link {
    slot: Slot,
    pub relay: Rc<str>,
    pub asked_at: Micros,
    /// The tap's own.
    pub unpacker: Rc<RefCell<Unpacker>>,
}

/// One device's side of the network.
pub(super) struct Radio {
    slot: Slot,
    identity: Identity,
    line: Option<Line>,
    round_trips: RoundTrips,
    links: Vec<LinkId>,
    /// The relay that the latest frame came from.
    pub last_heard: Rc<str>,
    /// While a reconnect is measured.
    pub trail: Option<Trail>,
}

/// The [`Network`] of one device.
pub(super) struct Air<'a> {
    pub radio: &'a mut Radio,
    pub links: &'a mut Links,
}

impl Links {
    pub(super) fn new(reactor: Reactor, relays: Vec<(String, String)>) -> Self {
        let relays = relays.into_iter().map(|(address, name)| (address, name.into())).collect();
        Self {
            reactor,
            relays,
            open: IdMap::default(),
            keys: HashMap::new(),
            ghosts: VecDeque::new(),
            exchange: None,
            distances: Distances::default(),
            reading: None,
        }
    }

    /// As [`Reactor::wait`], but also for what is under way between zones.
    pub(super) fn wait(&mut self, until: BootTime) -> io::Result<()> {
        self.reading = None;
        self.distances.pass_on(BootTime::now(), &mut self.reactor);
        self.reactor.wait(self.distances.next_due().map_or(until, |due| due.min(until)))?;
        self.distances.pass_on(self.reactor.turn_began(), &mut self.reactor);
        self.reactor.flush();
        Ok(())
    }

    /// The next event of this turn that has reached its phone.
    pub(super) fn next_event(&mut self) -> Option<Event> {
        while let Some(event) = self.reactor.next_event() {
            self.reading.take_if(|(link, _)| *link != event.link());
            let (_, since) = *self.reading.get_or_insert_with(|| (event.link(), BootTime::now()));
            if let Some(event) = self.distances.delay(event, since) {
                return Some(event);
            }
        }
        self.distances.next_arrival(self.reactor.turn_began())
    }

    /// How long a frame of this link is held after it has reached this host.
    pub(super) fn distance(&self, link: LinkId) -> Micros {
        clock::micros(self.distances.one_way(link))
    }

    pub(super) fn owner(&self, link: LinkId) -> Option<Slot> {
        self.get(link).map(|link| link.slot)
    }

    pub(super) fn get(&self, link: LinkId) -> Option<&Link> {
        self.open.get(&link)
    }

    pub(super) fn relay_addresses(&self) -> impl Iterator<Item = &String> {
        self.relays.keys()
    }

    pub(super) fn relay_key(&self, address: &str) -> Option<PublicKey> {
        self.keys.get(address).copied()
    }

    /// A relay that joined after the run began goes by its address.
    pub(super) fn relay_name(&self, address: &str) -> Rc<str> {
        self.relays.get(address).cloned().unwrap_or_else(|| address.into())
    }

    /// Keeps the socket open and deaf until the relay has surely given it up.
    fn haunt(&mut self, socket: TcpStream) {
        let now = BootTime::now();
        if postern_proxy::set_deaf(&socket, true).is_ok() {
            self.ghosts.push_back((now + DEVICE_SILENCE_MAX + Duration::from_secs(10), socket));
        }
        while self.ghosts.len() > GHOSTS_MAX || self.ghosts.front().is_some_and(|(until, _)| *until < now) {
            self.ghosts.pop_front();
        }
    }
}

impl Radio {
    pub(super) fn new(slot: Slot, identity: Identity, round_trips: RoundTrips) -> Self {
        Self {
            slot,
            identity,
            line: None,
            round_trips,
            links: vec![],
            last_heard: Rc::default(),
            trail: None,
        }
    }

    /// For links that are dialled from now on. Distance would only slow a thief down.
    pub(super) fn move_next_to_all(&mut self) {
        self.round_trips = RoundTrips::default();
    }

    /// That of its oldest link.
    pub(super) fn relay<'l>(&self, links: &'l Links) -> &'l str {
        self.links.first().and_then(|link| links.get(*link)).map_or("none", |link| &link.relay)
    }

    pub(super) fn is_slow(&self) -> bool {
        self.line.is_some()
    }
}

impl Air<'_> {
    /// Ends all of the device's links, and returns them. If `silently`, the relays see nothing of it.
    pub(super) fn lose_links(&mut self, silently: bool) -> Vec<LinkId> {
        let lost = self.radio.links.clone();
        for link in &lost {
            if let Some(socket) = silently.then(|| self.links.reactor.detach(*link)).flatten() {
                self.links.haunt(socket);
            }
            self.reset(*link);
        }
        lost
    }

    /// For links that are dialled from now on.
    pub(super) fn set_speed(&mut self, speed: Speed) -> Result<()> {
        self.radio.line = match &mut self.links.exchange {
            _ if speed == Speed::default() => None,
            Some(exchange) => Some(exchange.line(speed)),
            none => Some(none.insert(Exchange::start(1)?).line(speed)),
        };
        Ok(())
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.open.remove(&link);
        self.links.distances.forget(link);
        self.radio.links.retain(|own| *own != link);
    }
}

impl Network for Air<'_> {
    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId {
        if let Some(key) = key.filter(|key| self.links.relay_key(address) != Some(*key)) {
            self.links.keys.insert(address.into(), key);
        }
        let detour = self.radio.line.as_ref().map(|line| {
            let route = address.to_socket_addrs().ok().and_then(|mut found| line.route(found.next()?).ok());
            // No address fails the dial. The fast way would flatter the result.
            route.map(|route| route.to_string()).unwrap_or_default()
        });
        let record = Link {
            slot: self.radio.slot,
            relay: self.links.relay_name(address),
            asked_at: clock::now(),
            unpacker: Rc::default(),
        };
        self.radio.trail.iter_mut().for_each(|trail| trail.add("dial", &record.relay, record.asked_at));
        let dial = Dial::new(&self.radio.identity, service, detour.as_deref().unwrap_or(address), key);
        let link = self.links.reactor.dial_as(Dial {
            approach,
            prepare_socket: Some(source::choose),
            arrivals: Some(arrivals::begin),
            read_bytes_max: READ_BYTES_MAX,
            ..dial
        });
        if let Some(round_trip) = self.radio.round_trips.get(address) {
            self.links.distances.add(link, *round_trip, &mut self.links.reactor);
        }
        self.links.open.insert(link, record);
        self.radio.links.push(link);
        link
    }

    fn hold(&mut self, link: LinkId) {
        self.links.distances.hold(link, &mut self.links.reactor);
    }

    fn release(&mut self, link: LinkId) {
        self.links.distances.act(link, Step::Release, &mut self.links.reactor);
    }

    fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        self.links.distances.heard_at(link, &self.links.reactor)
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        self.links.distances.send(link, frame, &mut self.links.reactor);
    }

    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        self.links.distances.send_early(link, frame, &mut self.links.reactor);
    }

    fn backlog(&self, link: LinkId) -> usize {
        self.links.reactor.backlog(link)
    }

    fn unconfirmed(&self, link: LinkId) -> usize {
        self.links.reactor.unconfirmed(link)
    }

    fn trust(&mut self, link: LinkId) {
        self.links.reactor.trust(link);
    }

    fn close(&mut self, link: LinkId) {
        self.links.distances.act(link, Step::Close, &mut self.links.reactor);
        self.forget(link);
    }

    fn reset(&mut self, link: LinkId) {
        self.links.distances.act(link, Step::Reset, &mut self.links.reactor);
        self.forget(link);
    }
}
