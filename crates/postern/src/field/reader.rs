//! Whoever reads standard output. What has only reached a buffer on the way there is not taken yet.

use std::cell::RefCell;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags};
use rustix::io::retry_on_intr;

use super::log_file::LogFile;
use crate::exit::unfinished;

/// No event says that a pipe is empty, so it is looked at ever more rarely.
const LOOK_MIN: Duration = Duration::from_micros(10);
const LOOK_MAX: Duration = Duration::from_millis(50);
/// A pipe that has any room takes this much without waiting.
const PIECE_BYTES: usize = 4_096;
const NOT_READ: &str = "the output is not being read; what is unread will come again";

pub(super) struct Reader {
    kind: FileType,
    /// Absent for a temporary file that has no name.
    file: Option<RefCell<LogFile>>,
    /// How long it may take over one line.
    patience: Option<Duration>,
}

impl Reader {
    pub(super) fn of_stdout(patience: Option<Duration>) -> Result<Self> {
        let stdout = rustix::fs::fstat(io::stdout())?;
        let kind = FileType::from_raw_mode(stdout.st_mode);
        // A parent's temporary file has no name either, but only a log is appended to.
        let is_log = stdout.st_nlink > 0 || rustix::fs::fcntl_getfl(io::stdout())?.contains(OFlags::APPEND);
        let file = (kind == FileType::RegularFile && is_log).then(LogFile::of_stdout).transpose()?;
        Ok(Self { kind, file: file.map(RefCell::new), patience })
    }

    /// Whether only the reader knows what it has stored. A file without a name lasts no longer than a pipe does.
    pub(super) fn is_fleeting(&self) -> bool {
        self.is_pipe() || self.kind == FileType::RegularFile && self.file.is_none()
    }

    pub(super) fn is_file(&self) -> bool {
        self.file.is_some()
    }

    /// Many languages give a child a socket for its output.
    fn is_pipe(&self) -> bool {
        matches!(self.kind, FileType::Fifo | FileType::Socket)
    }

    /// For a line that may be longer than the buffer on the way, where a plain write would wait for ever.
    pub(super) fn print(&self, line: String) -> Result<()> {
        let (stdout, line) = (io::stdout(), line + "\n");
        if let Some(file) = &self.file {
            return file.borrow_mut().write(line.as_bytes());
        }
        let Some(patience) = self.patience.filter(|_| self.is_pipe()) else {
            return Ok(stdout.lock().write_all(line.as_bytes())?);
        };
        let mut rest = line.as_bytes();
        while !rest.is_empty() {
            let mut watched = [PollFd::new(&stdout, PollFlags::OUT)];
            if retry_on_intr(|| poll(&mut watched, Timespec::try_from(patience).ok().as_ref()))? == 0 {
                return Err(unfinished(NOT_READ));
            }
            let piece = &rest[..rest.len().min(PIECE_BYTES)];
            rest = &rest[retry_on_intr(|| rustix::io::write(&stdout, piece)).map_err(io::Error::from)?..];
        }
        Ok(())
    }

    /// Waits until all that was printed has been read. Called after each line, it also keeps a reader
    /// such as `head` from drawing more lines into its own buffer than it wants.
    pub(super) fn await_taken(&self) -> Result<()> {
        let (stdout, start) = (io::stdout(), Instant::now());
        loop {
            let unread = match self.kind {
                FileType::Fifo => postern_sys::unread_bytes(stdout.as_raw_fd())?,
                FileType::Socket => postern_sys::unacknowledged_bytes(stdout.as_fd())?,
                _ => return Ok(()),
            };
            let pause =
                if unread == 0 { Duration::ZERO } else { (start.elapsed() / 4).clamp(LOOK_MIN, LOOK_MAX) };
            let mut watched = [PollFd::new(&stdout, PollFlags::empty())];
            retry_on_intr(|| poll(&mut watched, Timespec::try_from(pause).ok().as_ref()))?;
            // A socket whose reader leaves drops what was unread, and shows an error. A pipe keeps it.
            let is_lost = watched[0].revents().contains(PollFlags::ERR)
                && (self.kind == FileType::Socket || postern_sys::unread_bytes(stdout.as_raw_fd())? > 0);
            if is_lost {
                return Err(io::Error::from(io::ErrorKind::BrokenPipe).into());
            } else if unread == 0 {
                return Ok(());
            } else if self.patience.is_some_and(|patience| start.elapsed() > patience) {
                return Err(unfinished(NOT_READ));
            }
        }
    }

    /// A file has taken what would outlast a power cut.
    pub(super) fn save(&self) -> Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.borrow_mut().save())
    }
}
