//! Streams files between the disk and the device's store.

use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::Duration;

use bytes::Bytes;
use postern_net::SteadyFile;
use postern_wire::limits::PIECE_BYTES;
use postern_wire::{BootTime, Hash};

use super::Client;
use super::worker::Session;
use crate::{
    Attachment, Awaiting, BundleId, Device, Draft, Error, Event, FileDelivery, FileInfo, IncomingFile, Mode,
    ParkedPieces, Result, SealedPiece, Sent, Staging,
};

/// Every file system takes a name that is a little longer.
const PART_STEM_BYTES_MAX: usize = 128;
/// Far below the time after which any process takes a file for left behind.
const KEEP_INTERVAL: Duration = Duration::from_secs(30);

impl Client {
    /// As [`send`](Self::send), with the files at these paths. They are copied into the store, and may change afterwards.
    /// If one changes meanwhile, nothing is sent.
    pub fn send_with_files(&self, draft: Draft, paths: &[impl AsRef<Path>]) -> Result<Sent> {
        Ok(self.send_all_with_files(&[(draft, paths)])?[0])
    }

    /// The same for [`send_all`](Self::send_all). A repeat's files are only read, since the disk may have no room for a
    /// second copy.
    pub fn send_all_with_files<P: AsRef<Path>>(&self, bundles: &[(Draft, &[P])]) -> Result<Vec<Sent>> {
        let (mut described, mut to_copy) = (Vec::new(), Vec::new());
        for (draft, paths) in bundles {
            Attachment::check_count(draft.files.len() + paths.len())?;
            let key = draft.idempotency_key.filter(|_| !paths.is_empty());
            if let Some(firsts) = key.map_or(Ok(None), |key| self.files_under_key(key))? {
                let first = |index: usize| firsts.get(index).map(|(_, info)| info);
                let describe = |(index, path): (usize, &P)| self.describe(path.as_ref(), first(index));
                described.push(Some(paths.iter().enumerate().map(describe).collect::<Result<Vec<_>>>()?));
            } else {
                described.push(None);
                to_copy.extend(*paths);
            }
        }
        self.with_files(&to_copy, |mut copied| {
            let files = Vec::from_iter(bundles.iter().zip(&described).map(|((draft, paths), described)| {
                let own = described.as_deref().or_else(|| copied.split_off(..paths.len()));
                [draft.files, own.expect("each path has given one")].concat()
            }));
            let drafts = bundles.iter().zip(&files).map(|((draft, _), files)| Draft { files, ..*draft });
            self.send_all(&Vec::from_iter(drafts))
        })
    }

    /// The ids and descriptions of the files of the bundle that has this key, if one has.
    pub fn files_under_key(&self, idempotency_key: &str) -> Result<Option<Vec<(BundleId, FileInfo)>>> {
        self.write(|device| device.files_under_key(idempotency_key))
    }

