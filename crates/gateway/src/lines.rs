//! A device's events as programs get them, from the gateway and from `postern recv --json` alike.

use base64::prelude::{BASE64_STANDARD, Engine};
use postern_device::{
    Bundle, Delivery, Event, FileDelivery, FileInfo, FileState, IncomingFile, Skipped, State,
};
use postern_message::Message;
use postern_wire::{BundleId, Hash, Time};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize)]
pub struct Numbered<'a> {
    #[serde(flatten)]
    pub line: Line<'a>,
    /// To confirm it by. A standby gives the same event another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
#[schema(as = EventBody)]
pub enum Line<'a> {
    Bundle {
        #[schema(value_type = String)]
        id: BundleId,
        from: &'a str,
        seq: u64,
        payload_base64: String,
        /// If the payload is more than plain text: a reply, an acknowledgement or a request for one.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<crate::order::Message>)]
        message: Option<Message>,
        #[serde(skip_serializing_if = "Option::is_none")]
        mission: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<u64>)]
        sent_at: Option<Time>,
        /// In place of `sent_at`, if its sender could not tell the time. The order may be days newer.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<u64>)]
        sent_after: Option<Time>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        late: bool,
        /// In place of `late`, where its sender could not date it. It may be older than one that has come, or the newest.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        maybe_late: bool,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        urgent: bool,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        files: Vec<FileRow<'a>>,
    },
    /// A file has come whole, and is at `path`.
    File(WholeFile<'a>),
    FileSkipped(FileRow<'a>),
    FileHeld(FileRow<'a>),
    FileOutcome(FileRow<'a>),
    Skipped {
        from: &'a str,
        count: u64,
        reason: &'static str,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        at_least: bool,
    },
    Held {
        from: &'a str,
        count: u64,
        reason: String,
    },
    Outcome {
        #[schema(value_type = String)]
        id: BundleId,
        to: &'a str,
        state: &'static str,
    },
    CaughtUp,
    Delayed {
        reason: String,
    },
    Revoked,
}

impl<'a> Line<'a> {
    /// `None` for mere progress, and for a whole file that has no path.
    pub fn of(event: &'a Event, path_of: impl FnOnce(&IncomingFile) -> Option<String>) -> Option<Self> {
        Some(match event {
            Event::Bundle(bundle @ Bundle { id, from, seq, payload, mission, sent_at, .. }) => Self::Bundle {
                id: *id,
                from,
                seq: *seq,
                payload_base64: BASE64_STANDARD.encode(payload),
                message: Message::read_marked(payload),
                mission: mission.as_deref(),
                sent_at: sent_at.filter(|_| mission.is_some()),
                sent_after: bundle.sent_after.filter(|_| mission.is_some()),
                late: bundle.late,
                maybe_late: bundle.maybe_late,
                urgent: bundle.urgent,
                files: bundle.files.iter().map(FileRow::from).collect(),
            },
            Event::Skipped(Skipped { from, count, reason, at_least, .. }) => {
                Self::Skipped { from, count: *count, reason: reason.code(), at_least: *at_least }
            }
            Event::Held { from, count, reason } => Self::Held { from, count: *count, reason: reason.code() },
            Event::Delivery(Delivery { state: State::Accepted, .. }) => return None,
            Event::Delivery(Delivery { id, to, state }) => Self::Outcome { id: *id, to, state: state.code() },
            Event::File(file) => match file.state {
                FileState::Coming => return None,
                FileState::Delivered => Self::File(WholeFile { file: file.into(), path: path_of(file)? }),
                state if state.is_end() => Self::FileSkipped(file.into()),
                _ => Self::FileHeld(file.into()),
            },
            Event::FileDelivery(file) => file.outcome.map(|_| Self::FileOutcome(file.into()))?,
            Event::CaughtUp => Self::CaughtUp,
            Event::Delayed(delay) => Self::Delayed { reason: delay.code() },
            Event::Revoked => Self::Revoked,
            Event::Joined | Event::JoinRefused { .. } => return None,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub struct WholeFile<'a> {
    #[serde(flatten)]
    pub file: FileRow<'a>,
    pub path: String,
}

/// A file, in either direction.
#[derive(Serialize, ToSchema)]
#[schema(as = File)]
pub struct FileRow<'a> {
    /// Its bundle's.
    #[schema(value_type = String)]
    pub id: BundleId,
    /// An incoming file's own number. It confirms nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<&'a str>,
    /// Like the type, it is only its sender's word. Make no path of it.
    pub name: &'a str,
    #[serde(rename = "type")]
    pub media_type: &'a str,
    pub bytes: u64,
    #[schema(value_type = String)]
    pub sha256: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accepted_bytes: Option<u64>,
    pub received_bytes: u64,
    pub state: &'static str,
}

impl<'a> FileRow<'a> {
    fn new(id: BundleId, info: &'a FileInfo, received_bytes: u64, state: FileState) -> Self {
        let &FileInfo { ref name, ref media_type, bytes, sha256 } = info;
        let (file, from, to, accepted_bytes, state) = (None, None, None, None, state.code());
        Self { id, file, from, to, name, media_type, bytes, sha256, accepted_bytes, received_bytes, state }
    }
}

impl<'a> From<&'a IncomingFile> for FileRow<'a> {
    fn from(it: &'a IncomingFile) -> Self {
        let row = Self::new(it.bundle, &it.info, it.received_bytes, it.state);
        Self { file: Some(it.number), from: Some(&it.from), ..row }
    }
}

impl<'a> From<&'a FileDelivery> for FileRow<'a> {
    fn from(it: &'a FileDelivery) -> Self {
        let row = Self::new(it.bundle, &it.info, it.received_bytes, it.state);
        Self { to: Some(&it.to), accepted_bytes: Some(it.accepted_bytes), ..row }
    }
}
