//! Files that only their owner may read.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use postern_wire::SigningKey;

const KEY_PREFIX: &str = "postern-secret-key-1 ";

/// [`postern_sys::create_folder`], with the path in its error.
pub fn create_folder(path: &Path) -> io::Result<()> {
    postern_sys::create_folder(path).map_err(|error| naming(path, error))
}

/// Replaces the file in one step, with mode 0600. It is on the disk when this returns.
pub fn write_secret(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace(path, contents, |_| Ok(()))
}

/// Like [`write_secret`], for what was read from that file. It keeps its owner, also if root calls this.
pub fn rewrite_secret(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace(path, contents, |file| fchown(file, Some(fs::metadata(path)?.uid()), None))
}

fn replace(path: &Path, contents: &[u8], prepare: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        prepare(file.as_file())?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|error| naming(path, error))
}

pub fn write_key(path: &Path, key: &SigningKey) -> io::Result<()> {
    write_secret(path, format!("{KEY_PREFIX}{}\n", hex::encode(key.seed())).as_bytes())
}

/// Refuses a file that other users can read or change. The error does not name it.
pub fn check_private(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & 0o077 == 0 || mode & 0o007 == 0 && is_listed_for_this_user_alone(path) {
        return Ok(());
    }
    let advice = "other users have access to this secret; run `chmod 600` on it";
    Err(io::Error::new(io::ErrorKind::PermissionDenied, advice))
}

/// Whether the file has an access list that lets nobody in but its owner and this process's user, as systemd gives to a
/// service's credentials. The mode then has the list's mask in the place of the group's bits: see acl(5).
fn is_listed_for_this_user_alone(path: &Path) -> bool {
    const OWNER: u16 = 0x01;
    const USER: u16 = 0x02;
    const MASK: u16 = 0x10;
    let mut list = [0; 1_024];
    let Ok(length) = rustix::fs::getxattr(path, "system.posix_acl_access", &mut list) else { return false };
    // A version, and then entries of a kind, rights and an id, all little-endian.
    let [2, 0, 0, 0, entries @ ..] = &list[..length] else { return false };
    entries.as_chunks::<8>().0.iter().all(|&[low, high, rights, _, ref id @ ..]| {
        match u16::from_le_bytes([low, high]) {
            OWNER | MASK => true,
            USER if u32::from_le_bytes(*id) == rustix::process::geteuid().as_raw() => true,
            _ => rights == 0,
        }
    })
}

/// Refuses a key that is not [private](check_private).
pub fn read_key(path: &Path) -> io::Result<SigningKey> {
    let read = || {
        check_private(path)?;
        let mut seed = [0; 32];
        let text = fs::read(path)?;
        let digits = text.trim_ascii().strip_prefix(KEY_PREFIX.as_bytes()).unwrap_or_default();
        hex::decode_to_slice(digits, &mut seed)
            .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "not a Postern key, or damaged"))?;
        Ok(SigningKey::from_seed(seed))
    };
    read().map_err(|error| naming(path, error))
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
