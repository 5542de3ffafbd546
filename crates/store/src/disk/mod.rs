//! One folder of files, worked on through jobs that complete later.

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod cached_reads;
mod depth;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod file;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod gauge;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod lanes;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod medium;
mod memory;
mod volatile;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod witness_file;

use std::cell::Cell;
use std::io;

use bytes::Bytes;

pub use file::{FileDisk, ThreadHooks};
pub use memory::{MemoryDisk, Written};
pub use witness_file::WitnessFile;

use crate::Mark;
use crate::format::name::FileName;

pub enum Op {
    /// Makes a file that reads as `bytes` zeros and has its space set aside, or leaves none.
    /// `prewrite` spends bandwidth now to make later syncs cheaper.
    Create {
        file: FileName,
        bytes: u64,
        prewrite: bool,
    },
    Write {
        file: FileName,
        offset: u64,
        data: Bytes,
    },
    /// Makes the file's contents durable, but not its name.
    Sync {
        file: FileName,
    },
    /// Makes the next read come from the medium.
    Uncache {
        file: FileName,
    },
    /// Short at the end of the file.
    Read {
        file: FileName,
        offset: u64,
        bytes: u64,
    },
    /// Like [`Self::Read`], but blocks that the medium keeps refusing, while it reads others, come back as zeros.
    Salvage {
        file: FileName,
        offset: u64,
        bytes: u64,
    },
    Rename {
        file: FileName,
        to: FileName,
    },
    /// Succeeds if the file is missing.
    Remove {
        file: FileName,
    },
    /// Overwrites the file with zeros from `from` to its end, durably.
    Wipe {
        file: FileName,
        from: u64,
    },
    /// Wipes the whole file as far as the medium lets it, and removes it if that was all. Succeeds if it is missing.
    Shred {
        file: FileName,
    },
    /// Makes all names durable.
    SyncFolder,
    Work(Work),
}

/// A computation that would take the store's owner too long. It is given what the operation before it has read.
pub struct Work(Cell<Option<Computation>>);

type Computation = Box<dyn FnOnce(&Bytes) -> Bytes + Send>;

impl Work {
    pub(crate) fn op(work: impl FnOnce(&[u8]) + Send + 'static) -> Op {
        Self::yielding(|read| {
            work(read);
            Bytes::new()
        })
    }

    /// What it returns counts as read.
    pub(crate) fn yielding(work: impl FnOnce(&Bytes) -> Bytes + Send + 'static) -> Op {
        Op::Work(Self(Cell::new(Some(Box::new(work)))))
    }

    fn run(&self, read: &Bytes) -> Bytes {
        self.0.take().map(|work| work(read)).unwrap_or_default()
    }
}

/// A job never waits for one in another lane. Jobs complete in any order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Commit,
    /// Gives the next segment its file.
    Prepare,
    /// For reads that should not wait behind long runs of others.
    PromptRead,
    Read,
    Bulk,
    Sort,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot {action}: {source}")]
pub struct JobError {
    action: String,
    syncing: bool,
    source: io::Error,
}

impl JobError {
    pub fn new(op: &Op, source: io::Error) -> Self {
        let action = match op {
            Op::Create { file, .. } => format!("create {file}"),
            Op::Write { file, .. } => format!("write {file}"),
            Op::Sync { file } => format!("sync {file}"),
            Op::Uncache { file } | Op::Read { file, .. } | Op::Salvage { file, .. } => format!("read {file}"),
            Op::Rename { file, .. } => format!("rename {file}"),
            Op::Wipe { file, .. } | Op::Shred { file } => format!("wipe {file}"),
            Op::Remove { file } => format!("remove {file}"),
            Op::SyncFolder => "sync the folder".into(),
            Op::Work(_) => "compute".into(),
        };
        Self { action, syncing: matches!(op, Op::Sync { .. } | Op::SyncFolder), source }
    }

    /// Whether trying again can help. It cannot after a failed sync, which may have dropped the data.
    pub(crate) fn lacks_space(&self) -> bool {
        !self.syncing && lacks_space(&self.source)
    }

    pub(crate) fn is_of_medium(&self) -> bool {
        medium::is_its_error(&self.source)
    }

    pub(crate) fn is_missing(&self) -> bool {
        self.source.kind() == io::ErrorKind::NotFound
    }
}

fn lacks_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// What the job's last operation read, if anything.
pub type Outcome = Result<Bytes, JobError>;

#[derive(Debug)]
pub struct Completion {
    pub job: u64,
    pub outcome: Outcome,
}

/// The size of a file system, and how much of it an ordinary user can still take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Volume {
    pub bytes: u64,
    pub free_bytes: u64,
}

pub trait Disk: Send {
    /// As of a moment ago. It must not block.
    fn volume(&self) -> Volume {
        Volume { bytes: u64::MAX, free_bytes: u64::MAX }
    }

    /// Every file and its length. The store calls this first, and once.
    fn list(&mut self) -> io::Result<Vec<(FileName, u64)>>;

    /// Starts a job, which runs its operations in order until one fails.
    fn submit(&mut self, lane: Lane, job: u64, ops: Vec<Op>);

    fn poll(&mut self) -> Option<Completion>;

    /// Blocks until a job completes. Only for opening, and only while a job is under way.
    fn wait(&mut self) -> Completion;

    /// A number that no user can guess.
    fn random(&mut self) -> u64;

    /// The last mark that was left, if the disk has a witness that still knows it.
    fn recall_mark(&mut self) -> Option<Mark>;

    /// The last [`crate::Store::opening_mark`] that the owner has noted apart from the disk.
    fn recall_opening(&mut self) -> Option<Mark>;

    /// No earlier mark is recalled once this has returned. It must not block.
    fn leave_mark(&mut self, mark: Option<Mark>);
}
