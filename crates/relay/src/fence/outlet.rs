//! One device link, and the permitted writes that its socket may still hold.

use std::collections::VecDeque;
use std::time::Duration;

use postern_gate::{Gate, Permitted, Stamp, Verdict};
use postern_wire::limits::LEASE_AGE_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, BundleId, GrantId, LinkId, Packer, Time, pb};

use super::sockets::Sockets;
use crate::custody::Directory;

/// Asking the kernel costs a system call, so writes are remembered for longer than needed.
const FORGET_INTERVAL: Duration = Duration::from_secs(2);
const REMEMBERED_WRITES_MAX: usize = 512;
/// A frame of packed parcels ends once it has this much. A device uses none of a frame until it has all of it.
const PACKED_FRAME_BYTES: usize = 2 << 10;
/// The end of a parcel whose frame is not written yet. No count of bytes that have left reaches it.
const UNWRITTEN: u64 = u64::MAX;

/// A permitted write whose bytes may still be on this host.
struct Exposure {
    /// Its end, counted in the link's bytes.
    end: u64,
    grant: GrantId,
    bundle: BundleId,
    stamp: Stamp,
    /// `None` for a notice.
    until: Option<Time>,
}

pub(super) struct Outlet {
    link: LinkId,
    written: u64,
    /// The device's own limit on `written`, which keeps the buffers of a slow link short.
    pub(super) credit: u64,
    /// Set once the device has asked for it.
    packer: Option<Packer>,
    exposures: VecDeque<Exposure>,
    /// The earliest `until` among them.
    deadline: Option<Time>,
    forget_at: BootTime,
    pub(super) quiet_since: BootTime,
}

impl Outlet {
    pub(super) fn new(link: LinkId) -> Self {
        Self {
            link,
            written: 0,
            credit: u64::MAX,
            packer: None,
            exposures: VecDeque::new(),
            deadline: None,
            forget_at: BootTime::default(),
            quiet_since: BootTime::default(),
        }
    }

    pub(super) fn shorten(&mut self, collect: &pb::Collect) {
        if collect.pack {
            self.packer.get_or_insert_default();
        }
    }

    pub(super) fn credit_left(&self) -> u64 {
        self.credit.saturating_sub(self.written + self.unwritten_bytes() as u64)
    }

    pub(super) fn written(&self) -> u64 {
        self.written
    }

    pub(super) fn left(&self, net: &Sockets) -> u64 {
        self.written.saturating_sub(net.unconfirmed(self.link) as u64)
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    pub(super) fn expires_by(&self, time: Time) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= time)
    }

    /// What expires soon brings the dead-man timer forward, so it is forgotten as early as can be.
    pub(super) fn tidy(&mut self, net: &Sockets, now: BootTime, late: Time) {
        if now >= self.forget_at || self.expires_by(late + LEASE_AGE_MAX) {
            self.forget_what_has_left(net);
            self.forget_at = now + FORGET_INTERVAL;
        }
    }

    /// Whether the gate would still allow every byte that the socket may hold.
    pub(super) fn is_still_permitted(
        &mut self,
        net: &Sockets,
        now: BootTime,
        gate: &Gate,
        directory: &Directory,
    ) -> bool {
        let renew_permit = |exposure: &mut Exposure| {
            let edge = directory.edge(exposure.grant);
            match edge.map(|edge| gate.check(now, &edge.terms, exposure.stamp)) {
                Some(Verdict::Release(permit)) => {
                    // The grant may have been renewed.
                    exposure.until = exposure.until.and(permit.until());
                    true
                }
                Some(Verdict::Notice(_)) => exposure.until.is_none(),
                _ => false,
            }
        };
        let is_permitted = self.exposures.iter_mut().all(renew_permit) || {
            self.forget_what_has_left(net);
            self.exposures.iter_mut().all(renew_permit)
        };
        self.find_deadline();
        is_permitted
    }

    /// Whether the socket may hold more than a notice of a bundle that is picked.
    pub(super) fn holds(&mut self, net: &Sockets, is_picked: impl Fn(GrantId, BundleId) -> bool) -> bool {
        let is_of_picked =
            |exposure: &Exposure| exposure.until.is_some() && is_picked(exposure.grant, exposure.bundle);
        self.exposures.iter().any(is_of_picked) && {
            self.forget_what_has_left(net);
            self.exposures.iter().any(is_of_picked)
        }
    }

    /// For frames that carry nothing of a bundle.
    pub(super) fn tell(&mut self, net: &mut Sockets, frame: ToDevice) {
        let is_of_bundle = matches!(frame, ToDevice::Parcel(_) | ToDevice::Packed(_) | ToDevice::Download(_));
        assert!(!is_of_bundle, "a bundle needs a permit");
        self.write(net, frame);
    }

    pub(super) fn hand_over(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        bundle: BundleId,
        permitted: Permitted<'_>,
    ) {
        let (permit, mut frame) = permitted.into_parts();
        if self.exposures.is_empty() {
            self.forget_at = now + FORGET_INTERVAL;
        } else if self.exposures.len().is_multiple_of(REMEMBERED_WRITES_MAX) {
            self.forget_what_has_left(net);
        }
        let is_packed = match (&mut frame, &mut self.packer) {
            (ToDevice::Parcel(parcel), Some(packer)) => packer.pack(parcel),
            _ => false,
        };
        if !is_packed {
            self.write(net, frame);
        }
        self.deadline = self.deadline.into_iter().chain(permit.until()).min();
        self.exposures.push_back(Exposure {
            end: if is_packed { UNWRITTEN } else { self.written },
            grant: permit.grant(),
            bundle,
            stamp: permit.stamp(),
            until: permit.until(),
        });
        if self.unwritten_bytes() >= PACKED_FRAME_BYTES {
            self.flush(net);
        }
    }

    /// Writes the parcels that have been packed. Each counts as on this host until all of their frame has left.
    pub(super) fn flush(&mut self, net: &mut Sockets) {
        let Some(frame) = self.packer.as_mut().and_then(Packer::take_frame) else { return };
        self.write(net, frame);
        for exposure in self.exposures.iter_mut().rev().take_while(|exposure| exposure.end == UNWRITTEN) {
            exposure.end = self.written;
        }
    }

    /// Nobody watches a closed link, so it says its last words only if no bundle is waiting in front of them.
    pub(super) fn close(&mut self, net: &mut Sockets, last: ToDevice) {
        self.forget_what_has_left(net);
        if self.exposures.is_empty() {
            self.tell(net, last);
            net.close(self.link);
        } else {
            net.reset(self.link);
        }
    }

    fn unwritten_bytes(&self) -> usize {
        self.packer.as_ref().map_or(0, Packer::frame_bytes)
    }

    /// No frame overtakes a packed parcel.
    fn write(&mut self, net: &mut Sockets, frame: ToDevice) {
        self.flush(net);
        self.written += net.write(self.link, &pb::ToDevice { kind: Some(frame) }) as u64;
    }

    fn forget_what_has_left(&mut self, net: &Sockets) {
        if self.exposures.is_empty() {
            return;
        }
        let left = self.left(net);
        self.exposures.drain(..self.exposures.partition_point(|exposure| exposure.end <= left));
        self.exposures.shrink_to(self.exposures.len() * 2);
        self.find_deadline();
    }

    fn find_deadline(&mut self) {
        self.deadline = self.exposures.iter().filter_map(|exposure| exposure.until).min();
    }
}
