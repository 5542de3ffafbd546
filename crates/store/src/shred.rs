//! Removing files. Blocks that the file system has taken back are out of any erasure's reach, so a file goes only once
//! it is wiped. One that cannot be is kept, and tried again.

use postern_wire::BootTime;

use crate::FileName;
use crate::disk::{JobError, Lane, Op, Outcome};
use crate::log::{Job, Log};

const RETRIES_A_PATIENCE: u32 = 9;

/// Each is gone for good before the next is touched.
pub(crate) fn shred(log: &mut Log, files: Vec<FileName>) {
    let ops =
        files.iter().flat_map(|file| [Op::SyncFolder, Op::Shred { file: file.clone() }]).skip(1).collect();
    log.submit(Lane::Bulk, Job::Shred(files), ops);
}

struct Failure {
    files: Vec<FileName>,
    error: JobError,
    /// `None` while it is being tried.
    retry_at: Option<BootTime>,
}

#[derive(Default)]
pub(crate) struct Unshredded(Vec<Failure>);

impl Unshredded {
    pub(crate) fn note(&mut self, log: &Log, files: Vec<FileName>, outcome: Outcome) {
        self.0.retain(|failure| failure.files != files);
        if let Err(error) = outcome {
            tracing::error!(%error, "a file is kept until it can be overwritten");
            let retry_at = Some(log.now + log.config.clean_patience / RETRIES_A_PATIENCE);
            self.0.push(Failure { files, error, retry_at });
        }
    }

    pub(crate) fn retry(&mut self, log: &mut Log) {
        for failure in &mut self.0 {
            if failure.retry_at.take_if(|at| *at <= log.now).is_some() {
                shred(log, failure.files.clone());
            }
        }
    }

    pub(crate) fn error(&self) -> Option<&JobError> {
        self.0.first().map(|failure| &failure.error)
    }
}
