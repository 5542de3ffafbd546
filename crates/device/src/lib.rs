//! Postern's device library.
//!
//! Applications use [`Client`], which keeps a device in a folder and runs its link on a thread.
//! Underneath, [`Device`] holds every protocol rule and does no I/O but through a [`Store`], so that a
//! simulator or a load driver can run it too.
//!
//! ```no_run
//! use std::time::Duration;
//! use postern_device::{Client, Event, Options, Outgoing, SyncLimits};
//!
//! # fn main() -> postern_device::Result<()> {
//! let minute = Duration::from_secs(60);
//! let client = Client::join("phone".as_ref(), "postern1...", &Options::default(), minute)?;
//! let to = ["base".to_owned()];
//! client.send(Outgoing { to: &to, payload: b"arrived", valid_for: 60 * minute, idempotency_key: None })?;
//! client.sync(SyncLimits { timeout: minute, bytes: None, collect: true })?;
//! while let Some(event) = client.next_event(Duration::ZERO)? {
//!     if let Event::Bundle(bundle) = event {
//!         println!("{} bytes from {}", bundle.payload.len(), bundle.from);
//!         client.confirm(bundle.number)?;
//!     }
//! }
//! # Ok(()) }
//! ```

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod added_later;
mod budget;
mod change_log;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod client;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "not logic")]
mod clock;
mod device;
mod directory;
mod error;
mod identity;
mod inbox;
mod links;
mod migrate;
mod outbox;
mod parts;
mod per_edge;
mod records;
mod store;
mod timing;
mod transaction;
mod types;
mod uplink;
mod words;

pub use client::{Client, Options, SyncLimits, Synced};
pub use device::Device;
pub use error::{Error, Result};
pub use postern_wire::pb::Reason;
pub use postern_wire::{BundleId, DeviceId, Time};
pub use store::{MemoryStore, SqliteStore, Store};
pub use types::{
    Bundle, Cancellation, Cancelled, Clocks, Config, Contact, Delay, Delivery, Event, Mode, Outgoing,
    Pending, Sent, Settings, Skip, Skipped, State, Status, ToMission, Wait,
};
