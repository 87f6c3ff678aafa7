//! Runs a split's work in the time that requests leave, for as long as the split can still end at that pace.

use std::convert::Infallible;

use tideline_model::Snapshot;
use tideline_runtime::Chore;
use tideline_state::{Backlog, ShardRef};
use tokio::time::sleep;

use crate::Replicas;

/// Files are of use only while the log has the writes since their checkpoint. So work on them is hurried once those
/// are what the log keeps, divided by this.
const KEPT_PER_UNHURRIED_WRITE: u64 = 3;

impl Replicas {
    /// Runs work on about `bytes` bytes, towards files that have the child's writes up to `durable`.
    pub(super) async fn for_child<T: Send + 'static>(
        &self,
        child: ShardRef,
        durable: Snapshot,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        tokio::select! {
            biased;
            never = self.hurry_before_outdated(child, durable) => match never {},
            outcome = self.env.in_spare_time(Chore::Split, bytes, work) => outcome,
        }
    }

    /// Reads or writes one chunk of such files. A repair is urgent, but a split is not.
    pub(crate) async fn for_copy_of<T: Send + 'static>(
        &self,
        shard: ShardRef,
        durable: Snapshot,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_child = self.log.cluster_state().shard(shard).is_some_and(|it| it.role.is_child());
        match is_child {
            true => self.for_child(shard, durable, self.settings.chunk_bytes, work).await,
            false => self.env.blocking(work).await,
        }
    }

    async fn hurry_before_outdated(&self, child: ShardRef, durable: Snapshot) -> Infallible {
        let Backlog { writes, bytes } = self.kept_for_copies();
        let most =
            Backlog { writes: writes / KEPT_PER_UNHURRIED_WRITE, bytes: bytes / KEPT_PER_UNHURRIED_WRITE };
        while !self.log.cluster_state().shard(child).is_some_and(|it| it.backlog_after(durable).exceeds(most))
        {
            sleep(self.settings.maintenance_interval).await;
        }
        let _hurry = self.env.spare_time.hurry();
        std::future::pending().await
    }
}
