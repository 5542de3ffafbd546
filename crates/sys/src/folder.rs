use std::fs::{DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

/// Makes the folder and any above it that are missing, with mode 0700. Syncing a file or its folder does not
/// put that folder's own name on the disk, so this does.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Opens a file that belongs with the one at `sibling`, and that only that one's owner may read. So a visit by root leaves
/// nothing that locks the owner out. A link is refused, since the owner could lay one to a file of root's.
pub fn open_beside(sibling: &Path, path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = options.mode(0o600).custom_flags(libc::O_NOFOLLOW).open(path)?;
    if let (Ok(own), Ok(owner)) = (file.metadata(), sibling.metadata())
        && own.uid() != owner.uid()
        && own.nlink() == 1
    {
        // Only root may, and no other user could have opened the sibling.
        fchown(&file, Some(owner.uid()), Some(owner.gid())).ok();
    }
    Ok(file)
}
