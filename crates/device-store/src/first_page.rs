//! Gives a store a new first page, without which SQLite reads none of it.
//!
//! That page holds no record. Of what it says, only the places of the tables' roots are needed, and SQLite puts those in
//! the next few pages. The guess is tried on a copy, so a store that is refused is not touched. The new page lists no
//! free pages and no index of side files, and by the lack of that index the table knows that it must be [salvaged](super::salvage).

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::disk::{Disk, MARGIN_BYTES, OWNER_ONLY, PAGE_BYTES, is_lost_block, remove};
use super::side_files::SideFiles;
use super::table::{GUARDED_VERSION, VERSION};
use super::wipe;
use crate::{Error, Result, failure};

/// The roots are among these.
const FRONT_PAGES: usize = 6;
/// The rest is from SQLite's file format.
const MAGIC: &[u8] = b"SQLite format 3\0";
const TABLE_PAGE_TYPES: [u8; 2] = [5, 13];
const JOURNAL_KIND: std::ops::Range<usize> = 18..20;
const WRITE_AHEAD_LOG: u8 = 2;
const PAGE_COUNT: std::ops::Range<usize> = 28..32;
const USER_VERSION: std::ops::Range<usize> = 60..64;

type Proof<'a> = &'a dyn Fn(&Connection) -> Result<()>;

/// Returns false if the file is no store that has lost just that page. `tables` creates the records and then the spares,
/// and `prove` must fail as damaged unless it finds those whole. Without that, the page is replaced whatever else is lost.
pub(super) fn replace(disk: &Disk, tables: &str, prove: Option<Proof>) -> Result<bool> {
    let store = OpenOptions::new().read(true).write(true).open(disk.store())?;
    let mut front = vec![0; FRONT_PAGES * PAGE_BYTES];
    let length = store.metadata()?.len();
    let end = length.min((FRONT_PAGES * PAGE_BYTES) as u64) as usize;
    let (first, rest) = front[..end].split_at_mut(end.min(PAGE_BYTES));
    read_first_page(&store, first)?;
    store.read_exact_at(rest, PAGE_BYTES as u64)?;
    if front.starts_with(wipe::MARK) {
        return Err(wipe::cut_short());
    }
    let roots = match roots(&front) {
        (Some(records), Some(spares)) => (records, spares),
        (records, spares) if prove.is_none() => (records.unwrap_or(3), spares.unwrap_or(6)),
        _ => return Ok(false),
    };
    if disk.free_bytes()? < length + MARGIN_BYTES {
        return Err(Error::DiskFull);
    }
    let scratch = SideFiles::beside(disk.store())?.scratch_path()?;
    let mut page = match proven_page(&store, &scratch, (tables, roots), prove.unwrap_or(&|_| Ok(()))) {
        Err(Error::Damaged(_)) => return Ok(false),
        page => page?,
    };
    // A wipe may have begun meanwhile.
    let mut now = [0; PAGE_BYTES];
    read_first_page(&store, &mut now[..end.min(PAGE_BYTES)])?;
    let has_spares = (GUARDED_VERSION..=VERSION).any(|it| front[USER_VERSION] == it.to_be_bytes()[4..]);
    if front.starts_with(MAGIC) && !has_spares {
        return Ok(false);
    } else if front.starts_with(&now) {
        page[JOURNAL_KIND].fill(WRITE_AHEAD_LOG);
        // A file that was cut short needs a page for each root.
        store.set_len(length.max(front.len() as u64))?;
        store.write_all_at(&page, 0)?;
        store.sync_data()?;
    }
    Ok(true)
}

/// Whether the disk reports the page as lost.
pub(super) fn is_unreadable(store: &Path) -> bool {
    File::open(store)
        .and_then(|file| file.read_at(&mut [0; PAGE_BYTES], 0))
        .is_err_and(|it| is_lost_block(&it))
}

/// One that the disk has lost counts as zeros.
fn read_first_page(store: &File, page: &mut [u8]) -> io::Result<()> {
    match store.read_exact_at(page, 0) {
        Err(error) if is_lost_block(&error) => page.fill(0),
        read => read?,
    }
    Ok(())
}

/// The numbers of the root pages of the records and the spares. The records' index follows theirs.
fn roots(front: &[u8]) -> (Option<u32>, Option<u32>) {
    let is_table = |number: &u32| TABLE_PAGE_TYPES.contains(&front[(*number as usize - 1) * PAGE_BYTES]);
    // A file that can shrink has a map in its second page, and the index of side files may be before the spares.
    ([2, 3].into_iter().find(is_table), [5, 6].into_iter().find(is_table))
}

/// The copy is made at `scratch`, which has a name only for a moment.
fn proven_page(
    mut store: &File,
    scratch: &Path,
    (tables, (records, spares)): (&str, (u32, u32)),
    prove: impl FnOnce(&Connection) -> Result<()>,
) -> Result<[u8; PAGE_BYTES]> {
    let mut copy =
        OpenOptions::new().read(true).write(true).create_new(true).mode(OWNER_ONLY).open(scratch)?;
    let [maker, reader] =
        [(); 2].map(|()| Connection::open_with_flags(scratch, OpenFlags::SQLITE_OPEN_READ_WRITE));
    remove(scratch)?;
    let attempt = || {
        maker
            .map_err(failure)?
            .execute_batch(&format!(
                "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; {tables}; PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET rootpage =
                 CASE name WHEN 'records' THEN {records} WHEN 'spares' THEN {spares} ELSE {records} + 1 END"
            ))
            .map_err(failure)?;
        let mut page = [0; PAGE_BYTES];
        copy.read_exact(&mut page)?;
        // SQLite then goes by the file's length.
        page[PAGE_COUNT].fill(0);
        copy.write_all_at(&page, 0)?;
        store.seek(SeekFrom::Start(PAGE_BYTES as u64))?;
        io::copy(&mut store, &mut copy)?;
        prove(&reader.map_err(failure)?).map(|()| page)
    };
    let page = attempt();
    wipe::fill_with_zeros(&copy)?;
    page
}
