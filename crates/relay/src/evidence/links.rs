//! Carries clearances, pages and testimony between the relay's other parts and its links.

use std::collections::BTreeMap;

use postern_wire::pb::feed_request::Kind as ToAuthority;
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{BootTime, DeviceId, LinkId, Network, Partition, RelayId, Time, WireError, pb};

use super::LOGBOOKS_A_FRAME;
use super::clearing::{Ask, Keeper, Need};
use super::testimony::Sources;
use crate::Relay;

impl Relay {
    fn tenure(&self, partition: Partition) -> Option<u64> {
        super::tenure(&self.layout, partition, self.identity.id, self.boot)
    }

    /// Bundles that were queued before this may go to the device.
    pub(crate) fn cleared_until(&self, (device, partition): (DeviceId, Partition)) -> Time {
        self.tenure(partition).map_or(Time(0), |tenure| self.evidence.clearing.granted(device, tenure))
    }

    /// Keeps a collecting device's clearance ahead of its bundles. `waiting` is when one was queued that it
    /// does not cover.
    pub(crate) fn seek_clearance(
        &mut self,
        net: &mut dyn Network,
        (device, partition): (DeviceId, Partition),
        heard_at: BootTime,
        waiting: Option<Time>,
    ) -> Option<()> {
        let silence = (self.now - heard_at).as_millis() as u64;
        let heard_at = Time(self.gate.open(self.now).ok()?.early.0.saturating_sub(silence));
        let need = Need { tenure: self.tenure(partition)?, heard_at, waiting };
        let Ask { clearance, is_overdue } = self.evidence.clearing.next(self.now, device, need)?;
        let revocation = self.gate.revocations.number();
        let clear =
            pb::Clear { device: device.to_bytes(), partition, clearance: Some(clearance), revocation };
        // Its own copy first: a peer that answers and then loses its disk gets the clearance back from here.
        self.save_clearance(None, device, clear.clone());
        for fellow in self.layout.fellows(partition, self.identity.id) {
            self.peers.tell(net, fellow, ToPeer::Clear(clear.clone()));
        }
        if is_overdue {
            self.tell_feed(net, ToAuthority::Clear(clear));
        }
        Some(())
    }

    fn save_clearance(&mut self, asker: Option<LinkId>, device: DeviceId, clear: pb::Clear) {
        let custody = &mut self.custody;
        custody.logbooks.clear(
            &mut custody.store,
            device,
            clear.partition,
            clear.clearance.unwrap_or_default(),
        );
        self.evidence.clearing.await_sync(custody.store.mark(), asker, clear);
    }

    pub(crate) fn take_clear(
        &mut self,
        link: LinkId,
        asker: RelayId,
        clear: pb::Clear,
    ) -> Result<(), WireError> {
        let (device, directory) = (DeviceId::parse(&clear.device)?, &self.custody.directory);
        // This relay may have testified already that the asker had no such clearance.
        let has_ended = |grant| self.gate.ended(&directory.edges[grant].terms).is_some();
        let is_too_late = clear.revocation < self.gate.revocations.number()
            && (self.gate.revocations.is_device_revoked(device)
                || directory.incoming(device).iter().any(has_ended));
        // A replaced custodian is refused, since a newcomer may have merged from this relay already.
        let are_fellows =
            [asker, self.identity.id].iter().all(|it| self.layout.seat(clear.partition, *it).is_some());
        if are_fellows && !is_too_late {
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
        // As with a bundle, a seat counts once its epoch has taken effect.
        let effective = self.gate.lease().map_or(0, |lease| lease.checkpoint().effective_epoch);
        let counts =
            |relay| self.layout.seat(clear.partition, relay).is_some_and(|seat| seat.since <= effective);
        let keeper = custodian.map_or(Keeper::Authority, Keeper::Custodian);
        if custodian.is_none_or(counts)
            && self.evidence.clearing.note_saved(device, keeper, clear.clearance.unwrap_or_default())
        {
            self.sessions.wake_device(device);
        }
        Ok(())
    }

    pub(crate) fn answer_synced_clearances(&mut self, net: &mut dyn Network) {
        while let Some((asker, clear)) = self.evidence.clearing.pop_synced(self.custody.store.durable()) {
            match asker {
                Some(link) => self.peers.answer(net, link, pb::peer_reply::Kind::Cleared(clear)),
                None => self.take_cleared(Some(self.identity.id), &clear).expect("this relay wrote it"),
            }
        }
    }

    pub(crate) fn take_logbooks(&mut self, logbooks: &[pb::Logbook]) -> Result<(), WireError> {
        let mut own = logbooks.iter().filter(|logbook| self.shares.get(logbook.partition).is_some());
        own.try_for_each(|logbook| self.custody.logbooks.merge(&mut self.custody.store, logbook))
    }

    pub(crate) fn tick_evidence(&mut self, net: &mut dyn Network) {
        let Some(time) = self.gate.time(self.now) else { return };
        let due = self.evidence.clearing.review(self.now, time.early);
        due.into_iter().for_each(|device| self.sessions.wake_device(device));
        self.log_handovers(net, time.late);
        self.testify(net);
    }

    /// Nobody waits for pages. A merge brings those that a peer has missed.
    fn log_handovers(&mut self, net: &mut dyn Network, time: Time) {
        let has_left = |device| self.sessions.links_of(device).is_empty();
        let logbooks = self.evidence.handed.take_pages(self.now, time, &self.custody.directory, has_left);
        self.take_logbooks(&logbooks).expect("this relay wrote them");
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for logbook in logbooks {
            for fellow in self.layout.fellows(logbook.partition, self.identity.id) {
                copies.entry(fellow).or_default().push(logbook.clone());
            }
        }
        for (fellow, logbooks) in copies {
            for part in logbooks.chunks(LOGBOOKS_A_FRAME) {
                self.peers.tell(net, fellow, ToPeer::Logbooks(pb::Logbooks { logbooks: part.to_vec() }));
            }
        }
    }

    fn testify(&mut self, net: &mut dyn Network) {
        let sources = Sources {
            now: self.now,
            own: (self.identity.id, self.boot),
            gate: &self.gate,
            layout: &self.layout,
            shares: &self.shares,
            handed: &self.evidence.handed,
        };
        for testimony in self.evidence.witness.step(&sources, &mut self.custody) {
            self.tell_feed(net, ToAuthority::Testimony(testimony));
        }
    }
}
