//! No parcel draws a file's receipt again, so its signer may forget it only once two zones have it on their disks.
//! The relay at which it collects asks the co-custodians to say when they have.

use std::time::Duration;

use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BootTime, GrantId, LinkId, Place, RelayId, pb};

use super::{Delivering, Sessions};
use crate::fence::Sockets;
use crate::links::{Peers, reply};
use crate::route::ServerLink;
use crate::unsynced::Unsynced;
use crate::work::counted;

/// After that the device is told to keep its receipts.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
pub(super) const QUESTIONS_MAX: usize = 4_096;

#[derive(Default)]
pub(super) struct Seconding {
    /// How many questions this boot has asked.
    count: u64,
    unsent: Vec<(RelayId, pb::Seconding)>,
    /// Peers' questions, less the receipts that have come, and until when the others are awaited.
    awaited: Vec<(ServerLink, pb::Seconding, BootTime)>,
    unsynced: Unsynced<(ServerLink, pb::Seconding)>,
}

impl Delivering<'_> {
    /// For receipts of one device. Returns the question's number, unless all their edges have ended.
    pub(super) fn ask_to_second(&mut self, link: LinkId, places: &[(GrantId, Place)]) -> Option<u64> {
        let (mut partition, mut receipts) = (None, Vec::new());
        for &(lane, Place { run, seq, .. }) in counted(places.iter()) {
            if let Some(edge) = self.custody.directory().edge(lane)
                && self.view.gate.ended(&edge.terms).is_none()
            {
                partition = Some(edge.partition);
                receipts.push(pb::SignedPiece { lane: lane.to_bytes(), run, seq });
            }
        }
        let (peers, seconding) = (self.view.co_custodians(partition?), &mut self.sessions.seconding);
        seconding.count += 1;
        let question = pb::Seconding { session: link.0, number: seconding.count, receipts };
        seconding.unsent.extend(peers.map(|peer| (peer, question.clone())));
        Some(question.number)
    }

    pub(crate) fn take_seconding(&mut self, asker: ServerLink, question: pb::Seconding) {
        let Seconding { awaited, unsynced, .. } = &mut self.sessions.seconding;
        if awaited.len() + unsynced.len() < QUESTIONS_MAX {
            awaited.push((asker, question, self.view.now + PATIENCE));
        }
    }

    pub(crate) fn second_receipts(&mut self, net: &mut Sockets) {
        let Seconding { awaited, unsynced, .. } = &mut self.sessions.seconding;
        awaited.retain_mut(|(asker, question, until)| {
            let is_kept = |it: &mut pb::SignedPiece| {
                let queue =
                    GrantId::parse(&it.lane).ok().and_then(|lane| self.custody.directory().queue(lane));
                let place = Place { first: 1, run: it.run, seq: it.seq, parent: 0 };
                queue.is_some_and(|queue| queue.is_acknowledged(&place))
            };
            while question.receipts.pop_if(is_kept).is_some() {}
            if question.receipts.is_empty() {
                unsynced.push(self.custody.sync_point(), (*asker, question.clone()));
            }
            !question.receipts.is_empty() && self.view.now < *until
        });
        while let Some((asker, answer)) = unsynced.pop(self.custody.store().durable()) {
            reply(net, asker, Reply::Seconded(answer));
        }
    }
}

impl Sessions {
    pub(crate) fn send_secondings(&mut self, net: &mut Sockets, peers: &mut Peers) {
        for (peer, question) in self.seconding.unsent.drain(..) {
            if let Some(link) = peers.link_for_copies(net, peer) {
                link.ask(net, Request::Seconding(question));
            }
        }
    }

    pub(crate) fn take_seconded(&mut self, answer: &pb::Seconding) {
        if let Some(stream) = self.wake(LinkId(answer.session)).and_then(|it| it.stream.as_mut()) {
            stream.files.note_seconded(answer.number);
        }
    }
}
