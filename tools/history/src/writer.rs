use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;

use crate::Event;

pub(crate) const EXTRA_EXTENSION: &str = "extra";
const BUFFER_BYTES: usize = 256 << 10;

/// Appends events to `NAME.jsonl`, and extras to `NAME.extra` beside it. Use one for each thread.
pub struct Writer {
    standard: BufWriter<File>,
    extra_path: PathBuf,
    extra: Option<BufWriter<File>>,
}

impl Writer {
    /// `path` should end in `.jsonl`.
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self { standard: append_to(path)?, extra_path: path.with_extension(EXTRA_EXTENSION), extra: None })
    }

    pub fn write<S: Serialize>(&mut self, event: &Event<S>) -> io::Result<()> {
        let file = match &mut self.extra {
            _ if !event.is_extra() => &mut self.standard,
            Some(extra) => extra,
            unopened => unopened.insert(append_to(&self.extra_path)?),
        };
        serde_json::to_writer(&mut *file, event)?;
        file.write_all(b"\n")
    }

    /// Dropping the writer flushes too, but hides the error.
    pub fn flush(&mut self) -> io::Result<()> {
        self.standard.flush()?;
        self.extra.as_mut().map_or(Ok(()), Write::flush)
    }
}

fn append_to(path: &Path) -> io::Result<BufWriter<File>> {
    Ok(BufWriter::with_capacity(BUFFER_BYTES, File::options().create(true).append(true).open(path)?))
}
