//! The records of files, sent and received. Changing a layout here needs a new store version.

use bytes::Bytes;
use postern_wire::{BundleId, GrantId, Hash, MissionTag, PublicKey, Time};
use serde::{Deserialize, Serialize};

use super::{CopyId, Key};
use crate::added_later::added_later;
use crate::files::listing::Listed;
use crate::{FileState, IncomingFile};

#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub key: [u8; 32],
    pub hash: Hash,
    pub body: Bytes,
}

/// A file that no bundle lists yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct Staged {
    pub staging: u64,
    pub pieces: u32,
    /// When a sweep first found it as it is.
    pub idle_since: Option<Time>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SentFile {
    pub bundle: BundleId,
    pub index: u16,
    pub listed: Listed,
    /// `None` once no copy needs its pieces, and they are erased.
    pub staging: Option<u64>,
    /// Relays may have some of it.
    pub has_left: bool,
}

/// Copies are uploaded in this order.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileCopyId {
    /// The bundle's.
    pub number: u64,
    pub file: u16,
    pub copy: CopyId,
}

impl FileCopyId {
    pub(crate) fn key(self) -> Key<FileCopy> {
        super::file_copies().id(&self.copy.bundle.0).number(self.file).number(self.copy.index)
    }

    pub(crate) fn file_key(self) -> Key<SentFile> {
        super::sent_files().id(&self.copy.bundle.0).number(self.file)
    }
}

/// All that is known of a file's copy for one recipient.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileCopy {
    pub id: FileCopyId,
    pub name: String,
    pub file: BundleId,
    pub pieces: u32,
    /// Known once its bundle may have reached the relays.
    pub passage: Option<Passage>,
    /// The pieces that two zones have stored. A receipt does not show that, since one relay may be alone in having both.
    pub accepted: u32,
    pub received: u32,
    pub course: Course,
    /// The same as `accepted`, on the word of a relay [without a fresh lease](super::Caveat::Unconfirmed).
    #[serde(deserialize_with = "added_later")]
    pub unconfirmed: u32,
    /// It was stopped as over the limit, before its course became [`Course::Blocked`].
    #[serde(deserialize_with = "added_later")]
    pub was_refused: bool,
    /// It has ended with no fence, since its order was stopped for a leaving. Its recipient may have that order all the same.
    #[serde(deserialize_with = "added_later")]
    pub is_abandoned: bool,
    /// Its bundle's cancellation awaits an answer. The bundle's record has that.
    #[serde(skip)]
    pub is_paused: bool,
}

/// What a file takes over from its bundle's copy.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Passage {
    pub grant: GrantId,
    pub run: u64,
    pub seq: u64,
    pub mission: Option<MissionTag>,
    pub queued_after: Time,
    pub expires_at: Time,
    /// The same two, at their widest among all copies of this device.
    pub earliest_signed: Time,
    pub latest_expiry: Time,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Course {
    Going,
    /// It ends with that word if the custodians vouch that its last piece was never handed over.
    Stopping(FileState),
    /// It is fenced, but its last piece may have left. A receipt can still tell.
    Blocked,
    /// With the number of that outcome.
    Ended(FileState, u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReceivedFile {
    pub shown: IncomingFile,
    pub lane: GrantId,
    pub mission: Option<MissionTag>,
    pub expires_at: Time,
    /// Those in the store, and the bundle id of the last of them.
    pub pieces: u32,
    pub last_piece: BundleId,
    /// A piece has come that was not what its sender signed.
    pub was_spoiled: bool,
    /// It has been whole, and the store has lost a part of it.
    pub was_lost: bool,
    /// The number of its end, or 0.
    pub end: u64,
    /// The number of the inbox item that tells of its end, or 0.
    pub item: u64,
    /// The run and position of its bundle, while its slip does not say that the file is taken whole.
    #[serde(deserialize_with = "added_later")]
    pub slip_in_parts: Option<(u64, u64)>,
    /// Its bundle's, or 0 if that is not known.
    #[serde(deserialize_with = "added_later")]
    pub queued_after: Time,
}

/// A receipt for all of a file. No parcel would draw it again, so it is kept until it has gone out on two links.
#[derive(Serialize, Deserialize)]
pub(crate) struct FileReceipt {
    /// The file's.
    pub number: u64,
    pub signed: Bytes,
    pub until: Time,
    pub was_sent: bool,
}

/// For a file whose slip two zones are not known to have.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnkeptSlip {
    /// The position of its bundle.
    pub grant: GrantId,
    pub run: u64,
    pub seq: u64,
    /// Only release 0.6.0 has used this and the last field.
    pub was_refused: bool,
    /// It replaces one that two zones have, or release 0.5.0 has read its bundle. So no receipt waits for it.
    pub is_amendment: bool,
    pub kept_at: Option<PublicKey>,
}

/// Relays have had nothing more of any wanted file, in a call that was not done for other reasons.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchRound {
    /// The number of the last of those files, and how many they were.
    pub through: u64,
    pub count: u64,
    pub ended_at: Time,
}

/// The last search for files that a restore has taken from this sender.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OrphanSearch {
    /// The store's, and when that was found changed.
    pub identity: u64,
    pub copied_at: Time,
    pub at: Time,
    /// Those that a budget has left a step to do about.
    pub found: Vec<Orphan>,
}

/// A file that its recipient waits for, and that this sender is not sending.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Orphan {
    pub lane: GrantId,
    pub file: BundleId,
    pub pieces: u32,
    pub expires_at: Time,
    /// Two whole custodians lack the same piece.
    pub is_proven: bool,
}

impl OrphanSearch {
    /// When the store, which has this identity, was last found to be a copy. That is 0 if it never was.
    pub(crate) fn copied_at(&self, identity: u64) -> Time {
        if self.identity == identity { self.copied_at } else { Time(u64::MAX) }
    }

    /// A new store needs none, and its first link puts the time right.
    pub(crate) fn of_new_store(identity: u64) -> Self {
        Self { identity, copied_at: Time(0), at: Time(u64::MAX), found: Vec::new() }
    }
}
