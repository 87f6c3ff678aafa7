//! Documents by id, at both ends. Only a search's winners are ever fetched.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tideline_index::View;
use tideline_model::{
    DocId, Document, Error, ErrorCode, Excerpt, Highlighter, Hit, Include, Pacer, RankKey, Result, Search,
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

/// What a shard sends of one document.
pub(crate) trait Fetched: DeserializeOwned + Send + 'static {
    fn id(&self) -> &DocId;
    fn bytes(&self) -> usize;
}

impl Fetched for Box<Document> {
    fn id(&self) -> &DocId {
        &self.id
    }

    fn bytes(&self) -> usize {
        self.total_bytes()
    }
}

/// A shard's answer to a fetch. Its size is summed as it is decoded, while it is in that thread's cache.
#[derive(Deserialize)]
#[serde(from = "Vec<Option<T>>", bound = "T: Fetched")]
struct Page<T> {
    documents: Vec<Option<T>>,
    bytes: usize,
}

impl<T: Fetched> From<Vec<Option<T>>> for Page<T> {
    fn from(documents: Vec<Option<T>>) -> Self {
        Self { bytes: documents.iter().flatten().map(T::bytes).sum(), documents }
    }
}

pub(crate) fn hit(key: RankKey, document: Option<Box<Document>>) -> Hit {
    Hit { key, document, highlights: Vec::new(), excerpt: None, passage: None }
}

/// One text can take minutes to highlight, so this is done in short turns like any other long work.
async fn highlighted(
    mut hits: Vec<Hit>,
    search: Arc<Search>,
    rules: Vec<TokenRule>,
    mut reservation: Reservation,
    mut pace: Pacer,
) -> Result<Vec<Hit>> {
    let mut highlighters = BTreeMap::new();
    for (hit, rule) in hits.iter_mut().zip(rules) {
        let mut effort = 0;
        let highlighter = highlighters.entry(u32::from(rule)).or_insert_with(|| {
            let new = Highlighter::new(&search, rule, search.form.excerpt);
            effort = new.effort();
            new
        });
        pace.spend(effort).await;
        let marks = highlighter.marks_in_steps(text_of(hit), &mut pace).await?;
        reservation.grow(HIGHLIGHT_BYTES * marks.highlights.len())?;
        hit.excerpt = search.form.excerpt.then(|| Excerpt::new(text_of(hit), &marks).into());
        hit.highlights = marks.highlights;
    }
    Ok(hits)
}

fn text_of(hit: &Hit) -> &str {
    hit.document.as_ref().map_or("", |document| &document.text)
}

impl Coordinator<'_> {
    pub async fn document(&self, id: DocId) -> Result<(Snapshot, Option<Document>)> {
        let whole = Include { text: true, attributes: true, vector: true, highlights: false, passage: false };
        let mut documents: Vec<Option<Box<Document>>> = self
            .fetch([&id].into_iter(), &Task::Fetch(whole), &mut self.searcher.content_memory.reserve())
            .await?;
        Ok((self.snapshot, documents.pop().flatten().map(|document| *document)))
    }

    pub async fn attributes(&self, ids: &[DocId]) -> Result<(Snapshot, Vec<Document>)> {
        let task = Task::Fetch(Include { attributes: true, ..Include::default() });
        let documents = self
            .fetch::<Box<Document>>(ids.iter(), &task, &mut self.searcher.content_memory.reserve())
            .await?;
        let by_id = BTreeMap::from_iter(documents.into_iter().flatten().map(|it| (it.id.clone(), *it)));
        Ok((self.snapshot, by_id.into_values().collect()))
    }

    /// The winners, with what the search includes, apart from passages.
    pub async fn hits(&self, keys: Vec<RankKey>, search: &Arc<Search>) -> Result<Vec<Hit>> {
        if self.leaves_excerpts_to_shards(search) && self.has_one_token_rule() {
            return Box::pin(self.hits_with_excerpts(keys, search)).await;
        }
        let highlights = search.include.highlights || search.form.excerpt;
        let include = Include { highlights, passage: false, ..search.include };
        if include == Include::default() {
            return Ok(keys.into_iter().map(|key| hit(key, None)).collect());
        }
        let mut reservation = self.searcher.content_memory.reserve();
        let task = Task::Fetch(include);
        let documents = Box::pin(self.fetch(keys.iter().map(|key| &key.id), &task, &mut reservation)).await?;
        let mut hits = Vec::with_capacity(keys.len());
        for (key, document) in keys.into_iter().zip(documents) {
            let document = document.ok_or_else(|| self.vanished(&key.id))?;
            hits.push(hit(key, Some(document)));
        }
        if !include.highlights {
            return Ok(hits);
        }
        let rules = hits.iter().map(|hit| self.token_rule_of(&hit.key.id)).collect();
        let work = highlighted(hits, search.clone(), rules, reservation, Pacer::within(&self.room));
        timed(Phase::Highlight, in_turns(&self.searcher.env, work)).await
    }

    /// What the task fetches of each id's document, if that exists at the snapshot.
    pub async fn fetch<T: Fetched>(
        &self,
        ids: impl Iterator<Item = &DocId>,
        task: &Task,
        reservation: &mut Reservation,
    ) -> Result<Vec<Option<T>>> {
        let ids = Vec::from_iter(ids);
        let mut wanted = BTreeMap::<ShardId, Vec<usize>>::new();
        for (place, id) in ids.iter().enumerate() {
            wanted.entry(self.shard_of(id)).or_default().push(place);
        }
        let mut documents = Vec::from_iter(ids.iter().map(|_| None));
        while !wanted.is_empty() {
            let next = |places: &Vec<usize>| {
                places.iter().rev().take(IDS_A_SHARD_AND_ROUND).map(|&place| ids[place].clone()).collect()
            };
            let parts: Vec<_> = wanted.iter().map(|(&shard, places)| (shard, next(places))).collect();
            for (shard, page) in self.gather::<Page<T>>(task, parts.into_iter()).await? {
                reservation.grow(page.bytes)?;
                // The memory for content is more than a full node has left.
                self.searcher.env.memory.check_room_for_search(0, reservation.bytes_in_crowd())?;
                let places = wanted.entry(shard).or_default();
                for (document, place) in page.documents.into_iter().zip(std::iter::from_fn(|| places.pop())) {
                    if document
                        .as_ref()
                        .is_some_and(|document| document.id().as_str() != self.own_id(ids[place]))
                    {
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
    pub fn vanished(&self, id: &DocId) -> Error {
        let (shard, id) = (self.shard_of(id), self.own_id(id));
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
        for document in read(&view, &ids[page.len()..], include, bytes - size).await? {
            let document = document.map(|document| included(document, include));
            size += document.as_ref().map_or(1, Document::total_bytes);
            page.push(document);
        }
    }
    Ok(page)
}

/// Like [`View::documents`]. Each has its text, and at least the other fields that are included.
pub(crate) async fn read(
    view: &View,
    ids: &[DocId],
    include: Include,
    bytes: usize,
) -> Result<Vec<Option<Document>>> {
    match include.attributes || include.vector {
        true => view.documents(ids, include.vector, bytes).await,
        false => view.texts(ids, bytes).await,
    }
}

/// The document without the fields that are not included.
pub(crate) fn included(document: Document, include: Include) -> Document {
    Document {
        id: document.id,
        text: if include.text || include.highlights { document.text } else { String::new() },
        vector: document.vector,
        attributes: if include.attributes { document.attributes } else { BTreeMap::new() },
        passages: if include.vector { document.passages } else { Vec::new() },
        salt: None,
    }
}
