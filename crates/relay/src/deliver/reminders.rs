//! Shows a device its own receipts, which it may have forgotten in a restore. They go ahead of parcels and
//! verdicts, so a device that is told *caught up* has had every proof that the comparison turned up.
//!
//! A reminder makes a device pass bundles for good, and only their slips then tell it of their files. The library of
//! release 0.6.0 signs before those are saved, so it gets no reminder while a power cut could still take them.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, DeviceId, GrantId, LinkId, pb};

use super::session::Session;
use super::{Delivering, Sessions};
use crate::custody::{Custody, Reader, Wanted};
use crate::fence::{Fence, Sockets};

const BACKLOG_BYTES_MAX: usize = 64 << 10;
/// Few are longer, so a batch seldom passes the device's limit by more than one.
const RECEIPT_BYTES_GUESS: u64 = 256;
const LATE_REMINDERS_MAX: usize = 256;
/// After this long a wait for the disk, the device is sent on to another custodian.
const SYNC_PATIENCE: Duration = Duration::from_millis(1_500);

impl Session {
    /// Returns whether all are sent.
    fn send_reminders(
        &mut self,
        net: &mut Sockets,
        (link, now): (LinkId, BootTime),
        fence: &mut Fence,
        custody: &mut Custody,
    ) -> bool {
        // Nobody has asked for these, so a budget has set nothing aside for them but its credit.
        let is_frugal = self.stream.as_ref().is_some_and(|stream| stream.frugal_from > 0);
        if !is_frugal || fence.credit_left(link) > 0 {
            self.want_late_reminders();
        }
        let awaits_slips = !self.reminders.is_idle()
            && self.served().is_some_and(|(device, _)| custody.may_lose_slips(device));
        self.awaits_slips_since = awaits_slips.then(|| self.awaits_slips_since.unwrap_or(now));
        while !awaits_slips
            && !self.reminders.is_idle()
            && net.backlog(link) < BACKLOG_BYTES_MAX
            && let count_max @ 1.. = self.reminder_bytes_left.div_ceil(RECEIPT_BYTES_GUESS)
            && let Some(receipts) =
                self.reminders.next_batch_of(&mut custody.mail_mut(), Reader::Session(link), count_max)
        {
            let bytes = receipts.iter().map(|receipt| receipt.len() as u64).sum();
            self.reminder_bytes_left = self.reminder_bytes_left.saturating_sub(bytes);
            fence.tell(net, link, ToDevice::Reminders(pb::Receipts { receipts }));
            self.is_end_due = true;
        }
        if self.reminders.is_idle() && std::mem::take(&mut self.is_end_due) && self.wants_ends {
            fence.tell(net, link, ToDevice::Synced(pb::Synced {}));
        }
        self.reminders.is_idle() && self.late_reminders.is_empty()
    }

    fn want_late_reminders(&mut self) {
        for (grant, wanted) in std::mem::take(&mut self.late_reminders) {
            self.reminders.want(grant, wanted);
        }
    }
}

impl Delivering<'_> {
    /// Returns whether all are sent.
    pub(super) fn send_reminders(&mut self, net: &mut Sockets, link: LinkId) -> bool {
        let (now, Some(session)) = (self.view.now, self.sessions.all.get_mut(&link)) else { return false };
        let are_sent = session.send_reminders(net, (link, now), self.fence, self.custody);
        if session.awaits_slips_since.is_some_and(|since| now - since >= SYNC_PATIENCE) {
            self.tell_of_delay(net, link, pb::Reason::Busy);
        }
        are_sent
    }
}

impl Sessions {
    /// For a receipt that has come from a peer.
    pub(crate) fn remind(&mut self, device: DeviceId, grant: GrantId, wanted: Wanted) {
        for link in self.by_device.get(&device).cloned().unwrap_or_default() {
            if let Some(session) = self.wake(link) {
                session.late_reminders.push((grant, wanted));
                if session.late_reminders.len() > LATE_REMINDERS_MAX {
                    session.want_late_reminders();
                }
            }
        }
    }
}
