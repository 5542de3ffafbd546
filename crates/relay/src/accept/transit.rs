//! Which of a bundle's frames go to a peer at once, and which wait their turn as [bulk](crate::links::Bulk).

use std::cell::LazyCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use postern_wire::limits::CHUNKS_MAX;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BundleId, DeviceId, Envelope, GrantId, Header, RelayId, WireError, chunk_count, pb};

use super::Accepting;
use super::slowing::Way;
use crate::custody::{BodyKey, body_key};
use crate::fence::Sockets;
use crate::links::{Bulk, Frame, Lane, Origin};
use crate::route::Route;

/// A longer body is bulk.
const PROMPT_BODY_BYTES_MAX: usize = 4 << 10;

pub(super) fn is_bulk(envelope: &Envelope) -> bool {
    envelope.header().body_bytes as usize > PROMPT_BODY_BYTES_MAX && envelope.wrapped_key().is_some()
}

/// The frame's first edge, its bundle, and whether that is in a hurry.
fn subject(frame: &FromDevice) -> Option<(GrantId, BundleId, bool)> {
    match frame {
        FromDevice::Upload(upload) => {
            let edge = GrantId::parse(upload.grants.first()?).ok()?;
            Some((edge, BundleId::parse(&upload.bundle).ok()?, upload.is_hurried))
        }
        _ => submitted(frame).next().map(|header| (header.grant, header.bundle(), header.is_urgent())),
    }
}

fn submitted(frame: &FromDevice) -> impl Iterator<Item = Header> {
    let envelopes = if let FromDevice::Submit(submit) = frame { &submit.envelopes[..] } else { &[] };
    envelopes.iter().filter_map(|it| Header::parse(&it.envelope).ok())
}

/// Hurries what waits on the edges of an urgent bundle.
fn clear_the_way(bulk: &mut Bulk, sender: DeviceId, edges: impl Iterator<Item = GrantId>) {
    let edges = LazyCell::new(|| BTreeSet::from_iter(edges));
    let is_ahead = |header: Header| edges.contains(&header.grant);
    bulk.hurry_ahead(sender, |request| match request {
        Request::Copy(copy) => copy.envelopes.iter().filter_map(|it| Header::parse(it).ok()).any(is_ahead),
        Request::Forward(forward) => {
            forward.frame.iter().flat_map(|it| &it.kind).flat_map(submitted).any(is_ahead)
        }
        _ => false,
    });
}

