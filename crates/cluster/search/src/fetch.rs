//! Documents by id, at both ends. Only a search's winners are ever fetched.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use tideline_index::View;
use tideline_model::{
    DocId, Document, Error, ErrorCode, Highlighter, Hit, Include, Marks, Pacer, RankKey, Result, Search,
    ShardId, Snapshot, TokenRule,
};
use tideline_protocol::Task;
use tideline_scheduler::{Phase, timed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::coordinator::Coordinator;
use crate::turns::in_turns;

/// With `Settings::fetch_bytes`, this keeps a large export from filling the streams that other
/// searches share.
const IDS_A_SHARD_AND_ROUND: usize = 512;
/// A highlight's range, and what the reply adds to it.
const HIGHLIGHT_BYTES: usize = 64;
/// A fetch of no more than this is an ordinary one, which larger ones must not keep out of a full node.
const ORDINARY_BYTES: usize = 1 << 20;

/// The memory for the documents that a coordinator collects.
pub(crate) struct ContentMemory {
    for_one: usize,
    free: Arc<Semaphore>,
}

/// One answer's part of the [`ContentMemory`].
pub(crate) struct Reservation {
    limit: usize,
    held: OwnedSemaphorePermit,
}

impl ContentMemory {
    pub fn new(for_one: usize) -> Self {
        let free = Semaphore::new(2 * for_one).into();
        Self { for_one, free }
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

    /// What it holds. Unless it is an ordinary one, what the other answers hold counts too.
    fn bytes_in_crowd(&self) -> u64 {
        let all_bytes = 2 * self.limit - self.held.semaphore().available_permits();
        (if self.held.num_permits() > ORDINARY_BYTES { all_bytes } else { self.held.num_permits() }) as u64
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

/// A shard's answer to a fetch. Its size is summed as it is decoded, while it is in that thread's cache.
#[derive(Deserialize)]
#[serde(from = "Vec<Option<Box<Document>>>")]
struct Page {
    documents: Vec<Option<Box<Document>>>,
    bytes: usize,
}

impl From<Vec<Option<Box<Document>>>> for Page {
    fn from(documents: Vec<Option<Box<Document>>>) -> Self {
        Self { bytes: documents.iter().flatten().map(|document| document.total_bytes()).sum(), documents }
    }
}

/// One text can take minutes to highlight, so this is done in short turns like any other long work.
async fn highlighted(
    mut hits: Vec<Hit>,
    search: Arc<Search>,
    rule: TokenRule,
    mut reservation: Reservation,
    mut pace: Pacer,
) -> Result<Vec<Hit>> {
    let highlighter = Highlighter::new(&search, rule, search.form.excerpt);
    pace.spend(highlighter.effort()).await;
    for hit in &mut hits {
        let Marks { highlights, anchor } = highlighter.marks_in_steps(text_of(hit), &mut pace).await?;
        reservation.grow(HIGHLIGHT_BYTES * highlights.len())?;
        (hit.highlights, hit.anchor) = (highlights, anchor);
    }
    Ok(hits)
}

fn text_of(hit: &Hit) -> &str {
    hit.document.as_ref().map_or("", |document| &document.text)
}

impl Coordinator<'_> {
    pub async fn document(&self, id: DocId) -> Result<(Snapshot, Option<Document>)> {
        let whole = Include { text: true, attributes: true, vector: true, highlights: false, passage: false };
        let mut documents =
            self.fetch([&id].into_iter(), whole, &mut self.searcher.content_memory.reserve()).await?;
        Ok((self.snapshot, documents.pop().flatten().map(|document| *document)))
    }

    pub async fn attributes(&self, ids: &[DocId]) -> Result<(Snapshot, Vec<Document>)> {
        let documents = self
            .fetch(
                ids.iter(),
                Include { attributes: true, ..Include::default() },
                &mut self.searcher.content_memory.reserve(),
            )
            .await?;
        let by_id = BTreeMap::from_iter(documents.into_iter().flatten().map(|it| (it.id.clone(), *it)));
        Ok((self.snapshot, by_id.into_values().collect()))
    }

    /// The winners, with what the search includes, apart from passages.
    pub async fn hits(&self, keys: Vec<RankKey>, search: &Arc<Search>) -> Result<Vec<Hit>> {
        let hit = |key, document| Hit { key, document, highlights: Vec::new(), anchor: None, passage: None };
        let highlights = search.include.highlights || search.form.excerpt;
        let include = Include { highlights, passage: false, ..search.include };
        if include == Include::default() {
            return Ok(keys.into_iter().map(|key| hit(key, None)).collect());
        }
        let mut reservation = self.searcher.content_memory.reserve();
        let documents =
            Box::pin(self.fetch(keys.iter().map(|key| &key.id), include, &mut reservation)).await?;
        let mut hits = Vec::with_capacity(keys.len());
        for (key, document) in keys.into_iter().zip(documents) {
            let document = document.ok_or_else(|| self.vanished(&key.id))?;
            hits.push(hit(key, Some(document)));
        }
        if !include.highlights {
            return Ok(hits);
        }
        let rule = self.collection.schema.token_rule;
        let work = highlighted(hits, search.clone(), rule, reservation, Pacer::within(&self.room));
        timed(Phase::Highlight, in_turns(&self.searcher.env, work)).await
    }

    /// The document of each id, if it exists at the snapshot.
    async fn fetch(
        &self,
        ids: impl Iterator<Item = &DocId>,
        include: Include,
        reservation: &mut Reservation,
    ) -> Result<Vec<Option<Box<Document>>>> {
        let ids = Vec::from_iter(ids);
        let mut wanted = BTreeMap::<ShardId, Vec<usize>>::new();
        for (place, id) in ids.iter().enumerate() {
            wanted.entry(self.collection.shard_of(id)).or_default().push(place);
        }
        let mut documents = vec![None; ids.len()];
        while !wanted.is_empty() {
            let next = |places: &Vec<usize>| {
                places.iter().rev().take(IDS_A_SHARD_AND_ROUND).map(|&place| ids[place].clone()).collect()
            };
            let parts: Vec<_> = wanted.iter().map(|(&shard, places)| (shard, next(places))).collect();
            for (shard, page) in self.gather::<Page>(&Task::Fetch(include), parts.into_iter()).await? {
                reservation.grow(page.bytes)?;
                // The memory for content is more than a full node has left.
                self.searcher.env.memory.check_room_for_search(0, reservation.bytes_in_crowd())?;
                let places = wanted.entry(shard).or_default();
                for (document, place) in page.documents.into_iter().zip(std::iter::from_fn(|| places.pop())) {
                    if document.as_ref().is_some_and(|document| document.id != *ids[place]) {
                        return Err(self.vanished(ids[place]));
                    }
                    documents[place] = document;
                }
            }
            wanted.retain(|_, places| !places.is_empty());
        }
        Ok(documents)
    }

    /// Replicas at one snapshot hold the same documents, so only a bug or damage can cause this.
    fn vanished(&self, id: &DocId) -> Error {
        let shard = self.collection.shard_of(id);
        Error::new(ErrorCode::ShardUnavailable, format!("a replica of shard {shard} lacks {id}")).at([shard])
    }
}

/// The included fields of the first of `ids`: at least one document, and about `bytes` at most.
pub(crate) async fn page(
    view: View,
    ids: Vec<DocId>,
    include: Include,
    bytes: usize,
) -> Result<Vec<Option<Document>>> {
    let (mut page, mut size) = (Vec::new(), 0);
    while page.len() < ids.len() && (page.is_empty() || size < bytes) {
        for document in view.documents(&ids[page.len()..], include.vector, bytes - size).await? {
            let document = document.map(|document| Document {
                id: document.id,
                text: if include.text || include.highlights { document.text } else { String::new() },
                vector: document.vector,
                attributes: if include.attributes { document.attributes } else { BTreeMap::new() },
                passages: if include.vector { document.passages } else { Vec::new() },
            });
            size += document.as_ref().map_or(1, Document::total_bytes);
            page.push(document);
        }
    }
    Ok(page)
}
