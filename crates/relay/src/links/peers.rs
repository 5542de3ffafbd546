//! The links between relays: who is on them, and whether they are alive.

mod waits;

use std::time::Duration;

use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, DeviceId, Hash, IdMap, IdSet, LinkId, Partition, PublicKey, RelayId, Release};

use self::waits::Timing;
pub(crate) use self::waits::Waits;
use super::Bulk;
use crate::coverage::Boot;
use crate::custody::{Custody, SignedKind};
use crate::effect::{Effect, Effects};
use crate::fence::Sockets;
use crate::route::ServerLink;
use crate::view::View;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A link that only forwards is idle once it has carried no request for this long. Ten pings cost what a handshake does.
const IDLE_AFTER: Duration = Duration::from_secs(20);
/// An idle link stays only for receipts, which a sender may still await on it.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(10);
/// A link that carries requests is pinged after this much silence.
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(100);
/// On top of three round trips: silence that makes others look for another way.
const SUSPECT_AFTER: Duration = Duration::from_millis(300);
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(1);
/// A suspect that has said nothing for this long is out of touch too, however late it was pinged.
const SILENT_AFTER: Duration = Duration::from_millis(1_500);
const DEAD_AFTER: Duration = Duration::from_secs(5);
/// How long new mail waits for a silent custodian, on the chance that one of the other two has an old disk.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(150);
/// Mail goes first to a custodian in the relay's own zone, often on a new link, and must not wait long for a dead one.
const ROUND_TRIP_GUESS_IN_ZONE: Duration = Duration::from_millis(10);
/// A round trip that exceeds the one before by this much is measured again at once.
const SURPRISE: Duration = Duration::from_millis(50);
const CONNECT_REPEATED_AFTER: Duration = Duration::from_secs(1);
const REDIAL_DELAY_MIN: Duration = Duration::from_millis(50);
const REDIAL_DELAY_MAX: Duration = Duration::from_secs(1);
/// Beyond this, copies are skipped and left to a later merge.
const BACKLOG_BYTES_MAX: usize = 24 << 20;
/// From here, senders are slowed.
const BACKLOG_FILLING_BYTES: usize = 8 << 20;
const LOOK_UP_INTERVAL: Duration = Duration::from_secs(5);
/// No distance explains such a round trip.
const CLOGGED_FROM: Duration = Duration::from_secs(1);

/// A relay that this one dials.
#[derive(Default)]
struct Peer {
    link: Option<Outbound>,
    /// It shares a partition with this relay, so its link is kept up.
    is_co_custodian: bool,
    /// It has no partition, and if it loses the authority it can ask the way only of a peer that dials it.
    is_ward: bool,
    /// When it was last sent a request, or its link was asked for.
    wanted_at: BootTime,
    /// Attempts since it last answered.
    failures: u32,
    /// When it last answered or, if it never has, when it was first dialled.
    silent_since: Option<BootTime>,
    dial_at: BootTime,
    /// By its last pong.
    boot: Option<Boot>,
}

impl Peer {
    fn silence(&self, now: BootTime) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// One that is down or refuses is watched until it is well, so that no sender has to find that out.
    fn is_idle(&self, now: BootTime) -> bool {
        let is_at_rest =
            |link: &Outbound| link.is_ready && !(link.is_in_use || link.awaits_pong || link.is_refusing);
        !(self.is_co_custodian || self.is_ward)
            && now - self.wanted_at >= IDLE_AFTER
            && self.link.as_ref().is_some_and(is_at_rest)
    }
}

pub(crate) struct Outbound {
    socket: ServerLink,
    /// It has answered a ping.
    is_ready: bool,
    heard_at: BootTime,
    pinged_at: BootTime,
    awaits_pong: bool,
    is_in_use: bool,
    round_trip: Duration,
    /// What its last two pings took, the newer first.
    pings: [Duration; 2],
    timing: Timing,
    placement_epoch: u64,
    is_refusing: bool,
    has_slack: bool,
    is_full: bool,
    is_blank: bool,
    /// Since when its pongs have shown a fresh lease.
    serves_since: Option<BootTime>,
    usage: Option<pb::Usage>,
    has_skipped: bool,
    is_in_zone: bool,
    pub(crate) narrows_merges: bool,
    pub(crate) bulk: Bulk,
}

