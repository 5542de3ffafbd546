//! Messages on pipes and sockets between driver processes: a length in four bytes, then postcard.

use std::io::{ErrorKind, Read, Write};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BYTES_MAX: usize = 256 << 20;

pub(crate) fn write(to: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4])?;
    let length = u32::try_from(bytes.len() - 4)?;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    to.write_all(&bytes)?;
    Ok(to.flush()?)
}

/// `None` at the end of the stream.
pub(crate) fn read<T: DeserializeOwned>(from: &mut impl Read) -> Result<Option<T>> {
    let mut length = [0; 4];
    match from.read_exact(&mut length) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        other => other?,
    }
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= BYTES_MAX, "a message is over the limit of {} MiB", BYTES_MAX >> 20);
    let mut bytes = vec![0; length];
    from.read_exact(&mut bytes)?;
    Ok(Some(postcard::from_bytes(&bytes)?))
}
