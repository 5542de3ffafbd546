//! A relay's logic, without I/O: custody, release and the fence.
//!
//! [`Relay`] is one state machine behind [`postern_wire::Node`], and only passes events on to its parts:
//!
//! | folder | job |
//! | --- | --- |
//! | `accept` | From a sender's frame to its answer: route, admit, copy, count zones |
//! | `deliver` | From a device's Hello to *caught up*, and its receipts |
//! | `repair` | Merges between custodians, and the hand-off of a partition |
//! | `evidence` | What makes a revocation's report true, and a sender's *cancelled* |
//! | `wake` | When to tell a sleeping phone that mail waits |
//! | `desk` | Operators who leave a restriction while no leader answers |
//! | `callers` | Whose call is answered, and whose handshake goes ahead of strangers' |
//! | `proofs` | Whether the receipts that a peer brings are their recipient's |
//! | `links` | Connections to peers and to the authority |
//! | `replicas` | Whether this relay's copy of each partition is whole, by the rules in `coverage` |
//! | `ledger` | What the authority has signed |
//! | `fence` | The only outlet to devices, and the dead-man timer |
//! | `custody` | What is stored, and its index |
//!
//! Each imports only from the rows below it.
//!
//! A part is a struct with private state, such as `Accepts`. For one event it is joined with what it borrows, as in
//! `Accepting`. What concerns another part it gives back as an `Effect`.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod accept;
mod callers;
mod coverage;
mod custody;
mod deliver;
mod desk;
mod effect;
mod evidence;
mod fence;
mod identity;
mod lacks;
mod layout;
mod ledger;
mod links;
mod pacing;
mod proofs;
mod relay;
mod repair;
mod replicas;
mod route;
mod unsynced;
mod view;
mod wake;
mod work;

pub use fence::{Batch, DeadMan, Encoded, Encoders};
pub use identity::Identity;
pub use ledger::DiskNote;
pub use proofs::{Check, Checked, Checker};
pub use relay::Relay;
pub use wake::{WAKE_CALL_TIME_MAX, WAKE_LIFE, WakeCall, WakeFailure};
pub use work::steps_taken;
