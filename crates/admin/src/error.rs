use serde::{Deserialize, Serialize};

/// What a leader that cannot yet tell whether a key is valid advises, if it has kept nothing of that key's request.
/// Such a leader says nothing else of itself, so clients know by these words that it keeps revocations.
pub const ADVICE_IN_DOUBT: &str = "cut a phone off with `revoke --yes`";

/// Why a request changed nothing. Messages may quote users' text, so escape them before showing them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// The first [`crate::limits::LISTED_MAX`] faulty rows.
    pub rows: Vec<RowError>,
    /// All faulty rows.
    pub row_count: usize,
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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowError {
    /// The `line` that the request gave the row. 0 means that it came from no file.
    pub line: u64,
    pub message: String,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), rows: Vec::new(), row_count: 0 }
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
