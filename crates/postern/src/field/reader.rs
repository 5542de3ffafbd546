//! Whoever reads standard output. What has only reached a buffer on the way there is not taken yet.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::FileType;

use crate::exit::unfinished;

/// No event says that a pipe is empty, so it is looked at ever more rarely.
const LOOK_MIN: Duration = Duration::from_micros(10);
const LOOK_MAX: Duration = Duration::from_millis(50);

pub(super) struct Reader {
    kind: FileType,
    /// How long it may take over one line.
    patience: Option<Duration>,
}

impl Reader {
    pub(super) fn of_stdout(patience: Option<Duration>) -> Result<Self> {
        Ok(Self { kind: FileType::from_raw_mode(rustix::fs::fstat(io::stdout())?.st_mode), patience })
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
            rustix::io::retry_on_intr(|| poll(&mut watched, Timespec::try_from(pause).ok().as_ref()))?;
            // A socket whose reader leaves drops what was unread, and shows an error. A pipe keeps it.
            let is_lost = watched[0].revents().contains(PollFlags::ERR)
                && (self.kind == FileType::Socket || postern_sys::unread_bytes(stdout.as_raw_fd())? > 0);
            if is_lost {
                return Err(io::Error::from(io::ErrorKind::BrokenPipe).into());
            } else if unread == 0 {
                return Ok(());
            } else if self.patience.is_some_and(|patience| start.elapsed() > patience) {
                return Err(unfinished("the output is not being read; what is unread will come again"));
            }
        }
    }

    /// A file has taken what would outlast a power cut.
    pub(super) fn save(&self) -> Result<()> {
        if self.kind == FileType::RegularFile {
            rustix::fs::fsync(io::stdout())?;
        }
        Ok(())
    }
}