impl Outbound {
    /// How long it has failed to answer, beyond what its distance explains.
    fn overdue(&self, now: BootTime) -> Duration {
        let silence = if self.awaits_pong { now - self.pinged_at.max(self.heard_at) } else { Duration::ZERO };
        silence.saturating_sub(3 * self.round_trip)
    }

    pub(crate) fn ask(&mut self, net: &mut Sockets, request: Request) {
        self.is_in_use = true;
        self.timing.requests_since_ping = self.timing.requests_since_ping.saturating_add(1);
        net.send(self.socket, &pb::PeerRequest { kind: Some(request) });
    }

    /// Sends the bulk that there is room for, and returns the acceptances of its envelopes.
    pub(crate) fn send_bulk(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        custody: &mut Custody,
        peer: RelayId,
    ) -> Vec<Option<u64>> {
        let mut acceptances = Vec::new();
        for frame in self.bulk.take_due(now, custody, peer) {
            self.ask(net, frame.request);
            acceptances.extend(frame.acceptances);
        }
        acceptances
    }

    pub(crate) fn is_in_zone(&self) -> bool {
        self.is_in_zone
    }

    fn has_room(&self, net: &Sockets, for_bulk: bool) -> bool {
        !(self.is_congested(net) || for_bulk && self.bulk.is_full())
    }

    pub(crate) fn is_congested(&self, net: &Sockets) -> bool {
        net.backlog(self.socket.id()) > BACKLOG_BYTES_MAX
    }

    /// The newest placement that the peer is known to have.
    pub(crate) fn placement_epoch(&self) -> u64 {
        self.placement_epoch
    }

    pub(crate) fn send_placement(&mut self, net: &mut Sockets, signed: pb::Signed, epoch: u64) {
        self.ask(net, Request::Placement(signed));
        self.placement_epoch = epoch;
    }

    fn ping(&mut self, net: &mut Sockets, now: BootTime, shown: Option<&pb::Shown>) {
        if let Some(shown) = shown {
            self.ask(net, Request::Shown(shown.clone()));
        }
        self.ask(net, Request::Ping(pb::Ping::default()));
        (self.pinged_at, self.awaits_pong, self.is_in_use) = (now, true, false);
        self.timing.requests_since_ping = 0;
    }
}

/// A peer, and the link that it has dialled.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) link: ServerLink,
    pub(crate) relay: RelayId,
}

struct Inbound {
    caller: Caller,
    /// The retirement that it has been told of.
    oldest_signer: u32,
}

#[derive(Default)]
pub(crate) struct Peers {
    all: IdMap<RelayId, Peer>,
    dialled: IdMap<LinkId, RelayId>,
    inbound: IdMap<LinkId, Inbound>,
    last_ready_at: BootTime,
    look_up_at: BootTime,
    is_choosing: bool,
    /// What goes ahead of each ping.
    shown: Option<pb::Shown>,
}

pub(crate) fn reply(net: &mut Sockets, link: ServerLink, reply: Reply) {
    net.send(link, &pb::PeerReply { kind: Some(reply) });
}

impl Peers {
    pub(crate) fn caller(&self, link: LinkId) -> Option<Caller> {
        self.inbound.get(&link).map(|inbound| inbound.caller)
    }

    pub(crate) fn dialled(&self, link: LinkId) -> Option<RelayId> {
        self.dialled.get(&link).copied()
    }

    pub(crate) fn link(&mut self, relay: RelayId) -> Option<&mut Outbound> {
        self.all.get_mut(&relay)?.link.as_mut()
    }

    pub(crate) fn ready(&mut self, relay: RelayId) -> Option<&mut Outbound> {
        self.link(relay).filter(|link| link.is_ready)
    }

    /// When a link to a peer last became ready.
    pub(crate) fn last_ready_at(&self) -> BootTime {
        self.last_ready_at
    }

    pub(crate) fn is_ready(&self, relay: RelayId) -> bool {
        self.outbound(relay).is_some_and(|link| link.is_ready)
    }

    pub(crate) fn has_room(&self, net: &Sockets, relay: RelayId, for_bulk: bool) -> bool {
        self.outbound(relay).is_some_and(|link| link.has_room(net, for_bulk))
    }

