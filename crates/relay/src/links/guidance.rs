//! How a relay finds the authority when every node that it knows has been replaced: it asks the peers that dial it.
//!
//! Their placement only adds addresses to try. The relay believes nothing else of it, and the leader sends its own.

use std::time::Duration;

use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::{BootTime, IdMap, LinkId, PublicKey, pb};

use super::peers::reply;
use crate::fence::Sockets;
use crate::route::ServerLink;
use crate::view::View;

/// Longer than an election, and than it takes to try each known node twice.
const LOST_AFTER: Duration = Duration::from_secs(10);
/// A caller that has said nothing new by then knows no more.
const ANSWER_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Guidance {
    /// Of the last lease, or of this boot's first poll.
    leased_at: Option<BootTime>,
    /// What peers' latest placement names, after its key's epoch and its own.
    nodes: ((u32, u64), Vec<pb::Contact>),
    /// Links that are kept only for one frame, with the caller's key and when it called.
    asked: IdMap<LinkId, (PublicKey, BootTime)>,
}

impl Guidance {
    pub(super) fn note_lease(&mut self, now: BootTime) {
        (self.leased_at, self.nodes) = (Some(now), Default::default());
    }

    pub(super) fn nodes(&self) -> &[pb::Contact] {
        &self.nodes.1
    }

    pub(crate) fn is_lost(&self, now: BootTime) -> bool {
        self.leased_at.is_some_and(|at| now - at >= LOST_AFTER)
    }

    pub(crate) fn ask(&self, net: &mut Sockets, view: View, link: ServerLink) {
        if self.is_lost(view.now) {
            reply(net, link, Reply::Lost(view.layout.epoch));
        }
    }

    /// For a caller that the relay cannot serve yet.
    pub(crate) fn ask_and_keep(&mut self, net: &mut Sockets, view: View, link: ServerLink, key: PublicKey) {
        self.asked.insert(link.id(), (key, view.now));
        self.ask(net, view, link);
    }

    pub(crate) fn kept(&self, link: LinkId) -> Option<PublicKey> {
        self.asked.get(&link).map(|(key, _)| *key)
    }

    pub(super) fn end(&mut self, net: &mut Sockets, link: LinkId) {
        if self.asked.remove(&link).is_some() {
            net.reset(link);
        }
    }

    pub(super) fn poll(&mut self, net: &mut Sockets, view: View) {
        self.leased_at.get_or_insert(view.now);
        let is_over = |asked_at: BootTime| view.now - asked_at >= ANSWER_TIME || view.gate.lease().is_some();
        let over =
            Vec::from_iter(self.asked.iter().filter(|(_, (_, at))| is_over(*at)).map(|(link, _)| *link));
        over.into_iter().for_each(|link| self.end(net, link));
    }

    /// A leaked key must not lead a relay that holds mail astray, so only a known peer is heard, if any is known.
    pub(crate) fn take(&mut self, view: View, from: PublicKey, told: &pb::Guidance) -> Option<()> {
        let (members, signed) = (&view.layout.members, told.placement.as_ref()?);
        let is_known = view.member_with(from).is_some();
        (self.is_lost(view.now) && (is_known || members.is_empty())).then_some(())?;
        let mut keys = view.keys.clone();
        told.signers.iter().try_for_each(|card| keys.add_signer(card).map(drop)).ok()?;
        let placement: pb::Placement = keys.open(signed).ok()?;
        let number = (signed.signer, placement.epoch);
        if number > self.nodes.0 && placement.relays.iter().any(|card| card.key == from.0[..]) {
            tracing::info!(epoch = placement.epoch, "a peer has told who the authority's nodes are");
            self.nodes = (number, placement.authorities);
        }
        Some(())
    }
}
