//! Looks up one detail of each of a search's hits, at both ends: its group, or its best passage.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tideline_index::View;
use tideline_model::{
    BestPassage, DocId, Document, Error, ErrorCode, Held, Hit, RankKey, Result, Search, ShardId, Value,
};
use tideline_protocol::Task;
use tideline_transport::encode;

use crate::coordinator::Coordinator;

/// A shard answers for only as many ids as fit in `Settings::fetch_bytes`, and the others are sent again.
const IDS_A_SHARD_AND_ROUND: usize = 1024;
/// A shard also stops once it has read this many times as many bytes, since a document can be far larger
/// than its detail.
const READ_FACTOR: usize = 16;

impl Coordinator<'_> {
    /// Like [`Self::hits`], for a search that includes the best passages.
    pub async fn hits_with_passages(&self, keys: Vec<RankKey>, search: &Arc<Search>) -> Result<Vec<Hit>> {
        let task = Task::BestPassages(search.query.vector().expect("validation requires a vector").to_vec());
        let ids = Vec::from_iter(keys.iter().map(|key| key.id.clone()));
        let (mut hits, (passages, held)) =
            futures::try_join!(self.hits(keys, search), self.ask_about_hits(&task, &ids))?;
        held.into_iter().for_each(|held| self.keep(held));
        hits.iter_mut().zip(passages).for_each(|(hit, passage)| hit.passage = passage);
        Ok(hits)
    }

    /// The answer to a [`Task::Groups`] or [`Task::BestPassages`] for each id, and their memory.
    pub async fn ask_about_hits<T: DeserializeOwned + Send + 'static>(
        &self,
        task: &Task,
        ids: &[DocId],
    ) -> Result<(Vec<Option<T>>, Vec<Held>)> {
        let mut wanted = BTreeMap::<ShardId, Vec<usize>>::new();
        for (place, id) in ids.iter().enumerate() {
            wanted.entry(self.shard_of(id)).or_default().push(place);
        }
        let (mut details, mut held) = (Vec::from_iter(ids.iter().map(|_| None)), Vec::new());
        while !wanted.is_empty() {
            let next = |places: &[usize]| {
                places.iter().rev().take(IDS_A_SHARD_AND_ROUND).map(|&it| ids[it].clone()).collect()
            };
            let parts = Vec::from_iter(wanted.iter().map(|(&shard, places)| (shard, next(places))));
            let (pages, memory) = self.gather_held::<Vec<Option<T>>>(task, parts.into_iter()).await?;
            held.push(memory);
            for (shard, page) in pages {
                let places = wanted.entry(shard).or_default();
                let answered = places.drain(places.len().saturating_sub(page.len())..).rev();
                answered.zip(page).for_each(|(place, detail)| details[place] = detail);
            }
            wanted.retain(|_, places| !places.is_empty());
        }
        Ok((details, held))
    }
}

/// A shard's answer to a [`Task::Groups`].
pub(crate) async fn groups(view: View, ids: Vec<DocId>, by: String, bytes: usize) -> Result<Bytes> {
    let group = |mut document: Document| match document.attributes.remove(&by) {
        Some(Value::Keyword(group)) => Some(group),
        _ => None,
    };
    page(view.attributes(&ids, READ_FACTOR * bytes).await?, bytes, group, String::len)
}

/// A shard's answer to a [`Task::BestPassages`].
pub(crate) async fn best_passages(
    view: View,
    ids: Vec<DocId>,
    query: Vec<f32>,
    bytes: usize,
) -> Result<Bytes> {
    view.schema().check_vector(&query)?;
    let best = |document: Document| document.best_passage(&query);
    page(view.documents(&ids, true, READ_FACTOR * bytes).await?, bytes, best, |it: &BestPassage| {
        it.text.len()
    })
}

/// The details of the first of the documents: at least one, and about `bytes` of them at most.
fn page<T: Serialize>(
    documents: Vec<Option<Document>>,
    bytes: usize,
    detail_of: impl Fn(Document) -> Option<T>,
    size_of: impl Fn(&T) -> usize,
) -> Result<Bytes> {
    let (mut page, mut size) = (Vec::new(), 0);
    for document in documents {
        let detail = detail_of(document.ok_or_else(lacks_hit)?);
        size += detail.as_ref().map_or(1, &size_of);
        page.push(detail);
        if size >= bytes {
            break;
        }
    }
    Ok(encode(&page))
}

/// Replicas at one snapshot hold the same documents, so only a bug or damage can cause this.
fn lacks_hit() -> Error {
    Error::new(ErrorCode::ShardUnavailable, "a replica lacks one of the hits")
}