    pub(crate) fn is_filling(&self, net: &Sockets, relay: RelayId) -> bool {
        self.outbound(relay).is_some_and(|link| {
            link.bulk.is_filling() || net.backlog(link.socket.id()) > BACKLOG_FILLING_BYTES
        })
    }

    pub(crate) fn has_backlog_of(&self, relay: RelayId, sender: DeviceId) -> bool {
        self.outbound(relay).is_some_and(|link| link.bulk.has_backlog_of(sender))
    }

    /// `answering` gives the rate of repair on a link that a peer has dialled, if that link is full.
    pub(crate) fn thin_links(
        &self,
        now: BootTime,
        answering: impl Fn(ServerLink) -> Option<u64>,
    ) -> Vec<pb::ThinLink> {
        let thin_link = |peer: &RelayId| {
            let callers = self.inbound.values().map(|it| it.caller).filter(|caller| caller.relay == *peer);
            let copying = self.outbound(*peer).and_then(|link| link.bulk.window.rate_if_full(now));
            let bytes_per_second = callers.filter_map(|caller| answering(caller.link)).chain(copying).sum();
            let lag = self.lag(*peer).unwrap_or_default();
            (bytes_per_second > 0 || lag >= CLOGGED_FROM).then(|| pb::ThinLink {
                peer: peer.to_bytes(),
                bytes_per_second,
                round_trip_ms: lag.as_millis() as u64,
            })
        };
        self.all.keys().filter_map(thin_link).collect()
    }

    fn outbound(&self, relay: RelayId) -> Option<&Outbound> {
        self.all.get(&relay)?.link.as_ref()
    }

    /// If there is none, the peer is later told to merge.
    pub(crate) fn link_for_copies(&mut self, net: &Sockets, peer: RelayId) -> Option<&mut Outbound> {
        self.link_with_room(net, peer, false)
    }

    /// Like [`Self::link_for_copies`], for a copy that may be bulk.
    pub(crate) fn link_with_room(
        &mut self,
        net: &Sockets,
        peer: RelayId,
        of_bulk: bool,
    ) -> Option<&mut Outbound> {
        let link = self.ready(peer)?;
        let has_room = link.has_room(net, of_bulk);
        link.has_skipped |= !has_room;
        has_room.then_some(link)
    }

    /// Sends a request that may be lost.
    pub(crate) fn tell(&mut self, net: &mut Sockets, relay: RelayId, request: Request) {
        if let Some(link) = self.ready(relay).filter(|link| !link.is_congested(net)) {
            link.ask(net, request);
        }
    }

    /// Whether its link is up, and it is not later with an answer than `patience` allows.
    pub(crate) fn answers_within(&self, relay: RelayId, now: BootTime, patience: Duration) -> bool {
        let link = self.outbound(relay);
        link.is_some_and(|link| link.is_ready && link.overdue(now) < patience)
    }

    pub(crate) fn do_co_custodians_answer(&self, now: BootTime, patience: Duration) -> bool {
        self.all
            .iter()
            .all(|(relay, peer)| !peer.is_co_custodian || self.answers_within(*relay, now, patience))
    }

    /// A revoked relay is never dialled, so its silence is never measured.
    pub(crate) fn is_given_up(&self, view: View, relay: RelayId) -> bool {
        view.gate.revocations.is_relay_revoked(relay)
            || self.all.get(&relay).is_some_and(|peer| peer.silence(view.now) >= GIVEN_UP_AFTER)
    }

    pub(crate) fn is_healthy(&self, relay: RelayId, now: BootTime) -> bool {
        self.answers_within(relay, now, SUSPECT_AFTER)
    }

    pub(crate) fn has_unhealthy_co_custodian(&self, view: View, partition: Partition) -> bool {
        view.co_custodians(partition).any(|co_custodian| !self.is_healthy(co_custodian, view.now))
    }

    /// Whether it has answered, and is not known to have lost its disk.
    pub(crate) fn has_its_disk(&self, relay: RelayId) -> bool {
        self.outbound(relay).is_some_and(|link| link.is_ready && !link.is_blank)
    }

    /// A boot of that peer which has begun.
    pub(crate) fn boot(&self, relay: RelayId) -> Option<Boot> {
        self.all.get(&relay)?.boot
    }

    pub(crate) fn serves_since(&self, relay: RelayId) -> Option<BootTime> {
        self.outbound(relay)?.serves_since
    }

