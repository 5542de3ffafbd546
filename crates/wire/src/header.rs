//! The part of an envelope that relays read. Each version adds fields to the end of the one before.

use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::limits::CHUNK_BYTES;
use crate::place::{PLACE_BYTES, UINT48_BYTES, read_array, read_uint48};
use crate::{BundleId, GrantId, Hash, Lineage, MissionTag, Place, Time, TimeBounds, WireError};

/// Ed25519, SHA-256, HMAC, AES-256-GCM, and HPKE with X25519 and HKDF-SHA256.
pub const SUITE: u8 = 1;
pub const ENVELOPE_VERSION: u8 = 3;
/// The most positions of a run that share one opening.
pub const STRETCH_BUNDLES: u64 = 256;

/// The header up to the end of its place.
const SCOPE_BYTES: usize = 4 + 16 + PLACE_BYTES;
const HEADER_BYTES_V1: usize = SCOPE_BYTES + 2 * UINT48_BYTES + 4 + 32;
const HEADER_BYTES_V2: usize = HEADER_BYTES_V1 + UINT48_BYTES;
/// The flags say which fields follow them.
const FLAGS_AT: usize = HEADER_BYTES_V2 + size_of::<Lineage>();
const HEADER_BYTES_MAX: usize = FLAGS_AT + 1 + size_of::<MissionTag>() + FILE_BYTES;
const FILE_BYTES: usize = 2 * size_of::<BundleId>() + 8 + UINT48_BYTES;

pub(crate) const CLOSELY_TIMED: u8 = 1;
pub(crate) const FOR_MISSION: u8 = 2;
const ATTACHED: u8 = 4;
pub(crate) const MARKED: u8 = 8;
/// In the byte of the sender's epoch. Release 0.4.0 refuses a new flag, but carries this bit and covers it with its tag.
const URGENT: u8 = 0x80;

/// A sender that can place the moment of queueing within this span knows it closely.
pub const CLOSE_SPAN: Duration = Duration::from_secs(2);

/// Stands in for a flag, which release 0.4.0 would refuse. It is no round number, since deadlines are.
const UNSURE_MILLISECONDS: u64 = 613;
const LATE_MILLISECONDS: u64 = 419;
const VALUE_MILLISECONDS: u64 = 787;

/// The last time up to this one that ends in so many milliseconds.
fn ending_in(milliseconds: u64, time: Time) -> Time {
    time.before(Duration::from_millis((time.0 + 1000 - milliseconds) % 1000))
}

/// A time up to a second earlier, which shows that it is only a lower bound.
pub fn unsure_time(time: Time) -> Time {
    ending_in(UNSURE_MILLISECONDS, time)
}

pub fn is_unsure_time(time: Time) -> bool {
    time.0 % 1000 == UNSURE_MILLISECONDS
}

/// How many chunks a sealed body of this length has.
pub fn chunk_count(body_bytes: u32) -> u32 {
    body_bytes.div_ceil(CHUNK_BYTES as u32)
}

/// One of an edge's two queues. Each has [an id](GrantId::other_lane), runs and receipts of its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Lane {
    #[default]
    Main = 0,
    Files = 1,
}

impl GrantId {
    /// From a grant's id to that of its lane for files, or back. Frames, headers and receipts give it in the grant's place.
    ///
    /// The first four bytes stay, since a relay erases by those.
    pub fn other_lane(self) -> Self {
        Self((u128::from_be_bytes(self.0) ^ (u128::MAX >> 32)).to_be_bytes())
    }
}

impl Place {
    /// Each file is a run of its own that starts at 1, so no file waits for another.
    pub fn of_piece(file: BundleId, seq: u32) -> Self {
        Self {
            first: 1,
            run: u64::from_be_bytes(read_array(&mut &file.0[..])).max(1),
            seq: seq.into(),
            parent: 0,
        }
    }
}

/// The file that a piece is of.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AttachedFile {
    /// The bundle id of its last piece.
    pub id: BundleId,
    /// The bundle that lists it, and where that was accepted on this edge. Whoever is handed a piece counts as handed that too.
    pub bundle: BundleId,
    pub run: u64,
    pub seq: u64,
}

