//! A replica's background work: checkpoints, merges, the erasure of purged documents, and the scrub that
//! reads its files against their checksums.
//!
//! A node may hold tens of thousands of replicas, so an idle one runs no timer.

mod demand;
mod pinning;
mod verifying;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::Either;
use tideline_index::ShardStore as Index;
use tideline_model::{Error, ErrorCode, Result, Snapshot, Version};
use tideline_runtime::Purpose;
use tideline_state::{Backlog, ShardRole, ShardState};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Replica;
use crate::Replicas;
use crate::settings::Settings;
use crate::space::require_free_space;

const RETRY_AFTER: Duration = Duration::from_millis(500);
const RETRY_MERGE_AFTER: Duration = Duration::from_secs(5);
/// A bulk load is held back while a replica's unsaved writes are this many times the usual size of a checkpoint.
const UNSAVED_CHECKPOINTS_OF_A_LOAD: u64 = 3;
/// A bulk load has ended if a replica has written no checkpoint for this long, and has fewer bytes than
/// this to save.
const LOAD_ENDS_AFTER: Duration = Duration::from_secs(5);
const UNSAVED_BYTES_OF_A_LOAD: u64 = 4 << 20;
/// Unsaved writes take several times the memory of saved ones. Shortly before a node would refuse documents, a replica
/// saves them at once if they are more than this part of the usual size of a checkpoint.
const EARLY_CHECKPOINT_DIVISOR: u64 = 16;

impl Replicas {
    /// The settings with which to open an index. Replicas copy each other's files, so those keep the old format
    /// until no node can go back to a program that knows no other.
    pub(crate) fn index_settings(&self) -> tideline_index::Settings {
        let packs_patches = self.log.cluster_state().version() >= Version::V7;
        tideline_index::Settings { packs_patches, ..self.settings.index }
    }

    /// Lets an open index write what the cluster's version now allows.
    fn allow_formats(&self, index: &Index) {
        if self.index_settings().packs_patches {
            index.allow_packed_patches();
        }
    }

    /// Writes a checkpoint whenever one is due, and at the latest `checkpoint_age` after the first unsaved write.
    pub(super) async fn keep_checkpointing(self: Arc<Self>, replica: Arc<Replica>) {
        let mut states = replica.state.subscribe();
        let unsaved = || replica.index().filter(|index| index.applied() > index.durable());
        loop {
            while unsaved().is_none() {
                let _ = states.changed().await;
            }
            let deadline = Instant::now() + self.settings.checkpoint_age;
            let memory = &self.env.memory;
            let is_large = || {
                unsaved().is_some_and(|it| {
                    it.unsaved_bytes() > self.settings.checkpoint_after.bytes / EARLY_CHECKPOINT_DIVISOR
                })
            };
            let is_short = || memory.needed_bytes() > memory.most_for_growth() / 8 * 7;
            let is_due =
                || replica.is_checkpoint_due(self.settings.checkpoint_after) || is_short() && is_large();
            while !is_due() && Instant::now() < deadline {
                // Other replicas' writes can make the node short.
                let next_look =
                    if is_large() { deadline.min(Instant::now() + RETRY_AFTER) } else { deadline };
                _ = timeout_at(next_look, states.changed()).await;
            }
            let Some(index) = unsaved() else { continue };
            let error = self.checkpoint(&index).await.err();
            replica.state.send_modify(|state| state.disk_error = error.clone());
            match error {
                Some(error) => self.recover_from(&replica, "checkpoint", error).await,
                None => replica.grown.notify_one(),
            }
        }
    }

    /// How far the replica has kept up with a load. A slow node applies writes sooner than it saves them, at a low priority,
    /// and so would fill its memory while it seemed to keep up.
    pub(crate) fn digested_through(&self, index: &Index) -> Snapshot {
        let memory = &self.env.memory;
        let is_short = memory.needed_bytes() > memory.most_for_growth() / 4 * 3;
        // A checkpoint is due at half of this.
        let most_bytes = self.settings.checkpoint_after.bytes * UNSAVED_CHECKPOINTS_OF_A_LOAD;
        if index.unsaved_bytes() > most_bytes / (1 + u64::from(is_short)) {
            index.durable()
        } else {
            index.applied()
        }
    }

