//! What the store's files are called, and what is in them.

pub(crate) mod index;
pub(crate) mod location;
pub(crate) mod name;
pub(crate) mod record;

/// The store refuses a folder of a later version. Format 1 had no runs, and other indexes. Format 3 has the
/// layout of 2, and kinds of records that a relay on 0.5.0 would drop. Format 4 has records that 0.6.0 cannot read.
pub(crate) const VERSION: u32 = 4;
