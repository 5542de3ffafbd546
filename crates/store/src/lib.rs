//! A relay's crash-safe record log. It knows nothing of what the records mean, and after
//! [`Store::open`] it never blocks. This crate's README describes the files.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod clean;
mod commit;
mod config;
mod disk;
mod erase;
mod error;
mod extent;
mod format;
mod log;
mod read;
mod recover;
mod rush;
mod segment;
mod shred;
mod sort;
mod space;
mod store;
mod tail;
mod thin;
mod unreadable;
mod witness;

pub use config::Config;
pub use disk::{
    Completion, Disk, FileDisk, JobError, Lane, MemoryDisk, Op, Outcome, ThreadHooks, Volume, WitnessFile,
    Work, Written,
};
pub use error::OpenError;
pub use format::index::Abridger;
pub use format::location::{Location, SegmentId, SyncPoint};
pub use format::name::FileName;
pub use log::Event;
pub use read::{Prefetch, ReadLoad, Urgency};
pub use recover::{Digest, Recovery};
pub use segment::Subject;
pub use sort::{Contents, Copied};
pub use space::{Reserve, Room};
pub use store::Store;
pub use witness::Mark;
