//! Loads the demo's documents into its cluster.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tideline_client::{Client, retry};
use tideline_corpus::litigation;
use tideline_model::{Change, Write};

const BATCH_DOCUMENTS: u64 = 2_000;
const BATCHES_AT_ONCE: usize = 8;
pub const MAX_RETRIES: usize = 100;

/// Writes the first `documents` of the sample case, spread over `nodes`, and shows a progress bar.
pub async fn load(nodes: &[Client], collection: &str, documents: u64) -> Result<()> {
    let style =
        ProgressStyle::with_template("loading {bar:40} {human_pos}/{human_len} documents, {eta} left")?;
    let progress = &ProgressBar::new(documents).with_style(style);
    let batches = (0..documents).step_by(BATCH_DOCUMENTS as usize).zip(nodes.iter().cycle());
    let write_batch = async |(first, node): (u64, &Client)| {
        let numbers = first..documents.min(first + BATCH_DOCUMENTS);
        let changes = numbers.map(|number| Change::Upsert(litigation::document(number)));
        let write = tokio::task::spawn_blocking(|| Write::new(changes.collect())).await?;
        // The idempotency key makes it safe to send a batch again.
        let key = format!("load-{first}");
        retry(|_| node.write(collection, &write, Some(&key)), |failures, _| failures < MAX_RETRIES)
            .await
            .context("can't load the documents")?;
        progress.inc(write.changes.len() as u64);
        anyhow::Ok(())
    };
    stream::iter(batches).map(Ok).try_for_each_concurrent(BATCHES_AT_ONCE, write_batch).await?;
    progress.finish_and_clear();
    Ok(())
}