    /// Whether it answers, and has no fresh lease.
    pub(crate) fn is_stale(&self, relay: RelayId) -> bool {
        self.outbound(relay).is_some_and(|link| link.is_ready && link.serves_since.is_none())
    }

    /// Who held how much of the peer's disk at its last pong.
    pub(crate) fn usage(&self, relay: RelayId) -> Option<&pb::Usage> {
        self.outbound(relay)?.usage.as_ref()
    }

    /// A pong waits behind copies, so a peer that is late with one may have less slack than it last said.
    pub(crate) fn has_slack(&self, relay: RelayId, now: BootTime) -> bool {
        let is_late =
            |link: &Outbound| link.awaits_pong && now - link.pinged_at >= link.round_trip + SURPRISE;
        self.outbound(relay).is_some_and(|link| link.has_slack && !is_late(link))
    }

    pub(crate) fn is_full(&self, relay: RelayId) -> bool {
        self.outbound(relay).is_some_and(|link| link.is_full)
    }

    /// The round trip to a peer that takes copies.
    pub(crate) fn distance(&self, relay: RelayId) -> Option<Duration> {
        self.outbound(relay).filter(|link| !link.is_refusing).map(|link| link.round_trip)
    }

    /// To the nearest co-custodian. No bundle is accepted in less.
    pub(crate) fn shortest_round_trip(&self) -> Duration {
        let links =
            self.all.values().filter(|peer| peer.is_co_custodian).filter_map(|peer| peer.link.as_ref());
        links.filter(|link| link.is_ready).map(|link| link.round_trip).min().unwrap_or_default()
    }

    /// How long it takes to answer at present, if it has a link. One late answer does not count.
    pub(crate) fn lag(&self, relay: RelayId) -> Option<Duration> {
        self.outbound(relay).filter(|link| link.is_ready).map(|link| link.pings[0].min(link.pings[1]))
    }

    /// Whether it is healthy, or has given no cause to doubt that it is.
    pub(crate) fn is_worth_trying(&self, relay: RelayId, now: BootTime) -> bool {
        self.all.get(&relay).is_none_or(|peer| {
            peer.failures == 0
                && peer
                    .link
                    .as_ref()
                    .is_none_or(|link| !link.is_refusing && link.overdue(now) < SUSPECT_AFTER)
        })
    }

    /// The authority moves custody on this word, so a link that is merely new, as after a restart, is no cause.
    pub(crate) fn unreachable_co_custodians(&self, now: BootTime) -> impl Iterator<Item = RelayId> {
        self.all
            .iter()
            .filter(move |(_, peer)| peer.is_co_custodian && peer.silence(now) >= DEAD_AFTER)
            .map(|(relay, _)| *relay)
    }

    /// The authority leaves a custodian's copies uncounted on this word. That moves nothing, so it is given sooner.
    pub(crate) fn co_custodians_in_touch(&self, now: BootTime) -> impl Iterator<Item = RelayId> {
        let co_custodians = self.all.iter().filter(|(_, peer)| peer.is_co_custodian).map(|(relay, _)| *relay);
        co_custodians.filter(move |relay| {
            let is_silent = self.outbound(*relay).is_some_and(|link| now - link.heard_at >= SILENT_AFTER);
            self.answers_within(*relay, now, if is_silent { SUSPECT_AFTER } else { OUT_OF_TOUCH_AFTER })
        })
    }

    pub(crate) fn set_co_custodians(&mut self, co_custodians: &IdSet<RelayId>) {
        self.all.iter_mut().for_each(|(relay, peer)| peer.is_co_custodian = co_custodians.contains(relay));
        co_custodians.iter().for_each(|relay| self.all.entry(*relay).or_default().is_co_custodian = true);
    }

    pub(crate) fn set_wards(&mut self, wards: &IdSet<RelayId>) {
        self.all.iter_mut().for_each(|(relay, peer)| peer.is_ward = wards.contains(relay));
        wards.iter().for_each(|relay| self.all.entry(*relay).or_default().is_ward = true);
    }

    pub(super) fn show(&mut self, shown: Option<pb::Shown>) {
        self.shown = shown;
    }

    pub(crate) fn keep_dialling(&mut self, relay: RelayId, now: BootTime) {
        self.all.entry(relay).or_default().wanted_at = now;
    }

