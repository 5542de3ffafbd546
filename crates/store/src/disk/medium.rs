//! Reading and overwriting files on a medium that may have bad blocks, or may have stopped answering altogether. Both
//! give the same error.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::Advice;
use rustix::io::Errno;

const BLOCK_BYTES: u64 = 4096;
/// A commit waits behind no more of a wipe than this.
const WIPE_STEP_BYTES: u64 = 1 << 20;
const SECOND_TRY_DELAY: Duration = Duration::from_secs(1);
/// How many blocks of a file, and how many files, are asked whether the medium works.
const SAMPLES: u64 = 16;

pub(super) fn is_its_error(error: &io::Error) -> bool {
    // The last two are how ext4 and XFS tell of a bad checksum and a bad structure.
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// The store reads just what it needs. Whatever the kernel read ahead would be another mailbox's.
pub(super) fn open_to_read(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
    Ok(file)
}

pub(super) fn read(file: &impl FileExt, offset: u64, bytes: u64) -> io::Result<Bytes> {
    read_around(file, offset, bytes, |_| false)
}

/// Leaves zeros for each block that the medium refuses, if it `may_skip` the block with that number.
fn read_around(
    file: &impl FileExt,
    offset: u64,
    bytes: u64,
    mut may_skip: impl FnMut(u64) -> bool,
) -> io::Result<Bytes> {
    let (mut data, mut filled) = (vec![0; bytes as usize], 0);
    while filled < data.len() {
        let position = offset + filled as u64;
        filled += match file.read_at(&mut data[filled..], position) {
            Ok(0) => break,
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            Err(error) if is_its_error(&error) && may_skip(position / BLOCK_BYTES) => {
                (BLOCK_BYTES - position % BLOCK_BYTES) as usize
            }
            Err(error) => return Err(error),
        };
    }
    data.truncate(filled);
    Ok(data.into())
}

/// See [`super::Op::Salvage`].
pub(super) fn salvage(folder: &Path, file: &File, offset: u64, bytes: u64) -> io::Result<Bytes> {
    read_twice(file, offset, bytes, || {
        std::thread::sleep(SECOND_TRY_DELAY);
        check_file(file).and_then(|()| check_other_files(folder))
    })
}

/// A block is bad if it fails both before and after a moment at which the medium works.
fn read_twice(
    file: &impl FileExt,
    offset: u64,
    bytes: u64,
    check_medium: impl FnOnce() -> io::Result<()>,
) -> io::Result<Bytes> {
    let mut refused = Vec::new();
    let data = read_around(file, offset, bytes, |block| {
        refused.push(block);
        true
    })?;
    if refused.is_empty() {
        return Ok(data);
    }
    check_medium()?;
    read_around(file, offset, bytes, |block| refused.binary_search(&block).is_ok())
}

fn read_past_cache(file: &File, block: u64) -> io::Result<Bytes> {
    rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
    read(file, block * BLOCK_BYTES, BLOCK_BYTES)
}

/// Bad blocks do not take all of a long file.
fn check_file(file: &File) -> io::Result<()> {
    let stride = file.metadata()?.len() / BLOCK_BYTES / SAMPLES;
    if stride == 0 || (1..SAMPLES).any(|sample| read_past_cache(file, sample * stride).is_ok()) {
        return Ok(());
    }
    read_past_cache(file, 0).map(drop)
}

fn check_other_files(folder: &Path) -> io::Result<()> {
    let paths = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    let mut errors = Vec::new();
    for path in paths.filter(|path| path.extension().is_some_and(|it| it == "log")).take(SAMPLES as usize) {
        match open_to_read(&path).and_then(|file| read_past_cache(&file, 0)) {
            // Space that was never written reads as zeros with no help from the medium.
            Ok(block) if block.iter().all(|byte| *byte == 0) => {}
            Ok(_) => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => errors.push(error),
        }
    }
    // One of them may be the file in question.
    errors.into_iter().nth(1).map_or(Ok(()), Err)
}

pub(super) fn write_zeros(file: &File, range: Range<u64>) -> io::Result<()> {
    let zeros = vec![0; 64 << 10];
    steps(range, zeros.len() as u64)
        .try_for_each(|step| file.write_all_at(&zeros[..(step.end - step.start) as usize], step.start))
}

/// Cuts the range at each multiple of `bytes`.
fn steps(Range { start, end }: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let whole = (start / bytes..end.div_ceil(bytes)).map(move |step| step * bytes);
    whole.map(move |from| from.max(start)..end.min(from + bytes)).filter(|step| !step.is_empty())
}

/// Zeroing a range or punching a hole would only unlink the blocks. A bad block fails it only once all others are wiped.
pub(super) fn wipe(file: &File, from: u64) -> io::Result<()> {
    let overwrite = |range| write_zeros(file, range).and_then(|()| file.sync_data());
    let mut outcome = Ok(());
    for step in steps(from..file.metadata()?.len(), WIPE_STEP_BYTES) {
        match overwrite(step.clone()) {
            Err(error) if is_its_error(&error) => {
                for block in steps(step, BLOCK_BYTES) {
                    outcome = outcome.and(overwrite(block));
                }
            }
            other => other?,
        }
    }
    outcome
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// All ones, but for the blocks that fail.
    struct Failing(RefCell<Range<u64>>);

    impl FileExt for Failing {
        fn read_at(&self, to: &mut [u8], offset: u64) -> io::Result<usize> {
            if self.0.borrow().contains(&(offset / BLOCK_BYTES)) {
                return Err(Errno::IO.into());
            }
            to[..BLOCK_BYTES as usize].fill(1);
            Ok(BLOCK_BYTES as usize)
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(Errno::ROFS.into())
        }
    }

    #[test]
    fn only_a_block_that_fails_twice_on_a_working_medium_is_given_up() {
        let salvaged = |before, after, works: bool| {
            let file = Failing(RefCell::new(before));
            assert!(read(&file, 0, 3 * BLOCK_BYTES).is_err());
            let data = read_twice(&file, 0, 3 * BLOCK_BYTES, || {
                file.0.replace(after);
                works.then_some(()).ok_or(Errno::IO.into())
            });
            data.ok().map(|data| Vec::from_iter(data.into_iter().step_by(BLOCK_BYTES as usize)))
        };
        assert_eq!(salvaged(1..2, 1..2, true), Some(vec![1, 0, 1]));
        assert_eq!(salvaged(0..3, 0..0, true), Some(vec![1, 1, 1]));
        assert_eq!(salvaged(0..3, 0..3, false), None);
        assert_eq!(salvaged(1..2, 0..3, true), None);
    }
}
