//! Reads a collection's writes back from its shards, in order and a page at a time. Backups are made this way.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use serde::de::DeserializeOwned;
use tideline_index::View;
use tideline_model::{Change, Error, ErrorCode, HistoryPage, NodeId, Result, Snapshot, Write};
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::{ShardRef, ShardState};
use tokio::sync::SemaphorePermit;

use crate::messages::{HistoryRange, Request};
use crate::space::reserve_to_read;
use crate::{Replication, Settings};

const MAX_SHARDS_AT_ONCE: u64 = 16;
/// A shard answers with at least one whole write, however large. So one is asked at a time for each
/// such amount of `Settings::memory_bytes`, which is one for every 256 MiB of the node's limit.
const MEMORY_BYTES_PER_SHARD: u64 = 32 << 20;
/// A page has at most the size of this many chunks, unless it is a single write, which is never split.
const CHUNKS_PER_PAGE: u64 = 8;
/// A page of tiny changes takes several times its size, so a node that is nearly full makes shorter ones.
const SHRINKING_OF_PAGES: u64 = 4;

pub(crate) fn shards_at_once(settings: &Settings) -> usize {
    (settings.memory_bytes / MEMORY_BYTES_PER_SHARD).clamp(1, MAX_SHARDS_AT_ONCE) as usize
}

/// The shards' pages that have arrived so far, merged into one.
#[derive(Default)]
struct JoinedPages {
    /// Each write with its size.
    writes: BTreeMap<Snapshot, (Write, u64)>,
    bytes: u64,
    through: Snapshot,
    purged: BTreeSet<Snapshot>,
}

impl Replication {
    /// Returns the first page of the writes after `after` and up to `through`. It has at least one write, if
    /// there is any.
    pub async fn history(&self, collection: &str, after: Snapshot, through: Snapshot) -> Result<HistoryPage> {
        let _turn = self.work_limits.history_pages.acquire().await.expect("the semaphore is never closed");
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(collection)?;
        let through = cluster_state.snapshot_for(collection, Some(through))?;
        let page_bytes = (self.settings.chunk_bytes * CHUNKS_PER_PAGE).min(self.settings.memory_bytes / 4);
        // This is never refused, so that a node which is full can still be backed up.
        let _memory = self.env.memory.charge(page_bytes);
        let bytes = page_bytes / u64::from(collection.shard_count());
        let account = RequestContext::current().account;
        let mut touched = collection.shards_with_refs().filter(|(_, shard)| shard.last_write() > after);
        let mut joined = JoinedPages { through, ..JoinedPages::default() };
        let mut asks = FuturesOrdered::new();
        loop {
            // The later shards are not asked for the writes that the page has no room for.
            let through = joined.through;
            for (shard_ref, shard) in touched.by_ref().take(shards_at_once(&self.settings) - asks.len()) {
                let needs = shard.needed_for(through);
                let range = HistoryRange { shard: shard_ref, needs, after, through, bytes, account };
                let read_here = move || self.read_history(range, self.me());
                asks.push_back(
                    self.ask_replicas(shard_ref, shard, read_here, move || Request::History(range)),
                );
            }
            let Some(page) = asks.next().await else { return Ok(joined.finish()) };
            joined.add(page?, page_bytes);
        }
    }

    /// Asks the shard's replicas in turn, beginning with this node's own, until one answers.
    pub(crate) async fn ask_replicas<T: DeserializeOwned + Send + 'static, F: Future<Output = Result<T>>>(
        &self,
        shard_ref: ShardRef,
        shard: &ShardState,
        read_here: impl Fn() -> F,
        request: impl Fn() -> Request,
    ) -> Result<T> {
        let mut nodes: Vec<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
        nodes.sort_by_key(|&node| (node != self.me(), !self.log.seems_alive(node)));
        let silence = format!("no replica of {shard_ref} answers");
        let mut outcome = Err(Error::new(ErrorCode::ShardUnavailable, silence).at([shard_ref.shard]));
        for node in nodes {
            let reply = match node == self.me() {
                true => Some(read_here().await),
                false => self.ask(node, request(), self.settings.chunk_bytes * CHUNKS_PER_PAGE).await,
            };
            outcome = reply.unwrap_or(outcome);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    pub(crate) async fn read_history(&self, range: HistoryRange, asker: NodeId) -> Result<HistoryPage> {
        let view = self.view(range.shard, range.needs, range.through, asker).await?;
        let _turn = self.turn_to_read(&view, range.after).await?;
        let is_full = self.env.memory.used_bytes() > self.env.memory.limit_bytes() / 10 * 9;
        let bytes = if is_full { range.bytes / SHRINKING_OF_PAGES } else { range.bytes };
        let page = self.env.compute_in(Lane::Long, move || view.history(range.after, bytes as usize));
        page.await.inspect_err(|_| self.report_damage(range.shard))
    }

    /// Waits for a turn to read the view's writes after `after`, and reserves the memory for the saved patches
    /// among them. If that is short, the read waits to run alone, and is refused only on a node that is at its limit.
    pub(crate) async fn turn_to_read(
        &self,
        view: &View,
        after: Snapshot,
    ) -> Result<(SemaphorePermit<'_>, Charge)> {
        let (turns, memory) = (&self.work_limits.history_reads, &self.env.memory);
        let bytes = view.memory_to_read_history(after);
        let turn = turns.acquire().await.expect("the semaphore is never closed");
        if bytes == 0 {
            return Ok((turn, memory.charge(0)));
        }
        if let Ok(reserved) = memory.reserve(bytes, Purpose::Maintenance) {
            return Ok((turn, reserved));
        }
        drop(turn);
        let all = turns.acquire_many(shards_at_once(&self.settings) as u32).await;
        memory.refresh();
        let reserved = reserve_to_read(memory, bytes).map_err(|it| it.within("reading saved patches"))?;
        Ok((all.expect("the semaphore is never closed"), reserved))
    }
}

impl JoinedPages {
    /// Merges a shard's page in. The whole ends where the shortest page ends, since a later write might lack
    /// that shard's changes, or earlier if it would be larger than `max_bytes`.
    fn add(&mut self, page: HistoryPage, max_bytes: u64) {
        self.through = self.through.min(page.through);
        self.purged.extend(page.purged);
        for (number, share) in page.writes {
            let share_bytes = (share.total_bytes() + share.changes.len() * size_of::<Change>()) as u64;
            let (write, bytes) = self.writes.entry(number).or_default();
            write.changes.extend(share.changes);
            *bytes += share_bytes;
            self.bytes += share_bytes;
        }
        while let Some((&last, &(_, bytes))) = self.writes.last_key_value()
            && (last > self.through || self.bytes > max_bytes && self.writes.len() > 1)
        {
            self.writes.pop_last();
            self.bytes -= bytes;
            self.through = self.through.min(Snapshot(last.0 - 1));
        }
    }

    fn finish(self) -> HistoryPage {
        let sorted = |(number, (mut write, _)): (Snapshot, (Write, u64))| {
            write.changes.sort_by(|a, b| a.id().cmp(b.id()));
            (number, write)
        };
        let writes = self.writes.into_iter().map(sorted).collect();
        HistoryPage { writes, through: self.through, through_id: None, purged: self.purged }
    }
}
