//! Files in memory that remember what a power loss could undo.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use postern_wire::Entropy;

use super::{FileName, Op};

/// The unit of tearing. Smaller than on any real disk, so that small records tear too.
const SECTOR_BYTES: usize = 128;

#[derive(Clone, Default)]
pub(super) struct File {
    pub data: Vec<u8>,
    synced_bytes: usize,
    /// The durable contents of each sector written since the last sync.
    before: BTreeMap<usize, Vec<u8>>,
}

#[derive(Clone)]
enum NameChange {
    Created(FileName),
    Renamed { file: FileName, to: FileName },
    Removed(FileName, File),
}

#[derive(Clone, Default)]
pub(super) struct Folder {
    pub files: BTreeMap<FileName, File>,
    /// These reach the disk in order, as in a journaling file system.
    unsynced: Vec<NameChange>,
}

impl Folder {
    pub(super) fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.data.len() as u64).sum()
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.get_mut(name).ok_or(ErrorKind::NotFound.into())
    }

    fn grow(&self, bytes: u64, capacity: u64) -> io::Result<()> {
        if bytes > 0 && self.used_bytes() + bytes > capacity {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn remove(&mut self, name: &FileName) {
        if let Some(file) = self.files.remove(name) {
            self.unsynced.push(NameChange::Removed(name.clone(), file));
        }
    }

    pub(super) fn apply(&mut self, op: &Op, last_read: &Bytes, capacity: u64) -> io::Result<Bytes> {
        match op {
            Op::Create { file, bytes, .. } => {
                if self.files.contains_key(file) {
                    return Err(ErrorKind::AlreadyExists.into());
                }
                self.grow(*bytes, capacity)?;
                self.files.insert(file.clone(), File { data: vec![0; *bytes as usize], ..File::default() });
                self.unsynced.push(NameChange::Created(file.clone()));
            }
            Op::Write { file, offset, data } => {
                let length = self.file(file)?.data.len() as u64;
                self.grow((offset + data.len() as u64).saturating_sub(length), capacity)?;
                self.file(file)?.write(*offset as usize, data);
            }
            Op::Sync { file } => self.file(file)?.sync(),
            Op::Uncache { .. } => {}
            Op::Read { file, offset, bytes } | Op::Salvage { file, offset, bytes } => {
                let data = self.file(file)?.data.get(*offset as usize..).unwrap_or_default();
                return Ok(Bytes::copy_from_slice(&data[..data.len().min(*bytes as usize)]));
            }
            Op::Rename { file, to } => {
                let moved = self.files.remove(file).ok_or(ErrorKind::NotFound)?;
                self.remove(to);
                self.files.insert(to.clone(), moved);
                self.unsynced.push(NameChange::Renamed { file: file.clone(), to: to.clone() });
            }
            Op::Remove { file } => self.remove(file),
            Op::Wipe { file, from } => self.file(file)?.wipe(*from as usize),
            Op::Shred { file } => {
                self.file(file).into_iter().for_each(|file| file.wipe(0));
                self.remove(file);
            }
            Op::SyncFolder => self.unsynced.clear(),
            Op::Work(work) => return Ok(work.run(last_read)),
        }
        Ok(Bytes::new())
    }

    pub(super) fn lose_power(&mut self, entropy: &mut Entropy) {
        let kept = entropy.below(self.unsynced.len() as u64 + 1) as usize;
        for change in self.unsynced.drain(..).skip(kept).rev() {
            let restored = match change {
                NameChange::Created(name) => self.files.remove(&name).and(None),
                NameChange::Renamed { file, to } => self.files.remove(&to).map(|moved| (file, moved)),
                NameChange::Removed(name, file) => Some((name, file)),
            };
            self.files.extend(restored);
        }
        for file in self.files.values_mut() {
            file.lose_power(entropy);
        }
    }
}

impl File {
    fn write(&mut self, offset: usize, data: &[u8]) {
        let end = offset + data.len();
        if end > self.data.len() {
            self.data.resize(end, 0);
        }
        for start in (offset - offset % SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
            let sector = &self.data[start..self.data.len().min(start + SECTOR_BYTES)];
            self.before.entry(start).or_insert_with(|| sector.to_vec());
        }
        self.data[offset..end].copy_from_slice(data);
    }

    fn wipe(&mut self, from: usize) {
        self.data.get_mut(from..).unwrap_or_default().fill(0);
        self.sync();
    }

    fn sync(&mut self) {
        self.synced_bytes = self.data.len();
        self.before.clear();
    }

    fn lose_power(&mut self, entropy: &mut Entropy) {
        let lost_in_ten = [0, 1, 5, 10][entropy.below(4) as usize];
        for (start, old) in &self.before {
            if entropy.below(10) < lost_in_ten
                && let Some(sector) = self.data.get_mut(*start..start + old.len())
            {
                sector.copy_from_slice(old);
            }
        }
        if self.data.len() > self.synced_bytes && entropy.below(2) == 0 {
            let kept = entropy.below((self.data.len() - self.synced_bytes) as u64) as usize;
            self.data.truncate(self.synced_bytes + kept);
        }
        self.sync();
    }
}
