//! Keeps the replays of a node's rejoining replicas, taken together, within its memory.
//!
//! Neither a write from the node's own disk nor a checkpoint can be refused. So a replica waits for a turn, in
//! which it indexes a few writes and saves them if need be. The less memory is free, the fewer turns run at
//! once, and on a full node only one does.
//!
//! Before a turn for writes that must be fetched, a replica fetches one without, to see that its peers answer.

use tideline_runtime::Memory;
use tideline_state::PendingWrite;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// The memory for replays is dealt out in this many shares.
const SHARES: u32 = 1024;
/// About how much memory one byte of a part takes until it is saved, with what the allocator keeps.
const MEMORY_PER_BYTE: u64 = 16;
/// A turn's parts are at most the limit divided by this, unless there is only one.
const LIMIT_PER_TURN_BYTE: u64 = 512;

pub(crate) struct ReplayTurns {
    /// The next replica in line holds this, so that it judges the free memory only when it is next.
    line: Mutex<()>,
    shares: Semaphore,
}

impl Default for ReplayTurns {
    fn default() -> Self {
        Self { line: Mutex::default(), shares: Semaphore::new(SHARES as usize) }
    }
}

impl ReplayTurns {
    /// Waits for a turn for these writes.
    pub async fn take(&self, memory: &Memory, writes: &[PendingWrite]) -> SemaphorePermit<'_> {
        let bytes = writes.iter().map(|write| write.bytes).sum();
        let _next = self.line.lock().await;
        memory.refresh();
        let turn = self.shares.acquire_many(shares_for(memory, bytes)).await;
        turn.expect("the semaphore is never closed")
    }
}

/// How many of the first `writes` make one turn.
pub(crate) fn writes_in_turn<'a>(memory: &Memory, writes: impl Iterator<Item = &'a PendingWrite>) -> usize {
    let sums = writes.scan(0, |sum, write| {
        *sum += write.bytes;
        Some(*sum)
    });
    sums.take_while(|&sum| sum <= turn_bytes(memory)).count().max(1)
}

pub(crate) fn turn_bytes(memory: &Memory) -> u64 {
    memory.limit_bytes() / LIMIT_PER_TURN_BYTE
}

/// Replays share what is free of three quarters of the limit. That counts as a quarter at most, since other
/// replicas may have yet to open.
fn shares_for(memory: &Memory, part_bytes: u64) -> u32 {
    let quarter_bytes = memory.limit_bytes() / 4;
    let free_bytes = (3 * quarter_bytes).saturating_sub(memory.used_bytes()).min(quarter_bytes);
    let share_bytes = (free_bytes / u64::from(SHARES)).max(1);
    (part_bytes * MEMORY_PER_BYTE).div_ceil(share_bytes).min(SHARES.into()) as u32
}
