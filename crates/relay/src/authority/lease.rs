//! Finds the leader, keeps a nonce waiting there, and acts when the lease is renewed or runs out.

use std::time::Duration;

use postern_gate::{LeaseError, Renewal};
use postern_wire::pb::lease_reply::Kind as Reply;
use postern_wire::pb::lease_request::Kind as Request;
use postern_wire::{BootTime, LinkId, Network, PublicKey, Service, Time, WireError, pb};

use super::feed::Feed;
use super::followed::Followed;
use super::trust::Trust;
use crate::Relay;
use crate::custody::PaperKind;
use crate::relay::send;

const HANDSHAKE_PATIENCE: Duration = Duration::from_millis(1_200);
/// A leader that says nothing for this long is taken for frozen.
const PATIENCE: Duration = Duration::from_millis(2_500);
/// A leader that is taking in what it had lost needs longer.
const RECALL_PATIENCE: Duration = Duration::from_secs(30);
const REDIAL_DELAY: Duration = Duration::from_millis(100);
const REFUSED_DELAY: Duration = Duration::from_secs(1);
const CHECKPOINT_SAVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Uplink {
    pub(super) lease: Option<LeaseLink>,
    pub(super) feed: Feed,
    pub(crate) trust: Trust,
    dial_at: BootTime,
    attempts: usize,
    leader_hint: Option<pb::Contact>,
    save_checkpoint_at: BootTime,
    /// The last reading, and when it was taken.
    wall_clock: Option<(Time, BootTime)>,
    /// The dead-man timer's deadline. While there is one, connections may hold released bytes.
    kill_at: Option<BootTime>,
}

pub(super) struct LeaseLink {
    pub(super) link: LinkId,
    pub(super) leader: pb::Contact,
    renewal: Renewal,
    give_up_at: BootTime,
    confirmed: Option<(u64, u64, (u64, u64))>,
    pub(super) has_given_lease: bool,
    /// What the leader patches. A peer may have brought this relay a newer one.
    placement: pb::Signed,
}

impl Uplink {
    pub(crate) fn is_lease(&self, link: LinkId) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.link == link)
    }

    pub(crate) fn is_feed(&self, link: LinkId) -> bool {
        self.feed.link == Some(link)
    }

    pub(crate) fn heard(&mut self, now: BootTime) {
        self.wait_until(now + PATIENCE);
    }

    fn wait_until(&mut self, deadline: BootTime) {
        if let Some(lease) = &mut self.lease {
            lease.give_up_at = deadline;
        }
    }

    fn tell(&self, net: &mut dyn Network, request: Request) {
        if let Some(lease) = &self.lease {
            send(net, lease.link, &pb::LeaseRequest { kind: Some(request) });
        }
    }
}

impl Relay {
    /// The relay only passes it on to the authority, which needs it after every machine has rebooted.
    pub fn read_wall_clock(&mut self, reading: Time, now: BootTime) {
        self.uplink.wall_clock = Some((reading, now));
    }

    /// Once the lease is stale, no connection may hold released bytes. Only then is the timer not needed.
    pub(crate) fn watch_lease(&mut self, net: &mut dyn Network) {
        if self.uplink.kill_at.is_some() && self.gate.lease().is_none_or(|lease| self.now >= lease.stale_at())
        {
            tracing::warn!("the checkpoint is stale; releases wait");
            self.fence_all(net);
            self.dead_man.disarm();
            self.uplink.kill_at = None;
        }
    }

    /// Must come between a release and the write. A relay that freezes is then killed before its lease, or
    /// anything in its sockets, runs out.
    pub(crate) fn set_dead_man(&mut self) {
        let Some(lease) = self.gate.lease().filter(|lease| self.now < lease.stale_at()) else { return };
        let deadline = lease.kill_at(self.sessions.exposed_until);
        match self.uplink.kill_at.replace(deadline) {
            Some(earlier) if earlier == deadline => return,
            Some(_) => {}
            None => tracing::info!(checkpoint = lease.checkpoint().number, "the checkpoint is fresh"),
        }
        self.dead_man.arm(deadline);
    }

