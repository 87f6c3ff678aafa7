//! Reads a collection's writes back from its shards, in order and a page at a time. Backups are made this way.

pub(crate) mod backups;
mod chains;
mod purges;
pub(crate) mod scopes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tideline_consensus::Log;
use tideline_index::View;
use tideline_model::{Author, Change, DocId, HistoryPage, NodeId, Result, ShardId, Snapshot, Write};
use tideline_runtime::{Charge, Env, Purpose};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::Collection;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::messages::{HistoryRange, Request};
use crate::settings::CHUNKS_PER_PAGE;
use crate::{Peers, Replicas, Settings};

const MAX_SHARDS_AT_ONCE: u64 = 16;
/// A shard answers with at least one whole document, however large. So one is asked at a time for each
/// such amount of `Settings::memory_bytes`, which is one for every 256 MiB of the node's limit.
const MEMORY_BYTES_PER_SHARD: u64 = 32 << 20;
/// A page of tiny changes takes several times its size, so a node that is nearly full makes shorter ones.
const SHRINKING_OF_PAGES: u64 = 4;
/// A write that is asked for whole is held as changes, as the body of the answer, and as its JSON.
const COPIES_OF_A_WHOLE_WRITE: u64 = 3;

pub(crate) fn shards_at_once(settings: &Settings) -> usize {
    (settings.memory_bytes / MEMORY_BYTES_PER_SHARD).clamp(1, MAX_SHARDS_AT_ONCE) as usize
}

/// A place in a collection's history: after a write, and perhaps after one id of the next write.
pub(crate) type Place = (Snapshot, Option<DocId>);
pub(crate) type ShardFilter<'a> = &'a (dyn Fn(ShardId) -> bool + Sync);

/// The shards' pages that have arrived so far, merged into one.
struct JoinedPages {
    /// Each change with its size, by the place just after it.
    changes: BTreeMap<Place, (Change, u64)>,
    authors: BTreeMap<Snapshot, Author>,
    bytes: u64,
    end: Place,
    purged: BTreeSet<Snapshot>,
}

/// Reads what the shards keep of earlier writes, from this node's replicas or from those of others.
pub struct History {
    env: Env,
    log: Arc<Log>,
    settings: Settings,
    peers: Arc<Peers>,
    replicas: Arc<Replicas>,
    /// Limits the pages that this node puts together.
    pages: Semaphore,
    /// Limits those that it reads from its replicas.
    reads: Semaphore,
}

impl History {
    pub(crate) fn new(replicas: Arc<Replicas>) -> Self {
        Self {
            env: replicas.env.clone(),
            log: replicas.log.clone(),
            settings: replicas.settings.clone(),
            peers: replicas.peers.clone(),
            pages: Semaphore::new(1),
            reads: Semaphore::new(shards_at_once(&replicas.settings)),
            replicas,
        }
    }

    /// Returns the first page of the writes after `after` and up to `through`. It has at least one write, if
    /// there is any, and only whole ones. It fails with `memory_full` if the first is too large for this node.
    pub async fn page(&self, collection: &str, after: Snapshot, through: Snapshot) -> Result<HistoryPage> {
        let mut page = self.page_in_pieces(collection, (after, None), through).await?;
        let mut memory = Vec::new();
        while page.through_id.is_some() {
            let (from, number) = ((page.through, page.through_id), Snapshot(page.through.0 + 1));
            let next = self.page_in_pieces(collection, from, number).await?;
            for (_, piece) in next.writes {
                let reserved =
                    self.env.memory.reserve(COPIES_OF_A_WHOLE_WRITE * bytes_of(&piece), Purpose::Retention);
                memory.push(reserved.map_err(|it| it.within(format_args!("reading write {number} whole")))?);
                page.writes[0].1.changes.extend(piece.changes);
            }
            page.purged.extend(next.purged);
            (page.through, page.through_id) = (next.through, next.through_id);
        }
        Ok(page)
    }

