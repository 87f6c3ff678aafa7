use std::io;

use bytes::Bytes;
use tideline_model::{Error, ErrorCode};

/// Files that only grow, under paths like `shards/3/manifest`. Folders come and go as needed.
///
/// After a power loss, a file keeps the bytes before its last `sync` and any prefix of the rest,
/// and a folder keeps the creations, renames and removals before its last `sync_folder` and any
/// prefix of the rest. After a failed `append` or `sync`, only the bytes synced earlier are known.
pub trait Disk: Send + Sync {
    /// An empty file, in place of any that had this path.
    fn create(&self, path: &str) -> io::Result<Box<dyn File>>;

    /// An existing file, cut to `length` and ready to be appended to.
    fn reopen(&self, path: &str, length: u64) -> io::Result<Box<dyn File>>;

    /// The whole file, memory-mapped unless it is small, and aligned to at least 64 bytes. It outlives the
    /// file's removal. Only for files that are never cut by `reopen` while mapped.
    fn map(&self, path: &str) -> io::Result<Bytes>;

    /// Like `map`, for small reads in no order: touching a page does not read its neighbours.
    fn map_scattered(&self, path: &str) -> io::Result<Bytes> {
        self.map(path)
    }

    /// A copy of `length` bytes from `offset`, or fewer if the file ends first.
    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Like `read_at`, but from the device where that is possible: it neither trusts the page cache
    /// nor pushes anything out of it.
    fn read_uncached(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_at(path, offset, length)
    }

    fn length(&self, path: &str) -> io::Result<u64>;

    /// Within one folder, replacing any file at `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, or a folder and all in it. Fine if it is absent.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// The sorted names of the files and folders directly in `folder`; none if it is absent.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    fn sync_folder(&self, folder: &str) -> io::Result<()>;

    fn free_bytes(&self) -> io::Result<u64>;

    /// The whole file, or `None` if it is absent.
    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        match self.length(path) {
            Ok(length) => self.read_at(path, 0, length as usize).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Durably replaces a small file: a crash leaves the old content or the new.
    fn replace(&self, path: &str, content: &[u8]) -> io::Result<()> {
        let draft = format!("{path}.draft");
        let mut file = self.create(&draft)?;
        file.append(content)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_folder(folder_of(path))
    }
}

pub trait File: Send {
    /// Unbuffered: readers see the bytes once this returns.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self) -> io::Result<()>;
}

/// Whether the process was short of descriptors, memory or maps. That says nothing about the file.
pub fn is_shortage(error: &io::Error) -> bool {
    Error::code_for(error) != ErrorCode::DiskFull
}

pub(crate) fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}
