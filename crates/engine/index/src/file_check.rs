//! Checks a segment's file against its digest and its checksum, reading from the device. The scrub and imports
//! both use this.

use std::hash::Hasher;

use tideline_model::{Digest, Error, Result};
use tideline_runtime::Disk;
use twox_hash::XxHash3_64;

use crate::folder::{SegmentFile, unreadable};

pub(crate) const READ_BYTES: u64 = 1 << 20;

/// A check of one file against its digest, which can be done in several steps.
pub(crate) struct FileCheck {
    pub file: SegmentFile,
    /// Whether what it reads from the device stays in the cache, if there is room.
    pub warms_cache: bool,
    digest: Option<Box<blake3::Hasher>>,
    checksum: Box<XxHash3_64>,
    bytes_read: u64,
}

impl FileCheck {
    pub fn new(file: SegmentFile) -> Self {
        Self {
            file,
            warms_cache: false,
            digest: Some(Box::default()),
            checksum: Box::default(),
            bytes_read: 0,
        }
    }

    /// A check by the checksum alone, if the file has one. It is only for a file that this replica has written or imported.
    pub fn quick(file: SegmentFile) -> Self {
        Self { digest: file.checksum.is_none().then(Box::default), ..Self::new(file) }
    }

    pub fn finish(mut self, disk: &dyn Disk, path: &str) -> Result<()> {
        self.advance(disk, path, &mut { u64::MAX }).map(drop)
    }

    /// Reads on up to `offset`. The file must already be at least that long.
    pub fn read_to(&mut self, disk: &dyn Disk, path: &str, offset: u64) -> Result<()> {
        self.advance(disk, path, &mut (offset - self.bytes_read())).map(drop)
    }

    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Reads until `budget` is used up or the file ends. Returns true once the whole file is known
    /// to be intact.
    pub fn advance(&mut self, disk: &dyn Disk, path: &str, budget: &mut u64) -> Result<bool> {
        while *budget > 0 {
            let wanted = READ_BYTES.min(*budget) as usize;
            let read = if self.warms_cache { Disk::read_into_cache } else { Disk::read_uncached };
            let bytes = read(disk, path, self.bytes_read, wanted).map_err(unreadable(path))?;
            self.digest.iter_mut().for_each(|digest| _ = digest.update(&bytes));
            self.checksum.write(&bytes);
            self.bytes_read += bytes.len() as u64;
            *budget -= bytes.len() as u64;
            if bytes.len() < wanted {
                let is_whole =
                    self.digest.as_ref().is_none_or(|it| Digest(it.finalize().into()) == self.file.digest)
                        && self.file.checksum.is_none_or(|it| it == self.checksum.finish());
                return if is_whole { Ok(true) } else { Err(Error::corrupt("digest mismatch").within(path)) };
            }
        }
        Ok(false)
    }
}
