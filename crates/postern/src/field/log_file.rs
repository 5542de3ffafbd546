//! Standard output when it is a file. A line counts as stored only in a file that still has its name.
//!
//! A log rotation renames the file, reads it and deletes it, so what is written after the renaming can be lost. The
//! output therefore goes on under the name, in a new file.

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rustix::fs::OFlags;

const DELETED: &str = "the output's file has been deleted; what it has missed will come again";

pub(super) struct LogFile {
    file: File,
    /// `None` if this user cannot look the name up, as when a service manager has opened the file.
    path: Option<PathBuf>,
    /// The lines since the last [`Self::save`].
    unsaved: Vec<u8>,
}

impl LogFile {
    pub(super) fn of_stdout() -> Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let own = file.metadata()?;
        let path = std::fs::read_link("/proc/self/fd/1").ok().filter(|path| leads_to(path, &own));
        end_torn_line(&file, "/dev/stdout".as_ref())?;
        Ok(Self { file, path, unsaved: Vec::new() })
    }

    pub(super) fn write(&mut self, line: &[u8]) -> Result<()> {
        if self.unsaved.is_empty() {
            self.follow_name()?;
        }
        self.file.write_all(line)?;
        self.unsaved.extend(line);
        Ok(())
    }

    /// Returns once the lines would outlast both a power cut and a rotation.
    pub(super) fn save(&mut self) -> Result<()> {
        self.file.sync_all()?;
        while self.follow_name()? {
            self.file.write_all(&self.unsaved)?;
            self.file.sync_all()?;
        }
        self.unsaved = Vec::new();
        Ok(())
    }

    /// Returns whether the name has passed to another file.
    fn follow_name(&mut self) -> Result<bool> {
        let own = self.file.metadata()?;
        match &self.path {
            None if own.nlink() == 0 => bail!(DELETED),
            Some(path) if !leads_to(path, &own) => {
                self.file = reopen(path, own.mode()).with_context(|| {
                    format!(
                        "{} was moved or deleted, and cannot be made anew; its lines will come again",
                        path.display()
                    )
                })?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }
}

fn leads_to(path: &Path, file: &Metadata) -> bool {
    path.symlink_metadata().is_ok_and(|named| (named.dev(), named.ino()) == (file.dev(), file.ino()))
}

/// Whoever has rotated the file must not lead the output into a link or a pipe.
fn reopen(path: &Path, mode: u32) -> Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    let file =
        OpenOptions::new().append(true).create(true).mode(mode & 0o666).custom_flags(flags).open(path)?;
    if !file.metadata()?.is_file() {
        bail!("it is no file");
    }
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
    end_torn_line(&file, path)?;
    Ok(file)
}

/// A kill or a full disk can leave an unfinished line. That line's bundle comes again, and must not be glued to it.
fn end_torn_line(mut file: &File, path: &Path) -> Result<()> {
    let appends = rustix::fs::fcntl_getfl(file)?.contains(OFlags::APPEND);
    let end = if appends { file.metadata()?.len() } else { rustix::fs::tell(file)? };
    let mut last = [0];
    // The descriptor is only for writing. If the file cannot be read, an empty line is the lesser harm.
    let mut read = || File::open(path)?.read_exact_at(&mut last, end - 1);
    if end > 0 && (read().is_err() || last != *b"\n") {
        writeln!(file)?;
    }
    Ok(())
}
