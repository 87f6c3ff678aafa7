//! Frees the parts that are no longer needed: those that checkpoints hold, those whose writes never committed, and
//! above all those that may hold purged documents.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_consensus::disks::Verdict;
use tideline_model::{Error, NodeId, Result, Snapshot};
use tideline_state::{ClusterState, Command, ShardRef, ShardState};
use tokio::time::{Instant, sleep, timeout};

use crate::Replication;
use crate::messages::Request;
use crate::parts::{PartFiles, worth_expiring};
use crate::space::free_bytes;

/// A straggler that has kept purged parts from being deleted for this long is asked whether it needs them.
const ASK_STRAGGLERS_AFTER: Duration = Duration::from_secs(5);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Garbage is collected at least this often, even if the cluster state doesn't change.
const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);

impl Replication {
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
        let has_saved = shard.holder(self.me()).is_some_and(|me| me.durable >= Some(shard.last_purge));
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
            self.parts().with_files(move |files| files.release_saved(&saved)).await;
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
            let reply = self.ask::<Vec<ShardRef>>(node, Request::PastPurges(shards), 0);
            let shards = timeout(self.settings.readiness_timeout, reply).await.ok().flatten();
            shards.into_iter().flatten().map(move |shard| (node, shard))
        };
        join_all(questions.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn keep_expiring_parts(self: Arc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            if let Err(error) = self.expire_abandoned_parts().await {
                self.env.failures.report("expire_parts", &error);
            }
        }
    }

    async fn expire_abandoned_parts(&self) -> Result<()> {
        let parts = self.parts().uncommitted();
        let now = Instant::now();
        if parts.iter().all(|part| now < part.overdue_at) {
            return Ok(());
        }
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        if let Some(expires) =
            worth_expiring(&parts, &self.log.cluster_state(), free_bytes, now, &self.settings)
        {
            self.log.commit(Command::Expire(expires)).await??;
        }
        Ok(())
    }

    pub(crate) async fn keep_collecting_garbage(self: Arc<Self>) {
        let mut changes = self.log.changes();
        loop {
            changes.mark_unchanged();
            if let Err(error) = self.collect_garbage().await {
                self.env.failures.report("collect_parts", &error);
            }
            for (shard, write) in self.parts().damaged_writes() {
                self.replica(shard).inspect(|replica| replica.note_unstored(write, true));
            }
            self.prepared.drop_stale();
            self.exports.drop_stale();
            self.divisions.drop_unasked_for(2 * self.settings.call_timeout);
            sleep(self.settings.maintenance_interval).await;
            let _ = tokio::time::timeout(IDLE_MAINTENANCE_INTERVAL, changes.changed()).await;
        }
    }

    /// Only a cluster state that has the noted commits may say that a part is garbage.
    async fn collect_garbage(&self) -> Result<()> {
        let Ok(cluster_state) = self.state_with_noted_commits().await else { return Ok(()) };
        self.collect_parts(cluster_state).await
    }

    /// If this succeeds, no part is left of a purge that `cluster_state` has trimmed.
    ///
    /// A sweep first copies the parts that are still needed. If there is no room for that, the node gives up those on
    /// which no write counts any more.
    pub(crate) async fn collect_parts(&self, cluster_state: Arc<ClusterState>) -> Result<()> {
        let me = self.me();
        let collect = move |files: &PartFiles| match files.collect(&cluster_state) {
            Err(error) if error.kind() == ErrorKind::StorageFull && files.owes_sweep(&cluster_state) => {
                files.release_saved(&saved_by_others(&cluster_state, files.shards(), me));
                files.collect(&cluster_state)
            }
            collected => collected,
        };
        let collected = self.parts().with_files(collect).await;
        collected.map_err(|error| Error::disk("collecting parts", &error))
    }

    /// Returns a cluster state that has every commit of which this disk has evidence. A note may arrive before its
    /// commit does, so only a read of the log can show that one is lost.
    pub(crate) async fn state_with_noted_commits(&self) -> Result<Arc<ClusterState>> {
        let (evidence, known) = (self.evidence(), self.log.cluster_state());
        if !matches!(self.log.judge(evidence.clone(), &known), Verdict::Refuse(_)) {
            return Ok(known);
        }
        let confirmed = self.log.read_index().await?;
        match self.log.judge(evidence, &confirmed) {
            Verdict::Refuse(refusal) => Err(self.log.refuse(refusal)),
            _ => Ok(confirmed),
        }
    }
}

/// For each shard, the last write that a majority of its replicas have in their checkpoints without the node `me`. The
/// log could trim as far, and waits only so that stragglers can catch up, which they can do from the others.
fn saved_by_others(
    state: &ClusterState,
    shards: BTreeSet<ShardRef>,
    me: NodeId,
) -> BTreeMap<ShardRef, Snapshot> {
    let saved = |shard_ref| {
        let shard = state.shard(shard_ref)?;
        let reported = shard.holders().filter_map(|holder| holder.durable);
        Some((shard_ref, reported.filter(|&through| shard.is_saved_without(me, through, |_| true)).max()?))
    };
    shards.into_iter().filter_map(saved).collect()
}
