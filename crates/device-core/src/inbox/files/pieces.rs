//! Stores the opened pieces of coming files, several to a sync, and checks each whole file's hash.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::{BootTime, BundleId};

use super::ReceivedFiles;
use crate::files::{RunningHash, fill_a_transaction};
use crate::inbox::Inbox;
use crate::records::{self, Key};
use crate::store::Parked;
use crate::transaction::Transaction;
use crate::{Error, Event, FileState, Result};

/// How much a killed process has to fetch again.
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(250);
/// Of the pieces that an earlier process has stored, in one poll.
const HASHED_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Arriving {
    /// They follow the stored ones.
    unsaved: Vec<(BundleId, Parked)>,
    save_at: Option<BootTime>,
    hash: RunningHash,
    /// The piece whose chunks have come last.
    pub(super) begun: Option<BundleId>,
}

pub(super) fn key(number: u64, seq: u32) -> Key<Bytes> {
    records::received_pieces().number(number).number(seq)
}

pub(super) fn erase(tx: &mut Transaction, number: u64) -> Result<()> {
    tx.needs_scrub = true;
    tx.records.delete(&records::received_pieces().number(number))
}

impl ReceivedFiles {
    /// `None` unless the file is coming, and lacks one.
    pub(super) fn next_piece(&self, number: u64) -> Option<u32> {
        let file = self.stored.coming.get(&number)?;
        let unsaved = self.arriving.get(&number).map_or(0, |it| it.unsaved.len() as u32);
        Some(file.pieces + unsaved + 1).filter(|seq| *seq <= file.shown.info.pieces())
    }

    pub(super) fn lacks_pieces(&self, number: u64) -> bool {
        self.next_piece(number).is_some()
    }

    /// The bytes that have yet to come.
    pub(super) fn rest(&self, number: u64) -> u64 {
        self.next_piece(number).map_or(0, |next| {
            let info = &self.stored.coming[&number].shown.info;
            info.bytes - info.bytes_in(next - 1)
        })
    }

    /// Whether pieces wait to be stored, or a file to be checked.
    pub(crate) fn is_busy(&self) -> bool {
        self.arriving.values().any(|it| it.save_at.is_some())
            || self.stored.coming.keys().any(|number| !self.lacks_pieces(*number))
    }

    /// For the [next](Self::next_piece) one.
    pub(super) fn take_piece(
        &mut self,
        tx: &mut Transaction,
        number: u64,
        seq: u32,
        (id, piece): (BundleId, Bytes),
    ) -> Result<()> {
        let parked = tx.records.park(&piece)?;
        let arriving = self.arriving.entry(number).or_default();
        if arriving.hash.pieces + 1 == seq {
            arriving.hash.add(&piece);
        }
        arriving.unsaved.push((id, parked));
        arriving.save_at.get_or_insert(tx.now + UNSAVED_TIME_MAX);
        Ok(())
    }

    /// The stored pieces that they follow may have been rolled back.
    pub(in crate::inbox) fn drop_unsaved(&mut self) {
        self.arriving.clear();
    }

    fn save(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        let Some((file, arriving)) = self.stored.coming.get_mut(&number).zip(self.arriving.get_mut(&number))
        else {
            return Ok(());
        };
        arriving.save_at = None;
        for (id, piece) in std::mem::take(&mut arriving.unsaved) {
            (file.pieces, file.last_piece) = (file.pieces + 1, id);
            tx.records.put_parked(&key(number, file.pieces), &piece)?;
        }
        file.shown.received_bytes = file.shown.info.bytes_in(file.pieces);
        if file.pieces < file.shown.info.pieces() {
            tx.emit(Event::File(file.shown.clone()));
        }
        file.save(tx)
    }

    /// For a file that is stored whole. Returns whether it has its hash, once that is known.
    fn check_some(&mut self, tx: &mut Transaction, number: u64) -> Result<Option<bool>> {
        let (file, hash) = (&self.stored.coming[&number], &mut self.arriving.entry(number).or_default().hash);
        for seq in (hash.pieces + 1..=file.pieces).take(HASHED_AT_ONCE) {
            match tx.records.get(&key(number, seq)) {
                Err(Error::Damaged(_)) => return Ok(Some(false)),
                piece => hash.add(&piece?),
            }
        }
        Ok((hash.pieces == file.pieces).then(|| hash.so_far() == file.shown.info.sha256))
    }
}

impl Inbox {
    /// Writes `all` pieces, or those that are due. Returns when to be called again.
    pub(in crate::inbox) fn save_pieces(
        &mut self,
        tx: &mut Transaction,
        all: bool,
    ) -> Result<Option<BootTime>> {
        let files = &mut self.files;
        let are_many =
            fill_a_transaction(files.arriving.values().flat_map(|it| &it.unsaved).map(|(_, it)| it));
        let is_due = |number: u64, at| all || are_many || at <= tx.now || !files.lacks_pieces(number);
        let due =
            files.arriving.iter().filter(|(number, it)| it.save_at.is_some_and(|at| is_due(**number, at)));
        for number in Vec::from_iter(due.map(|(number, _)| *number)) {
            files.save(tx, number)?;
        }
        while let Some(&number) = self.files.stored.coming.keys().find(|it| !self.files.lacks_pieces(**it)) {
            let Some(is_right) = self.files.check_some(tx, number)? else {
                return Ok(Some(tx.now + Duration::from_millis(1)));
            };
            self.end_file(tx, number, if is_right { FileState::Delivered } else { FileState::Damaged })?;
        }
        Ok(self.files.arriving.values().filter_map(|it| it.save_at).min())
    }
}
