//! A device's rules. A [`Device`] does no I/O but through a [`Store`], so it runs on any platform, and in a simulator.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod added_later;
mod budget;
mod change_log;
mod clock;
mod device;
mod directory;
mod draft;
mod error;
mod files;
mod identity;
mod inbox;
mod links;
mod outbox;
mod parts;
mod per_edge;
mod records;
mod released;
mod rescue;
mod scheduler;
mod spacing;
pub mod store;
mod timing;
mod transaction;
mod types;
mod uplink;
mod utc;
mod words;

pub use device::{Device, Errand, Page, Served};
pub use draft::{Draft, Expiry, Resend};
pub use error::{Error, Result};
#[doc(hidden)]
pub use files::listing::split as split_listing;
pub use files::{
    Attacher, Attachment, FileDelivery, FileInfo, FileSealer, FileState, IncomingFile, ParkedPieces,
    SealedPiece, Staging,
};
pub use inbox::Consumer;
pub use outbox::{Awaiting, Progress, Ticket};
pub use postern_wire::pb::Reason;
pub use postern_wire::{BundleId, DeviceId, Time};
pub use store::{MemoryStore, Store};
pub use types::{
    Bundle, Cancellation, Cancelled, Clocks, Config, Contact, Delay, Delivery, Event, Mode, Outgoing,
    Pending, Recipients, Sent, Settings, Skip, Skipped, State, Status, ToMission, Unsent, Wait,
};
