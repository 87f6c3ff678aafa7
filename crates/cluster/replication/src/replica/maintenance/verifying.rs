//! Hashes a large replica's files after it has begun to serve, which also brings them into the page cache if they fit.
//!
//! Every read is checked, so serving needn't wait for this. But a report of a checkpoint lets peers trim their
//! writes and ends moves, and must not rest on files that nobody has read since the start. So the replica
//! reports none until this has ended.

use std::sync::Arc;

use tideline_index::ShardStore as Index;
use tideline_model::Result;
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::Replicas;

/// One step reads this many of [`crate::Settings::chunk_bytes`].
const CHUNKS_PER_STEP: u64 = 8;

impl Replicas {
    /// How much one step reads. A replica that is no larger than this is simply hashed before it opens.
    pub(crate) fn verified_bytes_per_step(&self) -> u64 {
        CHUNKS_PER_STEP * self.settings.chunk_bytes
    }

    pub(crate) async fn keep_verifying(self: Arc<Self>, replica: Arc<Replica>) {
        let mut states = replica.state.subscribe();
        let unverified = || replica.serving_index().filter(|index| !index.is_verified());
        loop {
            while unverified().is_none() {
                let _ = states.changed().await;
            }
            let mut unread = self.warmth.expect(replica.stored_bytes());
            while let Some(index) = unverified() {
                let (began, bytes) = (Instant::now(), self.verified_bytes_per_step());
                match self.scrub_step(index, bytes).await {
                    Ok(_) => {
                        unread.reduce(bytes);
                        // Searches get at least half of the disk's time.
                        sleep(began.elapsed()).await;
                    }
                    Err(error) => self.recover_from(&replica, "scrub", error).await,
                }
            }
        }
    }

    /// Returns whether the step has ended a pass. The periodic scrub takes steps of the same pass, so it may be
    /// the one that lets the replica report.
    pub(super) async fn scrub_step(&self, index: Arc<Index>, bytes: u64) -> Result<bool> {
        let was_verified = index.is_verified();
        let has_ended = self.env.blocking(move || index.scrub(bytes)).await?;
        if has_ended && !was_verified {
            self.reporter.wake();
        }
        Ok(has_ended)
    }
}
