//! Asks the collection's model for the vectors that a batch lacks.

use std::time::{Duration, Instant};

use tideline_api::{EmbedRequest, TextRole};
use tideline_model::{Change, Document, Error, Metric, Snapshot, Write};

use crate::data::Remote;

/// A transformer on one core takes a fifth of a second for a text, and several batches are embedded at
/// once. Calls of a fixed size would then pass the node's timeout, and each retry would add to the queue.
/// Short calls also let searches by meaning through during an import.
const WANTED_CALL_TIME: Duration = Duration::from_secs(2);

/// Sends one batch, after the collection's model, if it has one, has supplied the missing vectors.
pub async fn embed_and_write(
    remote: &Remote,
    mut write: Write,
    key: &str,
) -> tideline_client::Result<Snapshot> {
    if remote.schema.model.is_some() {
        embed_missing(remote, &mut write).await?;
    }
    let write = &write;
    remote.nodes.with_retries(|node| async move { node.write(&remote.name, write, Some(key)).await }).await
}

/// Gives a vector to each document that has a text and no vector.
async fn embed_missing(remote: &Remote, write: &mut Write) -> tideline_client::Result<()> {
    let mut missing: Vec<&mut Document> = Vec::new();
    for change in &mut write.changes {
        if let Change::Upsert(document) = change
            && document.vector.is_none()
            && !document.text.trim().is_empty()
        {
            missing.push(document);
        }
    }
    let mut rest = &mut missing[..];
    let mut call_size = 1;
    while !rest.is_empty() {
        let (documents, later) = rest.split_at_mut(call_size.min(rest.len()));
        let texts = documents.iter().map(|document| document.text.clone()).collect();
        let began = Instant::now();
        let vectors = remote.embed(texts, TextRole::Document).await?;
        call_size = next_call_size(call_size, began.elapsed());
        for (document, vector) in documents.iter_mut().zip(vectors) {
            let vector: Vec<f32> = vector.into();
            if remote.schema.metric == Metric::Cosine && vector.iter().all(|&it| it == 0.0) {
                let advice = "which the cosine metric can't score; give it a vector or leave it out";
                let cause = format!("the model gives {} the zero vector, {advice}", document.id);
                return Err(tideline_client::Failure::Refused(Error::invalid(cause)));
            }
            document.vector = Some(vector);
        }
        rest = later;
    }
    Ok(())
}

/// As many texts as would have taken the wanted time, but at most twice as many as in the last call.
fn next_call_size(last_size: usize, took: Duration) -> usize {
    let fitting = last_size as f64 * WANTED_CALL_TIME.div_duration_f64(took);
    (fitting as usize).clamp(1, EmbedRequest::MAX_TEXTS.min(2 * last_size))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled_size(time_per_text: Duration) -> usize {
        (0..10).fold(1, |size, _| next_call_size(size, time_per_text * size as u32))
    }

    #[test]
    fn calls_grow_only_as_far_as_the_model_keeps_up() {
        assert_eq!(settled_size(Duration::ZERO), EmbedRequest::MAX_TEXTS);
        assert_eq!(settled_size(Duration::from_millis(450)), 4);
        assert_eq!(settled_size(Duration::from_secs(5)), 1);
        assert_eq!(next_call_size(32, Duration::from_secs(16)), 4);
    }
}
