//! The relay's state, and the dispatch of events to its parts.

use std::time::Duration;

use bytes::Bytes;
use postern_gate::Gate;
use postern_store::{Config, Disk, Event, Location, OpenError, Room};
use postern_wire::pb::Reason;
use postern_wire::{
    BootId, BootTime, Entropy, KeyRing, LinkId, Message, Network, Node, PublicKey, Service, WireError,
};

use crate::Identity;
use crate::authority::{Ledger, Uplink};
use crate::custody::{Custody, Expiry, Reader};
use crate::devices::Sessions;
use crate::evidence::Evidence;
use crate::layout::Layout;
use crate::peers::{Accepts, Merges, Peers, Shares};
use crate::report::Counters;

/// How often timeouts, expiries and exposed connections are looked at.
const TICK: Duration = Duration::from_millis(50);

/// A timer that has the kernel kill the process, even a frozen one, and with it every connection.
pub trait DeadMan {
    /// Replaces any earlier deadline.
    fn arm(&mut self, deadline: BootTime);
    fn disarm(&mut self);
}

pub struct Relay {
    pub(crate) identity: Identity,
    pub(crate) boot: BootId,
    pub(crate) entropy: Entropy,
    /// The time of the event that is being handled.
    pub(crate) now: BootTime,
    next_tick: BootTime,
    failure: Option<String>,
    pub(crate) counters: Counters,

    pub(crate) keys: KeyRing,
    pub(crate) gate: Gate,
    pub(crate) dead_man: Box<dyn DeadMan>,
    pub(crate) layout: Layout,
    pub(crate) ledger: Ledger,
    pub(crate) uplink: Uplink,

    pub(crate) custody: Custody,
    expiry: Expiry,
    pub(crate) sessions: Sessions,
    pub(crate) peers: Peers,
    pub(crate) shares: Shares,
    pub(crate) accepts: Accepts,
    pub(crate) merges: Merges,
    pub(crate) evidence: Evidence,
}

/// Returns the bytes that the frame takes on the link.
pub(crate) fn send(net: &mut dyn Network, link: LinkId, message: &impl Message) -> usize {
    let frame = message.encode_to_vec();
    net.send(link, &frame);
    frame.len() + size_of::<u32>()
}

impl Relay {
    pub fn open(
        identity: Identity,
        disk: Box<dyn Disk>,
        store: Config,
        dead_man: Box<dyn DeadMan>,
        mut entropy: Entropy,
        now: BootTime,
    ) -> Result<Self, OpenError> {
        let recovered = Custody::open(disk, store, now)?;
        if recovered.damaged > 0 {
            tracing::warn!(
                places = recovered.damaged,
                "the store is damaged; peers will supply what is lost"
            );
        }
        let mut relay = Self {
            boot: BootId(entropy.bytes()),
            entropy,
            now,
            next_tick: now,
            failure: None,
            counters: Counters { damaged: recovered.damaged, ..Counters::default() },
            keys: KeyRing::new(identity.root),
            identity,
            gate: Gate::default(),
            dead_man,
            layout: Layout::default(),
            ledger: Ledger::default(),
            uplink: Uplink::default(),
            custody: recovered.custody,
            expiry: Expiry::default(),
            sessions: Sessions::default(),
            peers: Peers::default(),
            shares: Shares::default(),
            accepts: Accepts::default(),
            merges: Merges::default(),
            evidence: Evidence::default(),
        };
        if let Some(error) = recovered.unreadable.or_else(|| relay.recall_papers().err()) {
            relay.failure =
                Some(format!("the store was written by a newer release, or for another network: {error}"));
        }
        Ok(relay)
    }

