//! The relay's two links to the authority, and what it learns on them.

mod feed;
pub(crate) mod followed;
mod lease;
mod ledger;
mod trust;

pub(crate) use lease::Uplink;
pub(crate) use ledger::Ledger;
