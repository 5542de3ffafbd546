use postern_wire::{RequestId, Time};
use serde::{Deserialize, Serialize};

use crate::limits::FRAME_ROWS_MAX;
use crate::{DeviceInvite, Error, ErrorKind, Leader, Reply, Request, Response};

/// A change under an id of its caller's choice. Once that id [has an answer](Request::NoteAnswer), the request is served
/// only if it finds nothing to change.
#[derive(Serialize, Deserialize)]
struct Once {
    once: RequestId,
    request: Request,
}

impl Request {
    /// Long lists of rows are split, so that no frame keeps the authority busy for long.
    pub fn into_frames(self) -> Vec<Vec<u8>> {
        self.into_frames_once(None)
    }

    /// The same, for a change that is to be done once under this id.
    pub fn into_frames_once(mut self, once: Option<RequestId>) -> Vec<Vec<u8>> {
        let mut frames = match &mut self {
            Self::AddDevices(add) => leading_frames(&mut add.rows, Self::DeviceRows),
            Self::AddGrants(add) => leading_frames(&mut add.rows, Self::GrantRows),
            Self::SyncRoster(sync) => leading_frames(&mut sync.rows, Self::RosterRows),
            Self::HoldLeavers(refused) => leading_frames(&mut refused.rows, Self::RosterRows),
            _ => Vec::new(),
        };
        frames.push(self.into_frame(once));
        frames
    }

    /// With all its rows.
    pub fn into_frame(self, once: Option<RequestId>) -> Vec<u8> {
        match once {
            Some(once) => encode(&Once { once, request: self }),
            None => encode(&self),
        }
    }

    /// Undoes [`Self::into_frames_once`].
    pub fn from_frames(frames: &[Vec<u8>]) -> Option<(Self, Option<RequestId>)> {
        let (last, leading) = frames.split_last()?;
        let (mut request, once) = Self::decode_once(last).ok()?;
        for frame in leading.iter().rev() {
            match (&mut request, Self::decode(frame).ok()?) {
                (Self::AddDevices(add), Self::DeviceRows(rows)) => drop(add.rows.splice(..0, rows)),
                (Self::AddGrants(add), Self::GrantRows(rows)) => drop(add.rows.splice(..0, rows)),
                (Self::SyncRoster(sync), Self::RosterRows(rows)) => drop(sync.rows.splice(..0, rows)),
                (Self::HoldLeavers(refused), Self::RosterRows(rows)) => drop(refused.rows.splice(..0, rows)),
                _ => return None,
            }
        }
        Some((request, once))
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Error> {
        Self::decode_once(frame).map(|(request, _)| request)
    }

    /// With the id from [`Self::into_frames_once`].
    pub fn decode_once(frame: &[u8]) -> Result<(Self, Option<RequestId>), Error> {
        // Release 0.6.0's commands send this ahead of a sync, and any answer will do. After an error, they would say of
        // a refused file that it may be done in part.
        if frame.starts_with(br#"{"intend":"#) {
            return Ok((Self::WhoAmI, None));
        }
        let decoded = match frame.starts_with(br#"{"once":"#) {
            true => serde_json::from_slice(frame).map(|Once { once, request }| (request, Some(once))),
            false => serde_json::from_slice(frame).map(|request| (request, None)),
        };
        decoded.map_err(|error| Error::new(ErrorKind::BadInput, format!("{UNREADABLE}{error}")))
    }
}

/// Every release begins with these words.
const UNREADABLE: &str = "unreadable request: ";

impl Error {
    /// Whether the leader has done nothing, since it does not know the request's form.
    pub fn is_unreadable_request(&self) -> bool {
        self.kind == ErrorKind::BadInput && self.message.starts_with(UNREADABLE)
    }
}

impl Reply {
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    /// For one that may hold times.
    pub fn encode_in_utc(&self, utc: impl Fn(Time) -> Time) -> Vec<u8> {
        crate::retime::to_json(self, &utc)
    }
}

impl From<Result<Response, Error>> for Reply {
    fn from(outcome: Result<Response, Error>) -> Self {
        outcome.map_or_else(Self::Failed, Self::Done)
    }
}

fn leading_frames<R>(rows: &mut Vec<R>, wrap: fn(Vec<R>) -> Request) -> Vec<Vec<u8>> {
    let mut rest = std::mem::take(rows).into_iter();
    let mut frames = Vec::new();
    while rest.len() > FRAME_ROWS_MAX {
        frames.push(encode(&wrap(rest.by_ref().take(FRAME_ROWS_MAX).collect())));
    }
    rows.extend(rest);
    frames
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(message).expect("messages have only text keys")
}

/// Puts the answer to one request together. Start a new one whenever the request is sent again.
#[derive(Debug, Default)]
pub struct Exchange {
    invites: Vec<DeviceInvite>,
}

#[derive(Debug, Clone, PartialEq)]
#[allow(clippy::large_enum_variant)]
pub enum Step {
    Finished(Result<Response, Error>),
    /// Send the request again, to this node or else to any other.
    Redirect(Option<Leader>),
    Progress {
        done: u64,
        total: u64,
    },
    Chunk(Vec<u8>),
    Part(Response),
    /// Read on.
    More,
}

impl Exchange {
    pub fn take(&mut self, frame: &[u8]) -> Result<Step, serde_json::Error> {
        Ok(match serde_json::from_slice(frame)? {
            Reply::Done(mut response) => {
                if let Response::DevicesAdded(added) = &mut response {
                    added.invites.splice(..0, self.invites.drain(..));
                }
                Step::Finished(Ok(response))
            }
            Reply::Failed(error) => Step::Finished(Err(error)),
            Reply::NotLeader(leader) => Step::Redirect(leader),
            Reply::Progress { done, total } => Step::Progress { done, total },
            Reply::Chunk(bytes) => Step::Chunk(bytes),
            Reply::Part(response) => Step::Part(response),
            Reply::Invites(invites) => {
                self.invites.extend(invites);
                Step::More
            }
        })
    }
}
