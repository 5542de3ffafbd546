//! One device link, and the permitted writes that its socket may still hold.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use postern_gate::{Gate, Permitted, Stamp, Verdict};
use postern_wire::limits::LEASE_AGE_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, BundleId, GrantId, LinkId, Time, pb};

use super::encoding::{Batch, Encoded, Encoder, Encoders, Waiting, is_of_bundle};
use super::sockets::Sockets;
use crate::custody::Directory;

/// Asking the kernel costs a system call, so writes are remembered for longer than needed.
const FORGET_INTERVAL: Duration = Duration::from_secs(2);
const REMEMBERED_WRITES_MAX: usize = 512;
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
    /// Its limit for mail that is not urgent, while its application is behind.
    pub(super) ordinary_credit: u64,
    wants_packing: bool,
    /// `None` while a worker has it.
    encoder: Option<Encoder>,
    /// Frames that have yet to reach the encoder.
    waiting: Vec<Waiting>,
    /// About what those take, and the ones that the worker has.
    waiting_bytes: usize,
    away_bytes: usize,
    /// How many of the exposures, at their end, are [`UNWRITTEN`].
    unwritten: usize,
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
            ordinary_credit: u64::MAX,
            wants_packing: false,
            encoder: Some(Encoder::default()),
            waiting: Vec::new(),
            waiting_bytes: 0,
            away_bytes: 0,
            unwritten: 0,
            exposures: VecDeque::new(),
            deadline: None,
            forget_at: BootTime::default(),
            quiet_since: BootTime::default(),
        }
    }

    pub(super) fn shorten(&mut self, collect: &pb::Collect) {
        self.wants_packing |= collect.pack;
    }

    pub(super) fn credit_left(&self) -> u64 {
        self.credit.saturating_sub(self.written + self.unwritten_bytes() as u64)
    }

    pub(super) fn ordinary_credit_left(&self) -> u64 {
        self.ordinary_credit.saturating_sub(self.written + self.unwritten_bytes() as u64)
    }

    pub(super) fn is_unlimited(&self) -> bool {
        self.credit == u64::MAX
    }

    pub(super) fn is_encoding(&self) -> bool {
        self.encoder.is_none()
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
        assert!(!is_of_bundle(&frame), "a bundle needs a permit");
        self.put(net, frame);
    }

    /// With `may_wait`, the frame is kept for a batch, unless the device counts every byte.
    pub(super) fn hand_over(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        bundle: BundleId,
        permitted: Permitted<'_>,
        may_wait: bool,
    ) {
        let (permit, frame) = permitted.into_parts();
        if self.exposures.is_empty() {
            self.forget_at = now + FORGET_INTERVAL;
        } else if self.exposures.len().is_multiple_of(REMEMBERED_WRITES_MAX) {
            self.forget_what_has_left(net);
        }
        self.deadline = self.deadline.into_iter().chain(permit.until()).min();
        self.exposures.push_back(Exposure {
            end: UNWRITTEN,
            grant: permit.grant(),
            bundle,
            stamp: permit.stamp(),
            until: permit.until(),
        });
        self.unwritten += 1;
        if may_wait && self.is_unlimited() { self.keep_waiting(net, frame) } else { self.put(net, frame) }
    }

    /// Writes all that has been handed over, or has a worker encode it.
    pub(super) fn flush(&mut self, net: &mut Sockets, encoders: Option<&mut Box<dyn Encoders>>) {
        if !self.waiting.is_empty()
            && let Some(encoders) = encoders
            && encoders.wants(self.waiting_bytes)
            && let Some(encoder) = self.take_encoder()
        {
            self.away_bytes = mem::take(&mut self.waiting_bytes);
            let frames = mem::take(&mut self.waiting);
            encoders.begin(Batch { link: self.link, encoder, frames, bytes: self.away_bytes });
        } else if let Some(mut encoder) = self.encode_waiting(net) {
            encoder.flush(&mut self.writer(net));
            self.encoder = Some(encoder);
        }
    }

    /// [`Self::flush`] must follow, for the frames that have come meanwhile.
    pub(super) fn take_encoded(&mut self, net: &mut Sockets, encoded: Encoded) {
        (self.encoder, self.away_bytes) = (Some(encoded.encoder), 0);
        encoded.frames.into_iter().for_each(|(bytes, permits)| self.note_written(bytes, permits));
        encoded.stretches.into_iter().for_each(|stretch| net.write_stretch(self.link, stretch));
        net.announce(self.link, self.waiting_bytes);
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
        self.waiting_bytes + self.away_bytes + self.encoder.as_ref().map_or(0, Encoder::unwritten_bytes)
    }

    fn keep_waiting(&mut self, net: &mut Sockets, frame: ToDevice) {
        self.waiting_bytes += size_of::<u32>() + frame.encoded_len();
        self.waiting.push(frame.into());
        net.announce(self.link, self.waiting_bytes + self.away_bytes);
    }

    fn put(&mut self, net: &mut Sockets, frame: ToDevice) {
        let Some(mut encoder) = self.encode_waiting(net) else { return self.keep_waiting(net, frame) };
        encoder.put(frame, &mut self.writer(net));
        self.encoder = Some(encoder);
    }

    fn take_encoder(&mut self) -> Option<Encoder> {
        let mut encoder = self.encoder.take()?;
        if self.wants_packing {
            encoder.begin_to_pack();
        }
        Some(encoder)
    }

    /// Returns the encoder, which is to be put back. Does nothing while a worker has that.
    fn encode_waiting(&mut self, net: &mut Sockets) -> Option<Encoder> {
        let mut encoder = self.take_encoder()?;
        if mem::take(&mut self.waiting_bytes) > 0 {
            net.announce(self.link, 0);
            mem::take(&mut self.waiting)
                .into_iter()
                .for_each(|frame| encoder.put(frame.into(), &mut self.writer(net)));
        }
        Some(encoder)
    }

    fn writer(&mut self, net: &mut Sockets) -> impl FnMut(pb::ToDevice, usize) {
        |frame, permits| self.note_written(net.write(self.link, &frame), permits)
    }

    /// A parcel counts as on this host until all of its frame has left.
    fn note_written(&mut self, bytes: usize, permits: usize) {
        self.written += bytes as u64;
        let first = self.exposures.len() - self.unwritten;
        self.exposures.range_mut(first..first + permits).for_each(|exposure| exposure.end = self.written);
        self.unwritten -= permits;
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
