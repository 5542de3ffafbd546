//! The application's side of sending files.

use postern_device::{Attachment, Device, Error, FileDelivery, FileInfo, FileState};
use postern_history::Event;
use postern_wire::limits::PIECE_BYTES;
use postern_wire::{BundleId, Hash, IdMap};

use super::observer::Observer;
use crate::clock::{self, Micros};
use crate::order::Orphan;
use crate::payload;
use crate::recorder::Hex;

/// Stores a new file in the device, and gives its digest too.
pub(super) fn make_up(device: &mut Device, bytes: u32, due: Micros) -> Result<(Attachment, [u8; 16]), Error> {
    FileInfo::check_size(bytes.into())?;
    let bytes = bytes as usize;
    let count = bytes.div_ceil(PIECE_BYTES).max(1);
    // Each piece starts one byte further into this.
    let mut block = vec![0; bytes.min(PIECE_BYTES) + count];
    payload::fill(&mut block, due, &mut rand::rng());
    let pieces =
        Vec::from_iter((0..count).map(|it| &block[it..][..PIECE_BYTES.min(bytes - it * PIECE_BYTES)]));
    let mut sealer = device.begin_file("fleet.bin", "application/octet-stream")?;
    pieces.iter().try_for_each(|piece| device.store_pieces(sealer.seal(piece)?.as_slice()))?;
    Ok((sealer.finish(), Hash::of(&pieces).first_half()))
}

/// Their ids, by bundle and recipient.
#[derive(Clone, Default)]
pub(super) struct SentFiles {
    /// Those that are neither accepted nor given up.
    unanswered: IdMap<(BundleId, String), BundleId>,
    unended: IdMap<(BundleId, String), BundleId>,
}

impl SentFiles {
    pub(super) fn count_unanswered(&self) -> usize {
        self.unanswered.len()
    }

    pub(super) fn add(&mut self, bundle: BundleId, to: &[String], file: BundleId) {
        for files in [&mut self.unanswered, &mut self.unended] {
            files.extend(to.iter().map(|name| ((bundle, name.clone()), file)));
        }
    }

    pub(super) fn missing_from(&self, backup: &Self) -> impl Iterator<Item = Orphan> {
        let missing = self.unanswered.iter().filter(|(key, _)| !backup.unanswered.contains_key(*key));
        missing.map(|((_, to), file)| (file.0, to.clone()))
    }

    pub(super) fn hear(&mut self, told: &FileDelivery, observer: &mut Observer) {
        if told.state != FileState::Queued
            && let Some(file) = self.unanswered.remove(&(told.bundle, told.to.clone()))
        {
            let (at, id, to) = (clock::now(), Hex::of(file.0), vec![told.to.as_str()]);
            observer.record(match told.state {
                FileState::Accepted | FileState::Delivered => Event::Accepted { at, id: id.as_str(), to },
                state => Event::Refused { at, id: id.as_str(), to, reason: state.code() },
            });
        }
        if let Some(file) = told.outcome.and_then(|_| self.unended.remove(&(told.bundle, told.to.clone()))) {
            let (at, id) = (clock::now(), Hex::of(file.0));
            observer.record(Event::Told { at, id: id.as_str(), to: &told.to, state: told.state.code() });
        }
    }
}
