//! Which part gets each frame.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::feed_reply::Kind as FeedReply;
use postern_wire::pb::feed_request::Kind as FeedRequest;
use postern_wire::pb::lease_reply::Kind as LeaseReply;
use postern_wire::pb::peer_reply::Kind as PeerReply;
use postern_wire::pb::peer_request::Kind as PeerRequest;
use postern_wire::{DeviceId, GrantId, LinkId, Message, PublicKey, RelayId, RequestId, WireError, pb};

use super::Relay;
use crate::custody::body_key;
use crate::fence::Sockets;
use crate::links::{Caller, Carried, reply};
use crate::work::steps_taken;

impl Relay {
    pub(super) fn dispatch(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        frame: Bytes,
    ) -> Result<(), WireError> {
        if self.sessions.owns(link) {
            self.device_frame(net, link, Message::decode(frame)?)
        } else if let Some(caller) = self.peers.caller(link) {
            self.peer_request(net, caller, Message::decode(frame)?)
        } else if let Some(peer) = self.peers.dialled(link) {
            self.peer_reply(net, peer, Message::decode(frame)?)
        } else if self.uplink.is_lease(link) {
            self.lease_reply(net, Message::decode(frame)?)
        } else if self.uplink.is_feed(link) {
            self.feed_reply(net, Message::decode(frame)?)
        } else if let Some(key) = self.uplink.guidance.kept(link) {
            self.request_before_lease(net, link, key, Message::decode(frame)?)
        } else if self.sessions.is_lookout(link) {
            self.deliver().keep_lookout(net, link)
        } else if self.carried.owns(link) {
            Carried::take_wish(net, self.view(), link, &frame)
        } else if self.desk.owns(link) {
            self.uplink.confirm_again();
            self.desk.take(self.ledger.view(self.now), &mut self.custody, link, &frame)
        } else {
            Ok(())
        }
    }

    /// A boot that has had no lease serves no peer, but helps to bring relays and the authority together.
    fn request_before_lease(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        key: PublicKey,
        request: pb::PeerRequest,
    ) -> Result<(), WireError> {
        let awaits_guidance =
            self.uplink.guidance.is_lost(self.now) && !matches!(request.kind, Some(PeerRequest::Guidance(_)));
        match request.kind {
            Some(PeerRequest::Guidance(told)) => {
                _ = self.uplink.guidance.take(self.ledger.view(self.now), key, &told)
            }
            Some(PeerRequest::Shown(shown)) if self.view().member_with(key).is_some() => {
                self.take_shown(net, shown)?
            }
            _ => {}
        }
        if !awaits_guidance {
            self.follow().reset(net, link);
        }
        Ok(())
    }

    fn take_shown(&mut self, net: &mut Sockets, shown: pb::Shown) -> Result<(), WireError> {
        let checkpoint = shown.checkpoint.ok_or(WireError::Malformed("shown"))?;
        if checkpoint.signer > self.view().keys.complete_through() {
            shown.signers.iter().try_for_each(|card| self.apply().take_signer(card))?;
        }
        self.follow().take_shown(net, checkpoint);
        Ok(())
    }

    fn device_frame(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        frame: pb::FromDevice,
    ) -> Result<(), WireError> {
        let has_feed = self.uplink.has_feed();
        match self.deliver().device_frame(net, link, frame, has_feed)? {
            Some((device, pb::from_device::Kind::WakeToken(token))) => {
                self.wake().take_token(net, device, token)
            }
            Some((device, pb::from_device::Kind::GiveUps(asked))) => {
                self.record().poll_custodians(net, link, device, asked);
                Ok(())
            }
            Some((sender, frame)) => self.accept().take_from_device(net, link, sender, frame),
            None => Ok(()),
        }
    }

