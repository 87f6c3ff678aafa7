//! Changes an archive in a local folder. The library that reads archives can't be used for that:
//! its files are not private, its deletions are not synced, and its listing hides the drafts that
//! an interrupted backup has left.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tempfile::TempPath;

/// A file is written under its name, this mark and a number, and is then renamed.
const DRAFT_MARK: char = '#';

/// Makes a folder and its missing parents, which only their owner can enter.
pub fn create(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing: Vec<&Path> = folder.ancestors().take_while(|it| !it.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// The data folder of a node on this machine in which the path lies, or would once it is made.
pub fn data_folder_around(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut real = PathBuf::new();
    for step in std::path::absolute(path)?.components() {
        real.push(step);
        // A link may lead to a folder that a node has yet to make.
        if let Ok(target) = real.read_link() {
            real.pop();
            real.push(target);
        }
        real = real.canonicalize().unwrap_or(real);
        if real.ends_with("..") {
            real = real.ancestors().nth(2).unwrap_or(&real).to_owned();
        }
    }
    let is_data = |it: &&Path| it.join("identity").is_file() && it.join("followed").is_file();
    Ok(real.ancestors().find(is_data).map(Path::to_owned))
}

#[derive(Debug)]
pub struct Locked;

impl std::fmt::Display for Locked {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("another backup is writing to this archive")
    }
}

/// Keeps other backups out of the folder until the result is dropped or the process ends. It is
/// `None` if the file system can't lock a folder.
pub fn lock(folder: &Path) -> Result<Option<File>> {
    let folder = File::open(folder)?;
    match folder.try_lock() {
        Ok(()) => Ok(Some(folder)),
        Err(TryLockError::WouldBlock) => bail!(Locked),
        Err(TryLockError::Error(_)) => Ok(None),
    }
}

/// Writes the draft of a file, which only its owner can read. It is deleted if it is dropped.
pub fn draft(path: &Path, pieces: &[impl AsRef<[u8]>]) -> io::Result<TempPath> {
    // Two machines may write the same file at once, from processes with the same id.
    let draft = format!("{}{DRAFT_MARK}{}", path.display(), RandomState::new().hash_one(path));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let draft = TempPath::try_from_path(draft)?;
    pieces.iter().try_for_each(|piece| file.write_all(piece.as_ref()))?;
    file.sync_all().map(|()| draft)
}

/// Replaces a file atomically with its draft.
pub fn publish(draft: TempPath, path: &Path) -> io::Result<()> {
    draft.persist(path)?;
    sync_parent(path)
}

pub fn delete(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_parent(path)
}

/// The name and length of each file in the folder, drafts included.
pub fn files(folder: &Path) -> io::Result<BTreeMap<String, u64>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if let Some(file) = fs::metadata(entry.path()).ok().filter(fs::Metadata::is_file) {
            files.insert(entry.file_name().to_string_lossy().into_owned(), file.len());
        }
    }
    Ok(files)
}

/// The names of the folders in this one. None of them is opened, since some may be forbidden.
pub fn folders(folder: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let folders = entries.iter().filter(|entry| entry.path().is_dir());
    Ok(folders.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect())
}

/// If `name` is that of a draft, the name of the file that it was to become.
pub fn drafted(name: &str) -> Option<&str> {
    name.rsplit_once(DRAFT_MARK).filter(|(_, number)| number.parse::<u64>().is_ok()).map(|(name, _)| name)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
