//! Keeps a second run from taking over the progress file of one that is only slow or suspended. That one would
//! later write the same records again, and so remove their tags.

use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tideline_files::LOCK_EXTENSION;

/// The lock is on a file of its own, since the progress file is replaced again and again. It ends with the
/// process, so a file that is left over blocks nothing.
pub struct ProgressLock {
    path: PathBuf,
    _file: File,
}

impl ProgressLock {
    pub fn take(progress: &Path) -> Result<Self> {
        let path = progress.with_added_extension(LOCK_EXTENSION);
        let file = File::options().append(true).create(true).open(&path);
        // Another user may have left it.
        let file = file.or_else(|fault| File::open(&path).map_err(|_| fault));
        let file = file
            .with_context(|| format!("can't write {}; --progress names another place", progress.display()))?;
        let in_use = format!(
            "another import is using {}, though it may be suspended. Let it finish or end it. If it reads other \
             files, give --progress",
            progress.display()
        );
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => bail!(in_use),
            Err(TryLockError::Error(fault)) => {
                eprintln!("Can't lock {} ({fault}), so don't run this import twice at once", path.display());
            }
        }
        // Its last holder may have removed the file after it was opened here.
        let inode = file.metadata()?.ino();
        ensure!(path.metadata().is_ok_and(|named| named.ino() == inode), in_use);
        Ok(Self { path, _file: file })
    }
}

impl Drop for ProgressLock {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}
