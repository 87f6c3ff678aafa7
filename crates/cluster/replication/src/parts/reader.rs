//! Reads through a file of parts at the start. It uses no memory map, in which one unreadable block would
//! kill the process at every start.

use std::io;

use bytes::Bytes;
use tideline_runtime::{Disk, is_shortage};

const WINDOW_BYTES: usize = 256 << 10;
const BLOCK_BYTES: usize = 4096;

/// Shows a file through a window that only moves forward. A block that can't be read appears as zeros.
pub(super) struct FileReader<'a> {
    disk: &'a dyn Disk,
    path: &'a str,
    pub length: usize,
    pub has_unreadable_blocks: bool,
    window_start: usize,
    window: Bytes,
}

impl<'a> FileReader<'a> {
    pub fn open(disk: &'a dyn Disk, path: &'a str) -> io::Result<Self> {
        let length = disk.length(path)? as usize;
        Ok(Self { disk, path, length, has_unreadable_blocks: false, window_start: 0, window: Bytes::new() })
    }

    /// Returns the bytes from `offset` on: at least the few that are `wanted`, unless the file ends first.
    pub fn read(&mut self, offset: usize, wanted: usize) -> io::Result<&[u8]> {
        if self.length.min(offset + wanted) > self.window_start + self.window.len() {
            self.window_start = offset - offset % BLOCK_BYTES;
            self.window = self.read_or_zeros(self.window_start, WINDOW_BYTES)?;
        }
        Ok(self.window.get(offset - self.window_start..).unwrap_or_default())
    }

    fn read_or_zeros(&mut self, offset: usize, length: usize) -> io::Result<Bytes> {
        match self.disk.read_at(self.path, offset as u64, length) {
            Err(error) if !is_shortage(&error) && length == BLOCK_BYTES => {
                tracing::error!(self.path, offset, %error, "can't read a block");
                self.has_unreadable_blocks = true;
                Ok(vec![0; length].into())
            }
            Err(error) if !is_shortage(&error) => {
                let starts = (offset..offset + length).step_by(BLOCK_BYTES);
                let blocks = starts.map(|start| self.read_or_zeros(start, BLOCK_BYTES));
                Ok(blocks.collect::<io::Result<Vec<_>>>()?.concat().into())
            }
            read => read,
        }
    }
}
