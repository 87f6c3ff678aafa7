//! Applies a shard's pending writes in order. The part of each comes from the cache, from this node's disk,
//! or from a peer.

mod large_parts;

use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tideline_index::ShardStore as Index;
use tideline_model::{Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::PendingWrite;

use super::Goal;
use super::apply_batch::ApplyBatch;
use super::driver::ReplicaDriver;
use crate::indexing::{ReadyPart, Source};
use crate::messages::{Request, Supply};
use crate::parts::{Lease, Part};
use crate::peers::first_to_send;
use crate::replay_turns::{turn_bytes, writes_in_turn};
use crate::settings::COPIES_AT_ONCE;

/// How many parts are fetched and indexed at once.
const READ_AHEAD: usize = 8;
/// When its unsaved writes are this many times the usual size of a checkpoint, a replica writes one before it
/// applies more.
const MAX_UNSAVED_CHECKPOINTS: u64 = 8;
/// The same, for a replica that is rejoining while over half of the node's memory is in use.
const FEW_UNSAVED_CHECKPOINTS: u64 = 1;
/// A checkpoint of less than this frees too little to be worth its file.
const LEAST_SAVED_BYTES: u64 = 256 << 10;

/// A write whose part could not be found.
pub(super) struct Missing {
    pub number: Snapshot,
    /// Whether every other holder has said that it doesn't have the part, as opposed to not answering.
    pub everywhere: bool,
}

impl Missing {
    /// Corrects the error of a copy that found no checkpoint with this write. The write counts as lost only
    /// if no peer has its part either.
    pub fn qualify(&self, error: Error) -> Error {
        match error.code {
            ErrorCode::CorruptData if !self.everywhere => {
                Error { code: ErrorCode::ShardUnavailable, ..error }
            }
            _ => error,
        }
    }
}

impl ReplicaDriver {
    /// Applies the goal's writes as far as their parts can be found. Returns the first write whose part was not.
    pub(super) async fn replay(&self, goal: &Goal, index: &Arc<Index>) -> Result<Option<Missing>> {
        let writes: Vec<PendingWrite> = goal.shard.pending_after(index.applied()).copied().collect();
        if writes.is_empty() || self.replica.serving_index().is_some() {
            return self.replay_these(goal, index, &writes).await;
        }
        let node = self.node.clone();
        let mut rest = &writes[..];
        let mut has_had_turn = true;
        while let Some(first) = rest.first() {
            let (turn, count) = if has_had_turn && self.tests_the_peers(first) {
                (None, 1)
            } else {
                let is_here = |write: &PendingWrite| node.part_log.parts().has(write.part);
                let alike = rest.iter().take_while(|write| is_here(write) == is_here(first));
                let count = writes_in_turn(&node.env.memory, alike);
                (Some(node.work_limits.replays.take(&node.env.memory, &rest[..count]).await), count)
            };
            if let Some(missing) = self.replay_these(goal, index, &rest[..count]).await? {
                return Ok(Some(missing));
            }
            has_had_turn = turn.is_some();
            if has_had_turn {
                self.save_if_short(index).await;
            }
            rest = &rest[count..];
        }
        Ok(None)
    }

    /// Whether the write is fetched without a turn, which silent peers would keep from all other replicas. A
    /// large one has a turn unless it has been sought in vain.
    fn tests_the_peers(&self, write: &PendingWrite) -> bool {
        let was_sought = self.replica.state.borrow().sought.contains(&write.link.number);
        !self.node.part_log.parts().has(write.part)
            && (was_sought || write.bytes < self.node.settings.small_write_bytes)
    }

    /// Ends a turn with a checkpoint if memory is short. Otherwise the unsaved writes of all replicas would add
    /// up, until no room was left to save them.
    async fn save_if_short(&self, index: &Arc<Index>) {
        let memory = &self.node.env.memory;
        // A replica can serve without this checkpoint, and the next regular one reports what is wrong.
        if memory.is_half_full()
            && index.unsaved_bytes() > turn_bytes(memory).max(LEAST_SAVED_BYTES)
            && self.node.checkpoint(index).await.is_ok()
        {
            self.replica.update_memory();
            self.replica.grown.notify_one();
        }
    }

    async fn replay_these(
        &self,
        goal: &Goal,
        index: &Arc<Index>,
        writes: &[PendingWrite],
    ) -> Result<Option<Missing>> {
        let find = |write| async move { (write, self.find(goal, write).await) };
        // Under a lowered limit, parts that wait would take the room of the checkpoints, which are never refused.
        let is_tight = self.node.lowered_limit.applies() && self.replica.serving_index().is_none();
        // A part that is refused its memory ends the attempt, and the work on those behind it is lost.
        let most_ahead = if is_tight || self.was_refused_memory { 0 } else { READ_AHEAD - 1 };
        let largest_bytes = writes.iter().map(|it| it.bytes.min(self.node.settings.whole_part_bytes)).max();
        let (ahead, _room) = (self.node.work_limits.read_ahead)
            .acquire_up_to(most_ahead.min(writes.len().saturating_sub(1)), largest_bytes.unwrap_or(0));
        let mut found = stream::iter(writes.to_vec()).map(find).buffered(1 + ahead);
        let mut batch = ApplyBatch::default();
        let missing = loop {
            let Some((write, supply)) = found.next().await else { break None };
            let number = write.link.number;
            let (from, ready) = match supply? {
                Supply::Here(found) => found,
                Supply::Unknown => break Some(Missing { number, everywhere: false }),
                Supply::Absent => break Some(Missing { number, everywhere: true }),
            };
            if from.is_some() {
                *self.supplier.lock() = from;
            }
            batch.add(write, ready);
            if batch.is_complete(self.node.settings.apply_batch) {
                self.apply(goal, index, std::mem::take(&mut batch)).await?;
            }
        };
        drop(found);
        self.apply(goal, index, batch).await?;
        Ok(missing)
    }

    /// A replica may have deleted its parts up to a purge, so files that seem damaged may be the last copy of those
    /// writes. This gets the parts back before a copy replaces the files. The copy must include the write that it returns.
    pub(super) async fn fetch_released_parts(&self, goal: &Goal) -> Option<Missing> {
        if !self.replica.state.borrow().is_damaged {
            return None;
        }
        let pending = goal.shard.pending_after(Snapshot(0)).copied();
        let mut lacking: Vec<_> = pending.take_while(|it| it.link.number <= goal.shard.last_purge).collect();
        lacking.retain(|write| !self.node.part_log.parts().has(write.part));
        for write in lacking.into_iter().rev() {
            let number = write.link.number;
            match self.seek(goal, write).await {
                // If there is no room for the part, the peer still has it for the replay.
                Supply::Here((_, part)) => {
                    _ = self.node.part_log.parts().put(vec![part], Lease::Committed(number)).await
                }
                Supply::Unknown => return Some(Missing { number, everywhere: false }),
                Supply::Absent => return Some(Missing { number, everywhere: true }),
            }
        }
        None
    }

    /// Fetches and indexes the first writes that come `after` a checkpoint which is being copied, so that the
    /// replay after the copy need not wait for a peer each time.
    ///
    /// It never returns, and may be dropped at any time. Errors are ignored, because the replay tries again
    /// and reports them.
    pub(super) async fn prefetch(&self, goal: &Goal, after: Snapshot) -> Infallible {
        let fetch = |write: PendingWrite| async move {
            if let Ok(Supply::Here((_, ready))) = self.find(goal, write).await {
                _ = self.node.prepared.fill(write.part, write.bytes, async { Ok(ready) }).await;
            }
        };
        // More than this would not fit in the cache, and would take disk space that the copy may need.
        let max_bytes = self.node.settings.memory_bytes / COPIES_AT_ONCE as u64;
        let mut bytes = 0;
        let fits = |write: &PendingWrite| {
            bytes += write.bytes;
            bytes <= max_bytes && write.bytes <= self.node.settings.whole_part_bytes
        };
        let writes: Vec<PendingWrite> = goal.shard.pending_after(after).copied().take_while(fits).collect();
        stream::iter(writes).for_each_concurrent(READ_AHEAD, fetch).await;
        std::future::pending().await
    }

    async fn apply(&self, goal: &Goal, index: &Arc<Index>, batch: ApplyBatch) -> Result<()> {
        let node = &self.node;
        let writes = batch.writes();
        let Some(last) = writes.last().map(|write| write.link.number) else { return Ok(()) };
        // Parts from the disk are never refused, so only this keeps a long replay within the memory limit.
        let is_short = self.replica.serving_index().is_none() && node.env.memory.is_half_full();
        let most_checkpoints = if is_short { FEW_UNSAVED_CHECKPOINTS } else { MAX_UNSAVED_CHECKPOINTS };
        if index.unsaved_bytes() > node.settings.checkpoint_after.bytes * most_checkpoints {
            node.checkpoint(index).await?;
            self.replica.grown.notify_one();
        }
        let index = index.clone();
        let schema = goal.schema.clone();
        let permit = node.work_limits.applying.acquire().await.expect("the semaphore is never closed");
        let reserved =
            node.env.blocking_for(batch.requests(), move || batch.apply_to(&index, &schema)).await?;
        drop(permit);
        self.replica.update_memory();
        drop(reserved);
        for write in writes {
            node.part_log.parts().note_commit(write.part, write.link.number);
        }
        if let Some(newest) = self.replica.goal() {
            node.prepared.renew(newest.shard.pending_after(last).map(|write| write.part));
        }
        self.replica.state.send_modify(|state| {
            state.sought.retain(|&sought| sought > last);
            state.lack_of_room = None;
        });
        Ok(())
    }

    /// Returns the write's part, ready to be applied. If it had to be fetched, this also returns the peer
    /// that supplied it.
    async fn find(&self, goal: &Goal, write: PendingWrite) -> Result<Supply<(Option<NodeId>, ReadyPart)>> {
        if let Some(prepared) = self.node.prepared.take(write.part).await {
            if !self.node.part_log.parts().has(write.part) {
                self.replica.note_unstored(write.link.number, false);
            }
            return Ok(Supply::Here((None, prepared)));
        }
        let is_large = write.bytes > self.node.settings.whole_part_bytes;
        if let Some(index) = self.replica.index().filter(|_| is_large)
            && let Some(supply) = self.find_in_pieces(goal, index, write).await?
        {
            return Ok(supply);
        }
        let is_fetched = is_large && !self.node.part_log.parts().has(write.part);
        let message = is_fetched.then(|| self.node.reserve_for_message(write.bytes)).transpose()?;
        let (from, part) = match self.node.part_log.parts().get(write.part).await? {
            Some(part) => (None, part),
            None => match self.seek(goal, write).await {
                Supply::Here((peer, part)) => (Some(peer), part),
                Supply::Unknown => return Ok(Supply::Unknown),
                Supply::Absent => return Ok(Supply::Absent),
            },
        };
        drop(message);
        let source = if from.is_some() { Source::Peer } else { Source::Disk };
        let is_unstored = source == Source::Peer || self.node.part_log.parts().is_damaged(write.part);
        let to_store = is_unstored.then(|| part.clone());
        let decoded = self.node.decode_part(goal.schema.clone(), part, source, write.bytes).await?;
        // Storing the part makes this node one of the write's copies again. If the disk is full, the replica
        // can still apply the write and serve, but a node that has lost its copy is not ready before a checkpoint has it.
        if let Some(part) = to_store
            && let Err(error) =
                self.node.part_log.parts().put(vec![part], Lease::Committed(write.link.number)).await
        {
            self.report_unstored(write, error);
        }
        let is_small = write.bytes < self.node.settings.small_write_bytes;
        Ok(Supply::Here((from, self.node.make_ready(decoded, is_small).await?)))
    }

    fn report_unstored(&self, write: PendingWrite, error: Error) {
        self.replica.note_unstored(write.link.number, self.node.part_log.parts().has(write.part));
        self.node.env.failures.report("store_fetched_part", &error.within(self.replica.shard_ref));
    }

    /// Asks the peers for a whole part.
    async fn seek(&self, goal: &Goal, write: PendingWrite) -> Supply<(NodeId, Part)> {
        let ask =
            async { Ok(first_to_send(&self.peers(goal), write.bytes, |peer| self.fetch(peer, write)).await) };
        self.while_sought(write, ask).await.unwrap_or(Supply::Unknown)
    }

    /// Lists the write as sought until `fetch` has its part, so that waiting searches can go to another replica.
    async fn while_sought<T>(
        &self,
        write: PendingWrite,
        fetch: impl Future<Output = Result<Supply<T>>>,
    ) -> Result<Supply<T>> {
        let (state, number) = (&self.replica.state, write.link.number);
        state.send_modify(|state| _ = state.sought.insert(number));
        let supply = fetch.await;
        if let Ok(Supply::Here(_)) = supply {
            state.send_modify(|state| _ = state.sought.remove(&number));
        }
        supply
    }

    async fn fetch(&self, peer: NodeId, write: PendingWrite) -> Supply<Part> {
        let part = match self.node.peers.ask(peer, Request::Part(write.part), write.bytes).await {
            Some(Supply::Here(bytes)) => Part { shard: self.replica.shard_ref, name: write.part, bytes },
            Some(Supply::Absent) => return Supply::Absent,
            Some(Supply::Unknown) | None => return Supply::Unknown,
        };
        self.node
            .peers
            .transcode(write.bytes, || if part.is_intact() { Supply::Here(part) } else { Supply::Unknown })
            .await
    }
}
