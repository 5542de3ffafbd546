//! How log entries and snapshots are stored: a version byte, then postcard.

use std::io::{self, BufWriter, Read, Write};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::state::{Entry, Image, State, released};
use crate::{FormatError, ListNumber, Reach};

/// Postcard has no field names. So log entries only ever gain variants, at the ends of enums, and [`released`]
/// keeps the layouts of earlier snapshots.
const VERSION: u8 = 7;

/// One entry of the replicated log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command(pub Bytes);

impl Command {
    pub(crate) fn encode(entry: &Entry) -> Self {
        Self(postcard::to_extend(entry, vec![VERSION]).expect("an entry has known lengths").into())
    }

    pub(crate) fn version(&self) -> u8 {
        self.0.first().copied().unwrap_or(VERSION)
    }

    pub(crate) fn decode(&self) -> Result<Entry, FormatError> {
        decode(&self.0)
    }
}

/// It may hold a signing key, which must not reach a log.
impl std::fmt::Debug for Command {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Command({} bytes)", self.0.len())
    }
}

/// The replicated state at one moment, secret keys included. Write and read it on another thread.
/// It has no checksum of its own.
pub struct Snapshot(pub(crate) Image);

/// A snapshot that was read back, with its indexes built.
pub struct Restored(pub(crate) Box<State>);

impl Snapshot {
    pub fn write(&self, to: impl Write) -> io::Result<()> {
        let mut to = BufWriter::with_capacity(1 << 20, to);
        to.write_all(&[VERSION])?;
        let image @ Image { version_4, version_5, version_6, version_7, .. } = &self.0;
        postcard::to_io(&(image, version_4, version_5, version_6, version_7), &mut to)
            .map_err(io::Error::other)?;
        to.flush()
    }

    /// How many bytes [`Self::write`] writes.
    pub fn size(&self) -> io::Result<u64> {
        let mut bytes = Vec::new();
        self.write(&mut bytes).map(|()| bytes.len() as u64)
    }

    pub fn read(mut from: impl Read) -> Result<Restored, FormatError> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        let image = match bytes.first() {
            Some(1) => released::image(decode(&bytes)?, released::Version2::default()),
            Some(2) => decode(&bytes).map(|(first, second)| released::image(first, second))?,
            Some(3) => decode(&bytes)?,
            Some(4) => decode(&bytes).map(|(image, fourth): (Image, _)| {
                image.with(fourth, Default::default(), Default::default())
            })?,
            Some(5) => decode(&bytes)
                .map(|(image, fourth, fifth): (Image, _, _)| image.with(fourth, fifth, Default::default()))?,
            Some(6) => decode(&bytes)
                .map(|(image, fourth, fifth, sixth): (Image, _, _, _)| image.with(fourth, fifth, sixth))?,
            _ => decode(&bytes).map(|(image, fourth, fifth, sixth, seventh): (Image, _, _, _, _)| {
                image.with(fourth, fifth, sixth).with_version_7(seventh)
            })?,
        };
        drop(bytes);
        Ok(Restored(Box::new(State::from_image(image)?)))
    }
}

impl Restored {
    pub fn reach(&self) -> Reach {
        Reach::of(&self.0)
    }

    /// Its nodes are those of that placement, or later ones.
    pub fn list_number(&self) -> ListNumber {
        let signed = self.0.roster.placed.as_ref().map(|placed| &placed.signed.0);
        signed.map_or_else(ListNumber::default, ListNumber::of)
    }

    /// For a backup that an operator restores. Nothing is then delivered until an operator says so.
    pub fn awaiting_resumption(mut self) -> Self {
        self.0.operations.await_resumption = true;
        self
    }

    /// For a backup that takes the place of a node's data. Its next leader then knows that later entries are lost.
    pub fn into_backup(mut self) -> Snapshot {
        self.0.restore.is_from_backup = true;
        Snapshot(self.0.image())
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    match bytes.split_first() {
        Some((1..=VERSION, rest)) => Ok(postcard::from_bytes(rest)?),
        Some((&version, _)) => Err(FormatError::UnknownVersion(version)),
        None => Err(postcard::Error::DeserializeUnexpectedEnd.into()),
    }
}
