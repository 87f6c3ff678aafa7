//! Documents by id, at both ends. Only a search's winners are ever fetched.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_index::View;
use tideline_model::{
    DocId, Document, Error, ErrorCode, Hit, Include, RankKey, Result, Search, ShardId, Snapshot, highlights,
};
use tideline_protocol::Task;
use tideline_runtime::Env;
use tideline_scheduler::{Lane, Phase, timed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::coordinator::Coordinator;

/// With `Settings::fetch_bytes`, this keeps a large export from filling the streams that other
/// searches share.
const IDS_A_SHARD_AND_ROUND: usize = 512;
/// A highlight's range, and what the reply adds to it.
const HIGHLIGHT_BYTES: usize = 64;
/// A short turn of highlighting ends after this much text, or after some milliseconds' worth of steps.
const TURN_TEXT_BYTES: usize = 256 << 10;
const TURN_STEPS: u64 = 1 << 20;

/// The memory and the threads for the documents that a coordinator collects.
pub(crate) struct ContentMemory {
    for_one: usize,
    free: Arc<Semaphore>,
    /// One text can take minutes to highlight, and writes need the threads for long turns too.
    long_highlighting: Semaphore,
}

/// One answer's part of the [`ContentMemory`].
pub(crate) struct Reservation {
    limit: usize,
    held: OwnedSemaphorePermit,
}

/// Hits, of which the first `done` have their highlights.
struct Highlighting {
    hits: Vec<Hit>,
    done: usize,
    search: Search,
    reservation: Reservation,
}

impl ContentMemory {
    pub fn new(for_one: usize) -> Self {
        let free = Semaphore::new(2 * for_one).into();
        Self { for_one, free, long_highlighting: Semaphore::new(Lane::SPARE_LONG_THREADS) }
    }

    pub fn reserve(&self) -> Reservation {
        Reservation {
            limit: self.for_one,
            held: self.free.clone().try_acquire_many_owned(0).expect("it is never closed"),
        }
    }
}

impl Reservation {
    fn grow(&mut self, bytes: usize) -> Result<()> {
        if self.held.num_permits() + bytes > self.limit {
            let message = format!(
                "include: the hits hold over {} MiB; page through them with a smaller k",
                self.limit >> 20
            );
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        self.take(bytes)
    }

    /// Reserves memory beyond the limit for one answer, for data that has a limit of its own.
    pub fn take(&mut self, bytes: usize) -> Result<()> {
        let more = self.held.semaphore().clone().try_acquire_many_owned(bytes as u32);
        self.held.merge(more.map_err(|_| {
            Error::new(ErrorCode::Overloaded, "this node holds too many documents and related values")
        })?);
        Ok(())
    }
}

impl Highlighting {
    /// A long turn does the next hit. A short one does as many as it can, which may be none.
    async fn take_turn(mut self, env: &Env, lane: Lane) -> Result<Self> {
        // A turn that has begun would outlive a search that is dropped, so it watches this to know when to stop.
        let waiting = Arc::new(());
        let waiter = Arc::downgrade(&waiting);
        let (max_steps, end) = match lane {
            Lane::Short | Lane::Batch => (TURN_STEPS, self.done + self.hits_for_short_turn()),
            Lane::Long => (u64::MAX, self.done + 1),
        };
        let work = move || {
            let steps = Cell::new(0);
            let must_stop = || steps.replace(steps.get() + 1) >= max_steps || waiter.strong_count() == 0;
            while let Some(hit) = self.hits[..end].get_mut(self.done)
                && let Ok(marked) = highlights(text_of(hit), &self.search, &must_stop)
            {
                self.reservation.grow(HIGHLIGHT_BYTES * marked.len())?;
                hit.highlights = marked;
                self.done += 1;
            }
            Ok(self)
        };
        env.compute_in(lane, work).await
    }

    fn hits_for_short_turn(&self) -> usize {
        let mut bytes = 0;
        let fits = |hit: &&Hit| {
            bytes += text_of(hit).len();
            bytes <= TURN_TEXT_BYTES
        };
        self.hits[self.done..].iter().take_while(fits).count()
    }

    async fn finish(mut self, env: &Env, memory: &ContentMemory) -> Result<Vec<Hit>> {
        while self.done < self.hits.len() {
            let done_before = self.done;
            self = self.take_turn(env, Lane::Short).await?;
            if self.done == done_before {
                let _place = memory.long_highlighting.acquire().await.expect("it is never closed");
                self = self.take_turn(env, Lane::Long).await?;
                assert!(self.done > done_before, "highlighting stopped while its search was waiting");
            }
        }
        Ok(self.hits)
    }
}

fn text_of(hit: &Hit) -> &str {
    hit.document.as_ref().map_or("", |document| &document.text)
}

impl Coordinator<'_> {
    pub async fn document(&self, id: DocId) -> Result<(Snapshot, Option<Document>)> {
        let whole = Include { text: true, attributes: true, vector: true, highlights: false };
        let mut documents =
            self.fetch([&id].into_iter(), whole, &mut self.searcher.content_memory.reserve()).await?;
        Ok((self.snapshot, documents.remove(&id)))
    }

    pub async fn attributes(&self, ids: &[DocId]) -> Result<(Snapshot, Vec<Document>)> {
        let documents = self
            .fetch(
                ids.iter(),
                Include { attributes: true, ..Include::default() },
                &mut self.searcher.content_memory.reserve(),
            )
            .await?;
        Ok((self.snapshot, documents.into_values().collect()))
    }

    /// The winners, with what the search includes.
    pub async fn hits(&self, keys: Vec<RankKey>, search: Search) -> Result<Vec<Hit>> {
        let hit = |key, document| Hit { key, document, highlights: Vec::new() };
        if search.include == Include::default() {
            return Ok(keys.into_iter().map(|key| hit(key, None)).collect());
        }
        let mut reservation = self.searcher.content_memory.reserve();
        let mut documents =
            self.fetch(keys.iter().map(|key| &key.id), search.include, &mut reservation).await?;
        let mut hits = Vec::with_capacity(keys.len());
        for key in keys {
            let document = documents.remove(&key.id).ok_or_else(|| self.vanished(&key.id))?;
            hits.push(hit(key, Some(Box::new(document))));
        }
        if !search.include.highlights {
            return Ok(hits);
        }
        let highlighting = Highlighting { hits, done: 0, search, reservation };
        timed(Phase::Highlight, highlighting.finish(&self.searcher.env, &self.searcher.content_memory)).await
    }

    /// Those of the documents that exist at the snapshot.
    async fn fetch(
        &self,
        ids: impl Iterator<Item = &DocId>,
        include: Include,
        reservation: &mut Reservation,
    ) -> Result<BTreeMap<DocId, Document>> {
        let mut wanted = BTreeMap::<ShardId, Vec<DocId>>::new();
        for id in ids {
            wanted.entry(id.shard(self.collection.shard_count())).or_default().push(id.clone());
        }
        let mut documents = BTreeMap::new();
        while !wanted.is_empty() {
            let next = |ids: &Vec<DocId>| ids.iter().rev().take(IDS_A_SHARD_AND_ROUND).cloned().collect();
            let parts: Vec<_> = wanted.iter().map(|(&shard, ids)| (shard, next(ids))).collect();
            let pages =
                self.gather::<Vec<Option<Document>>>(&Task::Fetch(include), parts.into_iter()).await?;
            for (shard, page) in pages {
                let ids = wanted.entry(shard).or_default();
                ids.truncate(ids.len().saturating_sub(page.len()));
                reservation.grow(page.iter().flatten().map(Document::total_bytes).sum())?;
                documents.extend(page.into_iter().flatten().map(|document| (document.id.clone(), document)));
            }
            wanted.retain(|_, ids| !ids.is_empty());
        }
        Ok(documents)
    }

    /// Replicas at one snapshot hold the same documents, so only a bug or damage can cause this.
    fn vanished(&self, id: &DocId) -> Error {
        let shard = id.shard(self.collection.shard_count());
        Error::new(ErrorCode::ShardUnavailable, format!("a replica of shard {shard} lacks {id}")).at([shard])
    }
}

/// The included fields of the first of `ids`: at least one document, and about `bytes` at most.
pub(crate) fn page(
    view: &View,
    ids: &[DocId],
    include: Include,
    bytes: usize,
) -> Result<Vec<Option<Document>>> {
    let mut page = Vec::new();
    let mut size = 0;
    for id in ids {
        let document = view.document(id)?.map(|document| Document {
            id: document.id,
            text: if include.text || include.highlights { document.text } else { String::new() },
            vector: document.vector.filter(|_| include.vector),
            attributes: if include.attributes { document.attributes } else { BTreeMap::new() },
        });
        size += document.as_ref().map_or(1, Document::total_bytes);
        page.push(document);
        if size >= bytes {
            break;
        }
    }
    Ok(page)
}
