//! Connections to other servers: who is on them, and whether they are alive. `peers` has those to relays, and
//! `lease` and `feed` the two to the authority.

mod challenges;
mod feed;
mod followed;
mod guidance;
mod hearsay;
mod lease;
mod peers;
mod trust;

pub(crate) use self::lease::{Following, Uplink};
pub(crate) use self::peers::{Caller, Peers, reply};
