//! ext4 in a temporary file, for faults that need a real file system. It takes root.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{FallocateFlags, fallocate};
use tempfile::TempDir;

const BALLAST: &str = "ballast";
const EMPTY_FILES: &str = "empty-files";

pub(crate) struct ScratchDisk {
    pub mount_point: PathBuf,
    dir: TempDir,
}

pub(crate) struct Frozen<'a>(&'a Path);

impl ScratchDisk {
    pub(crate) fn mount() -> Self {
        Self::format(1 << 30, &[])
    }

    /// Small, and with no blocks kept for root.
    pub(crate) fn of_a_phone() -> Self {
        Self::format(64 << 20, &["-m0".as_ref(), "-b4096".as_ref()])
    }

    fn format(bytes: u64, options: &[&OsStr]) -> Self {
        let dir = TempDir::new().unwrap();
        let (image, mount_point) = (dir.path().join("image"), dir.path().join("mounted"));
        File::create(&image).unwrap().set_len(bytes).unwrap();
        fs::create_dir(&mount_point).unwrap();
        assert!(run("mkfs.ext4", &[options, &["-q".as_ref(), image.as_ref()]].concat()));
        assert!(run("mount", &["-oloop".as_ref(), image.as_ref(), mount_point.as_ref()]));
        Self { mount_point, dir }
    }

    pub(crate) fn freeze(&self) -> Frozen<'_> {
        assert!(run("fsfreeze", &["--freeze".as_ref(), self.mount_point.as_ref()]));
        Frozen(&self.mount_point)
    }

    /// Takes every free block, also those that are kept for root.
    pub(crate) fn fill(&self) {
        let (ballast, mut end) = (File::create(self.mount_point.join(BALLAST)).unwrap(), 0);
        for step in [16 << 20, 1 << 20, 4 << 10] {
            while fallocate(&ballast, FallocateFlags::empty(), end, step).is_ok() {
                end += step;
            }
        }
    }

    /// Leaves the blocks free, and room for no new file but the one that `fill` writes.
    pub(crate) fn take_inodes(&self) {
        File::create(self.mount_point.join(BALLAST)).unwrap();
        let folder = self.mount_point.join(EMPTY_FILES);
        fs::create_dir(&folder).unwrap();
        let refusal = (0..u32::MAX).find_map(|number| File::create(folder.join(number.to_string())).err());
        assert_eq!(refusal.unwrap().kind(), std::io::ErrorKind::StorageFull);
    }

    pub(crate) fn free_inodes(&self) {
        fs::remove_dir_all(self.mount_point.join(EMPTY_FILES)).unwrap();
    }

    pub(crate) fn leave_free(&self, bytes: u64) {
        let room = rustix::fs::statvfs(&self.mount_point).unwrap();
        let ballast = File::create(self.mount_point.join(BALLAST)).unwrap();
        fallocate(&ballast, FallocateFlags::empty(), 0, room.f_bavail * room.f_frsize - bytes).unwrap();
    }

    /// Whether the text is anywhere on the device, in use or not.
    pub(crate) fn holds(&self, text: &str) -> bool {
        rustix::fs::syncfs(File::open(&self.mount_point).unwrap()).unwrap();
        memchr::memmem::find(&fs::read(self.dir.path().join("image")).unwrap(), text.as_bytes()).is_some()
    }

    pub(crate) fn free(&self) {
        fs::remove_file(self.mount_point.join(BALLAST)).unwrap();
    }

    /// Keeps only what has reached the device. The programs that wrote to it must have been killed.
    pub(crate) fn lose_power(&self) {
        let (image, at_the_cut) = (self.dir.path().join("image"), self.dir.path().join("at-the-cut"));
        assert!(run("cp", &["--sparse=always".as_ref(), image.as_ref(), at_the_cut.as_ref()]));
        assert!(run("umount", &["--lazy".as_ref(), self.mount_point.as_ref()]));
        fs::rename(&at_the_cut, &image).unwrap();
        assert!(run("mount", &["-oloop".as_ref(), image.as_ref(), self.mount_point.as_ref()]));
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        run("fsfreeze", &["--unfreeze".as_ref(), self.0.as_ref()]);
    }
}

impl Drop for ScratchDisk {
    fn drop(&mut self) {
        run("umount", &["--lazy".as_ref(), self.mount_point.as_ref()]);
    }
}

fn run(program: &str, arguments: &[&OsStr]) -> bool {
    Command::new(program).args(arguments).status().is_ok_and(|status| status.success())
}
