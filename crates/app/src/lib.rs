//! The web app's logic: a device, its conversations, and what the page shows of them. The page is in `app/`.
//!
//! An [`Engine`] takes what has happened as a [`Turn`], and answers with what to do and to show. It reads no clock
//! and opens no socket. In a browser it runs in a worker, as WebAssembly.

mod conversation;
mod engine;
mod files;
mod following;
mod history;
pub mod host;
pub mod invite;
mod lock;
mod lookout;
mod missions;
mod preferences;
mod protocol;
mod retention;
mod room_search;
mod sending;
mod session;
mod sockets;
mod sos;
mod view;

pub use engine::Engine;
pub use protocol::{Outcome, Turn};
