//! Loads a corpus into a collection, in parallel batches.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use tideline_corpus::{Corpus, Firm};
use tideline_model::{Change, Document, Write};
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

/// Writes the documents with these numbers, shows a progress bar, and returns how long it took.
/// Batches have idempotency keys, so an interrupted load can simply be run again.
pub async fn load(
    target: &Target,
    numbers: Range<u64>,
    document: impl Fn(u64) -> Document + Send + Sync + 'static,
) -> Result<Duration> {
    let size = batch_size(numbers.clone(), &document);
    let write = move |batch: Range<u64>| Write::new(batch.map(&document).map(Change::Upsert).collect());
    write_batches(target, numbers, size, write).await
}

/// Tags a firm's documents so many times in all, as years of review would have. It returns how long that took.
pub async fn age(target: &Target, firm: Firm, codings: u64) -> Result<Duration> {
    write_batches(target, AGING_CODINGS..AGING_CODINGS + codings, CODINGS_PER_BATCH, move |it| firm.write(it))
        .await
}

async fn write_batches(
    target: &Target,
    numbers: Range<u64>,
    size: u64,
    write: impl Fn(Range<u64>) -> Write + Send + Sync + 'static,
) -> Result<Duration> {
    let started = Instant::now();
    let style =
        ProgressStyle::with_template("loading {bar:40} {human_pos}/{human_len} documents, {eta} left")?;
    let progress = ProgressBar::new(numbers.end - numbers.start).with_style(style);
    let batches = numbers.clone().step_by(size as usize).map(|first| first..numbers.end.min(first + size));
    let write = Arc::new(write);
    let tasks = batches.map(|batch| {
        let target = target.clone();
        let (write, numbers) = (write.clone(), batch.clone());
        tokio::spawn(async move {
            let write = tokio::task::spawn_blocking(move || write(numbers)).await?;
            let key = format!("load-{}", write.digest());
            let sent = target
                .with_retries(batch.start / size, |node| node.write(&target.collection, &write, Some(&key)));
            sent.await.with_context(|| format!("can't load documents {batch:?}"))?;
            anyhow::Ok(batch.end - batch.start)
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

fn batch_size(numbers: Range<u64>, document: impl Fn(u64) -> Document) -> u64 {
    let bytes = |document: Document| document.content_bytes();
    let mean_bytes = numbers.take(SIZE_SAMPLES).map(document).map(bytes).sum::<usize>() / SIZE_SAMPLES;
    ((MAX_BATCH_BYTES / mean_bytes.max(1)) as u64).clamp(1, MAX_BATCH_DOCUMENTS)
}
