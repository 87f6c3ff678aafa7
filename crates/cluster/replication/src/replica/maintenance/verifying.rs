//! Hashes a large replica's files after it has begun to serve.
//!
//! Every read is checked, so serving needn't wait for this. But a report of a checkpoint lets peers trim their
//! writes and ends moves, and must not rest on files that nobody has read since the start. So the replica
//! reports none until this has ended.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use super::Replica;
use crate::Replication;

/// One step reads this many of [`crate::Settings::chunk_bytes`].
const CHUNKS_PER_STEP: u64 = 8;

impl Replication {
    /// How much one step reads. A replica that is no larger than this is simply hashed before it opens.
    pub(crate) fn verified_bytes_per_step(&self) -> u64 {
        CHUNKS_PER_STEP * self.settings.chunk_bytes
    }

    pub(crate) async fn keep_verifying(self: Arc<Self>, replica: Arc<Replica>) {
        let mut states = replica.state.subscribe();
        loop {
            let Some(index) = replica.serving_index().filter(|index| !index.is_verified()) else {
                let _ = states.changed().await;
                continue;
            };
            let (began, bytes) = (Instant::now(), self.verified_bytes_per_step());
            match self.env.blocking(move || index.scrub(bytes)).await {
                // Searches get at least half of the disk's time.
                Ok(false) => sleep(began.elapsed()).await,
                Ok(true) => self.progressed.notify_one(),
                Err(error) => self.recover_from(&replica, "scrub", error).await,
            }
        }
    }
}
