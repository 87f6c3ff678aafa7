//! The node-wide background tasks. They register the node, start its replicas, report their checkpoints to
//! the log, and delete the parts that are no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Result, ShardId, Snapshot};
use tideline_state::{CheckpointProgress, ClusterState, Command, Incarnation, ShardRef, ShardState};
use tokio::time::{Instant, sleep, timeout};

use crate::followed::{Followed, Start};
use crate::messages::Request;
use crate::parts::{PartStore, worth_expiring};
use crate::replica::{self, Replica};
use crate::space::free_bytes;
use crate::{Replication, Settings, lowered_limit, unexplained};

const RETRY_AFTER: Duration = Duration::from_millis(100);
const DISK_RETRY_AFTER: Duration = Duration::from_secs(1);
/// The most replicas in one report. After a start every replica has something to report, and one entry of the
/// log must stay small enough for any link.
const REPLICAS_PER_REPORT: usize = 2048;
/// A straggler that has kept purged parts from being deleted for this long is asked whether it needs them.
const ASK_STRAGGLERS_AFTER: Duration = Duration::from_secs(5);
const VERSION_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Garbage is collected at least this often, even if the cluster state doesn't change.
const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);

impl Replication {
    /// Reads the disk, registers this start of the node, and then starts all other tasks.
    pub(crate) async fn supervise(self: Arc<Self>) {
        let on_disk = loop {
            match self.survey_disk().await {
                Ok(on_disk) => break on_disk,
                Err(error) => tracing::error!(%error, "can't read the data folder"),
            }
            sleep(DISK_RETRY_AFTER).await;
        };
        let nonce = self.env.random();
        let incarnation = loop {
            match self.register(nonce, &on_disk).await {
                Ok(incarnation) => break incarnation,
                // This is normal for a node that has just started and has yet to hear of a leader, and
                // `/readyz` already says so.
                Err(error) if error.code == ErrorCode::NoQuorum => {
                    tracing::debug!(%error, "not registered yet")
                }
                Err(error) => self.env.failures.report("register", &error),
            }
            sleep(RETRY_AFTER).await;
        };
        tracing::info!(position = %incarnation.0, "registered");
        while let Err(error) = self.keep_unconfirmed_parts().await {
            tracing::error!(%error, "can't read the data folder");
            sleep(DISK_RETRY_AFTER).await;
        }
        let start = Start { incarnation, nonce };
        self.record_history(start).await;
        // The last node to register thus serves nothing under the older rules.
        self.raise_version_if_supported().await;
        tokio::spawn(self.clone().raise_version_once_supported());
        // From here on the cluster state includes the registration. It therefore also includes every commit
        // that counted on an earlier start of this node.
        tokio::spawn(self.clone().keep_recording_history(start));
        tokio::spawn(self.clone().keep_reporting_unexplained(incarnation));
        tokio::spawn(self.clone().report_progress(start));
        tokio::spawn(self.clone().keep_reporting_deletions());
        tokio::spawn(self.clone().keep_collecting_garbage());
        tokio::spawn(self.clone().keep_expiring_parts());
        tokio::spawn(self.clone().keep_trimming_purges());
        tokio::spawn(self.clone().keep_chaining_children());
        tokio::spawn(self.clone().keep_retiring_parents());
        tokio::spawn(self.clone().keep_scrubbing());
        tokio::spawn(self.clone().keep_pinning());
        tokio::spawn(self.clone().adopt_lowered_limit());
        self.keep_replica_table(incarnation, on_disk).await;
    }

    async fn survey_disk(&self) -> io::Result<Vec<ShardRef>> {
        let disk = self.env.disk.clone();
        let limit_bytes = self.env.memory.limit_bytes();
        let survey = move || {
            let on_disk = replica::on_disk(&*disk)?;
            let is_lowered = lowered_limit::is_lowered(&*disk, limit_bytes);
            let followed = Followed::read(&*disk)?;
            io::Result::Ok((unexplained::marked(&*disk, on_disk.clone())?, on_disk, is_lowered, followed))
        };
        let (marked, on_disk, is_lowered, followed) = self.env.blocking(survey).await?;
        self.followed.set(followed);
        self.lowered_limit.set(is_lowered);
        self.unexplained.send_replace(marked);
        let _ = self.parts.set(PartStore::open(self.env.clone(), &self.settings).await?);
        Ok(on_disk)
    }

