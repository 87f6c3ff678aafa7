//! Writes files and folders so that they outlast a loss of power.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) const OWNER_ONLY: u32 = 0o600;
pub(crate) const ANYONE_READS: u32 = 0o644;

/// Replaces a file atomically, so that a reader sees either the old contents or all of the new.
pub(crate) fn replace(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let mut draft = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(mode))
            .tempfile_in(std::path::absolute(path)?.with_file_name(""))?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_name(path)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

/// Makes a folder and its missing parents, so that they outlast a loss of power.
pub(crate) fn create_folder(path: &Path) -> Result<()> {
    let missing: Vec<&Path> = path.ancestors().take_while(|it| !it.exists()).collect();
    let made = fs::create_dir_all(path).and_then(|()| missing.into_iter().try_for_each(sync_name));
    made.with_context(|| format!("can't make {}", path.display()))
}

/// Syncs the folder that holds `path`. Until then a loss of power can undo a creation or a rename.
pub fn sync_name(path: &Path) -> std::io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
}
