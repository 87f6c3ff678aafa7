//! Lets few large writes run at once while searches do.
//!
//! This holds a load back at its coordinator, before any replica has work from it. `host::spawn_sized`
//! then keeps that work off most cores of a node that scans. It takes both to keep searches prompt: see
//! `journal/loading-and-size.md`. An idle node takes writes as fast as they come.

use std::sync::Arc;
use std::time::Duration;

use tideline_host::BULK_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const CORES_A_LARGE_WRITE: usize = 4;
/// Writes that are stuck on a failing shard must not stop those to others.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub struct WriteTurns {
    /// Each running search holds a clone.
    searches: Arc<()>,
    turns: Arc<Semaphore>,
}

impl WriteTurns {
    pub fn new(cores: usize) -> Self {
        Self { searches: Arc::new(()), turns: Arc::new(Semaphore::new(cores.div_ceil(CORES_A_LARGE_WRITE))) }
    }

    /// To be held while a search runs.
    pub fn searching(&self) -> Arc<()> {
        self.searches.clone()
    }

    /// To be held while a write of so many bytes runs.
    pub async fn writing(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        if (bytes as u64) < BULK_BYTES || Arc::strong_count(&self.searches) == 1 {
            return None;
        }
        timeout(LONGEST_WAIT, self.turns.clone().acquire_owned()).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_a_large_write_waits_and_only_while_a_search_runs() {
        let (write_turns, large) = (WriteTurns::new(1), BULK_BYTES as usize);
        let goes_at_once = |bytes| write_turns.writing(bytes).now_or_never().is_some();
        let search = write_turns.searching();
        let _first = write_turns.writing(large).await;
        assert!(goes_at_once(large - 1) && !goes_at_once(large));
        drop(search);
        assert!(goes_at_once(large));
    }
}