    pub(crate) fn poll_uplink(&mut self, net: &mut dyn Network) {
        match &self.uplink.lease {
            Some(lease) if self.now >= lease.give_up_at => self.drop_link(net, lease.link),
            None if self.now >= self.uplink.dial_at => self.dial_authority(net),
            _ => {}
        }
        self.confirm_feed(net);
        let confirmation @ (revocation, placement_epoch, (revocation_saved, placement_saved)) =
            self.confirmation();
        if self
            .uplink
            .lease
            .as_mut()
            .is_some_and(|lease| lease.confirmed.replace(confirmation) != Some(confirmation))
        {
            let revocation_hash = self.gate.revocations.hash().to_bytes();
            let confirm = pb::Confirm {
                revocation,
                revocation_hash,
                placement_epoch,
                revocation_saved,
                placement_saved,
            };
            self.uplink.tell(net, Request::Confirm(confirm));
        }
    }

    fn dial_authority(&mut self, net: &mut dyn Network) {
        // The invite's nodes serve only until a placement names the present ones.
        let placed = &self.layout.authorities;
        let known = if placed.is_empty() { &self.identity.authorities } else { placed };
        let hint = self.uplink.leader_hint.take().filter(|node| !self.uplink.trust.is_replaced(node));
        let leader = hint.unwrap_or_else(|| {
            self.uplink.attempts += 1;
            known[self.uplink.attempts % known.len()].clone()
        });
        let Ok(key) = PublicKey::parse(&leader.key) else { return };
        let renewal = Renewal::draw(&mut self.entropy, self.now);
        let nonce = renewal.nonce().to_bytes();
        self.uplink.lease = Some(LeaseLink {
            link: net.dial(Service::Lease, &leader.address, Some(key)),
            leader,
            renewal,
            give_up_at: self.now + HANDSHAKE_PATIENCE,
            confirmed: None,
            has_given_lease: false,
            placement: self.held_placement(),
        });
        self.uplink.tell(net, Request::Hello(self.hello()));
        self.uplink.tell(net, Request::Renew(pb::Renew { nonce }));
    }

    fn hello(&self) -> pb::RelayHello {
        let time = self.gate.time(self.now).unwrap_or_default();
        pb::RelayHello {
            relay: self.identity.id.to_bytes(),
            boot: self.boot.to_bytes(),
            enrolment: Some(self.identity.enrolment.clone()),
            checkpoint: self.ledger.checkpoint.as_ref().map(|(_, signed)| signed.clone()),
            revocation: self.gate.revocations.number(),
            revocation_hash: self.gate.revocations.hash().to_bytes(),
            placement_epoch: self.layout.epoch,
            directory: self.custody.directory.highest_number,
            followed: Followed::highest(&self.custody),
            signer: self.keys.complete_through(),
            oldest_signer: self.keys.oldest_signer(),
            time_early: time.early.0,
            time_late: time.late.0,
            wall_clock: self.uplink.wall_clock.map_or(0, |(reading, at)| (reading + (self.now - at)).0),
            placement_signature: self.held_placement().signature,
        }
    }

    fn held_placement(&self) -> pb::Signed {
        self.custody.papers.newest(PaperKind::Placement).unwrap_or_default()
    }

    fn take_leaders_placement(&mut self, net: &mut dyn Network, signed: pb::Signed) -> Result<(), WireError> {
        self.take_placement(net, &signed, true)?;
        if let Some(lease) = &mut self.uplink.lease {
            lease.placement = signed;
        }
        Ok(())
    }

    pub(crate) fn uplink_ended(&mut self, net: &mut dyn Network, link: LinkId) {
        if self.uplink.is_lease(link) {
            self.uplink.lease = None;
            let delay = if self.uplink.leader_hint.is_some() { REDIAL_DELAY / 10 } else { REDIAL_DELAY };
            self.uplink.dial_at = self.uplink.dial_at.max(self.now + delay);
            if let Some(feed) = self.uplink.feed.link {
                self.drop_link(net, feed);
            }
        } else if self.uplink.is_feed(link) {
            self.feed_ended(net);
        }
    }

