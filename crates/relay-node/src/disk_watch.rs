//! Keeps the [`DiskNote`] in the relay's folder, and ends the worker if a disk is mounted over its data. Both can block
//! on a stuck disk, so they have a thread.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use postern_mounts::Mount;
use postern_net::write_secret;
use postern_relay::DiskNote;
use postern_store::Mark;
use serde::{Deserialize, Serialize};

const NOTE_FILE: &str = "disk.toml";
const NOTE_HEADING: &str = "# Shows the relay that its data is empty or old. Remove this only if every relay's data is lost for good.";
const VERSION: u32 = 1;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct NoteFile {
    version: u32,
    was_whole: bool,
    #[serde(with = "hex")]
    mark: [u8; Mark::BYTES],
}

pub(crate) fn read_note(dir: &Path) -> Result<Option<DiskNote>> {
    let path = dir.join(NOTE_FILE);
    let read = || {
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let NoteFile { version, was_whole, mark } = toml::from_str(&text)?;
        ensure!(version == VERSION, "this release does not know version {version}");
        Ok(Some(DiskNote { was_whole, mark: Mark::from_bytes(mark) }))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn write_note(dir: &Path, DiskNote { was_whole, mark }: DiskNote) -> io::Result<()> {
    let file = NoteFile { version: VERSION, was_whole, mark: mark.to_bytes() };
    let text = toml::to_string(&file).map_err(io::Error::other)?;
    write_secret(&dir.join(NOTE_FILE), format!("{NOTE_HEADING}\n{text}").as_bytes())
}

pub(crate) struct DiskWatch {
    notes: mpsc::Sender<DiskNote>,
    last: Option<DiskNote>,
}

impl DiskWatch {
    /// The thread has called `start` when this returns.
    pub(crate) fn start(dir: PathBuf, data: PathBuf, mount: Mount, start: fn()) -> io::Result<Self> {
        let ((notes, to_write), (starting, started)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::Builder::new().name("disk-watch".into()).spawn(move || {
            start();
            drop(starting);
            if let Err(error) = watch(&dir, &data, mount, &to_write) {
                tracing::error!(%error, "the relay cannot go on");
                postern_sys::exit_at_once(1);
            }
        })?;
        _ = started.recv();
        Ok(Self { notes, last: None })
    }

    pub(crate) fn keep(&mut self, note: DiskNote) {
        if self.last.replace(note) != Some(note) {
            _ = self.notes.send(note);
        }
    }
}

fn watch(dir: &Path, data: &Path, mount: Mount, notes: &mpsc::Receiver<DiskNote>) -> io::Result<()> {
    let (mut unwritten, mut has_warned) = (None, false);
    loop {
        match notes.recv_timeout(CHECK_INTERVAL) {
            Ok(note) => unwritten = Some(note),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        mount.check(data)?;
        match unwritten.map(|note| write_note(dir, note)) {
            Some(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%error, "cannot note which disk this is, so an empty or old one may go unnoticed")
            }
            Some(Ok(())) => unwritten = None,
            _ => {}
        }
    }
}
