//! What every part of Postern agrees on: ids, limits, clocks, signed objects and frames.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod acceptance;
mod budget;
mod call;
mod entropy;
mod envelope;
mod error;
mod floor;
mod header;
mod ids;
mod invite;
mod kept;
mod keys;
pub mod limits;
mod lineage;
mod link;
pub mod merkle;
mod nodes;
#[cfg(debug_assertions)]
mod own_signatures;
mod pace;
mod pack;
mod pass;
mod peek;
mod place;
mod placement_patch;
mod reason;
mod receipt;
mod receipt_tag;
mod signed;
mod time;
mod verify;

/// The protobuf messages, generated from `proto/`.
#[allow(clippy::large_enum_variant)]
pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/postern.rs"));
}

pub use budget::FrameBudget;
pub use call::{Admission, Approach, CALL_PAYLOAD_BYTES, Call, CallTime, EARLY_BYTES_MAX, Precedence};
pub use entropy::Entropy;
pub use envelope::{Envelope, OPENING_BYTES, Proof, TAG_BYTES, WRAPPED_KEY_BYTES};
pub use error::WireError;
pub use floor::{DEVICE_VERSION, OLDEST_DEVICE_VERSION, Release};
pub use header::{
    AttachedFile, CLOSE_SPAN, ENVELOPE_VERSION, Header, Lane, STRETCH_BUNDLES, SUITE, chunk_count,
    is_unsure_time, unsure_time,
};
pub use ids::{
    BootId, BundleId, COMMON, DeviceId, GrantId, Hash, IdMap, IdSet, MissionTag, NetworkId, Nonce,
    OperatorId, Partition, RelayId, RequestId,
};
pub use keys::{PublicKey, SigningKey};
pub use lineage::Lineage;
pub use link::{LinkId, Network, Node, Service};
pub use nodes::{Floor, KnownNodes, Statement, UnprovenNodes, are_most, digest_of_nodes};
#[cfg(debug_assertions)]
pub use own_signatures::OwnSignatures;
pub use pace::Pace;
pub use pack::{Packer, Unpacker};
pub use pass::{DialNonce, Knock, Pass, PassCheck, PassKey};
pub use peek::first_field;
pub use place::Place;
pub use prost::{Message, decode_length_delimiter};
pub use receipt::{Receipt, SeqSum, Skip, SkipReason};
pub use receipt_tag::TagKey;
pub use signed::{KeyRing, Signable};
pub use time::{BootTime, Reading, Time, TimeBounds};