    /// Ends the idle links on which nobody awaits anything. Their peers are dialled again when they are next needed.
    pub(crate) fn end_idle(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        is_awaited: impl Fn(&RelayId) -> bool,
    ) {
        let idle = self.all.extract_if(|relay, peer| peer.is_idle(now) && !is_awaited(relay));
        for link in idle.filter_map(|(_, peer)| peer.link) {
            self.dialled.remove(&link.socket.id());
            net.reset(link.socket.id());
        }
    }

    /// Dials the relay, unless it has a link or has failed just now. A boot without a checkpoint talks to no peer.
    pub(crate) fn reach(&mut self, net: &mut Sockets, view: View, relay: RelayId) -> Option<&mut Outbound> {
        let may_dial = view.gate.lease().is_some() && view.is_member(relay);
        let peer = self.all.entry(relay).or_default();
        if peer.link.is_none() && may_dial && view.now >= peer.dial_at {
            let member = &view.layout.members[&relay];
            let nonce = Hash::of(&[&view.boot.0, &relay.0, &view.now.0.as_nanos().to_be_bytes()]).0;
            let nonce = std::array::from_fn(|index| nonce[index]);
            let knock = view.pass_key.map(|key| key.knock(view.own, member.key, nonce));
            let socket = net.dial_peer(&member.address, member.key, knock);
            self.dialled.insert(socket.id(), relay);
            peer.silent_since.get_or_insert(view.now);
            peer.wanted_at = view.now;
            let is_in_zone = view.layout.members.get(&view.own).is_some_and(|own| own.zone == member.zone);
            let link = peer.link.insert(Outbound {
                socket,
                is_ready: false,
                heard_at: view.now,
                pinged_at: view.now,
                awaits_pong: false,
                is_in_use: false,
                round_trip: if is_in_zone { ROUND_TRIP_GUESS_IN_ZONE } else { ROUND_TRIP_GUESS },
                pings: [ROUND_TRIP_GUESS; 2],
                timing: Timing::default(),
                placement_epoch: 0,
                is_refusing: false,
                has_slack: false,
                is_full: false,
                is_blank: false,
                serves_since: None,
                usage: None,
                has_skipped: true,
                narrows_merges: false,
                is_in_zone,
                bulk: Bulk::default(),
            });
            link.ping(net, view.now, self.shown.as_ref());
        }
        peer.link.as_mut()
    }

    pub(crate) fn connected(
        &mut self,
        net: &mut Sockets,
        view: View,
        link: ServerLink,
        key: PublicKey,
        effects: &mut Effects,
    ) {
        let Some(relay) = view.member_with(key).filter(|_| view.gate.lease().is_some()) else {
            return net.reset(link.id());
        };
        // Whatever is in flight from an earlier boot of that relay goes with its link.
        if let Some((&earlier, _)) = self.inbound.iter().find(|(_, inbound)| inbound.caller.relay == relay) {
            self.reset(net, view.now, earlier, effects);
        }
        net.trust(link.id());
        net.excuse(link.id(), 1);
        self.inbound.insert(link.id(), Inbound { caller: Caller { link, relay }, oldest_signer: 1 });
        // It is back, and TCP would repeat an earlier connect to it only after seconds.
        let is_outdated = |own: &Outbound| {
            !own.is_ready
                && view.now - own.pinged_at >= CONNECT_REPEATED_AFTER
                && net.heard_at(own.socket.id()).is_none()
        };
        if self.outbound(relay).is_some_and(is_outdated) {
            self.hang_up(net, view.now, relay, effects);
        }
        if let Some(peer) = self.all.get_mut(&relay) {
            peer.dial_at = view.now;
            self.reach(net, view, relay);
        }
    }

    /// Ends the links of relays that have been removed or revoked.
    pub(crate) fn drop_strangers(&mut self, net: &mut Sockets, view: View, effects: &mut Effects) {
        let inbound = self.inbound.iter().map(|(link, inbound)| (link, &inbound.caller.relay));
        let strange = inbound.chain(&self.dialled).filter(|(_, relay)| !view.is_member(**relay));
        for link in strange.map(|(link, _)| *link).collect::<Vec<_>>() {
            self.reset(net, view.now, link, effects);
        }
        self.all.retain(|relay, _| view.layout.members.contains_key(relay));
    }

