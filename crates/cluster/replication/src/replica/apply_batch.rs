//! Applies small writes in batches, so that they share a segment.
//!
//! Making a segment for each write, and then merging them to keep their number down, costs several times as
//! much as indexing the documents once. So a replica puts off applying committed writes for as long as nobody
//! reads them. Most replicas are rarely read, since searches prefer one replica of each shard.
//!
//! The writes are safe in the meantime, because their parts are on disk and the cluster state names them.

use std::sync::Arc;

use tideline_index::{CommittedWrite, ShardStore as Index};
use tideline_model::{Result, Schema};
use tideline_runtime::Charge;
use tideline_scheduler::RequestContext;
use tideline_state::{Backlog, ChainLink, PendingWrite};
use tokio::time::sleep;

use super::{Replica, ReplicaPhase};
use crate::Settings;
use crate::indexing::{ReadyChanges, ReadyPart};

impl Replica {
    /// Returns when the pending writes should be applied: when something needs them, when there are enough,
    /// or when they have waited long enough.
    pub(super) async fn wait_for_batch(&self, settings: &Settings) {
        let mut goals = self.goal.subscribe();
        let mut wanted = self.wanted.subscribe();
        let until_due = async {
            while self.may_put_off_writes(settings.apply_batch) {
                tokio::select! {
                    biased;
                    _ = wanted.changed() => {}
                    _ = goals.changed() => {}
                }
            }
        };
        tokio::select! {
            biased;
            () = until_due => {}
            () = sleep(settings.apply_delay) => {}
        }
    }

    /// Whether there are only a few pending writes, and no search, purge or move is waiting for them.
    fn may_put_off_writes(&self, limit: Backlog) -> bool {
        let Some(goal) = self.goal() else { return false };
        let wanted = *self.wanted.borrow();
        let state = self.state.borrow();
        let applied = state.applied();
        let backlog = goal.shard.backlog_after(applied);
        let is_settled = state.phase == ReplicaPhase::Serving && state.since == Some(goal.since);
        let is_awaited = wanted.max(goal.shard.last_purge) > applied || goal.shard.moving.is_some();
        is_settled && !is_awaited && backlog.writes > 0 && !backlog.exceeds(limit)
    }
}

/// Consecutive writes that are applied in one step.
#[derive(Default)]
pub(super) struct ApplyBatch {
    parts: Vec<(PendingWrite, ReadyPart)>,
    bytes: u64,
}

impl ApplyBatch {
    pub fn add(&mut self, write: PendingWrite, part: ReadyPart) {
        self.bytes += write.bytes;
        self.parts.push((write, part));
    }

    /// Whether the batch should be applied now. It should if it is large, or if its last part is already
    /// indexed and so gains nothing from waiting for more.
    pub fn is_complete(&self, limit: Backlog) -> bool {
        let size = Backlog { writes: self.parts.len() as u64, bytes: self.bytes };
        size.exceeds(limit)
            || self.parts.last().is_some_and(|(_, part)| matches!(part.shares, ReadyChanges::Indexed(_)))
    }

    pub fn writes(&self) -> Vec<PendingWrite> {
        self.parts.iter().map(|(write, _)| *write).collect()
    }

    pub fn requests(&self) -> Vec<Arc<RequestContext>> {
        self.parts.iter().map(|(_, part)| part.request.clone()).collect()
    }

    /// Applies the writes in order. It returns the memory that was reserved for them, which the caller holds
    /// until the index itself has been charged.
    pub fn apply_to(self, index: &Index, schema: &Schema) -> Result<Vec<Charge>> {
        let mut reserved = Vec::new();
        let mut small = Vec::new();
        for (write, part) in self.parts {
            let logged = ChainLink { number: write.link.number, chain: write.collection_chain };
            reserved.push(part.memory);
            match part.shares {
                ReadyChanges::Small(shares) => small.extend(shares.into_iter().map(|share| {
                    let ChainLink { number, chain } = share.restores.unwrap_or(logged);
                    CommittedWrite {
                        number,
                        chain,
                        part: Some(write.part),
                        author: share.author,
                        changes: share.changes,
                    }
                })),
                ReadyChanges::Indexed(shares) => {
                    index.apply_run(schema, &std::mem::take(&mut small))?;
                    for (restores, prepared) in shares {
                        let ChainLink { number, chain } = restores.unwrap_or(logged);
                        index.apply(number, prepared.chained(chain).of_part(write.part))?;
                    }
                }
            }
        }
        index.apply_run(schema, &small)?;
        Ok(reserved)
    }
}
