//! What the store's files are called, and what is in them.

pub(crate) mod index;
pub(crate) mod location;
pub(crate) mod name;
pub(crate) mod record;

/// The store refuses a folder of a later version. Format 1 had no runs, and other indexes.
pub(crate) const VERSION: u32 = 2;
