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
    /// The links of callers that this boot cannot serve yet.
    kept: IdMap<LinkId, Kept>,
}

struct Kept {
    link: ServerLink,
    key: PublicKey,
    since: BootTime,
    /// A reset could overtake that.
    has_reply: bool,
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
        self.kept.insert(link.id(), Kept { link, key, since: view.now, has_reply: self.is_lost(view.now) });
        self.ask(net, view, link);
    }

    pub(crate) fn kept(&self, link: LinkId) -> Option<(ServerLink, PublicKey)> {
        self.kept.get(&link).map(|kept| (kept.link, kept.key))
    }

    pub(crate) fn note_reply(&mut self, link: LinkId) {
        self.kept.entry(link).and_modify(|kept| kept.has_reply = true);
    }

    /// A caller to which there is nothing to say had better try another relay.
    pub(crate) fn end_if_idle(&mut self, net: &mut Sockets, link: LinkId) {
        if self.kept.get(&link).is_some_and(|kept| !kept.has_reply) {
            self.end(net, link);
        }
    }

    pub(super) fn end(&mut self, net: &mut Sockets, link: LinkId) {
        if self.kept.remove(&link).is_some() {
            net.reset(link);
        }
    }

    pub(super) fn poll(&mut self, net: &mut Sockets, view: View) {
        self.leased_at.get_or_insert(view.now);
        let is_over = |kept: &Kept| view.now - kept.since >= ANSWER_TIME || view.gate.lease().is_some();
        let over = Vec::from_iter(self.kept.values().filter(|kept| is_over(kept)).map(|kept| kept.link.id()));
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
