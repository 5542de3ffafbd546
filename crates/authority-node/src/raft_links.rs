//! Raft's links, on the host thread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_authority::Contact;
use postern_net::{Event, Reactor};
use postern_wire::{BootTime, LinkId, Network, PublicKey, Service};
use tokio::sync::{mpsc, oneshot};

/// So many in a row are not the work of a crash, or of news that is on its way.
const REBUFFS_IN_A_ROW: u32 = 3;

/// Each has its own link to a peer, so that nothing small waits behind something large.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Probes keep it open, so votes use it too.
    Probe,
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
    members: BTreeSet<PublicKey>,
    outgoing: BTreeMap<LinkId, Outgoing>,
    incoming: BTreeMap<LinkId, (PublicKey, mpsc::UnboundedSender<Bytes>)>,
    callers: mpsc::UnboundedSender<Caller>,
    /// Peers that have shown their key, and then hung up on a probe or named outdated nodes, and how often in a row.
    rebuffs: BTreeMap<PublicKey, (Contact, u32)>,
}

impl Links {
    pub(crate) fn new(callers: mpsc::UnboundedSender<Caller>) -> Self {
        Self {
            members: BTreeSet::new(),
            outgoing: BTreeMap::new(),
            incoming: BTreeMap::new(),
            callers,
            rebuffs: BTreeMap::new(),
        }
    }

    /// Only these keys may call.
    pub(crate) fn set_members(&mut self, reactor: &mut Reactor, members: BTreeSet<PublicKey>) {
        for (link, _) in self.incoming.extract_if(.., |_, (key, _)| !members.contains(key)) {
            reactor.close(link);
        }
        self.members = members;
    }

    /// `reply` is dropped if the link ends first.
    pub(crate) fn call(
        &mut self,
        reactor: &mut Reactor,
        peer: Contact,
        lane: Lane,
        frame: &[u8],
        reply: oneshot::Sender<Bytes>,
    ) {
        let known =
            self.outgoing.iter().find(|(_, link)| link.lane == lane && link.peer == peer).map(|(id, _)| *id);
        let id = known.unwrap_or_else(|| reactor.dial(Service::Raft, &peer.address, Some(peer.key)));
        let heard = BootTime::now();
        let link = self.outgoing.entry(id).or_insert(Outgoing {
            peer,
            lane,
            waiting: VecDeque::new(),
            heard,
            has_opened: false,
        });
        if link.waiting.is_empty() {
            link.heard = heard;
        }
        link.waiting.push_back(reply);
        reactor.send(id, frame);
    }

    /// Gives the event back unless it is about one of Raft's links.
    pub(crate) fn take(&mut self, reactor: &mut Reactor, event: Event) -> Option<Event> {
        let id = event.link();
        let ours = self.outgoing.contains_key(&id) || self.incoming.contains_key(&id);
        match event {
            Event::Opened { service: Service::Raft, peer, .. } if !ours => self.accept(reactor, id, peer),
            _ if !ours => return Some(event),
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
        None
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

    fn accept(&mut self, reactor: &mut Reactor, link: LinkId, key: PublicKey) {
        if !self.members.contains(&key) {
            return reactor.reset(link);
        }
        reactor.trust(link);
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
        }
    }

    /// A probe is answered at once, so its silence ends the peer's slower links too.
    pub(crate) fn drop_silent(&mut self, reactor: &mut Reactor) {
        let now = BootTime::now();
        let is_silent =
            |link: &&Outgoing| !link.waiting.is_empty() && now - link.heard > link.lane.silence_max();
        let Some(peer) = self.outgoing.values().find(is_silent).map(|link| link.peer.key) else { return };
        let outgoing = self.outgoing.extract_if(.., |_, link| link.peer.key == peer).map(|(id, _)| id);
        outgoing.for_each(|id| reactor.reset(id));
    }
}
