//! Rations the process's memory maps.
//!
//! Linux allows a process `vm.max_map_count` maps, 65,530 by default. The allocator and new threads need some
//! too, and the process aborts if they get none. So small files are read to the heap instead of being mapped,
//! and when maps run short, larger files are too.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const DEFAULT_KERNEL_LIMIT: u64 = 65_530;
/// A file up to this size is never mapped.
pub const SMALL_FILE_BYTES: u64 = 32 << 10;
/// Once half of the maps are taken, a file up to this size is not mapped either.
const MEDIUM_FILE_BYTES: u64 = 1 << 20;

static IN_USE: AtomicU64 = AtomicU64::new(0);
static LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let setting = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
    setting.trim().parse().unwrap_or(DEFAULT_KERNEL_LIMIT) / 8 * 7
});

/// How many files this process has mapped, and how many it may.
#[derive(Clone, Copy, Debug)]
pub struct Maps {
    pub in_use: u64,
    /// Seven eighths of what the kernel allows. The rest is left to the allocator and to threads.
    pub limit: u64,
}

/// How a file is brought into memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Map,
    Refuse,
}

impl Maps {
    pub fn now() -> Self {
        Self { in_use: IN_USE.load(Relaxed), limit: *LIMIT }
    }

    /// Whether new documents should be refused, so that merges and erasures still get maps for their new files.
    pub fn are_scarce(self) -> bool {
        self.in_use >= self.limit / 8 * 7
    }

    pub(crate) fn access_for(self, file_bytes: u64) -> Access {
        let read_bytes = if self.in_use < self.limit / 2 { SMALL_FILE_BYTES } else { MEDIUM_FILE_BYTES };
        if file_bytes <= read_bytes {
            Access::Read
        } else if self.in_use < self.limit {
            Access::Map
        } else {
            Access::Refuse
        }
    }
}

/// A map of a file, which counts as in use until it is dropped.
pub(crate) struct CountedMap(memmap2::Mmap);

impl CountedMap {
    pub fn new(map: memmap2::Mmap) -> Self {
        IN_USE.fetch_add(1, Relaxed);
        Self(map)
    }
}

impl std::ops::Deref for CountedMap {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for CountedMap {
    fn drop(&mut self) {
        IN_USE.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::Access::{Map, Read, Refuse};
    use super::*;

    #[test]
    fn larger_files_are_read_as_maps_run_out_and_writes_stop_before_the_last_is_taken() {
        let at = |in_use| {
            let maps = Maps { in_use, limit: 800 };
            ([1 << 10, 1 << 20, 1 << 30].map(|bytes| maps.access_for(bytes)), maps.are_scarce())
        };
        assert_eq!(at(399), ([Read, Map, Map], false));
        assert_eq!(at(400), ([Read, Read, Map], false));
        assert_eq!(at(700), ([Read, Read, Map], true));
        assert_eq!(at(800), ([Read, Read, Refuse], true));
    }
}
