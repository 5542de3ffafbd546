//! Writes the notes in a relay's folder. A relay that cannot keep them must not run, but a full disk must not stop it.
//! So each note has a spare file, whose block it takes when there is no other. With no spare either, it is overwritten.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use postern_net::write_secret;
use rustix::fs::{CWD, RenameFlags, renameat_with};

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn spare_of(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!(".{name}.spare"))
}

/// Fails unless the note can be written from now on.
pub(crate) fn reserve(dir: &Path, name: &str) -> io::Result<()> {
    let spare = spare_of(dir, name);
    match write_secret(&spare, &[b'\n'; 4 << 10]) {
        Err(error) if is_full(&error) && (spare.exists() || dir.join(name).exists()) => Ok(()),
        outcome => outcome,
    }
}

pub(crate) fn write(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    match write_secret(&dir.join(name), text.as_bytes()) {
        Err(error) if is_full(&error) && spare_of(dir, name).exists() => {
            write_over_spare(dir, name, text).map_err(|_| error)
        }
        Err(error) if is_full(&error) => write_in_place(&dir.join(name), text).map_err(|_| error),
        outcome => outcome,
    }
}

/// The former note becomes the spare.
fn write_over_spare(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    let (spare, note) = (spare_of(dir, name), dir.join(name));
    let mut file = File::options().write(true).open(&spare)?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()?;
    if note.exists() {
        renameat_with(CWD, &spare, CWD, &note, RenameFlags::EXCHANGE)?;
    } else {
        fs::rename(&spare, &note)?;
    }
    File::open(dir)?.sync_all()
}

/// Blank lines pad it, and come first, so that a crash cannot part the new text from the file's length.
fn write_in_place(note: &Path, text: &str) -> io::Result<()> {
    let file = File::options().write(true).open(note)?;
    let length = file.metadata()?.len() as usize;
    file.write_all_at(&vec![b'\n'; text.len().saturating_sub(length)], length as u64)?;
    file.sync_all()?;
    let padding = "\n".repeat(length.saturating_sub(text.len()));
    file.write_all_at([text, &padding].concat().as_bytes(), 0)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_no_spare_a_note_grows_and_shrinks_in_place() {
        let dir = tempfile::tempdir().unwrap();
        write(dir.path(), "note", "first").unwrap();
        for text in ["the second", "third"] {
            write_in_place(&dir.path().join("note"), text).unwrap();
            assert_eq!(fs::read_to_string(dir.path().join("note")).unwrap().trim_end(), text);
        }
    }

    #[test]
    fn one_spare_serves_for_every_change_of_a_note() {
        let dir = tempfile::tempdir().unwrap();
        reserve(dir.path(), "note").unwrap();
        write(dir.path(), "note", "first").unwrap();
        for text in ["the second", "third"] {
            write_over_spare(dir.path(), "note", text).unwrap();
            assert_eq!(fs::read_to_string(dir.path().join("note")).unwrap(), text);
        }
    }
}
