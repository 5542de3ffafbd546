use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("{}: {cause}", file.display())]
    Io { file: PathBuf, cause: std::io::Error },
    #[error("{}, line {line}: {problem}", file.display())]
    Invalid { file: PathBuf, line: u64, problem: String },
    #[error("{0}")]
    Size(&'static str),
}

impl WorkloadError {
    pub(crate) fn io(file: &Path, cause: impl Into<std::io::Error>) -> Self {
        Self::Io { file: file.into(), cause: cause.into() }
    }

    pub(crate) fn invalid(file: &Path, line: u64, problem: impl ToString) -> Self {
        Self::Invalid { file: file.into(), line, problem: problem.to_string() }
    }
}
