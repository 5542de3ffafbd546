//! A recipient's signed, cumulative acknowledgement. Relays free by it, and senders read it.

use std::iter::Sum;
use std::ops::{Add, RangeInclusive, Sub};

use bytes::{Buf, BufMut, Bytes};

use crate::limits::RECEIPT_SKIPS_MAX;
use crate::place::{PLACE_BYTES, UINT48_BYTES, read_array, read_uint48};
use crate::signed::signing_input;
use crate::{GrantId, Hash, Lane, Lineage, NetworkId, Place, PublicKey, SigningKey, Time, WireError};

const FIXED_BYTES_V1: usize = 1 + 16 + PLACE_BYTES + UINT48_BYTES;
const FIXED_BYTES_V2: usize = FIXED_BYTES_V1 + UINT48_BYTES;
const FIXED_BYTES: usize = FIXED_BYTES_V2 + size_of::<Lineage>() + 1;
const SKIP_BYTES: usize = 2 * UINT48_BYTES + 1;
const SIGNATURE_BYTES: usize = 64;

/// It has the oldest version that holds its fields, so that a sender can read the receipts for its own envelopes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Receipt {
    pub grant: GrantId,
    /// The recipient is done with this position and its ancestors.
    pub place: Place,
    /// Rises with each receipt that the device signs, over all its edges.
    pub serial: u64,
    /// By then this position and all its ancestors have expired, and nobody needs proof of them.
    /// `None` in version 1.
    pub expires_at: Option<Time>,
    /// Which bundles it had at this position and its ancestors. `None` before version 3.
    pub lineage: Option<Lineage>,
    /// Only version 3 has any but the main one.
    pub lane: Lane,
    /// The ancestors that the application did not get. It got all others.
    pub skips: Vec<Skip>,
    /// The positions of its own run that the application got, though the first skip has them for lack of room.
    /// Unless it is zero, it takes the room of one skip.
    pub folded: SeqSum,
}

/// Stands for a set of sequence numbers. Whoever can guess the set can check that guess.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SeqSum(pub u64);

impl SeqSum {
    /// It is above every sum, and marks the skip that has one.
    const MARK: u64 = 1 << 47;

    pub fn of(seqs: RangeInclusive<u64>) -> Self {
        let hashed = |seq: u64| {
            let hash = Hash::of(&[b"postern/1/seq\0", &seq.to_be_bytes()]);
            Self::reduced((&hash.0[..]).get_uint(UINT48_BYTES))
        };
        if seqs.is_empty() { Self(0) } else { hashed(*seqs.end()) - hashed(seqs.start().saturating_sub(1)) }
    }

    fn reduced(number: u64) -> Self {
        Self(number % Self::MARK)
    }

    pub fn is_zero(self) -> bool {
        self.0 == 0
    }

    /// An empty range, which readers that do not know it pass over.
    pub fn as_skip(self) -> Option<Skip> {
        (!self.is_zero()).then_some(Skip { from: Self::MARK + self.0, to: 0, reason: SkipReason::Unknown })
    }

    /// Takes [that](Self::as_skip) off the end of a list.
    pub fn take_from(skips: &mut Vec<Skip>) -> Self {
        let sum = |skip: &Skip| Self::reduced(skip.from);
        skips.pop_if(|last| sum(last).as_skip() == Some(*last)).map_or(Self(0), |last| sum(&last))
    }
}

impl Add for SeqSum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::reduced(self.0.wrapping_add(other.0))
    }
}

impl Sub for SeqSum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self::reduced(self.0.wrapping_sub(other.0))
    }
}

impl Sum for SeqSum {
    fn sum<I: Iterator<Item = Self>>(sums: I) -> Self {
        sums.fold(Self(0), Add::add)
    }
}

/// Sequence numbers from `from` to `to`, both included.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Skip {
    pub from: u64,
    pub to: u64,
    pub reason: SkipReason,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum SkipReason {
    /// The recipient can no longer say. Also stands for reasons that this release does not know.
    Unknown = 0,
    Expired = 1,
    Unopenable = 2,
    /// A notice came in place of a mission's order, since one end had left that mission.
    NotMember = 3,
    /// The recipient does not want this file.
    Declined = 4,
}

