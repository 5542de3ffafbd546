//! Keeps the [`DiskNote`] and the [`KnownNodes`] in the relay's folder, and ends the worker if a disk is mounted over its
//! data. All that can block on a stuck disk, so it has a thread.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use postern_mounts::Mount;
use postern_relay::DiskNote;
use postern_store::Mark;
use postern_wire::KnownNodes;
use serde::{Deserialize, Serialize};

use crate::{known_nodes, notes};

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
    notes::write(dir, NOTE_FILE, &format!("{NOTE_HEADING}\n{text}"))
}

/// Whether a write to the folder is done. It may wait only for room on the data's own disk, since the relay accepts
/// nothing meanwhile, and reports that.
fn is_written(outcome: io::Result<()>, dir: &Path, data: Mount) -> io::Result<bool> {
    match outcome {
        Ok(()) => Ok(true),
        Err(error) if notes::is_full(&error) && Mount::of(dir)?.shares_file_system_with(data) => Ok(false),
        Err(error) => {
            let why = "the relay's folder must be writable, or an empty or old disk would go unnoticed";
            Err(io::Error::new(error.kind(), format!("{why}: {error}")))
        }
    }
}

enum Note {
    Disk(DiskNote),
    Nodes(KnownNodes),
}

pub(crate) struct DiskWatch {
    notes: mpsc::Sender<Note>,
    last: Option<DiskNote>,
    last_nodes: Option<KnownNodes>,
}

impl DiskWatch {
    /// The thread has called `start` when this returns.
    pub(crate) fn start(dir: PathBuf, data: PathBuf, mount: Mount, start: fn()) -> io::Result<Self> {
        for name in [NOTE_FILE, known_nodes::FILE] {
            is_written(notes::reserve(&dir, name), &dir, mount)?;
        }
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
        Ok(Self { notes, last: None, last_nodes: None })
    }

    pub(crate) fn keep(&mut self, note: DiskNote) {
        if self.last.replace(note) != Some(note) {
            _ = self.notes.send(Note::Disk(note));
        }
    }

    pub(crate) fn keep_nodes(&mut self, nodes: &KnownNodes) {
        if self.last_nodes.as_ref() != Some(nodes) {
            self.last_nodes = Some(nodes.clone());
            _ = self.notes.send(Note::Nodes(nodes.clone()));
        }
    }
}

fn watch(dir: &Path, data: &Path, mount: Mount, notes: &mpsc::Receiver<Note>) -> io::Result<()> {
    let (mut disk, mut nodes) = (None, None);
    loop {
        match notes.recv_timeout(CHECK_INTERVAL) {
            Ok(Note::Disk(note)) => disk = Some(note),
            Ok(Note::Nodes(note)) => nodes = Some(note),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        mount.check(data)?;
        if let Some(note) = disk
            && is_written(write_note(dir, note), dir, mount)?
        {
            disk = None;
        }
        if let Some(note) = &nodes
            && is_written(known_nodes::write(dir, note), dir, mount)?
        {
            nodes = None;
        }
    }
}