    async fn register(&self, nonce: u64, on_disk: &[ShardRef]) -> Result<Incarnation> {
        let node = self.me();
        let cluster_state = self.log.read_index().await?;
        self.state_with_noted_commits().await?;
        self.compare_disk_with_log(&cluster_state, on_disk).await?;
        // Each refusal would take an entry of the log, for as long as the node runs.
        if cluster_state.has_removed(node) {
            return Err(Error::new(ErrorCode::NotFound, format!("node {node} has been removed")));
        }
        let replaces = cluster_state.incarnation(node);
        let supports = self.log.versions().newest;
        Ok(Incarnation(self.log.commit(Command::Register { node, replaces, nonce, supports }).await??))
    }

    /// The newest version mends faults, so it doesn't wait for a request that needs it, as a feature would.
    async fn raise_version_if_supported(&self) {
        let newest = self.log.versions().newest;
        while self.log.cluster_state().require_support_for(newest).is_ok()
            && let Err(error) = self.log.require_version(newest, "this program").await
        {
            tracing::debug!(%error, "the cluster's version is not raised yet");
            sleep(RETRY_AFTER).await;
        }
    }

    /// The last older node may be removed instead of upgraded, or may stop just after it has registered.
    async fn raise_version_once_supported(self: Arc<Self>) {
        while self.log.cluster_state().version() < self.log.versions().newest {
            sleep(VERSION_INTERVAL).await;
            self.raise_version_if_supported().await;
            // Under the new version the replicas have their sizes to report.
            self.progressed.notify_one();
        }
        // Their files may now be rewritten in the new format.
        self.replicas().iter().for_each(|replica| replica.grown.notify_one());
    }

    /// Starts a replica for each shard that is placed on this node or was left on its disk, and updates each
    /// replica's goal when its shard changes.
    ///
    /// A node may hold tens of thousands of replicas, so it looks only at those of the collections that have changed.
    async fn keep_replica_table(self: &Arc<Self>, incarnation: Incarnation, mut on_disk: Vec<ShardRef>) {
        let mut changes = self.log.changes();
        let mut before = Arc::<ClusterState>::default();
        loop {
            let cluster_state = changes.borrow_and_update().clone();
            let changed = cluster_state.collections_changed_since(&before);
            // A shard may have been placed here again while its old replica was deleting itself.
            let retired = std::mem::take(&mut *self.retired.lock());
            if !retired.is_empty() || self.replica_table.borrow().placed_at != Some(cluster_state.placed_at())
            {
                let collections =
                    changed.iter().chain(&retired).filter_map(|&id| cluster_state.collection_by_id(id).ok());
                let shards = collections.flat_map(|collection| collection.all_shards());
                let placed = shards
                    .filter(|(_, shard)| shard.holder(self.me()).is_some())
                    .map(|(shard_ref, _)| shard_ref);
                self.start_replicas(&cluster_state, incarnation, placed.chain(on_disk.drain(..)));
            }
            changed.into_iter().for_each(|collection| self.update_goals(collection, &cluster_state));
            before = cluster_state;
            tokio::select! {
                biased;
                () = self.has_retired.notified() => {}
                changed = changes.changed() => if changed.is_err() { return },
            }
        }
    }

    fn update_goals(&self, collection: CollectionId, cluster_state: &ClusterState) {
        let [first, last] = [0, u32::MAX].map(|shard| ShardRef { collection, shard: ShardId(shard) });
        self.replica_table
            .borrow()
            .replicas
            .range(first..=last)
            .for_each(|(_, replica)| replica.update_goal(cluster_state));
    }

    fn start_replicas(
        self: &Arc<Self>,
        cluster_state: &ClusterState,
        incarnation: Incarnation,
        keys: impl Iterator<Item = ShardRef>,
    ) {
        self.replica_table.send_modify(|replica_table| {
            replica_table.incarnation = Some(incarnation);
            replica_table.placed_at = Some(cluster_state.placed_at());
            for shard_ref in keys {
                let is_new = Snapshot(shard_ref.collection.0) > incarnation.0;
                replica_table
                    .replicas
                    .entry(shard_ref)
                    .or_insert_with(|| Replica::start(self.clone(), shard_ref, cluster_state, is_new));
            }
        });
    }

