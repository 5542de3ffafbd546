use postern_wire::Time;
use serde::Serialize;

use crate::limits::FRAME_ROWS_MAX;
use crate::{DeviceInvite, Error, ErrorKind, Leader, Reply, Request, Response};

impl Request {
    /// Long lists of rows are split, so that no frame keeps the authority busy for long.
    pub fn into_frames(mut self) -> Vec<Vec<u8>> {
        let mut frames = match &mut self {
            Self::AddDevices(add) => leading_frames(&mut add.rows, Self::DeviceRows),
            Self::AddGrants(add) => leading_frames(&mut add.rows, Self::GrantRows),
            Self::SyncRoster(sync) => leading_frames(&mut sync.rows, Self::RosterRows),
            _ => Vec::new(),
        };
        frames.push(encode(&self));
        frames
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Error> {
        serde_json::from_slice(frame)
            .map_err(|error| Error::new(ErrorKind::BadInput, format!("unreadable request: {error}")))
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
