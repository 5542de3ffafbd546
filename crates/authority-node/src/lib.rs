//! The authority's process.
//!
//! One thread, the *host*, owns every socket and the authority's logic. Raft runs beside it on a small
//! async runtime, and reaches both by sending the host closures. Another thread writes the log.

mod admission;
mod audience;
mod countersigning;
mod error;
mod folder;
mod handle;
mod health;
mod histories;
mod host;
mod inquiry;
mod keeping;
mod leadership;
mod membership;
mod node;
mod notes;
mod operations;
mod raft_links;
mod restart;
mod roster;
mod rpc;
mod run;
mod setup;
mod snapshots;
mod stage;
mod storage;
mod timekeeping;
mod types;

pub use error::Error;
pub use run::run;
pub use setup::{Founded, Founding, NewNode, init, key_of_node, prepare, restore};