    /// A repeat's file that is gone is taken for the `first` one's of that name, since an error would say that nothing was sent.
    fn describe(&self, path: &Path, first: Option<&FileInfo>) -> Result<Attachment> {
        let (mut file, name) = match (open(path), first) {
            (Err(Error::Io(_)), Some(first)) if path.ends_with(&first.name) => {
                return Ok(Attachment::described(first.clone()));
            }
            (opened, _) => opened?,
        };
        let mut sealer = self.lock()?.device.begin_file(name, &media_type_of(name))?;
        let mut piece = Vec::with_capacity(PIECE_BYTES);
        loop {
            piece.clear();
            file.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece)?;
            if sealer.seal(&piece)?.is_none() {
                return Ok(Attachment::described(sealer.finish().info().clone()));
            }
        }
    }

    /// Attaches these for `send`, and discards those that it does not queue. Each has the type that its name suggests.
    pub fn with_files<T>(
        &self,
        paths: &[impl AsRef<Path>],
        send: impl FnOnce(&[Attachment]) -> Result<T>,
    ) -> Result<T> {
        // A mistake in the last must not show only once the others are copied.
        paths.iter().try_for_each(|path| open(path.as_ref()).map(drop))?;
        let mut files = Vec::new();
        let attached = paths.iter().try_for_each(|path| {
            let (file, name) = open(path.as_ref())?;
            match self.attach_after(&files, file, name, &media_type_of(name)) {
                Err(Error::Io(error)) => Err(io_error(path.as_ref(), error)),
                attached => attached.map(|it| files.push(it)),
            }
        });
        attached.and_then(|()| send(&files)).inspect_err(|_| files.iter().for_each(|it| self.discard(it)))
    }

    /// Copies a file into the store, for one [`Draft::files`].
    pub fn attach(&self, content: impl Read, name: &str, media_type: &str) -> Result<Attachment> {
        self.attach_after(&[], content, name, media_type)
    }

    /// The `earlier` ones are kept for as long as this takes.
    pub(super) fn attach_after(
        &self,
        earlier: &[Attachment],
        mut content: impl Read,
        name: &str,
        media_type: &str,
    ) -> Result<Attachment> {
        // If this fails, there may be room all the same.
        self.attempt_on(self.patience, |Session { attaching, device, .. }| attaching.clear(device)).ok();
        let mut sealer =
            self.change(|Session { attaching, device, .. }| attaching.begin_file(device, name, media_type))??;
        let kept = Vec::from_iter(earlier.iter().map(|it| it.staging).chain([sealer.staging()]));
        let (sealed, unstored) = sync_channel(0);
        let stored = std::thread::scope(|scope| {
            let storing =
                std::thread::Builder::new().spawn_scoped(scope, || self.store_pieces(unstored, &kept))?;
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let read = loop {
                piece.clear();
                let read = content.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece);
                let next = read.map_err(Error::from).and_then(|_| sealer.seal(&piece));
                match next.map(|next| next.is_some_and(|it| sealed.send(it).is_ok())) {
                    Ok(true) => {}
                    end => break end,
                }
            };
            drop(sealed);
            read.and(storing.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        });
        let file = sealer.finish();
        stored.inspect_err(|_| self.discard(&file)).map(|()| file)
    }

    fn store_pieces(&self, pieces: Receiver<SealedPiece>, kept: &[Staging]) -> Result<()> {
        let (mut parked, mut keep_at) = (ParkedPieces::default(), BootTime::now());
        loop {
            if keep_at <= BootTime::now() {
                // The next try is early enough, and a file that is gone is refused.
                self.write(|device| device.keep_files(kept)).ok();
                keep_at = BootTime::now() + KEEP_INTERVAL;
            }
            let piece = match pieces.recv_timeout(KEEP_INTERVAL) {
                Ok(piece) => piece,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break,
            };
            if parked.are_due() {
                self.write(|device| device.store_parked(&mut parked))?;
            }
            self.write(|device| device.park_piece(&mut parked, &piece))?;
        }
        self.write(|device| device.store_parked(&mut parked))
    }

    /// Erases an attachment that is not to be sent after all. If that fails, the device does it later.
    pub fn discard(&self, file: &Attachment) {
        self.write(|device| device.discard_file(file.staging)).ok();
    }

    /// Connects if need be, and waits until none of the bundle's files is queued for any recipient, or the time is over.
    /// An order waits for no member who has not joined.
    pub fn wait_files_accepted(&self, id: BundleId, timeout: Duration) -> Result<Vec<FileDelivery>> {
        self.stay(Mode::SendOnly)?;
        let mut acceptance = Awaiting::acceptance_of_files(id);
        self.shared.wait_for(timeout, |state| Ok(state.device.is_over(&mut acceptance)?.then_some(())))?;
        self.file_deliveries(id)
    }

    /// The state of a sent bundle's files, by file and then by recipient.
    pub fn file_deliveries(&self, id: BundleId) -> Result<Vec<FileDelivery>> {
        self.check_open()?;
        self.lock()?.device.file_deliveries(id)
    }

    /// The sent files that have not ended, or whose ends are not confirmed, oldest first.
    pub fn sent_files(&self) -> Result<Vec<FileDelivery>> {
        self.write(Device::sent_files)
    }

    /// Whether it has yet to ask relays about files that a restore may have taken from it half sent. A link that collects
    /// begins that, and a `sync` waits for its end.
    pub fn seeks_lost_files(&self) -> Result<bool> {
        self.write(Device::seeks_lost_files)
    }

    /// Stops the ends with these [numbers](FileDelivery::outcome) from coming again.
    pub fn confirm_file_outcomes(&self, numbers: &[u64]) -> Result<()> {
        self.write(|device| device.confirm_file_outcomes(numbers))
    }

    /// As [`number_outcomes`](Self::number_outcomes), for the end of a file. It removes a received one, so save that first.
    pub fn number_end_of_file(&self, seen: &Event) -> Result<()> {
        self.write(|device| device.number_end_of_file(seen))
    }

    /// Notes where the application saves files, for a process that reads their numbered ends later.
    pub fn note_folder(&self, folder: &Path) -> Result<()> {
        let folder = std::path::absolute(folder)?;
        self.write(|device| device.note_folder(folder.as_os_str().as_bytes()))
    }

    /// The [noted](Self::note_folder) ones that the files of unconfirmed items may be in, the latest first.
    pub fn folders(&self) -> Result<Vec<PathBuf>> {
        Ok(self.write(Device::folders)?.into_iter().map(|it| OsString::from_vec(it).into()).collect())
    }

    /// All that received bundles have listed and that are not removed, oldest first.
    pub fn files(&self) -> Result<Vec<IncomingFile>> {
        self.check_open()?;
        self.lock()?.device.files()
    }

    pub fn file(&self, number: u64) -> Result<Option<IncomingFile>> {
        self.lock()?.device.file(number)
    }

    /// A piece of a delivered file, from 0. `None` past the last.
    pub fn read_piece(&self, number: u64, index: u32) -> Result<Option<Bytes>> {
        self.write(|device| device.read_piece(number, index))
    }

    /// While they are put off, files wait at the relays and bundles come as ever. They are not at each start.
    pub fn put_files_off(&self, is_put_off: bool) -> Result<()> {
        self.change(|state| state.device.put_files_off(is_put_off))
    }

    /// Copies a delivered file out of the store.
    pub fn read_file(&self, number: u64, mut to: impl Write) -> Result<()> {
        for index in 0.. {
            let Some(piece) = self.read_piece(number, index)? else { break };
            to.write_all(&piece)?;
        }
        Ok(())
    }

    /// The same, to a file that only its owner can read. That appears whole or not at all, and replaces what is there.
    pub fn save_file(&self, number: u64, path: &Path) -> Result<()> {
        let path = std::path::absolute(path)?;
        let (folder, part) = (path.parent().unwrap_or(&path), name_of_part(&path));
        let naming = |error: std::io::Error| match error.kind() {
            ErrorKind::InvalidFilename => Error::BadInput("the path is too long for its disk"),
            _ => io_error(&path, error),
        };
        std::fs::remove_file(folder.join(&part)).ok();
        let file =
            tempfile::Builder::new().prefix(&part).rand_bytes(0).tempfile_in(folder).map_err(naming)?;
        self.read_file(number, WrittenBack(file.as_file()))?;
        file.as_file().sync_all().map_err(naming)?;
        file.persist(&path).map_err(|failure| naming(failure.error))?;
        File::open(folder).and_then(|folder| folder.sync_all()).map_err(naming)
    }

    /// Erases a received file. One that is still coming is declined, and its sender is told so.
    pub fn remove_file(&self, number: u64) -> Result<()> {
        self.write(|device| device.remove_file(number))
    }
}

