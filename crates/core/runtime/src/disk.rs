//! The file operations that a node may use, and what each of them promises after a power loss.

use std::io;

use bytes::Bytes;
use tideline_model::{Error, ErrorCode};

use crate::reading::OpenFile;

/// A folder of append-only files, with paths like `shards/3/manifest`. Subfolders are created as they are needed.
///
/// After a power loss, a file keeps the bytes before its last `sync`. It may keep any prefix of the rest, with
/// zeros in place of any of its sectors. A folder keeps the creations, renames and removals before its last `sync_folder`, and may
/// keep any prefix of the rest. After a failed `append` or `sync`, only the bytes that were synced earlier
/// can be relied on.
pub trait Disk: Send + Sync {
    /// Creates an empty file, which replaces any file that had this path.
    fn create(&self, path: &str) -> io::Result<Box<dyn File>>;

    /// Opens an existing file for appending, after cutting it to `length`.
    fn reopen(&self, path: &str, length: u64) -> io::Result<Box<dyn File>>;

    /// Returns the whole file, aligned to at least 64 bytes and memory-mapped unless it is small. The bytes
    /// stay valid if the file is removed, but the file must not be cut by `reopen` while they are in use.
    /// Touching a page that the device can't read kills the process, so a file from before the start must be
    /// read in another way first.
    fn map(&self, path: &str) -> io::Result<Bytes>;

    /// Opens a file that no longer changes, to read pieces of it in any order. See [`OpenFile`] and
    /// [`read_many`](crate::read_many).
    fn open(&self, path: &str) -> io::Result<OpenFile> {
        self.map(path).map(OpenFile::in_memory)
    }

    /// Copies `length` bytes from `offset`, or fewer if the file ends first.
    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Like `read_at`, but reads from the device where that is possible. It neither trusts the page cache nor
    /// pushes anything out of it.
    fn read_uncached(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_at(path, offset, length)
    }

    /// Like `read_uncached`, but leaves the bytes in the page cache if all open files fit there.
    fn read_into_cache(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_uncached(path, offset, length)
    }

    fn length(&self, path: &str) -> io::Result<u64>;

    /// Renames a file or a subfolder within its folder, and replaces any file at `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, or a folder with all that is in it. It succeeds if there is nothing at `path`.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// Returns the sorted names of the files and folders directly in `folder`. An absent folder counts as empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Makes the earlier creations, renames and removals in `folder` durable.
    fn sync_folder(&self, folder: &str) -> io::Result<()>;

    /// Like [`Self::sync_folder`], but it succeeds if there is no such folder.
    fn sync_folder_if_present(&self, folder: &str) -> io::Result<()> {
        match self.sync_folder(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            synced => synced,
        }
    }

    fn free_bytes(&self) -> io::Result<u64>;

    /// Returns the whole file, or `None` if it is absent.
    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        match self.length(path) {
            Ok(length) => self.read_at(path, 0, length as usize).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Replaces a small file atomically and durably, so that a crash leaves either the old content or the new.
    fn replace(&self, path: &str, content: &[u8]) -> io::Result<()> {
        let draft = format!("{path}.draft");
        let mut file = self.create(&draft)?;
        file.append(content)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_folder(folder_of(path))
    }
}

/// A file that is open for appending.
pub trait File: Send {
    /// Appends without buffering, so readers see the bytes as soon as this returns.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes all the bytes that were appended so far durable.
    fn sync(&mut self) -> io::Result<()>;
}

/// Whether the error only means that the process was short of file descriptors, memory or maps. Such an error
/// is no evidence that the file is damaged or missing.
pub fn is_shortage(error: &io::Error) -> bool {
    Error::code_for(error) != ErrorCode::DiskFull
}

pub(crate) fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}
