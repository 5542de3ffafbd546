//! A store's [`Mark`] in a file that lives in the host's memory, and so outlasts the process but not the boot.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Buf;
use postern_wire::BootTime;
use rustix::fs::OFlags;

use crate::{Mark, Recalled, SegmentId};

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
        let unreadable = |error| io::Error::other(format!("{BOOT_ID}, which ProcSubset=pid hides: {error}"));
        let boot = fs::read(BOOT_ID).map_err(unreadable)?;
        let path = folder.join(format!("{PREFIX}{owner}"));
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&path)?;
        // The lock says that it is no litter.
        file.try_lock_shared()?;
        let found = file.metadata()?;
        if !found.is_file() || found.nlink() != 1 || found.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other(format!("{} is not this user's own file", path.display())));
        }
        remove_litter(folder)?;
        Ok(Self { path, file, boot })
    }

    pub(super) fn read(&self, now: BootTime) -> Option<Recalled> {
        let mut bytes = vec![0; MARK_BYTES + self.boot.len()];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let mut fields = bytes.strip_suffix(&*self.boot)?;
        let [written_at, segment, salt, end, records] = std::array::from_fn(|_| fields.get_u64());
        let mark = Mark { segment: SegmentId(segment.try_into().ok()?), salt, end, records };
        Some(Recalled { mark, is_fresh: now.0.checked_sub(Duration::from_millis(written_at))? <= MARK_LIFE })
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

/// Nothing else removes the files of relays that have gone.
fn remove_litter(folder: &Path) -> io::Result<()> {
    // The kernel stamped the folder when the newest file came, and this process's clock may differ from the kernel's.
    let lately = fs::metadata(folder)?.modified()?;
    let remove_if_abandoned = |path: &Path| {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = OpenOptions::new().read(true).custom_flags(flags.bits() as i32).open(path)?;
        if lately.duration_since(file.metadata()?.modified()?).is_ok_and(|age| age > LITTER_AGE) {
            file.try_lock()?;
            fs::remove_file(path)?;
        }
        io::Result::Ok(())
    };
    for entry in fs::read_dir(folder)?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX) {
            _ = remove_if_abandoned(&entry.path());
        }
    }
    Ok(())
}

#[test]
fn only_a_file_that_is_old_and_has_no_owner_is_litter() {
    let folder = tempfile::tempdir().unwrap();
    let open = |owner| WitnessFile::open(folder.path(), owner).unwrap();
    let [running, gone, restarting] = ["running", "gone", "restarting"].map(open);
    for old in [&running, &gone] {
        old.file.set_modified(std::time::SystemTime::now() - 2 * LITTER_AGE).unwrap();
    }
    let paths = [&running, &gone, &restarting].map(|witness| witness.path.clone());
    drop((gone, restarting));
    open("new");
    assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
}

#[test]
fn a_mark_is_recalled_in_the_same_boot_and_fresh_for_a_minute_unless_it_is_taken_back() {
    let folder = tempfile::tempdir().unwrap();
    let open = || WitnessFile::open(folder.path(), "north").unwrap();
    let at = |seconds| BootTime(Duration::from_secs(seconds));
    let mark = Some(Mark { segment: SegmentId(3), salt: 4, end: 5, records: 6 });
    assert_eq!(open().read(at(100)), None);
    open().write(mark, at(100));
    let [fresh, stale] = [true, false].map(|is_fresh| mark.map(|mark| Recalled { mark, is_fresh }));
    assert_eq!([99, 100, 160, 161].map(|now| open().read(at(now))), [None, fresh, fresh, stale]);
    assert_eq!(WitnessFile { boot: vec![b'0'; open().boot.len()], ..open() }.read(at(100)), None);
    open().write(None, at(100));
    assert_eq!(open().read(at(100)), None);
}
