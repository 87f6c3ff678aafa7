//! Rebuilds a replica from its own quarantined files, when no peer can supply a copy after a forced recovery.
//!
//! A replica may have saved writes that the forced log lacks, and an index can't go back. But its files hold
//! its whole history, so the writes that the log still has are applied from them to a new index. The kept
//! files don't change, and a rebuild that is interrupted goes on from its last checkpoint.
//!
//! If the log has lost a split, the shard's own files are gone, but those of its children have the same history.

mod kept_history;

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_index::{ShardStore as Index, memory_to_prepare};
use tideline_model::{Error, ErrorCode, Lineage, Result, Schema, Snapshot};
use tideline_runtime::{Charge, Memory};
use tideline_state::{ChainLink, ShardRef};
use tokio::time::Instant;

use self::kept_history::KeptHistory;
use super::driver::{ReplicaDriver, Search, recheck_time};
use super::{Goal, ReplicaPhase};

/// The writes are read in pages, of which this many make a checkpoint.
const PAGES_PER_CHECKPOINT: u64 = 16;

/// Kept files, seen at the last write that they have in common with the log.
struct Source {
    history: KeptHistory,
    _memory: Vec<Charge>,
}

impl ReplicaDriver {
    /// Gets the writes up to `through` from kept files, or fails with `no_copy`, the reason why no peer supplied them.
    pub(super) async fn rebuild(
        &mut self,
        goal: &Goal,
        through: Snapshot,
        no_copy: Error,
    ) -> Result<Arc<Index>> {
        let is_lost = no_copy.code == ErrorCode::CorruptData;
        let has_searched = self.last_search.is_some_and(|it| {
            (it.through, it.is_lost) == (through, is_lost)
                && it.repeat_at.is_none_or(|at| Instant::now() < at)
        });
        if self.node.log.lineage() == Lineage::default() || has_searched {
            return Err(no_copy);
        }
        // If this attempt is cut short, the next must search again, or peers would wait for a rebuild for ever.
        self.last_search = None;
        self.replica.state.send_modify(|state| state.is_rebuilding = true);
        let (began, mut search) = (Instant::now(), Search { through, is_lost, repeat_at: None });
        let rebuilt = self.rebuild_from_best_source(goal, &mut search).await;
        match rebuilt {
            Err(error) if error.code != ErrorCode::CorruptData => return Err(error),
            Err(ref error) => {
                self.node.env.failures.report("catch_up", error);
                search.repeat_at = Some(recheck_time(began));
            }
            Ok(_) => {}
        }
        self.last_search = Some(search);
        self.replica.state.send_modify(|state| state.is_rebuilding = false);
        rebuilt.ok().flatten().ok_or(no_copy)
    }

    async fn rebuild_from_best_source(&self, goal: &Goal, search: &mut Search) -> Result<Option<Arc<Index>>> {
        let Some(source) = self.best_source(goal, search).await? else { return Ok(None) };
        self.replica.state.send_modify(|state| (state.phase, state.loss) = (ReplicaPhase::Rejoining, None));
        let Some(index) = self.index_that_leads_to(&source).await? else {
            self.close().await;
            self.node.quarantine.give_up(self.replica.shard_ref).await?;
            self.replica.state.send_modify(|state| state.is_damaged = false);
            return Err(Error::new(ErrorCode::ShardRejoining, "its files are set aside, to be rebuilt"));
        };
        tracing::info!(shard = %self.replica.shard_ref, write = %source.history.through, "rebuilding");
        let bytes_to_come = || source.history.stored_bytes().saturating_sub(index.stored_bytes());
        let (space, bytes) = (self.node.space.clone(), bytes_to_come());
        let mut space = self.node.env.blocking(move || space.reserve_disk(bytes)).await?;
        while index.applied() < source.history.through {
            self.apply_page(&source.history, &index).await?;
            if index.unsaved_bytes() > self.node.settings.checkpoint_after.bytes {
                self.node.checkpoint(&index).await?;
                space.resize(bytes_to_come().min(space.bytes()));
            }
        }
        // No part has these writes, and an operator may delete the kept files as soon as the replica serves.
        self.node.checkpoint(&index).await?;
        self.replica.update_memory();
        Ok(Some(index))
    }

