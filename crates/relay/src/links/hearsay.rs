//! A relay that the authority does not serve shows its peers its newest checkpoint, and they show the leader.
//!
//! So a leader whose log was rolled back finds that out even from a relay that cannot reach it.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::{BootTime, LinkId, RelayId, Signable, pb};

use crate::fence::Sockets;
use crate::view::View;

/// Also how long a call may take. A boot that finds the leader has its lease before the first.
const CALL_INTERVAL: Duration = Duration::from_millis(1_200);

#[derive(Default)]
pub(crate) struct Hearsay {
    /// The latest that a peer has shown since this relay's last lease, if that is later than its own.
    checkpoint: Option<pb::Signed>,
    calls: Vec<LinkId>,
    calls_due: Option<BootTime>,
}

impl Hearsay {
    pub(super) fn checkpoint(&self) -> Option<&pb::Signed> {
        self.checkpoint.as_ref()
    }

    pub(super) fn is_call(&self, link: LinkId) -> bool {
        self.calls.contains(&link)
    }

    pub(super) fn note_lease(&mut self, net: &mut Sockets) {
        std::mem::take(self).calls.into_iter().for_each(|link| net.reset(link));
    }

    pub(super) fn end_call(&mut self, net: &mut Sockets, link: LinkId) {
        self.calls.extract_if(.., |call| *call == link).for_each(|link| net.reset(link));
    }

    /// A boot that has had no lease keeps no links to peers, so it calls them for this one frame.
    pub(super) fn call(
        &mut self,
        net: &mut Sockets,
        view: View,
        peers: impl Iterator<Item = RelayId>,
        shown: &pb::Shown,
    ) {
        if view.now < *self.calls_due.get_or_insert(view.now + CALL_INTERVAL) {
            return;
        }
        self.calls_due = Some(view.now + CALL_INTERVAL);
        self.calls.drain(..).for_each(|link| net.reset(link));
        for peer in BTreeSet::from_iter(peers).into_iter().filter(|peer| view.is_member(*peer)) {
            let member = &view.layout.members[&peer];
            let link = net.dial_peer(&member.address, member.key, None);
            net.send(link, &pb::PeerRequest { kind: Some(pb::peer_request::Kind::Shown(shown.clone())) });
            self.calls.push(link.id());
        }
    }

    /// Returns whether it is news.
    pub(super) fn take(&mut self, view: View, own: Option<&pb::Signed>, shown: pb::Signed) -> bool {
        let lateness = |signed: &pb::Signed| {
            (signed.signer, pb::Checkpoint::unverified(signed).map_or(0, |checkpoint| checkpoint.number))
        };
        let known = own.into_iter().chain(&self.checkpoint).filter(|it| !view.keys.is_retired(it.signer));
        let is_news = Some(lateness(&shown)) > known.map(lateness).max()
            && view.keys.open::<pb::Checkpoint>(&shown).is_ok();
        if is_news {
            self.checkpoint = Some(shown);
        }
        is_news
    }
}
