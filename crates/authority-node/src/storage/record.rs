//! A record is its length, the length's CRC-32C and the body's, four bytes each and big-endian, then
//! the body. The length has its own checksum so that a flipped bit never looks like a torn end.

use std::io::{self, BufRead, ErrorKind, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn write_record(to: &mut impl Write, body: &[u8]) -> io::Result<()> {
    let length = u32::try_from(body.len()).map_err(io::Error::other)?.to_be_bytes();
    to.write_all([length, checksum(&length), checksum(body)].as_flattened())?;
    to.write_all(body)
}

/// `None` at the end of the file, and `UnexpectedEof` if that end is inside a record.
pub(crate) fn read_record(from: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    if from.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut header = [[0; 4]; 3];
    from.read_exact(header.as_flattened_mut())?;
    let [length, length_checksum, body_checksum] = header;
    if checksum(&length) != length_checksum {
        return Err(damaged("a record's length fails its checksum"));
    }
    let mut body = vec![0; u32::from_be_bytes(length) as usize];
    from.read_exact(&mut body)?;
    if checksum(&body) != body_checksum {
        return Err(damaged("a record fails its checksum"));
    }
    Ok(Some(body))
}

pub(super) fn write_value(to: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    write_record(to, &postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub(super) fn read_value<T: DeserializeOwned>(from: &mut impl BufRead) -> io::Result<Option<T>> {
    read_record(from)?.map(|body| postcard::from_bytes(&body).map_err(damaged)).transpose()
}

/// A file's first record names its format, and then that format's version.
pub(super) fn write_format(to: &mut impl Write, name: &str, version: u32) -> io::Result<()> {
    write_value(to, &(name, version))
}

pub(super) fn read_format(from: &mut impl BufRead, name: &str, version: u32) -> io::Result<()> {
    match read_value::<(String, u32)>(from) {
        Ok(Some((found, found_version))) if found == name && found_version == version => Ok(()),
        Ok(Some((found, found_version))) if found == name => Err(io::Error::new(
            ErrorKind::Unsupported,
            format!("written in version {found_version} of its format, and this release reads {version}"),
        )),
        Err(error) if error.raw_os_error().is_some() => Err(error),
        _ => Err(damaged(format!("not a {name}, or damaged"))),
    }
}

pub(super) fn damaged(problem: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem.to_string())
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_be_bytes()
}
