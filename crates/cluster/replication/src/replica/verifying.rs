//! Hashes a large replica's files after it has begun to serve.
//!
//! Every read is checked, so serving needn't wait for this. But a report of a checkpoint lets peers trim their
//! writes and ends moves, and must not rest on files that nobody has read since the start. So the replica
//! reports none until this has ended.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use super::Replica;
use crate::{ReplicaPhase, Replication};

/// One step reads this many of [`crate::Settings::chunk_bytes`].
const CHUNKS_PER_STEP: u64 = 8;

impl Replication {
    pub(super) async fn keep_verifying(self: Arc<Self>, replica: Arc<Replica>) {
        let mut states = replica.state.subscribe();
        while states.wait_for(|state| state.is_unverified && state.phase == ReplicaPhase::Serving).await.is_ok() {
            let Some(index) = replica.serving_index() else { continue };
            let (began, bytes, read) = (Instant::now(), CHUNKS_PER_STEP * self.settings.chunk_bytes, index.clone());
            match self.env.blocking(move || read.scrub(bytes)).await {
                // Searches get at least half of the disk's time.
                Ok(false) => sleep(began.elapsed()).await,
                Ok(true) => {
                    replica.state.send_modify(|state| {
                        state.is_unverified &= !state.index.as_ref().is_some_and(|open| Arc::ptr_eq(open, &index));
                    });
                    self.progressed.notify_one();
                }
                Err(error) => self.recover_from(&replica, "scrub", error).await,
            }
        }
    }
}
