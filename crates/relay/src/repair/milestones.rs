//! Notes on the disk when all partitions were last whole. No note makes a restarted relay whole, since the disk may be
//! an old one. But even an old disk has all that came before its note, and mail from before then can be put in order.
//!
//! If only the process was restarted, the store's witness shows that the disk has lost nothing since the note. All mail
//! can then be put in order. The witness knows only this host, so it makes no relay whole either. If it shows
//! that the disk is an old one, the note is written again to say so, since the witness ends with the boot.

use std::time::Duration;

use bytes::Buf;
use postern_store::Recovery;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, Time, pb};

use super::{Merges, Repairing};
use crate::custody::{SignedKind, number_in};

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Milestones {
    /// The last note's time was taken then.
    noted_at: Option<BootTime>,
    /// The last note's.
    epoch: u64,
    last_arrival: BootTime,
}

impl Merges {
    pub(crate) fn bundle_kept(&mut self, now: BootTime) {
        self.milestones.last_arrival = now;
    }
}

impl Repairing<'_> {
    pub(crate) fn recall_milestone(&mut self, found: Recovery) {
        let Some(note) = self.custody.signed_records().newest(SignedKind::Whole) else { return };
        let mut fields = note.payload.get(size_of::<u64>()..).unwrap_or_default();
        match (fields.try_get_u64(), fields.try_get_u64()) {
            (Ok(epoch), Ok(_)) if found.is_unbroken => {
                self.replicas.recall_whole(epoch, Time(u64::MAX), false)
            }
            (Ok(epoch), Ok(time)) if found.damaged == 0 => {
                let is_old = found.is_old || fields.try_get_u64().is_ok_and(|is_old| is_old != 0);
                self.replicas.recall_whole(epoch, Time(time), is_old);
                if found.is_old {
                    self.write_milestone(epoch, Time(time), true);
                }
            }
            _ => self.void_milestone(),
        }
    }

    /// An idle relay writes none, once the last is well past its last bundle and names the present epoch.
    pub(super) fn note_milestone(&mut self) {
        let (Milestones { noted_at, epoch, last_arrival }, now) =
            (&mut self.merges.milestones, self.view.now);
        let is_outdated = |at| at < *last_arrival + CHECKPOINT_WIDTH_MAX + INTERVAL;
        let is_due =
            |at: BootTime| now >= at + INTERVAL && is_outdated(at) || *epoch != self.view.layout.epoch;
        if noted_at.is_none_or(is_due)
            && let Ok(time) = self.view.gate.open(now)
            && self.replicas.iter().all(|(_, replica)| replica.is_whole())
        {
            (*noted_at, *epoch) = (Some(now), self.view.layout.epoch);
            self.write_milestone(self.view.layout.epoch, time.early, false);
            self.custody.set_marking(true);
        }
    }

    /// A record that is only freed comes back at the next boot.
    pub(super) fn void_milestone(&mut self) {
        self.merges.milestones.noted_at = None;
        self.custody.set_marking(false);
        self.write_milestone(0, Time(0), false);
    }

    fn write_milestone(&mut self, epoch: u64, time: Time, is_old: bool) {
        let serial =
            self.custody.signed_records().newest(SignedKind::Whole).map_or(0, |it| number_in(&it) + 1);
        let payload = [serial, epoch, time.0, is_old.into()].map(u64::to_be_bytes).concat().into();
        self.custody.save_signed(SignedKind::Whole, 0, &pb::Signed { payload, ..Default::default() });
    }
}
