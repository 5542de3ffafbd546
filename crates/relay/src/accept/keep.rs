//! The first custodian's part: it keeps a bundle, and copies it to the others.
//!
//! It holds every bundle before it copies it. So a peer that signals and then loses its disk gets the
//! bundle back in its next merge, even if the signal is still in flight.

use std::time::Duration;

use postern_wire::pb::{self, Ground, Reason};
use postern_wire::{BundleId, DeviceId, Envelope, GrantId, Header, Partition, RelayId, WireError};
use smallvec::SmallVec;

use super::Accepting;
use super::admit::Write;
use super::grounds::trace_of;
use super::slowing::Way;
use super::watchers::Later;
use crate::custody::{Arrival, Kept, NotKept, Wanted};
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::links::Origin;
use crate::route::Route;
use crate::work;

/// How long a new run waits for a signal to vouch for it, before its recipient's mailbox is compared.
const SIGNAL_PATIENCE: Duration = Duration::from_millis(150);

/// The envelopes of one submission that go to one peer, and share their ground.
pub(super) struct Batch {
    pub(super) peer: RelayId,
    pub(super) pass_on: bool,
    ground: Ground,
    pub(super) envelopes: SmallVec<[(Envelope, Option<u64>); 1]>,
}

pub(super) type Batches = SmallVec<[Batch; 2]>;

impl Batch {
    pub(super) fn add(
        batches: &mut Batches,
        (peer, pass_on, ground): (RelayId, bool, Ground),
        envelope: &Envelope,
        acceptance: Option<u64>,
    ) {
        let item = (envelope.clone(), acceptance);
        match batches
            .iter_mut()
            .find(|batch| (batch.peer, batch.pass_on, batch.ground) == (peer, pass_on, ground))
        {
            Some(batch) => batch.envelopes.push(item),
            None => batches.push(Self { peer, pass_on, ground, envelopes: [item].into() }),
        }
    }
}

