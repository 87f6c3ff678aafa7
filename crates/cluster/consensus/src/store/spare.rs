//! The file `log/spare`, which holds room for a voter to go on, and to start, on a disk that something else has filled.
//!
//! A starting voter must write its journal anew, and then vote. Until it has, a lone node can't search, and
//! can't even drop a collection to make room. The file's content means nothing, but must not compress, or
//! some file systems would keep no room for it.

use std::io;
use std::ops::Range;

use tideline_model::Digest;
use tideline_runtime::Disk;

use super::SNAPSHOT;

const FILE: &str = "log/spare";
/// The room that a start needs besides a second copy of the journal.
const MARGIN_BYTES: u64 = 64 << 10;
/// What a running voter can draw on. Half of it is for entries, since its next start needs as much again.
const LENT_BYTES: u64 = 1 << 20;
/// A loan is rounded up by this much, since a file system frees only whole blocks.
const BLOCK_BYTES: u64 = 16 << 10;
/// The file grows only while this much is free, so that it doesn't take back the room that it has given up.
const AMPLE_BYTES: u64 = 16 << 20;
/// With less than this free, writes are close to being refused. It is twice the disk's reserve.
const TIGHT_BYTES: u64 = 256 << 20;
/// The length of a digest.
const NOISE_BLOCK: u64 = 32;

/// Makes the file large enough for a journal of this length, if there is room. Returns the length of journal
/// up to which it need not be called again.
pub fn grow(disk: &dyn Disk, journal_bytes: u64) -> io::Result<u64> {
    let covered = journal_bytes + MARGIN_BYTES;
    let wanted = covered + MARGIN_BYTES + LENT_BYTES;
    // A file with any other content may take no room.
    let has_noise =
        disk.read_at(FILE, 0, NOISE_BLOCK as usize).is_ok_and(|head| head == noise(0..NOISE_BLOCK));
    let length = if has_noise { disk.length(FILE)? } else { 0 };
    // The log can only shrink if there is room to write a snapshot, and then the journal, anew.
    let to_compact = disk.length(SNAPSHOT).unwrap_or(0).max(wanted);
    if length < wanted && disk.free_bytes()? > wanted - length + to_compact + AMPLE_BYTES {
        let mut file = if length == 0 { disk.create(FILE)? } else { disk.reopen(FILE, length)? };
        file.append(&noise(length..wanted))?;
        file.sync()?;
        if length == 0 {
            disk.sync_folder("log")?;
        }
    } else if length > 4 * (wanted - LENT_BYTES) + LENT_BYTES {
        disk.reopen(FILE, wanted)?;
    }
    Ok(covered)
}

/// The bytes to append at these offsets. No two blocks of the file are alike.
fn noise(offsets: Range<u64>) -> Vec<u8> {
    let length = (offsets.end - offsets.start) as usize;
    offsets
        .step_by(NOISE_BLOCK as usize)
        .flat_map(|at| Digest::of(&at.to_le_bytes()).0)
        .take(length)
        .collect()
}

/// Whether writes need the room that a long journal and this file take, and there is enough left to compact the log.
pub fn is_in_the_way(disk: &dyn Disk) -> bool {
    let to_compact = disk.length(SNAPSHOT).unwrap_or(0) + AMPLE_BYTES;
    disk.free_bytes().is_ok_and(|free| (to_compact..TIGHT_BYTES).contains(&free))
}

/// Frees room for the journal to grow by `bytes`, and returns whether it could do so and keep enough for a start.
pub fn lend(disk: &dyn Disk, journal_bytes: u64, bytes: u64) -> bool {
    let left = disk.length(FILE).unwrap_or(0).saturating_sub(bytes + BLOCK_BYTES);
    left >= journal_bytes + bytes + MARGIN_BYTES && disk.reopen(FILE, left).is_ok()
}

/// Frees all of the room for a start, and returns how much that was.
pub fn give_up(disk: &dyn Disk) -> io::Result<u64> {
    let length = disk.length(FILE)?;
    disk.remove(FILE).map(|()| length)
}

/// Takes back what the start has left of that room, before another program does. A little stays free for the marks.
pub fn take_back(disk: &dyn Disk, given_up: u64) -> io::Result<()> {
    let length = given_up.min(disk.free_bytes()?.saturating_sub(2 * BLOCK_BYTES));
    if disk.length(FILE).is_err() && length > 0 {
        let mut file = disk.create(FILE)?;
        file.append(&noise(0..length))?;
        file.sync()?;
        disk.sync_folder("log")?;
    }
    Ok(())
}
