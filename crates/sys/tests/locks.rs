//! What a device's store assumes of its locks.
#![allow(unsafe_code)]

use std::fs::OpenOptions;
use std::io::{Read, Write};
use std::path::Path;

use postern_sys::{Lock, LockFile};

fn open(path: &Path) -> LockFile {
    LockFile::open(OpenOptions::new().read(true).write(true).create(true).truncate(false), path).unwrap()
}

#[test]
fn a_lock_outlasts_a_copy_of_its_file_and_is_not_inherited() {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("locks");
    let (holder, other) = (open(&path), open(&path));
    assert!(holder.try_set(5..6, Lock::Exclusive).unwrap() && holder.try_lock_whole().unwrap());
    std::fs::read(&path).unwrap();
    assert!(!other.try_set(5..6, Lock::Shared).unwrap() && !other.try_lock_whole().unwrap());

    let descriptor = std::os::fd::AsRawFd::as_raw_fd(holder.file().unwrap());
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the child only makes system calls, and ends without unwinding.
    unsafe {
        if libc::fork() == 0 {
            let is_closed = libc::fcntl(descriptor, libc::F_GETFD) == -1;
            let is_refused = holder.try_set(5..6, Lock::None).is_err();
            drop(holder);
            writer.write_all(&[is_closed.into(), is_refused.into()]).ok();
            libc::_exit(0);
        }
    }
    drop(writer);
    let mut told = Vec::new();
    reader.read_to_end(&mut told).unwrap();
    assert_eq!(told, [1, 1]);
    assert!(other.held_by_others(0..9).unwrap() == Lock::Exclusive);
    drop(holder);
    assert!(other.try_set(5..6, Lock::Exclusive).unwrap() && other.try_lock_whole().unwrap());
}
