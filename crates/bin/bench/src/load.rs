//! Loads a corpus into a collection, in parallel batches.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use tideline_corpus::{Corpus, Firm};
use tideline_model::{Change, Document, Schema, Write};
use tokio::time::Instant;

use crate::Target;

const MAX_BATCH_DOCUMENTS: u64 = 2_000;
/// This keeps a batch well below the limit on a request's body, even with its vectors in base64.
const MAX_BATCH_BYTES: usize = 16 << 20;
const CODINGS_PER_BATCH: u64 = 500;
/// The first coding of [`age`], which is above those of every stream of requests.
const AGING_CODINGS: u64 = 1 << 56;
const SIZE_SAMPLES: usize = 64;
const BATCHES_AT_ONCE: usize = 8;
/// This is far less than a merged segment holds, so each of those still has every matter.
const SORTED_RUN: usize = 20_000;

/// Some of a corpus's documents, as the names of their collections and their numbers in each.
pub type Slice = Vec<(String, Vec<u64>)>;

/// Creates the slice's collections, unless they exist.
pub async fn create(
    target: &Target,
    slice: &Slice,
    schema: &Schema,
    shards: Option<u32>,
    replicas: Option<u32>,
) -> Result<()> {
    let each = slice.iter().map(|(name, _)| target.create(name, schema.clone(), shards, replicas));
    stream::iter(each).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
}

/// Writes the slice's documents, shows a progress bar, and returns how long it took.
/// Batches have idempotency keys, so an interrupted load can simply be run again.
pub async fn load(
    target: &Target,
    slice: &Slice,
    document: impl Fn(u64) -> Document + Send + Sync + 'static,
) -> Result<Duration> {
    let size = batch_size(slice.iter().flat_map(|it| &it.1).copied(), &document);
    let write =
        move |batch: Vec<u64>| Write::new(batch.into_iter().map(&document).map(Change::Upsert).collect());
    write_batches(target, slice, size, write).await
}

/// Tags a firm's documents as years of review would have. Of so many codings it sends those of the slice's documents,
/// whose numbers must ascend. It returns how many that were, and how long they took.
pub async fn age(target: &Target, slice: &Slice, firm: Firm, codings: u64) -> Result<(usize, Duration)> {
    let documents = HashMap::<_, _>::from_iter(slice.iter().map(|(name, numbers)| (name.clone(), numbers)));
    let with_collection = |coding| {
        let number = firm.coded_by(coding);
        let name = firm.collection(&target.collection, firm.matter_of(number));
        documents.get(&name)?.binary_search(&number).is_ok().then_some((name, coding))
    };
    let mut own = BTreeMap::<String, Vec<u64>>::new();
    for (name, coding) in (AGING_CODINGS..AGING_CODINGS + codings).filter_map(with_collection) {
        own.entry(name).or_default().push(coding);
    }
    let (count, own) = (own.values().map(Vec::len).sum(), Vec::from_iter(own));
    Ok((count, write_batches(target, &own, CODINGS_PER_BATCH, move |it| firm.write(it)).await?))
}

async fn write_batches(
    target: &Target,
    slice: &Slice,
    size: u64,
    write: impl Fn(Vec<u64>) -> Write + Send + Sync + 'static,
) -> Result<Duration> {
    let started = Instant::now();
    let style =
        ProgressStyle::with_template("loading {bar:40} {human_pos}/{human_len} documents, {eta} left")?;
    let progress = ProgressBar::new(slice.iter().map(|it| it.1.len() as u64).sum()).with_style(style);
    let batches = slice.iter().flat_map(|(name, all)| all.chunks(size as usize).map(move |it| (name, it)));
    let write = Arc::new(write);
    let tasks = (0..).zip(batches).map(|(turn, (name, batch))| {
        let (target, write, name, numbers) = (target.clone(), write.clone(), name.clone(), batch.to_vec());
        let (first, count) = (batch[0], batch.len() as u64);
        tokio::spawn(async move {
            let write = tokio::task::spawn_blocking(move || write(numbers)).await?;
            let key = format!("load-{}", write.digest());
            let sent = target.with_retries(turn, |node| node.write(&name, &write, Some(&key)));
            sent.await.with_context(|| format!("can't load the batch from {first} on into {name}"))?;
            anyhow::Ok(count)
        })
    });
    let mut loaded = stream::iter(tasks).buffer_unordered(BATCHES_AT_ONCE);
    while let Some(documents) = loaded.try_next().await? {
        progress.inc(documents?);
    }
    progress.finish_and_clear();
    Ok(started.elapsed())
}

/// The numbers of the documents whose ids belong to one of `shards` shards. Short runs of them
/// are sorted by matter, since a commit grows with the matters in its write, and every node gets it.
pub fn numbers_in_shard(corpus: &Corpus, shard: u32, shards: u32) -> Vec<u64> {
    let is_in_shard = |&number: &u64| Corpus::id(number).shard(shards).0 == shard;
    let mut numbers: Vec<u64> =
        (0..corpus.settings().documents).into_par_iter().filter(is_in_shard).collect();
    for run in numbers.chunks_mut(SORTED_RUN) {
        run.sort_by_cached_key(|&number| corpus.matter_of(number));
    }
    numbers
}

fn batch_size(numbers: impl Iterator<Item = u64>, document: impl Fn(u64) -> Document) -> u64 {
    let bytes = |document: Document| document.content_bytes();
    let mean_bytes = numbers.take(SIZE_SAMPLES).map(document).map(bytes).sum::<usize>() / SIZE_SAMPLES;
    ((MAX_BATCH_BYTES / mean_bytes.max(1)) as u64).clamp(1, MAX_BATCH_DOCUMENTS)
}