    /// Ends the links that peers have dialled.
    pub(crate) fn reset_callers(&mut self, net: &mut Sockets, now: BootTime, effects: &mut Effects) {
        for link in Vec::from_iter(self.inbound.keys().copied()) {
            self.reset(net, now, link, effects);
        }
    }

    /// Ends this relay's link to the peer, and with it all that the peer has been asked.
    pub(crate) fn hang_up(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        relay: RelayId,
        effects: &mut Effects,
    ) {
        if let Some(link) = self.outbound(relay).map(|link| link.socket.id()) {
            self.reset(net, now, link, effects);
        }
    }

    /// Ends the link, if it is a peer's.
    pub(crate) fn reset(&mut self, net: &mut Sockets, now: BootTime, id: LinkId, effects: &mut Effects) {
        if let Some(inbound) = self.inbound.remove(&id) {
            net.reset(id);
            effects.push_back(Effect::CallerLeft(inbound.caller.link));
        }
        let Some(relay) = self.dialled.remove(&id) else { return };
        net.reset(id);
        let Some(peer) = self.all.get_mut(&relay) else { return };
        let Some(link) = peer.link.take() else { return };
        peer.dial_at = now + (REDIAL_DELAY_MIN * (1 << peer.failures.min(8))).min(REDIAL_DELAY_MAX);
        peer.failures += 1;
        if link.is_ready {
            tracing::info!(?relay, "lost a peer");
        }
        effects.push_back(Effect::PeerLost { peer: relay, was_ready: link.is_ready });
    }

    /// Any failure may send this relay to a node that it has never dialled.
    fn prepare_to_dial_all(&mut self, net: &mut Sockets, view: View) {
        if view.now >= self.look_up_at && view.layout.epoch > 0 {
            self.look_up_at = view.now + LOOK_UP_INTERVAL;
            view.layout.members.values().for_each(|member| net.prepare_to_dial(&member.address));
            view.layout.authorities.iter().for_each(|node| net.prepare_to_dial(&node.address));
        }
    }

    pub(crate) fn tick(&mut self, net: &mut Sockets, view: View, effects: &mut Effects) {
        self.prepare_to_dial_all(net, view);
        let (now, mut to_dial, mut dead) = (view.now, Vec::new(), Vec::new());
        for (relay, peer) in &mut self.all {
            let interval = if peer.is_idle(now) { IDLE_PING_INTERVAL } else { PING_INTERVAL };
            let Some(link) = &mut peer.link else {
                to_dial.push(*relay);
                continue;
            };
            if link.overdue(now) >= DEAD_AFTER {
                dead.push(link.socket.id());
            } else if link.overdue(now) >= SUSPECT_AFTER {
                effects.push_back(Effect::PeerOverdue(*relay));
            } else if link.has_skipped && link.is_ready && net.backlog(link.socket.id()) == 0 {
                link.has_skipped = false;
                link.ask(net, Request::Skipped(pb::Resubmit {}));
            }
            if link.is_in_use {
                peer.wanted_at = now;
            }
            let is_quiet = link.is_in_use && now - link.heard_at >= BUSY_PING_INTERVAL;
            let is_in_doubt = link.pings[0] >= link.pings[1] + SURPRISE
                || link.is_worth_timing(now, self.is_choosing && peer.is_co_custodian);
            if !link.awaits_pong && (is_quiet || is_in_doubt || now - link.pinged_at >= interval) {
                link.ping(net, now, self.shown.as_ref());
            }
        }
        to_dial.into_iter().for_each(|relay| _ = self.reach(net, view, relay));
        dead.into_iter().for_each(|link| self.reset(net, now, link, effects));
    }

