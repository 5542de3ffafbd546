use std::io;
use std::path::PathBuf;

use crate::format::VERSION;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("cannot use the data folder {path}: {source}")]
    Folder { path: PathBuf, source: io::Error },
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("the data folder has format {0}, and this version of Postern reads only formats up to {VERSION}")]
    Format(u32),
    #[error("cannot list the data folder: {0}")]
    List(io::Error),
    #[error("in the data folder: {0}")]
    Disk(String),
}
