//! Copying a checkpoint, file by file, from one replica to another.

use std::sync::Arc;

use bytes::Bytes;
use tideline_model::{Digest, Error, ErrorCode, Result};
use tideline_runtime::{Disk, File};

use crate::folder::{FileListing, Folder, PART, SEGMENT, SegmentFile, unwritable};
use crate::scrub::FileCheck;

/// A file is synced and read back in steps of this size. All at once, that would leave the link idle.
const CHECK_BYTES: u64 = 8 << 20;

/// A shard's last checkpoint. Its files stay readable, and take room, whatever merges do meanwhile.
pub struct CheckpointExport {
    pub(crate) listing: FileListing,
    /// In the listing's order.
    pub(crate) contents: Vec<Bytes>,
}

impl CheckpointExport {
    pub fn listing(&self) -> &FileListing {
        &self.listing
    }

    /// Up to `length` bytes of a file, unchecked: the importer verifies them. They are mapped, so
    /// whoever first touches them may wait for the disk.
    pub fn read(&self, file: Digest, offset: u64, length: usize) -> Result<Bytes> {
        let place = self.listing.files.iter().position(|listed| listed.digest == file);
        let found = place.map(|place| &self.contents[place]).filter(|content| offset <= content.len() as u64);
        let missing =
            || Error::new(ErrorCode::NotFound, format!("no byte {offset} of {file} in this export"));
        let rest = found.ok_or_else(missing)?.slice(offset as usize..);
        Ok(rest.slice(..length.min(rest.len())))
    }
}

/// Replaces a folder's shard with a peer's checkpoint. Until `install` succeeds the folder opens as
/// it did before. A [`ShardStore`](crate::Shard) that uses the folder must be closed first.
pub struct CheckpointImport {
    folder: Folder,
    listing: FileListing,
    /// The files that are not yet verified, with how many bytes of each are here. The last is next.
    missing: Vec<(SegmentFile, u64)>,
    appending: Option<(Box<dyn File>, FileCheck)>,
    arrivals: Vec<(String, SegmentFile)>,
}

impl CheckpointImport {
    /// Keeps the listed files that the folder has intact, and what an interrupted import fetched.
    pub fn begin(disk: Arc<dyn Disk>, folder: &str, listing: FileListing) -> Result<Self> {
        let folder = Folder::new(disk, folder);
        folder.remove_where(|name| name.ends_with(PART) && !listing.names(name, PART));
        let mut missing = Vec::new();
        for &file in listing.files.iter().rev() {
            if FileCheck::new(file).finish(&*folder.disk, &folder.path_of(&file.name(SEGMENT))).is_ok() {
                continue;
            }
            // A part that is all here still wants its last byte, so that it too is synced and checked.
            let present = folder.disk.length(&folder.path_of(&file.name(PART))).unwrap_or(0);
            let last_byte = file.length.checked_sub(1).ok_or_else(|| Error::corrupt("an empty segment"))?;
            missing.push((file, present.min(last_byte)));
        }
        Ok(Self { folder, listing, missing, appending: None, arrivals: Vec::new() })
    }

    /// What an import of `listing` would have to write, judging the files that are here by their lengths alone.
    pub fn bytes_to_fetch(disk: Arc<dyn Disk>, folder: &str, listing: &FileListing) -> u64 {
        let folder = Folder::new(disk, folder);
        let length = |name: String| folder.disk.length(&folder.path_of(&name)).unwrap_or(0);
        let present = |file: &SegmentFile| length(file.name(SEGMENT)).max(length(file.name(PART)));
        listing.files.iter().map(|file| file.length.saturating_sub(present(file))).sum()
    }

    /// Frees what interrupted imports have fetched.
    pub fn abandon(disk: Arc<dyn Disk>, folder: &str) {
        Folder::new(disk, folder).remove_where(|name| name.ends_with(PART));
    }

    /// Makes the folder an empty shard, for a disk that can't hold the old files beside the new.
    pub fn discard_old_files(disk: Arc<dyn Disk>, folder: &str) -> Result<()> {
        Folder::new(disk, folder).commit(&FileListing::default(), &[])
    }

    /// The file and offset to fetch next, or `None` when it is time to install.
    pub fn wanted(&self) -> Option<(Digest, u64)> {
        self.missing.last().map(|(file, present)| (file.digest, *present))
    }

    /// What will be wanted from now on, if it comes in pieces of `step` bytes and none fails.
    pub fn upcoming(&self, step: u64) -> impl Iterator<Item = (Digest, u64)> {
        self.missing.iter().rev().flat_map(move |&(file, present)| {
            (present..file.length).step_by(step as usize).map(move |offset| (file.digest, offset))
        })
    }

    /// Stores the bytes that were `wanted`. After an error, ask again what is wanted: `corrupt_data`
    /// means that the whole file failed its check and was thrown away.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let wanted = self.missing.last_mut().filter(|(file, at)| bytes.len() as u64 <= file.length - at);
        let (file, present) = wanted.ok_or_else(|| Error::corrupt("more bytes than the listing has"))?;
        let disk = &*self.folder.disk;
        let path = self.folder.path_of(&file.name(PART));
        let (mut part, mut check) = match self.appending.take() {
            Some(appending) => appending,
            None if *present == 0 => (disk.create(&path).map_err(unwritable(&path))?, FileCheck::new(*file)),
            None => (disk.reopen(&path, *present).map_err(unwritable(&path))?, FileCheck::new(*file)),
        };
        part.append(bytes).map_err(unwritable(&path))?;
        *present += bytes.len() as u64;
        let length = *present;
        let is_whole = *present == file.length;
        let mut start_over = |_: &Error| {
            *present = 0;
            self.folder.discard(&path);
        };
        if is_whole || length >= check.bytes_read() + CHECK_BYTES {
            part.sync().map_err(unwritable(&path)).inspect_err(&mut start_over)?;
            check.read_to(disk, &path, length).inspect_err(&mut start_over)?;
        }
        if !is_whole {
            self.appending = Some((part, check));
            return Ok(());
        }
        check.finish(disk, &path).inspect_err(start_over)?;
        self.arrivals.push((path, *file));
        self.missing.pop();
        Ok(())
    }

    /// Switches the folder to the copy, atomically. Panics if anything is still wanted.
    pub fn install(self) -> Result<()> {
        assert!(self.missing.is_empty(), "only a complete copy is installed");
        self.folder.commit(&self.listing, &self.arrivals)
    }
}