    /// Like [`Self::page`], but the page may be a piece of one large write. See [`HistoryPage::through_id`].
    pub async fn page_in_pieces(
        &self,
        collection: &str,
        from: Place,
        through: Snapshot,
    ) -> Result<HistoryPage> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(collection)?;
        let through = cluster_state.snapshot_for(collection, Some(through))?;
        self.history_of(collection, from, through, &|_| true).await
    }

    pub(crate) async fn history_of(
        &self,
        collection: &Collection,
        (after, after_id): Place,
        through: Snapshot,
        is_wanted: ShardFilter<'_>,
    ) -> Result<HistoryPage> {
        let count = collection.shard_ids().filter(|&shard| is_wanted(shard)).count() as u64;
        // A backup reads many pages of single shards at once. It limits their number itself, and they are smaller.
        let (turns, chunks) = if count == 1 { (0, CHUNKS_PER_PAGE / 4) } else { (1, CHUNKS_PER_PAGE) };
        let _turn = self.pages.acquire_many(turns).await.expect("the semaphore is never closed");
        let page_bytes = (self.settings.chunk_bytes * chunks).min(self.settings.memory_bytes / 4);
        // This is never refused, so that a node which is full can still be backed up.
        let _memory = self.env.memory.charge(page_bytes);
        let bytes = page_bytes / count.max(1);
        let piece_bytes = Some(self.settings.piece_bytes);
        let account = RequestContext::current().account;
        let mut touched = collection
            .shards_with_refs()
            .filter(|(it, shard)| is_wanted(it.shard) && shard.last_write() > after);
        let mut joined = JoinedPages::new(through);
        let mut asks = FuturesOrdered::new();
        loop {
            // The later shards are not asked for the writes that the page has no room for.
            let through = joined.last_write();
            for (shard_ref, shard) in touched.by_ref().take(shards_at_once(&self.settings) - asks.len()) {
                let (needs, after_id) = (shard.needed_for(through), after_id.clone());
                let range = HistoryRange {
                    shard: shard_ref,
                    needs,
                    after,
                    through,
                    bytes,
                    account,
                    piece_bytes,
                    after_id,
                };
                asks.push_back(async move {
                    let read_here = || self.read_history(range.clone(), self.peers.me());
                    self.peers
                        .ask_replicas(shard_ref, shard, read_here, || Request::History(range.clone()))
                        .await
                });
            }
            let Some(page) = asks.next().await else { return Ok(joined.finish()) };
            if count == 1 {
                return page;
            }
            joined.add(page?, page_bytes);
        }
    }

    pub(crate) async fn read_history(&self, range: HistoryRange, asker: NodeId) -> Result<HistoryPage> {
        let view = self.replicas.view(range.shard, range.needs, range.through, asker).await?;
        let _turn = self.turn_to_read(&view, range.after).await?;
        let is_full = self.env.memory.used_bytes() > self.env.memory.limit_bytes() / 10 * 9;
        let bytes = if is_full { range.bytes / SHRINKING_OF_PAGES } else { range.bytes };
        let piece_bytes =
            range.piece_bytes.map_or(usize::MAX, |it| it.min(self.settings.piece_bytes) as usize);
        let from = (range.after, range.after_id);
        let page = self
            .env
            .compute_in(Lane::Long, move || view.history_in_pieces(from, bytes as usize, piece_bytes));
        page.await.inspect_err(|_| self.replicas.report_damage(range.shard))
    }

    /// Waits for a turn to read the view's writes after `after`, and reserves the memory to list them.
    pub(crate) async fn turn_to_read(
        &self,
        view: &View,
        after: Snapshot,
    ) -> Result<(SemaphorePermit<'_>, Charge)> {
        let turn = self.reads.acquire().await.expect("the semaphore is never closed");
        let reserved = self.env.memory.reserve(view.memory_to_read_history(after), Purpose::Retention);
        Ok((turn, reserved.map_err(|error| error.within("reading the history"))?))
    }
}

fn bytes_of(write: &Write) -> u64 {
    let shared: usize = write.changes.windows(2).map(|pair| pair[1].bytes_shared_with(pair.first())).sum();
    (write.total_bytes() - shared + write.changes.iter().map(Change::overhead_bytes).sum::<usize>()) as u64
}

impl JoinedPages {
    fn new(through: Snapshot) -> Self {
        let (changes, authors, bytes, purged) = Default::default();
        Self { changes, authors, bytes, end: (through, None), purged }
    }

    /// The last write of which the page may hold anything.
    fn last_write(&self) -> Snapshot {
        Snapshot(self.end.0.0 + u64::from(self.end.1.is_some()))
    }

    /// Merges a shard's page in. The whole ends where the shortest page ends, since it might lack that shard's
    /// later changes, or earlier if it would be larger than `max_bytes`.
    fn add(&mut self, page: HistoryPage, max_bytes: u64) {
        self.purged.extend(page.purged);
        for (number, share) in page.writes {
            let bytes = bytes_of(&share) / share.changes.len().max(1) as u64;
            self.authors.extend(share.author.map(|author| (number, author)));
            for change in share.changes {
                self.changes.insert((Snapshot(number.0 - 1), Some(change.id().clone())), (change, bytes));
                self.bytes += bytes;
            }
        }
        self.end_at((page.through, page.through_id));
        while self.bytes > max_bytes
            && let Some(end) = self.earlier_end()
        {
            self.end_at(end);
        }
    }

    /// The end that leaves out the last of several writes, or else the last of several changes.
    fn earlier_end(&self) -> Option<Place> {
        let second_last = || self.changes.keys().nth_back(1).cloned();
        let (first, last) = (self.changes.keys().next()?.0, self.changes.keys().next_back()?.0);
        if first < last { Some((last, None)) } else { second_last() }
    }

    fn end_at(&mut self, end: Place) {
        self.end = end.min(self.end.clone());
        while let Some(last) = self.changes.last_entry().filter(|last| *last.key() > self.end) {
            self.bytes -= last.remove().1;
        }
    }

    fn finish(mut self) -> HistoryPage {
        // A piece of a write has a page to itself.
        if self.changes.keys().next().is_some_and(|first| first.0 < self.end.0) {
            self.end_at((self.end.0, None));
        }
        let mut writes = BTreeMap::<Snapshot, Write>::new();
        for ((before, _), (change, _)) in self.changes {
            writes.entry(Snapshot(before.0 + 1)).or_default().changes.push(change);
        }
        writes.iter_mut().for_each(|(number, write)| write.author = self.authors.remove(number));
        let (through, through_id) = self.end;
        HistoryPage { writes: writes.into_iter().collect(), through, through_id, purged: self.purged }
    }
}
