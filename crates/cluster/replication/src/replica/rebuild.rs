//! Rebuilds a replica from its own quarantined files, when no peer can supply a copy after a forced recovery.
//!
//! A replica may have saved writes that the forced log lacks, and an index can't go back. But its files hold
//! its whole history, so the writes that the log still has are applied from them to a new index. The kept
//! files don't change, and a rebuild that is interrupted goes on from its last checkpoint.

use std::sync::Arc;

use tideline_index::{CommittedWrite, ShardStore as Index, View, memory_to_prepare};
use tideline_model::{Error, ErrorCode, Lineage, Result, Snapshot};
use tideline_runtime::{Charge, Memory};
use tideline_state::{ChainLink, ShardState};
use tokio::time::Instant;

use super::driver::{ReplicaDriver, Search, recheck_time};
use super::{Goal, ReplicaPhase};

/// The writes are read in pages, of which this many make a checkpoint.
const PAGES_PER_CHECKPOINT: u64 = 16;

/// Kept files, seen at the last write that they have in common with the log.
struct Source {
    index: Arc<Index>,
    view: View,
    _memory: Charge,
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
        tracing::info!(shard = %self.replica.shard_ref, write = %source.view.snapshot(), "rebuilding");
        let bytes_to_come = || source.index.stored_bytes().saturating_sub(index.stored_bytes());
        let (space, bytes) = (self.node.space.clone(), bytes_to_come());
        let mut space = self.node.env.blocking(move || space.reserve_disk(bytes)).await?;
        while index.applied() < source.view.snapshot() {
            self.apply_page(&source.view, &index).await?;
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
        for folder in self.node.quarantine.forced_folders(self.replica.shard_ref).await? {
            if folder == self.replica.folder() && self.replica.index().is_some() {
                continue;
            }
            match self.open_source(goal, folder, *search).await {
                Ok(source) => best = best.into_iter().chain(source).max_by_key(|it| it.view.snapshot()),
                Err(error) if error.code == ErrorCode::CorruptData => {
                    search.repeat_at = Some(recheck_time(began))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(best)
    }

    /// Returns `None` if the folder is of no use to the search.
    async fn open_source(&self, goal: &Goal, folder: String, search: Search) -> Result<Option<Source>> {
        let turn = self.node.quarantine.turn.lock().await;
        let (index, _memory) = self.node.open_quarantined(folder, goal.schema.clone()).await?;
        drop(turn);
        let shard = goal.shard.clone();
        let find = move || {
            let common = last_common_write(&index, &shard)?.filter(|&number| number >= search.through);
            let Some(view) = common.map(|number| index.view(number)) else { return Ok(None) };
            // A purge that the log has lost has erased content all the same, which a peer out of reach may still have.
            let is_useful = search.is_lost || view.purged_after(view.snapshot())?.is_empty();
            Ok(is_useful.then(|| Source { index: Arc::new(index), view, _memory }))
        };
        self.node.run_limited(&self.node.work_limits.checking, 0, find).await
    }

    /// The replica's index, if it holds nothing but the first writes of `source`.
    async fn index_that_leads_to(&self, source: &Source) -> Result<Option<Arc<Index>>> {
        let index = self.replica.index().filter(|index| index.applied() <= source.view.snapshot());
        let Some(index) = index else { return Ok(None) };
        let (own, kept) = (index.view(index.applied()), source.index.view(index.applied()));
        let is_prefix = move || match own.digest() {
            Err(error) if error.code == ErrorCode::CorruptData => Ok(false),
            own => Ok::<_, Error>(own? == kept.digest()?),
        };
        Ok(self.node.run_limited(&self.node.work_limits.checking, 0, is_prefix).await?.then_some(index))
    }

    async fn apply_page(&self, source: &View, index: &Arc<Index>) -> Result<()> {
        if self.replica.goal().is_none() {
            return Err(Error::new(ErrorCode::NotFound, "the replica is no longer wanted"));
        }
        let (source, index, memory) = (source.clone(), index.clone(), self.node.env.memory.clone());
        let bytes = self.node.settings.checkpoint_after.bytes / PAGES_PER_CHECKPOINT;
        let apply = move || apply_next_writes(&source, &index, bytes, &memory);
        let _memory = self.node.run_limited(&self.node.work_limits.applying, bytes, apply).await?;
        self.replica.update_memory();
        Ok(())
    }
}

/// The last write of the shard's queue, or the trimmed one, up to which the index has the log's hash chain.
fn last_common_write(index: &Index, shard: &ShardState) -> Result<Option<Snapshot>> {
    let links = [shard.trimmed].into_iter().chain(shard.pending.iter().map(|pending| pending.link));
    let links = Vec::from_iter(links.take_while(|link| link.number <= index.applied()));
    let mut read = Ok(());
    let mut is_common = |link: &ChainLink| {
        index.view(link.number).digest().map_err(|error| read = Err(error)) == Ok(link.chain)
    };
    let common =
        if links.last().is_some_and(&mut is_common) { links.len() } else { links.partition_point(is_common) };
    read.map(|()| Some(links[..common].last()?.number))
}

/// Returns the memory that the writes took, which the caller holds until the index itself has been charged.
fn apply_next_writes(source: &View, index: &Index, bytes: u64, memory: &Memory) -> Result<Charge> {
    let writes = source.history(index.applied(), bytes as usize)?.writes;
    let chains = source.chains(index.applied(), writes.len())?;
    if writes.is_empty() || !writes.iter().map(|write| write.0).eq(chains.iter().map(|link| link.0)) {
        return Err(Error::corrupt("the kept files lack a write's hash chain"));
    }
    let parts = source.part_names(writes[0].0..=writes[writes.len() - 1].0)?;
    let schema = source.schema();
    let charge =
        memory.charge(writes.iter().map(|(_, write)| memory_to_prepare(schema, &write.changes)).sum());
    let committed = writes.into_iter().zip(chains);
    let committed = committed.map(|((number, write), (_, chain))| CommittedWrite {
        number,
        chain,
        part: parts.get(&number).copied(),
        author: write.author,
        changes: write.changes,
    });
    index.apply_run(schema, &Vec::from_iter(committed))?;
    Ok(charge)
}
