//! The check that every release passes: lease, revocations and validity.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod check;
mod lease;
mod orders;
mod revocations;
mod untagged;

pub use check::{EXPIRY_MARGIN, Gate, Motive, Permit, Permitted, Stamp, Terms, Verdict};
pub use lease::{EARLY_END_MAX, Lease, LeaseError, Renewal};
pub use orders::Missions;
pub use revocations::{OutOfOrder, RevocationList, subjects};
pub use untagged::Acquaintance;
