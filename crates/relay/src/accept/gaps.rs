//! An edge whose first bundle lacks its predecessor. That may still be in the sender's outbox, or relays may have lost
//! it, and only the sender knows. So a sender that asks for such an edge's receipts is asked in turn. Its word is kept
//! as a note, one for each edge, and goes to the recipient with each Rewind. Only the recipient checks it.

use std::time::Duration;

use postern_wire::limits::VALIDITY_MAX;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{DeviceId, GrantId, Message, Pace, Place, WireError, pb};

use super::Accepting;
use crate::custody::NO_BUNDLE;
use crate::fence::Sockets;
use crate::pacing::Paces;
use crate::route::Route;

const SIGNATURE_BYTES: usize = 64;
/// A word beyond these is asked for again.
const WORDS: Paces = Paces {
    each: Pace { interval: Duration::from_millis(100), burst: 512 },
    all: Pace { interval: Duration::from_millis(1), burst: 4_096 },
};

impl Accepting<'_> {
    pub(super) fn ask_about_gap(&mut self, net: &mut Sockets, route: Route, grant: GrantId) {
        if let Some(Place { run, seq, .. }) = self.awaiting_word(grant) {
            let question = pb::Acceptance { grant: grant.to_bytes(), run, seq, ..Default::default() };
            self.send_to_sender(net, route, ToDevice::AcceptanceWanted(question));
        }
    }

    pub(super) fn take_acceptance(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        word: pb::Acceptance,
    ) -> Result<(), WireError> {
        let grant = GrantId::parse(&word.grant)?;
        if word.signature.len() != SIGNATURE_BYTES {
            return Err(WireError::Malformed("acceptance"));
        }
        match self.way_to(net, route, sender, grant) {
            Ok(Some(relay)) => self.forward(net, relay, route, sender, FromDevice::Acceptance(word)),
            Ok(None) => _ = self.keep_word(net, sender, grant, &word),
            Err(_) => {}
        }
        Ok(())
    }

    fn keep_word(
        &mut self,
        net: &mut Sockets,
        sender: DeviceId,
        grant: GrantId,
        word: &pb::Acceptance,
    ) -> Option<()> {
        let (view, edge) = (self.view, self.custody.directory().edge(grant)?);
        self.awaiting_word(grant).filter(|place| (place.run, place.seq) == (word.run, word.seq))?;
        self.accepts.words.spend(sender, WORDS, view.now).then_some(())?;
        let note = pb::Note {
            device: edge.terms.recipient.to_bytes(),
            partition: edge.partition,
            until: (view.gate.time(view.now)?.late + VALIDITY_MAX).0,
            grant: grant.to_bytes(),
            bundle: NO_BUNDLE.to_bytes(),
            acceptance: word.encode_to_vec().into(),
            ..Default::default()
        };
        self.custody.keep_note(&note).ok()?;
        for peer in view.co_custodians(note.partition) {
            self.peers.tell(net, peer, Request::Notes(pb::Notes { notes: vec![note.clone()] }));
        }
        Some(())
    }

    /// A copy that is not whole has gaps that a merge will close, and whoever has a revoked phone has no say.
    fn awaiting_word(&self, grant: GrantId) -> Option<Place> {
        let edge = self.custody.directory().edge(grant)?;
        let queue = edge.queue.as_deref()?;
        let (place, first) = queue.first_from(&Place::default())?;
        let is_given = |word: pb::Acceptance| (word.run, word.seq) == (place.run, place.seq);
        let needs_none = queue.receipts.name_predecessor(&place)
            || first.is_shrunk()
                && first.outlives_ancestors()
                && self.view.gate.time(self.view.now).is_none_or(|time| first.has_expired(time.late))
            || !self.replicas.coverage(self.view, edge.partition)?.0.whole
            || self.view.gate.revocations.is_device_revoked(edge.terms.sender)
            || self.custody.notes().acceptance(edge.terms.recipient, grant).is_some_and(is_given);
        (!needs_none).then_some(place)
    }
}
