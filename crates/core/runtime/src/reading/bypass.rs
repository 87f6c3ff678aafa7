//! Decides which reads go past the page cache.
//!
//! Most f32 vectors are read once in a long while. If the files don't fit in memory, caching them only pushes out
//! the posting lists, which every search needs, and costs the kernel a page to reclaim for each. So a vector is
//! then cached only at its second read in a short time.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tideline_scheduler::{Chore, current_chore};

use crate::bulk::are_searches_expected;
use crate::memory::available_memory_bytes;

/// About so many reads are remembered.
const SLOTS: usize = 1 << 16;
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

/// The size of all open files.
pub static OPEN_BYTES: AtomicU64 = AtomicU64::new(0);
/// The memory of the machine or the control group, and when it was looked up. A container can be resized.
static MEMORY: Mutex<Option<(u64, Instant)>> = Mutex::new(None);
static RECENT: [AtomicU32; SLOTS] = [const { AtomicU32::new(0) }; SLOTS];
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Notes a read at an offset of a file, and returns whether it should leave the cache alone.
pub fn should_bypass(file: usize, offset: u64) -> bool {
    !do_files_fit_in_memory() && is_first_read(file, offset)
}

pub fn do_files_fit_in_memory() -> bool {
    OPEN_BYTES.load(Relaxed) <= memory_bytes()
}

/// Whether other work would push out of the cache what searches need. The files need not exceed the memory for that,
/// since the heap takes some of it and a split doubles them.
pub fn is_cache_scarce() -> bool {
    are_searches_expected() && OPEN_BYTES.load(Relaxed) > memory_bytes() / 2
}

/// The chore that this thread is running, if it should leave the cache alone.
pub fn chore_beside_cache() -> Option<Chore> {
    current_chore().filter(|_| is_cache_scarce())
}

fn memory_bytes() -> u64 {
    let mut known = MEMORY.lock();
    known.take_if(|(_, since)| since.elapsed() > LOOK_UP_EVERY);
    known.get_or_insert_with(|| (available_memory_bytes().unwrap_or(u64::MAX), Instant::now())).0
}

fn is_first_read(file: usize, offset: u64) -> bool {
    let hash = HASHER.hash_one((file, offset));
    let tag = (hash >> 32) as u32 | 1;
    RECENT[hash as usize % SLOTS].swap(tag, Relaxed) != tag
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_read_is_recognised_until_many_others_have_come() {
        assert_eq!([(); 2].map(|()| is_first_read(1, 0)), [true, false]);
        (1..40 * SLOTS as u64).for_each(|offset| _ = is_first_read(1, offset));
        assert!(is_first_read(1, 0));
    }
}
