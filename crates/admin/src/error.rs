use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request changed nothing. Messages may quote users' text, so escape them before showing them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    #[serde(default, skip_serializing_if = "Cause::is_other")]
    pub cause: Cause,
    pub message: String,
    /// The first [`crate::limits::LISTED_MAX`] faulty rows.
    pub rows: Vec<RowError>,
    /// All faulty rows.
    pub row_count: usize,
    /// Of a roster that shows no sign of damage, and lacks only the operator's word on some rows: its first
    /// [`crate::limits::FRAME_ROWS_MAX`] leavers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leavers: Vec<postern_wire::DeviceId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// Malformed, or past a limit.
    BadInput,
    /// A name or a number that the authority does not know.
    NotFound,
    /// The key is unknown, expired or revoked, or its role does not allow the request.
    Forbidden,
    /// Well-formed, but at odds with the present state, such as a grant for a revoked edge.
    Refused,
    /// Cannot be done just now. Safe to ask again.
    Unavailable,
}

/// Narrows an [`ErrorKind`], for callers that act on the difference. Messages are for people, and may change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The leader's log does not accept the key, but relays that are yet to be heard may know better.
    KeyInDoubt,
    /// No leader has served the request, and a node or a relay has kept it. The mail that it would stop is held, so repeat it.
    HeldUp,
    /// A revocation or a leaving closed the row's edge while the request was under way.
    Overtaken,
    /// An end of the row's edge has left its mission, so only a grant that is typed opens it.
    NeedsGrantByHand,
    /// A discard would take bundles that are released.
    SomeAreReleased,
    /// Also stands for the causes of later releases.
    #[default]
    #[serde(other)]
    Other,
}

impl Cause {
    fn is_other(&self) -> bool {
        *self == Self::Other
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowError {
    /// The `line` that the request gave the row. 0 means that it came from no file.
    pub line: u64,
    #[serde(default, skip_serializing_if = "Cause::is_other")]
    pub cause: Cause,
    pub message: String,
}

impl RowError {
    pub fn new(line: u64, message: impl Into<String>) -> Self {
        Self { line, cause: Cause::Other, message: message.into() }
    }
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            cause: Cause::Other,
            message: message.into(),
            rows: Vec::new(),
            row_count: 0,
            leavers: Vec::new(),
        }
    }

    pub fn because(self, cause: Cause) -> Self {
        Self { cause, ..self }
    }

    pub fn in_row(self, line: u64) -> RowError {
        RowError { line, cause: self.cause, message: self.message }
    }

    /// The code with which a command exits.
    pub fn exit_code(&self) -> u8 {
        match self.kind {
            ErrorKind::Forbidden | ErrorKind::Refused => 1,
            ErrorKind::BadInput | ErrorKind::NotFound => 2,
            ErrorKind::Unavailable => 3,
        }
    }
}
