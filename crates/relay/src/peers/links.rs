//! The links between relays: who is on them, and whether they are alive.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, IdMap, IdSet, LinkId, Network, PublicKey, RelayId, Service, WireError};

use super::copies::Signals;
use super::merge_serve::Serving;
use crate::Relay;
use crate::relay::send;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A link that carries requests is pinged after this much silence.
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(100);
/// On top of three round trips: silence that makes others look for another way.
const SUSPECT_AFTER: Duration = Duration::from_millis(300);
const DEAD_AFTER: Duration = Duration::from_secs(5);
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(150);
const REDIAL_DELAY_MIN: Duration = Duration::from_millis(50);
const REDIAL_DELAY_MAX: Duration = Duration::from_secs(1);
/// Beyond this, copies are skipped and left to a later merge.
const BACKLOG_BYTES_MAX: usize = 24 << 20;

/// A relay that this one dials.
#[derive(Default)]
pub(super) struct Peer {
    pub(super) link: Option<Outbound>,
    /// It shares a partition with this relay, so its link is kept up.
    is_fellow: bool,
    /// Attempts since it last answered.
    failures: u32,
    /// When it last answered or, if it never has, when it was first dialled.
    silent_since: Option<BootTime>,
    dial_at: BootTime,
}

pub(super) struct Outbound {
    pub(super) id: LinkId,
    /// It has answered a ping.
    is_ready: bool,
    heard_at: BootTime,
    pinged_at: BootTime,
    awaits_pong: bool,
    is_in_use: bool,
    pub(super) round_trip: Duration,
    pub(super) placement_epoch: u64,
    pub(super) is_refusing: bool,
    usage: Option<pb::Usage>,
    pub(super) has_skipped: bool,
    /// For each copied envelope that has no signal yet, the acceptance that it counts towards.
    pub(super) unsignalled: VecDeque<Option<u64>>,
    pub(super) signalled: u64,
    /// The sessions whose frames it has carried.
    pub(super) forwarded: IdSet<LinkId>,
}

impl Outbound {
    /// How long it has failed to answer, beyond what its distance explains.
    fn overdue(&self, now: BootTime) -> Duration {
        let silence = if self.awaits_pong { now - self.pinged_at.max(self.heard_at) } else { Duration::ZERO };
        silence.saturating_sub(3 * self.round_trip)
    }

    pub(super) fn ask(&mut self, net: &mut dyn Network, request: Request) {
        self.is_in_use = true;
        send(net, self.id, &pb::PeerRequest { kind: Some(request) });
    }

    pub(super) fn is_congested(&self, net: &dyn Network) -> bool {
        net.backlog(self.id) > BACKLOG_BYTES_MAX
    }

    fn ping(&mut self, net: &mut dyn Network, now: BootTime) {
        self.ask(net, Request::Ping(pb::Ping::default()));
        (self.pinged_at, self.awaits_pong, self.is_in_use) = (now, true, false);
    }
}

/// A link that a peer has dialled.
pub(super) struct Inbound {
    pub(super) relay: RelayId,
    pub(super) signals: Signals,
    pub(super) serving: Serving,
    /// The retirement that it has been told of.
    oldest_signer: u32,
}

#[derive(Default)]
pub(crate) struct Peers {
    pub(super) all: IdMap<RelayId, Peer>,
    dialled: IdMap<LinkId, RelayId>,
    pub(super) inbound: IdMap<LinkId, Inbound>,
}

pub(super) fn reply(net: &mut dyn Network, link: LinkId, reply: Reply) {
    send(net, link, &pb::PeerReply { kind: Some(reply) });
}

impl Peers {
    pub(crate) fn is_inbound(&self, link: LinkId) -> bool {
        self.inbound.contains_key(&link)
    }

    pub(crate) fn dialled(&self, link: LinkId) -> Option<RelayId> {
        self.dialled.get(&link).copied()
    }

    pub(super) fn link(&mut self, relay: RelayId) -> Option<&mut Outbound> {
        self.all.get_mut(&relay)?.link.as_mut()
    }

    pub(super) fn ready(&mut self, relay: RelayId) -> Option<&mut Outbound> {
        self.link(relay).filter(|link| link.is_ready)
    }

