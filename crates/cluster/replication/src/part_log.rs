//! The node's log of parts and notes, and what it shows of the cluster's commits. It knows nothing of replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tideline_consensus::Log;
use tideline_consensus::disks::{DiskVerdict, ReplicasRecord};
use tideline_model::{Error, NodeId, Result, Snapshot};
use tideline_runtime::Env;
use tideline_state::{ClusterState, Command, LogPlace, ShardRef};
use tokio::time::{Instant, sleep};

use crate::followed::FollowedFile;
use crate::parts::{Part, PartFiles, PartStore, worth_expiring};
use crate::space::free_bytes;
use crate::{PartLog, Settings};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

impl PartLog {
    pub fn new(env: Env, log: Arc<Log>, settings: Settings, me: NodeId) -> Self {
        Self {
            env,
            log,
            settings,
            me,
            store: OnceLock::new(),
            followed: FollowedFile::default(),
            ended: Default::default(),
        }
    }

    pub async fn open(&self) -> std::io::Result<()> {
        let store = PartStore::open(self.env.clone(), &self.settings).await?;
        assert!(self.store.set(store).is_ok(), "the log of parts has two writers");
        Ok(())
    }

    pub fn parts_if_open(&self) -> Option<&PartStore> {
        self.store.get()
    }

    pub fn parts(&self) -> &PartStore {
        self.parts_if_open().expect("parts are opened before the node registers")
    }

    /// The commits that the disk has evidence of, as a record without shards. It reads no file.
    pub fn evidence(&self) -> ReplicasRecord {
        ReplicasRecord { followed: self.followed.get(), noted: self.parts().noted(), shards: Vec::new() }
    }

    /// The newest commit that this disk has evidence of: by a note, or by the record that comes before each report of
    /// a checkpoint. It is known before the node registers, and is `None` until the disk has been read.
    pub fn newest_note(&self) -> Option<LogPlace> {
        self.parts_if_open()?;
        Some(self.evidence().commits().max_by_key(|it| (it.lineage, it.moment.position)).unwrap_or_default())
    }

    /// Returns a cluster state that has every commit of which this disk has evidence. A note may arrive before its
    /// commit does, so only a read of the log can show that one is lost. Files are deleted by this state, so the
    /// collections that have ended are recorded first.
    pub async fn state_with_noted_commits(&self) -> Result<Arc<ClusterState>> {
        self.record_ends().await;
        let (evidence, known) = (self.evidence(), self.log.cluster_state());
        if !matches!(self.log.judge(evidence.clone(), &known), DiskVerdict::Refuse(_)) {
            return Ok(known);
        }
        let confirmed = self.log.read_index().await?;
        match self.log.judge(evidence, &confirmed) {
            DiskVerdict::Refuse(refusal) => Err(self.log.refuse(refusal)),
            _ => Ok(confirmed),
        }
    }

    pub async fn keep_expiring_parts(self: Arc<Self>) {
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

    /// Only a cluster state that has the noted commits may say that a part is garbage.
    pub async fn collect_garbage(&self) -> Result<()> {
        let Ok(cluster_state) = self.state_with_noted_commits().await else { return Ok(()) };
        self.collect_parts(cluster_state).await
    }

    /// If this succeeds, no part is left of a purge that `cluster_state` has trimmed.
    ///
    /// A sweep first copies the parts that are still needed. If there is no room for that, the node gives up those on
    /// which no write counts any more.
    pub async fn collect_parts(&self, cluster_state: Arc<ClusterState>) -> Result<()> {
        let me = self.me;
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

    /// A part of a shard that this node has lost comes either too late, or because the node has been given it again.
    pub async fn reopen_regained_shards(&self, parts: &[Part]) -> Result<()> {
        if self.parts().has_closed_any(parts).await {
            let state = self.log.read_index().await?;
            self.parts().reopen(|it| state.shard(it).is_some_and(|it| it.holder(self.me).is_some())).await;
        }
        Ok(())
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
