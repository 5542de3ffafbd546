//! What a node keeps of the data that it replaces: the restrictions for which deliveries were to stay closed.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::Path;

use postern_authority::Marks;
use postern_wire::PublicKey;

use super::damage::read_or_damaged;
use super::files::{BACKUP, LEGACY, SNAPSHOT, draft, publish};
use super::log_file::{self, Log};
use super::record::{damaged, read_format, read_value, write_format, write_value};
use super::snapshot_file;

const FORMAT: &str = "Postern authority held-up restrictions";
const VERSION: u32 = 1;

/// Call it before the data is set aside. It takes as much as can be read, since damage is a reason to do that.
pub(super) fn rescue(data: &Path, root: PublicKey) -> io::Result<()> {
    let load = |name| readable(|| snapshot_file::load(File::open(data.join(name))?, root));
    let ((meta, state), mut log) = (load(SNAPSHOT)?.unzip(), Log::default());
    readable(|| log_file::read(data, &mut log))?;
    let mut marks = Marks::of(state.as_ref(), &log.commands_after(meta.and_then(|meta| meta.last_log_id)));
    marks.extend(&Marks::of(load(BACKUP)?.map(|(_, state)| state).as_ref(), []));
    marks.extend(&readable(|| read(data))?.unwrap_or_default());
    write(data, &marks)
}

/// Another release's or another network's data is a reason to restore too.
fn readable<T>(read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    match read_or_damaged(read) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(None),
        outcome => outcome.map(Result::ok),
    }
}

pub(super) fn read(data: &Path) -> io::Result<Marks> {
    let mut file = BufReader::new(File::open(data.join(LEGACY))?);
    read_format(&mut file, FORMAT, VERSION)?;
    read_value(&mut file)?.ok_or_else(|| damaged("cut short"))
}

pub(crate) fn write(data: &Path, marks: &Marks) -> io::Result<()> {
    if marks.is_empty() {
        return if data.join(LEGACY).exists() { fs::remove_file(data.join(LEGACY)) } else { Ok(()) };
    }
    let draft = draft(data)?;
    write_format(&mut draft.as_file(), FORMAT, VERSION)?;
    write_value(&mut draft.as_file(), marks)?;
    draft.as_file().sync_data()?;
    publish(draft, data, LEGACY).map(drop)
}