    /// Sends a request that may be lost.
    pub(crate) fn tell(&mut self, net: &mut dyn Network, relay: RelayId, request: Request) {
        if let Some(link) = self.ready(relay).filter(|link| !link.is_congested(net)) {
            link.ask(net, request);
        }
    }

    /// Answers on a link that a peer has dialled, if that is still up.
    pub(crate) fn answer(&self, net: &mut dyn Network, link: LinkId, answer: Reply) {
        if self.is_inbound(link) {
            reply(net, link, answer);
        }
    }

    /// Whether its link is up, and it is not later with an answer than `patience` allows.
    pub(crate) fn answers_within(&self, relay: RelayId, now: BootTime, patience: Duration) -> bool {
        let link = self.all.get(&relay).and_then(|peer| peer.link.as_ref());
        link.is_some_and(|link| link.is_ready && link.overdue(now) < patience)
    }

    pub(crate) fn is_healthy(&self, relay: RelayId, now: BootTime) -> bool {
        self.answers_within(relay, now, SUSPECT_AFTER)
    }

    /// Who held how much of the peer's disk at its last pong.
    pub(super) fn usage(&self, relay: RelayId) -> Option<&pb::Usage> {
        self.all.get(&relay)?.link.as_ref()?.usage.as_ref()
    }

    /// The round trip to a peer that takes copies.
    pub(super) fn distance(&self, relay: RelayId) -> Option<Duration> {
        self.all.get(&relay)?.link.as_ref().filter(|link| !link.is_refusing).map(|link| link.round_trip)
    }

    /// Whether it is healthy, or has given no cause to doubt that it is.
    pub(super) fn is_worth_trying(&self, relay: RelayId, now: BootTime) -> bool {
        self.all.get(&relay).is_none_or(|peer| {
            peer.failures == 0
                && peer
                    .link
                    .as_ref()
                    .is_none_or(|link| !link.is_refusing && link.overdue(now) < SUSPECT_AFTER)
        })
    }

    /// The authority moves custody on this word, so a link that is merely new, as after a restart, is no cause.
    pub(crate) fn unreachable_fellows(&self, now: BootTime) -> impl Iterator<Item = RelayId> {
        let is_missed = move |peer: &Peer| peer.silent_since.is_some_and(|since| now - since >= DEAD_AFTER);
        self.all.iter().filter(move |(_, peer)| peer.is_fellow && is_missed(peer)).map(|(relay, _)| *relay)
    }

    pub(super) fn set_fellows(&mut self, fellows: &IdSet<RelayId>) {
        self.all.iter_mut().for_each(|(relay, peer)| peer.is_fellow = fellows.contains(relay));
        fellows.iter().for_each(|relay| self.all.entry(*relay).or_default().is_fellow = true);
    }
}

impl Relay {
    pub(super) fn is_member(&self, relay: RelayId) -> bool {
        let revoked = |relay: RelayId| self.gate.revocations.is_relay_revoked(relay);
        self.layout.members.contains_key(&relay) && !revoked(relay) && !revoked(self.identity.id)
    }

    /// Dials the relay, unless it has a link or has failed just now. A boot without a checkpoint talks to no peer.
    pub(super) fn reach(&mut self, net: &mut dyn Network, relay: RelayId) -> Option<&mut Outbound> {
        let may_dial = self.gate.lease().is_some() && self.is_member(relay);
        let peer = self.peers.all.entry(relay).or_default();
        if peer.link.is_none() && may_dial && self.now >= peer.dial_at {
            let member = &self.layout.members[&relay];
            let id = net.dial(Service::Peer, &member.address, Some(member.key));
            self.peers.dialled.insert(id, relay);
            peer.silent_since.get_or_insert(self.now);
            let link = peer.link.insert(Outbound {
                id,
                is_ready: false,
                heard_at: self.now,
                pinged_at: self.now,
                awaits_pong: false,
                is_in_use: false,
                round_trip: ROUND_TRIP_GUESS,
                placement_epoch: 0,
                is_refusing: false,
                usage: None,
                has_skipped: true,
                unsignalled: VecDeque::new(),
                signalled: 0,
                forwarded: IdSet::default(),
            });
            link.ping(net, self.now);
        }
        peer.link.as_mut()
    }

