//! Finds the leader, keeps a nonce waiting there, and confirms what this relay has applied.

use std::collections::VecDeque;
use std::time::Duration;

use postern_gate::{Lease, LeaseError};
use postern_store::SyncPoint;
use postern_wire::pb::lease_request::Kind as Request;
use postern_wire::{BootTime, Entropy, LinkId, RelayId, Service, Time, pb};

use super::challenges::{Challenges, Drawn};
use super::detour::{Detours, Way};
use super::feed::Feed;
use super::followed::Followed;
use super::guidance::Guidance;
use super::hearsay::Hearsay;
use super::peers::Peers;
use super::trust::Trust;
use crate::custody::{Custody, SignedKind};
use crate::effect::Effects;
use crate::fence::Sockets;
use crate::identity::Identity;
use crate::layout::Layout;
use crate::ledger::{Confirmation, Ledger, Recalling};
use crate::replicas::Replicas;
use crate::route::ServerLink;
use crate::view::View;
use crate::work::Slice;

const HANDSHAKE_PATIENCE: Duration = Duration::from_millis(1_200);
/// A leader that says nothing for this long is taken for frozen.
const PATIENCE: Duration = Duration::from_millis(2_500);
/// So long before a link is given up, a detour is prepared.
const DETOUR_LEAD: Duration = Duration::from_millis(700);
/// A leader that is taking in what it had lost needs longer.
const RECALL_PATIENCE: Duration = Duration::from_secs(30);
const RECALL_BACKLOG_BYTES_MAX: usize = 1 << 20;
/// Beyond this many, it is the way to the authority that is slow, and no better answer will come.
const SLOW_ANSWERS_PASSED_MAX: u8 = 3;
/// A lease is as old as its nonce. If the next were drawn only on its arrival, a log that takes 3.5 s would leave gaps.
const REDRAW_AFTER: Duration = Duration::from_secs(1);
const HURRIED_REDRAW_AFTER: Duration = Duration::from_millis(100);
const WAITING_NONCES_MAX: usize = 8;
const REDIAL_DELAY: Duration = Duration::from_millis(100);
const REFUSED_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Uplink {
    pub(super) lease: Option<LeaseLink>,
    pub(super) feed: Feed,
    /// Whether any feed of this boot has been complete.
    pub(super) was_fed: bool,
    pub(super) trust: Trust,
    pub(crate) challenges: Challenges,
    pub(crate) guidance: Guidance,
    hearsay: Hearsay,
    detours: Detours,
    dial_at: BootTime,
    attempts: usize,
    slow_answers_passed: u8,
    /// A node that was reached through a peer names the leader for the same carrier.
    leader_hint: Option<Way>,
    /// A device waits for a lease that was asked for after this.
    awaited_after: Option<BootTime>,
    /// This boot asks for no lease again.
    is_stopping: bool,
    /// The link on which the lease was handed back, until the leader ends it. Nothing on it is read.
    parting: Option<LinkId>,
    /// The last reading, and when it was taken.
    wall_clock: Option<(Time, BootTime)>,
}

pub(super) struct LeaseLink {
    link: ServerLink,
    pub(super) way: Way,
    /// The oldest first.
    nonces: VecDeque<Drawn>,
    /// The leader has been told that a device waits for the answer to the last of them.
    is_hurried: bool,
    give_up_at: BootTime,
    /// When the handshake ended, or the last whole frame came.
    frame_at: Option<BootTime>,
    confirmed: Option<Confirmation>,
    pub(super) has_given_lease: bool,
    /// What the leader patches. A peer may have brought this relay a newer one.
    placement: pb::Signed,
    recalling: Option<Recalling>,
}

impl LeaseLink {
    fn wants_nonce(&self, now: BootTime) -> bool {
        self.nonces.len() < WAITING_NONCES_MAX
            && self.nonces.back().is_some_and(|last| now - last.renewal.drawn_at() >= REDRAW_AFTER)
    }

    fn is_late(&self, net: &Sockets, now: BootTime) -> bool {
        now + DETOUR_LEAD >= self.give_up_at && !self.is_amid_frame(net, now)
    }

    /// A long revocation can take longer to arrive than a leader may be silent.
    fn is_amid_frame(&self, net: &Sockets, now: BootTime) -> bool {
        let times = net.heard_at(self.link.id()).zip(self.frame_at);
        times.is_some_and(|(heard_at, frame_at)| heard_at > frame_at && now < heard_at + PATIENCE)
    }
}

