//! Copies a checkpoint from one replica to another, file by file.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tideline_model::{Digest, Error, ErrorCode, Result};
use tideline_runtime::{Disk, File, OpenFile};

use crate::file_check::FileCheck;
use crate::folder::{FileListing, Folder, PART, SEGMENT, SegmentFile, unreadable, unwritable};

/// An incoming file is synced and read back in steps of this size. Doing it all at the end would
/// leave the network idle meanwhile.
const CHECK_BYTES: u64 = 8 << 20;

/// A shard's last checkpoint, pinned for copying. Its files stay readable, and keep their disk
/// space, even if merges replace them.
pub struct CheckpointExport {
    pub(crate) listing: FileListing,
    /// The contents of the files, in the order of the listing.
    pub(crate) contents: Vec<OpenFile>,
}

impl CheckpointExport {
    pub fn listing(&self) -> &FileListing {
        &self.listing
    }

    /// Returns up to `length` bytes of a file. They are not checked here, because the importer
    /// verifies the whole file. This may wait for the disk.
    pub fn read(&self, file: Digest, offset: u64, length: usize) -> Result<Bytes> {
        let place = self.listing.files.iter().position(|listed| listed.digest == file);
        let found = place.map(|place| &self.contents[place]).filter(|content| offset <= content.length());
        let missing =
            || Error::new(ErrorCode::NotFound, format!("no byte {offset} of {file} in this export"));
        let content = found.ok_or_else(missing)?;
        content
            .read(offset..offset.saturating_add(length as u64).min(content.length()))
            .map_err(unreadable(&file.to_string()))
    }
}

/// Replaces the shard in a folder with a peer's checkpoint. Until [`Self::install`] succeeds, the
/// folder still opens as it did before. Any [`ShardStore`](crate::ShardStore) that uses the folder
/// must be closed first.
pub struct CheckpointImport {
    folder: Folder,
    listing: FileListing,
    /// The files that are not verified yet, each with the number of its bytes that have arrived.
    /// They are fetched from the end of this list.
    missing: Vec<(SegmentFile, u64)>,
    /// The files that still begin with what an earlier import left. A power loss may have zeroed some of that.
    resumed: BTreeSet<Digest>,
    appending: Option<(Box<dyn File>, FileCheck)>,
    arrivals: Vec<(String, SegmentFile)>,
}

impl CheckpointImport {
    /// Starts or resumes an import. Files that the folder already has intact are not fetched again,
    /// and neither is what an interrupted import fetched.
    pub fn begin(disk: Arc<dyn Disk>, folder: &str, listing: FileListing) -> Result<Self> {
        let folder = Folder::new(disk, folder);
        folder.remove_where(|name| name.ends_with(PART) && !listing.names(name, PART));
        let mut missing = Vec::new();
        for &file in listing.files.iter().rev() {
            if FileCheck::new(file).finish(&*folder.disk, &folder.path_of(&file.name(SEGMENT))).is_ok() {
                continue;
            }
            // Even a complete partial file has its last byte fetched again, so that it goes
            // through the same sync and check as any other.
            let present = folder.disk.length(&folder.path_of(&file.name(PART))).unwrap_or(0);
            let last_byte = file.length.checked_sub(1).ok_or_else(|| Error::corrupt("an empty segment"))?;
            missing.push((file, present.min(last_byte)));
        }
        let resumed =
            missing.iter().filter(|(_, present)| *present > 0).map(|(file, _)| file.digest).collect();
        Ok(Self { folder, listing, missing, resumed, appending: None, arrivals: Vec::new() })
    }

    /// Estimates how many bytes an import of `listing` would write. Unless the folder `is_damaged`, it
    /// looks only at the lengths of the files that are here, not at their contents.
    pub fn bytes_to_fetch(disk: Arc<dyn Disk>, folder: &str, listing: &FileListing, is_damaged: bool) -> u64 {
        let folder = Folder::new(disk, folder);
        let length = |name: String| folder.disk.length(&folder.path_of(&name)).unwrap_or(0);
        let check = |file: &SegmentFile| {
            FileCheck::new(*file).finish(&*folder.disk, &folder.path_of(&file.name(SEGMENT)))
        };
        let whole = |file: &SegmentFile| {
            if is_damaged && check(file).is_err() { 0 } else { length(file.name(SEGMENT)) }
        };
        let present = |file: &SegmentFile| whole(file).max(length(file.name(PART)));
        listing.files.iter().map(|file| file.length.saturating_sub(present(file))).sum()
    }

    /// How many bytes [`Self::discard_old_files`] would free.
    pub fn old_bytes(disk: Arc<dyn Disk>, folder: &str) -> u64 {
        let names = disk.list(folder).unwrap_or_default().into_iter().filter(|name| name.ends_with(SEGMENT));
        names.filter_map(|name| disk.length(&format!("{folder}/{name}")).ok()).sum()
    }

    /// Deletes the partial files of interrupted imports.
    pub fn abandon(disk: Arc<dyn Disk>, folder: &str) {
        Folder::new(disk, folder).remove_where(|name| name.ends_with(PART));
    }

    /// Turns the folder into an empty shard. This is for a disk that has no room for both the old
    /// files and the new.
    pub fn discard_old_files(disk: Arc<dyn Disk>, folder: &str) -> Result<()> {
        Folder::new(disk, folder).commit(&FileListing::default(), &[])
    }

    /// The file and offset to fetch next, or `None` when everything has arrived and it is time to
    /// install.
    pub fn wanted(&self) -> Option<(Digest, u64)> {
        self.missing.last().map(|(file, present)| (file.digest, *present))
    }

    /// The pieces that will be wanted from now on, if each is `step` bytes long and none fails. The
    /// caller can use this to request several ahead.
    pub fn upcoming(&self, step: u64) -> impl Iterator<Item = (Digest, u64)> {
        self.missing.iter().rev().flat_map(move |&(file, present)| {
            (present..file.length).step_by(step as usize).map(move |offset| (file.digest, offset))
        })
    }

    /// Stores the bytes that [`Self::wanted`] asked for. After an error, call that again:
    /// `corrupt_data` means that the whole file failed its check and has to be fetched from the
    /// start.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let appended = self.append_and_check(bytes);
        let starts_over = self.wanted().filter(|&(_, offset)| offset == 0 && appended.is_err());
        let was_resumed = starts_over.is_some_and(|(file, _)| self.resumed.remove(&file));
        // The fault may lie with this disk, so the peer is not blamed, and simply asked again.
        appended.or_else(|error| {
            if was_resumed && error.code == ErrorCode::CorruptData { Ok(()) } else { Err(error) }
        })
    }

    fn append_and_check(&mut self, bytes: &[u8]) -> Result<()> {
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
        let (saved_logs, progress) = Default::default();
        self.folder.commit(&FileListing { saved_logs, progress, ..self.listing }, &self.arrivals)
    }
}
