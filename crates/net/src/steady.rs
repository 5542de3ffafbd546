//! Reads a file that another program may be writing.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Fails in place of its end if it has changed since it was opened, for what was read may never have been its content.
pub struct SteadyFile {
    file: File,
    when_opened: Metadata,
}

impl SteadyFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { when_opened: file.metadata()?, file })
    }

    fn has_changed(&self) -> io::Result<bool> {
        let (before, now) = (&self.when_opened, &self.file.metadata()?);
        let content = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        // A writer can put the other time back. This one also moves when a new file takes the name, which does no harm.
        let is_touched = (before.ctime(), before.ctime_nsec()) != (now.ctime(), now.ctime_nsec())
            && before.nlink() == now.nlink();
        Ok(before.is_file() && (content(before) != content(now) || is_touched))
    }
}

impl Read for SteadyFile {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match self.file.read(into)? {
            0 if self.has_changed()? => {
                Err(io::Error::other("it changed while it was being read; try again once it is written"))
            }
            bytes => Ok(bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::time::UNIX_EPOCH;

    use super::*;

    fn read_across(change: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<String> {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut content) = (folder.path().join("export"), String::new());
        fs::write(&path, "first version").unwrap();
        File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        let mut file = SteadyFile::open(&path).unwrap();
        file.by_ref().take(5).read_to_string(&mut content).unwrap();
        change(&path).unwrap();
        file.read_to_string(&mut content).map(|_| content)
    }

    #[test]
    fn a_file_that_is_written_meanwhile_has_no_end() {
        for newer in ["", "other version", "a much longer version"] {
            assert!(read_across(|path| fs::write(path, newer)).is_err(), "{newer}");
        }
        assert!(read_across(|path| File::options().append(true).open(path)?.write_all(b"s")).is_err());
    }

    #[test]
    fn one_that_only_loses_its_name_is_read_whole() {
        assert_eq!(read_across(|path| crate::write_secret(path, b"other")).unwrap(), "first version");
        assert_eq!(read_across(|path| fs::remove_file(path)).unwrap(), "first version");
    }
}