pub(crate) struct Following<'a> {
    pub(crate) uplink: &'a mut Uplink,
    pub(crate) view: View<'a>,
    pub(crate) identity: &'a Identity,
    pub(crate) ledger: &'a Ledger,
    pub(crate) replicas: &'a mut Replicas,
    pub(crate) custody: &'a mut Custody,
    pub(crate) entropy: &'a mut Entropy,
    pub(crate) effects: &'a mut Effects,
}

impl Uplink {
    pub(crate) fn is_lease(&self, link: LinkId) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.link.id() == link)
    }

    /// Returns whether the relay still wants that link to a node's lease service.
    pub(crate) fn note_opened(&mut self, net: &mut Sockets, link: LinkId, now: BootTime) -> bool {
        let Some(lease) = self.lease.as_ref().filter(|lease| lease.link.id() == link) else {
            self.detours.note_spare_opened(link);
            return self.detours.is_spare(link);
        };
        self.detours.note_opened(net, &lease.way, now);
        self.heard(now);
        true
    }

    /// The peer through which the leader is reached, unless the detour is new.
    pub(crate) fn carrier(&self, now: BootTime) -> Option<RelayId> {
        self.lease.as_ref().filter(|_| self.detours.has_lasted(now))?.way.carrier
    }

    pub(crate) fn is_call_to_peer(&self, link: LinkId) -> bool {
        self.hearsay.is_call(link)
    }

    pub(crate) fn has_given_lease(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.has_given_lease)
    }

    /// Only once the lease is void and every connection is fenced.
    pub(crate) fn hand_back(&mut self, net: &mut Sockets) {
        self.tell(net, Request::HandBack(pb::HandBack {}));
        self.parting = self.lease.take().map(|lease| lease.link.id()).or(self.parting);
        self.detours.end_spares(net, |_| true);
        self.is_stopping = true;
    }

    pub(crate) fn has_parted(&self) -> bool {
        self.is_stopping && self.parting.is_none()
    }

    /// For when the requests that this relay keeps may have changed.
    pub(crate) fn confirm_again(&mut self) {
        self.lease.iter_mut().for_each(|lease| lease.confirmed = None);
    }

    pub(crate) fn note_frame(&mut self, now: BootTime) {
        self.lease.iter_mut().for_each(|lease| lease.frame_at = Some(now));
    }

    pub(crate) fn heard(&mut self, now: BootTime) {
        self.note_frame(now);
        self.wait_until(now + PATIENCE);
    }

    /// The leader is still reading this relay's answer, which a slow link may hold for minutes.
    pub(crate) fn take_nod(&mut self, now: BootTime) {
        self.wait_until(now + RECALL_PATIENCE);
    }

    pub(crate) fn await_lease_after(&mut self, moment: BootTime) {
        self.awaited_after = self.awaited_after.max(Some(moment));
    }

    pub(crate) fn note_wall_clock(&mut self, reading: Time, now: BootTime) {
        self.wall_clock = Some((reading, now));
    }

    /// The signing key under which the whole directory is on the disk, or 0.
    pub(crate) fn signer_saved(&self, durable: SyncPoint) -> u32 {
        self.trust.signer_saved(durable)
    }

    /// The placement that the leader's next patch applies to.
    pub(crate) fn leaders_placement(&mut self) -> Option<&mut pb::Signed> {
        self.lease.as_mut().map(|lease| &mut lease.placement)
    }

    /// Gives a restored authority what it has lost.
    pub(crate) fn begin_recall(&mut self, recalling: Recalling) {
        if let Some(lease) = &mut self.lease {
            lease.recalling = Some(recalling);
        }
    }

    pub(crate) fn go_elsewhere(&mut self, now: BootTime, pb::Elsewhere { leader, refusal }: pb::Elsewhere) {
        if !refusal.is_empty() {
            tracing::error!(?refusal, "the authority refuses this relay");
            self.dial_at = now + REFUSED_DELAY;
        }
        let carrier = self.lease.as_ref().and_then(|lease| lease.way.carrier);
        self.leader_hint = leader.map(|node| Way { node, carrier });
        self.lease.iter_mut().for_each(|lease| lease.recalling = None);
        self.wait_until(now);
    }

    fn wait_until(&mut self, deadline: BootTime) {
        if let Some(lease) = &mut self.lease {
            lease.give_up_at = deadline;
        }
    }

    fn tell(&self, net: &mut Sockets, request: Request) {
        if let Some(lease) = &self.lease {
            net.send(lease.link, &pb::LeaseRequest { kind: Some(request) });
        }
    }
}

