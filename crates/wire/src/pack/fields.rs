//! What each field of a packed parcel is expected to be. Both directions follow this one description.

use super::Bit;
use crate::header::{CLOSELY_TIMED, FOR_MISSION, MARKED};
use crate::{GrantId, Hash, Header, Lineage, MissionTag, OPENING_BYTES, Place, Time};

const KEY_ID_BYTES: usize = 4;
/// HPKE's `enc` and the sender's signature, which are new in each stretch. Version 2 has no more.
const FRESH_BYTES: usize = OPENING_BYTES - KEY_ID_BYTES;

/// Writes a field that is not as expected, or reads one. Either way, `value` holds the field afterwards.
pub(super) trait Coder {
    fn flag(&mut self, bit: Bit, value: bool) -> bool;
    fn bytes<const N: usize>(&mut self, bit: Bit, value: &mut [u8; N], expected: &[u8; N]) -> Option<()>;
    fn number(&mut self, bit: Bit, value: &mut u64, expected: u64) -> Option<()>;
}

/// All of a parcel that a later one may have in common with it.
#[derive(Clone)]
pub(super) struct Fields {
    pub(super) grant: GrantId,
    /// The version, suite and epochs.
    start: [u8; 4],
    place: Place,
    queued_after: u64,
    expires_at: u64,
    horizon: u64,
    pub(super) body_bytes: u64,
    follows: Lineage,
    flags: [u8; 1],
    /// It outlasts bundles that are not orders.
    mission: [u8; 8],
    fresh: [u8; FRESH_BYTES],
    key_id: [u8; KEY_ID_BYTES],
    pub(super) turn: u64,
    /// Its own, which is not sent.
    pub(super) lineage: Lineage,
}

impl Fields {
    pub(super) const ZERO: Self = Self {
        grant: GrantId([0; _]),
        start: [0; _],
        place: Place { first: 0, run: 0, seq: 0, parent: 0 },
        queued_after: 0,
        expires_at: 0,
        horizon: 0,
        body_bytes: 0,
        follows: Lineage([0; _]),
        flags: [0],
        mission: [0; _],
        fresh: [0; _],
        key_id: [0; _],
        turn: 0,
        lineage: Lineage([0; _]),
    };

    /// What the parcel lacks stays as in `last`, and so costs nothing.
    pub(super) fn of(header: &Header, opening: &[u8], turn: u64, last: &Self) -> Self {
        let (fresh, key_id) = opening.split_first_chunk().expect("every opening has that much");
        Self {
            grant: header.grant,
            start: [header.version, header.suite, header.sender_epoch, header.recipient_epoch],
            place: header.place,
            queued_after: header.queued_after.0,
            expires_at: header.expires_at.0,
            horizon: header.horizon.0,
            body_bytes: header.body_bytes.into(),
            follows: header.follows,
            flags: if header.version >= 3 { [header.flags()] } else { last.flags },
            mission: header.mission.map_or(last.mission, |tag| tag.0),
            fresh: *fresh,
            key_id: key_id.try_into().unwrap_or(last.key_id),
            turn,
            lineage: header.lineage().unwrap_or_default(),
        }
    }

    /// `None` if no header that can be packed has these fields.
    pub(super) fn header(&self, body_hash: Hash) -> Option<Header> {
        let ([version, suite, sender_epoch, recipient_epoch], [flags]) = (self.start, self.flags);
        let numbers = self.place.seq | self.place.first | self.queued_after | self.expires_at | self.horizon;
        let is_sound =
            version >= 2 && numbers >> 48 == 0 && flags & !(CLOSELY_TIMED | FOR_MISSION | MARKED) == 0;
        is_sound.then_some(Header {
            version,
            suite,
            sender_epoch,
            recipient_epoch,
            grant: self.grant,
            place: self.place,
            expires_at: Time(self.expires_at),
            horizon: Time(self.horizon),
            body_bytes: self.body_bytes.try_into().ok()?,
            body_hash,
            queued_after: Time(self.queued_after),
            is_closely_timed: flags & CLOSELY_TIMED != 0,
            follows: self.follows,
            mission: (flags & FOR_MISSION != 0).then_some(MissionTag(self.mission)),
            file: None,
            is_marked: flags & MARKED != 0,
        })
    }

    /// In two parts.
    pub(super) fn opening(&self) -> [&[u8]; 2] {
        [&self.fresh, if self.start[0] >= 3 { &self.key_id } else { &[] }]
    }

    /// Passes the fields between the edge and the body's hash through the coder, in their order on the wire.
    ///
    /// The expected parcel is the sender's next: one position on, valid for as long, and in the same run or at the
    /// start of one that continues the last. So an order that was queued 40 ms after the one before it, and is 7 bytes
    /// longer, has two fields of one byte each.
    pub(super) fn code(&mut self, last: &Self, coder: &mut impl Coder) -> Option<()> {
        let Self { place, .. } = self;
        coder.bytes(Bit::Start, &mut self.start, &last.start)?;
        code_run(coder, Bit::Run, &mut place.run, last.place.run)?;
        coder.number(Bit::Seq, &mut place.seq, last.place.seq + 1)?;
        let (first, parent) = if place.run == last.place.run {
            (last.place.first, last.place.parent)
        } else {
            (place.seq, last.place.run)
        };
        coder.number(Bit::First, &mut place.first, first)?;
        code_run(coder, Bit::Parent, &mut place.parent, if place.first == 1 { 0 } else { parent })?;
        coder.number(Bit::QueuedAfter, &mut self.queued_after, last.queued_after)?;
        let expires_at = last.expires_at.wrapping_add(self.queued_after).wrapping_sub(last.queued_after);
        coder.number(Bit::ExpiresAt, &mut self.expires_at, expires_at)?;
        coder.number(Bit::Horizon, &mut self.horizon, last.horizon.max(last.expires_at))?;
        coder.number(Bit::BodyBytes, &mut self.body_bytes, last.body_bytes)?;
        let none = Lineage::default();
        let follows_none = coder.flag(Bit::FollowsNone, self.follows == none && last.lineage != none);
        coder.bytes(Bit::Follows, &mut self.follows.0, &if follows_none { none } else { last.lineage }.0)?;
        coder.bytes(Bit::Flags, &mut self.flags, &last.flags)?;
        coder.bytes(Bit::Mission, &mut self.mission, &last.mission)?;
        coder.bytes(Bit::Opening, &mut self.fresh, &last.fresh)?;
        coder.bytes(Bit::KeyId, &mut self.key_id, &last.key_id)?;
        coder.number(Bit::Turn, &mut self.turn, last.turn)
    }
}

/// A run's id is random, so a difference would be longer.
fn code_run(coder: &mut impl Coder, bit: Bit, run: &mut u64, expected: u64) -> Option<()> {
    let mut bytes = run.to_be_bytes();
    coder.bytes(bit, &mut bytes, &expected.to_be_bytes())?;
    *run = u64::from_be_bytes(bytes);
    Some(())
}
