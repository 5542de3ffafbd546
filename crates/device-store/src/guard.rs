//! What a row holds beside its value, so that damage to it is noticed, and mended if it is small.
//!
//! A guard is a checksum of the key and the value, the odd parity of the value's stripes, and the checksum again. A value
//! that has a [spare](super::spares) needs no parity.

use crc_fast::{CrcAlgorithm, Digest};

const CHECKSUM_BYTES: usize = 8;
pub(super) const BYTES_WITHOUT_PARITY: usize = 2 * CHECKSUM_BYTES;
const STRIPE_BYTES_MIN: usize = 512;
const STRIPES_MAX: usize = 16;

pub(super) fn guard_of(key: &[u8], value: &[u8]) -> Vec<u8> {
    let checksum = checksum(key, value);
    [&checksum[..], &parity(value), &checksum].concat()
}

pub(super) fn guard_without_parity(key: &[u8], value: &[u8]) -> Vec<u8> {
    checksum(key, value).repeat(2)
}

pub(super) fn has_parity(guard: &[u8]) -> bool {
    guard.len() > BYTES_WITHOUT_PARITY
}

/// The value as it was written, or `None` if that cannot be told. It mends any damage within half a stripe.
pub(super) fn checked(key: &[u8], mut value: Vec<u8>, guard: &[u8]) -> Option<Vec<u8>> {
    let (first, rest) = guard.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (stored_parity, last) = rest.split_last_chunk::<CHECKSUM_BYTES>()?;
    let is_whole = |value: &[u8]| [*first, *last].contains(&checksum(key, value));
    if is_whole(&value) {
        return Some(value);
    } else if stored_parity.is_empty() {
        return None;
    }
    let mut error = parity(&value);
    flip(&mut error, stored_parity.iter());
    // The parity tells which columns are wrong, and only the checksum where.
    let width = error.len();
    for start in (0..value.len()).step_by((width / 2).max(1)) {
        let error_from_start = || error.iter().cycle().skip(start % width).take(width);
        flip(&mut value[start..], error_from_start());
        if is_whole(&value) {
            return Some(value);
        }
        flip(&mut value[start..], error_from_start());
    }
    None
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(key);
    digest.update(value);
    digest.finalize().to_le_bytes()
}

fn parity(value: &[u8]) -> Vec<u8> {
    let width = value.len().div_ceil(STRIPES_MAX).max(STRIPE_BYTES_MIN);
    let mut parity = vec![u8::MAX; width.min(value.len())];
    value.chunks(width).for_each(|stripe| flip(&mut parity, stripe.iter()));
    parity
}

fn flip<'a>(bytes: &mut [u8], bits: impl Iterator<Item = &'a u8>) {
    bytes.iter_mut().zip(bits).for_each(|(byte, bits)| *byte ^= bits);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_within_half_a_stripe_is_mended_and_other_damage_is_noticed() {
        for (length, burst) in [(1, 1), (300, 300), (513, 256), (5_000, 256), (20_001, 600)] {
            let value = Vec::from_iter((0..length).map(|index: usize| (index * 7) as u8));
            let guard = guard_of(b"key", &value);
            for start in (0..length).step_by(37) {
                let mut damaged = value.clone();
                damaged[start..].iter_mut().take(burst).for_each(|byte| *byte = !*byte);
                assert_eq!(checked(b"key", damaged, &guard).as_ref(), Some(&value), "{start} of {length}");
            }
            assert_eq!(checked(b"kez", value.clone(), &guard), None);
            assert_eq!(checked(b"key", vec![9; length], &guard), (length <= 512).then_some(value));
        }
    }
}
