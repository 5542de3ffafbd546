//! What goes back to a sender, on its own link or through the relay that forwarded for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::UNANSWERED_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, IdMap, LinkId, RelayId};

use super::Accepting;
use crate::custody::{Reader, ReceiptFeed, Wanted};
use crate::fence::Sockets;
use crate::route::{Route, ServerLink};
use crate::work::Slice;

/// Receipts are cumulative, so waiting a little saves most of those on a busy edge.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(200);
/// A sender that does not read can ask for its receipts again.
const RECEIPT_BACKLOG_BYTES_MAX: usize = 8 << 20;

/// A sender that has more unanswered than this can ask again.
const WATCHES_MAX: usize = 64;

/// The receipts that one sender has yet to get, and the answers that follow them.
#[derive(Default)]
struct Owed {
    feed: ReceiptFeed,
    watches: Vec<pb::Watched>,
}

#[derive(Default)]
pub(super) struct Senders {
    /// They go at the end of the turn.
    answers: BTreeMap<Route, pb::Answers>,
    /// For each session of this relay, the envelopes that have no answer yet.
    unanswered: IdMap<LinkId, usize>,
    owed: BTreeMap<Route, Owed>,
    /// Those of them that do not wait for `send_receipts_at`.
    awaited: BTreeSet<Route>,
    send_receipts_at: BootTime,
}

impl Senders {
    /// Counts the submission's envelopes, and refuses them if too many are waiting.
    pub(super) fn has_room_for(&mut self, session: LinkId, submit: &pb::Submit) -> bool {
        let unanswered = self.unanswered.entry(session).or_default();
        *unanswered += submit.envelopes.len();
        let has_room = *unanswered <= UNANSWERED_MAX;
        if !has_room {
            self.refuse_as_busy(Route::direct(session), submit);
        }
        has_room
    }

    pub(super) fn refuse_as_busy(&mut self, route: Route, submit: &pb::Submit) {
        submit.envelopes.iter().for_each(|item| self.refuse(route, item.ticket, Reason::Busy, 0));
    }

    pub(super) fn awaits_answers(&self, session: LinkId) -> bool {
        self.unanswered.get(&session).is_some_and(|count| *count > 0)
    }

    pub(super) fn forget(&mut self, session: LinkId) {
        self.unanswered.remove(&session);
    }

    /// Any answer, though it names no ticket, tells the sender that this relay is at work.
    pub(super) fn reassure(&mut self, route: Route) {
        self.answers.entry(route).or_default();
    }

    pub(super) fn confirm(&mut self, route: Route, ticket: u64) {
        self.answers.entry(route).or_default().stored.push(ticket);
    }

    pub(super) fn tell_of_cancellation(&mut self, route: Route, ticket: u64) {
        self.answers.entry(route).or_default().cancelled.push(ticket);
    }

    pub(super) fn tell_of_block(&mut self, route: Route, ticket: u64) {
        self.answers.entry(route).or_default().blocked.push(ticket);
    }

    pub(super) fn refuse(&mut self, route: Route, ticket: u64, reason: Reason, next_chunk: u32) {
        self.give_refusal(
            route,
            pb::Refusal { ticket, reason: reason.into(), next_chunk, is_everywhere: false },
        );
    }

    pub(super) fn give_refusal(&mut self, route: Route, refusal: pb::Refusal) {
        self.answers.entry(route).or_default().refused.push(refusal);
    }

    /// Unless the next answer names `count_max` awaited files already.
    pub(super) fn mention(&mut self, route: Route, slip: &pb::Slip, count_max: usize) {
        let awaited = &mut self.answers.entry(route).or_default().awaited;
        if awaited.len() < count_max {
            awaited.push(pb::Slip { sealed: Bytes::new(), ..slip.clone() });
        }
    }

    pub(super) fn invite_retry(&mut self, route: Route) {
        self.answers.entry(route).or_default().retry_now = true;
    }

    /// What `route` is owed goes in this turn, and so ahead of a *stored*, which awaits a peer.
    pub(super) fn hasten_receipts(&mut self, route: Route) {
        self.awaited.insert(route);
    }

    pub(super) fn owe_receipt(&mut self, route: Route, grant: GrantId, wanted: Wanted) {
        self.owed.entry(route).or_default().feed.want(grant, wanted);
    }
}

