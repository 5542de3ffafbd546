//! The restrictions that a node keeps until a leader has dealt with them. No restore and no repair sets them aside.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::Path;

use bytes::Bytes;
use postern_authority::Marks;
use postern_wire::{Message, pb};

use super::files::{KEPT, MARKS, draft, publish};
use super::record::{damaged, read_format, read_value, write_format, write_value};

const FORMAT: &str = "Postern authority kept requests";
const MARKS_FORMAT: &str = "Postern authority held-up restrictions";
const VERSION: u32 = 1;

fn read_file<T: serde::de::DeserializeOwned>(path: &Path, format: &str) -> io::Result<T> {
    let mut file = BufReader::new(File::open(path)?);
    read_format(&mut file, format, VERSION)?;
    read_value(&mut file)?.ok_or_else(|| damaged("cut short"))
}

pub(super) fn read(data: &Path) -> io::Result<Vec<pb::KeptRequest>> {
    let encoded: Vec<Bytes> = read_file(&data.join(KEPT), FORMAT)?;
    encoded.into_iter().map(|it| pb::KeptRequest::decode(it).map_err(damaged)).collect()
}

pub(super) fn read_marks(data: &Path) -> io::Result<Marks> {
    read_file(&data.join(MARKS), MARKS_FORMAT)
}

pub(crate) fn write(data: &Path, requests: &[pb::KeptRequest]) -> io::Result<()> {
    if requests.is_empty() {
        return if data.join(KEPT).exists() { fs::remove_file(data.join(KEPT)) } else { Ok(()) };
    }
    let draft = draft(data)?;
    write_format(&mut draft.as_file(), FORMAT, VERSION)?;
    write_value(
        &mut draft.as_file(),
        &Vec::from_iter(requests.iter().map(|it| Bytes::from(it.encode_to_vec()))),
    )?;
    draft.as_file().sync_data()?;
    publish(draft, data, KEPT).map(drop)
}
