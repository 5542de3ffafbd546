//! Connections to other servers: who is on them, and whether they are alive. `peers` has those to relays, and
//! `lease` and `feed` the two to the authority. `bulk` holds large bodies back, as far as a link's `window` asks.
//! `detour` reaches the authority through a peer, and `carried` does that for others.

mod bulk;
mod carried;
mod challenges;
mod detour;
mod feed;
mod followed;
mod guidance;
mod hearsay;
mod lease;
mod peers;
mod trust;
mod window;

pub(crate) use self::bulk::{Bulk, Frame, Lane, Origin};
pub(crate) use self::carried::Carried;
pub(crate) use self::lease::{Following, Uplink};
pub(crate) use self::peers::{Caller, Peers, Waits, reply};
pub(crate) use self::window::Window;
