//! What passes between the worker and the engine. `app/src/protocol.ts` is the other side.
//!
//! Whatever has a `length` takes that many of the bytes that go with its turn, in order.

use postern_device_core::Error;
use postern_wire::{BundleId, Time};
use serde::{Deserialize, Serialize};

use crate::history::{Chat, File, Written};
use crate::preferences::Preferences;
use crate::sos::Fix;
use crate::view::View;

#[derive(Deserialize)]
pub struct Turn {
    /// A monotonic clock, which may stand still while the phone sleeps.
    pub(crate) now_ms: f64,
    pub(crate) wall: Time,
    /// How long the turn before took.
    pub(crate) last_turn_ms: u64,
    pub(crate) inputs: Vec<Input>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Input {
    Connected { link: u64 },
    Received { link: u64, length: usize },
    Closed { link: u64 },
    Asked { id: u64, request: Box<Request>, length: usize },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    /// Its bytes are a camera's picture, in RGBA. The answer is the invite in it.
    Scan {
        width: usize,
    },
    /// The secret is a passphrase, or what the passkey with that id has derived.
    Join {
        invite: String,
        secret: String,
        passkey: Option<String>,
    },
    Unlock {
        secret: String,
    },
    /// While an SOS has not left, the device goes on behind the lock.
    Lock {},
    Erase {},
    Prefer(Preferences),
    Sos {
        text: String,
        fix: Option<Fix>,
    },
    EndSos {
        text: String,
    },
    CheckIn {
        chat: Chat,
        fix: Fix,
    },
    /// One of her own orders. The text says so to those who have it.
    TakeBack {
        chat: Chat,
        number: u64,
        text: String,
    },
    Look(Focus),
    Send {
        chat: Chat,
        text: String,
        reply_to: Option<BundleId>,
        ask_ack: bool,
        /// It takes the files that were attached to this.
        draft: Option<u64>,
    },
    /// One of her own entries. A second request for it does nothing.
    SendAgain {
        chat: Chat,
        number: u64,
    },
    /// Deletes one of her own that is set aside.
    Withdraw {
        chat: Chat,
        number: u64,
    },
    /// Ends the call of one of her own that has failed, or of another's SOS. Nobody is told.
    Dismiss {
        chat: Chat,
        number: u64,
    },
    /// Keeps what she has written so far.
    Keep {
        chat: Chat,
        written: Written,
    },
    /// Begins a file for a message that the page has given this number. Its bytes are a thumbnail, if there is one.
    Attach {
        draft: u64,
        file: File,
    },
    /// Its bytes are that file's next MiB, or its end.
    AddPiece {
        draft: u64,
    },
    Detach {
        draft: u64,
    },
    Stop {
        id: BundleId,
    },
    WantFile {
        file: u64,
        is_wanted: bool,
    },
    FetchUnasked {
        is_on: bool,
    },
    /// The answer is that MiB of a file that has come.
    ReadPiece {
        file: u64,
        index: u32,
    },
    RemoveFile {
        file: u64,
    },
    /// The answer is that of a sent entry's file.
    Thumbnail {
        chat: Chat,
        number: u64,
        index: u16,
    },
    Acknowledge {
        chat: Chat,
        number: u64,
    },
    MarkRead {
        chat: Chat,
        numbers: Vec<u64>,
    },
    /// The answer is the payload of an entry that has an attachment.
    Fetch {
        chat: Chat,
        number: u64,
    },
    /// Deletes the entries up to the last that she knew of, but for those that wait for her.
    Forget {
        chat: Chat,
        through: u64,
        takes_unread: bool,
    },
    /// The phone's network has changed.
    Redial {},
    Wake {
        token: Option<String>,
    },
}

/// The part of everything that the page shows.
#[derive(Default, Deserialize)]
pub(crate) struct Focus {
    pub search: String,
    pub lists_orders: bool,
    pub chat: Option<Chat>,
    /// Besides its latest entries: so many up to the one with this number, and so many after it.
    pub anchor: u64,
    pub before: usize,
    pub after: usize,
}

#[derive(Default, Serialize)]
pub struct Outcome {
    pub(crate) effects: Vec<Effect>,
    /// Only if it has changed.
    pub(crate) view: Option<View>,
    /// When the next turn is due, if nothing happens before.
    pub(crate) wait_ms: u64,
    #[serde(skip)]
    pub bytes: Vec<u8>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Effect {
    Dial { link: u64, url: String },
    Transmit { link: u64, length: usize },
    HangUp { link: u64 },
    Answer { id: u64, refusal: Option<Refusal>, length: usize },
}

pub(crate) type Answer<T> = Result<T, Refusal>;

/// Why a request failed. Each has a text in `app/texts`.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Refusal {
    BadInvite,
    ShortPassphrase,
    WrongSecret,
    AlreadyJoined,
    Locked,
    TooLong,
    TooLarge,
    TooManyForFiles,
    BadName,
    NobodyThere,
    StorageFull,
    Damaged,
    Failed,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::WrongKey => Self::WrongSecret,
            Error::AlreadyJoined => Self::AlreadyJoined,
            Error::DiskFull => Self::StorageFull,
            Error::Damaged(_) => Self::Damaged,
            _ => Self::Failed,
        }
    }
}