/// Keeps the disk at work while the next piece is read.
struct WrittenBack<'a>(&'a File);

impl Write for WrittenBack<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.write(bytes).inspect(|_| postern_sys::start_writeback(self.0))
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.0.flush()
    }
}

/// Always the same for one path, so that the next try clears away what a killed one has left.
fn name_of_part(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    match name.len() {
        ..=PART_STEM_BYTES_MAX => format!(".{name}.part"),
        _ => format!(".{}.part", Hash::of(&[name.as_bytes()])),
    }
}

/// With its name.
fn open(path: &Path) -> Result<(SteadyFile, &str)> {
    // Opening a pipe would wait for its writer.
    let metadata = path.metadata().map_err(|error| io_error(path, error))?;
    let name = path.file_name().and_then(|name| name.to_str()).filter(|_| metadata.is_file());
    let name = name.ok_or(Error::BadInput("only a plain file whose name is UTF-8 can be attached"))?;
    FileInfo::check_size(metadata.len())?;
    Ok((SteadyFile::open(path).map_err(|error| io_error(path, error))?, name))
}

fn media_type_of(name: &str) -> String {
    mime_guess::from_path(name).first_or_octet_stream().essence_str().into()
}

fn io_error(path: &Path, error: impl std::fmt::Display) -> Error {
    Error::Io(format!("{}: {error}", path.display()))
}
