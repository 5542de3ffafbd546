//! Gets a phone on 0.4.0 past a bundle that every custodian has lost.
//!
//! Such a phone ignores its sender's [word](crate::accept), so the word has the ancestors' headers. One of those would
//! destroy a bundle that another custodian still has. So it is kept as mail only once a comparison that began after the
//! word has been conclusive, and has brought neither its bundle nor its receipt.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{CHECKPOINT_WIDTH_MAX, VALIDITY_CLOCK_SLACK, VALIDITY_MAX};
use postern_wire::{DeviceId, Envelope, Header, Partition, Time};

use super::Delivering;
use crate::custody::Arrival;
use crate::effect::Effect;

/// The next request takes those that follow.
const AT_ONCE: usize = 1_024;
const LONGEST: Duration = VALIDITY_MAX.saturating_add(VALIDITY_CLOCK_SLACK);

impl Delivering<'_> {
    /// For the start of a request. These are missing here.
    pub(super) fn stand_ins_for(&self, device: DeviceId) -> Vec<Envelope> {
        if !self.custody.directory().needs_stand_ins(device) {
            return Vec::new();
        }
        let all = self.custody.notes().acceptances(device).flat_map(|word| word.stand_ins);
        let all = crate::work::counted(all).filter_map(|bytes| Envelope::parse(bytes).ok());
        all.filter(|it| self.lacks(device, it.header())).take(AT_ONCE).collect()
    }

    /// For once the request's comparison has been conclusive.
    pub(super) fn keep_stand_ins(&mut self, (device, partition): (DeviceId, Partition), all: Vec<Envelope>) {
        let Some(received_at) = self.view.gate.time(self.view.now) else { return };
        let arrival =
            Arrival { body: &Bytes::new(), shared: false, received_at, repeat: true, from_member: false };
        for envelope in all {
            if !self.may_be_purged(partition)
                && self.lacks(device, envelope.header())
                && self.custody.mail_mut().keep(self.view.now, &envelope, &arrival).is_ok()
            {
                let Header { grant, place, .. } = *envelope.header();
                self.effects.push_back(Effect::BundleKept(grant, place));
            }
        }
    }

    /// Not if its edge has ended, or a later header may stand for it since it has expired.
    fn lacks(&self, device: DeviceId, header: &Header) -> bool {
        let (gate, ends_at) = (self.view.gate, header.expires_at.max(header.horizon));
        let is_in_date = |now: Time| now + CHECKPOINT_WIDTH_MAX < ends_at && ends_at <= now + LONGEST;
        let edge = self.custody.directory().edge(header.grant).filter(|it| {
            it.terms.recipient == device
                && gate.ended(&it.terms).is_none()
                && !gate.revocations.is_device_revoked(it.terms.sender)
        });
        gate.time(self.view.now).is_some_and(|now| is_in_date(now.late))
            && edge.and_then(|it| it.queue.as_deref()).is_some_and(|queue| {
                queue.bundles > 0
                    && !queue.is_acknowledged(&header.place)
                    && queue.get(&header.place).is_none()
            })
    }
}
