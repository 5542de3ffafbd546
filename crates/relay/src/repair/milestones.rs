//! Notes on the disk when all partitions were last whole. No note makes a restarted relay whole, since the disk may be
//! an old one. But even an old disk has all that came before its note, and mail from before then can be put in order.

use std::time::Duration;

use bytes::Buf;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, Time, pb};

use super::{Merges, Repairing};
use crate::custody::{SignedKind, number_in};

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Milestones {
    /// The last note's time was taken then.
    noted_at: Option<BootTime>,
    last_arrival: BootTime,
}

impl Merges {
    pub(crate) fn bundle_kept(&mut self, now: BootTime) {
        self.milestones.last_arrival = now;
    }
}

impl Repairing<'_> {
    pub(crate) fn recall_milestone(&mut self, is_damaged: bool) {
        let Some(note) = self.custody.signed_records().newest(SignedKind::Whole) else { return };
        let mut fields = note.payload.get(size_of::<u64>()..).unwrap_or_default();
        match (fields.try_get_u64(), fields.try_get_u64()) {
            (Ok(epoch), Ok(time)) if !is_damaged => self.replicas.recall_whole(epoch, Time(time)),
            _ => self.void_milestone(),
        }
    }

    /// An idle relay writes none, once the last is well past its last bundle.
    pub(super) fn note_milestone(&mut self) {
        let (Milestones { noted_at, last_arrival }, now) = (&mut self.merges.milestones, self.view.now);
        let is_due =
            |at: BootTime| now >= at + INTERVAL && at < *last_arrival + CHECKPOINT_WIDTH_MAX + INTERVAL;
        if noted_at.is_none_or(is_due)
            && let Ok(time) = self.view.gate.open(now)
            && self.replicas.iter().all(|(_, replica)| replica.is_whole())
        {
            *noted_at = Some(now);
            self.write_milestone(self.view.layout.epoch, time.early);
        }
    }

    /// A record that is only freed comes back at the next boot.
    pub(super) fn void_milestone(&mut self) {
        self.merges.milestones.noted_at = None;
        self.write_milestone(0, Time(0));
    }

    fn write_milestone(&mut self, epoch: u64, time: Time) {
        let serial =
            self.custody.signed_records().newest(SignedKind::Whole).map_or(0, |it| number_in(&it) + 1);
        let payload = [serial, epoch, time.0].map(u64::to_be_bytes).concat().into();
        self.custody.save_signed(SignedKind::Whole, 0, &pb::Signed { payload, ..Default::default() });
    }
}
