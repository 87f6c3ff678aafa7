//! One open file of a shard.

use tideline_container::{Sections, unreadable};
use tideline_model::{Error, Result};
use tideline_runtime::{Disk, OpenFile};

use crate::folder::SegmentFile;

/// A segment's file. It stays readable even after it has been deleted.
#[derive(Clone)]
pub(crate) struct SavedFile {
    pub listed: SegmentFile,
    pub content: OpenFile,
}

impl SavedFile {
    /// Opens a file and reads its directory.
    pub(super) fn open(disk: &dyn Disk, path: &str, listed: SegmentFile) -> Result<(Self, Sections)> {
        let content = disk.open(path).map_err(unreadable(path))?;
        if content.length() != listed.length {
            return Err(Error::corrupt(format!("{} bytes, expected {}", content.length(), listed.length)));
        }
        let sections = Sections::open(&content, &format!("segment {:?}", listed.digest), listed.directory)?;
        Ok((Self { listed, content }, sections))
    }
}