    fn peer_request(
        &mut self,
        net: &mut Sockets,
        caller: Caller,
        request: pb::PeerRequest,
    ) -> Result<(), WireError> {
        let Some(request) = request.kind else { return Ok(()) };
        match request {
            PeerRequest::Ping(ping) => {
                let is_releasing = self.releasing(self.now).is_ok();
                let asker_late = self.peers.lateness(caller.relay, self.now, net.delay(self.now));
                let pong = pb::Pong {
                    token: ping.token,
                    has_slack: is_releasing && !self.sessions.is_behind(self.now),
                    waits: is_releasing.then(|| self.sessions.waits(self.now).into()),
                    asker_late_ms: asker_late.as_millis() as u32,
                    ..Default::default()
                };
                self.peers.take_ping(net, self.ledger.view(self.now), &self.custody, caller.link, pong);
                self.uplink.guidance.ask(net, self.ledger.view(self.now), caller.link);
            }
            PeerRequest::Guidance(told) => {
                let view = self.ledger.view(self.now);
                if let Some(member) = view.layout.members.get(&caller.relay) {
                    self.uplink.guidance.take(view, member.key, &told);
                }
            }
            PeerRequest::Shown(shown) => self.take_shown(net, shown)?,
            PeerRequest::Forward(forward) => self.forwarded(net, caller, forward)?,
            PeerRequest::Copy(copy) => self.accept().take_copy(net, caller, copy)?,
            PeerRequest::Chunk(chunk) => self.accept().take_chunk_copy(net, caller, chunk)?,
            PeerRequest::BodyComing(chunk) => self.merges.expect_body(body_key(&chunk)?, self.now),
            PeerRequest::Mark(_) => reply(net, caller.link, PeerReply::Taken(true)),
            PeerRequest::MarkSeen(_) => self.repair().mark_seen(net, caller.link),
            PeerRequest::Receipts(copies) => self.deliver().take_receipt_copies(caller.relay, copies)?,
            PeerRequest::Seconding(question) => self.deliver().take_seconding(caller.link, question),
            PeerRequest::Summary(summary) => self.repair().take_summary(net, caller, summary)?,
            PeerRequest::Enough(_) => self.repair().cut_answers_short(net, caller.link),
            PeerRequest::Offer(partition) => self.repair().take_offer(caller.relay, partition),
            PeerRequest::Pair(pair) => self.repair().take_call_to_pair(caller.relay, pair),
            PeerRequest::Taken(partition) => self.merges.note_taken(partition, caller.relay),
            PeerRequest::Skipped(_) => {
                self.replicas.fall_behind(self.ledger.view(self.now), caller.relay, None)
            }
            PeerRequest::Clear(clear) => self.record().take_clear(caller, clear)?,
            PeerRequest::Logbooks(pages) => self.record().take_logbooks(&pages.logbooks)?,
            PeerRequest::Fence(fence) => self.record().take_fence(caller, &fence),
            PeerRequest::GiveUps(asked) => _ = self.record().take_give_ups(Some(caller), asked),
            PeerRequest::Notes(part) => self.record().take_notes(&part.notes)?,
            PeerRequest::Woken(told) => {
                let (life, took) =
                    (Duration::from_secs(told.seconds.into()), Duration::from_millis(told.took_ms()));
                self.wake().woken(DeviceId::parse(&told.device)?, life, took)
            }
            PeerRequest::IsWaking(_) => self.wake().peer_is_waking(caller.relay),
            PeerRequest::Placement(signed) => {
                if let Err(error) = self.apply().take_placement(net, &signed, false) {
                    tracing::debug!(%error, "a peer's placement cannot be verified yet");
                }
            }
        }
        Ok(())
    }

    fn forwarded(
        &mut self,
        net: &mut Sockets,
        caller: Caller,
        forward: pb::Forward,
    ) -> Result<(), WireError> {
        let (sender, before) = (DeviceId::parse(&forward.sender)?, steps_taken());
        let is_resting = self.sessions.is_resting(sender);
        self.accept().take_forwarded(net, caller.link, forward, is_resting)?;
        self.pass_on_effects(net);
        self.sessions.charge(net, sender, steps_taken() - before, self.now);
        Ok(())
    }

    fn peer_reply(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        reply: pb::PeerReply,
    ) -> Result<(), WireError> {
        // A peer that says only this serves nobody.
        if !matches!(reply.kind, Some(PeerReply::Lost(_))) {
            self.peers.heard(self.now, peer);
        }
        let Some(reply) = reply.kind else { return Ok(()) };
        match reply {
            PeerReply::Pong(pong) => self.peers.take_pong(self.now, peer, pong, &mut self.effects),
            PeerReply::Signal(signal) => self.accept().take_signal(peer, &signal)?,
            PeerReply::Taken(_) => self.accept().bulk_arrived_at(net, peer),
            PeerReply::ChunkWanted(wanted) => self.accept().take_chunk_wanted(peer, &wanted)?,
            PeerReply::Mark(_) => {
                self.peers.link(peer).into_iter().for_each(|link| link.ask(net, PeerRequest::MarkSeen(true)))
            }
            PeerReply::Forwarded(forwarded) => self.accept().pass_to_device(net, peer, forwarded),
            PeerReply::Merged(merged) => self.repair().take_merged(net, peer, merged)?,
            PeerReply::Cleared(clear) => self.record().take_cleared(Some(peer), &clear)?,
            PeerReply::Statement(statement) => self.record().take_statement(net, peer, statement),
            PeerReply::GiveUps(vote) => _ = self.record().take_vote(peer, vote),
            PeerReply::Seconded(answer) => self.sessions.take_seconded(&answer),
            PeerReply::Lost(epoch) => {
                self.peers.guide(net, self.ledger.view(self.now), &self.custody, peer, epoch)
            }
            PeerReply::Retirement(told) => self.apply().take_retirement(net, &told)?,
        }
        Ok(())
    }

