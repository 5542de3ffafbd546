//! Writes history lines. A failed write is kept for the next flush, so that recording never branches.

use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use postern_history::{Event, Writer};
use serde::Serialize;

pub(crate) struct Recorder {
    writer: Writer,
    failure: Option<io::Error>,
}

/// An id or a digest in hexadecimal, without an allocation.
pub(crate) struct Hex([u8; 32]);

impl Recorder {
    pub(crate) fn create(file: &Path) -> Result<Self> {
        let writer = Writer::create(file).with_context(|| format!("creating {}", file.display()))?;
        Ok(Self { writer, failure: None })
    }

    pub(crate) fn record<S: Serialize>(&mut self, event: Event<S>) {
        if let Err(error) = self.writer.write(&event) {
            self.failure.get_or_insert(error);
        }
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        self.failure.take().map_or_else(|| self.writer.flush(), Err).context("writing the history")
    }
}

impl Hex {
    pub(crate) fn of(bytes: [u8; 16]) -> Self {
        let mut text = [0; 32];
        hex::encode_to_slice(bytes, &mut text).expect("the text is twice as long");
        Self(text)
    }

    pub(crate) fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII")
    }
}