/// Fields that its version lacks have their defaults.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub version: u8,
    pub suite: u8,
    /// The low bits of the two devices' key epochs. The sender's shares its byte with the [urgency](Self::is_urgent).
    pub sender_epoch: u8,
    pub recipient_epoch: u8,
    pub grant: GrantId,
    pub place: Place,
    pub expires_at: Time,
    /// The latest expiry among its ancestors. Once that has passed, this header stands for them all.
    pub horizon: Time,
    pub body_bytes: u32,
    pub body_hash: Hash,
    /// An authority time that had passed, by its sender's count, when it was queued. From version 2.
    pub queued_after: Time,
    /// It was queued no more than 2 s after that. Version 2 says so by an odd `queued_after`.
    pub is_closely_timed: bool,
    /// The lineage of its predecessor, or zero. This and the rest are from version 3.
    pub follows: Lineage,
    /// For a mission's order, which only passes between members.
    pub mission: Option<MissionTag>,
    /// Only a piece has one.
    pub file: Option<AttachedFile>,
    /// Its sender's word that all its ancestors were accepted when it left, unless they had expired.
    pub is_marked: bool,
}

impl Default for Header {
    fn default() -> Self {
        Self {
            version: ENVELOPE_VERSION,
            suite: SUITE,
            sender_epoch: 0,
            recipient_epoch: 0,
            grant: GrantId::default(),
            place: Place::default(),
            expires_at: Time(0),
            horizon: Time(0),
            body_bytes: 0,
            body_hash: Hash::default(),
            queued_after: Time(0),
            is_closely_timed: false,
            follows: Lineage::default(),
            mission: None,
            file: None,
            is_marked: false,
        }
    }
}

impl Header {
    pub fn bundle(&self) -> BundleId {
        BundleId(self.body_hash.first_half())
    }

    /// Names this bundle and all before it. `None` before version 3.
    pub fn lineage(&self) -> Option<Lineage> {
        (self.version >= 3).then(|| self.follows.then(self.bundle()))
    }

    /// `None` if its sender has left it at zero, as at the start of a run whose predecessor is accepted.
    pub fn predecessors_lineage(&self) -> Option<Lineage> {
        Some(self.follows).filter(|it| *it != Lineage::default())
    }

    pub fn is_urgent(&self) -> bool {
        self.sender_epoch & URGENT != 0
    }

    pub fn with_urgency(self, is_urgent: bool) -> Self {
        Self { sender_epoch: self.sender_epoch & !URGENT | if is_urgent { URGENT } else { 0 }, ..self }
    }

    pub fn lane(&self) -> Lane {
        if self.file.is_some() { Lane::Files } else { Lane::Main }
    }

    /// The id by which its sender takes it back. A file's pieces go together.
    pub fn fence_id(&self) -> BundleId {
        self.file.map_or_else(|| self.bundle(), |file| file.id)
    }

    /// The same header, for a bundle that was queued within these bounds.
    pub fn queued_within(self, TimeBounds { early, late }: TimeBounds) -> Self {
        let is_close = late - early <= CLOSE_SPAN;
        if self.version >= 3 {
            return Self { queued_after: early, is_closely_timed: is_close, ..self };
        }
        let queued_after = Time(early.0.saturating_sub(u64::from(is_odd(early) != is_close)));
        Self { queued_after, is_closely_timed: is_odd(queued_after), ..self }
    }

    /// When the bundle was queued, if its sender knew that closely.
    pub fn queued_at(&self) -> Option<Time> {
        self.is_closely_timed.then_some(self.queued_after)
    }

    /// Whether its sender could not date it, and has given it the earliest expiry that it can have. Both its times then come
    /// from [`unsure_time`].
    pub fn may_outlast_expiry(&self) -> bool {
        self.version >= 3
            && !self.is_closely_timed
            && [self.queued_after, self.expires_at].iter().all(|time| is_unsure_time(*time))
    }

    /// The same header, with its sender's word that an ancestor may be newer. Released relays refuse a new flag, so two
    /// of its bounds carry that, each wider by under a second.
    pub fn called_late(self) -> Self {
        let [queued_after, horizon] = [self.queued_after, self.horizon + Duration::from_millis(999)]
            .map(|it| ending_in(LATE_MILLISECONDS, it));
        Self { queued_after, horizon, is_closely_timed: false, ..self }
    }

    pub fn is_called_late(&self) -> bool {
        !self.is_closely_timed
            && [self.queued_after, self.horizon].iter().all(|it| it.0 % 1000 == LATE_MILLISECONDS)
    }

    /// The same header, for a bundle with an unsure time. It says whether every copy of its sender sends it ahead of later
    /// mail, which is not so for a value that can be replaced, or an order for a later member. The milliseconds of its
    /// horizon carry that: an order's say yes, and any other bundle's say no.
    pub fn keeping_its_turn(self, does: bool) -> Self {
        let horizon = match does == self.mission.is_some() {
            true => ending_in(self.turn_milliseconds(), self.horizon + Duration::from_millis(999)),
            false => self.horizon + Duration::from_millis((self.keeps_its_turn() != does).into()),
        };
        Self { horizon, ..self }
    }

    pub fn keeps_its_turn(&self) -> bool {
        (self.horizon.0 % 1000 == self.turn_milliseconds()) == self.mission.is_some()
    }