    pub(crate) fn peer_connected(&mut self, net: &mut dyn Network, link: LinkId, key: PublicKey) {
        let named = self.layout.members.iter().find(|(_, member)| member.key == key).map(|(relay, _)| *relay);
        let Some(relay) = named.filter(|relay| self.gate.lease().is_some() && self.is_member(*relay)) else {
            return net.reset(link);
        };
        // Whatever is in flight from an earlier boot of that relay goes with its link.
        if let Some((&earlier, _)) = self.peers.inbound.iter().find(|(_, inbound)| inbound.relay == relay) {
            self.drop_link(net, earlier);
        }
        net.trust(link);
        self.peers.inbound.insert(
            link,
            Inbound { relay, signals: Signals::default(), serving: Serving::default(), oldest_signer: 1 },
        );
        if let Some(peer) = self.peers.all.get_mut(&relay) {
            peer.dial_at = self.now;
            self.reach(net, relay);
        }
    }

    /// Ends the links of relays that have been removed or revoked.
    pub(crate) fn drop_strangers(&mut self, net: &mut dyn Network) {
        let inbound = self.peers.inbound.iter().map(|(link, inbound)| (link, &inbound.relay));
        let strange = inbound.chain(&self.peers.dialled).filter(|(_, relay)| !self.is_member(**relay));
        for link in strange.map(|(link, _)| *link).collect::<Vec<_>>() {
            self.drop_link(net, link);
        }
        self.peers.all.retain(|relay, _| self.layout.members.contains_key(relay));
    }

    pub(crate) fn peer_link_ended(&mut self, net: &mut dyn Network, id: LinkId) {
        self.peers.inbound.remove(&id);
        let Some(relay) = self.peers.dialled.remove(&id) else { return };
        let Some(peer) = self.peers.all.get_mut(&relay) else { return };
        let Some(link) = peer.link.take() else { return };
        peer.dial_at = self.now + (REDIAL_DELAY_MIN * (1 << peer.failures.min(8))).min(REDIAL_DELAY_MAX);
        peer.failures += 1;
        link.unsignalled.into_iter().flatten().for_each(|acceptance| self.count_copy(acceptance, false));
        link.forwarded.into_iter().for_each(|session| self.ask_to_resubmit(net, session));
        if link.is_ready {
            tracing::info!(?relay, "lost a peer");
            self.abandon_merges_from(relay);
            self.make_up_for(relay);
        }
    }

    pub(crate) fn tick_peers(&mut self, net: &mut dyn Network) {
        let (now, mut to_dial, mut dead, mut stranded) = (self.now, Vec::new(), Vec::new(), Vec::new());
        for (relay, peer) in &mut self.peers.all {
            let Some(link) = &mut peer.link else {
                to_dial.push(*relay);
                continue;
            };
            if link.overdue(now) >= DEAD_AFTER {
                dead.push(link.id);
            } else if link.overdue(now) >= SUSPECT_AFTER {
                stranded.extend(link.forwarded.drain());
            } else if link.has_skipped && link.is_ready && net.backlog(link.id) == 0 {
                link.has_skipped = false;
                link.ask(net, Request::Skipped(pb::Resubmit {}));
            }
            let is_quiet = link.is_in_use && now - link.heard_at >= BUSY_PING_INTERVAL;
            if !link.awaits_pong && (is_quiet || now - link.pinged_at >= PING_INTERVAL) {
                link.ping(net, now);
            }
        }
        to_dial.into_iter().for_each(|relay| _ = self.reach(net, relay));
        dead.into_iter().for_each(|link| self.drop_link(net, link));
        stranded.into_iter().for_each(|session| self.ask_to_resubmit(net, session));
    }

