//! Changes an archive in a local folder. The library that reads archives can't be used for that:
//! its files are not private, its deletions are not synced, and its listing hides the drafts that
//! an interrupted backup has left.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tempfile::{NamedTempFile, TempPath};

/// A file is written under its name, this mark and a number, and is then renamed.
const DRAFT_MARK: char = '#';
/// An empty folder of this name says that a command has made the one around it, which therefore is no mount point.
const MADE_MARK: &str = ".made-for-an-archive";

/// Makes a folder and its missing parents, which only their owner can enter.
pub fn create(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing: Vec<&Path> = folder.ancestors().take_while(|it| !it.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    missing.iter().try_for_each(|it| sync_parent(it))
}

/// Makes an archive's folder, and marks the highest that is new. A command that repeats a killed one finds the mark too.
pub fn create_marked(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    if let Some(highest) = folder.ancestors().take_while(|it| !it.exists()).last() {
        create(&highest.join(MADE_MARK))?;
    }
    create(&folder)
}

pub fn is_marked_as_made(folder: &Path) -> bool {
    folder.join(MADE_MARK).is_dir()
}

/// An archive that has its root needs no mark in or above it.
pub fn unmark_as_made(folder: &Path) {
    std::path::absolute(folder)
        .iter()
        .flat_map(|it| it.ancestors())
        .for_each(|it| _ = fs::remove_dir(it.join(MADE_MARK)));
}

/// Of this folder and those around it, the highest that has at most `most_strays` files at any depth, no node's data, and no
/// file whose name begins with one of the `records`. Nothing is mounted on it or beneath it.
pub fn bare_around<'a>(real: &'a Path, most_strays: usize, records: &[&str]) -> Option<&'a Path> {
    real.ancestors().take_while(|it| is_bare(it, &mut { most_strays }, records)).last()
}

pub fn is_bare(folder: &Path, room: &mut usize, records: &[&str]) -> bool {
    let device = |path: &Path| path.symlink_metadata().ok().filter(|it| it.is_dir()).map(|it| it.dev());
    let mut is_stray = |entry: fs::DirEntry| {
        let (path, name) = (entry.path(), entry.file_name());
        if path.is_dir() {
            return is_bare(&path, room, records);
        }
        let is_of_archive = records.iter().any(|it| name.to_string_lossy().starts_with(it));
        !is_of_archive && room.checked_sub(1).inspect(|&left| *room = left).is_some()
    };
    folder.parent().is_some_and(|parent| device(parent) == device(folder))
        && !is_data_folder(folder)
        && fs::read_dir(folder).is_ok_and(|mut all| all.all(|it| it.is_ok_and(&mut is_stray)))
}

fn is_data_folder(folder: &Path) -> bool {
    folder.join("identity").is_file() && folder.join("followed").is_file()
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
    Ok(real.ancestors().find(|it| is_data_folder(it)).map(Path::to_owned))
}

#[derive(Debug)]
pub struct Locked;

impl std::fmt::Display for Locked {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("another backup is writing to this archive")
    }
}

/// Keeps this machine's other backups out of the folder until the result is dropped or the process ends. It is
/// `None` if the file system can't lock a folder.
pub fn lock(folder: &Path) -> Result<Option<File>> {
    let folder = File::open(folder)?;
    match folder.try_lock() {
        Ok(()) => Ok(Some(folder)),
        Err(TryLockError::WouldBlock) => bail!(Locked),
        Err(TryLockError::Error(_)) => Ok(None),
    }
}

/// Makes the empty draft of a file, which only its owner can read. It is deleted if it is dropped.
pub fn draft(path: &Path) -> io::Result<NamedTempFile> {
    // Two machines may write the same file at once, from processes with the same id.
    let draft = format!("{}{DRAFT_MARK}{}", path.display(), RandomState::new().hash_one(path));
    Ok(NamedTempFile::from_parts(create_private(draft.as_ref())?, TempPath::try_from_path(draft)?))
}

pub fn fill(mut draft: NamedTempFile, pieces: &[impl AsRef<[u8]>]) -> io::Result<TempPath> {
    pieces.iter().try_for_each(|piece| draft.as_file_mut().write_all(piece.as_ref()))?;
    draft.as_file().sync_all().map(|()| draft.into_temp_path())
}