    /// They differ, since a horizon passes to the next header, and release 0.6.0 leaves it as it is for all but orders.
    fn turn_milliseconds(&self) -> u64 {
        if self.mission.is_some() { LATE_MILLISECONDS } else { VALUE_MILLISECONDS }
    }

    /// How far it is into its stretch: the positions that share an opening.
    pub fn step(&self) -> u64 {
        (self.place.seq - self.place.first) % STRETCH_BUNDLES
    }

    /// What all headers of its stretch have in common: the start of the first one.
    pub fn scope(&self) -> [u8; SCOPE_BYTES] {
        let place = Place { seq: self.place.seq - self.step(), ..self.place };
        read_array(&mut &Self { place, ..*self }.encode()[..])
    }

    pub fn encoded_len(&self) -> usize {
        length(self.version, self.flags())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut to = Vec::with_capacity(HEADER_BYTES_MAX);
        to.put_slice(&[self.version, self.suite, self.sender_epoch, self.recipient_epoch]);
        to.put_slice(&self.grant.0);
        self.place.write(&mut to);
        to.put_uint(self.expires_at.0, UINT48_BYTES);
        to.put_uint(self.horizon.0, UINT48_BYTES);
        to.put_u32(self.body_bytes);
        to.put_slice(&self.body_hash.0);
        to.put_uint(self.queued_after.0, UINT48_BYTES);
        to.put_slice(&self.follows.0);
        to.put_u8(self.flags());
        if let Some(mission) = self.mission {
            to.put_slice(&mission.0);
        }
        if let Some(file) = self.file {
            to.put_slice(&file.id.0);
            to.put_slice(&file.bundle.0);
            to.put_u64(file.run);
            to.put_uint(file.seq, UINT48_BYTES);
        }
        to.truncate(self.encoded_len());
        to
    }

    /// Reads the header at the start of `from`.
    pub fn parse(mut from: &[u8]) -> Result<Self, WireError> {
        let malformed = WireError::Malformed("envelope");
        let version = from.first().copied().unwrap_or(1);
        let flags = match version {
            1 | 2 => 0,
            ENVELOPE_VERSION => from.get(FLAGS_AT).copied().unwrap_or(0),
            _ => return Err(WireError::UnknownVersion { what: "envelope", version }),
        };
        if from.len() < length(version, flags)
            || flags & !(CLOSELY_TIMED | FOR_MISSION | ATTACHED | MARKED) != 0
        {
            return Err(malformed);
        }
        let [_, suite, sender_epoch, recipient_epoch] = read_array(&mut from);
        let mut header = Self {
            version,
            suite,
            sender_epoch,
            recipient_epoch,
            grant: GrantId(read_array(&mut from)),
            place: Place::read(&mut from)?,
            expires_at: Time(read_uint48(&mut from)),
            horizon: Time(read_uint48(&mut from)),
            body_bytes: from.get_u32(),
            body_hash: Hash(read_array(&mut from)),
            ..Self::default()
        };
        if version >= 2 {
            header.queued_after = Time(read_uint48(&mut from));
            header.is_closely_timed = is_odd(header.queued_after);
        }
        if version >= 3 {
            header.follows = Lineage(read_array(&mut from));
            header.is_closely_timed = from.get_u8() & CLOSELY_TIMED != 0;
            header.is_marked = flags & MARKED != 0;
            header.mission = (flags & FOR_MISSION != 0).then(|| MissionTag(read_array(&mut from)));
            header.file = (flags & ATTACHED != 0).then(|| AttachedFile {
                id: BundleId(read_array(&mut from)),
                bundle: BundleId(read_array(&mut from)),
                run: from.get_u64(),
                seq: read_uint48(&mut from),
            });
        }
        if header.body_bytes > 0 { Ok(header) } else { Err(malformed) }
    }

    pub(crate) fn flags(&self) -> u8 {
        let flag = |is_set: bool, bit: u8| if is_set { bit } else { 0 };
        flag(self.is_closely_timed, CLOSELY_TIMED)
            | flag(self.mission.is_some(), FOR_MISSION)
            | flag(self.file.is_some(), ATTACHED)
            | flag(self.is_marked, MARKED)
    }
}

fn length(version: u8, flags: u8) -> usize {
    let field = |bit: u8, bytes: usize| if flags & bit != 0 { bytes } else { 0 };
    match version {
        1 => HEADER_BYTES_V1,
        2 => HEADER_BYTES_V2,
        _ => FLAGS_AT + 1 + field(FOR_MISSION, size_of::<MissionTag>()) + field(ATTACHED, FILE_BYTES),
    }
}

fn is_odd(time: Time) -> bool {
    time.0 % 2 == 1
}
