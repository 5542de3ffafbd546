//! Copies and removes folders in which a running node may delete files.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use postern_cluster::files_under;

pub(crate) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for file in files_under(from)? {
        let target = to.join(file.strip_prefix(from).expect("it was found under that folder"));
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        if_present(fs::copy(&file, target))?;
    }
    Ok(())
}

pub(crate) fn remove(dir: &Path) -> io::Result<()> {
    if_present(fs::remove_dir_all(dir)).map(drop)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