impl Accepting<'_> {
    /// The answer goes after the receipts that `route` is owed, in this turn if none has to be read.
    pub(super) fn answer_watch(&mut self, route: Route, answer: pb::Watched) {
        let senders = &mut self.accepts.senders;
        let watches = &mut senders.owed.entry(route).or_default().watches;
        watches.extend((watches.len() < WATCHES_MAX).then_some(answer));
        senders.awaited.insert(route);
    }

    pub(crate) fn send_answers(&mut self, net: &mut Sockets) {
        for (route, answers) in std::mem::take(&mut self.accepts.senders.answers) {
            self.send_to_sender(net, route, ToDevice::Answers(answers));
        }
        for route in std::mem::take(&mut self.accepts.senders.awaited) {
            if let Some(owed) = self.accepts.senders.owed.remove(&route) {
                self.feed_sender(net, route, owed);
            }
        }
    }

    pub(crate) fn send_owed_receipts(&mut self, net: &mut Sockets) {
        if self.view.now < self.accepts.senders.send_receipts_at {
            return;
        }
        self.accepts.senders.send_receipts_at = self.view.now + RECEIPT_INTERVAL;
        for (route, owed) in std::mem::take(&mut self.accepts.senders.owed) {
            self.feed_sender(net, route, owed);
        }
    }

    pub(crate) fn owed_receipt_arrived(
        &mut self,
        net: &mut Sockets,
        route: Route,
        token: u64,
        record: &Option<Bytes>,
    ) {
        if let Some(mut owed) = self.accepts.senders.owed.remove(&route) {
            owed.feed.arrived(token, record);
            self.feed_sender(net, route, owed);
        }
    }

    fn feed_sender(&mut self, net: &mut Sockets, route: Route, mut owed: Owed) {
        if route.via.is_none() && !self.fence.is_open(route.session) {
            return;
        }
        let slice = Slice::begin();
        while net.backlog(route.via.map_or(route.session, ServerLink::id)) <= RECEIPT_BACKLOG_BYTES_MAX {
            let next = || owed.feed.next_batch(&mut self.custody.mail_mut(), Reader::Sender(route));
            let Some(receipts) = (!slice.is_over()).then(next).flatten() else {
                if owed.feed.is_idle() {
                    owed.watches
                        .into_iter()
                        .for_each(|it| self.send_to_sender(net, route, ToDevice::Watched(it)));
                } else {
                    self.accepts.senders.owed.insert(route, owed);
                }
                return;
            };
            self.send_to_sender(net, route, ToDevice::Receipts(pb::Receipts { receipts }));
        }
    }

    pub(crate) fn send_to_sender(&mut self, net: &mut Sockets, route: Route, kind: ToDevice) {
        if let Some(via) = route.via {
            let frame = Some(pb::ToDevice { kind: Some(kind) });
            let forwarded = pb::Forwarded { session: route.session.0, frame, is_slowed: None };
            net.send(via, &pb::PeerReply { kind: Some(pb::peer_reply::Kind::Forwarded(forwarded)) });
            return;
        }
        match (&kind, self.accepts.senders.unanswered.get_mut(&route.session)) {
            (ToDevice::Answers(answers), Some(unanswered)) => {
                *unanswered = unanswered.saturating_sub(answers.stored.len() + answers.refused.len())
            }
            (ToDevice::Resubmit(_), Some(unanswered)) => *unanswered = 0,
            _ => {}
        }
        self.fence.tell(net, route.session, kind);
    }

    /// Only answers and receipts pass: a parcel must go through this relay's own gate.
    pub(crate) fn pass_to_device(&mut self, net: &mut Sockets, peer: RelayId, forwarded: pb::Forwarded) {
        let session = LinkId(forwarded.session);
        if let Some(is_slowed) = forwarded.is_slowed {
            return self.follow_slowing(net, peer, session, is_slowed);
        }
        match forwarded.frame.and_then(|frame| frame.kind) {
            Some(ToDevice::Receipts(_) | ToDevice::Watched(_) | ToDevice::AcceptanceWanted(_))
                if net.backlog(session) > RECEIPT_BACKLOG_BYTES_MAX => {}
            Some(
                kind @ (ToDevice::Answers(_)
                | ToDevice::Receipts(_)
                | ToDevice::Watched(_)
                | ToDevice::AcceptanceWanted(_)
                | ToDevice::CancelAnswer(_)),
            ) => self.send_to_sender(net, Route::direct(session), kind),
            _ => {}
        }
    }

    /// What was forwarded to the peer may be lost.
    pub(crate) fn ask_to_resubmit(&mut self, net: &mut Sockets, peer: RelayId) {
        for session in self.accepts.forwarded.remove(&peer).unwrap_or_default() {
            self.send_again(net, session, peer);
        }
    }

    pub(super) fn send_again(&mut self, net: &mut Sockets, session: LinkId, avoiding: RelayId) {
        self.accepts.uploads.leave(session, avoiding);
        self.send_to_sender(net, Route::direct(session), ToDevice::Resubmit(pb::Resubmit {}));
    }
}
