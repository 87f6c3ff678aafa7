//! Small writes beside the searches.
//!
//! Each replaces a document with itself. The node must log, index and merge it like any other, and hide the old version,
//! but no answer changes. So the hits that were found beforehand still check every answer, at every snapshot.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tideline_bench::arrivals;
use tideline_corpus::SeededRng;
use tideline_model::{Change, DocId, Document, Write};
use tideline_node::{Node, WriteTarget};
use tokio::time::{Instant, sleep_until};

use crate::shard::COLLECTION;

pub struct Writes {
    rate: f64,
    documents: Vec<Document>,
    sent: AtomicUsize,
}

impl Writes {
    /// Fetches the documents to write. If they are hits, a version that is lost or found twice makes an answer wrong.
    pub async fn prepare(node: &Node, rate: f64, ids: BTreeSet<DocId>) -> Result<Self> {
        let mut documents = Vec::new();
        for id in ids.into_iter().filter(|_| rate > 0.0) {
            let (_, document) = node.searcher.document(COLLECTION, id, None).await?;
            documents.push(document.context("a hit has no document")?);
        }
        Ok(Self { rate, documents, sent: AtomicUsize::new(0) })
    }

    /// Sends each write when it is due, for so long. It fails if any write does.
    pub async fn send(&self, node: &Node, length: Duration) -> Result<()> {
        let began = Instant::now();
        let write = async |offset| {
            sleep_until(began + offset).await;
            let turn = self.sent.fetch_add(1, Relaxed);
            let document =
                self.documents.get(turn % self.documents.len().max(1)).context("no search has a hit")?;
            let write = Write::new(vec![Change::Upsert(document.clone())]);
            anyhow::Ok(node.write(WriteTarget::new(COLLECTION), write).await?)
        };
        let rng = SeededRng::new(&[self.sent.load(Relaxed) as u64]);
        try_join_all(arrivals(self.rate, length, rng).into_iter().map(write)).await.map(drop)
    }
}