    pub(crate) fn lease_reply(
        &mut self,
        net: &mut dyn Network,
        reply: pb::LeaseReply,
    ) -> Result<(), WireError> {
        self.uplink.heard(self.now);
        match reply.kind {
            Some(Reply::Lease(proof)) => self.take_lease(net, proof)?,
            Some(Reply::Signer(signed)) => self.take_signer(&signed)?,
            Some(Reply::Revocation(signed)) => self.take_revocation(net, signed)?,
            Some(Reply::Placement(signed)) => self.take_leaders_placement(net, signed)?,
            Some(Reply::PlacementPatch(patch)) => {
                if let Some(lease) = &self.uplink.lease {
                    self.take_leaders_placement(net, patch.apply(&lease.placement)?)?;
                }
            }
            Some(Reply::Bulletin(signed)) => self.take_bulletin(net, &signed)?,
            Some(Reply::Recall(asked)) => {
                self.recall(&asked)
                    .into_iter()
                    .for_each(|part| self.uplink.tell(net, Request::Recalled(part)));
                self.uplink.wait_until(self.now + RECALL_PATIENCE);
            }
            Some(Reply::Elsewhere(pb::Elsewhere { leader, refusal })) => {
                if !refusal.is_empty() {
                    tracing::error!(?refusal, "the authority refuses this relay");
                    self.uplink.dial_at = self.now + REFUSED_DELAY;
                }
                self.uplink.leader_hint = leader;
                self.uplink.wait_until(self.now);
            }
            None => {}
        }
        Ok(())
    }

    /// What the checkpoint names has been applied before. The fence and the timer follow before any write.
    fn take_lease(&mut self, net: &mut dyn Network, proof: pb::Lease) -> Result<(), WireError> {
        let Some(link) = &mut self.uplink.lease else { return Ok(()) };
        let last =
            self.ledger.checkpoint.as_ref().map_or((0, 0), |(number, signed)| (*number, signed.signer));
        let newest = if self.keys.is_retired(last.1) { 0 } else { last.0 };
        let answered = link.renewal.answer(proof, (self.identity.key, self.boot), &self.keys, self.now);
        let vetted =
            answered.and_then(|lease| self.gate.vet(&lease, newest, self.layout.epoch).map(|()| lease));
        let lease = match vetted {
            Ok(lease) => lease,
            Err(error) => {
                tracing::warn!(%error, "refusing a checkpoint");
                if matches!(error, LeaseError::GoesBack | LeaseError::Forks) {
                    self.forget_unproven_revocations(net);
                }
                return Err(WireError::Malformed("lease"));
            }
        };
        link.has_given_lease = true;
        link.renewal = Renewal::draw(&mut self.entropy, self.now);
        let nonce = link.renewal.nonce().to_bytes();
        self.uplink.tell(net, Request::Renew(pb::Renew { nonce }));

        let signed = lease.proof().checkpoint.clone().unwrap_or_default();
        // The saved checkpoint is what vouches for revocations under earlier keys.
        let is_new_signer = signed.signer != last.1;
        if let Some(feed) = self.uplink.feed.link.filter(|_| is_new_signer) {
            self.drop_link(net, feed);
        }
        if is_new_signer || self.now >= self.uplink.save_checkpoint_at {
            self.uplink.save_checkpoint_at = self.now + CHECKPOINT_SAVE_INTERVAL;
            self.custody.papers.save(&mut self.custody.store, PaperKind::Checkpoint, 0, &signed);
        }
        self.ledger.checkpoint = Some((lease.checkpoint().number, signed));

        self.watch_lease(net);
        self.gate.extend(lease);
        // Authority time may have jumped past an expiry.
        self.fence_expiring(net);
        self.set_dead_man();
        Ok(())
    }
}
