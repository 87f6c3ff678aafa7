//! Has the shards cut the hits' excerpts, so that their texts needn't travel. Both ends are here.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_index::View;
use tideline_model::{
    DocId, Document, Excerpt, ExcerptQuery, Highlighter, Hit, Include, Pacer, RankKey, Result, Search,
};
use tideline_protocol::Task;

use crate::coordinator::Coordinator;
use crate::fetch::{self, Fetched};

/// A shard reads up to this many times the bytes that it may send, since a text can be far larger than its excerpt.
const READ_FACTOR: usize = 64;
/// The effort of reading one document and one of its bytes, in the units of [`Pacer::spend`].
const DOCUMENT_EFFORT: usize = 5_000;
const BYTE_EFFORT: usize = 1;

/// A document without its text.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpted {
    document: Box<Document>,
    excerpt: Box<Excerpt>,
}

impl Fetched for Excerpted {
    fn id(&self) -> &DocId {
        &self.document.id
    }

    fn bytes(&self) -> usize {
        self.document.total_bytes() + self.excerpt.bytes() + size_of_val(&self.excerpt.parts[..])
    }
}

impl Coordinator<'_> {
    /// Whether the search wants nothing of the texts but their excerpts.
    pub fn leaves_excerpts_to_shards(&self, search: &Search) -> bool {
        search.form.excerpt && !search.include.text && !search.include.highlights
    }

    pub async fn hits_with_excerpts(&self, keys: Vec<RankKey>, search: &Arc<Search>) -> Result<Vec<Hit>> {
        let query = ExcerptQuery::new(search, self.collection.schema.token_rule);
        let task = Task::Excerpts(search.include, Arc::new(query));
        let ids = keys.iter().map(|key| &key.id);
        let fetched = self.fetch(ids, &task, &mut self.searcher.content_memory.reserve()).await?;
        let hit = |(key, fetched): (RankKey, Option<Excerpted>)| {
            let Excerpted { document, excerpt } = fetched.ok_or_else(|| self.vanished(&key.id))?;
            Ok(Hit { excerpt: Some(excerpt), ..fetch::hit(key, Some(document)) })
        };
        keys.into_iter().zip(fetched).map(hit).collect()
    }
}

/// Like [`fetch::page`], with excerpts in place of the texts.
pub(crate) async fn page(
    view: View,
    ids: Vec<DocId>,
    (include, query): (Include, Arc<ExcerptQuery>),
    bytes: usize,
    mut pace: Pacer,
) -> Result<Vec<Option<Excerpted>>> {
    let highlighter = Highlighter::for_excerpts(&query);
    pace.spend(highlighter.effort()).await;
    let (mut page, mut sent, mut read) = (Vec::new(), 0, 0);
    while page.len() < ids.len() && sent < bytes && read < READ_FACTOR * bytes {
        let documents = fetch::read(&view, &ids[page.len()..], include, bytes - sent).await?;
        let size = documents.iter().flatten().map(Document::total_bytes).sum::<usize>();
        let _documents = pace.room.hold(size)?;
        pace.spend(DOCUMENT_EFFORT * documents.len() + BYTE_EFFORT * size).await;
        read += size;
        for document in documents {
            let mut excerpted = None;
            if let Some(document) = document {
                let marks = highlighter.marks_in_steps(&document.text, &mut pace).await?;
                let excerpt = Excerpt::new(&document.text, &marks).into();
                excerpted = Some(Excerpted { document: fetch::included(document, include).into(), excerpt });
            }
            sent += excerpted.as_ref().map_or(1, Fetched::bytes);
            page.push(excerpted);
        }
    }
    Ok(page)
}
