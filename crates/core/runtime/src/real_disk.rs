//! The [`Disk`] of a real node, which is a folder of the machine's file system.

use std::fs;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use memmap2::{Advice, Mmap};
use parking_lot::Mutex;
use tideline_scheduler::{Wait, current_chore, note_wait};

use crate::bulk::{DeferredUnmap, are_searches_expected};
use crate::disk::{Disk, File, folder_of};
use crate::maps::{Access, CountedMap, Maps};
use crate::pages::aligned_bytes;
use crate::reading::{Kind, OpenFile, RealFile};

/// A folder of the machine's file system, locked against other processes.
pub struct RealDisk {
    root: PathBuf,
    /// Held while folders are made, so that no other thread uses a new folder before it is durable.
    making_folders: Mutex<()>,
    _lock: fs::File,
}

impl RealDisk {
    pub fn open(root: PathBuf) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        make_folder(&root)?;
        let lock = fs::File::open(&root)?;
        lock.try_lock().map_err(|_| io::Error::other(format!("another process uses {}", root.display())))?;
        // A process that was killed leaves unsynced bytes in the page cache. This process will read them and
        // tell its peers that it has them, so they must reach the disk first.
        sync_tree(&root)?;
        Ok(Self { root, making_folders: Mutex::new(()), _lock: lock })
    }
}

fn make_folder(folder: &Path) -> io::Result<()> {
    make_folder_with(folder, &|parent| fs::File::open(parent)?.sync_all())
}

fn make_folder_with(folder: &Path, sync: &dyn Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make_folder_with(parent, sync)?;
    fs::create_dir_all(folder)?;
    // A folder that exists is taken to be durable, so one that may not be must go again.
    sync(parent).inspect_err(|_| _ = fs::remove_dir(folder))
}

/// Each file's sync waits for the device, however clean the file is. So a folder with more entries than this has its whole file
/// system synced instead, although that waits for what other programs have written too.
const MOST_SINGLE_SYNCS: usize = 1000;

fn sync_tree(path: &Path) -> io::Result<()> {
    // If a file system is mounted at the root, it has this folder, which only the superuser may open.
    if path.ends_with("lost+found") {
        return Ok(());
    }
    if path.is_dir() {
        let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
        #[cfg(target_os = "linux")]
        if entries.len() > MOST_SINGLE_SYNCS {
            return Ok(rustix::fs::syncfs(fs::File::open(path)?)?);
        }
        entries.iter().try_for_each(|entry| sync_tree(&entry.path()))?;
    }
    fs::File::open(path)?.sync_all()
}

/// Maps the file, unless it is too small to deserve one of the scarce maps. See [`crate::maps`].
#[allow(unsafe_code)]
fn map_if_large(file: &fs::File, advice: Option<Advice>) -> io::Result<Option<Bytes>> {
    match Maps::now().access_for(file.metadata()?.len()) {
        Access::Read => return Ok(None),
        Access::Refuse => {
            return Err(io::Error::new(ErrorKind::OutOfMemory, "no memory map is left of vm.max_map_count"));
        }
        Access::Map => {}
    }
    // SAFETY: the folder is locked against other nodes, and this one never rewrites or cuts a file that it maps.
    let map = unsafe { Mmap::map(file) }?;
    advice.map_or(Ok(()), |advice| map.advise(advice))?;
    Ok(Some(Bytes::from_owner(DeferredUnmap(Some(CountedMap::new(map))))))
}

fn read_whole(mut file: fs::File) -> io::Result<Bytes> {
    aligned_bytes(file.metadata()?.len() as usize, |bytes| file.read_exact(bytes))
}

/// Reads past the page cache.
#[cfg(target_os = "linux")]
fn read_direct(path: &Path, offset: u64, length: usize) -> io::Result<Bytes> {
    use rustix::fs::{Mode, OFlags};

    let file = fs::File::from(rustix::fs::open(path, OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty())?);
    let length = file.metadata()?.len().saturating_sub(offset).min(length as u64) as usize;
    crate::reading::read_direct(&file, offset, length)
}

/// Reads from the device where there is no direct IO, by first dropping the cached pages. Linux takes the pages of a
/// failed sync for saved, so it drops those too. Pages that are mapped stay.
#[cfg(target_os = "linux")]
fn read_evicted(disk: &RealDisk, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
    // The kernel drops only whole pages.
    let page_bytes = rustix::param::page_size() as u64;
    let start = offset - offset % page_bytes;
    let span = (offset - start).saturating_add(length as u64).checked_next_multiple_of(page_bytes);
    let file = fs::File::open(disk.root.join(path))?;
    let span = span.filter(|&it| i64::try_from(it).is_ok()).and_then(std::num::NonZero::new);
    rustix::fs::fadvise(&file, start, span, rustix::fs::Advice::DontNeed)?;
    // What the kernel read ahead would be dropped by the next call, and read again.
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
    read_range(file, offset, length)
}

fn read_range(mut file: fs::File, offset: u64, length: usize) -> io::Result<Bytes> {
    let length = file.metadata()?.len().saturating_sub(offset).min(length as u64);
    let mut content = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(offset))?;
    file.take(length).read_to_end(&mut content)?;
    Ok(content.into())
}

