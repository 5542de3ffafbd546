//! Three relays' logic against a scripted authority, and devices that send whatever a test tells them to.

mod admission;
mod authority;
mod calls;
mod cancelling;
mod cutoffs;
mod downloads;
mod erasure;
mod every_frame;
mod expiry;
mod floods;
mod frame_sizes;
mod large;
mod lone_survivor;
mod merges;
mod missions;
mod packing;
mod receipts;
mod restores;
mod retirement;
mod rig;
mod rivals;
mod sample;
mod slow_peers;
mod stopping;
mod testimony;
mod waking;
