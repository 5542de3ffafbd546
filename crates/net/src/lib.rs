//! Postern's transport: length-prefixed frames over TLS 1.3 or Noise, with a raw Ed25519 key on each side.
//!
//! A [`Reactor`] owns every socket of one thread, and drives a [`postern_wire::Node`] or hands out
//! [`Event`]s. A [`Client`] is one link with blocking calls.

mod client;
mod descriptors;
mod dial;
mod door;
mod failures;
mod handshakes;
mod helpers;
mod line;
mod link;
mod listen_address;
mod listener;
mod outflow;
#[cfg(target_os = "linux")]
mod owner;
mod reactor;
mod resolver;
mod restraint;
mod schedule;
mod secret;
mod steady;
mod strangers;
mod tempo;
mod tunnel;
mod waker;
mod workers;

use postern_transport as transport;

pub use client::Client;
pub use descriptors::grow_descriptor_table;
pub use dial::{Arrivals, Dial, Routes};
pub use helpers::{Errands, Haste, Helpers};
pub use listen_address::listen_address;
#[cfg(target_os = "linux")]
pub use owner::as_owner_of;
pub use reactor::{Callers, Event, OpenLink, Reactor};
pub use restraint::Restraint;
pub use secret::{check_private, create_folder, read_key, rewrite_secret, write_key, write_secret};
pub use steady::SteadyFile;
pub use transport::{Identity, Transport};
pub use tunnel::{Certificate, CertificateFiles, Proxy, Tunnel};
pub use waker::Waker;
pub use workers::Workers;
