//! A payload is the marker, the time at which it was due, and random bytes. A short one is cut off.

use postern_wire::Hash;
use rand::Rng;

use crate::clock::Micros;

/// Must never turn up in a node's files.
pub const MARKER: &[u8] = b"~fleet-plain~";

pub(crate) fn fill(payload: &mut [u8], due: Micros, rng: &mut impl Rng) {
    rng.fill_bytes(payload);
    payload.iter_mut().zip(MARKER.iter().chain(&due.to_be_bytes())).for_each(|(to, from)| *to = *from);
}

pub(crate) fn due(payload: &[u8]) -> Option<Micros> {
    payload.strip_prefix(MARKER)?.first_chunk().copied().map(Micros::from_be_bytes)
}

/// The first half of its SHA-256.
pub(crate) fn digest(payload: &[u8]) -> [u8; 16] {
    Hash::of(&[payload]).first_half()
}
