//! A store's [`Mark`] in a file that lives in the host's memory, and so outlasts the process but not the boot.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Buf;
use postern_wire::BootTime;
use rustix::fs::OFlags;

use crate::{Mark, SegmentId};

const PREFIX: &str = "postern-witness-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// After a longer stop, the owner may have run on another host, and this disk be the old one.
const MARK_LIFE: Duration = Duration::from_secs(60);
const LITTER_AGE: Duration = Duration::from_secs(3_600);
const MARK_BYTES: usize = 5 * size_of::<u64>();

pub struct WitnessFile {
    path: PathBuf,
    file: File,
    boot: Vec<u8>,
}

impl WitnessFile {
    /// `folder` must be in memory, since writes to it block. Other users may share it.
    pub fn open(folder: &Path, owner: &str) -> io::Result<Self> {
        remove_litter(folder)?;
        let path = folder.join(format!("{PREFIX}{owner}"));
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&path)?;
        let found = file.metadata()?;
        if !found.is_file() || found.nlink() > 1 || found.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other(format!("{} is not this user's own file", path.display())));
        }
        Ok(Self { path, file, boot: fs::read(BOOT_ID)? })
    }

    pub(super) fn read(&self, now: BootTime) -> Option<Mark> {
        let mut bytes = vec![0; MARK_BYTES + self.boot.len()];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let mut fields = bytes.strip_suffix(&*self.boot)?;
        let [written_at, segment, salt, end, records] = std::array::from_fn(|_| fields.get_u64());
        let mark = Mark { segment: SegmentId(segment.try_into().ok()?), salt, end, records };
        (now.0.checked_sub(Duration::from_millis(written_at))? <= MARK_LIFE).then_some(mark)
    }

    pub(super) fn write(&self, mark: Option<Mark>, now: BootTime) {
        let written = mark.is_some_and(|Mark { segment, salt, end, records }| {
            let fields =
                [now.0.as_millis() as u64, segment.0.into(), salt, end, records].map(u64::to_be_bytes);
            self.file.write_all_at(&[fields.as_flattened(), &self.boot].concat(), 0).is_ok()
        });
        // An earlier mark would fit an old disk.
        if !written && self.file.set_len(0).is_err() {
            _ = fs::remove_file(&self.path);
        }
    }
}

/// Nothing else removes the files of relays that have gone. To lose a live one's is safe.
fn remove_litter(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_name().to_string_lossy().starts_with(PREFIX) && age() > Some(LITTER_AGE) {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[test]
fn a_mark_is_recalled_for_a_minute_of_the_same_boot_unless_it_is_taken_back() {
    let folder = tempfile::tempdir().unwrap();
    let open = || WitnessFile::open(folder.path(), "north").unwrap();
    let at = |seconds| BootTime(Duration::from_secs(seconds));
    let mark = Some(Mark { segment: SegmentId(3), salt: 4, end: 5, records: 6 });
    assert_eq!(open().read(at(100)), None);
    open().write(mark, at(100));
    assert_eq!([99, 100, 160, 161].map(|now| open().read(at(now))), [None, mark, mark, None]);
    assert_eq!(WitnessFile { boot: vec![b'0'; open().boot.len()], ..open() }.read(at(100)), None);
    open().write(None, at(100));
    assert_eq!(open().read(at(100)), None);
}