    /// The kept files that have the most of the log's writes, if they have all that are wanted.
    async fn best_source(&self, goal: &Goal, search: &mut Search) -> Result<Option<Source>> {
        let (began, mut best) = (Instant::now(), None::<Source>);
        let own = self.node.quarantine.forced_folders(self.replica.shard_ref).await?.into_iter();
        let is_closed = |folder: &String| *folder != self.replica.folder() || self.replica.index().is_none();
        let mut choices = Vec::from_iter(own.filter(is_closed).map(|folder| vec![folder]));
        choices.extend(self.folders_of_children(search).await?);
        for folders in choices {
            match self.open_source(goal, folders, *search).await {
                Ok(source) => best = best.into_iter().chain(source).max_by_key(|it| it.history.through),
                Err(error) if error.code == ErrorCode::CorruptData => {
                    search.repeat_at = Some(recheck_time(began))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(best)
    }

    /// For each split of this shard, the latest folder of each child that the node keeps. A child without writes has
    /// none, so only the hash chain can tell whether they are all.
    async fn folders_of_children(&self, search: &mut Search) -> Result<Vec<Vec<String>>> {
        let ShardRef { collection, shard } = self.replica.shard_ref;
        let cluster_state = self.node.log.cluster_state();
        let serving = cluster_state.collection_by_id(collection)?.shards.len() as u32;
        let parents = shard.split_into().unwrap_or(serving);
        let mut splits = BTreeMap::<u32, Vec<String>>::new();
        for child in self.node.quarantine.shards_on_disk().await? {
            let is_own = child.collection == collection && child.shard.index() % parents == shard.index();
            let is_finer = |&count: &u32| is_own && count > parents && count.is_multiple_of(parents);
            let Some(count) = child.shard.split_into().filter(is_finer) else { continue };
            let mut folders = self.node.quarantine.forced_folders(child).await?;
            // The log has kept the split's beginning. The child's own task uses this folder until it sets it aside.
            if self.node.replica(child).is_some() {
                folders.retain(|folder| *folder != super::folder(child));
                search.repeat_at = Some(recheck_time(Instant::now()));
            }
            let latest =
                folders.into_iter().max_by_key(|it| (*it == super::folder(child), it.len(), it.clone()));
            splits.entry(count / parents).or_default().extend(latest);
        }
        splits.retain(|_, folders| !folders.is_empty());
        Ok(splits.into_values().collect())
    }

    /// Returns `None` if the folders are of no use to the search.
    async fn open_source(&self, goal: &Goal, folders: Vec<String>, search: Search) -> Result<Option<Source>> {
        let turn = self.node.quarantine.turn.lock().await;
        let (mut files, mut memory) = (Vec::new(), Vec::new());
        for folder in folders {
            let (index, charge) = self.node.open_quarantined(folder, goal.schema.clone()).await?;
            files.push(Arc::new(index));
            memory.push(charge);
        }
        drop(turn);
        let (shard, mut history) =
            (goal.shard.clone(), KeptHistory { files, through: goal.shard.last_write() });
        let find = move || {
            let links = [shard.trimmed].into_iter().chain(shard.pending.iter().map(|pending| pending.link));
            let common = history.last_of(&Vec::from_iter(links))?;
            let Some(common) = common.filter(|&number| number >= search.through) else { return Ok(None) };
            history.through = common;
            // A purge that the log has lost has erased content all the same, which a peer out of reach may still have.
            let is_useful = search.is_lost || !history.was_purged_later()?;
            Ok(is_useful.then_some(Source { history, _memory: memory }))
        };
        self.node.run_limited(&self.node.work_limits.checking, 0, find).await
    }

    /// The replica's index, if it holds nothing but the first writes of `source`.
    async fn index_that_leads_to(&self, source: &Source) -> Result<Option<Arc<Index>>> {
        let index = self.replica.index().filter(|index| index.applied() <= source.history.through);
        let Some(index) = index else { return Ok(None) };
        let (own, kept) =
            (index.view(index.applied()), KeptHistory { through: index.applied(), ..source.history.clone() });
        let is_prefix = move || match own.digest() {
            Err(error) if error.code == ErrorCode::CorruptData => Ok(false),
            chain => {
                kept.last_of(&[ChainLink { number: kept.through, chain: chain? }]).map(|it| it.is_some())
            }
        };
        Ok(self.node.run_limited(&self.node.work_limits.checking, 0, is_prefix).await?.then_some(index))
    }

    async fn apply_page(&self, source: &KeptHistory, index: &Arc<Index>) -> Result<()> {
        let Some(Goal { schema, .. }) = self.replica.goal() else {
            return Err(Error::new(ErrorCode::NotFound, "the replica is no longer wanted"));
        };
        let (source, index, memory) = (source.clone(), index.clone(), self.node.env.memory.clone());
        let bytes = self.node.settings.checkpoint_after.bytes / PAGES_PER_CHECKPOINT;
        let apply = move || apply_next_writes(&source, &index, &schema, bytes, &memory);
        let _memory = self.node.run_limited(&self.node.work_limits.applying, bytes, apply).await?;
        self.replica.update_memory();
        Ok(())
    }
}

/// Returns the memory that the writes took, which the caller holds until the index itself has been charged.
fn apply_next_writes(
    source: &KeptHistory,
    index: &Index,
    schema: &Schema,
    bytes: u64,
    memory: &Memory,
) -> Result<Charge> {
    let writes = source.writes_after(index.applied(), bytes)?;
    if writes.is_empty() {
        return Err(Error::corrupt("the kept files lack a write"));
    }
    let charge = memory.charge(writes.iter().map(|write| memory_to_prepare(schema, &write.changes)).sum());
    index.apply_run(schema, &writes)?;
    Ok(charge)
}