impl Disk for RealDisk {
    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        {
            let _guard = self.making_folders.lock();
            make_folder(&self.root.join(folder_of(path)))?;
        }
        // The old file is removed first. Truncating it in place would take the pages away from anyone who has
        // it mapped.
        self.remove(path)?;
        // Only the node's own user may read its files, since they hold documents and the signing key.
        Ok(Box::new(
            fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(self.root.join(path))?,
        ))
    }

    fn reopen(&self, path: &str, length: u64) -> io::Result<Box<dyn File>> {
        let file = fs::OpenOptions::new().append(true).open(self.root.join(path))?;
        file.set_len(length)?;
        Ok(Box::new(file))
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        let file = fs::File::open(self.root.join(path))?;
        map_if_large(&file, None)?.map_or_else(|| read_whole(file), Ok)
    }

    fn open(&self, path: &str) -> io::Result<OpenFile> {
        let file = fs::File::open(self.root.join(path))?;
        match map_if_large(&file, Some(Advice::Random))? {
            Some(map) => Ok(OpenFile(Kind::Real(Arc::new(RealFile::new(file, map))))),
            None => read_whole(file).map(OpenFile::in_memory),
        }
    }

    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        read_range(fs::File::open(self.root.join(path))?, offset, length)
    }

    #[cfg(target_os = "linux")]
    fn read_uncached(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        match charged_to_chore(|| read_direct(&self.root.join(path), offset, length)) {
            // Some file systems have no direct IO.
            Err(error) if error.kind() == ErrorKind::InvalidInput => read_evicted(self, path, offset, length),
            read => read,
        }
    }

    #[cfg(target_os = "linux")]
    fn read_into_cache(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        match crate::reading::do_files_fit_in_memory() {
            true => read_evicted(self, path, offset, length),
            false => self.read_uncached(path, offset, length),
        }
    }

    fn length(&self, path: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(path))?.len())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
        removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        fs::File::open(self.root.join(folder))?.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let volume = rustix::fs::statvfs(&self.root)?;
        Ok(volume.f_bavail * volume.f_frsize)
    }
}

impl File for fs::File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)?;
        // A request's reads and syncs would queue behind all that a later sync sends to the device at once.
        if current_chore().is_some() && are_searches_expected() { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        waiting(Wait::Sync, || self.sync_data())?;
        // Searches go on to a merge's file at once, but to a child's only at the end of the split.
        #[cfg(target_os = "linux")]
        if crate::reading::chore_beside_cache() == Some(tideline_scheduler::Chore::Split) {
            _ = rustix::fs::fadvise(&*self, 0, None, rustix::fs::Advice::DontNeed);
        }
        Ok(())
    }
}

fn waiting<T>(kind: Wait, for_device: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    (for_device(), note_wait(kind, began.elapsed())).0
}

/// For a long read, which says nothing about the requests if it takes long.
#[cfg(target_os = "linux")]
fn charged_to_chore<T>(read: impl FnOnce() -> T) -> T {
    if current_chore().is_some() { waiting(Wait::Read, read) } else { read() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_small_files_can_be_open_than_linux_has_maps_for() {
        let root = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(root.path().into()).unwrap();
        disk.replace("small", &[7; 100]).unwrap();
        let open: Vec<Bytes> = (0..80_000).map(|_| disk.map("small").unwrap()).collect();
        assert!(open.iter().all(|bytes| **bytes == [7; 100] && bytes.as_ptr().addr() % 64 == 0));
        assert!(fs::read_to_string("/proc/self/maps").unwrap_or_default().lines().count() < 1000);
    }

    /// A file system that has no device, such as tmpfs, reads from it in neither way.
    #[cfg(target_os = "linux")]
    #[test]
    fn without_direct_io_a_read_still_comes_from_the_device() {
        let root = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(root.path().into()).unwrap();
        disk.replace("parts", &[7; 300]).unwrap();
        let device_bytes = || {
            let counters = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok())
        };
        let reaches_device = |read: &dyn Fn() -> io::Result<Bytes>| {
            let before = device_bytes();
            assert_eq!(*read().unwrap(), [7; 100]);
            device_bytes() > before
        };
        let has_device = reaches_device(&|| disk.read_uncached("parts", 56, 100));
        assert!(reaches_device(&|| read_evicted(&disk, "parts", 56, 100)) || !has_device);
        assert!(reaches_device(&|| disk.read_into_cache("parts", 56, 100)) || !has_device);
        assert!(!reaches_device(&|| disk.read_at("parts", 56, 100)), "the cache has stayed cold");
    }

    #[test]
    fn a_new_folder_is_synced_again_after_a_failure() {
        let root = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            make_folder_with(&root.path().join("parts"), &|_| Err(ErrorKind::Other.into())).unwrap_err();
        }
    }

    #[test]
    fn a_file_systems_own_folder_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        // A dangling link can't be opened even by the superuser, who may be running this test.
        std::os::unix::fs::symlink("absent", root.path().join("lost+found")).unwrap();
        RealDisk::open(root.path().into()).unwrap();
    }
}