    pub(crate) fn peer_request(
        &mut self,
        net: &mut dyn Network,
        link: LinkId,
        request: pb::PeerRequest,
    ) -> Result<(), WireError> {
        let asker = self.peers.inbound[&link].relay;
        match request.kind {
            Some(Request::Ping(ping)) => {
                let (oldest_signer, inbound) = (self.keys.oldest_signer(), self.peers.inbound.get_mut(&link));
                if inbound.is_some_and(|inbound| {
                    std::mem::replace(&mut inbound.oldest_signer, oldest_signer) < oldest_signer
                }) {
                    reply(net, link, Reply::Retirement(self.retirement()));
                }
                let refusing = self.accepting().err().unwrap_or(Reason::Unspecified).into();
                let usage = Some(self.custody.usage.by_sender(&self.custody.bodies));
                reply(
                    net,
                    link,
                    Reply::Pong(pb::Pong {
                        token: ping.token,
                        placement_epoch: self.layout.epoch,
                        refusing,
                        usage,
                    }),
                );
            }
            Some(Request::Copy(copy)) => self.take_copy(net, link, asker, copy)?,
            Some(Request::Chunk(chunk)) => self.take_chunk_copy(&chunk)?,
            Some(Request::Receipts(copies)) => self.take_receipt_copies(asker, copies)?,
            Some(Request::Summary(summary)) => self.take_summary(net, link, summary)?,
            Some(Request::Forward(forward)) => self.take_forwarded(net, link, forward)?,
            Some(Request::Placement(signed)) => {
                if let Err(error) = self.take_placement(net, &signed, false) {
                    tracing::debug!(%error, "a peer's placement cannot be verified yet");
                }
            }
            Some(Request::Offer(partition)) => self.take_offer(asker, partition),
            Some(Request::Taken(partition)) => self.shares.note_taken(partition, asker),
            Some(Request::Clear(clear)) => self.take_clear(link, asker, clear)?,
            Some(Request::Logbooks(pages)) => self.take_logbooks(&pages.logbooks)?,
            Some(Request::Skipped(_)) => self.fall_behind(asker, None),
            None => {}
        }
        Ok(())
    }

    pub(crate) fn peer_reply(
        &mut self,
        net: &mut dyn Network,
        relay: RelayId,
        reply: pb::PeerReply,
    ) -> Result<(), WireError> {
        let Some(peer @ Peer { link: Some(_), .. }) = self.peers.all.get_mut(&relay) else { return Ok(()) };
        (peer.failures, peer.silent_since) = (0, Some(self.now));
        let Some(link) = &mut peer.link else { return Ok(()) };
        link.heard_at = self.now;
        match reply.kind {
            Some(Reply::Pong(pong)) => {
                let sample = self.now - link.pinged_at;
                // Queueing and freezes only ever add, so a long sample says little about the distance.
                link.round_trip =
                    sample.min(link.round_trip + link.round_trip / 4 + Duration::from_millis(1));
                link.is_refusing = pong.refusing() != Reason::Unspecified;
                link.placement_epoch = link.placement_epoch.max(pong.placement_epoch);
                (link.usage, link.awaits_pong) = (pong.usage, false);
                if !std::mem::replace(&mut link.is_ready, true) {
                    self.merges.wake();
                }
            }
            Some(Reply::Retirement(told)) => self.take_retirement(net, &told)?,
            Some(Reply::Signal(signal)) => self.take_signal(relay, &signal)?,
            Some(Reply::Merged(merged)) => self.take_merged(net, relay, merged)?,
            Some(Reply::Cleared(clear)) => self.take_cleared(Some(relay), &clear)?,
            Some(Reply::Forwarded(forwarded)) => self.pass_to_device(net, forwarded),
            None => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fellow_is_unreachable_only_once_it_has_been_tried_for_a_while() {
        let (mut peers, fellow, boot) = (Peers::default(), RelayId([1; 16]), BootTime::default());
        peers.set_fellows(&[fellow].into_iter().collect());
        assert_eq!(peers.unreachable_fellows(boot + 2 * DEAD_AFTER).count(), 0);
        peers.all.entry(fellow).or_default().silent_since = Some(boot);
        assert_eq!(peers.unreachable_fellows(boot + DEAD_AFTER / 2).count(), 0);
        assert_eq!(peers.unreachable_fellows(boot + DEAD_AFTER).collect::<Vec<_>>(), [fellow]);
    }
}
