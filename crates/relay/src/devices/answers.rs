//! What goes back to a sender, on its own link or through the relay that forwarded for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, LinkId, Network};

use super::Sessions;
use crate::Relay;
use crate::custody::{Reader, ReceiptFeed, Wanted};
use crate::relay::send;

/// Receipts are cumulative, so waiting a little saves most of those on a busy edge.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(200);
/// A sender that does not read can ask for its receipts again.
const RECEIPT_BACKLOG_BYTES_MAX: usize = 8 << 20;

/// The way to a sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    /// The forwarding relay's link, if the session is not here.
    pub(crate) via: Option<LinkId>,
    pub(crate) session: LinkId,
}

/// For each sender, the receipts that it has yet to get.
#[derive(Default)]
pub(super) struct Owed {
    feeds: BTreeMap<Route, ReceiptFeed>,
    send_at: BootTime,
}

impl Sessions {
    pub(crate) fn confirm(&mut self, route: Route, ticket: u64) {
        self.answers.entry(route).or_default().stored.push(ticket);
    }

    pub(crate) fn refuse(&mut self, route: Route, ticket: u64, reason: Reason, next_chunk: u32) {
        self.answers.entry(route).or_default().refused.push(pb::Refusal {
            ticket,
            reason: reason.into(),
            next_chunk,
        });
    }

    pub(crate) fn owe_receipt(&mut self, route: Route, grant: GrantId, wanted: Wanted) {
        self.owed.feeds.entry(route).or_default().want(grant, wanted);
    }
}

impl Relay {
    /// Sends the edge's future receipts along `route`, and, if `with_stored`, those above `after` that are here.
    pub(crate) fn watch_for(&mut self, route: Route, grant: GrantId, with_stored: bool, after: u64) {
        if let Some(edge) = self.custody.directory.edges.get_mut(&grant) {
            edge.watcher = Some(route);
            if with_stored {
                self.sessions.owe_receipt(route, grant, Wanted { above_seq: after, ..Wanted::default() });
            }
        }
    }

    pub(crate) fn send_answers(&mut self, net: &mut dyn Network) {
        for (route, answers) in std::mem::take(&mut self.sessions.answers) {
            self.send_to_sender(net, route, ToDevice::Answers(answers));
        }
    }

    pub(super) fn send_owed_receipts(&mut self, net: &mut dyn Network) {
        if self.now < self.sessions.owed.send_at {
            return;
        }
        self.sessions.owed.send_at = self.now + RECEIPT_INTERVAL;
        for (route, feed) in std::mem::take(&mut self.sessions.owed.feeds) {
            self.feed_sender(net, route, feed);
        }
    }

    pub(crate) fn owed_receipt_arrived(
        &mut self,
        net: &mut dyn Network,
        route: Route,
        token: u64,
        record: &Option<Bytes>,
    ) {
        if let Some(mut feed) = self.sessions.owed.feeds.remove(&route) {
            feed.arrived(token, record);
            self.feed_sender(net, route, feed);
        }
    }

    fn feed_sender(&mut self, net: &mut dyn Network, route: Route, mut feed: ReceiptFeed) {
        if route.via.is_none() && !self.sessions.owns(route.session) {
            return;
        }
        while net.backlog(route.via.unwrap_or(route.session)) <= RECEIPT_BACKLOG_BYTES_MAX {
            let Some(receipts) = feed.next_batch(&mut self.custody, Reader::Sender(route)) else {
                return self.sessions.owed.feeds.extend((!feed.is_idle()).then_some((route, feed)));
            };
            self.send_to_sender(net, route, ToDevice::Receipts(pb::Receipts { receipts }));
        }
    }

    fn send_to_sender(&mut self, net: &mut dyn Network, route: Route, kind: ToDevice) {
        if let Some(via) = route.via {
            let forwarded =
                pb::Forwarded { session: route.session.0, frame: Some(pb::ToDevice { kind: Some(kind) }) };
            send(net, via, &pb::PeerReply { kind: Some(pb::peer_reply::Kind::Forwarded(forwarded)) });
        } else if let Some(session) = self.sessions.all.get_mut(&route.session) {
            match &kind {
                ToDevice::Answers(answers) => {
                    session.unanswered =
                        session.unanswered.saturating_sub(answers.stored.len() + answers.refused.len());
                }
                ToDevice::Resubmit(_) => session.unanswered = 0,
                _ => {}
            }
            session.outlet.tell(net, kind);
        }
    }

    /// Only answers and receipts pass: a parcel must go through this relay's own gate.
    pub(crate) fn pass_to_device(&mut self, net: &mut dyn Network, forwarded: pb::Forwarded) {
        if let Some(kind @ (ToDevice::Answers(_) | ToDevice::Receipts(_))) =
            forwarded.frame.and_then(|frame| frame.kind)
        {
            self.send_to_sender(net, Route { via: None, session: LinkId(forwarded.session) }, kind);
        }
    }

    pub(crate) fn ask_to_resubmit(&mut self, net: &mut dyn Network, session: LinkId) {
        self.send_to_sender(net, Route { via: None, session }, ToDevice::Resubmit(pb::Resubmit {}));
    }
}
