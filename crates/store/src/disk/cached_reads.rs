//! One thread's open segments, for reads that the page cache can answer with one system call.

use std::collections::HashMap;
use std::fs::File;
use std::io::IoSliceMut;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::io::ReadWriteFlags;

use super::medium::open_to_read;
use super::{FileName, Op};

const OPEN_FILES_MAX: usize = 512;
const OPEN_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct CachedReads {
    files: HashMap<FileName, File>,
    since: Option<Instant>,
}

impl CachedReads {
    /// An open file keeps its space after it is removed, so none stays open for long.
    fn close_old(&mut self) {
        if self
            .since
            .take_if(|since| since.elapsed() >= OPEN_TIME_MAX || self.files.len() >= OPEN_FILES_MAX)
            .is_some()
        {
            self.files.clear();
        }
    }

    pub(super) fn patience(&mut self) -> Duration {
        self.close_old();
        if self.files.is_empty() { Duration::MAX } else { OPEN_TIME_MAX }
    }

    pub(super) fn open(&mut self, folder: &Path, ops: &[Op]) {
        self.close_old();
        if let [Op::Read { file, .. }, ..] = ops
            && !self.files.contains_key(file)
            && let Ok(handle) = open_to_read(&folder.join(&**file))
        {
            self.since.get_or_insert_with(Instant::now);
            self.files.insert(file.clone(), handle);
        }
    }

    /// `None` if that would mean waiting, or anything else is amiss: the ordinary read deals with it.
    pub(super) fn read(&self, ops: &[Op]) -> Option<Bytes> {
        let [Op::Read { file, offset, bytes }, work @ ..] = ops else { return None };
        let work = match work {
            [] => None,
            [Op::Work(work)] => Some(work),
            _ => return None,
        };
        let (handle, mut data) = (self.files.get(file)?, vec![0; *bytes as usize]);
        let count =
            rustix::io::preadv2(handle, &mut [IoSliceMut::new(&mut data)], *offset, ReadWriteFlags::NOWAIT)
                .ok()?;
        let data = (count == data.len()).then(|| Bytes::from(data))?;
        Some(work.map_or_else(|| data.clone(), |work| work.run(&data)))
    }
}
