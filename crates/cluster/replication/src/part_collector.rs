//! Frees the parts that are no longer needed: those that checkpoints hold, those whose writes never committed, and
//! above all those that may hold purged documents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{NodeId, Snapshot};
use tideline_state::{ClusterState, Command, ShardRef, ShardState};
use tokio::time::{Instant, sleep, timeout};

use crate::Replicas;
use crate::messages::Request;

/// A straggler that has kept purged parts from being deleted for this long is asked whether it needs them.
const ASK_STRAGGLERS_AFTER: Duration = Duration::from_secs(5);
/// Garbage is collected at least this often, even if the cluster state doesn't change.
pub(crate) const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);

impl Replicas {
    /// The log keeps the parts before a purge while a straggler may need them. This ends that wait if the
    /// straggler is down, has no use for them, or takes too long.
    pub(crate) async fn keep_trimming_purges(self: Arc<Self>) {
        let mut changes = self.log.changes();
        // Each wait lasts until its own purge is trimmed, or later purges could put that off for ever.
        let mut waits = BTreeMap::<ShardRef, (Snapshot, Instant)>::new();
        loop {
            let cluster_state = changes.borrow_and_update().clone();
            let held = self.replica_table.borrow().replicas.keys().copied().collect::<Vec<_>>().into_iter();
            let wait_of = |shard_ref| {
                let shard = cluster_state.shard(shard_ref)?;
                let earlier =
                    waits.get(&shard_ref).copied().filter(|&(purge, _)| shard.trimmed.number < purge);
                let new = || self.keeps_only_for_others(shard).then(|| (shard.last_purge, Instant::now()));
                Some((shard_ref, earlier.or_else(new)?))
            };
            waits = held.filter_map(wait_of).collect();
            let kept_since = BTreeMap::from_iter(waits.iter().map(|(&shard, &(_, since))| (shard, since)));
            let overdue = kept_since.iter().filter(|(_, since)| since.elapsed() > ASK_STRAGGLERS_AFTER);
            let excused =
                self.stragglers_past_purges(&cluster_state, overdue.map(|it| *it.0).collect()).await;
            let is_due = |&(&shard, since): &(&ShardRef, &Instant)| {
                let mut stragglers = cluster_state.shard(shard).into_iter().flat_map(|it| it.stragglers());
                since.elapsed() > self.settings.keep_purged_for_copies
                    || !stragglers.any(|it| self.log.seems_alive(it) && !excused.contains(&(it, shard)))
            };
            let can_trim =
                |it: &(&ShardRef, _)| cluster_state.shard(*it.0).is_some_and(|it| it.keeps_purged_parts());
            let (due, stuck): (Vec<_>, Vec<_>) = kept_since.iter().filter(is_due).partition(can_trim);
            let stuck = stuck.into_iter().filter(|(_, since)| since.elapsed() > ASK_STRAGGLERS_AFTER);
            self.release_saved_parts(&cluster_state, stuck.map(|it| *it.0).collect()).await;
            let due: Vec<_> =
                due.into_iter().map(|it| *it.0).take(self.settings.replicas_per_report).collect();
            if !due.is_empty()
                && let Err(error) = self.log.commit(Command::TrimPurged(due)).await
            {
                self.env.failures.report("report_progress", &error);
            }
            sleep(self.settings.maintenance_interval).await;
            if kept_since.is_empty() && changes.changed().await.is_err() {
                return;
            }
        }
    }

    /// Whether the queue has parts with purged documents, although a majority or this node have saved the purge.
    fn keeps_only_for_others(&self, shard: &ShardState) -> bool {
        let has_saved = shard.holder(self.peers.me()).is_some_and(|me| me.durable >= Some(shard.last_purge));
        shard.keeps_purged_parts() || shard.has_purged_parts() && has_saved
    }

    /// Gives up this node's parts up to the last purge of shards where too few have saved that for a trim. Its
    /// checkpoint has those writes, so it still counts as a copy of each, and the others keep their own parts.
    async fn release_saved_parts(&self, cluster_state: &ClusterState, shards: Vec<ShardRef>) {
        let saved_purge = |shard_ref| {
            let last_purge = cluster_state.shard(shard_ref)?.last_purge;
            let index = self.replica(shard_ref)?.serving_index()?;
            (index.is_verified() && index.durable() >= last_purge).then_some((shard_ref, last_purge))
        };
        let saved: BTreeMap<_, _> = shards.into_iter().filter_map(saved_purge).collect();
        if !saved.is_empty() {
            self.part_log.parts().with_files(move |files| files.release_saved(&saved)).await;
        }
    }

    /// Asks the live stragglers of these shards. One whose disk is full may have applied the purge without being
    /// able to save or erase it, or may be unable to catch up at all.
    async fn stragglers_past_purges(
        &self,
        cluster_state: &ClusterState,
        shards: Vec<ShardRef>,
    ) -> BTreeSet<(NodeId, ShardRef)> {
        let mut questions = BTreeMap::<NodeId, Vec<ShardRef>>::new();
        for shard in shards {
            let stragglers = cluster_state.shard(shard).into_iter().flat_map(|it| it.stragglers());
            for node in stragglers.filter(|&it| self.log.seems_alive(it)) {
                questions.entry(node).or_default().push(shard);
            }
        }
        let ask = |(node, shards)| async move {
            let reply = self.peers.ask::<Vec<ShardRef>>(node, Request::PastPurges(shards), 0);
            let shards = timeout(self.settings.readiness_timeout, reply).await.ok().flatten();
            shards.into_iter().flatten().map(move |shard| (node, shard))
        };
        join_all(questions.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn keep_collecting_garbage(self: Arc<Self>) {
        let mut changes = self.log.changes();
        loop {
            changes.mark_unchanged();
            if let Err(error) = self.part_log.collect_garbage().await {
                self.env.failures.report("collect_parts", &error);
            }
            for (shard, write) in self.part_log.parts().damaged_writes() {
                self.replica(shard).inspect(|replica| replica.note_unstored(write, true));
            }
            self.prepared.drop_stale();
            self.exports.drop_stale();
            self.divisions.drop_unasked_for(2 * self.settings.call_timeout);
            sleep(self.settings.maintenance_interval).await;
            let _ = tokio::time::timeout(IDLE_MAINTENANCE_INTERVAL, changes.changed()).await;
        }
    }

    /// Of these shards, those whose replicas here would gain nothing if the parts up to their last purge were kept.
    pub(crate) fn past_purges(&self, mut shards: Vec<ShardRef>) -> Vec<ShardRef> {
        shards
            .retain(|&it| self.replica(it).is_some_and(|it| it.has_applied_last_purge() || it.lacks_room()));
        shards
    }
}
