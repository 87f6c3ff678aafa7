//! A node's start. It reads the disk, has it judged, registers with the log, and then starts all other tasks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tideline_consensus::disks::{DiskVerdict, ReplicasRecord};
use tideline_model::{Error, ErrorCode, Result};
use tideline_state::{ClusterState, Command, Incarnation, ShardRef};
use tokio::time::sleep;

use crate::followed::{self, Start};
use crate::{Replicas, lowered_limit, quarantine, replica};

const RETRY_AFTER: Duration = Duration::from_millis(100);
const DISK_RETRY_AFTER: Duration = Duration::from_secs(1);
const VERSION_INTERVAL: Duration = Duration::from_secs(1);

impl Replicas {
    /// `once_serving` is run beside the replicas' own tasks, once the node has registered.
    pub(crate) async fn supervise(self: Arc<Self>, once_serving: impl Future<Output = ()> + Send + 'static) {
        let on_disk = loop {
            match self.survey_disk().await {
                Ok(on_disk) => break on_disk,
                Err(error) => tracing::error!(%error, "can't read the data folder"),
            }
            sleep(DISK_RETRY_AFTER).await;
        };
        tokio::select! {
            biased;
            () = self.clone().run(on_disk, once_serving) => {}
            () = self.until_superfluous() => self.keep_disk_empty().await,
        }
    }

    async fn run(
        self: Arc<Self>,
        on_disk: Vec<ShardRef>,
        once_serving: impl Future<Output = ()> + Send + 'static,
    ) {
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
        while let Err(error) = self.part_log.keep_unconfirmed_parts().await {
            tracing::error!(%error, "can't read the data folder");
            sleep(DISK_RETRY_AFTER).await;
        }
        let start = Start { incarnation, nonce };
        self.part_log.record_history(start).await;
        // The last node to register thus serves nothing under the older rules.
        self.raise_version_if_supported().await;
        tokio::spawn(self.clone().raise_version_once_supported());
        while !self.log.has_serving_version() {
            sleep(RETRY_AFTER).await;
        }
        // This comes before the node is ready, since it may be stopped at once after a start with a lower limit.
        self.note_memory_limit(incarnation).await;
        // From here on the cluster state includes the registration. It therefore also includes every commit
        // that counted on an earlier start of this node.
        tokio::spawn(self.part_log.clone().keep_recording_history(start));
        tokio::spawn(self.clone().keep_reporting_quarantine(incarnation));
        tokio::spawn(self.clone().report_progress(start));
        tokio::spawn(self.clone().keep_reporting_deletions());
        tokio::spawn(self.clone().keep_reporting_sweeps(incarnation));
        tokio::spawn(self.clone().keep_collecting_garbage());
        tokio::spawn(self.part_log.clone().keep_expiring_parts());
        tokio::spawn(self.clone().keep_trimming_purges());
        tokio::spawn(self.clone().keep_chaining_children());
        tokio::spawn(once_serving);
        tokio::spawn(self.clone().keep_growing_collections());
        tokio::spawn(self.clone().keep_retiring_parents());
        tokio::spawn(self.clone().keep_scrubbing());
        tokio::spawn(self.clone().keep_pinning());
        tokio::spawn(self.clone().adopt_lowered_limit());
        tokio::spawn(self.clone().keep_emptying_stuck_replicas());
        tokio::spawn(self.clone().keep_noting_lack_of_room());
        tokio::spawn(self.clone().keep_backlogs_within_budget(incarnation));
        tokio::spawn(self.clone().keep_splits_out_of_the_way());
        self.keep_replica_table(incarnation, on_disk).await;
    }

    async fn survey_disk(&self) -> io::Result<Vec<ShardRef>> {
        let disk = self.env.disk.clone();
        let limit_bytes = self.env.memory.limit_bytes();
        let survey = move || {
            let on_disk = quarantine::with_damaged(&*disk, replica::on_disk(&*disk)?)?;
            let limit = (lowered_limit::is_lowered(&*disk, limit_bytes), lowered_limit::large_copies(&*disk));
            let followed = followed::read(&*disk)?;
            io::Result::Ok((quarantine::marked(&*disk, on_disk.clone())?, on_disk, limit, followed))
        };
        let (marked, on_disk, (is_lowered, large_copies), followed) = self.env.blocking(survey).await?;
        self.part_log.followed.set(followed);
        self.lowered_limit.set(is_lowered);
        *self.lowered_limit.large_copies.lock().await = large_copies;
        self.quarantine.resume(marked);
        self.part_log.open().await?;
        Ok(on_disk)
    }

    async fn register(&self, nonce: u64, on_disk: &[ShardRef]) -> Result<Incarnation> {
        let node = self.peers.me();
        let cluster_state = self.log.read_index().await?;
        self.check_disk(&cluster_state, on_disk).await?;
        // Each refusal would take an entry of the log, for as long as the node runs.
        if cluster_state.has_removed(node) {
            return Err(Error::new(ErrorCode::NotFound, format!("node {node} has been removed")));
        }
        let replaces = cluster_state.incarnation(node);
        let supports = self.log.versions().newest;
        Ok(Incarnation(self.log.commit(Command::Register { node, replaces, nonce, supports }).await??))
    }

    /// Carries out the verdict on the replicas and parts. It must succeed before the node registers, with a
    /// `cluster_state` from a read of the log.
    async fn check_disk(&self, cluster_state: &ClusterState, on_disk: &[ShardRef]) -> Result<()> {
        assert!(!self.has_started_replicas(), "a replica may be deleting itself before the disk was judged");
        let replicas = Vec::from_iter(on_disk.iter().copied().filter(|&shard| !self.quarantine.holds(shard)));
        let shards = replicas.iter().copied().chain(self.part_log.parts().shards()).collect();
        match self.log.judge(ReplicasRecord { shards, ..self.part_log.evidence() }, cluster_state) {
            DiskVerdict::Serve => self.part_log.followed.mark_explained(),
            DiskVerdict::Quarantine { was_forced } => self.quarantine_all(replicas, was_forced).await?,
            DiskVerdict::Refuse(refusal) => return Err(self.log.refuse(refusal)),
            DiskVerdict::Recover => {
                unreachable!("a read of the log succeeds only once the node has recovered")
            }
        }
        Ok(())
    }

    async fn quarantine_all(&self, replicas: Vec<ShardRef>, was_forced: bool) -> Result<()> {
        let disk = self.env.disk.clone();
        let forgotten = self.env.blocking(move || crate::quarantine::erased::forget(&*disk)).await;
        forgotten.map_err(|error| Error::disk("quarantining replicas", &error))?;
        for shard in replicas {
            self.quarantine.add(shard).await?;
        }
        self.quarantine.set_forced(was_forced).await?;
        let leader_epochs =
            self.part_log.followed.get().map(|followed| followed.leader_epochs).unwrap_or_default();
        let kept = self.part_log.parts().with_files(move |files| files.keep_all(&leader_epochs)).await;
        kept.map_err(|error| Error::disk("setting parts aside", &error))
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
            self.reporter.wake();
        }
        // Their files may now be rewritten in the new format.
        self.replicas().iter().for_each(|replica| replica.grown.notify_one());
    }
}
