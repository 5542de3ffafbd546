//! Looks for the payloads' marker in nodes' files and logs.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use postern_history::Event;

use crate::payload::MARKER;
use crate::recorder::Recorder;
use crate::{clock, lock};

const READ_BYTES: usize = 1 << 20;

/// Searches every file under `dir`, and adds the result to a history file. Returns the bytes
/// searched and the files that hold plaintext.
pub fn search_into(dir: &Path, history_file: &Path) -> Result<(u64, Vec<String>)> {
    let (bytes, found) = search(dir).with_context(|| format!("searching {}", dir.display()))?;
    let mut recorder = Recorder::create(history_file)?;
    recorder.record(Event::Searched { at: clock::now(), bytes, found: found.clone() });
    recorder.flush()?;
    Ok((bytes, found))
}

fn search(dir: &Path) -> io::Result<(u64, Vec<String>)> {
    dir.metadata()?;
    let files = Mutex::new(postern_cluster::files_under(dir)?);
    let total = Mutex::new((0, Vec::new()));
    let next = || -> Option<PathBuf> { lock(&files).pop() };
    let work = || {
        while let Some(file) = next() {
            let (bytes, found) = match search_file(&file) {
                // A running node has just deleted it.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                other => other?,
            };
            let mut total = lock(&total);
            total.0 += bytes;
            total.1.extend(found.then(|| file.display().to_string()));
        }
        io::Result::Ok(())
    };
    std::thread::scope(|scope| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads: Vec<_> = (0..cores.div_ceil(2)).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("searching does not panic"))
    })?;
    Ok(std::mem::take(&mut *lock(&total)))
}

fn search_file(path: &Path) -> io::Result<(u64, bool)> {
    if !path.metadata()?.is_file() {
        return Ok((0, false));
    }
    let (mut file, mut window, mut bytes) = (File::open(path)?, Vec::with_capacity(2 * READ_BYTES), 0);
    loop {
        let count = file.by_ref().take(READ_BYTES as u64).read_to_end(&mut window)?;
        bytes += count as u64;
        let found = memchr::memmem::find(&window, MARKER).is_some();
        if found || count == 0 {
            return Ok((bytes, found));
        }
        window.drain(..window.len().saturating_sub(MARKER.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_is_found_across_two_reads() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("clean"), &MARKER[1..]).unwrap();
        std::fs::write(dir.path().join("leak"), [&vec![0; READ_BYTES - 5], MARKER].concat()).unwrap();
        let (bytes, found) = search(dir.path()).unwrap();
        assert_eq!(found, [dir.path().join("leak").display().to_string()]);
        assert_eq!(bytes as usize, READ_BYTES + 2 * MARKER.len() - 6);
    }
}
