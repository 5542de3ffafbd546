//! What relays do with each other: copy, forward and merge.

mod accept;
mod admit;
mod copies;
mod forward;
mod hand_off;
mod links;
mod merge;
mod merge_schedule;
mod merge_serve;
mod openings;
mod shares;
mod third_copy;

pub(crate) use accept::Accepts;
pub(crate) use links::Peers;
pub(crate) use merge::{Merges, Purpose};
pub(crate) use openings::Openings;
pub(crate) use shares::Shares;
