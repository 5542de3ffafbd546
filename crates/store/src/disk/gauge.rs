//! Follows the size of a folder's file system from a thread, since asking can block on a stuck disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use super::Volume;

const INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Gauge(Arc<Mutex<Volume>>);

impl Gauge {
    /// The thread calls `start` first, and ends once the gauge is dropped.
    pub(super) fn start(folder: PathBuf, start: impl FnOnce() + Send + 'static) -> io::Result<Self> {
        let latest = Arc::new(Mutex::new(measure(&folder)?));
        let shown = Arc::downgrade(&latest);
        thread::Builder::new().name("store-gauge".into()).spawn(move || {
            start();
            follow(&folder, &shown);
        })?;
        Ok(Self(latest))
    }

    pub(super) fn read(&self) -> Volume {
        *self.0.lock().expect("nothing panics under this lock")
    }
}

fn follow(folder: &Path, shown: &Weak<Mutex<Volume>>) {
    while let Some(shown) = shown.upgrade() {
        // A folder that has gone fails the next write, which says so.
        if let Ok(volume) = measure(folder) {
            *shown.lock().expect("nothing panics under this lock") = volume;
        }
        drop(shown);
        thread::sleep(INTERVAL);
    }
}

fn measure(folder: &Path) -> io::Result<Volume> {
    let found = rustix::fs::statvfs(folder)?;
    let bytes = |blocks: u64| blocks.saturating_mul(found.f_frsize);
    Ok(Volume { bytes: bytes(found.f_blocks), free_bytes: bytes(found.f_bavail) })
}
