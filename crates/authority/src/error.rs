use std::io;

use postern_wire::WireError;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("the authority's data has version {0}, which this release does not know")]
    UnknownVersion(u8),
    #[error("the authority's data is damaged: {0}")]
    Damaged(#[from] postcard::Error),
    #[error("the authority's keys are unusable: {0}")]
    Keys(#[from] WireError),
    #[error("a network has 1 to {max} partitions, not {0}", max = crate::PARTITIONS_MAX)]
    Partitions(u32),
    #[error("the authority's data is damaged: it refers to a device, grant or partition that it lacks")]
    Dangling,
    #[error(transparent)]
    Io(#[from] io::Error),
}
