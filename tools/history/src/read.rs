//! Parses a history's files, many stretches at a time.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::Event;
use crate::names::SharedNames;
use crate::recorder::Recorder;
use crate::records::Records;
use crate::writer::EXTRA_EXTENSION;

const STRETCH_BYTES: u64 = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot read {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{}, in the line at byte {offset}: {error}", path.display())]
    Line { path: PathBuf, offset: u64, error: serde_json::Error },
    #[error("{} holds no *.jsonl file", .0.display())]
    Empty(PathBuf),
}

pub(crate) fn read(path: &Path, names: &SharedNames) -> Result<Vec<Records>, ReadError> {
    let mut files = Vec::new();
    list(path, true, &mut files).map_err(|error| ReadError::Io { path: path.into(), error })?;
    if files.is_empty() {
        return Err(ReadError::Empty(path.into()));
    }
    files.sort();
    let stretches: Vec<(&Path, u64)> = files
        .iter()
        .flat_map(|(path, bytes)| {
            (0..bytes.div_ceil(STRETCH_BYTES)).map(|index| (&**path, index * STRETCH_BYTES))
        })
        .collect();
    stretches
        .into_par_iter()
        .map(|(path, start)| read_stretch(path, start, start + STRETCH_BYTES, names))
        .collect()
}

/// Whether a file in a history's folder is part of the history.
pub fn is_history_file(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ending == "jsonl" || ending == EXTRA_EXTENSION)
}

fn list(path: &Path, named: bool, files: &mut Vec<(PathBuf, u64)>) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| list(&entry?.path(), false, files));
    }
    if named || is_history_file(path) {
        files.push((path.into(), metadata.len()));
    }
    Ok(())
}

/// Reads the lines that begin in `start..end`.
fn read_stretch(path: &Path, start: u64, end: u64, names: &SharedNames) -> Result<Records, ReadError> {
    let unreadable = |error| ReadError::Io { path: path.into(), error };
    let mut file = BufReader::with_capacity(1 << 20, File::open(path).map_err(unreadable)?);
    let mut offset = start;
    if start > 0 {
        file.seek(SeekFrom::Start(start - 1)).map_err(unreadable)?;
        offset += file.skip_until(b'\n').map_err(unreadable)? as u64;
        offset -= 1;
    }
    let (mut recorder, mut line) = (Recorder::new(names), Vec::new());
    while offset < end && file.read_until(b'\n', &mut line).map_err(unreadable)? > 0 {
        add_line(&mut recorder, &line).map_err(|error| ReadError::Line {
            path: path.into(),
            offset,
            error,
        })?;
        offset += line.len() as u64;
        line.clear();
    }
    Ok(recorder.finish())
}

fn add_line(recorder: &mut Recorder, line: &[u8]) -> serde_json::Result<()> {
    match serde_json::from_slice::<Event<&str>>(line) {
        Ok(event) => recorder.add(&event),
        Err(_) if line.trim_ascii().is_empty() => {}
        // A string with escapes cannot be borrowed.
        Err(_) => recorder.add(&serde_json::from_slice::<Event<String>>(line)?),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_is_read_once_wherever_a_stretch_ends() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "{\"ev\":\"settled\",\"at\":1,\"timed_out\":false}\n".repeat(3);
        fs::write(&file, &text).unwrap();
        let (names, end) = (SharedNames::default(), text.len() as u64);
        for split in 1..end {
            let lines = |start, end| read_stretch(file.path(), start, end, &names).unwrap().lines;
            assert_eq!(lines(0, split) + lines(split, end), 3, "split at {split}");
        }
    }
}