    /// Writes a checkpoint. It is never refused for lack of memory, since it frees more than it takes.
    pub(crate) async fn checkpoint(&self, index: &Arc<Index>) -> Result<()> {
        self.allow_formats(index);
        let (memory, tight_checkpoints) = (&self.env.memory, &self.work_limits.tight_checkpoints);
        let beside_others = tight_checkpoints.read().await;
        let (_memory, _turn) = match memory.reserve(index.memory_to_checkpoint(), Purpose::Maintenance) {
            Ok(reserved) => (reserved, Either::Left(beside_others)),
            Err(_) => {
                drop(beside_others);
                let alone = tight_checkpoints.write().await;
                memory.refresh();
                (memory.charge(index.memory_to_checkpoint()), Either::Right(alone))
            }
        };
        let disk = self.env.disk.clone();
        let index = index.clone();
        let min_free_bytes = self.settings.checkpoint_min_free_bytes();
        let bytes = index.unsaved_bytes();
        let save = move || {
            require_free_space(&*disk, min_free_bytes + index.unsaved_bytes())
                .and_then(|()| index.checkpoint())
        };
        self.run_limited(&self.work_limits.checkpoints, bytes, save).await?;
        self.reporter.wake();
        Ok(())
    }

    pub(super) async fn keep_merging(self: Arc<Self>, replica: Arc<Replica>) {
        loop {
            self.await_growth(&replica).await;
            while let Err(error) = self.merge(&replica).await {
                self.recover_from(&replica, "merge", error).await;
                // A new checkpoint ends the pause early, since it may include a purge whose documents must
                // now be erased.
                _ = timeout(RETRY_MERGE_AFTER, replica.grown.notified()).await;
            }
        }
    }

    /// Waits for new files. If a bulk load has ended meanwhile, it merges what that left over.
    async fn await_growth(&self, replica: &Replica) {
        while replica.serving_index().is_some_and(|index| index.has_leftovers()) {
            if timeout(LOAD_ENDS_AFTER, replica.grown.notified()).await.is_ok() {
                return;
            }
            let is_quiet = |index: &Arc<Index>| index.unsaved_bytes() < UNSAVED_BYTES_OF_A_LOAD;
            let Some(index) = replica.serving_index().filter(is_quiet) else { continue };
            let bytes = index.export().listing().bytes();
            let space = self.space.clone();
            let merge = move || index.merge_leftovers(|needs| space.reserve(needs));
            match self.run_merge(bytes, merge).await {
                Ok(()) => {
                    self.merges.fetch_add(1, Relaxed);
                    return;
                }
                // Another replica's merge may be about to give its memory back.
                Err(error) if error.code == ErrorCode::MemoryFull && self.space.is_in_use() => {}
                // Nothing depends on this merge, so without room it waits for the next checkpoint.
                Err(error) if matches!(error.code, ErrorCode::DiskFull | ErrorCode::MemoryFull) => break,
                Err(error) => {
                    self.recover_from(replica, "merge", error).await;
                    break;
                }
            }
        }
        replica.grown.notified().await;
    }

