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

mod client;
mod clocks;

pub use client::{Client, Options, SyncLimits, Synced};
pub use clocks::machine_clocks;
pub use postern_device_core::*;
pub use postern_device_store::SqliteStore;
pub use postern_net::{Proxy, Tunnel};
