#![allow(unsafe_code)]

use std::fs::File;

/// Has the disk begin on what was written, so that a later sync finds little left to wait for. It is only a hint, and
/// leaves any failure for that sync to report.
pub fn start_writeback(file: &File) {
    cfg_select! {
        target_os = "linux" => {
            let file = std::os::fd::AsRawFd::as_raw_fd(file);
            // SAFETY: the descriptor is open, and the call takes no pointer.
            unsafe { libc::sync_file_range(file, 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
        }
        _ => { _ = file; }
    }
}
