//! Limits how many jobs of each heavy kind run at once, however many replicas want one.

use tideline_runtime::Chore;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::in_flight::DecodingLimit;
use crate::replay_turns::ReplayTurns;
use crate::{Replicas, Settings, history, settings};

/// A child is divided off only while its replicas ask for it, and they tend to ask at the same time. So a node must
/// ask for several times as many children as it can divide, or the cluster's cores would be idle.
const MOST_CHILDREN_AT_ONCE: u64 = 8;
/// About how many chunks a copy holds, in messages and decoded.
const CHUNKS_IN_MEMORY: u64 = 8;

pub(crate) struct WorkLimits {
    pub applying: Semaphore,
    pub checking: Semaphore,
    pub checkpoints: Semaphore,
    /// A checkpoint for which no memory could be reserved must run anyway. It holds this for writing and all
    /// others for reading, so that it runs alone.
    pub tight_checkpoints: tokio::sync::RwLock<()>,
    pub replays: ReplayTurns,
    /// The parts that all replicas together fetch and index beyond the next of each.
    pub read_ahead: DecodingLimit,
    pub large_parts: Semaphore,
    pub merges: Semaphore,
    pub copies: Semaphore,
    pub divisions: Semaphore,
    /// These are apart from `copies`, so that a split holds up no repair. Most of them only wait for a division.
    pub copies_of_children: Semaphore,
}

impl WorkLimits {
    pub fn new(settings: &Settings) -> Self {
        let children = settings.memory_bytes / (CHUNKS_IN_MEMORY * settings.chunk_bytes);
        Self {
            applying: Semaphore::new(settings.cores.max(2)),
            checking: Semaphore::new(settings.cores),
            checkpoints: Semaphore::new(settings.cores.div_ceil(2).max(2)),
            tight_checkpoints: Default::default(),
            replays: ReplayTurns::default(),
            read_ahead: DecodingLimit::new(settings.memory_bytes),
            large_parts: Semaphore::new(history::shards_at_once(settings).min(settings.cores)),
            merges: Semaphore::new(settings.cores.div_ceil(4)),
            copies: Semaphore::new(settings::COPIES_AT_ONCE),
            divisions: Semaphore::new(divisions_at_once(settings)),
            copies_of_children: Semaphore::new(children.clamp(1, MOST_CHILDREN_AT_ONCE) as usize),
        }
    }
}

fn divisions_at_once(settings: &Settings) -> usize {
    settings.cores.div_ceil(2)
}

impl Replicas {
    /// While searches need the memory that a division takes, it runs alone.
    pub(crate) async fn turn_to_divide(&self) -> SemaphorePermit<'_> {
        let permits = if self.env.is_cache_scarce() { divisions_at_once(&self.settings) } else { 1 };
        self.work_limits.divisions.acquire_many(permits as u32).await.expect("the semaphore is never closed")
    }

    /// Runs blocking `work` on about `bytes` bytes, once the semaphore has a permit for it.
    pub(crate) async fn run_limited<T: Send + 'static>(
        &self,
        work_limits: &Semaphore,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = work_limits.acquire().await.expect("the semaphore is never closed");
        self.env.blocking_on(bytes, work).await
    }

    /// Likewise for a merge, which runs in spare time.
    pub(crate) async fn run_merge<T: Send + 'static>(
        &self,
        bytes: u64,
        merge: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = self.work_limits.merges.acquire().await.expect("the semaphore is never closed");
        self.env.in_spare_time(Chore::Merge, bytes, merge).await
    }
}
