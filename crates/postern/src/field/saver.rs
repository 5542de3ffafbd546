//! Copies whole files out of the store for `recv`. One that cannot be saved stays there, and stops nothing else.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use postern_device::{Client, Error, FileState, IncomingFile};

use super::files::path_in;
use crate::output::Output;

const RETRY_PAUSE_MIN: Duration = Duration::from_secs(5);
/// Mail waits while a file is copied, so the pause is this many times as long as the failed try.
const RETRY_PAUSE_FACTOR: u32 = 50;

pub(super) struct Saver<'a> {
    device: &'a Client,
    folder: &'a Path,
    out: Output,
    /// When to try again, by the file's number.
    unsaved: RefCell<BTreeMap<u64, Instant>>,
}

impl<'a> Saver<'a> {
    pub(super) fn new(device: &'a Client, folder: &'a Path, out: Output) -> Result<Self> {
        postern_net::create_folder(folder)?;
        Ok(Self { device, folder, out, unsaved: RefCell::default() })
    }

    /// Returns the end that is to be told, if there is one yet.
    pub(super) fn save(&self, file: &IncomingFile) -> Result<Option<FileState>> {
        let (path, start) = (path_in(self.folder, file), Instant::now());
        let state = || self.device.file(file.number).map(|now| now.map(|it| it.state));
        match self.device.save_file(file.number, &path) {
            Ok(()) => Ok(Some(file.state)),
            // It has another end to come, or has had one.
            Err(_) if state()? != Some(file.state) => Ok(None),
            Err(Error::Damaged(_)) => Ok(Some(FileState::Damaged)),
            Err(error) => {
                self.put_off(file, &error, start);
                Ok(None)
            }
        }
    }

    /// For a try that began at `start`, and has failed.
    pub(super) fn put_off(&self, file: &IncomingFile, error: &Error, start: Instant) {
        let retry_at = Instant::now() + RETRY_PAUSE_MIN.max(start.elapsed() * RETRY_PAUSE_FACTOR);
        if self.unsaved.borrow_mut().insert(file.number, retry_at).is_none() {
            let IncomingFile { number, from, info, .. } = file;
            self.out.note(format!(
                "File {number} from {from}, {}, cannot be saved: {error}. It is kept until it can, or until \
                         you run `postern files --decline {number}`.",
                info.name
            ));
        }
    }

    pub(super) fn time_to_retry(&self) -> Option<Duration> {
        self.unsaved.borrow().values().min().map(|at| at.saturating_duration_since(Instant::now()))
    }

    /// One at a time, so that mail comes in between.
    pub(super) fn next_to_retry(&self) -> Result<Option<IncomingFile>> {
        if self.time_to_retry() != Some(Duration::ZERO) {
            return Ok(None);
        }
        let due = self.still_unsaved()?.into_iter().filter(|(at, _)| *at <= Instant::now());
        Ok(due.min_by_key(|(at, _)| *at).map(|(_, file)| file))
    }

    pub(super) fn has_saved_all(&self) -> Result<bool> {
        Ok(self.still_unsaved()?.is_empty())
    }

    /// Forgets those that have been saved or declined since.
    fn still_unsaved(&self) -> Result<Vec<(Instant, IncomingFile)>> {
        let mut files = Vec::new();
        for (number, at) in self.unsaved.take() {
            let file = self.device.file(number)?.filter(|it| it.state == FileState::Delivered);
            files.extend(file.map(|file| (at, file)));
        }
        self.unsaved.replace(files.iter().map(|(at, file)| (file.number, *at)).collect());
        Ok(files)
    }
}
