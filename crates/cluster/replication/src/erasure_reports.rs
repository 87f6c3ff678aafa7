//! Tells the log when no file of this node has a lost shard, or a purge's content, any more. Until then a collection's
//! `erasing` names the node, even while it is down.

use std::sync::Arc;

use tideline_model::{Error, Result, Snapshot};
use tideline_state::{ClusterState, Command, Incarnation, ShardRef};
use tokio::time::sleep;

use crate::Replicas;

impl Replicas {
    /// Reports the shards that a move, a split or a drop has taken from this node. A replica stays in the table until
    /// its folder is deleted.
    pub(crate) async fn keep_reporting_deletions(self: Arc<Self>) {
        let mut replica_table = self.replica_table.subscribe();
        // The table may be complete before this task begins, and an earlier start may have left a deletion unreported.
        replica_table.mark_changed();
        while replica_table.changed().await.is_ok() {
            sleep(self.settings.maintenance_interval).await;
            let Some(seen) = replica_table.borrow_and_update().placed_at else { continue };
            let mut deleted = self.log.cluster_state().shards_lost_by(self.peers.me(), seen);
            deleted.retain(|&shard_ref| self.replica(shard_ref).is_none());
            if deleted.is_empty() {
                continue;
            }
            if let Err(error) = self.report_deleted(deleted, seen).await {
                self.env.failures.report("report_progress", &error);
            }
            replica_table.mark_changed();
        }
    }

    /// Reports those of the shards whose parts are gone too.
    async fn report_deleted(&self, shards: Vec<ShardRef>, seen: Snapshot) -> Result<()> {
        let state = self.part_log.state_with_noted_commits().await?;
        self.part_log.parts().close(&shards).await?;
        // Each garbage collection erases the parts of dropped collections, so those need not be remembered.
        self.part_log
            .parts()
            .reopen(|it| it.collection.0 <= seen.0 && state.collection_by_id(it.collection).is_err())
            .await;
        let cleared = self.part_log.parts().with_files(move |files| files.clear_of(shards, &state)).await;
        let cleared = cleared.map_err(|error| Error::disk("clearing the parts of lost shards", &error))?;
        for shards in cleared.chunks(self.settings.replicas_per_report).map(<[_]>::to_vec) {
            self.log.commit(Command::ReportDeleted { node: self.peers.me(), seen, shards }).await??;
        }
        Ok(())
    }

    /// Reports the purges that this node has cleared from its log of parts, once the log has trimmed them.
    pub(crate) async fn keep_reporting_sweeps(self: Arc<Self>, incarnation: Incarnation) {
        let (mut changes, mut replica_table) = (self.log.changes(), self.replica_table.subscribe());
        let mut _hurry;
        loop {
            changes.mark_unchanged();
            let held = Vec::from_iter(replica_table.borrow_and_update().replicas.keys().copied());
            let state = self.log.cluster_state();
            _hurry = self.may_hold_up_an_erasure(&state, &held).then(|| self.env.spare_time.hurry());
            if !held.iter().any(|&shard| state.purge_to_sweep(shard, self.peers.me()).is_some()) {
                tokio::select! {
                    biased;
                    changed = changes.changed() => if changed.is_err() { return },
                    _ = replica_table.changed() => {}
                }
            } else if let Err(error) = self.report_swept(held, incarnation).await {
                self.env.failures.report("report_progress", &error);
            }
            sleep(self.settings.maintenance_interval).await;
        }
    }

    /// An erasure waits for the merge that is running. One that came during a split also waits for the child, which any
    /// node may be dividing off.
    fn may_hold_up_an_erasure(&self, state: &ClusterState, held: &[ShardRef]) -> bool {
        let mut own = held.iter().filter_map(|&it| state.shard(it)).filter(|it| it.role.is_serving());
        let mut children = state.collections().flat_map(|it| it.children()).map(|it| it.1);
        own.any(|shard| shard.holder(self.peers.me()).is_some_and(|me| me.owes_erasure(shard)))
            || children.any(|child| {
                let mut owing =
                    child.holders().filter(|it| it.since < child.last_purge && it.owes_erasure(child));
                owing.any(|it| self.log.seems_alive(it.node))
            })
    }

    async fn report_swept(&self, held: Vec<ShardRef>, incarnation: Incarnation) -> Result<()> {
        let (state, node) = (self.part_log.state_with_noted_commits().await?, self.peers.me());
        let purges = held.into_iter().filter_map(|it| Some((it, state.purge_to_sweep(it, node)?))).collect();
        let swept = self.part_log.parts().with_files(move |files| files.swept_of(purges, &state)).await;
        let swept = swept.map_err(|error| Error::disk("clearing the parts of purges", &error))?;
        for shards in swept.chunks(self.settings.replicas_per_report).map(<[_]>::to_vec) {
            self.log.commit(Command::ReportSwept { node, incarnation, shards }).await??;
        }
        Ok(())
    }
}
