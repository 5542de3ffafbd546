//! The device's [spare keys](crate::Store::keep_spare_keys), in two small files beside the store.
//!
//! One is synced before the other is touched, so one is always whole.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::RandomizedNonceKey;

use super::disk::{folder, followed_by, open_to_write, remove};
use super::guard::{self, guard_without_parity};
use super::table::{decrypt, encrypt};
use super::wipe::fill_with_zeros;
use crate::{Error, Result};

pub(super) const ENDS: [&str; 2] = [".keys-1", ".keys-2"];
/// Begins the plaintext, and stands in the place of a row's key.
const LABEL: &[u8] = b"postern keys 1\0";

fn paths(store: &Path) -> [PathBuf; 2] {
    let store = store.canonicalize().unwrap_or_else(|_| store.into());
    ENDS.map(|end| followed_by(&store, end))
}

/// `None` if neither file is whole.
pub(super) fn read(store: &Path, cipher: Option<&RandomizedNonceKey>) -> Result<Option<Vec<u8>>> {
    paths(store).iter().find_map(|path| read_one(path, cipher).transpose()).transpose()
}

fn read_one(path: &Path, cipher: Option<&RandomizedNonceKey>) -> Result<Option<Vec<u8>>> {
    let stored = std::fs::read(path).unwrap_or_default();
    let Some((value, guard)) = stored.split_last_chunk::<{ guard::BYTES_WITHOUT_PARITY }>() else {
        return Ok(None);
    };
    let Some(value) = guard::checked(LABEL, value.into(), guard) else { return Ok(None) };
    let text = decrypt(cipher, LABEL, value).map_err(|_| Error::WrongKey)?;
    Ok(Some(text.strip_prefix(LABEL).ok_or(Error::WrongKey)?.into()))
}

/// It leaves a file alone that has these keys already.
pub(super) fn write(store: &Path, cipher: Option<&RandomizedNonceKey>, keys: &[u8]) -> Result<()> {
    let mut stale = Vec::from_iter(paths(store).map(|path| (read_one(&path, cipher).ok().flatten(), path)));
    stale.retain(|(held, _)| held.as_deref() != Some(keys));
    // A file that is not whole goes first, so that the other stands meanwhile.
    stale.sort_by_key(|(held, _)| held.is_some());
    for (_, path) in stale {
        let mut stored = [LABEL, keys].concat();
        encrypt(cipher, LABEL, &mut stored)?;
        stored.extend(guard_without_parity(LABEL, &stored));
        let file = open_to_write(store, &path)?;
        file.write_all_at(&stored, 0)?;
        file.set_len(stored.len() as u64)?;
        file.sync_all()?;
        File::open(folder(&path))?.sync_all()?;
    }
    Ok(())
}

pub(super) fn erase(store: &Path) -> io::Result<()> {
    paths(store).iter().filter(|path| path.exists()).try_for_each(|path| {
        let erased = open_to_write(store, path).and_then(|file| fill_with_zeros(&file));
        remove(path).and(erased)
    })
}
