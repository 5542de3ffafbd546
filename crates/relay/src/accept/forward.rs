//! Takes what a sender submits to the custodians of each recipient. The forwarder keeps no bundle: if the
//! way breaks, the sender submits again.

use std::time::Duration;

use postern_wire::limits::ENVELOPES_A_FRAME_MAX;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{BundleId, DeviceId, Envelope, GrantId, LinkId, RelayId, WireError, chunk_count};
use smallvec::SmallVec;

use super::uploads::Ways;
use super::watchers::Later;
use super::{Accepting, Accepts};
use crate::custody::Wanted;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::route::{Route, ServerLink};
use crate::work::Slice;

/// A custodian in another zone must answer this much sooner than the one in this zone, to be used in its place.
const ZONE_BIAS: Duration = Duration::from_millis(50);
/// Stands for the lag of a custodian in another zone that has no link yet.
const LAG_ABROAD: Duration = Duration::from_millis(150);

const LINKS_REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// Items by the relay that they go to. `None` is this one.
pub(super) struct Split<T>(pub(super) SmallVec<[(Option<RelayId>, Items<T>); 1]>);
type Items<T> = SmallVec<[T; 1]>;

impl<T> Split<T> {
    pub(super) fn new() -> Self {
        Self(SmallVec::new())
    }

    pub(super) fn add(&mut self, to: Option<RelayId>, item: T) {
        match self.0.iter_mut().find(|(relay, _)| *relay == to) {
            Some((_, items)) => items.push(item),
            None => self.0.push((to, [item].into())),
        }
    }
}