impl Following<'_> {
    pub(crate) fn poll(&mut self, net: &mut Sockets, confirmation: Confirmation) {
        self.go_on_recalling(net);
        self.uplink.guidance.poll(net, self.view);
        match &self.uplink.lease {
            Some(lease) if self.view.now >= lease.give_up_at && !lease.is_amid_frame(net, self.view.now) => {
                self.reset_lease(net)
            }
            None if self.view.now >= self.uplink.dial_at && !self.uplink.is_stopping => {
                self.dial_authority(net)
            }
            Some(lease) if lease.wants_nonce(self.view.now) => self.ask_for_lease(net),
            _ => {}
        }
        self.confirm_feed(net);
        let is_hurried = self.begins_to_hurry(net);
        let is_news = |lease: &mut LeaseLink| lease.confirmed.replace(confirmation) != Some(confirmation);
        if self.uplink.lease.as_mut().is_some_and(is_news) || is_hurried {
            let Confirmation { applied, saved } = confirmation;
            let confirm = pb::Confirm {
                revocation: applied.revocation,
                revocation_hash: self.view.gate.revocations.hash().to_bytes(),
                placement_epoch: applied.placement_epoch,
                revocation_saved: saved.revocation,
                placement_saved: saved.placement_epoch,
                checkpoint_saved: saved.checkpoint,
                signer_saved: saved.signer,
                is_hurried,
                kept_requests: self.custody.kept_request_ids(),
            };
            self.uplink.tell(net, Request::Confirm(confirm));
        }
    }

    /// True once for each nonce that a device waits for. A waiting one that is too old for that device is replaced.
    fn begins_to_hurry(&mut self, net: &mut Sockets) -> bool {
        self.uplink.awaited_after.take_if(|moment| self.view.has_lease_asked_after(*moment));
        if let Some((link, moment)) = self.uplink.lease.as_ref().zip(self.uplink.awaited_after)
            && link.nonces.len() < WAITING_NONCES_MAX
            && let Some(drawn_at) = link.nonces.back().map(|last| last.renewal.drawn_at())
            && drawn_at <= moment
            && (!link.is_hurried || self.view.now - drawn_at >= HURRIED_REDRAW_AFTER)
        {
            self.ask_for_lease(net);
        }
        let link = self.uplink.lease.as_mut().filter(|_| self.uplink.awaited_after.is_some());
        link.is_some_and(|link| !std::mem::replace(&mut link.is_hurried, true))
    }

    /// A slice a turn, while the link keeps up. That it has drained brings the next turn.
    fn go_on_recalling(&mut self, net: &mut Sockets) {
        let slice = Slice::begin();
        while let Some(LeaseLink { link, recalling: Some(recalling), .. }) = &mut self.uplink.lease
            && !slice.is_over()
            && net.backlog(link.id()) < RECALL_BACKLOG_BYTES_MAX
            && let Some(frame) = recalling.next_frame(self.custody.directory(), net.frame_budget())
        {
            self.uplink.tell(net, Request::Recalled(frame));
            self.uplink.wait_until(self.view.now + RECALL_PATIENCE);
        }
    }

    /// Checks that the proof answers a nonce that is waiting. The leader has passed over those before it.
    pub(crate) fn answer(&mut self, proof: pb::Lease) -> Result<Lease, LeaseError> {
        let link = self.uplink.lease.as_mut().ok_or(LeaseError::OtherNonce)?;
        let drawn =
            std::iter::from_fn(|| link.nonces.pop_front()).find(|it| proof.nonce == it.renewal.nonce().0[..]);
        let drawn = self.uplink.challenges.answered.insert(drawn.ok_or(LeaseError::OtherNonce)?);
        drawn.renewal.answer(proof, (self.identity.key, self.view.boot), self.view.keys, self.view.now)
    }

    /// Asks again, and says so, if this lease was read late and no earlier one can correct its time.
    /// Bundles would be dated too early by it, and go ahead of another branch's.
    pub(crate) fn pass_over_if_late(&mut self, net: &mut Sockets, lease: &Lease) -> bool {
        let is_passed = lease.was_slow()
            && self.view.gate.lease().is_none_or(Lease::is_void)
            && self.uplink.slow_answers_passed < SLOW_ANSWERS_PASSED_MAX;
        if is_passed {
            self.uplink.slow_answers_passed += 1;
            self.ask_for_lease(net);
        }
        is_passed
    }

    /// After a lease has been taken: asks for the next.
    pub(crate) fn renew(&mut self, net: &mut Sockets) {
        self.uplink.lease.iter_mut().for_each(|link| link.has_given_lease = true);
        self.uplink.slow_answers_passed = 0;
        self.uplink.guidance.note_lease(self.view.now);
        self.uplink.hearsay.note_lease(net);
        self.uplink.detours.note_lease(net, self.view.now);
        self.ask_for_lease(net);
    }

    fn ask_for_lease(&mut self, net: &mut Sockets) {
        let Some(link) = &mut self.uplink.lease else { return };
        let drawn = self.uplink.challenges.draw(self.entropy, self.view.now);
        let nonce = drawn.renewal.nonce().to_bytes();
        link.nonces.push_back(drawn);
        link.is_hurried = false;
        self.uplink.tell(net, Request::Renew(pb::Renew { nonce }));
    }

    pub(crate) fn placement_changed(&mut self, net: &mut Sockets, old: &Layout) {
        self.follow(net);
        self.uplink.trust.note_nodes(&old.authorities, &self.view.layout.authorities);
        if self.uplink.lease.as_ref().is_some_and(|lease| self.uplink.trust.is_replaced(&lease.way.node)) {
            self.reset_lease(net);
        }
    }

    pub(crate) fn leave_lease_giver(&mut self, net: &mut Sockets) {
        if self.uplink.has_given_lease() {
            self.reset_lease(net);
        }
    }

    /// While the authority does not serve this relay, its peers are shown its checkpoint.
    pub(crate) fn tick_showing(&mut self, net: &mut Sockets, peers: &mut Peers) {
        let (view, shown) = (self.view, self.to_show());
        if let Some(shown) = shown.as_ref().filter(|_| view.gate.lease().is_none()) {
            let co_custodians = self.replicas.iter().flat_map(|(partition, _)| view.co_custodians(partition));
            self.uplink.hearsay.call(net, view, co_custodians, shown);
        }
        peers.show(shown);
    }

    fn to_show(&self) -> Option<pb::Shown> {
        let checkpoint = self.uplink.hearsay.checkpoint().or(self.ledger.checkpoint());
        let checkpoint = checkpoint.filter(|_| !self.uplink.has_given_lease())?;
        Some(pb::Shown { signers: self.view.keys.signers_after(0), checkpoint: Some(checkpoint.clone()) })
    }

    /// A leader that has yet to give a lease is greeted again, with that checkpoint.
    pub(crate) fn take_shown(&mut self, net: &mut Sockets, checkpoint: pb::Signed) {
        if self.uplink.hearsay.take(self.view, self.ledger.checkpoint(), checkpoint)
            && let Some(lease) = self.uplink.lease.as_ref().filter(|lease| !lease.has_given_lease)
        {
            self.uplink.leader_hint.get_or_insert(lease.way.clone());
            self.reset_lease(net);
        }
    }

    fn dial_authority(&mut self, net: &mut Sockets) {
        // The invite's nodes serve only until a placement names the present ones.
        let placed = &self.view.layout.authorities;
        let known = if placed.is_empty() { &self.identity.authorities } else { placed };
        let hint = self.uplink.leader_hint.take().filter(|way| !self.uplink.trust.is_replaced(&way.node));
        let way = hint.unwrap_or_else(|| {
            self.uplink.attempts += 1;
            let told = self.uplink.guidance.nodes().iter().filter(|node| !known.contains(node));
            let nodes = Vec::from_iter(known.iter().chain(told));
            // A follower may just have named it as the leader, in vain.
            let has_just_failed =
                self.uplink.detours.missed() == Some(nodes[self.uplink.attempts % nodes.len()]);
            self.uplink.attempts += usize::from(has_just_failed);
            Way { node: nodes[self.uplink.attempts % nodes.len()].clone(), carrier: None }
        });
        if let Some(link) = way.dial(net, self.view, self.entropy, Service::Lease) {
            self.greet(net, link, way);
        }
    }

    /// Keeps a spare link ready while the lease link is late or on a detour, and lets it take over.
    pub(crate) fn tick_detours(&mut self, net: &mut Sockets, peers: &Peers) {
        let (view, Uplink { lease, detours, is_stopping: false, .. }) = (self.view, &mut *self.uplink) else {
            return;
        };
        let (late_node, is_stuck) = match lease {
            Some(lease) => {
                let is_unopened = lease.frame_at.is_none();
                let is_hopeless = is_unopened && lease.way.carrier.is_none() && detours.is_path_in_doubt();
                let is_late = is_hopeless || lease.is_late(net, view.now);
                (is_late.then(|| lease.way.node.clone()), is_late && is_unopened)
            }
            None => (detours.missed().cloned(), detours.is_path_in_doubt()),
        };
        if let Some(spare) = detours.take_open(net, view.now, is_stuck) {
            if self.uplink.trust.is_replaced(&spare.way.node) {
                return net.reset(spare.link.id());
            }
            self.reset_lease(net);
            self.uplink.leader_hint = None;
            self.greet(net, spare.link, spare.way);
            self.uplink.note_opened(net, spare.link.id(), view.now);
        } else if let Some(node) = late_node {
            detours.try_carrier(net, view, self.entropy, peers, &node);
        } else if let Some(lease) =
            lease.as_ref().filter(|it| it.way.carrier.is_some() && it.frame_at.is_some())
        {
            detours.try_direct(net, view, self.entropy, &lease.way.node);
            if lease.has_given_lease {
                let survivors = || self.replicas.fellow_survivors(view);
                detours.shun_carriers(net, view, self.entropy, peers, &lease.way, survivors);
            }
        }
    }

    fn greet(&mut self, net: &mut Sockets, link: ServerLink, way: Way) {
        let patience = if way.carrier.is_some() { PATIENCE } else { HANDSHAKE_PATIENCE };
        self.uplink.lease = Some(LeaseLink {
            link,
            way,
            nonces: VecDeque::new(),
            is_hurried: false,
            give_up_at: self.view.now + patience,
            frame_at: None,
            confirmed: None,
            has_given_lease: false,
            recalling: None,
            placement: self.held_placement(),
        });
        self.uplink.tell(net, Request::Hello(self.hello()));
        self.ask_for_lease(net);
    }

    pub(crate) fn tell_time(&mut self, net: &mut Sockets) {
        let (now, wall) = (self.view.now, self.uplink.wall_clock);
        let time = self.view.gate.time(now).unwrap_or_default();
        let wall_clock = wall.map_or(0, |(reading, at)| (reading + (now - at)).0);
        let told = pb::TimeTold { early: time.early.0, late: time.late.0, wall_clock };
        self.uplink.tell(net, Request::TimeTold(told));
    }

    pub(crate) fn hand_over_requests(&mut self, net: &mut Sockets, ids: &[u8]) {
        for id in postern_wire::RequestId::list(ids) {
            let gone = || pb::KeptRequest { id: id.to_bytes(), ..Default::default() };
            self.uplink.tell(net, Request::Kept(self.custody.kept_request(id).unwrap_or_else(gone)));
        }
    }

    fn hello(&self) -> pb::RelayHello {
        pb::RelayHello {
            relay: self.view.own.to_bytes(),
            boot: self.view.boot.to_bytes(),
            enrolment: Some(self.identity.enrolment.clone()),
            checkpoint: self.ledger.checkpoint().cloned(),
            revocation: self.view.gate.revocations.number(),
            revocation_hash: self.view.gate.revocations.hash().to_bytes(),
            placement_epoch: self.view.layout.epoch,
            directory: self.custody.directory().highest_number,
            followed: Followed::highest(self.custody),
            is_unfed: !self.uplink.was_fed,
            mark: self.custody.signed_records().newest(SignedKind::Followed),
            booted_by: self.ledger.booted_by().unwrap_or_default().0,
            signer: self.view.keys.complete_through(),
            oldest_signer: self.view.keys.oldest_signer(),
            placement_signature: self.held_placement().signature,
            has_lost_data: self.ledger.has_lost_data(),
            deposit: self.custody.deposit(),
            kept_requests: self.custody.kept_request_ids(),
            peers_checkpoint: self.uplink.hearsay.checkpoint().cloned(),
        }
    }

    fn held_placement(&self) -> pb::Signed {
        self.custody.signed_records().newest(SignedKind::Placement).unwrap_or_default()
    }

    /// Ends the link, if it is one to the authority.
    pub(crate) fn reset(&mut self, net: &mut Sockets, link: LinkId) {
        self.uplink.parting.take_if(|parting| *parting == link);
        self.uplink.guidance.end(net, link);
        self.uplink.hearsay.end_call(net, link);
        self.uplink.detours.end_spares(net, |spare| spare.link.id() == link);
        if self.uplink.is_lease(link) {
            self.reset_lease(net);
        } else if self.uplink.is_feed(link) {
            self.reset_feed(net);
        }
    }

    fn reset_lease(&mut self, net: &mut Sockets) {
        let Some(lease) = self.uplink.lease.take() else { return };
        net.reset(lease.link.id());
        if lease.frame_at.is_none() {
            self.uplink.detours.note_missed(lease.way.node);
        }
        let delay = if self.uplink.leader_hint.is_some() { REDIAL_DELAY / 10 } else { REDIAL_DELAY };
        self.uplink.dial_at = self.uplink.dial_at.max(self.view.now + delay);
        self.reset_feed(net);
    }
}