    /// Completes the `pong` that says how busy this relay is.
    pub(crate) fn take_ping(
        &mut self,
        net: &mut Sockets,
        view: View,
        custody: &Custody,
        link: ServerLink,
        pong: pb::Pong,
    ) {
        let oldest_signer = view.keys.oldest_signer();
        let is_behind = |inbound: &mut Inbound| {
            std::mem::replace(&mut inbound.oldest_signer, oldest_signer) < oldest_signer
        };
        // The peer may be cut off from the authority, and talking to whoever has a retired key.
        if self.inbound.get_mut(&link.id()).is_some_and(is_behind) {
            let bulletin = custody.signed_records().newest(SignedKind::Bulletin);
            reply(
                net,
                link,
                Reply::Retirement(pb::Retirement { signers: view.keys.signers_after(0), bulletin }),
            );
        }
        let pong = pb::Pong {
            placement_epoch: view.layout.epoch,
            refusing: view.accepting(custody).err().unwrap_or(Reason::Unspecified).into(),
            usage: Some(custody.mail().usage_by_sender()),
            keeps_give_ups: true,
            narrows_merges: true,
            answers_marks: true,
            is_blank: view.is_blank,
            is_stale: view.gate.open(view.now).is_err(),
            boot: Some(Boot::from(view.boot).0),
            ..pong
        };
        reply(net, link, Reply::Pong(pong));
    }

    /// Tells a peer that has lost the authority who its nodes are.
    pub(crate) fn guide(
        &mut self,
        net: &mut Sockets,
        view: View,
        custody: &Custody,
        relay: RelayId,
        epoch: u64,
    ) {
        if let Some(link) = self.link(relay).filter(|_| view.layout.epoch > epoch) {
            let placement = custody.signed_records().newest(SignedKind::Placement);
            link.ask(net, Request::Guidance(pb::Guidance { signers: view.keys.signers_after(0), placement }));
        }
    }

    /// For every frame on a link that this relay has dialled.
    pub(crate) fn heard(&mut self, now: BootTime, relay: RelayId) {
        let Some(Peer { link: Some(link), failures, silent_since, .. }) = self.all.get_mut(&relay) else {
            return;
        };
        (*failures, *silent_since, link.heard_at) = (0, Some(now), now);
    }

    pub(crate) fn take_pong(&mut self, now: BootTime, relay: RelayId, pong: pb::Pong, effects: &mut Effects) {
        if !pong.answers_marks {
            return tracing::error!(?relay, "upgrade this peer: it runs a release before {}", Release::FLOOR);
        }
        let Some(Peer { link: Some(link), boot, .. }) = self.all.get_mut(&relay) else { return };
        if std::mem::replace(boot, pong.boot.map(Boot)).is_some_and(|earlier| Some(earlier) != *boot) {
            effects.push_back(Effect::PeerRestarted(relay));
        }
        effects
            .extend((!pong.is_stale && link.serves_since.is_none()).then_some(Effect::PeerRecovered(relay)));
        link.serves_since = link.serves_since.or(Some(now)).filter(|_| !pong.is_stale);
        link.pings = [now - link.pinged_at, link.pings[0]];
        // Queueing and freezes only ever add, so a long sample says little about the distance.
        let known = if link.is_ready { link.round_trip } else { ROUND_TRIP_GUESS };
        link.round_trip = (now - link.pinged_at).min(known + known / 4 + Duration::from_millis(1));
        link.is_refusing = pong.refusing() != Reason::Unspecified;
        link.timing.take_pong(now, link.pings[0], &pong);
        link.bulk.window.note_ping(now, link.pings[0]);
        link.is_blank = pong.is_blank;
        link.narrows_merges = pong.narrows_merges;
        link.is_full = pong.refusing() == Reason::DiskFull;
        link.placement_epoch = link.placement_epoch.max(pong.placement_epoch);
        (link.usage, link.has_slack, link.awaits_pong) = (pong.usage, pong.has_slack, false);
        if !std::mem::replace(&mut link.is_ready, true) {
            self.last_ready_at = now;
            effects.push_back(Effect::PeerReady(relay));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_co_custodian_is_unreachable_only_once_it_has_been_tried_for_a_while() {
        let (mut peers, co_custodian, boot) = (Peers::default(), RelayId([1; 16]), BootTime::default());
        peers.set_co_custodians(&[co_custodian].into_iter().collect());
        assert_eq!(peers.unreachable_co_custodians(boot + 2 * DEAD_AFTER).count(), 0);
        peers.all.entry(co_custodian).or_default().silent_since = Some(boot);
        assert_eq!(peers.unreachable_co_custodians(boot + DEAD_AFTER / 2).count(), 0);
        assert_eq!(peers.unreachable_co_custodians(boot + DEAD_AFTER).collect::<Vec<_>>(), [co_custodian]);
    }
}
