//! The event loop. A turn is: wait, hand up a bounded batch of events, and write what was sent.

mod carrying;
mod dialling;
mod handing_over;
mod network;
mod opening;
mod sorting;
mod writing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use mio::{Events, Poll, Token};
use postern_wire::limits::UNFINISHED_FRAME_BYTES_MAX;
use postern_wire::{BootTime, IdMap, LinkId, Node, PublicKey, Service, SigningKey};

pub use self::handing_over::OpenLink;
pub use self::sorting::Callers;
use self::sorting::Judge;
use crate::descriptors::raise_descriptor_limit;
use crate::failures::DialFailures;
use crate::handshakes::{Errand, Handshakes};
use crate::link::{Ending, Entry, Link, READ_BYTES_MAX};
use crate::listener::Listener;
use crate::resolver::Resolver;
use crate::schedule::{Class, Schedule};
use crate::strangers::Strangers;
use crate::tempo::Tempo;
use crate::waker::Waker;
use crate::workers::Loans;
use crate::{Certificate, Identity, Restraint, Routes, Tunnel};

/// Ids that no link gets.
const WAKER: LinkId = LinkId(0);
const LISTENER: LinkId = LinkId(1);
/// Large, so that a lease link's readiness is seen in the next turn however many others are ready.
const READINESS_EVENTS_MAX: usize = 16_384;
/// About what one slice gets through.
const WARMED_MAX: usize = 256;
/// The kernel's timeout stands still during a suspend, so no wait is longer than this.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub enum Event {
    /// Only of a link that is [held](postern_wire::Network::hold).
    Connected {
        link: LinkId,
    },
    Opened {
        link: LinkId,
        service: Service,
        peer: PublicKey,
    },
    /// The frame shares a buffer with others of the same read: copy what is kept for long.
    Frame {
        link: LinkId,
        frame: Bytes,
        /// When its last byte was read. With [`crate::Dial::arrivals`], when that byte had arrived: never earlier.
        at: BootTime,
    },
    Drained {
        link: LinkId,
    },
    Closed {
        link: LinkId,
        error: io::Error,
    },
}

/// All the links of one thread.
///
/// To drive a [`postern_wire::Node`], call [`turn`](Self::turn) in a loop. To handle events yourself, call
/// [`wait`](Self::wait), then [`next_event`](Self::next_event) until there is none.
pub struct Reactor {
    poll: Poll,
    readiness: Option<Events>,
    waker: Waker,
    identity: Identity,
    routes: Routes,
    tunnel: Tunnel,
    certificate: Option<Certificate>,
    resolver: Resolver,
    listener: Option<Listener>,
    listener_scheduled: bool,
    callers: Callers,
    handshakes: Option<Handshakes>,
    loans: Option<Loans>,
    links: IdMap<LinkId, Box<Link>>,
    carried: IdMap<LinkId, carrying::OtherEnd>,
    deadlines: BTreeSet<(BootTime, LinkId)>,
    /// When a link that is connecting tries its next address.
    attempts_due: BTreeSet<(BootTime, LinkId)>,
    restraint: Restraint,
    /// When a link that may queue nothing in the kernel looks at its window again.
    writes_due: BTreeSet<(BootTime, LinkId)>,
    dial_failures: DialFailures,
    strangers: Strangers,
    schedule: Schedule,
    /// The link whose frames are being handed up, and when they were read.
    visiting: Option<(LinkId, BootTime)>,
    /// Links whose visit was cut short, and when the rest of their frames were read.
    interrupted: IdMap<LinkId, BootTime>,
    turn_began: BootTime,
    /// Its length, less the wait that followed.
    last_turn: Duration,
    tempo: Tempo,
    /// Devices whose frames wait for more, and since when.
    gathering: VecDeque<(BootTime, LinkId)>,
    /// A device has taken a large write in this turn, and is likely to be due more.
    is_streaming: bool,
    dirty: Vec<LinkId>,
    dirty_devices: VecDeque<LinkId>,
    /// The last flush did not get to all of those.
    has_unwritten: bool,
    connected: VecDeque<LinkId>,
    drained: VecDeque<LinkId>,
    failed: VecDeque<(LinkId, io::Error)>,
    /// Of all trusted devices together.
    unfinished_bytes: usize,
    scratch: Box<[u8]>,
}

impl Reactor {
    /// Opens no socket yet, and raises the process's limit on open files.
    pub fn new(key: &SigningKey, routes: Routes) -> io::Result<Self> {
        Self::with_identity(Identity::new(key), routes)
    }