impl Accepting<'_> {
    /// Takes envelopes of one bundle for partitions that should be this relay's.
    pub(super) fn accept(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        submit: &pb::Submit,
        envelopes: &[(u64, Envelope)],
    ) {
        let time = self.view.gate.time(self.view.now).unwrap_or_default();
        let arrival = Arrival {
            body: &submit.body,
            shared: envelopes.len() > 1,
            received_at: envelopes
                .iter()
                .fold(time, |time, (_, it)| self.custody.mail().arrival_time(time, it)),
            repeat: submit.repeat,
            ground: Ground::Unsaid,
        };
        let is_forwarded_again = submit.repeat && route.via.is_some();
        let mut batches = Batches::new();
        for (ticket, submitted) in envelopes {
            let has_expired = submitted.header().expires_at <= time.early;
            let is_barred = !has_expired && self.is_barred(sender, submitted, time.late);
            if is_barred && submitted.header().file.is_some() {
                self.accepts.senders.tell_of_block(route, *ticket);
                self.accepts.senders.refuse(route, *ticket, Reason::NotMember, 0);
                continue;
            }
            // A barred order's header fills its position, so that the edge goes on.
            let shrunk = (has_expired || is_barred).then(|| submitted.shrunk());
            let envelope = shrunk.as_ref().unwrap_or(submitted);
            let write = if is_forwarded_again { Write::Repeat(envelope) } else { Write::Envelope(envelope) };
            let partition = match self.admit(net, sender, write) {
                Ok(partition) => partition,
                Err(reason) => {
                    let key = (sender, envelope.header().bundle());
                    if self.is_hopeless(key, envelope.header()) {
                        self.custody.mail_mut().abandon_body(&key);
                    }
                    let reason = self.refusal_of_piece(envelope.header(), reason);
                    self.turn_away(route, *ticket, envelope.header().grant, reason);
                    continue;
                }
            };
            let queue = self.custody.directory().queue(envelope.header().grant);
            if queue.is_some_and(|queue| queue.has_rival(envelope.header())) {
                self.accepts.senders.refuse(route, *ticket, Reason::PositionTaken, 0);
                continue;
            } else if queue.is_some_and(|queue| queue.is_signed_past(envelope.header())) {
                self.accepts.senders.hasten_receipts(route);
            }
            let arrival = Arrival { ground: self.ground(envelope, submit, time.late), ..arrival };
            match self.custody.mail_mut().keep(self.view.now, envelope, &arrival) {
                Ok(kept) => {
                    if kept != Kept::Known
                        && envelope.header().file.is_none()
                        && envelope.wrapped_key().is_some()
                        && let Some(openings) = self.replicas.openings_mut(partition)
                    {
                        openings.await_signal(envelope.header().grant, envelope.header().place);
                    }
                    if arrival.ground == Ground::LeftOut {
                        self.leave_trace(envelope.header());
                    }
                    if is_barred {
                        self.accepts.senders.tell_of_block(route, *ticket);
                    }
                    if envelope.header().file.is_none() {
                        self.follow_cancellation(
                            (route, *ticket),
                            submit,
                            if is_barred { submitted } else { envelope },
                        );
                    }
                    self.await_copies((route, *ticket), partition, envelope, &arrival, &mut batches);
                    self.slow_if_filling(net, route, Way::Copies(partition));
                    let place = envelope.header().place;
                    let later = Later::at(place.run, place.seq, submit.is_budgeted);
                    if kept == Kept::Known {
                        self.watch_repeat(route, envelope.header(), later);
                    } else {
                        self.watch_for(route, envelope.header().grant, None, later);
                        self.charge_for_order(envelope.header());
                    }
                    if self.turns_to_edge(route, envelope.header()) {
                        self.tell_of_awaited_files(route, envelope.header().grant, later);
                    }
                    self.effects.extend(self.replicas.note_kept(
                        self.custody.directory(),
                        self.view.now,
                        envelope.header(),
                        kept,
                        SIGNAL_PATIENCE,
                    ));
                }
                Err(NotKept::BodyMissing { next_chunk }) => {
                    self.accepts.senders.refuse(route, *ticket, Reason::BodyMissing, next_chunk)
                }
                Err(NotKept::UnknownGrant) => {
                    self.accepts.senders.refuse(route, *ticket, Reason::DirectoryBehind, 0)
                }
                Err(NotKept::WrongBodyLength) => {
                    self.accepts.senders.refuse(route, *ticket, Reason::Malformed, 0)
                }
            }
        }
        self.send_copies(net, &batches, &arrival);
    }

    /// A header alone becomes a notice of the cancellation, though its sender's request may never come. So it brings its
    /// own fence, and another copy of that sender is told of it.
    fn follow_cancellation(
        &mut self,
        (route, ticket): (Route, u64),
        submit: &pb::Submit,
        envelope: &Envelope,
    ) {
        let header = envelope.header();
        let (notes, grant, bundle) = (self.custody.notes(), header.grant, header.bundle());
        let Some(recipient) = self.custody.directory().edge(grant).map(|it| it.terms.recipient) else {
            return;
        };
        // Another copy of the sender has filled a position with the header of an order that its edge did not take then.
        let is_left_out = || {
            let held = self.custody.directory().queue(grant).and_then(|queue| queue.get(&header.place));
            let now = self.view.gate.time(self.view.now).unwrap_or_default().late;
            header.mission.is_some()
                && (held.is_some_and(|it| it.is_shrunk() && !it.has_expired(now))
                    || notes.is_cancelled(recipient, grant, trace_of(bundle)))
        };
        if envelope.wrapped_key().is_none() {
            let (grant, bundle) = (grant.to_bytes(), bundle.to_bytes());
            let fence = || pb::Cancel { grant, bundle, is_cancellation: true, ..Default::default() };
            self.effects.extend(
                submit.is_cancellation.then(|| Effect::HeaderKept(fence().into(), header.expires_at)),
            );
        } else if notes.is_cancellation(recipient, grant, bundle) {
            self.accepts.senders.tell_of_cancellation(route, ticket);
        } else if header.file.is_none() && (notes.is_cancelled(recipient, grant, bundle) || is_left_out()) {
            self.accepts.senders.tell_of_block(route, ticket);
        }
    }

    /// Sends the receipts that may cover it. Later ones are for a Watch, which can keep to the sender's budget.
    fn watch_repeat(&mut self, route: Route, &Header { grant, place, file, .. }: &Header, later: Later) {
        if file.is_some() {
            return self.watch_file(route, grant, place.run, later);
        }
        let cut = self
            .custody
            .directory()
            .queue(grant)
            .and_then(|queue| queue.receipts.cut_behind(place.seq, self.accepts.choosing));
        self.watch_for(route, grant, Some(Wanted::between(place.seq - 1, cut)), later);
    }

    /// The sender pays here for what its bundle will cost the recipient's stream.
    fn charge_for_order(&self, header: &Header) {
        let queue = self.custody.directory().queue(header.grant);
        work::count(queue.map_or(0, |queue| queue.reordering_steps(&header.place)));
    }

    fn await_copies(
        &mut self,
        (route, ticket): (Route, u64),
        partition: Partition,
        envelope: &Envelope,
        arrival: &Arrival,
        batches: &mut Batches,
    ) {
        let number = self.accepts.quorum.next_number();
        let pass_on = self.peers.has_unhealthy_co_custodian(self.view, partition);
        let is_settled = !pass_on
            && self.view.layout.custodians(partition).iter().all(|it| self.view.counts(partition, it.relay));
        let spared =
            self.spared_co_custodian(partition, envelope.header().grant, arrival).filter(|_| is_settled);
        let mut awaited = 0;
        for custodian in self.view.layout.custodians(partition) {
            let counts = self.view.counts(partition, custodian.relay);
            awaited += u8::from(counts);
            if Some(custodian.relay) == spared {
                continue;
            } else if custodian.relay != self.view.own {
                Batch::add(
                    batches,
                    (custodian.relay, pass_on, arrival.ground),
                    envelope,
                    counts.then_some(number),
                );
            } else if counts {
                self.accepts.quorum.await_own_copy(number, self.custody.sync_point());
            }
        }
        if let Some(peer) = spared {
            self.hold_third_copy(peer, number, envelope, arrival);
        }
        self.accepts.quorum.begin(
            (route, ticket),
            (envelope.header().grant, envelope.header().place),
            awaited,
            &mut self.accepts.senders,
        );
    }

    pub(super) fn send_copies(&mut self, net: &mut Sockets, batches: &[Batch], arrival: &Arrival) {
        for &Batch { peer, pass_on, ground, ref envelopes } in batches {
            let on_one_line = envelopes.iter().all(|(envelope, _)| self.can_vouch_for(envelope.header()));
            let opens_run = envelopes.iter().any(|(envelope, _)| self.doubts(envelope.header()));
            let Arrival { body, shared, received_at, repeat, .. } = *arrival;
            let copy = pb::Copy {
                body_was_sent: false,
                envelopes: envelopes.iter().map(|(envelope, _)| envelope.bytes().clone()).collect(),
                body: body.clone(),
                received_at: received_at.late.0,
                received_after: received_at.early.0,
                repeat,
                pass_on,
                shared,
                on_one_line,
                opens_run,
                from_member: ground == Ground::Member,
                ground: ground.into(),
            };
            self.send_copy(net, peer, copy, envelopes);
        }
    }

    /// Keeps a chunk if any of its `grants` admits it, and copies it. If not, the Submit will say so.
    pub(super) fn accept_chunk(
        &mut self,
        net: &mut Sockets,
        route: Route,
        sender: DeviceId,
        upload: &pb::Upload,
        grants: &[GrantId],
    ) -> Result<(), WireError> {
        let key = (sender, BundleId::parse(&upload.bundle)?);
        self.custody.mail_mut().make_way(self.view.now, key, upload.index);
        let admitted =
            grants.iter().filter_map(|grant| self.admit(net, sender, Write::Chunk(*grant, key)).ok());
        let partitions: Vec<_> = admitted.collect();
        if partitions.is_empty() {
            return Ok(());
        }
        self.custody.mail_mut().write_chunk(self.view.now, key, upload.index, &upload.data);
        if self.custody.mail().bodies().chunk(&key, upload.index).is_none() {
            return Ok(());
        }
        let mut co_custodians: Vec<_> =
            partitions.iter().flat_map(|partition| self.view.co_custodians(*partition)).collect();
        co_custodians.sort_unstable();
        co_custodians.dedup();
        let origin = Origin {
            sender,
            lane: self.lane(grants.first().copied(), upload.is_hurried),
            route: Some(route),
        };
        co_custodians.into_iter().for_each(|peer| self.send_chunk(net, peer, origin, key, upload.index));
        Ok(())
    }
}
