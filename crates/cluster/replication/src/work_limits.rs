//! Limits how many jobs of each heavy kind run at once, however many replicas want one.

use tokio::sync::Semaphore;

use crate::replay_turns::ReplayTurns;
use crate::{Replication, Settings, history, settings};

pub(crate) struct WorkLimits {
    pub applying: Semaphore,
    pub checking: Semaphore,
    pub checkpoints: Semaphore,
    /// A checkpoint for which no memory could be reserved must run anyway. It holds this for writing and all
    /// others for reading, so that it runs alone.
    pub tight_checkpoints: tokio::sync::RwLock<()>,
    pub replays: ReplayTurns,
    pub large_parts: Semaphore,
    pub merges: Semaphore,
    pub copies: Semaphore,
    pub divisions: Semaphore,
    /// Those of the `copies` that a split may take, so that a repair always finds one free.
    pub copies_of_children: Semaphore,
    /// For the pages of history that this node puts together, and for those that it reads from its replicas.
    pub history_pages: Semaphore,
    pub history_reads: Semaphore,
}

impl WorkLimits {
    pub fn new(settings: &Settings) -> Self {
        Self {
            applying: Semaphore::new(settings.cores.max(2)),
            checking: Semaphore::new(settings.cores),
            checkpoints: Semaphore::new(settings.cores.div_ceil(2).max(2)),
            tight_checkpoints: Default::default(),
            replays: ReplayTurns::default(),
            large_parts: Semaphore::new(history::shards_at_once(settings).min(settings.cores)),
            merges: Semaphore::new(settings.cores.div_ceil(4)),
            copies: Semaphore::new(settings::COPIES_AT_ONCE),
            divisions: Semaphore::new(settings.cores.div_ceil(2)),
            copies_of_children: Semaphore::new(settings::COPIES_AT_ONCE - 1),
            history_pages: Semaphore::new(1),
            history_reads: Semaphore::new(history::shards_at_once(settings)),
        }
    }
}

impl Replication {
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
}