impl Accepting<'_> {
    /// Takes a Submit, an Upload, a Watch, a Cancel or an Acceptance from a device that is connected here.
    pub(crate) fn take_from_device(
        &mut self,
        net: &mut Sockets,
        session: LinkId,
        sender: DeviceId,
        frame: FromDevice,
    ) -> Result<(), WireError> {
        if let FromDevice::Submit(submit) = &frame {
            self.accepts.uploads.note_submission(session);
            if !self.accepts.senders.has_room_for(session, submit) {
                return Ok(());
            }
        }
        self.accepts.begin_frame(Slice::begin());
        self.take(net, Route::direct(session), sender, frame)
    }

    /// The forwarding relay vouches for the sender. Its link cannot be paused for one sender, so of one that
    /// `is_resting` only a Watch is taken, which is cheap and is not sent again.
    pub(crate) fn take_forwarded(
        &mut self,
        net: &mut Sockets,
        link: ServerLink,
        forward: pb::Forward,
        is_resting: bool,
    ) -> Result<(), WireError> {
        let (route, sender) =
            (Route { via: Some(link), session: LinkId(forward.session) }, DeviceId::parse(&forward.sender)?);
        match forward.frame.and_then(|frame| frame.kind) {
            Some(FromDevice::Submit(submit)) if is_resting => {
                self.accepts.senders.refuse_as_busy(route, &submit)
            }
            Some(frame) if !is_resting || matches!(frame, FromDevice::Watch(_)) => {
                self.accepts.begin_frame(if is_resting { Slice::default() } else { Slice::begin() });
                // The fault is the sender's, and must not end a link that others depend on.
                if let Err(error) = self.take(net, route, sender, frame) {
                    tracing::debug!(%error, %sender, "a forwarded frame is malformed");
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn take(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        frame: FromDevice,
    ) -> Result<(), WireError> {
        match frame {
            FromDevice::Submit(submit) => self.submit(net, route, sender, submit),
            FromDevice::Upload(upload) => self.upload(net, route, sender, upload)?,
            FromDevice::Watch(watch) => self.watch(net, route, sender, watch)?,
            FromDevice::Cancel(cancel) => self.cancel(net, route, sender, cancel)?,
            FromDevice::Acceptance(word) => self.take_acceptance(net, route, sender, word)?,
            _ => {}
        }
        Ok(())
    }

    /// The relay to forward to, unless this one's copy of the edge counts. Another forwarder may know sooner that it does.
    pub(super) fn way_to(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        grant: GrantId,
    ) -> Result<Option<RelayId>, Reason> {
        self.way_among(net, route, sender, grant, &mut Ways::default())
    }

    /// It keeps to the `ways` that a body has taken so far, however the custodians' lags change.
    fn way_among(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        grant: GrantId,
        ways: &mut Ways,
    ) -> Result<Option<RelayId>, Reason> {
        self.custody.mail_mut().open_lane(grant);
        let edge = self.custody.directory().edge(grant).ok_or(Reason::DirectoryBehind)?;
        let partition = edge.partition;
        if edge.terms.sender != sender {
            return Err(Reason::Malformed);
        } else if self.replicas.get(partition).is_some()
            && (route.via.is_some() || self.view.counts(partition, self.view.own))
        {
            return Ok(None);
        } else if route.via.is_some() {
            return Err(Reason::NotCustodian);
        }
        let zone_of = |relay: RelayId| self.view.layout.members.get(&relay).map(|member| &member.zone);
        let candidates = || {
            self.view.co_custodians(partition).filter(|relay| {
                self.view.counts(partition, *relay) && self.peers.is_worth_trying(*relay, self.view.now)
            })
        };
        let lag = |relay: &RelayId| match self.peers.lag(*relay) {
            lag if zone_of(*relay) == zone_of(self.view.own) => lag.unwrap_or_default(),
            lag => lag.unwrap_or(LAG_ABROAD) + ZONE_BIAS,
        };
        let is_custodian = |relay| self.view.layout.custodian(partition, relay).is_some();
        let taken = ways.pick(is_custodian, |relay| candidates().any(|it| it == relay));
        let quickest = || candidates().min_by_key(|it| (self.peers.is_slow(*it, self.view.now), lag(it)));
        let relay = taken.or_else(quickest).ok_or(Reason::NoSecondZone)?;
        ways.note(relay);
        match self.peers.reach(net, self.view, relay) {
            Some(link) if link.is_congested(net) => Err(Reason::Busy),
            Some(_) => Ok(Some(relay)),
            None => Err(Reason::NoSecondZone),
        }
    }

    pub(super) fn forward(
        &mut self,
        net: &mut Sockets,
        relay: RelayId,
        route: Route,
        sender: DeviceId,
        kind: FromDevice,
    ) {
        self.accepts.forwarded.entry(relay).or_default().insert(route.session);
        self.send_forward(net, relay, route, sender, kind);
    }

    /// What has gone to a custodian that has turned slow is asked for again, to go another way. A sender that awaits only
    /// receipts is left alone, since it would ask anew about all its edges.
    pub(crate) fn recall_from_slow_peers(&mut self, net: &mut Sockets) {
        for peer in self.peers.find_slow(self.view.now, net.delay(self.view.now)) {
            let Accepts { forwarded, senders, uploads, .. } = &mut *self.accepts;
            let is_waiting =
                |session: &LinkId| senders.awaits_answers(*session) || uploads.uses(*session, peer);
            let waiting = forwarded.get_mut(&peer).into_iter().flat_map(|all| all.extract_if(is_waiting));
            for session in Vec::from_iter(waiting) {
                self.send_again(net, session, peer);
            }
        }
    }

    /// A session may await receipts on any link that has carried its frames, for as long as it lasts.
    pub(crate) fn end_idle_links(&mut self, net: &mut Sockets) {
        if self.view.now < self.accepts.review_links_at {
            return;
        }
        self.accepts.review_links_at = self.view.now + LINKS_REVIEW_INTERVAL;
        self.accepts.forwarded.retain(|_, sessions| {
            sessions.retain(|session| self.fence.is_open(*session));
            !sessions.is_empty()
        });
        self.peers.end_idle(net, self.view.now, |relay| self.accepts.forwarded.contains_key(relay));
    }

    fn way_for(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        envelope: &Envelope,
    ) -> Result<Option<RelayId>, Reason> {
        let header = envelope.header();
        if chunk_count(header.body_bytes) == 1 {
            return self.way_to(net, route, sender, header.grant);
        }
        let mut ways = self.accepts.uploads.take(route, header.bundle());
        let way = self.way_among(net, route, sender, header.grant, &mut ways);
        self.accepts.uploads.put_back(route.session, header.bundle(), ways);
        way
    }

    fn submit(&mut self, net: &mut Sockets, route: Route, sender: DeviceId, mut submit: pb::Submit) {
        let mut split = Split::new();
        let is_too_wide = submit.envelopes.len() > ENVELOPES_A_FRAME_MAX;
        for pb::Ticketed { ticket, envelope } in std::mem::take(&mut submit.envelopes) {
            let parsed = if is_too_wide {
                Err(Reason::TooManyRecipients)
            } else {
                Envelope::parse(envelope).map_err(|_| Reason::Malformed)
            };
            match parsed.and_then(|envelope| Ok((self.way_for(net, route, sender, &envelope)?, envelope))) {
                Ok((to, envelope)) => split.add(to, (ticket, envelope)),
                Err(reason) => self.accepts.senders.refuse(route, ticket, reason, 0),
            }
        }
        for (to, envelopes) in split.0 {
            let Some(relay) = to else {
                self.accept(net, route, sender, &submit, &envelopes);
                continue;
            };
            let envelopes = envelopes
                .into_iter()
                .map(|(ticket, envelope)| pb::Ticketed { ticket, envelope: envelope.bytes().clone() });
            self.forward(
                net,
                relay,
                route,
                sender,
                FromDevice::Submit(pb::Submit { envelopes: envelopes.collect(), ..submit.clone() }),
            );
        }
    }

    fn upload(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        mut upload: pb::Upload,
    ) -> Result<(), WireError> {
        let mut split = Split::new();
        let body = BundleId::parse(&upload.bundle)?;
        let (mut ways, mut is_dropped) = (self.accepts.uploads.take(route, body), false);
        for bytes in std::mem::take(&mut upload.grants).into_iter().take(ENVELOPES_A_FRAME_MAX) {
            let grant = GrantId::parse(&bytes)?;
            match self.way_among(net, route, sender, grant, &mut ways) {
                Ok(to) => split.add(to, grant),
                Err(reason) => is_dropped |= reason == Reason::Busy,
            }
        }
        if ways.has_lost_one() || is_dropped {
            self.interrupt_uploads(net, route.session);
        }
        self.accepts.uploads.put_back(route.session, body, ways);
        for (to, grants) in split.0 {
            match to {
                None => self.accept_chunk(net, route, sender, &upload, &grants)?,
                Some(relay) => self.forward(
                    net,
                    relay,
                    route,
                    sender,
                    FromDevice::Upload(pb::Upload {
                        grants: grants.iter().map(|grant| grant.to_bytes()).collect(),
                        ..upload.clone()
                    }),
                ),
            }
        }
        Ok(())
    }

    /// The sender then asks how much of each body has arrived, and goes on from there.
    pub(super) fn interrupt_uploads(&mut self, net: &mut Sockets, session: LinkId) {
        if self.accepts.uploads.start_over(session) {
            self.send_to_sender(net, Route::direct(session), ToDevice::Resubmit(pb::Resubmit {}));
        }
    }

    fn watch_cancelled(&mut self, route: Route, grant: GrantId, cancel: &pb::Cancel) {
        let later = Later::at(cancel.run, cancel.seq, cancel.is_budgeted);
        if self.custody.directory().is_for_files(grant) {
            return self.watch_file(route, grant, cancel.run, later);
        }
        let is_cut = cancel.has_one_number || cancel.needs_no_later_receipts || cancel.is_budgeted;
        let queue = self.custody.directory().queue(grant).filter(|_| is_cut);
        let cut = queue.and_then(|queue| queue.receipts.cut_behind(cancel.seq, self.accepts.choosing));
        let stored = cancel.seq.checked_sub(1).map(|after| Wanted::between(after, cut));
        self.watch_for(route, grant, stored, later);
    }

    fn cancel(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        cancel: pb::Cancel,
    ) -> Result<(), WireError> {
        let grant = GrantId::parse(&cancel.grant)?;
        // Whoever has a revoked phone must not take back what it had sent.
        let is_barred = self.view.gate.revocations.is_device_revoked(sender);
        match self.way_to(net, route, sender, grant) {
            Ok(Some(relay)) => self.forward(net, relay, route, sender, FromDevice::Cancel(cancel)),
            Ok(None) if !is_barred && self.view.gate.open(self.view.now).is_ok() => {
                self.watch_cancelled(route, grant, &cancel);
                self.effects.push_back(Effect::CancelAsked(route, Box::new(cancel)));
            }
            _ => {}
        }
        Ok(())
    }
}
