//! The corpus in the forms that other measurements need.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use serde_json::{Value, json};
use tideline_bench::Target;
use tideline_client::Client;
use tideline_corpus::{Corpus, Kind, Mix};
use tideline_model::{Document, Query, Ranking};

use crate::COLLECTION;

/// A prime, so that multiplying by it visits every document in a scattered order.
const SCATTER: u64 = 15_485_863;
const QUERIES: u64 = 1_024;
const DOCUMENTS_AT_ONCE: u64 = 16_384;

pub async fn rewrite(corpus: Corpus, url: &str) -> Result<Value> {
    let (target, count) =
        (Target::new(vec![Client::new(url)?], COLLECTION).await?, corpus.settings().documents);
    let time = tideline_bench::load(&target, &all_of(&corpus), move |n| corpus.document(n * SCATTER % count))
        .await?;
    Ok(json!({ "seconds": time.as_secs_f64() }))
}

pub async fn load(corpus: Corpus, url: &str, vectors: &Path) -> Result<Value> {
    let vectors = read_vectors(&corpus, vectors)?;
    let target = Target::new(vec![Client::new(url)?], COLLECTION).await?;
    target.create(COLLECTION, corpus.schema(), Some(1), None).await?;
    let numbers = all_of(&corpus);
    let document =
        move |number| Document { vector: Some(vectors[number as usize].clone()), ..corpus.document(number) };
    Ok(json!({ "seconds": tideline_bench::load(&target, &numbers, document).await?.as_secs_f64() }))
}

fn all_of(corpus: &Corpus) -> Vec<(String, Vec<u64>)> {
    vec![(COLLECTION.into(), (0..corpus.settings().documents).collect())]
}

/// From a file of raw f32.
pub fn read_vectors(corpus: &Corpus, path: &Path) -> Result<Vec<Vec<f32>>> {
    let vector = |bytes: &[u8]| bytes.as_chunks().0.iter().copied().map(f32::from_ne_bytes).collect();
    let vector_bytes = corpus.settings().dimensions as usize * size_of::<f32>();
    Ok(std::fs::read(path)?.chunks(vector_bytes).map(vector).collect())
}

pub fn raw_bytes(corpus: &Corpus) -> Value {
    json!({ "bytes": in_batches(corpus).flatten().map(|it| it.content_bytes()).sum::<usize>() })
}

pub fn save_vectors(corpus: &Corpus, documents: &Path, queries: &Path) -> Result<Value> {
    let mut file = File::create(documents)?;
    for batch in in_batches(corpus) {
        file.write_all(&to_bytes(batch.into_iter().filter_map(|document| document.vector)))?;
    }
    let mix = Mix { kinds: vec![(Kind::Vector, 1)], ..Mix::default() };
    let vectors = (0..QUERIES).filter_map(|number| match corpus.search(&mix, number).1.query {
        Query::Ranked(Ranking::Vector(vector)) => Some(vector),
        _ => None,
    });
    std::fs::write(queries, to_bytes(vectors))?;
    Ok(json!({}))
}

pub fn in_batches(corpus: &Corpus) -> impl Iterator<Item = Vec<Document>> {
    let count = corpus.settings().documents;
    let batches =
        (0..count).step_by(DOCUMENTS_AT_ONCE as usize).map(move |n| n..count.min(n + DOCUMENTS_AT_ONCE));
    batches.map(|batch| batch.into_par_iter().map(|number| corpus.document(number)).collect())
}

fn to_bytes(vectors: impl Iterator<Item = Vec<f32>>) -> Vec<u8> {
    vectors.flatten().flat_map(f32::to_ne_bytes).collect()
}
