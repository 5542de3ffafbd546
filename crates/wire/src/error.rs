/// Why bytes from outside were not taken.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("{what} has version {version}, which this release does not know")]
    UnknownVersion { what: &'static str, version: u8 },
    #[error("bad signature on {0}")]
    BadSignature(&'static str),
    #[error("signed with key epoch {0}, which is not known here")]
    UnknownSigner(u32),
    #[error("signed with key epoch {0}, which is retired")]
    RetiredSigner(u32),
    #[error("undecodable message: {0}")]
    Protobuf(#[from] prost::DecodeError),
}
