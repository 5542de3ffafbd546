//! Makes a store behave as one that is larger than memory.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::path::Path;

use postern_cluster::files_under;
use rustix::fs::{Advice, fadvise};

/// Drops all but the most recently written `share` of the folder's bytes from the page cache.
pub fn trim_cache(dir: &Path, share: f64) -> io::Result<()> {
    // A running relay removes files at any moment.
    let describe = |path| {
        let file = File::open(path).ok()?;
        let metadata = file.metadata().ok()?;
        Some((Reverse(metadata.modified().ok()?), metadata.len(), file))
    };
    let mut files: Vec<_> = files_under(dir).unwrap_or_default().into_iter().filter_map(describe).collect();
    files.sort_by_key(|(written, ..)| *written);
    let mut room = files.iter().map(|(_, bytes, _)| *bytes as f64).sum::<f64>() * share;
    for (_, bytes, file) in files {
        room -= bytes as f64;
        if room < 0.0 {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}
