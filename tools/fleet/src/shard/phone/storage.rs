//! Where a device keeps its store, and a backup of it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use postern_device::{MemoryStore, SqliteStore, Store};

pub(super) enum Storage {
    Memory(MemoryStore),
    /// With the SQLite store that real phones have.
    Folder(PathBuf),
}

impl Storage {
    /// In memory, unless it has a home.
    pub(super) fn new(home: Option<PathBuf>) -> Result<Self> {
        let Some(home) = home else { return Ok(Self::Memory(MemoryStore::new())) };
        fs::create_dir_all(&home).with_context(|| format!("making {}", home.display()))?;
        Ok(Self::Folder(home))
    }

    pub(super) fn open(&self) -> Result<Box<dyn Store>> {
        Ok(match self {
            Self::Memory(store) => Box::new(store.clone()),
            Self::Folder(home) => Box::new(SqliteStore::open(&home.join("device.db"), None)?),
        })
    }

    /// Between transactions. The store may be open. It takes the place of any earlier backup.
    pub(super) fn back_up(&self) -> Result<Self> {
        Ok(match self {
            Self::Memory(store) => Self::Memory(store.snapshot()),
            Self::Folder(home) => {
                let backup = home.with_extension("backup");
                replace_folder(&backup, home)?;
                Self::Folder(backup)
            }
        })
    }

    /// The store must be closed. A folder always shows that it is a copy.
    pub(super) fn restore(&mut self, backup: &Self, must_show: bool) -> Result<()> {
        match (self, backup) {
            (Self::Memory(store), Self::Memory(backup)) if must_show => *store = backup.evident_copy(),
            (Self::Memory(store), Self::Memory(backup)) => *store = backup.snapshot(),
            (Self::Folder(home), Self::Folder(backup)) => replace_folder(home, backup)?,
            _ => unreachable!("a backup is of its original's kind"),
        }
        Ok(())
    }
}

fn replace_folder(to: &Path, from: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name()))?;
    }
    Ok(())
}