impl Receipt {
    pub fn sign(&self, network: NetworkId, recipient: &SigningKey) -> Bytes {
        let mut bytes = Vec::with_capacity(FIXED_BYTES + self.skips.len() * SKIP_BYTES + SIGNATURE_BYTES);
        let lineage = self.expires_at.and(self.lineage);
        bytes.put_u8(1 + u8::from(self.expires_at.is_some()) + u8::from(lineage.is_some()));
        bytes.put_slice(&self.grant.0);
        self.place.write(&mut bytes);
        bytes.put_uint(self.serial, UINT48_BYTES);
        if let Some(expires_at) = self.expires_at {
            bytes.put_uint(expires_at.0, UINT48_BYTES);
        }
        if let Some(lineage) = lineage {
            bytes.put_slice(&lineage.0);
            bytes.put_u8(self.lane as u8);
        }
        for skip in self.skips.iter().chain(&self.folded.as_skip()) {
            bytes.put_uint(skip.from, UINT48_BYTES);
            bytes.put_uint(skip.to, UINT48_BYTES);
            bytes.put_u8(skip.reason as u8);
        }
        let signature = recipient.sign(&signing_input("receipt", network, &[&bytes]));
        bytes.put_slice(&signature);
        bytes.into()
    }

    /// Checks the form, not the signature.
    pub fn parse(mut from: &[u8]) -> Result<Self, WireError> {
        let version = from.first().copied().unwrap_or(1);
        let fixed_bytes = match version {
            1 => FIXED_BYTES_V1,
            2 => FIXED_BYTES_V2,
            3 => FIXED_BYTES,
            _ => return Err(WireError::UnknownVersion { what: "receipt", version }),
        };
        let skips = match from.len().checked_sub(fixed_bytes + SIGNATURE_BYTES) {
            Some(rest) if rest % SKIP_BYTES == 0 && rest / SKIP_BYTES <= RECEIPT_SKIPS_MAX => {
                rest / SKIP_BYTES
            }
            _ => return Err(WireError::Malformed("receipt")),
        };
        from.advance(1);
        let mut receipt = Self {
            grant: GrantId(read_array(&mut from)),
            place: Place::read(&mut from)?,
            serial: read_uint48(&mut from),
            expires_at: (version > 1).then(|| Time(read_uint48(&mut from))),
            lineage: (version > 2).then(|| Lineage(read_array(&mut from))),
            lane: match (version > 2).then(|| from.get_u8()) {
                None | Some(0) => Lane::Main,
                Some(1) => Lane::Files,
                Some(_) => return Err(WireError::Malformed("receipt")),
            },
            skips: (0..skips).map(|_| Skip::read(&mut from)).collect(),
            folded: SeqSum::default(),
        };
        receipt.folded = SeqSum::take_from(&mut receipt.skips);
        Ok(receipt)
    }

    pub fn verify(bytes: &[u8], network: NetworkId, recipient: &PublicKey) -> Result<Self, WireError> {
        let receipt = Self::parse(bytes)?;
        let (signed, signature) = bytes.split_at(bytes.len() - SIGNATURE_BYTES);
        let valid = recipient.verifies(&signing_input("receipt", network, &[signed]), signature);
        if valid { Ok(receipt) } else { Err(WireError::BadSignature("receipt")) }
    }
}

impl Skip {
    fn read(bytes: &mut &[u8]) -> Self {
        let (from, to) = (bytes.get_uint(UINT48_BYTES), bytes.get_uint(UINT48_BYTES));
        let reason = match bytes.get_u8() {
            1 => SkipReason::Expired,
            2 => SkipReason::Unopenable,
            3 => SkipReason::NotMember,
            4 => SkipReason::Declined,
            _ => SkipReason::Unknown,
        };
        Self { from, to, reason }
    }
}
