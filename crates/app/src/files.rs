//! Photos and files on their way in and out. Their bytes stay on the device's shelf, and the history only names them.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_device_core::{Attachment, Error, FileInfo, FileSealer, Store};
use postern_wire::BundleId;

use crate::history::{File, Mark};
use crate::protocol::{Answer, Refusal};
use crate::session::Session;

/// The files of the messages that are being sent, by the page's numbers for those.
#[derive(Default)]
pub(crate) struct Drafts(BTreeMap<u64, Vec<Drafted>>);

struct Drafted {
    sealer: FileSealer,
    file: File,
    thumbnail: Vec<u8>,
}

/// What the device and the history each take of a message's files.
#[derive(Default)]
pub(crate) struct Attached {
    pub stored: Vec<Attachment>,
    /// Each with its thumbnail, which may be empty.
    pub named: NamedFiles,
}

impl Drafts {
    pub(crate) fn take(&mut self, draft: u64) -> Attached {
        let files = self.0.remove(&draft).into_iter().flatten();
        let (stored, named) = files.map(|it| (it.sealer.finish(), (it.file, it.thumbnail))).unzip();
        Attached { stored, named }
    }
}

impl Session {
    pub(crate) fn attach(&mut self, draft: u64, file: File, thumbnail: &[u8]) -> Answer<()> {
        let files = self.drafts.0.entry(draft).or_default();
        Attachment::check_count(files.len() + 1)
            .and(FileInfo::check_size(file.bytes))
            .map_err(|_| Refusal::TooLarge)?;
        // She may have just made some.
        self.vault.forget_room();
        if !self.history.0.has_room_for(file.bytes)? {
            return Err(Refusal::StorageFull);
        }
        let sealer = self.device.begin_file(&file.name, &file.media_type).map_err(|_| Refusal::BadName)?;
        let file = File { number: None, has_thumbnail: !thumbnail.is_empty(), ..file };
        files.push(Drafted { sealer, file, thumbnail: thumbnail.into() });
        Ok(())
    }

    /// To the file that was attached last.
    pub(crate) fn add_piece(&mut self, draft: u64, piece: &[u8]) -> Answer<()> {
        let file = self.drafts.0.get_mut(&draft).and_then(|files| files.last_mut()).ok_or(Refusal::Failed)?;
        Ok(self.device.store_pieces(file.sealer.seal(piece)?.as_slice())?)
    }

    /// It does nothing to files that are sent. What it cannot erase, the device does later.
    pub(crate) fn discard(&mut self, files: &[Attachment]) {
        for file in files {
            self.device.discard_file(file.staging).ok();
        }
    }

    pub(crate) fn detach(&mut self, draft: u64) {
        let files = self.drafts.take(draft).stored;
        self.discard(&files);
    }

    pub(crate) fn want_file(&mut self, number: u64, is_wanted: bool) -> Answer<()> {
        self.history.transact(|history| history.want_file(number, is_wanted))?;
        self.device.put_file_off(number, !is_wanted);
        Ok(())
    }

    pub(crate) fn fetch_unasked(&mut self, is_on: bool) -> Answer<()> {
        Ok(self.history.transact(|history| history.set_fetches_unasked(is_on))?)
    }

    pub(crate) fn read_piece(&mut self, number: u64, index: u32) -> Answer<Bytes> {
        self.device.read_piece(number, index)?.ok_or(Refusal::Failed)
    }

    /// Declines it, if it is still coming.
    pub(crate) fn remove_file(&mut self, number: u64) -> Answer<()> {
        let has_bytes = self.device.file(number)?.is_some_and(|file| file.received_bytes > 0);
        self.change(|device, history| {
            history.transact(|history| history.want_file(number, false))?;
            device.remove_file(number)
        })?;
        if has_bytes { self.make_room() } else { Ok(()) }
    }

    /// Takes back whatever of a message and its files has not arrived.
    pub(crate) fn stop(&mut self, id: BundleId) -> Result<(), Error> {
        self.change(|device, history| {
            let place = history.place_of(id)?;
            history
                .transact(|history| place.map_or(Ok(()), |it| history.set_mark(it, Some(Mark::Stopped))))?;
            device.cancel(id, &[])
        })
    }
}

/// Each with its thumbnail.
pub(crate) type NamedFiles = Vec<(File, Vec<u8>)>;
