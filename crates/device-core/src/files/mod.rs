//! What sending and receiving files have in common.
//!
//! A bundle [lists](listing) its files. Each file is a run of pieces on its edge's other lane, and is sealed once, so
//! every copy of its sender has the same piece at each position. Its recipient asks for it, and signs for it by itself.

mod ends;
pub(crate) mod listing;
mod sealing;

use std::fmt;

pub(crate) use ends::Ends;
use postern_wire::limits::{FILE_BYTES_MAX, FILE_NAME_BYTES_MAX, PIECE_BYTES};
use postern_wire::{BundleId, Hash, pb};
pub(crate) use sealing::RunningHash;
pub use sealing::{Attacher, Attachment, FileSealer, ParkedPieces, SealedPiece, Staging};
use serde::{Deserialize, Serialize};

use crate::store::Parked;
use crate::{Error, Result};

const TOO_LARGE: Error = Error::BadInput("a file has 1 GiB at most");

/// How many pieces wait for one transaction, which shares its syncs among them.
const PARKED_MAX: usize = 32;
const PARKED_IN_MEMORY_MAX: usize = 2;

pub(crate) fn fill_a_transaction<'a>(pieces: impl Iterator<Item = &'a Parked> + Clone) -> bool {
    pieces.clone().count() >= PARKED_MAX
        || pieces.filter(|it| matches!(it, Parked::InMemory(_))).count() >= PARKED_IN_MEMORY_MAX
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// Its sender's text, with no slash or control character. Show it, and make no path of it.
    pub name: String,
    /// Such as `image/jpeg`. It too is only its sender's word.
    pub media_type: String,
    pub bytes: u64,
    pub sha256: Hash,
}

/// It leaves the name out, so that none reaches a log.
impl fmt::Debug for FileInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FileInfo").field("bytes", &self.bytes).finish_non_exhaustive()
    }
}

impl FileInfo {
    /// An empty file has one.
    pub fn pieces(&self) -> u32 {
        self.bytes.div_ceil(PIECE_BYTES as u64).max(1) as u32
    }

    pub(crate) fn bytes_in(&self, pieces: u32) -> u64 {
        self.bytes.min(u64::from(pieces) * PIECE_BYTES as u64)
    }

    pub fn check_size(bytes: u64) -> Result<()> {
        if bytes > FILE_BYTES_MAX { Err(TOO_LARGE) } else { Ok(()) }
    }

    fn check(&self) -> Result<()> {
        let is_token = |text: &str| {
            !text.is_empty()
                && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"!#$&-^_.+".contains(&it))
        };
        if self.name.len() > FILE_NAME_BYTES_MAX
            || ["", ".", ".."].contains(&&self.name[..])
            || self.name.contains(|it: char| it.is_control() || ['/', '\\'].contains(&it))
        {
            Err(Error::BadInput("a file's name has 1 to 255 bytes, and no slash or control character"))
        } else if self.media_type.len() > FILE_NAME_BYTES_MAX
            || !self.media_type.split_once('/').is_some_and(|(kind, form)| is_token(kind) && is_token(form))
        {
            Err(Error::BadInput("a file's type is a media type without parameters, such as image/jpeg"))
        } else {
            Self::check_size(self.bytes)
        }
    }
}

/// All from `Delivered` on are ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileState {
    /// For a sender: relays lack some of it.
    Queued,
    /// For a sender: two zones have stored all of it.
    Accepted,
    /// For a recipient: some of it has yet to come.
    Coming,
    /// For a recipient: relays keep it back, as from a suspended or revoked sender. An operator may yet let it pass.
    Held,
    /// For a recipient: it waits at the relays until the disk has room.
    NoRoom,
    /// The recipient has all of it, and its hash is right.
    Delivered,
    Declined,
    /// The recipient's release could not take files when it was sent.
    Unsupported,
    /// With this and the next three, the recipient has not got all of it and never will.
    Cancelled,
    Expired,
    /// The edge or the recipient is revoked.
    Withheld,
    NotMember,
    /// A disk has lost a part of it, or it is not what its bundle lists.
    Damaged,
    /// For a recipient: it had collected some before it was restored from a backup, and relays no longer have that.
    Restored,
    /// For a sender: its bundle was given up, and says why.
    Unsent,
    /// For a sender: it may have been delivered. Without an outcome, only its bundle is in doubt, and a receipt can still
    /// tell. For a recipient: relays lack a part, and it may have had the file before it was restored.
    Unknown,
    /// It was given up unaccepted: relays cannot hold it whole, as its recipient needs, or it has too many recipients.
    OverLimit,
}

impl FileState {
    pub fn is_end(self) -> bool {
        !matches!(self, Self::Queued | Self::Accepted | Self::Coming | Self::Held | Self::NoRoom)
    }

    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Accepted => "accepted",
            Self::Coming => "coming",
            Self::Held => "held",
            Self::NoRoom => "no_room",
            Self::Delivered => "delivered",
            Self::Declined => "declined",
            Self::Unsupported => "unsupported",
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
            Self::Withheld => "withheld",
            Self::NotMember => "not_member",
            Self::Damaged => "damaged",
            Self::Restored => "restored",
            Self::Unsent => "unsent",
            Self::Unknown => "unknown",
            Self::OverLimit => "over_limit",
        }
    }
}

/// The end of a file that its sender has taken back.
impl From<pb::FileFault> for FileState {
    fn from(fault: pb::FileFault) -> Self {
        match fault {
            pb::FileFault::None => Self::Cancelled,
            pb::FileFault::Damaged => Self::Damaged,
            pb::FileFault::Unsupported => Self::Unsupported,
            pb::FileFault::OverLimit => Self::OverLimit,
            pb::FileFault::Collected => Self::Restored,
        }
    }
}

impl fmt::Display for FileState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Held => "held by the relays",
            Self::NoRoom => "waiting for room on this device's disk",
            Self::Unsupported => "not sent, since its recipient had not been updated to take files",
            Self::Withheld => "withheld, since the edge or the recipient is revoked",
            Self::NotMember => "stopped, since one end has left the mission",
            Self::Restored => "collected before this device was restored",
            Self::Unsent => "not sent, since its bundle was not",
            Self::Unknown => "unknown; it may have been delivered",
            Self::OverLimit => {
                "not sent, since it is too large for the relays to hold, or has too many recipients"
            }
            other => other.code(),
        })
    }
}

/// A file that a received bundle lists. The device keeps it until it is removed, whether or not the bundle is confirmed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingFile {
    /// To read or remove it by. Files are numbered apart from the inbox.
    pub number: u64,
    /// As [`Attachment::id`].
    pub id: BundleId,
    pub bundle: BundleId,
    /// Its place in the bundle's list, from 0.
    pub index: u16,
    pub from: String,
    pub info: FileInfo,
    pub received_bytes: u64,
    pub state: FileState,
}

/// A sent file's state for one recipient.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDelivery {
    pub bundle: BundleId,
    /// Its place in the bundle's list, from 0.
    pub index: u16,
    pub to: String,
    pub info: FileInfo,
    pub accepted_bytes: u64,
    /// What the recipient has signed for.
    pub received_bytes: u64,
    pub state: FileState,
    /// For an end: the number to confirm it by.
    pub outcome: Option<u64>,
}
