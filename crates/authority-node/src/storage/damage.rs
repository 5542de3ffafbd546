//! What has gone wrong with the node's files.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::io::Errno;
use tokio::sync::Notify;

const READS_OF_A_BAD_BLOCK: usize = 3;
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

fn is_bad_block(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// The inner error is damage to the file. The outer one says nothing about the file, which repair would destroy: the host
/// lacks something just now, or another release or another network wrote it.
pub(super) fn read_or_damaged<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<io::Result<T>> {
    let mut outcome = read();
    for _ in 1..READS_OF_A_BAD_BLOCK {
        if outcome.as_ref().is_err_and(is_bad_block) {
            std::thread::sleep(READ_AGAIN_AFTER);
            outcome = read();
        }
    }
    let is_unsound =
        |kind| matches!(kind, ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::UnexpectedEof);
    match outcome {
        Err(error) if !is_unsound(error.kind()) && !is_bad_block(&error) => Err(error),
        outcome => Ok(outcome),
    }
}

#[derive(Clone, Default)]
pub(crate) struct Damage {
    files: Arc<AtomicU64>,
    snapshot_wanted: Arc<Notify>,
}

impl Damage {
    /// Files that were missing, damaged or cut short, at the start or since.
    pub(crate) fn files(&self) -> u64 {
        self.files.load(Ordering::Relaxed)
    }

    pub(super) fn count_file(&self) {
        self.files.fetch_add(1, Ordering::Relaxed);
    }

    /// The state in memory is sound, so a new snapshot mends it.
    pub(crate) fn report_snapshot(&self, problem: impl Display) {
        tracing::error!(%problem, "the snapshot file is damaged; writing a new one");
        self.count_file();
        self.want_snapshot();
    }

    pub(super) fn want_snapshot(&self) {
        self.snapshot_wanted.notify_one();
    }

    pub(super) async fn until_snapshot_is_wanted(&self) {
        self.snapshot_wanted.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lasts_and_is_of_the_file_counts_as_damage() {
        let read = |errors: &[Errno]| {
            let mut errors = errors.iter();
            read_or_damaged(|| errors.next().map_or(Ok(()), |it| Err((*it).into()))).map(|it| it.is_ok()).ok()
        };
        assert_eq!([Errno::NFILE, Errno::NOMEM, Errno::ACCESS].map(|it| read(&[it])), [None; 3]);
        assert_eq!(read(&[Errno::IO]), Some(true));
        assert_eq!([read(&[Errno::IO; READS_OF_A_BAD_BLOCK]), read(&[Errno::NOENT])], [Some(false); 2]);
    }
}