impl Accepting<'_> {
    /// The one place that picks a lane for what a device sends.
    pub(super) fn lane(&self, edge: Option<GrantId>, is_urgent: bool) -> Lane {
        let is_file = edge.is_some_and(|edge| self.custody.directory().is_for_files(edge));
        if is_file {
            Lane::Files
        } else if is_urgent {
            Lane::Urgent
        } else {
            Lane::Ordinary
        }
    }

    /// `envelopes` are those of the copy, each with the acceptance that it counts towards.
    pub(super) fn send_copy(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        copy: pb::Copy,
        envelopes: &[(Envelope, Option<u64>)],
    ) {
        let bulky = envelopes.iter().find(|(envelope, _)| is_bulk(envelope));
        let Some(header) = bulky.or(envelopes.first()).map(|(envelope, _)| envelope.header()) else { return };
        let sender = self.custody.directory().edge(header.grant).map(|edge| edge.terms.sender);
        let (now, lane) = (self.view.now, self.lane(Some(header.grant), header.is_urgent()));
        let (quorum, acceptances) = (&mut self.accepts.quorum, envelopes.iter().map(|(_, number)| *number));
        let request = Request::Copy(copy);
        let is_paced =
            bulky.is_some()
                || self.peers.ready(peer).zip(sender).is_some_and(|(link, sender)| {
                    !link.bulk.lets_pass(now, sender, lane, request.encoded_len())
                });
        let Some(link) = self.peers.link_with_room(net, peer, is_paced) else {
            return acceptances
                .flatten()
                .for_each(|it| quorum.count_copy(it, false, &mut self.accepts.senders));
        };
        if let Some(sender) = sender.filter(|_| header.is_urgent()) {
            clear_the_way(&mut link.bulk, sender, envelopes.iter().map(|(it, _)| it.header().grant));
        }
        let is_inline = bulky.is_none() || chunk_count(header.body_bytes) == 1;
        let waits = |key: &BodyKey| is_inline || link.bulk.has_chunks_of(key);
        let Some(key) = sender.filter(|_| is_paced).map(|sender| (sender, header.bundle())).filter(waits)
        else {
            quorum.await_signals(peer, acceptances);
            return link.ask(net, request);
        };
        let route = quorum.await_turn(peer, acceptances.clone().flatten());
        let frame = Frame { request, acceptances: acceptances.collect() };
        if is_inline {
            link.bulk.push_frame(self.view.now, Origin { sender: key.0, lane, route }, key.1, frame);
        } else {
            link.bulk.push_behind(&key, frame);
        }
        self.send_bulk(net, peer);
    }

    pub(super) fn send_chunk(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        origin: Origin,
        key: BodyKey,
        index: u32,
    ) {
        if let Some(link) = self.peers.ready(peer) {
            link.bulk.push_chunk(self.view.now, origin, key, index);
            self.send_bulk(net, peer);
        }
        if let Some(link) = self.peers.ready(peer).filter(|link| index == 0 && link.bulk.has_chunks_of(&key))
        {
            let (sender, bundle) = (key.0.to_bytes(), key.1.to_bytes());
            link.ask(net, Request::BodyComing(pb::ChunkCopy { sender, bundle, ..Default::default() }));
        }
    }

    /// Inside a zone there is no thin link to spare, and a forwarder can keep bulk only in its memory.
    pub(super) fn send_forward(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        route: Route,
        sender: DeviceId,
        kind: FromDevice,
    ) {
        let (edge, bundle, is_urgent) = subject(&kind).unwrap_or_default();
        let origin = Origin { sender, lane: self.lane(Some(edge), is_urgent), route: Some(route) };
        let Some(link) = self.peers.link(peer) else { return };
        if is_urgent && matches!(kind, FromDevice::Submit(_)) {
            clear_the_way(&mut link.bulk, sender, submitted(&kind).map(|header| header.grant));
        }
        let waits = !link.is_in_zone()
            && match &kind {
                // One without a body must stay behind its chunks.
                FromDevice::Submit(submit) => {
                    !(1..=PROMPT_BODY_BYTES_MAX).contains(&submit.body.len())
                        || !link.bulk.lets_pass(self.view.now, sender, origin.lane, kind.encoded_len())
                }
                other => matches!(other, FromDevice::Upload(_)),
            };
        if waits && link.bulk.is_full() {
            return match &kind {
                FromDevice::Submit(submit) => self.accepts.senders.refuse_as_busy(route, submit),
                _ => self.interrupt_uploads(net, route.session),
            };
        }
        let is_mail = matches!(kind, FromDevice::Submit(_) | FromDevice::Upload(_));
        let frame = Some(pb::FromDevice { kind: Some(kind) });
        let request =
            Request::Forward(pb::Forward { session: route.session.0, sender: sender.to_bytes(), frame });
        if waits {
            link.bulk.push_frame(self.view.now, origin, bundle, request.into());
            self.send_bulk(net, peer);
        } else {
            link.ask(net, request);
        }
        if is_mail {
            self.slow_if_filling(net, route, Way::Forward(peer));
        }
    }

    fn send_bulk(&mut self, net: &mut Sockets, peer: RelayId) {
        if let Some(link) = self.peers.link(peer) {
            let acceptances = link.send_bulk(net, self.view.now, self.custody, peer);
            self.accepts.quorum.had_turn(peer, acceptances);
        }
    }

    pub(crate) fn bulk_arrived_at(&mut self, net: &mut Sockets, peer: RelayId) {
        let waiting = self.peers.link(peer).map(|link| link.bulk.note_answer(self.view.now));
        waiting.into_iter().flatten().for_each(|route| self.accepts.senders.reassure(route));
        self.send_bulk(net, peer);
    }

    /// The answer to the chunk follows, and sends what this has made due.
    pub(crate) fn take_chunk_wanted(
        &mut self,
        peer: RelayId,
        wanted: &pb::ChunkWanted,
    ) -> Result<(), WireError> {
        if let Some((link, got)) = self.peers.link(peer).zip(wanted.got.as_ref()) {
            link.bulk.go_on_from(body_key(got)?, got.index, wanted.index.min(CHUNKS_MAX as u32));
        }
        Ok(())
    }

    pub(crate) fn chunk_read(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        token: u64,
        record: &Option<Bytes>,
    ) {
        self.peers.link(peer).into_iter().for_each(|link| link.bulk.record_arrived(token, record));
        self.send_bulk(net, peer);
    }
}
