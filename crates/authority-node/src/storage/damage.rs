//! What has gone wrong with the node's files.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::Notify;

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