    /// Set once the relay can do nothing more. The process must exit and start again.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    pub fn releasing(&self, now: BootTime) -> Result<(), Reason> {
        self.gate.open(now).map(|_| ())
    }

    /// Whether this relay itself can take new bundles.
    pub fn accepting(&self) -> Result<(), Reason> {
        self.gate.lease().ok_or(Reason::Starting)?;
        match self.custody.store.room() {
            Room::Plenty => Ok(()),
            Room::Busy => Err(Reason::Busy),
            Room::Full => Err(Reason::DiskFull),
        }
    }

    fn store_event(&mut self, net: &mut dyn Network, event: Event) {
        match event {
            Event::Read { token, record } => {
                let Some((reader, at)) = self.custody.reads.finish(token) else { return };
                if record.is_none() {
                    self.write_off(&|other| other == at);
                }
                match reader {
                    Reader::Session(link) => self.sessions.record_arrived(link, token, &record),
                    Reader::Merges(link) => self.merge_record_arrived(net, link, token, &record),
                    Reader::Sender(route) => self.owed_receipt_arrived(net, route, token, &record),
                    Reader::Testimony => {
                        self.evidence.witness.record_arrived(&mut self.custody, token, &record)
                    }
                    Reader::Expiry => self.expiry.arrived(&mut self.custody, token, &record),
                }
            }
            Event::Sweep(records) => self.custody.sweep(&records),
            Event::Damaged(segment) => self.write_off(&|at| at.segment() == segment),
            Event::Failed(why) => self.failure = Some(why),
        }
    }

    fn write_off(&mut self, lost: &dyn Fn(Location) -> bool) {
        let (partitions, bundles) = self.custody.write_off(lost);
        tracing::warn!(bundles, "the store is damaged; peers will supply what is lost");
        self.counters.damaged += bundles.max(1);
        for partition in partitions {
            self.distrust_copy(partition);
        }
    }

    fn tick(&mut self, net: &mut dyn Network) {
        self.next_tick = self.now + TICK;
        self.tick_peers(net);
        self.send_receipt_copies(net);
        self.tick_sessions(net);
        self.tick_feed(net);
        self.merges.wake();
        self.ask_for_receipts_if_full(net);
        self.hand_off(net);
        self.tick_evidence(net);
        self.purge_step();
        self.custody.review_usage();
        self.custody.leave_thin_segments();
        if let Some(time) = self.gate.time(self.now) {
            self.expiry.step(&mut self.custody, self.now, time.early);
        }
    }

    fn dispatch(&mut self, net: &mut dyn Network, link: LinkId, frame: Bytes) -> Result<(), WireError> {
        if self.sessions.owns(link) {
            self.device_frame(net, link, Message::decode(frame)?)
        } else if self.peers.is_inbound(link) {
            self.peer_request(net, link, Message::decode(frame)?)
        } else if let Some(peer) = self.peers.dialled(link) {
            self.peer_reply(net, peer, Message::decode(frame)?)
        } else if self.uplink.is_lease(link) {
            self.lease_reply(net, Message::decode(frame)?)
        } else if self.uplink.is_feed(link) {
            self.feed_reply(net, Message::decode(frame)?)
        } else {
            Ok(())
        }
    }

    /// Ends a link of any kind, and forgets it.
    pub(crate) fn drop_link(&mut self, net: &mut dyn Network, link: LinkId) {
        net.reset(link);
        self.sessions.remove(link);
        self.peer_link_ended(net, link);
        self.uplink_ended(net, link);
    }
}

impl Node for Relay {
    fn opened(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    ) {
        self.now = now;
        match service {
            _ if self.failure.is_some() => net.reset(link),
            Service::Device => self.sessions.open(link, peer, now),
            Service::Peer if self.peers.dialled(link).is_some() => {}
            Service::Peer => self.peer_connected(net, link, peer),
            Service::Lease if self.uplink.is_lease(link) => self.uplink.heard(now),
            Service::Feed if self.uplink.is_feed(link) => {}
            _ => net.reset(link),
        }
    }

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        self.now = now;
        if let Err(error) = self.dispatch(net, link, frame) {
            tracing::debug!(%error, ?link, "dropping a link");
            self.drop_link(net, link);
        }
    }

    fn drained(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.now = now;
        if !self.sessions.drained(link) {
            self.serve_merges(net, link);
        }
    }

    fn closed(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.now = now;
        self.drop_link(net, link);
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        self.now = now;
        self.watch_lease(net);
        while self.failure.is_none()
            && let Some(event) = self.custody.store.poll(now)
        {
            self.store_event(net, event);
        }
        if self.failure.is_some() {
            return now + TICK;
        }
        if now >= self.next_tick {
            self.tick(net);
        }
        self.poll_uplink(net);
        self.count_own_copies();
        self.send_third_copies(net);
        self.send_signals(net);
        self.answer_synced_clearances(net);
        self.run_merges(net);
        self.send_answers(net);
        self.serve_sessions(net);
        self.set_dead_man();
        self.custody.store.commit();
        self.next_tick
    }
}