    pub(crate) fn with_identity(identity: Identity, routes: Routes) -> io::Result<Self> {
        raise_descriptor_limit();
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), token(WAKER))?;
        Ok(Self {
            poll,
            readiness: None,
            resolver: Resolver::new(waker.clone()),
            waker,
            identity,
            routes,
            tunnel: Tunnel::default(),
            certificate: None,
            listener: None,
            listener_scheduled: false,
            callers: Callers::default(),
            handshakes: None,
            loans: None,
            links: IdMap::default(),
            carried: IdMap::default(),
            deadlines: BTreeSet::new(),
            attempts_due: BTreeSet::new(),
            restraint: Restraint::None,
            writes_due: BTreeSet::new(),
            dial_failures: DialFailures::default(),
            strangers: Strangers::default(),
            schedule: Schedule::default(),
            visiting: None,
            interrupted: IdMap::default(),
            turn_began: BootTime::now(),
            last_turn: Duration::ZERO,
            tempo: Tempo::default(),
            gathering: VecDeque::new(),
            is_streaming: false,
            dirty: Vec::new(),
            dirty_devices: VecDeque::new(),
            has_unwritten: false,
            connected: VecDeque::new(),
            drained: VecDeque::new(),
            failed: VecDeque::new(),
            unfinished_bytes: 0,
            scratch: vec![0; READ_BYTES_MAX].into(),
        })
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn restrain(&mut self, restraint: Restraint) {
        self.restraint = restraint;
    }

    /// Connections of every kind and state.
    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    /// Writes what was sent, then sleeps until a link is ready, the [`Waker`] is used or `until` comes.
    /// It may return earlier.
    pub fn wait(&mut self, until: BootTime) -> io::Result<()> {
        self.drop_excess_strangers();
        self.flush();
        let until = self.help_workers().map_or(until, |at| until.min(at));
        let turn_ended = BootTime::now();
        self.let_callers_in(turn_ended);
        let idle = self.schedule.is_empty()
            && self.visiting.is_none()
            && self.dirty.is_empty()
            && (self.dirty_devices.is_empty() || self.restraint.holds_all())
            && self.connected.is_empty()
            && !mem::take(&mut self.is_streaming)
            && self.failed.is_empty();
        let timers = self
            .deadlines
            .first()
            .into_iter()
            .chain(self.attempts_due.first())
            .chain(self.writes_due.first());
        let until = timers.fold(until, |until, &(at, _)| until.min(at));
        let until = self.listener.as_ref().and_then(|it| it.door.next_at()).map_or(until, |at| until.min(at));
        let until = self.gathering.front().map_or(until, |(since, _)| until.min(*since + self.tempo.hold()));
        let rest = if idle { (until - turn_ended).min(WAIT_MAX) } else { Duration::ZERO };
        let pause = rest.min(self.turn_began + self.tempo.turn_interval() - turn_ended);
        std::thread::sleep(pause);
        let timeout = if self.drained.is_empty() { rest - pause } else { Duration::ZERO };
        let mut readiness =
            self.readiness.take().unwrap_or_else(|| Events::with_capacity(READINESS_EVENTS_MAX));
        match self.poll.poll(&mut readiness, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.warm(readiness.iter().map(|event| LinkId(event.token().0 as u64))),
        }
        readiness.iter().for_each(|event| self.note_readiness(event));
        self.readiness = Some(readiness);
        self.take_loans_back();
        let now = BootTime::now();
        self.expire(now);
        self.start_due_attempts(now);
        self.resume_due_writes(now);
        self.schedule.begin_turn(now);
        self.tempo.begin_turn(now, (now - turn_ended).min(pause + timeout));
        self.last_turn = (turn_ended - self.turn_began).saturating_sub(now - turn_ended);
        self.turn_began = now;
        Ok(())
    }

    /// When the last wait ended.
    pub fn turn_began(&self) -> BootTime {
        self.turn_began
    }

    /// The next event of this turn. Links are read as their events are asked for.
    pub fn next_event(&mut self) -> Option<Event> {
        self.next_event_judging(&mut None::<&mut dyn Node>)
    }

    fn next_event_judging(&mut self, judge: &mut dyn Judge) -> Option<Event> {
        loop {
            if let Some(event) = self.continue_visit() {
                return Some(event);
            }
            self.drop_excess_strangers();
            while let Some(link) = self.connected.pop_front() {
                if self.links.get(&link).is_some_and(|link| link.ending == Ending::No) {
                    return Some(Event::Connected { link });
                }
            }
            if let Some((link, error)) = self.failed.pop_front() {
                return Some(Event::Closed { link, error });
            }
            let Some(id) = self.schedule.next(BootTime::now()) else { return self.next_drained() };
            if id == LISTENER {
                self.accept();
            } else if let Some(opened) = self.begin_visit(id, judge) {
                return Some(opened);
            }
        }
    }

    /// Brings the first of these links into the processor's cache together, so that the misses overlap.
    fn warm(&self, ids: impl Iterator<Item = LinkId> + Clone) {
        let links = ids.take(WARMED_MAX).filter_map(|id| self.links.get(&id));
        links.clone().for_each(|link| postern_sys::prefetch(&**link));
        links.for_each(|link| postern_sys::prefetch(&*link.transport));
    }

    /// Stops reading a link's socket. Frames that were read before still come, unless they are a device's.
    pub fn pause(&mut self, link: LinkId) {
        self.set_paused(link, true);
    }

    pub fn resume(&mut self, link: LinkId) {
        self.set_paused(link, false);
    }

    fn set_paused(&mut self, id: LinkId, paused: bool) {
        if let Some(link) = self.links.get_mut(&id) {
            link.paused = paused;
            self.enqueue(id);
        }
    }

    /// All the bytes that have reached this host on a link, read or not, TLS's own included.
    pub fn arrived(&self, link: LinkId) -> Option<u64> {
        self.links.get(&link).map(|link| link.arrived())
    }

    /// Those of [`Self::arrived`] that have been read from the socket.
    pub fn bytes_read(&self, link: LinkId) -> Option<u64> {
        self.links.get(&link).map(|link| link.bytes_read)
    }

    /// Forgets a link and gives its socket away, open and not blocking. No event follows.
    pub fn detach(&mut self, id: LinkId) -> Option<std::net::TcpStream> {
        self.failed.retain(|(failed, _)| *failed != id);
        let mut socket = Arc::into_inner(self.remove(id)?.socket.take()?)?;
        self.poll.registry().deregister(&mut socket).ok()?;
        Some(socket.into())
    }

    fn note_readiness(&mut self, event: &mio::event::Event) {
        match LinkId(event.token().0 as u64) {
            WAKER => {
                self.take_look_ups();
                self.take_errands();
            }
            LISTENER => self.schedule_listener(),
            id => {
                self.continue_connecting(id);
                // The event may be of a socket that lost the race. That costs a read that finds nothing.
                let Some(link) = self.links.get_mut(&id).filter(|link| link.socket.is_some()) else { return };
                link.hung_up |= event.is_read_closed() || event.is_error();
                link.readable |= event.is_readable() || link.hung_up;
                link.writable |= event.is_writable() || event.is_error();
                self.enqueue(id);
            }
        }
    }

    /// Lines a link up for the reading and writing that it can do.
    fn enqueue(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if !link.scheduled && (link.wants_read() || !link.paused && self.interrupted.contains_key(&id)) {
            link.scheduled = true;
            self.schedule.push(link.class(), id);
        }
        if link.dirty || !link.wants_write() {
            return;
        }
        if !self.tempo.hold().is_zero() && link.may_gather(self.turn_began) {
            let is_new = !mem::replace(&mut link.is_gathering, true);
            self.gathering.extend(is_new.then_some((self.turn_began, id)));
        } else {
            link.dirty = true;
            match link.is_one_of_many() {
                true if link.is_favoured => self.dirty_devices.push_front(id),
                true => self.dirty_devices.push_back(id),
                false => self.dirty.push(id),
            }
        }
    }

    fn begin_visit(&mut self, id: LinkId, judge: &mut dyn Judge) -> Option<Event> {
        let link = self.links.get_mut(&id)?;
        link.scheduled = false;
        if let Some(at) = self.interrupted.remove(&id) {
            self.visiting = Some((id, at));
            return None;
        }
        if !link.wants_read() || link.is_lent() {
            link.has_missed_visit |= link.wants_read();
            return None;
        }
        let (read_before, was_away) = (link.bytes_read, link.errand.is_some());
        let opened = match link.errand.take() {
            Some(Errand::Received(received)) => link.finish_read(*received),
            Some(Errand::Opened(call)) => {
                self.sort_opened_call(id, call, judge);
                // Its answer need not wait for yet another turn.
                let link = self.links.get_mut(&id).filter(|link| matches!(link.entry, Entry::LetIn(_)))?;
                link.read(id, &mut self.scratch, self.handshakes.as_mut())
            }
            _ if matches!(link.entry, Entry::LetIn(_)) => {
                link.read(id, &mut self.scratch, self.handshakes.as_mut())
            }
            _ => {
                self.sort(id, judge);
                return None;
            }
        };
        let link = self.links.get_mut(&id)?;
        if link.is_stranger {
            // Twice, since a buffer grows by doubling.
            self.strangers.charge(id, 2 * (link.bytes_read - read_before) as usize);
        }
        let (wanted, now) = (link.ending == Ending::No, BootTime::now());
        if link.bytes_read > read_before && opened.is_none() {
            if link.serves_device() && !link.is_stranger {
                self.tempo.note_device(link.heard_at);
            }
            link.note_heard(now);
        } else if opened.is_some() {
            link.opened_at = now;
        }
        self.visiting = Some((id, now));
        let has_news = was_away || link.bytes_read > read_before;
        if link.failure.is_none() && has_news && !link.transport.unsorted().is_empty() {
            self.sort(id, judge);
        }
        let (service, peer) = opened.filter(|_| wanted)?;
        self.finish_handshake(id);
        self.enqueue(id);
        Some(Event::Opened { link: id, service, peer })
    }

    fn continue_visit(&mut self) -> Option<Event> {
        let (id, at) = self.visiting.take()?;
        let link = self.links.get_mut(&id)?;
        // One read can bring thousands of frames, and the node's work on each counts against the slice.
        if link.is_one_of_many() && link.paused
            || self.schedule.is_visit_overlong(link.class(), BootTime::now())
        {
            self.interrupted.insert(id, at);
            self.enqueue(id);
            return None;
        }
        while let Some((frame, arrival)) = link.next_frame() {
            if !link.is_sign_of_life(&frame) {
                self.visiting = Some((id, at));
                return Some(Event::Frame { link: id, frame, at: arrival.unwrap_or(at) });
            }
        }
        link.give_sign_of_life(at);
        let (unfinished, failure) = (link.unfinished_device_bytes(), link.failure.take());
        self.unfinished_bytes += unfinished;
        self.unfinished_bytes -= mem::replace(&mut link.unfinished_bytes, unfinished);
        let is_hoarding = self.unfinished_bytes > UNFINISHED_FRAME_BYTES_MAX
            && unfinished > UNFINISHED_FRAME_BYTES_MAX / self.links.len();
        match failure {
            Some(error) => self.fail(id, error),
            None if is_hoarding => self.fail(id, io::Error::other("too many unfinished frames are waiting")),
            None => self.enqueue(id),
        }
        None
    }

    fn drop_excess_strangers(&mut self) {
        while let Some(id) = self.strangers.next_to_drop() {
            self.fail(id, io::Error::other("unauthorized callers have used up their budget"));
        }
    }

    fn next_drained(&mut self) -> Option<Event> {
        while let Some(id) = self.drained.pop_front() {
            if self.links.get(&id).is_some_and(|link| link.ending == Ending::No && link.backlog() == 0) {
                return Some(Event::Drained { link: id });
            }
        }
        None
    }

    fn set_deadline(&mut self, id: LinkId, deadline: Option<BootTime>) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if let Some(earlier) = mem::replace(&mut link.deadline, deadline) {
            self.deadlines.remove(&(earlier, id));
        }
        self.deadlines.extend(deadline.map(|deadline| (deadline, id)));
    }

    fn expire(&mut self, now: BootTime) {
        while let Some(&(deadline, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.remove(&(deadline, id));
            match id {
                LISTENER => self.schedule.push(Class::Door, LISTENER),
                _ => self.fail(id, io::Error::new(io::ErrorKind::TimedOut, "the other side did not answer")),
            }
        }
    }

    /// Ends a link, and tells its owner if the owner knows of it.
    fn fail(&mut self, id: LinkId, error: io::Error) {
        let Some(link) = self.remove(id) else { return };
        tracing::debug!(link = id.0, service = ?link.service, %error, "link ended");
        if let Some(address) = &link.awaited_node {
            self.dial_failures.failed(address, &error, BootTime::now());
        }
        if link.service.is_some() && link.ending == Ending::No {
            self.failed.push_back((id, error));
        }
        link.abort();
    }

    fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        self.set_deadline(id, None);
        self.strangers.remove(id);
        self.interrupted.remove(&id);
        if let Some(listener) = &mut self.listener {
            listener.handshakes.remove(&id);
            listener.door.remove(id);
            listener.tolerated.remove(&id);
        }
        let link = self.links.remove(&id)?;
        self.unfinished_bytes -= link.unfinished_bytes;
        if let Some(address) = link.unproven_address.filter(|_| !link.held) {
            self.resolver.note_mute(address);
        }
        Some(link)
    }
}

fn token(id: LinkId) -> Token {
    Token(id.0 as usize)
}
