use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadInput(String),
    #[error("{}: {problem}", path.display())]
    BadFile { path: PathBuf, problem: String },
    #[error("{}: an authority node is running in this folder", .0.display())]
    InUse(PathBuf),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("consensus stopped: {0}")]
    Stopped(String),
}

impl Error {
    /// Whether the caller's arguments or files are at fault.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::BadInput(_) | Self::BadFile { .. })
    }

    pub(crate) fn is_for_lack_of_room(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::StorageFull)
    }

    pub(crate) fn bad_file(path: &Path, problem: impl ToString) -> Self {
        Self::BadFile { path: path.to_owned(), problem: problem.to_string() }
    }

    pub(crate) fn stopped(cause: impl ToString) -> Self {
        Self::Stopped(cause.to_string())
    }
}

/// Adds to an error what it was about.
pub(crate) fn about(subject: impl std::fmt::Display) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{subject}: {error}"))
}
