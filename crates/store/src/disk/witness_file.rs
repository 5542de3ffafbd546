//! A store's [`Mark`] in a file that lives in the host's memory, and so outlasts the process but not the boot.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;

use crate::Mark;

const PREFIX: &str = "postern-witness-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LITTER_AGE: Duration = Duration::from_secs(3_600);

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

    pub(super) fn read(&self) -> Option<Mark> {
        let mut bytes = vec![0; Mark::BYTES + self.boot.len()];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        bytes.strip_suffix(&*self.boot)?.try_into().ok().map(Mark::from_bytes)
    }

    pub(super) fn write(&self, mark: Option<Mark>) {
        let written = mark.is_some_and(|mark| {
            self.file.write_all_at(&[&mark.to_bytes()[..], &self.boot].concat(), 0).is_ok()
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
fn a_mark_is_recalled_in_the_same_boot_unless_it_is_taken_back() {
    let folder = tempfile::tempdir().unwrap();
    let open = || WitnessFile::open(folder.path(), "north").unwrap();
    let mark = Some(Mark { segment: crate::SegmentId(3), salt: 4, end: 5, records: 6 });
    assert_eq!(open().read(), None);
    open().write(mark);
    assert_eq!(open().read(), mark);
    assert_eq!(WitnessFile { boot: vec![b'0'; open().boot.len()], ..open() }.read(), None);
    open().write(None);
    assert_eq!(open().read(), None);
}
