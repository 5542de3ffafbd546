//! Carries clearances, pages and testimony between the relay's other parts and its links.

use std::collections::BTreeMap;

use postern_wire::FrameBudget;
use postern_wire::pb::feed_request::Kind as ToAuthority;
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{BootTime, DeviceId, GrantId, Partition, RelayId, Time, WireError, pb};

use super::Evidence;
use super::clearing::{Ask, Keeper, Need};
use super::testimony::Sources;
use crate::custody::{Custody, MANY_EDGES};
use crate::effect::{Effect, Effects};
use crate::fence::Sockets;
use crate::links::{Caller, Peers, reply};
use crate::replicas::Replicas;
use crate::route::ServerLink;
use crate::view::View;

pub(crate) struct Recording<'a> {
    pub(crate) evidence: &'a mut Evidence,
    pub(crate) view: View<'a>,
    pub(crate) replicas: &'a Replicas,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a mut Peers,
    pub(crate) effects: &'a mut Effects,
}

impl Recording<'_> {
    /// Keeps a collecting device's clearance ahead of its bundles. `waiting` is when one was queued that it
    /// does not cover.
    pub(crate) fn seek_clearance(
        &mut self,
        net: &mut Sockets,
        (device, partition): (DeviceId, Partition),
        heard_at: BootTime,
        waiting: Option<Time>,
    ) -> Option<()> {
        let silence = (self.view.now - heard_at).as_millis() as u64;
        let heard_at = Time(self.view.gate.open(self.view.now).ok()?.early.0.saturating_sub(silence));
        let (view, peers) = (self.view, &*self.peers);
        let is_alone = || !view.co_custodians(partition).any(|it| peers.is_healthy(it, view.now));
        let is_foreseen = self.replicas.is_paired(view, partition) && is_alone();
        let need = Need { tenure: super::tenure(self.view, partition)?, heard_at, waiting, is_foreseen };
        let Ask { clearance, is_overdue } = self.evidence.clearing.next(self.view.now, device, need)?;
        let needs_authority = is_overdue || is_foreseen || waiting.is_some() && is_alone();
        let revocation = self.view.gate.revocations.number();
        let clear =
            pb::Clear { device: device.to_bytes(), partition, clearance: Some(clearance), revocation };
        // Its own copy first: a peer that answers and then loses its disk gets the clearance back from here.
        self.save_clearance(None, device, clear.clone());
        // As with a bundle, whose copy counts is settled before it is sent.
        for co_custodian in self.view.co_custodians(partition).filter(|it| self.view.counts(partition, *it)) {
            self.peers.tell(net, co_custodian, ToPeer::Clear(clear.clone()));
        }
        if needs_authority {
            self.effects.push_back(Effect::tell_authority(ToAuthority::Clear(clear)));
        }
        Some(())
    }

    fn save_clearance(&mut self, asker: Option<ServerLink>, device: DeviceId, clear: pb::Clear) {
        let custody = &mut *self.custody;
        custody.keep_clearance(device, clear.partition, clear.clearance.unwrap_or_default());
        self.evidence.clearing.await_sync(custody.sync_point(), asker, clear);
    }

    pub(crate) fn take_clear(
        &mut self,
        Caller { link, relay: asker }: Caller,
        clear: pb::Clear,
    ) -> Result<(), WireError> {
        let (device, directory) = (DeviceId::parse(&clear.device)?, self.custody.directory());
        // This relay may have testified already that the asker had no such clearance.
        let has_ended = |grant: &GrantId| {
            self.view.gate.ended(&directory[*grant].terms).is_some()
                || self.view.gate.revocations.is_grant_held(*grant)
        };
        let is_too_late = clear.revocation < self.view.gate.revocations.number()
            && (self.view.gate.revocations.is_device_revoked(device)
                || super::testimony::has_reported_since(self.view.gate, clear.revocation, device)
                // Among so many, one has nearly always ended.
                || directory.count_incoming(device) >= MANY_EDGES
                || directory.incoming(device).iter().any(has_ended));
        if self.view.takes_from(clear.partition, asker) && !is_too_late {
            self.save_clearance(Some(link), device, clear);
        }
        Ok(())
    }

    /// `custodian` has fsynced it, or else the authority has logged it.
    pub(crate) fn take_cleared(
        &mut self,
        custodian: Option<RelayId>,
        clear: &pb::Clear,
    ) -> Result<(), WireError> {
        let device = DeviceId::parse(&clear.device)?;
        // As with a bundle, a custodian counts once its epoch has taken effect.
        let effective = self.view.effective_epoch();
        let counts = |relay| {
            self.view
                .layout
                .custodian(clear.partition, relay)
                .is_some_and(|custodian| custodian.since <= effective)
        };
        let keeper = custodian.map_or(Keeper::Authority, Keeper::Custodian);
        if custodian.is_none_or(counts)
            && self.evidence.clearing.note_saved(device, keeper, clear.clearance.unwrap_or_default())
        {
            self.effects.push_back(Effect::ClearanceDue(device));
        }
        Ok(())
    }

    pub(crate) fn answer_synced_clearances(&mut self, net: &mut Sockets) {
        while let Some((asker, clear)) = self.evidence.clearing.pop_synced(self.custody.store().durable()) {
            match asker {
                Some(link) => reply(net, link, pb::peer_reply::Kind::Cleared(clear)),
                None => self.take_cleared(Some(self.view.own), &clear).expect("this relay wrote it"),
            }
        }
    }

    pub(crate) fn take_logbooks(&mut self, logbooks: &[pb::Logbook]) -> Result<(), WireError> {
        self.custody.merge_logbooks(logbooks, |partition| self.replicas.get(partition).is_some())
    }

    pub(crate) fn tick(&mut self, net: &mut Sockets, has_left: impl Fn(DeviceId) -> bool) {
        self.evidence.testifier.give_way_to_purges(self.custody, self.view.now);
        let Some(time) = self.view.gate.time(self.view.now) else { return };
        let due = self.evidence.clearing.review(self.view.now, time.early);
        self.effects.extend(due.into_iter().map(Effect::ClearanceDue));
        self.log_handovers(net, time.late, has_left);
        self.testify();
        self.tick_inquiries(net);
        self.tick_polls(net);
        self.custody.review_slips(self.view.now, self.view.gate);
    }

    /// Nobody waits for pages. A merge brings those that a peer has missed.
    fn log_handovers(&mut self, net: &mut Sockets, time: Time, has_left: impl Fn(DeviceId) -> bool) {
        let logbooks =
            self.evidence.handed.take_pages(self.view.now, time, self.custody.directory(), has_left);
        self.take_logbooks(&logbooks).expect("this relay wrote them");
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for logbook in logbooks {
            for co_custodian in self.view.co_custodians(logbook.partition) {
                copies.entry(co_custodian).or_default().push(logbook.clone());
            }
        }
        for (co_custodian, logbooks) in copies {
            for logbooks in FrameBudget::split(net.frame_budget(), logbooks) {
                self.peers.tell(net, co_custodian, ToPeer::Logbooks(pb::Logbooks { logbooks }));
            }
        }
    }

    pub(crate) fn summon(&mut self, revocation: &pb::Revocation) {
        let sources = Sources { view: self.view, replicas: self.replicas, handed: &self.evidence.handed };
        self.evidence.testifier.summon(&sources, self.custody, revocation);
    }

    pub(crate) fn summon_again(&mut self, is_damaged: bool) {
        self.evidence.testifier.summon_again(self.view, self.custody, is_damaged);
    }

    fn testify(&mut self) {
        let sources = Sources { view: self.view, replicas: self.replicas, handed: &self.evidence.handed };
        self.evidence.testifier.step(&sources, self.custody);
    }
}
