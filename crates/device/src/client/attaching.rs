//! Ties files that no bundle lists yet to their process, so that their room comes back once that has ended.
//!
//! A client that attaches locks one byte of a file, and that byte's number is the [`Attacher`] of its files.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use postern_sys::{Lock, LockFile};
use postern_wire::{BootTime, Entropy};

use super::open_lock;
use crate::{Attacher, Device, Error, FileSealer, Result};

pub(super) const LOCK_FILE: &str = "attachers.lock";
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Attaching {
    home: PathBuf,
    own: Option<(Attacher, LockFile)>,
    look_at: BootTime,
}

impl Attaching {
    pub(super) fn new(home: &Path) -> Self {
        Self { home: home.into(), own: None, look_at: BootTime::default() }
    }

    pub(super) fn begin_file(
        &mut self,
        device: &mut Device,
        name: &str,
        media_type: &str,
    ) -> Result<FileSealer> {
        // The folder may belong to another device by now.
        if device.is_wiped() {
            return Err(Error::NotJoined);
        }
        let (attacher, _) = match &self.own {
            Some(own) => own,
            None => self.own.insert(self.lock_a_byte()?),
        };
        Ok(device.begin_file(name, media_type)?.attached_by(*attacher))
    }

    fn lock_a_byte(&self) -> Result<(Attacher, LockFile)> {
        let (file, first) = (self.open()?, u16::from_be_bytes(Entropy::from_os().bytes()));
        // At random, or a process would pass for the one that it replaces.
        for attacher in (0..=u16::MAX).map(|step| Attacher(first.wrapping_add(step))) {
            if file.try_set(byte_of(attacher), Lock::Exclusive)? {
                return Ok((attacher, file));
            }
        }
        Err(Error::Busy)
    }

    fn open(&self) -> std::io::Result<LockFile> {
        open_lock(&self.home, LOCK_FILE)
    }

    /// Erases the files of the processes that have ended.
    pub(super) fn clear(&mut self, device: &mut Device) -> Result<()> {
        if !device.is_wiped() {
            self.renew_lock()?;
        }
        let is_free = |it| self.open()?.held_by_others(byte_of(it)).map(|lock| lock == Lock::None);
        device.discard_files_of(|attacher| is_free(attacher).unwrap_or(false))
    }

    /// If the file has been deleted or replaced, the lock on the old one shows to nobody.
    fn renew_lock(&mut self) -> Result<()> {
        let Some((attacher, _)) = self.own else { return Ok(()) };
        let file = self.open()?;
        if file.try_set(byte_of(attacher), Lock::Exclusive)? {
            self.own = Some((attacher, file));
        }
        Ok(())
    }

    /// For incoming files, which need the room too. If it fails, the next time is early enough.
    pub(super) fn clear_if_due(&mut self, device: &mut Device) {
        if self.look_at <= BootTime::now() {
            self.clear(device).ok();
            self.look_at = BootTime::now() + LOOK_INTERVAL;
        }
    }

    /// An attachment may outlast its client, and be sent with another. The lock then stays until the process ends.
    pub(super) fn close(&mut self, device: &mut Device) {
        if let Some((attacher, lock)) = self.own.take()
            && device.attachers().is_ok_and(|all| all.contains(&attacher))
        {
            std::mem::forget(lock);
        }
    }
}

fn byte_of(Attacher(number): Attacher) -> Range<u32> {
    u32::from(number)..u32::from(number) + 1
}
