//! Raft's links, on a thread of their own, so that no heartbeat waits for a long command.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use postern_authority::Contact;
use postern_net::{Event, OpenLink, Reactor, Waker};
use postern_wire::{BootTime, LinkId, Network, PublicKey, Service};
use tokio::sync::{mpsc, oneshot};

use crate::handle::Tasks;

/// The links are checked for silence this often.
const IDLE_MAX: Duration = Duration::from_millis(250);
/// So many in a row are not the work of a crash, or of news that is on its way.
const REBUFFS_IN_A_ROW: u32 = 3;

/// Each has its own link to a peer, so that nothing small waits behind something large.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Probe,
    /// For votes too, which wait for the disk.
    Heartbeat,
    Log,
    Snapshot,
    /// For the requests that a peer keeps.
    Kept,
}

impl Lane {
    fn silence_max(self) -> Duration {
        Duration::from_secs(match self {
            Self::Probe => 4,
            Self::Kept => 30,
            Self::Heartbeat | Self::Log | Self::Snapshot => 300,
        })
    }
}

/// A link that another authority node has dialled.
pub(crate) struct Caller {
    pub link: LinkId,
    pub key: PublicKey,
    pub frames: mpsc::UnboundedReceiver<Bytes>,
}

struct Outgoing {
    peer: Contact,
    lane: Lane,
    waiting: VecDeque<oneshot::Sender<Bytes>>,
    /// When the last response came, or the wait for one began.
    heard: BootTime,
    has_opened: bool,
}

pub(crate) struct Links {
    pub reactor: Reactor,
    /// Of the host, which looks for countersignatures only when it is awake.
    host: Waker,
    members: BTreeSet<PublicKey>,
    outgoing: BTreeMap<LinkId, Outgoing>,
    incoming: BTreeMap<LinkId, (PublicKey, mpsc::UnboundedSender<Bytes>)>,
    callers: mpsc::UnboundedSender<Caller>,
    /// Peers that have shown their key, and then hung up on a probe or named outdated nodes, and how often in a row.
    rebuffs: BTreeMap<PublicKey, (Contact, u32)>,
}

impl Links {
    pub(crate) fn new(reactor: Reactor, host: Waker, callers: mpsc::UnboundedSender<Caller>) -> Self {
        Self {
            reactor,
            host,
            members: BTreeSet::new(),
            outgoing: BTreeMap::new(),
            incoming: BTreeMap::new(),
            callers,
            rebuffs: BTreeMap::new(),
        }
    }

    /// Runs until every handle is gone.
    pub(crate) fn run(mut self, tasks: &Tasks<Self>) -> io::Result<()> {
        while tasks.run_on(&mut self) {
            self.drop_silent();
            self.reactor.wait(BootTime::now() + IDLE_MAX)?;
            while let Some(event) = self.reactor.next_event() {
                self.take(event);
            }
        }
        Ok(())
    }

    /// Only these keys may call.
    pub(crate) fn set_members(&mut self, members: BTreeSet<PublicKey>) {
        for (link, _) in self.incoming.extract_if(.., |_, (key, _)| !members.contains(key)) {
            self.reactor.close(link);
        }
        self.members = members;
    }

    /// `reply` is dropped if the link ends first.
    pub(crate) fn call(&mut self, peer: Contact, lane: Lane, frame: &[u8], reply: oneshot::Sender<Bytes>) {
        let (id, link) = self.reach(peer, lane);
        if link.waiting.is_empty() {
            link.heard = BootTime::now();
        }
        link.waiting.push_back(reply);
        self.reactor.send(id, frame);
    }

    fn reach(&mut self, peer: Contact, lane: Lane) -> (LinkId, &mut Outgoing) {
        let known =
            self.outgoing.iter().find(|(_, link)| link.lane == lane && link.peer == peer).map(|(id, _)| *id);
        let id = known.unwrap_or_else(|| self.reactor.dial(Service::Raft, &peer.address, Some(peer.key)));
        let new =
            Outgoing { peer, lane, waiting: VecDeque::new(), heard: BootTime::now(), has_opened: false };
        (id, self.outgoing.entry(id).or_insert(new))
    }

    fn take(&mut self, event: Event) {
        let id = event.link();
        match event {
            Event::Frame { frame, .. } => self.deliver(id, frame),
            Event::Closed { .. } => {
                let link = self.outgoing.remove(&id);
                if let Some(Outgoing { peer, lane: Lane::Probe, has_opened: true, .. }) = link {
                    self.note_rebuff(peer);
                }
                self.incoming.remove(&id);
            }
            Event::Opened { .. } => {
                self.outgoing.get_mut(&id).into_iter().for_each(|it| it.has_opened = true)
            }
            Event::Connected { .. } | Event::Drained { .. } => {}
        }
    }

    /// To a probe. A peer `is_astray` if it names outdated nodes: it answers one that has moved, but cannot dial it.
    pub(crate) fn note_answer(&mut self, peer: Contact, is_astray: bool) {
        if is_astray { self.note_rebuff(peer) } else { _ = self.rebuffs.remove(&peer.key) }
    }

    fn note_rebuff(&mut self, peer: Contact) {
        self.rebuffs.entry(peer.key).or_insert((peer, 0)).1 += 1;
    }

    /// A peer that runs, and does not know who or where the nodes are.
    pub(crate) fn take_estranged(&mut self) -> Option<Contact> {
        let mut estranged = self.rebuffs.extract_if(.., |_, (_, count)| *count >= REBUFFS_IN_A_ROW);
        estranged.next().map(|(_, (peer, _))| peer)
    }

    /// The node has one port, so the host has accepted the link.
    pub(crate) fn accept(&mut self, opened: OpenLink, key: PublicKey) {
        if !self.members.contains(&key) {
            return;
        }
        let Ok(link) = self.reactor.take_over(opened) else { return };
        self.reactor.trust(link);
        let (sender, frames) = mpsc::unbounded_channel();
        self.incoming.insert(link, (key, sender));
        let _ = self.callers.send(Caller { link, key, frames });
    }

    /// Whoever has stopped listening needs no frame.
    fn deliver(&mut self, id: LinkId, frame: Bytes) {
        if let Some((_, frames)) = self.incoming.get(&id) {
            let _ = frames.send(frame);
        } else if let Some(link) = self.outgoing.get_mut(&id)
            && let Some(reply) = link.waiting.pop_front()
        {
            link.heard = BootTime::now();
            let _ = reply.send(frame);
            match (link.lane, link.peer.clone()) {
                (Lane::Log, _) => self.host.wake(),
                // An election then waits for no handshake, which the peer's host may be too busy for.
                (Lane::Probe, peer) => [Lane::Heartbeat, Lane::Log, Lane::Kept]
                    .into_iter()
                    .for_each(|lane| _ = self.reach(peer.clone(), lane)),
                _ => {}
            }
        }
    }

    /// A probe is answered at once, so its silence ends the peer's slower links too.
    fn drop_silent(&mut self) {
        let now = BootTime::now();
        let is_silent =
            |link: &&Outgoing| !link.waiting.is_empty() && now - link.heard > link.lane.silence_max();
        let Some(peer) = self.outgoing.values().find(is_silent).map(|link| link.peer.key) else { return };
        let outgoing = self.outgoing.extract_if(.., |_, link| link.peer.key == peer).map(|(id, _)| id);
        outgoing.for_each(|id| self.reactor.reset(id));
    }
}