    /// Erases purged documents, and then merges segments for as long as that is worthwhile.
    async fn merge(&self, replica: &Replica) -> Result<()> {
        while let Some(index) = replica.serving_index() {
            replica.update_memory();
            self.allow_formats(&index);
            if index.erased_through() < index.durable() {
                let began = Instant::now();
                self.erase_through(replica, index.durable()).await;
                // While purges keep coming, merges get as much time as the erasure, or files would pile up.
                let end = Instant::now() + began.elapsed();
                let overtaken = || replica.serving_index().filter(|it| it.erased_through() < it.durable());
                while let Some(index) = overtaken().filter(|_| Instant::now() < end)
                    && self.merge_once(index).await?
                {}
            } else if !self.merge_once(index).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether there was anything to merge.
    async fn merge_once(&self, index: Arc<Index>) -> Result<bool> {
        let bytes = index.export().listing().bytes();
        let space = self.space.clone();
        let merge = move || index.merge_once_within(|needs| space.reserve(needs));
        let has_merged = self.run_merge(bytes, merge).await?;
        self.merges.fetch_add(has_merged.into(), Relaxed);
        Ok(has_merged)
    }

    async fn erase_through(&self, replica: &Replica, goal: Snapshot) {
        while let Some(index) =
            replica.serving_index().filter(|it| it.erased_through() < goal.min(it.durable()))
        {
            replica.update_memory();
            self.erase(replica, index).await;
        }
    }

    /// Rewrites one segment without its purged documents. This is retried until it succeeds.
    async fn erase(&self, replica: &Replica, index: Arc<Index>) {
        let space = self.space.clone();
        let erase = move || index.erase_once_within(|needs| space.reserve_to_erase(needs));
        let erased = self.run_limited(&self.work_limits.merges, 0, erase).await;
        let failure = erased.as_ref().err().map(|error| error.code);
        replica
            .state
            .send_if_modified(|state| std::mem::replace(&mut state.erasure_failure, failure) != failure);
        match erased {
            Ok(()) => self.reporter.wake(),
            Err(error) => self.recover_from(replica, "erase", error).await,
        }
    }

    async fn recover_from(&self, replica: &Replica, task: &'static str, error: Error) {
        if error.code == ErrorCode::CorruptData {
            replica.suspect();
        }
        self.env.failures.report(task, &error.within(replica.shard_ref));
        sleep(RETRY_AFTER).await;
    }

    /// Slowly reads every replica's files against their checksums, again and again, so that damage is found
    /// while peers still have good copies.
    pub(crate) async fn keep_scrubbing(self: Arc<Self>) {
        loop {
            sleep(self.settings.scrub_interval).await;
            for replica in self.replicas() {
                if let Err(error) = self.scrub(&replica).await {
                    self.recover_from(&replica, "scrub", error).await;
                }
            }
        }
    }

    async fn scrub(&self, replica: &Replica) -> Result<()> {
        let step_bytes = self.settings.chunk_bytes;
        let pause = Duration::from_secs_f64(step_bytes as f64 / self.settings.scrub_bytes_per_second as f64);
        while let Some(index) = replica.serving_index() {
            if self.scrub_step(index, step_bytes).await? {
                break;
            }
            sleep(pause).await;
        }
        Ok(())
    }
}

impl Replica {
    /// Holds a bulk load back while it is faster than the disk, and returns the bytes that are still unsaved.
    ///
    /// If the writes were let in, the replica would have to stop applying them later, when they are committed
    /// and every search is waiting for them.
    pub(crate) async fn await_checkpoints(&self, settings: &Settings) -> u64 {
        let mut states = self.state.subscribe();
        let deadline = Instant::now() + settings.call_timeout;
        let limit = settings.checkpoint_after.bytes * UNSAVED_CHECKPOINTS_OF_A_LOAD;
        let unsaved_bytes = || self.index().map_or(0, |index| index.unsaved_bytes());
        while unsaved_bytes() > limit && timeout_at(deadline, states.changed()).await.is_ok() {}
        unsaved_bytes()
    }

    fn is_checkpoint_due(&self, limit: Backlog) -> bool {
        let (Some(index), Some(goal)) = (self.index(), self.goal()) else { return false };
        // The size of the segments is checked too, because they can be many times as large as their parts,
        // for example if the documents are bare ids.
        index.unsaved_bytes() > limit.bytes * UNSAVED_CHECKPOINTS_OF_A_LOAD / 2
            || self.phase().takes_searches() && self.owes_a_checkpoint()
            || is_checkpoint_due(&goal.shard, index.durable(), index.applied(), limit)
    }
}

/// A checkpoint is due if much is unsaved, if a move, split or purge waits for it, or if an unsaved write has
/// been trimmed and so could not be replayed after a crash.
fn is_checkpoint_due(shard: &ShardState, durable: Snapshot, applied: Snapshot, limit: Backlog) -> bool {
    let since_checkpoint = shard.backlog_after(durable);
    let ahead = shard.backlog_after(applied);
    let unsaved = Backlog {
        writes: since_checkpoint.writes.saturating_sub(ahead.writes),
        bytes: since_checkpoint.bytes.saturating_sub(ahead.bytes),
    };
    let is_unsaved = |write: Snapshot| durable < write && write <= applied;
    let is_awaited =
        is_unsaved(shard.last_purge) || shard.moving.is_some_and(|moving| is_unsaved(moving.through));
    let ends_split = matches!(shard.role, ShardRole::Incoming { through } if is_unsaved(through));
    unsaved.exceeds(limit) || is_awaited || ends_split || durable < shard.trimmed.number
}
