//! Notes on the disk when all partitions were last whole. No note makes a restarted relay whole, since the disk may be
//! an old one. But even an old disk has all that came before its note, and mail from before then can be put in order.
//!
//! If only the process was restarted, the store's witness shows that the disk has lost nothing since the note. All mail
//! can then be put in order. The witness knows only this host, so it makes no relay whole either. If it shows
//! that the disk is an old one, the note is written again to say so, since the witness ends with the boot.
//!
//! A move has two disks in one zone. The newcomer's has a note from before the move, which an empty disk lacks. The
//! former custodian's note lists the partition as one that it has left intact.

use std::time::Duration;

use bytes::Buf;
use postern_store::Recovery;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, Partition, Time, pb};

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

struct Note {
    epoch: u64,
    /// Zero in a void note.
    time: Time,
    is_old: bool,
    left: Vec<(Partition, u64)>,
}

impl Note {
    fn read(signed: &pb::Signed) -> Option<Self> {
        let mut fields = signed.payload.get(size_of::<u64>()..)?;
        let mut next = || fields.try_get_u64().ok();
        let (epoch, time, is_old) = (next()?, Time(next()?), next().is_some_and(|is_old| is_old != 0));
        let left = std::iter::from_fn(|| Some((next()?.try_into().ok()?, next()?))).collect();
        Some(Self { epoch, time, is_old, left })
    }
}

impl Merges {
    pub(crate) fn bundle_kept(&mut self, now: BootTime) {
        self.milestones.last_arrival = now;
    }
}

impl Repairing<'_> {
    pub(crate) fn recall_milestone(&mut self, found: Recovery) {
        let Some(note) = self.custody.signed_records().newest(SignedKind::Whole) else { return };
        let Some(Note { epoch, time, is_old, left }) = Note::read(&note).filter(|_| found.damaged == 0)
        else {
            return self.void_milestone();
        };
        let (whole_at, is_old) =
            if found.is_unbroken { (Time(u64::MAX), false) } else { (time, is_old || found.is_old) };
        self.replicas.recall_whole(epoch, whole_at, is_old);
        if found.is_old {
            self.replicas.forget_moves();
            self.write_milestone(epoch, time, true);
        } else if !is_old && time > Time(0) {
            self.replicas.recall_moves(self.view, epoch, &left);
        }
    }

    /// The list cannot wait for the next note, which takes every other partition to be whole.
    pub(super) fn note_partitions_left(&mut self) {
        let note = self.custody.signed_records().newest(SignedKind::Whole);
        if let Some(Note { epoch, time, is_old, left }) = note.as_ref().and_then(Note::read)
            && self.replicas.left().any(|it| left.binary_search(&it).is_err())
        {
            self.write_milestone(epoch, time, is_old);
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
        let left = self.replicas.left().flat_map(|(partition, since)| [partition.into(), since]);
        let fields = [serial, epoch, time.0, is_old.into()].into_iter().chain(left);
        let payload = fields.flat_map(u64::to_be_bytes).collect();
        self.custody.save_signed(SignedKind::Whole, 0, &pb::Signed { payload, ..Default::default() });
    }
}