    /// Reports to the log every checkpoint that the cluster state doesn't know of yet.
    async fn report_progress(self: Arc<Self>, start @ Start { incarnation, .. }: Start) {
        loop {
            self.progressed.notified().await;
            sleep(self.settings.maintenance_interval).await;
            let cluster_state = self.log.cluster_state();
            let node = self.me();
            let is_verified = |each: &Arc<Replica>| each.index().is_some_and(|index| index.is_verified());
            let progress = self.replicas().into_iter().filter(is_verified).filter_map(|each| each.progress());
            let mut news = Vec::from_iter(progress.filter_map(|it| cluster_state.news_in(node, it)));
            self.hold_back_unrecorded(start, &mut news).await;
            let (awaited, others): (Vec<_>, Vec<_>) = news.into_iter().partition(|progress| {
                let collection = cluster_state.collection_by_id(progress.shard.collection);
                collection.is_ok_and(|it| it.splitting_into().is_some())
                    || cluster_state.shard(progress.shard).is_some_and(|it| self.awaits_copy(it))
            });
            let Settings { keep_for_copies, keep_for_stragglers, .. } = self.settings;
            let awaited =
                awaited.chunks(REPLICAS_PER_REPORT).map(|progress| (progress.to_vec(), keep_for_copies));
            let others =
                others.chunks(REPLICAS_PER_REPORT).map(|progress| (progress.to_vec(), keep_for_stragglers));
            for (progress, keep) in awaited.chain(others) {
                if let Err(error) =
                    self.log.commit(Command::Report { node, incarnation, progress, keep }).await
                {
                    self.env.failures.report("report_progress", &error);
                    self.progressed.notify_one();
                }
            }
        }
    }

    /// A report lets the log trim writes, and end a move. Their notes and the old replica then go, so this disk must
    /// be able to show that its checkpoint is wanted, even to a log that has lost those writes or that move.
    async fn hold_back_unrecorded(&self, start: Start, news: &mut Vec<CheckpointProgress>) {
        if news.is_empty() {
            return;
        }
        self.record_history(start).await;
        let is_unrecorded =
            |it: &mut CheckpointProgress| it.since.max(it.durable) > self.followed.explained_through();
        let (state, after) = (self.log.cluster_state(), *self.unreported_purges_after.borrow());
        let is_unerased = |it: &mut CheckpointProgress| {
            let after = after.into_iter().chain(self.divisions.may_write_purges_after(it.shard)).min();
            let Some((after, shard)) = after.zip(state.shard(it.shard)) else { return false };
            after < shard.last_purge && shard.last_purge <= it.durable
        };
        if news.extract_if(.., |it| is_unrecorded(it) || is_unerased(it)).count() > 0 {
            self.progressed.notify_one();
        }
    }

    /// Tells the log which of the shards that this node has lost are gone from its disk. A replica stays in the
    /// table until its folder is deleted.
    async fn keep_reporting_deletions(self: Arc<Self>) {
        let mut replica_table = self.replica_table.subscribe();
        // The table may be complete before this task begins, and an earlier start may have left a deletion unreported.
        replica_table.mark_changed();
        while replica_table.changed().await.is_ok() {
            sleep(self.settings.maintenance_interval).await;
            let Some(seen) = replica_table.borrow_and_update().placed_at else { continue };
            let node = self.me();
            let mut deleted = self.log.cluster_state().shards_lost_by(node, seen);
            deleted.retain(|&shard_ref| self.replica(shard_ref).is_none());
            for shards in deleted.chunks(REPLICAS_PER_REPORT).map(<[_]>::to_vec) {
                if let Err(error) = self.log.commit(Command::ReportDeleted { node, seen, shards }).await {
                    self.env.failures.report("report_progress", &error);
                    replica_table.mark_changed();
                }
            }
        }
    }

    /// Whether some peer may be copying this shard, so that more of its queue should be kept. That is so if
    /// the peer has not reported since it started, or is alive and lacks writes that have been trimmed.
    fn awaits_copy(&self, shard: &ShardState) -> bool {
        let mut peers = shard.holders().filter(|holder| holder.node != self.me());
        peers.any(|peer| {
            peer.durable.is_none_or(|it| it < shard.trimmed.number && self.log.seems_alive(peer.node))
        })
    }

    /// The log keeps the parts before a purge while a straggler may need them. This ends that wait if the
    /// straggler is down, has no use for them, or takes too long.
    async fn keep_trimming_purges(self: Arc<Self>) {
        let mut changes = self.log.changes();
        let mut kept_since = BTreeMap::<ShardRef, Instant>::new();
        loop {
            let cluster_state = changes.borrow_and_update().clone();
            let held = self.replica_table.borrow().replicas.keys().copied().collect::<Vec<_>>().into_iter();
            let keeping =
                held.filter(|&it| cluster_state.shard(it).is_some_and(|it| self.keeps_only_for_others(it)));
            kept_since =
                keeping.map(|it| (it, kept_since.get(&it).copied().unwrap_or_else(Instant::now))).collect();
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
            let due: Vec<_> = due.into_iter().map(|it| *it.0).take(REPLICAS_PER_REPORT).collect();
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

    async fn keep_expiring_parts(self: Arc<Self>) {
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

    async fn keep_collecting_garbage(self: Arc<Self>) {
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
        let collected = self.parts().with_files(move |files| files.collect(&cluster_state)).await;
        collected.map_err(|error| Error::disk("collecting parts", &error))
    }
}
