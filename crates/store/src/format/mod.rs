//! What the store's files are called, and what is in them.

pub(crate) mod index;
pub(crate) mod location;
pub(crate) mod name;
pub(crate) mod record;

/// The store refuses a folder of a later version. Format 1 had no runs, and other indexes.
pub(crate) const VERSION: u32 = 2;

/// Zeros follow the last record of a run's file for at most one of its bytes in this many.
pub(crate) const PADDING_ONE_IN: usize = 32;
