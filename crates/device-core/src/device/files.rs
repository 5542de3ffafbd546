//! A device's calls for files. The platform gives and takes their bytes a piece at a time.

use bytes::Bytes;
use postern_wire::BundleId;

use super::Device;
use crate::inbox::{ReceivedFiles, add_file_outcome};
use crate::outbox::files::{self, staging};
use crate::parts::Parts;
use crate::{
    Attacher, Error, Event, FileDelivery, FileSealer, IncomingFile, ParkedPieces, Result, SealedPiece,
    Staging, records,
};

impl Device {
    /// Seal each piece with it, [store](Self::store_pieces) them in their order, and give its
    /// [attachment](FileSealer::finish) to a [`Draft`](crate::Draft).
    pub fn begin_file(&mut self, name: &str, media_type: &str) -> Result<FileSealer> {
        FileSealer::new(name, media_type, &mut self.parts.tx.entropy)
    }

    /// All or none, in one transaction.
    pub fn store_pieces(&mut self, pieces: &[SealedPiece]) -> Result<()> {
        self.with_room(self.parts.tx.now, |Parts { tx, .. }| {
            pieces.iter().try_for_each(|piece| {
                staging::park_piece(tx, piece).and_then(|it| staging::store_piece(tx, &it))
            })
        })
    }

    /// With [`Self::store_parked`] it does the same, for more pieces than memory should hold.
    pub fn park_piece(&mut self, parked: &mut ParkedPieces, piece: &SealedPiece) -> Result<()> {
        self.with_room(self.parts.tx.now, |Parts { tx, .. }| staging::park_piece(tx, piece))
            .map(|piece| parked.0.push(piece))
    }

    pub fn store_parked(&mut self, parked: &mut ParkedPieces) -> Result<()> {
        self.change(|Parts { tx, .. }| {
            parked.0.iter().try_for_each(|piece| staging::store_piece(tx, piece))
        })?;
        parked.0.clear();
        Ok(())
    }

    /// Starts anew the ten minutes for which these are kept without a bundle. Call it while a slow source is read.
    pub fn keep_files(&mut self, files: &[Staging]) -> Result<()> {
        self.change(|Parts { tx, .. }| files.iter().try_for_each(|file| staging::keep(tx, *file)))
    }

    /// Erases a file that is not to be sent after all. It does nothing once a bundle lists the file.
    pub fn discard_file(&mut self, staging: Staging) -> Result<()> {
        self.change(|Parts { tx, .. }| staging::discard(tx, staging))
    }

    /// Those that have stored files which no bundle lists.
    pub fn attachers(&mut self) -> Result<Vec<Attacher>> {
        staging::attachers(&mut self.parts.tx)
    }

    /// Erases such files of the attachers that have ended, and gives their room back.
    pub fn discard_files_of(&mut self, has_ended: impl Fn(Attacher) -> bool) -> Result<()> {
        for attacher in self.attachers()?.into_iter().filter(|it| has_ended(*it)) {
            // A new process may have drawn its number since.
            self.change(|Parts { tx, .. }| match has_ended(attacher) {
                true => staging::discard_all(tx, attacher),
                false => Ok(()),
            })?;
            self.scrub();
        }
        Ok(())
    }

    /// The state of a sent bundle's files, by file and then by recipient.
    pub fn file_deliveries(&mut self, id: BundleId) -> Result<Vec<FileDelivery>> {
        self.parts.read(|parts| files::deliveries(&mut parts.tx, id))
    }

    /// The sent files that have not ended, or whose ends are not confirmed, oldest first.
    pub fn sent_files(&mut self) -> Result<Vec<FileDelivery>> {
        self.parts.read(|parts| files::unfinished(&mut parts.tx))
    }

    /// Whether it has yet to ask relays about files that a restore may have taken from it half sent. A link that collects
    /// begins that, and a `sync` waits for its end.
    pub fn seeks_lost_files(&mut self) -> Result<bool> {
        files::Orphans::is_search_due(&mut self.parts.tx)
    }

    /// Stops the ends with these [numbers](FileDelivery::outcome) from coming again.
    pub fn confirm_file_outcomes(&mut self, numbers: &[u64]) -> Result<()> {
        self.change(|Parts { tx, .. }| {
            numbers.iter().try_for_each(|number| files::confirm_outcome(tx, *number))
        })
    }

