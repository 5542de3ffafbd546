//! A relay's logic, without I/O: custody, release and the fence.
//!
//! [`Relay`] is one state machine behind [`postern_wire::Node`]. Its folders are its three kinds of
//! link (`devices`, `peers`, `authority`) what it holds (`custody`), and what it can prove (`evidence`).

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod authority;
mod custody;
mod devices;
mod evidence;
mod identity;
mod layout;
mod peers;
mod relay;
mod report;

pub use identity::Identity;
pub use relay::{DeadMan, Relay};