/// Replaces a file atomically with its draft.
pub fn publish(draft: TempPath, path: &Path) -> io::Result<()> {
    draft.persist(path)?;
    sync_parent(path)
}

/// Like [`publish`], but leaves an existing file as it is, on a file system that can.
pub fn publish_new(draft: TempPath, path: &Path) -> io::Result<()> {
    match draft.persist_noclobber(path) {
        Ok(()) => sync_parent(path),
        Err(failed) if matches!(failed.error.kind(), Unsupported | PermissionDenied) => {
            publish(failed.path, path)
        }
        Err(failed) => Err(failed.error),
    }
}

/// Makes an empty file, and doesn't sync it.
pub fn mark(path: &Path) -> io::Result<()> {
    create_private(path).map(drop)
}

fn create_private(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// A file that another command has deleted counts as deleted.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == NotFound { Ok(()) } else { Err(error) })
}

pub fn delete(path: &Path) -> io::Result<()> {
    remove(path)?;
    sync_parent(path)
}

/// The rest of each file's name that begins with `start`, and its length. Drafts are included. A file whose `stat` fails is
/// there, with a length that no manifest has.
pub fn files(folder: &Path, start: &str) -> io::Result<BTreeMap<String, u64>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(rest) = entry.file_name().to_string_lossy().strip_prefix(start).map(str::to_owned) else {
            continue;
        };
        match fs::metadata(entry.path()) {
            Ok(found) if !found.is_file() => {}
            Ok(file) => _ = files.insert(rest, file.len()),
            // It has just been deleted, maybe for a successor that the listing has missed.
            Err(_) => _ = files.insert(rest, u64::MAX),
        }
    }
    Ok(files)
}

/// Whether there is nothing under this name. A link to nowhere is something, since its volume may not be mounted.
pub fn is_absent(path: &Path) -> bool {
    let lacks = |path: &Path| path.symlink_metadata().is_err_and(|error| error.kind() == NotFound);
    lacks(path) && path.parent().is_some_and(Path::is_dir)
}

/// The names in this folder that are folders', or may be. None of them is opened, since some may be forbidden.
pub fn folders(folder: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let may_be_one = |path: &Path| fs::metadata(path).map_or_else(|_| !is_absent(path), |it| it.is_dir());
    let folders = entries.iter().filter(|entry| may_be_one(&entry.path()));
    Ok(folders.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect())
}

/// Resolves each `..`, but no later link, whose target may change or go with its mount.
pub fn absolute(folder: &Path) -> io::Result<std::path::PathBuf> {
    let whole = std::path::absolute(folder)?;
    let head = whole.ancestors().find(|it| it.ends_with(".."));
    let resolved = head.and_then(|it| Some(it.canonicalize().ok()?.join(whole.strip_prefix(it).ok()?)));
    Ok(resolved.unwrap_or(whole))
}

/// Whether two paths lead to the same folder.
pub fn are_one(one: &Path, other: &Path) -> bool {
    let id = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    other.is_absolute() && id(one).is_some_and(|it| id(other) == Some(it))
}

/// Puts these files of a folder on the disk, with the whole path to them, whoever has written them. Reading reports one that
/// is missing.
pub fn sync_all(folder: &Path, names: &[String]) -> Result<()> {
    let real = folder.canonicalize()?;
    let files = names.iter().map(|name| folder.join(name));
    let folders = BTreeSet::from_iter(
        [&real, &std::path::absolute(folder)?].into_iter().flat_map(|it| it.ancestors()).map(Path::to_owned),
    );
    for path in files.chain(folders) {
        match File::open(&path).and_then(|file| file.sync_all()) {
            // The last two come from file systems that take no writes.
            Err(error)
                if matches!(
                    error.kind(),
                    NotFound | PermissionDenied | InvalidInput | ReadOnlyFilesystem
                ) => {}
            synced => synced.with_context(|| format!("can't sync {}", path.display()))?,
        }
    }
    Ok(())
}

/// Has the next reading of the file come from the disk. That reports any trouble.
pub fn evict(path: &Path) {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::open(path) {
        _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

/// If `name` is that of a draft, the name of the file that it was to become.
pub fn drafted(name: &str) -> Option<&str> {
    name.rsplit_once(DRAFT_MARK).filter(|(_, number)| number.parse::<u64>().is_ok()).map(|(name, _)| name)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