    fn lease_reply(&mut self, net: &mut Sockets, reply: pb::LeaseReply) -> Result<(), WireError> {
        self.uplink.note_frame(self.now);
        // A leader that only asks the time is left like a silent one, so that the waiting nonce stays young.
        if !matches!(reply.kind, Some(LeaseReply::AskTime(_))) {
            self.uplink.heard(self.now);
        }
        let Some(reply) = reply.kind else {
            self.uplink.take_nod(self.now);
            return Ok(());
        };
        match reply {
            LeaseReply::Lease(proof) => {
                let answered = self.follow().answer(proof);
                if answered.as_ref().is_ok_and(|lease| self.follow().pass_over_if_late(net, lease)) {
                    return Ok(());
                }
                let is_first_on_link = !self.uplink.has_given_lease();
                self.apply().take_lease(net, answered, is_first_on_link)?;
                for (link, proof) in self.uplink.challenges.take_proofs() {
                    self.deliver().prove(net, link, proof);
                }
                self.follow().renew(net);
                self.repair().lease_taken();
            }
            LeaseReply::Signer(signed) => self.apply().take_signer(&signed)?,
            LeaseReply::Revocation(signed) => self.apply().take_revocation(net, signed)?,
            LeaseReply::RevokedCard(signed) => self.sessions.farewells.keep(&signed)?,
            LeaseReply::Bulletin(signed) => self.apply().take_bulletin(net, &signed)?,
            LeaseReply::Placement(signed) => self.leaders_placement(net, signed)?,
            LeaseReply::PlacementPatch(patch) => {
                if let Some(signed) = self.uplink.leaders_placement().map(|base| patch.apply(base)) {
                    self.leaders_placement(net, signed?)?;
                }
            }
            LeaseReply::AskTime(_) => self.follow().tell_time(net),
            // After a lease, only a twin that runs at the same time can have saved more.
            LeaseReply::LostCheckpoint(_) if self.ledger.booted_by().is_some() => {}
            LeaseReply::LostCheckpoint(_) => {
                let found = postern_store::Recovery { is_old: true, ..Default::default() };
                self.custody.set_marking(false);
                self.apply().recall_loss(found, 0);
                self.repair().recall_milestone(found);
            }
            LeaseReply::Logging(_) => {}
            LeaseReply::Deposit(deposit) => self.custody.keep_deposit(&deposit),
            LeaseReply::WantedRequests(ids) => self.follow().hand_over_requests(net, &ids),
            LeaseReply::SpentRequests(ids) => {
                RequestId::list(&ids).for_each(|id| self.custody.forget_request(id));
                self.uplink.confirm_again();
            }
            LeaseReply::Keep(request) => {
                self.custody.keep_request(&request);
                self.uplink.confirm_again();
            }
            LeaseReply::PassKey(key) => self.ledger.take_pass_key(&key),
            LeaseReply::Recall(asked) => {
                let answer = self.ledger.recall(&self.custody, &asked, &self.evidence.logged_clearances());
                self.uplink.begin_recall(answer)
            }
            LeaseReply::Elsewhere(elsewhere) => self.uplink.go_elsewhere(self.now, elsewhere),
        }
        Ok(())
    }

    fn leaders_placement(&mut self, net: &mut Sockets, signed: pb::Signed) -> Result<(), WireError> {
        self.apply().take_placement(net, &signed, true)?;
        if let Some(base) = self.uplink.leaders_placement() {
            *base = signed;
        }
        Ok(())
    }

    fn feed_reply(&mut self, net: &mut Sockets, reply: pb::FeedReply) -> Result<(), WireError> {
        self.uplink.heard_on_feed(self.now);
        let Some(reply) = reply.kind else { return Ok(()) };
        match reply {
            FeedReply::Feed(news) => self.follow().take_directory(net, news)?,
            FeedReply::Given(given) => self.deliver().take_given_numbers(given),
            FeedReply::Enrolled(enrolled) => self.deliver().enrolled(net, enrolled),
            FeedReply::Cleared(clear) => self.record().take_cleared(None, &clear)?,
            FeedReply::Testified(number) => self.evidence.testifier().take_logged(&mut self.custody, number),
            FeedReply::WantedTestimony(wanted) => self.evidence.testifier().take_wanted(wanted),
            FeedReply::Clearances(logged) => self.record().take_logged_clearances(&logged),
            FeedReply::Inspect(question) => {
                let grants = question.grants.iter().filter_map(|grant| GrantId::parse(grant).ok());
                let (request, edges) =
                    (question.request, grants.filter_map(|it| self.edge_report(it, &question)).collect());
                let sighting = DeviceId::parse(&question.device).ok().map(|device| pb::Sighting {
                    heard_ago_ms: self
                        .sessions
                        .last_heard(device)
                        .map(|at| (self.now - at).as_millis() as u64),
                    is_connected: !self.sessions.links_of(device).is_empty(),
                    started_ago_ms: (self.now - self.started_at).as_millis() as u64,
                });
                self.uplink
                    .tell_feed(net, FeedRequest::Inspection(pb::Inspection { request, edges, sighting }));
            }
            FeedReply::Elsewhere(_) => {
                return Err(WireError::Malformed("feed from a node that does not lead"));
            }
        }
        Ok(())
    }
}