    /// As [`number_outcomes`](Self::number_outcomes), for the end of a file. It removes a received one, so save that first.
    pub fn number_end_of_file(&mut self, seen: &Event) -> Result<()> {
        self.change(|Parts { tx, inbox, .. }| match seen {
            Event::File(end) => inbox.replace_file_by_item(tx, end),
            Event::FileDelivery(end @ FileDelivery { outcome: Some(number), .. })
                if tx.records.find(&records::file_outcomes().number(*number))?.is_some() =>
            {
                files::confirm_outcome(tx, *number)?;
                add_file_outcome(tx, end.clone())
            }
            _ => Ok(()),
        })
    }

    /// Notes where the application saves files, for a process that reads their numbered ends later.
    pub fn note_folder(&mut self, folder: &[u8]) -> Result<()> {
        self.change(|Parts { tx, inbox, .. }| {
            let mut folders = tx.records.find(&records::folders())?.unwrap_or_default();
            if folders.last().is_some_and(|(last, _)| last == folder) {
                return Ok(());
            }
            let confirmed = inbox.confirmed(tx)?;
            folders.iter_mut().for_each(|(_, through)| *through = tx.counters.inbox.min(*through));
            folders.retain(|(other, through)| other != folder && *through > confirmed);
            folders.push((folder.into(), u64::MAX));
            tx.records.put(&records::folders(), &folders)
        })
    }

    /// The [noted](Self::note_folder) ones that the files of unconfirmed items may be in, the latest first.
    pub fn folders(&mut self) -> Result<Vec<Vec<u8>>> {
        let folders = self.parts.tx.records.find(&records::folders())?.unwrap_or_default();
        Ok(folders.into_iter().rev().map(|(folder, _)| folder).collect())
    }

    /// All that received bundles have listed and that are not removed, oldest first.
    pub fn files(&mut self) -> Result<Vec<IncomingFile>> {
        self.note_interest_in_files();
        self.parts.read(|parts| ReceivedFiles::all(&mut parts.tx))
    }

    /// `None` once it is removed.
    pub fn file(&mut self, number: u64) -> Result<Option<IncomingFile>> {
        self.note_interest_in_files();
        self.parts.read(|parts| ReceivedFiles::find(&mut parts.tx, number))
    }

    /// While they are put off, files wait at the relays and bundles come as ever. They are not at each start.
    pub fn put_files_off(&mut self, is_put_off: bool) {
        self.parts.inbox.files.wishes.set_all(is_put_off);
    }

    /// The same for one file, until the next call for all.
    pub fn put_file_off(&mut self, number: u64, is_put_off: bool) {
        self.parts.inbox.files.wishes.set_one(number, is_put_off);
    }

    /// A piece of a delivered file, from 0. `None` past the last. If the disk has damaged a file that is not signed for,
    /// that file has another end to come.
    pub fn read_piece(&mut self, number: u64, index: u32) -> Result<Option<Bytes>> {
        self.note_interest_in_files();
        let piece = ReceivedFiles::read(&mut self.parts.tx, number, index);
        if matches!(piece, Err(Error::Damaged(_)))
            && self.change(|Parts { tx, inbox, .. }| inbox.note_lost_file(tx, number))?
        {
            // A link asks for each file once.
            (self.must_hang_up, self.reported) = (true, None);
            return Err(Error::Io("the disk has damaged the file, so it is being fetched again".into()));
        }
        piece
    }

    /// Erases a received file. One that is still coming is declined, and its sender is told so.
    pub fn remove_file(&mut self, number: u64) -> Result<()> {
        self.change(|Parts { tx, inbox, .. }| inbox.remove_file(tx, number))
    }

    /// The application's next process may sync before it asks. If the store cannot note that now, a later call does.
    fn note_interest_in_files(&mut self) {
        self.parts.inbox.files.wishes.note_interest();
        if self.parts.tx.counters.files > 0 && !self.parts.inbox.files.are_handled() {
            self.change(|Parts { tx, inbox, .. }| inbox.files.note_handled(tx)).ok();
        }
    }

    pub(super) fn has_end_of_file(&mut self) -> Result<bool> {
        self.parts.read(|Parts { tx, inbox, outbox, .. }| {
            Ok(self.shows_inbox && inbox.files.has_end(tx)? || outbox.files.has_outcome(tx)?)
        })
    }

    pub(super) fn next_end_of_file(&mut self) -> Result<Option<Event>> {
        self.parts.read(|Parts { tx, inbox, outbox, .. }| {
            if self.shows_inbox
                && let Some(file) = inbox.files.next_end(tx)?
            {
                return Ok(Some(Event::File(file)));
            }
            Ok(outbox.files.next_outcome(tx)?.map(Event::FileDelivery))
        })
    }

    pub(super) fn change<T>(&mut self, work: impl FnOnce(&mut Parts) -> Result<T>) -> Result<T> {
        self.parts.transact(self.parts.tx.now, work)
    }
}
